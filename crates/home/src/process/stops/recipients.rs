//! Gives a process's signal to the thread that Linux would have chosen, had nobody been tracing it.
//!
//! That is the first thread, or for SIGCHLD the one that forked, unless it blocks the signal. Programs rely on it to end that
//! thread's sleep. But the kernel passes over a thread that is in a ptrace stop, and one that leaves such a stop takes whatever
//! is pending. So a signal that the wrong thread has stopped for is cancelled there, and queued again for the right one.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use libc::{SIGALRM, SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGTSTP, SIGTTIN, SIGTTOU, SIGWINCH};
use roam_abi::cpu::{CpuClock, SignalInfo, signal_bit};
use roam_os::procfs::Fields;
use roam_os::sendings;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use tokio::time::Instant;

use crate::process::Process;
use crate::trace::disposition::{Action, Disposition};

/// With so many on their way, other threads take the rest, as they natively do while one is busy with signals.
const MOST_PASSING: usize = 64;
/// A thread that has not stopped by then has ended, or waits for a disk.
const PATIENCE: Duration = Duration::from_millis(100);

/// The kernel lets the keeper send only some codes. So the true one travels in the low byte of `si_errno`, under this mark,
/// which is secret so that nobody else can forge a code.
static MARK: LazyLock<u32> = LazyLock::new(|| (RandomState::new().hash_one(0) as u32 | 1 << 31) & !0xff);

/// A signal that waits for its recipient to be parked, so that this cannot block it at the last moment.
pub struct Passing {
    pub to: Pid,
    info: SignalInfo,
    pub deadline: Instant,
}

impl Process {
    /// For a thread that has stopped for a signal. Returns the one to resume it with: 0 if that has gone to another thread,
    /// or is for none.
    pub fn pass_to_recipient(&mut self, tid: Pid, signal: i32, disposition: Disposition) -> io::Result<i32> {
        match disposition.action {
            _ if self.threads.len() == 1 => return Ok(signal),
            // Another thread might set a handler before this one has gone on.
            Action::Ignore => return Ok(0),
            Action::Handle if self.program.passing.len() < MOST_PASSING => {}
            _ => return Ok(signal),
        }
        let (group, info) = (self.thread(tid)?.group, self.thread(tid)?.tracee.signal_info()?);
        let is_rival = |to: &Pid| *to != tid && self.threads.get(to).is_some_and(|thread| thread.group == group);
        let Some(to) =
            self.recipient(tid, &info).filter(|to| is_rival(to) && can_take(&self.threads[to].tracee, signal))
        else {
            return Ok(signal);
        };
        let (info, recipient) = (marked(info), &self.threads[&to]);
        if recipient.is_parked() || recipient.tracee.is_shielded() {
            return Ok(if recipient.tracee.queue_signal(group.0, &info, true).is_ok() { 0 } else { signal });
        }
        // One that has just died misses the deadline.
        let _ = recipient.tracee.interrupt();
        self.program.passing.push(Passing { to, info, deadline: Instant::now() + PATIENCE });
        Ok(0)
    }

    /// Queues the signals that are due: for their recipients, or else for whichever thread can take them.
    pub fn finish_passing(&mut self, is_due: impl Fn(&Passing) -> bool) -> io::Result<()> {
        for Passing { to, info, .. } in
            self.program.passing.extract_if(.., |passing| is_due(passing)).collect::<Vec<_>>()
        {
            let recipient = self.threads.get(&to).filter(|thread| can_take(&thread.tracee, info.signal()));
            if recipient.is_none_or(|thread| thread.tracee.queue_signal(self.pid.0, &info, true).is_err()) {
                self.any_thread()?.queue_signal(self.pid.0, &info, false)?;
            }
        }
        Ok(())
    }

    /// For a thread that is entering a watched call. A signal's details will not show that it was meant for one thread, and
    /// without BPF nothing else does.
    pub fn note_aim(&self, nr: u64, args: &[u64; 6]) {
        let group_of = |tid: i32| Fields::of(tid, "status").ok().map(|status| status.number("Tgid", 10) as i32);
        let (group, signal) = match (nr as i64, args[0] as i32) {
            (libc::SYS_rt_tgsigqueueinfo, group) => (Some(group), args[2] as i32),
            (libc::SYS_kill, tid @ 1..) if self.job.record(Pid(tid)).is_none() => (group_of(tid), args[1] as i32),
            _ => return,
        };
        if let Some(record) = group.and_then(|group| self.job.record(Pid(group))) {
            record.facts.borrow_mut().aimed_signals |= signal_bit(signal);
        }
    }

    /// `None` if the signal may have been sent to one thread, or is for whichever was running, or has been passed once already.
    pub fn recipient(&self, taker: Pid, info: &SignalInfo) -> Option<Pid> {
        let group = self.threads.get(&taker)?.group;
        let (signal, is_own) = (info.signal(), info.sender() == group.0);
        let is_aimed = self.record.facts.borrow().aimed_signals & signal_bit(signal) != 0;
        let is_for_process = match info.code() {
            _ if info.errno() != 0 || matches!(signal, libc::SIGPROF | libc::SIGVTALRM | libc::SIGXCPU) => false,
            // To queue it again would undo a later stop. It wakes all threads, so natively too any may take it.
            _ if signal == SIGCONT => false,
            _ if tells_of_end(info) => {
                return self.child_ends.forker_of(Pid(info.sender()));
            }
            // A write raises these two as if its own process had sent them. Details that found no room name no sender.
            libc::SI_USER if info.sender() == 0 || is_own && matches!(signal, libc::SIGPIPE | libc::SIGXFSZ) => false,
            libc::SI_USER | libc::SI_QUEUE => match self.take_named(taker, info) {
                Some(named) => return Some(named),
                None => !is_aimed,
            },
            libc::SI_MESGQ => true,
            libc::SI_TIMER => is_wall_timer_of_process(group, info.sender()),
            libc::SI_KERNEL => {
                matches!(signal, SIGALRM | SIGHUP | SIGINT | SIGQUIT | SIGWINCH | SIGTSTP | SIGTTIN | SIGTTOU)
            }
            _ => false,
        };
        is_for_process.then_some(group)
    }

    /// The thread that the sender has named. If that was in a stop, another takes a `kill` for it. A queued signal may be in its own queue.
    fn take_named(&self, taker: Pid, info: &SignalInfo) -> Option<Pid> {
        let others = self.threads.keys().copied().filter(|_| info.code() == libc::SI_USER);
        let named = [taker].into_iter().chain(others).find(|tid| sendings::is_owed(tid.0, info.signal()))?;
        sendings::note_taken(named.0, info.signal());
        Some(named)
    }
}

/// The details in a form that the keeper may send, and from which `restore_details` makes the true ones.
pub fn marked(info: SignalInfo) -> SignalInfo {
    let code = if info.code() < 0 { info.code() } else { libc::SI_QUEUE };
    info.with(code, *MARK | u32::from(info.code() as u8))
}

/// For a thread whose write the keeper has made. The kernel would have named its own process as the sender.
pub fn raise_sigpipe(thread: &Tracee, group: Pid) -> io::Result<()> {
    let uid = Fields::of(thread.tid(), "status")?.number("Uid", 10) as u32;
    thread.queue_signal(group.0, &marked(SignalInfo::from_process(libc::SIGPIPE, group.0, uid)), true)
}

/// Gives a signal that has been passed on its true details back. The thread has stopped for it.
pub fn restore_details(thread: &Tracee) -> io::Result<()> {
    let info = thread.signal_info()?;
    if unmarked(info) == info { Ok(()) } else { thread.set_signal_info(unmarked(info)) }
}

/// The reverse of `marked`.
pub fn unmarked(info: SignalInfo) -> SignalInfo {
    if info.errno() & !0xff != *MARK {
        return info;
    }
    let is_replaced = info.errno() as u8 != info.code() as u8;
    info.with(if is_replaced { (info.errno() as u8).into() } else { info.code() }, 0)
}

fn tells_of_end(info: &SignalInfo) -> bool {
    info.signal() == libc::SIGCHLD && (libc::CLD_EXITED..=libc::CLD_DUMPED).contains(&info.code())
}

/// One that waits for a disk would keep the handler waiting too.
pub fn can_take(thread: &Tracee, signal: i32) -> bool {
    Fields::of(thread.tid(), "status").is_ok_and(|status| {
        status.number("SigBlk", 16) & !thread.added_signals() & signal_bit(signal) == 0
            && !matches!(status.all("State").next(), Some("D" | "Z" | "X"))
    })
}

fn is_wall_timer_of_process(pid: Pid, timer: i32) -> bool {
    Fields::of(pid.0, "timers").is_ok_and(|timers| {
        let is_wall = |clock: &str| clock.parse().is_ok_and(|clock| CpuClock::from_id(clock).is_none());
        let mut all = timers.all("ID").zip(timers.all("notify")).zip(timers.all("ClockID"));
        all.any(|((id, notify), clock)| id.parse() == Ok(timer) && notify.contains("/pid.") && is_wall(clock))
    })
}
