//! What the keeper does at each kind of ptrace stop. A deputy thread is treated like any other wherever that works.

pub mod accounting;
mod allocations;
pub mod baseline;
pub mod catching_up;
mod closes;
mod cpu_deadlines;
mod cpus;
pub mod filters;
mod foreground;
mod leak_checks;
mod links;
pub mod masks;
mod parking;
pub mod reaping;
pub mod recipients;
mod shields;
mod strict_mode;
pub mod views;
pub mod wakes;

use crate::calls::duplicate::Affected;
use roam_abi::cpu::{PAGE, Registers, SignalInfo, bytes_of, signal_bit, words_of};
use roam_abi::table::{self, Route};
use roam_abi::{filter, waits};
use roam_os::clock::monotonic_ns;
use roam_os::procfs::Fields;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use roam_protocol::usage::Usage;
use roam_stub::code;

use crate::process::Process;
use crate::process::child_ends::withhold_exit_signal;
use crate::process::kills::{Kill, has_untaken_signal, overdue_signal};
use crate::process::life::deaths::FatalSignal;
use crate::process::serving::mapped_files::maps_for_stores;
use crate::process::thread::{State, Thread};
use crate::trace::details;
use crate::trace::disposition::{Action, Disposition};
use crate::trace::interrupted::Entry;
use crate::trace::substitution::Substitution;

impl Process {
    pub async fn on_status(&mut self, tid: Pid, status: Status) -> anyhow::Result<()> {
        tracing::trace!(%tid, ?status);
        self.take_niceness_back();
        if let Some(signal) = Box::pin(self.await_mappings(tid, status)).await {
            let tracee = self.thread(tid)?.tracee.clone();
            tracee.set_registers(tracee.registers()?.outside_call())?;
            return Ok(Box::pin(self.deliver_fatal_signal(&tracee, signal)).await?);
        }
        // A stop comes before a death, a move, and all else that is out of the ordinary.
        self.close_duplicates(Affected::All);
        let (has_rivals, thread) = (self.threads.len() > 1, self.threads.at(tid)?);
        let before = std::mem::replace(&mut thread.state, State::Running);
        if !status.is_final() {
            thread.fatal_signal = None;
            thread.leaving.correct_frame(&thread.tracee)?;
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
            Status::Signal(signal) => self.on_signal(tid, signal),
            Status::Seccomp => match thread.tracee.filter_data()? {
                filter::OWN_STOP => self.on_watched_call(tid).await,
                filter::STRICT_STOP => self.on_forbidden_call(tid),
                _ => self.deny_call(tid),
            },
            Status::Syscall if thread.tracee.is_entering_call()? => {
                self.trace_budget.spent_calls += u64::from(self.is_followed());
                self.views.calls_to_follow = self.views.calls_to_follow.saturating_sub(1);
                self.thread(tid)?.drop_kept_file();
                self.catch_up_with_call(tid)?;
                self.note_handlers_call(tid)?;
                self.report_attached(tid)?;
                if self.is_followed_for_masks(tid) {
                    let registers = self.thread(tid)?.tracee.registers()?;
                    self.show_own_mask(tid, registers.orig_rax, &registers.args())?;
                }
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
        match disposition.action {
            Action::Handle => self.hurry_for_handler(signal),
            Action::Ignore => self.note_ignored(tid, signal, disposition)?,
            _ => {}
        }
        Ok(())
    }

    fn has_signal_to_take(&self, tid: Pid) -> bool {
        let Ok(status) = Fields::of(tid.0, "status") else { return false };
        // Another thread might take one of the process's first, and this one would then not stop again.
        let shared = if self.threads.len() == 1 { status.number("ShdPnd", 16) } else { 0 };
        (status.number("SigPnd", 16) | shared) & !status.number("SigBlk", 16) != 0
    }

    fn on_signal(&mut self, tid: Pid, signal: i32) -> anyhow::Result<()> {
        let (is_held, thread) = (self.record.is_held_here(), self.thread(tid)?);
        let tracee = thread.tracee.clone();
        let is_asleep = thread.interruption(&tracee.registers()?, Entry::default()).is_some();
        if !is_asleep && !thread.is_in_call() {
            thread.kept_file = None;
        }
        let disposition = Disposition::of(&tracee, signal)?;
        if self.put_aside(tid, disposition.action, is_asleep)? {
            if is_asleep {
                tracee.interrupt()?;
            }
            return self.proceed(tid, 0);
        }
        // Not before, since a signal that was put aside is known again by the keeper's name on it.
        disguise_cpu_timer(&tracee, signal)?;
        self.thread(tid)?.fatal_signal = (disposition.action == Action::Terminate).then_some(signal);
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

    /// The thread is entering one of the few calls that the job's filter shows.
    async fn on_watched_call(&mut self, tid: Pid) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        let registers = thread.tracee.registers()?;
        let (nr, args) = (registers.call().unwrap_or(registers.orig_rax), registers.args());
        let is_native = thread.tracee.is_in_native_call()?;
        if is_native && self.dies_instead(tid, nr) {
            let thread = self.thread(tid)?;
            thread.state = State::Parked;
            return Ok(thread.tracee.set_registers(registers.before_call(nr))?);
        }
        if is_native && (self.is_held_before_read(tid, nr, args)? || !self.may_close(tid, nr, &args).await) {
            return self.step_back(tid, nr);
        } else if is_native && self.answer_mask_call(tid, registers).await? {
            return self.proceed(tid, 0);
        } else if is_native && Box::pin(self.discard_before_wait(tid, registers)).await? {
            return Ok(());
        }
        let (is_reaping, thread) = (self.filters.shows_waits && accounting::is_wait(nr), self.thread(tid)?);
        if is_native && waits::is_watched(nr, &args) && thread.resumed.is_none() {
            Entry::fault_in(&thread.tracee, nr, &registers).await;
            thread.entry.note(&thread.tracee, nr, &args);
        }
        if !is_native {
            self.pin("it makes 32-bit system calls".to_owned());
        } else if let Route::Pin(reason) = table::route(nr, &args) {
            self.pin(format!("it called {}, which {reason}", table::name(nr)));
            // It may want a userfaultfd of its own on the same pages.
            self.stop_precopy();
            self.stand_in_for_strict_mode(tid, registers)?;
        } else if nr == libc::SYS_mmap as u64 && maps_for_stores(&args) {
            thread.needs_exit_stop |= thread.slot.is_none();
        } else if nr == libc::SYS_mmap as u64 {
            self.before_allocation(tid, registers)?;
        } else if matches!(nr as i64, libc::SYS_mremap | libc::SYS_mprotect | libc::SYS_brk) {
            self.before_growth(tid, nr, &args)?;
        } else if nr == libc::SYS_prctl as u64 {
            self.note_subreaper(&args);
        } else if accounting::asks_usage(nr, &args) || is_reaping {
            thread.asks_usage = true;
        } else if nr == libc::SYS_prlimit64 as u64 || filter::is_truncation(nr) {
            thread.needs_exit_stop = true;
        } else if nr == libc::SYS_rt_sigtimedwait as u64 {
            let [signals] = thread.tracee.read_words(args[0]).unwrap_or_default();
            thread.needs_exit_stop |= signals & (!thread.tracee.mask()? | thread.tracee.hidden_signals()) != 0;
            thread.asks_usage = details::may_be_wrong(signals) && args[1] != 0;
            self.record.facts.borrow_mut().awaited_signals |= signals;
        } else if nr == libc::SYS_rt_sigaction as u64 && args[0] as i32 == libc::SIGCHLD {
            self.note_child_action(tid, args[1]);
        } else if nr == libc::SYS_kill as u64 {
            self.thread(tid)?.kill = Kill::foresee(&self.job, tid, &args);
        } else if nr == libc::SYS_clone as u64 && thread.slot.is_none() {
            // The child inherits the filters, and without a tracer every call that they show would fail.
            let mut rdi = args[0] & !(libc::CLONE_UNTRACED as u64);
            thread.withheld_exit_signal = withhold_exit_signal(&mut rdi);
            thread.substitution = Substitution::make(&thread.tracee, &[], |_| Registers { rdi, ..registers })?;
        } else if nr == libc::SYS_clone3 as u64 && thread.slot.is_none() {
            amend_clone3(thread, registers).await?;
        } else if nr == filter::HALT_CALL && registers.rip == code::halted() {
            anyhow::bail!("a thread ran into the stub's end");
        }
        if is_native && nr == libc::SYS_ptrace as u64 && Box::pin(self.answer_ptrace(tid, registers)).await? {
            return Ok(());
        } else if is_native {
            self.before_wait(nr);
            self.before_fork(tid, nr)?;
            self.note_aim(nr, &args);
            self.note_for_filters(tid, nr, &args)?;
            self.show_cpus(tid, registers).await?;
            self.answer_for_terminal(tid, registers).await?;
            Box::pin(self.answer_for_link(tid, registers)).await?;
            self.watch_open(tid, nr, &args).await?;
            self.before_timing(nr, &args).await;
            self.translate_deadline(tid, registers).await?;
        }
        self.note_for_baseline(tid, nr, &args);
        self.handle_exposure(nr, &args);
        self.before_reach(tid, nr, &args).await;
        if is_native && self.needs_shield(tid, nr, &args).await? {
            return self.shield_call(tid, nr, &args);
        } else if is_native && !self.is_followed_for_masks(tid) {
            self.show_own_mask(tid, nr, &args)?;
        }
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

    async fn on_call_exit(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.catch_up.finish_skipped(&self.threads.at(tid)?.tracee)?;
        let thread = self.threads.at(tid)?;
        if let Some(resumed) = &mut thread.resumed {
            let raise_sigpipe = || recipients::raise_sigpipe(&thread.tracee, thread.group);
            let relayed =
                Usage { written_bytes: resumed.finish_relay(&thread.tracee, raise_sigpipe)?, ..Usage::default() };
            self.record.add_used_away(relayed);
            thread.used_away += relayed;
        }
        thread.withheld_exit_signal = None;
        thread.substitution.take().map_or(Ok(()), |substitution| substitution.undo(&thread.tracee))?;
        self.repeat_refused_fork(tid).await?;
        self.finish_foreign_return(tid)?;
        self.fill_cpu_list(tid).await?;
        let thread = self.thread(tid)?;
        (thread.has_native_call, thread.needs_exit_stop) = (false, false);
        if self.ask_for_rest_of_write(tid)? {
            return self.release(tid).await;
        }
        let thread = self.thread(tid)?;
        if let Some(r10) = thread.given_flags.take() {
            thread.tracee.set_registers(Registers { r10, ..thread.tracee.registers()? })?;
        }
        let resumed = thread.resumed.take();
        let (was_native, done_before) = (resumed.is_none(), resumed.as_ref().map_or(0, |resumed| resumed.done));
        let wider_mask = resumed.as_ref().and_then(|resumed| resumed.wider_mask);
        if let Some(resumed) = resumed {
            if resumed.is_expired {
                thread.tracee.interrupt()?;
            }
            if resumed.has_restarted_timeout(&thread.tracee)? {
                thread.entry.began_ns = None;
            }
            resumed.leave(&thread.tracee)?;
        }
        let tracee = thread.tracee.clone();
        if std::mem::take(&mut thread.asks_usage) {
            self.correct_usage(tid).await?;
        }
        self.note_followed_wait(tid)?;
        self.correct_status(tid)?;
        self.drop_awaited(tid)?;
        if self.deputy.is_none() {
            self.amend_native_call(tid).await?;
        }
        let thread = self.thread(tid)?;
        if let Some(mut kill) = thread.kill.take()
            && tracee.registers()?.result() == 0
        {
            kill.start_waiting();
            thread.kill = Some(kill);
            return Ok(thread.park()?);
        }
        let registers = tracee.registers()?;
        if self.after_action(tid, registers.orig_rax).await? {
            return Ok(());
        }
        self.leave_mask(tid, wider_mask, registers.result()).await?;
        let must_park = self.must_trap(tid) || was_native && self.deputy.is_none() && self.record.is_held_here();
        if registers.call().is_some_and(filter::is_truncation) {
            self.job.files.watches.note_lengths();
        }
        let thread = self.thread(tid)?;
        thread.entry.began_ns.get_or_insert_with(monotonic_ns);
        let interrupted = thread.interruption(&registers, thread.entry).filter(|_| !thread.is_idling(&registers));
        thread.entry.timed_bytes = interrupted.map_or(0, |_| done_before);
        thread.leaving.wider_mask = interrupted.and(wider_mask);
        match interrupted {
            None if thread.slot.is_none() => (thread.entry.began_ns, thread.kept_file) = (None, None),
            Some(interrupted) if !must_park => {
                if interrupted.explains(&registers) {
                    thread.leaving.rewind(&tracee, registers, interrupted)?;
                }
                // A trap would come before the signal that cut the call short, and the signal would never be taken.
                return self.resume(tid, 0);
            }
            _ => {}
        }
        self.proceed(tid, 0)
    }

    /// Whether something waits for this thread to be parked.
    fn must_trap(&self, tid: Pid) -> bool {
        let is_recipient = self.passing.iter().any(|passing| passing.to == tid);
        let is_wanted = |thread: &Thread| thread.lent_to.is_some() || !thread.tracee.is_mask_settled();
        let is_wanted = self.threads.get(&tid).is_some_and(is_wanted);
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
        let has_cause =
            self.catch_up.follows(tid) || self.wakes.follows(tid) || self.record.children.borrow().awaits_doomed();
        let is_followed = self.is_followed() || has_cause && !self.thread(tid)?.is_held();
        let is_followed = is_followed | (signal == 0 && !self.thread(tid)?.is_held() && self.lend_niceness(tid));
        let (is_followed_for_masks, thread) = (self.is_followed_for_masks(tid), self.thread(tid)?);
        let needs_finishing = thread.asks_usage
            || thread.needs_exit_stop
            || thread.foreign_frame.is_some()
            || thread.substitution.is_some()
            || thread.tracee.is_mask_lifted();
        // No filter shows the wait that follows the attaching of a leak check.
        let is_traced =
            (is_followed_for_masks || thread.leaving.is_rewound() || thread.attached.is_some()) && !thread.is_held();
        if thread.resumed.is_some() || thread.kill.is_some() || needs_finishing || is_followed || is_traced {
            return Ok(thread.tracee.resume_to_call(signal)?);
        }
        Ok(thread.tracee.resume(signal)?)
    }
}

/// Hands the kernel a copy of the arguments of a `clone3`, if they ask for an untraced child or an exit signal that is withheld.
async fn amend_clone3(thread: &mut Thread, registers: Registers) -> std::io::Result<()> {
    let (tracee, address, len) = (&thread.tracee, registers.rdi, registers.rsi.min(PAGE));
    tracee.fault_in(address, len).await;
    let given: Vec<_> = words_of(&tracee.peek(address, len as usize).unwrap_or_default()).collect();
    let mut words = given.clone();
    let [flags, _, _, _, exit_signal, ..] = &mut words[..] else { return Ok(()) };
    *flags &= !(libc::CLONE_UNTRACED as u64);
    // With these the kernel refuses any exit signal.
    let takes_signal = *flags & (libc::CLONE_THREAD | libc::CLONE_PARENT) as u64 == 0;
    let withheld = takes_signal.then(|| withhold_exit_signal(exit_signal)).flatten();
    if words != given {
        thread.substitution = Substitution::make(tracee, &bytes_of(&words), |rdi| Registers { rdi, ..registers })?;
        thread.withheld_exit_signal = withheld.filter(|_| thread.substitution.is_some());
    }
    Ok(())
}

/// A CPU timer that expired on a host is raised by the keeper, but the program must see it come from the kernel.
pub fn disguise_cpu_timer(thread: &Tracee, signal: i32) -> std::io::Result<()> {
    let info = details::may_be_wrong(signal_bit(signal)).then(|| thread.signal_info()).transpose()?;
    if info.is_some_and(|info| details::stands_for_kernel(signal, info.code(), info.sender())) {
        thread.set_signal_info(SignalInfo::from_kernel(signal))?;
    }
    Ok(())
}
