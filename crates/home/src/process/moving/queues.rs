//! Keeps a move from taking a thread out of a queue of the kernel's in which others would miss it: see `roam_abi::queues`.

use roam_abi::queues;
use roam_os::task::Task;
use roam_sched::job::Reason;
use tokio::time::Instant;

use super::transit::Cause;
use crate::calls::slot::Slot;
use crate::process::Process;
use crate::record::MoveOrder;
use crate::trace::views::BlockedCall;
use crate::trace::{obstacles, servers};

/// Begins the reason for such a refusal.
pub const WAITING: &str = "it is waiting";

impl Process {
    /// Fails if a thread is in a wait that may last for ever and in which others can see it, unless its process has to leave its host.
    /// Then the keeper stands in for it at a named pipe, which is not exact in every case.
    pub(super) fn check_waits_for(&self, cause: &Cause) -> anyhow::Result<()> {
        let is_optional = match cause {
            Cause::Order { reason, asker: Some(_), .. } => reason == MoveOrder::BY_USER,
            Cause::Order { asker: None, .. } => self.job.spec.options.shuffle_ms.is_some(),
            Cause::Image => true,
            Cause::Recall(_) => false,
        };
        if !is_optional && self.record.is_away() {
            return Ok(());
        }
        // One that lacks memory might stand still for good, and a writer that blocks in its open waits for a reader's return.
        let lacks_memory = cause.reason() == Reason::Memory.to_string();
        self.threads
            .values()
            .filter(|thread| thread.may_wait())
            .filter(|thread| !(lacks_memory && servers::opens_to_read(&thread.tracee)))
            .find_map(|thread| servers::visible_wait(&thread.tracee))
            .map_or(Ok(()), |what| anyhow::bail!("{WAITING} {what}"))
    }

    /// Returns when a halt would interrupt no such wait. Those of a deputy are brief, and one at home makes this fail.
    pub async fn await_queues(&mut self) -> anyhow::Result<()> {
        let is_queued = |slot: &mut Slot| {
            slot.posted.as_ref().is_some_and(|call| queues::is_semop(call.packet.nr())) && slot.result().is_none()
        };
        let deadline = Instant::now() + 2 * queues::BRIEF;
        while self.threads.slots().any(is_queued) && self.wait_for_wakeup(Some(deadline)).await {}
        for tid in self.threads.tids().into_iter().filter(|_| self.role.is_native()) {
            if !self.threads[&tid].is_held()
                && let Some(call) = BlockedCall::of(tid).filter(|call| queues::is_epoll_wait(call.nr as u64))
            {
                obstacles::descriptor(self.pid, &Task::of(tid.0)?, call.first_argument as i32)?;
            }
        }
        Ok(())
    }
}
