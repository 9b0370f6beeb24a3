//! Waiting for conditions, which is the only way in which tests wait.

use std::thread::sleep;
use std::time::{Duration, Instant};

/// The limit for whatever has no promised deadline. It is there to end a hang, even on a small, busy machine.
pub const PATIENCE: Duration = seconds(120);

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Asks `probe` until it has an answer. `what` completes "waited for ...".
#[track_caller]
pub fn wait_for<T>(what: &str, limit: Duration, mut probe: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(answer) = probe() {
            return answer;
        }
        assert!(start.elapsed() < limit, "waited {limit:?} for {what}");
        sleep((start.elapsed() / 8).clamp(millis(1), millis(50)));
    }
}

#[track_caller]
pub fn wait_until(what: &str, limit: Duration, mut condition: impl FnMut() -> bool) {
    wait_for(what, limit, || condition().then_some(()));
}
