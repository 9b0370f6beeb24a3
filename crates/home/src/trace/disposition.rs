//! What the home kernel is going to do with a signal that a thread has stopped for.

use std::io;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
use roam_abi::cpu::signal_bit;
use roam_os::procfs::Fields;
use roam_os::tracee::Tracee;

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
        let is_in = |set| status.number(set, 16) & signal_bit(signal) != 0;
        match signal {
            _ if is_in("SigCgt") => Self::Handle,
            _ if is_in("SigIgn") => Self::Ignore,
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
    (1..=64).filter(|signal| Action::of(status, *signal) == Action::Ignore).map(signal_bit).sum()
}

/// Those of them that can be kept blocked. A fault unblocks its signal by force, and wakes nobody else.
pub fn hideable_signals(status: &Fields) -> u64 {
    ignored_signals(status)
        & ![SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP].into_iter().map(signal_bit).sum::<u64>()
}

#[derive(Clone, Copy)]
pub struct Disposition {
    pub action: Action,
    /// The same signal has come again already.
    pub is_pending: bool,
}

impl Disposition {
    pub fn of(thread: &Tracee, signal: i32) -> io::Result<Self> {
        let status = Fields::of(thread.live_tid()?, "status")?;
        let is_in = |set| status.number(set, 16) & signal_bit(signal) != 0;
        Ok(Self { action: Action::of(&status, signal), is_pending: is_in("SigPnd") || is_in("ShdPnd") })
    }
}
