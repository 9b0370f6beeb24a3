//! Evens out the speeds of siblings that share cores, by stopping the one that is ahead for a few milliseconds.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::local::Destination;

use super::claims::Sites;
use super::process::{Process, State};
use super::table::Table;
use super::{Order, Reason};

/// Long enough for the kernel to move another process to the core that has fallen idle.
const PAUSE: Duration = Duration::from_millis(8);
/// Pauses on a node are this far apart, so that each is judged by a new report.
const PERIOD: Duration = Duration::from_millis(260);
/// The kernel chooses which of a pair gains by a pause. One that is this far behind has lost several times running.
const LONG_LAG: Duration = Duration::from_millis(400);

/// With five processes on four cores, Linux leaves three alone and two at half speed, so that the two end long after the
/// three. When one that is alone stops for a moment, one of the two takes its core, and the pair has changed.
pub(super) fn even_out(now: Duration, table: &mut Table, sites: &mut Sites, orders: &mut Vec<Order>) {
    let mut sharing: BTreeMap<Destination, Vec<&mut Process>> = BTreeMap::new();
    for process in table.processes.values_mut().filter(|process| process.is_running() && process.is_busy()) {
        let site = &sites[&process.place];
        let only_computes =
            process.meter.speed_despite_calls() == 1.0 && process.meter.demand() < 1.5 && !process.has_many_children();
        if site.oversubscribed_since().is_some()
            && site.core_fraction().is_none()
            && now >= site.next_time_slice
            && only_computes
        {
            sharing.entry(process.place.clone()).or_default().push(process);
        }
    }
    for (place, mut processes) in sharing {
        sites.entry(place).and_modify(|site| site.next_time_slice = now + PERIOD);
        processes.sort_by_key(|process| process.meter.cpu());
        let mean = processes.iter().map(|process| process.meter.latest_rate).sum::<f32>() / processes.len() as f32;
        let (fast, slow): (Vec<_>, Vec<_>) =
            processes.into_iter().partition(|process| process.meter.latest_rate > mean);
        let last_cpu = slow.first().map_or(Duration::ZERO, |last| last.meter.cpu());
        let (passing, slow): (Vec<_>, Vec<_>) =
            slow.into_iter().partition(|process| process.meter.cpu() > last_cpu + LONG_LAG);
        let (mut pauses, ahead_since) = (Vec::new(), if passing.is_empty() { now } else { now + PAUSE });
        for (ahead, behind) in fast.into_iter().rev().zip(slow) {
            if ahead.meter.cpu() > behind.meter.cpu() + PERIOD / 2
                && ahead.meter.latest_rate > 1.2 * behind.meter.latest_rate
            {
                pauses.push((ahead, ahead_since));
            }
        }
        // Those that may share the last one's core stop too. They go on first, and so wake on the core that is idle.
        if !pauses.is_empty() {
            pauses.extend(passing.into_iter().map(|process| (process, now)));
        }
        for (process, since) in pauses {
            process.hold(since, Reason::TimeSlice);
            orders.push(Order::Hold(process.pid));
        }
    }
}

/// Lets those go on that have made way for a sibling. Returns whether any has yet to.
pub(super) fn resume(now: Duration, table: &mut Table, orders: &mut Vec<Order>) -> bool {
    let mut any_left = false;
    for process in table.processes.values_mut() {
        match process.state {
            State::Held { reason: Reason::TimeSlice, since, .. } if now >= since + PAUSE => {
                process.run(&table.kinds);
                orders.push(Order::Release(process.pid));
            }
            State::Held { reason: Reason::TimeSlice, .. } => any_left = true,
            _ => {}
        }
    }
    any_left
}
