//! A process whose host dies ends by SIGPWR within 10 s. No other process does, and none hangs.

use super::{Rule, Verdict, recovery};
use crate::entry::{Entry, OVERSEER};
use crate::history::{History, Instance, Process};
use crate::record::{Blow, Fault, Part, Time};

pub const LIMIT_SECONDS: Time = 10.0;
/// "A pause of 3 s ends nothing."
pub const HARMLESS_SECONDS: Time = 3.0;
/// A witness that waits for no child writes several times a second, and no promise lets it be kept waiting for longer than this.
const HANG_SECONDS: Time = 30.0;
/// How far the clock of a parent that is away may be behind home's.
const LAG_SECONDS: Time = 0.1;
pub const LOST: u64 = 128 + libc::SIGPWR as u64;
pub const KILLED: u64 = 128 + libc::SIGKILL as u64;

pub fn never_hangs(history: &History, process: &Process) -> Option<String> {
    let crash = history.crash_of(process.lane.home);
    let hangs = process.waited.is_none() && crash.is_none_or(|crash| stood_still_until(history, process, crash.begun));
    hangs.then(|| format!("was never seen to end; it was last heard of at {}", history.clock(process.last_heard())))
}

/// A crash of its home does not excuse a process that had been hanging before it.
fn stood_still_until(history: &History, process: &Process, end: Time) -> bool {
    let from = end - HANG_SECONDS;
    let is_child = |other: &&Process| other.born.is_some_and(|born| born.token == process.token);
    // Whether it was right to hold a process at home is for `NoIdleWaiting` to say.
    let may_be_held = history.record.run.automatic && process.bodies().all(|body| body.gone < end);
    process.last_heard() < from
        && process.last_alive() > end - HARMLESS_SECONDS
        && !may_be_held
        && process.copies.iter().flat_map(Instance::advances).all(|advance| advance.to < from)
        && history.processes.values().filter(is_child).all(|child| child.last_alive() < from)
        && !was_disturbed(history, process, from, end)
}

pub fn judge(history: &History, process: &Process, verdict: &mut Verdict) {
    verdict.accuse(Rule::LossSeenInTime, process, outlives_its_host(history, process));
    let was_sent_kill = process.signals_sent.iter().any(|sent| 128 + sent.value == KILLED);
    let causes: Vec<&Blow> = match process.status() {
        Some(LOST) => causes_of_loss(history, process),
        Some(KILLED) if !was_sent_kill => {
            history.blows().filter(|blow| killed_its_keeper(history, process, blow)).collect()
        }
        _ => return,
    };
    let (home, alive, seen) = (process.lane.home.node, process.last_alive(), end_seen(history, process));
    // A fault that passes need not end the process, so its 10 s start when it is over.
    let start = |blow: &Blow| if is_final(history, process, blow) { blow.struck } else { blow.mended };
    let is_recent = |blow: &&Blow| seen <= history.deadline(home, start(blow), LIMIT_SECONDS);
    if let Some(cause) = causes.iter().copied().find(is_recent) {
        let was_awake = history.deadline(home, cause.begun, seen - cause.begun) <= seen + 1e-6;
        if was_awake && process.status() == Some(LOST) && is_final(history, process, cause) {
            // A fault may be slow to set in, and cannot have done so while the process still wrote.
            let wrote = process.entries.last().map_or(0.0, |(_, entry)| process.time_of(entry));
            verdict.loss_seconds.push(seen - wrote.clamp(cause.begun, cause.struck));
        }
    } else if !causes.is_empty() && recovery::was_replayed_until(history, process, seen) {
        // That the replay began in time is for `RecoveryInTime` to say.
    } else if let Some(cause) = causes.iter().find(|blow| is_final(history, process, blow)) {
        let (seen, cause) = (history.clock(seen), history.describe(cause));
        verdict.accuse(Rule::LossSeenInTime, process, Some(format!("was not seen to end until {seen}, after {cause}")));
    } else {
        let (status, time) = (process.status().unwrap_or_default(), history.clock(alive));
        let evidence = format!("ended with {status} after {time}, and no fault accounts for that");
        verdict.accuse(Rule::NoFalseDeath, process, Some(evidence));
    }
}

/// Whether a body that it strikes is certainly lost: a pause or a cut must go on for 10 s in which home is awake.
pub fn is_final(history: &History, process: &Process, blow: &Blow) -> bool {
    matches!(blow.fault, Fault::Crash { .. } | Fault::Kill(..))
        || history.deadline(process.lane.home.node, blow.struck, LIMIT_SECONDS) < blow.mending
}

/// When its parent's `wait` returned. A parent that was away may have been struck itself, or have died and left it to
/// the overseer; what counts then is when home's kernel had the end ready. But a fault excuses no parent for more than 10 s after it.
fn end_seen(history: &History, process: &Process) -> Time {
    let Some((_, waited)) = process.waited else { return Time::INFINITY };
    let is_own_parent = process.born.is_some_and(|born| born.token == waited.token);
    let never_left = |parent: &Process| !parent.lane.pinned && parent.bodies().next().is_none();
    let (ready, seen) = (process.last_alive(), process.time_of(waited));
    let was_able =
        |parent: &Process| never_left(parent) || !was_disturbed(history, parent, ready.max(seen - LIMIT_SECONDS), seen);
    let counts = waited.token == OVERSEER || history.processes.get(&waited.token).is_some_and(was_able);
    if is_own_parent && counts { seen } else { ready }
}

/// Whether, between two times, a fault parted any two nodes among its home and those that had a copy of it.
/// Being recovered counts too.
pub fn was_disturbed(history: &History, process: &Process, from: Time, to: Time) -> bool {
    if recovery::was_under_way(history, process, from, to) {
        return true;
    }
    history.blows().filter(|blow| blow.begun < to && from < blow.mended + HARMLESS_SECONDS).any(|blow| {
        let was_there = |body: &&Instance| body.first_seen() < to && blow.begun.max(from - LIMIT_SECONDS) < body.gone;
        let hosts = process.bodies().chain(&process.shadows).filter(was_there).map(|body| body.boot.node);
        let nodes: Vec<_> = hosts.chain([process.lane.home.node]).collect();
        nodes.iter().any(|one| nodes.iter().any(|other| blow.fault.separates(*one, *other)))
    })
}

/// The faults that may have taken the process, the latest first: one for each body that was seen to be struck,
/// and then those that may have struck a body unseen.
fn causes_of_loss<'r>(history: &History<'r>, process: &Process) -> Vec<&'r Blow> {
    let end = process.waited_at().unwrap_or(Time::INFINITY);
    let is_cleared = |blow: &Blow| was_survived(history, process, blow) || was_elsewhere(process, blow);
    let earlier = || history.blows().filter(|blow| blow.begun < end + LAG_SECONDS && !is_cleared(blow));
    let worst = |body| {
        let mut blows = earlier().filter(|blow| strikes(history, process, body, blow));
        blows.clone().find(|blow| is_final(history, process, blow)).or(blows.next_back())
    };
    let mut causes: Vec<&Blow> = process.bodies().chain(&process.shadows).filter_map(worst).collect();
    causes.sort_by(|one, other| other.begun.total_cmp(&one.begun));
    let doomed = causes.iter().find(|blow| is_final(history, process, blow)).map_or(Time::INFINITY, |blow| blow.begun);
    let unseen = earlier()
        .rev()
        .filter(|blow| blow.begun < doomed + HARMLESS_SECONDS && may_strike_unseen(history, process, blow));
    causes.into_iter().chain(unseen).collect()
}

/// From when on the fault keeps no one else from running.
pub fn over(blow: &Blow) -> Time {
    if matches!(blow.fault, Fault::Crash { .. } | Fault::Kill(..)) { blow.struck } else { blow.mended }
}

/// A lease may still run out just after a short fault has passed.
fn was_survived(history: &History, process: &Process, blow: &Blow) -> bool {
    let safe = over(blow) + if is_final(history, process, blow) { 0.0 } else { HARMLESS_SECONDS };
    process.entries.last().is_some_and(|(_, entry)| process.time_of(entry) > safe)
}

/// A process that ran at home during a pause or a cut, or got an answer from there and wrote, was not on a host that
/// the fault struck, and could not move to one. Any copy there was the destination of a move that failed.
fn was_elsewhere(process: &Process, blow: &Blow) -> bool {
    let mut during = process.listings(blow.struck, blow.mending);
    let written =
        process.listings(blow.struck, blow.mending).last().and_then(|(scan, _)| scan.logs.get(&process.lane.name));
    let mut entries = process.entries.iter().take_while(|(position, _)| Some(position) < written);
    during.any(|(_, listed)| listed.is_some_and(|listed| listed.native))
        || entries.any(|(_, entry)| process.time_of(&Entry { clocks: entry.told, ..**entry }) > blow.struck)
}

fn can_end(blow: &Blow) -> bool {
    match blow.fault {
        Fault::Crash { .. } | Fault::Partition { .. } | Fault::Kill(_, Part::Runner) => true,
        Fault::Pause(_) => blow.mended - blow.begun > HARMLESS_SECONDS,
        _ => false,
    }
}

/// A paused home does not blame its hosts, so only what happens to the host or the path counts.
pub fn strikes(history: &History, process: &Process, body: &Instance, blow: &Blow) -> bool {
    let host = body.boot.node;
    let reaches = match blow.fault {
        Fault::Crash { .. } => history.crash_of(body.boot).is_some_and(|crash| std::ptr::eq(crash, blow)),
        Fault::Kill(node, _) => node == host && body.sightings.iter().any(|(_, card)| Some(card.tracer) == blow.victim),
        Fault::Partition { .. } => blow.fault.separates(process.lane.home.node, host),
        _ => blow.fault.node() == Some(host),
    };
    let outlasted = history.crash_of(body.boot).is_some_and(|crash| crash.struck < blow.begun);
    can_end(blow) && reaches && !outlasted && body.first_seen() < blow.mended && blow.begun < body.gone
}

/// Scans can miss a body that arrives just before its host dies, and one that has not yet put up its card after a
/// fork or an exec. Either way the process was last seen at about the time of the fault: by its card, or else as an
/// ordinary process at home, since a newborn that is held there has no card for as long as that lasts.
fn may_strike_unseen(history: &History, process: &Process, blow: &Blow) -> bool {
    let was_scanned = |node| {
        let mut scans = history.record.scans.iter().filter(|(boot, _)| boot.node == node).flat_map(|(_, scans)| scans);
        scans.any(|scan| blow.struck < scan.from && scan.to < blow.mending)
    };
    // A body stays on a host that is paused or cut off, where the scans find it unless they are paused too.
    let reaches = match blow.fault {
        Fault::Partition { .. } => false,
        Fault::Pause(node) if was_scanned(node) => false,
        _ => blow.fault.node() != Some(process.lane.home.node),
    };
    let times = process.copies.iter().chain(&process.shadows).map(|copy| copy.gone).filter(|gone| gone.is_finite());
    let vanished = times.fold(process.began(), Time::max);
    // Under `--recover` a copy that runs later may be the replay of the unseen body, unless it was there before the fault.
    let is_no_replay =
        |copy: &&Instance| !history.record.run.recover || copy.is_body && copy.was_there_before(blow.begun);
    let ran_later =
        process.copies.iter().filter(is_no_replay).flat_map(Instance::runs).any(|run| run.from > over(blow));
    let listings = process.listings(process.began(), process.waited_at().unwrap_or(Time::INFINITY));
    let at_home = listings.filter(|(_, listed)| listed.is_some_and(|listed| listed.native)).last();
    let left_home = at_home.map(|(scan, _)| scan.from).filter(|time| *time < blow.struck);
    can_end(blow)
        && reaches
        && !ran_later
        && process.began() < over(blow) + HARMLESS_SECONDS
        && blow.begun < left_home.map_or(vanished, |time| time.max(vanished)) + HARMLESS_SECONDS
}

/// A dead keeper takes its own job with it, and no other.
fn killed_its_keeper(history: &History, process: &Process, blow: &Blow) -> bool {
    let end = process.waited_at().unwrap_or(Time::INFINITY);
    // A keeper has one job. So one that was never seen to trace anything may be that of a job which was never seen.
    let has_other_job = || {
        let before = process.home_scans.iter().filter(|scan| scan.to < blow.begun);
        before.flat_map(|scan| &scan.listed).any(|listed| Some(listed.tracer) == blow.victim)
    };
    blow.fault == Fault::Kill(process.lane.home.node, Part::Keeper)
        && blow.begun < end
        && process.began() < blow.struck + HARMLESS_SECONDS
        && keeper_of(history, process).map_or_else(|| !has_other_job(), |keeper| Some(keeper) == blow.victim)
}

/// Whoever was seen to trace the process at any time, or else its nearest ancestor that was seen.
fn keeper_of(history: &History, process: &Process) -> Option<u64> {
    let listings = process.listings(process.began(), process.waited_at().unwrap_or(Time::INFINITY));
    let own = listings.filter_map(|(_, listed)| Some(listed?.tracer)).find(|tracer| *tracer != 0);
    let parent_pid = || process.entries.first().map(|(_, entry)| entry.parent);
    own.or_else(|| match process.born {
        Some(born) => keeper_of(history, history.processes.get(&born.token)?),
        // Its parent died before it could say so, and is known only by its PID.
        None => {
            let before = process.home_scans.iter().rfind(|scan| scan.to < process.began())?;
            let parent = before.listed.iter().find(|listed| Some(listed.pid) == parent_pid())?;
            Some(parent.tracer).filter(|tracer| *tracer != 0)
        }
    })
}

/// A body that was silent for over 10 s, while its home was awake, has been given up and cannot write again, unless it may rejoin.
fn outlives_its_host(history: &History, process: &Process) -> Option<String> {
    let long = history.blows().filter(|blow| is_final(history, process, blow) && was_survived(history, process, blow));
    let long = long.filter(|blow| !recovery::may_rejoin(history, process, blow));
    long.filter(|blow| matches!(blow.fault, Fault::Pause(_) | Fault::Partition { .. })).find_map(|blow| {
        let sat_it_out = |body: &&Instance| {
            let others = || process.copies.iter().filter(|other| !std::ptr::eq(*other, *body));
            let mut sightings = others().flat_map(|other| &other.sightings);
            let was_alone = !sightings.any(|(scan, _)| blow.struck < scan.from && scan.to < blow.mending);
            // Otherwise it had just left by an exec, and waited elsewhere without a card.
            let stayed = body.gone > blow.mending && others().all(|other| other.gone < blow.mending);
            // Or it had been given up, and its replay was over before a scan found the new body's card.
            // That cannot be if the process still wrote long afterwards, and this was still its only copy.
            let lingered = process.last_heard().min(body.gone) > blow.mended + LIMIT_SECONDS;
            let went_on_here = body.advances().any(|advance| advance.to > blow.mending)
                || stayed && (lingered || !recovery::was_listed(history, process, blow.struck, blow.mending));
            let later = body.sightings.iter().filter(|(scan, _)| scan.from > blow.mended);
            let mut returned = later.map(|(_, card)| card.slots[0].returned);
            // One reply may have been under way all along.
            let wrote_again = returned.next().is_some_and(|first| returned.any(|step| step > first + 1));
            (wrote_again || was_alone && went_on_here) && body.advances().any(|advance| advance.to < blow.begun)
        };
        let body = process.bodies().filter(|body| strikes(history, process, body, blow)).find(sat_it_out)?;
        Some(format!("was neither lost nor reachable on n{} during {}", body.boot.node, history.describe(blow)))
    })
}
