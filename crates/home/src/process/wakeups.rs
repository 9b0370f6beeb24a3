//! Hides the wake-ups that only a traced process gets.
//!
//! The kernel drops an ignored signal at once, unless the process is traced. Then it wakes one thread, and stops whichever
//! thread takes the signal first. If that is another one, the woken thread returns early from its call without a stop. So
//! the keeper has to see calls end: by an exit stop, or in the deputy's mailbox (journal/ignored-signals.md).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use roam_abi::cpu::{Registers, signal_bit};
use roam_abi::waits;
use roam_image::interrupted::{EINTR, is_restart};
use roam_os::tracee::{Status, Tracee, gone};
use roam_protocol::Pid;
use roam_stub::code;

use super::{Process, Thread};
use crate::desk::{Progress, Review};
use crate::disposition::{Action, Disposition};
use crate::owed::Owed;

/// For how many calls a thread is traced after a sign that ignored signals are about. They cost some 10 ms together.
const TRACED_CALLS: u32 = 256;

/// A few copies of a signal queue up while it is blocked. So many repeats, with no such gap between them, are a flood.
const FLOOD_REPEATS: u32 = 16;
const FLOOD_GAP: Duration = Duration::from_secs(1);

/// The result of a call that has yet to be made.
const ENTERING: i64 = -(libc::ENOSYS as i64);

/// What is known of the ignored signals that a process gets.
#[derive(Default)]
pub(super) struct IgnoredSignals {
    /// It has had one, or a child that will send one.
    are_expected: bool,
    /// Those that come faster than the keeper can discard them. Threads run with these blocked.
    flood: u64,
    /// How often one has been pending again at its own stop, and when that last was.
    repeats: Option<(u32, Instant)>,
    untraced: Rc<Untraced>,
}

/// The threads of a threaded process at home that would leave a call without a stop. Its children share this, because a
/// child's SIGCHLD is sent at the instant at which the keeper reaps it.
#[derive(Default)]
struct Untraced {
    threads: RefCell<BTreeMap<Pid, Tracee>>,
    has_lost_child: Cell<bool>,
}

/// One thread's share of that.
#[derive(Default)]
pub(super) struct Shield {
    /// How many more of its calls stop at their entry and exit.
    traced_calls: u32,
    /// Signals that the keeper has blocked and the program has not. They are unblocked at every stop.
    blocked: u64,
    /// The same for the stretch that ended with its latest stop.
    was_blocked: u64,
    /// It has been wound back from the exit of a call that was cut short, and had these registers there.
    rewound: Option<Box<(Registers, Owed)>>,
}

impl Shield {
    /// A child is born with its parent's mask.
    pub(super) fn for_child(&self) -> Self {
        Self { blocked: self.was_blocked, ..Self::default() }
    }

    pub(super) fn traces_calls(&self) -> bool {
        self.traced_calls > 0 || self.rewound.is_some()
    }

    /// Gives a stopped thread its own mask back.
    pub(super) fn unblock(&mut self, thread: &Tracee) -> io::Result<()> {
        self.was_blocked = std::mem::take(&mut self.blocked);
        match self.was_blocked {
            0 => Ok(()),
            blocked => thread.set_mask(thread.mask()? & !blocked),
        }
    }

    /// For a thread that is leaving a call that was cut short. It is not yet known whether it will find a signal to take,
    /// so it is set to make the call again, and [`Self::take_rewound`] undoes that if any other stop comes first.
    pub(super) fn rewind(&mut self, thread: &Tracee, leaving: Registers, owed: Owed) -> io::Result<()> {
        self.rewound = Some(Box::new((leaving, owed)));
        thread.set_registers(leaving.before_call(leaving.orig_rax))
    }

    /// Returns what the thread is owed if it has come back to its call.
    pub(super) fn take_rewound(&mut self, thread: &Tracee, status: Status) -> io::Result<Option<Owed>> {
        match self.rewound.take().map(|rewound| *rewound) {
            Some((_, owed)) if status == Status::Syscall => Ok(Some(owed)),
            Some((leaving, _)) => thread.set_registers(leaving).map(|()| None),
            None => Ok(None),
        }
    }
}

impl IgnoredSignals {
    pub(super) fn flood(&self) -> u64 {
        self.flood
    }

    fn count_repeat(&mut self) -> u32 {
        let earlier = self.repeats.filter(|(_, at)| at.elapsed() < FLOOD_GAP).map_or(0, |(count, _)| count);
        self.repeats.insert((earlier.saturating_add(1), Instant::now())).0
    }

    pub(super) fn expect_death_of(&self, child: &Tracee) {
        let untraced = self.untraced.clone();
        child.before_reaping(move || {
            untraced.has_lost_child.set(true);
            for thread in untraced.threads.take().into_values() {
                // One that has just died has a status to say so.
                let _ = thread.interrupt();
            }
        });
    }

    /// Its children are still there after an exec.
    pub(super) fn forget_program(&mut self) {
        self.flood = 0;
        self.untraced.threads.take();
    }
}

impl Process {
    pub(super) fn note_stop(&mut self, tid: Pid) {
        self.ignored.untraced.threads.borrow_mut().remove(&tid);
        if self.ignored.untraced.has_lost_child.take() {
            self.expect_ignored_signals(tid);
        }
    }

    /// The thread has been resumed, and will not stop at its calls.
    pub(super) fn note_untraced(&mut self, tid: Pid) -> io::Result<()> {
        let thread = self.threads.get(&tid).ok_or_else(gone)?;
        if thread.desk.is_none() && thread.resting.is_none() && self.has_rivals(thread) {
            self.ignored.untraced.threads.borrow_mut().insert(tid, thread.tracee.clone());
        }
        Ok(())
    }

    /// Whether another thread could take a signal that woke this one. A vfork child could not.
    fn has_rivals(&self, thread: &Thread) -> bool {
        self.threads.values().filter(|other| other.group == thread.group).nth(1).is_some()
    }

    /// A thread has stopped for this signal.
    pub(super) fn note_signal(&mut self, tid: Pid, signal: i32, disposition: Disposition) {
        if disposition.action == Action::Handle {
            self.heed_handler(signal);
        }
        if disposition.action != Action::Ignore {
            self.ignored.flood &= !signal_bit(signal);
            return;
        }
        if disposition.is_pending && self.ignored.count_repeat() >= FLOOD_REPEATS {
            self.ignored.flood |= signal_bit(signal);
            self.trace_calls(tid);
        }
        self.expect_ignored_signals(tid);
    }

    /// Thread `tid` is stopped after making a thread or a process.
    pub(super) fn note_birth(&mut self, tid: Pid, is_thread: bool) {
        if !is_thread || self.ignored.are_expected {
            self.expect_ignored_signals(tid);
        }
    }

    /// The process has moved, and all its threads are parked. A deputy's calls need no tracing.
    pub(super) fn note_move(&mut self) {
        self.ignored.flood = 0;
        self.threads.values_mut().for_each(|thread| thread.shield.traced_calls = 0);
        if self.ignored.are_expected {
            self.expect_ignored_signals(self.pid);
        }
    }

    /// The job's filter cannot tell a write to a pipe from one to a file, nor which sockets have a timeout.
    fn expect_ignored_signals(&mut self, stopped: Pid) {
        self.ignored.are_expected = true;
        if self.deputy.is_none() && self.threads.get(&stopped).is_some_and(|thread| self.has_rivals(thread)) {
            self.trace_calls(stopped);
        }
    }

    fn trace_calls(&mut self, stopped: Pid) {
        self.ignored.untraced.threads.take();
        for (tid, thread) in &mut self.threads {
            let will_stop = thread.shield.traces_calls() || thread.resumed.is_some() || thread.is_newborn;
            if *tid != stopped && !will_stop && !thread.parked && thread.resting.is_none() {
                // One that has just died has a status to say so.
                let _ = thread.tracee.interrupt();
            }
            thread.shield.traced_calls = TRACED_CALLS;
        }
    }

    /// A thread is entering a call afresh.
    pub(super) fn note_entry(&mut self, tid: Pid) -> io::Result<()> {
        let thread = self.thread(tid)?;
        // Unless the exit is seen too, this time would be taken for that of a later call.
        if thread.shield.traces_calls() && thread.desk.is_none() {
            thread.entry.began_ns = Some(roam_os::clock::monotonic_ns());
        }
        Ok(())
    }

    pub(super) fn note_exit(&mut self, tid: Pid) -> io::Result<()> {
        let (flood, thread) = (self.ignored.flood, self.thread(tid)?);
        thread.shield.traced_calls = thread.shield.traced_calls.saturating_sub(1);
        // The thread may have set a handler, or could now do so unseen. If the flood goes on, the next signal shows it.
        let sets_action = |registers: Registers| registers.call() == Some(libc::SYS_rt_sigaction as u64);
        if flood != 0 && (thread.shield.traced_calls == 0 || sets_action(thread.tracee.registers()?)) {
            self.end_flood();
        }
        Ok(())
    }

    fn end_flood(&mut self) {
        self.ignored.flood = 0;
        for thread in self.threads.values().filter(|thread| thread.shield.blocked != 0) {
            let _ = thread.tracee.interrupt();
        }
    }

    /// Lets a thread that is about to be resumed get on in spite of a flood. Returns the signal that is still to be passed.
    pub(super) fn block_flood(&mut self, tid: Pid, signal: i32) -> io::Result<i32> {
        let (flood, thread) = (self.ignored.flood, self.thread(tid)?);
        // A handler's frame must hold the program's own mask.
        if flood == 0 || thread.shield.traced_calls == 0 || signal != 0 && flood & signal_bit(signal) == 0 {
            return Ok(signal);
        }
        let (tracee, shield) = (&thread.tracee, &mut thread.shield);
        let registers = shield.rewound.as_ref().map_or_else(|| tracee.registers(), |rewound| Ok(rewound.0))?;
        let result = registers.result();
        let is_unfinished = result == ENTERING || result == EINTR || is_restart(result);
        if is_unfinished && registers.call().is_some_and(|nr| waits::uses_mask(nr, &registers.args())) {
            return Ok(0);
        }
        let mask = tracee.mask()?;
        shield.blocked = flood & !mask;
        tracee.set_mask(mask | flood).map(|()| 0)
    }

    /// Says whether the deputy thread's result may be the work of a wake-up. If so, it is reopened at the thread's next stop.
    pub(super) fn doubts_result(&mut self, tid: Pid, result: i64) -> io::Result<bool> {
        let (has_rivals, thread) = (self.threads.len() > 1, self.thread(tid)?);
        if thread.parked || exit_if_cut(thread, Registers::default(), result, has_rivals).is_none() {
            return Ok(false);
        }
        thread.tracee.interrupt()?;
        self.desk(tid)?.review(Review::Doubted);
        Ok(true)
    }

    /// Puts a deputy thread that has trapped back at the exit of its call, if it left that early and unseen.
    pub(super) fn reopen_call(&mut self, tid: Pid) -> io::Result<()> {
        let (has_rivals, thread) = (self.threads.len() > 1, self.thread(tid)?);
        let Some(desk) = thread.desk.as_mut().filter(|desk| desk.is_open_to_review()) else { return Ok(()) };
        desk.review(Review::Open);
        let registers = thread.tracee.registers()?;
        let (Progress::Done(result), idle) = (desk.progress(&registers), desk.idle(registers)) else { return Ok(()) };
        let Some(leaving) = exit_if_cut(thread, idle, result, has_rivals) else { return Ok(()) };
        thread.tracee.set_registers(leaving)?;
        self.desk(tid)?.mailbox.post(leaving.orig_rax, leaving.args());
        Ok(())
    }
}

/// The registers with which a deputy thread left the call in hand, if that may have been cut short. Had a handler been the
/// cause, the call would have been answered at the signal's stop.
fn exit_if_cut(thread: &Thread, idle: Registers, result: i64, has_rivals: bool) -> Option<Registers> {
    let call = thread.desk.as_ref().filter(|desk| desk.is_open_to_review())?.in_hand.as_ref()?;
    (result == EINTR || result > 0 && has_rivals).then_some(())?;
    let (orig_rax, rax, rcx) = (call.packet.nr(), result as u64, code::served());
    let mut leaving = Registers { orig_rax, rax, rcx, ..idle.at(code::served()) };
    leaving.set_args(call.args);
    Owed::of(&thread.tracee, &leaving, thread.entry).filter(|owed| owed.explains(&leaving)).map(|_| leaving)
}
