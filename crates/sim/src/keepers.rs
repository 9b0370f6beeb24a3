//! Jobs, and what a keeper does around its [`Scheduler`].

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::{JobKey, Pid};
use roam_sched::job::{Arrival, Order, Sample, Scheduler};

use crate::daemons::{index_of, name_of};
use crate::physics::{Process, Transfer};
use crate::score::{Outcome, on_one_machine};
use crate::{Cluster, Launch, Workload, World};

const LAUNCHER: Pid = Pid(1);
/// The CPU time of one fork and exec.
const LAUNCH_SECONDS: f64 = 0.0015;
/// How often runners report on their bodies.
const REPORT_PERIOD: Duration = Duration::from_millis(250);
/// What a move takes beyond the time of its bytes, with the calls that follow it; and the start of a job's runner on a host.
const MOVE_OVERHEAD: Duration = Duration::from_millis(30);
const RUNNER_START: Duration = Duration::from_millis(50);

pub struct Job {
    pub home: usize,
    pub cpu_seconds: f64,
    /// How long it would take on one machine with all the cluster's cores.
    pub native_seconds: f64,
    pub ended: Option<Duration>,
    pub outcome: Outcome,
    /// It may be changed while the job runs.
    pub workload: Workload,
    pub(crate) key: JobKey,
    pub(crate) processes: BTreeMap<Pid, Process>,
    pub(crate) scheduler: Scheduler,
    /// The scheduler has been told something since it was last polled.
    pub(crate) has_news: bool,
    pub(crate) launcher_cpu: f64,
    pub(crate) keeper_cpu: f64,
    pub(crate) at_barrier: usize,
    pub(crate) cluster: Cluster,
    pub(crate) queue_locked_until: Duration,
    /// The lengths of the tasks that no process has taken yet.
    pub(crate) tasks: Vec<f64>,
    born: usize,
    user: String,
    next_tick: Duration,
    next_report: Duration,
}

impl Job {
    pub(crate) fn new(world: &mut World, home: usize, user: &str, workload: Workload) -> Job {
        let (now, number, ledger) = (world.now, world.jobs.len() as u64 + 1, &world.nodes[home].placer.ledger);
        // A generator of its own, so that every policy gets the same job.
        let mut tasks = workload.draw(&mut fastrand::Rng::with_seed(world.cluster.seed << 20 | number));
        let mut scheduler =
            Scheduler::new(now, LAUNCHER, world.cluster.mode, world.cluster.cores, ledger.free_home_bytes());
        scheduler.exec(now, LAUNCHER, None, "sh", Duration::ZERO);
        let cores = world.cluster.cores as usize * world.cluster.nodes;
        let native_seconds = on_one_machine(&tasks, workload.threads as usize, cores);
        tasks.reverse();
        Job {
            home,
            cpu_seconds: 0.0,
            native_seconds,
            ended: None,
            outcome: Outcome {
                start: now.as_secs_f64(),
                work: tasks.iter().sum(),
                longest: tasks.iter().copied().fold(0.0, f64::max) / f64::from(workload.threads),
                most_cores: workload.processes() * workload.threads as usize,
                correct: true,
                ..Outcome::default()
            },
            key: JobKey(u128::from(number).to_le_bytes()),
            workload,
            processes: BTreeMap::new(),
            scheduler,
            has_news: true,
            launcher_cpu: 0.0,
            keeper_cpu: 0.0,
            at_barrier: 0,
            cluster: world.cluster.clone(),
            queue_locked_until: now,
            tasks,
            born: 0,
            user: user.to_owned(),
            next_tick: now,
            next_report: now,
        }
    }

    /// How many of its processes can run on a node.
    pub fn running_on(&self, node: usize) -> usize {
        self.processes.values().filter(|process| process.node == node && !process.held).count()
    }

    /// What `roam why` would say of its youngest process.
    pub fn why_youngest_waits(&self, now: Duration) -> Option<String> {
        self.scheduler.why_waiting(now, *self.processes.last_key_value()?.0)
    }

    pub(crate) fn is_launching(&self) -> bool {
        self.born < self.workload.processes()
    }

    fn launch(&mut self, now: Duration) {
        while self.is_launching() && self.launcher_cpu >= LAUNCH_SECONDS * (self.born + 1) as f64 {
            self.born += 1;
            let pid = Pid(1 + self.born as i32);
            match self.workload.launch {
                Launch::Exec => self.scheduler.exec(now, pid, Some(LAUNCHER), "program", Duration::ZERO),
                _ => self.scheduler.born(now, pid, Some(LAUNCHER), Destination::Home),
            }
            let task = if let Launch::Pool(_) = self.workload.launch { None } else { self.tasks.pop() };
            self.processes.insert(pid, Process::new(self.home, task, self.scheduler.is_held(pid)));
            self.has_news = true;
        }
    }

    fn sample(&mut self, now: Duration, pid: Pid) {
        let sample = match self.processes.get(&pid) {
            Some(process) => process.sample(now, &self.workload),
            None => Sample {
                at: now,
                cpu: Duration::from_secs_f64(self.launcher_cpu),
                resident_bytes: self.workload.inherited_bytes(),
                runnable: self.is_launching().into(),
                ..Sample::default()
            },
        };
        self.scheduler.sampled(pid, sample);
        self.has_news = true;
    }
}

impl World {
    pub(crate) fn tick_keeper(&mut self, index: usize) {
        let (now, job) = (self.now, &mut self.jobs[index]);
        if job.ended.is_some() {
            return;
        }
        if now >= job.next_tick {
            job.scheduler.to_sample().into_iter().for_each(|pid| job.sample(now, pid));
            job.scheduler.sampled_keeper(now, Duration::from_secs_f64(job.keeper_cpu));
            (job.next_tick, job.has_news) = (now + job.scheduler.tick_period(), true);
        }
        job.launch(now);
        if now >= job.next_report {
            let away = job.processes.iter().filter(|(_, process)| process.node != job.home).map(|(pid, _)| *pid);
            away.collect::<Vec<_>>().into_iter().for_each(|pid| job.sample(now, pid));
            job.next_report = now + REPORT_PERIOD;
        }
    }

    pub(crate) fn poll_keeper(&mut self, index: usize) {
        let job = &mut self.jobs[index];
        if !std::mem::take(&mut job.has_news) || job.ended.is_some() {
            return;
        }
        let orders = job.scheduler.poll(self.now);
        job.next_tick = job.next_tick.min(self.now + job.scheduler.tick_period());
        orders.into_iter().for_each(|order| self.obey(index, order));
    }

    fn obey(&mut self, index: usize, order: Order) {
        let job = &mut self.jobs[index];
        let (home, key) = (job.home, job.key);
        let node_of = |place: &Destination| if let Destination::Node(host) = place { index_of(host) } else { home };
        match order {
            Order::Hold(pid) | Order::Release(pid) => {
                let held = job.scheduler.is_held(pid);
                job.processes.entry(pid).and_modify(|process| process.held = held);
            }
            Order::Announce(..) | Order::CannotFit => {}
            Order::Move(pid, place, _) => {
                let (process, to) = (job.processes.get_mut(&pid).expect("a launcher is never moved"), node_of(&place));
                assert!(to != process.node && process.transfer.is_none(), "{pid} was ordered to make a senseless move");
                // Hosts pass a job's files and its family's memory on to each other as they come.
                let cold_bytes = job.workload.files_bytes + job.workload.inherited_bytes();
                let fetch =
                    RUNNER_START + Duration::from_secs_f64(cold_bytes as f64 / self.cluster.link_bytes_per_second);
                let warm =
                    if to == home { self.now } else { *self.nodes[to].warm.entry(index).or_insert(self.now + fetch) };
                let bytes = process.own_bytes + if to == home { job.workload.inherited_bytes() } else { 0 };
                process.transfer =
                    Some(Transfer { to, bytes_left: bytes as f64, not_before: warm.max(self.now) + MOVE_OVERHEAD });
                self.counts.moves += 1;
                self.counts.bytes_moved += bytes;
            }
            Order::Claim(place, claim) => self.claim(home, key, &name_of(node_of(&place)), claim),
            Order::Tell(need) => self.nodes[home].with_news().set_need(key, &job.user, need),
        }
    }

    pub(crate) fn arrive(&mut self, index: usize, pid: Pid) {
        let job = &mut self.jobs[index];
        let Some(process) = job.processes.get_mut(&pid) else { return };
        let Some(Transfer { to, .. }) = process.transfer.take() else { return };
        (process.node, process.held, process.waited, job.has_news) = (to, false, 0.0, true);
        let place = if to == job.home { Destination::Home } else { Destination::Node(name_of(to)) };
        job.scheduler.moved(self.now, pid, place, Arrival::Ordered);
    }

    pub(crate) fn end_process(&mut self, index: usize, pid: Pid) {
        let job = &mut self.jobs[index];
        let Some(process) = job.processes.remove(&pid) else { return };
        job.scheduler.ended(self.now, pid, Duration::from_secs_f64(process.cpu));
        job.has_news = true;
        if job.outcome.ends.len() == job.workload.tasks && job.ended.is_none() {
            (job.ended, job.outcome.end) = (Some(self.now), self.now.as_secs_f64());
            job.processes.clear();
            self.nodes[job.home].with_news().end_job(job.key);
        }
    }
}
