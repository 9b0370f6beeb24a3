//! Short sleeps of a thread that makes many, timed by the runner.
//!
//! Any other sleep goes home, where the kernel itself settles whether it or a timer ends first. Here a signal has to cross
//! the link before it can cut one short. Home tells when a repeating timer is next due, so only the sleep that would meet that tick goes home.

use roam_abi::waits;
use roam_image::interrupted::EINTR;
use roam_os::clock::monotonic_ns;
use roam_protocol::Pid;
use roam_protocol::clock::host_span_ns;
use roam_protocol::image::Wait;
use roam_protocol::link::Signal;

use super::EFAULT;
use crate::body::Body;
use crate::body::thread::Unfinished;

const NS_PER_S: u64 = 1_000_000_000;
const LONGEST_NS: u64 = NS_PER_S / 10;
/// The sleeps that go home first: after a move, a signal, or the setting of a timer.
const SLEEPS_AT_HOME: u32 = 8;

#[derive(Clone, Copy)]
pub struct Sleep {
    /// On home's monotonic clock.
    deadline_ns: u64,
    /// On the host's.
    alarm_ns: u64,
}

impl Sleep {
    /// What a move has to carry.
    pub fn as_wait(self) -> Wait {
        Wait { deadline_ns: Some(self.deadline_ns) }
    }
}

fn is_sleep(nr: u64) -> bool {
    matches!(nr as i64, libc::SYS_nanosleep | libc::SYS_clock_nanosleep)
}

impl Body {
    /// Says whether the call is a sleep that has been seen to.
    pub fn try_local_sleep(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<bool> {
        if matches!(nr as i64, libc::SYS_alarm | libc::SYS_setitimer | libc::SYS_timer_settime) {
            self.threads.values_mut().for_each(|thread| (thread.calm_sleeps, thread.next_tick_ns) = (0, None));
        }
        // In a replay, a sleep that had gone home is over at once.
        if !is_sleep(nr) || self.log.is_on() {
            return Ok(false);
        }
        let thread = self.thread(tid)?;
        thread.calm_sleeps = thread.calm_sleeps.saturating_add(1);
        let next_tick_ns = thread.next_tick_ns.unwrap_or(u64::MAX);
        let deadline_ns =
            (thread.calm_sleeps > SLEEPS_AT_HOME).then(|| self.deadline_of_sleep(tid, nr, args)).flatten();
        let deadline_ns = deadline_ns.filter(|ns| *ns < next_tick_ns);
        deadline_ns.map_or(Ok(false), |deadline_ns| self.sleep_until(tid, deadline_ns).map(|()| true))
    }

    fn deadline_of_sleep(&self, tid: Pid, nr: u64, args: [u64; 6]) -> Option<u64> {
        let (time, is_absolute) = match (nr as i64, args[0] as i32, args[1] as i32) {
            (libc::SYS_nanosleep, ..) => (args[0], false),
            (_, libc::CLOCK_MONOTONIC | libc::CLOCK_REALTIME, 0) => (args[2], false),
            (_, libc::CLOCK_MONOTONIC, libc::TIMER_ABSTIME) => (args[2], true),
            _ => return None,
        };
        let [seconds, ns] = self.threads.get(&tid)?.tracee().read_words(time).ok()?;
        let given_ns = seconds.checked_mul(NS_PER_S)?.checked_add(ns).filter(|_| ns < NS_PER_S)?;
        let now_ns = self.session.clock.read_ns(libc::CLOCK_MONOTONIC)?;
        let deadline_ns = if is_absolute { given_ns } else { now_ns.checked_add(given_ns)? };
        let is_plain =
            !waits::time_left(nr, &args).is_some_and(|address| self.is_partly_shared::<libc::timespec>(address));
        (is_plain && deadline_ns <= now_ns + LONGEST_NS).then_some(deadline_ns)
    }

    fn sleep_until(&mut self, tid: Pid, deadline_ns: u64) -> anyhow::Result<()> {
        let left_ns = self.left_ns(deadline_ns);
        let alarm_ns = monotonic_ns().saturating_add(host_span_ns(left_ns));
        self.thread(tid)?.unfinished = Some(Unfinished::Sleep(Sleep { deadline_ns, alarm_ns }));
        // One that is over already is found at the body's next turn.
        if left_ns > 0 {
            self.session.alarms.set(alarm_ns, &self.handle.wakeup)?;
        }
        Ok(())
    }

    /// For a thread that has just arrived.
    pub fn resume_sleep(&mut self, tid: Pid) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        if let Some(Wait { deadline_ns: Some(deadline_ns) }) = thread.wait()
            && is_sleep(thread.tracee().registers()?.rax)
        {
            self.sleep_until(tid, deadline_ns)?;
        }
        Ok(())
    }

    pub fn next_waking(&self) -> Option<Pid> {
        let is_due = |sleep: Sleep| sleep.alarm_ns <= monotonic_ns();
        self.threads.iter().find(|(_, thread)| thread.sleep().is_some_and(is_due)).map(|(tid, _)| *tid)
    }

    pub async fn wake(&mut self, tid: Pid) -> anyhow::Result<()> {
        match self.thread(tid)?.take_sleep() {
            Some(sleep) if self.left_ns(sleep.deadline_ns) > 0 => self.sleep_until(tid, sleep.deadline_ns),
            _ => self.answer_here(tid, 0).await,
        }
    }

    /// A handler is about to run on this parked thread.
    pub fn cut_sleep(&mut self, tid: Pid, signal: &Signal) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        if signal.info.signal() == libc::SIGALRM {
            thread.next_tick_ns = signal.next_tick_ns;
        }
        if signal.next_tick_ns.is_none() {
            thread.calm_sleeps = 0;
        }
        let Some(sleep) = self.thread(tid)?.take_sleep() else { return Ok(()) };
        let (tracee, left_ns) = (self.tracee(tid)?, self.left_ns(sleep.deadline_ns));
        let registers = tracee.registers()?;
        let tell = |address| tracee.write_words(address, &[left_ns / NS_PER_S, left_ns % NS_PER_S]);
        let result = match waits::time_left(registers.rax, &registers.args()) {
            _ if left_ns == 0 => 0,
            Some(address) if tell(address).is_err() => EFAULT,
            _ => EINTR,
        };
        Ok(tracee.set_registers(registers.after_call(result))?)
    }

    fn left_ns(&self, deadline_ns: u64) -> u64 {
        deadline_ns.saturating_sub(self.session.clock.read_ns(libc::CLOCK_MONOTONIC).unwrap_or(0))
    }
}
