//! The workers of a pool that each start a program of their own, as joblib's do.
//!
//! Natively they share home's cores, and are all ready at about the same time. Pools count on that: joblib never ends if a few
//! workers have done all the work while most are still starting. So none gets a host's core before all have started
//! (journal/bugs/joblib-exit-hangs.md).

use std::collections::BTreeMap;
use std::time::Duration;

use super::process::Process;
use super::site::Site;
use super::table::{HOME_SLACK, Table};
use super::turns;

/// No worker stays for longer than this, which leaves it time to reach an idle node within the promised 30 s.
const LONGEST_START: Duration = Duration::from_secs(25);
/// A pool that has had no new worker for this long is complete.
const COMPLETE: Duration = Duration::from_secs(1);

/// Lets the workers of each pool leave that has started, is too small to matter, or is too much for home.
/// `slots` are home's, unless the job's user has limited its cores.
pub(super) fn end_starts(now: Duration, table: &mut Table, home: &Site, slots: Option<u32>) {
    let mut pools: BTreeMap<_, Vec<&mut Process>> = BTreeMap::new();
    for process in table.processes.values_mut().filter(|process| process.joined_pool.is_some()) {
        pools.entry((process.parent, process.kind)).or_default().push(process);
    }
    for workers in pools.into_values() {
        let ages = || workers.iter().filter_map(|worker| worker.joined_pool).map(|joined| now.saturating_sub(joined));
        let is_small = workers.len() as u32 <= slots.unwrap_or(0) + HOME_SLACK && ages().all(|age| age >= COMPLETE);
        let is_too_much = workers.len() as u32 > turns::most_side_by_side(slots)
            || ages().any(|age| age >= LONGEST_START)
            || home.pressure().is_some()
            || workers.iter().any(|worker| worker.lacks_memory());
        // Those that have only fallen asleep have no use for a core yet.
        let has_started = workers.iter().all(|worker| !worker.start.is_advancing())
            && workers.iter().any(|worker| !worker.start.is_under_way() && worker.meter.is_runnable());
        if is_small || is_too_much || has_started {
            workers.into_iter().for_each(|worker| worker.joined_pool = None);
        }
    }
}
