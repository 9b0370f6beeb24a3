//! What is simulated: the machines, the jobs, and the variants of the policy.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Cluster {
    pub seed: u64,
    pub nodes: usize,
    pub cores: u32,
    pub memory_bytes: u64,
    pub link_bytes_per_second: f64,
    /// Added to every report that travels by gossip.
    pub gossip_delay: Duration,
    /// The part of all datagrams that is lost.
    pub loss: f64,
    pub variant: Variant,
    pub step: Duration,
}

impl Cluster {
    /// One-core nodes with 8 GB and 1 Gbit/s.
    pub fn of(nodes: usize, seed: u64) -> Cluster {
        Cluster {
            seed,
            nodes,
            cores: 1,
            memory_bytes: 8 << 30,
            link_bytes_per_second: 118e6,
            gossip_delay: Duration::ZERO,
            loss: 0.0,
            variant: Variant::Full,
            step: Duration::from_millis(2),
        }
    }
}

/// The real policy, or the same with one of its senses taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Variant {
    Full,
    /// No process has siblings, so each runs at home until it has shown itself to be long.
    NoSiblings,
    /// Homes learn of idle cores by gossip alone.
    NoInvitations,
    /// A process that has begun its work is never moved or stopped, and no job claims a core that is in use.
    AtBirthOnly,
    /// No job lends cores to one that is in its last wave.
    NoLoans,
    /// No process makes way for a sibling on a host.
    NoTurns,
    /// Neither of those.
    SharesOnly,
    /// A core always waits for its next process.
    NoOverlap,
    /// Each core is given a second process, so that it never waits for the next.
    TwoPerCore,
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

/// A launcher that starts all its processes at once, each with a fork and an exec.
#[derive(Clone, Debug)]
pub struct Workload {
    pub processes: usize,
    /// Run times are log-normal, with this mean.
    pub seconds: f64,
    pub sigma: f64,
    pub memory_bytes: u64,
    /// They are forked with all their memory, and rewrite a fifth of it.
    pub inherits: bool,
    pub behaviour: Behaviour,
}

impl Workload {
    /// The benchmark's sweep, with processes of 50 MB.
    pub fn sweep(processes: usize, seconds: f64) -> Workload {
        Workload {
            processes,
            seconds,
            sigma: 0.6,
            memory_bytes: 50 << 20,
            inherits: false,
            behaviour: Behaviour::Compute,
        }
    }

    /// Processes that outlast any experiment.
    pub fn endless(processes: usize) -> Workload {
        Workload { sigma: 0.0, ..Workload::sweep(processes, 1e6) }
    }

    pub(crate) fn draw(&self, random: &mut fastrand::Rng) -> Vec<f64> {
        let mut normal = || (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (std::f64::consts::TAU * random.f64()).cos();
        (0..self.processes).map(|_| self.seconds * (self.sigma * (normal() - self.sigma / 2.0)).exp()).collect()
    }
}

/// How long one machine takes for processes of these lengths, if they all start at once and share its cores equally.
pub(crate) fn native_seconds(lengths: &[f64], cores: u32) -> f64 {
    let mut sorted = lengths.to_vec();
    sorted.sort_by(f64::total_cmp);
    let slowdown = |index: usize| ((sorted.len() - index) as f64 / f64::from(cores)).max(1.0);
    let before = |index: usize| index.checked_sub(1).map_or(0.0, |previous| sorted[previous]);
    (0..sorted.len()).map(|index| (sorted[index] - before(index)) * slowdown(index)).sum()
}
