//! Gives the processes in the queue their places.
//!
//! A core gets one process at a time, or as many as it takes to cover their waiting. Cores are shared on purpose only in
//! the job's last wave, to break a stall, and for a process that cannot stay where it is.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::Outlook;

use super::claims::{self, Lack, Sites, Size};
use super::core_limit::CoreLimit;
use super::process::{Process, Role, State};
use super::queue::{NO_SLOWER, Waiting};
use super::saturation::Saturation;
use super::site::{Packing, Site, bytes_needed, work_left};
use super::stall::{Stall, Urgency};
use super::table::{Birth, HOME_SLACK, Table};
use super::turn::NEGLIGIBLE_BYTES;
use super::{Order, Reason, STAY, room};

/// A core waits 30 to 100 ms for its next process, which is worth hiding if they are shorter than this.
const SHORT: Duration = Duration::from_secs(30);
/// A queue that has had no newcomer for this long is taken to be complete. By then other jobs have made room, if they will.
const SETTLED: Duration = Duration::from_millis(500);
/// The last wave waits while it would leave more threads than this for each core. They would grow, and then have to move.
const LAST_WAVE_PER_CORE: f32 = 2.5;
/// It also waits until no more than this part of the cores is on hosts that are making heavy starts. Those get none of it.
const COLD_DIVISOR: u32 = 8;
/// A process that its host wants gone waits this long for a core before it takes part of one.
const EVICTION_PATIENCE: Duration = Duration::from_secs(2);
/// A process that is slowed by its calls stays this long on its own core before it takes part of one at home. That adds no
/// core, and home then sends another away, so each such return must buy a stay that is long beside the two moves.
const CALLER_PATIENCE: Duration = Duration::from_secs(10);
/// A process moves from one oversubscribed place to another only if it will be this much faster there.
const WORTH_SHARING: f32 = 1.5;
/// Such a move adds no core and takes CPU time at both ends, so it must gain more the longer it is: this much more if it
/// takes as long as the work that is left. Tuned on simulated nights.
const GAIN_PER_MOVE_TIME: f32 = 10.0;

/// One round of decisions.
pub(super) struct Refill<'a> {
    pub now: Duration,
    /// Those that a job which fits its home may use there without a grant. In its first seconds that is all of them, since
    /// the node may still be counting the load of whatever ran before it.
    pub assured_cores: u32,
    /// Since when it has been telling its daemon that it lacks cores, or now if it has not.
    pub asking_since: Duration,
    pub saturation: &'a Saturation,
    pub table: &'a mut Table,
    pub sites: &'a mut Sites,
    pub stall: &'a mut Stall,
    pub outlook: &'a Outlook,
    pub orders: &'a mut Vec<Order>,
}

/// What holds for the whole round.
#[derive(Clone, Copy)]
struct Phase {
    packing: Packing,
    /// The job has yet to hear whether there are idle cores.
    may_find_cores: bool,
    /// More processes are held than it has cores.
    is_deep: bool,
    /// No more than one process is held for each core, and no more cores are in sight. Starting them all now lets
    /// them end together, where they would otherwise make a wave that leaves cores idle.
    is_last_wave: bool,
    /// All of the job is at home, and only a few of its processes have just begun to wait. A job that fits its home is
    /// often over by one for a moment, and its processes may share memory, which is slow away.
    may_fit_home: bool,
    /// The same job needs no more than its assured cores.
    fits_home: bool,
    /// Each process must be admitted by the job's `--max-cores`.
    is_limited: bool,
}

impl Phase {
    /// For a process that could go to any host.
    fn packing_away(self) -> Packing {
        if self.may_find_cores { Packing::Loose } else { self.packing }
    }
}

/// What decides whether a running process finds a better place. To look for one takes a pass over all the job's hosts, so
/// once one has found none, those that would have it no easier are passed over.
#[derive(Clone, Copy)]
struct Mover {
    size: Size,
    /// How many times faster it would be on a host's idle core.
    gain: f32,
    is_home: bool,
    is_starting: bool,
}

impl Mover {
    fn is_no_easier_than(self, other: Mover) -> bool {
        let is_no_smaller = self.size.cores >= other.size.cores && self.size.bytes >= other.size.bytes;
        is_no_smaller
            && self.gain <= other.gain
            && (self.is_home, self.is_starting) == (other.is_home, other.is_starting)
    }
}

impl Refill<'_> {
    /// Returns what is needed for the processes that are left, and how tightly cores are filled.
    pub fn run(mut self, queue: &[Waiting], mut limit: Option<CoreLimit>) -> (Lack, Packing) {
        let (phase, mut lack) = (self.phase(queue, limit.is_some()), Lack::default());
        self.spread_seats(queue, phase);
        // Newborns of a kind and size are alike, so thousands are passed over once one has found no place.
        let (mut unplaced_kinds, mut link_is_full, mut is_one_returning) = (BTreeSet::new(), false, false);
        let mut unplaced: Option<Mover> = None;
        for &waiting in queue {
            let process = &self.table.processes[&waiting.birth];
            // It has been started in place of a sibling.
            if waiting.reason == Reason::Newborn && process.held_for().is_none() {
                continue;
            }
            if waiting.reason == Reason::Load && self.has_widest_host(process) {
                continue;
            }
            let mover = (waiting.reason == Reason::Load).then(|| self.mover(process));
            if limit.as_mut().is_some_and(|limit| !limit.admit(process, process.threads(&self.table.kinds))) {
                self.break_stall(waiting, phase);
                continue;
            }
            let is_plain = process.role == Role::Newborn && process.is_home() && process.may_move(self.now);
            let kind = (process.kind, self.saturation.holds(process), process.is_small());
            // A running process does not take a core that a newborn will have as soon as the link is free.
            let is_passed_over = (is_plain && unplaced_kinds.contains(&kind))
                || mover
                    .is_some_and(|mover| link_is_full || unplaced.is_some_and(|other| mover.is_no_easier_than(other)));
            if !is_passed_over && self.place(waiting, phase) {
                continue;
            }
            let process = &self.table.processes[&waiting.birth];
            unplaced_kinds.extend(is_plain.then_some(kind));
            if !is_passed_over && self.sites[&process.place].usage.sending.has_room_for(process) {
                unplaced = mover.or(unplaced);
            }
            let (size, is_first) = (self.size(process), lack.cores == 0);
            lack.cores += size.cores;
            // Home takes in one process at a time.
            if process.is_home() || !std::mem::replace(&mut is_one_returning, true) {
                lack.cores_at_home += size.cores;
            }
            if is_first {
                lack.bytes_at_home = bytes_needed(process, &Destination::Home, &self.table.kinds);
            }
            if self.may_leave(process, waiting.reason, phase) {
                lack.cores_away += size.cores;
                lack.least = Some(lack.least.map_or(size, |least| Size {
                    cores: least.cores.min(size.cores),
                    bytes: least.bytes.min(size.bytes),
                }));
                let link = &mut self.sites.entry(process.place.clone()).or_default().usage.sending;
                link_is_full |= !link.has_room_for(process) && process.role == Role::Newborn;
                if link.has_room_for(process) {
                    link.add(process);
                    lack.cores_at_once += size.cores;
                }
            }
        }
        for (kind, count) in self.table.backlog.counts().filter(|_| limit.is_none()) {
            let cores = count * (self.table.kinds[kind].threads.round() as u32).min(self.outlook.host_cores).max(1);
            lack.cores += cores;
            lack.cores_away +=
                if [true, false].iter().any(|it| unplaced_kinds.contains(&(kind, false, *it))) { cores } else { 0 };
        }
        (lack, phase.packing_away())
    }

    /// Callers leave room for more on every host, and those that showed it first would otherwise get all that are left.
    fn spread_seats(&mut self, queue: &[Waiting], phase: Phase) {
        let held = queue.iter().map(|it| &self.table.processes[&it.birth]).filter(|it| it.held_for().is_some());
        let seats = held.map(|process| process.threads(&self.table.kinds)).sum::<f32>()
            + self.sites.values().map(|site| site.usage.seats).sum::<f32>();
        let powers = Vec::from_iter(self.sites.values().map(|site| site.real_cores() * self.pace(site)));
        let for_each = seats / powers.iter().sum::<f32>().max(f32::EPSILON);
        for ((place, site), power) in self.sites.iter_mut().zip(powers) {
            let is_free = phase.is_deep || *place == Destination::Home;
            site.even_seats = if is_free { f32::INFINITY } else { (for_each * power).round() };
        }
    }

    fn pace(&self, site: &Site) -> f32 {
        // Home is the first.
        site.pace_beside(&self.sites[0])
    }

    /// Sends newborns from the front of the line to hosts' idle cores. Returns whether one is left for want of those.
    pub fn top_up(mut self, line: &mut VecDeque<Birth>, hosts: &[Destination], packing: Packing) -> bool {
        let [may_find_cores, is_deep, is_last_wave, may_fit_home, fits_home, is_limited] = [false; 6];
        let phase = Phase { packing, may_find_cores, is_deep, is_last_wave, may_fit_home, fits_home, is_limited };
        while let Some(&birth) = line.front() {
            let (table, reason) = (&*self.table, Reason::Newborn);
            let is_plain = |process: &&Process| {
                let is_unstarted = process.role == Role::Newborn && process.held_for() == Some(reason);
                let is_worker = table.kinds[process.kind].is_long() && !process.has_heavy_start(&table.kinds);
                let is_idle = process.is_stopped || process.sleeps_in_turn();
                is_unstarted && is_worker && !is_idle && process.is_home() && self.may_leave(process, reason, phase)
            };
            if let Some(process) = table.processes.get(&birth).filter(is_plain) {
                let threads = self.size(process).cores as f32;
                let suits = |(place, site): &(&Destination, &Site)| {
                    site.has_idle_time(threads, packing) && self.may_go(process, reason, phase, place, site, None)
                };
                let sites = hosts.iter().filter_map(|host| self.sites.get_key_value(host));
                let Some((place, _)) = sites.filter(suits).max_by_key(|(_, site)| site.idle_cores()) else {
                    return self.sites[&Destination::Home].usage.sending.has_room_for(process);
                };
                self.start(Waiting { birth, reason }, place.clone(), None);
                self.stall.end(self.now);
            }
            line.pop_front();
        }
        false
    }

    /// Whether it has a whole host to itself, and none with more idle cores is in sight. Its threads would only share again.
    fn has_widest_host(&self, process: &Process) -> bool {
        let site = &self.sites[&process.place];
        !process.is_home()
            && site.usage.load < process.meter.load + 0.5
            && site.real_cores() >= self.outlook.host_cores.max(1) as f32
            && self.outlook.vacancies.iter().all(|vacancy| vacancy.spare_cores <= site.cores())
            && self.sites.values().all(|other| other.idle_cores() <= site.cores())
    }

    fn mover(&self, process: &Process) -> Mover {
        let (size, gain) = (self.size(process), process.speed_away(self.now) / self.speed(process));
        Mover { size, gain, is_home: process.is_home(), is_starting: process.has_heavy_start(&self.table.kinds) }
    }

    /// The part of its full speed that a running process has where it is.
    fn speed(&self, process: &Process) -> f32 {
        let despite_calls = if process.is_home() { 1.0 } else { process.speed_away(self.now) };
        (self.sites[&process.place].speed() * despite_calls).max(f32::MIN_POSITIVE)
    }

    fn phase(&self, queue: &[Waiting], is_limited: bool) -> Phase {
        let (now, table) = (self.now, &*self.table);
        let held = || {
            queue.iter().map(|waiting| &table.processes[&waiting.birth]).filter(|process| process.held_for().is_some())
        };
        let cores: u32 = self.sites.values().map(Site::cores).sum();
        let held_threads: f32 = held().map(|process| process.threads(&table.kinds)).sum();
        let is_deep = held_threads + table.backlog.count() as f32 > cores as f32;
        let is_all_home = || table.processes.values().all(|process| process.is_home() && !process.is_moving());
        let is_caller =
            |it: &Process| it.is_busy() && it.meter.speed_despite_calls() < 0.8 && !it.is_starting_away(&table.kinds);
        let has_callers = || table.processes.values().any(is_caller);
        let cold_cores: u32 = self.sites.values().filter(|site| site.usage.has_starts).map(Site::cores).sum();
        let is_warm = cold_cores <= cores / COLD_DIVISOR;
        let is_complete = || held().all(|process| now >= process.since + SETTLED);
        let first = queue.first().map(|waiting| self.size(&table.processes[&waiting.birth]));
        let expects_cores = first.is_some_and(|size| claims::expects_cores(now, self.sites, self.outlook, size));
        let load = || self.sites.values().map(|site| site.usage.load).sum::<f32>();
        let is_crowded = || held_threads > 0.0 && load() + held_threads > LAST_WAVE_PER_CORE * cores as f32;
        let has_grown = || self.sites.values().any(|site| now < site.grew() + SETTLED);
        Phase {
            packing: match () {
                () if expects_cores => Packing::Loose,
                () if is_deep && (table.lengths().mean().is_some_and(|mean| mean < SHORT) || has_callers()) => {
                    Packing::Ahead
                }
                () => Packing::Full,
            },
            may_find_cores: self.outlook.is_unasked && now < self.asking_since + SETTLED,
            is_deep,
            is_last_wave: !is_deep && is_warm && !is_crowded() && is_complete() && !has_grown() && !expects_cores,
            may_fit_home: held().count() <= HOME_SLACK as usize
                && now < self.stall.queue_since() + SETTLED
                && is_all_home(),
            fits_home: (self.sites[&Destination::Home].usage.load + held_threads).round() <= self.assured_cores as f32
                && is_all_home(),
            is_limited,
        }
    }

    fn place(&mut self, waiting: Waiting, phase: Phase) -> bool {
        let process = &self.table.processes[&waiting.birth];
        if process.needs_home {
            return self.bring_home(waiting);
        }
        let is_held = process.lacks_room();
        let (home, is_newborn) = (Destination::Home, waiting.reason == Reason::Newborn);
        let stays = is_newborn
            && phase.fits_home
            && self.may_go(process, waiting.reason, phase, &home, &self.sites[&home], None);
        let place = match process.role == Role::Newborn && process.starts_at_home(&self.table.kinds) {
            false if stays => Some(home),
            true => self.place_for_start(process, waiting.reason, phase),
            false => self
                .idle_place(process, waiting.reason, phase)
                .or_else(|| self.shared_place(process, waiting.reason, phase)),
        };
        if let Some(place) = place {
            if is_held {
                self.stall.end(self.now);
            }
            if let Some(birth) = self.grown_sibling(waiting, &place, phase) {
                self.start(Waiting { birth, ..waiting }, place, None);
                return self.place(waiting, phase);
            }
            self.start(waiting, place, None);
            return true;
        }
        is_held && self.break_stall(waiting, phase)
    }

    /// What a held process has taken in its turns would have to cross the link. So a core at home goes to the one of its
    /// kind that has taken the most.
    fn grown_sibling(&self, waiting: Waiting, place: &Destination, phase: Phase) -> Option<Birth> {
        let process = &self.table.processes[&waiting.birth];
        let is_waiting = |other: &Process| {
            other.is_home()
                && other.held_for() == Some(Reason::Newborn)
                && !(other.is_stopped || other.sleeps_in_turn() || other.has_heavy_start(&self.table.kinds))
        };
        if *place != Destination::Home || !is_waiting(process) || phase.is_limited {
            return None;
        }
        let is_larger = |other: &Process| other.turn.grown_bytes > process.turn.grown_bytes + NEGLIGIBLE_BYTES;
        let siblings = self.table.processes.iter().filter(|(_, other)| other.kind == process.kind);
        (siblings.filter(|(_, other)| is_larger(other) && is_waiting(other)))
            .min_by_key(|(_, other)| Reverse(other.turn.grown_bytes))
            .filter(|(_, other)| self.may_go(other, waiting.reason, phase, place, &self.sites[place], None))
            .map(|(birth, _)| *birth)
    }

    fn break_stall(&mut self, waiting: Waiting, phase: Phase) -> bool {
        let process = &self.table.processes[&waiting.birth];
        let bytes = process.meter.resident_bytes().saturating_add(process.likely_growth_bytes(&self.table.kinds));
        let Some(urgency) = self.stall.allows(bytes) else { return false };
        let Some(place) = self.urgent_place(process, waiting.reason, phase, urgency) else { return false };
        self.stall.spend(bytes);
        self.start(waiting, place, Some(urgency));
        true
    }

    /// It needs no core. If nothing else of the job has run for long, it comes in any case, as it would have been there
    /// without roam. So does one that has waited in vain, since its siblings may be spinning for it.
    fn bring_home(&mut self, waiting: Waiting) -> bool {
        let process = &self.table.processes[&waiting.birth];
        let (bytes, is_due) = (process.bytes_to_return(), process.comes_by.is_some_and(|time| self.now >= time));
        let home = self.sites.entry(Destination::Home).or_default();
        let fits = home.room_for_return() >= bytes;
        let is_stuck = self.stall.is_stuck() && self.stall.asleep_for() >= room::time_for_other_jobs(home);
        let comes = fits || is_stuck || (is_due && !home.can_make_room_for(bytes));
        if comes {
            self.stall.spend(bytes);
            self.start(waiting, Destination::Home, None);
            self.table.processes.entry(waiting.birth).and_modify(|process| process.comes_regardless = !fits);
        } else {
            home.usage.keep(bytes);
        }
        comes
    }

    /// A heavy start is made at home, unless home lacks the memory for it.
    fn place_for_start(&self, process: &Process, reason: Reason, phase: Phase) -> Option<Destination> {
        let home = Destination::Home;
        match self.may_go(process, reason, phase, &home, &self.sites[&home], None) {
            true => self.table.may_start_at_home(process.kind).then_some(home),
            false => self.idle_place(process, reason, phase),
        }
    }

    /// Where a core would otherwise be idle: where it is if possible, or else where most is idle.
    fn idle_place(&self, process: &Process, reason: Reason, phase: Phase) -> Option<Destination> {
        let threads = self.size(process).cores as f32;
        let is_idle = |(place, site): &(&Destination, &Site)| match process.role {
            // A launcher or a helper was stopped only to save memory.
            Role::Parent | Role::OnProbation | Role::Sleeper
                if process.held_for().is_some() && **place == process.place =>
            {
                true
            }
            _ if process.held_for().is_some() => {
                let packing = match phase.packing {
                    _ if **place != Destination::Home && **place != process.place => phase.packing_away(),
                    _ if **place != Destination::Home => phase.packing,
                    // Home needs no link, and would otherwise get all the sleepers that are waiting for one.
                    _ if !site.usage.sending.has_room_for(process) => Packing::Loose,
                    Packing::Ahead => Packing::Full,
                    packing => packing,
                };
                site.has_idle_time(threads, packing)
            }
            _ => {
                site.has_idle_cores(threads.min(site.cores().max(1) as f32))
                    && self.gain(process, reason, place, site) >= NO_SLOWER
            }
        };
        // Home's cores are for heavy starts, for as long as the hosts could use more of those.
        let is_home_taken = self.table.has_starts_to_make(process.kind)
            && (self.table.may_start_at_home(process.kind)
                || self.sites.iter().any(|site| *site.0 != Destination::Home && is_idle(&site)));
        let places = self
            .within_reach(process, reason, phase)
            .filter(is_idle)
            .filter(|(place, _)| **place != Destination::Home || !is_home_taken)
            .filter(|(place, site)| self.may_go(process, reason, phase, place, site, None));
        let rank = |(place, site): &(&Destination, &Site)| {
            let stays = **place == process.place && site.has_idle_time(threads, Packing::Loose);
            (stays, site.cores() as f32 - site.usage.seats - site.usage.unstarted)
        };
        places
            .max_by(|one, other| rank(one).partial_cmp(&rank(other)).unwrap_or(std::cmp::Ordering::Equal))
            .map(|(place, _)| place.clone())
    }

    /// Spares a process that may not leave a look at every host.
    fn within_reach(
        &self,
        process: &Process,
        reason: Reason,
        phase: Phase,
    ) -> impl Iterator<Item = (&Destination, &Site)> {
        let may_leave = self.may_leave(process, reason, phase);
        let own = self.sites.get_key_value(&process.place).filter(|_| !may_leave && !process.is_home());
        // Home is the first.
        self.sites.iter().take(if may_leave { usize::MAX } else { 1 }).chain(own)
    }

    fn shared_place(&self, process: &Process, reason: Reason, phase: Phase) -> Option<Destination> {
        let site = &self.sites[&process.place];
        let evicted_since = site.pressure().map_or(process.since, |(_, since)| since);
        let move_seconds = self.table.move_speed.time_for(process).as_secs_f32();
        let left_seconds = work_left(process, self.table.lengths()).max(f32::EPSILON);
        let is_gain = |place: &Destination, there: &Site| {
            self.gain(process, reason, place, there) * there.pace_beside(site)
                >= WORTH_SHARING + GAIN_PER_MOVE_TIME * move_seconds / left_seconds
                && !(*place == Destination::Home && there.has_guests())
        };
        let may_share = match reason {
            Reason::Calls if self.saturation.recalls(process) => {
                let home = Destination::Home;
                return self.may_go(process, reason, phase, &home, &self.sites[&home], None).then_some(home);
            }
            // It mostly waits for home, where it would at least get part of a core.
            Reason::Calls => {
                let (place, home) = (Destination::Home, &self.sites[&Destination::Home]);
                let has_waited = self.now >= process.since + CALLER_PATIENCE;
                // One on trial left in spite of its calls, so only its measured speed can bring it back.
                let is_faster = !process.is_on_trial || self.gain(process, reason, &place, home) > 1.0;
                let gains =
                    (process.is_io_bound() && is_faster) || (phase.is_last_wave && has_waited && is_gain(&place, home));
                let has_room = home.usage.load < (home.cores() + HOME_SLACK) as f32;
                return (gains && has_room && self.may_go(process, reason, phase, &place, home, None)).then_some(place);
            }
            Reason::Owner | Reason::Memory if !process.is_home() && process.role != Role::Newborn => {
                self.now >= evicted_since + EVICTION_PATIENCE
            }
            // It will have its cores back, and does not know where.
            Reason::Load if self.outlook.lends => false,
            // The job hears of idle cores only once it has asked for them.
            Reason::Load if self.now < self.asking_since + SETTLED => false,
            // While the link is full, it would stay where it is for want of any other choice.
            Reason::Newborn | Reason::Memory | Reason::Owner | Reason::Load => {
                phase.is_last_wave && site.usage.sending.has_room_for(process)
            }
            Reason::Drain
            | Reason::TimeSlice
            | Reason::NativeCall
            | Reason::CoreLimit
            | Reason::Overdue
            | Reason::SlowHost
            | Reason::Replay => false,
        };
        let is_open = |place: &Destination, site: &Site| {
            let is_cold = reason == Reason::Newborn && site.usage.has_starts;
            !is_cold && self.may_go(process, reason, phase, place, site, None) && is_gain(place, site)
        };
        may_share.then(|| self.least_loaded(process, is_open)).flatten()
    }

    fn urgent_place(&self, process: &Process, reason: Reason, phase: Phase, urgency: Urgency) -> Option<Destination> {
        let is_open =
            |place: &Destination, site: &Site| self.may_go(process, reason, phase, place, site, Some(urgency));
        self.least_loaded(process, is_open)
    }

    /// The place that would be done soonest with the process. Where it is now wins a tie.
    fn least_loaded(&self, process: &Process, is_open: impl Fn(&Destination, &Site) -> bool) -> Option<Destination> {
        let work = work_left(process, self.table.lengths());
        let end = |(place, site): &(&Destination, &Site)| {
            let power = site.real_cores().max(0.1) * self.pace(site);
            (site.usage.work + work) / power * if **place == process.place { 0.98 } else { 1.0 }
        };
        let open = self.sites.iter().filter(|(place, site)| is_open(place, site));
        open.min_by(|one, other| end(one).total_cmp(&end(other))).map(|(place, _)| place.clone())
    }

    /// How many times faster the process would be in another place.
    fn gain(&self, process: &Process, reason: Reason, place: &Destination, site: &Site) -> f32 {
        if !matches!(reason, Reason::Load | Reason::Calls) {
            return f32::INFINITY;
        }
        let despite_calls = if *place == Destination::Home { 1.0 } else { process.speed_away(self.now) };
        site.speed_with(process.threads(&self.table.kinds) + site.usage.pausing) * despite_calls / self.speed(process)
    }

    /// Whether the process could run in a place, however busy its cores are.
    fn may_go(
        &self,
        process: &Process,
        reason: Reason,
        phase: Phase,
        place: &Destination,
        site: &Site,
        urgency: Option<Urgency>,
    ) -> bool {
        let (is_here, is_home) = (*place == process.place, *place == Destination::Home);
        let is_recalled = reason == Reason::Calls && self.saturation.recalls(process);
        let can_get_there = match is_here {
            true => process.held_for().is_some(),
            // On a host the guest would be the one to die. At home it could be any program.
            false if is_home => {
                process.may_move(self.now + STAY * u32::from(is_recalled))
                    && (process.is_small() || site.is_fresh(self.now))
            }
            false => self.may_leave(process, reason, phase),
        };
        // A core is kept for a small image until its link is free. For a large one, it would be idle for seconds.
        let can_receive = process.is_small() || site.usage.receiving.has_room_for(process);
        let has_link = is_here || (can_receive && self.sites[&process.place].usage.sending.has_room_for(process));
        let needs_no_cores = is_home
            && (urgency >= Some(Urgency::Essential)
                || is_recalled
                || (phase.fits_home && reason == Reason::Newborn)
                || (is_here && !matches!(process.role, Role::Worker | Role::Newborn)));
        // Home has what the process would have had without roam.
        let has_cores = needs_no_cores || site.cores() >= if is_home { 1 } else { self.size(process).cores };
        let bytes = bytes_needed(process, place, &self.table.kinds);
        let fits_as_it_is = || site.spare_bytes(true) > bytes - process.likely_growth_bytes(&self.table.kinds);
        let has_memory = match urgency {
            None | Some(Urgency::Doubtful) => site.pressure().is_none() && site.spare_bytes(false) >= bytes.max(1),
            Some(Urgency::Alone) if is_home => fits_as_it_is(),
            Some(Urgency::Essential | Urgency::Alone) => site.spare_bytes(true) > bytes,
            Some(Urgency::Desperate) => fits_as_it_is(),
            Some(Urgency::LastResort) => (is_home && is_here) || fits_as_it_is(),
        };
        // A host grants memory as it is touched.
        let is_granted = !is_home || urgency == Some(Urgency::LastResort) || site.has_room_for_pledge(place, process);
        can_get_there && has_link && has_cores && has_memory && is_granted
    }

    /// Whether it may go to a host.
    fn may_leave(&self, process: &Process, reason: Reason, phase: Phase) -> bool {
        let lingers = phase.may_fit_home && reason == Reason::Newborn;
        let wants_home = matches!(reason, Reason::Calls | Reason::NativeCall | Reason::SlowHost);
        let is_starting = process.is_running() && process.has_heavy_start(&self.table.kinds);
        !is_starting && process.may_move(self.now) && !(wants_home || lingers || self.saturation.holds(process))
    }

    /// What the process needs on a host. One with more threads than a host has cores takes a whole host.
    fn size(&self, process: &Process) -> Size {
        let (kinds, widest) = (&self.table.kinds, self.outlook.host_cores.max(1));
        Size {
            cores: (process.threads(kinds) as u32).min(widest),
            bytes: process.meter.movable_bytes().saturating_add(process.likely_growth_bytes(kinds)),
        }
    }

    /// Keeps the place for the process, and sends it there unless that place's link is full.
    fn start(&mut self, Waiting { birth, reason }: Waiting, place: Destination, urgency: Option<Urgency>) {
        let lengths = self.table.lengths();
        let (Some(process), kinds) = (self.table.processes.get_mut(&birth), &self.table.kinds) else { return };
        let to = &mut self.sites.entry(place.clone()).or_default().usage;
        let has_link = to.receiving.has_room_for(process);
        to.expect(&place, process, kinds, lengths);
        (process.urgency, process.comes_regardless) = (urgency, false);
        process.has_waited_for_room = process.lacks_memory() && room::is_large(process);
        process.is_on_trial &= process.place == place;
        process.has_outgrown_host |= process.meter.is_paused() && !process.needs_home;
        if process.place == place {
            process.run(kinds);
            return self.orders.push(Order::Release(process.pid));
        }
        let from = &mut self.sites.entry(process.place.clone()).or_default().usage;
        from.release(process);
        from.sending.add(process);
        if has_link {
            process.state = State::Moving { to: place.clone(), since: self.now, held_for: process.held_for() };
            self.orders.push(Order::Move(process.pid, place, reason));
        }
    }
}
