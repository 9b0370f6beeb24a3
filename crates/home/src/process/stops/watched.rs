//! The few calls that the job's filters show the keeper: why it looks at each, and what it does at their entries and exits.

use roam_abi::cpu::{PAGE, Registers, bytes_of, words_of};
use roam_abi::table::{self, Route};
use roam_abi::{filter, waits};
use roam_image::interrupted::after_handler;
use roam_os::clock::monotonic_ns;
use roam_protocol::Pid;
use roam_protocol::usage::Usage;
use roam_stub::code;

use super::{accounting, recipients};
use crate::process::Process;
use crate::process::at_exit::AtExit;
use crate::process::child_ends::withhold_exit_signal;
use crate::process::kills::{Kill, await_earlier_kills};
use crate::process::serving::mapped_files::maps_for_stores;
use crate::process::thread::{State, Thread};
use crate::trace::details;
use crate::trace::interrupted::{Entry, WiderMask};
use crate::trace::substitution::Substitution;

/// A call goes through every row that it matches, from the top, until one has dealt with its thread.
#[rustfmt::skip]
const WATCHED: &[(Calls, Purpose, Exit)] = {
    use {Calls::*, Purpose::*, libc::*};
    &[
        // The call may not be made now, or at all. These come first, since nothing must be noted of such a call.
        (Chosen,                                             YieldToFatalSignal, Exit::No),
        (Chosen,                                             HoldBeforeFilling,  Exit::No),
        (Chosen,                                             KeepClosedFile,     Exit::No),
        (These(&[SYS_mremap]),                               CloseSeams,         Exit::No),
        (Chosen,                                             HideMask,           Exit::IfOwed),
        (Chosen,                                             DiscardIgnored,     Exit::No),
        (Chosen,                                             TimeWait,           Exit::No),
        (Pinning,                                            Pin,                Exit::IfOwed),
        // Whatever a process does that may yet leave.
        (Unpinned(&[SYS_mmap]),                              Map,                Exit::IfOwed),
        (Unpinned(&[SYS_mremap, SYS_mprotect, SYS_brk]),     Grow,               Exit::No),
        (Unpinned(&[SYS_io_uring_setup, SYS_io_uring_enter]), FollowRing,        Exit::IfOwed),
        (Unpinned(&[SYS_arch_prctl]),                        NoteTiles,          Exit::No),
        (Unpinned(&[SYS_prctl]),                             NoteSubreaper,      Exit::No),
        (Unpinned(&[SYS_getrusage, SYS_times, SYS_clock_gettime, SYS_wait4, SYS_waitid]),
                                                             CorrectUsage,       Exit::IfOwed),
        (Unpinned(&[SYS_prlimit64, SYS_truncate, SYS_ftruncate]),
                                                             TellHosts,          Exit::Always),
        (Unpinned(&[SYS_rt_sigtimedwait]),                   AwaitSignal,        Exit::IfOwed),
        (Unpinned(&[SYS_rt_sigaction]),                      NoteChildAction,    Exit::No),
        (Unpinned(&[SYS_kill]),                              AwaitVictims,       Exit::IfOwed),
        (Unpinned(&[SYS_clone, SYS_clone3]),                 KeepChildTraced,    Exit::IfOwed),
        (Unpinned(&[filter::HALT_CALL as i64]),              CatchStubsEnd,      Exit::No),
        // Whatever any process may learn of the others or of its machine, or do to them.
        (These(&[SYS_wait4, SYS_waitid]),                    ReapTraced,         Exit::No),
        (Chosen,                                             MakeRoomForFork,    Exit::IfOwed),
        (These(&[SYS_kill, SYS_rt_tgsigqueueinfo]),          NoteAim,            Exit::No),
        (Chosen,                                             ReviewFilters,      Exit::IfOwed),
        (Chosen,                                             ShowCpus,           Exit::IfOwed),
        (These(&[SYS_ioctl]),                                RelayTerminal,      Exit::No),
        (Chosen,                                             JudgeLink,          Exit::No),
        (Chosen,                                             GuardPriority,      Exit::No),
        (Chosen,                                             FindViews,          Exit::IfOwed),
        (These(&[SYS_io_uring_enter]),                       AnswerRingReads,    Exit::IfOwed),
        (These(&[SYS_timer_create, SYS_clock_nanosleep]),    RecallTimed,        Exit::No),
        (These(&[SYS_timer_settime, SYS_clock_nanosleep]),   TranslateDeadline,  Exit::IfOwed),
        (These(&[SYS_rt_sigaction, SYS_rt_sigreturn, SYS_arch_prctl]),
                                                             KeepBaseline,       Exit::IfOwed),
        (Chosen,                                             GuardCache,         Exit::No),
        (Chosen,                                             FreeRemoved,        Exit::IfOwed),
        (Chosen,                                             RecallReached,      Exit::No),
        (These(&[SYS_sendmsg, SYS_sendmmsg]),                RecallGiven,        Exit::No),
        // Last, the mask with which the call is made. The rows above may inject calls, which would undo it.
        (Chosen,                                             Shield,             Exit::IfOwed),
        (Chosen,                                             ShowOwnMask,        Exit::IfOwed),
    ]
};

enum Calls {
    These(&'static [i64]),
    /// These, unless their arguments pin the process to its home.
    Unpinned(&'static [i64]),
    Pinning,
    /// The purpose's own module chooses, by the arguments or by the state of the process.
    Chosen,
}

/// Whether the thread has to stop at the call's exit too.
#[derive(PartialEq)]
enum Exit {
    No,
    /// If serving the purpose has left something to do there, as a rule in `Thread::at_exit`.
    IfOwed,
    Always,
}

/// `Process::serve` names the function that explains each.
#[derive(Clone, Copy)]
enum Purpose {
    YieldToFatalSignal,
    HoldBeforeFilling,
    KeepClosedFile,
    CloseSeams,
    HideMask,
    DiscardIgnored,
    TimeWait,
    Pin,
    Map,
    Grow,
    FollowRing,
    NoteTiles,
    NoteSubreaper,
    CorrectUsage,
    /// Of new limits or a file's new length, once the call is done.
    TellHosts,
    AwaitSignal,
    NoteChildAction,
    AwaitVictims,
    KeepChildTraced,
    CatchStubsEnd,
    ReapTraced,
    MakeRoomForFork,
    NoteAim,
    ReviewFilters,
    ShowCpus,
    RelayTerminal,
    JudgeLink,
    GuardPriority,
    FindViews,
    AnswerRingReads,
    RecallTimed,
    TranslateDeadline,
    KeepBaseline,
    GuardCache,
    FreeRemoved,
    RecallReached,
    RecallGiven,
    Shield,
    ShowOwnMask,
}

enum Then {
    NextRow,
    /// The thread goes on into its call, or past it if that has been answered.
    Proceed,
    StepBack,
    /// The thread has been resumed or parked.
    Done,
}

impl Calls {
    fn include(&self, nr: u64, pins: bool) -> bool {
        match self {
            Self::These(calls) => calls.contains(&(nr as i64)),
            Self::Unpinned(calls) => !pins && calls.contains(&(nr as i64)),
            Self::Pinning => pins,
            Self::Chosen => true,
        }
    }
}

impl Process {
    pub(super) async fn on_watched_call(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = &self.thread(tid)?.tracee;
        let registers = tracee.registers()?;
        if !tracee.is_in_native_call()? {
            self.pin("it makes 32-bit system calls".to_owned());
            return self.proceed(tid, 0);
        }
        let nr = registers.call().unwrap_or(registers.orig_rax);
        let pins = matches!(table::route(nr, &registers.args()), Route::Pin(_));
        for (_, purpose, exit) in WATCHED.iter().filter(|(calls, ..)| calls.include(nr, pins)) {
            if *exit == Exit::Always {
                self.thread(tid)?.at_exit.add(AtExit::Stop);
            }
            match self.serve(*purpose, tid, nr, &registers).await? {
                Then::NextRow => {}
                Then::Proceed => break,
                Then::StepBack => return self.step_back(tid, nr),
                Then::Done => return Ok(()),
            }
        }
        self.proceed(tid, 0)
    }

    /// `call` has the registers with which the thread entered.
    async fn serve(&mut self, purpose: Purpose, tid: Pid, nr: u64, call: &Registers) -> anyhow::Result<Then> {
        let args = call.args();
        let when = |is_so, then| Ok(if is_so { then } else { Then::NextRow });
        match purpose {
            Purpose::YieldToFatalSignal => return when(self.parks_to_die(tid, nr, call)?, Then::Done),
            Purpose::HoldBeforeFilling => return when(self.is_held_before_filling(tid, nr, args)?, Then::StepBack),
            Purpose::KeepClosedFile => return when(!self.may_close(tid, nr, &args).await, Then::StepBack),
            Purpose::CloseSeams => return when(Box::pin(self.before_remap(tid, *call)).await?, Then::Done),
            Purpose::HideMask => return when(self.answer_mask_call(tid, *call).await?, Then::Proceed),
            Purpose::DiscardIgnored => return when(self.discard_before_wait(tid, *call).await?, Then::Done),
            Purpose::TimeWait => time_wait(self.thread(tid)?, nr, call).await,
            Purpose::Pin => return when(Box::pin(self.on_pinning_call(tid, nr, call)).await?, Then::Done),
            Purpose::Map if maps_for_stores(&args) => {
                let thread = self.thread(tid)?;
                thread.at_exit.stop_if(thread.slot.is_none());
            }
            Purpose::Map => self.before_allocation(tid, *call)?,
            Purpose::Grow => self.before_growth(tid, nr, &args)?,
            Purpose::FollowRing => self.follow_ring(tid, nr, &args)?,
            Purpose::NoteTiles => self.program.wants_tiles |= args[0] as u32 == table::ARCH_REQ_XCOMP_PERM,
            Purpose::NoteSubreaper => self.note_subreaper(&args),
            Purpose::CorrectUsage => {
                let asks = accounting::asks_usage(nr, &args) || self.filters.shows_waits && accounting::is_wait(nr);
                self.thread(tid)?.at_exit.add(asks.then_some(AtExit::CorrectUsage));
            }
            Purpose::AwaitSignal => self.before_signal_wait(tid, &args)?,
            Purpose::NoteChildAction if args[0] as i32 == libc::SIGCHLD => self.note_child_action(tid, args[1]),
            Purpose::AwaitVictims => {
                Box::pin(await_earlier_kills(&self.job, self.pid, tid, &args)).await;
                self.thread(tid)?.kill = Kill::foresee(&self.job, tid, &args);
            }
            Purpose::KeepChildTraced => keep_child_traced(self.thread(tid)?, nr, *call).await?,
            Purpose::CatchStubsEnd => anyhow::ensure!(call.rip != code::halted(), "a thread ran into the stub's end"),
            Purpose::ReapTraced => self.before_wait(nr),
            Purpose::MakeRoomForFork => self.before_fork(tid, nr)?,
            Purpose::NoteAim => self.note_aim(nr, &args),
            Purpose::ReviewFilters => self.note_for_filters(tid, nr, &args)?,
            Purpose::ShowCpus => self.show_cpus(tid, *call).await?,
            Purpose::RelayTerminal => self.answer_for_terminal(tid, *call).await?,
            Purpose::JudgeLink => Box::pin(self.answer_for_link(tid, *call)).await?,
            Purpose::GuardPriority => self.guard_others_priority(tid, *call)?,
            Purpose::FindViews => self.watch_open(tid, nr, &args).await?,
            Purpose::AnswerRingReads => self.answer_ring_reads(tid).await?,
            Purpose::RecallTimed => self.before_timing(nr, &args).await,
            Purpose::TranslateDeadline => self.translate_deadline(tid, *call).await?,
            Purpose::KeepBaseline => self.note_for_baseline(tid, nr, &args),
            Purpose::GuardCache => self.handle_exposure(nr, &args).await,
            Purpose::FreeRemoved => self.before_removal(tid, nr)?,
            Purpose::RecallReached => self.before_reach(tid, nr, &args).await,
            Purpose::RecallGiven => Box::pin(self.before_sending(tid, nr, call)).await?,
            Purpose::Shield if self.needs_shield(tid, nr, &args).await? => {
                return Box::pin(self.shield_call(tid, nr, &args)).await.map(|()| Then::Done);
            }
            Purpose::ShowOwnMask if !self.is_followed_for_masks(tid) => self.show_own_mask(tid, nr, &args)?,
            Purpose::TellHosts | Purpose::NoteChildAction | Purpose::Shield | Purpose::ShowOwnMask => {}
        }
        Ok(Then::NextRow)
    }

    fn parks_to_die(&mut self, tid: Pid, nr: u64, call: &Registers) -> std::io::Result<bool> {
        if !self.dies_instead(tid, nr) {
            return Ok(false);
        }
        let thread = self.thread(tid)?;
        thread.state = State::Parked;
        thread.tracee.set_registers(call.before_call(nr)).map(|()| true)
    }

    /// Returns true if it has dealt with the thread.
    async fn on_pinning_call(&mut self, tid: Pid, nr: u64, call: &Registers) -> anyhow::Result<bool> {
        if let Route::Pin(reason) = table::route(nr, &call.args()) {
            self.pin(format!("it called {}, which {reason}", table::name(nr)));
        }
        // It may want a userfaultfd of its own on the same pages.
        self.stop_precopy();
        self.stand_in_for_strict_mode(tid, *call)?;
        Ok(nr == libc::SYS_ptrace as u64 && self.answer_ptrace(tid, *call).await?)
    }

    fn before_signal_wait(&mut self, tid: Pid, args: &[u64; 6]) -> std::io::Result<()> {
        let thread = self.thread(tid)?;
        let [signals] = thread.tracee.read_words(args[0]).unwrap_or_default();
        thread.at_exit.stop_if(signals & (!thread.tracee.mask()? | thread.tracee.hidden_signals()) != 0);
        thread.at_exit.add((details::may_be_wrong(signals) && args[1] != 0).then_some(AtExit::CorrectUsage));
        self.record.facts.borrow_mut().awaited_signals |= signals;
        Ok(())
    }

    /// First the call is made the program's own again, then its answer is corrected, and then the thread goes on.
    pub(super) async fn on_call_exit(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.catch_up.finish_call(&self.threads.at(tid)?.tracee)?;
        self.finish_relay(tid)?;
        if !self.halting {
            self.withdraw_stand_in(tid).await?;
        }
        let thread = self.thread(tid)?;
        let corrects_usage = thread.at_exit.corrects_usage();
        thread.at_exit.settle(&thread.tracee)?;
        (thread.has_native_call, thread.withheld_exit_signal) = (false, None);
        self.repeat_refused_fork(tid).await?;
        self.fill_cpu_list(tid).await?;
        if self.ask_for_rest_of_write(tid)? {
            return self.release(tid).await;
        }
        let thread = self.thread(tid)?;
        let go = thread.resumed.as_ref().map(|it| LaterGo {
            done_before: it.rest.done,
            wider_mask: it.wider_mask,
            is_overtaken: it.rest.is_overtaken,
        });
        leave_resumed_call(thread)?;
        if thread.for_empty_stack.is_some() {
            Box::pin(thread.take_back_unused_stack()).await?;
        }

        if corrects_usage {
            self.correct_usage(tid).await?;
        }
        self.note_followed_wait(tid)?;
        self.correct_status(tid)?;
        self.drop_awaited(tid)?;
        if self.role.is_native() {
            self.amend_native_call(tid).await?;
        }

        self.go_on_from_exit(tid, go).await
    }

    fn finish_relay(&mut self, tid: Pid) -> std::io::Result<()> {
        let thread = self.threads.at(tid)?;
        let Some(resumed) = &mut thread.resumed else { return Ok(()) };
        let raise_sigpipe = || recipients::raise_sigpipe(&thread.tracee, thread.group);
        let relayed = Usage { written_bytes: resumed.finish_relay(&thread.tracee, raise_sigpipe)?, ..Usage::default() };
        self.record.add_used_away(relayed);
        thread.used_away += relayed;
        Ok(())
    }

    async fn go_on_from_exit(&mut self, tid: Pid, go: Option<LaterGo>) -> anyhow::Result<()> {
        let (was_native, LaterGo { done_before, wider_mask, is_overtaken }) = (go.is_none(), go.unwrap_or_default());
        let tracee = self.thread(tid)?.tracee.clone();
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
        let must_park = self.must_trap(tid) || was_native && self.role.is_native() && self.record.is_held_here();
        if registers.call().is_some_and(filter::is_truncation) {
            self.job.files.watches.note_lengths();
        }
        let thread = self.thread(tid)?;
        thread.entry.began_ns.get_or_insert_with(monotonic_ns);
        let mut interrupted = thread.interruption(&registers, thread.entry).filter(|_| !thread.is_idling(&registers));
        if let Some(result) = after_handler(registers.result(), false)
            && interrupted.take_if(|_| is_overtaken).is_some()
        {
            tracee.set_registers(Registers { rax: result as u64, ..registers.outside_call() })?;
        }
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
}

/// A go at a call that the keeper had put its thread back into.
#[derive(Default)]
struct LaterGo {
    done_before: u64,
    wider_mask: Option<WiderMask>,
    is_overtaken: bool,
}

fn leave_resumed_call(thread: &mut Thread) -> std::io::Result<()> {
    let Some(resumed) = thread.resumed.take() else { return Ok(()) };
    if resumed.is_expired {
        thread.tracee.interrupt()?;
    }
    if resumed.has_restarted_timeout(&thread.tracee)? {
        thread.entry.began_ns = None;
    }
    resumed.leave(&thread.tracee)
}

/// Notes the start of a wait that the kernel could not restart exactly.
async fn time_wait(thread: &mut Thread, nr: u64, call: &Registers) {
    if waits::is_watched(nr, &call.args()) && thread.resumed.is_none() {
        Entry::fault_in(&thread.tracee, nr, call).await;
        thread.entry.note(&thread.tracee, nr, &call.args());
    }
}

/// A child inherits the filters, and without a tracer every call that they show would fail.
async fn keep_child_traced(thread: &mut Thread, nr: u64, registers: Registers) -> std::io::Result<()> {
    if thread.slot.is_some() {
        return Ok(());
    } else if nr == libc::SYS_clone3 as u64 {
        return amend_clone3(thread, registers).await;
    }
    let mut rdi = registers.rdi & !(libc::CLONE_UNTRACED as u64);
    thread.withheld_exit_signal = withhold_exit_signal(&mut rdi);
    thread.at_exit.undo(Substitution::make(&thread.tracee, &[], |_| Registers { rdi, ..registers })?);
    Ok(())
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
        let copy = Substitution::make(tracee, &bytes_of(&words), |rdi| Registers { rdi, ..registers })?;
        let is_made = thread.at_exit.undo(copy);
        thread.withheld_exit_signal = withheld.filter(|_| is_made);
    }
    Ok(())
}
