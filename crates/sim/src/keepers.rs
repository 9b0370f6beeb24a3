//! Jobs, and what a keeper does around its [`Policy`].

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::{Arrival, Claim, Order, Policy, Sample};
use roam_protocol::{JobKey, Pid};

use crate::daemons::{Message, index_of, name_of};
use crate::physics::{FRESH_BYTES, MOVE_OVERHEAD, Process, Transfer};
use crate::scenario::native_seconds;
use crate::score::Outcome;
use crate::{Variant, Workload, World};

const LAUNCHER: Pid = Pid(1);
/// The CPU time of one fork and exec.
const LAUNCH_SECONDS: f64 = 0.0015;
/// How often runners report on their bodies.
const REPORT_PERIOD: Duration = Duration::from_millis(250);

pub struct Job {
    pub home: usize,
    pub cpu_seconds: f64,
    /// How long it would take on one machine with all the cluster's cores.
    pub native_seconds: f64,
    pub started: Duration,
    pub ended: Option<Duration>,
    pub outcome: Outcome,
    pub(crate) key: JobKey,
    pub(crate) workload: Workload,
    pub(crate) processes: BTreeMap<Pid, Process>,
    pub(crate) policy: Policy,
    /// The policy has been told something since it was last polled.
    pub(crate) stirred: bool,
    pub(crate) launcher_cpu: f64,
    pub(crate) arrived: usize,
    user: String,
    /// The lengths of the processes that are still to be started.
    unborn: Vec<f64>,
    next_tick: Duration,
    next_report: Duration,
}

impl Job {
    pub(crate) fn new(world: &mut World, home: usize, user: &str, workload: Workload) -> Job {
        let (now, number) = (world.now, world.jobs.len() as u64 + 1);
        // A generator of its own, so that every variant of the policy gets the same job.
        let unborn = workload.draw(&mut fastrand::Rng::with_seed(world.cluster.seed << 20 | number));
        let mut policy = Policy::new(now, LAUNCHER, world.nodes[home].placer.first_room(), true);
        policy.exec(now, LAUNCHER, None, "sh", Duration::ZERO);
        Job {
            home,
            cpu_seconds: 0.0,
            native_seconds: native_seconds(&unborn, world.cluster.cores * world.cluster.nodes as u32),
            started: now,
            ended: None,
            outcome: Outcome {
                start: now.as_secs_f64(),
                work: unborn.iter().sum(),
                longest: unborn.iter().copied().fold(0.0, f64::max),
                most_cores: unborn.len(),
                correct: true,
                ..Outcome::default()
            },
            key: JobKey(u128::from(number).to_le_bytes()),
            workload,
            processes: BTreeMap::new(),
            policy,
            stirred: true,
            launcher_cpu: 0.0,
            arrived: 0,
            user: user.to_owned(),
            unborn,
            next_tick: now,
            next_report: now,
        }
    }

    /// How many of its processes can run on a node.
    pub fn running_on(&self, node: usize) -> usize {
        self.processes
            .values()
            .filter(|process| process.node == node && !process.held && process.transfer.is_none())
            .count()
    }

    pub(crate) fn is_launching(&self) -> bool {
        !self.unborn.is_empty()
    }

    fn launch(&mut self, now: Duration, variant: Variant) {
        while self.launcher_cpu >= LAUNCH_SECONDS * (self.workload.processes - self.unborn.len() + 1) as f64
            && let Some(length) = self.unborn.pop()
        {
            let pid = Pid(2 + self.unborn.len() as i32);
            let program = if variant == Variant::NoSiblings { format!("program {pid}") } else { "program".to_owned() };
            match self.workload.inherits {
                true => self.policy.born(now, pid, Some(LAUNCHER), Destination::Home),
                false => self.policy.exec(now, pid, Some(LAUNCHER), &program, Duration::ZERO),
            }
            let held = self.policy.is_held(pid);
            self.processes.insert(pid, Process { held, ..Process::new(self.home, length) });
            self.stirred = true;
        }
    }

    fn sample(&mut self, now: Duration, pid: Pid, variant: Variant) {
        let seconds = Duration::from_secs_f64;
        let sample = match self.processes.get(&pid) {
            Some(process) => Sample {
                at: now,
                cpu: seconds(process.cpu),
                system: seconds(process.system),
                memory_bytes: process.memory_bytes,
                runnable: process.is_runnable(now),
                ..Sample::default()
            },
            None => {
                Sample { at: now, cpu: seconds(self.launcher_cpu), runnable: self.is_launching(), ..Sample::default() }
            }
        };
        self.policy.sampled(now, pid, sample);
        if variant == Variant::AtBirthOnly && sample.memory_bytes > FRESH_BYTES {
            self.policy.must_stay(now, pid);
        }
        self.stirred = true;
    }
}

impl World {
    pub(crate) fn tick_keeper(&mut self, index: usize) {
        let (now, variant, job) = (self.now, self.cluster.variant, &mut self.jobs[index]);
        job.launch(now, variant);
        if now >= job.next_tick && job.ended.is_none() {
            job.policy.to_sample().into_iter().for_each(|pid| job.sample(now, pid, variant));
            (job.next_tick, job.stirred) = (now + job.policy.tick_period(now), true);
        }
        if now >= job.next_report {
            let away = job.processes.iter().filter(|(_, process)| process.node != job.home).map(|(pid, _)| *pid);
            away.collect::<Vec<_>>().into_iter().for_each(|pid| job.sample(now, pid, variant));
            job.next_report = now + REPORT_PERIOD;
        }
    }

    pub(crate) fn poll_keeper(&mut self, index: usize) {
        let job = &mut self.jobs[index];
        if !std::mem::take(&mut job.stirred) || job.ended.is_some() {
            return;
        }
        job.next_tick = job.next_tick.min(self.now + job.policy.tick_period(self.now));
        for order in job.policy.poll(self.now) {
            self.obey(index, order);
        }
    }

    fn obey(&mut self, index: usize, order: Order) {
        let job = &mut self.jobs[index];
        let (home, key) = (job.home, job.key);
        match order {
            Order::Hold(pid) | Order::Release(pid) => {
                let held = matches!(order, Order::Hold(_));
                self.counts.holds += u64::from(held);
                job.processes.entry(pid).and_modify(|process| process.held = held);
            }
            Order::Announce(..) => {}
            Order::Move(pid, grant, _) => {
                let process = job.processes.get_mut(&pid).expect("a launcher is never moved");
                let to = grant.as_ref().map_or(home, |grant| index_of(&grant.host.node));
                assert!(to != process.node && process.transfer.is_none(), "{pid} was ordered to make a senseless move");
                let (mut bytes, mut overhead_left) = (process.memory_bytes, MOVE_OVERHEAD);
                if job.workload.inherits {
                    // The family's memory comes from another host, unless a sibling has brought it already.
                    let family_bytes =
                        if self.nodes[to].guests.contains_key(&index) { 0 } else { job.workload.memory_bytes };
                    overhead_left += Duration::from_secs_f64(family_bytes as f64 / self.cluster.link_bytes_per_second);
                    bytes = bytes.min(job.workload.memory_bytes / 5);
                }
                process.transfer = Some(Transfer { to, grant, bytes_left: bytes as f64, overhead_left });
                self.counts.moves += 1;
                self.counts.bytes_moved += bytes;
            }
            Order::Return(grant) => {
                self.nodes[home].stir().returned(self.now, &grant.host.node);
                self.send(index_of(&grant.host.node), Duration::ZERO, Message::Return(key, grant.reservation));
            }
            Order::Tell(mut need) => {
                let variant = self.cluster.variant;
                need.closing &= ![Variant::NoLoans, Variant::SharesOnly].contains(&variant);
                need.brisk &= ![Variant::NoOverlap, Variant::TwoPerCore].contains(&variant);
                need.crowd.take_if(|(claim, _)| {
                    *claim == Claim::Turn
                        && [Variant::NoTurns, Variant::SharesOnly, Variant::AtBirthOnly].contains(&variant)
                });
                self.nodes[home].stir().set_need(key, index as u64, &job.user, need);
            }
        }
    }

    pub(crate) fn arrive(&mut self, index: usize, pid: Pid) {
        let job = &mut self.jobs[index];
        let Some(process) = job.processes.get_mut(&pid) else { return };
        let Some(Transfer { to, grant, .. }) = process.transfer.take() else { return };
        let from = std::mem::replace(&mut process.node, to);
        (process.held, job.stirred) = (false, true);
        let place = if to == job.home { Destination::Home } else { Destination::Node(name_of(to)) };
        job.policy.moved(self.now, pid, place, Arrival::Ordered);
        if let Some(grant) = grant {
            self.nodes[to].stir().ledger.admit(job.key, grant.reservation, pid);
        }
        self.list_guests(index, from);
        self.list_guests(index, to);
    }

    pub(crate) fn end_process(&mut self, index: usize, pid: Pid) {
        let job = &mut self.jobs[index];
        let Some(process) = job.processes.remove(&pid) else { return };
        job.policy.ended(pid, Duration::from_secs_f64(process.cpu));
        (job.stirred, job.outcome.end) = (true, self.now.as_secs_f64());
        job.outcome.ends.push(job.outcome.end);
        if job.processes.is_empty() && !job.is_launching() {
            job.ended = Some(self.now);
            self.nodes[job.home].stir().end_job(job.key);
        }
        self.list_guests(index, process.node);
    }

    /// As the job's runner on that node does.
    fn list_guests(&mut self, index: usize, node: usize) {
        let job = &self.jobs[index];
        if node != job.home {
            let pids = job.processes.iter().filter(|(_, process)| process.node == node).map(|(pid, _)| *pid);
            self.nodes[node].guests.insert(index, pids.clone().collect());
            self.nodes[node].guests.retain(|_, pids| !pids.is_empty());
            self.nodes[node].stir().set_guests(self.now, job.key, &name_of(job.home), pids);
        }
    }
}
