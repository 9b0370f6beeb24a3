//! Hides the wake-ups that only a traced process gets.
//!
//! The kernel drops an ignored signal at once, unless the process is traced. Then it wakes one thread, and stops whichever
//! thread takes the signal first. If that is another one, the woken thread returns early from its call without a stop. So
//! the keeper has to see calls end: by an exit stop, or in the deputy's mailbox (journal/ignored-signals.md).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use roam_abi::cpu::{Registers, signal_bit};
use roam_image::interrupted::EINTR;
use roam_os::procfs::{Fields, Stat};
use roam_os::tracee::Tracee;
use roam_os::tracer::Tracer;
use roam_protocol::Pid;

use super::thread::{State, TerminalRead, Thread, Threads};
use crate::trace::disposition::{Action, Disposition, ignored_signals};

/// A few copies of a signal queue up while it is blocked. So many repeats, with no such gap between them, are a flood.
const FLOOD_REPEATS: u32 = 16;
const FLOOD_GAP: Duration = Duration::from_secs(1);
/// A SIGCHLD names the first child that has ended since the last was taken. This many may end meanwhile.
const REMEMBERED_CHILDREN: usize = 1024;
const EXIT_SIGNAL_FIELD: usize = 38;

/// Takes SIGKILL or SIGSTOP out of the low byte of a `clone`'s flags. Linux would send a threaded child's exit signal to its tracer
/// too, which can ignore any other. So the keeper sends these itself.
pub fn withhold_exit_signal(flags: &mut u64) -> Option<i32> {
    let signal = (*flags & libc::CSIGNAL as u64) as i32;
    matches!(signal, libc::SIGKILL | libc::SIGSTOP).then(|| *flags &= !(libc::CSIGNAL as u64)).map(|()| signal)
}

/// What is known of the ignored signals that a process gets.
#[derive(Default)]
pub struct IgnoredSignals {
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
    has_had_threads: Cell<bool>,
    /// A parent that has run another program since the birth gets SIGCHLD, whatever the child's exit signal.
    execs: Cell<u64>,
    /// The latest is first.
    ended: RefCell<VecDeque<EndedChild>>,
}

struct EndedChild {
    pid: Pid,
    forker: Pid,
    /// Natively its SIGCHLD would have been dropped as it was sent.
    is_ignored: bool,
}

impl IgnoredSignals {
    pub fn flood(&self) -> u64 {
        self.flood
    }

    fn count_repeat(&mut self) -> u32 {
        let earlier = self.repeats.filter(|(_, at)| at.elapsed() < FLOOD_GAP).map_or(0, |(count, _)| count);
        self.repeats.insert((earlier.saturating_add(1), Instant::now())).0
    }

    pub fn expect_death_of(&self, child: &Tracee, forker: Tracee, withheld: Option<(Tracee, i32)>) {
        let (untraced, execs, tid) = (self.untraced.clone(), self.untraced.execs.get(), child.tid());
        child.before_reaping(move || {
            // An exec of its own, or a new parent, has made that SIGCHLD.
            let has_none = || Stat::of_thread(tid).is_ok_and(|stat| stat.field(EXIT_SIGNAL_FIELD) == 0);
            if let Some((parent, signal)) = withheld.filter(|_| untraced.execs.get() == execs && has_none()) {
                let _ = parent.signal_process(signal);
            }
            untraced.has_lost_child.set(true);
            for thread in untraced.threads.take().into_values() {
                // One that has just died has a status to say so.
                let _ = thread.interrupt();
            }
        });
        // No sooner: a parent that has set its handler, and then found no child to reap, relies on the signal.
        let (untraced, pid) = (self.untraced.clone(), Pid(child.tid()));
        child.after_reaping(move || {
            let mut ended = untraced.ended.borrow_mut();
            ended.truncate(REMEMBERED_CHILDREN - 1);
            let ignores = |status: Fields| {
                let mask = forker.mask_set_aside().unwrap_or_else(|| status.number("SigBlk", 16));
                ignored_signals(&status) & !mask & signal_bit(libc::SIGCHLD) != 0
            };
            let forker = Pid(forker.tid());
            let is_ignored = untraced.has_had_threads.get() && Fields::of(forker.0, "status").is_ok_and(ignores);
            ended.push_front(EndedChild { pid, forker, is_ignored });
        });
    }

    /// The thread that made this child, which has just ended.
    pub fn forker_of(&self, child: Pid) -> Option<Pid> {
        self.untraced.ended.borrow().iter().find(|ended| ended.pid == child).map(|ended| ended.forker)
    }

    /// Whether the SIGCHLD that names this child stands only for ends that were ignored at the time. One thread may have set a
    /// handler since, while another was on its way to the signal's stop.
    pub fn was_end_ignored(&self, child: Pid) -> bool {
        self.untraced.ended.borrow().iter().take_while(|ended| ended.is_ignored).any(|ended| ended.pid == child)
    }

    /// Its children are still there after an exec.
    pub fn forget_program(&mut self) {
        self.flood = 0;
        self.untraced.threads.take();
        self.untraced.execs.update(|execs| execs + 1);
    }

    pub fn note_stop(&mut self, threads: &mut Threads, tid: Pid) {
        self.untraced.threads.borrow_mut().remove(&tid);
        if self.untraced.has_lost_child.take() {
            self.expect(threads, tid);
        }
    }

    /// The thread has been resumed, and will not stop at its calls.
    pub fn note_untraced(&self, threads: &Threads, tid: Pid) {
        let thread = &threads[&tid];
        if thread.slot.is_none() && !thread.is_held() && threads.has_rivals(thread) {
            self.untraced.threads.borrow_mut().insert(tid, thread.tracee.clone());
        }
    }

    /// A thread has stopped for this signal.
    pub fn note_signal(&mut self, threads: &mut Threads, tid: Pid, signal: i32, disposition: Disposition) {
        if disposition.action != Action::Ignore {
            self.flood &= !signal_bit(signal);
            return;
        }
        for thread in threads.values_mut().filter(|it| it.tracee.tid() != tid.0 && it.has_left_terminal_read()) {
            thread.terminal_read = Some(TerminalRead::Woken);
        }
        if disposition.is_pending && self.count_repeat() >= FLOOD_REPEATS {
            self.flood |= signal_bit(signal);
            self.trace_calls(threads, tid);
        }
        self.expect(threads, tid);
    }

    /// It has a new thread, at home or away.
    pub fn note_thread(&self) {
        self.untraced.has_had_threads.set(true);
    }

    /// Thread `tid` is stopped after making a thread or a process.
    pub fn note_birth(&mut self, threads: &mut Threads, tid: Pid, is_thread: bool) {
        if !is_thread || self.are_expected {
            self.expect(threads, tid);
        }
    }

    /// The process has moved, and all its threads are parked. A deputy's calls need no tracing.
    pub fn note_move(&mut self, threads: &mut Threads, leader: Pid) {
        self.flood = 0;
        threads.values_mut().for_each(|thread| thread.tracing.stop());
        if self.are_expected {
            self.expect(threads, leader);
        }
    }

    /// A thread is leaving a call.
    pub fn note_exit(&mut self, threads: &mut Threads, tid: Pid) -> io::Result<()> {
        let thread = threads.at(tid)?;
        // The thread may have set a handler, or could now do so unseen. If the flood goes on, the next signal shows it.
        let sets_action = |registers: Registers| registers.call() == Some(libc::SYS_rt_sigaction as u64);
        let is_last = thread.tracing.count_exit();
        if self.flood != 0 && (is_last || sets_action(thread.tracee.registers()?)) {
            self.flood = 0;
            threads.interrupt(|thread| thread.tracing.has_blocked_signals());
        }
        Ok(())
    }

    /// A thread's call has had this result. If a signal has woken it from a terminal's read, its last byte may only just have come.
    pub fn review_terminal_read(
        &self,
        threads: &mut Threads,
        tid: Pid,
        result: i64,
        tracer: &Tracer,
    ) -> io::Result<()> {
        let Some(read) = threads.at(tid)?.terminal_read.take() else { return Ok(()) };
        // A thread that takes a signal stops before it is seen to have left the queue. So these looks, in this order, miss none.
        let is_queued = |status: Fields| status.number("ShdPnd", 16) & !status.number("SigBlk", 16) != 0;
        let has_taken_one = |thread: &Thread| {
            tracer.collect(thread.tracee.tid());
            thread.tracee.signal_in_hand().is_some()
        };
        if result > 0
            && (read == TerminalRead::Woken
                || is_queued(Fields::of(tid.0, "status")?)
                || threads.values().any(has_taken_one))
        {
            threads.at(tid)?.entry.began_ns = None;
        }
        Ok(())
    }

    /// A thread is leaving a call. If that is a `sigtimedwait` with a signal that natively would have been dropped as it was
    /// sent, it becomes a mere wake-up. The kernel goes by the mask of the thread that it was sent to.
    pub fn drop_awaited(&self, threads: &Threads, tid: Pid) -> io::Result<()> {
        let (thread, registers) = (&threads[&tid], threads[&tid].tracee.registers()?);
        let signal = registers.result() as i32;
        if registers.call() != Some(libc::SYS_rt_sigtimedwait as u64) || !registers.is_64_bit() || signal <= 0 {
            return Ok(());
        }
        let statuses = [Fields::of(tid.0, "status")?, Fields::of(thread.group.0, "status")?];
        let is_blocked = statuses.iter().any(|status| status.number("SigBlk", 16) & signal_bit(signal) != 0);
        if is_blocked || Action::of(&statuses[0], signal) != Action::Ignore {
            return Ok(());
        }
        thread.tracee.set_registers(Registers { rax: EINTR as u64, ..registers })
    }

    /// The job's filter cannot tell a write to a pipe from one to a file, nor which sockets have a timeout.
    fn expect(&mut self, threads: &mut Threads, stopped: Pid) {
        self.are_expected = true;
        if threads.get(&stopped).is_some_and(|thread| thread.slot.is_none() && threads.has_rivals(thread)) {
            self.trace_calls(threads, stopped);
        }
    }

    fn trace_calls(&mut self, threads: &mut Threads, stopped: Pid) {
        self.untraced.threads.take();
        threads.interrupt(|thread| {
            let will_stop = thread.tracing.traces_calls() || thread.resumed.is_some();
            thread.tracee.tid() != stopped.0 && !will_stop && matches!(thread.state, State::Running)
        });
        threads.values_mut().for_each(|thread| thread.tracing.start());
    }
}
