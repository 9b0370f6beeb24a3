//! Processes allocate and fill memory. Home's keeper hears of it first. A host pauses guests that outgrow their job's grant,
//! and puts the smallest on its disk if that does not end.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::Pid;

use super::costs::{GROWTH_BYTES_PER_SECOND, heavy_start};
use super::links::{Cargo, Flow};
use super::process::{Input, Process};
use super::{Event, Job};
use crate::daemons::{Node, name_of};
use crate::{Launch, World};

/// A keeper is not shown smaller allocations.
const SEEN_BYTES: u64 = 2 << 20;
/// A runner takes less than this neither for growth nor for room.
const TRIFLE_BYTES: u64 = 8 << 20;
/// By how much an arrival may take its job past its limit.
const OVERDRAFT_BYTES: u64 = 32 << 20;
const DISK_AFTER: Duration = Duration::from_secs(1);

impl Job {
    /// For a process that has just run. Returns the bytes that must cross the link first.
    pub(super) fn read_input(&mut self, pid: Pid, process: &mut Process) -> Option<Flow> {
        if !self.workload.reads_input || process.input != Input::Unread {
            return None;
        }
        let bytes = self.workload.memory_bytes;
        process.allocated_bytes = bytes;
        if process.node == self.home {
            process.input = Input::Asked;
            self.events.push((pid, Event::Fills(bytes)));
            return None;
        }
        process.input = Input::Crossing;
        Some(Flow {
            job: self.index(),
            from: self.home,
            to: process.node,
            bytes_left: bytes as f64,
            cargo: Cargo::Input(pid),
        })
    }

    /// The processes that a runner would refuse if they arrived now, since their siblings have grown into their room.
    pub(super) fn crowded_out(&self, nodes: &mut [Node]) -> Vec<Pid> {
        let mut is_refused = |process: &Process| {
            let Some(arriving) = process.moving.as_ref().filter(|it| it.to != self.home && it.bytes_left <= 0.0) else {
                return false;
            };
            let (node, bytes) = (&mut nodes[arriving.to], process.own_bytes.saturating_sub(OVERDRAFT_BYTES));
            let used_bytes = node.guests.get(&self.index()).map_or(0, |(_, bytes)| *bytes);
            used_bytes > OVERDRAFT_BYTES && node.find_room(self, bytes) < bytes
        };
        self.processes.iter().filter(|(_, process)| is_refused(process)).map(|(pid, _)| *pid).collect()
    }

    /// For a process that has just used so much CPU time on `node`.
    pub(super) fn grow(&mut self, now: Duration, pid: Pid, process: &mut Process, node: &mut Node, used: f64) {
        let (full_bytes, is_home) = (process.full_bytes(&self.workload), process.node == self.home);
        // A fork's copies of pages, and a start's small pieces, come without a call that the keeper sees.
        let is_unseen = self.workload.launch == Launch::Fork || process.is_starting(&self.workload);
        let new_bytes = full_bytes.saturating_sub(process.allocated_bytes.max(process.own_bytes));
        if new_bytes >= SEEN_BYTES && self.workload.allocates_at_once && !is_unseen {
            process.allocated_bytes = full_bytes;
            if is_home {
                return self.events.push((pid, Event::Allocates(new_bytes)));
            }
        }
        let own_bytes = full_bytes.min(process.own_bytes + (used * GROWTH_BYTES_PER_SECOND) as u64);
        let mut more_bytes = own_bytes.saturating_sub(process.own_bytes);
        if more_bytes > 0 && !is_home {
            let room_bytes = node.find_room(self, more_bytes);
            process.paused_since = (room_bytes < more_bytes).then_some(now);
            more_bytes = more_bytes.min(room_bytes);
            node.add_use(self, more_bytes);
        }
        process.own_bytes = own_bytes.min(process.own_bytes + more_bytes);
        process.allocated_bytes = process.allocated_bytes.min(self.workload.memory_bytes.max(full_bytes));
        process.touched_bytes += more_bytes;
        process.moving.iter_mut().for_each(|moving| moving.bytes_left += more_bytes as f64);
    }
}

impl Node {
    /// What a job's guests may add. Their runner asks the daemon for more if that is less than they want.
    fn find_room(&mut self, job: &Job, wanted_bytes: u64) -> u64 {
        let (guests, used_bytes) = self.guests.get(&job.index()).copied().unwrap_or_default();
        let room = |node: &Node| node.placer.ledger.terms(job.key).limit_bytes.saturating_sub(used_bytes);
        for least_bytes in [0, wanted_bytes] {
            if room(self) < wanted_bytes {
                let available_bytes = self.hardware.memory_bytes.saturating_sub(self.used_bytes);
                let ledger = &mut self.with_news().ledger;
                ledger.set_use(job.key, &name_of(job.home), guests, used_bytes);
                ledger.set_available(available_bytes);
                ledger.grow(job.key, least_bytes);
            }
        }
        room(self)
    }

    fn add_use(&mut self, job: &Job, bytes: u64) {
        self.used_bytes += bytes;
        self.guests.entry(job.index()).or_default().1 += bytes;
    }
}

impl World {
    pub(crate) fn count_memory(&mut self) {
        self.nodes.iter_mut().for_each(|node| (node.used_bytes, node.guests) = (0, BTreeMap::new()));
        // A workload that is made smaller is so at once, held processes included.
        for job in &mut self.jobs {
            let most_bytes = job.workload.memory_bytes + heavy_start::BYTES * u64::from(job.workload.has_heavy_start);
            job.processes.values_mut().for_each(|process| process.own_bytes = process.own_bytes.min(most_bytes));
        }
        for (index, job) in self.jobs.iter().enumerate().filter(|(_, job)| job.ended.is_none()) {
            self.nodes[job.home].used_bytes += job.workload.inherited_bytes();
            for process in job.processes.values().filter(|process| process.lost_at.is_none()) {
                let (node, mut bytes) = (&mut self.nodes[process.node], process.bytes_in_memory());
                if process.node != job.home {
                    let (count, sum) = node.guests.entry(index).or_default();
                    bytes += if *count == 0 { job.workload.inherited_bytes() } else { 0 };
                    (*count, *sum) = (*count + 1, *sum + bytes);
                }
                node.used_bytes += bytes;
            }
        }
        let fullness = self.nodes.iter().map(|node| node.used_bytes as f64 / node.hardware.memory_bytes as f64);
        self.counts.fullest = fullness.fold(self.counts.fullest, f64::max);
    }

    /// In each step a runner lets the largest of its paused guests go on that it has room for, or else puts the smallest on the disk.
    pub(crate) fn tend_paused_guests(&mut self) {
        for job in &mut self.jobs {
            let mut hosts: BTreeMap<usize, Vec<(u64, Pid)>> = BTreeMap::new();
            for (pid, process) in
                job.processes.iter().filter(|(_, it)| it.paused_since.is_some() && it.lost_at.is_none())
            {
                hosts.entry(process.node).or_default().push((process.own_bytes, *pid));
            }
            for (host, mut paused) in hosts {
                paused.sort();
                let node = &mut self.nodes[host];
                let disk_bytes = |(bytes, pid): &(u64, Pid)| if job.processes[pid].is_on_disk { *bytes } else { 0 };
                let mut fits = |bytes: u64| node.find_room(job, bytes + TRIFLE_BYTES) >= bytes + TRIFLE_BYTES;
                if let Some(largest) = paused.iter().rfind(|one| fits(disk_bytes(one))) {
                    node.add_use(job, disk_bytes(largest));
                    job.processes.entry(largest.1).and_modify(|it| (it.paused_since, it.is_on_disk) = (None, false));
                    continue;
                }
                let may_go = |process: &Process| {
                    let has_waited = process.paused_since.is_some_and(|since| self.now >= since + DISK_AFTER);
                    has_waited && !process.is_on_disk && process.own_bytes >= TRIFLE_BYTES
                };
                if let Some((_, smallest)) = paused.iter().find(|(_, pid)| may_go(&job.processes[pid])) {
                    job.processes.entry(*smallest).and_modify(|process| process.is_on_disk = true);
                    self.counts.paged += 1;
                }
            }
        }
    }
}
