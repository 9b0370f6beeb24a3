//! How far the job has come, for `roam jobs` and `roam top`. It is worked out when somebody asks, and for each periodic report.

use roam_os::clock::now_ns;
use roam_os::tracer::Tracer;
use roam_protocol::NodeId;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::forecast::Lengths;
use roam_protocol::listing::Progress;
use roam_protocol::timeline::Doing;

use crate::record::Record;

/// The job's pace is measured over at least this long, from one of a few earlier readings.
const PACE_WINDOW: Duration = Duration::from_secs(3);
const READING_GAP: Duration = Duration::from_millis(900);
/// A job that has replaced this many of its ended processes with new ones probably has a list that roam cannot see.
const REPLACEMENTS: u64 = 3;

#[derive(Default)]
pub struct Tracker {
    lengths: Lengths,
    /// The job's age, its CPU seconds and its keeper's when it was lately asked.
    readings: VecDeque<(Duration, [f64; 2])>,
    /// How many processes it had had at its latest end of work, and how many ends in a row were followed by a birth.
    births: u64,
    replacements: u64,
}

impl Tracker {
    pub fn ended(&mut self, cpu_seconds: f64, births: u64) {
        if Lengths::is_work(cpu_seconds) {
            self.lengths.add(cpu_seconds);
            let has_grown = std::mem::replace(&mut self.births, births) < births;
            // Several may end before the first is replaced, so it takes a few to clear the suspicion.
            let replacements = if has_grown { self.replacements + 2 } else { self.replacements.saturating_sub(1) };
            self.replacements = replacements.min(4 * REPLACEMENTS);
        }
    }

    pub fn has_seen_work(&self) -> bool {
        self.lengths.count() > 0
    }

    fn cores(&mut self, age: Duration, cpu_seconds: [f64; 2]) -> [f64; 2] {
        while self.readings.get(1).is_some_and(|(then, _)| age >= *then + PACE_WINDOW) {
            self.readings.pop_front();
        }
        let earlier = self.readings.front().filter(|(then, _)| age >= *then + READING_GAP);
        let (then, before) = earlier.copied().unwrap_or_default();
        if self.readings.back().is_none_or(|(then, _)| age >= *then + READING_GAP) {
            self.readings.push_back((age, cpu_seconds));
        }
        [0, 1].map(|whose| (cpu_seconds[whose] - before[whose]).max(0.0) / (age - then).as_secs_f64().max(1e-3))
    }

    /// `living` has each process with its CPU seconds, and `cpu_seconds` are the whole job's.
    pub fn progress(
        &mut self,
        age: Duration,
        living: &[(&Record, f64)],
        cpu_seconds: f64,
        tracer: &Tracer,
        home: &NodeId,
    ) -> Progress {
        let launchers: HashSet<Pid> = living.iter().filter_map(|(record, _)| record.parent).collect();
        let mut progress = Progress { seconds: age.as_secs_f64(), done: self.lengths.count(), ..Progress::default() };
        let (mut ages, mut places) = (Vec::new(), BTreeMap::new());
        for (record, cpu) in living.iter().filter(|(record, _)| !launchers.contains(&record.pid)) {
            match record.doing() {
                Doing::Held => progress.held += 1,
                Doing::Moving | Doing::Recovering => progress.moving += 1,
                _ if tracer.is_job_stopped(record.pid.0) && Lengths::is_work(*cpu) => progress.held += 1,
                _ if !record.is_away() && !Lengths::is_work(*cpu) => continue,
                _ => {
                    progress.working += 1;
                    *places.entry(record.host().unwrap_or_else(|| home.clone())).or_default() += 1;
                }
            }
            ages.push(*cpu);
        }
        progress.places = places;
        progress.more_to_come =
            !living.is_empty() && self.replacements > 2 * REPLACEMENTS && progress.held < progress.working.max(1) * 2;
        if !living.is_empty() {
            let keeper_seconds = now_ns(libc::CLOCK_PROCESS_CPUTIME_ID) as f64 / 1e9;
            [progress.cores, progress.overhead_cores] = self.cores(age, [cpu_seconds, keeper_seconds]);
            if !progress.more_to_come {
                let at_once = (progress.working + progress.moving) as f64;
                progress.seconds_left = self.lengths.seconds_left(&ages, at_once, progress.cores);
            }
        }
        progress
    }
}
