//! What the home kernel is going to do with a signal that a thread has stopped for.

use std::io;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
use roam_abi::cpu::signal_bit;
use roam_os::brake::QUIET_SIGNAL;
use roam_os::procfs::Fields;
use roam_os::tracee::Tracee;

/// The signals that an instruction can raise.
pub const FAULTS: u64 = (1 << SIGBUS | 1 << SIGFPE | 1 << SIGILL | 1 << SIGSEGV | 1 << SIGSYS | 1 << SIGTRAP) >> 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Handle,
    Ignore,
    /// As far as `RLIMIT_CORE` allows.
    DumpCore,
    Stop,
    Terminate,
}

impl Action {
    /// `status` is a thread's file of that name.
    pub fn of(status: &Fields, signal: i32) -> Self {
        SignalSets::from_status(status).action(signal)
    }

    pub fn by_default(signal: i32) -> Self {
        match signal {
            libc::SIGCHLD | libc::SIGCONT | libc::SIGURG | libc::SIGWINCH => Self::Ignore,
            libc::SIGSTOP | libc::SIGTSTP | libc::SIGTTIN | libc::SIGTTOU => Self::Stop,
            SIGABRT | SIGBUS | SIGFPE | SIGILL | SIGQUIT | SIGSEGV | SIGSYS | SIGTRAP | SIGXCPU | SIGXFSZ => {
                Self::DumpCore
            }
            _ => Self::Terminate,
        }
    }
}

/// The signals that the kernel would drop, were the thread not traced. `status` is its file of that name.
pub fn ignored_signals(status: &Fields) -> u64 {
    let sets = SignalSets::from_status(status);
    (1..=64).filter(|signal| sets.action(*signal) == Action::Ignore).map(signal_bit).sum()
}

/// Those of them that can be kept blocked. A fault unblocks its signal by force, and wakes nobody else.
/// The brake needs its own, which a child of `posix_spawn` ignores.
pub fn hideable_signals(status: &Fields) -> u64 {
    ignored_signals(status) & !FAULTS & !signal_bit(QUIET_SIGNAL)
}

#[derive(Clone, Copy)]
pub struct Disposition {
    pub action: Action,
    /// The same signal has come again already.
    pub is_pending: bool,
}

impl Disposition {
    pub fn of(thread: &Tracee, signal: i32) -> io::Result<Self> {
        SignalSets::of(thread).map(|sets| sets.disposition(signal))
    }
}

/// What a thread's `status` file says of signals, all as of one moment.
#[derive(Clone, Copy)]
pub struct SignalSets {
    pub pending_for_thread: u64,
    pub pending_for_process: u64,
    /// Inside a wait that has a mask of its own, that one.
    pub blocked: u64,
    ignored: u64,
    handled: u64,
}

impl SignalSets {
    pub fn of(thread: &Tracee) -> io::Result<Self> {
        thread.status().map(|status| Self::from_status(&status))
    }

    fn from_status(status: &Fields) -> Self {
        let [pending_for_thread, pending_for_process, blocked, ignored, handled] = status.numbers_from("SigPnd", 16);
        Self { pending_for_thread, pending_for_process, blocked, ignored, handled }
    }

    pub fn pending(&self) -> u64 {
        self.pending_for_thread | self.pending_for_process
    }

    pub fn action(&self, signal: i32) -> Action {
        match signal_bit(signal) {
            bit if self.handled & bit != 0 => Action::Handle,
            bit if self.ignored & bit != 0 => Action::Ignore,
            // It is the brake's, which only stops the thread for a while.
            bit if signal == QUIET_SIGNAL && self.pending_for_thread & bit != 0 => Action::Stop,
            _ => Action::by_default(signal),
        }
    }

    pub fn disposition(&self, signal: i32) -> Disposition {
        Disposition { action: self.action(signal), is_pending: self.pending() & signal_bit(signal) != 0 }
    }
}
