//! PIDs, the host name, listings, signals and exit statuses are those of home.

use super::Verdict;
use super::loss::{KILLED, LOST, was_disturbed};
use crate::entry::Kind;
use crate::history::{History, Process};
use crate::record::Listed;

/// `roam run` could not start the job.
pub const REFUSED: u64 = 125;

pub fn homes_identity(_: &History, process: &Process) -> Option<String> {
    let mut parent = process.born.map(|born| born.pid);
    for (position, entry) in &process.entries {
        let adopted = entry.parent == process.overseer.pid;
        let first_tid = process.steps.get(&entry.thread).filter(|_| entry.thread > 0).map(|steps| steps[0].1.tid);
        let wrong = [
            ("PID", entry.pid != process.pid),
            ("host name", entry.host != process.overseer.host),
            ("thread ID", entry.tid != first_tid.unwrap_or(process.pid) || first_tid == Some(process.pid)),
            ("parent", !adopted && entry.parent != *parent.get_or_insert(entry.parent)),
        ];
        if let Some((what, _)) = wrong.iter().find(|(_, wrong)| *wrong) {
            return Some(format!("saw the wrong {what} at entry {position}: {entry:?}"));
        }
    }
    None
}

/// From its first entry to its last step, `ps` at home shows it alive under its own name.
pub fn listed_at_home(history: &History, process: &Process) -> Option<String> {
    // A reading is never ahead of home but may lag, so the start is taken from the log's length.
    let (first, _) = process.entries.first()?;
    let started = process.home_scans.iter().find(|scan| scan.logs.get(&process.lane.name) > Some(first))?;
    let last = process.time_of(process.entries.last()?.1);
    let is_wrong = |listed: Option<&Listed>| listed.is_none_or(|it| it.ended || it.alias.is_some());
    let (scan, listed) = process.listings(started.to, last).find(|(_, listed)| is_wrong(*listed))?;
    Some(format!("was alive at {}, but home listed {listed:?}", history.clock(scan.from)))
}

/// Queued signals come once, in order and from their sender, and none is lost; a fatal one is fatal.
pub fn signals_arrive(_: &History, process: &Process) -> Option<String> {
    let queued = process.signals_sent.iter().filter(|sent| sent.step > 0).count() as u64;
    let mut count = 0;
    for got in process.of_kind(Kind::Got) {
        count += 1;
        if got.step != count || count > queued || got.subject != process.overseer.pid {
            return Some(format!("got signal {} from PID {} where {count} of {queued} was due", got.step, got.subject));
        }
    }
    let goodbye = process.of_kind(Kind::Goodbye).next()?;
    let mut before = process.signals_sent.iter().filter(|sent| sent.clocks.monotonic_ns < goodbye.told.monotonic_ns);
    let missed = before.find(|sent| sent.step == 0 || sent.step > count)?;
    Some(format!("went on to its end without signal {} (number {}), sent well before", missed.value, missed.step))
}

/// Only a figure, since no document gives signals an exact limit.
pub fn time_signals(history: &History, process: &Process, verdict: &mut Verdict) {
    for (sent, got) in process.signals_sent.iter().filter(|sent| sent.step > 0).zip(process.of_kind(Kind::Got)) {
        let (from, to) = (process.time_of(sent), process.time_of(got));
        let is_slowest = verdict.slowest_signal.as_ref().is_none_or(|(seconds, _)| to - from > *seconds);
        if is_slowest && !was_disturbed(history, process, from, to) {
            let evidence = format!("{} got it at {}, after {:.2} s", process.token, history.clock(to), to - from);
            verdict.slowest_signal = Some((to - from, evidence));
        }
    }
}

/// Its parent is told what it exited with, or a signal that was sent. Losses have rules of their own.
pub fn true_status(_: &History, process: &Process) -> Option<String> {
    let status = process.status()?;
    let is_true = [LOST, KILLED].contains(&status)
        || process.of_kind(Kind::Goodbye).any(|goodbye| goodbye.value == status)
        || process.signals_sent.iter().any(|sent| sent.step == 0 && 128 + sent.value == status)
        || process.of_kind(Kind::Complaint).next().is_some()
        || status == REFUSED && process.entries.is_empty();
    (!is_true).then(|| format!("ended with {status}, which it did not exit with and nobody sent"))
}
