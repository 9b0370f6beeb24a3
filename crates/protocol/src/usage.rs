//! What a process or thread has used: the one thing that the home kernel cannot know of a body.

use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

const NS_PER_US: u64 = 1_000;
const US_PER_S: u64 = 1_000_000;

/// A `struct rusage`.
pub type Rusage = [u64; 18];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// What the CPU clock reads. The two parts below add up to it, but for rounding.
    pub cpu_ns: u64,
    pub user_ns: u64,
    pub system_ns: u64,
    pub minor_faults: u64,
    pub major_faults: u64,
    pub waits: u64,
    pub preemptions: u64,
    pub peak_resident_kib: u64,
    /// Calls that a runner answered without asking home.
    pub local_calls: u64,
    /// Writes that the keeper made instead of the deputy, which /proc/PID/io leaves out.
    pub writes: u64,
    pub written_bytes: u64,
    /// Those that it answered only after waiting for a grant or for blocks. They count as forwarded.
    pub late_calls: u64,
    /// The reads among both kinds, which the home kernel has not counted.
    pub cached_reads: u64,
    pub cached_bytes: u64,
}

impl Usage {
    pub fn from_rusage(rusage: &Rusage, cpu_ns: u64) -> Self {
        let ns = |at: usize| (rusage[at].wrapping_mul(US_PER_S).wrapping_add(rusage[at + 1])).wrapping_mul(NS_PER_US);
        Self {
            cpu_ns,
            user_ns: ns(0),
            system_ns: ns(2),
            peak_resident_kib: rusage[4],
            minor_faults: rusage[8],
            major_faults: rusage[9],
            waits: rusage[16],
            preemptions: rusage[17],
            ..Self::default()
        }
    }

    /// `rusage` with this added.
    pub fn added_to(self, mut rusage: Rusage) -> Rusage {
        let sum = self + Self::from_rusage(&rusage, 0);
        for (at, ns) in [(0, sum.user_ns), (2, sum.system_ns)] {
            (rusage[at], rusage[at + 1]) = (ns / NS_PER_US / US_PER_S, ns / NS_PER_US % US_PER_S);
        }
        (rusage[4], rusage[8], rusage[9]) = (sum.peak_resident_kib, sum.minor_faults, sum.major_faults);
        (rusage[16], rusage[17]) = (sum.waits, sum.preemptions);
        rusage
    }

    /// Sets the CPU time, split as the sampled ticks suggest, but so that neither part ever falls.
    pub fn advance_cpu(&mut self, cpu_ns: u64, user_ticks: u64, system_ticks: u64) {
        self.cpu_ns = self.cpu_ns.max(cpu_ns);
        let ticks = u128::from(user_ticks) + u128::from(system_ticks);
        let system = (u128::from(self.cpu_ns) * u128::from(system_ticks) / ticks.max(1)) as u64;
        self.system_ns = system.clamp(self.system_ns, self.cpu_ns - self.user_ns);
        self.user_ns = self.cpu_ns - self.system_ns;
    }

    /// The higher of each counter.
    pub fn at_least(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }

    fn combine(self, other: Self, each: fn(u64, u64) -> u64) -> Self {
        Self {
            cpu_ns: each(self.cpu_ns, other.cpu_ns),
            user_ns: each(self.user_ns, other.user_ns),
            system_ns: each(self.system_ns, other.system_ns),
            minor_faults: each(self.minor_faults, other.minor_faults),
            major_faults: each(self.major_faults, other.major_faults),
            waits: each(self.waits, other.waits),
            preemptions: each(self.preemptions, other.preemptions),
            peak_resident_kib: self.peak_resident_kib.max(other.peak_resident_kib),
            local_calls: each(self.local_calls, other.local_calls),
            writes: each(self.writes, other.writes),
            written_bytes: each(self.written_bytes, other.written_bytes),
            late_calls: each(self.late_calls, other.late_calls),
            cached_reads: each(self.cached_reads, other.cached_reads),
            cached_bytes: each(self.cached_bytes, other.cached_bytes),
        }
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_part_falls_when_the_ticks_change_their_mind() {
        let mut usage = Usage::default();
        usage.advance_cpu(1000, 1, 0);
        usage.advance_cpu(1100, 1, 9);
        assert_eq!((usage.user_ns, usage.system_ns), (1000, 100));
        usage.advance_cpu(1200, 100, 0);
        assert_eq!((usage.user_ns, usage.system_ns), (1100, 100));
    }
}
