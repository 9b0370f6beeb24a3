//! Measures what a body and its threads use, on top of what they had used before they came.

use roam_os::clock::{Cpu, monotonic_ns, process_cpu_ns};
use roam_os::procfs::{self, CoreTimes, Fields, Stat};
use roam_os::tracee::Tracee;
use roam_protocol::link::{News, Report};
use roam_protocol::usage::Usage;

use super::title::Title;

/// A call that takes longer than this is waiting for something other than home.
const SHORT_CALL_NS: u64 = 200_000_000;

pub struct Meter {
    leader: Tracee,
    tally: Tally,
    /// The calls that the runner has dealt with since the last report, and the page faults here up to then.
    new_calls: u64,
    reported_faults: u64,
    /// Its part of the runner's times.
    served: CoreTimes,
    waited_ns: u64,
    /// `None` until the body has its memory.
    title: Option<Title>,
}

#[derive(Clone, Copy, Default)]
pub struct Tally {
    before: Usage,
    here: Usage,
}

impl Meter {
    pub fn new(leader: Tracee, before: Usage) -> Self {
        let (new_calls, reported_faults, served, waited_ns, title) = Default::default();
        Self { leader, tally: Tally::new(before), new_calls, reported_faults, served, waited_ns, title }
    }

    pub fn watch_title(&mut self) {
        self.title.get_or_insert_default();
    }

    pub fn new_title(&mut self) -> Option<News> {
        self.title.as_mut()?.change(&self.leader)
    }

    pub fn count_local_call(&mut self) {
        self.tally.here.local_calls += 1;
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

    pub fn resident_bytes(&self) -> u64 {
        self.leader.live_tid().and_then(Stat::of_thread).map_or(0, |stat| stat.resident_bytes())
    }

    pub fn count_late_call(&mut self) {
        self.tally.here.late_calls += 1;
    }

    pub fn count_cached_read(&mut self, bytes: u64) {
        self.tally.here.cached_reads += 1;
        self.tally.here.cached_bytes += bytes;
    }

    /// Brings only the CPU time up to date, which is cheap.
    pub fn cpu(&mut self) -> Usage {
        let read = |which| self.leader.live_tid().and_then(|pid| process_cpu_ns(pid, which)).unwrap_or(0);
        let (user_ns, both_ns) = (read(Cpu::UserTicks), read(Cpu::UserAndSystemTicks));
        self.tally.here.advance_cpu(read(Cpu::Total), user_ns, both_ns.saturating_sub(user_ns));
        self.tally.total()
    }

    pub fn all(&mut self) -> Usage {
        if let Ok(tid) = self.leader.live_tid() {
            self.tally.count(Stat::of_process(tid).ok().as_ref(), tid);
        }
        self.cpu()
    }

    pub fn report(&mut self, per_call: CoreTimes) -> Report {
        let (usage, stat) = (self.cpu(), self.leader.live_tid().and_then(Stat::of_process).ok());
        let runnable = stat.as_ref().map_or(0, |stat| procfs::threads_in(&['R'], self.leader.tid(), stat));
        self.reported_faults = stat.as_ref().map_or(self.reported_faults, Stat::minor_faults);
        let calls = std::mem::take(&mut self.new_calls);
        self.served.running_ns += calls * per_call.running_ns;
        self.served.queued_ns += calls * per_call.queued_ns;
        let own = self.leader.live_tid().and_then(CoreTimes::of).unwrap_or_default();
        Report {
            at_ns: monotonic_ns(),
            usage,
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

    pub fn of_thread(&mut self, thread: &Tracee) -> Usage {
        if let Ok(stat) = thread.live_tid().and_then(Stat::of_thread) {
            let cpu_ns = CoreTimes::of(thread.tid()).map_or(stat.user_ns() + stat.system_ns(), |it| it.running_ns);
            self.here.advance_cpu(cpu_ns, stat.user_ns(), stat.system_ns());
            self.count(Some(&stat), thread.tid());
        }
        self.total()
    }

    fn count(&mut self, stat: Option<&Stat>, tid: i32) {
        if let (Some(stat), Ok(status)) = (stat, Fields::of(tid, "status")) {
            (self.here.minor_faults, self.here.major_faults) = (stat.minor_faults(), stat.major_faults());
            self.here.peak_resident_kib = self.here.peak_resident_kib.max(status.number("VmHWM", 10));
            self.here.waits = status.number("voluntary_ctxt_switches", 10);
            self.here.preemptions = status.number("nonvoluntary_ctxt_switches", 10);
        }
    }

    fn total(&self) -> Usage {
        self.before + self.here
    }
}
