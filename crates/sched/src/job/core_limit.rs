//! `--max-cores`: no more of a job's processes compute at once than its user allows. Claims follow what runs, so they keep to that too.

use std::time::Duration;

use super::process::{Process, Role};
use super::table::Table;
use super::{Order, Reason};

/// The cores in use, and the most that may be.
#[derive(Clone, Copy)]
pub(super) struct CoreLimit {
    used: f32,
    most: f32,
}

impl CoreLimit {
    /// First holds the processes that are too many: those that have woken, come off probation or been started to break a stall.
    /// The one that was held longest ago goes first, so all get their turn if they wait for each other. Parents of many go last.
    pub fn enforce(now: Duration, table: &mut Table, most: u32, orders: &mut Vec<Order>) -> Self {
        let Table { processes, kinds, .. } = table;
        let mut counted: Vec<_> =
            processes.values_mut().filter(|process| process.is_busy() || process.is_moving()).collect();
        let (mut used, most) = (counted.iter().map(|process| process.threads(kinds)).sum::<f32>(), most as f32);
        counted.retain(|process| process.is_running() && now >= process.awake_until);
        counted.sort_by_key(|process| (process.has_many_children(), process.since));
        for process in counted {
            // One that is wider than the limit runs alone.
            if used > most && used > process.threads(kinds) {
                used -= process.threads(kinds);
                process.since = now;
                process.hold(now, Reason::CoreLimit);
                orders.push(Order::Hold(process.pid));
            }
        }
        Self { used, most }
    }

    /// Whether a process that is waiting may have, or ask for, the cores for its `threads`. If so, they count as used.
    pub fn admit(&mut self, process: &Process, threads: f32) -> bool {
        if process.held_for().is_none() || !matches!(process.role, Role::Worker | Role::Newborn) {
            return true;
        }
        self.take(threads)
    }

    fn take(&mut self, threads: f32) -> bool {
        let fits = self.used == 0.0 || self.used + threads <= self.most;
        self.used += if fits { threads } else { 0.0 };
        fits
    }

    /// For a job that does not spread, and so has no queue. Those that have waited longest go on, as far as the limit allows.
    pub fn release_in_place(&mut self, table: &mut Table, orders: &mut Vec<Order>) {
        let Table { processes, kinds, .. } = table;
        let wants_core = |it: &&mut Process| it.held_for().is_some() && !it.is_stopped && !it.sleeps_in_turn();
        let mut held: Vec<_> = processes.values_mut().filter(wants_core).collect();
        held.sort_by_key(|process| process.since);
        for process in held {
            if self.take(process.threads(kinds)) {
                process.run(kinds);
                orders.push(Order::Release(process.pid));
            }
        }
    }

    pub fn is_reached(self) -> bool {
        self.used >= self.most
    }
}
