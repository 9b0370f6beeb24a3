//! The rules that stand behind placement's guesses. They go only by what has been measured.
//!
//! A job that has had work without a core for 20 s, beside a node with an idle core, *tries* that work there: whatever its
//! size, start, threads or calls were taken to be. And a guest that has had next to no CPU time for as long comes home.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::NodeId;
use roam_protocol::local::Destination;
use roam_protocol::placement::Vacancy;

use super::claims::Sites;
use super::core_limit::CoreLimit;
use super::kinds::Kinds;
use super::process::{Process, State};
use super::saturation::Saturation;
use super::site::Site;
use super::spell::Spell;
use super::table::{Birth, HOME_SLACK, Table};
use super::{Order, Reason};
use crate::TICK;

/// This leaves a third of the promised 30 s for the news, the claim and the move.
const PATIENCE: Duration = Duration::from_secs(20);
/// After this long a job asks to hear of all idle nodes, also of those that it believes to be of no use.
const ASK_AFTER: Duration = Duration::from_secs(1);
/// The trials on a node double this often, which gives each the time to show whether it fits.
const TRIAL_PERIOD: Duration = Duration::from_secs(1);
/// With less room than this, a process would be paused as soon as it ran.
const ROOM_TO_RUN_BYTES: u64 = 16 << 20;
/// A guest is starved if it gets less than this part of a core, although it wants at least half of one.
const STARVED_CORES: f32 = 0.1;

#[derive(Default)]
pub(super) struct Overdue {
    lack: Spell,
    /// The same beside an idle core. It goes on while a trial does, since that core would be idle by the guesses.
    lack_beside_idle: Spell,
    has_idle_core: bool,
    /// The memory that the smallest process without a core needs now.
    least_bytes: Option<u64>,
    /// The places that get no trial before these times.
    closed: BTreeMap<Destination, Duration>,
    next_review: Duration,
}

/// One look at the job, after the ordinary rules have had their turn.
pub(super) struct Review<'a> {
    pub now: Duration,
    pub home_slots: u32,
    pub saturation: &'a Saturation,
    pub core_limit: Option<CoreLimit>,
    pub table: &'a mut Table,
    pub sites: &'a mut Sites,
    /// Those that the ordinary rules have not claimed.
    pub vacancies: &'a mut Vec<Vacancy>,
    pub orders: &'a mut Vec<Order>,
}

/// What a process would bring along, has allocated, or has been said by its user to need.
pub(super) fn bytes_to_try(process: &Process, kinds: &Kinds) -> u64 {
    bytes_to_try_with(process.meter.movable_bytes(), process, kinds)
}

/// The same in a place where it would have `bytes` to begin with.
fn bytes_to_try_with(bytes: u64, process: &Process, kinds: &Kinds) -> u64 {
    let meter = &process.meter;
    // One that was stopped as it grew would not get far in the little room that is enough for others.
    let was_growing = meter.is_paused() || process.has_outgrown_host || process.held_for() == Some(Reason::Memory);
    // An allocation that ended a newborn's turn may hardly be used, and nothing else would ever let it go on.
    let is_untried = process.held_for() == Some(Reason::Newborn) && process.turn.last.is_some();
    let pledged_bytes = if is_untried { 0 } else { meter.pledge.bytes() };
    let room_bytes = pledged_bytes.max(if was_growing { meter.own_bytes().min(bytes) / 4 } else { 0 });
    bytes.saturating_add(room_bytes.max(ROOM_TO_RUN_BYTES)).max(kinds.stated_bytes)
}

impl Overdue {
    pub fn is_review_due(&self, now: Duration) -> bool {
        now >= self.next_review
    }

    /// If the job should hear of idle nodes whatever it expects of them: the memory that one must have.
    pub fn asks_for_bytes(&self) -> Option<u64> {
        self.least_bytes.filter(|_| self.lack.has_lasted(ASK_AFTER))
    }

    /// Whether work has lacked a core beside an idle one for longer than the ordinary rules take.
    pub fn sees_idle_core(&self) -> bool {
        self.has_idle_core && self.lack_beside_idle.has_lasted(ASK_AFTER)
    }

    pub fn review(&mut self, review: &mut Review) {
        let now = review.now;
        self.next_review = now + TICK / 2;
        review.bring_starved_home();
        let tried = self.judge_trials(review);
        let mut lacking = review.lacking();
        self.least_bytes =
            lacking.iter().map(|birth| bytes_to_try(&review.table.processes[birth], &review.table.kinds)).min();
        self.has_idle_core = review.sites.values().any(|site| site.idle_cores() > 0)
            || review.vacancies.iter().any(|vacancy| vacancy.spare_cores > 0);
        self.lack.note(now, !lacking.is_empty());
        self.lack_beside_idle.note(now, !lacking.is_empty() && (self.has_idle_core || !tried.is_empty()));
        if self.has_idle_core && self.lack_beside_idle.has_lasted(PATIENCE) {
            review.keep_candidates(&mut lacking);
            let quota = |place: &Destination| tried.get(place).copied().unwrap_or(1);
            self.start_trials(review, &mut lacking, quota);
            self.claim_for_trials(review, &lacking, quota);
        }
    }

    /// A place whose memory has really run out gets no further trials. Returns how many go on in each of the others.
    fn judge_trials(&mut self, review: &mut Review) -> BTreeMap<Destination, u32> {
        let (now, mut tried) = (review.now, BTreeMap::new());
        self.closed.retain(|_, until| now < *until);
        for process in review.table.processes.values_mut() {
            if process.meter.is_paused() || (process.is_on_trial && process.held_for() == Some(Reason::Memory)) {
                process.is_on_trial = false;
                self.closed.insert(process.place.clone(), now + PATIENCE);
            } else if process.is_on_trial && process.is_running() {
                *tried.entry(process.place.clone()).or_default() += 1;
            }
        }
        tried
    }

    fn start_trials(&mut self, review: &mut Review, candidates: &mut Vec<Birth>, quota: impl Fn(&Destination) -> u32) {
        let is_open = |(place, site): &(&Destination, &Site)| site.idle_cores() > 0 && !self.closed.contains_key(place);
        let places: Vec<_> = review.sites.iter().filter(is_open).map(|(place, _)| place.clone()).collect();
        for place in places {
            for _ in 0..quota(&place) {
                let fits = |birth: &Birth| review.may_try(&review.table.processes[birth], &place);
                let Some(index) = candidates.iter().position(fits) else { break };
                review.start(candidates.remove(index), &place, Reason::Overdue);
                self.closed.insert(place.clone(), review.now + TRIAL_PERIOD);
            }
        }
    }

    fn claim_for_trials(&self, review: &mut Review, candidates: &[Birth], quota: impl Fn(&Destination) -> u32) {
        let now = review.now;
        let processes = candidates.iter().map(|birth| &review.table.processes[birth]);
        let sizes = processes
            .filter(|process| review.may_leave(process))
            .map(|process| bytes_to_try(process, &review.table.kinds));
        let (count, bytes) = sizes.fold((0_u32, u64::MAX), |(count, least), bytes| (count + 1, least.min(bytes)));
        let mut wanted = count.saturating_sub(review.sites.values().map(|site| site.cores_coming(now)).sum());
        review.vacancies.retain(|vacancy| {
            let (place, mut new) = (Destination::Node(vacancy.host.clone()), Site::default());
            let site = review.sites.get_mut(&place).unwrap_or(&mut new);
            let more = vacancy.spare_cores.min(quota(&place)).min(wanted);
            let has_memory = vacancy.free_bytes.max(site.unused_bytes()) >= bytes;
            let is_open = !self.closed.contains_key(&place) && site.idle_cores() == 0 && site.may_ask_for_more(now);
            if more == 0 || !has_memory || !is_open {
                return true;
            }
            let cores = site.cores_needed().max(site.cores() + more);
            let claim = site.claim_for(cores, site.fair_cores, bytes.saturating_mul(more.into()));
            site.claim(now, claim);
            review.orders.push(Order::Claim(place.clone(), claim));
            review.sites.entry(place).or_insert(new);
            wanted -= more;
            false
        });
    }
}

impl Review<'_> {
    /// The processes that lack a core, and to which no exemption applies.
    fn lacking(&self) -> Vec<Birth> {
        let lacks_core = |process: &Process| match process.held_for() {
            _ if process.is_stopped || process.is_moving() || process.needs_home || process.sleeps_in_turn() => false,
            _ if self.saturation.holds(process) || process.is_pinned(self.now) => false,
            None | Some(Reason::TimeSlice) => {
                let is_sharing = self.sites[&process.place].oversubscribed_since().is_some();
                process.meter.is_paused() || (process.is_busy() && is_sharing)
            }
            Some(_) => self.core_limit.is_none_or(|mut limit| limit.admit(process, process.threads(&self.table.kinds))),
        };
        self.table.processes.iter().filter(|(_, process)| lacks_core(process)).map(|(birth, _)| *birth).collect()
    }

    /// One that is running has to have been where it is for long. The guesses only decide who is tried first.
    fn keep_candidates(&self, lacking: &mut Vec<Birth>) {
        let (now, Table { processes, kinds, .. }) = (self.now, &*self.table);
        lacking.retain(|birth| {
            let process = &processes[birth];
            let is_waiting = process.lacks_room() && process.held_for() != Some(Reason::TimeSlice);
            is_waiting || (process.is_running() && now >= process.since + PATIENCE && !self.has_widest_place(process))
        });
        lacking.sort_by_key(|birth| {
            let process = &processes[birth];
            (process.has_many_children(), process.is_io_bound(), !process.lacks_room(), process.has_heavy_start(kinds))
        });
    }

    /// Whether it shares its cores only with its own threads, and no node has more to offer.
    fn has_widest_place(&self, process: &Process) -> bool {
        let site = &self.sites[&process.place];
        let idle_on = |host: &NodeId| self.sites.get(&Destination::Node(host.clone())).map_or(0, Site::idle_cores);
        let offers = self.vacancies.iter().map(|vacancy| vacancy.spare_cores.saturating_add(idle_on(&vacancy.host)));
        let widest = offers.chain(self.sites.values().map(Site::idle_cores)).max().unwrap_or(0);
        site.usage.load < process.meter.load + 0.5 && site.real_cores() >= widest as f32
    }

    fn may_leave(&self, process: &Process) -> bool {
        let site = &self.sites[&process.place];
        self.now >= process.stays_until
            && process.joined_pool.is_none()
            && site.usage.sent.has_room_for(process)
            && (process.lacks_room() || site.is_overloaded_without(0.0))
    }

    fn may_try(&self, process: &Process, place: &Destination) -> bool {
        let site = &self.sites[place];
        let bytes = if *place == Destination::Home { process.meter.resident_bytes() } else { process.bytes_at(place) };
        let (can_get_there, bytes_there) = match process.place == *place {
            true => (process.held_for().is_some(), bytes),
            false => (self.may_leave(process) && self.can_receive(process, place), 0),
        };
        let has_memory =
            site.unused_bytes().saturating_add(bytes_there) >= bytes_to_try_with(bytes, process, &self.table.kinds);
        // Callers come back at random, so even a crowd of them seems to leave a core now and then.
        let crowding = |site: &Site, more: f32| (site.usage.seats + more) / site.real_cores().max(f32::EPSILON);
        let is_roomier = process.lacks_room()
            || crowding(site, 0.5) <= 1.0
            || crowding(site, 1.0) <= crowding(&self.sites[&process.place], -1.0);
        can_get_there && has_memory && site.idle_cores() > 0 && is_roomier
    }

    pub fn can_receive(&self, process: &Process, place: &Destination) -> bool {
        let site = &self.sites[place];
        site.usage.receiving.has_room_for(process) && (*place != Destination::Home || site.is_fresh(self.now))
    }

    /// Without roam they would have had part of a core at home, so they need no grant there.
    fn bring_starved_home(&mut self) {
        let (now, home, mut starved) = (self.now, Destination::Home, Vec::new());
        for (birth, process) in self.table.processes.iter_mut().filter(|(_, process)| !process.is_home()) {
            let wants_core = process.is_running() && process.is_busy() && process.meter.load >= 0.5;
            process.starved.note(now, wants_core && process.meter.rate < STARVED_CORES);
            starved.extend((wants_core && process.starved.has_lasted(PATIENCE)).then_some(*birth));
        }
        for birth in starved {
            let (process, site) = (&self.table.processes[&birth], &self.sites[&home]);
            let has_time = site.usage.load < (self.home_slots + HOME_SLACK) as f32;
            let has_memory =
                site.pressure().is_none() && site.spare_bytes(true) >= bytes_to_try(process, &self.table.kinds);
            if has_time && has_memory && now >= process.stays_until && self.can_receive(process, &home) {
                self.start(birth, &home, Reason::Overdue);
            }
        }
    }

    pub fn start(&mut self, birth: Birth, place: &Destination, reason: Reason) {
        let lengths = self.table.lengths();
        let (Some(process), kinds) = (self.table.processes.get_mut(&birth), &self.table.kinds) else { return };
        (process.is_on_trial, process.urgency) = (reason == Reason::Overdue, None);
        process.has_outgrown_host |= process.meter.is_paused();
        self.sites.entry(place.clone()).or_default().usage.expect(place, process, kinds, lengths);
        if process.place == *place {
            process.run(kinds);
            return self.orders.push(Order::Release(process.pid));
        }
        let from = &mut self.sites.entry(process.place.clone()).or_default().usage;
        from.release(process);
        from.sent.add(process);
        from.sending.add(process);
        process.state = State::Moving { to: place.clone(), since: self.now, held_for: process.held_for() };
        self.orders.push(Order::Move(process.pid, place.clone(), reason));
    }
}
