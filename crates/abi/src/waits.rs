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
    /// A pointer to a `timespec`, into which the kernel writes the time that is left at each message.
    PerMessage,
    /// A pointer to an `io_uring_getevents_arg`, whose last word points to a `timespec`, or is null.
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

/// The same, or that of a call which [`is_for_all`] and so is made only at home.
pub fn timeout_at_home(nr: u64, args: &[u64; 6]) -> Option<Timeout> {
    const MESSAGES: Rule<Option<Timeout>> = pointer!(4, PerMessage);
    const RING: Rule<Option<Timeout>> = cases! {
        has!(3: IORING_ENTER_ABS_TIMER, IORING_ENTER_EXT_ARG_REG) => NONE,
        has!(3: IORING_ENTER_EXT_ARG) => pointer!(4, RingOptions),
        else NONE,
    };
    match nr as u32 {
        nr if nr == __NR_recvmmsg => *MESSAGES.decide(args),
        nr if nr == __NR_io_uring_enter => *RING.decide(args),
        _ => timeout(nr, args),
    }
}

/// Whether any wake-up has the call fail with EINTR, even if no handler runs.
pub(crate) fn spoilt_rule(nr: u64) -> &'static Rule<bool> {
    const UNLESS_INSTANT: Rule<bool> = cases! { is!(3: 0) => Rule::Always(false), else Rule::Always(true) };
    // That is `tcdrain`. With a zero it sends a break, which must not be sent twice.
    const IF_DRAINING: Rule<bool> = cases! {
        null(2, "a break") => Rule::Always(false),
        is!(1: libc::TCSBRK) => Rule::Always(true),
        else Rule::Always(false),
    };
    match nr as u32 {
        nr if nr == __NR_ioctl => &IF_DRAINING,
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

/// Whether the call would return with a part of what it waits for if it were woken, and no other call could stand for the rest.
pub fn is_for_all(nr: u64, args: &[u64; 6]) -> bool {
    *whole_rule(nr as u32).decide(args)
}

pub(crate) fn whole_rule(nr: u32) -> &'static Rule<bool> {
    use libc::{MSG_DONTWAIT, MSG_PEEK, MSG_WAITALL, MSG_WAITFORONE};
    const YES: Rule<bool> = Rule::Always(true);
    const NO: Rule<bool> = Rule::Always(false);
    const MESSAGE: Rule<bool> = cases! { has!(2: MSG_DONTWAIT) => NO, has!(2: MSG_WAITALL) => YES, else NO };
    const MESSAGES: Rule<bool> = cases! {
        has!(3: MSG_DONTWAIT) => NO,
        has!(3: MSG_WAITALL) => YES,
        has!(3: MSG_WAITFORONE) => cases! { null(4, "for ever") => NO, else YES },
        else YES,
    };
    const PEEK: Rule<bool> =
        cases! { is!(3 & (MSG_PEEK | MSG_WAITALL | MSG_DONTWAIT) => MSG_PEEK | MSG_WAITALL) => YES, else NO };
    const RING: Rule<bool> = cases! { is!(2: 0) => NO, else YES };
    match nr {
        _ if nr == __NR_recvfrom => &PEEK,
        _ if nr == __NR_recvmsg => &MESSAGE,
        _ if nr == __NR_recvmmsg => &MESSAGES,
        _ if nr == __NR_io_uring_enter => &RING,
        _ if nr == __NR_io_getevents || nr == __NR_io_pgetevents => &YES,
        _ => &NO,
    }
}

/// Where a call that waits under a signal mask of its own finds that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MaskArgument {
    pub arg: usize,
    /// The words of the structure that the argument points to, of which the first is the mask's address and the second has its
    /// size. Zero if it points to the mask itself.
    pub words: usize,
}

pub(crate) fn mask_rule(nr: u32) -> &'static Rule<Option<MaskArgument>> {
    type Masked = Rule<Option<MaskArgument>>;
    macro_rules! mask {
        ($arg:literal, $words:literal) => {
            cases! {
                null($arg, "its own") => Rule::Always(None),
                else Rule::Always(Some(MaskArgument { arg: $arg, words: $words })),
            }
        };
    }
    const RING: Masked = cases! {
        is!(2: 0) => Rule::Always(None),
        has!(3: IORING_ENTER_EXT_ARG_REG) => Rule::Always(None),
        has!(3: IORING_ENTER_EXT_ARG) => mask!(4, 3),
        else mask!(4, 0),
    };
    const MASKS: &[(u32, Masked)] = &[
        (__NR_rt_sigsuspend, mask!(0, 0)),
        (__NR_ppoll, mask!(3, 0)),
        (__NR_epoll_pwait, mask!(4, 0)),
        (__NR_epoll_pwait2, mask!(4, 0)),
        (__NR_pselect6, mask!(5, 2)),
        (__NR_io_pgetevents, mask!(5, 2)),
        (__NR_io_uring_enter, RING),
    ];
    MASKS.iter().find(|(call, _)| *call == nr).map_or(&Rule::Always(None), |(_, rule)| rule)
}

pub fn mask_argument(nr: u64, args: &[u64; 6]) -> Option<MaskArgument> {
    *mask_rule(nr as u32).decide(args)
}

/// The descriptor whose file the call keeps while it waits, whatever becomes of that number.
pub fn descriptor(nr: u64, args: &[u64; 6]) -> Option<i32> {
    #[rustfmt::skip]
    const CALLS: [u32; 17] = [
        __NR_read, __NR_readv, __NR_recvfrom, __NR_recvmsg, __NR_recvmmsg, __NR_accept, __NR_accept4, __NR_connect,
        __NR_write, __NR_writev, __NR_sendto, __NR_sendmsg, __NR_sendmmsg, __NR_sendfile,
        __NR_epoll_wait, __NR_epoll_pwait, __NR_epoll_pwait2,
    ];
    CALLS.contains(&(nr as u32)).then_some(args[0] as i32)
}

/// Whether the call may wait for others until a handler ends it, if that handler has `SA_RESTART` or not.
pub fn is_ended_by_handler(nr: u64, args: &[u64; 6], handler_restarts: bool) -> bool {
    const ALWAYS: [u32; 4] = [__NR_pause, __NR_msgrcv, __NR_msgsnd, __NR_semop];
    const UNLESS_RESTARTED: [u32; 3] = [__NR_wait4, __NR_waitid, __NR_flock];
    let is_lock = nr == u64::from(__NR_fcntl) && [F_SETLKW, F_OFD_SETLKW].contains(&(args[1] as u32));
    let is_restartable = is_lock || UNLESS_RESTARTED.contains(&(nr as u32)) || descriptor(nr, args).is_some();
    ALWAYS.contains(&(nr as u32)) || takes_timeout(nr) || is_restartable && !handler_restarts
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
