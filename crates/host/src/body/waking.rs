//! Letting a body that is on the disk run for a moment, so that it sees a lost child or runs a handler in time.
//!
//! Its memory reads and writes as ever, since the kernel fetches each page from the file. Whatever could tell the difference ends
//! the waking: the thread is parked before that call or fault, and meets it again when its memory is back.

use roam_abi::cpu::PAGE;
use roam_abi::filter;
use roam_abi::table::{self, Duty, Route};
use roam_image::memory::pages;
use roam_image::script::Script;
use roam_os::tracee::Status;
use roam_protocol::Pid;
use roam_stub::layout::CODE;

use super::Body;

impl Body {
    /// Says whether a parked body is ready to run as it is.
    pub(super) async fn prepare_waking(&mut self) -> anyhow::Result<bool> {
        if self.page_file.is_none() || self.has_run_on_disk {
            return Ok(true);
        }
        // A vfork child would not get the filter.
        if self.threads.values().all(|thread| thread.group == self.pid) {
            let (mut script, leader) = (Script::default(), self.tracee(self.pid)?);
            script.wear(&filter::on_disk(CODE..CODE + PAGE));
            match self.session.runner.watchdog.hurry(script.run(&leader)).await {
                Ok(_) => self.has_run_on_disk = true,
                Err(error) => tracing::info!(pid = %self.pid, "a guest cannot run from the disk: {error}"),
            }
        }
        Ok(self.has_run_on_disk)
    }

    pub(super) async fn end_waking(&mut self) -> anyhow::Result<()> {
        self.handle.end_waking();
        self.is_suspended = true;
        self.park_all().await
    }

    /// Whether the call has to wait until the body's memory is back.
    pub(super) fn needs_paged_memory(&self, nr: u64, args: &[u64; 6]) -> bool {
        let Some(page_file) = &self.page_file else { return false };
        let is_paged = |address, len: u64| page_file.overlaps(&pages(address, len.max(1)));
        match table::route(nr, args) {
            // Under `--recover` a fork is made at home.
            Route::Runner(Duty::Clone) => !page_file.may_fork || self.log.is_on(),
            // A segment may replace a chunk, and there is no memory to fill.
            Route::Runner(Duty::Attach | Duty::Populate) => true,
            Route::Runner(Duty::Remap) => {
                is_paged(args[0], args[1]) || args[3] as i32 & libc::MREMAP_FIXED != 0 && is_paged(args[4], args[2])
            }
            Route::Runner(Duty::Unmap | Duty::Sync) => is_paged(args[0], args[1]),
            _ if nr == libc::SYS_mmap as u64 => args[3] as i32 & libc::MAP_FIXED != 0 && is_paged(args[0], args[1]),
            _ if nr == libc::SYS_brk as u64 => {
                page_file.heap_end.is_some_and(|end| (1..=end - PAGE).contains(&args[0]))
            }
            _ => filter::is_stopped_on_disk(nr) && is_paged(args[0], args[1]),
        }
    }

    /// The same for a stop. A chunk faults if it is code, or if the disk fails.
    pub(super) fn stopped_for_paged_memory(&self, tid: Pid, status: Status) -> anyhow::Result<bool> {
        let Some(page_file) = &self.page_file else { return Ok(false) };
        let tracee = self.threads[&tid].tracee();
        Ok(match status {
            Status::Seccomp => tracee.registers().map(|call| self.needs_paged_memory(call.orig_rax, &call.args()))?,
            Status::Signal(libc::SIGSEGV | libc::SIGBUS) => {
                page_file.overlaps(&pages(tracee.signal_info()?.address() / PAGE * PAGE, 1))
            }
            _ => false,
        })
    }
}
