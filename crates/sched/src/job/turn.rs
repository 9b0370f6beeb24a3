//! One held process's turns: see `turns`.

use std::time::Duration;

/// Growth below this is always allowed, or a full home could not even run `rm`.
pub(super) const NEGLIGIBLE_BYTES: u64 = 4 << 20;
/// A process that has taken no more than this in a turn has stopped growing.
const STEADY_BYTES: u64 = 256 << 10;
/// The first sample of a turn may have been taken before the process woke.
const SAMPLES_TO_SLEEP: u32 = 2;

#[derive(Default)]
pub(super) struct Turn {
    pub under_way: Option<UnderWay>,
    /// When its last one began.
    pub last: Option<Duration>,
    /// It was born or exec'd in a turn, so it has waited already.
    pub is_inherited: bool,
    /// The memory that it has taken in all its turns.
    pub grown_bytes: u64,
    /// `None` until a turn has shown it.
    pub grows: Option<bool>,
}

/// With the process's counters as they were when it began.
#[derive(Clone, Copy)]
pub(super) struct UnderWay {
    pub cpu: Duration,
    pub grown_bytes: u64,
    samples: u32,
    pub has_slept: bool,
}

impl Turn {
    pub fn begin(&mut self, now: Duration, cpu: Duration) {
        self.under_way = Some(UnderWay { cpu, grown_bytes: self.grown_bytes, samples: 0, has_slept: false });
        self.last = Some(now);
    }

    /// A sample has shown that the process has `bytes` more than at the one before.
    pub fn observe(&mut self, bytes: u64) {
        let Some(turn) = &mut self.under_way else { return };
        turn.samples = turn.samples.saturating_add(1);
        self.grown_bytes = self.grown_bytes.saturating_add(bytes);
        if self.is_growing() {
            self.grows = Some(true);
        }
    }

    /// The process has used all of it.
    pub fn run_out(&mut self) {
        (self.grows, self.under_way) = (Some(self.is_growing()), None);
    }

    pub fn has_slept(&self) -> bool {
        self.under_way.is_some_and(|turn| turn.has_slept)
    }

    pub fn is_sampled(&self) -> bool {
        self.under_way.is_some_and(|turn| turn.samples >= SAMPLES_TO_SLEEP)
    }

    fn is_growing(&self) -> bool {
        let before = self.under_way.map_or(self.grown_bytes, |turn| turn.grown_bytes);
        self.grown_bytes > NEGLIGIBLE_BYTES && self.grown_bytes - before > STEADY_BYTES
    }
}
