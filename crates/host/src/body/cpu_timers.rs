//! A body's CPU timers, which the runner keeps by the body's exact CPU clock.
//!
//! The kernel's own charge a whole tick to whoever runs at one. A guest that waits for home between two ticks, as it does for each
//! signal, would be charged for that too, and one that moves between them for nothing. So they serve only to wake the runner.

use roam_image::cpu_timers::{self, SIGNALS, Setting, from_setting, tick_ns, to_setting};
use roam_image::script::Script;
use roam_os::clock::{Cpu, process_cpu_ns};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::{CpuTimer, CpuTimers};
use roam_protocol::link::News;

use super::Body;
use super::log::Log;

const US_PER_S: u64 = 1_000_000;
/// Once it has expired, a timer of the kernel's with this interval does so at each tick.
const EACH_TICK_NS: i64 = 1_000;

#[derive(Default)]
pub struct Timers {
    timers: CpuTimers,
    /// The clocks of the two timers, when they were last brought up to date. `None` while a move uses the time.
    clocks_ns: Option<[i64; 2]>,
    /// The kernel's timers have to be set before the body goes on.
    needs_alarm: bool,
}

fn read_clocks(leader: &Tracee) -> Option<[i64; 2]> {
    let pid = leader.live_tid().ok()?;
    let read = |which| Some(process_cpu_ns(pid, which).ok()? as i64);
    // Only samples tell system time from user time.
    let system_ns = read(Cpu::UserAndSystemTicks)? - read(Cpu::UserTicks)?;
    read(Cpu::Total).map(|total_ns| [total_ns - system_ns, total_ns])
}

impl Timers {
    pub fn new(timers: CpuTimers) -> Self {
        Self { timers, clocks_ns: None, needs_alarm: timers.iter().any(|timer| timer.left_ns.is_some()) }
    }

    pub fn is_any_on(&self) -> bool {
        self.timers.iter().any(|timer| timer.left_ns.is_some())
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

    /// Gives the signals of those that are due, and begins their next periods.
    fn expire(&mut self, leader: &Tracee) -> Vec<i32> {
        if !self.is_any_on() || self.clocks_ns.is_none() {
            return Vec::new();
        }
        self.count_down(leader);
        let mut signals = Vec::new();
        for (timer, signal) in self.timers.iter_mut().zip(SIGNALS) {
            if let Some(left_ns @ ..=0) = timer.left_ns {
                // Linux gives no more than one signal for each tick either.
                let period_ns = timer.interval_ns.max(tick_ns());
                timer.left_ns = (timer.interval_ns > 0).then(|| left_ns.saturating_add(period_ns).max(0));
                signals.push(signal);
            }
        }
        signals
    }

    /// As `setitimer`. Returns what the timer was.
    fn replace(&mut self, leader: &Tracee, which: usize, new: Option<CpuTimer>) -> CpuTimer {
        self.start(leader);
        let old = self.timers[which];
        if let Some(new) = new {
            self.timers[which] = CpuTimer { left_ns: new.left_ns.map(|ns| ns.saturating_add(tick_ns())), ..new };
            self.needs_alarm |= new.left_ns.is_some();
        }
        old
    }
}

fn is_valid(setting: &Setting) -> bool {
    setting.chunks(2).all(|time| time[0] as i64 >= 0 && time[1] < US_PER_S)
}

impl Body {
    /// `getitimer` or `setitimer`. Returns its result.
    pub(super) fn use_cpu_timer(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<i64> {
        let (tracee, leader, is_setting) =
            (self.tracee(tid)?, self.tracee(self.pid)?, nr == libc::SYS_setitimer as u64);
        let (new, old_at) = match is_setting {
            false => (None, Some(args[1])),
            true => match if args[1] == 0 { Ok(Setting::default()) } else { tracee.read_words(args[1]) } {
                Ok(setting) if is_valid(&setting) => (Some(from_setting(setting)), Some(args[2]).filter(|at| *at != 0)),
                Ok(_) => return Ok(-i64::from(libc::EINVAL)),
                Err(_) => return Ok(-i64::from(libc::EFAULT)),
            },
        };
        let old = self.cpu_timers.replace(&leader, usize::from(args[0] as i32 == libc::ITIMER_PROF), new);
        let is_written = old_at.is_none_or(|address| tracee.write_words(address, &to_setting(old)).is_ok());
        Ok(if is_written { 0 } else { -i64::from(libc::EFAULT) })
    }

    /// For a thread that has been running at a tick, or has finished a call: one that sleeps must not be woken by time that was used before.
    /// It waits for what home makes of the signal. Otherwise it could cancel the timer, and get the signal afterwards.
    pub(super) fn raise_due_timers(&mut self, tid: Pid) {
        let Some(leader) = self.threads.get(&self.pid).filter(|_| self.is_own_thread(tid)) else { return };
        for signal in self.cpu_timers.expire(leader.tracee()) {
            if let Log::Replayed(replay) = &self.log {
                return replay.has_timer_expired.set(true);
            }
            self.handle.tell(News::Raise { tid, signal });
            self.threads.entry(tid).and_modify(|thread| thread.awaits_timer_signal = true);
        }
    }

    /// One of the kernel's timers has expired while this thread ran. It goes on doing so at each tick, which is cheapest if the next is near.
    pub(super) fn on_timer_alarm(&mut self, tid: Pid, signal: i32) {
        self.raise_due_timers(tid);
        let timer = self.cpu_timers.timers[usize::from(signal == libc::SIGPROF)];
        self.cpu_timers.needs_alarm |= timer.left_ns.is_none_or(|ns| ns > 2 * tick_ns());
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
            // They expire at the first tick after their time, so it is a tick less.
            let alarm = |timer: CpuTimer| CpuTimer {
                interval_ns: EACH_TICK_NS,
                left_ns: timer.left_ns.map(|ns| ns.saturating_sub(tick_ns())),
            };
            let (tracee, mut script) = (self.tracee(tid)?, Script::default());
            cpu_timers::set(&mut script, &self.cpu_timers.timers.map(alarm));
            self.session.runner.watchdog.hurry_script(script, &tracee).await?;
        }
        Ok(())
    }
}
