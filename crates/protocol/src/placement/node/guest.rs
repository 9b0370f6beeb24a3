//! What a guest counts for: the load that is measured, or a core while it is taken on trust.

use std::time::Duration;

use crate::placement::{BUSY, SPARE, next_load};

/// A program that is starting mostly waits for home, which says nothing of how it will go on.
const GRACE_SAMPLES: u32 = 3;
/// One that is busy in so many samples has made good use of its grant.
const PROOF_SAMPLES: u32 = 5;
/// A host loses its trust when grants that came to nothing have kept cores idle for the first of these, and regains it
/// after the second without another.
const WASTE_LIMIT: Duration = Duration::from_secs(3);
const FORGIVEN_AFTER: Duration = Duration::from_secs(10);
/// Meanwhile it grants this many more than it has, as an airline does.
const OVERBOOKING: f32 = 3.0;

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
    /// Only one that was granted a core is ever taken on trust.
    has_core: bool,
    /// When that was, until it has shown whether it needs it.
    unproven_since: Option<Duration>,
    busy_samples: u32,
    measured: f32,
    /// For this many more samples it is taken to need its core.
    grace: u32,
    pub memory_bytes: u64,
    pub expected_bytes: u64,
}

impl Guest {
    pub fn new(core_granted: Option<Duration>, expected_bytes: u64) -> Guest {
        Guest {
            has_core: core_granted.is_some(),
            unproven_since: core_granted,
            busy_samples: 0,
            measured: 0.0,
            grace: core_granted.map_or(0, |_| GRACE_SAMPLES),
            memory_bytes: 0,
            expected_bytes,
        }
    }

    pub fn observe(&mut self, sample: GuestSample) {
        let is_busy = sample.runnable >= BUSY;
        // It may have begun to compute in the middle of this sample, which must not make it look half idle.
        let before = if is_busy { self.load() } else { self.measured };
        self.grace = match sample {
            GuestSample { starting: true, .. } | GuestSample { loading: true, .. } if self.has_core => GRACE_SAMPLES,
            _ if is_busy => 0,
            _ => self.grace.saturating_sub(1),
        };
        self.busy_samples = self.busy_samples.saturating_add((is_busy && self.grace == 0).into());
        self.measured = next_load(before, sample.runnable);
        self.memory_bytes = sample.memory_bytes;
    }

    /// Tells `trust` what has come of the guest's grant, once that is clear.
    pub fn account(&mut self, now: Duration, trust: &mut Trust) {
        if self.unproven_since.take_if(|_| self.busy_samples >= PROOF_SAMPLES).is_some() {
            trust.confirm();
        } else if let Some(since) = self.unproven_since.take_if(|_| self.grace == 0 && self.measured < SPARE) {
            trust.disappoint(now, since);
        }
    }

    pub fn load(&self) -> f32 {
        self.measured.max((self.grace > 0).into())
    }

    pub fn load_on_trust(&self) -> f32 {
        self.load() - self.measured
    }
}

/// A grant is taken to need a core for some seconds at most, but grants can follow each other for ever without anyone
/// computing: for processes that only sleep, or that cannot be fetched. So a host counts the time that they waste.
#[derive(Default)]
pub(super) struct Trust {
    wasted: Duration,
    last_disappointed: Duration,
}

impl Trust {
    /// Nothing has come of a grant.
    pub fn disappoint(&mut self, now: Duration, granted: Duration) {
        (self.wasted, self.last_disappointed) = (self.wasted + now.saturating_sub(granted), now);
    }

    pub fn confirm(&mut self) {
        self.wasted = Duration::ZERO;
    }

    pub fn forgive(&mut self, now: Duration) {
        if now >= self.last_disappointed + FORGIVEN_AFTER {
            self.confirm();
        }
    }

    /// How much of the load that is taken on trust is not believed.
    pub fn discount(&self, load: f32) -> f32 {
        if self.wasted >= WASTE_LIMIT { load.min(OVERBOOKING) } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_that_begins_to_compute_in_the_middle_of_a_sample_keeps_its_core() {
        for part in [0.1, 0.4, 0.5, 0.6, 0.9] {
            let mut guest = Guest::new(Some(Duration::ZERO), 0);
            for (runnable, loading) in [(0.0, true), (part, false), (1.0, false)] {
                guest.observe(GuestSample { runnable, loading, ..GuestSample::default() });
                assert!(guest.load() > 1.0 - SPARE, "{part}");
            }
        }
    }
}
