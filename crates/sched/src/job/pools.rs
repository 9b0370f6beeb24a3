//! The workers of a pool that each start a program of their own, as joblib's do.
//!
//! Natively they share home's cores, and are all ready at about the same time. Pools count on that: joblib never ends if a few
//! workers have done all the work while most are still starting. So none gets a host's core before all have started
//! (journal/bugs/joblib-exit-hangs.md).

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::Pid;

use super::process::Process;
use super::site::Site;
use super::table::{HOME_SLACK, Table};
use super::turns;

/// No worker stays for longer than this, which leaves it time to reach an idle node within the promised 30 s.
const LONGEST_START: Duration = Duration::from_secs(25);
/// A pool that has had no new worker for this long is complete.
const COMPLETE: Duration = Duration::from_secs(1);

/// What is known of the pool that a process works in.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pool {
    Intact,
    /// One of its workers has ended, so its work is under way. If it replaces them, there may always be one that is starting.
    Renewed,
}

/// A new worker starts in step with the others, unless it replaces one.
pub(super) fn join(now: Duration, table: &mut Table, pid: Pid) {
    let Some(key) = table.get(pid).map(|worker| (worker.parent, worker.kind)) else { return };
    let replaces = table.processes.values().any(|it| it.pool == Some(Pool::Renewed) && (it.parent, it.kind) == key);
    if let Some((worker, _)) = table.get_mut(pid) {
        worker.pool = Some(if replaces { Pool::Renewed } else { Pool::Intact });
        worker.joined_pool = (!replaces).then_some(now);
    }
}

/// The first worker of a pool that ends lets the others leave.
pub(super) fn note_end(table: &mut Table, pid: Pid) {
    let ended = table.get(pid).filter(|process| process.pool == Some(Pool::Intact));
    let Some(key) = ended.map(|worker| (worker.parent, worker.kind)) else { return };
    for worker in table.processes.values_mut().filter(|it| it.pool.is_some() && (it.parent, it.kind) == key) {
        (worker.pool, worker.joined_pool) = (Some(Pool::Renewed), None);
    }
}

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
        let has_started = workers.iter().all(|worker| worker.start.has_loaded() || !worker.start.is_advancing())
            && workers.iter().any(|worker| worker.start.has_loaded() && worker.meter.is_runnable());
        if is_small || is_too_much || has_started {
            workers.into_iter().for_each(|worker| worker.joined_pool = None);
        }
    }
}
