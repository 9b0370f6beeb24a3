//! Keeping held processes from deadlocking the job.
//!
//! A process that sleeps at a barrier frees its core, so those cause no trouble. One that spins there looks busy for
//! ever. So a job that has started no held process for a while earns credit, with which it starts more beside the
//! ones that it has. What that costs is memory, so credit is counted in bytes.

use std::time::Duration;

/// Bytes of credit a second for each of the job's cores, and how long a stall must last before it earns them: when
/// its processes look as if they are waiting, and when they seem to be computing.
const LIKELY: (f64, Duration) = (32e6, Duration::from_secs(1));
const UNLIKELY: (f64, Duration) = (0.5e6, Duration::from_secs(45));
/// After this long, even processes that seem to be computing may fill all the memory that there is.
const DESPAIR: Duration = Duration::from_secs(3600);
const LEAST_COST_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub(super) struct Stall {
    since: Duration,
    checked: Duration,
    credit_bytes: f64,
    likely: bool,
    /// Since when the credit has been enough, and unspent.
    affordable_since: Option<Duration>,
}

impl Stall {
    /// A held process has got a core, or none is waiting for one.
    pub fn end(&mut self, now: Duration) {
        (self.since, self.checked, self.credit_bytes, self.affordable_since) = (now, now, 0.0, None);
    }

    pub fn length(&self, now: Duration) -> Duration {
        now.saturating_sub(self.since)
    }

    /// Whether the job's processes are probably waiting for a held one.
    pub fn is_likely(&self) -> bool {
        self.likely
    }

    /// Earns credit towards a process of `cost_bytes`, and says for how long it has been able to afford that. No
    /// process of the job has yet lasted for more than `longest`.
    pub fn go_on(
        &mut self,
        now: Duration,
        cores: u32,
        longest: Duration,
        look_waiting: bool,
        cost_bytes: u64,
    ) -> Option<Duration> {
        let (rate, delay) = if look_waiting { LIKELY } else { (UNLIKELY.0, UNLIKELY.1.max(3 * longest)) };
        let interval = now.saturating_sub(std::mem::replace(&mut self.checked, now));
        self.likely = look_waiting || self.length(now) > DESPAIR;
        if self.credit_bytes < cost_bytes.max(LEAST_COST_BYTES) as f64 {
            self.affordable_since = None;
            if self.length(now) >= delay {
                self.credit_bytes += rate * f64::from(cores.max(1)) * interval.as_secs_f64();
            }
            return None;
        }
        Some(now.saturating_sub(*self.affordable_since.get_or_insert(now)))
    }

    pub fn spend(&mut self, cost_bytes: u64) {
        self.credit_bytes = (self.credit_bytes - cost_bytes.max(LEAST_COST_BYTES) as f64).max(0.0);
        self.affordable_since = None;
    }
}
