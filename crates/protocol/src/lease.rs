//! The lease between a keeper and a runner.
//!
//! The runner asks for renewal, and counts the term from when it *asked*. The keeper counts silence from when it
//! *heard*, which is later, and waits longer. So the bodies are frozen before home declares them lost.

const SECOND_NS: u64 = 1_000_000_000;

pub const RENEWAL_NS: u64 = SECOND_NS / 4;
pub const TERM_NS: u64 = 5 * SECOND_NS;
/// Leaves three of the ten promised seconds for a busy home to end the deputies.
pub const LOST_AFTER_NS: u64 = 7 * SECOND_NS;
/// No process is kept frozen for a move to a host that has been silent for this long. It may be a parent that has a
/// loss to see, within the same ten seconds.
pub const DOUBTED_AFTER_NS: u64 = 2 * SECOND_NS;
/// How long frozen bodies keep their memory for a home that may only be paused.
pub const ABANDON_AFTER_NS: u64 = 600 * SECOND_NS;

/// The runner's side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    asked_ns: u64,
}

impl Lease {
    /// `asked_ns` must be from before the keeper could have heard of this runner.
    pub fn new(asked_ns: u64) -> Self {
        Self { asked_ns }
    }

    pub fn renewed(&mut self, asked_ns: u64) {
        self.asked_ns = self.asked_ns.max(asked_ns);
    }

    pub fn holds(&self, now_ns: u64) -> bool {
        now_ns.saturating_sub(self.asked_ns) < TERM_NS
    }

    pub fn is_abandoned(&self, now_ns: u64) -> bool {
        now_ns.saturating_sub(self.asked_ns) > ABANDON_AFTER_NS
    }
}

/// The keeper's side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Vigil {
    silence_ns: u64,
    looked_ns: u64,
}

impl Vigil {
    pub fn new(now_ns: u64) -> Self {
        Self { silence_ns: 0, looked_ns: now_ns }
    }

    pub fn heard(&mut self) {
        self.silence_ns = 0;
    }

    /// To be asked every `RENEWAL_NS`. A much longer gap means that home itself was paused, which is not the host's fault.
    pub fn is_lost(&mut self, now_ns: u64) -> bool {
        self.silence_ns += now_ns.saturating_sub(self.looked_ns).min(SECOND_NS);
        self.looked_ns = now_ns;
        self.silence_ns >= LOST_AFTER_NS
    }

    /// As of the last `is_lost`.
    pub fn is_doubted(&self) -> bool {
        self.silence_ns >= DOUBTED_AFTER_NS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lease_lapses_before_the_host_is_lost_even_just_after_a_pause_at_home() {
        let heard_ns = 60 * SECOND_NS;
        let (lease, mut vigil) = (Lease::new(heard_ns), Vigil::new(0));
        vigil.heard();
        let lost_ns = (heard_ns..).step_by(RENEWAL_NS as usize).find(|now_ns| vigil.is_lost(*now_ns)).unwrap();
        assert!(!lease.holds(lost_ns - 2 * RENEWAL_NS));
        assert!(lost_ns - heard_ns <= LOST_AFTER_NS);
    }
}
