//! Who gets the room that there is, at home and in hosts' offers, and what to ask for next.

use std::collections::BTreeMap;
use std::time::Duration;

use super::process::{Process, State};
use super::queue::{Links, Waiting};
use super::{Order, Policy, Reason};
use crate::NodeId;
use crate::local::{Destination, Grant};
use crate::placement::{BUSY, Claim, Need, Offer, SPARE};

/// A process that was to go on in place, and has not computed within this time, was only going to sleep.
const LINGER: Duration = Duration::from_secs(3);
/// If no host has taken a stalled job's process within this time, home does.
const CROWD_PATIENCE: Duration = Duration::from_millis(500);
/// After a stall of this length, newborns are expected to be like most of their siblings, not like the largest.
const MODEST_AFTER: Duration = Duration::from_secs(10);
const DEADLOCKED_AFTER: Duration = Duration::from_secs(3);
/// The longest lists of hosts in a [`Need`].
const HOST_LIMIT: usize = 32;

impl Policy {
    pub(super) fn deal(&mut self, now: Duration) -> Need {
        for offer in self.offers.iter().filter(|offer| !matches!(offer.claim, Claim::Crowd { .. } | Claim::Turn)) {
            // What the host said before it made the offer is out of date.
            self.allowances.remove(&offer.grant.host.node);
        }
        let (mut queue, mut links) = (self.queue(now), self.links());
        for offer in std::mem::take(&mut self.offers) {
            self.take_offer(now, offer, &mut queue, &mut links);
        }
        self.fill_home(now, &mut queue, &mut links);
        self.fetch_homesick(now, &queue, &mut links);
        let crowd =
            self.break_stall(now, &mut queue, &mut links).or_else(|| self.plan_turn(now, &mut queue, &mut links));
        self.need(now, &queue, links, crowd)
    }

    fn take_offer(&mut self, now: Duration, offer: Offer, queue: &mut Vec<Waiting>, links: &mut Links) {
        if offer.claim == Claim::Turn {
            return self.take_turn(now, offer.grant, queue, links);
        }
        let host = Destination::Node(offer.grant.host.node.clone());
        // It may have grown since the job asked, which the host's margin allows for.
        let fits = |bytes: u64| bytes <= offer.memory_bytes * 2 + (64 << 20);
        let goes_on = |process: &Process| process.place == host && process.held_for().is_some();
        let can_come = |process: &Process| {
            process.place != host
                && may_move(now, process)
                && (!process.kept || matches!(offer.claim, Claim::Crowd { .. }))
                && links.has_room_for(process)
                && fits(process.expected_bytes(&self.kinds))
        };
        let Some(index) = self.find(queue, goes_on).or_else(|| self.find(queue, can_come)) else {
            return self.orders.push(Order::Return(offer.grant));
        };
        let waiting = queue.remove(index);
        match offer.claim {
            Claim::Crowd { .. } => self.stall.spend(offer.memory_bytes),
            _ => self.stall.end(now),
        }
        self.start(now, waiting, Some(offer.grant), links);
    }

    fn fill_home(&mut self, now: Duration, queue: &mut Vec<Waiting>, links: &mut Links) {
        while !queue.is_empty() {
            let loads = self.loads();
            let has_core = loads.get(&Destination::Home).unwrap_or(&0.0) + SPARE <= self.room.cores as f32;
            // Whatever the state of its home, a job never does less than it would without roam.
            let is_working =
                |process: &Process| process.held_for().is_none() && (process.worker || process.is_on_trial());
            let desperate = !self.processes.values().any(is_working);
            let spare_bytes = self.spare_home_bytes();
            let can_start = |process: &Process| {
                let held_here = process.is_home() && process.held_for().is_some();
                let can_come = !process.is_home() && may_move(now, process) && links.has_room_for(process);
                let may_run = if held_here { has_core || needs_no_core(process) } else { has_core && can_come };
                (held_here && desperate) || (may_run && self.fits_at_home(process, spare_bytes))
            };
            // One that is here already costs nothing to start.
            let is_here = |process: &Process| process.is_home() && can_start(process);
            let Some(index) = self.find(queue, is_here).or_else(|| self.find(queue, can_start)) else { return };
            self.stall.end(now);
            self.start(now, queue.remove(index), None, links);
        }
    }

    fn fetch_homesick(&mut self, now: Duration, queue: &[Waiting], links: &mut Links) {
        let Some(waiting) = self.homesick(now).filter(|one| queue.iter().all(|other| other.birth != one.birth)) else {
            return;
        };
        let (process, home_load) = (&self.processes[&waiting.birth], self.loads().get(&Destination::Home).copied());
        if home_load.unwrap_or(0.0) < self.most_busy_at_home(now) as f32
            && links.has_room_for(process)
            && self.fits_at_home(process, self.spare_home_bytes())
        {
            self.start(now, waiting, None, links);
        }
    }

    /// Starts a held process without a core if the job has earned that. Returns the hosts to ask, least crowded first.
    fn break_stall(
        &mut self,
        now: Duration,
        queue: &mut Vec<Waiting>,
        links: &mut Links,
    ) -> Option<(Claim, Vec<NodeId>)> {
        let is_starved = |process: &Process| {
            matches!(self.eviction(process), Some(Reason::Load | Reason::Owner)) && process.is_busy()
        };
        let is_stuck =
            |process: &Process| (process.held_for().is_some() || is_starved(process)) && links.has_room_for(process);
        let Some(index) = self.find(queue, is_stuck) else {
            self.stall.end(now);
            return None;
        };
        let next = &self.processes[&queue[index].birth];
        let (kind, cost_bytes) = (next.kind, next.expected_bytes(&self.kinds));
        let busy = || self.processes.values().filter(|process| process.is_busy() && process.worker);
        let (busy, polling) = (busy().count(), busy().filter(|process| process.polling && !process.kept).count());
        if busy == 0 && self.stall.length(now) > MODEST_AFTER {
            let started = self.processes.values().filter(|process| process.kind == kind && process.is_running());
            let mut sizes: Vec<u64> = started.map(|process| process.last.memory_bytes).collect();
            sizes.sort_unstable();
            self.kinds[kind].expected_bytes = sizes.get(sizes.len() / 2).copied().unwrap_or(0);
        }
        let affordable_for =
            self.stall.go_on(now, self.cores_in_use(), self.lengths.longest, 2 * polling >= busy, cost_bytes)?;

        let depth = |(place, load): (&Destination, f32)| {
            let cores = self.cores_at(place).map_or(load.round(), |cores| cores as f32);
            (load >= BUSY && cores > 0.0).then(|| (place.clone(), load / cores))
        };
        let mut places: Vec<(Destination, f32)> = self.loads().into_iter().filter_map(depth).collect();
        places.sort_by(|(_, one), (_, other)| one.total_cmp(other));
        let next = &self.processes[&queue[index].birth];
        let home_is_next = places.first().is_none_or(|(place, _)| *place == Destination::Home) || next.pinned;
        // A job that can only be waiting for this process may use the margin too, as it would without roam.
        let is_deadlocked = self.stall.is_likely() && self.stall.length(now) > DEADLOCKED_AFTER;
        let spare_bytes = if is_deadlocked { self.last_home_bytes() } else { self.spare_home_bytes() };
        if (home_is_next || affordable_for > CROWD_PATIENCE) && self.fits_at_home(next, spare_bytes) {
            self.stall.spend(cost_bytes);
            let waiting = queue.remove(index);
            self.start(now, waiting, None, links);
            self.processes.entry(waiting.birth).and_modify(|process| process.spared = true);
            return None;
        }
        let hosts = places
            .into_iter()
            .filter_map(|(place, _)| if let Destination::Node(host) = place { Some(host) } else { None });
        Some((Claim::Crowd { likely: self.stall.is_likely() }, hosts.take(HOST_LIMIT).collect()))
    }

    /// Lets a process run under `grant`, or at home.
    pub(super) fn start(&mut self, now: Duration, waiting: Waiting, grant: Option<Grant>, links: &mut Links) {
        let Some(process) = self.processes.get_mut(&waiting.birth) else { return };
        let to = grant.as_ref().map_or(Destination::Home, |grant| Destination::Node(grant.host.node.clone()));
        process.worker |= matches!(waiting.reason, Reason::Newborn | Reason::Load);
        if process.place == to {
            process.spared |= waiting.reason == Reason::Load;
            process.run();
            self.orders.push(Order::Release(process.pid));
            self.lingering.extend(grant.map(|grant| (process.pid, now + LINGER, grant)));
        } else {
            links.add(process);
            process.end_trial(&mut self.kinds);
            process.state = State::Moving { to, grant: grant.clone(), held_for: process.held_for() };
            self.orders.push(Order::Move(process.pid, grant, waiting.reason));
        }
    }

    fn need(&self, now: Duration, queue: &[Waiting], mut links: Links, crowd: Option<(Claim, Vec<NodeId>)>) -> Need {
        let home_load = self.loads().get(&Destination::Home).map_or(0, |load| load.round() as u32);
        let (cores, offers_seen, home_cpu) = (self.cores_in_use(), self.offers_seen, self.home_cpu);
        let mut need = Need { cores, offers_seen, crowd, home_load, home_cpu, ..Need::default() };
        let mut held_on = BTreeMap::new();
        let may_leave = |process: &&Process| !process.pinned && !process.kept;
        for process in queue.iter().map(|waiting| &self.processes[&waiting.birth]).filter(may_leave) {
            let bytes = process.expected_bytes(&self.kinds);
            if need.waiting == 0 {
                (need.memory_bytes, need.least_memory_bytes) = (bytes, bytes);
            }
            need.waiting += 1;
            need.least_memory_bytes = need.least_memory_bytes.min(bytes);
            if may_move(now, process) && links.has_room_for(process) {
                links.add(process);
                need.wanted += 1;
            }
            if let (Destination::Node(host), Some(_)) = (&process.place, process.held_for())
                && held_on.len() < HOST_LIMIT
            {
                held_on.entry(host).or_insert_with(|| process.growth_bytes(&self.kinds));
            }
        }
        (need.closing, need.brisk) = (self.is_closing(cores), self.is_brisk(need.waiting));
        need.held_on = held_on.into_iter().map(|(host, bytes)| (host.clone(), bytes)).collect();
        need
    }

    fn cores_in_use(&self) -> u32 {
        let used =
            |(place, load): (&Destination, f32)| self.cores_at(place).map_or(load, |cores| load.min(cores as f32));
        self.loads().into_iter().map(used).sum::<f32>().round() as u32
    }

    fn find(&self, queue: &[Waiting], wanted: impl Fn(&Process) -> bool) -> Option<usize> {
        queue.iter().position(|waiting| wanted(&self.processes[&waiting.birth]))
    }
}

/// A launcher that was stopped for lack of memory stays, since its children would only have to come back to exec.
pub(super) fn may_move(now: Duration, process: &Process) -> bool {
    let launches_here = process.is_home() && !process.worker && process.last_fork.is_some();
    !process.pinned && !launches_here && now >= process.stays_until
}

/// It is a helper that was stopped only to save memory, or it was stopped to get a core elsewhere and cannot leave.
fn needs_no_core(process: &Process) -> bool {
    match process.held_for() {
        Some(Reason::Memory) => !process.worker,
        Some(Reason::Load) => process.pinned,
        _ => false,
    }
}
