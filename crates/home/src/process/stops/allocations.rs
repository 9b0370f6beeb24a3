//! Tells the scheduler how much memory a call at home is about to add, so that the process can be held before it uses that.

use std::io;

use roam_abi::cpu::{PAGE, Registers, USER_END};
use roam_abi::filter::{LARGE_ALLOCATION_BYTES, LARGE_READ_BYTES};
use roam_os::maps::{self, Index};
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::{Pid, ranges};

use crate::process::Process;
use crate::trace::transfer::Transfer;

/// A thread's stack is 8 MB as a rule, and is hardly touched.
const LARGER_THAN_STACKS_BYTES: u64 = 16 << 20;
/// One call reads no more than this. Of a longer range, the rest is taken to be untouched.
const MOST_SCANNED_BYTES: u64 = 2 << 30;

impl Process {
    /// No hold interrupts `MAP_POPULATE`, which is only advice. So memory that does not fit is left to be filled as it is touched.
    pub(super) fn before_allocation(&mut self, tid: Pid, registers: Registers) -> anyhow::Result<()> {
        const POPULATE: u64 = libc::MAP_POPULATE as u64;
        let [_, len, _, flags, ..] = registers.args();
        if !self.placing.allocates(len) && flags & POPULATE != 0 {
            let thread = self.thread(tid)?;
            (thread.given_flags, thread.needs_exit_stop) = (Some(flags), true);
            thread.tracee.set_registers(Registers { r10: flags & !POPULATE, ..registers })?;
        }
        Ok(())
    }

    /// For a thread that is entering `mremap`, `mprotect` or `brk`.
    pub(super) fn before_growth(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> io::Result<()> {
        let thread = &self.threads.at(tid)?.tracee;
        let bytes = match nr as i64 {
            _ if self.deputy.is_some() => 0,
            libc::SYS_mremap => args[2].saturating_sub(args[1]),
            libc::SYS_mprotect if is_stack(thread, args[0], args[1]) => 0,
            libc::SYS_mprotect => untouched_bytes(thread, args[0], args[1]),
            // Most steps are small, and need no look at the mappings.
            _ if std::mem::replace(&mut self.last_brk, args[0]).abs_diff(args[0]) < LARGE_ALLOCATION_BYTES => 0,
            _ => heap_end(thread).map_or(0, |end| args[0].saturating_sub(end)),
        };
        if bytes >= LARGE_ALLOCATION_BYTES {
            self.placing.allocates(bytes);
        }
        Ok(())
    }

    /// Whether the call that the thread is entering is a read for which home has no room. No hold would interrupt that, so the
    /// thread has to step back, and asks again when it is released.
    pub(super) fn is_held_before_read(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> io::Result<bool> {
        let thread = self.threads.at(tid)?;
        let is_large_read = matches!(nr as i64, libc::SYS_read | libc::SYS_pread64) && args[2] >= LARGE_READ_BYTES;
        // One that has come home for this call was given room then.
        if !is_large_read || self.deputy.is_some() || thread.resumed.is_some() || thread.has_native_call {
            return Ok(false);
        }
        let len = args[2].min(Transfer::new(&thread.tracee, nr, args).bytes_ahead()).min(MOST_SCANNED_BYTES);
        if len < LARGE_READ_BYTES || is_shared(&thread.tracee, args[1]) {
            return Ok(false);
        }
        let bytes = untouched_bytes(&thread.tracee, args[1], len);
        Ok(bytes >= LARGE_READ_BYTES && !self.placing.may_fill(bytes))
    }
}

/// The C library maps a new thread's stack without access, and then opens all of it but the lowest page.
fn is_stack(thread: &Tracee, start: u64, len: u64) -> bool {
    let region = || Index::open(thread.tid()).ok()?.at(start);
    len < LARGER_THAN_STACKS_BYTES
        && region().is_some_and(|region| region.protection == libc::PROT_NONE && region.range.start + PAGE == start)
}

/// Such pages are not the process's own, and those of a file can be written back.
fn is_shared(thread: &Tracee, address: u64) -> bool {
    Index::open(thread.tid()).ok().and_then(|index| index.at(address)).is_some_and(|region| region.shared)
}

fn untouched_bytes(thread: &Tracee, start: u64, len: u64) -> u64 {
    let Some(end) = start.checked_add(len).filter(|end| *end <= USER_END) else { return 0 };
    let scanned = start / PAGE * PAGE..end.min(start + MOST_SCANNED_BYTES).next_multiple_of(PAGE);
    let touched = thread.task().and_then(|task| maps::own_pages(&task.pagemap()?, scanned, true));
    len.saturating_sub(touched.map_or(0, |pages| ranges::bytes(&pages)))
}

/// Only the process itself can ask Linux for this.
fn heap_end(thread: &Tracee) -> io::Result<u64> {
    const START_BRK: usize = 47;
    let start = Stat::with_addresses(&thread.task()?)?.field(START_BRK);
    let (regions, mut end) = (Index::open(thread.tid())?, start);
    while let Some(region) = regions.at(end) {
        end = region.range.end;
    }
    Ok(end)
}
