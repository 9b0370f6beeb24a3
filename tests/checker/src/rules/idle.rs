//! Work does not wait for 30 s beside an idle node. The run is judged second by second.
//!
//! Exemptions are read from the schedule and the jobs' options, not from `roam why`. The clients never have to be at
//! home, and are too few and too quiet to fill a link for so long or saturate a home, so those three are never granted.

use std::collections::BTreeMap;

use super::{Rule, Verdict};
use crate::entry::Token;
use crate::history::{History, Process};
use crate::record::{Fault, Node, Time};

const LIMIT_SECONDS: Time = 30.0;
/// CPU time in a second, in hundredths, that still leaves a core idle.
const IDLE_TICKS: u64 = 2;
const CORE_TICKS: u64 = 100;

/// What one node did in one second.
#[derive(Clone, Default)]
struct Use {
    /// The processes that never sleep and that advanced here, with the cores that each can use.
    spinners: BTreeMap<Token, usize>,
    /// Of the other processes.
    ticks: u64,
    /// Scans that found something runnable for every core, less those that did not. Starved guests gain no ticks, but are load.
    busy_scans: i32,
}

impl Use {
    fn cores_wanted(&self) -> usize {
        self.spinners.values().sum()
    }

    fn has_idle_core(&self, slots: usize) -> bool {
        let cores_used = self.cores_wanted() + self.ticks.saturating_sub(IDLE_TICKS).div_ceil(CORE_TICKS) as usize;
        cores_used < slots && self.busy_scans <= 0
    }
}

fn spinning_threads(process: &Process) -> usize {
    process.born.map_or(0, |born| born.step as usize)
}

pub fn judge(history: &History, verdict: &mut Verdict) {
    let run = &history.record.run;
    let slots = run.slots.max(1);
    let nodes = run.boots.iter().map(|boot| boot.node + 1).max().unwrap_or(0);
    let mut seconds = vec![vec![Use::default(); nodes]; (run.stopped - run.began) as usize];
    for process in history.processes.values() {
        for copy in &process.copies {
            for advance in copy.advances() {
                let Some(second) = seconds.get_mut((advance.to - run.began) as usize) else { continue };
                match spinning_threads(process) {
                    0 => second[copy.boot.node].ticks += advance.ticks,
                    threads => second[copy.boot.node].spinners.extend([(process.token, threads.min(slots))]),
                }
            }
        }
    }

    for (boot, scan) in history.record.scans.iter().flat_map(|(boot, scans)| scans.iter().map(move |scan| (boot, scan)))
    {
        if let Some(second) = seconds.get_mut((scan.to - run.began) as usize) {
            second[boot.node].busy_scans += if scan.runnable >= slots { 1 } else { -1 };
        }
    }

    let spinners = history.processes.values().filter(|process| spinning_threads(process) > 0);
    let lives: Vec<_> = spinners.map(|process| (process, process.began(), process.last_alive())).collect();
    let mut places: BTreeMap<Token, Node> = BTreeMap::new();
    let mut waits = vec![0.0; nodes];
    for (index, uses) in seconds.iter().enumerate() {
        let (from, to) = (run.began + index as f64, run.began + index as f64 + 1.0);
        places
            .extend(uses.iter().enumerate().flat_map(|(node, it)| it.spinners.keys().map(move |token| (*token, node))));
        let has_a_core = |token| uses.iter().any(|it| it.cores_wanted() <= slots && it.spinners.contains_key(token));
        let alive = lives.iter().filter(|(_, began, ended)| *began < from && to < *ended);
        let waiting: Vec<&Process> = alive.map(|life| life.0).filter(|process| !has_a_core(&process.token)).collect();
        let faults: Vec<&Fault> =
            history.blows().filter(|blow| blow.begun < to && from < blow.mended).map(|blow| &blow.fault).collect();
        let apart = |one, other| faults.iter().any(|fault| fault.separates(one, other));
        let (mut unreachable, mut pinned) = (false, false);
        for (node, wait) in waits.iter_mut().enumerate() {
            let is_open = !apart(node, node) && !faults.contains(&&Fault::Drain(node));
            let is_idle = is_open && uses[node].has_idle_core(slots);
            let can_come = |process: &Process| {
                let home = process.lane.home.node;
                let place = places.get(&process.token).copied().unwrap_or(home);
                !apart(home, node) && !apart(place, node) && !apart(home, place)
            };
            let Some(process) = waiting.iter().find(|process| is_idle && !process.lane.pinned && can_come(process))
            else {
                unreachable |= is_idle && waiting.iter().any(|process| !process.lane.pinned);
                pinned |= is_idle && waiting.iter().any(|process| process.lane.pinned);
                verdict.waits.extend(Some(std::mem::take(wait)).filter(|wait| *wait > 0.0));
                continue;
            };
            *wait += 1.0;
            let time = history.clock(to);
            let evidence = format!("lacked a core at {time}; n{node} had been idle beside waiting work for {wait} s");
            if *wait > verdict.longest_wait_seconds {
                verdict.longest_wait_seconds = *wait;
                verdict.longest_wait = Some(format!("{} {evidence}", process.token));
            }
            if *wait == LIMIT_SECONDS + 1.0 {
                verdict.accuse(Rule::NoIdleWaiting, process, Some(evidence));
            }
        }
        verdict.unreachable_seconds += f64::from(unreachable);
        verdict.pinned_seconds += f64::from(pinned);
    }
}
