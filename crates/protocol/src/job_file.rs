//! The file in which a job's record outlives its keeper, the daemon and a power cut.
//!
//! The daemon makes the file, locks it, and gives it to the keeper as its standard input. So the lock lasts exactly as long
//! as the keeper, which can finish the record while there is no daemon. Entries are lines of JSON, which any later version can read.
//! Each begins with its newline, so that one which a full disk has cut short spoils no other.
//!
//! A file without an end is that of a job which was killed. So no other entry is written unless room for the end is reserved behind it.
//! The exception is a file from before a power cut, which may have lost its end.
//!
//! What a full disk refuses is written later. If that is the file's head, the keeper gets an empty file and begins it itself.
//! Losses that are still unwritten when the job ends are added behind the end by the daemon.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Pid;
use crate::listing::{Event, JobRow};
use crate::timeline::Timeline;

/// Enough for the last row of a job that has had a thousand hosts.
pub const ROOM_FOR_END_BYTES: u64 = 32 << 10;
/// The end of a job that has run for this long is forced to the disk before it is reported. Others are too many for that.
pub const SYNCED_AGE: Duration = Duration::from_secs(60);

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Entry {
    /// Comes first. `account` is the user ID to which the job is charged.
    Owner {
        uid: u32,
        account: u32,
        /// The kernel's boot ID. While that is the same, nothing that was written has been lost.
        #[serde(default)]
        boot: Option<String>,
    },
    /// Each replaces the one before.
    Job(JobRow),
    /// Its PID, and its start in clock ticks since boot. A copy of the file has no lock to show that the keeper lives.
    Keeper(Pid, u64),
    Loss(Event),
    /// A process that died with the keeper.
    Unfinished(Event),
    /// Comes after the row of a job that has ended, so that a daemon which is starting need not read it.
    Timeline(Timeline),
}

/// News of which processes a job has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollChange {
    /// Unix seconds.
    pub time: f64,
    /// It has no others than those that have `begun`.
    pub is_whole: bool,
    /// These come first, since a PID may have been used again.
    pub ended: Vec<Pid>,
    pub begun: Vec<(Pid, Invocation)>,
}

/// As in an [`Event`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Invocation {
    pub command: Option<String>,
    pub directory: Option<String>,
}

impl Invocation {
    /// Roughly what it takes, with its PID, in memory or as JSON.
    pub fn bytes(&self) -> usize {
        64 + self.command.iter().chain(&self.directory).map(String::len).sum::<usize>()
    }
}
