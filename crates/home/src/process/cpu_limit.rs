//! Enforces `RLIMIT_CPU` for a process whose time the home kernel has not all seen.

use std::io;
use std::time::Duration;

use roam_os::procfs;
use roam_os::tracee::Tracee;
use tokio::time::Instant;

use crate::record::Record;

const NS_PER_S: u64 = 1_000_000_000;
/// As often as hosts report.
const CPU_CHECK: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct CpuWatch {
    due: Option<Instant>,
    /// The whole seconds at which it last got SIGXCPU.
    warned_s: Option<u64>,
}

impl CpuWatch {
    /// It has moved, or changed its limits.
    pub fn look_again(&mut self) {
        self.due = Some(Instant::now());
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// `thread` is any of the process's.
    pub fn check_if_due(&mut self, record: &Record, thread: &Tracee) -> io::Result<()> {
        if self.due.take_if(|due| *due <= Instant::now()).is_none() {
            return Ok(());
        }
        let Ok([limit]) = procfs::limits(thread.live_tid()?, [libc::RLIMIT_CPU]) else { return Ok(()) };
        // At home it could set a limit unseen, so there the watch never ends.
        if limit.soft != u64::MAX || !record.is_away() {
            self.due = Some(Instant::now() + CPU_CHECK);
        }
        let used_s = record.cpu_ns() / NS_PER_S;
        if used_s >= limit.hard {
            thread.signal_process(libc::SIGKILL)?;
        } else if used_s >= limit.soft && self.warned_s.replace(used_s) != Some(used_s) {
            thread.signal_process(libc::SIGXCPU)?;
        }
        Ok(())
    }
}
