//! One traced thread: the ptrace requests, and the stops that the tracer has collected for it.
//!
//! SIGKILL ignores stops, so any request can fail with `ESRCH`. The death then arrives as a status like any other.

mod mask;
mod opens;

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::thread::{self, ThreadId};
use std::time::Duration;

use roam_abi::cpu::{Registers, SignalInfo};
use tokio::sync::Notify;

use crate::credentials::Privilege;
use crate::locked::Locked;
use crate::memory::OpenMemory;
use crate::task::{self, Task};

const NT_X86_XSTATE: usize = 0x202;
const GET_RSEQ_CONFIGURATION: u32 = 0x420f;
/// Larger than any CPU's XSAVE area.
const XSAVE_LIMIT: usize = 16 << 10;
/// How often a thread that is slow to stop is checked for having died without a word.
const ZOMBIE_LOOK: Duration = Duration::from_secs(1);

/// Wakes the task that looks after a process.
pub type Wakeup = Arc<Notify>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// About to act on this signal.
    Signal(i32),
    /// Interrupted, newly born, or continued after a job-control stop.
    Trap,
    /// In a job-control stop.
    GroupStop,
    Syscall,
    Seccomp,
    /// Has made a thread or a process.
    Birth,
    Exec,
    /// About to die; its parent does not know yet. Only for a thread that is held there, or has an unclaimed child or an untaken `Exec`.
    Exiting,
    /// Dead and reaped. `cpu_ns` is its whole process's, and counts only if it was the leader.
    Ended {
        cpu_ns: u64,
        /// As a shell's `$?`.
        code: u8,
    },
}

impl Status {
    /// Whether the program that the thread was running is over.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Exec | Self::Exiting | Self::Ended { .. })
    }
}

/// Only the thread that traces it can make ptrace requests of it. To any other, the kernel says that it is gone.
#[derive(Clone)]
pub struct Tracee(Arc<Shared>);

#[derive(Default)]
struct Shared {
    tid: i32,
    /// `None` while it is being handed over.
    tracer: Locked<Option<ThreadId>>,
    statuses: Locked<VecDeque<Status>>,
    wakeup: Locked<Option<Wakeup>>,
    reaped: Locked<bool>,
    /// Set once it has been let go at its exit stop, and for as long as its process may have other threads. See `exits`.
    let_go: Locked<Option<Weak<OwnedFd>>>,
    is_held_at_exit: Locked<bool>,
    born: Locked<Option<Box<Born>>>,
    /// It has reported a stop, and has not been resumed since.
    stopped: Locked<bool>,
    job_stopped: Locked<bool>,
    has_met_stop: Locked<bool>,
    dumping_core: Locked<bool>,
    latest: Locked<Option<Status>>,
    /// It has been interrupted since it was last resumed from any stop but `Syscall`. An interrupt that has crossed the entry to a call
    /// still wakes that after its `Seccomp` stop.
    interrupted: Locked<bool>,
    /// It has been interrupted since its last stop began.
    is_trap_asked: Locked<bool>,
    /// If its last stop is a `Trap`, whether that may have been asked for.
    asked_trap: Locked<Option<bool>>,
    shielded: Locked<bool>,
    mask: mask::Mask,
    pass: Locked<Option<opens::Pass>>,
    memory: OpenMemory,
    before_reaping: Locked<Option<Box<dyn FnOnce() + Send + Sync>>>,
}

/// A thread's latest child, and the registers with which it made that.
struct Born(Weak<Shared>, Registers);

/// A tracee that never runs by itself, and dies with this.
pub struct Frozen(pub Tracee);

impl Drop for Frozen {
    fn drop(&mut self) {
        let _ = self.0.signal_process(libc::SIGKILL);
    }
}

pub fn gone() -> io::Error {
    io::Error::from_raw_os_error(libc::ESRCH)
}

impl Tracee {
    pub(crate) fn new(tid: i32) -> Self {
        Self(Arc::new(Shared { tid, tracer: Some(thread::current().id()).into(), ..Shared::default() }))
    }

    pub(crate) fn push(&self, status: Status) {
        // Another thread may have found its end. Whoever sees that it is reaped finds that status too.
        let mut statuses = self.0.statuses.borrow_mut();
        self.0.dumping_core.set(false);
        self.0.shielded.set(false);
        self.0.pass.set(None);
        self.0.stopped.set(true);
        self.0.latest.set(Some(status));
        self.0.asked_trap.update(|asked| asked.filter(|_| status == Status::Trap));
        match status {
            Status::Trap => self.0.job_stopped.set(false),
            Status::GroupStop => [&self.0.job_stopped, &self.0.has_met_stop].iter().for_each(|it| it.set(true)),
            Status::Ended { .. } => self.0.reaped.set(true),
            Status::Exec => {
                self.0.memory.close();
                self.hold_at_exit(false);
            }
            _ => {}
        }
        statuses.push_back(status);
        drop(statuses);
        self.ring();
    }

    /// Whether the calling thread traces it.
    pub fn is_own(&self) -> bool {
        self.0.tracer.get() == Some(thread::current().id())
    }

    pub(crate) fn is_claimed(&self) -> bool {
        self.0.wakeup.borrow().is_some()
    }

    /// Has `wakeup` rung at each status from now on.
    pub fn report_to(&self, wakeup: &Wakeup) {
        self.0.wakeup.replace(Some(wakeup.clone()));
        wakeup.notify_one();
    }

    /// Whether it reports `Exiting`, and waits there for `Tracer::let_exit`. That lasts until an exec.
    pub fn hold_at_exit(&self, is_held: bool) {
        self.0.is_held_at_exit.set(is_held);
    }

    pub(crate) fn must_report_exit(&self) -> bool {
        self.0.is_held_at_exit.get() || self.unclaimed_child().is_some() || self.check_no_exec().is_err()
    }

    pub(crate) fn note_birth(&self, child: &Tracee, registers: Registers) {
        self.0.born.replace(Some(Box::new(Born(Arc::downgrade(&child.0), registers))));
    }

    pub(crate) fn has_given_birth(&self) -> bool {
        self.0.born.borrow().is_some()
    }

    /// A thread or a process that it has made and nobody has claimed, and the registers of that call. Linux reports no
    /// `Birth` for a thread that is being killed, so this has to be asked at `Exiting` too.
    pub fn unclaimed_child(&self) -> Option<(i32, Registers)> {
        let born = self.0.born.borrow();
        let Born(child, registers) = born.as_deref()?;
        child.upgrade().map(Self).filter(|child| !child.is_claimed()).map(|child| (child.tid(), *registers))
    }

    /// Lets it out of its exit stop. With its process's pidfd, it is no longer traced.
    pub(crate) fn finish_exit(&self, pidfd: Option<&Arc<OwnedFd>>) -> io::Result<()> {
        // SAFETY: the data of both requests is a number.
        unsafe { self.request(if pidfd.is_some() { libc::PTRACE_DETACH } else { libc::PTRACE_CONT }, 0, 0) }?;
        self.0.stopped.set(false);
        self.0.let_go.replace(pidfd.map(Arc::downgrade));
        Ok(())
    }

    /// It is no longer traced, whether or not it is a first thread and so has a pidfd.
    pub(crate) fn let_go(&self, pidfd: Option<&Arc<OwnedFd>>) -> io::Result<()> {
        if pidfd.is_some() { self.finish_exit(pidfd) } else { self.plain(libc::PTRACE_DETACH, 0) }
    }

    /// Whether it is a first thread that has left its exit stop untraced. Its `Ended` comes with the end of its process.
    pub fn is_let_go(&self) -> bool {
        self.0.let_go.borrow().is_some()
    }

    /// An exec has given its ID to another thread, which is traced.
    pub(crate) fn take_back(&self) {
        self.0.let_go.take();
    }

    /// Has `hook` called once its process can run no more, but before its parent is told.
    pub fn before_reaping(&self, hook: impl FnOnce() + Send + Sync + 'static) {
        self.0.before_reaping.set(Some(Box::new(hook)));
    }

    pub(crate) fn prepare_reaping(&self) {
        if let Some(hook) = self.0.before_reaping.take() {
            hook();
        }
    }

    pub fn ring(&self) {
        if let Some(wakeup) = &*self.0.wakeup.borrow() {
            wakeup.notify_one();
        }
    }

    pub fn tid(&self) -> i32 {
        self.0.tid
    }

    /// The thread's ID, for as long as it cannot have passed to another.
    pub fn live_tid(&self) -> io::Result<i32> {
        // A leader vanishes without a status when an untraced thread execs, so only the kernel can say.
        let tid = self.unreaped_tid()?;
        task::check_traced(tid).map(|()| tid)
    }

    pub fn task(&self) -> io::Result<Task> {
        Task::of(self.unreaped_tid()?)
    }

    pub(crate) fn open_memory(&self) -> &OpenMemory {
        &self.0.memory
    }

    /// Enough for ptrace, which refuses a thread that is not this tracer's.
    fn unreaped_tid(&self) -> io::Result<i32> {
        if self.0.reaped.get() || self.is_let_go() { Err(gone()) } else { Ok(self.0.tid) }
    }

    /// An exec gives the leader's ID to a new program, which may be set-uid. Until that status has been taken, whoever asks
    /// means the old one. Before it has even been collected, the kernel refuses requests by itself.
    fn check_no_exec(&self) -> io::Result<()> {
        if self.0.statuses.borrow().contains(&Status::Exec) { Err(gone()) } else { Ok(()) }
    }

    /// Whether it has stayed in its latest stop, and so cannot have been replaced by an exec. `None` if it has been resumed.
    pub(crate) fn is_still_stopped(&self) -> Option<bool> {
        self.0.stopped.get().then(|| self.event_message().is_ok())
    }

    /// Whether it has reported a stop, and has not been resumed since.
    pub fn is_stopped(&self) -> bool {
        self.0.stopped.get()
    }

    /// Whether job control had its process stopped, as of its last trap.
    pub fn is_job_stopped(&self) -> bool {
        self.0.job_stopped.get()
    }

    /// Whether it has been so since this was last asked. A stop can come and go while the thread runs injected calls.
    pub fn take_job_stop(&self) -> bool {
        self.0.has_met_stop.take()
    }

    /// Whether it has stopped or died, and that is yet to be dealt with.
    pub fn has_status(&self) -> bool {
        !self.0.statuses.borrow().is_empty()
    }

    /// The signal that it has stopped for, if that is yet to be dealt with.
    pub fn signal_in_hand(&self) -> Option<i32> {
        if let Some(&Status::Signal(signal)) = self.0.statuses.borrow().back() { Some(signal) } else { None }
    }

    pub fn has_final_status(&self) -> bool {
        self.0.reaped.get() || self.0.statuses.borrow().iter().any(|status| status.is_final())
    }

    /// Whether its death is certain, even if that has not been reported yet. It explains any failure.
    pub fn is_dying(&self) -> bool {
        const EXITING_OR_KILLED: u64 = 0x404;
        const FLAGS: usize = 9;
        const PENDING: usize = 31;
        let is_doomed = |stat: crate::procfs::Stat| {
            stat.field(FLAGS) & EXITING_OR_KILLED != 0
                || stat.field(PENDING) & roam_abi::cpu::signal_bit(libc::SIGKILL) != 0
        };
        // Any other error, such as a lack of descriptors, says nothing of the thread.
        let is_gone = |error: io::Error| matches!(error.raw_os_error(), Some(libc::ESRCH | libc::ENOENT));
        self.has_final_status()
            || self.is_let_go()
            || crate::procfs::Stat::of_thread(self.tid()).map_or_else(is_gone, is_doomed)
    }

    fn is_zombie(&self) -> bool {
        crate::procfs::Stat::of_thread(self.tid()).is_ok_and(|stat| stat.state == 'Z')
    }

    pub fn take_status(&self) -> Option<Status> {
        self.0.statuses.borrow_mut().pop_front()
    }

    pub fn next_status(&self) -> Option<Status> {
        self.0.statuses.borrow().front().copied()
    }

    pub(crate) fn put_back(&self, status: Status) {
        self.0.statuses.borrow_mut().push_front(status);
    }

    /// The next stop if there is one. A final status is an error, and stays for `take_status`.
    pub fn try_stop(&self) -> io::Result<Option<Status>> {
        let mut statuses = self.0.statuses.borrow_mut();
        match statuses.front() {
            Some(status) if status.is_final() => Err(gone()),
            None if self.0.reaped.get() => Err(gone()),
            _ => Ok(statuses.pop_front()),
        }
    }

    /// Waits for `try_stop` to have something.
    pub async fn stop(&self) -> io::Result<Status> {
        loop {
            if let Some(status) = self.try_stop()? {
                return Ok(status);
            }
            let wakeup = self.0.wakeup.borrow().clone().ok_or_else(gone)?;
            // A request that crosses a SIGKILL can let a leader out of its `Exiting` stop unseen. Its end is then
            // reported only after that of the other threads, which wait in that stop for our caller.
            if tokio::time::timeout(ZOMBIE_LOOK, wakeup.notified()).await.is_err() && self.is_zombie() {
                return Err(gone());
            }
        }
    }

    pub fn resume(&self, signal: i32) -> io::Result<()> {
        self.plain(libc::PTRACE_CONT, signal)
    }

    /// Resumes until the next entry to or exit from a call.
    pub fn resume_to_call(&self, signal: i32) -> io::Result<()> {
        self.plain(libc::PTRACE_SYSCALL, signal)
    }

    pub fn step(&self, signal: i32) -> io::Result<()> {
        self.plain(libc::PTRACE_SINGLESTEP, signal)
    }

    /// Asks for a `Trap`. A stopped thread gives it on resuming, before it runs an instruction or takes another signal.
    pub fn interrupt(&self) -> io::Result<()> {
        if self.is_dumping_core() || self.0.shielded.get() {
            return Ok(());
        }
        self.0.interrupted.set(true);
        self.0.is_trap_asked.set(true);
        self.plain(libc::PTRACE_INTERRUPT, 0)
    }

    /// Notes whether an interrupt could be the cause of this stop. One that has crossed the stop causes the next.
    pub(crate) fn note_stop_collected(&self) {
        self.0.asked_trap.set(Some(self.0.is_trap_asked.replace(self.may_be_interrupted())));
    }

    /// Whether a stopped thread may have an interrupt waiting, which would wake the call that it is entering.
    pub fn may_be_interrupted(&self) -> bool {
        self.0.interrupted.get()
    }

    /// Nothing else makes a thread trap unasked. One trap can also stand for both.
    pub fn has_trapped_for_sigcont(&self) -> bool {
        let is_pending = || self.all_queued_signals().any(|info| info.signal() == libc::SIGCONT);
        self.0.asked_trap.get().is_some_and(|is_asked| !is_asked || is_pending())
    }

    /// A thread that is shielded gets no interrupts until its next stop.
    pub fn set_shielded(&self, is_shielded: bool) {
        self.0.shielded.set(is_shielded);
    }

    pub fn is_shielded(&self) -> bool {
        self.0.shielded.get()
    }

    /// Passes on a signal that dumps core. An interrupt would cut the dump short, so the thread gets none from now on.
    /// If another thread has just changed the signal's action, it gives a `Trap` instead.
    pub fn resume_to_dump_core(&self, signal: i32) -> io::Result<()> {
        self.resume_to_trap(signal)?;
        self.0.dumping_core.set(true);
        Ok(())
    }

    pub fn is_dumping_core(&self) -> bool {
        self.0.dumping_core.get()
    }

    /// Resumes for just long enough to act on `signal`, or to finish the call that it is in.
    pub fn resume_to_trap(&self, signal: i32) -> io::Result<()> {
        self.interrupt()?;
        self.resume(signal)
    }

    /// Leaves the thread in its job-control stop.
    pub fn listen(&self) -> io::Result<()> {
        self.plain(libc::PTRACE_LISTEN, 0)
    }

    pub(crate) fn seize(&self, options: i32) -> io::Result<()> {
        self.plain(libc::PTRACE_SEIZE, options).map(|()| self.0.tracer.set(Some(thread::current().id())))
    }

    pub(crate) fn detach(&self) -> io::Result<()> {
        self.plain(libc::PTRACE_DETACH, 0).map(|()| self.0.tracer.set(None))
    }

    pub fn set_options(&self, options: i32) -> io::Result<()> {
        self.plain(libc::PTRACE_SETOPTIONS, options)
    }

    /// Sends a signal to this thread alone.
    pub fn signal(&self, signal: i32) -> io::Result<()> {
        self.send(signal, libc::PIDFD_SIGNAL_THREAD, libc::SYS_tkill)
    }

    /// Sends a signal to the thread's whole process.
    pub fn signal_process(&self, signal: i32) -> io::Result<()> {
        self.send(signal, libc::PIDFD_SIGNAL_THREAD_GROUP, libc::SYS_kill)
    }

    /// Queues a signal with these details, for this thread of process `group` or for all of that. The kernel takes only
    /// negative codes from another process.
    pub fn queue_signal(&self, group: i32, info: &SignalInfo, is_for_thread: bool) -> io::Result<()> {
        let (tid, signal, info) = (self.live_tid()?, info.signal(), &raw const *info);
        // SAFETY: the kernel reads the 128 bytes of a `siginfo_t`, which `SignalInfo` has.
        let queue = || unsafe {
            match is_for_thread {
                true => libc::syscall(libc::SYS_rt_tgsigqueueinfo, group, tid, signal, info),
                false => libc::syscall(libc::SYS_rt_sigqueueinfo, tid, signal, info),
            }
        };
        Privilege::Signal.exercise(|| crate::check(queue()).map(drop))
    }

    /// `older_call` does the same by number. Before Linux 6.9 a pidfd can name only a whole process.
    fn send(&self, signal: i32, scope: u32, older_call: i64) -> io::Result<()> {
        let by_pidfd = |pidfd: OwnedFd| {
            // SAFETY: with no `siginfo_t`, the call takes no pointers.
            let send = |flags: u32| unsafe {
                libc::syscall(libc::SYS_pidfd_send_signal, pidfd.as_raw_fd(), signal, 0usize, flags)
            };
            crate::check(send(scope))
                .or_else(|error| if older_call == libc::SYS_kill { crate::check(send(0)) } else { Err(error) })
        };
        let pidfd = || match self.0.let_go.borrow().as_ref().and_then(Weak::upgrade) {
            Some(pidfd) => pidfd.try_clone(),
            None => task::pidfd(self.unreaped_tid()?),
        };
        Privilege::Signal.exercise(|| match pidfd().and_then(by_pidfd) {
            Err(error) if error.raw_os_error() != Some(libc::ESRCH) => {
                // SAFETY: both calls take two numbers.
                crate::check(unsafe { libc::syscall(older_call, self.live_tid()?, signal) }).map(drop)
            }
            sent => sent.map(drop),
        })
    }

    pub fn registers(&self) -> io::Result<Registers> {
        // SAFETY: `Registers` is the kernel's `user_regs_struct`.
        unsafe { self.get(libc::PTRACE_GETREGS, 0) }
    }

    /// The same, as they lie in memory.
    pub fn register_words(&self) -> io::Result<[u64; size_of::<Registers>() / 8]> {
        // SAFETY: the array is as large as the kernel's `user_regs_struct`.
        unsafe { self.get(libc::PTRACE_GETREGS, 0) }
    }

    pub fn set_registers(&self, registers: Registers) -> io::Result<()> {
        // SAFETY: `Registers` is the kernel's `user_regs_struct`.
        unsafe { self.request(libc::PTRACE_SETREGS, 0, &raw const registers as usize) }
    }

    pub fn signal_info(&self) -> io::Result<SignalInfo> {
        // SAFETY: `SignalInfo` has the 128 bytes of a `siginfo_t`.
        unsafe { self.get(libc::PTRACE_GETSIGINFO, 0) }
    }

    pub fn set_signal_info(&self, info: SignalInfo) -> io::Result<()> {
        // SAFETY: `SignalInfo` has the 128 bytes of a `siginfo_t`.
        unsafe { self.request(libc::PTRACE_SETSIGINFO, 0, &raw const info as usize) }
    }

    /// False if the call that it is entering is a 32-bit one.
    pub fn is_in_native_call(&self) -> io::Result<bool> {
        const X32_BIT: u64 = 1 << 30;
        // SAFETY: the kernel writes at most as many bytes as it is told: those of the array.
        let [kind, _, _, nr] = unsafe { self.get::<[u64; 4]>(libc::PTRACE_GET_SYSCALL_INFO, 32) }?;
        Ok((kind >> 32) as u32 == crate::seccomp::NATIVE_ARCHITECTURE && nr & X32_BIT == 0)
    }

    /// At a `Syscall` stop: whether the call is yet to be made.
    pub fn is_entering_call(&self) -> io::Result<bool> {
        // SAFETY: the kernel writes at most as many bytes as it is told: one.
        Ok(unsafe { self.get::<u8>(libc::PTRACE_GET_SYSCALL_INFO, 1) }? == libc::PTRACE_SYSCALL_INFO_ENTRY)
    }

    /// The new thread's ID at a `Birth`; the thread's former ID at an `Exec`.
    pub fn event_tid(&self) -> io::Result<i32> {
        let message = self.event_message()?;
        self.check_no_exit().map(|()| message)
    }

    /// At its exit stop: its status, as a wait would give it.
    pub fn exit_status(&self) -> io::Result<i32> {
        self.event_message()
    }

    fn event_message(&self) -> io::Result<i32> {
        // SAFETY: the message is one word.
        unsafe { self.get::<u64>(libc::PTRACE_GETEVENTMSG, 0) }.map(|message| message as i32)
    }

    /// SIGKILL takes a thread from any stop to its exit stop, where the kernel would obey what was meant for the first.
    fn check_no_exit(&self) -> io::Result<()> {
        let info = self.signal_info()?;
        let is_exiting = (info.signal(), info.code()) == (libc::SIGTRAP, libc::SIGTRAP | libc::PTRACE_EVENT_EXIT << 8);
        // A program can queue a signal with just these details.
        let is_signal = || self.0.latest.get() == Some(Status::Signal(libc::SIGTRAP)) && !self.is_dying();
        if is_exiting && !is_signal() { Err(gone()) } else { Ok(()) }
    }

    /// At a `Seccomp` stop: the number that the filter gave with its verdict.
    pub fn filter_data(&self) -> io::Result<u16> {
        self.event_message().map(|message| message as u16)
    }

    /// The address, length and signature of the thread's restartable-sequence area.
    pub fn rseq(&self) -> io::Result<Option<[u64; 3]>> {
        // SAFETY: the kernel writes at most as many bytes as it is told: those of the array.
        let [address, sizes, _] = unsafe { self.get::<[u64; 3]>(GET_RSEQ_CONFIGURATION, 24) }?;
        Ok((address != 0).then_some([address, sizes & 0xffff_ffff, sizes >> 32]))
    }

    /// The floating-point and vector registers, as an XSAVE area.
    pub fn vector_state(&self) -> io::Result<Vec<u8>> {
        let mut state = vec![0u8; XSAVE_LIMIT];
        let mut span = libc::iovec { iov_base: state.as_mut_ptr().cast(), iov_len: state.len() };
        // SAFETY: `span` covers `state`, and both outlive the request.
        unsafe { self.request(libc::PTRACE_GETREGSET, NT_X86_XSTATE, &raw mut span as usize) }?;
        state.truncate(span.iov_len);
        Ok(state)
    }

    pub fn set_vector_state(&self, state: &[u8]) -> io::Result<()> {
        let mut span = libc::iovec { iov_base: state.as_ptr().cast_mut().cast(), iov_len: state.len() };
        // SAFETY: `span` covers `state`, which the kernel only reads.
        unsafe { self.request(libc::PTRACE_SETREGSET, NT_X86_XSTATE, &raw mut span as usize) }
    }

    fn plain(&self, request: u32, number: i32) -> io::Result<()> {
        let is_resuming = matches!(
            request,
            libc::PTRACE_CONT
                | libc::PTRACE_SYSCALL
                | libc::PTRACE_SINGLESTEP
                | libc::PTRACE_LISTEN
                | libc::PTRACE_DETACH
        );
        if is_resuming {
            self.check_no_exit()?;
        }
        if request != libc::PTRACE_CONT {
            self.0.pass.set(None);
        }
        // SAFETY: every caller in this file names a request whose data is a number.
        unsafe { self.request(request, 0, number as usize) }?;
        if is_resuming {
            self.0.stopped.set(false);
            self.0.interrupted.set(self.may_be_interrupted() && self.0.latest.get() == Some(Status::Syscall));
        }
        Ok(())
    }

    /// # Safety
    /// The request must write no more than a `T`, for which any bytes must be valid.
    unsafe fn get<T: Default>(&self, request: u32, address: usize) -> io::Result<T> {
        let mut value = T::default();
        // SAFETY: the caller vouches for the size.
        unsafe { self.request(request, address, &raw mut value as usize) }?;
        Ok(value)
    }

    /// # Safety
    /// Where the request takes `data` as a pointer, it must be valid for that request.
    unsafe fn request(&self, request: u32, address: usize, data: usize) -> io::Result<()> {
        self.check_no_exec()?;
        // SAFETY: the caller vouches for `data`.
        crate::check(unsafe { libc::ptrace(request, self.unreaped_tid()?, address, data) }).map(drop)
    }
}
