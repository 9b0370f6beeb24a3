//! A job's processes, and the telling of workers from helpers.
//!
//! The first few processes of a program run at once, *on probation*. If they end, sleep or fork within 30 ms of CPU time,
//! more may. Once they have computed for that long, later ones are held from their start, and so leave before they have grown.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::local::Destination;

use super::backlog::Backlog;
use super::kinds::{KindId, Kinds};
use super::meter::Meter;
use super::move_speed::MoveSpeed;
use super::process::{Process, Role, Work};
use super::sample::Sample;
use super::start::{FEW_STARTS, Profile, Start, Venue};
use super::turn::NEGLIGIBLE_BYTES;
use super::{Order, Reason};

/// A process that computes for this long without forking is a worker. A move costs about a tenth of it.
const WORK: Duration = Duration::from_millis(30);
/// Home runs this many processes beyond its cores before any has to wait, which is enough for a pipeline.
pub(super) const HOME_SLACK: u32 = 4;
/// A launcher that has fallen silent may be waiting for its last child, so that one is put on probation whatever its kind:
/// after [`WORK`], or after this long if no process of its program has ever been short.
const LAST_CHILD_DELAY: Duration = Duration::from_secs(2);
/// If that child was long after all, the launcher is more likely filling a queue, and no other is put on probation for so long.
const WRONG_GUESS_PAUSE: Duration = Duration::from_secs(5);
/// Sleepers are watched closely for so long after their birth, and left alone for so long after they were last held.
const POOL_WATCH: Duration = Duration::from_secs(1);

/// Home has this many heavy starts under way or finished for each of its cores. Some, like Open MPI's, mostly wait.
const STARTED_PER_SLOT: u32 = 3;

/// A process's place in the order of births.
pub(super) type Birth = u64;

pub(super) struct Table {
    /// All but those in the backlog.
    pub processes: BTreeMap<Birth, Process>,
    pub backlog: Backlog,
    pub kinds: Kinds,
    pub move_speed: MoveSpeed,
    births: HashMap<Pid, Birth>,
    next_birth: Birth,
    /// `None` if no process is ever held.
    home: Option<HomeRoom>,
    /// How many of each kind are on probation. Births add to this between two counts.
    probations: BTreeMap<KindId, u32>,
    /// The process that was last put on probation because its parent might be waiting for it, and when the next may.
    awaited: Option<(Pid, Duration)>,
    /// No process that was born before that one is treated so, since its parent has gone on without it.
    last_awaited: Birth,
    lengths: Lengths,
    /// When the first worker ended that has not been followed by the birth of another.
    pub dwindles_since: Option<Duration>,
}

/// What home has for probations, as of the last decision.
#[derive(Clone, Copy)]
pub(super) struct HomeRoom {
    pub slots: u32,
    pub load: f32,
    pub bytes: u64,
}

/// The CPU times of the workers that have ended.
#[derive(Clone, Copy, Default)]
pub(super) struct Lengths {
    pub count: u32,
    sum: Duration,
    pub longest: Duration,
    /// The CPU time that living processes are taken to end at.
    pub horizon: Duration,
}

impl Lengths {
    pub fn mean(self) -> Option<Duration> {
        self.sum.checked_div(self.count)
    }

    /// A guess at the CPU time that a process has left. One that has outlived the others will go on for as long again.
    pub fn left_to(self, process: &Process) -> Option<Duration> {
        self.mean().map(|mean| mean.abs_diff(process.meter.cpu()))
    }
}

impl Table {
    pub fn new(now: Duration, root: Pid, home: Option<HomeRoom>) -> Table {
        let first =
            Process::new(now, root, None, KindId::UNKNOWN, Destination::Home, Meter::of_program(Duration::ZERO));
        Table {
            processes: BTreeMap::from([(0, first)]),
            backlog: Backlog::default(),
            kinds: Kinds::new(),
            move_speed: MoveSpeed::new(),
            births: HashMap::from([(root, 0)]),
            next_birth: 0,
            home,
            probations: BTreeMap::new(),
            awaited: None,
            last_awaited: 0,
            lengths: Lengths::default(),
            dwindles_since: None,
        }
    }

    /// Newborns are held from now on.
    pub fn begin_to_hold(&mut self, home: HomeRoom) {
        self.home = Some(home);
    }

    pub fn get(&self, pid: Pid) -> Option<&Process> {
        let birth = self.birth_of(pid)?;
        self.processes.get(&birth).or_else(|| self.backlog.get(birth))
    }

    pub fn birth_of(&self, pid: Pid) -> Option<Birth> {
        self.births.get(&pid).copied()
    }

    pub fn get_mut(&mut self, pid: Pid) -> Option<(&mut Process, &mut Kinds)> {
        let birth = self.birth_of(pid)?;
        self.backlog.recall(birth, &mut self.processes);
        Some((self.processes.get_mut(&birth)?, &mut self.kinds))
    }

    pub fn lengths(&self) -> Lengths {
        self.lengths
    }

    pub fn update_horizon(&mut self) {
        let workers = self.processes.values().filter(|process| process.role == Role::Worker);
        let (leader, longest) =
            (workers.map(|process| process.meter.cpu()).max().unwrap_or_default(), self.lengths.longest);
        // Until one has ended, a head start of a second says nothing of which will end first.
        let least = Duration::from_secs(if self.lengths.count == 0 { 10 } else { 1 });
        self.lengths.horizon = (if leader < longest { longest.mul_f32(1.05) } else { leader * 3 / 2 }).max(least);
    }

    pub fn born(&mut self, now: Duration, pid: Pid, parent: Option<Pid>, place: Destination) {
        let is_in_turn = self.has_turn(parent);
        let (kind, bytes) = self.forked(now, parent);
        let mut process = Process::new(now, pid, parent, kind.forked(), place, Meter::of_fork(bytes));
        process.turn.is_inherited = is_in_turn;
        self.admit(now, None, process);
    }

    /// A vfork child is new here.
    pub fn exec(&mut self, now: Duration, pid: Pid, parent: Option<Pid>, program: &str, cpu: Duration) {
        let (birth, kind) = (self.births.get(&pid).copied(), self.kinds.of_program(program));
        let mut process = Process::new(now, pid, parent, kind, Destination::Home, Meter::of_program(cpu));
        process.start = Start::at_exec(cpu);
        process.turn.is_inherited = self.has_turn(birth.map_or(parent, |_| Some(pid)));
        match self.remove(pid, cpu) {
            Some(before) => process.children = before.children,
            None => _ = self.forked(now, parent),
        }
        if let Some((parent, kinds)) = parent.and_then(|pid| self.get_mut(pid))
            && parent.kind == kind
            && !std::mem::replace(&mut parent.starts_own_kind, true)
        {
            kinds[kind].bytes = 0;
        }
        let latest = self.processes.values().rev().take(8 * FEW_STARTS);
        if latest.filter(|other| other.kind == kind).count() >= FEW_STARTS {
            self.kinds[kind].venue = self.kinds[kind].venue.max(Venue::Hosts);
        }
        self.admit(now, birth, process);
    }

    pub fn ended(&mut self, now: Duration, pid: Pid, cpu: Duration) -> Option<Process> {
        let process = self.remove(pid, cpu)?;
        if let Some((parent, _)) = process.parent.and_then(|pid| self.get_mut(pid)) {
            parent.children = parent.children.saturating_sub(1);
        }
        if process.role == Role::Worker && cpu >= WORK && !process.starts_own_kind {
            let Lengths { count, sum, longest, horizon } = self.lengths;
            self.lengths = Lengths { count: count + 1, sum: sum + cpu, longest: longest.max(cpu), horizon };
            self.dwindles_since.get_or_insert(now);
            // One giant must not count for ever. The living raise it again at their next sample.
            let (stated_bytes, bytes) = (self.kinds.stated_bytes, &mut self.kinds[process.kind].bytes);
            *bytes = process.meter.own_bytes().max(*bytes / 20 * 19).max(stated_bytes);
        }
        Some(process)
    }

    /// Whether a worker at home has a command running, and computes between its commands for longer than those would take away.
    fn waits_for_command(&self, pid: Pid) -> bool {
        let is_worker = |process: &Process| process.role == Role::Worker && process.is_home();
        let is_command = |child: &Process| {
            child.parent == Some(pid) && child.role == Role::OnProbation && child.is_home() && child.is_running()
        };
        self.get(pid)
            .is_some_and(|parent| is_worker(parent) && parent.children == 1 && parent.meter.cost_of_calls < 1.0)
            && self.probations.values().any(|count| *count > 0)
            && self.processes.values().rev().any(is_command)
    }

    pub fn sampled(&mut self, pid: Pid, sample: Sample, core_fraction: Option<f32>) {
        let was_sleeper = self.get(pid).is_some_and(|process| process.has_slept_before_work(&self.kinds));
        self.observe(pid, sample, core_fraction);
        if was_sleeper && self.get(pid).is_some_and(|process| process.role == Role::Worker) {
            self.sleeper_begins_work(pid);
        }
    }

    /// Nothing has given it a core. If home's are taken, it waits for one like a newborn, so that it can leave before it grows.
    pub fn sleeper_begins_work(&mut self, pid: Pid) {
        let is_awake = |process: &&Process| {
            process.runs_at_home()
                && process.meter.is_runnable()
                && (process.role == Role::Worker || process.has_slept_before_work(&self.kinds))
        };
        let mut awake = self.processes.values().filter(is_awake);
        let is_full = self.home.is_some_and(|home| awake.nth((home.slots + HOME_SLACK) as usize).is_some());
        if let Some((process, kinds)) = self.get_mut(pid).filter(|(process, _)| is_full && process.is_home()) {
            process.start = Start::Ending;
            // Its siblings only sleep until it is their turn for a task.
            if !process.is_io_bound() {
                kinds[process.kind].forget_shorts();
                kinds[process.kind].record(true);
            }
        }
    }

    fn observe(&mut self, pid: Pid, mut sample: Sample, core_fraction: Option<f32>) {
        // Nothing else counts a short command's use of a core, or its wait for one.
        if sample.runnable == 0 && self.waits_for_command(pid) {
            sample.runnable = 1;
        }
        let stated_bytes = self.kinds.stated_bytes;
        let Some((process, kinds)) = self.get_mut(pid) else { return };
        let (kind, cpu_before) = (&mut kinds[process.kind], process.meter.cpu());
        if process.held_for().is_some() && !process.has_turn() {
            if process.is_filling() {
                process.meter.observe(sample, core_fraction);
            }
            return;
        }
        let bytes_before = process.meter.own_bytes();
        process.meter.observe(sample, core_fraction);
        if process.start.proves_homebound(&sample) {
            kind.venue = Venue::Homebound;
        }
        process.start.observe(&sample, process.meter.own_bytes(), &mut kind.start);
        if process.has_turn() {
            return process.turn.observe(process.meter.own_bytes().saturating_sub(bytes_before));
        }
        if process.work == Work::Interrupted {
            process.work = Work::Since(sample.cpu);
        }
        if matches!(process.work, Work::Since(began) if sample.cpu >= began + WORK) {
            (process.role, process.work) = (Role::Worker, Work::Shown);
            kind.record(!process.is_io_bound());
        } else if process.role == Role::OnProbation && sample.runnable == 0 {
            process.role = Role::Sleeper;
            process.meter.restart(0.0);
            kind.record(false);
        } else if sample.cpu >= 10 * WORK && !process.has_many_children() {
            // It computes, though it runs a command more often than every 30 ms.
            process.role = Role::Worker;
        }
        if process.role == Role::Worker && !process.starts_own_kind {
            kind.bytes = kind.bytes.max(process.meter.own_bytes()).max(stated_bytes);
            if sample.cpu > cpu_before && process.is_busy() {
                kind.record_threads(process.meter.demand());
            }
        }
    }

    /// Holds pools that are waking, and starts the probations for which there is room now.
    pub fn classify(&mut self, now: Duration, room: HomeRoom, orders: &mut Vec<Order>) {
        let Some(home) = &mut self.home else { return };
        *home = room;
        self.hold_waking_pools(now, room, orders);
        for process in self.processes.values_mut() {
            orders.extend(process.hold_if_started(now).then_some(Order::Hold(process.pid)));
        }
        self.probations.clear();
        for process in
            self.processes.values().filter(|process| process.role == Role::OnProbation && process.is_running())
        {
            *self.probations.entry(process.kind).or_default() += 1;
        }
        let is_hopeful = |process: &Process| process.role == Role::Newborn && !self.kinds[process.kind].is_long();
        let hopeful = self.processes.iter().filter(|(_, process)| is_hopeful(process) && process.held_for().is_some());
        let awaited = self.awaited_child(now);
        for birth in hopeful.map(|(birth, _)| *birth).chain(awaited).collect::<Vec<_>>() {
            let is_let_in = self.may_try(&self.processes[&birth]);
            let Some(process) = self.processes.get_mut(&birth).filter(|process| process.role == Role::Newborn) else {
                continue;
            };
            if is_let_in || awaited == Some(birth) {
                if !is_let_in {
                    (self.awaited, self.last_awaited) = (Some((process.pid, now + WRONG_GUESS_PAUSE)), birth);
                }
                process.run(&self.kinds);
                (process.role, process.since) = (Role::OnProbation, now);
                *self.probations.entry(process.kind).or_default() += 1;
                orders.push(Order::Release(process.pid));
            }
        }
    }

    /// A pool's workers are forked first, and get their tasks later. They have to leave between the two: they fill a GB in
    /// a second, which would take the link eight. So when the first few wake, all are made newborns again, before the rest
    /// have taken a task or a lock.
    fn hold_waking_pools(&mut self, now: Duration, home: HomeRoom, orders: &mut Vec<Order>) {
        let is_sleeper = |process: &Process| {
            let is_free = !process.is_stopped && !process.is_pinned(now) && now >= process.awake_until;
            process.role == Role::Sleeper && process.is_home() && process.is_running() && is_free
        };
        let mut counts: BTreeMap<KindId, (u32, u32)> = BTreeMap::new();
        for process in self.processes.values().filter(|process| is_sleeper(process)) {
            let (all, awake) = counts.entry(process.kind).or_default();
            (*all, *awake) = (*all + 1, *awake + u32::from(process.meter.is_runnable()));
        }
        for (id, (all, awake)) in counts {
            let kind = &mut self.kinds[id];
            let is_waking = awake > if kind.is_long() { 0 } else { home.slots };
            if is_waking && all > home.slots + HOME_SLACK && now >= kind.left_alone_until {
                kind.forget_shorts();
                kind.left_alone_until = now + POOL_WATCH;
                for process in self.processes.values_mut().filter(|process| process.kind == id && is_sleeper(process)) {
                    (process.role, process.since) = (Role::Newborn, now);
                    process.hold(now, Reason::Newborn);
                    orders.push(Order::Hold(process.pid));
                }
            }
        }
    }

    pub fn has_starts_to_make(&self, kind: KindId) -> bool {
        let is_unstarted = |process: &Process| process.kind == kind && process.role == Role::Newborn;
        self.kinds[kind].venue != Venue::Hosts
            && self.kinds[kind].start.has_known_end()
            && self.processes.values().rev().any(is_unstarted)
    }

    /// Whether home should begin the heavy start of another process of this kind. It uses all its cores for those, until
    /// there are enough for the hosts to choose from.
    pub fn may_start_at_home(&self, kind: KindId) -> bool {
        let (Some(home), mut load, mut begun) = (self.home, 0.0, 0) else { return true };
        for process in self.processes.values().filter(|process| process.kind == kind && process.is_home()) {
            let is_starting = process.start.is_advancing() && process.is_running();
            let is_ready = process.role == Role::Worker && !process.is_running();
            load += if is_starting { process.meter.demand() } else { 0.0 };
            begun += u32::from(is_starting || is_ready);
        }
        let most = match self.kinds[kind].start {
            Profile::Heavy(Some(_)) => STARTED_PER_SLOT * home.slots,
            Profile::Heavy(None) => u32::MAX,
            // Nothing will stop these before they have grown.
            _ => home.slots,
        };
        load < home.slots as f32 - 0.5 && begun < most
    }

    /// Open MPI, for one, waits for a helper as it starts.
    fn is_part_of_start(&self, process: &Process) -> bool {
        let parent = process.parent.and_then(|pid| self.get(pid));
        parent.is_some_and(|parent| {
            parent.children == 1 && parent.kind != process.kind && parent.has_heavy_start(&self.kinds)
        })
    }

    /// Whether samples should come often: to end a probation, to catch a pool as it wakes, or to see a process grow.
    pub fn needs_watching(&self, now: Duration) -> bool {
        let is_of_interest = |process: &Process| match process.role {
            Role::OnProbation => true,
            _ if process.meter.pledge.is_fresh(now) => true,
            _ if process.start.is_advancing() && process.has_heavy_start(&self.kinds) => true,
            Role::Sleeper => process.kind.is_forked() && now < process.since + POOL_WATCH,
            _ => process.meter.is_growing,
        };
        self.processes.values().any(|process| process.runs_at_home() && is_of_interest(process))
    }

    /// Whether a held newborn is only waiting to hear what its kind is like.
    pub fn awaits_verdict(&self, process: &Process) -> bool {
        process.role == Role::Newborn
            && !self.kinds[process.kind].is_long()
            && self.probations.contains_key(&process.kind)
    }

    fn may_try(&self, process: &Process) -> bool {
        let (Some(home), kind) = (self.home, &self.kinds[process.kind]) else { return true };
        if process.has_heavy_start(&self.kinds) {
            return self.is_part_of_start(process);
        }
        let growth_bytes = process.growth_bytes(&self.kinds);
        let has_memory =
            growth_bytes < home.bytes || !process.is_home() || (kind.is_helpers() && growth_bytes <= NEGLIGIBLE_BYTES);
        // A job may have as many programs as processes, and any unknown one may be a worker.
        let unproven = || self.probations.values().sum::<u32>() as f32 + home.load;
        let has_cores = kind.is_helpers() || !process.is_home() || unproven() < (2 * (home.slots + HOME_SLACK)) as f32;
        self.probations.get(&process.kind).copied().unwrap_or(0) < kind.most_on_probation() && has_memory && has_cores
    }

    /// Only the youngest of the whole job, for there may be a thousand wrappers that each wait for a long child.
    fn awaited_child(&self, now: Duration) -> Option<Birth> {
        let (birth, youngest) = self.processes.last_key_value()?;
        let may_be_short = youngest.kind.is_forked() || self.kinds[youngest.kind].has_had_short();
        let parent = youngest.parent.and_then(|pid| self.get(pid));
        let is_awaited = youngest.held_for() == Some(Reason::Newborn)
            && *birth >= self.last_awaited
            && now >= youngest.since + if may_be_short { WORK } else { LAST_CHILD_DELAY }
            && self.awaited.is_none_or(|(_, until)| now >= until)
            // A fork of a large parent takes longer than the delay.
            && !parent.is_some_and(|parent| parent.is_launcher(now) && parent.meter.is_runnable())
            && youngest.growth_bytes(&self.kinds) <= self.home?.bytes.max(NEGLIGIBLE_BYTES);
        is_awaited.then_some(*birth)
    }

    fn has_turn(&self, pid: Option<Pid>) -> bool {
        pid.and_then(|pid| self.get(pid)).is_some_and(Process::has_turn)
    }

    /// Notes that a process has had a child, and returns its kind and size.
    fn forked(&mut self, now: Duration, parent: Option<Pid>) -> (KindId, u64) {
        let Some((parent, kinds)) = parent.and_then(|pid| self.get_mut(pid)) else { return (KindId::UNKNOWN, 0) };
        (parent.children, parent.last_fork) = (parent.children.saturating_add(1), Some(now));
        parent.meter.forked();
        parent.work = Work::Interrupted;
        if parent.role == Role::OnProbation {
            kinds[parent.kind].record(false);
        }
        if parent.role != Role::Worker || parent.has_many_children() {
            parent.role = Role::Parent;
        }
        (parent.kind, parent.meter.movable_bytes())
    }

    fn admit(&mut self, now: Duration, birth: Option<Birth>, mut process: Process) {
        if self.may_try(&process) {
            process.role = Role::OnProbation;
            *self.probations.entry(process.kind).or_default() += 1;
        } else {
            process.role = Role::Newborn;
            process.hold(now, Reason::Newborn);
        }
        self.dwindles_since.take_if(|_| self.kinds[process.kind].is_long());
        self.next_birth += 1;
        self.births.insert(process.pid, birth.unwrap_or(self.next_birth));
        self.processes.insert(birth.unwrap_or(self.next_birth), process);
    }

    /// A process has ended or exec'd, having used `cpu`.
    fn remove(&mut self, pid: Pid, cpu: Duration) -> Option<Process> {
        let birth = self.births.remove(&pid)?;
        self.backlog.recall(birth, &mut self.processes);
        let process = self.processes.remove(&birth)?;
        process.start.cut_short(&mut self.kinds[process.kind].start);
        self.awaited.take_if(|(awaited, _)| *awaited == pid && process.role != Role::Worker);
        if process.role == Role::OnProbation {
            self.probations.entry(process.kind).and_modify(|count| *count = count.saturating_sub(1));
        }
        if let (Work::Since(began), Role::OnProbation | Role::Worker) = (process.work, process.role) {
            self.kinds[process.kind].record(cpu >= began + WORK && !process.is_io_bound());
        }
        Some(process)
    }
}
