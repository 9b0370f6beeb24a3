//! Paths on servers and overlays, which can change without an event and so get no cache lease.
//!
//! The keeper *rehearses* the calls that a process is about to make: it makes them for real, for that process alone, a *leg* of
//! some thirty at a time. The answers hold until the process next learns anything from home. Until then only a clock can tell it
//! that its calls were made a moment early, which is why this takes `--look-ahead`.
//!
//! The keeper knows what comes next from the *routes* that earlier processes have taken.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fscache::CacheLease;
use crate::image::FileId;
use crate::leased_view::{Fact, HeldId, Query};

/// In one leg. On average, half a leg is wasted whenever the process has to ask home something else.
pub const LEG_STEPS: u32 = 32;
/// A process that is told nothing uses a leg for so long after it has come.
pub const TERM: Duration = Duration::from_millis(100);

/// Marks the leases and the files of rehearsals.
const REHEARSED: u64 = 1 << 62;

/// A step of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Waypoint {
    pub route: u32,
    pub step: u32,
}

/// Goes with an `Ask`, whose query is the leg's first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LegRequest {
    /// After the last step that the process has taken.
    pub next: Option<Waypoint>,
    pub most_steps: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Leg {
    /// Home revokes it soon, and keeps the files until the host has passed that.
    pub lease: CacheLease,
    /// Whatever is known under a later lease could be newer than this leg.
    pub newest: CacheLease,
    /// `None` if it is on no route.
    pub start: Option<Waypoint>,
    /// Each file may be opened once. Its `CachedFile::lease` only names its first bytes.
    pub steps: Vec<(Query, Fact)>,
    /// A piece of the view that has the bytes which those lack.
    pub piece: Option<FileId>,
    /// For mapping the files.
    pub copies: Vec<(CacheLease, FileId)>,
}

impl CacheLease {
    pub fn rehearsed(number: u64) -> Self {
        Self(REHEARSED | number)
    }

    pub fn is_rehearsed(self) -> bool {
        self.0 & REHEARSED != 0
    }
}

impl HeldId {
    pub fn rehearsed(number: u64) -> Self {
        Self(REHEARSED | number)
    }

    /// The deputy gets that very opening, since its server might refuse another.
    pub fn is_rehearsed(self) -> bool {
        self.0 & REHEARSED != 0
    }
}
