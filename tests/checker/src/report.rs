//! What the checker prints: the figures and verdict of a run, and the story of one process.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::entry::Kind;
use crate::history::{History, Process};
use crate::record::{Fault, Listed, Time};
use crate::rules::Verdict;
use crate::tally::Tally;

const EVIDENCE_SHOWN: usize = 5;

/// How much a run put to the test.
#[derive(Default, serde::Serialize)]
pub struct Figures {
    pub nodes: usize,
    pub faults: usize,
    pub faults_by_kind: BTreeMap<String, usize>,
    /// Those that were aimed at a move. Others fall in one by chance.
    pub faults_in_mid_move: usize,
    /// Crashes, pauses and killed runners on a node that had just been listed with a process that was recovering.
    pub faults_in_recovery: usize,
    pub recoveries: Option<Tally>,
    /// The longest that a process was listed as recovering without a break.
    pub longest_recovery_seconds: Time,
    pub processes: usize,
    /// The median over the run.
    pub processes_alive: usize,
    /// Bodies seen to advance after another copy had been seen. Returns home and short stays are not counted.
    pub moves_seen: usize,
    /// Those of them with 100 MB or more.
    pub large_moves_seen: usize,
    pub writes: usize,
    pub signals: usize,
    /// From `sigqueue` to the handler, where no fault was in the way.
    pub worst_signal_seconds: Time,
    pub lost: usize,
    /// The lanes of jobs that lost a process, and the CPU time that was seen to go into lost processes and into all.
    pub jobs_hit: usize,
    pub cpu_seconds_lost: Time,
    pub cpu_seconds: Time,
    pub losses_timed: usize,
    pub worst_loss_seconds: Time,
    pub longest_wait_seconds: Option<Time>,
    /// What 99% of the waits beside an idle node stayed within.
    pub usual_wait_seconds: Option<Time>,
    pub exempt_unreachable_seconds: Time,
    pub exempt_pinned_seconds: Time,
    pub breaches: usize,
}

impl Figures {
    pub fn new(history: &History, verdict: &Verdict) -> Figures {
        let run = &history.record.run;
        let processes = || history.processes.values();
        let count = |kind| history.record.logs.iter().flatten().filter(|entry| entry.kind == kind).count();
        let lives: Vec<_> = processes().map(|process| process.began()..process.last_alive()).collect();
        let seconds = (0..(run.stopped - run.began) as usize).map(|second| run.began + second as f64);
        let mut alive: Vec<_> = seconds.map(|time| lives.iter().filter(|life| life.contains(&time)).count()).collect();
        alive.sort();
        let mut faults_by_kind = BTreeMap::new();
        for blow in history.blows() {
            let at_home = run.lanes.iter().any(|lane| Some(lane.home.node) == blow.fault.node());
            let kind = match &blow.fault {
                Fault::Crash { .. } if at_home => "home crash".into(),
                Fault::Crash { .. } => "host crash".into(),
                Fault::Pause(_) if at_home => "home pause".into(),
                Fault::Pause(_) => "host pause".into(),
                Fault::Partition { one_way: true, .. } => "one-way partition".into(),
                Fault::Partition { .. } => "partition".into(),
                Fault::Kill(_, part) => format!("{part:?} killed").to_lowercase(),
                Fault::FillDisks(_) => "full disks".into(),
                Fault::Drain(_) => "drain".into(),
                Fault::Other(what) => what.clone(),
            };
            *faults_by_kind.entry(kind).or_default() += 1;
        }
        let lost = || processes().filter(|process| process.status() == Some(128 + libc::SIGPWR as u64));
        let mut waits = verdict.waits.clone();
        waits.sort_by(Time::total_cmp);
        Figures {
            nodes: run.boots.iter().filter(|boot| boot.number == 0).count(),
            faults: run.blows.len(),
            faults_by_kind,
            faults_in_mid_move: history.blows().filter(|blow| blow.in_mid_move).count(),
            faults_in_recovery: history.blows().filter(|blow| blow.in_recovery).count(),
            recoveries: None,
            longest_recovery_seconds: processes()
                .flat_map(|it| recoveries(history, it))
                .map(|it| it.end - it.start)
                .fold(0.0, Time::max),
            processes: history.processes.len(),
            processes_alive: alive.get(alive.len() / 2).copied().unwrap_or(0),
            moves_seen: processes().map(|process| moves_seen(process, 0)).sum(),
            large_moves_seen: processes().map(|process| moves_seen(process, 100)).sum(),
            writes: count(Kind::Step),
            signals: count(Kind::Got),
            worst_signal_seconds: verdict.slowest_signal.as_ref().map_or(0.0, |(seconds, _)| *seconds),
            lost: lost().count(),
            jobs_hit: lost().map(|process| &process.lane.name).collect::<BTreeSet<_>>().len(),
            cpu_seconds_lost: lost().map(ticks_seen).sum::<u64>() as Time / 100.0,
            cpu_seconds: processes().map(ticks_seen).sum::<u64>() as Time / 100.0,
            losses_timed: verdict.loss_seconds.len(),
            worst_loss_seconds: verdict.loss_seconds.iter().copied().fold(0.0, Time::max),
            longest_wait_seconds: run.automatic.then_some(verdict.longest_wait_seconds),
            usual_wait_seconds: waits.get(waits.len() * 99 / 100).copied(),
            exempt_unreachable_seconds: verdict.unreachable_seconds,
            exempt_pinned_seconds: verdict.pinned_seconds,
            breaches: verdict.broken.values().map(Vec::len).sum(),
        }
    }
}

/// The spans in which it was listed as recovering.
fn recoveries(history: &History, process: &Process) -> Vec<Range<Time>> {
    let answers: Vec<_> = history.recovery_listings(process).collect();
    let stretches = answers.chunk_by(|one, next| one.1 == next.1).filter(|stretch| stretch[0].1);
    stretches.map(|stretch| stretch[0].0.from..stretch[stretch.len() - 1].0.to).collect()
}

fn ticks_seen(process: &Process) -> u64 {
    process.copies.iter().flat_map(|copy| copy.advances()).map(|advance| advance.ticks).sum()
}

fn moves_seen(process: &Process, least_megabytes: u64) -> usize {
    let first = process.copies.iter().map(|copy| copy.first_seen()).fold(Time::INFINITY, Time::min);
    let bodies = process.bodies().filter(|body| body.sightings.iter().any(|it| it.1.megabytes >= least_megabytes));
    bodies.filter(|body| body.first_seen() > first && body.advances().next().is_some()).count()
}

pub fn print_verdict(verdict: &Verdict, figures: &Figures) {
    for (rule, evidence) in &verdict.broken {
        println!("BROKEN {rule:?}, {} times:", evidence.len());
        evidence.iter().take(EVIDENCE_SHOWN).for_each(|line| println!("  {line}"));
    }
    verdict.longest_wait.iter().for_each(|evidence| println!("The longest wait: {evidence}"));
    verdict.slowest_signal.iter().for_each(|(_, evidence)| println!("The slowest signal: {evidence}"));
    println!("{}", serde_json::to_string(figures).expect("plain data"));
}

pub fn print_total(all: &[Figures]) {
    let count = |figure: fn(&Figures) -> usize| all.iter().map(figure).sum::<usize>();
    let sum = |figure: fn(&Figures) -> Time| all.iter().map(figure).sum::<Time>();
    let worst = |figure: fn(&Figures) -> Time| all.iter().map(figure).fold(0.0, Time::max);
    let (faults, moves, writes) = (count(|run| run.faults), count(|run| run.moves_seen), count(|run| run.writes));
    println!("\n{faults} faults, {moves} moves seen, {} processes, {writes} writes", count(|run| run.processes));
    let (aimed, large) = (count(|run| run.faults_in_mid_move), count(|run| run.large_moves_seen));
    println!("{aimed} of the faults were aimed at a move, and {large} of the moves were of 100 MB or more");
    let (loss, timed) = (worst(|run| run.worst_loss_seconds), count(|run| run.losses_timed));
    println!("worst time from a host's death to the parent's wait: {loss:.2} s, of {timed} losses (limit 10 s)");
    let wait = worst(|run| run.longest_wait_seconds.unwrap_or(0.0));
    println!("longest that work waited beside an idle node: {wait} s (limit 30 s)");
    let (unreachable, pinned) = (sum(|run| run.exempt_unreachable_seconds), sum(|run| run.exempt_pinned_seconds));
    println!(
        "exempt: no reachable idle node {unreachable} s, pinned {pinned} s; the other exemptions are never granted"
    );
    if all.iter().any(|run| run.recoveries.is_some()) {
        println!("{} of the faults struck a node with a replay", count(|run| run.faults_in_recovery));
        println!("longest that a process was listed as recovering: {:.1} s", worst(|run| run.longest_recovery_seconds));
        all.iter().flat_map(|run| &run.recoveries).fold(Tally::default(), Tally::add).print();
    }
    println!("breaches: {}", count(|run| run.breaches));
}

/// Its entries, its copies and the faults of its time, in order. Of each thread's steps, only the first and the last.
pub fn print_story(history: &History, process: &Process) {
    let mut lines: Vec<(Time, String)> = Vec::new();
    let ends = process.steps.values().flat_map(|steps| steps.first().into_iter().chain(steps.last()));
    let own = process.entries.iter().filter(|(_, entry)| entry.kind != Kind::Step).chain(ends).map(|(_, entry)| *entry);
    let others = process.born.into_iter().chain(process.waited.map(|(_, entry)| entry));
    for entry in own.chain(others).chain(process.signals_sent.iter().copied()) {
        let crate::entry::Entry { kind, pid, thread, step, subject, value, .. } = entry;
        let line = format!("{kind:?} by PID {pid}: thread {thread}, step {step}, subject {subject}, value {value}");
        lines.push((process.time_of(entry), line));
    }
    for copy in process.copies.iter().chain(&process.shadows) {
        let ((_, card), node) = (copy.sightings[0], copy.boot.node);
        let advanced = copy.advances().last().map_or("never".into(), |advance| history.clock(advance.to));
        let (pid, tracer, gone) = (card.copy.0, card.tracer, history.clock(copy.gone));
        let what = if card.slots.is_empty() { "its PID without a card" } else { "seen" };
        let line = format!("{what} on n{node} as PID {pid}, traced by {tracer}; last advanced {advanced}, gone {gone}");
        lines.push((copy.first_seen(), line));
    }
    let listings: Vec<_> = process.listings(process.began(), process.last_alive()).collect();
    let is_halted = |listed: &Option<&Listed>| listed.is_some_and(|listed| listed.halted);
    for stretch in listings.chunk_by(|one, next| is_halted(&one.1) && is_halted(&next.1)).filter(|it| it.len() > 4) {
        let until = history.clock(stretch[stretch.len() - 1].0.to);
        lines.push((stretch[0].0.from, format!("stopped by its keeper until {until}")));
    }
    for span in recoveries(history, process) {
        lines.push((span.start, format!("listed as recovering until {}", history.clock(span.end))));
    }
    lines.push((process.last_alive(), "last listed alive at home".into()));
    let end = process.waited_at().unwrap_or(Time::INFINITY);
    let blows = history.blows().filter(|blow| process.began() < blow.mended && blow.begun < end);
    lines.extend(blows.map(|blow| (blow.begun, format!("    FAULT {}", history.describe(blow)))));
    lines.sort_by(|one, other| one.0.total_cmp(&other.0));
    let wall = process.home_scans.first().map_or(0.0, |scan| scan.clocks.wall_ns as f64 / 1e9 - scan.to);
    println!(
        "PID {} of {}; 0 s is {:.2} in Unix time",
        process.pid,
        process.lane.name,
        wall + history.record.run.began
    );
    lines.iter().for_each(|(time, line)| println!("{:>10}  {line}", history.clock(*time)));
}
