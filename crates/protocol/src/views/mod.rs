//! The files under /proc/PID that tell of memory and CPU time, and how one is put together for a process that has
//! been away: what the home kernel says, amended by what it cannot know.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::usage::Usage;

mod counters;
mod maps;

pub use self::counters::{Amendment, Counts, State};

/// A longer text is read at home.
pub const LIMIT_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum View {
    Environ,
    Io,
    Maps,
    Schedstat,
    Smaps,
    SmapsRollup,
    Stat,
    Statm,
    Status,
}

const NAMES: [(View, &str); 9] = [
    (View::Environ, "environ"),
    (View::Io, "io"),
    (View::Maps, "maps"),
    (View::Schedstat, "schedstat"),
    (View::Smaps, "smaps"),
    (View::SmapsRollup, "smaps_rollup"),
    (View::Stat, "stat"),
    (View::Statm, "statm"),
    (View::Status, "status"),
];

/// What a host sees of a body. It is not trusted: nothing that it holds makes this module panic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcSample {
    /// The same file, as the host's kernel has it.
    #[serde(with = "serde_bytes")]
    pub text: Vec<u8>,
    /// As the process and the thread would be told them.
    pub process: Usage,
    pub thread: Usage,
    pub stub: Stub,
    /// The thread is in a wait of the program's that home has no part in.
    pub is_asleep: bool,
}

/// What roam has mapped in a body, which a native run would not count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stub {
    pub bytes: u64,
    pub data_bytes: u64,
    pub code_bytes: u64,
}

impl View {
    pub fn named(name: &str) -> Option<Self> {
        NAMES.iter().find(|(_, known)| *known == name).map(|(view, _)| *view)
    }

    pub fn name(self) -> &'static str {
        NAMES[self as usize].1
    }

    /// Whether the home kernel's text needs amending even while the process is at home.
    pub fn has_counters(self) -> bool {
        matches!(self, Self::Io | Self::Schedstat | Self::Stat | Self::Status)
    }

    /// The text that a native run would show. `zone` is where roam's own mappings lie.
    pub fn compose(
        self,
        home: Vec<u8>,
        sample: Option<&ProcSample>,
        amendment: &Amendment,
        zone: &Range<u64>,
    ) -> Vec<u8> {
        match (self, sample) {
            (Self::Stat, _) => amendment.stat(&home, sample),
            (Self::Status, _) => amendment.status(&home, sample),
            (Self::Schedstat, _) => amendment.schedstat(&home),
            (Self::Io, _) => amendment.io(&home),
            (_, None) => home,
            (Self::Maps | Self::Smaps, Some(sample)) => maps::merge(&home, &sample.text, zone),
            (Self::Statm, Some(sample)) => counters::statm(sample),
            (Self::Environ | Self::SmapsRollup, Some(sample)) => sample.text.clone(),
        }
    }
}
