//! A body's CPU timers, which the runner keeps by the body's exact CPU clock.
//!
//! The kernel's own charge a whole tick to whoever runs at one. A guest that waits for home between two ticks, as it does for each
//! signal, would be charged for that too, and one that moves between them for nothing. So they give no signal. They are kept
//! close to the runner's, to wake it and to answer `getitimer`, which a program may call in its tightest loop.
//!
//! A signal takes a round trip and several turns on a core, and two that meet at home merge. So one is raised at a time. Threads that
//! use up periods faster than that are kept parked until each period has had its signal.

use std::collections::VecDeque;

use roam_image::cpu_timers::{self, SIGNALS, Setting, from_setting, tick_ns, to_setting};
use roam_image::script::Script;
use roam_os::clock::{Cpu, process_cpu_ns};
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::{CpuTimer, CpuTimers};
use roam_protocol::link::News;

use super::Body;
use super::calls::Outstanding;
use super::log::Log;
use super::thread::{State, Thread};

const US_PER_S: u64 = 1_000_000;
/// A timer of the kernel's that has just been set needs so many to expire.
const LEAST_TICKS: i64 = 2;
/// A timer that is overdue by so many has been missed by the threads that run, as it is if they move between ticks.
/// No more than that for each thread is caught up with.
const OVERDUE_TICKS: i64 = 4;

#[derive(Default)]
pub struct Timers {
    timers: CpuTimers,
    /// The clocks of the two timers, when they were last brought up to date. `None` while a move uses the time.
    clocks_ns: Option<[i64; 2]>,
    /// The kernel's timers have to be set before the body goes on.
    needs_alarm: bool,
    /// A signal is due that could not be raised yet.
    is_behind: bool,
    /// The threads that compute have to be parked for that.
    must_park: bool,
    /// Each stays parked until it has had a signal, or none is due.
    kept: VecDeque<Pid>,
    /// The last to have had one, until it has gone on to its handler.
    served: Option<Pid>,
}

fn read_clocks(leader: &Tracee) -> Option<[i64; 2]> {
    let pid = leader.live_tid().ok()?;
    let read = |which| Some(process_cpu_ns(pid, which).ok()? as i64);
    let (both_ns, user_ns, total_ns) = (read(Cpu::UserAndSystemTicks)?, read(Cpu::UserTicks)?, read(Cpu::Total)?);
    Some([user_part_ns(total_ns, user_ns, both_ns), total_ns])
}

/// Only ticks tell user time from system time. Those in the kernel can add up to more than all the time of a guest that mostly calls.
fn user_part_ns(total_ns: i64, user_ticks_ns: i64, all_ticks_ns: i64) -> i64 {
    let in_proportion =
        i128::from(total_ns) * i128::from(user_ticks_ns) / i128::from(all_ticks_ns.max(user_ticks_ns).max(1));
    (total_ns - (all_ticks_ns - user_ticks_ns)).max(in_proportion as i64)
}

/// Setting the kernel's timer again would only make it later than its own next period.
fn is_rapid(timer: CpuTimer) -> bool {
    timer.left_ns.is_some() && (1..=LEAST_TICKS * tick_ns()).contains(&timer.interval_ns)
}

impl Timers {
    pub fn new(timers: CpuTimers) -> Self {
        Self { timers, needs_alarm: timers != CpuTimers::default(), ..Self::default() }
    }

    /// For a thread that is about to go on. Returns true if it may not yet.
    pub fn keep(&mut self, tid: Pid) -> bool {
        if self.served.take_if(|served| *served == tid).is_none() && self.is_behind && !self.kept.contains(&tid) {
            self.kept.push_back(tid);
        }
        self.kept.contains(&tid)
    }

    fn is_any_due(&self, grace_ns: i64) -> bool {
        self.timers.iter().any(|timer| timer.left_ns.is_some_and(|ns| ns <= -grace_ns))
    }

    fn is_any_on(&self) -> bool {
        self.timers.iter().any(|timer| timer.left_ns.is_some())
    }

    /// A timer that is off still has its interval.
    pub fn is_any_set(&self) -> bool {
        self.timers != CpuTimers::default()
    }

    /// They stand still until the body runs again.
    pub fn for_image(&mut self, leader: &Tracee) -> CpuTimers {
        self.count_down(leader);
        *self = Self::new(self.timers);
        self.timers
    }

    fn start(&mut self, leader: &Tracee) {
        self.count_down(leader);
        self.clocks_ns = self.clocks_ns.or_else(|| read_clocks(leader));
    }

    fn count_down(&mut self, leader: &Tracee) {
        let Some((before, now)) = self.clocks_ns.and_then(|before| Some((before, read_clocks(leader)?))) else {
            return;
        };
        let now = [0, 1].map(|which| now[which].max(before[which]));
        for (which, timer) in self.timers.iter_mut().enumerate() {
            timer.left_ns = timer.left_ns.map(|ns| ns.saturating_sub(now[which] - before[which]));
        }
        self.clocks_ns = Some(now);
    }

    /// Gives the signals of those that have been due for `grace_ns`, and begins their next periods.
    fn expire(&mut self, grace_ns: i64, threads: i64) -> Vec<i32> {
        let mut signals = Vec::new();
        for (timer, signal) in self.timers.iter_mut().zip(SIGNALS) {
            if let Some(left_ns) = timer.left_ns.filter(|ns| *ns <= -grace_ns) {
                // Linux gives no more than one signal for each tick either.
                let period_ns = timer.interval_ns.max(tick_ns());
                let next_ns = left_ns.saturating_add(period_ns).max(-OVERDUE_TICKS * tick_ns() * threads);
                timer.left_ns = (timer.interval_ns > 0).then_some(next_ns);
                self.needs_alarm |= !is_rapid(*timer);
                signals.push(signal);
            }
        }
        signals
    }

    /// As `setitimer`. Returns what the timer was.
    fn replace(&mut self, leader: &Tracee, which: usize, new: CpuTimer) -> CpuTimer {
        self.start(leader);
        let new = CpuTimer { left_ns: new.left_ns.map(|ns| ns.saturating_add(tick_ns())), ..new };
        self.needs_alarm |= new != self.timers[which];
        std::mem::replace(&mut self.timers[which], new)
    }
}

fn is_valid(setting: &Setting) -> bool {
    setting.chunks(2).all(|time| time[0] as i64 >= 0 && time[1] < US_PER_S)
}

impl Body {
    /// `setitimer`. Returns its result.
    pub(super) fn set_cpu_timer(&mut self, tid: Pid, [which, new_at, old_at, ..]: [u64; 6]) -> anyhow::Result<i64> {
        let (tracee, leader) = (self.tracee(tid)?, self.tracee(self.pid)?);
        let new = match if new_at == 0 { Ok(Setting::default()) } else { tracee.read_words(new_at) } {
            Ok(setting) if is_valid(&setting) => from_setting(setting),
            Ok(_) => return Ok(-i64::from(libc::EINVAL)),
            Err(_) => return Ok(-i64::from(libc::EFAULT)),
        };
        let old = self.cpu_timers.replace(&leader, usize::from(which as i32 == libc::ITIMER_PROF), new);
        let is_written = old_at == 0 || tracee.write_words(old_at, &to_setting(old)).is_ok();
        Ok(if is_written { 0 } else { -i64::from(libc::EFAULT) })
    }

    /// Linux signals a thread that runs at a tick, and profilers count on that. So among several, one that merely calls comes last.
    pub(super) fn raise_timers_after_call(&mut self, tid: Pid) {
        self.raise_due_timers(tid, if self.threads.len() > 1 { OVERDUE_TICKS * tick_ns() } else { 0 });
    }

    /// For a thread that has been running at a tick, or has finished a call: one that sleeps must not be woken by time that was used before.
    /// It waits for what home makes of the signal. Otherwise it could cancel the timer, and get the signal afterwards.
    fn raise_due_timers(&mut self, tid: Pid, grace_ns: i64) {
        let Some(leader) = self.threads.get(&self.pid).filter(|_| self.is_own_thread(tid)) else { return };
        if !self.cpu_timers.is_any_on() || self.cpu_timers.clocks_ns.is_none() {
            self.cpu_timers.is_behind = false;
            return;
        }
        self.cpu_timers.count_down(leader.tracee());
        let (threads, may_raise) = (self.threads.len() as i64, !self.has_timer_signal_under_way());
        for signal in if may_raise { self.cpu_timers.expire(grace_ns, threads) } else { Vec::new() } {
            if let Log::Replayed(replay) = &self.log {
                return replay.has_timer_expired.set(true);
            }
            self.handle.tell(News::Raise { tid, signal });
            self.threads.entry(tid).and_modify(|thread| thread.awaits_timer_signal = true);
        }
        self.cpu_timers.is_behind = threads > 1 && self.cpu_timers.is_any_due(grace_ns.max(0));
        self.cpu_timers.must_park = self.cpu_timers.is_behind;
    }

    fn has_timer_signal_under_way(&self) -> bool {
        let is_fetching = |thread: &Thread| thread.call().map_or(!thread.is_held(), Outstanding::takes_signals);
        self.threads.values().any(|thread| thread.awaits_timer_signal && is_fetching(thread))
    }

    pub(super) fn must_catch_up_with_timers(&self) -> bool {
        self.cpu_timers.must_park || !self.cpu_timers.kept.is_empty() && !self.has_timer_signal_under_way()
    }

    /// Takes one step: parks the threads that compute, or lets the next of them go, with a signal if one is due.
    pub(super) async fn catch_up_with_timers(&mut self) -> anyhow::Result<()> {
        if std::mem::take(&mut self.cpu_timers.must_park) {
            return self.park_computing_threads().await;
        }
        let Some(tid) = self.cpu_timers.kept.pop_front().filter(|tid| self.threads.contains_key(tid)) else {
            return Ok(());
        };
        self.raise_due_timers(tid, 0);
        (self.cpu_timers.served, self.cpu_timers.must_park) = (Some(tid), false);
        self.release(tid).await
    }

    async fn park_computing_threads(&mut self) -> anyhow::Result<()> {
        let computes = |thread: &Thread| {
            matches!(thread.state, State::Running)
                && Stat::of_thread(thread.tracee().tid()).is_ok_and(|stat| stat.state == 'R')
        };
        let mut tids = self.tids();
        tids.retain(|tid| self.is_own_thread(*tid) && computes(&self.threads[tid]));
        self.park_each(&tids).await?;
        // They may have met alarms on their way.
        self.cpu_timers.must_park = false;
        self.release_all().await
    }

    /// One of the kernel's timers has expired while this thread ran. That may be too early.
    pub(super) fn on_timer_alarm(&mut self, tid: Pid, signal: i32) {
        // Linux adds a tick to each timer, as `replace` does, only because its first may come at once. The exact clock need not wait for that.
        self.raise_due_timers(tid, -tick_ns());
        let timer = self.cpu_timers.timers[usize::from(signal == libc::SIGPROF)];
        self.cpu_timers.needs_alarm |= !is_rapid(timer);
    }

    /// Whether the thread has to be parked and released, for the sake of the timers.
    pub(super) fn stops_for_timers(&self, tid: Pid) -> bool {
        self.is_own_thread(tid) && (self.cpu_timers.needs_alarm || self.threads[&tid].awaits_timer_signal)
    }

    /// Has this parked thread set the kernel's timers, if that is due.
    pub(super) async fn set_timer_alarms(&mut self, tid: Pid) -> anyhow::Result<()> {
        if self.is_own_thread(tid) && std::mem::take(&mut self.cpu_timers.needs_alarm) {
            let leader = self.tracee(self.pid)?;
            self.cpu_timers.start(&leader);
            let (tracee, mut script) = (self.tracee(tid)?, Script::default());
            cpu_timers::set(&mut script, &self.cpu_timers.timers);
            self.session.runner.watchdog.hurry_script(script, &tracee).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_time_passes_even_if_the_ticks_run_ahead_or_miss_the_process() {
        assert_eq!(user_part_ns(1000, 120, 1200), 100);
        assert_eq!(user_part_ns(1000, 0, 0), 1000);
        assert_eq!(user_part_ns(1000, 900, 1000), 900);
    }
}
