//! `roam kill`: one signal to all of a job's processes, and to the children whose forks it has crossed.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use roam_abi::cpu::signal_bit;
use roam_os::locked::Locked;
use roam_os::procfs::Fields;
use roam_os::tracer::Tracer;
use roam_protocol::Pid;
use roam_protocol::local::asks_to_end;

use super::Processes;

/// Several times as long as it takes to adopt the child of a parent that was killed in its fork.
const CROSSING: Duration = Duration::from_secs(10);
/// A fork that ends later than this after the signal is not taken to have been under way.
const FORK: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Broadcast {
    /// With those that have got it.
    latest: Locked<Option<(i32, Instant, BTreeSet<Pid>)>>,
    undecided: Locked<Vec<Undecided>>,
}

/// A child whose parent had the signal blocked and pending. Shells and `posix_spawn` block it just for the fork, which has then
/// crossed it. Other programs leave it pending, and go on with their work.
struct Undecided {
    child: Pid,
    parent: Pid,
    signal: i32,
    sent: Instant,
    born: Instant,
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
            if asks_to_end(signal) && tracer.is_job_stopped(pid) {
                tracer.signal_process(pid, libc::SIGCONT);
            }
        }
        *latest = Some((signal, Instant::now(), pids));
    }

    pub fn has_just_sent(&self, pid: Pid, signal: i32) -> bool {
        let latest = self.latest.borrow();
        latest
            .as_ref()
            .is_some_and(|(it, sent, pids)| *it == signal && sent.elapsed() < CROSSING && pids.contains(&pid))
    }

    /// The process has stopped. If it has yet to take the signal, that stop was under way when the signal was sent.
    pub fn note_stopped(&self, pid: Pid, tracer: &Tracer) {
        let latest = self.latest.borrow();
        let is_untaken = |signal| {
            Fields::of(pid.0, "status").is_ok_and(|status| {
                status.number("ShdPnd", 16) & !status.number("SigBlk", 16) & signal_bit(signal) != 0
            })
        };
        if let Some((signal, sent, _)) = *latest
            && asks_to_end(signal)
            && sent.elapsed() < CROSSING
            && is_untaken(signal)
        {
            tracer.signal_process(pid.0, libc::SIGCONT);
        }
    }

    /// A child that was born before its parent took the signal gets it too. One that a handler starts does not.
    pub fn pass_on_to(&self, newborn: Pid, forker: Option<Pid>, tracer: &Tracer) {
        let latest = self.latest.borrow();
        let missed = latest.as_ref().filter(|(_, sent, pids)| sent.elapsed() < CROSSING && !pids.contains(&newborn));
        let Some(&(signal, sent, _)) = missed else { return };
        let has = |status: &Fields, key| status.number(key, 16) & signal_bit(signal) != 0;
        match forker.and_then(|forker| Fields::of(forker.0, "status").ok()) {
            Some(status) if !has(&status, "ShdPnd") => {}
            Some(status) if has(&status, "SigBlk") => {
                let (parent, mut undecided) = (Pid(status.number("Tgid", 10) as i32), self.undecided.borrow_mut());
                undecided.retain(|it| it.sent.elapsed() < CROSSING);
                undecided.push(Undecided { child: newborn, parent, signal, sent, born: Instant::now() });
            }
            _ => tracer.signal_process(newborn.0, signal),
        }
    }

    /// A process is about to take a signal. If that ends it, so it does the children that it has had while it blocked the signal.
    pub fn note_taken(&self, parent: Pid, signal: i32, is_fatal: impl Fn() -> bool, tracer: &Tracer) {
        let is_it = |it: &mut Undecided| (it.parent, it.signal) == (parent, signal);
        let decided = Vec::from_iter(self.undecided.borrow_mut().extract_if(.., is_it));
        for Undecided { child, sent, born, .. } in decided {
            if sent.elapsed() < CROSSING && (born - sent < FORK || is_fatal()) {
                tracer.signal_process(child.0, signal);
            }
        }
    }
}
