//! Output is in home's files once, in order, and from the moment that `write` returns.

use std::collections::HashMap;

use super::{Rule, Verdict};
use crate::entry::Kind;
use crate::history::{History, Process};
use crate::record::{Slot, Time};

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
    let positions: HashMap<_, _> =
        process.steps.values().flatten().map(|(position, entry)| ((entry.thread, entry.step), *position)).collect();
    let missing = |seen: Time, slot: &Slot| {
        let is_direct = process.steps.get(&slot.thread).is_some_and(|steps| steps[0].1.relayed_ns == 0);
        let Some(position) = positions.get(&(slot.thread, slot.returned)) else {
            return (is_direct || pipe_was_emptied).then(|| "never reached the log".to_owned());
        };
        let later = process.home_scans.get(process.home_scans.partition_point(|scan| scan.from <= seen))?;
        let is_late = is_direct && later.logs.get(&process.lane.name)? <= position;
        is_late.then(|| format!("was not in the log at {}", history.clock(later.from)))
    };
    process.copies.iter().find_map(|copy| {
        let slots = copy.sightings.iter().flat_map(|(scan, card)| card.slots.iter().map(|slot| (scan.to, slot)));
        slots.filter(|(_, slot)| slot.returned > 0).find_map(|(seen, slot)| {
            let fate = missing(seen, slot)?;
            Some(format!("had {slot:?} on n{} at {}, but that write {fate}", copy.boot.node, history.clock(seen)))
        })
    })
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
