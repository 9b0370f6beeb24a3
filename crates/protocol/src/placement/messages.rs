//! What the parts of placement say to each other.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::listing::NodeState;
use crate::local::Grant;
use crate::{JobKey, NodeId};

/// A node's account of itself. It spreads by gossip, so it may be old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub node: NodeId,
    /// Higher in each later report of the node.
    pub version: u64,
    pub state: NodeState,
    pub slots: u32,
    /// The same for all nodes whose CPUs are of one class.
    pub cpu: u32,
    pub load: f32,
    pub guests: u32,
    /// How many more processes it would grant a core.
    pub spare_cores: u32,
    pub free_memory_bytes: u64,
    /// The jobs whose home it is.
    pub demands: Vec<Demand>,
}

impl Report {
    /// Whether any of its jobs has processes waiting.
    pub fn is_hungry(&self) -> bool {
        self.demands.iter().any(|demand| demand.waiting > 0)
    }
}

/// How much of the cluster a job has and could use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// From the job's key, or [`Demand::OTHER_JOBS`].
    pub job: u32,
    /// From the researcher's name, which is the same on all nodes.
    pub user: u32,
    pub cores: u32,
    /// Processes that could run, and have no core.
    pub waiting: u32,
    /// See [`Need::closing`] and [`Need::brisk`].
    pub closing: bool,
    pub brisk: bool,
}

impl Demand {
    /// Stands for all of a researcher's jobs that did not fit in the report.
    pub const OTHER_JOBS: u32 = 0;

    pub fn job_of(key: JobKey) -> u32 {
        let [a, b, c, d, ..] = key.0;
        u32::from_le_bytes([a, b, c, d]).max(1)
    }

    pub fn user_of(name: &str) -> u32 {
        // FNV-1a, since all nodes must agree and the standard hasher may change between releases.
        name.bytes().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
    }
}

/// A home's request for room for one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub key: JobKey,
    /// What the process is expected to grow to.
    pub memory_bytes: u64,
    pub claim: Claim,
}

/// On what ground a job asks for a core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// Only if one is idle.
    Spare,
    /// The job has less than its fair share, so it may displace a job that has more.
    Share,
    /// Beside the job's own processes, which may be waiting for this one. Unless that is `likely`, half of the host's
    /// memory stays free for other jobs.
    Crowd { likely: bool },
    /// In place of one of the job's own processes, which it will stop.
    Turn,
    /// A user chose this host, however busy it is.
    Insist,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it is draining; `roam undrain` there ends that")]
    Draining,
    #[error("its owner is using it")]
    OwnerActive,
    #[error("all its cores are busy")]
    Busy,
    #[error("it has too little memory: {} MB free for guests, {} MB needed", .free_bytes >> 20, .needed_bytes >> 20)]
    NoMemory { free_bytes: u64, needed_bytes: u64 },
    #[error("{0}")]
    OtherCpu(String),
    #[error("{0}")]
    Failed(String),
}

/// A host's word to a job that it has too many processes there. It is repeated for as long as it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// How many of the job's processes have a core. The rest should leave when there is room elsewhere.
    pub cores: u32,
    /// The rest must also stop until then.
    pub firm: bool,
    pub pressure: Pressure,
}

impl Allowance {
    /// The host is about to be switched off.
    pub fn is_last_call(self) -> bool {
        self.firm && self.pressure == Pressure::Drain
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pressure {
    Load,
    Memory,
    Owner,
    Drain,
}

/// What a job tells its own daemon. Each replaces the one before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Need {
    /// The cores that it is using, at home and away.
    pub cores: u32,
    /// Its processes that could use a core elsewhere.
    pub waiting: u32,
    /// It will soon need no cores at all, so the others can lend it some.
    pub closing: bool,
    /// It has waves of short processes to go, so that the gaps between them on a core add up.
    pub brisk: bool,
    /// How many of those it could start to move now.
    pub wanted: u32,
    /// The offers that it had seen when it said so.
    pub offers_seen: u64,
    /// What the next in line will need, and the least that any of them will.
    pub memory_bytes: u64,
    pub least_memory_bytes: u64,
    /// Hosts on which a held process could go on without a move, with the memory that it will yet need.
    pub held_on: Vec<(NodeId, u64)>,
    /// It is stalled, and asks for a place on one of these hosts even without a core.
    pub crowd: Option<(Claim, Vec<NodeId>)>,
    /// The cores that its workers at home would fill, and all the CPU time that it has seen used there.
    pub home_load: u32,
    pub home_cpu: Duration,
}

/// Room on a host for whichever process the job chooses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub grant: Grant,
    pub memory_bytes: u64,
    pub claim: Claim,
}

/// What a job has at home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub cores: u32,
    pub available_bytes: u64,
    pub total_bytes: u64,
    /// What the nodes that have an idle core lack, if none of them can take the job.
    pub shortfall: Option<Shortfall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortfall {
    Memory,
    Cpu,
}
