//! How fast this machine's cores are while they are in use. Jobs compare that between their places.

use std::hint::black_box;
use std::time::{Duration, Instant};

/// These take some 40 µs. Each needs the last, since steps that overlap vary by a fifth on equal cores.
const STEPS: u32 = 5000;
/// The best of so many counts, which leaves out an interruption and a cold cache.
const TRIES: usize = 3;
const PERIOD: Duration = Duration::from_secs(1);
/// The speed is the mean of about this many measurements.
const MEMORY: u32 = 16;

pub struct Speed {
    pub steps_per_second: f32,
    measured: Instant,
    count: u32,
}

impl Speed {
    pub fn measure() -> Speed {
        let steps_per_second = (0..TRIES).map(|_| try_once()).fold(0.0, f32::max);
        Speed { steps_per_second, measured: Instant::now(), count: 1 }
    }

    /// For while the machine is busy. An idle core may be saving power, or run faster than all could together.
    pub fn refresh(&mut self) {
        if self.measured.elapsed() >= PERIOD {
            let (new, count) = (Speed::measure(), MEMORY.min(self.count + 1));
            self.steps_per_second += (new.steps_per_second - self.steps_per_second) / count as f32;
            (self.measured, self.count) = (new.measured, count);
        }
    }
}

fn try_once() -> f32 {
    let began = Instant::now();
    black_box((1..=black_box(STEPS)).fold(1.0, |sum: f64, step| (sum + f64::from(step).ln()).sqrt()));
    let seconds = began.elapsed().as_secs_f32();
    if seconds > 0.0 { STEPS as f32 / seconds } else { 0.0 }
}
