//! A body's CPU timers, which run in the host's kernel: see `roam_image::cpu_timers`.

use roam_image::cpu_timers::{self, Reading};
use roam_image::script::Script;
use roam_protocol::Pid;
use roam_protocol::image::CpuTimers;
use roam_protocol::link::News;

use super::Body;
use super::log::Log;

impl Body {
    /// The thread waits for what home makes of the signal. Otherwise it could cancel the timer, and get the signal afterwards.
    pub(super) fn on_timer_expiry(&mut self, tid: Pid, signal: i32) {
        if let Log::Replayed(replay) = &self.log {
            return replay.has_timer_expired.set(true);
        }
        self.handle.tell(News::Raise { tid, signal });
        self.threads.entry(tid).and_modify(|thread| thread.awaits_timer_signal = true);
    }

    /// Whether the thread's process has one that runs, or that has expired unnoticed. Leaves the thread parked.
    pub(super) async fn has_cpu_timer(&mut self, tid: Pid) -> anyhow::Result<bool> {
        self.park(tid).await?;
        let (tracee, mut script) = (self.tracee(tid)?, Script::default());
        let timers = cpu_timers::ask(&mut script, Reading::LeaveRunning);
        let results = self.session.runner.watchdog.hurry_script(script, &tracee).await?;
        Ok(timers(&results) != CpuTimers::default() || cpu_timers::pending_signals(&tracee)? != 0)
    }
}
