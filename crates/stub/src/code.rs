//! The stub's machine code, and the addresses in it that tracers need to know.

use roam_abi::filter::{HALT_CALL, Sites};
use roam_protocol::access;
use roam_protocol::clock::DRIFT_SHIFT;

use crate::layout::{self, CODE, mailbox, segment};

std::arch::global_asm!(
    include_str!("stub.s"),
    clocks = const layout::CLOCKS - CODE,
    clock_ids = const layout::CLOCK_IDS,
    line = const layout::LINE,
    drift_shift = const DRIFT_SHIFT,
    doorbell = const segment::DOORBELL,
    state = const mailbox::STATE,
    call = const mailbox::CALL,
    polled = const mailbox::POLLED,
    result = const mailbox::RESULT,
    posted = const mailbox::POSTED,
    done = const mailbox::DONE,
    change_call = const access::CHANGE_CALL,
    exchange_call = const access::EXCHANGE_CALL,
    halt_call = const HALT_CALL,
    futex = const libc::SYS_futex,
    futex_wait = const libc::FUTEX_WAIT,
    futex_wake = const libc::FUTEX_WAKE,
    clock_gettime = const libc::SYS_clock_gettime,
    clock_getres = const libc::SYS_clock_getres,
    gettimeofday = const libc::SYS_gettimeofday,
    getcpu = const libc::SYS_getcpu,
    getrandom = const libc::SYS_getrandom,
    enosys = const libc::ENOSYS,
    raw_clock = const libc::CLOCK_MONOTONIC_RAW,
    wall_clock = const libc::CLOCK_REALTIME,
    coarse_wall_clock = const libc::CLOCK_REALTIME_COARSE,
);

unsafe extern "C" {
    static roam_stub_start: u8;
}

/// Gives each label of stub.s a function that returns its address in a tracee.
macro_rules! sites {
    ($($name:ident)*) => {$(
        pub fn $name() -> u64 {
            unsafe extern "C" {
                #[link_name = concat!("roam_stub_", stringify!($name))]
                static LABEL: u8;
            }
            CODE + (&raw const LABEL as u64 - &raw const roam_stub_start as u64)
        }
    )*};
}

sites!(script call called halt halted serve serving served delivered end);
sites!(access changed access_end redirected);
sites!(clock_gettime gettimeofday time clock_getres getcpu getrandom);
sites!(clock_gettime_tail gettimeofday_tail functions_end);

pub fn bytes() -> &'static [u8] {
    // SAFETY: stub.s lays out this many read-only bytes from its first label.
    unsafe { std::slice::from_raw_parts(&raw const roam_stub_start, (end() - CODE) as usize) }
}

pub fn filter_sites() -> Sites {
    Sites { gate: script()..clock_getres(), halt: halted() }
}
