//! What is simulated: the machines and the jobs.

use std::time::Duration;

use roam_sched::job::Mode;

use crate::night::Program;

#[derive(Clone, Debug)]
pub struct Cluster {
    pub seed: u64,
    pub nodes: usize,
    pub cores: u32,
    pub memory_bytes: u64,
    pub link_bytes_per_second: f64,
    /// What a call home takes.
    pub round_trip_seconds: f64,
    /// The CPU time that a byte of an image, and a call home, take at each end.
    pub byte_seconds: f64,
    pub call_seconds: f64,
    /// The slowest node takes this many times as long as the fastest for the same work.
    pub speed_ratio: f64,
    /// A night's processes take this many times as long as they were booked for.
    pub slowness: f64,
    /// Added to every report that travels by gossip.
    pub gossip_delay: Duration,
    /// The part of all datagrams that is lost.
    pub loss: f64,
    pub mode: Mode,
    pub step: Duration,
}

impl Cluster {
    /// One-core nodes with 8 GB, 1 Gbit/s and a round trip of 1 ms.
    pub fn of(nodes: usize, seed: u64) -> Cluster {
        Cluster {
            seed,
            nodes,
            cores: 1,
            memory_bytes: 8 << 30,
            link_bytes_per_second: 118e6,
            round_trip_seconds: 1.2e-3,
            byte_seconds: 1e-9,
            call_seconds: 12e-6,
            speed_ratio: 1.0,
            slowness: 1.0,
            gossip_delay: Duration::ZERO,
            loss: 0.0,
            mode: Mode::Automatic,
            step: Duration::from_millis(5),
        }
    }

    /// The twenty virtual machines of docs/benchmarks.md, as measured during a night.
    pub fn of_virtual_machines(seed: u64) -> Cluster {
        Cluster {
            cores: 8,
            memory_bytes: 32 << 30,
            link_bytes_per_second: 150e6,
            round_trip_seconds: 5e-3,
            byte_seconds: 8e-9,
            call_seconds: 120e-6,
            speed_ratio: 1.4,
            slowness: 1.5,
            step: Duration::from_millis(20),
            ..Cluster::of(20, seed)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Compute,
    /// Each grows and computes, and then sleeps for a second before it ends.
    ComputeThenSleep,
    /// Each sleeps for a second first, and only then grows and computes.
    SleepThenCompute,
    /// When its work is done each waits until all have come that far: asleep, polling, or seeming to compute.
    SleepingBarrier,
    PollingBarrier,
    SpinningBarrier,
}

/// How the launcher starts its tasks, which it does all at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Launch {
    Exec,
    /// They are forked with all their memory, and rewrite a fifth of it.
    Fork,
    /// So many workers are forked, and then take one task after another.
    Pool(usize),
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub tasks: usize,
    /// Their CPU times are log-normal, with this mean.
    pub seconds: f64,
    pub sigma: f64,
    pub memory_bytes: u64,
    pub threads: u32,
    /// Calls home for each second of CPU time.
    pub calls: f64,
    /// The programs and libraries that a host has to fetch first.
    pub files_bytes: u64,
    pub launch: Launch,
    pub behaviour: Behaviour,
}

impl Workload {
    /// The benchmark's sweep, with processes of 50 MB.
    pub fn sweep(tasks: usize, seconds: f64) -> Workload {
        Workload {
            tasks,
            seconds,
            sigma: 0.6,
            memory_bytes: 50 << 20,
            threads: 1,
            calls: 0.0,
            files_bytes: 3 << 20,
            launch: Launch::Exec,
            behaviour: Behaviour::Compute,
        }
    }

    /// One of the benchmark's workloads, on a cluster with so many cores.
    pub fn of(program: Program, tasks: usize, seconds: f64, cores: usize) -> Workload {
        // Even equal work takes a little longer on some machines than on others.
        let equal = Workload { sigma: 0.03, ..Workload::sweep(tasks, seconds) };
        let pool = |workers: usize| Workload { launch: Launch::Pool(workers), files_bytes: 60 << 20, ..equal.clone() };
        match program {
            Program::Sweep => Workload::sweep(tasks, seconds),
            Program::Farm => Workload { launch: Launch::Fork, ..equal },
            Program::Pool | Program::WidePool => pool(program.at_once(tasks, cores)),
            Program::Threads => Workload { threads: 2, ..equal },
            Program::Appender => Workload { calls: 1000.0, ..equal },
            Program::Chatty | Program::Ticker => Workload { calls: 100.0, ..equal },
            Program::Imports => Workload { files_bytes: 150 << 20, ..equal },
            Program::Pipelines => Workload { sigma: program.sigma(), ..equal },
            Program::Scripts | Program::Table => equal,
        }
    }

    /// Processes that outlast any experiment.
    pub fn endless(processes: usize) -> Workload {
        Workload { sigma: 0.0, ..Workload::sweep(processes, 1e6) }
    }

    pub(crate) fn processes(&self) -> usize {
        if let Launch::Pool(workers) = self.launch { workers } else { self.tasks }
    }

    pub(crate) fn draw(&self, random: &mut fastrand::Rng) -> Vec<f64> {
        let mut normal = || (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (std::f64::consts::TAU * random.f64()).cos();
        (0..self.tasks).map(|_| self.seconds * (self.sigma * (normal() - self.sigma / 2.0)).exp()).collect()
    }
}
