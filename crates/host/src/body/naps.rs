//! Short sleeps of a thread that makes many, timed by the runner.
//!
//! Any other sleep goes home, where the kernel itself settles whether it or a timer ends first. Here a signal has to cross
//! the link before it can cut one short.

use roam_abi::waits;
use roam_image::interrupted::EINTR;
use roam_os::clock::monotonic_ns;
use roam_protocol::Pid;
use roam_protocol::clock::host_span_ns;
use roam_protocol::image::Wait;

use super::Body;
use super::calls::EFAULT;

const NS_PER_S: u64 = 1_000_000_000;
const LONGEST_NS: u64 = NS_PER_S / 10;
/// The sleeps that go home first: after a move, a signal, or the setting of a timer.
const HABIT: u32 = 8;

#[derive(Default)]
pub(super) struct Naps {
    calm_sleeps: u32,
    current: Option<Nap>,
}

#[derive(Clone, Copy)]
struct Nap {
    /// On home's monotonic clock.
    deadline_ns: u64,
    /// On the host's.
    alarm_ns: u64,
}

impl Naps {
    pub fn is_asleep(&self) -> bool {
        self.current.is_some()
    }

    /// What a move has to carry.
    pub fn wait(&self) -> Option<Wait> {
        self.current.map(|nap| Wait { deadline_ns: Some(nap.deadline_ns) })
    }

    pub fn break_habit(&mut self) {
        self.calm_sleeps = 0;
    }
}

fn is_sleep(nr: u64) -> bool {
    matches!(nr as i64, libc::SYS_nanosleep | libc::SYS_clock_nanosleep)
}

impl Body {
    /// Says whether the call is a sleep that has been seen to.
    pub(super) fn try_nap(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<bool> {
        if matches!(nr as i64, libc::SYS_alarm | libc::SYS_setitimer | libc::SYS_timer_settime) {
            self.threads.values_mut().for_each(|thread| thread.naps.break_habit());
        }
        if !is_sleep(nr) {
            return Ok(false);
        }
        let naps = &mut self.thread(tid)?.naps;
        naps.calm_sleeps = naps.calm_sleeps.saturating_add(1);
        let deadline_ns = (naps.calm_sleeps > HABIT).then(|| self.deadline_of_nap(tid, nr, args)).flatten();
        deadline_ns.map_or(Ok(false), |deadline_ns| self.nap_until(tid, deadline_ns).map(|()| true))
    }

    fn deadline_of_nap(&self, tid: Pid, nr: u64, args: [u64; 6]) -> Option<u64> {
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
        let is_plain = !waits::time_left(nr, &args).is_some_and(|address| self.is_shared(address));
        (is_plain && deadline_ns <= now_ns + LONGEST_NS).then_some(deadline_ns)
    }

    fn nap_until(&mut self, tid: Pid, deadline_ns: u64) -> anyhow::Result<()> {
        let left_ns = self.left_ns(deadline_ns);
        let alarm_ns = monotonic_ns().saturating_add(host_span_ns(left_ns));
        self.thread(tid)?.naps.current = Some(Nap { deadline_ns, alarm_ns });
        // One that is over already is found at the body's next turn.
        if left_ns > 0 {
            self.session.alarms.set(alarm_ns, &self.berth.wakeup)?;
        }
        Ok(())
    }

    /// For a thread that has just arrived.
    pub(super) fn resume_nap(&mut self, tid: Pid) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        if let Some(Wait { deadline_ns: Some(deadline_ns) }) = thread.owed
            && is_sleep(thread.tracee().registers()?.rax)
        {
            thread.owed = None;
            self.nap_until(tid, deadline_ns)?;
        }
        Ok(())
    }

    pub(super) fn next_waking(&self) -> Option<Pid> {
        let is_due = |nap: Nap| nap.alarm_ns <= monotonic_ns();
        self.threads.iter().find(|(_, thread)| thread.naps.current.is_some_and(is_due)).map(|(tid, _)| *tid)
    }

    pub(super) async fn wake(&mut self, tid: Pid) -> anyhow::Result<()> {
        match self.thread(tid)?.naps.current.take() {
            Some(nap) if self.left_ns(nap.deadline_ns) > 0 => self.nap_until(tid, nap.deadline_ns),
            _ => self.answer_here(tid, 0).await,
        }
    }

    /// A handler is about to run on this parked thread.
    pub(super) fn cut_nap(&mut self, tid: Pid) -> anyhow::Result<()> {
        let Some(nap) = std::mem::take(&mut self.thread(tid)?.naps).current else { return Ok(()) };
        let (tracee, left_ns) = (self.tracee(tid)?, self.left_ns(nap.deadline_ns));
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
