//! Keeping held processes from deadlocking the job.
//!
//! A process that sleeps at a barrier frees its core, so those cause no trouble until memory runs out. One that spins there
//! looks busy for ever. So a job in which nothing has started or ended for a while earns credit, with which it starts held
//! processes beside the ones that it has. What that costs is memory and later moves, so credit is counted in bytes.

use std::time::Duration;

use super::process::{Process, Role, State};
use super::table::Table;

/// Bytes of credit a second for each of the job's cores, and how long a stall must last before it earns them: when
/// its processes look as if they are polling, and when they seem to be computing.
const POLLING: (f64, Duration) = (32e6, Duration::from_secs(1));
const COMPUTING: (f64, Duration) = (0.5e6, Duration::from_secs(45));
/// A job whose workers have all slept for the first of these may use a node's last memory. After the second it stops
/// believing that its next process will grow as large as the others did.
const ASLEEP: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
const LEAST_COST_BYTES: u64 = 2 << 20;

/// On what terms the next held process may start without a core.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum Urgency {
    /// In memory that nobody else is short of.
    Doubtful,
    /// In a node's last memory.
    Essential,
    /// Also at home if there is any memory at all, since the job has no other worker that is not held.
    Alone,
    /// Wherever there is any memory at all.
    Desperate,
    /// At home even if that is full, and the kernel may kill it there. Without roam the job would be no better off.
    LastResort,
}

#[derive(Default)]
pub(super) struct Stall {
    since: Duration,
    last_busy: Duration,
    checked: Duration,
    /// When processes began to be held, and when one last was.
    queue: Option<(Duration, Duration)>,
    credit_bytes: f64,
    /// As of the last check.
    urgency: Option<Urgency>,
}

impl Stall {
    /// A process has ended or got a core, or none is waiting for one.
    pub fn end(&mut self, now: Duration) {
        (self.since, self.credit_bytes) = (now, 0.0);
    }

    /// Some process is held. A queue that is empty for a moment now and then is still the same queue.
    pub fn note_queue(&mut self, now: Duration) {
        let since = self.queue.filter(|(_, last)| now < *last + ASLEEP.0).map_or(now, |(since, _)| since);
        self.queue = Some((since, now));
    }

    pub fn queue_since(&self) -> Duration {
        self.queue.unwrap_or_default().0
    }

    /// `may_find_room`: see `room::may_yet_be_found`.
    pub fn check(&mut self, now: Duration, table: &Table, cores: u32, may_find_room: bool) {
        let is_active = |process: &&Process| match process.state {
            State::Running if process.is_stopped => false,
            State::Running => process.role == Role::OnProbation || process.has_begun(),
            State::Moving { .. } => true,
            State::Held { .. } => process.uses_core(),
        };
        let active = || table.processes.values().filter(is_active);
        let is_busy = |process: &&Process| {
            !process.is_running() || (!process.lacks_room() && (process.is_busy() || process.role == Role::OnProbation))
        };
        let busy = || active().filter(is_busy);
        let (busy, polling) = (busy().count(), busy().filter(|process| process.meter.is_polling).count());
        if busy > 0 {
            self.last_busy = now;
        }
        let (interval, asleep_for) =
            (now.saturating_sub(std::mem::replace(&mut self.checked, now)), now - self.last_busy);
        let (urgency, (rate, delay)) = match 2 * polling > busy {
            true => (Urgency::Essential, POLLING),
            false => (Urgency::Doubtful, (COMPUTING.0, COMPUTING.1.max(3 * table.lengths().longest))),
        };
        if now >= self.since + delay {
            self.credit_bytes += rate * f64::from(cores.max(1)) * interval.as_secs_f64();
        }
        let is_alone = active().next().is_none();
        // While several have begun, a host may yet take some of them. Those that are away would have filled home long ago.
        let is_hopeless = || {
            let workers = || table.processes.values().filter(|process| process.has_begun());
            workers().nth(1).is_none() || (self.is_stuck() && workers().all(Process::is_home))
        };
        self.urgency = match () {
            () if is_alone && !may_find_room && is_hopeless() => Some(Urgency::LastResort),
            () if asleep_for >= ASLEEP.1 => Some(Urgency::Desperate),
            () if is_alone => Some(Urgency::Alone),
            () if asleep_for >= ASLEEP.0 => Some(Urgency::Essential),
            () => (busy > 0).then_some(urgency),
        };
    }

    /// Whether a process that needs this much memory may start now, and on what terms.
    pub fn allows(&self, bytes: u64) -> Option<Urgency> {
        self.urgency.filter(|_| self.is_asleep() || self.credit_bytes >= bytes.max(LEAST_COST_BYTES) as f64)
    }

    /// Whether none of the job's processes computed at the last check.
    pub fn is_asleep(&self) -> bool {
        self.last_busy < self.checked
    }

    pub fn spend(&mut self, bytes: u64) {
        self.credit_bytes = (self.credit_bytes - bytes.max(LEAST_COST_BYTES) as f64).max(0.0);
        self.last_busy = self.checked;
        self.urgency.take_if(|urgency| *urgency > Urgency::Essential);
    }

    /// Whether nothing has run for so long that the job's user should hear of it.
    pub fn is_stuck(&self) -> bool {
        self.asleep_for() >= 2 * ASLEEP.1
    }

    pub fn asleep_for(&self) -> Duration {
        self.checked.saturating_sub(self.last_busy)
    }
}
