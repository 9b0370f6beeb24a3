//! How often a process's memory is copied while it runs, before it is frozen for the rest.

use std::time::Duration;

/// What is left to send should keep the process frozen for no longer than this.
pub const FREEZE: Duration = Duration::from_millis(25);
/// Until a pass has measured the link: that much at 1 Gbit/s.
const FIRST_SLACK_BYTES: u64 = 3 << 20;
/// A stack and the arguments are always left.
const LEAST_SLACK_BYTES: u64 = 128 << 10;
const MOST_ROUNDS: u32 = 12;
/// Passes end when this many have not left a quarter less than they found.
const MOST_IN_VAIN: u32 = 3;

#[derive(Default)]
pub struct Rounds {
    count: u32,
    in_vain: u32,
    last_bytes: u64,
    /// The best so far, since short passes and skipped pages make a link look slower than it is.
    bytes_per_s: Option<f64>,
}

impl Rounds {
    /// Whether an image with this much to send should be sent while the process runs.
    pub fn want_another(&mut self, bytes: u64) -> bool {
        let before = std::mem::replace(&mut self.last_bytes, bytes);
        self.in_vain += u32::from(self.have_begun() && bytes > before - before / 4);
        // While rounds still shrink fast, another costs little, and leaves time in the freeze for capturing the image.
        let is_worthwhile = self.have_begun() && bytes > self.slack_bytes() / 3 && bytes < before / 4;
        (bytes > self.slack_bytes() || is_worthwhile) && self.count < MOST_ROUNDS && self.in_vain < MOST_IN_VAIN
    }

    /// How much may be left for the last image.
    pub fn slack_bytes(&self) -> u64 {
        let carried = |rate: f64| LEAST_SLACK_BYTES.max((rate * FREEZE.as_secs_f64()) as u64);
        self.bytes_per_s.map_or(FIRST_SLACK_BYTES, carried)
    }

    pub fn have_begun(&self) -> bool {
        self.count > 0
    }

    pub fn carried(&mut self, bytes: u64, time: Duration) {
        self.count += 1;
        self.bytes_per_s = Some(self.bytes_per_s.unwrap_or(0.0).max(bytes as f64 / time.as_secs_f64()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes sent while running, and the seconds frozen.
    fn move_800_mb(link_per_s: f64, written_per_s: f64) -> (f64, f64) {
        let (mut rounds, mut left, mut sent) = (Rounds::default(), 800e6, 0.0);
        while rounds.want_another(left as u64) {
            let time = left / link_per_s;
            rounds.carried(left as u64, Duration::from_secs_f64(time));
            (sent, left) = (sent + left, (time * written_per_s).min(800e6));
        }
        (sent, left / link_per_s)
    }

    #[test]
    fn the_freeze_is_short_on_any_link_that_keeps_up_and_rounds_end_on_one_that_does_not() {
        for link_per_s in [12e6, 120e6, 1200e6] {
            let (sent, frozen) = move_800_mb(link_per_s, link_per_s / 10.0);
            assert!(sent < 900e6 && frozen <= FREEZE.as_secs_f64(), "{sent} {frozen}");
            assert!(move_800_mb(link_per_s, 2.0 * link_per_s).0 <= 3.0 * 800e6);
        }
    }
}
