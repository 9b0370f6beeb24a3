//! The two reasons to stop a process that has begun its work: to keep a node from running out of memory, and, for a few
//! milliseconds, to even out the speeds of siblings that share cores.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::Pressure;

use super::claims::Sites;
use super::process::{Process, Role, State};
use super::table::Table;
use super::{Order, Reason};

/// Long enough for the kernel to move another process to the core that has fallen idle.
const TURN: Duration = Duration::from_millis(8);
/// Turns are taken this often at most, so that each is judged by a new report, and only by a process that is this far ahead.
const TURN_PAUSE: Duration = Duration::from_millis(260);

/// Stops processes that would fill a node. They go on, there or elsewhere, when there is room.
/// Returns whether one has to go on although home is full, since it is all that the job has.
pub(super) fn save_memory(now: Duration, table: &mut Table, sites: &Sites, orders: &mut Vec<Order>) -> bool {
    let is_working = |process: &&Process| process.role == Role::Worker && process.held_for().is_none();
    let is_alone = table.processes.values().filter(is_working).nth(1).is_none();
    let (mut cannot_fit, mut chosen) = (false, Vec::new());
    let mut immature: BTreeMap<&Destination, Vec<(u64, u64, u64)>> = BTreeMap::new();
    for (&birth, process) in
        table.processes.iter().filter(|(_, process)| process.is_running() && now >= process.awake_until)
    {
        let site = &sites[&process.place];
        // A launcher counts too: each child that it adds may hold a copy of its memory.
        let swells = process.meter.is_growing || (process.is_launcher(now) && process.meter.is_runnable());
        if swells && site.pressure().is_some_and(|(pressure, _)| pressure == Pressure::Memory) {
            let goes_on = process.is_essential && process.is_home() && (is_alone || !site.is_out_of_memory());
            cannot_fit |= goes_on && site.is_out_of_memory();
            chosen.extend((!goes_on).then_some(birth));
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

/// With five processes on four cores, Linux leaves three alone and two at half speed, so that the two end long after the
/// three. When one that is alone stops for a moment, one of the two takes its core, and the pair has changed.
pub(super) fn take_turns(now: Duration, table: &mut Table, sites: &mut Sites, orders: &mut Vec<Order>) {
    let mut sharing: BTreeMap<Destination, Vec<&mut Process>> = BTreeMap::new();
    for process in table.processes.values_mut().filter(|process| process.is_running() && process.is_busy()) {
        let site = &sites[&process.place];
        let only_computes =
            process.meter.speed_despite_calls() == 1.0 && process.meter.demand() < 1.5 && !process.has_many_children();
        if site.cramped_since().is_some() && site.cores() > 1 && now >= site.next_turn && only_computes {
            sharing.entry(process.place.clone()).or_default().push(process);
        }
    }
    for (place, mut processes) in sharing {
        sites.entry(place).and_modify(|site| site.next_turn = now + TURN_PAUSE);
        processes.sort_by_key(|process| process.meter.cpu());
        let mean = processes.iter().map(|process| process.meter.latest_rate).sum::<f32>() / processes.len() as f32;
        let (fast, slow): (Vec<_>, Vec<_>) =
            processes.into_iter().partition(|process| process.meter.latest_rate > mean);
        for (ahead, behind) in fast.into_iter().rev().zip(slow) {
            if ahead.meter.cpu() > behind.meter.cpu() + TURN_PAUSE / 2
                && ahead.meter.latest_rate > 1.2 * behind.meter.latest_rate
            {
                ahead.hold(now, Reason::Turn);
                orders.push(Order::Hold(ahead.pid));
            }
        }
    }
}

/// Lets those go on that have made way for a sibling. Returns whether any has yet to.
pub(super) fn end_turns(now: Duration, table: &mut Table, orders: &mut Vec<Order>) -> bool {
    let mut any_left = false;
    for process in table.processes.values_mut() {
        match process.state {
            State::Held { reason: Reason::Turn, since, .. } if now >= since + TURN => {
                process.run(&table.kinds);
                orders.push(Order::Release(process.pid));
            }
            State::Held { reason: Reason::Turn, .. } => any_left = true,
            _ => {}
        }
    }
    any_left
}
