//! A keeper's part in placement: which of its job's processes run at home, are held, or leave. This file takes in what
//! happens; `holding` decides who must wait, and `dealing` who gets the room that there is.

mod budget;
mod closing;
mod dealing;
mod holding;
mod kinds;
mod pools;
mod process;
mod queue;
mod reason;
mod sampling;
mod stall;
mod turns;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use budget::Budget;
use closing::Lengths;
use kinds::{KindId, Kinds};
pub use process::Sample;
use process::{Process, State};
pub use reason::Reason;
use stall::Stall;

use super::{Allowance, Need, Offer, Pressure, Room};
use crate::local::{Destination, Grant};
use crate::{NodeId, Pid};

const TICK: Duration = Duration::from_millis(100);
/// A host repeats an allowance several times within this.
const ALLOWANCE_LIFE: Duration = Duration::from_millis(1200);
/// How long a process stays where it is after a move, and after a user's move.
const STAY: Duration = Duration::from_secs(2);
const CHOSEN_STAY: Duration = Duration::from_secs(20);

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

/// How a process came to be in a new place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Arrival {
    Ordered,
    /// Its user put it there.
    Chosen,
    /// It had to come home.
    Recalled,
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
    lingering: Vec<(Pid, Duration, Grant)>,
    stall: Stall,
    lengths: Lengths,
    budget: Budget,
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
        let first = Process::new(now, root, KindId::UNKNOWN, Destination::Home, Sample::default());
        Policy {
            automatic,
            processes: BTreeMap::from([(0, first)]),
            births: HashMap::from([(root, 0)]),
            next_birth: 0,
            kinds: Kinds::new(),
            room,
            allowances: BTreeMap::new(),
            offers: Vec::new(),
            offers_seen: 0,
            lingering: Vec::new(),
            stall: Stall::default(),
            lengths: Lengths::default(),
            budget: Budget::default(),
            awaited: None,
            next_awaited_trial: now,
            home_cpu: Duration::ZERO,
            next_sleeper: 0,
            sleepers_woke: false,
            told: None,
            orders: Vec::new(),
        }
    }

    /// A process has forked. The child may be held from the start.
    pub fn born(&mut self, now: Duration, pid: Pid, parent: Option<Pid>, place: Destination) {
        let (kind, memory_bytes) = self.forked(now, parent);
        let child = Process::new(now, pid, kind.forked(), place, Sample { memory_bytes, ..Sample::default() });
        self.enrol(now, None, child);
    }

    /// A process that had used `cpu` has exec'd, which it does at home, and may be held. A vfork child is new here.
    pub fn exec(&mut self, now: Duration, pid: Pid, parent: Option<Pid>, program: &str, cpu: Duration) {
        let birth = self.births.get(&pid).copied();
        match birth {
            Some(_) => self.remove(pid, cpu),
            None => _ = self.forked(now, parent),
        }
        let kind = self.kinds.of_program(program);
        if let Some(parent) =
            parent.and_then(|pid| self.get_mut(pid)).filter(|parent| parent.kind == kind && !parent.master)
        {
            parent.master = true;
            self.kinds[kind].expected_bytes = 0;
        }
        self.enrol(now, birth, Process::new(now, pid, kind, Destination::Home, Sample { cpu, ..Sample::default() }));
    }

    pub fn ended(&mut self, pid: Pid, cpu: Duration) {
        if let Some(process) = self.get(pid).filter(|process| process.worker) {
            let unseen =
                if process.is_home() { cpu.saturating_sub(process.last.cpu).min(TICK) } else { Duration::ZERO };
            self.home_cpu += unseen;
            self.lengths.note(cpu);
        }
        self.remove(pid, cpu);
    }

    /// A process is running in a new place.
    pub fn moved(&mut self, now: Duration, pid: Pid, place: Destination, arrival: Arrival) {
        let Some(process) = self.births.get(&pid).and_then(|birth| self.processes.get_mut(birth)) else { return };
        if let State::Moving { grant: Some(grant), .. } = &process.state
            && arrival != Arrival::Ordered
        {
            self.orders.push(Order::Return(grant.clone()));
        }
        process.end_trial(&mut self.kinds);
        process.run();
        match arrival {
            Arrival::Ordered => process.stays_until = now + STAY,
            Arrival::Chosen => process.stays_until = now + CHOSEN_STAY,
            Arrival::Recalled => process.recalled(now),
        }
        process.chatter.moved();
        (process.place, process.arrived) = (place, now);
    }

    /// A move that was ordered did not happen.
    pub fn move_failed(&mut self, now: Duration, pid: Pid) {
        if let Some(process) = self.get_mut(pid)
            && let State::Moving { held_for, grant, .. } = process.state.clone()
        {
            process.state =
                held_for.map_or(State::Running, |reason| State::Held { since: now, reason, announced: true });
            process.back_off(now);
            self.orders.extend(grant.map(Order::Return));
        }
    }

    /// Something keeps the process at home. That may pass, so it is tried again from time to time.
    pub fn must_stay(&mut self, now: Duration, pid: Pid) {
        if let Some(process) = self.get_mut(pid) {
            process.pin(now);
        }
    }

    /// A held process runs again without an order. It may be held anew.
    pub fn woken(&mut self, pid: Pid) {
        if let Some(process) = self.get_mut(pid).filter(|process| process.held_for().is_some()) {
            process.run();
        }
    }

    /// A child of this process was lost with its host, and it has been promised to see that in time.
    pub fn bereaved(&mut self, now: Duration, pid: Pid) {
        const TIME_TO_LOOK: Duration = Duration::from_secs(3);
        self.woken(pid);
        if let Some(process) = self.get_mut(pid) {
            process.awake_until = now + TIME_TO_LOOK;
        }
    }

    /// Whether a signal has stopped the process, so that a core is of no use to it.
    pub fn set_stopped(&mut self, now: Duration, pid: Pid, stopped: bool) {
        if let Some(process) = self.get_mut(pid) {
            // A whole job goes on at once, and its cores look idle until home and the hosts have next looked.
            (process.stopped, process.stays_until) = (stopped, process.stays_until.max(now + 3 * TICK));
            process.load = f32::from(!stopped);
        }
    }

    /// Whether an order to move still stands. It does not once the process has exec'd, or moved for another reason.
    pub fn is_to_move(&self, pid: Pid) -> bool {
        self.get(pid).is_some_and(|process| matches!(process.state, State::Moving { .. }))
    }

    /// One that is ordered to move is held until it has.
    pub fn is_held(&self, pid: Pid) -> bool {
        self.get(pid).is_some_and(|process| {
            matches!(process.state, State::Held { .. } | State::Moving { held_for: Some(_), .. })
        })
    }

    pub fn set_room(&mut self, room: Room) {
        self.room = room;
    }

    pub fn allowed(&mut self, now: Duration, host: NodeId, allowance: Allowance) {
        if allowance.pressure != Pressure::Load {
            // The host's needs outrank the wish of the user who put a process there.
            let place = Destination::Node(host.clone());
            let guests = self.processes.values_mut().filter(|process| process.place == place);
            guests.for_each(|process| process.stays_until = process.stays_until.min(now + STAY));
        }
        self.allowances.insert(host, (allowance, now + ALLOWANCE_LIFE));
    }

    pub fn offered(&mut self, offer: Offer) {
        self.offers_seen += 1;
        self.offers.push(offer);
    }

    pub fn decline(&mut self, offer: Offer) {
        self.offers_seen += 1;
        self.orders.push(Order::Return(offer.grant));
    }

    /// The daemon is a new one, and knows nothing of the job.
    pub fn reconnected(&mut self) {
        self.told = None;
    }

    /// What is to be done after all that has been passed in.
    pub fn poll(&mut self, now: Duration) -> Vec<Order> {
        self.allowances.retain(|_, (_, until)| now < *until);
        self.processes.values_mut().for_each(|process| process.pinned &= now < process.stays_until);
        let returned = self.lingering.extract_if(.., |(_, due, _)| now >= *due);
        self.orders.extend(returned.map(|(.., grant)| Order::Return(grant)));
        if self.automatic {
            self.keep_callers(now);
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

    /// Notes that a process has had a child, and returns its kind and size.
    fn forked(&mut self, now: Duration, parent: Option<Pid>) -> (KindId, u64) {
        let parent = parent.and_then(|pid| self.processes.get_mut(self.births.get(&pid)?));
        parent.map_or((KindId::UNKNOWN, 0), |parent| {
            parent.forked(now, &mut self.kinds);
            (parent.kind, parent.last.memory_bytes)
        })
    }

    fn enrol(&mut self, now: Duration, birth: Option<u64>, mut process: Process) {
        self.admit(now, &mut process);
        self.next_birth += 1;
        self.births.insert(process.pid, birth.unwrap_or(self.next_birth));
        self.processes.insert(birth.unwrap_or(self.next_birth), process);
    }

    /// A process has ended or exec'd.
    fn remove(&mut self, pid: Pid, cpu: Duration) {
        let Some(mut process) = self.births.remove(&pid).and_then(|birth| self.processes.remove(&birth)) else {
            return;
        };
        if self.awaited == Some(pid) && !process.worker {
            self.next_awaited_trial = Duration::ZERO;
        }
        process.leave_kind(cpu, &mut self.kinds);
        self.stop_lingering(pid, Duration::ZERO);
        if let State::Moving { grant: Some(grant), .. } = process.state {
            self.orders.push(Order::Return(grant));
        }
    }

    fn stop_lingering(&mut self, pid: Pid, by: Duration) {
        self.lingering.iter_mut().filter(|(whose, ..)| *whose == pid).for_each(|(_, due, _)| *due = by.min(*due));
    }

    fn get(&self, pid: Pid) -> Option<&Process> {
        self.processes.get(self.births.get(&pid)?)
    }

    fn get_mut(&mut self, pid: Pid) -> Option<&mut Process> {
        self.processes.get_mut(self.births.get(&pid)?)
    }
}
