//! The middle of a long queue of newborns, which reviews know only by its totals.
//!
//! Newborns of a kind are alike. A review needs the oldest for cores, those that have waited longest for turns, and the youngest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use super::Reason;
use super::kinds::{KindId, Kinds};
use super::process::{Process, Role, State};
use super::table::Birth;

/// How many of each of those three sorts a review sees. One starts 256 moves at most, and about as many turns.
const OLDEST: usize = 512;
const DUE_FOR_TURNS: usize = 256;
const YOUNGEST: usize = 32;

#[derive(Default)]
pub(super) struct Backlog {
    processes: HashMap<Birth, Process>,
    kinds: BTreeMap<KindId, Ranks>,
    /// Their memory, and the part of it that they have taken in turns.
    pub bytes: u64,
    pub grown_bytes: u64,
}

#[derive(Default)]
struct Ranks {
    by_birth: BTreeSet<Birth>,
    by_turn: BTreeSet<(Option<Duration>, Reverse<Birth>)>,
}

impl Ranks {
    fn add(&mut self, birth: Birth, process: &Process) {
        self.by_birth.insert(birth);
        self.by_turn.insert((process.turn.last, Reverse(birth)));
    }

    fn remove(&mut self, birth: Birth, process: &Process) {
        self.by_birth.remove(&birth);
        self.by_turn.remove(&(process.turn.last, Reverse(birth)));
    }

    fn wanted(&self) -> BTreeSet<Birth> {
        let ends = self.by_birth.iter().take(OLDEST).chain(self.by_birth.iter().rev().take(YOUNGEST));
        ends.chain(self.by_turn.iter().take(DUE_FOR_TURNS).map(|(_, Reverse(birth))| birth)).copied().collect()
    }
}

impl Backlog {
    pub fn get(&self, birth: Birth) -> Option<&Process> {
        self.processes.get(&birth)
    }

    /// Their kinds, turns and sizes must stay as they are.
    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Process> {
        self.processes.values_mut()
    }

    pub fn count(&self) -> usize {
        self.processes.len()
    }

    /// How many there are of each kind.
    pub fn counts(&self) -> impl Iterator<Item = (KindId, u32)> {
        self.kinds.iter().map(|(kind, ranks)| (*kind, ranks.by_birth.len() as u32))
    }

    pub fn growth_bytes(&self, kinds: &Kinds) -> u64 {
        let grown = self.counts().map(|(kind, count)| kinds[kind].bytes.saturating_mul(count.into()));
        grown.fold(0, u64::saturating_add).saturating_sub(self.bytes)
    }

    /// Hands the process back to the reviews, if it is here.
    pub fn recall(&mut self, birth: Birth, reviewed: &mut BTreeMap<Birth, Process>) {
        let Some(process) = self.processes.remove(&birth) else { return };
        self.kinds.entry(process.kind).or_default().remove(birth, &process);
        self.bytes = self.bytes.saturating_sub(process.meter.own_bytes());
        self.grown_bytes = self.grown_bytes.saturating_sub(process.turn.grown_bytes);
        reviewed.insert(birth, process);
    }

    /// Takes in the newborns that the next review can do without, and hands back those that it needs.
    pub fn exchange(&mut self, now: Duration, reviewed: &mut BTreeMap<Birth, Process>) {
        if self.processes.is_empty() && reviewed.len() <= OLDEST + DUE_FOR_TURNS {
            return;
        }
        let queued = Vec::from_iter(reviewed.iter().filter(|(_, it)| only_queues(now, it)).map(|(birth, _)| *birth));
        for birth in &queued {
            self.kinds.entry(reviewed[birth].kind).or_default().add(*birth, &reviewed[birth]);
        }
        let wanted: BTreeSet<Birth> = self.kinds.values().flat_map(Ranks::wanted).collect();
        for birth in queued {
            if wanted.contains(&birth) {
                self.kinds.entry(reviewed[&birth].kind).or_default().remove(birth, &reviewed[&birth]);
            } else if let Some(process) = reviewed.remove(&birth) {
                self.bytes = self.bytes.saturating_add(process.meter.own_bytes());
                self.grown_bytes = self.grown_bytes.saturating_add(process.turn.grown_bytes);
                self.processes.insert(birth, process);
            }
        }
        wanted.into_iter().for_each(|birth| self.recall(birth, reviewed));
        self.kinds.retain(|_, ranks| !ranks.by_birth.is_empty());
    }
}

fn only_queues(now: Duration, process: &Process) -> bool {
    matches!(process.state, State::Held { reason: Reason::Newborn, is_announced: true, .. })
        && process.role == Role::Newborn
        && process.is_home()
        && process.may_move(now)
        && !(process.is_stopped || process.has_turn())
}
