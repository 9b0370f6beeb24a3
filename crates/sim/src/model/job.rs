//! A job: its launcher, its tasks, what its program does with CPU time, and its keeper's tracing threads.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::{JobKey, Pid};

use super::costs::{self, heavy_start};
use super::process::{Counters, Input, Process, Task};
use super::{Event, LAUNCHER};
use crate::score::{Outcome, on_one_machine};
use crate::{Behaviour, Cluster, Launch, Workload, World};

const SLEEP: Duration = Duration::from_secs(1);

pub struct Job {
    pub home: usize,
    pub cpu_seconds: f64,
    /// How long it would take on one machine with all the cluster's cores.
    pub native_seconds: f64,
    pub ended: Option<Duration>,
    pub outcome: Outcome,
    pub moves: u64,
    /// It may be changed while the job runs.
    pub workload: Workload,
    pub(crate) key: JobKey,
    pub(crate) processes: BTreeMap<Pid, Process>,
    /// What its keeper has yet to hear.
    pub(crate) events: Vec<(Pid, Event)>,
    /// The lengths of the tasks that no process has taken yet, the next one last.
    pub(crate) tasks: Vec<f64>,
    pub(crate) keeper_cpu: f64,
    /// How many times as long as a round trip a call takes, since home is short of CPU time: in this step and in the next.
    pub(super) call_stretch: f64,
    pub(super) next_call_stretch: f64,
    pub(super) tracing: Tracing,
    pub(super) launcher: Launcher,
    pub(super) at_barrier: usize,
    /// The host that was the last to be sent its files.
    pub(super) last_warmed: Option<usize>,
    pub(super) cold_until: BTreeMap<usize, Duration>,
    runners_busy_until: BTreeMap<usize, Duration>,
    pub(super) queue_locked_until: Duration,
}

/// A queue of work, in seconds since the job began. A *ticket* is how much must be done before something can go on.
#[derive(Default)]
pub(super) struct Tracing {
    pub asked: f64,
    pub done: f64,
}

impl Tracing {
    pub fn ask(&mut self, seconds: f64) -> f64 {
        self.asked += seconds;
        self.asked
    }
}

#[derive(Default)]
pub(super) struct Launcher {
    cpu: f64,
    /// The part of that which has not yet led to a birth.
    in_hand: f64,
    /// That of its last birth.
    ticket: f64,
    born: i32,
}

impl Job {
    pub(crate) fn new(world: &World, home: usize, workload: Workload) -> Job {
        let number = world.jobs.len() as u64 + 1;
        // A generator of its own, so that every policy gets the same job.
        let mut tasks = workload.draw(&mut fastrand::Rng::with_seed(world.cluster.seed << 20 | number));
        let native_seconds = on_one_machine(&tasks, workload.threads as usize, world.cores());
        let outcome = workload.outcome(world.now.as_secs_f64(), &tasks);
        tasks.reverse();
        let in_hand = -(workload.inherited_bytes() as f64) / costs::GROWTH_BYTES_PER_SECOND;
        Job {
            home,
            cpu_seconds: 0.0,
            native_seconds,
            ended: None,
            outcome,
            moves: 0,
            workload,
            key: JobKey(u128::from(number).to_le_bytes()),
            processes: BTreeMap::new(),
            events: Vec::new(),
            tasks,
            keeper_cpu: 0.0,
            call_stretch: 1.0,
            next_call_stretch: 1.0,
            tracing: Tracing::default(),
            launcher: Launcher { in_hand, ..Launcher::default() },
            at_barrier: 0,
            last_warmed: None,
            cold_until: BTreeMap::new(),
            runners_busy_until: BTreeMap::new(),
            queue_locked_until: world.now,
        }
    }

    pub(crate) fn index_of(key: JobKey) -> usize {
        u128::from_le_bytes(key.0) as usize - 1
    }

    pub(super) fn index(&self) -> usize {
        Job::index_of(self.key)
    }

    /// How many of its processes can run on a node.
    pub fn running_on(&self, node: usize) -> usize {
        self.processes.values().filter(|process| process.node == node && !process.held).count()
    }

    /// `None` if nothing is heard of it.
    pub(crate) fn counters(&self, now: Duration, pid: Pid) -> Option<Counters> {
        if pid == LAUNCHER {
            let (resident_bytes, runnable) = (self.workload.inherited_bytes(), self.is_launching().into());
            return Some(Counters { cpu: self.launcher.cpu, resident_bytes, runnable, ..Counters::default() });
        }
        let process = self.processes.get(&pid).filter(|process| process.lost_at.is_none())?;
        Some(process.counters(now, &self.workload))
    }

    /// A large read that was put off is made once its process runs.
    pub(crate) fn set_held(&mut self, pid: Pid, held: bool) {
        let Some(process) = self.processes.get_mut(&pid) else { return };
        process.held = held;
        if process.input == Input::Asked {
            process.input = if held { Input::Unread } else { Input::Read };
        }
    }

    pub(super) fn is_launching(&self) -> bool {
        let has_work = !self.tasks.is_empty() || matches!(self.workload.launch, Launch::Pool(_));
        has_work && self.ended.is_none() && self.processes.len() < self.workload.processes()
    }

    pub(super) fn tracing_threads(&self, cluster: &Cluster) -> f64 {
        if self.processes.len() > costs::FEW_PROCESSES { cluster.hardware_of(self.home).cores.into() } else { 1.0 }
    }

    /// Gives the launcher and the tracing threads so much CPU time each.
    pub(super) fn launch(&mut self, seconds: f64, cluster: &Cluster) {
        let (launch_seconds, birth_seconds) = match self.workload.has_wrapper {
            true => (costs::WRAPPER_LAUNCH_SECONDS, costs::BIRTH_SECONDS + costs::WRAPPER_SECONDS),
            false => (costs::LAUNCH_SECONDS, costs::BIRTH_SECONDS),
        };
        let launch_seconds = launch_seconds + (cluster.launch_slowness - 1.0) * costs::LAUNCH_SECONDS;
        let reach = self.tracing.done + seconds * self.tracing_threads(cluster);
        if self.is_launching() && self.launcher.ticket <= reach {
            self.launcher.cpu += seconds;
            self.launcher.in_hand += seconds;
        }
        while self.is_launching() && self.launcher.in_hand >= launch_seconds && self.launcher.ticket <= reach {
            self.launcher.in_hand -= launch_seconds;
            (self.launcher.born, self.launcher.ticket) = (self.launcher.born + 1, self.tracing.ask(birth_seconds));
            let pid = Pid(LAUNCHER.0 + self.launcher.born);
            let task = if let Launch::Pool(_) = self.workload.launch { None } else { self.tasks.pop() };
            self.processes.insert(pid, Process::new(self.home, task));
            self.events.push((pid, Event::Born));
        }
        self.launcher.in_hand = self.launcher.in_hand.min(launch_seconds);
        let traced = self.tracing.asked.min(reach);
        self.keeper_cpu += (traced - self.tracing.done) / self.tracing_threads(cluster);
        self.tracing.done = traced;
    }

    /// A pool's idle worker takes a task, if nobody has the queue's lock.
    pub(super) fn take_task(&mut self, now: Duration, cluster: &Cluster, process: &mut Process) {
        if process.task.is_none() && !process.held && now >= self.queue_locked_until && !self.tasks.is_empty() {
            process.task = self.tasks.pop().map(|length| Task { length, done: 0.0 });
            let round_trips = if process.node == self.home { 1.0 } else { costs::ROUND_TRIPS_PER_TASK };
            let began = self.queue_locked_until.max(now - cluster.step);
            self.queue_locked_until = began + Duration::from_secs_f64(round_trips * cluster.round_trip_seconds);
        }
    }

    /// A timer goes by the wall clock from when its process first runs, however little that gets done.
    pub(super) fn signal(&mut self, now: Duration, cluster: &Cluster, pid: Pid, process: &mut Process) {
        if process.signal_ticket.take_if(|ticket| *ticket <= self.tracing.done).is_some() && process.node != self.home {
            let delay = Duration::from_secs_f64(costs::ROUND_TRIPS_PER_SIGNAL * cluster.round_trip_seconds);
            process.asleep_until = process.asleep_until.max(now - cluster.step + delay);
        }
        let Some(period) = self.workload.timer.filter(|_| process.cpu > 0.0 && process.lost_at.is_none()) else {
            return;
        };
        if now >= *process.next_signal.get_or_insert(now + period) {
            process.next_signal = Some(now + period);
            let ticket = self.tracing.ask(costs::SIGNAL_SECONDS);
            // Only a queue that outlasts the step is seen to delay it.
            if ticket - self.tracing.done > cluster.step.as_secs_f64() {
                process.signal_ticket.get_or_insert(ticket);
            }
            self.events.extend(process.held.then_some((pid, Event::Signalled)));
        }
    }

    /// A heavy start that has just used so much CPU time may have to wait for its host's files, or its runner.
    pub(super) fn delay_start(&mut self, now: Duration, cluster: &Cluster, process: &mut Process, used: f64) {
        if !process.is_starting(&self.workload) || process.node == self.home {
            return;
        }
        if self.cold_until.get(&process.node).is_some_and(|until| now < *until) {
            process.asleep_until = now + Duration::from_secs_f64(heavy_start::COLD_SLEEP * used);
        } else if (process.node + 1).is_multiple_of(cluster.slow_runners) {
            let until = self.runners_busy_until.entry(process.node).or_default();
            *until = now.max(*until)
                + Duration::from_secs_f64(heavy_start::SLOW_RUNNER_SECONDS * used / heavy_start::SECONDS);
            process.asleep_until = *until;
        }
    }

    /// Lets a process use so much CPU time, if it can. Returns whether it has ended.
    pub(super) fn advance(&mut self, now: Duration, pid: Pid, process: &mut Process, used: f64, speed: f64) -> bool {
        let (behaviour, all_have_come) = (self.workload.behaviour, self.at_barrier == self.workload.tasks);
        if all_have_come {
            process.asleep_until = Duration::ZERO;
        }
        let Some(task) = process.task.filter(|_| process.is_runnable(now)) else { return false };
        let is_done = task.done + used * speed >= task.length;
        let sleeps = behaviour == if is_done { Behaviour::ComputeThenSleep } else { Behaviour::SleepThenCompute };
        if sleeps && !std::mem::replace(&mut process.has_slept, true) {
            process.asleep_until = now + SLEEP;
            return false;
        }
        if process.is_starting(&self.workload) {
            let away = heavy_start::CALLS_AWAY * costs::START_CALL_SECONDS;
            let whole = if process.node == self.home { costs::START_AT_HOME_SECONDS } else { away };
            self.tracing.ask(whole * (used / heavy_start::SECONDS).min(1.0));
        }
        let returns_by = |cpu: f64| (cpu * self.workload.returns) as u64;
        if process.node != self.home && returns_by(process.cpu + used) > returns_by(process.cpu) && !is_done {
            process.needs_home = true;
            self.events.push((pid, Event::NeedsHome));
        }
        process.task = Some(Task { done: task.done + used * speed, ..task });
        (process.cpu, self.cpu_seconds) = (process.cpu + used, self.cpu_seconds + used);
        match behaviour {
            _ if !is_done => return false,
            Behaviour::SleepingBarrier if !all_have_come => process.asleep_until = Duration::MAX,
            Behaviour::PollingBarrier if !all_have_come => process.system += used / 2.0,
            Behaviour::SpinningBarrier if !all_have_come => {}
            _ => {
                self.outcome.ends.push(now.as_secs_f64());
                (process.task, process.allocated_bytes) = (None, 0);
                process.own_bytes = process.own_bytes.min(costs::FRESH_WORKER_BYTES);
                return !matches!(self.workload.launch, Launch::Pool(_));
            }
        }
        self.at_barrier += usize::from(!std::mem::replace(&mut process.is_at_barrier, true));
        false
    }

    pub(super) fn end_process(&mut self, pid: Pid) {
        self.events.extend(self.processes.remove(&pid).map(|process| (pid, Event::Ended(process.cpu))));
    }

    pub(super) fn end(&mut self, now: Duration) {
        (self.ended, self.outcome.end) = (Some(now), now.as_secs_f64());
        self.processes.clear();
    }
}
