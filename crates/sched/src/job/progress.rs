//! Whether a job is coming to its end, for which other jobs lend it cores.
//!
//! Neither the lengths of processes nor their ends need be known for this, which matters for pools. It is enough that the
//! job has ever fewer processes with work to do. One that stops shrinking stops borrowing.

use std::time::Duration;

#[derive(Default)]
pub(super) struct Progress {
    /// The most processes that had work to do, the fewest since then, and when it came down to those.
    most: u32,
    fewest: u32,
    shrank: Duration,
}

impl Progress {
    pub fn observe(&mut self, now: Duration, unfinished: u32) {
        if unfinished > self.most {
            (self.most, self.fewest) = (unfinished, unfinished);
        } else if unfinished < self.fewest {
            (self.fewest, self.shrank) = (unfinished, now);
        }
    }

    /// How many processes it has left, if it is ending. `now` is the job's age.
    pub fn left(&self, now: Duration) -> Option<u32> {
        let is_ending = (self.fewest as f32) < 0.95 * self.most as f32 && now < self.shrank.mul_f32(1.5);
        is_ending.then_some(self.fewest)
    }
}
