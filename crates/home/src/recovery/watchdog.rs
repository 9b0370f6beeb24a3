//! Home's own deadline on a replay's progress. A runner sees most stalls far sooner, but a process must not depend on that.

use std::time::Duration;

use tokio::time::Instant;

/// Time is counted in looks, so that a pause of home itself uses up only one.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// This doubles with each stall, since nothing shows that a replay is fetching a large file that it maps.
const PATIENCE_LOOKS: u64 = 40;
/// Nor does anything show the arrival of its image, which is taken to be no slower than this.
const IMAGE_BYTES_PER_LOOK: u64 = 1 << 20;
const MOST_STALLS: u32 = 5;

pub struct Watchdog {
    pub next_look: Instant,
    progress: [u64; 2],
    idle_looks: u64,
    stalls: u32,
}

#[derive(Debug, PartialEq)]
pub enum Stall {
    BeginAgain,
    GiveUp,
}

impl Watchdog {
    pub fn new() -> Self {
        Self { next_look: Instant::now() + LOOK_PERIOD, progress: [0; 2], idle_looks: 0, stalls: 0 }
    }

    /// The replay has got further, or has a reason to stand still.
    pub fn feed(&mut self) {
        self.idle_looks = 0;
    }

    /// `progress` is the body's CPU time and size, and `image_bytes` what it may still be waiting for.
    pub fn look(&mut self, progress: [u64; 2], image_bytes: u64) -> Option<Stall> {
        self.next_look = Instant::now() + LOOK_PERIOD;
        let is_idle = std::mem::replace(&mut self.progress, progress) == progress;
        self.idle_looks = if is_idle { self.idle_looks + 1 } else { 0 };
        if self.idle_looks < (PATIENCE_LOOKS + image_bytes / IMAGE_BYTES_PER_LOOK) << self.stalls {
            return None;
        }
        (self.idle_looks, self.stalls) = (0, self.stalls + 1);
        Some(if self.stalls < MOST_STALLS { Stall::BeginAgain } else { Stall::GiveUp })
    }
}

#[cfg(test)]
mod tests {
    use super::Stall::{BeginAgain, GiveUp};
    use super::*;

    #[test]
    fn a_replay_that_stands_still_begins_again_ever_later_and_is_then_given_up() {
        let mut watchdog = Watchdog::new();
        let stalls = Vec::from_iter((1..).filter_map(|look| Some((look, watchdog.look([0; 2], 0)?))).take(5));
        assert_eq!(stalls, [(40, BeginAgain), (120, BeginAgain), (280, BeginAgain), (600, BeginAgain), (1240, GiveUp)]);
    }

    #[test]
    fn one_that_computes_or_waits_for_a_large_image_is_left_alone() {
        let mut watchdog = Watchdog::new();
        assert!((0..10_000).all(|look| watchdog.look([look / 30, 0], 0).is_none()));
        assert!((0..800).all(|_| watchdog.look([0; 2], 800 << 20).is_none()));
    }
}
