//! For how long guests may have an ordinary share of the CPU, at the cost of the desktop's owner.
//!
//! A runner *lifts* their idle priority while it waits for one of them. A hostile guest can keep it waiting, so lifts are rationed.

use std::time::Duration;

/// Some hundreds of starved guests are frozen within this.
const BURST: Duration = Duration::from_secs(8);
/// After that, guests are lifted for this part of the time.
const DIVISOR: u32 = 20;

#[derive(Default)]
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

    pub fn is_spent(&self, now: Duration) -> bool {
        self.repaid > now + BURST * DIVISOR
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
