//! The fifth promise, from the samples: for how long nodes stood idle while the jobs had more threads than there are cores.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::Sample;

const PROMISED: Duration = Duration::from_secs(30);

/// Each node's longest stretch.
pub struct Idleness(Vec<Duration>);

impl Idleness {
    /// From the samples of each node, which are `period` apart.
    pub fn of(nodes: &[Vec<Sample>], period: Duration) -> Idleness {
        let mut excess = BTreeMap::<u32, f64>::new();
        for sample in nodes.iter().flatten() {
            *excess.entry(sample.interval).or_default() += sample.wanted - sample.offered;
        }
        let is_excused = |sample: &Sample| {
            excess[&sample.interval] <= 0.0 || sample.has_work() || sample.idle < sample.offered / 2.0
        };
        let longest = |samples: &Vec<Sample>| samples.split(is_excused).map(<[Sample]>::len).max().unwrap_or(0);
        Idleness(nodes.iter().map(|samples| period * longest(samples) as u32).collect())
    }
}

impl fmt::Display for Idleness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let longest = self.0.iter().max().map_or(0.0, Duration::as_secs_f64);
        let over = self.0.iter().filter(|stretch| **stretch > PROMISED).count();
        write!(f, "while work waited, a node was idle for {longest:.1} s at most, and {over} for over {PROMISED:?}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_stretch_beside_waiting_work_counts() {
        let sample = |(interval, (work, wanted)): (u32, (f64, f64))| Sample {
            interval,
            work,
            wanted,
            idle: 1.0 - work,
            offered: 1.0,
            ..Sample::default()
        };
        let node = |work: [f64; 5], wanted: [f64; 5]| (1..).zip(work.into_iter().zip(wanted)).map(sample).collect();
        let nodes = [node([1.0; 5], [3.0, 3.0, 3.0, 3.0, 1.0]), node([0.0, 1.0, 0.0, 0.0, 0.0], [0.0; 5])];
        let expected = "while work waited, a node was idle for 40.0 s at most, and 1 for over 30s";
        assert_eq!(Idleness::of(&nodes, Duration::from_secs(20)).to_string(), expected);
    }
}
