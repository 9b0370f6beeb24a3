//! Making room at home for processes that can go nowhere else.
//!
//! Nobody should be killed for memory that others could give up, nor wait for it. So the job sends its own processes away, and
//! has its daemon send the guests away or to the disk.

use std::cmp::Reverse;
use std::time::Duration;

use roam_protocol::local::Destination;

use super::claims::Sites;
use super::process::{Process, State};
use super::site::Site;
use super::table::{Birth, Table};
use super::{Reason, STAY};

/// Less than this is no use to move for, and fits in the memory that home never grants.
const TRIFLE_BYTES: u64 = 16 << 20;
/// Within this time, a process that is held for memory gets a host if one has room.
const TIME_TO_FIND_HOST: Duration = Duration::from_secs(2);
/// Guests that have neither left nor gone to the disk in this time are not waited for.
const TIME_FOR_GUESTS: Duration = Duration::from_secs(30);
/// A job's only large process waits this long for siblings that compute, if they have no more than this memory together.
const TIME_FOR_SMALL_SIBLINGS: Duration = Duration::from_secs(10);
const SIBLINGS_TRIFLE_BYTES: u64 = 64 << 20;
/// Home's other jobs cannot be asked for their memory, but their processes leave as hosts come free.
const TIME_FOR_OTHER_JOBS: Duration = Duration::from_secs(60);

fn size(process: &Process) -> u64 {
    process.meter.own_bytes().saturating_add(process.meter.pledge.bytes())
}

pub(super) fn is_large(process: &Process) -> bool {
    size(process) > TRIFLE_BYTES
}

/// How long a job waits for those before it takes home's last memory, which could kill their processes as well as its own.
pub(super) fn time_for_other_jobs(home: &Site) -> Duration {
    if home.other_jobs_bytes() > TRIFLE_BYTES { TIME_FOR_OTHER_JOBS } else { Duration::ZERO }
}

/// For how long each large process at home has been held for memory.
fn waits(now: Duration, table: &Table) -> impl Iterator<Item = Duration> {
    let large = table.processes.values().filter(|process| process.is_home() && is_large(process));
    large.filter_map(move |process| match process.state {
        State::Held { since, reason: Reason::Memory, .. } => Some(now.saturating_sub(since)),
        _ => None,
    })
}

/// Whether it is too early to let a process take home's last memory, at the risk of being killed or of killing a guest.
pub(super) fn may_yet_be_found(now: Duration, table: &Table, home: &Site) -> bool {
    let patience = if home.guests_bytes() > TRIFLE_BYTES { TIME_FOR_GUESTS } else { TIME_TO_FIND_HOST };
    waits(now, table).max().is_some_and(|longest| longest < patience.max(time_for_other_jobs(home)))
}

/// The job's only large process, if it has waited long at home for memory that no wait is likely to bring. Its siblings have
/// none to give up, and may well be waiting for it.
pub(super) fn waiting_in_vain(now: Duration, table: &Table, sites: &Sites) -> Option<Birth> {
    let (birth, process) = only_large(table)?;
    let State::Held { since, reason: Reason::Memory, .. } = process.state else { return None };
    let bytes = process.meter.resident_bytes().saturating_add(process.meter.pledge.bytes());
    let has_host = sites.iter().any(|(place, site)| *place != Destination::Home && site.spare_bytes(true) > bytes);
    let has_waited =
        now >= since + TIME_FOR_SMALL_SIBLINGS && !may_yet_be_found(now, table, &sites[&Destination::Home]);
    (process.is_home() && !process.is_stopped && has_waited && !has_host).then_some(birth)
}

/// Small processes may have much together, and give that up as they end.
pub(super) fn only_large(table: &Table) -> Option<(Birth, &Process)> {
    let (birth, large) = table.processes.iter().max_by_key(|(_, process)| size(process))?;
    let others = table.processes.values().filter(|process| process.pid != large.pid);
    let others_bytes = others.map(size).fold(table.backlog.bytes, u64::saturating_add);
    (size(large) > SIBLINGS_TRIFLE_BYTES && others_bytes <= SIBLINGS_TRIFLE_BYTES).then_some((*birth, large))
}

/// What home lacks for the smallest of the processes that have to come there for a call.
fn missing_bytes(table: &Table, home: &Site) -> u64 {
    let waiting = table.processes.values().filter(|process| process.needs_home && !process.is_moving());
    let least_bytes = waiting.map(Process::bytes_to_return).min().filter(|bytes| home.can_make_room_for(*bytes));
    least_bytes.map_or(0, |bytes| bytes - home.room_for_return())
}

/// `is_stalled`: none of the job's processes computes.
pub(super) fn needs_guests_memory(now: Duration, table: &Table, home: &Site, is_stalled: bool) -> bool {
    let is_held_up = || is_stalled && waits(now, table).any(|wait| wait >= TIME_TO_FIND_HOST / 2);
    let is_in_the_way = || match missing_bytes(table, home) {
        0 => false,
        bytes => is_stalled || bytes <= home.guests_bytes(),
    };
    home.guests_bytes() > TRIFLE_BYTES && (is_held_up() || is_in_the_way())
}

/// The processes that should leave home for one that has to come there. Those that have only just begun may soon end.
pub(super) fn in_the_way(now: Duration, table: &Table, home: &Site) -> Vec<Birth> {
    let mut missing_bytes = missing_bytes(table, home);
    if missing_bytes == 0 {
        return Vec::new();
    }
    let is_candidate = |process: &Process| {
        let has_settled = process.may_move(now) && now >= process.since + STAY;
        process.is_home() && process.meter.own_bytes() > TRIFLE_BYTES && (process.is_moving() || has_settled)
    };
    let mut candidates: Vec<_> = table.processes.iter().filter(|(_, process)| is_candidate(process)).collect();
    candidates.sort_by_key(|(_, process)| Reverse((process.is_moving(), process.meter.own_bytes())));
    let needed = candidates.into_iter().take_while(|(_, process)| {
        let is_needed = missing_bytes > 0;
        missing_bytes = missing_bytes.saturating_sub(process.meter.own_bytes());
        is_needed
    });
    needed.map(|(birth, _)| *birth).collect()
}
