//! What is simulated: the machines and the jobs.

use std::time::Duration;

use roam_sched::job::Mode;

use crate::night::Program;
use crate::score::Outcome;

#[derive(Clone, Debug)]
pub struct Cluster {
    pub seed: u64,
    pub nodes: usize,
    pub cores: u32,
    pub memory_bytes: u64,
    pub link_bytes_per_second: f64,
    /// If there are any, the nodes have these in turn instead.
    pub unequal: Vec<Hardware>,
    /// What a call home takes.
    pub round_trip_seconds: f64,
    /// The CPU time that a byte of an image takes at its sender, and a call home at each end.
    pub byte_seconds: f64,
    pub call_seconds: f64,
    /// Whether programs pay their [`Workload::drag`].
    pub has_drag: bool,
    /// The slowest node takes this many times as long as the fastest for the same work.
    pub speed_ratio: f64,
    /// A night's processes take this many times as long as they were booked for.
    pub slowness: f64,
    /// A birth takes its launcher this many times as long as in the lab.
    pub launch_slowness: f64,
    /// Heavy starts mostly sleep for so long after a job has come to a host.
    pub cold_for: Duration,
    /// One node in so many has a runner that gets too little CPU time, and for which heavy starts queue.
    pub slow_runners: usize,
    /// Added to every report that travels by gossip.
    pub gossip_delay: Duration,
    /// The part of all datagrams that is lost.
    pub loss: f64,
    /// The part of all moves that fails, just before the commit.
    pub failing_moves: f64,
    pub mode: Mode,
    pub step: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub cores: u32,
    pub memory_bytes: u64,
    pub link_bytes_per_second: f64,
}

impl Cluster {
    pub(crate) fn hardware_of(&self, node: usize) -> Hardware {
        let Cluster { cores, memory_bytes, link_bytes_per_second, .. } = *self;
        self.unequal.iter().cycle().nth(node).copied().unwrap_or(Hardware {
            cores,
            memory_bytes,
            link_bytes_per_second,
        })
    }

    /// One-core nodes with 8 GB, 1 Gbit/s and a round trip of 1 ms. Calls and bytes cost what they do in large batches.
    pub fn of(nodes: usize, seed: u64) -> Cluster {
        Cluster {
            seed,
            nodes,
            cores: 1,
            memory_bytes: 8 << 30,
            link_bytes_per_second: 118e6,
            unequal: Vec::new(),
            round_trip_seconds: 1.2e-3,
            byte_seconds: 1e-9,
            call_seconds: 12e-6,
            has_drag: false,
            speed_ratio: 1.0,
            slowness: 1.0,
            launch_slowness: 1.0,
            cold_for: Duration::ZERO,
            slow_runners: usize::MAX,
            gossip_delay: Duration::ZERO,
            loss: 0.0,
            failing_moves: 0.0,
            mode: Mode::Automatic,
            step: Duration::from_millis(5),
        }
    }

    /// The lab's desktops, on which few calls share a message, and bytes come no faster than the link.
    pub fn of_lab(nodes: usize, cores: u32, seed: u64) -> Cluster {
        Cluster { cores, byte_seconds: 1.3e-9, call_seconds: 135e-6, has_drag: true, ..Cluster::of(nodes, seed) }
    }

    /// Machines like those of journal/five-hundred-cores.md.
    pub fn of_cold_machines(nodes: usize, seed: u64) -> Cluster {
        Cluster {
            nodes,
            round_trip_seconds: 5e-3,
            call_seconds: 60e-6,
            speed_ratio: 1.5,
            slowness: 1.0,
            launch_slowness: 3.0,
            cold_for: Duration::from_secs(8),
            slow_runners: 15,
            ..Cluster::of_virtual_machines(seed)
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

/// How the launcher starts its tasks.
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
    /// If there are any, they have these instead.
    pub lengths: Vec<f64>,
    /// The most processes at a time.
    pub at_once: usize,
    pub memory_bytes: u64,
    pub threads: u32,
    /// Calls home for each second of CPU time.
    pub calls: f64,
    /// The further CPU time that it takes under roam for each second of work, as for calls that its host answers.
    pub drag: f64,
    /// Calls that work only at home, for each second of CPU time.
    pub returns: f64,
    /// The period of a timer whose signal has a handler.
    pub timer: Option<Duration>,
    /// Each begins like Python with scipy.
    pub has_heavy_start: bool,
    /// A few short commands run at home around each.
    pub has_wrapper: bool,
    /// Each fills its memory with one read of a file.
    pub reads_input: bool,
    /// Or from a file that a host fetches once, as it does programs.
    pub shares_input: bool,
    /// Each asks for its memory in one call, which its keeper sees, and not in small pieces.
    pub allocates_at_once: bool,
    /// Each has a tenth of its memory for four fifths of its work.
    pub grows_late: bool,
    /// The programs and libraries that a host has to fetch first.
    pub files_bytes: u64,
    pub launch: Launch,
    pub behaviour: Behaviour,
}

impl Workload {
    /// Like the benchmark's sweep, with processes that grow to 50 MB unannounced.
    pub fn sweep(tasks: usize, seconds: f64) -> Workload {
        Workload {
            tasks,
            seconds,
            sigma: 0.6,
            memory_bytes: 50 << 20,
            threads: 1,
            calls: 0.0,
            lengths: Vec::new(),
            at_once: usize::MAX,
            drag: 0.0,
            returns: 0.0,
            timer: None,
            has_heavy_start: false,
            has_wrapper: false,
            reads_input: false,
            shares_input: false,
            grows_late: false,
            allocates_at_once: false,
            files_bytes: 3 << 20,
            launch: Launch::Exec,
            behaviour: Behaviour::Compute,
        }
    }

    /// One of the benchmark's workloads, on a cluster with so many cores.
    pub fn of(program: Program, tasks: usize, seconds: f64, cores: usize) -> Workload {
        // Even equal work takes a little longer on some machines than on others.
        let equal = Workload { sigma: 0.03, allocates_at_once: true, ..Workload::sweep(tasks, seconds) };
        let pool = |workers: usize| Workload {
            launch: Launch::Pool(workers),
            drag: 0.06,
            files_bytes: 60 << 20,
            ..equal.clone()
        };
        match program {
            Program::Sweep => Workload { sigma: program.sigma(), ..equal },
            Program::Farm => Workload { launch: Launch::Fork, ..equal },
            Program::Pool | Program::WidePool => pool(program.at_once(tasks, cores)),
            Program::Threads => Workload { threads: 2, grows_late: true, ..equal },
            Program::Appender => Workload { calls: 1000.0, drag: 0.12, ..equal },
            Program::Chatty => Workload { calls: 100.0, drag: 0.27, ..equal },
            Program::Ticker => Workload { calls: 100.0, timer: Some(Duration::from_millis(500)), ..equal },
            Program::Imports => Workload { has_heavy_start: true, files_bytes: 90 << 20, ..equal },
            Program::Pipelines => {
                let (sigma, at_once) = (program.sigma(), program.at_once(tasks, cores));
                Workload { sigma, at_once, calls: 10.0, has_wrapper: true, ..equal }
            }
            Program::Scripts => Workload { has_wrapper: true, ..equal },
            Program::Table => Workload { shares_input: true, ..equal },
        }
    }

    /// Processes that outlast any experiment.
    pub fn endless(processes: usize) -> Workload {
        Workload { sigma: 0.0, ..Workload::sweep(processes, 1e6) }
    }

    pub(crate) fn processes(&self) -> usize {
        if let Launch::Pool(workers) = self.launch { workers } else { self.tasks.min(self.at_once) }
    }

    /// That of a job with tasks of these lengths, before any has ended.
    pub(crate) fn outcome(&self, start: f64, lengths: &[f64]) -> Outcome {
        Outcome {
            start,
            work: lengths.iter().sum(),
            longest: lengths.iter().copied().fold(0.0, f64::max) / f64::from(self.threads),
            most_cores: self.processes() * self.threads as usize,
            correct: true,
            ..Outcome::default()
        }
    }

    pub(crate) fn draw(&self, random: &mut fastrand::Rng) -> Vec<f64> {
        if !self.lengths.is_empty() {
            return self.lengths.clone();
        }
        let mut normal = || (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (std::f64::consts::TAU * random.f64()).cos();
        (0..self.tasks).map(|_| self.seconds * (self.sigma * (normal() - self.sigma / 2.0)).exp()).collect()
    }
}
