//! For how long guests may have an ordinary share of the CPU, at the cost of the desktop's owner.
//!
//! A runner *lifts* their idle priority while it waits for one of them. A hostile guest can keep it waiting, so lifts are rationed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// All lifts of a user's guests together last for this long at most, before they are rationed.
const BURST: Duration = Duration::from_secs(8);
/// After that, guests are lifted for this part of the time.
const DIVISOR: u32 = 20;
/// A blocked runner gets a lift at once until it has used this much of its burst. The rest is kept for saving its lease.
const AMPLE: Duration = Duration::from_secs(3);
/// Once it has used this much, its guests rest. They cannot block it then, so honest ones do not get to the end of the burst.
const LOW: Duration = Duration::from_secs(4);
/// Slow steps get lifts until this much is used, for whatever cause. It is above `LOW`, since making guests rest is such a step.
const FOR_STEPS: Duration = Duration::from_secs(5);
/// Beyond this, whatever it was used for, the guests rest and only a lease that is at stake gets a lift.
const RESERVE_FROM: Duration = Duration::from_millis(5500);

/// A user's ration on one host, on `CLOCK_MONOTONIC`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lifts {
    all: LiftBudget,
    /// The part of that which blocked runners have had.
    for_blocked: LiftBudget,
}

impl Lifts {
    /// A lift of this length has just ended.
    pub fn spend(&mut self, now: Duration, length: Duration, was_blocked: bool) {
        self.all.spend(now, length);
        if was_blocked {
            self.for_blocked.spend(now, length);
        }
    }

    /// Takes on what another copy has spent.
    pub fn merge(&mut self, other: Self) {
        self.all.merge(other.all);
        self.for_blocked.merge(other.for_blocked);
    }

    pub fn may_hurry(&self, now: Duration) -> bool {
        !self.all.has_used(now, FOR_STEPS)
    }

    pub fn may_free(&self, now: Duration, is_lease_at_stake: bool) -> bool {
        let is_ample = !self.for_blocked.has_used(now, AMPLE) && !self.all.has_used(now, RESERVE_FROM);
        is_ample || is_lease_at_stake && !self.all.is_spent(now)
    }

    pub fn must_guests_rest(&self, now: Duration) -> bool {
        self.for_blocked.has_used(now, LOW) || self.all.has_used(now, RESERVE_FROM)
    }

    pub fn is_whole(&self, now: Duration) -> bool {
        self.all.repaid <= now
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct LiftBudget {
    /// When the whole burst will be available again.
    repaid: Duration,
    /// The end of the latest lift. Lifts that overlap cost the owner no more than one.
    counted: Duration,
}

impl LiftBudget {
    fn spend(&mut self, now: Duration, length: Duration) {
        let length = length.min(BURST).min(now.saturating_sub(self.counted));
        (self.repaid, self.counted) = (self.repaid.max(now) + length * DIVISOR, now);
    }

    fn merge(&mut self, other: Self) {
        self.repaid = self.repaid.max(other.repaid);
    }

    fn is_spent(&self, now: Duration) -> bool {
        self.has_used(now, BURST)
    }

    fn has_used(&self, now: Duration, length: Duration) -> bool {
        self.repaid > now + length * DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_steps_and_a_blocked_runner_share_one_burst_of_which_some_is_kept_for_the_lease() {
        let (mut lifts, step, mut now) = (Lifts::default(), Duration::from_millis(10), Duration::ZERO);
        while lifts.may_hurry(now) {
            now += step;
            lifts.spend(now, step, false);
        }
        assert!(!lifts.must_guests_rest(now) && lifts.may_free(now, false));
        let hurried = now;
        while lifts.may_free(now, true) {
            now += step;
            lifts.spend(now, step, true);
        }
        assert!(lifts.must_guests_rest(now) && !lifts.may_hurry(now));
        assert!(now - hurried >= Duration::from_secs(3), "{now:?} after {hurried:?}");
        assert!(now <= Duration::from_secs(8) + now / 20 + step, "{now:?}");
    }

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
