//! One node on which a job has a grant, a claim or processes: what it has there, and what its processes make of that.

use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::{Claim, Grant, Pressure};

use super::SMALL_RETURN_BYTES;
use super::kinds::Kinds;
use super::process::{Process, Role};
use super::table::{Birth, Lengths};
use crate::{RENEWAL, TICK};

/// With this much of a core idle for each of its threads, another process is welcome.
const SPARE: f32 = 0.35;
/// With this much more load than cores, one should go. As it is above `1 - SPARE`, no arrival causes it.
const OVERLOAD: f32 = 0.75;
/// A node's measure of its speed is rough, so a smaller factor is not worth a move.
const MUCH_FASTER: f32 = 1.5;
/// However much they wait for home, a core gets no more processes than this.
pub(super) const MOST_PER_CORE: f32 = 8.0;
/// A guest whose calls leave it this much of its speed has a core to itself while there are enough.
const SEATED: f32 = 0.5;
/// A process with this much CPU time has begun its work, and has been measured at it.
const STARTED: Duration = Duration::from_secs(1);
/// A core that has had nothing to do for this long goes back. That leaves a launcher time to replace a process.
const IDLE_CORE_KEPT: Duration = Duration::from_millis(300);
/// A node sends, and receives, this much at a time: in small images, and again in large ones, of which one may be any size.
const LINK_BYTES: u64 = 32 << 20;
/// A job always asks for this much more than it has, or a guest would be paused for every page that it touches.
const SLACK_BYTES: u64 = 4 << 20;
/// No hold stops a parent that has lost a child, so a full home keeps this much for each that may have to run for that.
pub(super) const LOOK_BYTES: u64 = 8 << 20;
/// It is kept for at least this long, which is well over the time that it takes to notice a loss.
const LOOK_KEPT: Duration = Duration::from_secs(20);
/// Other jobs hear of a job's pledges once they are this part of what is left, which spares the daemon on a roomy node.
const NOTABLE_PLEDGE_DIVISOR: u64 = 8;
/// A grant is not believed once the processes there have had less than this part of it for this long.
const STARVED: (f32, Duration) = (0.6, Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Site {
    /// Empty until a claim has been answered, and after one has been refused.
    grant: Grant,
    /// What the job had there when it made the claim that `grant` answers, and whether it got less than it asked for.
    granted_on_bytes: u64,
    is_short: bool,
    pressed_since: Duration,
    grew: Duration,
    claim: Claim,
    claimed: Duration,
    answered: Duration,
    /// When the claim was made that `grant` answers.
    granted_for: Duration,
    /// While a claim is unanswered: what the job had there when it made it.
    open_on_bytes: Option<u64>,
    is_prompted: bool,
    avoided_until: Duration,
    /// The part of the job's share that it wants to have there.
    pub fair_cores: f32,
    /// The seats that it has there if all its processes are spread evenly. No core gets a second process beyond that.
    pub even_seats: f32,
    /// At home: see `room`.
    pub needs_guests_memory: bool,
    /// At home: see [`Site::waive_look_bytes`].
    is_look_waived: bool,
    stuck_since: Option<Duration>,
    pub usage: Usage,
    /// The processes from which that is counted: see `tally`. Some may have left, or be listed twice.
    pub members: Vec<Birth>,
    idle_since: Option<Duration>,
    oversubscribed_since: Option<Duration>,
    /// Since when its processes have had far less than was granted, and whether that is long enough to be believed.
    starved: Option<(Duration, bool)>,
    pub next_time_slice: Duration,
}

/// How tightly a job fills the cores that it has.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Packing {
    /// More cores are in sight, so a process keeps its core while it waits for home, or sleeps before its work.
    Loose,
    /// A core gets the next process as soon as it would be idle.
    Full,
    /// Some start before others have ended, so that no core waits for a move.
    Ahead,
}

/// The job's processes that are at a site or on their way there.
#[derive(Default)]
pub(super) struct Usage {
    processes: u32,
    /// In cores: what they use, would use without contention, and would lately have used if home answered at once.
    rate: f32,
    pub load: f32,
    demand: f32,
    /// The same as `load`, but a guest that mostly computes counts in full.
    pub seats: f32,
    /// The same as `load`, of those that are runnable and do not mostly wait for home.
    busy: f32,
    /// The part of `load` that only keeps too many callers from one core, or a core for one that is starting.
    padding: f32,
    /// The part of `demand` that is of processes which have just fallen asleep, and may only be in a slow call.
    pub pausing: f32,
    /// The CPU seconds that they have left, or their number while nothing is known of that.
    pub work: f32,
    bytes: u64,
    /// What those on their way will bring, or will fill with the call that they have come for. No hold can stop either.
    arriving_bytes: u64,
    /// See [`LOOK_BYTES`].
    look_bytes: u64,
    /// What the busy ones are expected to add to that, and the sleeping ones.
    growth_bytes: u64,
    sleepers_growth_bytes: u64,
    /// What those that run have allocated, and are about to touch.
    pledged_bytes: u64,
    /// The part of that which other jobs are not told of.
    reserved_bytes: u64,
    /// What they have on the disk. That is not claimed, or two jobs could each hold half of what either needs.
    disk_bytes: u64,
    /// The cores that held processes could use there without a move.
    held: f32,
    /// The cores of those that have fallen asleep before their work, as a pool's workers do while they queue for a task.
    pub unstarted: f32,
    /// A heavy start is getting on there, or a newborn's input is coming. Those that have not begun their work may only be asleep behind it.
    pub has_starts: bool,
    /// The images that are leaving, the same with those that this decision has in mind, and those that are coming.
    pub sent: Link,
    pub sending: Link,
    pub receiving: Link,
}

/// The bytes of the large and of the small images that are on a link. Images that share one all arrive late.
#[derive(Clone, Copy, Default)]
pub(super) struct Link([u64; 2]);

impl Link {
    pub fn has_room_for(self, process: &Process) -> bool {
        self.0[usize::from(process.is_small())] < LINK_BYTES
    }

    pub fn add(&mut self, process: &Process) {
        let bytes = &mut self.0[usize::from(process.is_small())];
        *bytes = bytes.saturating_add(process.image_bytes());
    }
}

impl Usage {
    /// Counts a process that is here, whatever it is doing.
    pub fn count(&mut self, process: &Process, kinds: &Kinds, lengths: Lengths) {
        self.processes += 1;
        let disk_bytes = process.meter.disk_bytes();
        self.bytes = self.bytes.saturating_add(process.bytes_at(&process.place).saturating_sub(disk_bytes));
        self.pledged_bytes = self.pledged_bytes.saturating_add(process.pledged_bytes());
        if process.is_home() {
            let reserved_bytes = process.meter.pledge.reserved_bytes().min(process.pledged_bytes());
            self.reserved_bytes = self.reserved_bytes.saturating_add(reserved_bytes);
            self.arriving_bytes = self.arriving_bytes.saturating_add(process.meter.call.bytes());
            let may_be_woken = process.children > 0 && (process.is_busy() || process.lacks_memory());
            self.look_bytes += if may_be_woken { LOOK_BYTES } else { 0 };
        }
        if process.uses_core() {
            let meter = &process.meter;
            self.rate += meter.rate;
            // Callers come back at random, so cores are all busy only if some of them queue.
            let steady = (meter.load - 0.75 * meter.waiting).max(meter.rate.min(meter.load));
            let is_starting = process.is_starting_away(kinds);
            let [load, demand] =
                [steady.max(meter.demand() / MOST_PER_CORE), meter.demand()].map(|it| it.max(is_starting.into()));
            self.has_starts |= is_starting || (meter.is_loading() && meter.cpu() < STARTED);
            let is_seated = !process.is_home() && meter.speed_despite_calls() >= SEATED;
            self.load += load;
            self.seats += if is_seated { load.max(demand.round()) } else { load };
            self.busy += if meter.is_runnable() && !meter.mostly_waits() { meter.load } else { 0.0 };
            self.padding += load - steady;
            self.demand += meter.recent_demand.max(demand);
            self.pausing += (meter.recent_demand - demand).max(0.0);
            let unstarted = if meter.cpu() < STARTED { (1.0 - demand).max(0.0) } else { 0.0 };
            self.unstarted += unstarted;
            self.work += work_left(process, lengths) * (demand + unstarted).min(1.0);
        } else if process.held_for().is_some() && !process.is_stopped && !process.is_home() {
            self.held += process.threads(kinds);
        } else if process.has_turn() && !process.sleeps_in_turn() {
            // What the job's own turns take is no sign that its grant is worth less.
            self.rate += process.meter.rate;
        }
        if disk_bytes > 0 {
            // One that is bound for home leaves its place to a sibling.
            self.disk_bytes = self.disk_bytes.saturating_add(if process.needs_home { 0 } else { disk_bytes });
        } else if process.is_busy() || (process.role == Role::OnProbation && process.is_running()) {
            self.growth_bytes = self.growth_bytes.saturating_add(process.growth_in_place_bytes(kinds));
        } else if process.role == Role::Worker && process.is_running() {
            self.sleepers_growth_bytes =
                self.sleepers_growth_bytes.saturating_add(process.growth_in_place_bytes(kinds));
        }
    }

    /// Counts a process that is about to run in this place.
    pub fn expect(&mut self, place: &Destination, process: &Process, kinds: &Kinds, lengths: Lengths) {
        let threads = process.threads(kinds);
        (self.rate, self.load, self.demand) = (self.rate + threads, self.load + threads, self.demand + threads);
        self.seats += threads;
        self.work += work_left(process, lengths);
        self.expect_memory(place, process, kinds);
    }

    /// The same, without a core for it.
    pub fn expect_memory(&mut self, place: &Destination, process: &Process, kinds: &Kinds) {
        self.growth_bytes = self.growth_bytes.saturating_add(bytes_needed(process, place, kinds));
        self.pledged_bytes = self.pledged_bytes.saturating_add(process.meter.pledge.bytes());
        if process.place != *place {
            self.processes += 1;
            let bytes = if *place == Destination::Home { process.bytes_to_return() } else { process.bytes_at(place) };
            self.arriving_bytes = self.arriving_bytes.saturating_add(bytes);
            self.receiving.add(process);
        }
    }

    /// Counts processes that only take memory.
    pub fn add_passive(&mut self, processes: u32, bytes: u64) {
        self.processes += processes;
        self.bytes = self.bytes.saturating_add(bytes);
    }

    /// Keeps memory for a process that waits for it, from all that are not essential.
    pub fn keep(&mut self, bytes: u64) {
        self.sleepers_growth_bytes = self.sleepers_growth_bytes.saturating_add(bytes);
    }

    /// A running process is about to leave.
    pub fn release(&mut self, process: &Process) {
        let meter = &process.meter;
        if process.uses_core() {
            (self.rate, self.load) = (self.rate - meter.rate, self.load - meter.load);
            (self.demand, self.seats) = (self.demand - meter.recent_demand, self.seats - meter.load);
        }
    }
}

pub(super) fn work_left(process: &Process, lengths: Lengths) -> f32 {
    lengths.horizon.saturating_sub(process.meter.cpu()).as_secs_f32()
}

/// The memory that a process would add to a place, now and as it grows.
pub(super) fn bytes_needed(process: &Process, place: &Destination, kinds: &Kinds) -> u64 {
    process.likely_growth_bytes(kinds).saturating_add(if process.place == *place { 0 } else { process.bytes_at(place) })
}

impl Site {
    pub fn with_grant(grant: Grant) -> Site {
        Site { grant, ..Site::default() }
    }

    pub fn cores(&self) -> u32 {
        self.grant.cores
    }

    pub fn core_fraction(&self) -> Option<f32> {
        self.grant.core_fraction
    }

    /// What one of its cores computes in a second, if its node has said.
    pub fn core_speed(&self) -> Option<f32> {
        Some(self.grant.speed).filter(|speed| speed.is_normal() && *speed > 0.0)
    }

    /// How many times as fast as the other's its cores are, as far as a host is believed.
    pub fn pace_beside(&self, other: &Site) -> f32 {
        self.core_speed().zip(other.core_speed()).map_or(1.0, |(own, other)| (own / other).clamp(0.25, 4.0))
    }

    pub fn is_much_slower_than(&self, other: &Site) -> bool {
        self.grant.speed > 0.0 && MUCH_FASTER * self.grant.speed <= other.grant.speed
    }

    pub fn has_guests(&self) -> bool {
        self.grant.has_guests
    }

    /// When it last got more cores.
    pub fn grew(&self) -> Duration {
        self.grew
    }

    /// With the time since which it has lasted.
    pub fn pressure(&self) -> Option<(Pressure, Duration)> {
        Some((self.grant.pressure?, self.pressed_since))
    }

    /// Notes how long its cores have been too many or too few. To be called once the usage has been counted.
    pub fn observe(&mut self, now: Duration) {
        self.usage.sending = self.usage.sent;
        let (rate, load) = (self.usage.rate, self.usage.load - self.usage.padding);
        // A fraction of a core comes in bursts, which are too far apart to be judged.
        let is_starved = self.grant.core_fraction.is_none()
            && rate < STARVED.0 * load.min(self.cores() as f32)
            && load - rate >= SPARE;
        let since = self.starved.map_or(now, |(since, _)| since);
        self.starved = is_starved.then_some((since, now >= since + STARVED.1));
        let is_oversubscribed = self.excess() >= OVERLOAD && self.usage.load - self.usage.rate >= SPARE;
        self.oversubscribed_since = is_oversubscribed.then(|| self.oversubscribed_since.unwrap_or(now));
    }

    /// Memory that the job has freed is not its own to use again, since the node may have counted it as free already.
    /// That matters at home, where no runner holds the job to its grant.
    pub fn disown_freed_bytes(&mut self) {
        self.granted_on_bytes = self.granted_on_bytes.min(self.usage.bytes);
    }

    pub fn oversubscribed_since(&self) -> Option<Duration> {
        self.oversubscribed_since
    }

    /// Whether a process should still leave once others with this much load have.
    pub fn is_overloaded_without(&self, load: f32) -> bool {
        self.excess() - load >= OVERLOAD
    }

    fn excess(&self) -> f32 {
        self.usage.load - self.real_cores()
    }

    /// A grant is worth less while the node's own programs, which come first, take more than it has allowed for.
    pub fn real_cores(&self) -> f32 {
        if self.starved.is_some_and(|(_, has_lasted)| has_lasted) { self.usage.rate } else { self.cores() as f32 }
    }

    /// The part of their speed that its processes keep. Cores that others leave unused may make that more than is granted.
    pub fn speed(&self) -> f32 {
        self.speed_with(0.0).max(self.usage.rate / self.usage.load.max(f32::MIN_POSITIVE)).min(1.0)
    }

    /// The same with this many more threads, as far as that is granted.
    pub fn speed_with(&self, threads: f32) -> f32 {
        (self.real_cores() / (self.usage.load + threads).max(f32::MIN_POSITIVE)).min(1.0)
    }

    /// Whether a held process should start there.
    pub fn has_idle_time(&self, threads: f32, packing: Packing) -> bool {
        let extra_cores = if packing == Packing::Ahead { self.cores().div_ceil(4) as f32 } else { 0.0 };
        let kept_cores = if packing == Packing::Loose || self.usage.has_starts { self.usage.unstarted } else { 0.0 };
        let cores = self.real_cores() + extra_cores - kept_cores;
        let seats = if packing == Packing::Loose { cores } else { cores.max(self.even_seats) };
        (cores - self.usage.load).min(seats - self.usage.seats) >= SPARE * threads
    }

    pub fn may_take_newborn(&self) -> bool {
        self.has_idle_time(1.0, Packing::Ahead)
    }

    /// Whether it has whole cores for a process, even if the others there should stop waiting for home.
    pub fn has_idle_cores(&self, threads: f32) -> bool {
        self.real_cores() - self.usage.demand >= threads - SPARE
    }

    /// The whole cores that the job has there, and that nothing of its own is measured or on its way to use.
    pub fn idle_cores(&self) -> u32 {
        (self.real_cores() - self.usage.load + SPARE) as u32
    }

    /// The memory that is granted, and neither used nor about to be. What processes are only expected to add is part of it.
    pub fn unused_bytes(&self) -> u64 {
        let Usage { bytes, arriving_bytes, pledged_bytes, disk_bytes, .. } = self.usage;
        let is_open = self.grant.bytes > 0 && self.grant.pressure.is_none();
        let limit = if is_open { self.grant.bytes.saturating_add(self.granted_on_bytes) } else { 0 };
        [bytes, arriving_bytes, pledged_bytes, disk_bytes].into_iter().fold(limit, u64::saturating_sub)
    }

    /// The cores that its processes there can use. Callers wait for home part of the time, and others can have that time.
    pub fn cores_needed(&self) -> u32 {
        let Usage { load, demand, held, unstarted, seats, .. } = self.usage;
        let seated = (seats + unstarted).min(self.cores() as f32);
        (demand.min((1.1 * load).max(1.0)).max(load + unstarted).max(seated) + held - (1.0 - OVERLOAD)).ceil() as u32
    }

    /// The memory left for further processes. `is_essential` takes the node's last, and what sleepers might need.
    pub fn spare_bytes(&self, is_essential: bool) -> u64 {
        let Usage { bytes, growth_bytes, sleepers_growth_bytes, disk_bytes, .. } = self.usage;
        let (granted, kept) = if is_essential {
            (self.grant.most_bytes, self.look_bytes())
        } else {
            (self.grant.bytes, sleepers_growth_bytes.saturating_add(disk_bytes))
        };
        let limit = if granted == 0 { 0 } else { granted.saturating_add(self.granted_on_bytes) };
        [bytes, growth_bytes, kept].into_iter().fold(limit, u64::saturating_sub)
    }

    /// About how much of that takes `is_essential`: what lies between four fifths and fifteen sixteenths of the node.
    pub fn essential_only_bytes(&self) -> u64 {
        self.grant.most_bytes / 7
    }

    /// By how much the busy processes there will outgrow a grant that the node would not raise.
    pub fn missing_bytes(&self) -> u64 {
        let limit = self.grant.most_bytes.saturating_add(self.granted_on_bytes);
        if self.is_short { self.usage.bytes.saturating_add(self.usage.growth_bytes).saturating_sub(limit) } else { 0 }
    }

    /// What is left of the node's last memory by the job's own count, which does not wait for the node's next answer.
    pub fn room_bytes(&self) -> u64 {
        let limit =
            if self.grant.most_bytes == 0 { 0 } else { self.grant.most_bytes.saturating_add(self.granted_on_bytes) };
        [self.usage.bytes, self.usage.arriving_bytes, self.look_bytes()].into_iter().fold(limit, u64::saturating_sub)
    }

    /// Thousands of parents must not keep all of the job's memory from it.
    fn look_bytes(&self) -> u64 {
        let most_bytes = self.grant.most_bytes.saturating_add(self.granted_on_bytes) / 4;
        if self.is_look_waived { 0 } else { self.usage.look_bytes.min(most_bytes) }
    }

    /// Parents that wait for each other may need the very memory that is kept for them. So a job that cannot go on without
    /// it gets it, until none of them is busy or held.
    pub fn waive_look_bytes(&mut self, now: Duration, is_any_working: bool) {
        self.stuck_since = (self.usage.look_bytes > 0 && !is_any_working).then(|| self.stuck_since.unwrap_or(now));
        let is_needed = self.stuck_since.is_some_and(|since| now >= since + LOOK_KEPT);
        self.is_look_waived = (self.is_look_waived || is_needed) && self.usage.look_bytes > 0;
    }

    /// The same, unless the node has refused a claim, which says nothing of its memory.
    pub fn known_room_bytes(&self) -> Option<u64> {
        (self.grant.most_bytes > 0 || self.grant.pressure.is_some()).then(|| self.room_bytes())
    }

    /// Whether a process that is not running there yet could use what it has allocated.
    pub fn has_room_for_pledge(&self, place: &Destination, process: &Process) -> bool {
        let brought_bytes = if process.place == *place { 0 } else { process.bytes_at(place) };
        self.known_room_bytes().is_none_or(|bytes| {
            self.grants_pledge(process, bytes.saturating_sub(brought_bytes), self.usage.pledged_bytes)
        })
    }

    /// Whether a process may use what it has allocated at home, after `earlier_bytes` of `room_bytes` have been granted.
    pub fn grants_pledge(&self, process: &Process, room_bytes: u64, earlier_bytes: u64) -> bool {
        let (pledge, own_bytes) =
            (&process.meter.pledge, if process.is_home() { process.meter.own_bytes() } else { 0 });
        pledge.may_run_in(room_bytes, earlier_bytes, self.others_pledged_bytes())
            && !pledge.waits_for_siblings(room_bytes, self.usage.bytes.saturating_sub(own_bytes))
    }

    /// Whether all that has been allocated there fits, by this job and by others.
    pub fn do_pledges_fit(&self) -> bool {
        let pledged_bytes = self.usage.pledged_bytes.saturating_add(self.others_pledged_bytes());
        self.known_room_bytes().is_none_or(|bytes| pledged_bytes <= bytes)
    }

    /// Whether the job's running processes are about to touch more than is left, so that only samples can stop them.
    pub fn is_overdrawn(&self) -> bool {
        self.known_room_bytes().is_some_and(|bytes| self.usage.pledged_bytes > bytes)
    }

    pub fn others_pledged_bytes(&self) -> u64 {
        self.grant.others_pledged_bytes
    }

    pub fn total_bytes(&self) -> Option<u64> {
        Some(self.grant.total_bytes).filter(|bytes| *bytes > 0)
    }

    pub fn guests_bytes(&self) -> u64 {
        self.grant.guests_bytes
    }

    pub fn other_jobs_bytes(&self) -> u64 {
        self.grant.other_jobs_bytes
    }

    /// Whether the node has answered a claim that was made at this time or later. If there is none, one is made soon.
    pub fn hears_since(&mut self, time: Duration) -> bool {
        self.is_prompted |= self.claimed < time;
        self.granted_for >= time
    }

    /// What a process that comes for a call can have, beside what those there are about to touch.
    pub fn room_for_return(&self) -> u64 {
        self.room_bytes().saturating_sub(self.usage.pledged_bytes)
    }

    /// Whether these bytes do not fit, but would without guests and the processes of all jobs that are there or on their way.
    pub fn can_make_room_for(&self, bytes: u64) -> bool {
        let Grant { most_bytes, guests_bytes, other_jobs_bytes, .. } = self.grant;
        let most_bytes =
            [self.granted_on_bytes, guests_bytes, other_jobs_bytes].into_iter().fold(most_bytes, u64::saturating_add);
        bytes > self.room_for_return() && bytes <= most_bytes
    }

    /// Whether the node has just answered. Its other programs can take all its memory between two renewals.
    pub fn is_fresh(&self, now: Duration) -> bool {
        now < self.answered + 2 * TICK
    }

    pub fn is_out_of_memory(&self) -> bool {
        self.known_room_bytes() == Some(0)
    }

    /// Whether the memory that is kept for parents is gone too, so that the kernel is about to kill something.
    pub fn is_exhausted(&self) -> bool {
        self.is_out_of_memory() && self.usage.bytes >= self.grant.last_bytes.saturating_add(self.granted_on_bytes)
    }

    /// The cores that it has, with those that it has asked for and may get in a moment.
    pub fn cores_expected(&self, now: Duration) -> u32 {
        let is_likely = self.open_on_bytes.is_some() && now < self.claimed + RENEWAL / 2;
        if is_likely { self.claim.cores.max(self.cores()) } else { self.cores() }
    }

    /// Those of them that are not yet granted, and would be for further processes.
    pub fn cores_coming(&self, now: Duration) -> u32 {
        self.cores_expected(now).saturating_sub(self.cores().max(self.cores_needed()))
    }

    /// One claim is open at a time, so that answers cannot overtake each other. The daemon answers within seconds or never.
    pub fn may_claim(&self, now: Duration) -> bool {
        self.open_on_bytes.is_none() || now >= self.claimed + 5 * RENEWAL
    }

    /// Whether more cores may be asked for. A node that has just given less than was asked would only do so again.
    pub fn may_ask_for_more(&self, now: Duration) -> bool {
        self.may_claim(now) && (self.cores() >= self.claim.cores || now >= self.claimed + TICK)
    }

    /// Whether the node's last answer had all the cores that were asked for.
    pub fn has_all_it_asked_for(&self) -> bool {
        self.cores() >= self.claim.cores && self.grant.bytes >= self.claim.bytes.max(1)
    }

    /// The cores to ask for, if `wanted` could be used now.
    pub fn cores_to_keep(&mut self, now: Duration, wanted: u32) -> u32 {
        self.idle_since = (wanted < self.cores()).then(|| self.idle_since.unwrap_or(now));
        if self.idle_since.is_some_and(|since| now < since + IDLE_CORE_KEPT) { self.cores() } else { wanted }
    }

    /// `further_bytes` are for processes that are yet to be sent there.
    pub fn claim_for(&self, cores: u32, fair_cores: f32, further_bytes: u64) -> Claim {
        let Usage { growth_bytes, sleepers_growth_bytes, processes, .. } = self.usage;
        // A claim that is not empty keeps the job informed of its guests' host.
        let bytes = [growth_bytes, sleepers_growth_bytes, further_bytes].into_iter().fold(0, u64::saturating_add);
        Claim {
            cores,
            busy_cores: cores.min(self.usage.busy.round() as u32),
            fair_cores: fair_cores.min(4.0 * cores as f32),
            bytes: bytes.max(if processes > 0 { SLACK_BYTES } else { 0 }),
            ..Claim::default()
        }
    }

    /// Adds to a claim what only home needs to know.
    pub fn for_home(&self, claim: Claim) -> Claim {
        let bytes = self.usage.pledged_bytes.saturating_sub(self.usage.reserved_bytes);
        let pledged_bytes = if bytes >= self.room_bytes() / NOTABLE_PLEDGE_DIVISOR { bytes } else { 0 };
        let Usage { bytes: used_bytes, arriving_bytes, .. } = self.usage;
        let arriving_bytes = if arriving_bytes > SMALL_RETURN_BYTES { arriving_bytes } else { 0 };
        Claim { pledged_bytes, used_bytes, arriving_bytes, needs_guests_memory: self.needs_guests_memory, ..claim }
    }

    /// Whether the node should hear this claim now. `period` is how often it should in any case.
    pub fn is_news(&self, now: Duration, claim: Claim, period: Duration) -> bool {
        let has_shifted = (claim.cores < self.claim.cores || (claim.fair_cores - self.claim.fair_cores).abs() > 0.3)
            && now >= self.claimed + TICK;
        let gives_up = claim.cores < self.cores() || has_shifted;
        let lacks_memory = claim.bytes > self.grant.bytes && claim.bytes / 4 * 3 > self.claim.bytes;
        let (pledged, told) = (claim.pledged_bytes, self.claim.pledged_bytes);
        let concerns_others = pledged.min(told) < pledged.max(told) / 2
            || claim.arriving_bytes.abs_diff(self.claim.arriving_bytes) > SMALL_RETURN_BYTES
            || claim.needs_guests_memory != self.claim.needs_guests_memory;
        self.is_prompted
            || gives_up
            || concerns_others
            || claim.cores > self.claim.cores
            || lacks_memory
            || now >= self.claimed + period
    }

    pub fn claim(&mut self, now: Duration, claim: Claim) {
        (self.claim, self.claimed) = (claim, now);
        (self.open_on_bytes, self.is_prompted) = (Some(self.usage.bytes), false);
        self.grant.cores = self.grant.cores.min(claim.cores);
    }

    /// Without a grant, the processes there run on, but no others are sent.
    pub fn answered(&mut self, now: Duration, grant: Option<Grant>) {
        let grant = grant
            .filter(|grant| now >= self.avoided_until || grant.pressure.is_some())
            .unwrap_or(Grant { cores: self.cores().min(self.cores_needed()), ..Grant::default() });
        if self.grant.pressure.is_none() {
            self.pressed_since = now;
        }
        if grant.cores > self.cores() {
            self.grew = now;
        }
        self.granted_on_bytes = self.open_on_bytes.take().unwrap_or(self.usage.bytes);
        self.is_short = grant.most_bytes > 0 && grant.bytes < self.claim.bytes;
        (self.grant, self.answered, self.granted_for) = (grant, now, self.claimed);
    }

    /// Nothing is sent there for a while, and so its cores go back.
    pub fn avoid(&mut self, now: Duration) {
        (self.grant.bytes, self.grant.most_bytes, self.avoided_until) = (0, 0, now + RENEWAL);
    }

    /// The answer to its claim has changed.
    pub fn prompt(&mut self) {
        self.is_prompted = true;
    }

    /// The daemon that had its claim has gone.
    pub fn forget_claim(&mut self) {
        (self.open_on_bytes, self.is_prompted) = (None, true);
    }

    pub fn is_unused(&self) -> bool {
        self.usage.processes == 0 && self.claim == Claim::default() && self.open_on_bytes.is_none()
    }
}
