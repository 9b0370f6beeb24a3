//! A pool's workers are forked first and get their tasks later. They have to leave between the two, or as soon after as
//! can be: they fill a GB in a second, which would take the link eight.

use std::time::Duration;

use super::holding::HOME_SLACK;
use super::process::Process;
use super::queue::Waiting;
use super::{Order, Policy, Reason};
use crate::Pid;

/// A pool that has just been forked is watched as closely as a trial for so long.
const WATCH: Duration = Duration::from_secs(1);

impl Policy {
    /// The forks that `parent` has at home stay there until then. Whoever leaves first founds the family's snapshot, and
    /// one that has been running has rewritten much of what its unborn siblings will have in common.
    pub fn keep_forks(&mut self, parent: Pid, until: Duration) {
        let Some(kind) = self.get(parent).map(|parent| parent.kind.forked()) else { return };
        let forks =
            self.processes.values_mut().filter(|process| process.kind == kind && process.is_home() && !process.pinned);
        forks.for_each(|process| process.stays_until = until);
    }

    /// It is a pool once more of a kind are dormant than home would run side by side.
    pub(super) fn fell_dormant(&mut self, birth: u64) {
        let kind = self.processes[&birth].kind;
        let mut dormant = self.processes.values().filter(|process| process.dormant && process.kind == kind);
        self.kinds[kind].is_pool |= dormant.nth((self.room.cores + HOME_SLACK) as usize).is_some();
    }

    /// A dormant process has woken. If it is one of a pool, it is admitted like a newborn.
    pub(super) fn rouse(&mut self, now: Duration, birth: u64) {
        let is_worker = |process: &Process| self.is_idle_worker(process) && now >= process.awake_until;
        if is_worker(&self.processes[&birth])
            && let Some(mut process) = self.processes.remove(&birth)
        {
            process.rouse(&mut self.kinds);
            self.admit(now, &mut process);
            self.orders.extend(process.held_for().map(|_| Order::Hold(process.pid)));
            self.processes.insert(birth, process);
        }
    }

    pub(super) fn has_new_pool(&self, now: Duration) -> bool {
        let mut young = self.processes.values().rev().take_while(|process| now < process.started + WATCH);
        young.any(|process| self.is_idle_worker(process))
    }

    /// Those that are still waiting for their first task, when their siblings have shown what it will be like.
    pub(super) fn idle_workers(&self) -> impl Iterator<Item = Waiting> {
        let will_be_long = |process: &Process| self.is_idle_worker(process) && self.kinds[process.kind].is_long();
        let workers = self.processes.iter().filter(move |(_, process)| will_be_long(process));
        workers.map(|(&birth, _)| Waiting { birth, reason: Reason::Newborn })
    }

    fn is_idle_worker(&self, process: &Process) -> bool {
        let is_free = process.is_home() && process.is_running() && !process.pinned && !process.stopped;
        self.automatic && process.dormant && self.kinds[process.kind].is_pool && is_free
    }
}
