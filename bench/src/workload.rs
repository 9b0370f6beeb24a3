//! The workloads of `bench/workloads`: how each is started, sized and checked.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use roam_sim::night::Program;
use roam_tests::Node;

const CALLS_PER_CPU_SECOND: f64 = 5000.0;
const APPENDS_PER_CPU_SECOND: f64 = 1000.0;
const TICKER_APPENDS_PER_CPU_SECOND: f64 = 100.0;

#[derive(Clone, Copy, PartialEq)]
pub enum Workload {
    /// One of those that a night has.
    Of(Program),
    ChattyAppends,
    Mpi,
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Workload::Of(program) => program.fmt(f),
            Workload::ChattyAppends => f.pad("chatty-appends"),
            Workload::Mpi => f.pad("mpi"),
        }
    }
}

impl Workload {
    pub fn is_pool(self) -> bool {
        matches!(self, Workload::Of(Program::Pool | Program::WidePool))
    }

    /// Those of each process that compute.
    pub fn threads(self) -> usize {
        if self == Workload::Of(Program::Threads) { 2 } else { 1 }
    }

    /// One that computes, and the shells and stages around it.
    pub fn processes_per_task(self) -> usize {
        match self {
            Workload::Of(Program::Pipelines) => 4,
            Workload::Of(Program::Scripts) => 2,
            _ => 1,
        }
    }
}

/// One job, complete: it gives the same results wherever it runs.
#[derive(Clone, Copy)]
pub struct Plan {
    pub workload: Workload,
    pub seed: u32,
    /// For a pool, its tasks.
    pub processes: usize,
    pub megabytes: usize,
    pub steps: u64,
    pub steps_per_second: f64,
}

impl Plan {
    /// Finds how many steps take one process `seconds` of CPU time on this node. The work is fixed from then on.
    pub fn calibrate(node: Node, workload: Workload, megabytes: usize, seconds: f64) -> Result<Plan> {
        let trial = Plan { workload, seed: 0, processes: 1, megabytes, steps: 0, steps_per_second: 1e6 };
        node.shell(&trial.preparation()).ok();
        let fastest = |steps| -> Result<f64> {
            let script = with_cpu_time(&Plan { steps, ..trial }.command("", 1));
            (0..3).try_fold(f64::MAX, |best, _| Ok(best.min(cpu_time(&node.shell(&script).stderr)?)))
        };
        let steps = 1_000_000;
        let steps_per_second = steps as f64 / (fastest(steps)? - fastest(0)?);
        Ok(Plan { steps: (seconds * steps_per_second) as u64, steps_per_second, ..trial })
    }

    /// How many processes the job has at a time, as its researcher would start it on a cluster with so many cores.
    pub fn at_once(&self, cores: usize) -> usize {
        match self.workload {
            Workload::Of(program) => program.at_once(self.processes, cores),
            _ => self.processes,
        }
    }

    /// Its pools' workers, or else its tasks: what home's costs and the moves are divided by.
    pub fn workers(&self, cores: usize) -> usize {
        if self.workload.is_pool() { self.at_once(cores) } else { self.processes }
    }

    /// Makes the job's input in its folder, before the clock starts.
    pub fn preparation(&self) -> String {
        match self.workload {
            Workload::Of(Program::Imports) => "./copy_packages.sh".into(),
            Workload::Of(Program::Table) => format!("./write_table {} {}", self.seed, self.megabytes),
            _ => "true".into(),
        }
    }

    /// For a shell in the node's `/home`. `launcher` is `roam run`, or empty.
    pub fn command(&self, launcher: &str, at_once: usize) -> String {
        let Plan { seed, processes, steps, megabytes, .. } = self;
        let slice = |calls: f64| (self.steps_per_second / calls).ceil();
        let chatty = format!("CHATTY_SLICE={}", slice(CALLS_PER_CPU_SECOND));
        let (environment, program) = match self.workload {
            Workload::Of(Program::Farm) => (String::new(), "./farm"),
            Workload::Of(Program::Sweep) => (String::new(), "./sweep.sh"),
            Workload::Of(Program::Pool | Program::WidePool) => {
                ("OPENBLAS_NUM_THREADS=1".into(), "${PYTHON:-/usr/bin/python3} pool.py")
            }
            Workload::Of(Program::Threads) => (String::new(), "./threads"),
            Workload::Of(Program::Appender) => {
                (format!("APPENDER_SLICE={}", slice(APPENDS_PER_CPU_SECOND)), "./appender")
            }
            Workload::Of(Program::Chatty) => (chatty, "./chatty"),
            Workload::Of(Program::Imports) => ("OPENBLAS_NUM_THREADS=1".into(), "./imports.sh"),
            Workload::Of(Program::Ticker) => {
                (format!("TICKER_SLICE={} POINT=./ticker_point", slice(TICKER_APPENDS_PER_CPU_SECOND)), "./launch")
            }
            Workload::Of(Program::Pipelines) => (String::new(), "./pipelines.sh"),
            Workload::Of(Program::Scripts) => (String::new(), "./scripts.sh"),
            Workload::Of(Program::Table) => ("POINT=./table_point".into(), "./launch"),
            Workload::ChattyAppends => (chatty + " CHATTY_CALLS=appends", "./chatty"),
            Workload::Mpi => ("POINT=./mpi_point".into(), "./launch"),
        };
        format!("{environment} {launcher} {program} {seed} {processes} {steps} {megabytes} {at_once}").trim().into()
    }
}

/// A bash script whose standard error, if the command succeeds, ends with what [`cpu_time`] reads.
pub fn with_cpu_time(command: &str) -> String {
    format!("TIMEFORMAT='%3U %3S'; time {command} || ! echo failed >&2")
}

pub fn cpu_time(errors: &str) -> Result<f64> {
    let times = errors.lines().last().unwrap_or_default().split(' ').map(str::parse::<f64>);
    times.sum::<Result<f64, _>>().ok().with_context(|| format!("a native run failed: {errors}"))
}

/// What each process appended, in its own order. Processes may interleave in any way.
#[derive(PartialEq)]
pub struct Results(BTreeMap<String, String>);

impl Results {
    pub fn read(node: Node) -> Results {
        let mut by_process = BTreeMap::<String, String>::new();
        for line in node.read("results").split_inclusive('\n') {
            let (process, rest) = line.split_once(' ').unwrap_or((line, ""));
            by_process.entry(process.into()).or_default().push_str(rest);
        }
        Results(by_process)
    }

    pub fn processes(&self) -> usize {
        self.0.len()
    }
}
