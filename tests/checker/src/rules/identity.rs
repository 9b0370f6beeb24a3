//! PIDs, the host name, listings, signals and exit statuses are those of home.

use super::loss::{HARMLESS_SECONDS, KILLED, LIMIT_SECONDS, LOST, was_disturbed};
use super::{Rule, Verdict};
use crate::entry::{Kind, OVERSEER};
use crate::history::{History, Process};
use crate::record::{Fault, Listed, Part, Time};

/// `roam run` could not start the job.
pub const REFUSED: u64 = 125;
/// A move may keep a signal waiting for about a second. The rest is for guests that share a core, which the scans cannot time.
const HANDLER_SECONDS: Time = 10.0;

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
    let started = process.written_by(*first)?;
    let last = process.time_of(process.entries.last()?.1);
    let is_wrong = |listed: Option<&Listed>| listed.is_none_or(|it| it.ended || it.alias.is_some());
    let (scan, listed) = process.listings(started, last).find(|(_, listed)| is_wrong(*listed))?;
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

/// A handler runs soon, unless a fault is in the way. On a flooded link the handlers' own calls pile up, so there this is only a figure.
pub fn time_signals(history: &History, process: &Process, verdict: &mut Verdict) {
    for (sent, got) in process.signals_sent.iter().filter(|sent| sent.step > 0).zip(process.of_kind(Kind::Got)) {
        let (from, to) = (process.time_of(sent), process.time_of(got));
        let is_late = to - from > HANDLER_SECONDS && !may_be_held_up(history, process, to - HANDLER_SECONDS, to);
        if is_late && !history.record.run.flooded {
            let evidence = format!("got signal {} at {}, after {:.2} s", got.step, history.clock(to), to - from);
            verdict.accuse(Rule::SignalsArrive, process, Some(evidence));
        }
        let is_slowest = verdict.slowest_signal.as_ref().is_none_or(|(seconds, _)| to - from > *seconds);
        if is_slowest && !was_disturbed(history, process, from, to) {
            let evidence = format!("{} got it at {}, after {:.2} s", process.token, history.clock(to), to - from);
            verdict.slowest_signal = Some((to - from, evidence));
        }
    }
}

/// A process may be frozen for a move to any node, and the scans show nothing of that if the node does not answer.
fn may_be_held_up(history: &History, process: &Process, from: Time, to: Time) -> bool {
    let mut recent = history.blows().filter(|blow| blow.begun < to && from < blow.mended + HARMLESS_SECONDS);
    was_disturbed(history, process, from, to)
        || recent.any(|blow| matches!(blow.fault, Fault::Crash { .. } | Fault::Pause(_) | Fault::Partition { .. }))
}

/// Its parent is told what it exited with, or a signal that was sent. Losses have rules of their own.
pub fn true_status(history: &History, process: &Process) -> Option<String> {
    let status = process.status()?;
    let is_true = [LOST, KILLED].contains(&status)
        || process.of_kind(Kind::Goodbye).any(|goodbye| goodbye.value == status)
        || process.signals_sent.iter().any(|sent| sent.step == 0 && 128 + sent.value == status)
        || process.of_kind(Kind::Complaint).next().is_some()
        || status == REFUSED && may_be_refused(history, process);
    (!is_true).then(|| format!("ended with {status}, which it did not exit with and nobody sent"))
}

/// A job may fail to start only if a fault has just struck its home, or the daemon or a keeper there. One that names a
/// host may also find that a restarted daemon has not heard of that, for as long as the two are parted and a little longer.
fn may_be_refused(history: &History, process: &Process) -> bool {
    let (home, from, to) = (process.lane.home.node, process.began(), process.waited_at().unwrap_or(Time::INFINITY));
    let after = if process.lane.pinned { LIMIT_SECONDS } else { HARMLESS_SECONDS };
    let hinders = |fault: &Fault| match *fault {
        Fault::Kill(node, Part::Daemon | Part::Keeper) => node == home,
        Fault::Crash { node, .. } | Fault::Pause(node) => node == home || process.lane.pinned,
        Fault::Partition { .. } => process.lane.pinned,
        _ => false,
    };
    process.born.is_some_and(|born| born.token == OVERSEER)
        && process.entries.is_empty()
        && history.blows().any(|blow| blow.begun < to && from < blow.mended + after && hinders(&blow.fault))
}
