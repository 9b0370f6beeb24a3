//! `roam kill`: one signal to all of a job's processes, and to the children whose forks it has crossed.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use roam_abi::cpu::signal_bit;
use roam_os::locked::Locked;
use roam_os::procfs::Fields;
use roam_os::tracer::Tracer;
use roam_protocol::Pid;

use super::Processes;

/// Several times as long as it takes to adopt the child of a parent that was killed in its fork.
const CROSSING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Broadcast {
    /// With those that have got it.
    latest: Locked<Option<(i32, Instant, BTreeSet<Pid>)>>,
}

impl Broadcast {
    pub fn send(&self, signal: i32, processes: &Processes, tracer: &Tracer) {
        // No newborn is looked at until its parent has the signal.
        let mut latest = self.latest.borrow_mut();
        let mut pids = BTreeSet::new();
        for record in processes.all() {
            pids.insert(record.pid);
            pids.extend(&record.facts.borrow().vfork_children);
        }
        for &Pid(pid) in &pids {
            tracer.signal_process(pid, signal);
            // As a shell does, since a stopped process would not end before somebody continued it.
            let asks_to_end = matches!(signal, libc::SIGHUP | libc::SIGINT | libc::SIGQUIT | libc::SIGTERM);
            if asks_to_end && tracer.is_job_stopped(pid) {
                tracer.signal_process(pid, libc::SIGCONT);
            }
        }
        *latest = Some((signal, Instant::now(), pids));
    }

    /// A child that was born before its parent took the signal gets it too. One that a handler starts does not.
    pub fn pass_on_to(&self, newborn: Pid, parent: Option<Pid>, tracer: &Tracer) {
        let latest = self.latest.borrow();
        let missed = latest.as_ref().filter(|(_, sent, pids)| sent.elapsed() < CROSSING && !pids.contains(&newborn));
        let Some(&(signal, ..)) = missed else { return };
        let parent = parent.and_then(|parent| Fields::of(parent.0, "status").ok());
        if parent.is_none_or(|status| status.number("ShdPnd", 16) & signal_bit(signal) != 0) {
            tracer.signal_process(newborn.0, signal);
        }
    }
}
