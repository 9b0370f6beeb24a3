//! Output is in home's files once, in order, and from the moment that `write` returns.

use super::{Rule, Verdict};
use crate::entry::Kind;
use crate::history::{History, Process};

pub fn once_and_in_order(_: &History, process: &Process) -> Option<String> {
    let twice = [Kind::Hello, Kind::Goodbye].into_iter().find(|kind| process.of_kind(*kind).count() > 1);
    twice.map(|kind| format!("wrote {kind:?} twice")).or_else(|| {
        process.steps.iter().find_map(|(thread, steps)| {
            let (due, (position, entry)) = (1..).zip(steps).find(|(due, (_, entry))| entry.step != *due)?;
            Some(format!("has step {} of thread {thread} at entry {position}, where {due} is due", entry.step))
        })
    })
}

pub fn returned_is_written(history: &History, process: &Process) -> Option<String> {
    // What is in the pipe goes with a crashed home.
    let pipe_was_emptied = history.crash_of(process.lane.home).is_none();
    let written = process.steps.values().map(Vec::len).sum::<usize>() as u64;
    if let Some(goodbye) = process.of_kind(Kind::Goodbye).find(|goodbye| pipe_was_emptied && goodbye.step > written) {
        return Some(format!("made {} writes, of which the log has {written}", goodbye.step));
    }
    let sightings = process.copies.iter().flat_map(|copy| copy.sightings.iter().map(|seen| (copy.boot.node, seen)));
    for (node, (scan, card)) in sightings {
        for slot in card.slots.iter().filter(|slot| slot.returned > 0) {
            let steps = process.steps.get(&slot.thread).map_or(&[][..], Vec::as_slice);
            let is_direct = steps.first().is_some_and(|(_, entry)| entry.relayed_ns == 0);
            let claim = || format!("had {slot:?} on n{node} at {}", history.clock(scan.to));
            let Some((position, _)) = steps
                .iter()
                .skip(slot.returned as usize - 1)
                .chain(steps)
                .find(|(_, entry)| entry.step == slot.returned)
            else {
                if is_direct || pipe_was_emptied {
                    return Some(format!("{}, but that write never reached the log", claim()));
                }
                continue;
            };
            let later = process.home_scans.get(process.home_scans.partition_point(|home| home.from <= scan.to));
            if let Some(later) = later
                && is_direct
                && later.logs.get(&process.lane.name).is_some_and(|entries| entries <= position)
            {
                return Some(format!(
                    "{}, but that write was not in the log at {}",
                    claim(),
                    history.clock(later.from)
                ));
            }
        }
    }
    None
}

pub fn silent_after_its_end(_: &History, process: &Process) -> Option<String> {
    let (end, _) = process.waited?;
    let (position, entry) =
        process.entries.iter().find(|(position, entry)| *position > end && entry.relayed_ns == 0)?;
    Some(format!("was waited for at entry {end}, and wrote a {:?} at entry {position}", entry.kind))
}

/// No call fails or comes up short, no memory changes by itself, and the log holds only what was written.
pub fn no_surprises(history: &History, verdict: &mut Verdict) {
    for (lane, log) in history.record.run.lanes.iter().zip(&history.record.logs) {
        for (position, entry) in log.iter().enumerate() {
            let evidence = match entry.kind {
                Kind::Complaint => {
                    format!("{} failed the check at line {} with errno {}", entry.token, entry.subject, entry.value)
                }
                Kind::Garbage => "garbage".into(),
                _ => continue,
            };
            verdict.breach(Rule::NoSurprises, format!("{evidence}, at entry {position} of {}", lane.name));
        }
    }
}
