//! Clocks, sleeps and timers. Those that follow the wall stay at home; those that count CPU time follow the body.

use linux_raw_sys::general::{
    __kernel_itimerspec as itimerspec, __kernel_old_itimerval as itimerval, CLOCK_BOOTTIME, CLOCK_MONOTONIC,
    CLOCK_MONOTONIC_COARSE, CLOCK_MONOTONIC_RAW, CLOCK_PROCESS_CPUTIME_ID, CLOCK_REALTIME, CLOCK_REALTIME_COARSE,
    CLOCK_TAI, CLOCK_THREAD_CPUTIME_ID, ITIMER_PROF, ITIMER_VIRTUAL, TIMER_ABSTIME, sigevent, timezone,
};

use super::words::*;
use crate::rule::Test;

const OWN_CPU_CLOCK: Test = is!(0: CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID);
const CLOCK_BY_ID: Test = negative(0, "a clock named by an ID");
const CPU_TIMER: Test = is!(0: ITIMER_VIRTUAL, ITIMER_PROF);
const READING: &[Arg] = &[Int, writes::<timespec>()];
const TIME_LEFT: Arg = overwrites_if::<timespec>(Written::IfInterrupted);
const TIMEX: Arg = updates::<libc::timex>();
const SLEEPS_ON_CPU_TIME: Rule<Entry> = home("sleeps on a CPU clock");
const TIMES_CPU: Rule<Entry> = pin("sets a timer on a CPU clock");

calls! {
    228 clock_gettime => cases! {
        is!(0: CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME_COARSE, CLOCK_MONOTONIC_COARSE,
            CLOCK_BOOTTIME, CLOCK_TAI) => both(Duty::Clock, READING),
        OWN_CPU_CLOCK => both(Duty::CpuClock, READING),
        CLOCK_BY_ID => both(Duty::CpuClock, READING),
        else deputy(READING),
    },
    96 gettimeofday => both(Duty::Clock, &[overwrites::<timeval>(), overwrites::<timezone>()]),
    201 time => both(Duty::Clock, &[writes::<i64>()]),
    229 clock_getres => deputy(READING),
    227 clock_settime => deputy(&[Int, reads::<timespec>()]),
    164 settimeofday => deputy(&[reads::<timeval>(), reads::<timezone>()]),
    159 adjtimex => deputy(&[TIMEX]),
    305 clock_adjtime => deputy(&[Int, TIMEX]),

    35 nanosleep => deputy(&[reads::<timespec>(), TIME_LEFT]),
    230 clock_nanosleep => cases! {
        OWN_CPU_CLOCK => SLEEPS_ON_CPU_TIME,
        CLOCK_BY_ID => SLEEPS_ON_CPU_TIME,
        has!(1: TIMER_ABSTIME) => deputy(&[Int, Int, reads::<timespec>(), Int]),
        else deputy(&[Int, Int, reads::<timespec>(), TIME_LEFT]),
    },

    37 alarm => deputy(&[Int]),
    36 getitimer => cases! {
        CPU_TIMER => BODY,
        else deputy(&[Int, writes::<itimerval>()]),
    },
    38 setitimer => cases! {
        CPU_TIMER => runner(Duty::CpuTimer),
        else deputy(&[Int, reads::<itimerval>(), writes::<itimerval>()]),
    },
    222 timer_create => cases! {
        OWN_CPU_CLOCK => TIMES_CPU,
        CLOCK_BY_ID => TIMES_CPU,
        else deputy(&[Int, reads::<sigevent>(), overwrites::<i32>()]),
    },
    223 timer_settime => deputy(&[Int, Int, reads::<itimerspec>(), writes::<itimerspec>()]),
    224 timer_gettime => deputy(&[Int, writes::<itimerspec>()]),
    225 timer_getoverrun => deputy(&[Int]),
    226 timer_delete => deputy(&[Int]),
    283 timerfd_create => deputy(&[Int, Int]),
    286 timerfd_settime => deputy(&[Fd, Int, reads::<itimerspec>(), writes::<itimerspec>()]),
    287 timerfd_gettime => deputy(&[Fd, writes::<itimerspec>()]),
}
