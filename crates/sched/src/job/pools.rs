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

/// A worker's part in keeping count of its pool.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pool {
    Member,
    /// It keeps the place of one that has ended. So the places go with a pool that closes, and the next pool finds none.
    KeepsPlace,
}

/// The workers of a pool that this process is in, or would be.
fn members(table: &mut Table, pid: Pid) -> impl Iterator<Item = &mut Process> {
    let key = table.get(pid).map(|worker| (worker.parent, worker.kind));
    table.processes.values_mut().filter(move |it| it.pool.is_some() && Some((it.parent, it.kind)) == key)
}

/// A new worker takes the place of one that has ended. If there is none the pool grows, and all of it that is at home waits.
pub(super) fn join(now: Duration, table: &mut Table, pid: Pid) {
    table.get_mut(pid).into_iter().for_each(|(worker, _)| worker.pool = Some(Pool::Member));
    if let Some(keeper) = members(table, pid).find(|it| it.pool == Some(Pool::KeepsPlace)) {
        keeper.pool = Some(Pool::Member);
        return;
    }
    for worker in members(table, pid).filter(|it| it.is_home() && !it.is_moving()) {
        worker.joined_pool.get_or_insert(now);
    }
}

/// A worker that ends leaves its place. If it was still waiting, the work is under way, and the others wait no longer.
pub(super) fn note_end(table: &mut Table, pid: Pid) {
    let Some(&Process { pool: Some(part), joined_pool, .. }) = table.get(pid) else { return };
    let places = 1 + usize::from(part == Pool::KeepsPlace);
    let others = members(table, pid).filter(|it| it.pid != pid && it.pool == Some(Pool::Member));
    others.take(places).for_each(|worker| worker.pool = Some(Pool::KeepsPlace));
    if joined_pool.is_some() {
        members(table, pid).for_each(|worker| worker.joined_pool = None);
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
