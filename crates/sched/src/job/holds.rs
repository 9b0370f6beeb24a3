//! Stops processes that have begun their work, to keep a node from running out of memory.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::local::Destination;

use super::claims::Sites;
use super::process::{Process, Role};
use super::stall::Urgency;
use super::table::Table;
use super::{Order, Reason};

/// Stops processes that would fill their home, and those that are known not to fit where they are. They go on, there or
/// elsewhere, when there is room. A host pauses by itself the guests that would fill it.
/// Returns whether one has to go on although home is full, since it is all that the job has.
pub(super) fn save_memory(now: Duration, table: &mut Table, sites: &Sites, orders: &mut Vec<Order>) -> bool {
    let is_working = |process: &&Process| process.role == Role::Worker && !process.lacks_room();
    let is_alone = table.processes.values().filter(is_working).nth(1).is_none();
    let (mut cannot_fit, mut chosen) = (false, Vec::new());
    let mut immature: BTreeMap<&Destination, Vec<(u64, u64, u64)>> = BTreeMap::new();
    for (&birth, process) in
        table.processes.iter().filter(|(_, process)| process.is_running() && now >= process.awake_until)
    {
        let site = &sites[&process.place];
        let is_essential = process.urgency >= Some(Urgency::Essential);
        // A launcher counts too: each child that it adds may hold a copy of its memory.
        let swells = process.meter.is_growing || (process.is_launcher(now) && process.meter.is_runnable());
        if swells && process.is_home() && site.is_out_of_memory() {
            let goes_on = process.urgency == Some(Urgency::LastResort) && is_alone;
            cannot_fit |= goes_on;
            chosen.extend((!goes_on).then_some(birth));
        } else if is_essential {
            // To hold it would only have it released again.
        } else if process.is_home() && site.pressure().is_some() && (swells || process.is_immature(&table.kinds)) {
            // Those that have yet to begin count too, or each would have until its first sample to grow in.
            chosen.push(birth);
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
