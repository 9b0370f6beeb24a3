//! A small placement for one job, which is to replace `job`. So far only the simulator runs it: journal/small-placement.md.
//!
//! A process is waiting, running or moving.
//!
//! 1. Nodes lease cores and memory. A job claims what it uses, and as much more as it could fill at once (`claims`).
//! 2. A process needs a core after 30 ms of computing, or from its birth or waking if its last sibling did. A sleeper gives its core up.
//! 3. An idle core takes a guest that cannot go on, or else the oldest waiting process that fits, or else one from the most
//!    crowded place, if that gains more than the move costs.
//! 4. When no more wait than the job has cores, and no more cores are in sight, all start.
//! 5. Waiting processes get turns, and memory that is taken in a turn delays the next.
//! 6. A process that would fill its home waits. If then nothing runs, the first goes on in the last memory.
//! 7. One that fails to move, or has to come home, stays twice as long each time, and 20 s at most.

mod books;
mod claims;
mod process;
mod rules;

use std::collections::BTreeSet;
use std::time::Duration;

use books::{Books, HOME, SiteId};
use process::{Process, State, WORK};
use roam_protocol::local::Destination;
use roam_protocol::placement::{Grant, Need, Outlook};
use roam_protocol::{NodeId, Pid};

use crate::TICK;
use crate::job::{Arrival, Mode, Order, Reason, Sample};

const FAST_TICK: Duration = Duration::from_millis(12);
/// What home's cores could fill before the next sample.
const MARGIN_BYTES_PER_CORE: i64 = 64 << 20;
const STAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Scheduler {
    books: Books,
    is_at_birth: bool,
    home_slots: u32,
    births: u64,
    outlook: Outlook,
    /// The number of workers that have ended, and their CPU time.
    lengths: (u32, Duration),
    most_cpu: Duration,
    /// When a process last began to wait, or the job last got a further core.
    unsettled: Duration,
    /// When one last got a core, and when one last grew at home.
    started: Duration,
    grew: Duration,
    next_turn: Duration,
    cores_coming: u32,
    looks: BTreeSet<(Duration, SiteId)>,
    home_cpu: Duration,
    told: Option<(Need, Duration)>,
    orders: Vec<Order>,
}

impl Scheduler {
    pub fn new(now: Duration, _root: Pid, mode: Mode, home_slots: u32, home_bytes: u64) -> Self {
        let mut books = Books { now, ..Books::default() };
        assert_eq!(books.site_of(Destination::Home), HOME);
        books.sites[HOME].grant = Grant { bytes: home_bytes, most_bytes: home_bytes, ..Grant::default() };
        Self { books, home_slots, is_at_birth: mode == Mode::AtBirth, ..Self::default() }
    }

    pub fn born(&mut self, now: Duration, pid: Pid, parent: Option<Pid>, place: Destination) {
        let program = self.forked(parent).and_then(|kind| self.books.kinds.get_index(kind));
        let kind = format!("{}\0", program.map_or("", |(name, _)| name.trim_end_matches('\0')));
        self.admit(now, pid, kind, place);
    }

    pub fn exec(&mut self, now: Duration, pid: Pid, parent: Option<Pid>, program: &str, _cpu: Duration) {
        match self.books.remove(pid) {
            Some(before) if before.is_on_probation => self.books.kinds[before.kind].record(false),
            Some(_) => {}
            None => _ = self.forked(parent),
        }
        self.admit(now, pid, program.to_owned(), Destination::Home);
    }

    /// Returns the parent's kind.
    fn forked(&mut self, parent: Option<Pid>) -> Option<usize> {
        self.books.change(parent?, |parent, kind| {
            if std::mem::take(&mut parent.is_on_probation) {
                kind.record(false);
            }
            (parent.has_children, parent.has_begun) = (true, false);
            parent.kind
        })
    }

    fn admit(&mut self, now: Duration, pid: Pid, kind: String, place: Destination) {
        self.births += 1;
        let (key, kind, site) = ((self.births, pid), self.books.kind_of(kind), self.books.site_of(place));
        let mut process = Process::new(key, kind, site);
        if !self.books.kinds[kind].admits() {
            process.wait(now, Reason::Newborn);
            self.unsettled = now;
        }
        self.books.insert(process);
    }

    pub fn ended(&mut self, _now: Duration, pid: Pid, cpu: Duration) {
        let Some(process) = self.books.remove(pid).filter(|process| !process.has_children) else { return };
        self.books.kinds[process.kind].record(cpu >= WORK);
        if cpu >= WORK {
            self.lengths = (self.lengths.0 + 1, self.lengths.1.saturating_add(cpu));
        }
    }

    pub fn sampled(&mut self, pid: Pid, sample: Sample) {
        let Some(process) = self.books.processes.get(&pid).filter(|process| !process.is_held()) else { return };
        let (now, is_home, before) = (self.books.now, process.site == HOME, process.last);
        if is_home && (process.has_begun || process.state != State::Running) {
            self.home_cpu += sample.cpu.saturating_sub(before.cpu);
        }
        self.most_cpu = self.most_cpu.max(sample.cpu);
        let home = &self.books.sites[HOME];
        let grows = is_home && sample.resident_bytes > before.resident_bytes;
        let room_bytes = home.spare_bytes(true) + if process.has_begun { home.used.growth_bytes } else { 0 };
        let is_alone = home.used.busy <= 1 && process.has_begun;
        let would_fill =
            grows && room_bytes <= if is_alone { 0 } else { MARGIN_BYTES_PER_CORE * i64::from(self.home_slots) };
        if grows {
            self.grew = now;
        }
        let waits = self.books.change(pid, |process, kind| {
            let wakes = !process.has_begun && !process.has_children && before.runnable == 0 && sample.runnable > 0;
            let is_new = wakes && process.state == State::Running && !process.is_on_probation;
            process.observe(sample, kind);
            let reason = match () {
                () if would_fill => Reason::Memory,
                () if is_new && !kind.admits() => Reason::Newborn,
                () => return false,
            };
            process.wait(now, reason);
            true
        });
        self.orders.extend((waits == Some(true)).then_some(Order::Hold(pid)));
    }

    pub fn sampled_keeper(&mut self, _now: Duration, _busy: Duration) {}

    /// A large allocation shows a worker, which waits for a core before it fills that.
    pub fn allocates(&mut self, now: Duration, pid: Pid, bytes: u64) {
        self.books.change(pid, |process, kind| {
            (process.allocated_bytes, process.grew_at_cpu) =
                (process.own_bytes() + bytes.min(1 << 45) as i64, process.last.cpu);
            if !process.has_begun && !process.has_children && process.state == State::Running {
                kind.record(true);
                process.wait(now, Reason::Newborn);
            }
        });
        let is_in_turn =
            self.books.processes.get(&pid).is_some_and(|process| self.books.in_turn.contains(&process.key));
        if is_in_turn {
            self.end_turn(pid, bytes as i64);
        } else if self.books.sites[HOME].spare_bytes(true) < 0 {
            self.books.change(pid, |process, _| process.wait(now, Reason::Memory));
        }
    }

    pub fn fills(&mut self, now: Duration, pid: Pid, bytes: u64) {
        if self.books.processes.get(&pid).is_some_and(|process| process.allocated_bytes < bytes as i64) {
            self.allocates(now, pid, bytes);
        }
    }

    pub fn moved(&mut self, now: Duration, pid: Pid, place: Destination, arrival: Arrival) {
        let site = self.books.site_of(place);
        self.books.change(pid, |process, kind| {
            process.run(kind);
            (process.site, process.needs_home, process.stays_until) = (site, false, now + STAY);
            if arrival == Arrival::Recalled {
                process.back_off(now);
            }
        });
    }

    pub fn move_failed(&mut self, now: Duration, pid: Pid) {
        self.books.change(pid, |process, _| {
            if let State::Moving { waited_for, .. } = process.state {
                process.state = State::Running;
                waited_for.into_iter().for_each(|reason| process.wait(now, reason));
                process.back_off(now);
            }
        });
    }

    /// It is ordered home as soon as there is room.
    pub fn needs_home(&mut self, _now: Duration, pid: Pid, _fills_bytes: u64) -> bool {
        self.books.change(pid, |process, _| process.needs_home = true);
        false
    }

    pub fn may_return(&mut self, _now: Duration, _pid: Pid) -> Option<bool> {
        Some(true)
    }

    pub fn unreachable(&mut self, now: Duration, _pid: Pid, place: Destination) {
        self.answered(now, place, None);
    }

    pub fn failed_on(&mut self, _now: Duration, _pid: Pid, _host: NodeId) {}

    /// It has a signal to handle, and gets a turn for that.
    pub fn woken(&mut self, pid: Pid) {
        self.begin_turn(pid);
    }

    pub fn lost_child(&mut self, _now: Duration, pid: Pid) {
        self.woken(pid);
    }

    pub fn advised(&mut self, outlook: Outlook) {
        let host_cores = if outlook.host_cores == 0 { self.outlook.host_cores } else { outlook.host_cores };
        self.outlook = Outlook { host_cores, share: if self.is_at_birth { 0 } else { outlook.share }, ..outlook };
    }

    pub fn is_held(&self, pid: Pid) -> bool {
        self.books.processes.get(&pid).is_some_and(Process::is_held)
    }

    pub fn is_to_move(&self, pid: Pid) -> bool {
        self.books.processes.get(&pid).is_some_and(|process| matches!(process.state, State::Moving { .. }))
    }

    pub fn why_waiting(&self, _now: Duration, pid: Pid) -> Option<String> {
        let State::Waiting { reason, .. } = self.books.processes.get(&pid)?.state else { return None };
        Some(format!("it is held, since {reason}"))
    }

    pub fn to_sample(&self, _since: Duration) -> Vec<Pid> {
        let in_turn = self.books.in_turn.iter().filter(|(_, pid)| self.books.processes[pid].site == HOME);
        self.books.sites[HOME].running.iter().chain(in_turn).map(|(_, pid)| *pid).collect()
    }

    pub fn tick_period(&self) -> Duration {
        let is_urgent = !self.books.in_turn.is_empty() || self.books.sites[HOME].used.growth_bytes > 0;
        if is_urgent || self.books.now < self.unsettled.max(self.grew) + TICK || self.births < 4 {
            FAST_TICK
        } else {
            TICK
        }
    }

    pub fn poll(&mut self, now: Duration) -> Vec<Order> {
        self.books.now = now;
        self.free_the_stuck();
        self.start_the_waiting();
        self.relieve_the_crowded();
        self.give_turns();
        self.make_claims();
        std::mem::take(&mut self.orders)
    }
}
