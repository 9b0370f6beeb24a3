//! One traced thread, and how to stop it and let it go again so that it cannot tell.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use roam_abi::cpu::{Registers, signal_bit};
use roam_abi::queues;
use roam_image::interrupted::is_restart;
use roam_os::clock::monotonic_ns;
use roam_os::procfs::Fields;
use roam_os::tracee::{Status, Tracee, gone};
use roam_protocol::Pid;
use roam_protocol::usage::Usage;
use roam_stub::code;

use super::at_exit::Owed;
use super::kills::Kill;
use super::stops::overtaken::Followed;
use crate::calls::slot::{PostedCall, Slot};
use crate::trace::call_name::{CallName, WrongCall};
use crate::trace::interrupted::{Entry, Interrupted, Resumed};
use crate::trace::kept_file::KeptFile;
use crate::trace::leaving::Leaving;
use crate::trace::stand_in::StandIn;
use crate::trace::transfer::Transfer;
use crate::trace::{obstacles, servers};

/// A shell blocks these around `fork`, so its child is held with them blocked. Natively that lasts microseconds, and so
/// they must not wait until the child has a core.
const URGENT: [i32; 4] = [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM];

/// Everything that runs in one memory: a process's threads, and any vfork child that borrows it.
#[derive(Default)]
pub struct Threads(BTreeMap<Pid, Thread>);

pub enum State {
    /// Born at home, and yet to report its first stop, at which it is in no call.
    Newborn,
    /// Or in a stop that is being dealt with.
    Running,
    /// In a ptrace stop, with registers that are outside any call.
    Parked,
    /// It sleeps in `pause` rather than in a ptrace stop, so it is listed and takes signals as usual.
    Held(Box<Held>),
}

/// What a held thread gets back at its next stop.
pub struct Held {
    registers: Registers,
    /// Its own mask, if it sleeps with a smaller one.
    mask: Option<u64>,
}

/// What a thread has in the place of the empty signal stack that it should have: see `stops::empty_stacks`.
#[derive(Clone, Copy, PartialEq)]
pub enum ForEmptyStack {
    Disabled,
    /// The same, on its way into a handler. With the stack pointer from before the frame.
    BeforeFrame(u64),
    /// One that the exec which it is in leaves empty.
    Unused,
}

pub struct Thread {
    pub tracee: Tracee,
    /// The process's own PID, or that of a vfork child.
    pub group: Pid,
    pub state: State,
    /// The call that it has been taken out of, and is to go back into.
    pub interrupted: Option<Interrupted>,
    /// The same once it is back in.
    pub resumed: Option<Resumed>,
    pub entry: Entry,
    pub overtaken: Option<Box<Followed>>,
    /// Set while it is in a transfer whose descriptor another thread may close. The other end sees no close until this is dropped.
    pub kept_file: Option<Arc<KeptFile>>,
    /// Set from before it is taken out of an open of a named pipe, until it leaves that call again.
    pub stand_in: Option<Box<StandIn>>,
    pub at_exit: Owed,
    /// The call in which it was shielded, since another thread closed the descriptor that it waits on. No stop tells of its end.
    pub orphaned_call: Option<(u64, [u64; 6])>,
    /// Signals that came for it while they were ignored, and that it could not be stopped to discard when their action changed.
    pub stale_signals: u64,
    /// Its last `sched_getaffinity` had too little room, so it is one that tries again with more.
    pub grows_cpu_set: bool,
    /// The child that it is making has asked for this exit signal, and gets none.
    pub withheld_exit_signal: Option<i32>,
    pub leaving: Leaving,
    pub for_empty_stack: Option<ForEmptyStack>,
    pub kill: Option<Kill>,
    /// It has been resumed with this signal, which ends its process.
    pub fatal_signal: Option<i32>,
    /// It came home to make its next call.
    pub has_native_call: bool,
    /// It, or an ancestor within the job, has put on something that [outlives an exec](crate::trace::lasting).
    pub lasting_pin: Option<&'static str>,
    /// Stays parked until this vfork child is done with the memory, or this leak check with its registers.
    pub lent_to: Option<Pid>,
    /// It is a leak check that has attached to this thread, and has yet to wait for it.
    pub attached: Option<Pid>,
    /// It stays parked until that thread is.
    pub is_attaching: bool,
    /// Signals that have ended a hold although it blocks them. Each does so once.
    woken_by: u64,
    /// Set in a deputy, except while its task sleeps and a link thread has the slots.
    pub slot: Option<Box<Slot>>,
    pub used_away: Usage,
}

impl Deref for Threads {
    type Target = BTreeMap<Pid, Thread>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Threads {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Threads {
    /// Fails as ptrace does for a thread that is gone.
    pub fn at(&mut self, tid: Pid) -> io::Result<&mut Thread> {
        self.0.get_mut(&tid).ok_or_else(gone)
    }

    pub fn slot(&mut self, tid: Pid) -> io::Result<&mut Slot> {
        self.at(tid)?.slot.as_deref_mut().ok_or_else(gone)
    }

    pub fn slots(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.0.values_mut().filter_map(|thread| thread.slot.as_deref_mut())
    }

    pub fn tids(&self) -> Vec<Pid> {
        self.keys().copied().collect()
    }

    /// After a halt for a move: those that it has left in their calls.
    pub fn standing(&self) -> Vec<Pid> {
        let stands = |thread: &Thread| thread.slot.as_ref().is_some_and(|slot| slot.posted.is_some());
        self.iter().filter(|(_, thread)| !thread.is_parked() && stands(thread)).map(|(tid, _)| *tid).collect()
    }

    pub fn next_status(&self) -> Option<(Pid, Status)> {
        self.iter().find_map(|(tid, thread)| Some((*tid, thread.tracee.take_status()?)))
    }

    pub fn finished_call(&self) -> Option<(Pid, i64)> {
        self.iter().find_map(|(tid, thread)| Some((*tid, thread.slot.as_ref()?.result()?)))
    }

    pub fn interrupt(&self, which: impl Fn(&Thread) -> bool) {
        for thread in self.values().filter(|thread| which(thread)) {
            thread.review_shield();
            // One that has just died has a status to say so.
            let _ = thread.tracee.interrupt();
        }
    }

    /// Whether another thread could take a signal that woke this one. A vfork child could not.
    pub fn has_rivals(&self, thread: &Thread) -> bool {
        self.values().filter(|other| other.group == thread.group).nth(1).is_some()
    }

    pub fn has_vfork_child(&self, process: Pid) -> bool {
        self.values().any(|thread| thread.group != process)
    }

    /// Whether a deputy thread is dying, or has had its ID taken by another thread's exec, which then has lost its own.
    pub fn has_ended(&self, tid: Pid) -> bool {
        let is_execing = |thread: &Thread| {
            let call = thread.slot.as_ref().and_then(|slot| slot.posted.as_ref());
            call.is_some_and(|call| matches!(call.packet.nr() as i64, libc::SYS_execve | libc::SYS_execveat))
        };
        let takes_over = |thread: &Thread| thread.group == tid && is_execing(thread) && thread.tracee.is_dying();
        self.get(&tid).is_none_or(|thread| thread.tracee.is_dying()) || self.values().any(takes_over)
    }

    /// Lets go of the files of a deputy's calls that have been answered or withdrawn.
    pub fn drop_kept_files(&mut self) {
        for thread in self.values_mut().filter(|thread| thread.kept_file.is_some() && !thread.is_in_call()) {
            if thread.slot.as_ref().is_some_and(|slot| slot.posted.is_none()) {
                thread.kept_file = None;
            }
        }
    }

    pub fn are_dying(&self) -> bool {
        self.values().all(|thread| thread.tracee.is_dying())
    }
}

impl Thread {
    pub fn with_lasting_pin(self, lasting_pin: Option<&'static str>) -> Self {
        Self { lasting_pin, ..self }
    }

    pub fn new(tracee: Tracee, group: Pid) -> Self {
        Self {
            tracee,
            group,
            state: State::Running,
            interrupted: None,
            resumed: None,
            entry: Entry::default(),
            overtaken: None,
            kept_file: None,
            stand_in: None,
            at_exit: Owed::default(),
            orphaned_call: None,
            stale_signals: 0,
            grows_cpu_set: false,
            withheld_exit_signal: None,
            leaving: Leaving::default(),
            for_empty_stack: None,
            kill: None,
            fatal_signal: None,
            has_native_call: false,
            lasting_pin: None,
            lent_to: None,
            attached: None,
            is_attaching: false,
            woken_by: 0,
            slot: None,
            used_away: Usage::default(),
        }
    }

    pub fn is_parked(&self) -> bool {
        matches!(self.state, State::Parked)
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Held(_))
    }

    /// Whether it may be asleep in a call of the program's.
    pub fn may_wait(&self) -> bool {
        !self.is_held() && !self.is_parked() && self.slot.as_ref().is_none_or(|slot| slot.posted.is_some())
    }

    /// What it waits for, if others would miss it there.
    pub fn visible_wait(&self) -> Option<&'static str> {
        self.may_wait().then_some(())?;
        // Another process may have made its set exclusive since it left.
        let is_exclusive = |call: &PostedCall| {
            queues::is_epoll_wait(call.packet.nr())
                && obstacles::is_exclusive_set(self.tracee.tid(), call.args[0] as i32).unwrap_or(false)
        };
        let posted = self.slot.as_ref().and_then(|slot| slot.posted.as_ref());
        servers::visible_wait(&self.tracee).or(posted.is_some_and(is_exclusive).then_some("for an exclusive event"))
    }

    /// Whether it is to go back into a call that it was taken out of.
    pub fn is_in_call(&self) -> bool {
        self.interrupted.is_some() || self.slot.as_ref().is_some_and(|slot| slot.saved_call.is_some())
    }

    /// The call that it has been taken out of, if it has stopped with these registers.
    pub fn interruption(&self, registers: &Registers, entry: Entry) -> Option<Interrupted> {
        Interrupted::of(&self.tracee, registers, entry, self.kept_file.as_deref())
    }

    /// Takes a thread that has trapped out of whatever call it was in, and notes what that call owes it.
    pub fn park(&mut self) -> io::Result<()> {
        let registers = self.entry.name_call(self.tracee.registers()?);
        if let Some(nr) = registers.call() {
            self.entry.note_bytes(&self.tracee, &registers);
            self.entry.began_ns.get_or_insert_with(monotonic_ns);
            let interrupted = self.interruption(&registers, self.entry).filter(|_| !self.is_idling(&registers));
            if interrupted.is_some() {
                self.entry.unwrite(&self.tracee, nr, &registers.args());
            }
            let is_undone = interrupted.is_some() || is_restart(registers.result());
            self.tracee.set_registers(if is_undone { registers.before_call(nr) } else { registers.outside_call() })?;
            self.interrupted = interrupted;
        }
        if self.interrupted.is_none() && self.slot.is_none() {
            (self.entry.began_ns, self.kept_file) = (None, None);
        }
        (self.state, self.leaving.wider_mask) = (State::Parked, None);
        Ok(())
    }

    /// For a thread that is entering a call, or the rest of one. It takes no signal until it is back inside.
    pub fn park_before_call(&mut self) -> io::Result<()> {
        let (entering, resumed) = (self.tracee.registers()?, self.resumed.take());
        let rest = resumed.as_ref().map_or(Interrupted::unbegun(CallName::inside(&entering)), |resumed| resumed.rest);
        resumed.map_or(Ok(()), |resumed| resumed.leave(&self.tracee))?;
        let mut registers = entering.before_call(rest.call.nr);
        registers.set_args(rest.call.args);
        (self.state, self.interrupted) = (State::Parked, Some(rest));
        self.tracee.set_registers(registers)
    }

    /// For a stopped thread that is to go on with anything but the rest of a call. If it has one, it stays parked.
    pub fn forsake_call(&mut self) -> Result<(), WrongCall> {
        let forsaken = self.interrupted.map_or(Ok(()), |interrupted| interrupted.forsake(None));
        forsaken.map(|()| self.interrupted = None).inspect_err(|_| self.state = State::Parked)
    }

    /// Ends the call that a parked thread is wound back to.
    pub fn end_call(&mut self, result: i64) -> io::Result<()> {
        (self.interrupted, self.entry.began_ns, self.has_native_call) = (None, None, false);
        self.tracee.set_registers(self.tracee.registers()?.after_call(result))
    }

    /// For a parked thread that job control has stopped. The program may notice that, as it natively would.
    pub fn show_stop(&mut self) -> io::Result<()> {
        if let Some(saved) = self.slot.as_mut().and_then(|slot| slot.saved_call.as_mut()) {
            saved.interrupted.has_met_stop = true;
        }
        self.interrupted.and_then(|call| call.result_at_stop()).map_or(Ok(()), |result| self.end_call(result))
    }

    /// For a deputy thread that may have been given a call.
    pub fn note_posted_call(&mut self) {
        if let Some(entry) = self.slot.as_mut().and_then(|slot| slot.posted.as_mut()?.entry.take()) {
            let began_ns = std::mem::replace(&mut self.entry, *entry).began_ns;
            self.entry.began_ns = began_ns;
        }
    }

    /// For a parked thread that has rivals. If it has been taken out of a write, one of them may close the descriptor next.
    pub fn keep_written_file(&mut self) {
        let write = self.interrupted.and_then(|interrupted| interrupted.plain).filter(|call| !call.is_read);
        if let Some(write) = write.filter(|_| self.kept_file.is_none()) {
            self.kept_file = KeptFile::of(&self.tracee, self.group, write);
        }
    }

    /// The call that it is in, or is to go back into.
    pub fn waiting_call(&self) -> Option<Interrupted> {
        let call = match (&self.slot, &self.resumed) {
            (Some(slot), _) => return slot.waiting_call(),
            (None, Some(resumed)) => Some(resumed.call()),
            (None, None) if self.interrupted.is_some() => return self.interrupted,
            (None, None) => servers::blocked_call_with_arguments(&self.tracee),
        };
        call.map(|(nr, args)| Interrupted::at_start(nr, &args))
    }

    /// Ends the shield of an orphaned call that is over, and says whether the thread is still in one.
    pub fn review_shield(&self) -> bool {
        let Some(call) = self.orphaned_call.filter(|_| self.tracee.is_shielded()) else { return false };
        self.tracee.set_shielded(servers::blocked_call_with_arguments(&self.tracee) == Some(call));
        self.tracee.is_shielded()
    }

    /// For a thread that is entering a wait with a signal mask of its own.
    pub fn widen_wait(&mut self) -> io::Result<()> {
        match &self.resumed {
            Some(resumed) if resumed.wider_mask.is_some() || resumed.call() != self.entered_call()? => Ok(()),
            _ => self.enter_rest_of_call(Interrupted::unbegun(CallName::inside(&self.tracee.registers()?))),
        }
    }

    fn entered_call(&self) -> io::Result<(u64, [u64; 6])> {
        self.tracee.registers().map(|registers| (registers.orig_rax, registers.args()))
    }

    /// A native thread has stopped in a call that it has begun afresh.
    pub fn drop_kept_file(&mut self) {
        if self.slot.is_none() && self.resumed.is_none() {
            self.kept_file = None;
        }
    }

    /// For a thread that is entering again the call whose exit it was wound back from.
    pub fn resume_call(&mut self, interrupted: Interrupted) -> io::Result<()> {
        let registers = self.tracee.registers()?;
        self.entry.unwrite(&self.tracee, registers.orig_rax, &registers.args());
        self.enter_rest_of_call(interrupted)
    }

    /// Changes the call that the thread is entering into what is left of it.
    pub fn enter_rest_of_call(&mut self, interrupted: Interrupted) -> io::Result<()> {
        let registers = self.tracee.registers()?;
        self.entry.note(&self.tracee, registers.orig_rax, &registers.args());
        self.entry.deadline_ns = interrupted.deadline_ns.or(self.entry.deadline_ns);
        self.kept_file.take_if(|file| !file.is_for(Transfer::new(&self.tracee, registers.orig_rax, registers.args())));
        self.resumed = Some(interrupted.enter(&self.tracee, self.kept_file.clone())?);
        Ok(())
    }

    /// Whether its call is the stub's own rather than the program's.
    pub fn is_idling(&self, registers: &Registers) -> bool {
        self.slot.is_some() && registers.rip != code::served()
    }

    pub fn is_due_a_signal(&self) -> bool {
        self.due_signals().is_some()
    }

    /// The signals that it would take before its next instruction, if any, and its `status` file. A thread that is to go
    /// back into a call takes its signals there.
    pub fn due_signals(&self) -> Option<(u64, Fields)> {
        let can_run = !self.is_in_call() && self.lent_to.is_none() && !self.tracee.is_job_stopped();
        let status = can_run.then(|| Fields::of(self.tracee.tid(), "status"))?.ok()?;
        let due = (status.number("SigPnd", 16) | status.number("ShdPnd", 16)) & !status.number("SigBlk", 16);
        (due != 0).then_some((due, status))
    }

    /// Sets a stopped thread to sleep at `site`, which is a `syscall` instruction. Only one that is alone has its mask
    /// changed, since among several threads masks decide which gets a signal.
    pub fn hold(&mut self, site: u64, is_alone: bool) -> io::Result<()> {
        let tracee = &self.tracee;
        roam_image::thread::abort_sequence(tracee, tracee.rseq()?)?;
        if self.woken_by != 0 {
            let status = Fields::of(tracee.tid(), "status")?;
            self.woken_by &= status.number("SigPnd", 16) | status.number("ShdPnd", 16);
        }
        let (registers, mask) = (tracee.registers()?, tracee.mask()?);
        let unblocked = mask & !self.woken_by & URGENT.into_iter().map(signal_bit).sum::<u64>();
        let is_changed = is_alone && unblocked != 0;
        self.state = State::Held(Box::new(Held { registers, mask: is_changed.then_some(mask) }));
        if is_changed {
            tracee.set_mask(mask & !unblocked)?;
        }
        tracee.set_registers(Registers { rax: libc::SYS_pause as u64, ..registers.at(site) })
    }

    /// A held thread has stopped. Returns true if that is for a signal that it blocks, which the kernel will put back in
    /// its queue, and for which the hold has to end.
    pub fn restore(&mut self, held: &Held, status: Status) -> io::Result<bool> {
        self.tracee.set_registers(held.registers)?;
        let Some(mask) = held.mask else { return Ok(false) };
        self.tracee.set_mask(mask)?;
        let blocked = if let Status::Signal(signal) = status { mask & signal_bit(signal) } else { 0 };
        self.woken_by |= blocked;
        Ok(blocked != 0)
    }
}
