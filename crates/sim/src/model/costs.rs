//! What roam's own work costs. Each figure is a measurement of that one thing in the lab, and none is fitted to a night's score.
//! journal/simulator.md says where each is from.

use std::time::Duration;

/// Seconds of a keeper's tracing thread for a birth with its exec and end; a move; a wrapper script's commands; and a signal.
pub const BIRTH_SECONDS: f64 = 1e-3;
pub const MOVE_SECONDS: f64 = 3.5e-3;
pub const WRAPPER_SECONDS: f64 = 12.5e-3;
pub const SIGNAL_SECONDS: f64 = 0.5e-3;
/// The same for each call of a heavy start that is made away, and for a whole one at home.
pub const START_CALL_SECONDS: f64 = 0.6e-3;
pub const START_AT_HOME_SECONDS: f64 = 0.1;

/// A job with more has a tracing thread for each of home's cores.
pub const FEW_PROCESSES: usize = 32;
/// They serve a job's calls at home.
pub const LINK_THREADS: f64 = 4.0;

/// The launcher's CPU time for one fork and exec, and for a wrapper script.
pub const LAUNCH_SECONDS: f64 = 1.5e-3;
pub const WRAPPER_LAUNCH_SECONDS: f64 = 15e-3;

/// What a move takes beyond the time of its bytes, with the calls that follow it; and the start of a job's runner on a host.
pub const MOVE_LATENCY: Duration = Duration::from_millis(30);
pub const RUNNER_START: Duration = Duration::from_millis(50);
/// How many times as much CPU time as the sender of an image its receiver takes, and a home that serves a large read.
pub const RECEIVING: f64 = 1.8;
pub const SERVING: f64 = 6.0;

/// From a pool's last fork to its first task. This one is a guess: in the lab its keeper sees the workers sleep.
pub const POOL_PAUSE: Duration = Duration::from_millis(30);
/// A pool's worker holds the lock of its queue for this long to take a task.
pub const ROUND_TRIPS_PER_TASK: f64 = 15.0;
/// A guest stands still for this long to take a signal.
pub const ROUND_TRIPS_PER_SIGNAL: f64 = 2.0;

/// How fast a process fills its memory, for each second of CPU time.
pub const GROWTH_BYTES_PER_SECOND: f64 = 1.5e9;
/// A process just after its exec, and what a pool's worker has copied of its parent before its first task.
pub const FRESH_BYTES: u64 = 256 << 10;
pub const FRESH_WORKER_BYTES: u64 = 1700 << 10;

/// The start of Python with numpy and scipy.
pub mod heavy_start {
    pub const SECONDS: f64 = 0.5;
    pub const READS: f64 = 1200.0;
    pub const CALLS_AWAY: f64 = 98.0;
    /// On a cold host it sleeps this many times as long as it computes.
    pub const COLD_SLEEP: f64 = 40.0;
    /// What it takes of a runner that is starved.
    pub const SLOW_RUNNER_SECONDS: f64 = 5.0;
    pub const LIBRARY_BYTES: u64 = 30 << 20;
    /// What it leaves in memory, and the part of that which compression saves.
    pub const BYTES: u64 = 43 << 20;
    pub const SAVED_BYTES: u64 = 22 << 20;
}

/// A keeper gives up on a host that has been silent for this long.
pub const LEASE: Duration = Duration::from_secs(7);
