//! A process that lacks only a core goes on at about its native speed: held ones take turns in the share of home's cores that
//! they would have without roam. Only two things ration that: the user's limit on cores, and memory.
//!
//! All else in placement guesses which processes can wait, and the others may be waiting for any that does. So this asks
//! nothing about what a process is for. In its turn it keeps its place in the queue for a core, and is listed as held. One
//! that falls asleep costs nothing, so its turn lasts until it has used it (journal/cause-rationed-turns.md).

use std::cmp::Reverse;
use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::local::Destination;

use super::claims::Sites;
use super::process::{Process, State};
use super::site::Site;
use super::start::Venue;
use super::table::{Birth, Table};
use super::turn::NEGLIGIBLE_BYTES;
use super::{Order, Reason, room};
use crate::LINK_BYTES_PER_SECOND;

/// A process waits this long for its first turn. Most get a core sooner, and leave before they have grown.
const PATIENCE: Duration = Duration::from_secs(1);
/// Turns are as short as it takes for all to have one in this time, but their CPU time is within these limits.
const ROUND: Duration = Duration::from_secs(4);
const LENGTHS: (Duration, Duration) = (Duration::from_millis(3), Duration::from_millis(50));
/// No more turns than this share one of home's cores, which the keeper needs too. They get four fifths of it.
const MOST_PER_CORE: u32 = 4;
/// Turns add this part of a core to a limit that the job's user has set.
const BEYOND_LIMIT: f32 = 0.1;
const LONGEST_REST: Duration = Duration::from_secs(3);
/// A turn ends when the process has taken this much memory in it, and begins only if that much is spare.
const STEP_BYTES: u64 = 16 << 20;
/// This many times as much memory is left spare as held processes have taken in turns, so that those with a core can finish.
const SPARE_PER_BYTE: u64 = 3;
/// While the queue moves, what its processes take will have to cross the link. So they get a thirtieth of the link's speed.
const BYTES_PER_SECOND: f32 = 4e6;
/// It moves if its oldest process has left it within half the time that the link would need for the queue's growth, kept
/// within these limits. Any queue stands still while its job's first wave computes, so a dear one waits longer.
const MOVING: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(60));
/// Each that falls asleep in its turn makes room for one more at a time, up to this many.
const MOST_EXTRA: u32 = 256;
/// So many heavy starts for each of home's cores are made side by side, for this long at most.
const FIRST_STARTS: (u32, Duration) = (32, Duration::from_secs(10));
/// In this time home makes the first of them alone, and hosts take those for which they have a core.
const HOSTS_LEAD: Duration = Duration::from_secs(2);
/// A process of which its host says nothing keeps the next from its turn for this long.
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Turns {
    /// How many may have a turn at once, beyond `Terms::at_once`.
    extra: u32,
    /// Until when the turns so far have used up their CPU time, and their memory.
    rests_until: Duration,
    grows_after: Duration,
    /// The process that was the oldest in the queue when that last moved, and when that was.
    front: Option<(Birth, Duration)>,
}

/// What holds for one decision.
struct Terms<'a> {
    sites: &'a Sites,
    /// So many turns at once get their native share of home's cores, beside the processes that have those.
    at_once: u32,
    slots: Option<u32>,
    length: Duration,
    taken_bytes: u64,
    is_moving: bool,
    /// The queue stands still, and home has room for all of it at the size of its siblings. That is granted bit by bit, as it is used.
    may_all_grow: bool,
    /// The same if home's last memory is counted, which turns cannot have.
    would_all_fit: bool,
    /// Those that compute at home have stopped growing, so nobody has a better use for its last memory.
    is_home_settled: bool,
    is_home_idle: bool,
}

impl Turns {
    /// Ends the turns that are over, and begins others. Returns whether this should be done again soon.
    pub fn give(
        &mut self,
        now: Duration,
        table: &mut Table,
        sites: &Sites,
        slots: Option<u32>,
        orders: &mut Vec<Order>,
    ) -> bool {
        let terms = self.terms(now, table, sites, slots);
        let awake = self.end(now, table, &terms, orders);
        let mut chosen = terms.first_starts(now, table);
        if chosen.is_empty() && now >= self.rests_until {
            chosen = self.choose(now, table, &terms, awake);
        }
        let is_in_step = |it: &Process| is_due(now, it) && terms.is_in_step(it, table) && terms.has_memory(it, table);
        chosen.extend(table.processes.iter().filter(|(_, process)| is_in_step(process)).map(|(birth, _)| *birth));
        for birth in &chosen {
            let Some(process) = table.processes.get_mut(birth).filter(|process| !process.has_turn()) else { continue };
            process.meter.restart(process.threads(&table.kinds));
            process.turn.begin(now, process.meter.cpu());
            orders.push(Order::Release(process.pid));
        }
        let is_starting = |it: &Process| it.has_turn() && !it.sleeps_in_turn() && terms.is_in_step(it, table);
        awake > 0 || !chosen.is_empty() || table.processes.values().any(is_starting)
    }

    /// Those that have gone longest without a turn, as far as there is room beside the turns that are `awake`.
    fn choose(&self, now: Duration, table: &Table, terms: &Terms, awake: u32) -> Vec<Birth> {
        let mut due: Vec<_> = (table.processes.iter())
            .filter(|(_, process)| is_due(now, process) && terms.has_memory(process, table))
            .map(|(birth, process)| (*birth, terms.is_paced(process, table), process.turn.last))
            .filter(|(_, is_paced, _)| !is_paced || now >= self.grows_after)
            .collect();
        // The youngest are the furthest from a core.
        due.sort_by_key(|&(birth, is_paced, last)| (last.filter(|_| !is_paced), Reverse(birth)));
        let mut paced = 0;
        due.retain(|(_, is_paced, _)| {
            paced += u32::from(*is_paced);
            !is_paced || awake + paced <= 1 + self.extra
        });
        due.truncate((terms.at_once + self.extra).saturating_sub(awake) as usize);
        due.into_iter().map(|(birth, ..)| birth).collect()
    }

    /// `slots` are home's, unless the job's user has limited its cores.
    fn terms<'a>(&mut self, now: Duration, table: &Table, sites: &'a Sites, slots: Option<u32>) -> Terms<'a> {
        let waiting = || table.processes.iter().filter(|(_, process)| is_waiting(process) && !process.sleeps_in_turn());
        let front = waiting().next().map(|(birth, _)| *birth);
        let unmoved = self.front.filter(|(before, _)| waiting().any(|(birth, _)| birth == before));
        self.front = unmoved.or(front.map(|front| (front, now)));
        let growth_bytes = waiting()
            .map(|(_, process)| process.growth_bytes(&table.kinds))
            .fold(table.backlog.growth_bytes(&table.kinds), u64::saturating_add);
        let moving =
            Duration::from_secs_f32(growth_bytes as f32 / LINK_BYTES_PER_SECOND / 2.0).clamp(MOVING.0, MOVING.1);
        let is_moving = self.front.is_some_and(|(_, since)| now < since + moving);
        let home = &sites[&Destination::Home];
        let idle_cores = home.cores() as f32 - home.usage.load;
        let cores = slots.map_or(BEYOND_LIMIT, |slots| slots.max(1) as f32);
        let count = waiting().count() + table.backlog.count();
        let busy = || table.processes.values().filter(|process| process.is_busy());
        let per_core = (count as f32 / busy().count().max(1) as f32).min(MOST_PER_CORE as f32);
        // While cores come up faster than first turns, the queue has no need of home's, and should leave small.
        let is_standing = self.front.is_some_and(|(_, since)| now >= since + PATIENCE);
        let share = if is_standing { cores * per_core } else { 0.0 };
        let at_once = if slots.is_some() { share.max(idle_cores) } else { cores };
        Terms {
            sites,
            at_once: (at_once.ceil() as u32).max(1),
            slots,
            length: ROUND.mul_f32(cores.min(at_once) / count.max(1) as f32).clamp(LENGTHS.0, LENGTHS.1),
            taken_bytes: table
                .processes
                .values()
                .map(|process| process.turn.grown_bytes)
                .fold(table.backlog.grown_bytes, u64::saturating_add),
            is_moving,
            may_all_grow: !is_moving
                && growth_bytes.saturating_add(home.essential_only_bytes()) < home.spare_bytes(true),
            would_all_fit: !is_moving && growth_bytes < home.spare_bytes(true),
            // If none computes, `stall` gives that memory to one process at a time.
            is_home_settled: busy().next().is_some()
                && busy().all(|it| !it.is_home() || it.meter.has_stopped_growing()),
            is_home_idle: idle_cores >= 0.5,
        }
    }

    /// Returns how many are left that are neither asleep nor in step with a pool.
    fn end(&mut self, now: Duration, table: &mut Table, terms: &Terms, orders: &mut Vec<Order>) -> u32 {
        let births = table.processes.iter().filter(|(_, process)| process.turn.under_way.is_some());
        let with_memory: Vec<_> =
            births.map(|(birth, it)| (*birth, terms.has_memory(it, table), terms.is_in_step(it, table))).collect();
        let mut awake = 0;
        for (birth, has_memory, is_in_step) in with_memory {
            let Some(process) = table.processes.get_mut(&birth) else { continue };
            let (is_asleep, is_sampled) = (process.sleeps_in_turn(), process.turn.is_sampled());
            let is_cut_short =
                !is_waiting(process) || !has_memory && (!is_asleep || terms.sites[&process.place].pressure().is_some());
            let Some(turn) = &mut process.turn.under_way else { continue };
            let (cpu, bytes) =
                (process.meter.cpu().saturating_sub(turn.cpu), process.turn.grown_bytes - turn.grown_bytes);
            if cpu >= terms.length || bytes >= STEP_BYTES {
                process.turn.run_out();
                self.charge(now, terms, cpu, if process.turn.grows == Some(true) { bytes } else { 0 });
            } else if is_cut_short {
                process.turn.under_way = None;
            } else {
                if is_asleep && !std::mem::replace(&mut turn.has_slept, true) {
                    self.extra = (self.extra + 1).min(MOST_EXTRA);
                    // It is no longer listed as held.
                    orders.push(Order::Release(process.pid));
                }
                let is_silent = !is_sampled && process.turn.last.is_some_and(|began| now >= began + SILENCE);
                awake += u32::from(!is_asleep && !is_silent && !is_in_step);
                continue;
            }
            orders.push(Order::Hold(process.pid));
        }
        awake
    }

    fn charge(&mut self, now: Duration, terms: &Terms, cpu: Duration, bytes: u64) {
        let cpu = cpu.min(LONGEST_REST);
        self.extra = 0;
        if terms.slots.is_none() {
            self.rests_until =
                (self.rests_until.max(now.saturating_sub(cpu)) + cpu.div_f32(BEYOND_LIMIT)).min(now + LONGEST_REST);
        }
        if terms.is_moving {
            self.grows_after = self.grows_after.max(now) + Duration::from_secs_f32(bytes as f32 / BYTES_PER_SECOND);
        }
    }
}

impl Terms<'_> {
    /// Siblings with a heavy start are natively all ready at about the same time, and joblib never ends if most are much
    /// later than the first. So at first those that no host has taken are made side by side.
    fn first_starts(&self, now: Duration, table: &Table) -> Vec<Birth> {
        let do_hosts_wait = self.sites.iter().any(|(place, site)| *place != Destination::Home && site.idle_cores() > 0);
        let (most, is_wide) = (most_side_by_side(self.slots), is_wide(self.sites, self.slots));
        let is_first = |process: &Process| {
            let is_homebound = table.kinds[process.kind].venue != Venue::Hosts;
            let from = process.since + if is_homebound { Duration::ZERO } else { HOSTS_LEAD };
            (is_homebound || !(do_hosts_wait || is_wide))
                && (from..from + FIRST_STARTS.1).contains(&now)
                && process.has_heavy_start(&table.kinds)
                && is_waiting(process)
        };
        let first = table.processes.iter().filter(|(_, process)| is_first(process));
        (first.take(most as usize))
            .filter(|(_, process)| !process.has_turn() && self.has_memory(process, table))
            .map(|(birth, _)| *birth)
            .collect()
    }

    /// See `pools`.
    fn is_in_step(&self, process: &Process, table: &Table) -> bool {
        process.joined_pool.is_some() && !self.is_paced(process, table)
    }

    /// A heavy start would be made at home in any case.
    fn is_paced(&self, process: &Process, table: &Table) -> bool {
        let starts_here = process.starts_with_pool() || (self.is_home_idle && process.has_heavy_start(&table.kinds));
        self.is_moving && may_grow(process, table) && !starts_here
    }

    fn has_memory(&self, process: &Process, table: &Table) -> bool {
        let is_provided_for = self.may_all_grow && is_like_siblings(process, table);
        let is_limited = may_grow(process, table) && !is_provided_for && !process.starts_with_pool();
        let kept_bytes = if is_limited { SPARE_PER_BYTE.saturating_mul(self.taken_bytes) } else { 0 };
        let site = &self.sites[&process.place];
        // The script that waits for them is held too once home is short, as are its commands.
        let fits = self.would_all_fit && (is_like_siblings(process, table) || !room::is_large(process));
        // Those with a core may grow again, and only home's last memory lets them finish then.
        let needs_no_more = !may_grow(process, table) && process.meter.pledge.bytes() <= NEGLIGIBLE_BYTES;
        let may_run_when_short = fits && needs_no_more && self.is_home_settled && process.is_home();
        has_room(process, site, kept_bytes) || (may_run_when_short && fits_in_last_memory(process, site))
    }
}

pub(super) fn most_side_by_side(slots: Option<u32>) -> u32 {
    FIRST_STARTS.0 * slots.unwrap_or(0)
}

/// Turns side by side in a job with that many cores would only take home's from the keeper, for which all its hosts wait.
fn is_wide(sites: &Sites, slots: Option<u32>) -> bool {
    sites.values().map(Site::cores).sum::<u32>() > most_side_by_side(slots)
}

fn fits_in_last_memory(process: &Process, home: &Site) -> bool {
    let room_bytes = home.spare_bytes(true).min(home.room_for_return()).saturating_sub(home.others_pledged_bytes());
    room_bytes > process.meter.pledge.bytes()
}

/// Ends the turn of a process that is stopped at an allocation, unless home has room for that beside the reads that
/// have begun in other turns.
pub(super) fn grant_allocation(table: &mut Table, home: &Site, pid: Pid) {
    let Some(process) = table.get(pid).filter(|process| process.turn.under_way.is_some()) else { return };
    let others = table.processes.values().filter(|other| other.pid != pid && other.is_home() && is_waiting(other));
    let filling_bytes = others.map(|other| other.meter.pledge.filling_bytes()).fold(0, u64::saturating_add);
    if !has_room(process, home, filling_bytes) {
        table.get_mut(pid).into_iter().for_each(|(process, _)| process.turn.under_way = None);
    }
}

/// A host pauses by itself the guests that would fill it.
fn has_room(process: &Process, site: &Site, kept_bytes: u64) -> bool {
    // Each of home's cores may have a turn, and no hold stops a call that fills what it allocates.
    let pledged_bytes = process.meter.pledge.bytes().saturating_mul(site.cores().max(1).into());
    let fits = || {
        site.spare_bytes(false) >= pledged_bytes.max(STEP_BYTES).saturating_add(kept_bytes)
            && (pledged_bytes == 0 || site.has_room_for_pledge(&process.place, process))
    };
    site.pressure().is_none() && (!process.is_home() || fits())
}

/// Until a turn has shown it, a process is taken to be like its siblings.
fn may_grow(process: &Process, table: &Table) -> bool {
    process.turn.grows.unwrap_or_else(|| process.growth_bytes(&table.kinds) > NEGLIGIBLE_BYTES)
}

/// It has not outgrown them by more than an eighth. Otherwise nothing is known of where it will stop.
fn is_like_siblings(process: &Process, table: &Table) -> bool {
    process.meter.own_bytes() / 9 * 8 < table.kinds[process.kind].bytes
}

fn is_waiting(process: &Process) -> bool {
    process.held_for().is_some_and(|reason| reason != Reason::TimeSlice) && !process.is_stopped
}

fn is_due(now: Duration, process: &Process) -> bool {
    let has_waited = matches!(process.state, State::Held { since, .. } if now >= since + PATIENCE);
    is_waiting(process)
        && process.turn.under_way.is_none()
        && (has_waited || process.turn.is_inherited || process.joined_pool.is_some())
}
