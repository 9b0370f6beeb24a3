//! The processes that would take a core elsewhere, in the order in which they get one.

use std::collections::BTreeMap;
use std::time::Duration;

use super::process::{LINK_BYTES_PER_SECOND, Process, State};
use super::{Policy, Reason};
use crate::Pid;
use crate::local::Destination;
use crate::placement::Shortfall;
use crate::placement::{OVERLOAD, Pressure};

/// A process away is given this long to get through a spell of reading or writing before it is brought home.
const IO_PATIENCE: Duration = Duration::from_secs(2);
/// However dear a move is, it is put off no longer than this.
const LONGEST_HESITATION: Duration = Duration::from_secs(10);
/// A process at home that gets this part of the time that it asks for has no reason to leave.
const CONTENT: f32 = 0.8;
/// One with less load than this gains nothing from a core.
const LEAST_LOAD: f32 = 0.2;
/// A node sends two images at a time, or more if they are below this together. Images that share a link all arrive late.
const LINK_BYTES: u64 = 32 << 20;
const LEAST_IMAGE_BYTES: u64 = 512 << 10;
/// Forks mostly wait for their family's memory, which reaches many hosts as soon as it reaches few.
const LEAST_HEIR_BYTES: u64 = 128 << 10;
/// Roughly how fast a process can make pages its own.
const FILL_BYTES_PER_SECOND: f32 = 1e9;

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    pub birth: u64,
    pub reason: Reason,
}

/// The images that each node is sending: how many, and their size.
#[derive(Default)]
pub(super) struct Links(BTreeMap<Destination, (u32, u64)>);

impl Links {
    pub fn has_room_for(&self, process: &Process) -> bool {
        self.0.get(&process.place).is_none_or(|&(count, bytes)| count < 2 || bytes + image_bytes(process) <= LINK_BYTES)
    }

    pub fn add(&mut self, process: &Process) {
        let (count, bytes) = self.0.entry(process.place.clone()).or_default();
        (*count, *bytes) = (*count + 1, *bytes + image_bytes(process));
    }
}

fn image_bytes(process: &Process) -> u64 {
    // What a fork has not had time to write is its family's, and leaves home once for all of them.
    let is_heir = process.kind.is_forked() && process.is_home();
    let written_bytes =
        if is_heir { (process.last.cpu.as_secs_f32() * FILL_BYTES_PER_SECOND) as u64 } else { u64::MAX };
    process.last.memory_bytes.min(written_bytes).max(if is_heir { LEAST_HEIR_BYTES } else { LEAST_IMAGE_BYTES })
}

impl Policy {
    /// First those that a host wants gone, then the held by age, then those that merely share a core, and last a pool's sleepers.
    pub(super) fn queue(&mut self, now: Duration) -> Vec<Waiting> {
        let (mut queue, mut held) = (Vec::new(), Vec::new());
        for (&birth, process) in &self.processes {
            match (&process.state, self.eviction(process)) {
                (State::Moving { .. }, _) => {}
                (_, Some(reason)) => queue.push(Waiting { birth, reason }),
                _ if process.stopped => {}
                // A newborn of a kind that is not known to be long is waiting for a verdict, unless for memory.
                (State::Held { reason: Reason::Newborn, .. }, _) if self.awaits_verdict(process) => {}
                (State::Held { reason, .. }, _) => held.push(Waiting { birth, reason: *reason }),
                (State::Running, _) => {}
            }
        }
        // While there are newborns for a whole wave, one that made way for another job waits for a core where it is.
        let is_early = held.len() > self.processes.values().filter(|process| process.is_running()).count();
        let can_wait =
            |waiting: &Waiting| waiting.reason == Reason::Turn || (is_early && waiting.reason == Reason::Share);
        held.sort_by_key(|waiting| can_wait(waiting).then(|| self.processes[&waiting.birth].last.cpu));
        queue.extend(held);
        if self.automatic {
            queue.extend(self.surplus(now));
            queue.extend(self.idle_workers());
        }
        queue
    }

    pub(super) fn links(&self) -> Links {
        let mut links = Links::default();
        self.processes
            .values()
            .filter(|process| matches!(process.state, State::Moving { .. }))
            .for_each(|process| links.add(process));
        links
    }

    /// The cores that the job has in a place, if it is limited there.
    pub(super) fn cores_at(&self, place: &Destination) -> Option<u32> {
        match place {
            Destination::Home => Some(self.room.cores),
            Destination::Node(host) => self.allowances.get(host).map(|(allowance, _)| allowance.cores),
        }
    }

    /// The load in each place, with what is on its way there. At home only workers count.
    pub(super) fn loads(&self) -> BTreeMap<&Destination, f32> {
        let mut loads = BTreeMap::new();
        for process in self.processes.values() {
            match &process.state {
                State::Running if process.worker || !process.is_home() => {
                    *loads.entry(&process.place).or_default() += process.load
                }
                State::Moving { to, .. } => *loads.entry(to).or_default() += 1.0,
                _ => {}
            }
        }
        loads
    }

    /// The chattiest of the processes that mostly wait for their calls to get home and back.
    pub(super) fn homesick(&self, now: Duration) -> Option<Waiting> {
        let worth_a_swap = self.chatter_worth_a_swap(now).unwrap_or(f32::INFINITY);
        let is_homesick = |process: &Process| {
            let since = process.io_bound.or((process.chatter.value() > worth_a_swap).then_some(process.arrived));
            let lasting = since.is_some_and(|since| now >= since.max(process.arrived) + IO_PATIENCE);
            self.automatic && lasting && process.is_running() && !process.is_home() && now >= process.stays_until
        };
        let homesick = self.processes.iter().filter(|(_, process)| is_homesick(process));
        let (&birth, _) =
            homesick.max_by(|(_, one), (_, other)| one.chatter.value().total_cmp(&other.chatter.value()))?;
        Some(Waiting { birth, reason: Reason::Calls })
    }

    /// Why a process that would be better off elsewhere has not left, if it is one.
    pub fn why_waiting(&mut self, now: Duration, pid: Pid) -> Option<String> {
        let queued = self.queue(now).into_iter().find(|waiting| self.processes[&waiting.birth].pid == pid);
        let process = self.get(pid)?;
        if process.io_bound.is_some() && process.is_home() && queued.is_none() {
            return Some("it mostly reads and writes, which home would have to do for it anyway".to_owned());
        }
        let obstacle = if process.held_for().is_some() && queued.is_none() {
            "the first of its kind have yet to show whether they compute for long"
        } else if queued.is_none() && process.surplus_since.is_none() {
            return None;
        } else if process.pinned {
            "it must be at home, which has no room yet"
        } else if process.kept {
            "its home is saturated by the job's calls, so that it would make no progress elsewhere"
        } else if queued.is_none() || now < process.stays_until {
            "a move is not yet worth its cost"
        } else if !self.links().has_room_for(process) {
            "its link is full of moves"
        } else if self.room.shortfall == Some(Shortfall::Memory) {
            "no idle node has the memory for it"
        } else if self.room.shortfall == Some(Shortfall::Cpu) {
            "no idle node has a CPU that fits it; `roam move` says what one lacks"
        } else {
            "no reachable node has an idle core"
        };
        let what = if process.held_for().is_some() { "it is held, since" } else { "it would leave, but" };
        Some(format!("{what} {obstacle}"))
    }

    fn awaits_verdict(&self, process: &Process) -> bool {
        !self.kinds[process.kind].is_long() && self.kinds[process.kind].has_trials()
    }

    /// Why its host has no core at all for the process.
    pub(super) fn eviction(&self, process: &Process) -> Option<Reason> {
        let Destination::Node(host) = &process.place else { return None };
        let (allowance, _) = self.allowances.get(host).filter(|(allowance, _)| allowance.cores == 0)?;
        match allowance.pressure {
            Pressure::Drain => Some(Reason::Drain),
            // One that has made way for another job is held, and waits its turn with the others.
            Pressure::Load => (self.automatic && !allowance.firm && process.is_busy()).then_some(Reason::Load),
            pressure => self.automatic.then(|| pressure.into()),
        }
    }

    /// Running processes beyond the cores of their place, once their move is worth its cost. The most starved come first.
    fn surplus(&mut self, now: Duration) -> Vec<Waiting> {
        let excess = |(place, load): (&Destination, f32)| Some((place.clone(), load - self.cores_at(place)? as f32));
        let mut excess: BTreeMap<Destination, f32> = self.loads().into_iter().filter_map(excess).collect();
        excess.retain(|_, excess| *excess >= OVERLOAD);
        let is_cramped = |(_, process): &(&u64, &Process)| {
            let starved = !process.is_home() || (process.worker && process.rate < CONTENT * process.load);
            excess.contains_key(&process.place)
                && process.is_running()
                && process.load >= LEAST_LOAD
                && starved
                && !process.pinned
                && process.io_bound.is_none()
                && self.eviction(process).is_none()
        };
        let mut cramped: Vec<_> = self.processes.iter().filter(is_cramped).collect();
        cramped.sort_by_key(|(_, process)| {
            (process.kept, now < process.stays_until, process.surplus_since.is_none(), process.last.memory_bytes)
        });

        let mut chosen: BTreeMap<u64, Duration> = BTreeMap::new();
        for (&birth, process) in cramped {
            if let Some(excess) = excess.get_mut(&process.place).filter(|excess| **excess >= OVERLOAD) {
                *excess -= process.load;
                chosen.insert(birth, process.surplus_since.unwrap_or(now));
            }
        }
        self.processes.iter_mut().for_each(|(birth, process)| process.surplus_since = chosen.get(birth).copied());

        // It leaves once it has waited as long as it would lose by being frozen, which is never twice as bad as the best.
        let is_due = |(birth, since): &(u64, Duration)| {
            let process = &self.processes[birth];
            let loss = Duration::from_secs_f32(process.last.memory_bytes as f32 / LINK_BYTES_PER_SECOND * process.rate);
            now >= process.stays_until && now >= *since + loss.min(LONGEST_HESITATION)
        };
        let mut due: Vec<u64> = chosen.into_iter().filter(is_due).map(|(birth, _)| birth).collect();
        due.sort_by(|one, other| self.processes[one].rate.total_cmp(&self.processes[other].rate));
        due.into_iter().map(|birth| Waiting { birth, reason: Reason::Load }).collect()
    }
}
