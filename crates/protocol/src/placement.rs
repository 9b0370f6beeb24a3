//! What jobs, their homes' daemons and hosts say to each other about cores and memory. `roam_sched` makes the decisions.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::listing::NodeState;

/// A node's account of itself. It spreads by gossip, so it may be old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub node: NodeId,
    /// Higher in each later report of the node.
    pub version: u64,
    pub state: NodeState,
    pub slots: u32,
    /// The cores that other programs leave for jobs, granted or not.
    pub cores: u32,
    /// The same for all nodes whose CPUs are of one class.
    pub cpu: u32,
    /// The cores that are granted, or used by other programs.
    pub load: f32,
    pub guests: u32,
    /// The cores that any job would be granted.
    pub spare_cores: u32,
    /// The cores that jobs hold beyond their fair shares. A job that lacks its share would be granted these too.
    pub borrowed_cores: u32,
    pub free_memory_bytes: u64,
    /// What that would be without guests, when its other programs have had their least.
    pub most_memory_bytes: u64,
    /// One for each researcher who has jobs whose home this is.
    pub demands: Vec<Demand>,
}

impl Report {
    /// Whether any of its jobs has processes waiting.
    pub fn has_waiting_work(&self) -> bool {
        self.demands.iter().any(|demand| demand.waiting > 0)
    }
}

/// How much of the cluster one researcher's jobs at one home have, and how much more they could use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// A hash of the researcher's name, which is the same on all nodes.
    pub user: u32,
    pub cores: u32,
    pub waiting: u32,
    /// As it would be if no cores had been lent.
    pub work: WorkLeft,
    /// An earlier job has borrowed cores, and the researcher has yet to go without as many.
    pub repays: bool,
}

/// An estimate of the CPU time that jobs have yet to use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkLeft {
    pub seconds: u32,
    /// If not, they may need any amount more.
    pub is_all: bool,
}

impl WorkLeft {
    pub const NONE: WorkLeft = WorkLeft { seconds: 0, is_all: true };

    pub fn and(self, other: WorkLeft) -> WorkLeft {
        WorkLeft { seconds: self.seconds.saturating_add(other.seconds), is_all: self.is_all && other.is_all }
    }
}

/// All that a job wants of one node. Each claim replaces the last, so it does no harm to lose or repeat one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub cores: u32,
    /// Those that its processes there would keep busy now. Their use does not show that while others share the cores.
    pub busy_cores: u32,
    /// The part of its fair share that it wants to have there. A node that cannot meet all claims divides its cores by these.
    pub fair_cores: f32,
    /// The memory that it expects to add to what it uses there now.
    pub bytes: u64,
    /// At home: what its processes have allocated and are about to touch, if that is much of what is left.
    pub pledged_bytes: u64,
    /// At home: what its processes have there, and what those on their way will bring, which no hold can stop.
    pub used_bytes: u64,
    pub arriving_bytes: u64,
    /// At home: it waits for memory that guests have.
    pub needs_guests_memory: bool,
}

/// The answer to a [`Claim`]. It stands until the next answer, or lapses if the job stops renewing its claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub cores: u32,
    /// The memory that the job may add. This is more than it asked for while the node has plenty.
    pub bytes: u64,
    /// What it may add instead if it cannot go on otherwise.
    pub most_bytes: u64,
    /// At home: what it may add in all for parents that have to hear of a lost child.
    pub last_bytes: u64,
    /// At home: all the node's memory.
    pub total_bytes: u64,
    /// At home: the part of `most_bytes` which other jobs have allocated before it, and the memory that guests could give up besides.
    pub others_pledged_bytes: u64,
    pub guests_bytes: u64,
    /// At home: the most by which `most_bytes` would grow if its other jobs left.
    pub other_jobs_bytes: u64,
    pub pressure: Option<Pressure>,
    /// The node has granted cores to guests. At home, processes beyond a job's grant would take those.
    pub has_guests: bool,
    /// If its cores are only parts of real ones, as in a large lab: the CPU time that one gives in a second.
    pub core_fraction: Option<f32>,
    /// What one of its cores computes in a second, in a unit that all nodes share. Zero if that is unknown.
    pub speed: f32,
    /// At home: how many jobs it has.
    pub jobs: u32,
}

/// Why a host wants its guests gone. Memory is also the word for a home that is running short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pressure {
    Memory,
    Owner,
    Drain,
    Shutdown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it is draining; `roam undrain` there ends that")]
    Draining,
    #[error("it has too little memory: {} MB free for guests, {} MB needed", .free_bytes >> 20, .needed_bytes >> 20)]
    NoMemory { free_bytes: u64, needed_bytes: u64 },
    #[error("{0}")]
    OtherCpu(String),
    #[error("{0}")]
    Failed(String),
}

/// What a job tells its own daemon. Each replaces the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Need {
    /// The cores that it has been granted, at home and away.
    pub cores: u32,
    /// The further cores that it could use.
    pub waiting: u32,
    pub work: WorkLeft,
    /// The memory that the smallest of its waiting processes needs.
    pub least_bytes: u64,
    /// All the CPU time that its workers have used at home. The daemon takes the rest of the node's load for other programs'.
    pub home_cpu: Duration,
}

/// What a daemon tells a job of the cluster. It is made from gossip, so a claim on it may get less.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outlook {
    /// The cores that are the job's by right.
    pub share: u32,
    /// That is less than an equal share, until another job has ended.
    pub lends: bool,
    /// The best first. Empty while the job needs nothing.
    pub vacancies: Vec<Vacancy>,
    /// None were looked for, since the job has not said that it lacks a core.
    pub is_unasked: bool,
    /// The cores of a typical host.
    pub host_cores: u32,
    /// What the nodes that have a spare core lack, if none of them can take the job.
    pub shortfall: Option<Shortfall>,
}

/// A host that has cores to give.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vacancy {
    pub host: NodeId,
    pub spare_cores: u32,
    pub borrowed_cores: u32,
    pub free_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortfall {
    Memory,
    Cpu,
}
