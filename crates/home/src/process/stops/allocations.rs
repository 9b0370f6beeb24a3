//! Tells the scheduler how much memory a call at home is about to add, so that the process can be held before it uses that.

use std::collections::HashMap;
use std::io;
use std::ops::Range;

use roam_abi::cpu::{PAGE, Registers, USER_END};
use roam_abi::filter::{self, LARGE_ALLOCATION_BYTES, LARGE_READ_BYTES};
use roam_os::maps::{self, Index, Region};
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{Call, EmptyBuffer, Request};
use roam_protocol::ranges::{self, Ranges};

use crate::files::Files;
use crate::process::Process;
use crate::process::at_exit::AtExit;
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
        if !self.allocates(len) && flags & POPULATE != 0 {
            let thread = self.thread(tid)?;
            thread.at_exit.add(AtExit::RestoreFlags(flags));
            thread.tracee.set_registers(Registers { r10: flags & !POPULATE, ..registers })?;
        }
        Ok(())
    }

    /// For a thread that is entering `mremap`, `mprotect` or `brk`.
    pub(super) fn before_growth(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> io::Result<()> {
        let thread = &self.threads.at(tid)?.tracee;
        let Some(native) = self.role.native_mut() else { return Ok(()) };
        let bytes = match nr as i64 {
            libc::SYS_mremap => args[2].saturating_sub(args[1]),
            libc::SYS_mprotect if is_stack(thread, args[0], args[1]) => 0,
            libc::SYS_mprotect => untouched_bytes(thread, args[0], args[1]),
            // Most steps are small, and need no look at the mappings.
            _ if std::mem::replace(&mut native.last_brk, args[0]).abs_diff(args[0]) < LARGE_ALLOCATION_BYTES => 0,
            _ => heap_end(thread).map_or(0, |end| args[0].saturating_sub(end)),
        };
        if bytes >= LARGE_ALLOCATION_BYTES {
            self.allocates(bytes);
        }
        Ok(())
    }

    /// Returns false if home has no room for all of it.
    fn allocates(&mut self, bytes: u64) -> bool {
        self.filters.has_large_buffer |= bytes >= LARGE_READ_BYTES && !self.job.balancer.is_directed;
        self.placing.allocates(bytes)
    }

    /// Whether the call that the thread is entering is a read for which home has no room. No hold would interrupt that, so the
    /// thread has to step back, and asks again when it is released.
    pub(super) fn is_held_before_read(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> io::Result<bool> {
        let thread = self.threads.at(tid)?;
        let is_read = matches!(nr as i64, libc::SYS_read | libc::SYS_pread64) || filter::is_vectored_read(nr);
        // One that has come home for this call was given room then.
        if !is_read || self.role.is_deputy() || thread.resumed.is_some() || thread.has_native_call {
            return Ok(false);
        }
        let filled = filled_by(Transfer::new(&thread.tracee, nr, args));
        if ranges::bytes(&filled) < LARGE_READ_BYTES {
            return Ok(false);
        }
        let bytes = new_bytes(&self.job.files, &thread.tracee, &filled, |_| true);
        Ok(bytes >= LARGE_READ_BYTES && !self.placing.may_fill(bytes))
    }

    /// A body's shared memory is at home. So a read that fills much of that brings the process home, and waits for room there.
    pub fn consider_shared_read(&self, call: Call) -> Call {
        let Request::Packet(packet) = &call.request else { return call };
        let (nr, args) = (packet.nr(), *packet.args());
        let is_large = matches!(nr as i64, libc::SYS_read | libc::SYS_pread64) && args[2] >= LARGE_READ_BYTES;
        let Some(thread) = self.threads.get(&call.tid).filter(|_| is_large && !self.job.balancer.is_directed) else {
            return call;
        };
        let filled = filled_by(Transfer::new(&thread.tracee, nr, args));
        let bytes = new_bytes(&self.job.files, &thread.tracee, &filled, |region| region.shared);
        if bytes < LARGE_READ_BYTES {
            return call;
        }
        let (reason, buffer) =
            ("it reads much into shared memory".to_owned(), EmptyBuffer { nr, descriptor: args[0], bytes });
        Call { request: Request::GoHome { reason, is_call: true, buffer: Some(buffer) }, ..call }
    }
}

/// The addresses that a read can write to without waiting for a writer, unless it is small.
fn filled_by(read: Transfer) -> Ranges {
    let buffers = read.buffers().unwrap_or_default();
    if buffers.iter().map(|(_, len)| *len).fold(0, u64::saturating_add) < LARGE_READ_BYTES {
        return Ranges::new();
    }
    let mut left_bytes = read.bytes_ahead().min(MOST_SCANNED_BYTES);
    buffers.into_iter().fold(Ranges::new(), |filled, (start, len)| {
        let len = len.min(left_bytes).min(USER_END.saturating_sub(start));
        left_bytes -= len;
        if len == 0 { filled } else { ranges::union(&filled, std::slice::from_ref(&(start..start + len))) }
    })
}

/// The memory that stores to these addresses would add to home. The pages of a file that has a disk can be written back.
fn new_bytes(files: &Files, thread: &Tracee, filled: &[Range<u64>], counts: fn(&Region) -> bool) -> u64 {
    let Ok(regions) = Index::open(thread.tid()) else { return 0 };
    // Shared memory may have been filled by another process, or be mapped twice.
    let mut unfilled = HashMap::new();
    let mut of_part = |part: &Range<u64>, region: Region| {
        let (start, end) = (part.start.max(region.range.start), part.end.min(region.range.end));
        let untouched = || untouched_bytes(thread, start, end - start);
        if !region.shared {
            return Some(untouched());
        }
        let file = files.behind(thread, &region).ok()?;
        let left_bytes = unfilled.entry(file.identity).or_insert(file.unfilled_memory_bytes()?);
        let bytes = untouched().min(*left_bytes);
        *left_bytes -= bytes;
        Some(bytes)
    };
    let parts = filled.iter().flat_map(|part| regions.overlapping(part.clone()).map(move |region| (part, region)));
    parts.filter(|(_, region)| counts(region)).filter_map(|(part, region)| of_part(part, region)).sum()
}

/// The C library maps a new thread's stack without access, and then opens all of it but the lowest page.
fn is_stack(thread: &Tracee, start: u64, len: u64) -> bool {
    let region = || Index::open(thread.tid()).ok()?.at(start);
    len < LARGER_THAN_STACKS_BYTES
        && region().is_some_and(|region| region.protection == libc::PROT_NONE && region.range.start + PAGE == start)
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
