//! Keeps a hung file server or disk from delaying a fatal signal, or any process but the one that waits for it. See `trace::servers`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use roam_abi::cpu::signal_bit;
use roam_abi::filter;
use roam_os::procfs::{self, CoreTimes, Fields, Stat};
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use tokio::time::{Instant, sleep};

use super::deaths::FatalSignal;
use crate::job::Job;
use crate::process::Process;
use crate::process::at_exit::AtExit;
use crate::process::kills::overdue_signal;
use crate::record::Mail;
use crate::trace::disposition::{Action, Disposition};
use crate::trace::servers;
use crate::trace::spare::Spare;

/// Nothing tells the tracer of a signal for a thread that waits in the kernel, so it looks.
const LOOK_GAP: Duration = Duration::from_secs(1);
/// Looking at so many threads takes a millisecond or two, and is followed by a rest.
const THREADS_AT_ONCE: usize = 64;
const REST: Duration = Duration::from_millis(20);

/// Under a lower limit on processes than this, spare threads could cost a process outside the job a fork, which the keeper would not see.
const ROOMY_LIMIT: u64 = 4096;

/// The looks for threads that hold up mappings take about one part in so many of the time.
const LOOK_DIVISOR: u32 = 10;
const FIRST_POLL: Duration = Duration::from_millis(1);
const LONGEST_POLL: Duration = Duration::from_millis(250);

/// Tells each process of a fatal signal that it has left untaken for two looks in a row.
pub async fn find_stuck_threads(job: Arc<Job>) {
    let (mut earlier, mut is_disk_busy) = (Vec::new(), false);
    loop {
        sleep(LOOK_GAP).await;
        let was_disk_busy = std::mem::replace(&mut is_disk_busy, procfs::is_any_waiting_for_disk());
        let may_hang = job.servers.are_mounted() || was_disk_busy && is_disk_busy;
        let (threads, mut stuck) = (if may_hang { job.tracer.running() } else { vec![] }, vec![]);
        for threads in threads.chunks(THREADS_AT_ONCE) {
            stuck.extend(threads.iter().filter_map(stuck_with_signal));
            sleep(REST).await;
        }
        for &(pid, parent, signal) in stuck.iter().filter(|found| earlier.contains(*found)) {
            // A vfork child is looked after with its parent.
            let Some(record) = job.record(pid).or_else(|| job.record(parent)) else { continue };
            if !record.inbox.borrow().iter().any(|mail| matches!(mail, Mail::Stuck(..))) {
                record.post(Mail::Stuck(pid, signal));
            }
        }
        earlier = stuck;
    }
}

/// The thread's process, the parent of that, and a signal that natively would have ended it.
fn stuck_with_signal(thread: &Tracee) -> Option<(Pid, Pid, i32)> {
    let status = Fields::of(thread.tid(), "status").ok()?;
    // The first process of a PID namespace survives what it has no handler for.
    (status.all("State").next() == Some("D") && status.words("NStgid").last() != Some("1")).then_some(())?;
    let due = (status.number("SigPnd", 16) | status.number("ShdPnd", 16)) & !status.number("SigBlk", 16);
    let is_fatal = |signal: &i32| due & signal_bit(*signal) != 0 && Action::of(&status, *signal) == Action::Terminate;
    let [pid, parent] = ["Tgid", "PPid"].map(|key| Pid(status.number(key, 10) as i32));
    Some((pid, parent, (1..=64).find(is_fatal).filter(|_| due & signal_bit(libc::SIGKILL) == 0)?))
}

impl Process {
    pub fn on_stuck(&mut self, victim: Pid, signal: i32) {
        // Dealing the signal halts a vfork child too, for which its parent may well be waiting.
        if victim != self.pid || !self.threads.has_vfork_child(self.pid) {
            self.fatal_signal.get_or_insert(FatalSignal(victim, signal));
        }
    }

    /// For a new deputy, whose thread `maker` is parked.
    pub async fn make_spare(&self, maker: &Tracee) -> anyhow::Result<()> {
        if !self.job.servers.are_mounted() {
            return Ok(());
        }
        let [processes] = procfs::limits(maker.live_tid()?, [libc::RLIMIT_NPROC])?;
        let mut spare = self.record.spare.lock().await;
        let is_unseen = processes.soft >= ROOMY_LIMIT && !self.job.servers.forgoes_spares.get();
        if is_unseen && !self.record.facts.borrow().lists_threads {
            self.job.servers.has_spares.set(true);
            *spare = Spare::make(&self.job.tracer, maker).await?;
        }
        Ok(())
    }

    /// The job does without them from now on, since it would notice them.
    pub async fn dismiss_all_spares(&self) {
        self.job.servers.forgoes_spares.set(true);
        for record in self.job.processes.all() {
            // It fails only if that process is ending, and its spare thread with it.
            let _ = record.dismiss_spare().await;
        }
        self.job.servers.has_spares.set(false);
    }

    /// For a thread that is entering a watched call. Spare threads count against the limits on processes, so they may cause a refusal.
    pub fn before_fork(&mut self, tid: Pid, nr: u64) -> io::Result<()> {
        if self.job.servers.has_spares.get() && filter::is_birth(nr) {
            self.thread(tid)?.at_exit.add(AtExit::Stop);
            self.job.servers.forking.borrow_mut().insert(tid.0);
        }
        Ok(())
    }

    /// For a thread that is leaving a call. If that was such a refusal, it makes the call again without them.
    pub async fn repeat_refused_fork(&mut self, tid: Pid) -> io::Result<()> {
        if !self.job.servers.forking.borrow_mut().remove(&tid.0) {
            return Ok(());
        }
        let tracee = self.thread(tid)?.tracee.clone();
        let registers = tracee.registers()?;
        if filter::is_birth(registers.orig_rax) && registers.result() == -i64::from(libc::EAGAIN) {
            self.dismiss_all_spares().await;
            tracee.set_registers(registers.before_call(registers.orig_rax))?;
        }
        Ok(())
    }

    /// Before the keeper reads the memory of a process at home, for a thread that has stopped. If another thread waits for a
    /// server inside `munmap`, that read would wait too, and with it the whole job. So only this process waits, until the other
    /// thread has moved on. Returns a fatal signal that has come meanwhile.
    pub async fn await_mappings(&mut self, tid: Pid, status: Status) -> Option<i32> {
        let (began, mut poll) = (Instant::now(), FIRST_POLL);
        let is_exposed = self.threads.len() > 1 && !status.is_final();
        (is_exposed && Some(began) >= self.role.native()?.next_mappings_look && self.job.servers.are_mounted())
            .then_some(())?;
        let threads = self.threads.values().map(|thread| &thread.tracee).filter(|thread| !thread.is_stopped());
        let mut holders: Vec<_> = threads
            .filter(|thread| servers::may_hold_mappings(thread))
            .filter_map(|thread| Some((thread.clone(), asleep_at_ns(thread)?)))
            .collect();
        self.role.native_mut()?.next_mappings_look = Some(began + began.elapsed() * LOOK_DIVISOR);
        while !holders.is_empty() {
            if let Status::Signal(signal) = status
                && Disposition::of(&self.threads[&tid].tracee, signal).ok()?.action == Action::Terminate
            {
                return Some(signal);
            }
            let awaited_signals = self.record.facts.borrow().awaited_signals;
            if let Some(signal) = overdue_signal(&self.job, &self.threads, tid, awaited_signals) {
                return Some(signal);
            }
            sleep(poll).await;
            poll = LONGEST_POLL.min(poll * 2);
            holders.retain(|(thread, since_ns)| asleep_at_ns(thread) == Some(*since_ns));
        }
        None
    }
}

/// The CPU time of a thread that sleeps.
fn asleep_at_ns(thread: &Tracee) -> Option<u64> {
    matches!(Stat::of_thread(thread.tid()).ok()?.state, 'S' | 'D').then_some(())?;
    Some(CoreTimes::of(thread.tid()).ok()?.running_ns)
}
