//! Keeps a move from taking a thread out of a queue of the kernel's in which others would miss it: see `roam_abi::queues`.

use std::time::Duration;

use roam_abi::queues;
use roam_os::cgroup::Cgroup;
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::sequence::STANDING;
use roam_sched::job::Reason;
use tokio::time::Instant;

use super::transit::{Cause, Recall};
use crate::calls::slot::Slot;
use crate::hosts;
use crate::link::ReservedHost;
use crate::process::Process;
use crate::process::thread::Thread;
use crate::record::MoveOrder;
use crate::trace::views::BlockedCall;
use crate::trace::{obstacles, servers};

/// Begins the reason for such a refusal.
pub const WAITING: &str = "it is waiting";
/// Home's daemon may be down.
const RUNNER_PATIENCE: Duration = Duration::from_secs(2);

/// What a move does about waits that may last for ever, and in which others can see a thread.
#[derive(Clone, Copy, PartialEq)]
pub enum Waits {
    /// One that begins after the look for them is taken back. Nobody can have met it, or it would have ended.
    Refuse,
    /// The deputy threads stay in their calls, whose replies go to whichever body lives then.
    Stand,
    /// The threads are needed. The keeper stands in for them at named pipes, which is not exact in every case.
    StandIn,
}

impl Process {
    /// Fails if it is to be refused for such a wait.
    pub(super) fn check_waits_for(&self, cause: &Cause, to_host: bool) -> anyhow::Result<Waits> {
        let is_optional = match cause {
            Cause::Order { reason, asker: Some(_), .. } => reason == MoveOrder::BY_USER,
            Cause::Order { asker: None, .. } => self.job.spec.options.shuffle_ms.is_some(),
            Cause::Image => return Ok(Waits::Stand),
            Cause::Recall(_) => false,
        };
        if self.record.is_away() && (to_host || !is_optional) {
            return Ok(if to_host { Waits::Stand } else { Waits::StandIn });
        }
        // One that lacks memory might stand still for good, and a writer that blocks in its open waits for a reader's return.
        let lacks_memory = cause.reason() == Reason::Memory.to_string();
        let mut bound =
            self.threads.values().filter(|thread| !(lacks_memory && servers::opens_to_read(&thread.tracee)));
        match bound.find_map(Thread::visible_wait) {
            Some(what) => anyhow::bail!("{WAITING} {what}"),
            None => Ok(if lacks_memory { Waits::StandIn } else { Waits::Refuse }),
        }
    }

    pub fn visible_waiters(&self) -> Vec<Pid> {
        self.threads.iter().filter(|(_, thread)| thread.visible_wait().is_some()).map(|(tid, _)| *tid).collect()
    }

    /// A guest that is sent home only to be off its host can leave such calls standing, if it runs under home's own runner meanwhile.
    pub(super) async fn runner_for_waits(&mut self, order: &MoveOrder) -> Option<ReservedHost> {
        let is_evicted = order.reason == MoveOrder::FOR_SHUTDOWN || self.placing.is_policys(order);
        let home = self.job.home().clone();
        let may_go = is_evicted && matches!(order.to, Ok(None)) && self.record.is_away();
        (may_go && self.check_move(Some(&home)).is_ok() && !self.visible_waiters().is_empty()).then_some(())?;
        // What has failed once must not keep it on that host.
        (!std::mem::replace(&mut self.past_moves.has_tried_homes_runner, true)).then_some(())?;
        let room = hosts::reserve(&self.job, Some(home), None, self.record.resident_bytes());
        tokio::time::timeout(RUNNER_PATIENCE, room).await.ok()?.ok()
    }

    /// Whether it is there, and not for a replay.
    pub fn waits_under_homes_runner(&self) -> bool {
        self.record.live().is_some_and(|body| body.node() == self.job.home()) && !self.record.is_recovering()
    }

    pub fn recall_if_waits_are_over(&mut self) {
        let stands = |slot: &mut Slot| slot.posted.as_ref().is_some_and(|call| call.sequence == STANDING);
        let is_there = self.transit.is_none() && self.waits_under_homes_runner();
        if is_there && !self.threads.slots().any(stands) && self.visible_waiters().is_empty() && self.fits_twice() {
            let reason = "it had to leave its host, and its wait is over".to_owned();
            self.recall.get_or_insert(Recall { reason, native_call: None });
        }
    }

    /// A body keeps its memory until its return is over. Placement counts it as home already, and so would not look for room.
    fn fits_twice(&self) -> bool {
        let Ok(node) = Cgroup::own().map(|own| own.root()) else { return true };
        self.record.resident_bytes() < node.memory_available(node.memory_limit().ok().flatten()) / 16 * 15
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
