//! Keeps a large job's cores filled between its reviews, at a cost that does not grow with the job.
//!
//! A review looks at every process, so the more there are, the longer it waits for the next. Meanwhile one rule goes on:
//! a core that falls idle on a host gets the oldest newborn (journal/decisions-at-scale.md).

use std::collections::VecDeque;
use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::local::Destination;

use super::queue::Waiting;
use super::refill::Refill;
use super::site::Packing;
use super::table::Birth;
use super::{FAST_TICK, Order, Reason, Scheduler};

/// A job of this size is reviewed after every event. Each further so many processes put a millisecond between two reviews.
const SMALL_JOB: usize = 200;
const PROCESSES_PER_MILLISECOND: usize = 50;
/// Hosts report on their guests this often.
const LONGEST_GAP: Duration = Duration::from_millis(250);
/// One top-up looks at no more hosts than this.
const MOST_HOSTS: usize = 16;

/// The newborns that are next for a core.
pub(super) struct Line {
    births: VecDeque<Birth>,
    packing: Packing,
}

impl Line {
    /// There is none while other processes come first.
    pub fn of(queue: &[Waiting], packing: Packing) -> Option<Line> {
        let is_ahead = |waiting: &Waiting| {
            !matches!(waiting.reason, Reason::Newborn | Reason::Load | Reason::Calls | Reason::SlowHost)
        };
        let births = queue.iter().filter(|waiting| waiting.reason == Reason::Newborn).map(|waiting| waiting.birth);
        (!queue.iter().any(is_ahead)).then(|| Line { births: births.collect(), packing })
    }
}

impl Scheduler {
    /// What is to be done about news that has come before a review is due.
    pub fn top_up(&mut self, now: Duration) -> Vec<Order> {
        self.hasten_tick();
        self.tally.count_changes(now, &self.table, &mut self.sites);
        let mut orders = Vec::new();
        let Scheduler { table, sites, stall, outlook, tally, saturation, line: Some(line), .. } = self else {
            return orders;
        };
        if line.births.is_empty() || tally.open.is_empty() {
            return orders;
        }
        let hosts = Vec::from_iter(tally.open.iter().take(MOST_HOSTS).cloned());
        let (assured_cores, asking_since) = (0, now);
        let are_full =
            Refill { now, assured_cores, asking_since, saturation, table, sites, stall, outlook, orders: &mut orders }
                .top_up(&mut line.births, &hosts, line.packing);
        if are_full {
            hosts.iter().for_each(|host| _ = tally.open.remove(host));
        }
        self.mark_ordered(&orders);
        orders
    }

    pub fn is_review_due(&self, now: Duration) -> bool {
        now >= self.reviewed + self.review_gap()
    }

    /// Zero for a small job.
    pub fn review_gap(&self) -> Duration {
        Duration::from_millis((self.table.processes.len().saturating_sub(SMALL_JOB) / PROCESSES_PER_MILLISECOND) as u64)
            .min(LONGEST_GAP)
    }

    /// For when something is about to happen to a process at home.
    pub(super) fn fast_tick(&self) -> Duration {
        FAST_TICK.max(self.review_gap())
    }

    fn hasten_tick(&mut self) {
        self.tick_period = self.tick_period.min(self.fast_tick());
    }

    /// A process has been born or has exec'd.
    pub(super) fn line_up(&mut self, pid: Pid) {
        self.hasten_tick();
        self.mark(pid);
        if let Some(birth) = self.table.birth_of(pid).filter(|_| self.is_held(pid))
            && let Some(line) = &mut self.line
        {
            line.births.push_back(birth);
        }
    }

    pub(super) fn mark(&mut self, pid: Pid) {
        self.tally.mark(pid, &self.table, &mut self.sites);
    }

    pub(super) fn mark_ordered(&mut self, orders: &[Order]) {
        for order in orders {
            if let Order::Move(pid, ..) | Order::Release(pid) | Order::Hold(pid) = order {
                self.mark(*pid);
            }
        }
    }

    /// Brings home's usage up to date for a question about this process.
    pub(super) fn count_home(&mut self, now: Duration, pid: Pid) {
        self.mark(pid);
        self.tally.mark_place(&Destination::Home);
        self.count_changes(now);
    }

    pub(super) fn count_changes(&mut self, now: Duration) {
        match self.review_gap().is_zero() {
            true => self.count_usage(now),
            false => self.tally.count_changes(now, &self.table, &mut self.sites),
        }
    }
}
