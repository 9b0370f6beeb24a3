//! Reads of counters under /proc that go through an `io_uring`. No stop follows their results, so the keeper answers them as they are submitted.

use roam_protocol::Pid;

use crate::process::Process;
use crate::process::at_exit::AtExit;
use crate::trace::rings;
use crate::trace::views::shows_counters;

impl Process {
    /// For a thread that is entering a call.
    pub async fn answer_ring_reads(&mut self, tid: Pid) -> anyhow::Result<()> {
        const REGISTERED_RING: u64 = 1 << 4;
        let may_have_view = self.program.views.may_keep_one || self.filters.keeps_view;
        if !may_have_view || !self.job.has_spread.get() || !self.role.is_native() {
            return Ok(());
        }
        let tracee = self.thread(tid)?.tracee.clone();
        let registers = tracee.registers()?;
        let [ring, count, _, flags, ..] = registers.args();
        if registers.orig_rax != libc::SYS_io_uring_enter as u64 || count == 0 || flags & REGISTERED_RING != 0 {
            return Ok(());
        }
        let reads = rings::queued_reads(&tracee, ring as i32, count as u32, |it| shows_counters(&tracee, it));
        for request in reads.unwrap_or_default() {
            let Some((nr, args)) = request.as_call() else { continue };
            // As if the kernel had just read nothing. If that stays so, the kernel's own text is right.
            let result = Box::pin(self.amend_call(tid, nr, args, 0)).await.unwrap_or(0);
            if result != 0 {
                self.thread(tid)?.at_exit.add(AtExit::RestoreRequest(Box::new(request.answer(&tracee, result)?)));
            }
        }
        Ok(())
    }
}
