//! How soon the cores were at work, and what each process cost its home.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::{Sample, Tally};

/// The part of all cores that must work.
const NEARLY_ALL: f64 = 0.9;

pub struct RampUp {
    /// The end of the first interval in which nine tenths of the core-seconds were work.
    seconds: Option<f64>,
    peak: f64,
}

impl RampUp {
    /// From the samples of each node, which are `period` apart.
    pub fn of(nodes: &[Vec<Sample>], period: Duration) -> RampUp {
        let mut intervals = BTreeMap::<u32, (f64, f64)>::new();
        for sample in nodes.iter().flatten() {
            let (work, offered) = intervals.entry(sample.interval).or_default();
            (*work, *offered) = (*work + sample.work, *offered + sample.offered);
        }
        // The last is cut short, so the rounding of ticks could make anything of it.
        intervals.pop_last();
        let mut shares = intervals.iter().map(|(interval, (work, offered))| (*interval, work / offered));
        RampUp {
            peak: shares.clone().map(|(_, share)| share).fold(0.0, f64::max),
            seconds: shares.find(|(_, share)| *share >= NEARLY_ALL).map(|(end, _)| (period * end).as_secs_f64()),
        }
    }
}

impl fmt::Display for RampUp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.seconds {
            Some(seconds) => write!(f, "90% of the cores worked after {seconds:.1} s"),
            None => write!(f, "90% of the cores never worked, but {:.0}% at most", 100.0 * self.peak),
        }
    }
}

/// For each working process of a job, those that stayed at home included.
pub struct HomeCost {
    keeper_seconds: f64,
    tracing_seconds: f64,
    trips: f64,
    bytes_sent: f64,
    bytes_received: f64,
}

impl HomeCost {
    /// From the samples of the job's home. If that is a host too, the bytes include those of its guests.
    pub fn of(home: &[Sample], tally: &Tally) -> HomeCost {
        let each = |part: fn(&Sample) -> f64| home.iter().map(part).sum::<f64>() / tally.processes as f64;
        HomeCost {
            keeper_seconds: each(|sample| sample.keeper),
            tracing_seconds: each(|sample| sample.tracing),
            trips: tally.calls_forwarded as f64 / tally.processes as f64,
            bytes_sent: each(|sample| sample.bytes_sent as f64),
            bytes_received: each(|sample| sample.bytes_received as f64),
        }
    }
}

impl fmt::Display for HomeCost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "a process cost home {:.1} ms of its keeper ({:.1} tracing), {:.0} trips, {:.2} MB out and {:.2} in",
            self.keeper_seconds * 1e3,
            self.tracing_seconds * 1e3,
            self.trips,
            self.bytes_sent / 1e6,
            self.bytes_received / 1e6,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(work: [f64; 4]) -> Vec<Sample> {
        (1..).zip(work).map(|(interval, work)| Sample { interval, work, offered: 2.0, ..Sample::default() }).collect()
    }

    #[test]
    fn the_cores_of_all_nodes_count_together_and_the_last_interval_does_not() {
        let ramp_up = |host| RampUp::of(&[node([2.0; 4]), node(host)], Duration::from_millis(500)).to_string();
        assert_eq!(ramp_up([0.0, 1.5, 1.7, 0.0]), "90% of the cores worked after 1.5 s");
        assert_eq!(ramp_up([0.0, 1.0, 0.5, 2.0]), "90% of the cores never worked, but 75% at most");
    }
}
