//! What one process inherits from another: forking, and keeping or shedding signal state and descriptors.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Pid;

/// Rust's runtime ignores SIGPIPE before `main`, and `Command` then resets it, so the caller's choice is noted first.
static CALLER_IGNORED_SIGPIPE: AtomicBool = AtomicBool::new(false);
/// It also opens /dev/null in place of any standard descriptor that is closed.
static CALLER_CLOSED: [AtomicBool; 3] = [const { AtomicBool::new(false) }; 3];

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = note_inheritance;

extern "C" fn note_inheritance() {
    CALLER_IGNORED_SIGPIPE.store(set_ignored(libc::SIGPIPE, true), Ordering::Relaxed);
    for (descriptor, closed) in (0..).zip(&CALLER_CLOSED) {
        // SAFETY: the call takes no pointers and changes nothing.
        closed.store(unsafe { libc::fcntl(descriptor, libc::F_GETFD) } < 0, Ordering::Relaxed);
    }
}

/// Has a signal ignored or left to its default, and tells whether it was ignored before.
fn set_ignored(signal: i32, ignored: bool) -> bool {
    // SAFETY: neither disposition runs any code of ours.
    unsafe { libc::signal(signal, if ignored { libc::SIG_IGN } else { libc::SIG_DFL }) == libc::SIG_IGN }
}

/// Becomes `command`, which gets SIGPIPE and the standard descriptors as this process got them. Returns only on failure.
pub fn exec(command: &mut Command) -> io::Error {
    let restore = || {
        // Of the runtime's signal stack, an exec would leave a state that a vfork child cannot be given away from home.
        let none = libc::stack_t { ss_sp: ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 };
        // SAFETY: the kernel only reads `none`.
        unsafe { libc::sigaltstack(&none, ptr::null_mut()) };
        set_ignored(libc::SIGPIPE, CALLER_IGNORED_SIGPIPE.load(Ordering::Relaxed));
        for (descriptor, _) in (0..).zip(&CALLER_CLOSED).filter(|(_, closed)| closed.load(Ordering::Relaxed)) {
            // SAFETY: the call takes no pointers, and the descriptor stays valid for as long as this program runs.
            unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) };
        }
        Ok(())
    };
    // SAFETY: the closure makes only async-signal-safe calls.
    unsafe { command.pre_exec(restore) }.exec()
}

/// Proof that the process had one thread, as it must to [`fork`](OneThread::fork). Do not start one while holding it.
pub struct OneThread(());

impl OneThread {
    /// Needs a `/proc` that shows the caller.
    pub fn check() -> io::Result<OneThread> {
        match std::fs::read_dir("/proc/self/task")?.count() {
            1 => Ok(OneThread(())),
            _ => Err(io::Error::other("cannot fork a process that has threads")),
        }
    }

    /// The child's PID, or `None` in the child.
    pub fn fork(self) -> io::Result<Option<Pid>> {
        // SAFETY: there is no other thread, so no lock is held that the child would find taken for ever.
        match unsafe { libc::fork() } {
            -1 => Err(io::Error::last_os_error()),
            pid => Ok(Pid::from_raw(pid)),
        }
    }
}

/// Starts afresh, as a service does: no signal ignored or blocked, and no descriptor for children to inherit but the standard
/// three. Returns the others that this program was started with. Only the `held` signals are blocked afterwards.
pub fn shed_inheritance(held: &[i32]) -> io::Result<Vec<OwnedFd>> {
    for signal in (1..=libc::SIGRTMAX()).filter(|&signal| signal != libc::SIGPIPE) {
        set_ignored(signal, false);
    }
    block_only(held);
    let entries = std::fs::read_dir("/proc/self/fd")?.flatten();
    let numbers = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<i32>().ok()).filter(|&fd| fd > 2);
    // SAFETY: whatever this program opens is close-on-exec, so a descriptor that is not has no owner in it.
    let take = |number| unsafe {
        (libc::fcntl(number, libc::F_GETFD) == 0 && libc::fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC) == 0)
            .then(|| OwnedFd::from_raw_fd(number))
    };
    Ok(numbers.filter_map(take).collect())
}

/// Sets the calling thread's mask. One of these signals then waits, even across an `exec`, until there is a handler for it.
pub fn block_only(signals: &[i32]) {
    let mut mask = signal_set(libc::sigemptyset);
    for &signal in signals {
        // SAFETY: the set is initialised.
        unsafe { libc::sigaddset(&mut mask, signal) };
    }
    set_mask(&mask);
}

/// For a tracer that starts no programs. Linux sends it a tracee's exit signal, which `clone` lets be any, if a thread other than
/// the leader is the last to end. A SIGTERM that somebody has sent still ends the tracer, and so does a fault of its own.
pub fn ignore_exit_signals() {
    /// The C library keeps this one for `pthread_cancel`, and refuses to set its action. It has a handler for its other one.
    const SIGCANCEL: i32 = 32;
    for signal in (1..=libc::SIGRTMAX()).filter(|signal| ![libc::SIGCHLD, libc::SIGTERM].contains(signal)) {
        set_ignored(signal, true);
    }
    // SAFETY: the kernel's `sigaction` has four words, zeros are a valid one of the library's, and the handler makes only
    // async-signal-safe calls.
    unsafe {
        libc::syscall(libc::SYS_rt_sigaction, SIGCANCEL, &[libc::SIG_IGN, 0, 0, 0], 0usize, size_of::<u64>());
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = end_unless_exit_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
        libc::sigaction(libc::SIGTERM, &action, ptr::null_mut());
    }
}

extern "C" fn end_unless_exit_signal(signal: i32, info: &libc::siginfo_t, _context: *mut libc::c_void) {
    if !(libc::CLD_EXITED..=libc::CLD_DUMPED).contains(&info.si_code) {
        set_ignored(signal, false);
        // SAFETY: the call takes no pointers.
        unsafe { libc::raise(signal) };
    }
}

/// Gives the calling thread about ten times the CPU weight of the threads and processes that it starts from now on.
/// A niceness that somebody has chosen for it is left alone.
pub fn outweigh_children() -> io::Result<()> {
    if rustix::process::getpriority_process(None)? != 0 {
        return Ok(());
    }
    keep_priority_from_children()?;
    Ok(rustix::process::setpriority_process(None, -10)?)
}

/// The threads and processes that the calling thread starts from now on do not inherit a negative niceness.
pub fn keep_priority_from_children() -> io::Result<()> {
    let (policy, parameters) = (libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK, libc::sched_param { sched_priority: 0 });
    // SAFETY: `parameters` outlives the call, which only reads it.
    crate::check(unsafe { libc::sched_setscheduler(0, policy, &parameters) }.into()).map(drop)
}

/// While this is held no signal is delivered; each is fetched with [`HeldSignals::next`].
pub struct HeldSignals {
    mask: libc::sigset_t,
    ignored_sigchld: bool,
}

pub struct Arrival {
    pub signal: i32,
    /// Sent by the kernel, as a terminal's signals are, and not by a process.
    pub from_kernel: bool,
}

impl HeldSignals {
    pub fn hold() -> HeldSignals {
        // With SIGCHLD ignored, children could not be waited for.
        HeldSignals {
            mask: set_mask(&signal_set(libc::sigfillset)),
            ignored_sigchld: set_ignored(libc::SIGCHLD, false),
        }
    }

    /// Puts everything back as it was.
    pub fn release(self) {
        set_ignored(libc::SIGCHLD, self.ignored_sigchld);
        set_mask(&self.mask);
    }

    pub fn next(&self) -> Arrival {
        let all = signal_set(libc::sigfillset);
        loop {
            let mut info = MaybeUninit::<libc::siginfo_t>::zeroed();
            // SAFETY: both pointers are to live values of the right types, and a zeroed siginfo_t is a valid one.
            let (signal, info) = unsafe { (libc::sigwaitinfo(&all, info.as_mut_ptr()), info.assume_init()) };
            if signal > 0 {
                return Arrival { signal, from_kernel: info.si_code == libc::SI_KERNEL };
            }
        }
    }

    /// Lets one signal have its usual effect on this process. For a stop, it returns when the process is continued.
    pub fn suffer(&self, signal: i32) {
        send_signal(std::process::id() as i32, signal);
        let mut others = signal_set(libc::sigfillset);
        // SAFETY: `others` is an initialised set.
        unsafe { libc::sigdelset(&mut others, signal) };
        set_mask(&set_mask(&others));
    }
}

/// Readable while one of these signals, which the caller has blocked, is pending.
pub(crate) fn signal_descriptor(signals: &[i32]) -> io::Result<OwnedFd> {
    let mut set = signal_set(libc::sigemptyset);
    // SAFETY: `set` is initialised, and the new descriptor has no other owner.
    unsafe {
        signals.iter().for_each(|signal| _ = libc::sigaddset(&mut set, *signal));
        let descriptor = crate::check(libc::signalfd(-1, &set, libc::SFD_CLOEXEC | libc::SFD_NONBLOCK).into())?;
        Ok(OwnedFd::from_raw_fd(descriptor as i32))
    }
}

/// Takes the signals that are pending on such a descriptor.
pub(crate) fn take_signals(descriptor: &OwnedFd) -> Vec<Arrival> {
    let mut records = [0; 8 * size_of::<libc::signalfd_siginfo>()];
    let count = rustix::io::read(descriptor, &mut records).unwrap_or(0);
    let arrival = |record: &[u8]| {
        let word = |at: usize| i32::from_ne_bytes(std::array::from_fn(|index| record[at + index]));
        Arrival { signal: word(0), from_kernel: word(8) == libc::SI_KERNEL }
    };
    records[..count].chunks_exact(size_of::<libc::signalfd_siginfo>()).map(arrival).collect()
}

/// While `work` lasts, this blocked signal fails a call with EINTR, and has no other effect.
pub(crate) fn interrupted_by<T>(signal: i32, work: impl FnOnce() -> T) -> T {
    extern "C" fn nothing(_: i32) {}
    let mut others = signal_set(libc::sigfillset);
    // SAFETY: a zeroed action is a valid one, its handler does nothing, and `others` is an initialised set.
    unsafe {
        let action = libc::sigaction { sa_sigaction: nothing as *const () as usize, ..std::mem::zeroed() };
        libc::sigaction(signal, &action, ptr::null_mut());
        libc::sigdelset(&mut others, signal);
    }
    let (mask, outcome) = (set_mask(&others), work());
    set_mask(&mask);
    outcome
}

/// `kill(2)`, for any signal, real-time ones included. That the target is gone is no error.
pub fn send_signal(target: i32, signal: i32) {
    // SAFETY: the call takes no pointers.
    unsafe { libc::kill(target, signal) };
}

fn signal_set(fill: unsafe extern "C" fn(*mut libc::sigset_t) -> i32) -> libc::sigset_t {
    let mut set = MaybeUninit::zeroed();
    // SAFETY: a zeroed set is valid, and `fill` is sigfillset or sigemptyset, which write only to it.
    unsafe {
        fill(set.as_mut_ptr());
        set.assume_init()
    }
}

/// Returns the mask that was in force.
fn set_mask(mask: &libc::sigset_t) -> libc::sigset_t {
    let mut old = signal_set(libc::sigemptyset);
    // SAFETY: both pointers are to initialised sets.
    unsafe { libc::sigprocmask(libc::SIG_SETMASK, mask, ptr::from_mut(&mut old)) };
    old
}
