//! Making room at home for processes that can go nowhere else.
//!
//! Nobody should be killed for memory that others could give up, nor wait for it. So the job sends its own processes away, and
//! has its daemon send the guests away or to the disk.

use std::cmp::Reverse;
use std::time::Duration;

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

/// For how long each large process at home has been held for memory.
fn waits(now: Duration, table: &Table) -> impl Iterator<Item = Duration> {
    let is_large =
        |process: &&Process| process.meter.own_bytes().saturating_add(process.meter.pledge.bytes()) > TRIFLE_BYTES;
    let large = table.processes.values().filter(|process| process.is_home()).filter(is_large);
    large.filter_map(move |process| match process.state {
        State::Held { since, reason: Reason::Memory, .. } => Some(now.saturating_sub(since)),
        _ => None,
    })
}

/// Whether it is too early to let a process take home's last memory, at the risk of being killed or of killing a guest.
pub(super) fn may_yet_be_found(now: Duration, table: &Table, home: &Site) -> bool {
    let patience = if home.guests_bytes() > TRIFLE_BYTES { TIME_FOR_GUESTS } else { TIME_TO_FIND_HOST };
    waits(now, table).max().is_some_and(|longest| longest < patience)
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
