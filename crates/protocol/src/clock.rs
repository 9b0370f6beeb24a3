//! Home's clocks as a host can know them: from below.
//!
//! Every message from home carries a stamp. The clocks were at least that far when it arrived, and have since run at
//! least as fast as the host's raw clock, less a margin for drift. Each stamp thus gives a line under the true clock,
//! and the highest line so far is what programs read. It is never ahead of home, never behind a message that the
//! program could have learnt from, and it only rises.
//!
//! The exception is a home that is suspended: its clocks stand still, and the line runs away from them. Once an answer
//! proves that, readings wait at the highest that a program can have seen, until home has caught up.

use libc::{
    CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME,
    CLOCK_REALTIME_COARSE, CLOCK_TAI,
};
use serde::{Deserialize, Serialize};

/// The margin is one part in 2^this: more than the 1,000 in a million by which two clocks differ if NTP has to correct
/// each by as much as it can.
pub const DRIFT_SHIFT: u32 = 9;

pub const CLOCKS: [i32; 7] = [
    CLOCK_REALTIME,
    CLOCK_MONOTONIC,
    CLOCK_MONOTONIC_RAW,
    CLOCK_BOOTTIME,
    CLOCK_TAI,
    CLOCK_REALTIME_COARSE,
    CLOCK_MONOTONIC_COARSE,
];

/// A coarse clock is usually within one tick of its fine one, but a stalled timekeeper is only replaced after five.
const COARSE_LAG_TICKS: u64 = 6;
/// A smaller lead is left to the margin for drift, which wears it away within seconds.
const RUNAWAY_NS: u64 = 5_000_000;
/// The time that a runner may take to publish a new line, or to park its bodies.
const GRACE_NS: u64 = 500_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stamp {
    /// In the order of `CLOCKS`.
    pub readings_ns: [u64; 7],
    pub tick_ns: u64,
    /// How often the wall clock has been set back.
    pub wall_steps: u64,
    /// The time-stamp counter, and a rate that it does not fall below.
    pub cycles: u64,
    pub cycles_per_ms: u64,
}

impl Stamp {
    pub fn reading_ns(&self, clock: i32) -> u64 {
        position(clock).map_or(0, |at| self.readings_ns[at])
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Line {
    /// Added to the host's slowed raw clock.
    pub offset_ns: i64,
    pub floor_ns: u64,
}

impl Line {
    fn rising_ns(self, host_ns: u64) -> u64 {
        slowed(host_ns).saturating_add_signed(self.offset_ns)
    }
}

#[derive(Default)]
pub struct HomeClock {
    lines: [Line; 7],
    latest: Option<Stamp>,
    last_cycles: u64,
    /// The lines that the last stamp gave by itself.
    fresh: [Line; 7],
    /// No body has run since this time on the host's clock.
    unread_since_ns: Option<u64>,
}

impl HomeClock {
    /// Takes in a stamp that was made no later than `host_ns` on the host's raw clock.
    pub fn observe(&mut self, stamp: &Stamp, host_ns: u64) {
        let steps = self.latest.as_ref().map(|latest| latest.wall_steps);
        for ((line, fresh), clock) in self.lines.iter_mut().zip(&mut self.fresh).zip(CLOCKS) {
            let lag_ns = stamp.tick_ns.saturating_mul(COARSE_LAG_TICKS);
            let start_ns = match clock {
                CLOCK_REALTIME_COARSE => stamp.reading_ns(CLOCK_REALTIME).wrapping_sub(lag_ns),
                CLOCK_MONOTONIC_COARSE => stamp.reading_ns(CLOCK_MONOTONIC).wrapping_sub(lag_ns),
                _ => stamp.reading_ns(clock),
            };
            let new =
                Line { offset_ns: start_ns.wrapping_sub(slowed(host_ns)) as i64, floor_ns: stamp.reading_ns(clock) };
            *fresh = new;
            let is_wall = is_wall(clock);
            match steps {
                Some(steps) if is_wall && stamp.wall_steps < steps => {}
                Some(steps) if !is_wall || stamp.wall_steps == steps => {
                    *line =
                        Line { offset_ns: line.offset_ns.max(new.offset_ns), floor_ns: line.floor_ns.max(new.floor_ns) }
                }
                _ => *line = new,
            }
        }
        if self
            .latest
            .as_ref()
            .is_none_or(|latest| stamp.cycles >= latest.cycles && stamp.wall_steps >= latest.wall_steps)
        {
            self.latest = Some(stamp.clone());
        } else if let Some(latest) = &mut self.latest {
            latest.wall_steps = latest.wall_steps.max(stamp.wall_steps);
        }
    }

    /// Takes in the last readings of a process that arrives. Its last host may have run away, so they start no line.
    pub fn not_before(&mut self, readings: &Stamp) {
        let is_same_wall = self.latest.as_ref().is_none_or(|latest| latest.wall_steps == readings.wall_steps);
        for (line, clock) in self.lines.iter_mut().zip(CLOCKS).filter(|(_, clock)| is_same_wall || !is_wall(*clock)) {
            line.floor_ns = line.floor_ns.max(readings.reading_ns(clock));
        }
        self.last_cycles = self.last_cycles.max(readings.cycles);
    }

    /// The last stamp was made after `asked_ns` on the host's clock. A line that was above it even then has run away.
    pub fn rein_in(&mut self, asked_ns: u64, host_ns: u64) {
        let read_until_ns = self.unread_since_ns.unwrap_or(u64::MAX).min(host_ns + GRACE_NS);
        for (line, fresh) in self.lines.iter_mut().zip(self.fresh) {
            if line.rising_ns(asked_ns) > fresh.floor_ns.saturating_add(RUNAWAY_NS) {
                *line = Line { floor_ns: line.rising_ns(read_until_ns).max(line.floor_ns), ..fresh };
            }
        }
    }

    /// Says that all bodies are being parked, or let go again.
    pub fn set_unread(&mut self, is_unread: bool, host_ns: u64) {
        self.unread_since_ns = is_unread.then_some(host_ns + GRACE_NS);
    }

    pub fn lines(&self) -> impl Iterator<Item = (i32, Line)> {
        CLOCKS.into_iter().zip(self.lines)
    }

    /// The same arithmetic as the stub's.
    pub fn read_ns(&self, clock: i32, host_ns: u64) -> Option<u64> {
        let line = self.lines[position(clock)?];
        Some(line.rising_ns(host_ns).max(line.floor_ns))
    }

    pub fn read_cycles(&mut self, host_ns: u64) -> u64 {
        if let (Some(stamp), Some(raw_ns)) = (&self.latest, self.read_ns(CLOCK_MONOTONIC_RAW, host_ns)) {
            let since_ns = raw_ns.saturating_sub(stamp.reading_ns(CLOCK_MONOTONIC_RAW));
            let since = u128::from(since_ns) * u128::from(stamp.cycles_per_ms) / 1_000_000;
            self.last_cycles = stamp.cycles.wrapping_add(since as u64).max(self.last_cycles.wrapping_add(1));
        }
        self.last_cycles
    }

    /// Readings that no program on this host has seen exceeded. They travel with a process that leaves.
    pub fn last_readings(&mut self, host_ns: u64) -> Stamp {
        let host_ns = self.unread_since_ns.unwrap_or(u64::MAX).min(host_ns);
        let readings_ns = CLOCKS.map(|clock| self.read_ns(clock, host_ns).unwrap_or(0));
        Stamp { readings_ns, cycles: self.read_cycles(host_ns), ..self.latest.clone().unwrap_or_default() }
    }
}

/// How long to wait on a host for home's clock to gain `home_ns`. A short wait is certain to be enough. A long one ends
/// early, so that the margin is paid only on what is then left.
pub fn host_span_ns(home_ns: u64) -> u64 {
    const LONG_NS: u64 = 1_000_000_000;
    let margin_ns = home_ns >> (DRIFT_SHIFT - 1);
    if home_ns > LONG_NS { home_ns - margin_ns } else { home_ns + margin_ns }
}

fn slowed(host_ns: u64) -> u64 {
    host_ns - (host_ns >> DRIFT_SHIFT)
}

fn is_wall(clock: i32) -> bool {
    matches!(clock, CLOCK_REALTIME | CLOCK_REALTIME_COARSE | CLOCK_TAI)
}

fn position(clock: i32) -> Option<usize> {
    CLOCKS.iter().position(|kept| *kept == clock)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamp(monotonic_ns: u64, wall_ns: u64, wall_steps: u64) -> Stamp {
        let mut readings_ns = [monotonic_ns; 7];
        readings_ns[0] = wall_ns;
        Stamp { readings_ns, wall_steps, cycles: monotonic_ns, ..Stamp::default() }
    }

    #[test]
    fn readings_rise_and_stay_behind_a_slow_home_whatever_the_delays() {
        let home_at = |host_ns: u64| 7_000_000_000 + host_ns - host_ns / 2000;
        let (mut clock, mut last_ns) = (HomeClock::default(), 0);
        for turn in 1..10_000u64 {
            let (host_ns, delay_ns) = (turn * 3_000_000, turn.wrapping_mul(0x9e37_79b9) % 2_900_000);
            let sent_ns = home_at(host_ns - delay_ns);
            clock.observe(&stamp(sent_ns, 0, 0), host_ns);
            for later_ns in [host_ns, host_ns + 2_999_999] {
                let reading_ns = clock.read_ns(CLOCK_MONOTONIC, later_ns).unwrap();
                assert!((last_ns.max(sent_ns)..=home_at(later_ns)).contains(&reading_ns));
                last_ns = reading_ns;
            }
        }
    }

    #[test]
    fn readings_wait_for_a_home_that_was_suspended() {
        const SECOND_NS: u64 = 1_000_000_000;
        let mut clock = HomeClock::default();
        clock.observe(&stamp(100 * SECOND_NS, 0, 0), 0);
        clock.set_unread(true, 5 * SECOND_NS);
        clock.observe(&stamp(101 * SECOND_NS, 0, 0), 61 * SECOND_NS);
        clock.rein_in(60 * SECOND_NS, 61 * SECOND_NS);
        let read_s = |host_s: u64| clock.read_ns(CLOCK_MONOTONIC, host_s * SECOND_NS).unwrap() / SECOND_NS;
        assert_eq!([61, 64, 71].map(read_s), [105, 105, 110]);
    }

    #[test]
    fn the_wall_clock_follows_a_step_back_and_no_older_stamp_undoes_it() {
        let mut clock = HomeClock::default();
        clock.observe(&stamp(100, 9000, 0), 0);
        clock.observe(&stamp(200, 5000, 1), 0);
        clock.observe(&stamp(150, 9050, 0), 0);
        assert_eq!(clock.read_ns(CLOCK_REALTIME, 0), Some(5000));
        assert_eq!(clock.read_ns(CLOCK_MONOTONIC, 0), Some(200));
    }
}
