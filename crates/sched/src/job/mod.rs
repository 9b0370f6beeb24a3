//! A keeper's part in placement: within its grants, a job is its own scheduler.
//!
//! This file takes in what happens. For each decision, `table` tells workers from helpers, `holds` stops what must wait,
//! `queue` lists what wants a core, `refill` hands out the cores that the job has, and `claims` asks for the rest.
//! All of those guess what programs will do, and `overdue` steps in when they have guessed wrong. `tail` speeds up the last processes.
//! `turns` lets those that are left run now and then. That is a *review*. A large job has few, and `top_up` decides between them.

mod backlog;
mod claims;
mod core_limit;
mod futile;
mod hindrances;
mod holds;
mod kinds;
mod meter;
mod move_speed;
mod overdue;
mod pledge;
mod pools;
mod process;
mod queue;
mod refill;
mod replays;
mod room;
mod sample;
mod saturation;
mod site;
mod spell;
mod stall;
mod start;
mod table;
mod tail;
mod tally;
mod time_slicing;
mod top_up;
mod turn;
mod turns;
mod why;
mod work;

use std::collections::BTreeMap;
use std::time::Duration;

use claims::{Claims, Lack, Sites};
use core_limit::CoreLimit;
pub use hindrances::Hindrance;
use overdue::{Overdue, Review};
use pledge::CallAtHome;
use process::{Process, Role, State};
use queue::Waiting;
use refill::Refill;
use roam_protocol::local::Destination;
use roam_protocol::placement::{Claim, Grant, Need, Outlook};
use roam_protocol::{NodeId, Pid};
pub use sample::Sample;
use saturation::Saturation;
use site::{Site, bytes_needed};
use spell::Spell;
use stall::Stall;
use table::{HomeRoom, Table};
use tail::Tail;
use tally::Tally;
use top_up::Line;
use turns::Turns;
pub use why::Reason;

use crate::{FILL_BYTES_PER_CORE_SECOND, RENEWAL, TICK};

/// How often processes at home are sampled while something is about to happen to one.
const FAST_TICK: Duration = Duration::from_millis(12);
/// The same while processes compute on a home that is nearly full.
const FASTEST_TICK: Duration = Duration::from_millis(3);
/// The same while one uses an allocation that does not fit. A fast core has been seen to fill 22 MB of huge pages in this time.
const OVERDRAWN_TICK: Duration = Duration::from_millis(1);
/// Samples come this many times as often while the job could fill home without an allocation, which allows for such a core.
const HASTE_FOR_RESERVATIONS: f32 = 4.0;
/// How long a process stays where it is after a move, and after a user's move.
const STAY: Duration = Duration::from_secs(2);
const CHOSEN_STAY: Duration = Duration::from_secs(20);
/// The memory that home never grants has room for a process of this size that has to come back.
const SMALL_RETURN_BYTES: u64 = 16 << 20;
/// A return waits this long for home's daemon, which may be dead, to confirm its room.
const TIME_TO_CONFIRM: Duration = Duration::from_secs(1);
/// An allocation of this size ends a heavy start. Libraries make smaller ones as they load.
const WORK_ALLOCATION_BYTES: u64 = 16 << 20;
/// No core is kept for a move for longer than this, and none is put off for longer because it would be slow. Otherwise a
/// move that is stuck could keep work from an idle node for more than the promised 30 s.
const LONGEST_MOVE: Duration = Duration::from_secs(10);
/// With so much room at home, short commands need no samples.
const ROOM_FOR_COMMANDS_BYTES: u64 = 2 << 30;
/// Shorter holds are not worth an event.
const ANNOUNCE_AFTER: Duration = Duration::from_millis(200);
/// How long a parent runs, whatever else should stop it, so that it can hear of a lost child.
const TIME_TO_LOOK: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    Automatic,
    /// No process moves once it has begun its work, and no job takes another's cores. It shows what those are worth.
    AtBirth,
    /// Processes move by themselves only to leave a host that is draining or out of memory.
    Manual,
    /// The job's options say where its processes go. It only claims the cores that they use there.
    Directed,
}

impl Mode {
    fn spreads(self) -> bool {
        matches!(self, Mode::Automatic | Mode::AtBirth)
    }
}

/// What the keeper must do.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// Stop a running process, unseen, where it is.
    Hold(Pid),
    /// A process has been held for long enough to tell its user.
    Announce(Pid, Reason),
    Release(Pid),
    /// Move a process and let it run there. If that fails, a held one is still held.
    Move(Pid, Destination, Reason),
    /// Pass this to a node, and its answer to [`Scheduler::answered`].
    Claim(Destination, Claim),
    /// Pass this to the daemon.
    Tell(Need),
    /// Tell the job's user that it needs more memory than there is.
    CannotFit,
}

/// How a process came to be in a new place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Arrival {
    Ordered,
    /// Its user put it there.
    Chosen,
    /// It had to come home.
    Recalled,
}

pub struct Scheduler {
    mode: Mode,
    home_slots: u32,
    started: Duration,
    table: Table,
    sites: Sites,
    outlook: Outlook,
    stall: Stall,
    overdue: Overdue,
    tail: Tail,
    saturation: Saturation,
    tally: Tally,
    line: Option<Line>,
    reviewed: Duration,
    /// The hosts to which the job's last move failed, and when.
    failed_hosts: BTreeMap<NodeId, Duration>,
    turns: Turns,
    home_cpu: Duration,
    tick_period: Duration,
    told: Option<(Need, Duration)>,
    /// Since when it has had processes that would take a core on a host.
    asking_since: Option<Duration>,
    has_warned: bool,
    most_cores: Option<u32>,
    /// As of the last decision.
    core_limit: Option<CoreLimit>,
}

impl Scheduler {
    /// `home_bytes` is the memory that home would grant now.
    pub fn new(now: Duration, root: Pid, mode: Mode, home_slots: u32, home_bytes: u64) -> Scheduler {
        let room = HomeRoom { slots: home_slots, load: 0.0, bytes: home_bytes };
        let home = Site::with_grant(Grant { bytes: home_bytes, most_bytes: home_bytes, ..Grant::default() });
        Scheduler {
            mode,
            home_slots,
            started: now,
            table: Table::new(now, root, mode.spreads().then_some(room)),
            sites: Sites::from_iter([(Destination::Home, home)]),
            outlook: Outlook::default(),
            stall: Stall::default(),
            overdue: Overdue::default(),
            tail: Tail::default(),
            saturation: Saturation::default(),
            tally: Tally::default(),
            line: None,
            reviewed: now,
            failed_hosts: BTreeMap::new(),
            turns: Turns::default(),
            home_cpu: Duration::ZERO,
            tick_period: TICK,
            told: None,
            asking_since: None,
            has_warned: false,
            most_cores: None,
            core_limit: None,
        }
    }

    /// With what its user has said: the size that a worker grows to, and the most cores that the job may take.
    pub fn as_stated(mut self, worker_bytes: Option<u64>, most_cores: Option<u32>) -> Scheduler {
        self.table.kinds.stated_bytes = worker_bytes.unwrap_or(0);
        self.most_cores = most_cores;
        if self.holds_only_for_limit() {
            self.table.begin_to_hold(self.room_under_limit());
        }
        self
    }

    fn holds_only_for_limit(&self) -> bool {
        self.mode == Mode::Manual && self.most_cores.is_some()
    }

    fn room_under_limit(&self) -> HomeRoom {
        HomeRoom { slots: self.home_slots, load: self.sites[&Destination::Home].usage.load, bytes: u64::MAX }
    }

    /// A process has forked. The child may be held from the start.
    pub fn born(&mut self, now: Duration, pid: Pid, parent: Option<Pid>, place: Destination) {
        self.table.born(now, pid, parent, place);
        self.line_up(pid);
    }

    /// A process that had used `cpu` has exec'd, which it does at home, and may be held.
    pub fn exec(&mut self, now: Duration, pid: Pid, parent: Option<Pid>, program: &str, cpu: Duration) {
        self.mark(pid);
        self.table.exec(now, pid, parent, program, cpu);
        self.line_up(pid);
    }

    /// A process that has just exec'd shares several pipes with its parent, as the workers of a pool do.
    pub fn joins_pool(&mut self, now: Duration, pid: Pid) {
        let parent = self.table.get(pid).and_then(|process| self.table.get(process.parent?));
        let most = turns::most_side_by_side(self.slots_for_turns());
        if self.mode.spreads() && parent.is_some_and(|parent| parent.children <= most) {
            pools::join(now, &mut self.table, pid);
        }
    }

    fn slots_for_turns(&self) -> Option<u32> {
        self.most_cores.is_none().then_some(self.home_slots)
    }

    pub fn ended(&mut self, now: Duration, pid: Pid, cpu: Duration) {
        self.mark(pid);
        pools::note_end(&mut self.table, pid);
        let known_lengths = self.table.lengths().count;
        if let Some(process) = self.table.ended(now, pid, cpu).filter(|process| process.role == Role::Worker) {
            if let Some(site) = self.sites.get(&process.place).filter(|_| self.table.lengths().count > known_lengths) {
                self.tail.worker_ended(&process.place, site, cpu);
            }
            self.home_cpu +=
                if process.is_home() { cpu.saturating_sub(process.meter.cpu()).min(TICK) } else { Duration::ZERO };
            self.stall.end(now);
        }
    }

    pub fn sampled(&mut self, pid: Pid, sample: Sample) {
        let before = self.table.get(pid).filter(|process| process.is_home()).map(|process| process.meter.cpu());
        let site = self.table.get(pid).and_then(|process| self.sites.get(&process.place));
        self.table.sampled(pid, sample, site.and_then(Site::core_fraction));
        let is_work = |process: &&Process| process.role == Role::Worker || process.has_turn();
        if let Some((process, before)) = self.table.get(pid).filter(is_work).zip(before) {
            self.home_cpu += process.meter.cpu().saturating_sub(before);
        }
    }

    /// The same for a sample that was begun at home at that time. The process may have moved, exec'd or been sampled since.
    pub fn sampled_at_home(&mut self, begun: Duration, pid: Pid, sample: Sample) {
        let is_news =
            |process: &Process| process.is_home() && process.since <= begun && process.meter.is_before(&sample);
        if self.table.get(pid).is_some_and(is_news) {
            self.sampled(pid, sample);
        }
    }

    /// For how long the keeper has been busy so far. One thread without a rest counts in full, whatever the others do.
    pub fn sampled_keeper(&mut self, now: Duration, busy: Duration) {
        self.saturation.observe_keeper(now, busy);
    }

    /// A process at home, which has just been sampled, is about to allocate `bytes`. It is held at once, without an order,
    /// if that ends a heavy start, begins work for which it has no core, or home has no room.
    pub fn allocates(&mut self, now: Duration, pid: Pid, bytes: u64) {
        let Some((process, kinds)) = self.table.get_mut(pid).filter(|_| self.mode.spreads()) else { return };
        process.meter.allocates(now, bytes);
        if process.has_heavy_start(kinds) && bytes >= WORK_ALLOCATION_BYTES {
            process.start.allocates(kinds[process.kind].start);
        } else if process.has_slept_before_work(kinds) && bytes >= WORK_ALLOCATION_BYTES && now >= process.awake_until {
            self.table.sleeper_begins_work(pid);
        }
        self.table.get_mut(pid).into_iter().for_each(|(process, _)| _ = process.hold_if_started(now));
        self.grant_allocation(now, pid);
    }

    /// The same for a call that would fill `bytes`, and that no hold can interrupt. If the process is held, it asks again later.
    pub fn fills(&mut self, now: Duration, pid: Pid, bytes: u64) {
        let Some((process, _)) = self.table.get_mut(pid).filter(|_| self.mode.spreads()) else { return };
        // Room is kept already for one that has come home for this call.
        process.meter.pledge.ask_to_fill(now, bytes.saturating_sub(process.meter.call.bytes()));
        self.grant_allocation(now, pid);
        if let Some((process, _)) = self.table.get_mut(pid).filter(|(process, _)| process.may_run()) {
            process.meter.pledge.begin_to_fill();
        }
    }

    fn grant_allocation(&mut self, now: Duration, pid: Pid) {
        self.count_home(now, pid);
        holds::grant_allocation(now, &mut self.table, &self.sites[&Destination::Home], pid);
        turns::grant_allocation(&mut self.table, &self.sites[&Destination::Home], pid);
    }

    /// Whether home has room for all that has been allocated there and is about to be touched.
    pub fn do_allocations_fit(&self) -> bool {
        !self.mode.spreads() || self.sites[&Destination::Home].do_pledges_fit()
    }

    /// A process is running in a new place.
    pub fn moved(&mut self, now: Duration, pid: Pid, place: Destination, arrival: Arrival) {
        self.mark(pid);
        let speed = self.table.move_speed;
        let Some((process, kinds)) = self.table.get_mut(pid) else { return };
        let was_ordered = matches!(&process.state, State::Moving { to, .. } if *to == place);
        let took = if let State::Moving { since, .. } = process.state { now - since } else { Duration::ZERO };
        let timed_bytes = (was_ordered && !process.is_small()).then(|| process.image_bytes());
        if !process.is_home() {
            process.tried_speed = Some((process.meter.speed_despite_calls(), now + CHOSEN_STAY));
        }
        if let Destination::Node(host) = &place {
            self.failed_hosts.remove(host);
        }
        process.state = State::Running;
        process.run(kinds);
        process.is_on_trial &= was_ordered;
        (process.starved, process.has_failed_on_host) = (Spell::default(), false);
        (process.place, process.needs_home) = (place, false);
        process.start.moved(process.is_home());
        (process.comes_by, process.joined_pool) = (None, None);
        process.meter.pledge.forget_call();
        match process.is_home() {
            true => process.meter.call.begin(),
            false => process.meter.call = CallAtHome::default(),
        }
        match arrival {
            Arrival::Recalled => process.recalled(now, speed.time_for(process)),
            Arrival::Ordered => process.stays_until = now + STAY,
            Arrival::Chosen => process.stays_until = now + CHOSEN_STAY,
        }
        if !was_ordered && !process.is_home() {
            // Its job claims a core for it only once it has used one.
            process.meter.restart(0.0);
        }
        process.since = now;
        timed_bytes.into_iter().for_each(|bytes| self.table.move_speed.record(bytes, took));
        self.mark(pid);
    }

    /// The shared memory that a process which has just moved still has at home.
    pub fn leaves_at_home(&mut self, pid: Pid, bytes: u64) {
        self.table.get_mut(pid).into_iter().for_each(|(process, _)| process.bytes_left_at_home = bytes);
    }

    /// A process has a call to make that works only at home, and may add `fills_bytes` to it. Returns whether it may come at once.
    /// If guests or the job's other processes are in the way, it is ordered home when they no longer are.
    pub fn needs_home(&mut self, now: Duration, pid: Pid, fills_bytes: u64) -> bool {
        let running = self.table.get(pid).filter(|process| process.is_running());
        let bytes = running.map_or(0, |process| process.meter.resident_bytes().saturating_add(fills_bytes));
        bytes <= SMALL_RETURN_BYTES || self.begin_return(now, pid, bytes, fills_bytes)
    }

    /// Whether such a process would fit, be it only once room has been made. If not, it would be killed there.
    pub fn could_fit_home(&mut self, now: Duration, pid: Pid, fills_bytes: u64) -> bool {
        self.count_home(now, pid);
        let bytes = self.table.get(pid).map_or(0, |process| process.meter.resident_bytes().saturating_add(fills_bytes));
        let home = &self.sites[&Destination::Home];
        bytes <= home.room_for_return().max(SMALL_RETURN_BYTES) || home.can_make_room_for(bytes)
    }

    /// Whether a process that has to come home, or has been ordered to, may set out. The job's other returns and those of
    /// other jobs count on the same room, so this is unknown until the daemon has heard of it.
    pub fn may_return(&mut self, now: Duration, pid: Pid) -> Option<bool> {
        let is_large = |process: &Process| !process.is_home() && process.bytes_to_return() > SMALL_RETURN_BYTES;
        let Some((process, _)) = self.table.get_mut(pid).filter(|(process, _)| is_large(process)) else {
            return Some(true);
        };
        let (bytes, fills_bytes) = (process.bytes_to_return(), process.meter.call.bytes());
        let State::Moving { to: Destination::Home, since, .. } = process.state else {
            process.stay(now);
            return (!self.begin_return(now, pid, bytes, fills_bytes)).then_some(false);
        };
        let comes_regardless = process.comes_regardless;
        if !site_mut(&mut self.sites, &Destination::Home).hears_since(since) && now < since + TIME_TO_CONFIRM {
            return None;
        }
        self.count_home(now, pid);
        let has_room = comes_regardless || !self.sites[&Destination::Home].is_out_of_memory();
        self.table.get_mut(pid).into_iter().filter(|_| !has_room).for_each(|(process, _)| process.stay(now));
        Some(has_room)
    }

    /// The same for one that its user has told to come home. No room is made for it.
    pub fn may_return_as_told(&mut self, now: Duration, pid: Pid) -> Option<bool> {
        if let Some((process, _)) = self.table.get_mut(pid)
            && !process.is_home()
            && process.bytes_to_return() > SMALL_RETURN_BYTES
            && !matches!(process.state, State::Moving { to: Destination::Home, .. })
        {
            process.stay(now);
            process.state = State::Moving { to: Destination::Home, since: now, held_for: process.held_for() };
            self.mark(pid);
        }
        self.may_return(now, pid)
    }

    /// The same for one that can do without its return, for which no room is made. If it then sets out, it asks again.
    pub fn may_return_at_will(&mut self, now: Duration, pid: Pid) -> Option<bool> {
        let room_bytes = self.sites[&Destination::Home].room_for_return().max(SMALL_RETURN_BYTES);
        let is_asking = |process: &Process| matches!(process.state, State::Moving { to: Destination::Home, .. });
        // To ask would call off a move to another host, or a wait for room that another thread has begun.
        let is_refused =
            |process: &Process| process.needs_home || (!is_asking(process) && process.bytes_to_return() > room_bytes);
        if self.table.get(pid).is_some_and(|process| !process.is_home() && is_refused(process)) {
            return Some(false);
        }
        let verdict = self.may_return(now, pid);
        if let Some((process, _)) = self.table.get_mut(pid).filter(|_| verdict.is_some()) {
            (process.needs_home, process.comes_by) = (false, None);
            if is_asking(process) {
                process.stay(now);
            }
        }
        verdict
    }

    /// `fills_bytes` are part of `bytes`.
    fn begin_return(&mut self, now: Duration, pid: Pid, bytes: u64, fills_bytes: u64) -> bool {
        self.count_home(now, pid);
        let home = &self.sites[&Destination::Home];
        // A buffer that could never fit is most likely far larger than what is read into it.
        let may_fill = bytes <= home.room_for_return() || home.can_make_room_for(bytes);
        let (bytes, fills_bytes) = if may_fill { (bytes, fills_bytes) } else { (bytes - fills_bytes, 0) };
        let fits = bytes <= home.room_for_return().max(SMALL_RETURN_BYTES);
        // Other jobs have more than they know of, such as their families' snapshots.
        let (can_make_room, patience) = (home.can_make_room_for(bytes), room::time_for_other_jobs(home));
        let must_wait = !fits && (can_make_room || !patience.is_zero());
        let Some((process, _)) = self.table.get_mut(pid) else { return true };
        process.comes_by = (must_wait && !can_make_room).then(|| process.comes_by.unwrap_or(now + patience));
        process.meter.call = CallAtHome::filling(fills_bytes);
        match must_wait {
            true => process.needs_home = true,
            false => process.state = State::Moving { to: Destination::Home, since: now, held_for: process.held_for() },
        }
        process.comes_regardless = !must_wait && !fits;
        self.mark(pid);
        !must_wait
    }

    /// Something keeps a process at home that was to leave. That may pass, so it is tried again from time to time.
    pub fn must_stay(&mut self, pid: Pid) {
        self.table.get_mut(pid).into_iter().for_each(|(process, _)| process.pin());
    }

    /// A host that granted cores cannot be linked to. That is held against the host, and not against the process that was to go.
    pub fn unreachable(&mut self, now: Duration, pid: Pid, place: Destination) {
        self.table.get_mut(pid).into_iter().for_each(|(process, _)| process.forget_failures());
        self.sites.entry(place).and_modify(|site| site.avoid(now));
    }

    /// A move is failing after the process was found fit to go. The host may be to blame, so others are asked first from now on.
    pub fn failed_on(&mut self, now: Duration, pid: Pid, host: NodeId) {
        self.table.get_mut(pid).into_iter().for_each(|(process, _)| process.has_failed_on_host = true);
        self.failed_hosts.insert(host, now);
    }

    /// A move that was ordered did not happen.
    pub fn move_failed(&mut self, now: Duration, pid: Pid) {
        self.mark(pid);
        if let Some((process, _)) = self.table.get_mut(pid)
            && process.is_moving()
        {
            process.stay(now);
            process.is_on_trial = false;
            process.back_off(now);
        }
    }

    /// A held process runs again without an order, since it has a signal to deal with. It may be held anew.
    /// If it was ordered to move it still is, but it does not wait for that: its host may have just died.
    pub fn woken(&mut self, pid: Pid) {
        self.mark(pid);
        let Some((process, kinds)) = self.table.get_mut(pid) else { return };
        match process.state.clone() {
            State::Held { .. } => process.run(kinds),
            State::Moving { to, since, held_for: Some(_) } => {
                process.run(kinds);
                process.state = State::Moving { to, since, held_for: None };
            }
            State::Running | State::Moving { .. } => {}
        }
    }

    /// A child of this process was lost with its host, and it has been promised to see that in time.
    pub fn lost_child(&mut self, now: Duration, pid: Pid) {
        self.woken(pid);
        if let Some((process, _)) = self.table.get_mut(pid) {
            (process.awake_until, process.woken_at_bytes) = (now + TIME_TO_LOOK, process.meter.own_bytes());
        }
    }

    /// Whether a signal has stopped the process.
    pub fn set_stopped(&mut self, pid: Pid, is_stopped: bool) {
        self.table.get_mut(pid).into_iter().for_each(|(process, _)| process.is_stopped = is_stopped);
    }

    /// Whether an order to move still stands. It does not once the process has exec'd, or moved for another reason.
    pub fn is_to_move(&self, pid: Pid) -> bool {
        self.table.get(pid).is_some_and(|process| matches!(process.state, State::Moving { .. }))
    }

    /// One that is ordered to move is held until it has.
    pub fn is_held(&self, pid: Pid) -> bool {
        let is_held =
            |process: &Process| matches!(process.state, State::Held { .. } | State::Moving { held_for: Some(_), .. });
        self.table.get(pid).is_some_and(|process| is_held(process) && !process.has_turn())
    }

    /// Whether it is held because home's last memory is gone.
    pub fn is_held_on_full_home(&self, pid: Pid) -> bool {
        self.sites[&Destination::Home].is_out_of_memory() && self.lacks_memory_at_home(pid)
    }

    /// Whether it is held there for want of memory, be that only since it is expected to grow.
    pub fn lacks_memory_at_home(&self, pid: Pid) -> bool {
        self.table.get(pid).is_some_and(|process| process.is_home() && process.lacks_memory())
    }

    /// Whether it runs only for now, and will be held again.
    pub fn has_turn(&self, pid: Pid) -> bool {
        self.table.get(pid).is_some_and(Process::has_turn)
    }

    /// The same if that will be in a moment, since it has not fallen asleep.
    pub fn has_short_turn(&self, pid: Pid) -> bool {
        self.table.get(pid).is_some_and(|process| process.has_turn() && !process.turn.has_slept())
    }

    /// Whether it has been held since its birth, its exec or its waking.
    pub fn is_held_as_newborn(&self, pid: Pid) -> bool {
        matches!(
            self.table.get(pid).map(|process| &process.state),
            Some(State::Held { reason: Reason::Newborn, .. } | State::Moving { held_for: Some(Reason::Newborn), .. })
        )
    }

    pub fn is_held_for_core_limit(&self, pid: Pid) -> bool {
        self.table.get(pid).is_some_and(|process| process.held_for() == Some(Reason::CoreLimit))
    }

    /// The part of its full speed that a process can expect if it stays where it is.
    pub fn speed_in_place(&self, pid: Pid) -> f32 {
        let place = self.table.get(pid).and_then(|process| Some((process, self.sites.get(&process.place)?)));
        match place {
            Some((process, _)) if process.meter.is_paused() || self.is_held(pid) => 0.0,
            Some((process, site)) if !process.is_home() && site.pressure().is_some() => 0.0,
            Some((_, site)) => site.speed(),
            None => 1.0,
        }
    }

    pub fn has_outgrown_host(&self, pid: Pid) -> bool {
        self.table.get(pid).is_some_and(|process| process.has_outgrown_host)
    }

    pub fn advised(&mut self, outlook: Outlook) {
        // The daemon leaves out what it knows of hosts while the job needs none.
        let host_cores = if outlook.host_cores == 0 { self.outlook.host_cores } else { outlook.host_cores };
        let share = if self.mode == Mode::AtBirth { 0 } else { outlook.share };
        self.outlook = Outlook { host_cores, share, ..outlook };
        self.outlook.vacancies.sort_by_key(|vacancy| self.failed_hosts.get(&vacancy.host));
    }

    /// A node has answered a claim, or could not be reached.
    pub fn answered(&mut self, now: Duration, place: Destination, grant: Option<Grant>) {
        if place != Destination::Home && grant.is_some_and(|grant| grant.pressure.is_some()) {
            // The host's needs outrank the wish of the user who put a process there.
            for birth in self.sites.get(&place).iter().flat_map(|site| &site.members) {
                if let Some(guest) = self.table.processes.get_mut(birth).filter(|process| process.place == place) {
                    guest.stays_until = guest.stays_until.min(now + STAY);
                }
            }
        }
        self.tally.mark_place(&place);
        self.sites.entry(place.clone()).and_modify(|site| site.answered(now, grant));
        if let Destination::Node(host) = &place
            && !self.sites.get(&place).is_some_and(Site::has_all_it_asked_for)
        {
            self.outlook.vacancies.retain(|vacancy| vacancy.host != *host);
        }
    }

    /// A node says that it would answer the job's claim differently now.
    pub fn prompted(&mut self, place: Destination) {
        self.sites.entry(place).and_modify(Site::prompt);
    }

    /// The daemon is a new one, and knows nothing of the job.
    pub fn reconnected(&mut self) {
        self.told = None;
        self.sites.values_mut().for_each(Site::forget_claim);
    }

    /// How long until the processes at home should be sampled again, and [`Scheduler::poll`] be called.
    pub fn tick_period(&self) -> Duration {
        self.tick_period
    }

    /// If not, its processes at home grow as they would without roam.
    pub fn holds_for_memory(&self) -> bool {
        self.mode.spreads()
    }

    /// What is left for the processes at home as of their last samples, unless the node has not said.
    pub fn home_room_bytes(&self) -> Option<u64> {
        self.sites[&Destination::Home].known_room_bytes()
    }

    /// Those that run at home. Commands that began after `since` are left out, unless home is nearly full.
    pub fn to_sample(&self, since: Duration) -> Vec<Pid> {
        let is_running = |process: &Process| {
            process.runs_at_home() || (process.is_home() && process.has_turn()) || process.is_filling()
        };
        let has_room = self.sites[&Destination::Home].room_bytes() > ROOM_FOR_COMMANDS_BYTES;
        let is_spared = |process: &Process| {
            has_room
                && process.role == Role::OnProbation
                && process.since > since
                && self.table.kinds[process.kind].is_helpers()
                && !process.kind.is_forked()
        };
        let chosen = self.table.processes.values().filter(|process| is_running(process) && !is_spared(process));
        chosen.map(|process| process.pid).collect()
    }

    /// Whether all its processes are running at home, so that births and ends can wait for the next tick.
    pub fn is_calm(&self) -> bool {
        self.tick_period < TICK
            && self.table.processes.values().all(|process| process.is_home() && process.is_running())
    }

    /// All of home's memory, once its daemon has said.
    pub fn all_home_bytes(&self) -> Option<u64> {
        self.sites[&Destination::Home].total_bytes()
    }

    /// All the memory that the job could still take at home, if it had to.
    pub fn spare_home_bytes(&self) -> u64 {
        self.sites[&Destination::Home].spare_bytes(true)
    }

    /// The forks that `parent` has at home stay there until then. Whoever leaves first founds the family's snapshot, and
    /// one that has been running has rewritten much of what its unborn siblings will have in common.
    pub fn keep_forks(&mut self, parent: Pid, until: Duration) {
        let all = self.table.processes.values_mut().chain(self.table.backlog.all_mut());
        let forks = all.filter(|process| process.parent == Some(parent) && process.is_home());
        forks.for_each(|process| process.stays_until = until);
    }

    /// Reviews the whole job, and says what is to be done.
    pub fn poll(&mut self, now: Duration) -> Vec<Order> {
        let mut orders = Vec::new();
        self.table.backlog.exchange(now, &mut self.table.processes);
        self.count_usage(now);
        let (mut cannot_fit, slots) = (false, self.slots_for_turns());
        if self.mode.spreads() {
            let home = &self.sites[&Destination::Home];
            let bytes = if home.pressure().is_none() { home.spare_bytes(false) } else { 0 };
            self.table.classify(now, HomeRoom { slots: self.home_slots, load: home.usage.load, bytes }, &mut orders);
            pools::end_starts(now, &mut self.table, home, slots);
            cannot_fit = holds::save_memory(now, &mut self.table, &self.sites, &mut orders);
            replays::make_way(now, &mut self.table, &self.sites, &mut orders);
        } else if self.holds_only_for_limit() {
            self.table.classify(now, self.room_under_limit(), &mut orders);
        }
        self.core_limit = self.most_cores.map(|most| CoreLimit::enforce(now, &mut self.table, most, &mut orders));
        if let Some(limit) = self.core_limit.as_mut().filter(|_| !self.mode.spreads()) {
            limit.release_in_place(&mut self.table, &mut orders);
        }
        if !orders.is_empty() {
            self.mark_ordered(&orders);
            self.count_changes(now);
        }
        let queue = queue::queue(now, self.mode, &self.table, &self.sites, &self.saturation, self.home_slots);
        self.release_sleepers_cores(&queue);
        let is_any_held = queue.iter().any(|waiting| self.table.processes[&waiting.birth].lacks_room());
        if is_any_held {
            self.stall.note_queue(now)
        } else {
            self.stall.end(now)
        }
        let (cores, home) = (self.sites.values().map(Site::cores).sum(), site_mut(&mut self.sites, &Destination::Home));
        self.stall.check(now, &self.table, cores, room::may_yet_be_found(now, &self.table, home));
        // The stall is no guide here, since each vain try to move a pinned process ends it.
        let is_working = |process: &Process| process.is_running() && process.is_busy() && !process.lacks_room();
        home.waive_look_bytes(now, self.table.processes.values().any(is_working));
        home.needs_guests_memory = room::needs_guests_memory(now, &self.table, home, self.stall.is_asleep());
        let assured_cores = if now < self.started + queue::PASSING_LOAD { self.home_slots } else { 0 };
        let asking_since = self.asking_since.unwrap_or(now);
        self.saturation.judge(now, &self.table, &self.sites[&Destination::Home]);
        let Scheduler { table, sites, stall, outlook, saturation, .. } = self;
        let (lack, packing) =
            Refill { now, assured_cores, asking_since, saturation, table, sites, stall, outlook, orders: &mut orders }
                .run(&queue, self.core_limit);
        self.line = Line::of(&queue, packing).filter(|_| self.most_cores.is_none());
        self.asking_since = (lack.cores_away > 0).then_some(asking_since);
        if self.mode == Mode::Automatic && !is_any_held {
            time_slicing::even_out(now, &mut self.table, &mut self.sites, &mut orders);
        }
        let is_urgent = self.turns.give(now, &mut self.table, &self.sites, slots, &mut orders)
            | time_slicing::resume(now, &mut self.table, &mut orders)
            | self.table.needs_watching(now);
        let longest = if is_urgent { self.fast_tick() } else { TICK.max(self.review_gap()) };
        self.tick_period = match self.mode.spreads() {
            true => self.time_to_fill_home().min(longest),
            false if self.holds_only_for_limit() => longest,
            false => TICK,
        };
        let is_growing =
            self.table.processes.values().any(|process| process.runs_at_home() && process.meter.is_growing);
        let is_share_known = now >= self.started + RENEWAL;
        Claims { now, is_share_known, sites: &mut self.sites, outlook: &mut self.outlook, lack, orders: &mut orders }
            .make(self.home_slots, is_growing);
        if (cannot_fit || (is_any_held && self.stall.is_stuck())) && !std::mem::replace(&mut self.has_warned, true) {
            orders.push(Order::CannotFit);
        }
        self.announce(now, &mut orders);
        self.tell(now, lack, &mut orders);
        if self.mode == Mode::Automatic && self.overdue.is_review_due(now) {
            // This forgets the places and links that were only kept in mind for processes that have not set out.
            if self.review_gap().is_zero() || self.overdue.sees_idle_core() {
                self.count_usage(now);
            }
            let mut review = Review {
                now,
                home_slots: self.home_slots,
                saturation: &self.saturation,
                core_limit: self.core_limit,
                table: &mut self.table,
                sites: &mut self.sites,
                vacancies: &mut self.outlook.vacancies,
                orders: &mut orders,
            };
            self.overdue.review(&mut review);
            let is_tail = review.table.dwindles_since.is_some() && !is_any_held;
            self.tail.review(&mut review, is_tail);
        }
        self.reviewed = now;
        self.tally.open.retain(|host| self.sites.get(host).is_some_and(|site| site.has_idle_time(1.0, packing)));
        self.mark_ordered(&orders);
        // Its link still has the images that were only kept in mind, which would look full to a top-up.
        self.tally.mark_place(&Destination::Home);
        orders
    }

    /// How soon the processes at home could have taken half of what the job may yet have there. The other half is for a
    /// machine that is faster, or a keeper that is late. One of them may be about to wake.
    fn time_to_fill_home(&self) -> Duration {
        let home = &self.sites[&Destination::Home];
        if home.is_overdrawn() {
            return OVERDRAWN_TICK;
        }
        let cores = home.usage.load.clamp(1.0, self.home_slots.max(1) as f32);
        // No call comes before the use of what was reserved earlier, so only samples can stop that.
        let running = self.table.processes.values().filter(|process| process.runs_at_home());
        let reserved_bytes = running.map(|process| process.meter.untouched_bytes()).fold(0, u64::saturating_add);
        let haste = if reserved_bytes > home.room_bytes() { HASTE_FOR_RESERVATIONS } else { 1.0 };
        let seconds = home.room_bytes() as f32 / 2.0 / (haste * cores * FILL_BYTES_PER_CORE_SECOND);
        Duration::from_secs_f32(seconds).max(if home.usage.load >= 0.5 { FASTEST_TICK } else { FAST_TICK })
    }

    fn count_usage(&mut self, now: Duration) {
        self.table.update_horizon();
        self.tally.count_all(now, &self.table, &mut self.sites);
    }

    /// Sleepers keep their cores only where the next process could go too. If those cores went back to their host, they
    /// would be offered and filled again and again, and all the sleepers would wake on a few hosts.
    fn release_sleepers_cores(&mut self, queue: &[Waiting]) {
        let next = queue.iter().find(|waiting| waiting.reason == Reason::Newborn);
        let next = next.map(|waiting| &self.table.processes[&waiting.birth]);
        for (place, site) in &mut self.sites {
            if next.is_none_or(|next| site.spare_bytes(false) < bytes_needed(next, place, &self.table.kinds)) {
                site.usage.unstarted = 0.0;
            }
        }
    }

    fn announce(&mut self, now: Duration, orders: &mut Vec<Order>) {
        for process in self.table.processes.values_mut() {
            if let State::Held { since, reason, is_announced: is_announced @ false } = &mut process.state
                && now >= *since + ANNOUNCE_AFTER
            {
                *is_announced = true;
                orders.push(Order::Announce(process.pid, *reason));
            }
        }
    }

    /// The daemon hears at once that processes have begun to wait, and of the rest at the pace of ticks.
    fn tell(&mut self, now: Duration, lack: Lack, orders: &mut Vec<Order>) {
        let cores = self.sites.values().map(Site::cores).sum();
        let hosts = self.sites.iter().filter(|(place, _)| **place != Destination::Home);
        let in_place = hosts.map(|(_, site)| site.cores_needed().saturating_sub(site.cores())).sum();
        let overdue_bytes = self.overdue.asks_for_bytes();
        let least_bytes = lack.least.map(|least| least.bytes).into_iter().chain(overdue_bytes).min().unwrap_or(0);
        let waiting = lack.cores_away.max(in_place).max((overdue_bytes.is_some() || self.tail.wants_core()).into());
        let need = Need {
            cores,
            waiting,
            work: work::left(now, self.started, &self.table),
            least_bytes,
            home_cpu: self.home_cpu,
        };
        let is_due = |(told, at): &(Need, Duration)| {
            (told.waiting == 0 && need.waiting > 0) || (*told != need && now >= *at + TICK / 2)
        };
        if self.told.as_ref().is_none_or(is_due) {
            self.told = Some((need, now));
            orders.push(Order::Tell(need));
        }
    }
}

fn site_mut<'a>(sites: &'a mut Sites, place: &Destination) -> &'a mut Site {
    if !sites.contains_key(place) {
        sites.insert(place.clone(), Site::default());
    }
    sites.get_mut(place).expect("it was just added")
}
