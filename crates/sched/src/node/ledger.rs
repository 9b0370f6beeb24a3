//! A node's grants: the cores and memory that each job has here. Cores that guests leave idle for long are granted a second time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roam_protocol::listing::NodeState;
use roam_protocol::local::Terms;
use roam_protocol::placement::{Claim, Grant, Pressure, Refusal};
use roam_protocol::{JobKey, NodeId};

use super::capacity::{Capacity, Limits};
use super::unused::Unused;
use crate::RENEWAL;

/// Long enough for a link to be made, after which the process that a reservation is for takes its place.
const RESERVATION_LIFE: Duration = Duration::from_secs(10);
const MOST_RESERVATIONS: usize = 4096;
/// With less than this, a process that grows would only be paused again.
const LEAST_GROWTH_BYTES: u64 = 4 << 20;
/// Guests that are still here when a person has been for this long go to the disk, and so are out of the way within a minute.
const TIME_TO_LEAVE: Duration = Duration::from_secs(40);
/// So do those that are still here when one of the node's own jobs has needed their memory for this long.
const TIME_TO_MAKE_ROOM: Duration = Duration::from_secs(8);
const MOST_TENANTS: usize = 8192;
/// A runner hears of the node's memory in steps of this size, and so not of every flicker.
const STEP_BYTES: u64 = 32 << 20;
/// File caches get this part of the memory that guests could have, and have not.
const CACHE_DIVISOR: u64 = 4;

/// What one job has of the node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Part {
    pub cores: u32,
    /// Its part of the CPU time, in cores. With more jobs than cores, one may have a right to a core and not get it.
    pub weight: u32,
    pub used_bytes: u64,
}

/// A job keeps a core against another whose right to it is less than this many times its own.
const INCUMBENCY: f32 = 1.15;

pub struct Ledger {
    node: NodeId,
    capacity: Capacity,
    /// Root's or the settings' reason to send guests away.
    drain: Option<Pressure>,
    owner_present_for: Option<Duration>,
    /// For how long one of the node's own jobs has needed the guests' memory.
    needed_for: Duration,
    tenants: BTreeMap<JobKey, Tenant>,
    reservations: BTreeMap<u64, Reservation>,
    next_reservation: u64,
}

/// A job that has a grant, a reservation or guests here. The node's own jobs are tenants too.
struct Tenant {
    home: NodeId,
    claim: Claim,
    /// Since when its claims have had a pledge. The node's memory goes to those in this order.
    pledged_since: Option<Duration>,
    cores: u32,
    unused: Unused,
    /// What it may use in all, and what it does use. For the node's own jobs only the difference is known.
    limit_bytes: u64,
    used_bytes: u64,
    /// What its runner has of its files besides.
    cached_bytes: u64,
    guests: u32,
    renewed: Option<Duration>,
    /// The cores and the pressure in the last answer that it got.
    told: (u32, Option<Pressure>),
}

/// Memory for one process that a user has sent here, however busy the cores are.
struct Reservation {
    key: JobKey,
    bytes: u64,
    until: Duration,
}

impl Ledger {
    /// Reservations are numbered from `first_reservation`, which must be above those of any earlier daemon.
    pub(super) fn new(node: NodeId, limits: Limits, first_reservation: u64) -> Ledger {
        Ledger {
            node,
            capacity: Capacity::new(limits),
            drain: None,
            owner_present_for: None,
            needed_for: Duration::ZERO,
            tenants: BTreeMap::new(),
            reservations: BTreeMap::new(),
            next_reservation: first_reservation,
        }
    }

    /// With [`Pressure::Drain`] or [`Pressure::Shutdown`], or `None` to take guests again.
    pub fn set_drain(&mut self, drain: Option<Pressure>) {
        self.drain = drain;
        self.settle();
    }

    /// Whether a person has closed the desktop, by being there or by the hours that they have set.
    pub fn set_owner_present(&mut self, is_present: bool) {
        self.owner_present_for = is_present.then(|| self.owner_present_for.unwrap_or_default());
        self.settle();
    }

    /// For a new daemon, on a desktop that has been closed for this long.
    pub fn inherit_owner(&mut self, present_for: Duration) {
        self.owner_present_for = Some(present_for);
        self.settle();
    }

    pub fn set_threads_per_core(&mut self, threads: u32) {
        self.capacity.threads_per_core = threads;
    }

    /// By other programs.
    pub fn cores_left(&self) -> u32 {
        self.capacity.cores()
    }

    pub(super) fn tick(&mut self, now: Duration, interval: Duration, own_load: f32, workers_cpu: Duration) {
        self.capacity.tick(interval, own_load, workers_cpu);
        self.owner_present_for = self.owner_present_for.map(|time| time + interval);
        self.needed_for = if self.is_needed_by_own_job() { self.needed_for + interval } else { Duration::ZERO };
        self.reservations.retain(|_, reservation| now < reservation.until);
        self.tenants.retain(|key, tenant| {
            if tenant.renewed.take_if(|renewed| now >= *renewed + 3 * RENEWAL).is_some() {
                tenant.set_claim(Claim::default());
            }
            tenant.renewed.is_some() || tenant.guests > 0 || self.reservations.values().any(|one| one.key == *key)
        });
        self.settle();
    }

    /// How many guests a job has here, and their memory.
    pub fn set_use(&mut self, key: JobKey, home: &NodeId, guests: u32, used_bytes: u64) {
        if guests > 0 || self.tenants.contains_key(&key) {
            let tenant = self.tenant(key, home);
            (tenant.guests, tenant.used_bytes) = (guests, used_bytes);
            if guests == 0 {
                tenant.unused = Unused::default();
            }
        }
    }

    /// The cores that a job's guests and their runner have used in the last `interval`.
    pub fn set_load(&mut self, key: JobKey, interval: Duration, cores: f32) {
        let guests_load: f32 = self.tenants.values().map(|tenant| tenant.unused.used_cores()).sum();
        let own_cores: u32 =
            self.tenants.values().filter(|tenant| tenant.home == self.node).map(|tenant| tenant.cores).sum();
        let idle_cores =
            self.limits().slots.saturating_sub(own_cores) as f32 - self.capacity.other_load() - guests_load;
        if let Some(tenant) =
            self.tenants.get_mut(&key).filter(|tenant| tenant.home != self.node && !interval.is_zero())
        {
            tenant.unused.observe(interval, tenant.cores, cores, idle_cores);
        }
    }

    pub fn set_cached(&mut self, key: JobKey, bytes: u64) {
        self.tenants.entry(key).and_modify(|tenant| tenant.cached_bytes = bytes);
    }

    /// What all the runners' file caches may take. It is a part of what no guest has been granted, so they shrink as guests grow.
    pub fn cache_bytes(&self) -> u64 {
        let cached = self.tenants.values().map(|tenant| tenant.cached_bytes);
        cached.fold(self.free_memory_bytes(), u64::saturating_add) / CACHE_DIVISOR
    }

    /// The node's free memory, measured together with that of each job's guests.
    pub fn set_available(&mut self, bytes: u64) {
        let guest_bytes = self.tenants.values().map(|tenant| tenant.used_bytes + tenant.cached_bytes).sum();
        self.capacity.set_memory(bytes, guest_bytes);
        self.settle();
    }

    /// A job whose guests an earlier daemon let in keeps a core for each, until it says what it wants.
    pub fn inherit(&mut self, now: Duration, key: JobKey, home: &NodeId, guests: u32) {
        if guests > 0 && self.home_of(key).is_none() {
            let _ = self.claim(now, key, home, Claim { cores: guests, fair_cores: guests as f32, ..Claim::default() });
            self.tenant(key, home).told.0 = u32::MAX;
        }
    }

    pub fn claim(&mut self, now: Duration, key: JobKey, home: &NodeId, claim: Claim) -> Result<Grant, Refusal> {
        self.admit(key, home)?;
        // This also turns NaN into zero.
        let claim = Claim { fair_cores: claim.fair_cores.max(0.0).min(4.0 * claim.cores as f32), ..claim };
        let tenant = self.tenant(key, home);
        tenant.set_claim(claim);
        tenant.pledged_since = (claim.pledged_bytes > 0).then(|| tenant.pledged_since.unwrap_or(now));
        tenant.renewed = (claim != Claim::default()).then_some(now);
        self.settle();
        let (cores, pressure) = (self.tenants[&key].cores, self.pressure_on(key, home));
        let (bytes, most_bytes) = self.memory_for(key, home, claim.bytes, cores);
        let tenant = self.tenant(key, home);
        tenant.told = (cores, pressure);
        if bytes > 0 {
            tenant.limit_bytes = tenant.used_bytes + bytes;
        }
        let has_guests = self.guest_jobs().any(|(_, _, cores)| cores > 0);
        let mut grant = Grant { cores, bytes, most_bytes, pressure, has_guests, ..Grant::default() };
        if *home == self.node {
            grant.others_pledged_bytes = self.pledged_before(self.tenants[&key].pledged_since.unwrap_or(Duration::MAX));
            grant.total_bytes = self.limits().total_bytes;
            grant.last_bytes = self.capacity.last_home_bytes();
            grant.guests_bytes = self.tenants.values().map(|tenant| tenant.used_bytes).sum();
            // What is on its way is taken from `most_bytes`, and a second time as it lands.
            let bytes = |claim: &Claim| claim.used_bytes.saturating_add(claim.arriving_bytes.saturating_mul(2));
            grant.other_jobs_bytes = self.others_sum(key, bytes);
        }
        Ok(grant)
    }

    fn own_jobs(&self) -> impl Iterator<Item = &Tenant> {
        self.tenants.values().filter(|tenant| tenant.home == self.node)
    }

    /// Over the claims of the node's own jobs, except for this one.
    fn others_sum(&self, key: JobKey, bytes: fn(&Claim) -> u64) -> u64 {
        let others = self.tenants.iter().filter(|(other, tenant)| **other != key && tenant.home == self.node);
        others.map(|(_, job)| bytes(&job.claim)).fold(0, u64::saturating_add)
    }

    fn pledged_before(&self, time: Duration) -> u64 {
        let earlier = self.own_jobs().filter(|job| job.pledged_since.is_some_and(|since| since < time));
        earlier.map(|job| job.claim.pledged_bytes).fold(0, u64::saturating_add)
    }

    fn is_needed_by_own_job(&self) -> bool {
        self.own_jobs().any(|job| job.claim.needs_guests_memory)
    }

    /// What the job asked for if that is free, and its cores' part of what is plentiful. Also all that is free.
    fn memory_for(&self, key: JobKey, home: &NodeId, asked_bytes: u64, cores: u32) -> (u64, u64) {
        let (free, most) = match self.pressure() {
            _ if *home == self.node => {
                let (free, most) = self.capacity.home_bytes(self.promised_bytes());
                let most = most.saturating_sub(self.others_sum(key, |claim| claim.arriving_bytes));
                (free.min(most), most)
            }
            Some(_) => (0, 0),
            None => (self.free_memory_bytes(), self.free_memory_bytes()),
        };
        let Limits { slots, total_bytes, .. } = self.capacity.limits();
        let asked = asked_bytes.min(free);
        // Newborns at home start before their job has claimed a core for them.
        let cores = if *home == self.node { cores.max(1) } else { cores };
        let plentiful = (free - asked).saturating_sub(if *home == self.node { 0 } else { total_bytes / 3 });
        (asked + plentiful / u64::from(slots.max(1) + 1) * u64::from(cores), most)
    }

    /// A job's guests are paused. Its memory may double, within half of what is free, or grow by `least_bytes` if that is free.
    pub fn grow(&mut self, key: JobKey, least_bytes: u64) {
        let free_bytes = self.free_memory_bytes();
        let Some(tenant) = self.tenants.get_mut(&key) else { return };
        let more = match least_bytes {
            0 => (free_bytes / 2).min(tenant.used_bytes + LEAST_GROWTH_BYTES),
            _ => least_bytes,
        };
        if (LEAST_GROWTH_BYTES..=free_bytes + tenant.promised_bytes()).contains(&more) {
            tenant.limit_bytes = tenant.limit_bytes.max(tenant.used_bytes + more);
        }
    }

    /// What a job's runner must keep to.
    pub fn terms(&self, key: JobKey) -> Terms {
        let reserved = self.reservations.values().filter(|one| one.key == key).map(|one| one.bytes);
        let granted = self.tenants.get(&key).map_or(0, |tenant| tenant.limit_bytes);
        // A replay at home has nowhere else to go, and without roam it would run beside the owner too.
        let must_leave = self.owner_present_for >= Some(TIME_TO_LEAVE) && self.home_of(key) != Some(&self.node);
        Terms {
            limit_bytes: reserved.fold(granted, u64::saturating_add),
            harmless_bytes: (self.free_memory_bytes() / 2 + 1).next_power_of_two() / 2,
            node_bytes: (self.available_bytes() + self.part(key).used_bytes) / STEP_BYTES * STEP_BYTES,
            must_page_out: self.capacity.owner_is_nearly_out() || must_leave || self.needed_for >= TIME_TO_MAKE_ROOM,
            reserve_bytes: self.limits().reserve_bytes,
            is_urgent: self.capacity.owner_is_nearly_out(),
            is_gentle: self.owner_needs_every_core(),
            is_shutting_down: self.is_shutting_down(),
            ..Terms::default()
        }
    }

    pub fn is_shutting_down(&self) -> bool {
        self.drain == Some(Pressure::Shutdown)
    }

    pub fn part(&self, key: JobKey) -> Part {
        self.tenants
            .get(&key)
            .map(|tenant| Part {
                cores: tenant.cores,
                weight: tenant.cores.max((tenant.claim.fair_cores >= 1.0).into()),
                used_bytes: tenant.used_bytes,
            })
            .unwrap_or_default()
    }

    pub fn reserve(&mut self, now: Duration, key: JobKey, home: &NodeId, bytes: u64) -> Result<u64, Refusal> {
        self.admit(key, home)?;
        let own_promise_bytes = self.tenants.get(&key).map_or(0, Tenant::promised_bytes);
        let free_bytes = self.capacity.guest_bytes(self.promised_bytes() - own_promise_bytes);
        // The node's own jobs are not what a drain keeps out. They ask for no memory when they need only its disk.
        let is_own = *home == self.node;
        if self.drain.is_some() && !is_own {
            return Err(Refusal::Draining);
        } else if self.reservations.len() >= MOST_RESERVATIONS {
            return Err(Refusal::Failed("it has too many processes on their way".into()));
        } else if free_bytes < bytes.max((!is_own).into()) {
            return Err(Refusal::NoMemory { free_bytes, needed_bytes: bytes });
        }
        self.tenant(key, home);
        self.next_reservation += 1;
        self.reservations.insert(self.next_reservation, Reservation { key, bytes, until: now + RESERVATION_LIFE });
        Ok(self.next_reservation)
    }

    /// The process has come, and its memory is now part of its job's. If its siblings have used that, it is not granted again.
    pub fn redeem(&mut self, key: JobKey, reservation: u64) {
        if self.reservations.get(&reservation).is_some_and(|found| found.key == key)
            && let (Some(found), Some(tenant)) = (self.reservations.remove(&reservation), self.tenants.get_mut(&key))
        {
            tenant.limit_bytes = tenant.limit_bytes.saturating_add(found.bytes);
        }
    }

    /// The jobs whose grants have changed since they last asked, with their homes.
    pub(super) fn misinformed(&self) -> impl Iterator<Item = (JobKey, &NodeId)> {
        let is_wrong = |key, tenant: &Tenant| tenant.told != (tenant.cores, self.pressure_on(key, &tenant.home));
        let present = self.tenants.iter().filter(|(_, tenant)| tenant.renewed.is_some() || tenant.guests > 0);
        present.filter(move |(key, tenant)| is_wrong(**key, tenant)).map(|(key, tenant)| (*key, &tenant.home))
    }

    pub fn home_of(&self, key: JobKey) -> Option<&NodeId> {
        self.tenants.get(&key).map(|tenant| &tenant.home)
    }

    /// The jobs of other homes, each with its home and its cores here.
    pub fn guest_jobs(&self) -> impl Iterator<Item = (JobKey, &NodeId, u32)> {
        let guests = self.tenants.iter().filter(|(_, tenant)| tenant.home != self.node);
        guests.map(|(key, tenant)| (*key, &tenant.home, tenant.cores))
    }

    pub fn limits(&self) -> Limits {
        self.capacity.limits()
    }

    pub fn state(&self) -> NodeState {
        match self.pressure() {
            Some(Pressure::Drain | Pressure::Shutdown) => NodeState::Draining,
            Some(_) => NodeState::OwnerActive,
            None => NodeState::Up,
        }
    }

    /// Whether even sending guests away should take little CPU time. The owner's memory is more urgent than that.
    pub(super) fn owner_needs_every_core(&self) -> bool {
        self.capacity.is_swamped() && !self.capacity.owner_needs_memory()
    }

    pub fn guest_count(&self) -> u32 {
        self.tenants.values().map(|tenant| tenant.guests).sum()
    }

    pub(super) fn load(&self) -> f32 {
        self.capacity.other_load() + self.tenants.values().map(|tenant| tenant.cores_in_use() as f32).sum::<f32>()
    }

    /// Those that it has granted or would.
    pub(super) fn cores(&self) -> u32 {
        self.tenants.values().map(|tenant| tenant.cores).sum::<u32>() + self.spare_cores()
    }

    pub fn spare_cores(&self) -> u32 {
        let all = self.capacity.cores().saturating_sub(self.tenants.values().map(Tenant::cores_in_use).sum());
        let guests = self.tenants.values().filter(|tenant| tenant.home != self.node);
        let for_guests = self.limits().guest_slots().saturating_sub(guests.map(Tenant::cores_in_use).sum());
        if self.pressure().is_none() { all.min(for_guests) } else { 0 }
    }

    pub(super) fn borrowed_cores(&self) -> u32 {
        self.tenants.values().filter(|tenant| tenant.home != self.node).map(Tenant::borrowed).sum()
    }

    /// The node's free memory, as last measured.
    pub fn available_bytes(&self) -> u64 {
        self.capacity.available_in(0.0)
    }

    pub fn free_memory_bytes(&self) -> u64 {
        self.capacity.guest_bytes(self.promised_bytes())
    }

    pub(super) fn most_memory_bytes(&self) -> u64 {
        self.capacity.most_guest_bytes()
    }

    /// What one of the node's own jobs could be granted now.
    pub fn free_home_bytes(&self) -> u64 {
        self.capacity.home_bytes(self.promised_bytes()).0
    }

    /// Divides the cores anew. One changes hands only if the new holder's right to it is clearly the better.
    fn settle(&mut self) {
        let is_guest = |tenant: &Tenant| tenant.home != self.node && (tenant.guests > 0 || tenant.claim.bytes > 0);
        let users =
            self.tenants.iter().filter(|(_, tenant)| is_guest(tenant)).map(|(key, tenant)| (&tenant.home, key.uid()));
        self.capacity.set_users(users.collect::<BTreeSet<_>>().len() as u64);
        let (node, cores) = (&self.node, self.capacity.cores());
        let guest_cores = if self.pressure().is_none() { self.limits().guest_slots() } else { 0 };
        let mut all: Vec<(bool, u32, &mut Tenant)> = self
            .tenants
            .values_mut()
            .map(|tenant| (tenant.home == *node, std::mem::take(&mut tenant.cores), tenant))
            .collect();
        // What a job leaves idle it keeps beside whoever gets it now. The kernel shares such a core by their weights.
        for (_, held, tenant) in all.iter_mut().filter(|_| guest_cores > 0) {
            tenant.cores = tenant.unused.cores().min(*held);
        }
        let right = |(is_own, held, tenant): &(bool, u32, &mut Tenant)| {
            let (next, fair) = (tenant.cores as f32 + 0.5, tenant.claim.fair_cores);
            // What the node's own jobs must run here comes first, as it does in the kernel.
            let right = if *is_own { if next < fair { 1e6 / next } else { 0.0 } } else { fair / next };
            (right + 1e-3 / next) * if tenant.cores < *held { INCUMBENCY } else { 1.0 }
        };
        let mut to_guests = 0;
        for _ in 0..cores {
            let unmet = all.iter_mut().filter(|(is_own, _, tenant)| {
                // The cores that a job leaves idle are for others, or it would crowd the very host on which it gets nowhere.
                let has_all = tenant.cores >= tenant.claim.cores.min(cores);
                !has_all && (*is_own || to_guests.max(tenant.cores) < guest_cores)
            });
            let Some((is_own, _, tenant)) = unmet.max_by(|one, other| right(one).total_cmp(&right(other))) else {
                break;
            };
            (tenant.cores, to_guests) = (tenant.cores + 1, to_guests + u32::from(!*is_own));
        }
    }

    fn pressure(&self) -> Option<Pressure> {
        // On a node that is home to a job, the load may be that job's keeper's, which is no reason to close.
        let is_home = self.tenants.values().any(|tenant| tenant.home == self.node);
        let is_in_use = self.owner_present_for.is_some() || (self.capacity.is_swamped() && !is_home);
        let memory = (self.capacity.owner_needs_memory() || self.is_needed_by_own_job()).then_some(Pressure::Memory);
        self.drain.or(memory).or(is_in_use.then_some(Pressure::Owner))
    }

    fn pressure_on(&self, key: JobKey, home: &NodeId) -> Option<Pressure> {
        let is_short = || self.capacity.home_is_short(self.others_sum(key, |claim| claim.arriving_bytes));
        if *home == self.node { is_short().then_some(Pressure::Memory) } else { self.pressure() }
    }

    /// What has been granted and is not in use yet.
    fn promised_bytes(&self) -> u64 {
        let reserved = self.reservations.values().map(|reservation| reservation.bytes);
        self.tenants.values().map(Tenant::promised_bytes).chain(reserved).fold(0, u64::saturating_add)
    }

    fn admit(&self, key: JobKey, home: &NodeId) -> Result<(), Refusal> {
        match self.home_of(key) {
            Some(known) if known != home => Err(Refusal::Failed("the job has another home".into())),
            None if self.tenants.len() >= MOST_TENANTS && *home != self.node => {
                Err(Refusal::Failed("it hosts too many jobs".into()))
            }
            _ => Ok(()),
        }
    }

    fn tenant(&mut self, key: JobKey, home: &NodeId) -> &mut Tenant {
        self.tenants.entry(key).or_insert_with(|| {
            let (claim, cores, limit_bytes, used_bytes, cached_bytes, guests, renewed, told) = Default::default();
            Tenant {
                home: home.clone(),
                claim,
                pledged_since: None,
                cores,
                unused: Unused::default(),
                limit_bytes,
                used_bytes,
                cached_bytes,
                guests,
                renewed,
                told,
            }
        })
    }
}

impl Tenant {
    /// Takes back what it does not use. What it has taken beyond its limit is not made good, or it could creep up claim by claim.
    fn set_claim(&mut self, claim: Claim) {
        (self.claim, self.cores) = (claim, self.cores.min(claim.cores));
        self.limit_bytes = self.limit_bytes.min(self.used_bytes);
        self.unused.limit_to(self.cores.saturating_sub(claim.busy_cores));
    }

    fn cores_in_use(&self) -> u32 {
        self.cores.saturating_sub(self.unused.cores())
    }

    /// The cores that it would lose to a job with a right to a whole one.
    fn borrowed(&self) -> u32 {
        self.cores.saturating_sub((self.claim.fair_cores + (INCUMBENCY - 1.0)) as u32).min(self.cores_in_use())
    }

    fn promised_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.used_bytes)
    }
}
