//! What a job may take of its host besides its bodies' memory, which the guests' cgroup limits.

use std::cell::Cell;
use std::{fs, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::Notify;

/// Threads and processes in one sandbox, unless the daemon's own limit is lower.
const TASK_LIMIT: u64 = 4608;
/// The runner's own memory. An honest job stays far below it; one that does not loses its runner and nothing else.
const RUNNER_LIMIT_BYTES: u64 = 4 << 30;
/// When the host's memory runs out, guests go first (they have 1000), then their runner, and only then the owner's work.
const RUNNER_OOM_SCORE: &str = "900";
/// Calls are taken up only while less than this waits to be sent home.
const BACKLOG_LIMIT_BYTES: u64 = 32 << 20;

pub fn confine_runner() -> io::Result<()> {
    let maximum = getrlimit(Resource::Data).maximum;
    let current = Some(maximum.map_or(RUNNER_LIMIT_BYTES, |maximum| maximum.min(RUNNER_LIMIT_BYTES)));
    setrlimit(Resource::Data, Rlimit { current, maximum })?;
    fs::write("/proc/self/oom_score_adj", RUNNER_OOM_SCORE)
}

/// The kernel holds a sandbox to this, whatever its guests do.
pub fn most_tasks() -> u64 {
    getrlimit(Resource::Nproc).current.map_or(TASK_LIMIT, |own| own.min(TASK_LIMIT))
}

/// With this many, a body that wants another goes home for it, so that an honest one never meets the kernel's limit.
pub fn usual_tasks() -> u64 {
    most_tasks() - most_tasks() / 9
}

/// The bytes of calls that have been copied out of bodies, and have not left yet. Many threads can write one buffer.
#[derive(Default)]
pub struct Backlog {
    bytes: Cell<u64>,
    /// The calls that are being copied. Each counts as filling it, or there would be room for any number of them.
    pub copying: Cell<u32>,
    pub filled: Notify,
}

impl Backlog {
    pub fn add(&self, bytes: u64) {
        self.bytes.update(|before| before + bytes);
        if self.is_full() {
            self.filled.notify_one();
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.get() >= BACKLOG_LIMIT_BYTES || self.copying.get() > 0
    }

    pub fn clear(&self) {
        self.bytes.set(0);
    }
}
