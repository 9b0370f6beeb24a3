//! The lease between a keeper and a runner.
//!
//! The runner asks for renewal, and counts the term from when it *asked*. The keeper counts silence from when it
//! *heard*, which is later, and waits longer. So the bodies are frozen before home declares them lost.

const SECOND_NS: u64 = 1_000_000_000;

pub const RENEWAL_NS: u64 = SECOND_NS / 4;
pub const TERM_NS: u64 = 5 * SECOND_NS;
/// How long after a lease has ended its bodies are surely stopped. Home has not given them up by then.
pub const OVERDUE_NS: u64 = (LOST_AFTER_NS - TERM_NS) * 3 / 4;
/// How long after it has granted a lease home may take the bodies for stopped, however the link has ended.
pub const STOPPED_AFTER_NS: u64 = TERM_NS + OVERDUE_NS + RENEWAL_NS;
/// Leaves three of the ten promised seconds for a busy home to end the deputies.
pub const LOST_AFTER_NS: u64 = 7 * SECOND_NS;
/// No process is kept frozen for a move to a host that has been silent for this long. It may be a parent that has a
/// loss to see, within the same ten seconds.
pub const DOUBTED_AFTER_NS: u64 = 2 * SECOND_NS;
/// A host that has booted again says so only when something is sent to it on its old link.
const PROBED_AFTER_NS: u64 = SECOND_NS;
/// How long frozen bodies keep their memory for a home that may only be paused.
pub const ABANDON_AFTER_NS: u64 = 600 * SECOND_NS;
/// The same if the job is to be recovered, or home has said that it may be suspended, which can last a night.
pub const REJOINABLE_NS: u64 = 16 * 3600 * SECOND_NS;
/// How long after a link has ended in silence a host keeps the later images of that home. They take only its disk.
pub const IMAGES_KEPT_NS: u64 = 3600 * SECOND_NS;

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

    pub fn end_ns(&self) -> u64 {
        self.asked_ns.saturating_add(TERM_NS)
    }

    pub fn holds(&self, now_ns: u64) -> bool {
        now_ns.saturating_sub(self.asked_ns) < TERM_NS
    }

    pub fn is_abandoned(&self, now_ns: u64, may_rejoin: bool) -> bool {
        now_ns.saturating_sub(self.asked_ns) > if may_rejoin { REJOINABLE_NS } else { ABANDON_AFTER_NS }
    }
}

/// The keeper's side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SilenceTimer {
    silence_ns: u64,
    looked_ns: u64,
}

impl SilenceTimer {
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

    /// Likewise.
    pub fn is_probe_due(&self) -> bool {
        self.silence_ns >= PROBED_AFTER_NS
    }
}

/// The keeper's second test. Bytes that arrive prove nothing of *when* their runner was alive: a cut that heals lets out
/// what a host, paused since, had sent long before. So each renewal carries a token, which the next request echoes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RoundTripTimer {
    /// For how long home has been awake. This is the token.
    awake_ns: u64,
    looked_ns: u64,
    echoed_ns: u64,
}

impl RoundTripTimer {
    /// A little later than `LOST_AFTER_NS`, since a token is a round trip and a renewal old when it comes back.
    const LOST_AFTER_NS: u64 = 8 * SECOND_NS;
    /// A lease that is granted on an echo this old still lapses before the host is lost.
    const FRESH_NS: u64 = 3 * SECOND_NS / 2;

    pub fn new(now_ns: u64) -> Self {
        Self { awake_ns: 0, looked_ns: now_ns, echoed_ns: 0 }
    }

    pub fn token(&self) -> u64 {
        self.awake_ns
    }

    /// Says whether the request that echoed this token may be granted.
    pub fn hear(&mut self, token: u64) -> bool {
        self.echoed_ns = self.echoed_ns.max(token.min(self.awake_ns));
        self.awake_ns - self.echoed_ns <= Self::FRESH_NS
    }

    /// To be asked with `SilenceTimer::is_lost`.
    pub fn is_lost(&mut self, now_ns: u64) -> bool {
        self.awake_ns += now_ns.saturating_sub(self.looked_ns).min(SECOND_NS);
        self.looked_ns = now_ns;
        self.awake_ns - self.echoed_ns >= Self::LOST_AFTER_NS
    }

    /// Home has not listened until now. No request that was made meanwhile is granted.
    pub fn begin_anew(&mut self, now_ns: u64) {
        *self = Self { awake_ns: self.awake_ns + Self::FRESH_NS + 1, looked_ns: now_ns, echoed_ns: self.awake_ns };
    }

    /// A host that is back after a fault answers at once, but may be lost before it has echoed a new token.
    pub fn is_behind(&self) -> bool {
        self.awake_ns - self.echoed_ns >= Self::LOST_AFTER_NS / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_was_held_up_neither_delays_the_loss_nor_gets_a_lease_that_outlasts_it() {
        for arrives_ns in (0..7 * SECOND_NS).step_by(RENEWAL_NS as usize) {
            let (mut round_trips, mut lease) = (RoundTripTimer::new(0), Lease::new(0));
            let is_lost = |now_ns: &u64| {
                if *now_ns == arrives_ns && round_trips.hear(0) {
                    lease.renewed(arrives_ns);
                }
                round_trips.is_lost(*now_ns)
            };
            let lost_ns = (0..).step_by(RENEWAL_NS as usize).find(is_lost).unwrap();
            assert_eq!(lost_ns, RoundTripTimer::LOST_AFTER_NS);
            assert!(!lease.holds(lost_ns - SECOND_NS));
        }
    }

    #[test]
    fn a_host_that_is_back_just_before_its_loss_is_behind_until_it_echoes_a_new_token() {
        let mut round_trips = RoundTripTimer::new(0);
        for now_ns in (0..RoundTripTimer::LOST_AFTER_NS).step_by(RENEWAL_NS as usize) {
            assert!(!round_trips.is_lost(now_ns));
        }
        round_trips.hear(0);
        assert!(round_trips.is_behind());
        round_trips.hear(round_trips.token());
        assert!(!round_trips.is_behind());
    }

    #[test]
    fn the_lease_lapses_before_the_host_is_lost_even_just_after_a_pause_at_home() {
        let heard_ns = 60 * SECOND_NS;
        let (lease, mut silence) = (Lease::new(heard_ns), SilenceTimer::new(0));
        silence.heard();
        let lost_ns = (heard_ns..).step_by(RENEWAL_NS as usize).find(|now_ns| silence.is_lost(*now_ns)).unwrap();
        assert!(!lease.holds(lost_ns - 2 * RENEWAL_NS));
        assert!(lost_ns - heard_ns <= LOST_AFTER_NS);
    }
}
