//! What processes do with the cores and links that they get.

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::Pid;
use roam_sched::job::Sample;

use crate::keepers::Job;
use crate::{Behaviour, Launch, Workload, World};

/// How fast a process fills its memory, for each second of CPU time.
const GROWTH_BYTES_PER_SECOND: f64 = 1.5e9;
/// A process just after its exec, and what a pool's worker has copied of its parent before its first task.
const FRESH_BYTES: u64 = 256 << 10;
const FRESH_WORKER_BYTES: u64 = 1700 << 10;
/// The weight of a job that has been granted no core, beside one that has.
const LEAST_WEIGHT: f64 = 1.0 / 16.0;
/// A pool's worker holds the lock of its queue for this long to take a task.
const ROUND_TRIPS_PER_TASK: f64 = 15.0;
const SLEEP: Duration = Duration::from_secs(1);

pub struct Process {
    pub node: usize,
    pub held: bool,
    pub transfer: Option<Transfer>,
    pub cpu: f64,
    pub waited: f64,
    /// The cores that it used in the last step.
    rate: f64,
    queued: f64,
    pub own_bytes: u64,
    system: f64,
    /// What is left of its task. A pool's worker may have none.
    task: Option<f64>,
    asleep_until: Duration,
    has_slept: bool,
    is_at_barrier: bool,
}

pub struct Transfer {
    pub to: usize,
    pub bytes_left: f64,
    pub not_before: Duration,
}

impl Workload {
    pub(crate) fn inherited_bytes(&self) -> u64 {
        if self.launch == Launch::Fork { self.memory_bytes } else { 0 }
    }
}

impl Process {
    pub fn new(node: usize, task: Option<f64>, held: bool) -> Process {
        let (transfer, cpu, waited, queued, system, asleep_until, has_slept, is_at_barrier) = Default::default();
        Process {
            node,
            held,
            transfer,
            cpu,
            waited,
            queued,
            rate: 0.0,
            own_bytes: if task.is_some() { FRESH_BYTES } else { FRESH_WORKER_BYTES },
            system,
            task,
            asleep_until,
            has_slept,
            is_at_barrier,
        }
    }

    /// It goes on while it is being copied.
    fn is_runnable(&self, now: Duration) -> bool {
        !self.held && self.task.is_some() && now >= self.asleep_until
    }

    pub fn sample(&self, now: Duration, workload: &Workload) -> Sample {
        // A caller is mostly seen waiting.
        let is_seen_runnable =
            self.is_runnable(now) && (self.waited == 0.0 || fastrand::Rng::with_seed(self.cpu.to_bits()).bool());
        Sample {
            at: now,
            cpu: Duration::from_secs_f64(self.cpu),
            system: Duration::from_secs_f64(self.system),
            faults: self.own_bytes / 4096,
            resident_bytes: self.own_bytes.max(workload.inherited_bytes()),
            runnable: if is_seen_runnable { workload.threads } else { 0 },
            io_calls: (self.cpu * workload.calls) as u64,
            waited: Duration::from_secs_f64(self.waited),
            queued: Duration::from_secs_f64(self.queued),
            ..Sample::default()
        }
    }
}

impl Job {
    /// The cores that one of its processes would use if it never had to wait for one.
    fn wanted(&self, process: &Process) -> f64 {
        let waiting =
            if process.node == self.home { 0.0 } else { self.workload.calls * self.cluster.round_trip_seconds };
        f64::from(self.workload.threads) / (1.0 + waiting)
    }
}

impl World {
    /// The part of its wanted that a process gets: on each node, for its own processes and for each job's guests.
    fn speeds(&mut self) -> (Vec<f64>, BTreeMap<(usize, usize), f64>) {
        let (now, cores) = (self.now, f64::from(self.cluster.cores));
        let mut own: Vec<f64> =
            self.nodes.iter().map(|node| f64::from(node.owner_threads) + node.transfer_load).collect();
        let mut guests: BTreeMap<usize, BTreeMap<usize, f64>> = BTreeMap::new();
        self.nodes.iter_mut().for_each(|node| (node.used_bytes, node.guests) = (0, BTreeMap::new()));
        for (index, job) in self.jobs.iter().enumerate().filter(|(_, job)| job.ended.is_none()) {
            own[job.home] += f64::from(job.is_launching());
            self.nodes[job.home].used_bytes += job.workload.inherited_bytes();
            for process in job.processes.values() {
                let wanted = if process.is_runnable(now) { job.wanted(process) } else { 0.0 };
                let (node, mut bytes) = (&mut self.nodes[process.node], process.own_bytes);
                if process.node == job.home {
                    own[job.home] += wanted;
                } else {
                    let call_load = process.rate * job.workload.calls * self.cluster.call_seconds;
                    own[job.home] += call_load / 2.0;
                    own[process.node] += call_load;
                    *guests.entry(process.node).or_default().entry(index).or_default() += wanted;
                    let (count, sum) = node.guests.entry(index).or_default();
                    bytes += if *count == 0 { job.workload.inherited_bytes() } else { 0 };
                    (*count, *sum) = (*count + 1, *sum + bytes);
                }
                node.used_bytes += bytes;
            }
        }
        let mut guest_speeds = BTreeMap::new();
        for (node, jobs) in guests {
            let weight = |job: usize| {
                f64::from(self.nodes[node].placer.ledger.part(self.jobs[job].key).weight).max(LEAST_WEIGHT)
            };
            let mut jobs: Vec<(usize, f64, f64)> =
                jobs.into_iter().map(|(job, wanted)| (job, wanted, weight(job))).collect();
            jobs.sort_by(|one, other| (one.1 / one.2).total_cmp(&(other.1 / other.2)));
            // A granted core is its job's alone, even while the job leaves it idle.
            let granted = |job: usize| f64::from(self.nodes[node].placer.ledger.part(self.jobs[job].key).cores);
            let unused: f64 = jobs.iter().map(|(job, wanted, _)| (granted(*job) - wanted).max(0.0)).sum::<f64>();
            let (mut left, mut weights) =
                ((cores - own[node] - unused).max(0.01), jobs.iter().map(|job| job.2).sum::<f64>());
            for (job, wanted, weight) in jobs {
                let given = wanted.min(left * weight / weights);
                (left, weights) = (left - given, weights - weight);
                guest_speeds.insert((node, job), given / wanted.max(1e-9));
            }
        }
        for (node, own) in self.nodes.iter_mut().zip(&own) {
            node.own_cpu += own.min(cores) * self.cluster.step.as_secs_f64();
            self.counts.fullest = self.counts.fullest.max(node.used_bytes as f64 / self.cluster.memory_bytes as f64);
        }
        (own.iter().map(|own| (cores / own).min(1.0)).collect(), guest_speeds)
    }

    pub(crate) fn compute(&mut self) {
        let (now, step, round_trip) = (self.now, self.cluster.step.as_secs_f64(), self.cluster.round_trip_seconds);
        let (own_speeds, guest_speeds) = self.speeds();
        for index in 0..self.jobs.len() {
            let job = &mut self.jobs[index];
            let (mut processes, mut ended) = (std::mem::take(&mut job.processes), Vec::<Pid>::new());
            for (pid, process) in &mut processes {
                let speed = guest_speeds.get(&(process.node, index)).unwrap_or(&own_speeds[process.node]);
                let used = step * speed * job.wanted(process);
                process.rate = if process.is_runnable(now) { used / step } else { 0.0 };
                if process.is_runnable(now) && process.node != job.home {
                    process.waited += used * job.workload.calls * round_trip;
                    job.keeper_cpu += used * job.workload.calls * self.cluster.call_seconds / 2.0;
                    process.queued += step * (1.0 - speed);
                }
                ended.extend(job.advance(now, process, used, self.nodes[process.node].speed).then_some(*pid));
            }
            job.processes = processes;
            job.launcher_cpu += if job.is_launching() { step * own_speeds[job.home] } else { 0.0 };
            ended.into_iter().for_each(|pid| self.end_process(index, pid));
        }
    }

    pub(crate) fn transfer(&mut self) {
        // The images that each node is sending, and receiving.
        let mut sharing = vec![[0.0_f64; 2]; self.nodes.len()];
        for process in self.jobs.iter().flat_map(|job| job.processes.values()) {
            if let Some(transfer) = process.transfer.as_ref().filter(|transfer| transfer.bytes_left > 0.0) {
                sharing[process.node][0] += 1.0;
                sharing[transfer.to][1] += 1.0;
            }
        }
        self.nodes.iter_mut().for_each(|node| node.transfer_load = 0.0);
        let (step_bytes, mut arrived) =
            (self.cluster.link_bytes_per_second * self.cluster.step.as_secs_f64(), Vec::new());
        for (index, job) in self.jobs.iter_mut().enumerate() {
            for (pid, process) in &mut job.processes {
                let Some(transfer) = &mut process.transfer else { continue };
                let bytes = step_bytes / sharing[process.node][0].max(sharing[transfer.to][1]).max(1.0);
                let cpu_seconds = bytes.min(transfer.bytes_left).max(0.0) * self.cluster.byte_seconds;
                for end in [process.node, transfer.to] {
                    self.nodes[end].transfer_load += cpu_seconds / self.cluster.step.as_secs_f64();
                }
                transfer.bytes_left -= bytes;
                arrived
                    .extend((transfer.bytes_left <= 0.0 && self.now >= transfer.not_before).then_some((index, *pid)));
            }
        }
        arrived.into_iter().for_each(|(index, pid)| self.arrive(index, pid));
    }
}

impl Job {
    /// Lets a process use so much CPU time, if it can. Returns whether it has ended.
    fn advance(&mut self, now: Duration, process: &mut Process, used: f64, speed: f64) -> bool {
        let (behaviour, all_have_come) = (self.workload.behaviour, self.at_barrier == self.workload.tasks);
        if process.task.is_none() && !process.held && !self.is_launching() && now >= self.queue_locked_until {
            process.task = self.tasks.pop();
            let round_trips = if process.node == self.home { 1.0 } else { ROUND_TRIPS_PER_TASK };
            let began = self.queue_locked_until.max(now - self.cluster.step);
            self.queue_locked_until = began + Duration::from_secs_f64(round_trips * self.cluster.round_trip_seconds);
            return false;
        }
        if all_have_come {
            process.asleep_until = Duration::ZERO;
        }
        if !process.is_runnable(now) {
            return false;
        }
        let is_done = process.task.is_some_and(|left| used * speed >= left);
        let sleeps = behaviour == if is_done { Behaviour::ComputeThenSleep } else { Behaviour::SleepThenCompute };
        if sleeps && !std::mem::replace(&mut process.has_slept, true) {
            process.asleep_until = now + SLEEP;
            return false;
        }
        process.task = process.task.map(|left| left - used * speed);
        (process.cpu, self.cpu_seconds) = (process.cpu + used, self.cpu_seconds + used);
        let full_bytes = self.workload.memory_bytes / if self.workload.launch == Launch::Fork { 5 } else { 1 };
        process.own_bytes = full_bytes.min(FRESH_BYTES + (process.cpu * GROWTH_BYTES_PER_SECOND) as u64);
        match behaviour {
            _ if !is_done => return false,
            Behaviour::SleepingBarrier if !all_have_come => process.asleep_until = Duration::MAX,
            Behaviour::PollingBarrier if !all_have_come => process.system += used / 2.0,
            Behaviour::SpinningBarrier if !all_have_come => {}
            _ => {
                self.outcome.ends.push(now.as_secs_f64());
                process.task = None;
                return !matches!(self.workload.launch, Launch::Pool(_))
                    || self.outcome.ends.len() == self.workload.tasks;
            }
        }
        self.at_barrier += usize::from(!std::mem::replace(&mut process.is_at_barrier, true));
        false
    }
}
