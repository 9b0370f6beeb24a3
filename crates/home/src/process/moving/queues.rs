//! Keeps a move from taking a thread out of a queue of the kernel's in which others would miss it: see `roam_abi::queues`.

use roam_abi::queues;
use roam_os::task::Task;
use tokio::time::Instant;

use crate::calls::slot::Slot;
use crate::process::Process;
use crate::trace::obstacles;
use crate::trace::views::BlockedCall;

impl Process {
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
