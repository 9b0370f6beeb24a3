//! This machine's clocks, in nanoseconds.

use std::io;

const NS_PER_S: u64 = 1_000_000_000;

/// The CPU clocks that a process has. Only `Total` is exact; the others count ticks.
#[derive(Clone, Copy)]
pub enum Cpu {
    UserAndSystemTicks = 0,
    UserTicks = 1,
    Total = 2,
}

pub fn now_ns(clock: i32) -> u64 {
    ask(libc::clock_gettime, clock).unwrap_or(0)
}

pub fn resolution_ns(clock: i32) -> u64 {
    ask(libc::clock_getres, clock).unwrap_or(0)
}

pub fn monotonic_ns() -> u64 {
    now_ns(libc::CLOCK_MONOTONIC)
}

pub fn process_cpu_ns(pid: i32, which: Cpu) -> io::Result<u64> {
    ask(libc::clock_gettime, !pid << 3 | which as i32)
}

/// The time-stamp counter, read after all earlier instructions have finished.
pub fn cycles() -> u64 {
    // SAFETY: every x86-64 CPU has both instructions, and neither touches memory.
    unsafe {
        std::arch::x86_64::_mm_lfence();
        std::arch::x86_64::_rdtsc()
    }
}

fn ask(function: unsafe extern "C" fn(i32, *mut libc::timespec) -> i32, clock: i32) -> io::Result<u64> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: both callers' functions write one `timespec`.
    crate::check(unsafe { function(clock, &mut time) }.into())?;
    Ok(time.tv_sec as u64 * NS_PER_S + time.tv_nsec as u64)
}
