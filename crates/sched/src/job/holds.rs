//! Stops processes that have begun their work, to keep a node from running out of memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::local::Destination;

use super::claims::Sites;
use super::process::{Process, State};
use super::site::{LOOK_BYTES, Site};
use super::stall::Urgency;
use super::table::{Birth, Table};
use super::{Order, Reason, room};

/// An allocation that has not been granted for this long may be one that is hardly used, by a process that others wait for.
const OVERDUE: Duration = Duration::from_secs(10);

/// Holds a process that is stopped at an allocation, unless home has room for it.
pub(super) fn grant_allocation(now: Duration, table: &mut Table, home: &Site, pid: Pid) {
    if ungranted(now, table, home).iter().any(|birth| table.processes[birth].pid == pid) {
        table.get_mut(pid).into_iter().for_each(|(process, _)| process.hold(now, Reason::Memory));
    }
}

/// The processes that run at home, and have allocated what those before them leave no room for.
fn ungranted(now: Duration, table: &Table, home: &Site) -> Vec<Birth> {
    let Some(room_bytes) = home.known_room_bytes() else { return Vec::new() };
    let mut earlier_bytes = 0;
    let members = home.members.iter().filter_map(|birth| table.processes.get_key_value(birth));
    let mut pledged: Vec<_> = members.filter(|(_, process)| process.is_home() && process.pledged_bytes() > 0).collect();
    pledged.sort_by_key(|(birth, process)| (process.meter.pledge.since, **birth));
    pledged.dedup_by_key(|(birth, _)| **birth);
    pledged.retain(|(_, process)| {
        let has_room = match process.state {
            State::Running => home.grants_pledge(process, room_bytes, earlier_bytes),
            // It is about to leave, and gains little by a trial.
            State::Moving { .. } => process.pledged_bytes() <= room_bytes.saturating_sub(earlier_bytes),
            State::Held { .. } => true,
        };
        let goes_on = has_room || now < process.awake_until || has_last_memory(process, table);
        earlier_bytes = earlier_bytes.saturating_add(if goes_on { process.pledged_bytes() } else { 0 });
        !goes_on
    });
    pledged.into_iter().map(|(birth, _)| *birth).collect()
}

/// Whether the process may go on although home is full.
fn has_last_memory(process: &Process, table: &Table) -> bool {
    let is_only_large = || room::only_large(table).is_some_and(|(_, large)| large.pid == process.pid);
    process.urgency == Some(Urgency::LastResort) && (is_alone(table) || is_only_large())
}

/// Whether at most one of the job's processes is at work.
fn is_alone(table: &Table) -> bool {
    let is_awake = |process: &Process| process.is_busy() || process.meter.is_runnable() || process.is_moving();
    let is_working = |process: &&Process| process.has_begun() && !process.lacks_room() && is_awake(process);
    table.processes.values().filter(is_working).nth(1).is_none()
}

/// Stops processes that would fill their home, and those that are known not to fit where they are. They go on, there or
/// elsewhere, when there is room. A host pauses by itself the guests that would fill it.
/// Returns whether one has to go on although home is full, since it is all that the job has.
pub(super) fn save_memory(now: Duration, table: &mut Table, sites: &Sites, orders: &mut Vec<Order>) -> bool {
    for process in table.processes.values_mut() {
        process.meter.pledge.is_overdue |=
            matches!(process.state, State::Held { since, reason: Reason::Memory, .. } if now >= since + OVERDUE);
        // A small process gets home's last memory at once. That is no leave to grow large in it.
        if process.urgency == Some(Urgency::LastResort) && !process.has_waited_for_room && room::is_large(process) {
            process.urgency = Some(Urgency::Alone);
        }
    }
    if let Some(process) = room::waiting_in_vain(now, table, sites).and_then(|birth| table.processes.get_mut(&birth)) {
        (process.urgency, process.has_waited_for_room) = (Some(Urgency::LastResort), true);
        process.run(&table.kinds);
        orders.push(Order::Release(process.pid));
    }
    let mut cannot_fit = false;
    let mut chosen = BTreeSet::from_iter(ungranted(now, table, &sites[&Destination::Home]));
    // A parent that is held hears of its lost child late, but one that is killed never does.
    for (&birth, process) in table.processes.iter_mut().filter(|(_, process)| now < process.awake_until) {
        let is_hungry = process.runs_at_home() && process.meter.own_bytes() > process.woken_at_bytes + LOOK_BYTES;
        if is_hungry && sites[&Destination::Home].is_exhausted() {
            process.awake_until = now;
            chosen.insert(birth);
        }
    }
    let mut immature: BTreeMap<&Destination, Vec<(u64, u64, u64)>> = BTreeMap::new();
    let may_be_held =
        |process: &Process| (process.is_running() || process.runs_at_home()) && now >= process.awake_until;
    for (&birth, process) in table.processes.iter().filter(|(_, process)| may_be_held(process)) {
        let site = &sites[&process.place];
        let is_essential = process.urgency >= Some(Urgency::Essential);
        // A launcher counts too: each child that it adds may hold a copy of its memory. So does a parent that writes to
        // pages which it shares with a child, although its size stays the same.
        let is_launching = process.is_launcher(now) && process.meter.is_runnable();
        let is_copying = process.children > 0 && process.meter.is_faulting && room::is_large(process);
        let swells = process.meter.is_growing || is_launching || is_copying;
        if swells && process.is_home() && site.is_out_of_memory() {
            let goes_on = has_last_memory(process, table);
            cannot_fit |= goes_on;
            chosen.extend((!goes_on).then_some(birth));
        } else if is_essential {
            // To hold it would only have it released again.
        } else if process.is_home() && site.pressure().is_some() && (swells || process.is_immature(&table.kinds)) {
            // Those that have yet to begin count too, or each would have until its first sample to grow in.
            chosen.insert(birth);
        } else if site.missing_bytes() > 0 && process.is_busy() {
            immature.entry(&process.place).or_default().push((
                process.meter.own_bytes(),
                process.growth_bytes(&table.kinds),
                birth,
            ));
        }
    }
    // Siblings have shown that these will not all fit. The smallest wait, before they have taken their memory.
    for (place, mut processes) in immature {
        let mut missing_bytes = sites[place].missing_bytes();
        processes.sort_unstable();
        processes.pop();
        for (_, growth_bytes, birth) in processes.into_iter().filter(|(bytes, growth_bytes, _)| growth_bytes > bytes) {
            chosen.extend((missing_bytes > 0).then_some(birth));
            missing_bytes = missing_bytes.saturating_sub(growth_bytes);
        }
    }
    for birth in chosen {
        table.processes.entry(birth).and_modify(|process| {
            process.hold(now, Reason::Memory);
            orders.push(Order::Hold(process.pid));
        });
    }
    cannot_fit
}
