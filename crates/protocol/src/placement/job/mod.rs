//! A keeper's part in placement: which of its job's processes run at home, are held, or leave. This file takes in what
//! happens; `holding` decides who must wait, and `dealing` who gets the room that there is.

mod dealing;
mod holding;
mod kinds;
mod process;
mod queue;
mod reason;
mod stall;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use kinds::{KindId, Kinds};
pub use process::Sample;
use process::{Process, State};
pub use reason::Reason;
use stall::Stall;

use super::{Allowance, Need, Offer, Room};
use crate::local::{Destination, Grant};
use crate::{NodeId, Pid};

const TICK: Duration = Duration::from_millis(100);
const TRIAL_TICK: Duration = Duration::from_millis(15);
/// A host repeats an allowance several times within this.
const ALLOWANCE_LIFE: Duration = Duration::from_millis(1200);
/// How long a process stays where it is after a move, after a user's move, and after a move that failed.
const STAY: Duration = Duration::from_secs(2);
const CHOSEN_STAY: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_secs(1);
/// How many sleepers at home are sampled at each tick.
const SLEEPERS_PER_TICK: usize = 64;

/// What the keeper must do.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// Stop a running process, unseen, where it is.
    Hold(Pid),
    /// A process has been held for long enough to tell its user.
    Announce(Pid, Reason),
    Release(Pid),
    /// Move a process, with no grant to its home, and let it run there. If that fails, a held one is still held.
    Move(Pid, Option<Grant>, Reason),
    Return(Grant),
    /// Pass this to the daemon.
    Tell(Need),
}

pub struct Policy {
    /// Otherwise processes move only to leave a draining host.
    automatic: bool,
    /// By order of birth.
    processes: BTreeMap<u64, Process>,
    births: HashMap<Pid, u64>,
    next_birth: u64,
    kinds: Kinds,
    room: Room,
    allowances: BTreeMap<NodeId, (Allowance, Duration)>,
    offers: Vec<Offer>,
    offers_seen: u64,
    /// Grants under which a process went on in place. They go back once the host has seen it run.
    lingering: Vec<(Duration, Grant)>,
    stall: Stall,
    /// The process that last got a trial because its parent might be waiting for it, and when the next may.
    awaited: Option<Pid>,
    next_awaited_trial: Duration,
    home_cpu: Duration,
    /// Where the round of sleepers has got to, and whether one was found awake.
    next_sleeper: u64,
    sleepers_woke: bool,
    told: Option<(Need, Duration)>,
    orders: Vec<Order>,
}

impl Policy {
    pub fn new(now: Duration, root: Pid, room: Room, automatic: bool) -> Policy {
        let first = Process::new(now, root, None, KindId::UNKNOWN, Destination::Home, Sample::default());
        Policy {
            automatic,
            processes: BTreeMap::from([(0, first)]),
            births: HashMap::from([(root, 0)]),
            next_birth: 1,
            kinds: Kinds::new(),
            room,
            allowances: BTreeMap::new(),
            offers: Vec::new(),
            offers_seen: 0,
            lingering: Vec::new(),
            stall: Stall::default(),
            awaited: None,
            next_awaited_trial: now,
            home_cpu: Duration::ZERO,
            next_sleeper: 0,
            sleepers_woke: false,
            told: None,
            orders: Vec::new(),
        }
    }

    /// A process has forked, wherever it is. Returns whether to hold the child, which is only done if `may_hold`.
    pub fn born(&mut self, now: Duration, pid: Pid, parent: Pid, may_hold: bool) -> bool {
        let mut child = Process::new(now, pid, Some(parent), KindId::UNKNOWN, Destination::Home, Sample::default());
        if let Some(parent) = self.births.get(&parent).and_then(|birth| self.processes.get_mut(birth)) {
            parent.forked(now, &mut self.kinds);
            (child.kind, child.place) = (parent.kind.forked(), parent.place.clone());
            child.last.memory_bytes = parent.last.memory_bytes;
        }
        let held = may_hold && self.admit(now, &mut child);
        self.births.insert(pid, self.next_birth);
        self.processes.insert(self.next_birth, child);
        self.next_birth += 1;
        held
    }

    /// A process that had used `cpu` has exec'd, which it does at home. Returns whether to hold it.
    pub fn exec(&mut self, now: Duration, pid: Pid, program: &str, cpu: Duration) -> bool {
        let Some((birth, mut old)) = self.births.get(&pid).and_then(|birth| self.processes.remove_entry(birth)) else {
            return false;
        };
        self.leave_kind(&mut old, cpu);
        let kind = self.kinds.of_program(program);
        if let Some(parent) =
            old.parent.and_then(|pid| self.get_mut(pid)).filter(|parent| parent.kind == kind && !parent.master)
        {
            parent.master = true;
            self.kinds[kind].expected_bytes = 0;
        }
        let mut new = Process::new(now, pid, old.parent, kind, Destination::Home, Sample { cpu, ..Sample::default() });
        let held = self.admit(now, &mut new);
        self.processes.insert(birth, new);
        held
    }

    pub fn ended(&mut self, pid: Pid, cpu: Duration) {
        let Some(mut process) = self.births.remove(&pid).and_then(|birth| self.processes.remove(&birth)) else {
            return;
        };
        self.leave_kind(&mut process, cpu);
        if process.worker {
            self.stall.note_lifetime(process.last.cpu);
            if process.is_home() {
                self.home_cpu += cpu.saturating_sub(process.last.cpu).min(TICK);
            }
        }
    }

    pub fn sampled(&mut self, now: Duration, pid: Pid, sample: Sample) {
        let Some(process) = self.births.get(&pid).and_then(|birth| self.processes.get_mut(birth)) else { return };
        if process.is_home() {
            self.home_cpu += sample.cpu.saturating_sub(process.last.cpu);
            self.sleepers_woke |= sample.runnable && is_sleeper(process);
        }
        process.observe(now, sample, &mut self.kinds);
    }

    /// A process is running in a new place, on an order or not. With `chosen`, its user put it there.
    pub fn moved(&mut self, now: Duration, pid: Pid, place: Destination, chosen: bool) {
        if let Some(process) = self.get_mut(pid) {
            process.run(now);
            (process.place, process.stays_until) = (place, now + if chosen { CHOSEN_STAY } else { STAY });
        }
    }

    /// A move that was ordered did not happen.
    pub fn move_failed(&mut self, now: Duration, pid: Pid) {
        if let Some(process) = self.get_mut(pid)
            && let State::Moving { held_for, .. } = process.state
        {
            process.state =
                held_for.map_or(State::Running, |reason| State::Held { since: now, reason, announced: true });
            process.stays_until = now + RETRY;
        }
    }

    /// Whether the process must be at home. An exec ends that by itself.
    pub fn set_pinned(&mut self, pid: Pid, pinned: bool) {
        if let Some(process) = self.get_mut(pid) {
            process.pinned = pinned;
        }
    }

    pub fn set_room(&mut self, room: Room) {
        self.room = room;
    }

    pub fn allowed(&mut self, now: Duration, host: NodeId, allowance: Allowance) {
        self.allowances.insert(host, (allowance, now + ALLOWANCE_LIFE));
    }

    pub fn offered(&mut self, offer: Offer) {
        self.offers_seen += 1;
        self.offers.push(offer);
    }

    /// The daemon is a new one, and knows nothing of the job.
    pub fn reconnected(&mut self) {
        self.told = None;
    }

    /// How long until processes at home should be sampled again.
    pub fn tick_period(&self) -> Duration {
        if self.processes.values().any(|process| process.is_on_trial() && process.is_home()) {
            TRIAL_TICK
        } else {
            TICK
        }
    }

    /// The processes at home to sample now: all that are awake, and some of those that slept when last seen. If one
    /// of these has woken, the others may have too.
    pub fn to_sample(&mut self) -> Vec<Pid> {
        let at_home = |(_, process): &(&u64, &Process)| self.automatic && process.is_home() && process.is_running();
        let count = if std::mem::take(&mut self.sleepers_woke) { usize::MAX } else { SLEEPERS_PER_TICK };
        let round = self.processes.range(self.next_sleeper..).chain(self.processes.range(..self.next_sleeper));
        let sleepers: Vec<_> = round.filter(at_home).filter(|(_, process)| is_sleeper(process)).take(count).collect();
        self.next_sleeper = sleepers.last().map_or(0, |(birth, _)| *birth + 1);
        let awake = self.processes.iter().filter(at_home).filter(|(_, process)| !is_sleeper(process));
        awake.chain(sleepers).map(|(_, process)| process.pid).collect()
    }

    /// What is to be done after all that has been passed in.
    pub fn poll(&mut self, now: Duration) -> Vec<Order> {
        self.allowances.retain(|_, (_, until)| now < *until);
        let returned = self.lingering.extract_if(.., |(due, _)| now >= *due);
        self.orders.extend(returned.map(|(_, grant)| Order::Return(grant)));
        if self.automatic {
            self.start_trials(now);
            self.relieve_home(now);
            self.obey_hosts(now);
        }
        let need = self.deal(now);
        self.announce(now);
        self.tell(now, need);
        std::mem::take(&mut self.orders)
    }

    /// The daemon hears at once of what it must act on, and of the rest at the pace of ticks.
    fn tell(&mut self, now: Duration, need: Need) {
        let urgent = |need: &Need| (need.wanted, need.offers_seen, need.held_on.len(), need.crowd.is_some());
        if self
            .told
            .as_ref()
            .is_none_or(|(told, at)| urgent(told) != urgent(&need) || (*told != need && now >= *at + TICK / 2))
        {
            self.told = Some((need.clone(), now));
            self.orders.push(Order::Tell(need));
        }
    }

    fn get(&self, pid: Pid) -> Option<&Process> {
        self.processes.get(self.births.get(&pid)?)
    }

    fn get_mut(&mut self, pid: Pid) -> Option<&mut Process> {
        self.processes.get_mut(self.births.get(&pid)?)
    }
}

fn is_sleeper(process: &Process) -> bool {
    process.load < 0.1
}
