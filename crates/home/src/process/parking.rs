//! Stopping threads and letting them go again, so that they cannot tell.

use std::io;
use std::time::Duration;

use anyhow::ensure;
use roam_abi::cpu::Registers;
use roam_abi::waits;
use roam_image::interrupted::is_restart;
use roam_os::clock::monotonic_ns;
use roam_os::procfs::Fields;
use roam_os::tracee::Status;
use roam_protocol::Pid;
use roam_protocol::link::Order;
use roam_stub::code;
use tokio::time::Instant;

use super::signals::MOST_AT_ONCE;
use super::{Process, Thread};
use crate::desk::Review;
use crate::owed::{Entry, Owed};

/// A thread that does not stop within this is waiting for a disk or a network file system.
const HALT_PATIENCE: Duration = Duration::from_secs(2);
/// That time is counted in spells, so that a pause of home itself uses up only one.
const HALT_SPELLS: u32 = 10;

impl Process {
    /// Takes a thread that has trapped out of whatever call it was in, and notes what that call owes it.
    pub(super) fn park(&mut self, tid: Pid) -> io::Result<()> {
        let thread = self.thread(tid)?;
        let registers = waits::without_restart_call(thread.tracee.registers()?);
        if let Some(nr) = registers.call() {
            thread.entry.began_ns.get_or_insert_with(monotonic_ns);
            let owed = Owed::of(&thread.tracee, &registers, thread.entry).filter(|_| !thread.is_idling(&registers));
            if owed.is_some() {
                thread.entry.unwrite_time_left(&thread.tracee, nr, &registers.args());
            }
            let is_undone = owed.is_some() || is_restart(registers.result());
            thread.tracee.set_registers(if is_undone {
                registers.before_call(nr)
            } else {
                registers.outside_call()
            })?;
            thread.owed = owed;
        }
        if thread.owed.is_none() && thread.desk.is_none() {
            thread.entry.began_ns = None;
        }
        thread.parked = true;
        Ok(())
    }

    /// Parks every thread. They stay so until `release_all`.
    pub(super) async fn halt(&mut self) -> anyhow::Result<()> {
        self.halting = true;
        for thread in self.threads.values().filter(|thread| !thread.parked) {
            // One that has just died has a status to say so.
            let _ = thread.tracee.interrupt();
        }
        self.await_halt().await
    }

    async fn await_halt(&mut self) -> anyhow::Result<()> {
        let (mut deadline, mut spells) = (Instant::now() + HALT_PATIENCE / HALT_SPELLS, 0);
        loop {
            if let Some((tid, status)) = self.next_status() {
                if let Err(error) = self.on_status(tid, status).await {
                    self.stumble(&error);
                }
            } else if self.threads.values().all(|thread| thread.parked) {
                ensure!(!self.threads.is_empty(), "it has ended");
                return Ok(());
            } else if !self.wait_for_wakeup(Some(deadline)).await {
                (deadline, spells) = (Instant::now() + HALT_PATIENCE / HALT_SPELLS, spells + 1);
                ensure!(spells < HALT_SPELLS, "it is in a call that cannot be interrupted");
            }
        }
    }

    /// Halts, with no thread left between a signal's arrival and its handler. A body would run on without the signal,
    /// and `raise` would return too soon.
    pub(super) async fn halt_for_move(&mut self) -> anyhow::Result<()> {
        self.halt().await?;
        for _ in 0..MOST_AT_ONCE {
            let Some(thread) = self.threads.values_mut().find(|thread| is_due_a_signal(thread)) else { break };
            // No other thread can take the signal, so this one stops for it before its next instruction.
            thread.parked = false;
            thread.tracee.resume(0)?;
            self.await_halt().await?;
            if self.recall.is_some() {
                break;
            }
        }
        Ok(())
    }

    pub(super) async fn release_all(&mut self) -> anyhow::Result<()> {
        self.halting = false;
        let mut outcome = Ok(());
        for tid in self.tids() {
            let thread = self.thread(tid)?;
            let is_waiting =
                thread.resting.is_some() || thread.desk.as_ref().is_some_and(|desk| desk.waiting.is_some());
            if thread.parked {
                outcome = outcome.and(self.release(tid).await);
            } else if is_waiting {
                let _ = thread.tracee.interrupt();
            }
        }
        outcome
    }

    /// Lets a parked thread go on, unless something still keeps it.
    pub(super) async fn release(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.tell_job_control(tid)?;
        self.thread(tid)?.kill = None;
        if self.halting || self.thread(tid)?.lent_to.is_some() {
            return Ok(());
        }
        if !self.thread(tid)?.tracee.is_job_stopped() && self.thread(tid)?.desk.is_some() {
            self.do_deskwork(tid).await?;
        }
        let (is_held, thread) = (self.is_held(), self.thread(tid)?);
        if thread.tracee.is_job_stopped() {
            thread.parked = false;
            // Only a trap can be listened at. From any other stop, get to one first.
            return Ok(thread.tracee.listen().or_else(|_| thread.tracee.resume_to_trap(0))?);
        }
        if thread.lent_to.is_some() || thread.desk.as_ref().is_some_and(|desk| desk.remainder.is_some()) {
            return Ok(());
        }
        thread.parked = false;
        if let Some(owed) = thread.owed {
            let registers = thread.tracee.registers()?;
            let Some(result) = owed.expired(registers.rax) else { return self.reenter(tid).await };
            thread.tracee.set_registers(registers.after_call(result))?;
            (thread.owed, thread.entry.began_ns, thread.has_errand) = (None, None, false);
            thread.desk.iter_mut().for_each(|desk| desk.review(Review::Closed));
        }
        if is_held && thread.desk.is_none() {
            self.lay_to_rest(tid)?;
        }
        self.resume(tid, 0)
    }

    /// Stops the process or lets it go on, wherever it is, as the job's policy now wants.
    pub(super) async fn hold_or_release(&mut self) -> anyhow::Result<()> {
        self.placing.follow_policy();
        self.tids().into_iter().try_for_each(|tid| self.tell_job_control(tid))?;
        if !self.is_held() {
            return self.release_all().await;
        }
        for thread in self.threads.values().filter(|thread| !thread.parked && thread.resting.is_none()) {
            // One that has just died has a status to say so.
            let _ = thread.tracee.interrupt();
        }
        Ok(())
    }

    /// A body thread stops and continues with its deputy thread, and stops while its process is held.
    pub(super) fn tell_job_control(&mut self, tid: Pid) -> io::Result<()> {
        let job_stopped = self.thread(tid)?.tracee.is_job_stopped();
        self.placing.set_job_stopped(job_stopped);
        let stopped = job_stopped || self.record.facts.borrow().held_away;
        let thread = self.thread(tid)?;
        if thread.desk.as_mut().is_some_and(|desk| std::mem::replace(&mut desk.told_stopped, stopped) != stopped) {
            self.order(Order::JobStopped { tid, stopped });
        }
        Ok(())
    }

    /// Puts a thread back inside the call that it was taken out of. Signals wait until it is in: one whose handler ran
    /// just before would leave a `pause` asleep for ever.
    async fn reenter(&mut self, tid: Pid) -> anyhow::Result<()> {
        let (flood, thread) = (self.ignored.flood(), self.thread(tid)?);
        let (tracee, mut signal) = (thread.tracee.clone(), 0);
        let registers = tracee.registers()?;
        Entry::fault_in(&tracee, registers.rax, &registers).await;
        let mask = tracee.mask()?;
        tracee.set_mask(u64::MAX)?;
        loop {
            tracee.resume_to_call(std::mem::take(&mut signal))?;
            match tracee.stop().await? {
                Status::Syscall if tracee.registers()?.call().is_some() => break,
                Status::Signal(arrived) => signal = arrived,
                Status::GroupStop => {
                    tracee.set_mask(mask)?;
                    self.tell_job_control(tid)?;
                    return Ok(tracee.listen()?);
                }
                _ => {}
            }
        }
        tracee.set_mask(mask)?;
        let owed = thread.owed.take().unwrap_or_default();
        thread.enter_rest_of_call(owed, flood)?;
        self.resume(tid, 0)
    }
}

impl Thread {
    /// For a thread that is entering again the call whose exit it was wound back from.
    pub(super) fn resume_call(&mut self, owed: Owed, flood: u64) -> io::Result<()> {
        let registers = self.tracee.registers()?;
        self.entry.unwrite_time_left(&self.tracee, registers.orig_rax, &registers.args());
        self.enter_rest_of_call(owed, flood)
    }

    /// Changes the call that the thread is entering into what is left of it.
    fn enter_rest_of_call(&mut self, owed: Owed, flood: u64) -> io::Result<()> {
        let registers = self.tracee.registers()?;
        self.entry.note(&self.tracee, registers.orig_rax, &registers.args());
        self.entry.deadline_ns = owed.deadline_ns.or(self.entry.deadline_ns);
        self.resumed = Some(owed.enter(&self.tracee, flood)?);
        Ok(())
    }

    /// Whether its call is the stub's own rather than the program's.
    pub(super) fn is_idling(&self, registers: &Registers) -> bool {
        self.desk.is_some() && registers.rip != code::served()
    }
}

/// A thread that is to go back into a call takes its signals there.
fn is_due_a_signal(thread: &Thread) -> bool {
    let has_one = |status: Fields| {
        (status.number("SigPnd", 16) | status.number("ShdPnd", 16)) & !status.number("SigBlk", 16) != 0
    };
    let can_run = !thread.is_in_call() && thread.lent_to.is_none() && !thread.tracee.is_job_stopped();
    can_run && Fields::of(thread.tracee.tid(), "status").is_ok_and(has_one)
}
