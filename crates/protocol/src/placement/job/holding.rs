//! Who must wait. Newborns are held before they have grown. A running process is stopped only to protect a node's
//! memory, another job's share, or a home that is swamped; never for mere imbalance, since others may be waiting for it.

use std::cmp::Reverse;
use std::time::Duration;

use super::process::{Process, State};
use super::{Order, Policy, Reason};
use crate::local::Destination;

/// A launcher that has fallen silent may be waiting for its last child, so that one gets a trial whatever its kind:
/// after the first delay if its kind has had short members or may be about to exec, otherwise after the second.
const LAST_CHILD_DELAYS: (Duration, Duration) = (Duration::from_millis(30), Duration::from_secs(2));
/// If that child was long after all, the launcher is more likely filling a pool, and no other gets a trial for so long.
const WRONG_GUESS_PAUSE: Duration = Duration::from_secs(5);
/// Home runs this many busy processes beyond its cores before it stops any, which is enough for a pipeline.
pub(super) const HOME_SLACK: u32 = 4;
/// How many processes beyond its cores home has on trial, of all kinds that may turn out to be long.
const STRANGER_LIMIT: u32 = 8;
/// A process that is not known to be a worker has this long to finish before it counts as one on a swamped home.
const GRACE: Duration = Duration::from_millis(200);
/// Growth below this is always allowed, or a full home could not even run `rm`.
const TRIFLE_BYTES: u64 = 4 << 20;
/// Home keeps this part of its memory free. With less than half of that left, growing processes stop.
const HOME_MARGIN_DIVISOR: u64 = 4;
/// A fork that computes is expected to write to this part of its memory.
const COPIED_DIVISOR: u64 = 4;
const ANNOUNCE_AFTER: Duration = Duration::from_millis(200);

impl Policy {
    /// Starts a process that has just been born or has exec'd on trial, or holds it.
    pub(super) fn admit(&mut self, now: Duration, process: &mut Process) {
        if self.automatic && self.may_try(process) {
            process.begin_trial(now, &mut self.kinds);
        } else if self.automatic {
            process.state = State::Held { since: now, reason: Reason::Newborn, announced: false };
        }
    }

    pub(super) fn start_trials(&mut self, now: Duration) {
        let newborns = self.processes.iter().filter(|(_, process)| process.held_for() == Some(Reason::Newborn));
        let hopeful = |process: &Process| self.may_try(process) || self.may_be_awaited(now, process);
        for birth in newborns.filter(|(_, process)| hopeful(process)).map(|(birth, _)| *birth).collect::<Vec<_>>() {
            // Each trial that begins leaves less room for the next.
            let by_kind = self.may_try(&self.processes[&birth]);
            let awaited = !by_kind && self.may_be_awaited(now, &self.processes[&birth]);
            if let Some(process) = self.processes.get_mut(&birth).filter(|_| by_kind || awaited) {
                if awaited {
                    (self.awaited, self.next_awaited_trial) = (Some(process.pid), now + WRONG_GUESS_PAUSE);
                }
                process.begin_trial(now, &mut self.kinds);
                self.orders.push(Order::Release(process.pid));
            }
        }
    }

    pub(super) fn relieve_home(&mut self, now: Duration) {
        if self.room.available_bytes < self.home_margin_bytes() / 2 {
            // A launcher counts too: each child that it adds may hold a copy of its memory.
            let swells = |process: &Process| (process.growing && process.is_running()) || process.is_launcher(now);
            self.hold_all_but(now, 1, Reason::Memory, |process| {
                process.is_home() && process.is_running() && swells(process)
            });
        }
        let presses = |process: &Process| {
            let settled = process.worker || (now >= process.started + GRACE && !process.is_launcher(now));
            process.is_home()
                && process.is_busy()
                && process.last.runnable
                && settled
                && !process.is_overseer()
                && !process.pinned
                && process.io_bound.is_none()
                && !process.spared
        };
        self.hold_all_but(now, self.most_busy_at_home(now), Reason::Load, presses);
    }

    /// A saturated home has slack only for a swap: its keeper and its user need what is left.
    pub(super) fn most_busy_at_home(&self, now: Duration) -> u32 {
        self.room.cores + if self.budget.is_saturated(now) { 1 } else { HOME_SLACK }
    }

    pub(super) fn obey_hosts(&mut self, now: Duration) {
        let firm = self.allowances.iter().filter(|(_, (allowance, _))| allowance.firm);
        for (host, allowance) in
            firm.map(|(host, (allowance, _))| (Destination::Node(host.clone()), *allowance)).collect::<Vec<_>>()
        {
            self.hold_all_but(now, allowance.cores, allowance.pressure.into(), |process| {
                process.place == host && process.is_busy()
            });
        }
    }

    pub(super) fn announce(&mut self, now: Duration) {
        for process in self.processes.values_mut() {
            if let State::Held { since, reason, announced: announced @ false } = &mut process.state
                && now >= *since + ANNOUNCE_AFTER
            {
                *announced = true;
                self.orders.push(Order::Announce(process.pid, *reason));
            }
        }
    }

    /// The memory at home that is free, less the margin and what its workers there will yet take.
    pub fn spare_home_bytes(&self) -> u64 {
        self.unclaimed_home_bytes().saturating_sub(self.home_margin_bytes())
    }

    /// The same with only an eighth of the margin.
    pub(super) fn last_home_bytes(&self) -> u64 {
        self.unclaimed_home_bytes().saturating_sub(self.home_margin_bytes() / 8)
    }

    fn unclaimed_home_bytes(&self) -> u64 {
        let claimed = self.processes.values().map(|process| match &process.state {
            State::Running if process.is_home() && process.worker => process.growth_bytes(&self.kinds),
            State::Moving { to: Destination::Home, .. } => process.expected_bytes(&self.kinds),
            _ => 0,
        });
        claimed.fold(self.room.available_bytes, u64::saturating_sub)
    }

    pub(super) fn fits_at_home(&self, process: &Process, spare_bytes: u64) -> bool {
        let needed =
            if process.is_home() { process.growth_bytes(&self.kinds) } else { process.expected_bytes(&self.kinds) };
        // A fork's size does not show the pages that it will copy.
        let copies = process.kind.is_forked() && self.kinds[process.kind].is_long();
        let needed = needed.max(if copies { process.last.memory_bytes / COPIED_DIVISOR } else { 0 });
        // Nothing is expected of the first or the largest of a kind, so for those it matters what they were doing.
        let kind = &self.kinds[process.kind];
        let predictable = (kind.is_helpers() || kind.expected_bytes > 0) && !process.growing;
        needed < spare_bytes || (needed <= TRIFLE_BYTES && predictable && process.held_for() != Some(Reason::Memory))
    }

    fn home_margin_bytes(&self) -> u64 {
        self.room.total_bytes / HOME_MARGIN_DIVISOR
    }

    fn may_try(&self, process: &Process) -> bool {
        let kind = &self.kinds[process.kind];
        // A job may have as many programs as processes, and any unknown one may be about to grow.
        let affordable = self.kinds.on_trial() < self.room.cores + STRANGER_LIMIT
            && self.room.available_bytes > self.home_margin_bytes();
        kind.admits(self.room.cores) && (kind.is_helpers() || affordable) && self.has_memory_for_trial(process)
    }

    fn has_memory_for_trial(&self, process: &Process) -> bool {
        let spare_bytes = self.room.available_bytes.saturating_sub(self.home_margin_bytes());
        !process.is_home() || self.fits_at_home(process, spare_bytes)
    }

    fn may_be_awaited(&self, now: Duration, process: &Process) -> bool {
        let doubtful = process.kind.is_forked() || !self.kinds[process.kind].is_always_long();
        let delay = if doubtful { LAST_CHILD_DELAYS.0 } else { LAST_CHILD_DELAYS.1 };
        // Only the youngest of the whole job, for there may be a thousand wrappers that each wait for a long child.
        self.processes.last_key_value().is_some_and(|(_, youngest)| youngest.pid == process.pid)
            && now >= process.started + delay
            && now >= self.next_awaited_trial
            // A fork of a large parent takes longer than the delay.
            && !self.processes.values().any(|other| other.is_launcher(now) && other.is_overseer() && other.is_busy())
            && (self.has_memory_for_trial(process) || process.growth_bytes(&self.kinds) <= TRIFLE_BYTES)
    }

    /// Holds the chosen processes, except the `spared` largest: they are the dearest to move and the nearest to their end.
    fn hold_all_but(&mut self, now: Duration, spared: u32, reason: Reason, chosen: impl Fn(&Process) -> bool) {
        let mut all: Vec<&mut Process> =
            self.processes.values_mut().filter(|process| now >= process.awake_until && chosen(process)).collect();
        all.sort_by_key(|process| (!process.worker, Reverse(process.last.memory_bytes)));
        for process in all.into_iter().skip(spared as usize) {
            process.end_trial(&mut self.kinds);
            process.state = State::Held { since: now, reason, announced: false };
            self.orders.push(Order::Hold(process.pid));
        }
    }
}
