//! What the keeper does at each kind of ptrace stop. A deputy thread is treated like any other wherever that works.

pub mod accounting;
mod allocations;
pub mod baseline;
pub mod catching_up;
mod closes;
mod cpu_deadlines;
mod cpus;
mod empty_stacks;
pub mod filters;
mod foreground;
mod leak_checks;
mod links;
pub mod masks;
pub mod overtaken;
mod parking;
mod portals;
mod priorities;
mod reaching;
pub mod reaping;
pub mod recipients;
mod rings;
mod seams;
mod shields;
mod stand_ins;
mod strict_mode;
pub mod views;
pub mod wakes;
mod watched;

use crate::calls::duplicate::Affected;
use roam_abi::cpu::{SignalInfo, signal_bit};
use roam_abi::filter;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use roam_protocol::local::asks_to_end;

use crate::process::Process;
use crate::process::kills::{has_untaken_signal, overdue_signal};
use crate::process::life::deaths::FatalSignal;
use crate::process::thread::{State, Thread};
use crate::trace::disposition::{Action, Disposition, SignalSets};
use crate::trace::interrupted::Entry;
use crate::trace::{containers, details};

impl Process {
    pub async fn on_status(&mut self, tid: Pid, mut status: Status) -> anyhow::Result<()> {
        tracing::trace!(%tid, ?status);
        if self.threads.get(&tid).is_some_and(|thread| thread.stand_in.is_some()) {
            status = Box::pin(self.put_open_first(tid, status)).await?;
        }
        if let (Status::Signal(signal), Some(thread)) = (status, self.threads.get(&tid)) {
            let is_fatal = || {
                Disposition::of(&thread.tracee, signal)
                    .is_ok_and(|it| matches!(it.action, Action::Terminate | Action::DumpCore))
            };
            self.job.broadcast.note_taken(thread.group, signal, is_fatal, &self.job.tracer);
        }
        if self.role.is_native() {
            self.take_niceness_back();
        }
        if let Some(signal) = Box::pin(self.await_mappings(tid, status)).await {
            let tracee = self.thread(tid)?.tracee.clone();
            tracee.set_registers(tracee.registers()?.outside_call())?;
            return Ok(Box::pin(self.deliver_fatal_signal(&tracee, signal)).await?);
        }
        // A stop comes before a death, a move, and all else that is out of the ordinary. A signal's stop sees to this itself.
        if !matches!(status, Status::Signal(_)) {
            self.close_duplicates(Affected::All);
        }
        let (has_rivals, thread) = (self.threads.len() > 1, self.threads.at(tid)?);
        let before = std::mem::replace(&mut thread.state, State::Running);
        if !status.is_final() {
            thread.fatal_signal = None;
            thread.leaving.correct_frame(&thread.tracee)?;
            thread.empty_stack_in_frame()?;
            thread.leaving.wider_mask.take_if(|_| matches!(status, Status::Syscall | Status::Seccomp));
            if let Some(interrupted) = thread.leaving.take_rewound(&thread.tracee, status)? {
                thread.resume_call(interrupted)?;
                return self.proceed(tid, 0);
            }
            self.end_lift(tid, status).await?;
        }
        if let State::Held(held) = &before
            && !status.is_final()
            && self.thread(tid)?.restore(held, status)?
            && !self.begin_catching_up(tid)
        {
            self.end_hold();
        }
        if matches!(status, Status::Seccomp | Status::Birth) {
            self.thread(tid)?.drop_kept_file();
        }
        let thread = &self.threads[&tid];
        let is_leaving = thread.slot.is_none() && self.halting;
        match status {
            // Natively no instruction comes before the signal, but a body's would. The signal's own stop will do.
            Status::Trap if is_leaving && self.has_signal_to_take(tid) => self.resume(tid, 0),
            Status::Trap if matches!(before, State::Newborn) && !self.must_trap(tid) && !self.record.is_held_here() => {
                self.resume(tid, 0)
            }
            Status::Trap | Status::GroupStop => {
                self.note_last_call(tid)?;
                self.thread(tid)?.park()?;
                if has_rivals && self.filters.allow_keepers_calls() {
                    self.thread(tid)?.keep_written_file();
                }
                self.release(tid).await
            }
            Status::Signal(signal) if thread.slot.is_some() => self.on_deputy_signal(tid, signal).await,
            Status::Signal(libc::SIGSEGV) if self.is_at_cpuid(tid) => self.on_cpuid(tid).await,
            Status::Signal(libc::SIGSYS) if leak_checks::is_refused_clone(&thread.tracee)? => self.clone_traced(tid),
            Status::Signal(libc::SIGINT) => {
                Box::pin(self.yield_at_home(tid)).await?;
                self.on_signal(tid, libc::SIGINT)
            }
            Status::Signal(signal) => self.on_signal(tid, signal),
            Status::Seccomp => match thread.tracee.filter_data()? {
                filter::OWN_STOP => {
                    self.check_owed_inputs_at_entry(tid).await?;
                    self.on_watched_call(tid).await
                }
                filter::STRICT_STOP => self.on_forbidden_call(tid),
                _ => self.deny_call(tid),
            },
            Status::Syscall if thread.tracee.is_entering_call()? => {
                self.trace_budget.spent_calls += u64::from(self.is_followed());
                self.program.views.calls_to_follow = self.program.views.calls_to_follow.saturating_sub(1);
                self.thread(tid)?.drop_kept_file();
                self.check_owed_inputs_at_entry(tid).await?;
                self.catch_up_with_call(tid)?;
                self.note_handlers_call(tid)?;
                self.report_attached(tid)?;
                self.answer_ring_reads(tid).await?;
                if self.is_followed_for_opens() {
                    let call = self.thread(tid)?.tracee.registers()?;
                    Box::pin(self.before_using_descriptor(tid, call.orig_rax, &call.args())).await;
                }
                if self.thread(tid)?.has_disabled_for_empty() && Box::pin(self.call_with_empty_stack(tid)).await? {
                    return Ok(());
                } else if self.is_followed_for_masks(tid) {
                    let registers = self.thread(tid)?.tracee.registers()?;
                    if Box::pin(self.discard_before_wait(tid, registers)).await? {
                        return Ok(());
                    }
                    self.show_own_mask(tid, registers.orig_rax, &registers.args())?;
                }
                self.thread(tid)?.follow_to_overtaken()?;
                self.proceed(tid, 0)
            }
            Status::Syscall => self.on_call_exit(tid).await,
            Status::Birth => self.on_birth(tid).await,
            Status::Exec => self.on_exec(tid).await,
            Status::Exiting => self.on_exiting(tid).await,
            Status::Ended { cpu_ns, code } => self.on_ended(tid, cpu_ns, code).await,
        }
    }

    /// A thread has stopped for this signal.
    pub fn note_signal(&mut self, tid: Pid, signal: i32, disposition: Disposition) -> std::io::Result<()> {
        if disposition.action == Action::Handle && asks_to_end(signal) {
            self.record.lineage.note_asked_to_end();
        }
        match disposition.action {
            Action::Handle => self.hurry_for_handler(signal),
            Action::Ignore => self.note_ignored(tid, signal, disposition)?,
            _ => {}
        }
        Ok(())
    }

    fn has_signal_to_take(&self, tid: Pid) -> bool {
        let Some((due, status)) = self.threads[&tid].due_signals() else { return false };
        // Another thread might take one of the process's first, and this one would then not stop again.
        self.threads.len() == 1 || due & status.number("SigPnd", 16) != 0
    }

    fn on_signal(&mut self, tid: Pid, signal: i32) -> anyhow::Result<()> {
        let (is_held, thread) = (self.record.is_held_here(), self.thread(tid)?);
        let tracee = thread.tracee.clone();
        let is_asleep = thread.interruption(&tracee.registers()?, Entry::default()).is_some();
        if !is_asleep && !thread.is_in_call() {
            thread.kept_file = None;
        }
        let sets = SignalSets::of(&tracee)?;
        let disposition = sets.disposition(signal);
        if self.merges_at_home(tid, signal, &sets)?
            || self.cpu_watch.is_repeat(&tracee, signal)?
            || self.put_aside(tid, disposition.action, is_asleep)?
        {
            if is_asleep {
                tracee.interrupt()?;
            }
            return self.proceed(tid, 0);
        }
        // Not before, since a signal that was put aside has only now got its details back.
        disguise_cpu_timer(&tracee, signal)?;
        self.thread(tid)?.fatal_signal = (disposition.action == Action::Terminate).then_some(signal);
        // Linux spares the first process of a container these two, but for a fault and a stop from outside. If that is traced, it is
        // the other way round for a fault, and for a SIGSTOP from inside.
        let is_first = matches!(disposition.action, Action::DumpCore | Action::Stop)
            && containers::is_first_process(&tracee.status()?);
        let signal = match is_first.then(|| tracee.signal_info()).transpose()? {
            Some(info) if info.is_fault() => return Ok(self.job.tracer.let_crash(&tracee, info)?),
            Some(info) if signal == libc::SIGSTOP && info.sender() != 0 => 0,
            _ => signal,
        };
        if disposition.action == Action::DumpCore {
            return Ok(tracee.resume_to_dump_core(signal)?);
        }
        self.note_signal(tid, signal, disposition)?;
        // If no handler runs, the call has to go on as if it had never been woken. The trap will tell.
        if is_asleep {
            tracee.interrupt()?;
        }
        if disposition.action == Action::Handle && (is_held || self.placing.has_turn() || self.is_briefly_awake()) {
            self.wake_for_handler(tid, signal)?;
        }
        let signal = self.pass_to_recipient(tid, signal, disposition)?;
        recipients::restore_details(&tracee)?;
        if signal != 0 && disposition.action == Action::Handle {
            self.thread(tid)?.leaving.enter_handler(&tracee)?;
            self.thread(tid)?.await_frame()?;
            // This handler may return to the same place, and owes that call nothing.
            self.thread(tid)?.overtaken = None;
        }
        if signal == libc::SIGCHLD && disposition.action == Action::Handle {
            tracee.set_signal_info(self.with_time_away(tracee.signal_info()?))?;
        }
        self.proceed(tid, signal)
    }

    /// The process's own filter refers this call to a tracer. Natively it has none, and then the call fails.
    fn deny_call(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = &self.thread(tid)?.tracee;
        let mut registers = tracee.registers()?.outside_call();
        registers.rax = -i64::from(libc::ENOSYS) as u64;
        tracee.set_registers(registers)?;
        self.proceed(tid, 0)
    }

    /// Has a thread that is entering a call take its signals and traps first, and then enter the call again.
    fn step_back(&mut self, tid: Pid, nr: u64) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        thread.resumed.take().map_or(Ok(()), |resumed| resumed.leave(&thread.tracee))?;
        thread.tracee.set_registers(thread.tracee.registers()?.before_call(nr))?;
        self.proceed(tid, 0)
    }

    /// Whether the thread must not make this call, because it would overtake a fatal signal. The process is then dealt that.
    pub fn dies_instead(&mut self, tid: Pid, nr: u64) -> bool {
        let awaited_signals = self.record.facts.borrow().awaited_signals;
        let is_late =
            filter::ends_threads(nr) || filter::is_output(nr) && has_untaken_signal(&self.job, &self.threads, tid);
        let overdue = is_late.then(|| overdue_signal(&self.job, &self.threads, tid, awaited_signals));
        let Some(signal) = overdue.flatten() else { return false };
        self.fatal_signal.get_or_insert(FatalSignal(self.threads[&tid].group, signal));
        true
    }

    /// Whether something waits for this thread to be parked.
    fn must_trap(&self, tid: Pid) -> bool {
        let is_recipient = self.program.passing.iter().any(|passing| passing.to == tid);
        let has_left_pipe = |thread: &Thread| thread.stand_in.is_some() && thread.resumed.is_none();
        let is_wanted =
            |thread: &Thread| thread.lent_to.is_some() || !thread.tracee.is_mask_settled() || has_left_pipe(thread);
        let is_wanted = self.threads.get(&tid).is_some_and(is_wanted)
            || self.program.masks.left_behind != 0 && self.is_own_thread(tid);
        self.halting || self.lacks_filter(tid) || is_wanted || is_recipient || self.catch_up.keeps_parked(tid)
    }

    /// Lets a thread go on from a stop at which it cannot be parked.
    pub fn proceed(&mut self, tid: Pid, signal: i32) -> anyhow::Result<()> {
        let (must_trap, is_held, thread) = (self.must_trap(tid), self.record.is_held_here(), self.thread(tid)?);
        let has_business = thread.slot.as_ref().map_or(is_held && thread.resumed.is_none(), |slot| slot.needs_trap());
        // Any stop uses up an earlier interrupt.
        if must_trap || has_business {
            thread.tracee.interrupt()?;
        }
        self.resume(tid, signal)
    }

    /// Resumes a thread, to stop again at its next entry to or exit from a call if the keeper has to see that.
    pub fn resume(&mut self, tid: Pid, signal: i32) -> anyhow::Result<()> {
        self.thread(tid)?.forsake_call()?;
        // No earlier stop may end a call that it has yet to make.
        self.thread(tid)?.tracee.take_job_stop();
        let has_cause =
            self.catch_up.follows(tid) || self.wakes.follows(tid) || self.record.children.borrow().awaits_doomed();
        let is_followed = self.is_followed() || has_cause && !self.thread(tid)?.is_held();
        let is_followed = is_followed | (signal == 0 && !self.thread(tid)?.is_held() && self.lend_niceness(tid));
        let (is_followed_for_masks, thread) =
            (self.is_followed_for_masks(tid) || self.may_wake_unseen(tid), self.thread(tid)?);
        let needs_finishing = !thread.at_exit.is_empty() || thread.tracee.is_mask_lifted();
        // No filter shows the wait that follows the attaching of a leak check, a `sigaltstack`, or a handler's return.
        let is_unfiltered = thread.attached.is_some() || thread.for_empty_stack.is_some() || thread.overtaken.is_some();
        let is_traced = (is_followed_for_masks || thread.leaving.is_rewound() || is_unfiltered) && !thread.is_held();
        // To the call, that is a pending signal.
        if thread.resumed.as_ref().is_some_and(|resumed| resumed.rest.is_overtaken) {
            thread.tracee.interrupt()?;
        }
        if thread.resumed.is_some() || thread.kill.is_some() || needs_finishing || is_followed || is_traced {
            return Ok(thread.tracee.resume_to_call(signal)?);
        }
        Ok(thread.tracee.resume(signal)?)
    }
}

/// A CPU timer that expired on a host is raised by the keeper, but the program must see it come from the kernel.
pub fn disguise_cpu_timer(thread: &Tracee, signal: i32) -> std::io::Result<()> {
    let info = details::may_be_wrong(signal_bit(signal)).then(|| thread.signal_info()).transpose()?;
    if info.is_some_and(|info| details::stands_for_kernel(signal, info.code(), info.sender())) {
        thread.set_signal_info(SignalInfo::from_kernel(signal))?;
    }
    Ok(())
}
