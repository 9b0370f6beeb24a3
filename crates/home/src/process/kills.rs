//! Keeps `kill` from returning while a threaded process that it has killed still runs, and that process from outrunning the signal.
//!
//! Natively, a fatal signal ends every thread before `kill` returns. A traced process dies only once one thread has stopped
//! for the signal and been resumed. Until then its other threads run on, and could answer the killer or exit by themselves.
//! A later signal could even take the place of the first, so a further `kill` of any such process waits for its end.

use std::sync::Arc;
use std::time::Duration;

use roam_abi::cpu::signal_bit;
use roam_os::procfs::{Fields, Stat};
use roam_os::sendings;
use roam_protocol::Pid;
use tokio::time::Instant;

use super::Process;
use super::thread::{Thread, Threads};
use crate::job::Job;
use crate::record::Record;
use crate::trace::containers::is_first_process;
use crate::trace::disposition::Action;

/// A victim that takes longer is frozen for a move, or busy freeing its memory.
const PATIENCE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(1);

/// A `kill` that is going to end threaded processes of the job.
pub struct Kill {
    victims: Vec<Pid>,
    deadline: Instant,
    /// Set once the call is done and its thread is parked.
    next_look: Option<Instant>,
}

impl Kill {
    /// For a thread that is entering `kill`.
    pub fn foresee(job: &Job, tid: Pid, args: &[u64; 6]) -> Option<Kill> {
        let (signal, deadline) = (args[1] as i32, Instant::now() + PATIENCE);
        let mut victims = if signal == libc::SIGKILL { Vec::new() } else { targets(job, tid, args) };
        victims.retain(|record| {
            let Some(threads) = dying_threads(job, record, signal) else { return false };
            record.facts.borrow_mut().doom = Some((signal, deadline.into_std()));
            threads > 1
        });
        let victims = Vec::from_iter(victims.iter().map(|record| record.pid));
        (!victims.is_empty()).then_some(Kill { victims, deadline, next_look: None })
    }

    pub fn next_look(&self) -> Option<Instant> {
        self.next_look
    }

    pub fn start_waiting(&mut self) {
        self.next_look = Some(Instant::now() + POLL);
    }

    /// Whether a thread that is waiting may go on.
    pub fn look(&mut self, job: &Job) -> bool {
        let Some(next_look) = &mut self.next_look else { return false };
        *next_look = Instant::now() + POLL;
        Instant::now() >= self.deadline || self.victims.iter().all(|pid| job.record(*pid).is_none())
    }
}

impl Process {
    /// For a parked thread that is about to go on. If a fatal signal has made it trap, the process is dealt that instead.
    pub fn dies_at_trap(&mut self, tid: Pid) -> bool {
        let can_run = |thread: &Thread| thread.slot.is_none() && !thread.tracee.is_job_stopped();
        self.threads.len() > 1
            && sendings::may_be_doomed(self.pid.0)
            && self.threads.get(&tid).is_some_and(can_run)
            && !(self.catch_up.is_under_way() || self.is_behind_for(Action::Terminate))
            && self.dies_instead(tid, libc::SYS_exit_group as u64)
    }
}

/// The processes of the job that a `kill` by this thread is for.
fn targets(job: &Job, tid: Pid, args: &[u64; 6]) -> Vec<Arc<Record>> {
    let group_of = |pid: Pid| Stat::of_thread(pid.0).ok().map(|stat| stat.group());
    let group = match args[0] as i32 {
        0 => group_of(tid),
        pid @ 1.. => return Vec::from_iter(job.record(Pid(pid))),
        group => group.checked_neg(),
    };
    job.processes.all().into_iter().filter(|record| group.is_some() && group_of(record.pid) == group).collect()
}

/// For a thread of `caller` that is entering `kill`. Returns once those whom another signal is ending have their status.
pub async fn await_earlier_kills(job: &Job, caller: Pid, tid: Pid, args: &[u64; 6]) {
    const FLAGS_FIELD: usize = 9;
    let is_alive =
        |pid: Pid| Stat::of_thread(pid.0).is_ok_and(|it| it.field(FLAGS_FIELD) & libc::PF_EXITING as u64 == 0);
    for record in targets(job, tid, args).iter().filter(|record| record.pid != caller) {
        let doom = record.facts.borrow().doom.filter(|(signal, _)| *signal != args[1] as i32);
        while doom.is_some_and(|(_, deadline)| Instant::now() < deadline.into()) && is_alive(record.pid) {
            tokio::time::sleep(POLL).await;
        }
    }
}

/// How many threads the process has, if the signal is going to end it.
fn dying_threads(job: &Job, record: &Record, signal: i32) -> Option<u64> {
    // A thread shows the signals that it is waiting for as unblocked.
    let (pid, is_awaited) = (record.pid, record.facts.borrow().awaited_signals & signal_bit(signal) != 0);
    let status = Fields::of(pid.0, "status").ok()?;
    if is_awaited || Action::of(&status, signal) != Action::Terminate || job.tracer.is_job_stopped(pid.0) {
        return None;
    }
    let tids = std::fs::read_dir(format!("/proc/{pid}/task")).ok()?;
    let mut statuses =
        tids.filter_map(|entry| Fields::of(entry.ok()?.file_name().to_str()?.parse().ok()?, "status").ok());
    (accepts(&status, signal) || statuses.any(|status| accepts(&status, signal))).then(|| status.number("Threads", 10))
}

/// A first thread that has ended before the others still shows the mask that it had.
fn accepts(status: &Fields, signal: i32) -> bool {
    status.number("SigBlk", 16) & signal_bit(signal) == 0 && !matches!(status.all("State").next(), Some("Z" | "X"))
}

/// For a native thread that is entering a call afresh: whether `overdue_signal` may find one that was sent to the whole process.
/// This reads one thread's status rather than all. `PTRACE_PEEKSIGINFO` would miss a signal whose details found no room.
pub fn has_untaken_signal(job: &Job, threads: &Threads, tid: Pid) -> bool {
    let is_native = |thread: &Thread| thread.slot.is_none() && thread.resumed.is_none() && threads.has_rivals(thread);
    if !threads.get(&tid).is_some_and(is_native) {
        return false;
    }
    let has_fatal = |status: Fields| {
        let pending = status.number("ShdPnd", 16);
        (1..=64).any(|signal| pending & signal_bit(signal) != 0 && Action::of(&status, signal) == Action::Terminate)
    };
    // In this order, since a signal that leaves the queue meanwhile has stopped its thread by the time that it is seen gone.
    if Fields::of(tid.0, "status").is_ok_and(has_fatal) {
        return true;
    }
    let others = || threads.values().filter(|thread| thread.tracee.tid() != tid.0);
    job.tracer.collect_signals(others().map(|thread| thread.tracee.tid()));
    others().any(|thread| thread.tracee.signal_in_hand().or(thread.fatal_signal).is_some())
}

/// For a thread that is about to write, to change a file or to end the others, by an exit or an exec, or that has forked: a signal that natively would have ended them all by now.
pub fn overdue_signal(job: &Job, threads: &Threads, tid: Pid, awaited_signals: u64) -> Option<i32> {
    let group = threads.get(&tid).filter(|thread| threads.has_rivals(thread))?.group;
    // In this order, since a signal that leaves a queue meanwhile has stopped its thread by the time that it is seen gone.
    let members = threads.values().filter(|thread| thread.group == group);
    let statuses: Vec<_> =
        members.filter_map(|thread| Some((thread, Fields::of(thread.tracee.tid(), "status").ok()?))).collect();
    statuses.into_iter().find_map(|(thread, status)| {
        job.tracer.collect_signal(thread.tracee.tid());
        let taken = thread.tracee.signal_in_hand().or(thread.fatal_signal).map_or(0, signal_bit);
        let pending = (status.number("SigPnd", 16) | status.number("ShdPnd", 16)) & !awaited_signals;
        let is_fatal = |signal: &i32| {
            (taken | pending) & signal_bit(*signal) != 0
                && accepts(&status, *signal)
                && Action::of(&status, *signal) == Action::Terminate
        };
        // The first process of a PID namespace survives what it has no handler for.
        let is_mortal = !is_first_process(&status);
        (1..=64).find(is_fatal).filter(|signal| is_mortal && *signal != libc::SIGKILL)
    })
}
