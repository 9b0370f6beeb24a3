//! Keeps `kill` from returning while a threaded process that it has killed still runs.
//!
//! Natively, a fatal signal ends every thread before `kill` returns. A traced process dies only once one thread has stopped
//! for the signal and been resumed. Until then its other threads run on, and could answer the killer or exit by themselves.

use std::io;
use std::time::Duration;

use roam_abi::cpu::signal_bit;
use roam_os::procfs::{Fields, Stat};
use roam_protocol::Pid;
use tokio::time::Instant;

use super::Process;
use crate::disposition::Action;

/// A victim that takes longer is frozen for a move, or busy freeing its memory.
const PATIENCE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(1);
const PROCESS_GROUP_FIELD: usize = 5;

/// A `kill` that is going to end threaded processes of the job.
pub(super) struct Kill {
    victims: Vec<Pid>,
    deadline: Instant,
    /// Set once the call is done and its thread is parked.
    pub next_look: Option<Instant>,
}

impl Process {
    /// For a thread that is entering `kill`.
    pub(super) fn foresee_kill(&self, tid: Pid, args: &[u64; 6]) -> Option<Kill> {
        let group_of = |pid: Pid| Stat::of_thread(pid.0).ok().map(|stat| stat.field(PROCESS_GROUP_FIELD));
        let members = |group| {
            let pids = self.job.processes.borrow().keys().copied().collect::<Vec<_>>();
            pids.into_iter().filter(|pid| group_of(*pid) == Some(group)).collect()
        };
        let mut victims: Vec<_> = match args[0] as i32 {
            0 => members(group_of(tid)?),
            pid @ 1.. => vec![Pid(pid)],
            group => members(group.unsigned_abs().into()),
        };
        victims.retain(|pid| self.dies_with_threads(*pid, args[1] as i32).unwrap_or(false));
        (!victims.is_empty()).then(|| Kill { victims, deadline: Instant::now() + PATIENCE, next_look: None })
    }

    fn dies_with_threads(&self, pid: Pid, signal: i32) -> Option<bool> {
        // A thread shows the signals that it is waiting for as unblocked.
        let is_awaited = self.job.record(pid)?.facts.borrow().awaited_signals & signal_bit(signal) != 0;
        let status = Fields::of(pid.0, "status").ok()?;
        let is_fatal = Action::of(&status, signal) == Action::Terminate && !self.job.tracer.is_job_stopped(pid.0);
        if is_awaited || !is_fatal || status.number("Threads", 10) < 2 {
            return Some(false);
        }
        let tids = std::fs::read_dir(format!("/proc/{pid}/task")).ok()?;
        let mut statuses =
            tids.filter_map(|entry| Fields::of(entry.ok()?.file_name().to_str()?.parse().ok()?, "status").ok());
        Some(statuses.any(|status| status.number("SigBlk", 16) & signal_bit(signal) == 0))
    }

    /// For a thread that is leaving a call. Returns true if it has been parked to wait for its victims.
    pub(super) fn awaits_victims(&mut self, tid: Pid) -> io::Result<bool> {
        let thread = self.thread(tid)?;
        let Some(kill) = thread.kill.take() else { return Ok(false) };
        if thread.tracee.registers()?.result() != 0 {
            return Ok(false);
        }
        thread.kill = Some(Kill { next_look: Some(Instant::now() + POLL), ..kill });
        self.park(tid).map(|()| true)
    }

    pub(super) fn look_at_victims(&mut self) -> io::Result<()> {
        let now = Instant::now();
        for thread in self.threads.values_mut() {
            let Some(kill) = thread.kill.as_mut().filter(|kill| kill.next_look.is_some()) else { continue };
            kill.next_look = Some(now + POLL);
            if now >= kill.deadline || kill.victims.iter().all(|pid| self.job.record(*pid).is_none()) {
                (thread.kill, thread.parked) = (None, false);
                thread.tracee.resume_to_trap(0)?;
            }
        }
        Ok(())
    }
}
