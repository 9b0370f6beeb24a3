//! A replay comes before a younger sibling that has got the same core, as those do that start when an outage ends.

use std::collections::BTreeSet;
use std::time::Duration;

use super::claims::Sites;
use super::process::Process;
use super::table::Table;
use super::{Order, Reason};

/// The host may yet grant a further core.
const PATIENCE: Duration = Duration::from_secs(1);

/// Holds one such sibling on each host. It is then first in the queue for a core.
pub(super) fn make_way(now: Duration, table: &mut Table, sites: &Sites, orders: &mut Vec<Order>) {
    let mut chosen = BTreeSet::new();
    for replay in table.processes.values().filter(|it| it.meter.is_replaying() && it.is_busy() && !it.is_home()) {
        let site = &sites[&replay.place];
        if site.cores() == 0 || site.oversubscribed_since().is_none_or(|since| now < since + PATIENCE) {
            continue;
        }
        let may_wait = |process: &Process| {
            let is_there = process.place == replay.place && process.is_running() && process.is_busy();
            let is_free = process.children == 0 && now >= process.awake_until && !process.meter.is_replaying();
            is_there && is_free && process.meter.cpu() < replay.meter.cpu() / 2
        };
        let members = site.members.iter().filter_map(|birth| table.processes.get_key_value(birth));
        chosen.extend(members.filter(|(_, process)| may_wait(process)).map(|(birth, _)| *birth).max());
    }
    for birth in chosen {
        table.processes.entry(birth).and_modify(|process| {
            process.hold(now, Reason::Replay);
            orders.push(Order::Hold(process.pid));
        });
    }
}
