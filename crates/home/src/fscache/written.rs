//! The files that have been seen to have a writer, and are left alone for a while.
//!
//! A look for writers can fail a writer's non-blocking `open`, so a file that is being written must not be looked at often.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::files::Status;

/// It doubles each time: a file that was written once is soon lent, and a log is all but never looked at.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const MOST_FILES: usize = 1 << 14;

#[derive(Default)]
pub struct Written {
    /// By device and inode: when the last pause began, and its length.
    pauses: HashMap<[u64; 2], (Instant, Duration)>,
}

impl Written {
    pub fn note(&mut self, file: &Status, now: Instant) {
        if self.pauses.len() >= MOST_FILES {
            self.pauses.clear();
        }
        let pause = self.pauses.get(&key(file)).map_or(FIRST_PAUSE, |(_, last)| last.saturating_mul(2));
        self.pauses.insert(key(file), (now, pause));
    }

    pub fn is_left_alone(&self, file: &Status, now: Instant) -> bool {
        self.pauses.get(&key(file)).is_some_and(|(began, pause)| now - *began < *pause)
    }
}

fn key(status: &Status) -> [u64; 2] {
    [status[0], status[1]]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_written_all_day_is_looked_at_ever_more_rarely() {
        let (mut written, log, input, dawn) = (Written::default(), [1; 18], [2; 18], Instant::now());
        let mut looks = 0;
        for now in (0..24 * 3600).map(|second| dawn + Duration::from_secs(second)) {
            if !written.is_left_alone(&log, now) {
                looks += 1;
                written.note(&log, now);
            }
            assert!(!written.is_left_alone(&input, now));
        }
        assert_eq!(looks, 17);
    }
}
