//! Every deadline of a process's task, in one table. The part that needs a deadline keeps its time.

use std::time::Duration;

use roam_os::clock::monotonic_ns;
use tokio::time::Instant;

use super::Process;
use super::thread::State;

#[derive(Clone, Copy)]
pub enum Timer {
    CatchUp,
    BriefWake,
    CtrlC,
    Masks,
    /// A socket's or a terminal's timeout, which the kernel starts afresh with each go at a call.
    CallTimeout,
    Repeat,
    LookWhileHeld,
    Move,
    Image,
    /// Whether a replay still gets anywhere.
    Replay,
    /// A round of pre-copy has to slow the process down, or to end.
    Round,
    CpuLimit,
    Passing,
    SpentHandlers,
    FatalSignalPoll,
    Kill,
}

/// Where in `Process::turn` a timer is served.
#[derive(Clone, Copy, PartialEq)]
pub enum Rank {
    /// First in every turn, due or not, since any event may end what it waits for. Its deadline only wakes the task.
    Always,
    /// Before results and mail, which a busy process always has.
    Urgent,
    /// When nothing else is left to do.
    Idle,
}

/// Of the timers of one rank that are due, the first goes first.
const TIMERS: [(Timer, Rank); 16] = [
    (Timer::CatchUp, Rank::Always),
    (Timer::BriefWake, Rank::Always),
    (Timer::CtrlC, Rank::Always),
    (Timer::Masks, Rank::Always),
    (Timer::CallTimeout, Rank::Urgent),
    // These let a parked thread take its signals, which a move would put off.
    (Timer::Repeat, Rank::Idle),
    (Timer::LookWhileHeld, Rank::Idle),
    // A move takes an image anyway.
    (Timer::Move, Rank::Idle),
    (Timer::Image, Rank::Idle),
    (Timer::Round, Rank::Idle),
    // Polls, for what no event tells of.
    (Timer::Replay, Rank::Idle),
    (Timer::CpuLimit, Rank::Idle),
    (Timer::Passing, Rank::Idle),
    (Timer::SpentHandlers, Rank::Idle),
    (Timer::FatalSignalPoll, Rank::Idle),
    (Timer::Kill, Rank::Idle),
];

impl Rank {
    pub fn timers(self) -> impl Iterator<Item = Timer> {
        TIMERS.iter().filter(move |(_, rank)| *rank == self).map(|(timer, _)| *timer)
    }
}

impl Process {
    pub(super) fn next_deadline(&self) -> Option<Instant> {
        TIMERS.iter().filter_map(|(timer, _)| self.deadline(*timer)).min()
    }

    pub(super) fn first_due(&mut self, rank: Rank) -> Option<Timer> {
        rank.timers().find(|timer| match timer {
            // It goes by what the process has written, and `advance_move` sees to the round's end.
            Timer::Round => self.must_throttle(),
            _ => self.deadline(*timer).is_some_and(|due| due <= Instant::now()),
        })
    }

    fn deadline(&self, timer: Timer) -> Option<Instant> {
        match timer {
            Timer::CatchUp => self.catch_up.next_look(),
            Timer::BriefWake => self.wakes.next_look(),
            Timer::CtrlC => self.ctrl_c.due(),
            Timer::Masks => self.program.masks.next_look(),
            Timer::CallTimeout => {
                let expiry_ns = self.threads.values().filter_map(|thread| thread.resumed.as_ref()?.expiry_ns).min()?;
                let left = Duration::from_nanos(expiry_ns.saturating_sub(monotonic_ns()));
                Instant::now().checked_add(left)
            }
            Timer::Repeat => self.next_repeat_look().map(|(due, _)| due),
            Timer::LookWhileHeld => self.role.native()?.next_look_while_held,
            Timer::Move => {
                let is_free = || self.transit.is_none() && !self.record.is_recovering() && !self.placing.is_paused();
                self.placing.due.filter(|_| is_free())
            }
            Timer::Image => self.next_image_check(),
            Timer::Replay => self.next_replay_look(),
            Timer::Round => self.next_in_round(),
            Timer::CpuLimit => self.cpu_watch.due(),
            Timer::Passing => self.program.passing.first().map(|passing| passing.deadline),
            Timer::SpentHandlers => self.program.spent_handlers.next_look().filter(|_| self.record.is_away()),
            Timer::FatalSignalPoll => self.next_signal_poll(),
            Timer::Kill => self.threads.values().filter_map(|thread| thread.kill.as_ref()?.next_look()).min(),
        }
    }

    /// Each has to move or clear its deadline even if it fails, or the task would never sleep.
    pub(super) async fn on_timer(&mut self, timer: Timer) -> anyhow::Result<()> {
        match timer {
            Timer::CatchUp => self.go_on_catching_up()?,
            Timer::BriefWake => self.review_brief_wake(),
            Timer::CtrlC => self.go_on_with_ctrl_c()?,
            Timer::Masks => self.look_at_masks(),
            Timer::CallTimeout => self.interrupt_expired_calls()?,
            Timer::Repeat => {
                if let Some((_, tid)) = self.next_repeat_look() {
                    Box::pin(self.look_at_repeat(tid)).await?;
                }
            }
            Timer::LookWhileHeld => self.look_while_held()?,
            Timer::Move => Box::pin(self.consider_moving()).await?,
            Timer::Image => Box::pin(self.consider_image()).await?,
            Timer::Replay => self.look_at_replay(),
            Timer::Round => Box::pin(self.throttle()).await?,
            Timer::CpuLimit => {
                self.cpu_watch.check(&self.record, self.any_thread())?;
                self.stop_to_raise_cpu_limit();
                Box::pin(self.limit_vfork_children()).await?
            }
            Timer::Passing => self.finish_passing(|passing| passing.deadline <= Instant::now())?,
            Timer::SpentHandlers => self.look_at_spent_handlers(),
            Timer::FatalSignalPoll => self.poll_for_fatal_signal(),
            Timer::Kill => self.look_at_kills()?,
        }
        Ok(())
    }

    /// Once stopped, a thread is given its call's result.
    fn interrupt_expired_calls(&mut self) -> std::io::Result<()> {
        for thread in self.threads.values_mut() {
            if let Some(resumed) = &mut thread.resumed
                && resumed.expiry_ns.take_if(|ns| *ns <= monotonic_ns()).is_some()
            {
                resumed.is_expired = true;
                thread.tracee.interrupt()?;
            }
        }
        Ok(())
    }

    fn look_at_kills(&mut self) -> std::io::Result<()> {
        for thread in self.threads.values_mut() {
            if thread.kill.take_if(|kill| kill.look(&self.job)).is_some() {
                thread.state = State::Running;
                thread.tracee.resume_to_trap(0)?;
            }
        }
        Ok(())
    }
}
