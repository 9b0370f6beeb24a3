//! Parking all of a process's threads, and letting them go again unless something still keeps them.

use crate::process::moving::{Waits, deputy};
use crate::record::Mail;
use crate::trace::call_name::CallName;
use crate::trace::interrupted::{Entry, Interrupted};
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use anyhow::{bail, ensure};
use roam_abi::cpu::signal_bit;
use roam_os::tracee::Status;
use roam_protocol::link::{News, Order};
use roam_protocol::{Pid, lease};
use tokio::time::Instant;

use crate::calls::duplicate::Affected;
use crate::process::Process;
use crate::process::serving::signals::MOST_AT_ONCE;
use crate::process::thread::{State, Thread};
use crate::trace::disposition::{FAULTS, ignored_signals};

/// A thread that does not stop within this is waiting for a disk or a network file system.
const HALT_PATIENCE: Duration = Duration::from_secs(2);
/// That time is counted in spells, so that a pause of home itself uses up only one.
const HALT_SPELLS: u32 = 10;
const BRIEF_SPELLS: u32 = 2;
/// No signal wakes a thread that is held in a ptrace stop, so the keeper looks for one this often.
const HELD_POLL: Duration = Duration::from_millis(200);

impl Process {
    /// Parks every thread. They stay so until `release_all`.
    pub async fn halt(&mut self) -> anyhow::Result<()> {
        self.stand_in(true).await?;
        self.begin_halt(&[]);
        self.await_halt(None, HALT_SPELLS).await
    }

    /// The same for a death, which needs only one thread parked and so should not wait long for the others.
    pub async fn halt_briefly(&mut self) -> anyhow::Result<()> {
        self.begin_halt(&[]);
        self.await_halt(None, BRIEF_SPELLS).await
    }

    fn begin_halt(&mut self, standing: &[Pid]) {
        self.halting = true;
        self.take_niceness_back();
        self.close_duplicates(Affected::All);
        self.threads.interrupt(|thread| !thread.is_parked() && !standing.contains(&Pid(thread.tracee.tid())));
    }

    /// A halt for a move names the threads that are to stay in their calls. One that stops by itself is parked like the others.
    async fn await_halt(&mut self, mut standing: Option<&mut Vec<Pid>>, most_spells: u32) -> anyhow::Result<()> {
        let is_for_move = standing.is_some();
        let (mut deadline, mut spells) = (Instant::now() + HALT_PATIENCE / HALT_SPELLS, 0);
        loop {
            let stands = |tid| standing.as_ref().is_some_and(|standing| standing.contains(tid));
            if let Some((tid, status)) = self.threads.next_status() {
                standing.iter_mut().for_each(|standing| standing.retain(|other| *other != tid));
                if let Err(error) = self.on_status(tid, status).await {
                    self.fail(&error);
                }
            } else if self.threads.iter().all(|(tid, thread)| thread.is_parked() || stands(tid)) {
                ensure!(!self.threads.is_empty(), "it has ended");
                return Ok(());
            } else if is_for_move && self.role.is_native() && self.threads.has_vfork_child(self.pid) {
                // The parent cannot stop until the child has exec'd, and the child would be parked.
                bail!("it is in the middle of a vfork");
            } else if !self.wait_for_wakeup(Some(deadline)).await {
                (deadline, spells) = (Instant::now() + HALT_PATIENCE / HALT_SPELLS, spells + 1);
                ensure!(spells < most_spells, "it is in a call that cannot be interrupted");
            }
        }
    }

    /// Halts, with no thread left between a signal's arrival and its handler. A body would run on without the signal,
    /// and `raise` would return too soon.
    pub async fn halt_for_move(&mut self, waits: Waits) -> anyhow::Result<()> {
        self.await_queues().await?;
        let mut standing = if waits == Waits::Stand { self.visible_waiters() } else { Vec::new() };
        self.stand_in(waits == Waits::StandIn).await?;
        self.begin_halt(&standing);
        self.await_halt(Some(&mut standing), HALT_SPELLS).await?;
        for tid in self.threads.tids().into_iter().filter(|tid| !standing.contains(tid)) {
            self.review_stand_in(tid).await?;
        }
        self.publish_states();
        let mut turns = BTreeMap::new();
        while let Some(tid) = self.next_signalled(&turns) {
            let thread = self.thread(tid)?;
            // No other thread can take the signal, so this one stops for it before its next instruction.
            thread.state = State::Running;
            thread.tracee.resume(0)?;
            self.await_halt(Some(&mut standing), HALT_SPELLS).await?;
            // A signal that has to be taken at home stays pending.
            *turns.entry(tid).or_default() += if self.recall.is_some() { MOST_AT_ONCE } else { 1 };
        }
        if self.role.is_native() {
            self.threads.tids().into_iter().try_for_each(|tid| self.review_spent_handlers(tid))?;
        }
        Ok(())
    }

    /// A thread that has turns left and is due a signal that it does not ignore.
    fn next_signalled(&self, turns: &BTreeMap<Pid, usize>) -> Option<Pid> {
        let has_turn = |tid: &Pid| turns.get(tid).is_none_or(|taken| *taken < MOST_AT_ONCE);
        self.threads.iter().filter(|(tid, thread)| thread.is_parked() && has_turn(tid)).find_map(|(tid, thread)| {
            let (due, status) =
                thread.due_signals().filter(|_| thread.slot.as_ref().is_none_or(|slot| slot.unheard.is_none()))?;
            (due & !ignored_signals(&status) != 0).then_some(*tid)
        })
    }

    pub async fn release_all(&mut self) -> anyhow::Result<()> {
        self.halting = false;
        let mut outcome = Ok(());
        for tid in self.threads.tids() {
            let thread = self.thread(tid)?;
            let is_waiting = thread.is_held() || thread.slot.as_ref().is_some_and(|slot| slot.waiting.is_some());
            if thread.is_parked() {
                outcome = outcome.and(self.release(tid).await);
            } else if is_waiting {
                let _ = thread.tracee.interrupt();
            }
        }
        outcome
    }

    /// Lets a parked thread go on, unless something still keeps it.
    pub async fn release(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.tell_job_control(tid)?;
        self.thread(tid)?.kill = None;
        self.settle_mask(tid).await?;
        self.finish_passing(|passing| passing.to == tid)?;
        let (is_kept, thread) =
            (self.catch_up.keeps_parked(tid) || self.program.masks.keeps_parked(tid), self.thread(tid)?);
        if thread.lent_to.is_some() || thread.is_attaching || self.halting || is_kept || self.dies_at_trap(tid) {
            return Ok(());
        }
        if self.thread(tid)?.tracee.take_job_stop() {
            self.thread(tid)?.show_stop()?;
        }
        if self.record.is_behind() {
            Box::pin(self.make_deferred(tid)).await;
        }
        self.review_room(tid)?;
        if !self.thread(tid)?.tracee.is_job_stopped() && self.thread(tid)?.slot.is_some() {
            self.serve_parked(tid).await?;
        }
        if !self.thread(tid)?.tracee.is_job_stopped() && self.lacks_filter(tid) {
            Box::pin(self.add_filters(tid)).await?;
            self.review_actions(tid)?;
            self.settle_mask(tid).await?;
        }
        if self.must_raise_cpu_limit(tid) && !self.thread(tid)?.tracee.is_job_stopped() {
            Box::pin(self.raise_cpu_limit(tid)).await?;
        }
        if self.role.is_native() {
            self.review_spent_handlers(tid)?;
            if !self.program.spent_handlers.is_empty() {
                Box::pin(self.release_spent_handlers(tid)).await?;
            }
        }
        let (is_held, thread) = (self.record.is_held_here(), self.thread(tid)?);
        if thread.tracee.is_job_stopped() {
            thread.show_stop()?;
            thread.state = State::Running;
            // Only a trap can be listened at. From any other stop, get to one first.
            thread.tracee.listen().or_else(|_| thread.tracee.resume_to_trap(0))?;
            self.job.broadcast.note_stopped(self.threads[&tid].group, &self.job.tracer);
            return Ok(());
        }
        let awaits_call = thread.slot.as_ref().is_some_and(|slot| slot.saved_call.is_some() || slot.awaits_repeat());
        if thread.lent_to.is_some() || awaits_call {
            return Ok(());
        }
        self.settle_stand_in(tid).await?;
        let thread = self.thread(tid)?;
        if let Some(interrupted) = thread.interrupted {
            let registers = thread.tracee.registers()?;
            let interrupted = interrupted.confirm(CallName::before(&registers))?;
            let Some(result) = interrupted.expire(&thread.tracee, &registers) else {
                return self.reenter(tid, interrupted).await;
            };
            thread.end_call(result)?;
        }
        thread.state = State::Running;
        if is_held && thread.slot.is_none() {
            let (site, is_alone) = (deputy::call_site(&thread.tracee), self.threads.len() == 1);
            let Some(site) = site.ok().filter(|_| self.filters.allow_keepers_calls() && self.signals_that_wait() == 0)
            else {
                // It has no vDSO to call `pause` from, a filter that might kill it for that, or signals that have to wait.
                // So it stays in its stop.
                self.thread(tid)?.state = State::Parked;
                if let Some(native) = self.role.native_mut() {
                    native.next_look_while_held.get_or_insert(Instant::now() + HELD_POLL);
                }
                return Ok(());
            };
            self.thread(tid)?.hold(site, is_alone)?;
            self.show_as_held(tid).await;
        }
        self.resume(tid, 0)
    }

    /// Stops the process or lets it go on, wherever it is, as the job's policy now wants.
    pub async fn hold_or_release(&mut self) -> anyhow::Result<()> {
        if !self.is_briefly_awake() {
            self.placing.follow_policy();
        } else if self.wakes.is_for_one_thread() {
            return Ok(());
        }
        self.threads.tids().into_iter().try_for_each(|tid| self.tell_job_control(tid))?;
        if !self.record.is_held_here() {
            return self.release_all().await;
        }
        self.threads.interrupt(|thread| !thread.is_parked() && !thread.is_held());
        Ok(())
    }

    /// Lets those threads that are held in a ptrace stop take their signals.
    pub fn look_while_held(&mut self) -> io::Result<()> {
        let Some(native) = self.role.native_mut() else { return Ok(()) };
        native.next_look_while_held = self.record.is_held_here().then(|| Instant::now() + HELD_POLL);
        if native.next_look_while_held.is_none() {
            return Ok(());
        }
        let waiting = self.signals_that_wait();
        let is_free = |(tid, thread): &(&Pid, &mut Thread)| {
            !self.halting && thread.is_parked() && thread.kill.is_none() && !self.catch_up.keeps_parked(**tid)
        };
        let is_due = |thread: &Thread| thread.due_signals().is_some_and(|(due, _)| due & !waiting != 0);
        // No other thread can take the signal, so this one stops for it before its next instruction.
        if let Some((_, thread)) = self.threads.iter_mut().filter(is_free).find(|(_, thread)| is_due(thread)) {
            thread.state = State::Running;
            thread.tracee.resume(0)?;
        }
        Ok(())
    }

    /// It has a signal to deal with, which should not have to wait for a core.
    pub fn end_hold(&self) {
        self.placing.wake();
        // Its other threads are held too.
        self.record.post(Mail::Holding);
    }

    /// A body thread stops and continues with its deputy thread, and stops while its process is held.
    pub fn tell_job_control(&mut self, tid: Pid) -> io::Result<()> {
        let job_stopped = self.thread(tid)?.tracee.is_job_stopped();
        self.placing.set_job_stopped(job_stopped);
        let stopped = job_stopped || self.record.is_held_away() || self.ctrl_c.stops_body();
        self.tell_stopped(tid, stopped)
    }

    pub fn tell_stopped(&mut self, tid: Pid, stopped: bool) -> io::Result<()> {
        let thread = self.thread(tid)?;
        if thread.slot.as_mut().is_some_and(|slot| std::mem::replace(&mut slot.told_stopped, stopped) != stopped) {
            self.order(Order::JobStopped { tid, stopped });
        }
        Ok(())
    }

    /// For a deputy thread that is about to stop its process. The parent hears of that at once, so the body has to stand
    /// still by then.
    pub async fn stop_body_first(&mut self, tid: Pid) -> io::Result<()> {
        let (tracee, group) = (self.thread(tid)?.tracee.clone(), self.thread(tid)?.group);
        // A parked thread delays the stop until its body's next call, which it must be let make.
        let stopping = self.threads.iter().filter(|(_, thread)| thread.group == group && !thread.is_parked());
        for tid in stopping.map(|(tid, _)| *tid).collect::<Vec<_>>() {
            self.tell_stopped(tid, true)?;
        }
        self.await_obedience(|| tracee.has_final_status()).await;
        Ok(())
    }

    /// Returns once the body has obeyed all its orders so far, or is gone, or `is_moot`. A host that does not answer within
    /// the term of its lease has frozen it anyway.
    pub async fn await_obedience(&self, is_moot: impl Fn() -> bool) {
        let may_run = !self.record.is_recovering() || self.recovery.is_replaying();
        let Some(body) = self.record.live().filter(|_| may_run) else { return };
        let (id, deadline) = (self.job.next_number(), Instant::now() + Duration::from_nanos(lease::TERM_NS));
        body.order(Order::Ping(id));
        let is_answer = |mail: &Mail| match mail {
            Mail::News(epoch, News::Pong { id: of, .. }) => *epoch == body.epoch && *of == id,
            Mail::News(epoch, News::Died(_) | News::Diverged(..)) => *epoch == body.epoch,
            _ => false,
        };
        let is_over = || is_moot() || self.record.inbox.borrow().iter().any(is_answer);
        while !is_over() && self.wait_for_wakeup(Some(deadline)).await {}
    }

    /// Puts a thread back inside the call that it was taken out of. Signals wait until it is in: one whose handler ran
    /// just before would leave a `pause` asleep for ever.
    async fn reenter(&mut self, tid: Pid, interrupted: Interrupted) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        thread.state = State::Running;
        let (tracee, mut signal) = (thread.tracee.clone(), 0);
        let registers = tracee.registers()?;
        Entry::fault_in(&tracee, registers.rax, &registers).await;
        let mask = tracee.mask()?;
        // Linux would reset the action of a blocked fault.
        tracee.set_mask(mask | !FAULTS)?;
        let entered = loop {
            tracee.resume_to_call(std::mem::take(&mut signal))?;
            match tracee.stop().await? {
                Status::Syscall
                    if let entered = tracee.registers()?
                        && entered.call().is_some() =>
                {
                    break entered;
                }
                // The code that made the call has changed. What has been transferred must not be again after the handler.
                Status::Signal(fault) if tracee.signal_info()?.is_fault() => {
                    tracee.set_mask(mask)?;
                    (thread.interrupted, thread.entry.began_ns, thread.has_native_call) = (None, None, false);
                    if interrupted.done == 0 {
                        return self.on_signal(tid, fault);
                    }
                    tracee.set_registers(registers.after_call(interrupted.done as i64))?;
                    return self.proceed(tid, 0);
                }
                // SIGSTOP is passed on. Any other goes back into its queue, since it is now blocked.
                Status::Signal(arrived) => {
                    tracee.set_mask(tracee.mask()? | signal_bit(arrived))?;
                    signal = arrived;
                }
                Status::GroupStop => {
                    tracee.set_mask(mask)?;
                    thread.show_stop()?;
                    self.tell_job_control(tid)?;
                    return Ok(tracee.listen()?);
                }
                _ => {}
            }
        };
        tracee.set_mask(mask)?;
        let confirmed = interrupted.confirm(CallName::inside(&entered));
        if confirmed.is_err() {
            tracee.set_registers(entered.before_call(entered.orig_rax))?;
            thread.state = State::Parked;
        }
        thread.enter_rest_of_call(confirmed?)?;
        thread.interrupted = None;
        thread.stand_in.iter_mut().for_each(|stand_in| stand_in.await_relief(tracee.clone()));
        if thread.has_disabled_for_empty() && Box::pin(self.call_with_empty_stack(tid)).await? {
            return Ok(());
        }
        self.resume(tid, 0)
    }
}
