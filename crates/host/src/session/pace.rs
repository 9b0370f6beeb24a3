//! Holds the runner to its job's part of the CPU, on a host where other users' guests want to run.
//!
//! A runner comes before all guests, since it must renew its lease however busy the host is. So the kernel is not asked to
//! limit it. Instead it takes up no new calls for a while, and meanwhile goes on with leases, replies, signals and moves.

use std::time::Duration;

use roam_os::clock::now_ns;
use roam_protocol::local::Terms;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

/// The CPU time that can be saved up, or owed. A short burst of calls never waits.
const BURST_SECONDS: f32 = 0.05;
/// A runner that still owes when it has earned this much spends its whole part on chores, such as watching memory.
/// Its calls would wait for ever, so it is let off, and given half a burst for them.
const HOPELESS_SECONDS: f32 = 2.0 * BURST_SECONDS;
/// Calls are taken up for this long between two looks at the clock.
const SLICE: Duration = Duration::from_millis(2);
/// A body whose trap has been served attends to nothing else for this long at most.
const LONGEST_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace {
    is_throttled: watch::Sender<bool>,
    worked: Notify,
}

impl Pace {
    pub fn is_throttled(&self) -> bool {
        *self.is_throttled.borrow()
    }

    pub fn note_call(&self) {
        self.worked.notify_one();
    }

    /// A stop cannot be left waiting as a call can, so the body pays for it afterwards.
    pub async fn pay_for_stop(&self) {
        self.worked.notify_one();
        if self.is_throttled() {
            let _ = timeout(LONGEST_DELAY, self.is_throttled.subscribe().wait_for(|is_throttled| !is_throttled)).await;
        }
    }

    /// Never returns. `resume` is called at the end of each pause.
    pub async fn keep(&self, mut terms: watch::Receiver<Terms>, resume: impl Fn()) -> anyhow::Result<()> {
        loop {
            terms.wait_for(|terms| terms.runner_cores.is_some()).await?;
            let mut account = Account::new();
            loop {
                let Some(cores) = terms.borrow_and_update().runner_cores else { break };
                if let Some(pause) = account.settle(cores) {
                    self.is_throttled.send_replace(true);
                    let _ = timeout(pause, terms.changed()).await;
                } else {
                    self.is_throttled.send_replace(false).then(&resume);
                    self.worked.notified().await;
                    sleep(SLICE).await;
                }
            }
            self.is_throttled.send_replace(false).then(&resume);
        }
    }
}

/// A token bucket of this thread's CPU time.
struct Account {
    credit_seconds: f32,
    earned_while_owing: f32,
    settled: Instant,
    used_ns: u64,
}

impl Account {
    fn new() -> Self {
        let used_ns = now_ns(libc::CLOCK_THREAD_CPUTIME_ID);
        Self { credit_seconds: BURST_SECONDS, earned_while_owing: 0.0, settled: Instant::now(), used_ns }
    }

    /// How long it takes to earn what is owed, if anything is.
    fn settle(&mut self, cores: f32) -> Option<Duration> {
        self.settle_as_of(Self::new(), cores)
    }

    fn settle_as_of(&mut self, now: Self, cores: f32) -> Option<Duration> {
        let before = std::mem::replace(self, now);
        let earned = cores * (self.settled - before.settled).as_secs_f32();
        let spent = (self.used_ns - before.used_ns) as f32 / 1e9;
        self.credit_seconds = (before.credit_seconds + earned - spent).clamp(-BURST_SECONDS, BURST_SECONDS);
        if before.credit_seconds < 0.0 && self.credit_seconds < 0.0 {
            self.earned_while_owing = before.earned_while_owing + earned;
        }
        if self.earned_while_owing >= HOPELESS_SECONDS {
            self.credit_seconds = BURST_SECONDS / 2.0;
        }
        // With a slice in hand, or the cost of waking alone would make it owe again.
        let wanted_seconds = SLICE.as_secs_f32() - self.credit_seconds;
        (self.credit_seconds < 0.0).then(|| Duration::from_secs_f32(wanted_seconds / cores))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_are_taken_up_even_if_chores_cost_more_than_the_runners_part() {
        let (mut account, cores, mut slices) = (Account::new(), 0.01, 0);
        let (start, mut wait) = (account.settled, SLICE);
        while account.settled < start + Duration::from_secs(1000) {
            let for_calls = if wait == SLICE { SLICE } else { Duration::ZERO };
            let used_ns = account.used_ns + (wait.mul_f32(2.0 * cores) + for_calls).as_nanos() as u64;
            let pause =
                account.settle_as_of(Account { settled: account.settled + wait, used_ns, ..Account::new() }, cores);
            (wait, slices) = (pause.unwrap_or(SLICE), slices + u32::from(pause.is_none()));
        }
        // Its part of that time is 10 s.
        assert!((1..5).contains(&(SLICE * slices).as_secs()), "{slices} slices");
    }
}
