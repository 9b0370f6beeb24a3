//! Measures a process for the scheduler.

use std::time::Duration;

use roam_os::clock;
use roam_os::locked::Locked;
use roam_os::procfs::{self, Fields, Stat};
use roam_sched::job::Sample;

use super::Record;

/// Saves asking the kernel for what cannot have changed.
/// With the `fstat`, the two reads and the `close` that usually follow.
const TRIPS_PER_OPEN: u64 = 5;

#[derive(Default)]
pub(super) struct Sampler {
    pub cpu_ns_at_home: Locked<u64>,
    /// Descriptors: see `memory_files`.
    pub memory_files: Locked<Vec<i32>>,
    last_at_home: Locked<Option<Sample>>,
    /// Its reads and writes and their bytes as the kernel had counted them, after so many calls by its deputy.
    kernel_io: Locked<Option<(u64, [u64; 3])>>,
}

impl Record {
    pub fn sample(&self, is_job_stopped: bool) -> Sample {
        let time = Duration::from_nanos;
        if let Some(report) = self.live().map(|body| body.report.get()) {
            let (io_calls, io_bytes, _) = self.io();
            return Sample {
                at: time(report.at_ns),
                cpu: time(report.usage.cpu_ns),
                system: time(report.usage.system_ns),
                faults: report.faults,
                resident_bytes: report.resident_bytes,
                runnable: report.runnable,
                io_calls,
                io_bytes,
                local_calls: report.usage.local_calls,
                local_reads: report.usage.cached_reads,
                trips: self.calls().by_deputy,
                served: time(report.served_ns),
                waited: time(report.waited_ns),
                queued: time(report.queued_ns),
                is_loading: report.is_loading,
                is_paused: report.is_paused,
                is_replaying: self.is_recovering(),
                disk_bytes: report.disk_bytes,
                ..Sample::default()
            };
        }
        let (away, at) = (self.away(), time(clock::monotonic_ns()));
        let cpu = time(self.cpu_ns_at_home().saturating_add(away.cpu_ns));
        // Thousands may be asleep, and must cost next to nothing.
        if let Some(last) = self.sampler.last_at_home.get().filter(|last| last.cpu == cpu && last.runnable == 0) {
            return Sample { at, ..last };
        }
        let (stat, (io_calls, io_bytes, reads)) = (Stat::of_process(self.pid.0).ok(), self.io());
        // As in the load average. Forks that queue for the locks of their family's memory do not want company.
        let runnable = stat.as_ref().map_or(0, |stat| procfs::threads_in(&['R', 't', 'D'], self.pid.0, stat));
        let (file_bytes, untouched_bytes) = procfs::file_and_untouched_bytes(self.pid.0).unzip();
        let library_bytes = match self.sampler.last_at_home.get() {
            Some(last) if last.reads == reads => last.library_bytes,
            _ => file_bytes.unwrap_or(0),
        };
        let staying_bytes = self.untouched_file_bytes();
        let sample = Sample {
            reads,
            library_bytes,
            trips: TRIPS_PER_OPEN * self.facts.borrow().opens_for_home,
            untouched_bytes,
            at,
            cpu,
            system: time(stat.as_ref().map_or(0, Stat::system_ns).saturating_add(away.system_ns)),
            faults: stat.as_ref().map_or(0, Stat::minor_faults).saturating_add(away.minor_faults),
            resident_bytes: stat.as_ref().map_or(0, Stat::resident_bytes) + staying_bytes,
            staying_bytes: Some(staying_bytes),
            runnable: if is_job_stopped { 0 } else { runnable },
            io_calls,
            io_bytes,
            ..Sample::default()
        };
        self.sampler.last_at_home.set(Some(sample));
        sample
    }

    /// The reads and writes that were made at home, by the process, its deputy or a writer thread, their bytes, and the reads alone.
    fn io(&self) -> (u64, u64, u64) {
        let (is_away, with_io) = (self.is_away(), self.calls().with_io);
        let known = self.sampler.kernel_io.get().filter(|(then, _)| is_away && *then == with_io);
        let counts @ [reads, writes, bytes] = known.map(|(_, counts)| counts).unwrap_or_else(|| {
            let io = Fields::of(self.pid.0, "io").ok();
            let count = |key| io.as_ref().map_or(0, |io| io.number(key, 10));
            [count("syscr"), count("syscw"), count("rchar") + count("wchar")]
        });
        self.sampler.kernel_io.set(is_away.then_some((with_io, counts)));
        let (unseen, away) = (self.used_away.get() + self.written_directly(), self.away());
        let mut reading = self.reading.borrow_mut();
        let calls = reading.weigh(self.pid, reads, is_away, &away).saturating_add(writes);
        (
            calls.saturating_add(unseen.writes),
            (bytes + reading.fetched_bytes).saturating_add(unseen.written_bytes),
            reads,
        )
    }
}
