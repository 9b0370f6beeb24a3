//! At most one copy of a process runs, and none once the process is over.

use std::collections::HashMap;

use super::loss::LIMIT_SECONDS;
use super::{Rule, Verdict, recovery};
use crate::entry::seal;
use crate::history::{History, Instance, Process};
use crate::record::{Fault, Time};

/// Two copies that take the same step read different clocks in it, however briefly both ran.
pub fn one_history(history: &History, process: &Process) -> Option<String> {
    let logged = process.steps.values().flatten();
    let mut readings: HashMap<_, _> = logged.map(|(_, entry)| ((entry.thread, entry.step), entry.subject)).collect();
    for copy in &process.copies {
        for (scan, slot) in
            copy.sightings.iter().flat_map(|(scan, card)| card.slots.iter().map(move |slot| (scan, slot)))
        {
            if recovery::may_be_undone(history, process, copy, slot) {
                continue;
            }
            let known = *readings.entry((slot.thread, slot.step)).or_insert(slot.mark);
            if known != slot.mark {
                let (node, time) = (copy.boot.node, history.clock(scan.to));
                return Some(format!(
                    "took a step twice: n{node} had {slot:?} at {time}, but another copy read {known}"
                ));
            }
        }
    }
    None
}

/// Each step's mark is made from the one before, so a process must remember what the log says that it wrote.
pub fn one_past(_: &History, process: &Process) -> Option<String> {
    process.steps.values().flat_map(|steps| steps.windows(2)).find_map(|pair| {
        let ((_, earlier), (position, later)) = (pair[0], pair[1]);
        let (remembered, written) = (later.subject >> 32, seal(&[earlier.subject]) & 0xffff_ffff);
        let is_wrong = later.step == earlier.step + 1 && remembered != 0 && remembered != written;
        is_wrong.then(|| format!("remembered at entry {position} another step {} than it had written", earlier.step))
    })
}

/// A body never runs again once another copy has. (The process at home does, after a return.)
pub fn one_copy_runs(history: &History, process: &Process) -> Option<String> {
    process.bodies().find_map(|body| {
        let (first, last) = (body.runs().next()?.to, body.runs().last()?.from);
        process.copies.iter().filter(|other| !std::ptr::eq(*other, body)).find_map(|other| {
            let run = other.runs().find(|run| first <= run.from && run.to <= last)?;
            let (one, two, time) = (body.boot.node, other.boot.node, history.clock(run.from));
            Some(format!("gained CPU time on n{two} at {time}, and on n{one} both before and after"))
        })
    })
}

/// A lost body is frozen before home says so. One that home's user killed may run until the news reaches it.
pub fn still_after_its_end(history: &History, process: &Process) -> Option<String> {
    let end = process.waited_at()?;
    let grace = if process.status() == Some(super::loss::LOST) { 0.0 } else { LIMIT_SECONDS };
    // The reading of a parent that is away may lag, but the log shows by when it was written.
    let (position, _) = process.waited?;
    let end = if process.waited?.1.pid == process.overseer.pid { end } else { process.written_by(position)? };
    process.bodies().find_map(|body| runs_after(history, body, end + grace, "it had been waited for"))
}

pub fn still_after_homes_crash(history: &History, process: &Process) -> Option<String> {
    let crash = history.crash_of(process.lane.home)?;
    process.bodies().find_map(|body| runs_after(history, body, crash.struck + LIMIT_SECONDS, "its home had crashed"))
}

/// A host that wakes from a pause wakes its bodies too, and has to be given time to notice.
fn runs_after(history: &History, body: &Instance, limit: Time, because: &str) -> Option<String> {
    let pauses = || history.blows().filter(|blow| blow.fault == Fault::Pause(body.boot.node));
    let just_woken = |time: Time| pauses().any(|pause| pause.begun < time && time < pause.mended + LIMIT_SECONDS);
    let run = body.runs().find(|run| run.from > limit && !just_woken(run.from))?;
    Some(format!("ran on n{} after {}, though {because}", body.boot.node, history.clock(run.from)))
}

/// Half-built bodies and templates have no card to say whose they are. None may outlast the last job.
pub fn no_blanks_left(history: &History, verdict: &mut Verdict) {
    let has_ended = |process: &Process| process.waited.is_some() || history.crash_of(process.lane.home).is_some();
    if !history.processes.values().all(has_ended) {
        return;
    }
    for (boot, scans) in history.record.scans.iter().filter(|(boot, _)| history.crash_of(**boot).is_none()) {
        for blank in scans.last().into_iter().flat_map(|scan| &scan.blanks) {
            verdict.breach(Rule::NothingLeftBehind, format!("n{} still had a guest, PID {}", boot.node, blank.copy.0));
        }
    }
}

pub fn nothing_left_behind(history: &History, process: &Process) -> Option<String> {
    let is_over = process.waited.is_some() || history.crash_of(process.lane.home).is_some();
    let left = process.bodies().find(|body| body.gone.is_infinite() && history.crash_of(body.boot).is_none())?;
    is_over.then(|| format!("is over, but its memory was still on n{} when the run ended", left.boot.node))
}
