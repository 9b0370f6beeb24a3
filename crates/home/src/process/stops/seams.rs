//! Closes the seams that moves have left in the way of an `mremap` at home: see `roam_image::seams`.

use roam_abi::cpu::Registers;
use roam_image::{script, seams};
use roam_protocol::Pid;
use roam_protocol::ranges::Ranges;

use crate::process::Process;

const MREMAP: u64 = libc::SYS_mremap as u64;

impl Process {
    /// For a thread that is entering `mremap`. Returns true if it has dealt with the thread.
    pub(super) async fn before_remap(&mut self, tid: Pid, call: Registers) -> anyhow::Result<bool> {
        let (tracee, was_captured) = (self.thread(tid)?.tracee.clone(), self.shows_own_usage && self.role.is_native());
        if let Some(precopy) = self.transit.as_ref().and_then(|transit| transit.precopy.as_ref()) {
            precopy.before_remap(&tracee, call.args())?;
        }
        let may_be_precopied = self.transit.is_some();
        let in_the_way = || seams::in_the_way(&tracee, call.args(), may_be_precopied);
        if !was_captured || in_the_way().is_none() {
            return Ok(false);
        } else if self.halting {
            return self.step_back(tid, MREMAP).map(|()| true);
        }
        self.thread(tid)?.park_before_call()?;
        let is_halted = self.halt().await.is_ok();
        // Until then another thread could end this one, or change the mappings.
        if !tracee.is_dying()
            && let Some(parts) = in_the_way()
        {
            self.close_seams(tid, Some(parts).filter(|_| is_halted)).await?;
        }
        self.release_all().await.map(|()| true)
    }

    /// If that cannot be done, the call is made as it is, since the thread would else enter it for ever.
    async fn close_seams(&mut self, tid: Pid, parts: Option<Ranges>) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        let (tracee, registers) = (&thread.tracee, thread.tracee.registers()?);
        let call = async |nr, args| script::call_at(tracee, registers.rip, nr, args).await;
        if let Some(parts) = parts
            && seams::close(tracee, parts, call).await?
        {
            return Ok(());
        }
        let made = script::borrow(tracee, async |_| {
            script::run_through_call(tracee).await?;
            tracee.registers()
        });
        tracee.set_registers(registers.after_call(made.await?.result()))?;
        (thread.interrupted, thread.has_native_call) = (None, false);
        Ok(())
    }
}
