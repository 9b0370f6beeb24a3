//! What limits a job, and what its keeper has to know of home and the cluster to tell.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The answer of `roam why --job`. Scripts depend on the field names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LimitRow {
    pub job: u64,
    /// Its CPU seconds a second.
    pub cores: f64,
    pub limit: Limit,
    /// Of the processes that want a core, how many cannot move, by reason.
    pub pinned: BTreeMap<String, u32>,
    /// What was measured, and what to do about it.
    pub advice: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Limit {
    None,
    Cluster,
    /// Other jobs have the rest, or `--max-cores` allows no more.
    Share,
    Pinned,
    HomeCpu,
    HomeLink,
    HomeMemory,
    RoundTrips,
    TooFewProcesses,
}

/// As the daemon sees them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Surroundings {
    /// The cores that nobody has, on the hosts that the job may use and that fit it.
    pub idle_cores: u32,
    /// The same on the other hosts.
    pub barred_cores: u32,
    /// Those that are granted to any job, this one included, on the hosts that it can use.
    pub granted_cores: u32,
    /// Those that other jobs have anywhere.
    pub others_cores: u32,
    pub home: HomeLoad,
}

/// What all of a node's programs have lately used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HomeLoad {
    /// From 0 to 1.
    pub cpu: f64,
    /// On its busiest network interface.
    pub sent_bytes_per_second: u64,
    pub received_bytes_per_second: u64,
    /// What that interface says it can carry each way.
    pub link_bytes_per_second: Option<u64>,
}
