//! How fast this machine's cores are, roughly. Jobs compare that between their home and their hosts.

use std::hint::black_box;
use std::time::{Duration, Instant};

/// Each step needs the last, so that a busy sibling thread hardly matters. These take some 50 µs.
const STEPS: u32 = 30_000;
const TRIES: usize = 8;
/// A core that was saving power at first shows its speed later.
const PERIOD: Duration = Duration::from_secs(60);

pub struct Speed {
    /// The best so far.
    pub steps_per_second: f32,
    measured: Instant,
}

impl Speed {
    pub fn measure() -> Speed {
        Speed { steps_per_second: (0..TRIES).map(|_| try_once()).fold(0.0, f32::max), measured: Instant::now() }
    }

    pub fn refresh(&mut self) {
        if self.measured.elapsed() >= PERIOD {
            let new = Speed::measure();
            *self = Speed { steps_per_second: new.steps_per_second.max(self.steps_per_second), ..new };
        }
    }
}

fn try_once() -> f32 {
    let began = Instant::now();
    black_box((0..STEPS).fold(black_box(1_u64), |state, _| (state ^ state >> 29).wrapping_mul(0x2545_f491_4f6c_dd1d)));
    let seconds = began.elapsed().as_secs_f32();
    if seconds > 0.0 { STEPS as f32 / seconds } else { 0.0 }
}
