//! Keeps ignored signals from waking a process, by hiding them in its threads' masks (journal/cause-vain-wakes.md).
//!
//! Linux drops an ignored signal as it is sent, unless the process is traced. Then it wakes one thread, and stops whichever takes
//! the signal first, so the woken one may return early and unseen. A blocked signal wakes nobody. It stays pending instead, and is
//! discarded before the program could find it.
//!
//! That costs stops at every call that sees the mask, for good and in all children. So a process gets it only with its second
//! thread, or once its ignored signals come from a timer or in a flood. A single thread always stops for the signal that woke
//! it, and is put back into its call as after a move.

use std::io;
use std::time::Duration;

use roam_abi::cpu::{Registers, SignalInfo, signal_bit};
use roam_abi::waits;
use roam_image::interrupted::{EINTR, is_restart};
use roam_os::procfs::Fields;
use roam_os::sendings;
use roam_os::tracee::{Status, Tracee};
use roam_protocol::Pid;
use tokio::time::Instant;

use super::recipients;
use crate::process::Process;
use crate::process::thread::Thread;
use crate::trace::discard::{discard, discard_own};
use crate::trace::disposition::{Action, Disposition, SignalSets, hideable_signals};
use crate::trace::interrupted::{Entry, WiderMask};

/// Nothing tells the keeper of a hidden signal, so it looks this often for those that cannot be left pending.
const POLL: Duration = Duration::from_millis(100);
/// These queue up, against a limit that is the user's. The C library keeps the first two real-time signals to itself.
const QUEUEING: u64 = u64::MAX << 33;

#[derive(Default)]
pub struct Masks {
    pub are_wanted: bool,
    /// What the process ignores, if they are.
    ignored: u64,
    /// Those for which it has made a signalfd. They are not hidden, or that would find them.
    read: u64,
    /// Those of them that it ignores.
    exposed: u64,
    /// Threads that have changed either. Each stays parked until the others have their new masks, and have discarded old signals.
    setters: Vec<Pid>,
    /// Signals that were pending for the process only because a thread had them hidden, when that ended. Any other has to discard them.
    pub left_behind: u64,
    next_look: Option<Instant>,
}

impl Masks {
    pub fn next_look(&self) -> Option<Instant> {
        self.next_look
    }

    pub fn keeps_parked(&self, tid: Pid) -> bool {
        self.setters.contains(&tid)
    }
}

impl Process {
    /// The thread is stopped.
    pub fn want_masks(&mut self, tid: Pid) -> io::Result<()> {
        if self.program.masks.are_wanted || !self.is_own_thread(tid) {
            return Ok(());
        }
        self.program.masks.are_wanted = true;
        // Under /proc, the kernel shows the hidden signals as blocked.
        self.watch_views();
        if let Err(error) = sendings::watch() {
            tracing::debug!(%error, "signals from outside the job are seen only once they arrive");
        }
        self.review_actions(tid)
    }

    /// The signals that are hidden in this thread. A vfork child has actions of its own.
    pub fn hidden_in(&self, tid: Pid) -> u64 {
        if self.is_own_thread(tid) && self.filters.sees_masks() { self.program.masks.ignored } else { 0 }
    }

    /// The signals that natively cannot be pending for the process, since it ignores them and some thread does not block them.
    pub fn dropped_signals(&self) -> u64 {
        let own = self.threads.values().filter(|thread| thread.group == self.pid);
        own.fold(self.program.masks.left_behind, |all, thread| all | thread.tracee.added_signals())
    }

    /// Takes these of them out of the process's queue, by way of a stopped thread. What that has blocked and got itself stays.
    async fn discard_dropped(&mut self, tid: Pid, signals: u64) -> io::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        if signals == 0 || !self.is_own_thread(tid) {
            return Ok(());
        }
        self.program.masks.left_behind &= !signals;
        let (stale, mask) = (signals & SignalSets::of(&tracee)?.pending_for_process, tracee.mask()?);
        let own: Vec<_> =
            tracee.queued_signals().filter(|info| stale & mask & signal_bit(info.signal()) != 0).collect();
        discard(&tracee, stale).await?;
        let again = |info| tracee.queue_signal(self.pid.0, &recipients::marked(recipients::unmarked(info)), true);
        own.into_iter().try_for_each(again)
    }

    /// The threads that have hidden these signals are gone.
    pub fn leave_signals_behind(&mut self, signals: u64) {
        if signals != 0 {
            self.program.masks.left_behind |=
                signals & Fields::of(self.pid.0, "status").map_or(0, |it| it.number("ShdPnd", 16));
        }
    }

    /// Whether an ignored signal can wake the thread and then be taken by another. Only a stop at each call's exit shows that.
    pub fn may_wake_unseen(&self, tid: Pid) -> bool {
        self.threads.get(&tid).is_some_and(|thread| thread.tracee.unblocked_among(self.program.masks.exposed) != 0)
    }

    /// For a thread that is stopped, and may have changed what its process ignores.
    pub fn review_actions(&mut self, tid: Pid) -> io::Result<()> {
        if !self.program.masks.are_wanted || !self.is_own_thread(tid) {
            return Ok(());
        }
        let ignored = hideable_signals(&Fields::of(tid.0, "status")?);
        (self.program.masks.ignored, self.program.masks.exposed) =
            (ignored & !self.program.masks.read, ignored & self.program.masks.read);
        let (hidden, pid) = (self.hidden_in(tid), self.pid);
        let is_behind = |thread: &Thread| thread.group == pid && thread.tracee.hidden_signals() != hidden;
        self.threads.interrupt(|thread| {
            if !is_behind(thread) {
                return false;
            }
            thread.tracee.hide(hidden);
            let has_wider_mask = thread.resumed.as_ref().is_some_and(|call| call.wider_mask.is_some());
            thread.tracee.tid() != tid.0 && !thread.is_parked() && (has_wider_mask || !thread.tracee.is_mask_settled())
        });
        self.plan_look();
        Ok(())
    }

    /// For a thread that is entering a call, as the last thing before it goes on.
    pub fn show_own_mask(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> io::Result<()> {
        let (are_wanted, thread) = (self.program.masks.are_wanted, self.threads.at(tid)?);
        match nr as i64 {
            libc::SYS_signalfd | libc::SYS_signalfd4 => {
                self.program.masks.read |= thread.tracee.read_words(args[1]).map_or(0, |[set]| set);
                thread.at_exit.stop_if(are_wanted);
            }
            libc::SYS_rt_sigaction => thread.at_exit.stop_if(are_wanted && args[1] != 0),
            _ if thread.tracee.hidden_signals() == 0 => {}
            libc::SYS_rt_sigprocmask | libc::SYS_rt_sigpending | libc::SYS_rt_sigreturn => thread.tracee.lift_mask()?,
            _ if waits::mask_argument(nr, args).is_some() => thread.widen_wait()?,
            _ => {}
        }
        Ok(())
    }

    /// For a thread that is entering a call. Answers a plain `sigprocmask`, which saves the stop at its exit, and says whether it has.
    pub async fn answer_mask_call(&mut self, tid: Pid, registers: Registers) -> io::Result<bool> {
        const UNBLOCKABLE: u64 = 1 << (libc::SIGKILL - 1) | 1 << (libc::SIGSTOP - 1);
        let ([how, set, old, size, ..], tracee) = (registers.args(), self.thread(tid)?.tracee.clone());
        let is_plain = registers.orig_rax == libc::SYS_rt_sigprocmask as u64 && size == 8 && !self.filters.has_own;
        if !is_plain || tracee.hidden_signals() == 0 || self.wakes.follows(tid) || !tracee.is_mask_settled() {
            return Ok(false);
        }
        for address in [set, old].into_iter().filter(|address| *address != 0) {
            Entry::fault_in_far(&tracee, &registers, address).await;
        }
        let before = tracee.mask()?;
        let after = match (how as i32, (set != 0).then(|| tracee.read_words(set))) {
            (_, None) => before,
            (libc::SIG_BLOCK, Some(Ok([set]))) => before | set & !UNBLOCKABLE,
            (libc::SIG_UNBLOCK, Some(Ok([set]))) => before & !set,
            (libc::SIG_SETMASK, Some(Ok([set]))) => set & !UNBLOCKABLE,
            _ => return Ok(false),
        };
        // Only the real call wakes another thread for a signal that this one now blocks.
        let meets_signal = before != after && tracee.pending_signals()? & (before ^ after) != 0;
        if meets_signal || old != 0 && tracee.write_words(old, &[before]).is_err() {
            return Ok(false);
        }
        tracee.set_mask(after)?;
        tracee.set_registers(Registers { rax: 0, ..registers.outside_call() }).map(|()| true)
    }

    /// For a thread that has stopped. Its mask may have been lifted for a call or for the start of a handler.
    pub async fn end_lift(&mut self, tid: Pid, status: Status) -> io::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        if !tracee.is_mask_lifted() || status == Status::Seccomp {
            return Ok(());
        }
        tracee.hide(self.hidden_in(tid));
        let changed = tracee.settle_mask()?;
        // What it has just blocked would natively have been dropped as it was sent, and what it has unblocked would be now.
        if matches!(status, Status::Syscall | Status::Trap | Status::GroupStop) {
            discard(&tracee, changed & tracee.hidden_signals()).await?;
        }
        // A handler that is for one use only has left its signal ignored.
        if status == Status::Syscall { Ok(()) } else { self.review_actions(tid) }
    }

    /// For a thread that is leaving a call. Returns true if that has changed what is hidden, and it waits for the others.
    pub async fn after_action(&mut self, tid: Pid, nr: u64) -> io::Result<bool> {
        if !matches!(nr as i64, libc::SYS_rt_sigaction | libc::SYS_signalfd | libc::SYS_signalfd4) {
            return Ok(false);
        }
        let before = self.hidden_in(tid);
        self.review_actions(tid)?;
        if self.hidden_in(tid) == before {
            return Ok(false);
        }
        self.discard_dropped(tid, self.dropped_signals() & before & !self.hidden_in(tid)).await?;
        for (_, thread) in self.threads.iter().filter(|(other, thread)| **other == tid || thread.is_parked()) {
            discard(&thread.tracee, thread.tracee.settle_mask()? & !thread.tracee.hidden_signals()).await?;
        }
        if !self.threads.values().any(is_catching_up) {
            self.note_stale_signals();
            return Ok(false);
        }
        self.program.masks.setters.push(tid);
        self.program.masks.next_look = Some(Instant::now() + POLL);
        self.thread(tid)?.park().map(|()| true)
    }

    /// For a thread that is leaving a call, which may have been shielded or have had a mask of its own.
    pub async fn leave_mask(&mut self, tid: Pid, wider_mask: Option<WiderMask>, result: i64) -> io::Result<()> {
        // Linux keeps a call's own mask in force until a handler has begun.
        if wider_mask.is_some() && (result == EINTR || is_restart(result)) {
            return Ok(());
        }
        let (hidden, tracee) = (self.hidden_in(tid), self.thread(tid)?.tracee.clone());
        if tracee.hidden_signals() != hidden {
            tracee.hide(hidden);
            tracee.settle_mask()?;
        }
        match wider_mask {
            Some(WiderMask { asked, given }) => discard(&tracee, given & !asked & tracee.mask()?).await,
            None => Ok(()),
        }
    }

    /// For a parked thread that is about to go on.
    pub async fn settle_mask(&mut self, tid: Pid) -> io::Result<()> {
        if self.thread(tid)?.interrupted.is_some_and(|call| call.whole.is_some()) {
            self.keep_cut_call(tid)?;
        }
        let (hidden, tracee) = (self.hidden_in(tid), self.thread(tid)?.tracee.clone());
        tracee.hide(hidden);
        let revealed = tracee.settle_mask()? & !hidden;
        // Once the new action's `sigaction` has returned, a pending signal may be meant for it.
        let noted = std::mem::take(&mut self.thread(tid)?.stale_signals);
        let stale = if self.program.masks.setters.is_empty() { 0 } else { revealed };
        discard_own(&tracee, noted & revealed).await?;
        self.discard_dropped(tid, self.program.masks.left_behind).await?;
        discard(&tracee, stale | tracee.added_signals() & QUEUEING).await
    }

    /// A thread that has no need to wait for the others any more.
    pub fn next_setter(&mut self) -> Option<Pid> {
        let is_over = self.program.masks.next_look.is_some_and(|due| due <= Instant::now());
        let tid = self.program.masks.setters.pop_if(|_| is_over || !self.threads.values().any(is_catching_up))?;
        self.note_stale_signals();
        self.threads.get(&tid).is_some_and(Thread::is_parked).then_some(tid).or_else(|| self.next_setter())
    }

    /// A `sigaction` is about to return. Threads that are shielded or slow to stop may still have signals from before it.
    fn note_stale_signals(&mut self) {
        for (tid, thread) in self.threads.iter_mut() {
            let revealed = thread.tracee.added_signals() & !thread.tracee.hidden_signals();
            if revealed != 0 {
                thread.stale_signals |= revealed & Fields::of(tid.0, "status").map_or(0, |it| it.number("SigPnd", 16));
            }
        }
    }

    /// Stops the threads that have signals queueing up, and those that lack a signal because no wake-up could be risked for its mask.
    pub fn look_at_masks(&mut self) {
        let is_free = self.program.masks.setters.is_empty();
        if self.program.masks.next_look.take_if(|due| is_free && *due <= Instant::now()).is_none() {
            return;
        }
        for (tid, thread) in self.threads.iter().filter(|(_, thread)| !thread.is_parked()) {
            let (added, hidden) = (thread.tracee.added_signals(), thread.tracee.hidden_signals());
            let pending = |it: Fields| it.number("SigPnd", 16) & !thread.stale_signals | it.number("ShdPnd", 16);
            let pending = (added & (QUEUEING | !hidden) != 0).then(|| Fields::of(tid.0, "status").map_or(0, pending));
            let pending = pending.unwrap_or(0) & added;
            if pending & !hidden != 0 {
                thread.tracee.set_shielded(false);
            }
            if pending & (QUEUEING | !hidden) != 0 {
                // One that has just died has a status to say so.
                let _ = thread.tracee.interrupt();
            }
        }
        self.plan_look();
    }

    fn plan_look(&mut self) {
        let lacks_signal = |thread: &Thread| thread.tracee.added_signals() & !thread.tracee.hidden_signals() != 0;
        if self.program.masks.ignored & QUEUEING != 0 || self.threads.values().any(lacks_signal) {
            self.program.masks.next_look.get_or_insert(Instant::now() + POLL);
        }
    }

    /// For a thread that has stopped for a signal that its process ignores. Each of a timer's ticks that is taken would wipe
    /// its count of overruns, and a flood would let the program get nowhere. Children's ends come no faster than the keeper goes.
    pub fn note_ignored(&mut self, tid: Pid, signal: i32, disposition: Disposition) -> io::Result<()> {
        let is_tick = self.thread(tid)?.tracee.signal_info()?.code() == libc::SI_TIMER;
        if is_tick || disposition.is_pending && signal != libc::SIGCHLD { self.want_masks(tid) } else { Ok(()) }
    }

    /// For a thread that is entering a call. Returns true if that would have found a hidden signal, and is now made without one.
    pub async fn discard_before_wait(&mut self, tid: Pid, registers: Registers) -> anyhow::Result<bool> {
        if !matches!(registers.orig_rax as i64, libc::SYS_rt_sigtimedwait | libc::SYS_rt_sigpending) {
            return Ok(false);
        }
        let (dropped, thread) = (self.dropped_signals(), self.thread(tid)?);
        let tracee = thread.tracee.clone();
        if thread.resumed.is_some() || tracee.pending_signals()? & dropped == 0 {
            return Ok(false);
        }
        thread.park_before_call()?;
        discard(&tracee, tracee.added_signals()).await?;
        self.discard_dropped(tid, dropped).await?;
        self.release(tid).await.map(|()| true)
    }

    /// A thread is leaving a call. If that is a `sigtimedwait` with a signal that natively would have been dropped as it was
    /// sent, it becomes a mere wake-up. The kernel goes by the mask of the thread that it was sent to.
    pub fn drop_awaited(&self, tid: Pid) -> io::Result<()> {
        let (thread, registers) = (&self.threads[&tid], self.threads[&tid].tracee.registers()?);
        let signal = registers.result() as i32;
        if registers.call() != Some(libc::SYS_rt_sigtimedwait as u64) || !registers.is_64_bit() || signal <= 0 {
            return Ok(());
        }
        let details = thread.tracee.read_words(registers.rsi).ok().map(SignalInfo);
        let recipient = details.and_then(|details| self.recipient(tid, &details));
        let recipients = recipient.filter(|it| self.threads.contains_key(it)).map_or([tid, thread.group], |it| [it; 2]);
        let is_blocked = recipients.iter().filter_map(|it| self.threads.get(it)).any(|it| blocks(&it.tracee, signal));
        if is_blocked || Action::of(&Fields::of(tid.0, "status")?, signal) != Action::Ignore {
            return Ok(());
        }
        thread.tracee.set_registers(Registers { rax: EINTR as u64, ..registers })
    }
}

/// Whether the program blocks the signal in this thread, which may be running.
fn blocks(thread: &Tracee, signal: i32) -> bool {
    let own = |status: Fields| status.number("SigBlk", 16) & !thread.added_signals();
    Fields::of(thread.tid(), "status").map_or(u64::MAX, own) & signal_bit(signal) != 0
}

/// Whether it is on its way to a stop at which it gets a new mask.
fn is_catching_up(thread: &Thread) -> bool {
    !thread.tracee.is_mask_settled() && !thread.tracee.is_shielded()
}
