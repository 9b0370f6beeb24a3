//! Reads home's clocks for the stamp that goes before every batch of messages.

use roam_faults::Bug;
use roam_os::clock::{self, now_ns};
use roam_protocol::clock::{CLOCKS, Stamp};

pub struct Stamper {
    tick_ns: u64,
    /// A reading of the raw clock, and of the cycle counter just after it.
    origin: (u64, u64),
    /// The wall clock is at least this far ahead of the monotonic one, until it is set back.
    wall_lead_ns: i64,
    wall_steps: u64,
}

impl Stamper {
    pub fn new() -> Self {
        Self {
            tick_ns: clock::resolution_ns(libc::CLOCK_MONOTONIC_COARSE),
            origin: (now_ns(libc::CLOCK_MONOTONIC_RAW), clock::cycles()),
            wall_lead_ns: i64::MIN,
            wall_steps: 0,
        }
    }

    pub fn stamp(&mut self) -> Stamp {
        let (before_ns, cycles) = (clock::monotonic_ns(), clock::cycles());
        let mut stamp = Stamp { readings_ns: CLOCKS.map(now_ns), tick_ns: self.tick_ns, cycles, ..Stamp::default() };

        // Slewing changes both clocks alike, so only a step changes the lead. The two monotonic readings bracket it.
        let lead_ns = |monotonic_ns| stamp.reading_ns(libc::CLOCK_REALTIME).wrapping_sub(monotonic_ns) as i64;
        let (least_ns, most_ns) = (lead_ns(stamp.reading_ns(libc::CLOCK_MONOTONIC)), lead_ns(before_ns));
        if most_ns < self.wall_lead_ns {
            self.wall_steps += 1;
            self.wall_lead_ns = least_ns;
        }
        self.wall_lead_ns = self.wall_lead_ns.max(least_ns);
        stamp.wall_steps = self.wall_steps;

        // The cycles were counted inside the interval that they are divided by, so the rate errs low.
        let interval_ns = stamp.reading_ns(libc::CLOCK_MONOTONIC_RAW) - self.origin.0;
        let rate = u128::from(cycles.saturating_sub(self.origin.1)) * 1_000_000 / u128::from(interval_ns.max(1));
        stamp.cycles_per_ms = rate as u64;
        if Bug::StampsAhead.is_planted() {
            let at = CLOCKS.iter().position(|clock| *clock == libc::CLOCK_MONOTONIC).expect("it is listed");
            stamp.readings_ns[at] += 3_000_000_000u64.saturating_sub(interval_ns);
        }
        stamp
    }
}
