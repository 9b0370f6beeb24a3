//! Measures what a body and its threads use, on top of what they had used before they came.
//!
//! The kernel splits CPU time into user and system time so that neither part ever falls, but gives the exact parts only to
//! the process itself. From outside the runner splits it by the same rule and the same ticks. Whichever way the program has
//! been told, no later part is lower.

use roam_os::clock::{Cpu, monotonic_ns, process_cpu_ns};
use roam_os::procfs::{self, CoreTimes, Fields, Stat};
use roam_os::tracee::Tracee;
use roam_protocol::link::{News, Report};
use roam_protocol::usage::{Rusage, Usage};

use super::title::Title;

/// A call that takes longer than this is waiting for something other than home.
const SHORT_CALL_NS: u64 = 200_000_000;
/// A look at one takes 15 µs of the owner's core. Those of a process with more are counted less often.
const THREADS_PER_REPORT: u64 = 128;

pub struct Meter {
    leader: Tracee,
    tally: Tally,
    /// The calls that the runner has dealt with since the last report, and the page faults here up to then.
    new_calls: u64,
    reported_faults: u64,
    /// Its part of the runner's times.
    served: CoreTimes,
    waited_ns: u64,
    /// The last count of its runnable threads, and how many reports have had it.
    runnable: Option<(u32, u64)>,
    /// `None` until the body has its memory.
    title: Option<Title>,
}

#[derive(Clone, Copy, Default)]
pub struct Tally {
    before: Usage,
    /// Its user and system time are the last that the program may have been told.
    here: Usage,
}

impl Meter {
    pub fn new(leader: Tracee, before: Usage) -> Self {
        let (new_calls, reported_faults, served, waited_ns, runnable, title) = Default::default();
        Self { leader, tally: Tally::new(before), new_calls, reported_faults, served, waited_ns, runnable, title }
    }

    pub fn watch_title(&mut self) {
        self.title.get_or_insert_default();
    }

    pub fn new_title(&mut self) -> Option<News> {
        self.title.as_mut()?.change(&self.leader)
    }

    pub fn count_local_call(&mut self) {
        self.count_answers(1, 0, 0);
        self.new_calls += 1;
    }

    /// Home has answered a call after this long. `None` if the call was a wait by its nature.
    pub fn count_reply(&mut self, waited_ns: Option<u64>) {
        self.waited_ns += waited_ns.filter(|ns| *ns < SHORT_CALL_NS).unwrap_or(0);
        self.new_calls += 1;
    }

    pub fn new_calls(&self) -> u64 {
        self.new_calls
    }

    /// Whether it has touched new memory since its last report.
    pub fn is_growing(&self) -> bool {
        self.leader.live_tid().and_then(Stat::of_process).is_ok_and(|stat| stat.minor_faults() > self.reported_faults)
    }

    /// Whether a thread runs, or waits for a core or a disk. One that waits for the runner is in the same state as the last
    /// kind, once a freezer has woken it.
    pub fn is_runnable(&self) -> bool {
        let waits_for_runner = |tid| procfs::read(tid, "wchan").is_ok_and(|function| function.contains("seccomp"));
        let is_runnable =
            |tid| Stat::of_thread(tid).is_ok_and(|it| it.state == 'R' || it.state == 'D' && !waits_for_runner(tid));
        let threads = self.leader.live_tid().and_then(|pid| std::fs::read_dir(format!("/proc/{pid}/task")));
        threads
            .into_iter()
            .flatten()
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .any(is_runnable)
    }

    pub fn resident_bytes(&self) -> u64 {
        self.leader.live_tid().and_then(Stat::of_thread).map_or(0, |stat| stat.resident_bytes())
    }

    pub fn count_late_call(&mut self) {
        self.tally.here.late_calls += 1;
    }

    pub fn count_cached_read(&mut self, bytes: u64) {
        self.count_answers(0, 1, bytes);
    }

    /// Calls that were answered on this host, and the reads among them.
    pub fn count_answers(&mut self, calls: u64, reads: u64, bytes: u64) {
        self.tally.here += Usage { local_calls: calls, cached_reads: reads, cached_bytes: bytes, ..Usage::default() };
    }

    pub fn tally(&mut self) -> &mut Tally {
        &mut self.tally
    }

    /// What its CPU clock reads, which is cheaper still than `cpu`.
    pub fn cpu_ns(&self) -> u64 {
        let here_ns = self.leader.live_tid().and_then(|pid| process_cpu_ns(pid, Cpu::Total));
        self.tally.before.cpu_ns.saturating_add(here_ns.unwrap_or(0))
    }

    /// Brings only the CPU time up to date, which is cheap.
    pub fn cpu(&mut self) -> Usage {
        let pid = self.leader.live_tid().ok();
        let read = |which| pid.and_then(|pid| process_cpu_ns(pid, which).ok()).unwrap_or(0);
        let (user_ns, both_ns) = (read(Cpu::UserTicks), read(Cpu::UserAndSystemTicks));
        self.tally.estimate(read(Cpu::Total), user_ns, both_ns.saturating_sub(user_ns))
    }

    pub fn all(&mut self) -> Usage {
        if let Ok(tid) = self.leader.live_tid() {
            self.tally.count(Stat::of_process(tid).ok().as_ref(), tid);
        }
        self.cpu()
    }

    /// The same, for a process with one thread that is to be told it.
    pub fn tell(&mut self) -> Usage {
        let (usage, Tally { before, here }) = (self.all(), &mut self.tally);
        (here.user_ns, here.system_ns) = (usage.user_ns - before.user_ns, usage.system_ns - before.system_ns);
        usage
    }

    fn count_runnable(&mut self, stat: &Stat) -> u32 {
        let recent = self.runnable.filter(|(_, reports)| reports * THREADS_PER_REPORT < stat.threads());
        let (count, reports) = recent.unwrap_or_else(|| (procfs::threads_in(&['R'], self.leader.tid(), stat), 0));
        self.runnable = Some((count, reports + 1));
        count
    }

    pub fn report(&mut self, per_call: CoreTimes) -> Report {
        const VIRTUAL_SIZE: usize = 23;
        let (usage, stat) = (self.cpu(), self.leader.live_tid().and_then(Stat::of_process).ok());
        let runnable = stat.as_ref().map_or(0, |stat| self.count_runnable(stat));
        self.reported_faults = stat.as_ref().map_or(self.reported_faults, Stat::minor_faults);
        let calls = std::mem::take(&mut self.new_calls);
        self.served.running_ns += calls * per_call.running_ns;
        self.served.queued_ns += calls * per_call.queued_ns;
        let own = self.leader.live_tid().and_then(CoreTimes::of).unwrap_or_default();
        Report {
            at_ns: monotonic_ns(),
            usage,
            mapped_bytes: stat.as_ref().map_or(0, |stat| stat.field(VIRTUAL_SIZE)),
            resident_bytes: stat.map_or(0, |stat| stat.resident_bytes()),
            runnable,
            faults: self.tally.before.minor_faults.saturating_add(self.reported_faults),
            served_ns: self.served.running_ns,
            queued_ns: self.served.queued_ns + own.queued_ns,
            waited_ns: self.waited_ns,
            ..Report::default()
        }
    }
}

impl Tally {
    pub fn new(before: Usage) -> Self {
        Self { before, here: Usage::default() }
    }

    /// Counts this too as used before.
    pub fn add_before(&mut self, usage: Usage) {
        self.before += usage;
    }

    pub fn before(&self) -> Usage {
        self.before
    }

    /// Takes in what the host's kernel has told the body, and returns what the program is to be told.
    pub fn record(&mut self, rusage: &Rusage) -> Usage {
        let (told, here) = (Usage::from_rusage(rusage, 0), &mut self.here);
        let total_ns = told.user_ns.saturating_add(told.system_ns).max(here.user_ns + here.system_ns);
        here.system_ns = told.system_ns.clamp(here.system_ns, total_ns - here.user_ns);
        (here.user_ns, here.cpu_ns) = (total_ns - here.system_ns, here.cpu_ns.max(total_ns));
        (here.minor_faults, here.major_faults) = (told.minor_faults, told.major_faults);
        (here.waits, here.preemptions) = (told.waits, told.preemptions);
        here.peak_resident_kib = told.peak_resident_kib;
        self.before + self.here
    }

    pub fn of_thread(&mut self, thread: &Tracee) -> Usage {
        let Ok(stat) = thread.live_tid().and_then(Stat::of_thread) else { return self.before + self.here };
        self.count(Some(&stat), thread.tid());
        let cpu_ns = CoreTimes::of(thread.tid()).map_or(stat.user_ns() + stat.system_ns(), |it| it.running_ns);
        self.estimate(cpu_ns, stat.user_ns(), stat.system_ns())
    }

    /// The time since the last `record` is split as the sampled ticks suggest.
    fn estimate(&mut self, cpu_ns: u64, user_ticks: u64, system_ticks: u64) -> Usage {
        self.here.cpu_ns = self.here.cpu_ns.max(cpu_ns);
        let mut here = self.here;
        // A hostile body can have recorded anything.
        here.system_ns = here.system_ns.min(here.cpu_ns - here.user_ns);
        here.advance_cpu(cpu_ns, user_ticks, system_ticks);
        self.before + here
    }

    fn count(&mut self, stat: Option<&Stat>, tid: i32) {
        if let (Some(stat), Ok(status), here) = (stat, Fields::of(tid, "status"), &mut self.here) {
            (here.minor_faults, here.major_faults) = (stat.minor_faults(), stat.major_faults());
            here.peak_resident_kib = here.peak_resident_kib.max(status.number("VmHWM", 10));
            // For a process, these are only its first thread's.
            here.waits = here.waits.max(status.number("voluntary_ctxt_switches", 10));
            here.preemptions = here.preemptions.max(status.number("nonvoluntary_ctxt_switches", 10));
        }
    }
}
