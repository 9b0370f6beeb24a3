//! Keeping a move from delaying a signal, or the news that a child is lost.
//!
//! A move hinders a process in two ways: it slows down one that writes faster than the link, and it freezes one that
//! cannot be copied while it runs. For a few seconds after such an event the process is not slowed, and a freeze that
//! lasts is given up. Each signal number has that effect once until the process has moved, so that a periodic timer
//! cannot keep it where it is.

use std::time::Duration;

use anyhow::{bail, ensure};
use roam_abi::cpu::signal_bit;
use roam_abi::waits;
use roam_image::precopy::FULL_SPEED;
use roam_os::procfs::Fields;
use roam_protocol::Pid;
use roam_protocol::link::{News, Order};
use tokio::time::Instant;

use super::transit::Mode;
use crate::process::Process;
use crate::process::life::deaths::FatalSignal;
use crate::process::serving::signals::may_dump_core;
use crate::process::thread::Thread;
use crate::record::Mail;
use crate::trace::disposition::Action;
use crate::trace::interrupted::Interrupted;

/// A freeze that is shorter than this is never given up. A loss is known after 7 s, and has to be seen after 10.
const SHORT_FREEZE: Duration = Duration::from_secs(1);
/// Nothing tells the tracer of a signal for a stopped thread, so it looks this often.
pub const SIGNAL_POLL: Duration = Duration::from_millis(250);
pub const REASON: &str = "it has to attend to a signal or a lost child first";

#[derive(Default)]
pub struct Urgency {
    until: Option<Instant>,
    /// The signals that have had their turn since the last move.
    signals: u64,
    /// A move was given up for the latest event.
    has_ended_a_move: bool,
    /// See `next_signal_poll`.
    next_poll: Option<Instant>,
}

impl Urgency {
    /// When the process may be slowed again, if that is yet to come.
    pub fn until(&self) -> Option<Instant> {
        self.until.filter(|until| *until > Instant::now())
    }

    /// A move that began at once after one was given up would leave the process no time to run.
    pub fn check_new_move(&self) -> anyhow::Result<()> {
        ensure!(!self.has_ended_a_move || self.until().is_none(), REASON);
        Ok(())
    }

    pub fn moved(&mut self) {
        self.signals = 0;
    }
}

/// Sets of signals that wait for a parked process.
#[derive(Default)]
struct Pending {
    /// Those that the process would act on in some way.
    noticed: u64,
    /// Those of them that end it, and leave no core.
    fatal: u64,
}

impl Process {
    pub fn handle_lost_child(&mut self) {
        if std::mem::take(&mut self.record.facts.borrow_mut().has_lost_child) {
            self.hurry();
            self.begin_reaping();
            // It may be waiting for room on a host that is slow to answer.
            self.end_hold();
        }
    }

    /// The handler of this signal is about to run.
    pub fn hurry_for_handler(&mut self, signal: i32) {
        if self.record.copies.borrow().is_in_round() && self.past_moves.urgency.signals & signal_bit(signal) == 0 {
            self.past_moves.urgency.signals |= signal_bit(signal);
            self.hurry();
        }
    }

    fn hurry(&mut self) {
        (self.past_moves.urgency.until, self.past_moves.urgency.has_ended_a_move) =
            (Some(Instant::now() + FULL_SPEED), false);
        self.order(Order::FullSpeed);
    }

    /// Fails if the move that has kept the process frozen since then has to be given up. Otherwise says when to ask again.
    pub fn check_freeze(&mut self, since: Instant, mode: Mode) -> anyhow::Result<Instant> {
        if since.elapsed() < SHORT_FREEZE {
            return Ok(since + SHORT_FREEZE);
        }
        let noticed = self.check_for_fatal_signal()?;
        self.handle_lost_child();
        // One that cannot go on where it is would gain nothing.
        if mode != Mode::Recalled && self.covered().is_empty() {
            if noticed & !self.past_moves.urgency.signals != 0 {
                self.past_moves.urgency.signals |= noticed;
                self.hurry();
            }
            self.past_moves.urgency.has_ended_a_move = self.past_moves.urgency.until().is_some();
            ensure!(!self.past_moves.urgency.has_ended_a_move, REASON);
        }
        Ok(Instant::now() + SIGNAL_POLL)
    }

    /// The same while the keeper reads a file that the process maps, be it for a move or for a call of its body's.
    pub fn check_wait_for_file(&mut self, since: Instant) -> anyhow::Result<Instant> {
        if let Some((frozen, mode)) = self.transit.as_ref().and_then(|it| Some((it.frozen_since()?, it.mode))) {
            return self.check_freeze(frozen, mode);
        }
        let is_needed = self.threads.values().any(|thread| thread.tracee.has_status())
            || self.record.facts.borrow().has_lost_child
            || self.record.inbox.borrow().iter().any(|mail| matches!(mail, Mail::News(_, News::Died(_))));
        ensure!(!is_needed || since.elapsed() < SHORT_FREEZE, REASON);
        Ok(Instant::now() + SIGNAL_POLL)
    }

    /// A deputy thread may stay parked until its body calls, and would not take a signal by itself. Fails if one is waiting
    /// that ends the process, and otherwise returns those that it would act on.
    pub fn check_for_fatal_signal(&mut self) -> anyhow::Result<u64> {
        let Pending { noticed, fatal } = self.pending_signals();
        if fatal != 0 {
            self.fatal_signal = self.record.live().map(|_| FatalSignal(self.pid, fatal.trailing_zeros() as i32 + 1));
            bail!("it is ending");
        }
        Ok(noticed)
    }

    /// When to do that next for a process that is replayed or cut off, whose body makes no call until that is over, or that has to
    /// ask for the rest of a transfer.
    /// Nor does a signal end the wait of a traced parent of `vfork`.
    pub fn next_signal_poll(&self) -> Option<Instant> {
        let mut saved_calls = self.threads.values().filter_map(|thread| thread.slot.as_ref()?.saved_call.as_ref());
        let is_mute = self.record.is_recovering() || self.record.is_cut_off();
        let is_needed = is_mute && self.threads.values().any(|thread| thread.is_parked())
            || self.threads.has_vfork_child(self.pid)
            || saved_calls.any(|call| call.interrupted.done > 0);
        is_needed.then(|| self.past_moves.urgency.next_poll.unwrap_or_else(Instant::now))
    }

    pub fn poll_for_fatal_signal(&mut self) {
        self.past_moves.urgency.next_poll = Some(Instant::now() + SIGNAL_POLL);
        let _ = self.check_for_fatal_signal();
        if self.role.is_native() {
            self.end_vfork_for_signal();
        }
    }

    /// For a process whose move is over or given up, and that is still parked. Returns true if it is dealt a fatal signal
    /// that came meanwhile, and must not be put back into its call: that would take input which was sent after the signal. For one
    /// with several threads, see `dies_at_trap`.
    pub fn dies_at_home_after_move(&mut self) -> bool {
        const OTHER_INPUTS: [i64; 2] = [libc::SYS_splice, libc::SYS_preadv2];
        // A call with a mask of its own may be keeping the signal off.
        let waits_at_file = |thread: &Thread| {
            thread.interrupted.is_some_and(|Interrupted { call, descriptor, .. }| {
                descriptor.is_some() && waits::mask_argument(call.nr, &call.args).is_none()
                    || OTHER_INPUTS.contains(&(call.nr as i64))
            })
        };
        let may_die = self.role.is_native()
            && self.threads.len() == 1
            && self.threads.values().all(waits_at_file)
            && self.program.spent_handlers.is_empty()
            && !(self.catch_up.is_under_way() || self.is_behind_for(Action::Terminate));
        let Pending { noticed, fatal } = if may_die { self.pending_signals() } else { Pending::default() };
        // Another may have come first, and its handler may block this one.
        let fatal = if noticed == fatal { fatal } else { 0 };
        if fatal != 0 {
            self.fatal_signal.get_or_insert(FatalSignal(self.pid, fatal.trailing_zeros() as i32 + 1));
        }
        fatal != 0
    }

    /// Only SIGKILL ends that wait at home. It is sent once the process's parent is ready to be shown the true status.
    fn end_vfork_for_signal(&self) {
        let fatal = self.pending_signals().fatal;
        let signal = fatal.trailing_zeros() as i32 + 1;
        let waits = |tid: &Pid| {
            Fields::of(tid.0, "status").is_ok_and(|status| {
                // The first process of a PID namespace survives what it has no handler for.
                status.all("State").next() == Some("D") && status.words("NStgid").last() != Some("1")
            })
        };
        if fatal != 0
            && self.threads.keys().filter(|tid| self.is_own_thread(**tid)).all(waits)
            && self.prepare_parent(self.pid, signal)
        {
            self.job.broadcast.note_taken(self.pid, signal, || true, &self.job.tracer);
            self.job.tracer.signal_process(self.pid.0, libc::SIGKILL);
        }
    }

    fn pending_signals(&self) -> Pending {
        let (dumps_core, mut all) = (may_dump_core(self.pid).unwrap_or(true), Pending::default());
        for (tid, thread) in self.threads.iter().filter(|(_, thread)| thread.group == self.pid) {
            let Ok(status) = Fields::of(tid.0, "status") else { continue };
            let pending = (status.number("SigPnd", 16) | status.number("ShdPnd", 16)) & !thread.tracee.added_signals();
            for signal in (1..=64).filter(|signal| pending & signal_bit(*signal) != 0) {
                let (is_noticed, is_fatal) = match Action::of(&status, signal) {
                    _ if thread.tracee.is_job_stopped() => (signal == libc::SIGCONT, false),
                    // Its call may be waiting for the signal, as `sigwait` and `pselect` do.
                    _ if status.number("SigBlk", 16) & signal_bit(signal) != 0 => (thread.is_in_call(), false),
                    Action::Ignore => (false, false),
                    Action::Handle | Action::Stop => (true, false),
                    Action::DumpCore => (true, !dumps_core),
                    Action::Terminate => (true, true),
                };
                all.noticed |= if is_noticed { signal_bit(signal) } else { 0 };
                all.fatal |= if is_fatal { signal_bit(signal) } else { 0 };
            }
        }
        all
    }
}
