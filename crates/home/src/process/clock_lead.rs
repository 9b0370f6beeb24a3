//! A host's monotonic clock passes home's only if it is broken, or home was suspended. What has read it must then wait
//! before it runs at home.

use std::time::Duration;

/// More than a suspension can cause, since bodies are frozen when their lease runs out.
pub const CLOCK_PATIENCE: Duration = Duration::from_secs(10);

/// How far this reading of the monotonic clock is ahead of home's.
pub fn lead_over_home(reading_ns: u64) -> Duration {
    Duration::from_nanos(reading_ns.saturating_sub(roam_os::clock::monotonic_ns()))
}
