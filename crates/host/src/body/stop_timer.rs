//! Keeps a body that may be replayed from running beside its replay, when its host wakes from a pause.
//!
//! The runner wakes no sooner than the body, so only the kernel can be in time. Each process has a timer for a little after the
//! end of the lease, which the runner keeps putting off. Its signal is SIGCONT: sending that makes every thread of a seized
//! process stop for its tracer before its next instruction. If the timer expires needlessly, they are simply released again.

use roam_image::script::Script;
use roam_os::clock::now_ns;
use roam_protocol::Pid;

use super::Body;

const NS_PER_S: u64 = 1_000_000_000;
/// The timer is put off when it has this much left, which is every 3.5 s. A replay needs 2 s of quiet to see a stall.
const LEAST_LEFT_NS: u64 = 3 * NS_PER_S;

#[derive(Clone, Copy)]
pub struct StopTimer {
    id: u64,
    /// On `CLOCK_BOOTTIME`, which goes on while the machine is suspended.
    at_ns: u64,
}

impl Body {
    /// A thread that could run, of a process whose timer has to be put off. For parked threads, `release` sees to that.
    pub(super) fn next_for_stop_timer(&self) -> Option<Pid> {
        self.session.is_logged.then_some(())?;
        let is_due = |group| self.threads[&group].stop_timer.is_some_and(|timer| self.must_put_off(timer));
        let mut groups = self.threads.keys().copied().filter(|tid| is_due(*tid));
        groups.find_map(|group| Some(*self.threads.iter().find(|(_, it)| it.group == group && !it.is_parked())?.0))
    }

    pub(super) async fn put_off_stop_timer(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.park(tid).await?;
        self.set_stop_timer(tid).await?;
        self.release(tid).await
    }

    /// Has this parked thread set its process's timer, if that is due.
    pub(super) async fn set_stop_timer(&mut self, tid: Pid) -> anyhow::Result<()> {
        let group = self.thread(tid)?.group;
        let timer = self.thread(group)?.stop_timer;
        if !self.session.is_logged || timer.is_some_and(|timer| !self.must_put_off(timer)) {
            return Ok(());
        }
        let (tracee, runner) = (self.tracee(tid)?, self.session.runner.clone());
        let id = match timer {
            Some(timer) => timer.id,
            None => {
                let (mut script, mut event) = (Script::default(), [0; 8]);
                event[1] = libc::SIGCONT as u64 | (libc::SIGEV_SIGNAL as u64) << 32;
                let (event, id) = (script.data(&event), script.room(1));
                script.call(libc::SYS_timer_create, &[libc::CLOCK_BOOTTIME as u64, event, id]);
                runner.watchdog.hurry(script.run(&tracee)).await?.words::<1>(id)[0]
            }
        };
        let (mut script, at_ns) = (Script::default(), self.session.overdue_ns());
        let setting = script.data(&[0, 0, at_ns / NS_PER_S, at_ns % NS_PER_S]);
        script.call(libc::SYS_timer_settime, &[id, libc::TIMER_ABSTIME as u64, setting, 0]);
        runner.watchdog.hurry(script.run(&tracee)).await?;
        self.thread(group)?.stop_timer = Some(StopTimer { id, at_ns });
        Ok(())
    }

    /// If so, the stop that it caused may be over, and nothing would keep the thread from running. If it expires only after
    /// this look, the thread stops again as soon as it is let go.
    pub(super) fn has_stop_timer_expired(&mut self, tid: Pid) -> anyhow::Result<bool> {
        if !self.session.is_logged {
            return Ok(false);
        }
        let group = self.thread(tid)?.group;
        Ok(self.thread(group)?.stop_timer.is_some_and(|timer| timer.at_ns <= now_ns(libc::CLOCK_BOOTTIME)))
    }

    /// The runner may not have looked at the lease since it woke. If that still holds, the next turn releases the body again.
    pub(super) async fn suspend_after_pause(&mut self) -> anyhow::Result<()> {
        self.session.check_lease();
        self.is_suspended = true;
        Box::pin(self.park_all()).await
    }

    fn must_put_off(&self, timer: StopTimer) -> bool {
        timer.at_ns < self.session.overdue_ns() && timer.at_ns < now_ns(libc::CLOCK_BOOTTIME) + LEAST_LEFT_NS
    }
}
