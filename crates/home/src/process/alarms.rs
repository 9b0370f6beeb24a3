//! The deadlines that the home kernel cannot keep by itself, so that the keeper has to.

use std::io;
use std::time::Duration;

use roam_os::clock::monotonic_ns;
use roam_os::procfs;
use tokio::time::Instant;

use super::Process;

const NS_PER_S: u64 = 1_000_000_000;
/// As often as hosts report.
const CPU_CHECK: Duration = Duration::from_millis(250);

/// `RLIMIT_CPU`, for a process whose time the home kernel has not all seen.
#[derive(Default)]
pub(super) struct CpuWatch {
    due: Option<Instant>,
    /// The whole seconds at which it last got SIGXCPU.
    warned_s: Option<u64>,
}

impl CpuWatch {
    /// It has moved, or changed its limits.
    pub(super) fn look_again(&mut self) {
        self.due = Some(Instant::now());
    }
}

impl Process {
    pub(super) fn next_alarm(&self) -> Option<Instant> {
        let expiry_ns = self.threads.values().filter_map(|thread| thread.resumed.as_ref()?.expiry_ns).min();
        let expiry = expiry_ns
            .and_then(|ns| Instant::now().checked_add(Duration::from_nanos(ns.saturating_sub(monotonic_ns()))));
        let looks = self.threads.values().filter_map(|thread| thread.kill.as_ref()?.next_look);
        expiry.into_iter().chain(looks).chain(self.cpu_watch.due).min()
    }

    pub(super) fn on_alarm(&mut self) -> io::Result<()> {
        if self.cpu_watch.due.take_if(|due| *due <= Instant::now()).is_some() {
            self.check_cpu_limit()?;
        }
        self.look_at_victims()?;
        // A socket's timeout starts afresh with each go at a call. Once stopped, the thread is given the result.
        for thread in self.threads.values_mut() {
            let Some(resumed) = &mut thread.resumed else { continue };
            if resumed.expiry_ns.take_if(|ns| *ns <= monotonic_ns()).is_some() {
                resumed.is_expired = true;
                thread.tracee.interrupt()?;
            }
        }
        Ok(())
    }

    fn check_cpu_limit(&mut self) -> io::Result<()> {
        let thread = self.any_thread()?;
        let Ok([limit]) = procfs::limits(thread.live_tid()?, [libc::RLIMIT_CPU]) else { return Ok(()) };
        // At home it could set a limit unseen, so there the watch never ends.
        if limit.soft != u64::MAX || self.custody.live().is_none() {
            self.cpu_watch.due = Some(Instant::now() + CPU_CHECK);
        }
        let used_s = self.record.cpu_ns_at_home().saturating_add(self.record.facts.borrow().away().cpu_ns) / NS_PER_S;
        if used_s >= limit.hard {
            thread.signal_process(libc::SIGKILL)?;
        } else if used_s >= limit.soft && self.cpu_watch.warned_s.replace(used_s) != Some(used_s) {
            thread.signal_process(libc::SIGXCPU)?;
        }
        Ok(())
    }
}
