//! What the parts of placement say to each other.

use serde::{Deserialize, Serialize};

use crate::listing::NodeState;
use crate::{JobKey, NodeId};

/// A node's account of itself. It spreads by gossip, so it may be old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub node: NodeId,
    /// Higher in each later report of the node.
    pub version: u64,
    pub state: NodeState,
    pub slots: u32,
    pub load: f32,
    pub guests: u32,
    /// How many more processes it would grant a core.
    pub spare_cores: u32,
    pub free_memory_bytes: u64,
    /// The jobs whose home it is.
    pub demands: Vec<Demand>,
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
    /// However busy the cores are: a user chose this host, or processes are waiting for the one that would come.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pressure {
    Load,
    Memory,
    Owner,
    Drain,
}
