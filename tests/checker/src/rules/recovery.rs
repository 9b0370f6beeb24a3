//! What changes with `--recover`: a process may outlive its host, and a new body then takes its old steps again.
//!
//! Without the flag, nothing here accuses or excuses anybody.

use std::collections::BTreeSet;

use super::loss::{LIMIT_SECONDS, LOST, is_final, strikes};
use crate::entry::Entry;
use crate::history::{History, Instance, Process};
use crate::record::{Blow, Slot, Time};

/// Whether this step may have been taken with another mark than the one that counts. It must be the last that its copy began
/// in that thread, with a write that never returned. And either the copy was struck, and took with it a reading that home never
/// had; or it was a replay that went another way, and the process never got further.
pub fn may_be_undone(history: &History, process: &Process, copy: &Instance, slot: &Slot) -> bool {
    if !history.record.run.recover || !copy.is_body || slot.returned == slot.step {
        return false;
    }
    let mut shown = copy.sightings.iter().flat_map(|(_, card)| &card.slots);
    if shown.any(|other| other.thread == slot.thread && other.returned >= slot.step) {
        return false;
    }
    let taken_over = taken_over(process, copy, slot).unwrap_or(Time::INFINITY);
    let mut shown_later =
        copy.sightings.iter().filter(|(scan, _)| scan.from > taken_over).flat_map(|(_, card)| &card.slots);
    if shown_later.any(|other| other.thread == slot.thread && other.step < slot.step) {
        return false;
    }
    let was_struck = history.blows().any(|blow| blow.begun < taken_over && strikes(history, process, copy, blow));
    let is_last = process.copies.iter().all(|other| other.first_seen() <= copy.first_seen());
    was_struck || is_last && was_listed(history, process, copy.first_seen() - 1.0, copy.gone) && !ran_on(process, copy)
}

/// When the log had this step, if the copy is too old to be replaying it. By then the copy must have begun the step and been
/// struck, or else two copies ran side by side.
fn taken_over(process: &Process, copy: &Instance, slot: &Slot) -> Option<Time> {
    let (position, entry) = process.steps.get(&slot.thread)?.iter().find(|(_, entry)| entry.step == slot.step)?;
    process.written_by(*position).filter(|_| copy.was_there_before(process.time_of(entry)))
}

fn ran_on(process: &Process, copy: &Instance) -> bool {
    process.entries.last().is_some_and(|(_, entry)| process.time_of(entry) > copy.first_seen())
}

pub fn was_listed(history: &History, process: &Process, from: Time, to: Time) -> bool {
    history.recovery_listings(process).any(|(listing, is_listed)| is_listed && from < listing.to && listing.from < to)
}

/// Whether, between two times, it was listed as recovering, or a body of it had been struck and home need not have known yet.
pub fn was_under_way(history: &History, process: &Process, from: Time, to: Time) -> bool {
    let is_recent = |blow: &&Blow| blow.begun < to && from < blow.struck + LIMIT_SECONDS;
    let hits = |blow| process.bodies().any(|body| strikes(history, process, body, blow));
    history.record.run.recover
        && (was_listed(history, process, from, to) || history.blows().filter(is_recent).any(hits))
}

/// Whether its body may sit out this pause or cut. The process must be listed as recovering in time, and the fault must be
/// part of an outage by then.
pub fn may_rejoin(history: &History, process: &Process, blow: &Blow) -> bool {
    let home = process.lane.home.node;
    let deadline = history.deadline(home, blow.struck, LIMIT_SECONDS);
    let concurrent = || history.blows().filter(|other| other.begun < deadline && blow.begun < other.mended);
    let nodes = BTreeSet::from_iter(history.record.scans.keys().map(|boot| boot.node).filter(|node| *node != home));
    let is_parted = |node| concurrent().any(|other| other.fault.separates(home, node));
    let job = history.processes.values().filter(|other| std::ptr::eq(other.lane, process.lane));
    let lasting = job.flat_map(Process::bodies).filter(|it| it.was_there_before(blow.struck) && it.gone > deadline);
    let is_sound = |node: &_| nodes.contains(node) && !is_parted(*node);
    let sound_hosts = BTreeSet::from_iter(lasting.map(|body| body.boot.node).filter(is_sound)).len();
    let parted = nodes.iter().filter(|node| is_parted(**node)).count();
    history.record.run.recover
        && was_listed(history, process, blow.struck, deadline)
        && is_outage(parted, nodes.len(), sound_hosts, blow.mending - deadline)
}

/// By the table in recovery.md. Any of the `parted` nodes may have been one of the job's hosts.
pub(super) fn is_outage(parted: usize, other_nodes: usize, sound_hosts: usize, waited_seconds: Time) -> bool {
    parted >= other_nodes.max(2) || parted >= sound_hosts.max(3) && waited_seconds <= 90.0
}

/// Whether a loss that was seen at `seen` came at the end of a replay: the last listing that had the process alive
/// showed it as recovering.
pub fn was_replayed_until(history: &History, process: &Process, seen: Time) -> bool {
    let (home, alive) = (process.lane.home.node, process.last_alive());
    let last = history.recovery_listings(process).filter(|(listing, _)| listing.to < alive).last();
    let is_listed = last.is_some_and(|(_, is_listed)| is_listed) || was_listed(history, process, alive - 1.0, seen);
    process.status() == Some(LOST) && is_listed && seen <= history.deadline(home, alive, LIMIT_SECONDS)
}

/// Within 10 s of its host's death a process has ended, or is listed as recovering, or has another copy.
pub fn recovery_in_time(history: &History, process: &Process) -> Option<String> {
    if !history.record.run.recover {
        return None;
    }
    let deaths = || history.blows().filter(|blow| is_final(history, process, blow));
    let alive = process.last_alive();
    process.bodies().find_map(|body| {
        let blow = deaths().find(|blow| strikes(history, process, body, blow))?;
        let (from, to) = (blow.struck, history.deadline(process.lane.home.node, blow.struck, LIMIT_SECONDS));
        let is_dead = |copy| deaths().any(|death| death.struck <= from && strikes(history, process, copy, death));
        let mut others = process.copies.iter().chain(&process.shadows).filter(|other| !is_dead(other));
        // A copy that is merely there at first may be half a move, which cannot go on.
        let has_other = others.any(|other| {
            (from..to).contains(&other.first_seen())
                || other.first_seen() < to && to < other.gone
                || other.advances().any(|advance| from < advance.from && advance.from < to)
        });
        let was_told = |entry: &Entry| process.time_of(&Entry { clocks: entry.told, ..*entry }) > from;
        let wrote = process.entries.iter().any(|(_, entry)| was_told(entry) && process.time_of(entry) < to);
        let is_at_home = process.listings(from, to).any(|(_, listed)| listed.is_some_and(|listed| listed.native));
        let is_kept = alive < to || has_other || wrote || is_at_home || was_listed(history, process, from, to);
        let (time, blow) = (history.clock(to), history.describe(blow));
        (!is_kept).then(|| format!("had neither ended nor begun to recover at {time}, after {blow}"))
    })
}
