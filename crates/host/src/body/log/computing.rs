//! How much a body computes between the entries of its log, and having a replay compute as much.
//!
//! A thread may work until a signal or another thread tells it to stop, and no request need show how far it got. If a replay
//! gave that signal, or the other thread's reply, as fast as the log can be read, the work would be left out.

use roam_os::clock::{Cpu, monotonic_ns, process_cpu_ns, resolution_ns};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::replay::{Entries, Entry, Manner, Value};

use super::rest::are_at_rest;
use super::tape::Tape;

const MS: u64 = 1_000_000;
/// Less computing than this is left for a later entry, and the CPU clock is read no more often.
const GRAIN_NS: u64 = MS;
/// A body that makes no call sends its log home when it has this much, or after so long. A signal that is sent after the
/// loss of its host then still comes after the work that it had done.
const SENT_FROM_BYTES: usize = 32 << 10;
const SENT_AFTER_NS: u64 = 200 * MS;
/// The CPU clock lags by up to a tick for each thread that is running. No more than so many are allowed for.
const MOST_LAGGING_THREADS: u64 = 16;
/// Looking whether a body is at rest takes no more than one part in so many of the runner's time.
const REST_LOOK_PARTS: u64 = 20;
/// A smaller lead may be no more than the lag of the CPU clock.
const LEAST_LEAD_NS: u64 = 5 * MS;

/// The log of a first run.
pub struct Kept {
    leader: Tracee,
    unsent: Entries,
    pub(super) tape: Option<Tape>,
    /// How often it has asked the runner for the time when it could have had a tape.
    pub(super) readings: u64,
    /// The thread that had the latest input.
    latest_asker: Option<Pid>,
    /// The reading of the body's CPU clock up to which the log accounts for it.
    logged_ns: u64,
    /// When that clock was last read, and when the log was last sent.
    looked_ns: u64,
    sent_ns: u64,
    /// When it may next be looked at for being at rest.
    rest_look_ns: u64,
}

/// Holds a replay to the computing in its log.
pub struct Pacer {
    leader: Tracee,
    pub manner: Manner,
    /// The reading of the body's CPU clock up to which entries have been paid for.
    counted_ns: u64,
    /// While an entry waits: when to look next, and the CPU clock at the last look.
    look: Option<(u64, u64)>,
    /// How much of that entry was left when a thread ran out of work.
    spare_ns: u64,
    /// The sum of those, less the computing that has been needed since.
    lead_ns: u64,
}

impl Kept {
    pub fn new(leader: Tracee) -> Self {
        let (unsent, latest_asker, looked_ns, sent_ns, rest_look_ns) = Default::default();
        Self {
            logged_ns: cpu_ns(&leader),
            leader,
            unsent,
            tape: None,
            readings: 0,
            latest_asker,
            looked_ns,
            sent_ns,
            rest_look_ns,
        }
    }

    pub fn add(&mut self, entry: &Entry) {
        self.add_computing();
        self.unsent.add(entry);
        // The cycle counter times a thread's own work, and says nothing of waiting for others.
        if let Entry::Input { tid, value, .. } = entry
            && !matches!(value, Value::Cycles(_))
        {
            self.unsent.turns += u32::from(self.latest_asker.replace(*tid).is_some_and(|before| before != *tid));
        }
    }

    pub fn add_rest(&mut self, is_at_rest: impl FnOnce(&Tracee) -> bool) {
        let now_ns = monotonic_ns();
        if now_ns < self.rest_look_ns {
            return;
        } else if is_at_rest(&self.leader) {
            self.add(&Entry::Rested);
        }
        self.rest_look_ns = now_ns + ((monotonic_ns() - now_ns) * REST_LOOK_PARTS).clamp(GRAIN_NS, SENT_AFTER_NS / 4);
    }

    pub fn is_due_home(&mut self) -> bool {
        let is_old = monotonic_ns() >= self.sent_ns + SENT_AFTER_NS;
        if is_old {
            self.add_computing();
        }
        self.unsent.bytes.len() >= if is_old { 1 } else { SENT_FROM_BYTES }
    }

    pub fn note_jump(&mut self, descriptor: i32) {
        if !self.unsent.jumped.contains(&descriptor) {
            self.unsent.jumped.push(descriptor);
        }
    }

    pub fn take_unsent(&mut self) -> Entries {
        self.sent_ns = monotonic_ns();
        std::mem::take(&mut self.unsent)
    }

    /// And the tape's readings. They prove the computing before them, so only that after the last is logged.
    fn add_computing(&mut self) {
        let since_reading_ns = self.tape.as_mut().and_then(|tape| tape.take(|entry| self.unsent.add(&entry)));
        let now_ns = monotonic_ns();
        if now_ns < self.looked_ns + GRAIN_NS {
            return;
        }
        self.looked_ns = now_ns;
        let computed_ns = cpu_ns(&self.leader).saturating_sub(self.logged_ns);
        if computed_ns >= GRAIN_NS {
            self.logged_ns += computed_ns;
            self.unsent.add(&Entry::Computed(computed_ns.min(since_reading_ns.unwrap_or(u64::MAX))));
        }
    }
}

impl Pacer {
    pub fn new(leader: Tracee, manner: Manner) -> Self {
        Self { counted_ns: cpu_ns(&leader), leader, manner, look: None, spare_ns: 0, lead_ns: 0 }
    }

    /// Whether the body has lately needed less CPU time than it is given.
    pub fn is_ahead(&self) -> bool {
        self.lead_ns >= LEAST_LEAD_NS
    }

    pub fn next_look_ns(&self) -> Option<u64> {
        self.look.map(|(at_ns, _)| at_ns)
    }

    /// Whether the body has computed as much as an entry asks at its pace, or can do no more before it has the next.
    /// `free_threads` are those that do not wait for the log. They may all be waiting for each other.
    pub fn has_computed(
        &mut self,
        paced_ns: u64,
        free_threads: u64,
        is_any_asking: bool,
        is_runnable: impl FnOnce() -> bool,
    ) -> bool {
        let (used_ns, now_ns) = (cpu_ns(&self.leader), monotonic_ns());
        let wanted_ns = self.counted_ns.saturating_add(paced_ns);
        let left_ns = wanted_ns.saturating_sub(used_ns);
        if is_any_asking {
            self.spare_ns = self.spare_ns.max(left_ns);
        }
        if used_ns < wanted_ns && free_threads > 0 {
            if self.look.is_some_and(|(at_ns, _)| now_ns < at_ns) {
                return false;
            }
            // One look is not enough: a thread may only be in a short call to the runner, or about to wake another.
            let is_runnable = is_runnable();
            if is_runnable || self.look.is_none_or(|(_, before_ns)| before_ns != used_ns) {
                let soonest_ns = if is_runnable { left_ns / free_threads } else { 0 };
                self.look = Some((now_ns.saturating_add(soonest_ns.max(GRAIN_NS)), used_ns));
                return false;
            }
        }
        let spare_ns = std::mem::take(&mut self.spare_ns).max(left_ns);
        self.lead_ns = self.lead_ns.saturating_add(spare_ns).saturating_sub(paced_ns.saturating_sub(spare_ns));
        // However little of the entry was left, the next request is the one that may differ.
        (self.lead_ns, self.counted_ns, self.look) = (self.lead_ns.max(spare_ns), wanted_ns.min(used_ns), None);
        true
    }

    /// Whether the threads that do not wait for the log all wait for each other.
    pub fn has_rested(&mut self, free: &[Tracee]) -> bool {
        let has_rested = free.is_empty() || are_at_rest(&self.leader, free);
        let (now_ns, look) = (monotonic_ns(), self.look.take());
        if !has_rested {
            self.look = look.filter(|(at_ns, _)| now_ns < *at_ns).or(Some((now_ns + GRAIN_NS, 0)));
        }
        has_rested
    }

    /// An entry has been taken. If this host needed longer to get there, that must not pay for the computing that follows.
    pub fn drop_surplus(&mut self, threads: u64) {
        let lag_ns = resolution_ns(libc::CLOCK_MONOTONIC_COARSE) * threads.min(MOST_LAGGING_THREADS);
        self.counted_ns = self.counted_ns.max(cpu_ns(&self.leader).saturating_sub(GRAIN_NS + lag_ns));
    }
}

/// Zero for a body that has died, which its task is about to hear.
pub(super) fn cpu_ns(leader: &Tracee) -> u64 {
    leader.live_tid().and_then(|pid| process_cpu_ns(pid, Cpu::Total)).unwrap_or(0)
}
