//! Telling an owner at work from the odd flicker of a desktop.

use std::time::Duration;

/// The load, in cores, that counts as work.
const WORK_CORES: f32 = 0.4;
/// Guests yield the CPU at once in any case. This is only how long it takes before they are sent away.
const ARRIVAL: Duration = Duration::from_secs(2);
const LEAST_QUIET: Duration = Duration::from_secs(1);
/// Well below the 30 s within which an idle node must have work.
const MOST_QUIET: Duration = Duration::from_secs(16);
/// An owner who is back within this time had only paused, and the next pause is trusted less.
const PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Owner {
    pub claimed: bool,
    active: bool,
    working: bool,
    /// When `working` last changed.
    since: Duration,
    left: Option<Duration>,
    quiet_needed: Duration,
}

impl Owner {
    pub fn is_active(&self) -> bool {
        self.active || self.claimed
    }

    pub fn observe(&mut self, now: Duration, load: f32) {
        if self.working != (load > WORK_CORES) {
            (self.working, self.since) = (!self.working, now);
        }
        if self.working && !self.active && now >= self.since + ARRIVAL {
            let only_paused = self.left.is_some_and(|left| now < left + PAUSE);
            self.quiet_needed = if only_paused { (self.quiet_needed * 2).min(MOST_QUIET) } else { LEAST_QUIET };
            self.active = true;
        } else if !self.working && self.active && now >= self.since + self.quiet_needed {
            (self.active, self.left) = (false, Some(now));
        }
    }
}
