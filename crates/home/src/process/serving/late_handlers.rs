//! Signals for a process that has been given a handler to run, and has not been able to run it yet.
//!
//! Natively a signal is taken only by a thread that is running, and until then its like merge with it. A deputy takes it at once, though its
//! body may be frozen, cut off or lost. As a rule the handler's mask then keeps the next one waiting. For two kinds it does not
//! (journal/bugs/one-use-handler-in-outage.md):
//!
//! - A handler for one use leaves the default action behind. So until it has had its turn, the signals that would have merged are dropped.
//! - One that leaves its signal unblocked would get a frame for each. So the deputy thread stays parked until its body is heard of.

use std::io;
use std::time::Duration;

use roam_abi::cpu::{Registers, SignalInfo, frame, signal_bit};
use roam_os::clock::monotonic_ns;
use roam_os::procfs::CoreTimes;
use roam_os::tracee::Tracee;
use roam_protocol::link::{Call, Order, Request};
use roam_protocol::{Epoch, Pid};
use tokio::time::Instant;

use crate::calls::slot::Repeat;
use crate::calls::turn::{TURN_NS, Turn};
use crate::process::Process;
use crate::process::stops::recipients;
use crate::process::thread::Thread;
use crate::trace::discard::{FIRST_REAL_TIME, discard};
use crate::trace::disposition::{Action, Disposition, FAULTS, SignalSets};

/// A thread that has waited in a call for this long has had its turn.
const LONG_CALL_NS: u64 = 50_000_000;
/// The body is asked after the first, and then ever more rarely. Most handlers have set themselves again by then.
pub(super) const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// The handlers for one use that have not had their turn.
#[derive(Default)]
pub struct SpentHandlers(Vec<Spent>);

struct Spent {
    tid: Pid,
    signal: i32,
    /// The process has made no call since, so no sender can know that the signal has been taken.
    is_unseen: bool,
    /// It was a timer's, and no timer has been set since. A further tick may then count as late.
    is_tick: bool,
    turn: Turn,
    /// Set once it has been let go at home.
    released_at: Option<Spot>,
    pause: Duration,
    next_look: Instant,
}

/// Where a native thread stands.
#[derive(Clone, Copy)]
struct Spot {
    place: [u64; 2],
    cpu_ns: u64,
}

impl Spot {
    fn of(thread: &Tracee) -> io::Result<Self> {
        let registers = thread.registers()?;
        Ok(Self { place: [registers.rip, registers.rsp], cpu_ns: CoreTimes::of(thread.tid())?.running_ns })
    }

    /// Whether the thread is stopped, and has not run since.
    fn holds(self, thread: &Tracee) -> bool {
        Self::of(thread).is_ok_and(|now| now.place == self.place && now.cpu_ns < self.cpu_ns + TURN_NS)
    }
}

impl SpentHandlers {
    /// `is_repeated`: the signal was already pending once more, and so natively is too.
    pub fn add(&mut self, tid: Pid, info: SignalInfo, is_repeated: bool) {
        let (signal, is_unseen, is_tick) = (info.signal(), !is_repeated, is_tick(info));
        self.forget(signal);
        if FAULTS & signal_bit(signal) == 0 && Action::by_default(signal) != Action::Ignore {
            let (pause, next_look) = (FIRST_PAUSE, Instant::now() + FIRST_PAUSE);
            self.0.push(Spent {
                tid,
                signal,
                is_unseen,
                is_tick,
                turn: Turn::default(),
                released_at: None,
                pause,
                next_look,
            });
        }
    }

    pub fn forget(&mut self, signal: i32) {
        self.0.retain(|spent| spent.signal != signal);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn next_look(&self) -> Option<Instant> {
        self.0.iter().map(|spent| spent.next_look).min()
    }
}

impl Process {
    /// Whether this signal is one with an earlier one, whose handler has yet to run.
    fn merges(&self, info: SignalInfo, sets: &SignalSets) -> bool {
        let (signal, info) = (info.signal(), recipients::unmarked(info));
        let Some(spent) = self.program.spent_handlers.0.iter().find(|spent| spent.signal == signal) else {
            return false;
        };
        let is_waiting =
            |thread: &Thread| thread.is_in_call() && self.role.is_native() || call_began_ns(thread).is_some();
        let is_late_tick = spent.is_tick && is_tick(info) && !self.threads.get(&spent.tid).is_none_or(is_waiting);
        let holds = |spot: Spot| self.threads.get(&spent.tid).is_some_and(|thread| spot.holds(&thread.tracee));
        sets.action(signal) != Action::Handle
            && spent.released_at.is_none_or(holds)
            && (spent.is_unseen && signal < FIRST_REAL_TIME || is_late_tick)
    }

    /// The same for the one that a thread has stopped for.
    pub(super) fn has_stopped_for_merged(&mut self, tid: Pid, sets: &SignalSets) -> io::Result<bool> {
        let tracee = self.thread(tid)?.tracee.clone();
        Ok(!self.program.spent_handlers.is_empty() && self.merges(tracee.signal_info()?, sets))
    }

    /// The same for a native thread. A timer goes on as soon as its tick has been taken, and the stop for that may outlast its period.
    pub fn merges_at_home(&mut self, tid: Pid, signal: i32, sets: &SignalSets) -> io::Result<bool> {
        let (tracee, all) = (self.thread(tid)?.tracee.clone(), &mut self.program.spent_handlers);
        if sets.action(signal) == Action::Handle {
            all.forget(signal);
        } else if all.0.iter().all(|spent| spent.signal != signal)
            && unbegun_handler(&tracee.registers()?) == Some(signal)
        {
            all.add(tid, tracee.signal_info()?, true);
            let spot = Spot::of(&tracee)?;
            all.0.iter_mut().filter(|spent| spent.signal == signal).for_each(|spent| spent.released_at = Some(spot));
        }
        self.has_stopped_for_merged(tid, sets)
    }

    /// Drops those that are pending. Every thread is parked.
    async fn merge_pending(&self) -> io::Result<()> {
        for thread in self.threads.values().filter(|thread| thread.group == self.pid && thread.is_parked()) {
            let (sets, mut merged, mut others) = (SignalSets::of(&thread.tracee)?, 0, 0);
            for info in thread.tracee.all_queued_signals() {
                *if self.merges(info, &sets) { &mut merged } else { &mut others } |= signal_bit(info.signal());
            }
            discard(&thread.tracee, merged & !others).await?;
        }
        Ok(())
    }

    /// For a call that has just come.
    pub(super) async fn note_call_after_handler(&mut self, call: &Call) -> anyhow::Result<()> {
        let nr = if let Request::Packet(packet) = &call.request { packet.nr() as i64 } else { -1 };
        let check = self.threads.slot(call.tid).map(|slot| slot.sequence_check);
        if nr == libc::SYS_rt_sigaction || !check.is_ok_and(|mut copy| copy.admit(call.sequence, call.withdrawals)) {
            return Ok(());
        }
        // The handler's mask has kept these waiting. After this call they could not be told from new ones.
        let sets = SignalSets::of(&self.thread(call.tid)?.tracee)?;
        let has_like = |spent: &Spent| spent.is_unseen && sets.disposition(spent.signal).is_pending;
        if !self.halting && self.program.spent_handlers.0.iter().any(has_like) {
            let merged = if self.halt().await.is_ok() { self.merge_pending().await } else { Ok(()) };
            self.release_all().await?;
            merged?;
        }
        let sets_timer = matches!(nr, libc::SYS_alarm | libc::SYS_setitimer | libc::SYS_timer_settime);
        self.program.spent_handlers.0.retain(|spent| spent.is_tick && !sets_timer);
        self.program.spent_handlers.0.iter_mut().for_each(|spent| spent.is_unseen = false);
        Ok(())
    }

    /// For a native thread that has been parked. It may stand at the start of a handler.
    pub fn review_spent_handlers(&mut self, tid: Pid) -> io::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        let (registers, is_own, all) = (tracee.registers()?, self.is_own_thread(tid), &mut self.program.spent_handlers);
        all.0.retain_mut(|spent| spent.tid != tid || spent.released_at.take().is_none_or(|spot| spot.holds(&tracee)));
        if let Some(signal) = unbegun_handler(&registers).filter(|_| is_own)
            && all.0.iter().all(|spent| spent.signal != signal)
            && let disposition = Disposition::of(&tracee, signal)?
            && disposition.action != Action::Handle
        {
            // Its details are gone, so it may have been a timer's.
            all.add(tid, SignalInfo::from_kernel(signal).with(libc::SI_TIMER, 0), disposition.is_pending);
        }
        Ok(())
    }

    /// For a native thread that is about to go on. It may have to wait for a core.
    pub async fn release_spent_handlers(&mut self, tid: Pid) -> io::Result<()> {
        self.merge_pending().await?;
        let spot = Spot::of(&self.thread(tid)?.tracee)?;
        for spent in self.program.spent_handlers.0.iter_mut().filter(|spent| spent.tid == tid) {
            spent.released_at = Some(spot);
        }
        Ok(())
    }

    pub fn look_at_spent_handlers(&mut self) {
        let mut all = std::mem::take(&mut self.program.spent_handlers.0);
        all.retain_mut(|spent| {
            spent.pause = LONGEST_PAUSE.min(2 * spent.pause);
            spent.next_look = Instant::now() + spent.pause;
            self.ask_for_progress(spent.tid);
            let is_recent = |began_ns| monotonic_ns() < began_ns + LONG_CALL_NS;
            self.threads.get(&spent.tid).is_some_and(|thread| call_began_ns(thread).is_none_or(is_recent))
        });
        self.program.spent_handlers.0 = all;
    }

    pub(super) fn ask_for_progress(&self, tid: Pid) {
        if !self.record.is_recovering() && !self.record.is_cut_off() {
            self.order(Order::TellProgress(tid));
        }
    }

    /// The answer to that.
    pub fn on_progress(&mut self, body: Epoch, tid: Pid, cpu_ns: u64, is_asleep: bool) {
        self.program
            .spent_handlers
            .0
            .retain_mut(|spent| spent.tid != tid || !spent.turn.is_over(body, cpu_ns, is_asleep));
        if let Ok(slot) = self.threads.slot(tid)
            && slot.unheard.take_if(|turn| turn.is_over(body, cpu_ns, is_asleep)).is_some()
        {
            slot.repeat = Repeat::Awaited { until_ns: 0, next_look: Instant::now() };
        }
    }
}

/// The signal at whose handler's first instruction a thread stands.
fn unbegun_handler(registers: &Registers) -> Option<i32> {
    let has_fresh_frame = registers.rdx == registers.rsp.wrapping_add(frame::CONTEXT) && registers.rax == 0;
    Some(registers.rdi as i32).filter(|signal| has_fresh_frame && (1..=64).contains(signal))
}

fn is_tick(info: SignalInfo) -> bool {
    info.code() == libc::SI_TIMER || (info.signal(), info.code()) == (libc::SIGALRM, libc::SI_KERNEL)
}

/// Of a deputy thread's call, unless that sets an action or a mask, as a handler's start and its return do.
fn call_began_ns(thread: &Thread) -> Option<u64> {
    let call = thread.slot.as_ref()?.posted.as_ref()?;
    (!matches!(call.packet.nr() as i64, libc::SYS_rt_sigaction | libc::SYS_rt_sigprocmask)).then_some(call.began_ns)
}
