//! Waits whose place in the kernel's queue shows, so that no move may interrupt them.
//!
//! The waiters for a System V semaphore are counted and served in order, and a zero that lasts for a moment wakes only those who
//! are there. An event for `EPOLLEXCLUSIVE` goes on to the next waiter if the first is not there.
//!
//! `read` gives so many bytes at an address of the caller's.

use std::time::Duration;

use linux_raw_sys::general::*;

use crate::cpu::words_of;

/// A deputy may wait for a semaphore for so long, since a move can wait for that.
pub const BRIEF: Duration = Duration::from_millis(250);

pub fn is_semop(nr: u64) -> bool {
    [__NR_semop, __NR_semtimedop].contains(&(nr as u32))
}

pub fn is_epoll_wait(nr: u64) -> bool {
    [__NR_epoll_wait, __NR_epoll_pwait, __NR_epoll_pwait2].contains(&(nr as u32))
}

pub fn may_await_semaphore(nr: u64, args: &[u64; 6], read: impl FnOnce(u64, usize) -> Option<Vec<u8>>) -> bool {
    /// Far more than the kernel allows by default.
    const MOST_OPERATIONS: u32 = 1 << 16;
    const LEN: usize = size_of::<libc::sembuf>();
    let waits = |&[_, _, change @ .., low, high]: &[u8; LEN]| {
        i16::from_le_bytes(change) <= 0 && i32::from(u16::from_le_bytes([low, high])) & libc::IPC_NOWAIT == 0
    };
    is_semop(nr)
        && read(args[1], LEN * (args[2] as u32).min(MOST_OPERATIONS) as usize)
            .is_some_and(|operations| operations.as_chunks().0.iter().any(waits))
}

/// Why a body must go home for this call. It completes "it called NAME, which".
pub fn reason_for_home(nr: u64, args: &[u64; 6], read: impl Fn(u64, usize) -> Option<Vec<u8>>) -> Option<&'static str> {
    let is_brief = |timeout: Vec<u8>| matches!(words_of(&timeout).collect::<Vec<_>>()[..], [0, ns] if Duration::from_nanos(ns) <= BRIEF);
    let is_exclusive =
        |events: Vec<u8>| events.first_chunk().is_some_and(|it| u32::from_le_bytes(*it) & EPOLLEXCLUSIVE != 0);
    if crate::waits::is_for_all(nr, args) {
        Some("waits for all that it has asked for")
    } else if may_await_semaphore(nr, args, &read) {
        let ends_soon = nr as u32 == __NR_semtimedop && read(args[3], size_of::<timespec>()).is_some_and(is_brief);
        (!ends_soon).then_some("may wait in a queue that a move would take it out of")
    } else {
        let adds = nr as u32 == __NR_epoll_ctl && args[1] as u32 == EPOLL_CTL_ADD;
        (adds && read(args[3], size_of::<u32>()).is_some_and(is_exclusive)).then_some("makes it an exclusive waiter")
    }
}
