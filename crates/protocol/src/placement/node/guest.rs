//! What a guest counts for: the load that is measured, or a whole core while it is taken on trust.

use std::time::Duration;

use crate::placement::{BUSY, next_load};

/// A program that is starting mostly waits for home, which says nothing of how it will go on.
const GRACE_SAMPLES: u32 = 3;
/// A host loses its trust when a core has stood idle on trust for the first of these, and keeps count up to the second.
const WASTE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(8));

#[derive(Clone, Copy, Debug, Default)]
pub struct GuestSample {
    /// The threads that were running or waiting to, on average since the last sample.
    pub runnable: f32,
    /// It has just come, and has hardly computed yet.
    pub starting: bool,
    /// Its image or one of its libraries is on its way.
    pub loading: bool,
    pub memory_bytes: u64,
}

pub(super) struct Guest {
    /// It was granted a core. Any other counts only as it is measured.
    has_core: bool,
    measured: f32,
    loading: bool,
    /// For this many more samples it is taken to need its core.
    grace: u32,
    pub memory_bytes: u64,
    pub expected_bytes: u64,
}

impl Guest {
    pub fn new(has_core: bool, expected_bytes: u64) -> Guest {
        let grace = if has_core { GRACE_SAMPLES } else { 0 };
        Guest { has_core, measured: 0.0, loading: has_core, grace, memory_bytes: 0, expected_bytes }
    }

    pub fn observe(&mut self, sample: GuestSample, trust: &Trust) {
        self.loading = self.has_core && sample.loading;
        self.grace = match sample {
            _ if !self.has_core || trust.is_lost() => 0,
            GuestSample { starting: true, .. } | GuestSample { loading: true, .. } => GRACE_SAMPLES,
            GuestSample { runnable: BUSY.., .. } => 0,
            _ => self.grace.saturating_sub(1),
        };
        self.measured = next_load(self.measured, sample.runnable);
        self.memory_bytes = sample.memory_bytes;
    }

    /// The load that there is evidence for.
    pub fn certain_load(&self) -> f32 {
        self.measured.max(self.loading.into())
    }

    pub fn load(&self) -> f32 {
        self.certain_load().max((self.grace > 0).into())
    }
}

/// A reservation or a newcomer is taken to need a core for some seconds at most, but they can follow each other for
/// ever without anyone computing. So a host counts the time for which it has kept a core idle on trust alone.
#[derive(Default)]
pub(super) struct Trust {
    wasted: Duration,
}

impl Trust {
    pub fn observe(&mut self, interval: Duration, is_wasting: bool) {
        // The gaps in such a chain are no sign that it has ended.
        self.wasted =
            if is_wasting { (self.wasted + interval).min(WASTE.1) } else { self.wasted.saturating_sub(interval / 2) };
    }

    pub fn is_lost(&self) -> bool {
        self.wasted >= WASTE.0
    }
}
