//! A job's processes and places, with running totals. Every change to a process goes through [`Books::change`], which
//! takes it out of the totals and the lists and puts it back. So nothing ever walks the job.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use indexmap::IndexMap;
use roam_protocol::Pid;
use roam_protocol::local::Destination;
use roam_protocol::placement::{Claim, Grant};

use super::process::{Kind, Process, State};

pub(super) type SiteId = usize;
pub(super) const HOME: SiteId = 0;
/// A process, in the order of births.
pub(super) type Key = (u64, Pid);
/// Loads are whole thousandths of a core, so that totals do not drift.
pub(super) const CORE: i64 = 1000;
/// A place with this much idle takes a process, and one with this much too much gives one up. No arrival causes the second.
pub(super) const SPARE: i64 = 350;
pub(super) const EXCESS: i64 = 750;

/// What processes take of a place.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Use {
    pub processes: i64,
    pub load: i64,
    /// How many compute, and their CPU time so far.
    pub busy: i64,
    pub cpu_ms: i64,
    pub bytes: i64,
    /// What they are expected to add.
    pub growth_bytes: i64,
    pub sending_bytes: i64,
}

impl Use {
    fn add(&mut self, other: Use, sign: i64) {
        self.processes += sign * other.processes;
        self.load += sign * other.load;
        self.busy += sign * other.busy;
        self.cpu_ms += sign * other.cpu_ms;
        self.bytes += sign * other.bytes;
        self.growth_bytes += sign * other.growth_bytes;
        self.sending_bytes += sign * other.sending_bytes;
        assert!(self.processes > 0 || *self == Use::default(), "{self:?} is left of no process");
    }
}

#[derive(Default)]
pub(super) struct Site {
    pub grant: Grant,
    /// What the job had there when it last claimed, and when it made the claim that was last answered.
    pub claimed_on_bytes: i64,
    pub granted_on_bytes: i64,
    pub claim: Claim,
    pub claimed: Duration,
    pub is_unanswered: bool,
    pub is_prompted: bool,
    /// The further cores that the unanswered claim asks for.
    pub cores_coming: u32,
    pub used: Use,
    pub running: BTreeSet<Key>,
    pub idle_since: Option<Duration>,
    pub crowded_since: Option<Duration>,
    pub next_look: Duration,
    /// Its keys in `Books::roomy` and `Books::crowded`, and its part of `Books::cores` and `Books::excess`.
    ranks: (Option<i64>, Option<i64>, i64, i64),
}

impl Site {
    pub fn idle(&self) -> i64 {
        i64::from(self.grant.cores) * CORE - self.used.load
    }

    pub fn cores_needed(&self) -> u32 {
        ((self.used.load + EXCESS) / CORE) as u32
    }

    /// `is_essential` takes the node's last.
    pub fn spare_bytes(&self, is_essential: bool) -> i64 {
        let granted = if is_essential { self.grant.most_bytes } else { self.grant.bytes }.min(1 << 50) as i64;
        if granted == 0 { 0 } else { granted + self.granted_on_bytes - self.used.bytes - self.used.growth_bytes }
    }

    /// The part of their speed that its processes would keep with so much more load.
    pub fn speed_with(&self, load: i64) -> f32 {
        ((i64::from(self.grant.cores) * CORE) as f32 / (self.used.load + load).max(1) as f32).min(1.0)
    }
}

#[derive(Default)]
pub(super) struct Books {
    pub now: Duration,
    pub processes: HashMap<Pid, Process>,
    pub kinds: IndexMap<String, Kind>,
    pub sites: IndexMap<Destination, Site>,
    /// Over all hosts.
    pub away: Use,
    /// The cores that are granted, and the load beyond them in crowded places.
    pub cores: i64,
    pub excess: i64,
    /// Those that have begun come first, by size.
    pub waiting: BTreeSet<(i64, Key)>,
    pub due_turns: BTreeSet<(Duration, Key)>,
    pub in_turn: BTreeSet<Key>,
    /// Guests that are paused, or have to come home.
    pub stuck: BTreeSet<Key>,
    /// The places that could take a process, the emptiest first; and those that should give one up, the slowest first.
    pub roomy: BTreeSet<(i64, SiteId)>,
    pub crowded: BTreeSet<(i64, SiteId)>,
    /// Those whose claims may be out of date.
    pub changed: BTreeSet<SiteId>,
}

fn list<T: Ord>(set: &mut BTreeSet<T>, item: Option<T>, sign: i64) {
    if let Some(item) = item {
        assert!(if sign > 0 { set.insert(item) } else { set.remove(&item) }, "a list is out of step");
    }
}

impl Books {
    pub fn insert(&mut self, mut process: Process) {
        process.counted = process.uses(&self.kinds[process.kind]);
        self.enter(&process, 1);
        self.processes.insert(process.key.1, process);
    }

    pub fn remove(&mut self, pid: Pid) -> Option<Process> {
        let process = self.take(pid)?;
        process.counted.iter().for_each(|(site, _)| self.rank(*site));
        Some(process)
    }

    fn take(&mut self, pid: Pid) -> Option<Process> {
        self.processes.remove(&pid).inspect(|process| self.enter(process, -1))
    }

    pub fn change<T>(&mut self, pid: Pid, change: impl FnOnce(&mut Process, &mut Kind) -> T) -> Option<T> {
        let mut process = self.take(pid)?;
        let (before, kind) = (process.counted, process.kind);
        let outcome = change(&mut process, &mut self.kinds[kind]);
        self.insert(process);
        before.iter().for_each(|(site, _)| self.rank(*site));
        Some(outcome)
    }

    fn enter(&mut self, process: &Process, sign: i64) {
        let (key, is_running) = (process.key, process.state == State::Running);
        if let State::Waiting { next_turn, turn_from, .. } = process.state {
            list(
                &mut self.waiting,
                process.wants_core().then_some((if process.has_begun { -process.image_bytes() } else { 0 }, key)),
                sign,
            );
            list(&mut self.due_turns, turn_from.is_none().then_some((next_turn, key)), sign);
            list(&mut self.in_turn, turn_from.map(|_| key), sign);
        }
        list(&mut self.sites[process.site].running, is_running.then_some(key), sign);
        list(&mut self.stuck, (is_running && (process.last.is_paused || process.needs_home)).then_some(key), sign);
        self.kinds[process.kind].on_probation += sign * i64::from(is_running && process.is_on_probation);
        for (site, used) in process.counted {
            self.sites[site].used.add(used, sign);
            if site != HOME {
                self.away.add(used, sign);
            }
            if sign > 0 {
                self.rank(site);
            }
        }
    }

    /// After a change to the site's use or grant.
    pub fn rank(&mut self, id: SiteId) {
        let (now, site) = (self.now, &mut self.sites[id]);
        let (cores, load) = (i64::from(site.grant.cores), site.used.load);
        let is_closed = id != HOME && site.grant.pressure.is_some();
        let is_crowded = !site.running.is_empty() && (is_closed || -site.idle() >= EXCESS);
        let roomy =
            (cores > 0 && !is_closed).then(|| if site.idle() >= SPARE { -site.idle() } else { (load + CORE) / cores });
        let crowded = is_crowded.then(|| if is_closed { -1 } else { cores * CORE * CORE / load });
        let ranks = (roomy, crowded, cores, if is_crowded { (-site.idle()).max(CORE) } else { 0 });
        site.crowded_since = is_crowded.then(|| site.crowded_since.unwrap_or(now));
        for ((roomy, crowded, cores, excess), sign) in [(std::mem::replace(&mut site.ranks, ranks), -1), (ranks, 1)] {
            list(&mut self.roomy, roomy.map(|rank| (rank, id)), sign);
            list(&mut self.crowded, crowded.map(|rank| (rank, id)), sign);
            (self.cores, self.excess) = (self.cores + sign * cores, self.excess + sign * excess);
        }
        self.changed.insert(id);
    }

    pub fn site_of(&mut self, place: Destination) -> SiteId {
        let entry = self.sites.entry(place);
        let id = entry.index();
        entry.or_default();
        id
    }

    pub fn place_of(&self, id: SiteId) -> Destination {
        self.sites.get_index(id).expect("sites are never removed").0.clone()
    }

    pub fn kind_of(&mut self, name: String) -> usize {
        let entry = self.kinds.entry(name);
        let id = entry.index();
        entry.or_default();
        id
    }
}
