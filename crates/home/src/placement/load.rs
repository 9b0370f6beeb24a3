//! How busy the keeper is, for the scheduler to tell whether home is what slows the job's guests.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use roam_os::clock;
use roam_os::procfs::CoreTimes;
use roam_os::tracer::idle_cpu_ns;

const PERIOD: Duration = Duration::from_millis(500);

pub struct Load {
    busy: Duration,
    cpu_ns: u64,
    /// When the threads were last looked at, and the keeper's CPU time then.
    looked: (Instant, u64),
    /// For how long each had been running or waiting for a core.
    threads: HashMap<i32, u64>,
    /// The part of the keeper's CPU time that counts.
    part: f32,
}

impl Load {
    pub fn new() -> Self {
        Self { busy: Duration::ZERO, cpu_ns: 0, looked: (Instant::now(), 0), threads: HashMap::new(), part: 1.0 }
    }

    /// Its CPU time, but no more than its busiest thread has wanted a core. Eight threads that each rest most of the time delay nobody.
    pub fn busy_time(&mut self) -> Duration {
        let cpu_ns = clock::now_ns(libc::CLOCK_PROCESS_CPUTIME_ID).saturating_sub(idle_cpu_ns()).max(self.cpu_ns);
        if self.looked.0.elapsed() >= PERIOD {
            let (then, then_ns) = std::mem::replace(&mut self.looked, (Instant::now(), cpu_ns));
            let is_idle = Duration::from_nanos(cpu_ns - then_ns) < then.elapsed() / 2;
            let before =
                std::mem::replace(&mut self.threads, if is_idle { HashMap::new() } else { times_of_threads() });
            let busiest_ns = self.threads.iter().filter_map(|(tid, ns)| ns.checked_sub(*before.get(tid)?)).max();
            // A kernel that does not count those times shows zeros.
            self.part =
                busiest_ns.filter(|ns| *ns > 0).map_or(1.0, |ns| (ns as f32 / (cpu_ns - then_ns) as f32).min(1.0));
        }
        self.busy += Duration::from_nanos(cpu_ns - std::mem::replace(&mut self.cpu_ns, cpu_ns)).mul_f32(self.part);
        self.busy
    }
}

fn times_of_threads() -> HashMap<i32, u64> {
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let tids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    tids.filter_map(|tid| Some((tid, CoreTimes::of(tid).map(|times| times.running_ns + times.queued_ns).ok()?)))
        .collect()
}
