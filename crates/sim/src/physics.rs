//! What processes do with the cores and links that they get.

use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::local::Grant;

use crate::{Behaviour, World};

/// How fast a process fills its memory, for each second of CPU time.
const GROWTH_BYTES_PER_SECOND: f64 = 1.5e9;
/// A process just after its exec.
pub const FRESH_BYTES: u64 = 256 << 10;
/// What a move takes beyond the time of its bytes, with the forwarded calls that follow it.
pub const MOVE_OVERHEAD: Duration = Duration::from_millis(10);
const NAP: Duration = Duration::from_secs(1);

pub struct Process {
    pub node: usize,
    pub held: bool,
    pub transfer: Option<Transfer>,
    pub cpu: f64,
    pub system: f64,
    pub memory_bytes: u64,
    pub length: f64,
    pub asleep_until: Duration,
    pub napped: bool,
    pub at_barrier: bool,
}

pub struct Transfer {
    pub to: usize,
    pub grant: Option<Grant>,
    pub bytes_left: f64,
    pub overhead_left: Duration,
}

impl Process {
    pub fn new(node: usize, length: f64) -> Process {
        Process {
            node,
            held: false,
            transfer: None,
            cpu: 0.0,
            system: 0.0,
            memory_bytes: FRESH_BYTES,
            length,
            asleep_until: Duration::ZERO,
            napped: false,
            at_barrier: false,
        }
    }

    pub fn is_runnable(&self, now: Duration) -> bool {
        !self.held && self.transfer.is_none() && now >= self.asleep_until
    }
}

impl World {
    pub(crate) fn compute(&mut self) {
        let (now, step) = (self.now, self.cluster.step.as_secs_f64());
        // For each node, its runnable processes and their memory: its own, and its guests'.
        let mut runnable: Vec<[f64; 2]> = self.nodes.iter().map(|node| [f64::from(node.owner_threads), 0.0]).collect();
        let mut memory = vec![[0; 2]; self.nodes.len()];
        for job in &self.jobs {
            runnable[job.home][0] += f64::from(job.is_launching());
            for process in job.processes.values() {
                let side = usize::from(process.node != job.home);
                runnable[process.node][side] += f64::from(process.is_runnable(now));
                memory[process.node][side] += process.memory_bytes;
            }
        }
        let cores = f64::from(self.cluster.cores);
        let speeds = |[own, guests]: &[f64; 2]| [(cores / own).min(1.0), ((cores - own).max(0.0) / guests).min(1.0)];
        let speeds: Vec<[f64; 2]> = runnable.iter().map(speeds).collect();
        for ((node, [own, _]), memory) in self.nodes.iter_mut().zip(runnable).zip(memory) {
            node.own_cpu += own.min(cores) * step;
            node.memory_bytes = memory;
            self.counts.fullest =
                self.counts.fullest.max((memory[0] + memory[1]) as f64 / self.cluster.memory_bytes as f64);
        }

        for index in 0..self.jobs.len() {
            let job = &mut self.jobs[index];
            let (behaviour, all_arrived) = (job.workload.behaviour, job.arrived == job.workload.processes);
            let mut ended: Vec<Pid> = Vec::new();
            for (pid, process) in &mut job.processes {
                if all_arrived {
                    process.asleep_until = Duration::ZERO;
                }
                if !process.is_runnable(now) {
                    continue;
                }
                let done = process.cpu >= process.length;
                let naps = behaviour == if done { Behaviour::ComputeThenSleep } else { Behaviour::SleepThenCompute };
                if naps && !std::mem::replace(&mut process.napped, true) {
                    process.asleep_until = now + NAP;
                    continue;
                }
                let used = step * speeds[process.node][usize::from(process.node != job.home)];
                (process.cpu, job.cpu_seconds) = (process.cpu + used, job.cpu_seconds + used);
                let grown = FRESH_BYTES + (process.cpu * GROWTH_BYTES_PER_SECOND) as u64;
                process.memory_bytes = grown.min(job.workload.memory_bytes);
                match behaviour {
                    _ if !done => continue,
                    Behaviour::SleepingBarrier if !all_arrived => process.asleep_until = Duration::MAX,
                    Behaviour::PollingBarrier if !all_arrived => process.system += used / 2.0,
                    Behaviour::SpinningBarrier if !all_arrived => {}
                    _ => {
                        ended.push(*pid);
                        continue;
                    }
                }
                job.arrived += usize::from(!std::mem::replace(&mut process.at_barrier, true));
            }
            job.launcher_cpu += if job.is_launching() { step * speeds[job.home][0] } else { 0.0 };
            ended.into_iter().for_each(|pid| self.end_process(index, pid));
        }
    }

    /// A process is frozen for the whole of its move.
    pub(crate) fn transfer(&mut self) {
        let mut sending = vec![0.0; self.nodes.len()];
        for process in self.jobs.iter().flat_map(|job| job.processes.values()) {
            sending[process.node] +=
                f64::from(process.transfer.as_ref().is_some_and(|transfer| transfer.bytes_left > 0.0));
        }
        let (step, mut arrived) = (self.cluster.step, Vec::new());
        for (index, job) in self.jobs.iter_mut().enumerate() {
            for (pid, process) in &mut job.processes {
                let Some(transfer) = &mut process.transfer else { continue };
                if transfer.bytes_left > 0.0 {
                    transfer.bytes_left -=
                        self.cluster.link_bytes_per_second * step.as_secs_f64() / sending[process.node];
                    // A step may be much longer than a whole move.
                    if transfer.bytes_left <= 0.0 && 2 * transfer.overhead_left < step {
                        arrived.push((index, *pid));
                    }
                } else if transfer.overhead_left > step {
                    transfer.overhead_left -= step;
                } else {
                    arrived.push((index, *pid));
                }
            }
        }
        arrived.into_iter().for_each(|(index, pid)| self.arrive(index, pid));
    }
}
