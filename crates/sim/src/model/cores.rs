//! Who gets the cores in a step. A node's own programs and keepers share them equally, and guests get what is left, by their grants.

use std::collections::BTreeMap;

use super::Job;
use super::costs::{LINK_THREADS, POOL_PAUSE};
use super::process::Process;
use crate::{Cluster, World};

/// The weight of a job that has been granted no core, beside one that has.
const LEAST_WEIGHT: f64 = 1.0 / 16.0;
/// What guests get of a node whose own programs want all of it.
pub(crate) const CRUMBS: f64 = 0.01;

/// For each second of a process's own CPU time.
struct Overhead {
    /// The CPU time that its calls take at each end, and for how long it waits for them besides.
    served: f64,
    waited: f64,
}

impl Overhead {
    fn of(process: &Process, job: &Job, cluster: &Cluster) -> Overhead {
        let calls = if process.node == job.home { 0.0 } else { process.calls(&job.workload) };
        Overhead {
            served: calls * cluster.call_seconds,
            waited: calls * (job.call_stretch * cluster.round_trip_seconds - cluster.call_seconds).max(0.0),
        }
    }

    /// The cores that the process and its runner would use if they never had to wait for one.
    fn cores_wanted(&self, job: &Job) -> f64 {
        f64::from(job.workload.threads) * (1.0 + self.served) / (1.0 + self.served + self.waited)
    }
}

/// The part of what they want that processes get: each node's own, and those of each job on each host.
struct Speeds {
    own: Vec<f64>,
    guests: BTreeMap<(usize, usize), f64>,
}

impl World {
    fn speeds(&mut self) -> Speeds {
        let (now, step) = (self.now, self.cluster.step.as_secs_f64());
        let mut own: Vec<f64> = self.nodes.iter().map(|node| f64::from(node.owner_threads) + node.copying).collect();
        let mut serving = vec![0.0; self.jobs.len()];
        let mut guests: BTreeMap<usize, BTreeMap<usize, f64>> = BTreeMap::new();
        for (index, job) in self.jobs.iter().enumerate().filter(|(_, job)| job.ended.is_none()) {
            let tracing = ((job.tracing.asked - job.tracing.done) / step).min(job.tracing_threads(&self.cluster));
            own[job.home] += f64::from(job.is_launching()) + tracing;
            for process in job.processes.values().filter(|process| process.is_runnable(now)) {
                let overhead = Overhead::of(process, job, &self.cluster);
                if process.node == job.home {
                    own[job.home] += overhead.cores_wanted(job);
                } else {
                    serving[index] += process.rate * overhead.served;
                    *guests.entry(process.node).or_default().entry(index).or_default() += overhead.cores_wanted(job);
                }
            }
        }
        for (job, serving) in self.jobs.iter_mut().zip(serving) {
            // Calls queue at home until no more come than the link threads can serve with their share of its cores.
            let cores = f64::from(self.nodes[job.home].hardware.cores);
            let capacity = LINK_THREADS * (cores / (own[job.home] + LINK_THREADS)).min(1.0);
            job.next_call_stretch = (job.call_stretch * (serving / capacity).sqrt()).max(1.0);
            own[job.home] += if job.next_call_stretch > 1.0 { LINK_THREADS } else { serving };
        }
        for (node, own) in self.nodes.iter_mut().zip(&own) {
            node.busy_cores = own.min(f64::from(node.hardware.cores));
            // A daemon does not count what roam does for guests as the node's own load.
            node.own_cpu += (node.busy_cores - node.copying_for_guests).max(0.0) * step;
        }
        let mut speeds = BTreeMap::new();
        for (host, jobs) in guests {
            let node = &mut self.nodes[host];
            let part = |job: usize| node.placer.ledger.part(self.jobs[job].key);
            let weigh = |(job, wanted)| (job, wanted, f64::from(part(job).weight).max(LEAST_WEIGHT));
            let mut jobs: Vec<(usize, f64, f64)> = jobs.into_iter().map(weigh).collect();
            jobs.sort_by(|one, other| (one.1 / one.2).total_cmp(&(other.1 / other.2)));
            // A granted core is its job's alone, even while the job leaves it idle.
            let unused: f64 = jobs.iter().map(|(job, wanted, _)| (f64::from(part(*job).cores) - wanted).max(0.0)).sum();
            let mut left = (f64::from(node.hardware.cores) - own[host] - unused).max(CRUMBS);
            let mut weights: f64 = jobs.iter().map(|job| job.2).sum();
            for (job, wanted, weight) in jobs {
                let given = wanted.min(left * weight / weights);
                (left, weights, node.busy_cores) = (left - given, weights - weight, node.busy_cores + given);
                *node.guests_cpu.entry(job).or_default() += given * step;
                speeds.insert((host, job), given / wanted);
            }
        }
        let own = self.nodes.iter().zip(own).map(|(node, own)| (f64::from(node.hardware.cores) / own).min(1.0));
        Speeds { own: own.collect(), guests: speeds }
    }

    pub(crate) fn compute(&mut self) {
        let (now, step, speeds) = (self.now, self.cluster.step.as_secs_f64(), self.speeds());
        for (index, job) in self.jobs.iter_mut().enumerate().filter(|(_, job)| job.ended.is_none()) {
            let is_launching = job.is_launching();
            let link_threads = LINK_THREADS.min(self.nodes[job.home].hardware.cores.into());
            let drag = if self.cluster.has_drag { job.workload.drag } else { 0.0 };
            let (mut processes, mut ended) = (std::mem::take(&mut job.processes), Vec::new());
            for (&pid, process) in &mut processes {
                job.signal(now, &self.cluster, pid, process);
                let (is_home, overhead) = (process.node == job.home, Overhead::of(process, job, &self.cluster));
                let speed = match is_home {
                    true => speeds.own[job.home],
                    false => speeds.guests.get(&(process.node, index)).copied().unwrap_or(0.0),
                };
                let cores = speed * overhead.cores_wanted(job) / (1.0 + overhead.served);
                process.rate = if process.is_runnable(now) { cores } else { 0.0 };
                let (used, cpu_before) = (process.rate * step, process.cpu);
                if process.is_runnable(now) && !is_home {
                    process.served += used * overhead.served;
                    process.waited += used * overhead.waited;
                    process.queued += step * (1.0 - speed);
                    job.keeper_cpu += used * overhead.served / link_threads;
                }
                if process.task.is_none() && !is_launching && process.lost_at.is_none() {
                    job.take_task(now, &self.cluster, process);
                } else if job.advance(now, pid, process, used, self.nodes[process.node].speed / (1.0 + drag)) {
                    ended.push(pid);
                } else if process.cpu > cpu_before {
                    job.delay_start(now, &self.cluster, process, used);
                    self.flows.extend(job.read_input(pid, process));
                    job.grow(now, pid, process, &mut self.nodes[process.node], used);
                }
            }
            (job.processes, job.call_stretch) = (processes, job.next_call_stretch);
            ended.into_iter().for_each(|pid| job.end_process(pid));
            // Its keeper hears of a newborn before that runs.
            job.launch(step * speeds.own[job.home], &self.cluster);
            if is_launching {
                job.queue_locked_until = now + POOL_PAUSE.max(3 * self.cluster.step);
            }
            if job.outcome.ends.len() == job.workload.tasks {
                job.end(now);
            }
        }
    }
}
