//! The processes that would take a core, in the order in which they get one.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::Pressure;

use super::claims::Sites;
use super::process::{Process, Role, State};
use super::site::Site;
use super::table::{Birth, HOME_SLACK, Table};
use super::{LONGEST_MOVE, Mode, Reason, room};

/// A process waits this long, and as long again as its move would take, before it leaves an oversubscribed place. It may get a core
/// there, and waiting as long as the move takes is never twice as bad as the best choice.
const HESITATION: Duration = Duration::from_millis(300);
/// A host that has lost its cores to its owner says so a second later, and the guests then leave for that reason.
const HESITATION_WITHOUT_CORE: Duration = Duration::from_millis(1500);
/// Processes that would fit their home put up with other programs there for this long.
pub(super) const PASSING_LOAD: Duration = Duration::from_secs(5);
/// A process that keeps less of its speed than this away would be better off on an idle core at home.
const SLOWED_BY_CALLS: f32 = 0.8;
/// One that would keep this much of its present speed leaves an oversubscribed home, since those that stay gain.
pub(super) const NO_SLOWER: f32 = 0.9;

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    pub birth: Birth,
    pub reason: Reason,
}

/// First those that a host wants gone; then the held, begun ones first; then those that share a core or wait for home.
pub(super) fn queue(now: Duration, mode: Mode, table: &Table, sites: &Sites, home_slots: u32) -> Vec<Waiting> {
    let [mut evicted, mut begun, mut newborn, mut limited, mut slowed] = [const { Vec::new() }; 5];
    let mut oversubscribed: BTreeMap<&Destination, Vec<(Birth, &Process)>> = BTreeMap::new();
    let is_passing = |home: &Site| {
        let is_recent = home.oversubscribed_since().is_some_and(|since| now < since + PASSING_LOAD);
        is_recent && home.usage.load < home_slots as f32 + 0.5
    };
    let in_the_way = if mode.spreads() { room::in_the_way(now, table, &sites[&Destination::Home]) } else { Vec::new() };
    for (&birth, process) in &table.processes {
        let (site, waiting) = (&sites[&process.place], |reason| Waiting { birth, reason });
        match (&process.state, eviction(mode, process, site)) {
            (State::Moving { .. }, _) => {}
            (_, Some(reason)) => evicted.push(waiting(reason)),
            (State::Running, _) if in_the_way.contains(&birth) => evicted.push(waiting(Reason::Memory)),
            _ if process.is_stopped || !mode.spreads() || table.awaits_verdict(process) => {}
            _ if process.sleeps_in_turn() => {}
            (State::Held { reason: Reason::TimeSlice, .. }, _) => {}
            (State::Held { reason: Reason::CoreLimit, .. }, _) => limited.push(waiting(Reason::CoreLimit)),
            (State::Held { reason, .. }, _) if process.role != Role::Newborn => begun.push(waiting(*reason)),
            (State::Held { reason, .. }, _) => newborn.push(waiting(*reason)),
            _ if mode == Mode::AtBirth => {}
            _ if !process.is_busy() || !process.may_move(now) || !is_worth_moving(now, process, site, table) => {}
            _ if !process.is_home() && process.is_io_bound() => slowed.push(waiting(Reason::Calls)),
            _ if process.is_home() && is_passing(site) => {}
            _ if site.oversubscribed_since().is_some() => {
                oversubscribed.entry(&process.place).or_default().push((birth, process))
            }
            _ if !process.is_home() && process.speed_away(now) < SLOWED_BY_CALLS => slowed.push(waiting(Reason::Calls)),
            _ => {}
        }
    }
    // The furthest grown is the likeliest to finish in the memory that is left, and frees the most.
    begun.sort_by_key(|waiting: &Waiting| std::cmp::Reverse(table.processes[&waiting.birth].meter.own_bytes()));
    // These come after the newborns and in turn, since those that run may be waiting for any of them.
    limited.sort_by_key(|waiting: &Waiting| table.processes[&waiting.birth].since);
    let mut oversubscribed: Vec<_> =
        oversubscribed.into_iter().map(|(place, processes)| (&sites[place], processes)).collect();
    oversubscribed.sort_by(|(one, _), (other, _)| one.speed().total_cmp(&other.speed()));
    let surplus = oversubscribed.into_iter().flat_map(|(site, processes)| surplus(now, table, site, processes));
    let surplus: Vec<_> = surplus.collect();
    if crate::on(18) { return evicted.into_iter().chain(begun).chain(surplus).chain(newborn).chain(limited).chain(slowed).collect(); }
    evicted.into_iter().chain(begun).chain(newborn).chain(limited).chain(surplus).chain(slowed).collect()
}

/// Why the process cannot stay on its host.
pub(super) fn eviction(mode: Mode, process: &Process, site: &Site) -> Option<Reason> {
    let pressure = site.pressure().map(|(pressure, _)| pressure).filter(|_| !process.is_home());
    match (pressure, mode) {
        _ if process.needs_home => Some(Reason::NativeCall),
        _ if process.meter.is_paused() && !process.is_home() => Some(Reason::Memory),
        (_, Mode::Directed) => None,
        (Some(Pressure::Drain | Pressure::Shutdown), _) => Some(Reason::Drain),
        (Some(Pressure::Memory), _) => Some(Reason::Memory),
        (Some(Pressure::Owner), Mode::Automatic) => Some(Reason::Owner),
        _ => None,
    }
}

/// It would be no slower elsewhere, and will not have ended by the time that it gets there.
fn is_worth_moving(now: Duration, process: &Process, site: &Site, table: &Table) -> bool {
    let outlasts_move =
        table.lengths().left_to(process).is_none_or(|left| left >= move_time(process, table).mul_f32(site.speed()));
    outlasts_move && !(process.is_home() && is_better_at_home(now, process, site))
}

/// It would be slower away, or would be sent back for its calls as soon as it had left.
pub(super) fn is_better_at_home(now: Duration, process: &Process, home: &Site) -> bool {
    let would_return =
        process.is_io_bound() && home.usage.load - process.meter.load < (home.cores() + HOME_SLACK) as f32;
    would_return || process.speed_away(now) < NO_SLOWER * home.speed()
}

fn move_time(process: &Process, table: &Table) -> Duration {
    table.move_speed.time_for(process).min(LONGEST_MOVE)
}

/// As many as a place has too many. The youngest go, since they have the most work left and the least memory.
fn surplus(now: Duration, table: &Table, site: &Site, mut processes: Vec<(Birth, &Process)>) -> Vec<Waiting> {
    processes.sort_by_key(|(_, process)| {
        (process.has_many_children(), process.speed_away(now) < SLOWED_BY_CALLS, process.meter.cpu())
    });
    let (mut leaving, mut load) = (Vec::new(), 0.0);
    for (birth, process) in processes {
        let has_no_core = !process.is_home() && site.real_cores() < 0.5;
        let hesitation = if has_no_core && !crate::on(17) { HESITATION_WITHOUT_CORE } else { HESITATION } + move_time(process, table).mul_f32(1.0 + crate::k(13));
        if site.is_overloaded_without(load)
            && site.oversubscribed_since().is_some_and(|since| now >= since + hesitation)
        {
            load += process.meter.load;
            leaving.push(Waiting { birth, reason: Reason::Load });
        }
    }
    leaving
}
