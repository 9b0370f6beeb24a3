//! Measures what a body and its threads use, on top of what they had used before they came.

use roam_os::clock::{Cpu, monotonic_ns, process_cpu_ns};
use roam_os::procfs::{self, Fields, Stat};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{News, Report};
use roam_protocol::local::Guest;
use roam_protocol::usage::Usage;

use crate::title::Title;

pub struct Meter {
    pid: Pid,
    leader: Tracee,
    tally: Tally,
    /// `None` until the body has its memory.
    title: Option<Title>,
}

#[derive(Clone, Copy, Default)]
pub struct Tally {
    before: Usage,
    here: Usage,
}

impl Meter {
    pub fn new(pid: Pid, leader: Tracee, before: Usage) -> Self {
        Self { pid, leader, tally: Tally::new(before), title: None }
    }

    pub fn guest(&self, arriving_under: Option<u64>) -> Guest {
        Guest { pid: self.pid, host_pid: self.leader.tid(), arriving_under }
    }

    pub fn watch_title(&mut self) {
        self.title.get_or_insert_default();
    }

    pub fn new_title(&mut self) -> Option<News> {
        self.title.as_mut()?.change(&self.leader)
    }

    pub fn count_local_call(&mut self) {
        self.tally.here.local_calls += 1;
    }

    pub fn count_late_call(&mut self) {
        self.tally.here.late_calls += 1;
    }

    pub fn count_lent_read(&mut self, bytes: u64) {
        self.tally.here.lent_reads += 1;
        self.tally.here.lent_bytes += bytes;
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

    pub fn report(&mut self) -> Report {
        let (usage, stat) = (self.cpu(), self.leader.live_tid().and_then(Stat::of_process).ok());
        let runnable = stat.as_ref().map_or(0, |stat| procfs::threads_in(&['R'], self.leader.tid(), stat));
        Report { at_ns: monotonic_ns(), usage, resident_bytes: stat.map_or(0, |stat| stat.resident_bytes()), runnable }
    }
}

impl Tally {
    pub fn new(before: Usage) -> Self {
        Self { before, here: Usage::default() }
    }

    pub fn of_thread(&mut self, thread: &Tracee) -> Usage {
        if let Ok(stat) = thread.live_tid().and_then(Stat::of_thread) {
            let cpu_ns = procfs::thread_cpu_ns(thread.tid()).unwrap_or(stat.user_ns() + stat.system_ns());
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
