//! Named points at which a test can hold a keeper or a runner, and bugs that it can plant to see them caught.
//!
//! Both exist only with the feature `armed`, which `make faulty` turns on. Without it they compile to nothing.

pub mod byzantine;

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, fs};

use roam_os::credentials::as_node;
use roam_protocol::Pid;

pub const LATENESS: Duration = Duration::from_secs(10);
const ARMED: bool = cfg!(feature = "armed");
const POLL: Duration = Duration::from_millis(20);
static FOLDER: LazyLock<Option<PathBuf>> = LazyLock::new(|| env::var_os("ROAM_FAULT_POINTS").map(PathBuf::from));

/// Holds the calling task, if a test has asked for that. Leases and other processes are served meanwhile.
///
/// The test makes a file `NAME.PID` in the folder `$ROAM_FAULT_POINTS`. The task renames it to `NAME.PID.held`, and goes
/// on when that is gone.
pub async fn point(name: &str, pid: Pid) {
    if ARMED && let Some(folder) = &*FOLDER {
        let held = folder.join(format!("{name}.{pid}.held"));
        if as_node(|| fs::rename(held.with_extension(""), &held)).is_ok() {
            while as_node(|| held.exists()) {
                tokio::time::sleep(POLL).await;
            }
        }
    }
}

/// A point that belongs to no one process, for which 0 stands for the PID.
pub async fn job_point(name: &str) {
    point(name, Pid(0)).await;
}

/// A point in the passing on of a file or a template, whose size to the nearest megabyte stands for the PID.
pub async fn blob_point(name: &str, len: u64) {
    point(name, Pid((len >> 19).div_ceil(2) as i32)).await;
}

/// Each breaks one promise. `$ROAM_PLANTED_BUG` names the one that is planted.
#[derive(Clone, Copy, Debug)]
pub enum Bug {
    /// A body that has been replaced is thawed instead of destroyed.
    OldCopyRuns,
    /// Now and then the deputy makes a write twice.
    RepeatedCall,
    /// A write returns as soon as it has been sent home.
    EarlyWrite,
    /// A host's clock follows the latest stamp, even backward.
    NoClockFloor,
    /// A job's first stamps are 3 s ahead of home's monotonic clock, which leaves hosts as a suspension of home does.
    StampsAhead,
    /// Home waits for a silent host for ever.
    NeverLost,
    /// A deputy ends without its keeper taking note, so its body runs on and its PID is free for others.
    UnseenDeath,
    /// A deputy that is ending is never let go on, so its parent waits for ever.
    StuckExit,
    /// Now and then a signal for a process that is away is dropped.
    LostSignal,
    /// Now and then a `pread` that is made away fails with EINTR, though no handler has run.
    StrayInterruption,
    /// A replay takes any request for the one that is in its log.
    UncheckedReplay,
    /// A replay whose log ends soon after the answer to a write makes that write again.
    ReplayedWrite,
    /// Bodies that keep a log die at random calls, and no loss is one too many. Tests use it to replay all kinds of programs.
    FrequentLosses,
    /// Every job has four tracing threads, and processes change them at random. Tests use it to show that nothing depends on which.
    RestlessTracers,
    /// No process moves unless its user says so.
    NeverSpread,
    /// No process is stopped or moved once it has begun its work. Benchmarks use it to show what preemption buys.
    AtBirthOnly,
    /// The reports that gossip passes around come [`LATENESS`] late. For a benchmark, as is the next.
    LateGossip,
    /// So do those that a node sends straight to another, such as invitations.
    LateNews,
}

impl Bug {
    #[inline]
    pub fn is_planted(self) -> bool {
        static PLANTED: LazyLock<Option<String>> = LazyLock::new(|| env::var("ROAM_PLANTED_BUG").ok());
        ARMED && PLANTED.as_ref().is_some_and(|name| *name == format!("{self:?}"))
    }

    /// Whether it is planted, and a chance of one in so many has come up.
    pub fn strikes(self, one_in: u64) -> bool {
        self.is_planted() && RandomState::new().hash_one(()).is_multiple_of(one_in)
    }
}
