//! A host's account of its cores and memory: what it has granted, what it will still grant, and who has too much.

use std::collections::BTreeMap;
use std::time::Duration;

use super::guest::{Guest, GuestSample, Trust};
use super::owner::Owner;
use super::shares::Shares;
use crate::listing::NodeState;
use crate::placement::{Allowance, Ask, BUSY, Claim, OVERLOAD, Pressure, Refusal, SPARE};
use crate::{JobKey, NodeId, Pid};

const RESERVATION_LIFE: Duration = Duration::from_secs(10);
/// One that is not taken up within this time is wasting its core. It is long, since the host may be the slow one.
const PUNCTUAL: Duration = Duration::from_secs(5);
const RESERVATION_LIMIT: usize = 4096;
const CORES_PER_OVERLAP: u32 = 4;
/// The part of the guests' limit that is never granted, for processes that grow more than was expected.
const MARGIN_DIVISOR: u64 = 10;

/// The time over which the node's own load is averaged.
const SMOOTHING: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub slots: u32,
    pub total_bytes: u64,
    /// Kept free for the owner. Guests may use the rest.
    pub reserve_bytes: u64,
}

impl Limits {
    pub fn guest_bytes(self) -> u64 {
        self.total_bytes.saturating_sub(self.reserve_bytes)
    }
}

/// The node as its daemon has just measured it.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeSample {
    /// The time since the last sample, and the cores used in it by everything but guests and roam's work for them.
    pub interval: Duration,
    pub own_load: f32,
    pub guest_bytes: u64,
    pub available_bytes: u64,
}

pub struct Ledger {
    limits: Limits,
    draining: bool,
    /// The machine is about to be switched off.
    closing: bool,
    /// How many processes beyond its cores it takes for now.
    overlap: u32,
    sample: NodeSample,
    is_home: bool,
    owner: Owner,
    trust: Trust,
    tenants: BTreeMap<JobKey, Tenant>,
    reservations: BTreeMap<u64, Reservation>,
    next_reservation: u64,
}

/// A job that has guests or reservations here.
struct Tenant {
    home: NodeId,
    guests: BTreeMap<Pid, Guest>,
    /// What its latest guest was to grow to, which also goes for those that are born here.
    expected_bytes: u64,
    /// Its next guests are waiting for files or a template, for however long the link takes.
    is_fetching: bool,
}

struct Reservation {
    key: JobKey,
    /// A process that comes however busy the node is, and that may well be asleep, is granted memory alone.
    has_core: bool,
    memory_bytes: u64,
    granted: Duration,
    /// Up to when its waste has been counted.
    counted: Duration,
}

impl Ledger {
    /// Reservations are numbered from `first_reservation`, which must be above those of any earlier daemon.
    pub(super) fn new(limits: Limits, first_reservation: u64) -> Ledger {
        Ledger {
            limits,
            draining: false,
            closing: false,
            overlap: 0,
            sample: NodeSample::default(),
            is_home: false,
            owner: Owner::default(),
            trust: Trust::default(),
            tenants: BTreeMap::new(),
            reservations: BTreeMap::new(),
            next_reservation: first_reservation,
        }
    }

    pub fn set_draining(&mut self, draining: bool) {
        (self.draining, self.closing) = (draining, self.closing && draining);
    }

    pub fn set_closing(&mut self) {
        (self.draining, self.closing) = (true, true);
    }

    /// Whether the owner counts as active whatever the load.
    pub fn set_claimed(&mut self, claimed: bool) {
        self.owner.claimed = claimed;
    }

    /// Keeps some cores from guests. The node's own jobs still have them.
    pub fn keep_cores(&mut self, cores: u32) {
        self.limits.slots -= cores;
    }

    /// A home's own jobs take cores too, but unlike an owner they do not mind company.
    pub(super) fn observe(&mut self, now: Duration, sample: NodeSample, is_home: bool) {
        let weight = sample.interval.div_duration_f32(SMOOTHING).min(1.0);
        let own_load = self.sample.own_load + (sample.own_load - self.sample.own_load) * weight;
        (self.sample, self.is_home) = (NodeSample { own_load, ..sample }, is_home);
        self.owner.observe(now, if is_home { 0.0 } else { own_load });
        self.trust.forgive(now);
        for guest in self.tenants.values_mut().flat_map(|tenant| tenant.guests.values_mut()) {
            guest.account(now, &mut self.trust);
        }
        self.reservations.retain(|_, reservation| {
            if self.tenants.get(&reservation.key).is_some_and(|tenant| tenant.is_fetching) {
                (reservation.granted, reservation.counted) = (now, now);
            } else if reservation.has_core && now >= reservation.granted + PUNCTUAL {
                self.trust.disappoint(now, std::mem::replace(&mut reservation.counted, now));
            }
            now < reservation.granted + RESERVATION_LIFE
        });
        let reserved = |key: &JobKey| self.reservations.values().any(|reservation| reservation.key == *key);
        self.tenants.retain(|key, tenant| !tenant.guests.is_empty() || reserved(key));
    }

    pub fn observe_guest(&mut self, key: JobKey, pid: Pid, sample: GuestSample) {
        if let Some(guest) = self.tenants.get_mut(&key).and_then(|tenant| tenant.guests.get_mut(&pid)) {
            guest.observe(sample);
        }
    }

    pub(super) fn set_overlapping(&mut self, is_overlapping: bool) {
        self.overlap = if is_overlapping && !self.is_home { self.limits.slots.div_ceil(CORES_PER_OVERLAP) } else { 0 };
    }

    pub fn set_fetching(&mut self, key: JobKey, is_fetching: bool) {
        self.tenants.entry(key).and_modify(|tenant| tenant.is_fetching = is_fetching);
    }

    /// All the guests that a job has here now.
    pub fn set_guests(&mut self, key: JobKey, home: &NodeId, pids: impl Iterator<Item = Pid>) {
        let tenant = self.tenant(key, home);
        let mut before = std::mem::take(&mut tenant.guests);
        let expected_bytes = tenant.expected_bytes;
        let newcomer = || Guest::new(None, expected_bytes);
        tenant.guests = pids.map(|pid| (pid, before.remove(&pid).unwrap_or_else(newcomer))).collect();
    }

    /// A guest takes the room that a reservation of its job has kept.
    pub fn admit(&mut self, key: JobKey, reservation: u64, pid: Pid) {
        if let (Some(room), Some(tenant)) = (self.take_reservation(key, reservation), self.tenants.get_mut(&key)) {
            tenant.expected_bytes = room.memory_bytes;
            tenant.guests.insert(pid, Guest::new(room.has_core.then_some(room.counted), room.memory_bytes));
        }
    }

    pub(super) fn reserve(&mut self, now: Duration, home: &NodeId, ask: Ask, shares: &Shares) -> Result<u64, Refusal> {
        match self.state() {
            NodeState::Draining => return Err(Refusal::Draining),
            NodeState::OwnerActive if ask.claim != Claim::Insist => return Err(Refusal::OwnerActive),
            _ => {}
        }
        let is_welcome = match ask.claim {
            Claim::Spare => self.spare_cores() > 0,
            Claim::Share => self.spare_cores() > 0 || self.would_displace(home, ask.key, shares),
            Claim::Crowd { .. } | Claim::Turn | Claim::Insist => true,
        };
        if !is_welcome || self.reservations.len() >= RESERVATION_LIMIT {
            return Err(Refusal::Busy);
        }
        let kept_bytes = if ask.claim == (Claim::Crowd { likely: false }) { self.limits.guest_bytes() / 2 } else { 0 };
        let free_bytes = self.free_memory_bytes().saturating_sub(kept_bytes);
        if free_bytes < ask.memory_bytes.max(1) {
            return Err(Refusal::NoMemory { free_bytes, needed_bytes: ask.memory_bytes });
        }
        self.tenant(ask.key, home);
        self.next_reservation += 1;
        let has_core = !matches!(ask.claim, Claim::Crowd { .. } | Claim::Insist);
        let reservation =
            Reservation { key: ask.key, has_core, memory_bytes: ask.memory_bytes, granted: now, counted: now };
        self.reservations.insert(self.next_reservation, reservation);
        Ok(self.next_reservation)
    }

    /// Ends a reservation of the job that no guest will use.
    pub fn settle(&mut self, key: JobKey, reservation: u64) {
        self.take_reservation(key, reservation);
    }

    fn take_reservation(&mut self, key: JobKey, number: u64) -> Option<Reservation> {
        self.reservations.get(&number).filter(|found| found.key == key)?;
        self.reservations.remove(&number)
    }

    /// The home of a job that has guests or reservations here.
    pub fn home_of(&self, key: JobKey) -> Option<&NodeId> {
        self.tenants.get(&key).map(|tenant| &tenant.home)
    }

    pub fn tenants(&self) -> impl Iterator<Item = (JobKey, &NodeId)> {
        self.tenants.iter().map(|(key, tenant)| (*key, &tenant.home))
    }

    pub fn state(&self) -> NodeState {
        if self.draining {
            NodeState::Draining
        } else if self.owner.is_active() || self.owner_needs_memory() {
            NodeState::OwnerActive
        } else {
            NodeState::Up
        }
    }

    /// Unless the guests are also in the way of the owner's memory, which is more urgent.
    pub fn owner_needs_every_core(&self) -> bool {
        self.owner.is_active()
            && self.sample.own_load + OVERLOAD > self.limits.slots as f32
            && self.headroom_bytes() >= self.margin_bytes() / 4
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    pub fn load(&self) -> f32 {
        self.sample.own_load + self.guests().map(Guest::load).sum::<f32>() + self.cores_reserved() as f32
    }

    pub fn guest_count(&self) -> u32 {
        self.guests().count() as u32
    }

    pub fn spare_cores(&self) -> u32 {
        let load = self.load() - self.doubted_load();
        if self.state() == NodeState::Up {
            ((self.limits.slots + self.overlap) as f32 - load + 1.0 - SPARE) as u32
        } else {
            0
        }
    }

    pub fn free_memory_bytes(&self) -> u64 {
        let growth = self.guests().map(|guest| guest.expected_bytes.saturating_sub(guest.memory_bytes));
        let reserved = self.reservations.values().map(|reservation| reservation.memory_bytes);
        growth.chain(reserved).fold(self.headroom_bytes().saturating_sub(self.margin_bytes()), u64::saturating_sub)
    }

    /// The jobs that have more here than they should, each with its home.
    pub(super) fn allowances(&self, shares: &Shares) -> Vec<(NodeId, JobKey, Allowance)> {
        let present = || self.tenants.iter().filter(|(_, tenant)| !tenant.guests.is_empty());
        let all = |allowance| present().map(|(key, tenant)| (tenant.home.clone(), *key, allowance)).collect();
        if self.draining {
            return all(Allowance { cores: 0, firm: self.closing, pressure: Pressure::Drain });
        }
        if self.headroom_bytes() < self.margin_bytes() / 4 {
            // They stop growing, and go where there is memory.
            return all(Allowance { cores: 0, firm: true, pressure: Pressure::Memory });
        }
        if self.owner.is_active() {
            return all(Allowance { cores: 0, firm: false, pressure: Pressure::Owner });
        }
        if self.headroom_bytes() < self.margin_bytes() * 3 / 4 {
            // One goes on alone, so that it ends and frees its memory before the others have taken the rest.
            return self.divide(1, true, Pressure::Memory, shares);
        }
        let guest_load = self.tenants.values().map(Tenant::load).sum::<f32>();
        // An owner's load sends nobody away until it has lasted.
        let own_load = if self.is_home { self.sample.own_load } else { 0.0 };
        if own_load + guest_load - self.doubted_load() < self.limits.slots as f32 + OVERLOAD {
            return Vec::new();
        }
        // A job that crowds only itself may do so. Stopping its processes could stop the very ones that others await.
        let shared = present().filter(|(_, tenant)| tenant.load() >= BUSY).count() > 1;
        let cores = (self.limits.slots as f32 - own_load).round() as u32;
        self.divide(cores, shared && cores > 0, Pressure::Load, shares)
    }

    /// Hands out `cores` one at a time, each to the job that is furthest below its share.
    fn divide(&self, cores: u32, firm: bool, pressure: Pressure, shares: &Shares) -> Vec<(NodeId, JobKey, Allowance)> {
        struct Part<'a> {
            key: JobKey,
            home: &'a NodeId,
            wanted: u32,
            given: u32,
            excess: f32,
        }
        let part = |(key, tenant): (&JobKey, &'_ Tenant)| {
            let wanted = tenant.load().round() as u32;
            let excess = shares.of_job(&tenant.home, *key).excess() - wanted.min(cores) as f32;
            Part { key: *key, home: &self.tenants[key].home, wanted, given: 0, excess }
        };
        let mut parts: Vec<Part> = self.tenants.iter().map(part).collect();
        for _ in 0..cores {
            let unmet = parts.iter_mut().filter(|part| part.given < part.wanted);
            if let Some(part) = unmet.min_by(|one, other| one.excess.total_cmp(&other.excess)) {
                part.given += 1;
                part.excess += 1.0;
            }
        }
        let cut = parts.iter().filter(|part| part.given < part.wanted);
        cut.map(|part| (part.home.clone(), part.key, Allowance { cores: part.given, firm, pressure })).collect()
    }

    /// Whether taking a core from some job here and giving it to this one makes the shares strictly fairer.
    fn would_displace(&self, home: &NodeId, key: JobKey, shares: &Shares) -> bool {
        let asker = shares.of_job(home, key);
        let richer = |(other, tenant): (&JobKey, &Tenant)| {
            tenant.load() >= BUSY && shares.of_job(&tenant.home, *other).should_yield_to(asker)
        };
        // One at a time, so that the job which lost a core is not still thought to have it.
        self.cores_reserved() == 0 && self.tenants.iter().any(richer)
    }

    fn tenant(&mut self, key: JobKey, home: &NodeId) -> &mut Tenant {
        let new = || Tenant { home: home.clone(), guests: BTreeMap::new(), expected_bytes: 0, is_fetching: false };
        self.tenants.entry(key).or_insert_with(new)
    }

    fn doubted_load(&self) -> f32 {
        self.trust.discount(self.guests().map(Guest::load_on_trust).sum::<f32>() + self.cores_reserved() as f32)
    }

    fn cores_reserved(&self) -> usize {
        self.reservations.values().filter(|reservation| reservation.has_core).count()
    }

    fn guests(&self) -> impl Iterator<Item = &Guest> {
        self.tenants.values().flat_map(|tenant| tenant.guests.values())
    }

    /// How much more the guests can use before they reach their limit or the owner's reserve.
    fn headroom_bytes(&self) -> u64 {
        let unreserved = self.sample.available_bytes.saturating_sub(self.limits.reserve_bytes);
        self.limits.guest_bytes().saturating_sub(self.sample.guest_bytes).min(unreserved)
    }

    fn owner_needs_memory(&self) -> bool {
        self.sample.available_bytes < self.limits.reserve_bytes
    }

    fn margin_bytes(&self) -> u64 {
        self.limits.guest_bytes() / MARGIN_DIVISOR
    }
}

impl Tenant {
    fn load(&self) -> f32 {
        self.guests.values().map(Guest::load).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reservation_lasts_for_as_long_as_its_guest_waits_for_bytes() {
        for is_fetching in [true, false] {
            let mut ledger = Ledger::new(Limits { slots: 1, total_bytes: 8 << 30, reserve_bytes: 0 }, 0);
            let sample =
                NodeSample { interval: Duration::from_secs(1), available_bytes: 8 << 30, ..NodeSample::default() };
            let (home, ask) = (NodeId("n0".into()), Ask { key: JobKey([1; 16]), memory_bytes: 1, claim: Claim::Spare });
            ledger.observe(Duration::ZERO, sample, false);
            ledger.reserve(Duration::ZERO, &home, ask, &Shares::default()).unwrap();
            ledger.set_fetching(ask.key, is_fetching);
            (1..30).for_each(|second| ledger.observe(Duration::from_secs(second), sample, false));
            assert_eq!(ledger.spare_cores(), u32::from(!is_fetching));
        }
    }
}
