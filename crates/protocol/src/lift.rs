//! For how long guests may have an ordinary share of the CPU, at the cost of the desktop's owner.
//!
//! A runner *lifts* their idle priority while it waits for one of them. A hostile guest can keep it waiting, so lifts are rationed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Some hundreds of starved guests are frozen within this.
const BURST: Duration = Duration::from_secs(8);
/// After that, guests are lifted for this part of the time.
const DIVISOR: u32 = 20;
/// A blocked runner gets a lift at once until it has used this much of its burst. The rest is kept for saving its lease.
const AMPLE: Duration = Duration::from_secs(3);
/// Once it has used this much, its guests rest. They cannot block it then, so honest ones do not get to the end of the burst.
const LOW: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LiftBudget {
    /// When the whole burst will be available again.
    repaid: Duration,
    /// The end of the latest lift. Lifts that overlap cost the owner no more than one.
    counted: Duration,
}

impl LiftBudget {
    /// A lift of this length has just ended.
    pub fn spend(&mut self, now: Duration, length: Duration) {
        let length = length.min(BURST).min(now.saturating_sub(self.counted));
        (self.repaid, self.counted) = (self.repaid.max(now) + length * DIVISOR, now);
    }

    /// Takes on what another copy of this budget has spent.
    pub fn merge(&mut self, other: Self) {
        self.repaid = self.repaid.max(other.repaid);
    }

    pub fn is_ample(&self, now: Duration) -> bool {
        !self.has_used(now, AMPLE)
    }

    pub fn is_low(&self, now: Duration) -> bool {
        self.has_used(now, LOW)
    }

    pub fn is_spent(&self, now: Duration) -> bool {
        self.has_used(now, BURST)
    }

    fn has_used(&self, now: Duration, length: Duration) -> bool {
        self.repaid > now + length * DIVISOR
    }

    pub fn is_whole(&self, now: Duration) -> bool {
        self.repaid <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runners_that_always_want_a_lift_get_a_burst_and_then_a_twentieth_of_the_time() {
        let (mut budget, step, mut lifted) = (LiftBudget::default(), Duration::from_millis(100), Duration::ZERO);
        for now in (1..=10_000).map(|count| step * count) {
            if !budget.is_spent(now) {
                (0..3).for_each(|_| budget.spend(now, step));
                lifted += step;
            }
        }
        assert_eq!(lifted.as_secs(), 8 + 1000 / 20);
    }
}
