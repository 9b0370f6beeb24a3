//! The zone: one stretch of addresses that belongs to roam in every deputy and body.
//!
//! It lies between where the kernel puts programs and where it puts their mappings.

use std::ops::Range;

use roam_abi::cpu::PAGE;

pub const ZONE: Range<u64> = CODE..SCRATCH + MAX_THREADS * SCRATCH_STRIDE;
pub const CODE: u64 = 0x6a00_0000_0000;

/// In a body: a read-only page with a `LINE` for each clock ID.
pub const CLOCKS: u64 = CODE + PAGE;
/// A clock's offset from the host's raw clock, then the least that it may read. An offset of 0 means "ask the runner".
pub const LINE: u64 = 16;
pub const CLOCK_IDS: u64 = 12;

/// In a deputy the code is the start of a segment that it shares with its keeper alone. Offsets in it:
pub mod segment {
    use super::{MAX_THREADS, PAGE, mailbox};

    /// Counts the calls that have finished, so that the keeper can sleep on it.
    pub const DOORBELL: u64 = PAGE;
    pub const MAILBOXES: u64 = DOORBELL + mailbox::LEN;
    /// The first threads each have a buffer for small calls here, which the keeper fills and reads without a system call.
    pub const BUFFERS: u64 = (MAILBOXES + MAX_THREADS * mailbox::LEN).next_multiple_of(PAGE);
    pub const BUFFER_COUNT: u64 = 128;
    pub const BUFFER_LEN: u64 = 4 * PAGE;
    pub const LEN: u64 = BUFFERS + BUFFER_COUNT * BUFFER_LEN;
}

/// Offsets in a mailbox, and its states.
pub mod mailbox {
    pub const STATE: u64 = 0;
    /// The number, then six arguments.
    pub const CALL: u64 = 8;
    pub const RESULT: u64 = 64;
    /// While this is not zero, the keeper will look for the result by itself, and the doorbell is not rung.
    pub const POLLED: u64 = 72;
    /// An `access::Sequel`: zero, `TAKE`, or the address to look at.
    pub const SEQUEL: u64 = 80;
    /// Becomes zero if that held zero.
    pub const LOOK: u64 = 88;
    pub const LEN: u64 = 128;

    pub const TAKE: u64 = 1;

    pub const EMPTY: u32 = 0;
    pub const POSTED: u32 = 1;
    pub const DONE: u32 = 2;
}

/// A script: calls of eight words each (number, six arguments, result), and after them the data that they point to.
pub const SCRIPT: Range<u64> = CODE + (8 << 20)..SCRIPT_DATA + (64 << 10);
pub const SCRIPT_DATA: u64 = CODE + (8 << 20) + SCRIPT_CALLS as u64 * 64;
pub const SCRIPT_CALLS: usize = 1024;

/// In a body: a `timespec` for each thread that waits for a futex from the stub.
pub const TIMEOUTS: Range<u64> = SCRIPT.end..SCRIPT.end + 16 * MAX_THREADS;
/// In a body: a word that the runner sets, and that the stub clears whenever it reads a clock or answers a call.
pub const UNINFORMED: u64 = TIMEOUTS.end + 64;
/// In a body: while this word is set, the stub leaves every reading of a clock to the runner.
pub const CLOCKS_CLOSED: u64 = UNINFORMED + 8;

/// In a body: where the stub notes its clock readings for the log of `--recover`. It has no room until the runner gives it some.
pub mod tape {
    use super::{CLOCK_IDS, PAGE, UNINFORMED};

    pub const ADDRESS: u64 = UNINFORMED.next_multiple_of(PAGE) + PAGE;
    /// Offsets. How many readings there have been, and how many there may be.
    pub const COUNT: u64 = 0;
    pub const LIMIT: u64 = 8;
    /// A ring. Each has the seconds in eight bytes, and then the nanoseconds and the clock's ID in four each.
    pub const SLOTS: u64 = 64;
    pub const SLOT_COUNT: u64 = 512;
    pub const LEN: u64 = (SLOTS + 16 * SLOT_COUNT).next_multiple_of(PAGE);
    /// Such a body finds its clocks from this `LINE` on, and none before.
    pub const FIRST_LINE: u64 = CLOCK_IDS;
}

/// Each thread of a deputy has its own scratch memory, for the buffers of its calls.
pub const SCRATCH: u64 = CODE + SCRATCH_STRIDE;
pub const SCRATCH_STRIDE: u64 = 256 << 20;
/// How much of it is always mapped.
pub const USUAL_SCRATCH_BYTES: u64 = (1 << 20) + (96 << 10);
pub const MAX_THREADS: u64 = 4096;

/// What the zone of a deputy with so many threads takes of its address space.
pub const fn deputy_bytes(threads: u64) -> u64 {
    segment::LEN + (SCRIPT.end - SCRIPT.start) + threads * USUAL_SCRATCH_BYTES
}
