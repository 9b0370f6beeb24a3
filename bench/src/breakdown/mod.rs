//! Where a cluster's core-seconds went while jobs ran, from the kernel's counters and not from roam's.
//!
//! [`sampler`] tells what each node's busy time was. Its idle time goes, in each interval, to the first of these that fits:
//!
//! 1. *waiting for home*, up to the time for which the node's working guests slept;
//! 2. *moves*, up to a core for each process whose memory was arriving there;
//! 3. *start*, if the node has not yet done any work;
//! 4. *idle beside waiting work*, as far as the jobs had more unfinished threads than all the above and the work explain;
//! 5. *last wave*: there were fewer unfinished threads than cores.

mod cost;
mod idleness;
mod sampler;

use std::collections::BTreeMap;
use std::fmt;
use std::iter::Sum;

pub use cost::{HomeCost, RampUp};
pub use idleness::Idleness;
use roam_tests::{Node, Value};
pub use sampler::{Demand, Sample, Sampler, sample_during};
use serde::{Deserialize, Serialize};

/// In core-seconds. The parts add up to all that the nodes had.
#[derive(Debug, Default, PartialEq)]
pub struct Breakdown {
    work: f64,
    roam: f64,
    waiting_for_home: f64,
    moves: f64,
    beside_waiting_work: f64,
    start: f64,
    last_wave: f64,
    other_programs: f64,
    kernel: f64,
}

impl Breakdown {
    /// From the samples of each node.
    pub fn of(nodes: &[Vec<Sample>]) -> Breakdown {
        let mut intervals = BTreeMap::<u32, Vec<(&Sample, bool)>>::new();
        for samples in nodes {
            let first_work = samples.iter().position(Sample::has_work).unwrap_or(samples.len());
            for (index, sample) in samples.iter().enumerate() {
                intervals.entry(sample.interval).or_default().push((sample, index <= first_work));
            }
        }
        let mut whole = Breakdown::default();
        intervals.values().for_each(|samples| whole.add_interval(samples));
        whole
    }

    /// Each sample comes with whether its node is still starting.
    fn add_interval(&mut self, samples: &[(&Sample, bool)]) {
        let (mut unserved, mut unexplained) = (0.0, 0.0);
        for &(sample, is_starting) in samples {
            let waiting = sample.guests_asleep.min(sample.idle);
            let moves = sample.arriving.min(sample.idle - waiting);
            let rest = sample.idle - waiting - moves;
            let start = if is_starting { rest } else { 0.0 };
            self.work += sample.work;
            self.roam += sample.roam;
            self.other_programs += sample.other_programs;
            self.kernel += sample.kernel;
            self.waiting_for_home += waiting;
            self.moves += moves;
            self.start += start;
            unexplained += rest - start;
            unserved += sample.wanted - sample.work - waiting - moves - start;
        }
        let beside = unserved.max(0.0).min(unexplained);
        self.beside_waiting_work += beside;
        self.last_wave += unexplained - beside;
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            ("work", self.work),
            ("roam", self.roam),
            ("waiting for home", self.waiting_for_home),
            ("moves", self.moves),
            ("idle beside waiting work", self.beside_waiting_work),
            ("start", self.start),
            ("last wave", self.last_wave),
            ("other programs", self.other_programs),
            ("kernel", self.kernel),
        ];
        let all: f64 = parts.iter().map(|(_, part)| part).sum();
        let parts = parts.map(|(name, part)| format!("{name} {:.1}%", 100.0 * part.max(0.0) / all));
        write!(f, "{all:.0} core-seconds: {}", parts.join(", "))
    }
}

/// What the homes say happened to their processes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Those that do the work, without their launchers.
    processes: usize,
    pub moves: u64,
    evictions: usize,
    lost: u64,
    calls_forwarded: u64,
}

impl Tally {
    /// From the rows of `roam jobs` and `roam events` on a home that has had one job.
    pub fn new(processes: usize, jobs: &[Value], events: &[Value]) -> Tally {
        let sum = |field: &str| jobs.iter().filter_map(|job| job[field].as_u64()).sum();
        let names_owner = |event: &Value| event["reason"].as_str().is_some_and(|reason| reason.contains("owner"));
        let evictions = events.iter().filter(|event| event["kind"] != "refused" && names_owner(event)).count();
        Tally { processes, moves: sum("moves"), evictions, lost: sum("lost"), calls_forwarded: sum("calls_forwarded") }
    }

    pub fn of(home: Node, processes: usize) -> Tally {
        Tally::new(processes, &home.jobs(), &home.events())
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(tallies: I) -> Tally {
        tallies.fold(Tally::default(), |sum, tally| Tally {
            processes: sum.processes + tally.processes,
            moves: sum.moves + tally.moves,
            evictions: sum.evictions + tally.evictions,
            lost: sum.lost + tally.lost,
            calls_forwarded: sum.calls_forwarded + tally.calls_forwarded,
        })
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { processes, moves, evictions, lost, .. } = *self;
        write!(
            f,
            "{moves} moves ({:.2} a process), {evictions} evictions, {lost} lost",
            moves as f64 / processes as f64
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_goes_to_the_first_cause_that_fits() {
        let sample = |interval, work, wanted| Sample { interval, work, idle: 4.0 - work, wanted, ..Sample::default() };
        let home = vec![sample(1, 4.0, 20.0), sample(2, 4.0, 20.0), sample(3, 4.0, 20.0), sample(4, 2.0, 5.0)];
        let host = vec![
            Sample { arriving: 1.0, ..sample(1, 0.0, 0.0) },
            Sample { guests_asleep: 9.0, arriving: 1.0, ..sample(2, 2.0, 0.0) },
            Sample { guests_asleep: 1.0, ..sample(3, 1.0, 0.0) },
            sample(4, 1.0, 0.0),
        ];
        let expected = Breakdown {
            work: 18.0,
            waiting_for_home: 3.0,
            moves: 1.0,
            start: 3.0,
            beside_waiting_work: 4.0,
            last_wave: 3.0,
            ..Breakdown::default()
        };
        assert_eq!(Breakdown::of(&[home, host]), expected);
    }
}
