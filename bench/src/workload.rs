//! The workloads of `bench/workloads`: how each is started, sized and checked.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use roam_tests::Node;

use crate::timed::seconds_for;

const CALLS_PER_CPU_SECOND: f64 = 5000.0;

#[derive(Clone, Copy, PartialEq)]
pub enum Workload {
    Farm,
    Sweep,
    Pool,
    Chatty,
    ChattyAppends,
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Workload::Farm => "farm",
            Workload::Sweep => "sweep",
            Workload::Pool => "pool",
            Workload::Chatty => "chatty",
            Workload::ChattyAppends => "chatty-appends",
        })
    }
}

impl Workload {
    /// Scaled from the size for 24 cores.
    pub fn default_processes(self, cores: usize) -> usize {
        let on_24_cores = match self {
            Workload::Farm | Workload::Sweep | Workload::Chatty => 500,
            Workload::Pool => 240,
            Workload::ChattyAppends => 120,
        };
        on_24_cores * cores / 24
    }
}

/// One job, complete: it gives the same results wherever it runs.
#[derive(Clone, Copy)]
pub struct Plan {
    pub workload: Workload,
    pub seed: u32,
    pub processes: usize,
    pub megabytes: usize,
    pub steps: u64,
    pub steps_per_second: f64,
}

impl Plan {
    /// Finds how many steps take one process `seconds` on this node. The work is fixed from then on.
    pub fn calibrate(node: Node, workload: Workload, megabytes: usize, seconds: f64) -> Result<Plan> {
        let trial = Plan { workload, seed: 0, processes: 1, megabytes, steps: 0, steps_per_second: 1e6 };
        let fastest = |steps| -> Result<f64> {
            let command = Plan { steps, ..trial }.command("", 1);
            (0..3).try_fold(f64::MAX, |best, _| Ok(best.min(seconds_for(node, &command)?)))
        };
        let steps = 1_000_000;
        let steps_per_second = steps as f64 / (fastest(steps)? - fastest(0)?);
        Ok(Plan { steps: (seconds * steps_per_second) as u64, steps_per_second, ..trial })
    }

    /// For a shell in the node's `/home`. `launcher` is `roam run`, or empty.
    pub fn command(&self, launcher: &str, at_once: usize) -> String {
        let Plan { seed, processes, steps, megabytes, .. } = self;
        let slice = (self.steps_per_second / CALLS_PER_CPU_SECOND).ceil();
        let (environment, program) = match self.workload {
            Workload::Farm => (String::new(), "farm"),
            Workload::Sweep => (String::new(), "sweep.sh"),
            Workload::Pool => (String::new(), "pool.py"),
            Workload::Chatty => (format!("CHATTY_SLICE={slice}"), "chatty"),
            Workload::ChattyAppends => (format!("CHATTY_SLICE={slice} CHATTY_CALLS=appends"), "chatty"),
        };
        format!("{environment} {launcher} ./{program} {seed} {processes} {steps} {megabytes} {at_once}").trim().into()
    }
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
