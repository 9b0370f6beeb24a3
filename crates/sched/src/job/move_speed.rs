//! How fast a job's large moves have been, from the order to the arrival.

use std::time::Duration;

use super::process::Process;
use crate::LINK_BYTES_PER_SECOND;

/// The bytes and the seconds of past moves, each of which counts half as much as the next.
#[derive(Clone, Copy)]
pub(super) struct MoveSpeed {
    bytes: f32,
    seconds: f32,
}

impl MoveSpeed {
    /// The first guess weighs as much as a move of a tenth of a second.
    pub fn new() -> MoveSpeed {
        MoveSpeed { bytes: LINK_BYTES_PER_SECOND / 10.0, seconds: 0.1 }
    }

    pub fn record(&mut self, bytes: u64, took: Duration) {
        *self = MoveSpeed { bytes: self.bytes / 2.0 + bytes as f32, seconds: self.seconds / 2.0 + took.as_secs_f32() };
    }

    pub fn time_for(self, process: &Process) -> Duration {
        Duration::try_from_secs_f32(process.image_bytes() as f32 * self.seconds / self.bytes).unwrap_or_default()
    }
}
