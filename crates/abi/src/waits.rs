//! Which blocking calls carry a relative timeout, and where.
//!
//! Such a call cannot simply be made again after a stop that the program must not notice: it needs the time that is left.

use linux_raw_sys::general::*;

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
    /// A pointer to a `timespec` that the kernel only reads.
    Timespec,
    /// A pointer to a `timespec`, into which the kernel writes the time that is left.
    UpdatedTimespec,
    /// The same with a `timeval`.
    UpdatedTimeval,
}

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

/// The relative timeout of a call. There is none if it is absent, null, zero milliseconds, infinite or absolute.
pub fn timeout(nr: u64, args: &[u64; 6]) -> Option<Timeout> {
    *rule(nr).decide(args)
}

/// Where a sleep puts the time that is left when it is interrupted, and only then.
pub fn time_left(nr: u64, args: &[u64; 6]) -> Option<u64> {
    let is_sleep = nr == u64::from(__NR_nanosleep) || nr == u64::from(__NR_clock_nanosleep);
    timeout(nr, args).filter(|_| is_sleep).map(|timeout| args[timeout.arg + 1]).filter(|address| *address != 0)
}
