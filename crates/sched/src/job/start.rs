//! Programs whose start is mostly calls. Python with scipy opens 750 files before it computes, and Open MPI 1,400.
//!
//! The first few start at home. If there are many, the rest start on their hosts, which answer nearly all such calls. But they cannot for
//! some files, such as those that Open MPI reads under /sys. That start would cost home more than making it, so it is *homebound*:
//! its processes start at home, and leave as soon as that is over. Reads tell when, since siblings make the same number.

use std::time::Duration;

use super::sample::Sample;
use crate::LINK_BYTES_PER_SECOND;

/// The CPU time that home spends for each read of a start that is made away, with the opens and mappings that go with it.
/// Measured with scipy and with Open MPI.
const COST_AWAY: Duration = Duration::from_millis(1);
/// A start makes a read for each so many bytes of libraries that it touches, at most. Further reads are of its input, which
/// hosts cache.
const LIBRARY_BYTES_PER_READ: u64 = 16 << 10;
/// With the first of these a start may turn out to be heavy, and with the second it is.
const READS: (u64, u64) = (32, 200);
/// A start is over when the process has computed for this long without reading into new memory.
const QUIET: Duration = Duration::from_millis(150);
/// One that goes on reading has loaded its program when it has computed for this long without touching more of its libraries.
const LOADED: Duration = Duration::from_millis(300);
/// One that has waited for this long may never go on, as a server does not.
const ASLEEP: Duration = Duration::from_secs(1);
/// What a process may use beyond its sibling's whole start, before its own is taken to be over.
const SLACK: (Duration, u64) = (Duration::from_millis(100), 8 << 20);
/// A start is homebound if it needs so many trips, within this much CPU time on a host. The first start of scipy in a job, which
/// has each library mapped at home, takes about half as many.
const HOMEBOUND: (u64, Duration) = (750, Duration::from_secs(2));

/// Up to so many processes at once start at home. Making the leased view and sending it costs home about as much as their starts.
pub(super) const FEW_STARTS: usize = 8;

/// Where the heavy starts of one kind of process are made. It only ever changes to a later one of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Venue {
    #[default]
    HomeWhileFew,
    Hosts,
    Homebound,
}

/// What is known of the starts of one kind of process.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Profile {
    #[default]
    Unknown,
    /// One that is under way has begun like a heavy one.
    Suspected,
    Light,
    /// With the point at which it ends, once one has been seen to go on to compute.
    Heavy(Option<Progress>),
}

/// Where a process stood when it last read into new memory.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Progress {
    reads: u64,
    faults: u64,
    cpu: Duration,
    bytes: u64,
    library_bytes: u64,
    at: Option<Duration>,
}

/// The most that a process has touched of its libraries, its CPU time then, and what it has used since.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Loading {
    library_bytes: u64,
    cpu: Duration,
    cpu_since: Duration,
}

/// How far one process is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Start {
    /// It has been at home since its exec.
    UnderWay {
        cpu_at_exec: Duration,
        last: Progress,
        is_asleep: bool,
        loading: Loading,
    },
    /// It has left before the end, with these trips and this CPU time at its first sample since.
    Away(Option<(u64, Duration)>),
    /// It has just got as far as its sibling's start went, or has woken to its work, and should be held before it grows.
    Ending,
    /// It has been held ever since.
    Fresh,
    Over,
}

impl Profile {
    pub fn is_heavy(self) -> bool {
        matches!(self, Self::Suspected | Self::Heavy(_))
    }

    pub fn has_known_end(self) -> bool {
        matches!(self, Self::Heavy(Some(_)))
    }

    fn learn(&mut self, last: Progress, computes: bool) {
        if !self.has_known_end() {
            let is_heavy = last.calls() >= READS.1 && last.is_cheaper_at_home();
            *self = if is_heavy { Self::Heavy(computes.then_some(last)) } else { Self::Light };
        }
    }
}

impl Progress {
    fn calls(&self) -> u64 {
        self.reads.min(self.library_bytes / LIBRARY_BYTES_PER_READ)
    }

    fn is_cheaper_at_home(&self) -> bool {
        let seconds = self.cpu.as_secs_f32() + self.bytes as f32 / LINK_BYTES_PER_SECOND;
        // A busy machine can take twice as long over the first few.
        seconds < 2.0 * COST_AWAY.as_secs_f32() * self.calls() as f32
    }
}

impl Start {
    pub fn at_exec(cpu: Duration) -> Self {
        Self::UnderWay { cpu_at_exec: cpu, last: Progress::default(), is_asleep: false, loading: Loading::default() }
    }

    pub fn is_under_way(self) -> bool {
        matches!(self, Self::UnderWay { .. })
    }

    /// It has not been asleep for long.
    pub fn is_advancing(self) -> bool {
        matches!(self, Self::UnderWay { is_asleep: false, .. })
    }

    /// Whatever it still reads is its input.
    pub fn has_loaded(self) -> bool {
        !matches!(self, Self::UnderWay { loading, .. } if loading.cpu_since < LOADED)
    }

    pub fn moved(&mut self, is_home: bool) {
        *self = if self.is_under_way() && !is_home { Self::Away(None) } else { Self::Over };
    }

    /// Whether the sample shows that hosts cannot serve this start.
    pub fn proves_homebound(&mut self, sample: &Sample) -> bool {
        let (trips, cpu) = match self {
            Self::UnderWay { .. } => (0, sample.cpu),
            Self::Away(first) => *first.get_or_insert((sample.trips, sample.cpu)),
            _ => return false,
        };
        sample.trips >= trips + HOMEBOUND.0 && sample.cpu < cpu + HOMEBOUND.1
    }

    /// Takes a sample of the process at home, where it has `bytes` of its own.
    pub fn observe(&mut self, sample: &Sample, bytes: u64, profile: &mut Profile) {
        let Self::UnderWay { cpu_at_exec, last, is_asleep, loading } = self else { return };
        let Sample { reads, faults, library_bytes, .. } = *sample;
        let (cpu, bytes) = (sample.cpu.saturating_sub(*cpu_at_exec), bytes.saturating_sub(library_bytes));
        if last.at.is_none() || reads > last.reads && faults > last.faults {
            *last = Progress { reads, faults, cpu, bytes, library_bytes, at: Some(sample.at) };
        }
        if library_bytes > loading.library_bytes {
            (loading.library_bytes, loading.cpu) = (library_bytes, cpu);
        }
        loading.cpu_since = cpu.saturating_sub(loading.cpu);
        *is_asleep = last.at.is_some_and(|at| sample.at >= at + ASLEEP);
        match *profile {
            Profile::Heavy(Some(end))
                if reads >= end.reads || cpu > 2 * end.cpu + SLACK.0 || bytes > end.bytes + SLACK.1 =>
            {
                *self = Self::Ending
            }
            _ if cpu >= last.cpu + QUIET => {
                profile.learn(*last, true);
                *self = Self::Over;
            }
            Profile::Unknown if last.calls() >= READS.0 => *profile = Profile::Suspected,
            // It waits, or goes on reading its input.
            Profile::Suspected
                if last.calls() >= READS.0 && (*is_asleep || cpu > 4 * QUIET && !last.is_cheaper_at_home()) =>
            {
                profile.learn(*last, false)
            }
            _ => {}
        }
    }

    /// The process is about to take much memory. Siblings differ by a few reads, so it need not have made the very last.
    pub fn allocates(&mut self, profile: Profile) {
        if let (Self::UnderWay { last, .. }, Profile::Heavy(Some(end))) = (*self, profile)
            && last.reads >= end.reads / 10 * 9
        {
            *self = Self::Ending;
        }
    }

    /// The process has ended, or exec'd.
    pub fn cut_short(self, profile: &mut Profile) {
        if let Self::UnderWay { last: last @ Progress { at: Some(_), .. }, .. } = self {
            profile.learn(last, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a process that makes `reads` in its first 400 ms and then computes. Returns when and how its start ended.
    fn run(profile: &mut Profile, reads: u64, library_bytes: u64) -> (u64, Start) {
        let mut start = Start::at_exec(Duration::ZERO);
        let ended_ms = (10..2000).step_by(10).find(|ms| {
            let (time, faults) = (Duration::from_millis(*ms), 20 * ms.min(&400));
            let reads = reads * ms.min(&400) / 400;
            let sample = Sample { at: time, cpu: time, reads, faults, library_bytes, ..Sample::default() };
            start.observe(&sample, library_bytes + 4096 * faults, profile);
            !start.is_under_way()
        });
        (ended_ms.unwrap(), start)
    }

    #[test]
    fn the_first_process_shows_where_the_next_is_stopped() {
        let mut profile = Profile::Unknown;
        assert_eq!(run(&mut profile, 1200, 30 << 20), (550, Start::Over));
        assert_eq!(run(&mut profile, 1200, 30 << 20), (400, Start::Ending));
    }

    #[test]
    fn few_reads_or_reads_of_input_are_no_heavy_start() {
        for (reads, library_bytes) in [(60, 30 << 20), (5000, 2 << 20)] {
            let mut profile = Profile::Unknown;
            run(&mut profile, reads, library_bytes);
            assert_eq!(profile, Profile::Light);
        }
    }
}
