//! What blocking calls do when they are woken early, and which of them carry a relative timeout.
//!
//! A call with one cannot simply be made again after a stop that the program must not notice: it needs the time that is left.

use linux_raw_sys::general::*;

use crate::cpu::Registers;
use crate::errno::ERESTART_RESTARTBLOCK;
use crate::rule::{Rule, negative, null};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeout {
    /// The index of the argument.
    pub arg: usize,
    pub form: Form,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// An `int` of milliseconds.
    Millis,
    /// A pointer to a `timespec` that the kernel leaves alone when the call is woken.
    Timespec,
    /// A pointer to a `timespec`, into which the kernel writes the time that is left.
    UpdatedTimespec,
    /// The same with a `timeval`.
    UpdatedTimeval,
    /// A pointer to an `io_uring_getevents_arg`, whose last word is a `Timespec`, or null.
    RingOptions,
}

// From linux/io_uring.h.
const IORING_ENTER_EXT_ARG: u32 = 1 << 3;
const IORING_ENTER_ABS_TIMER: u32 = 1 << 5;
const IORING_ENTER_EXT_ARG_REG: u32 = 1 << 6;

const NONE: Rule<Option<Timeout>> = Rule::Always(None);

macro_rules! millis {
    ($arg:literal) => {
        cases! {
            is!($arg: 0) => NONE,
            negative($arg, "for ever") => NONE,
            else Rule::Always(Some(Timeout { arg: $arg, form: Form::Millis })),
        }
    };
}

macro_rules! pointer {
    ($arg:literal, $form:ident) => {
        cases! {
            null($arg, "for ever") => NONE,
            else Rule::Always(Some(Timeout { arg: $arg, form: Form::$form })),
        }
    };
}

/// One that submits something returns their number, however its wait ends.
const RING_WAIT: Rule<Option<Timeout>> = cases! {
    is!(2: 0) => NONE,
    has!(3: IORING_ENTER_ABS_TIMER, IORING_ENTER_EXT_ARG_REG) => NONE,
    is!(1: 0) => cases! { has!(3: IORING_ENTER_EXT_ARG) => pointer!(4, RingOptions), else NONE },
    else NONE,
};

const WAITS: &[(u32, Rule<Option<Timeout>>)] = &[
    (__NR_poll, millis!(2)),
    (__NR_epoll_wait, millis!(3)),
    (__NR_epoll_pwait, millis!(3)),
    (__NR_epoll_pwait2, pointer!(3, Timespec)),
    (__NR_select, pointer!(4, UpdatedTimeval)),
    (__NR_pselect6, pointer!(4, UpdatedTimespec)),
    (__NR_ppoll, pointer!(2, UpdatedTimespec)),
    (__NR_nanosleep, pointer!(0, Timespec)),
    (__NR_clock_nanosleep, cases! { has!(1: TIMER_ABSTIME) => NONE, else pointer!(2, Timespec) }),
    (__NR_futex, cases! { is!(1 & FUTEX_CMD_MASK => FUTEX_WAIT) => pointer!(3, Timespec), else NONE }),
    (__NR_rt_sigtimedwait, pointer!(2, Timespec)),
    (__NR_semtimedop, pointer!(3, Timespec)),
    (__NR_io_getevents, pointer!(4, Timespec)),
    (__NR_io_pgetevents, pointer!(4, Timespec)),
    (__NR_recvmmsg, pointer!(4, Timespec)),
    (__NR_io_uring_enter, RING_WAIT),
];

pub(crate) fn rule(nr: u64) -> &'static Rule<Option<Timeout>> {
    WAITS.iter().find(|(call, _)| *call == nr as u32).map_or(&NONE, |(_, rule)| rule)
}

/// Whether the call can be given a timeout at all.
pub fn takes_timeout(nr: u64) -> bool {
    WAITS.iter().any(|(call, _)| *call == nr as u32)
}

/// The relative timeout of a call. There is none if it is absent, null, zero milliseconds, infinite or absolute.
pub fn timeout(nr: u64, args: &[u64; 6]) -> Option<Timeout> {
    *rule(nr).decide(args)
}

/// Whether any wake-up spoils the call, even if no handler runs: it fails with EINTR, or forgets the room of its control buffer.
pub(crate) fn spoilt_rule(nr: u64) -> &'static Rule<bool> {
    const UNLESS_INSTANT: Rule<bool> = cases! { is!(3: 0) => Rule::Always(false), else Rule::Always(true) };
    const IF_FOR_ALL: Rule<bool> =
        cases! { has!(2: libc::MSG_WAITALL) => Rule::Always(true), else Rule::Always(false) };
    // One that submits something returns their number, however its wait ends.
    const IF_ONLY_WAITING: Rule<bool> = cases! {
        is!(2: 0) => Rule::Always(false),
        is!(1: 0) => Rule::Always(true),
        else Rule::Always(false),
    };
    // That is `tcdrain`. With a zero it sends a break, which must not be sent twice.
    const IF_DRAINING: Rule<bool> = cases! {
        null(2, "a break") => Rule::Always(false),
        is!(1: libc::TCSBRK) => Rule::Always(true),
        else Rule::Always(false),
    };
    match nr as u32 {
        nr if nr == __NR_ioctl => &IF_DRAINING,
        nr if nr == __NR_io_uring_enter => &IF_ONLY_WAITING,
        nr if nr == __NR_recvmsg => &IF_FOR_ALL,
        nr if [__NR_epoll_wait, __NR_epoll_pwait].contains(&nr) => &UNLESS_INSTANT,
        nr if [__NR_epoll_pwait2, __NR_rt_sigtimedwait, __NR_semop, __NR_semtimedop, __NR_io_getevents]
            .contains(&nr) =>
        {
            &Rule::Always(true)
        }
        _ => &Rule::Always(false),
    }
}

/// Whether the job's filter shows this wait to the keeper: it fails when it is woken, or the kernel does not count its
/// timeout down in the caller's memory.
pub fn is_watched(nr: u64, args: &[u64; 6]) -> bool {
    *spoilt_rule(nr).decide(args)
        || timeout(nr, args).is_some_and(|it| matches!(it.form, Form::Millis | Form::Timespec))
}

/// The argument that leads to the signal mask under which the call waits, if it has one of its own.
pub fn mask_argument(nr: u64, args: &[u64; 6]) -> Option<usize> {
    const MASKS: [(u32, usize); 6] = [
        (__NR_rt_sigsuspend, 0),
        (__NR_ppoll, 3),
        (__NR_epoll_pwait, 4),
        (__NR_epoll_pwait2, 4),
        (__NR_pselect6, 5),
        (__NR_io_pgetevents, 5),
    ];
    MASKS.iter().find(|(call, arg)| u64::from(*call) == nr && args[*arg] != 0).map(|(_, arg)| *arg)
}

/// Whether the call reads or replaces the thread's signal mask, or hands it to a new program.
pub fn uses_mask(nr: u64, args: &[u64; 6]) -> bool {
    let always = [__NR_rt_sigprocmask, __NR_rt_sigreturn, __NR_rt_sigpending, __NR_execve, __NR_execveat];
    always.contains(&(nr as u32)) || mask_argument(nr, args).is_some()
}

/// A wait that was woken without a stop goes on as `restart_syscall`, which works only in the thread that began it.
/// This names the call itself again. Of those that are not watched, only two go on so: a `poll` without a timeout, and a
/// futex wait with a deadline. Arguments that would fit both are left alone.
pub fn without_restart_call(stopped: Registers) -> Registers {
    if stopped.call() != Some(__NR_restart_syscall.into()) || stopped.result() != -ERESTART_RESTARTBLOCK {
        return stopped;
    }
    let [_, operation, poll_timeout, deadline, ..] = stopped.args();
    let is_futex = operation as u32 & FUTEX_CMD_MASK as u32 == FUTEX_WAIT_BITSET && deadline != 0;
    match (is_futex, (poll_timeout as i32) < 0) {
        (true, false) => Registers { orig_rax: __NR_futex.into(), ..stopped },
        (false, true) => Registers { orig_rax: __NR_poll.into(), ..stopped },
        _ => stopped,
    }
}

/// Where a sleep puts the time that is left when it is interrupted, and only then.
pub fn time_left(nr: u64, args: &[u64; 6]) -> Option<u64> {
    let is_sleep = nr == u64::from(__NR_nanosleep) || nr == u64::from(__NR_clock_nanosleep);
    timeout(nr, args).filter(|_| is_sleep).map(|timeout| args[timeout.arg + 1]).filter(|address| *address != 0)
}
