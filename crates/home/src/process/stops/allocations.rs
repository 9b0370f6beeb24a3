//! Tells the scheduler how much memory a call at home is about to add, so that the process can be held before it uses that.

use std::collections::HashMap;
use std::io;
use std::ops::Range;

use roam_abi::cpu::{PAGE, Registers, USER_END};
use roam_abi::filter::{self, LARGE_ALLOCATION_BYTES, LARGE_READ_BYTES};
use roam_os::maps::{self, Index, Region};
use roam_os::procfs::{self, Fields, Stat};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{Call, EmptyBuffer, Request};
use roam_protocol::ranges::{self, Ranges};
use rustix::thread::CapabilitySet;

use crate::files::Files;
use crate::process::Process;
use crate::process::at_exit::AtExit;
use crate::process::moving::Recall;
use crate::record::memory_files::MemoryFile;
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

    /// Whether the call that the thread is entering fills memory for which home has no room. No hold would interrupt that, so the
    /// thread has to step back, and asks again when it is released.
    pub(super) fn is_held_before_filling(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> io::Result<bool> {
        let thread = self.threads.at(tid)?;
        if self.role.is_deputy() || thread.resumed.is_some() {
            return Ok(false);
        }
        let (tracee, has_native_call) = (thread.tracee.clone(), thread.has_native_call);
        let is_read = matches!(nr as i64, libc::SYS_read | libc::SYS_pread64) || filter::is_vectored_read(nr);
        let bytes = match filter::populated_range(nr, &args) {
            _ if nr == libc::SYS_fallocate as u64 => self.allocated_in_file(&tracee, args),
            _ if has_native_call => 0,
            Some((start, len)) => self.populated_bytes(&tracee, nr, start, len),
            None if is_read => {
                new_bytes(&self.job.files, &tracee, &filled_by(Transfer::new(&tracee, nr, args)), |_| true)
            }
            None => 0,
        };
        // One that has come home for this call was given room then.
        Ok(!has_native_call && bytes >= LARGE_READ_BYTES && !self.placing.may_fill(bytes))
    }

    /// What `mlock` or `MADV_POPULATE_WRITE` would add to home. One that is bound to fail need not wait.
    fn populated_bytes(&self, thread: &Tracee, nr: u64, start: u64, len: u64) -> u64 {
        let is_allowed = || nr == libc::SYS_madvise as u64 || self.may_lock(thread, len);
        if len < LARGE_READ_BYTES || start >= USER_END || !is_allowed() {
            return 0;
        }
        let range = start..start + len.min(USER_END - start);
        new_bytes(&self.job.files, thread, &[range], |region| region.protection & libc::PROT_WRITE != 0)
    }

    /// A job's user has `CAP_IPC_LOCK` in a user namespace too, where it does not count.
    pub fn may_lock(&self, thread: &Tracee, bytes: u64) -> bool {
        let is_capable = |status: Fields| status.number("CapEff", 16) & CapabilitySet::IPC_LOCK.bits() != 0;
        self.job.spec.uid == 0 && Fields::of(thread.tid(), "status").is_ok_and(is_capable)
            || procfs::limits(thread.tid(), [libc::RLIMIT_MEMLOCK]).is_ok_and(|[limit]| bytes <= limit.soft)
    }

    /// What an `fallocate` would add to home. If that is much, the file counts as the process's memory from now on.
    fn allocated_in_file(&self, thread: &Tracee, [descriptor, mode, offset, len, ..]: [u64; 6]) -> u64 {
        let is_allocation = len >= LARGE_READ_BYTES && mode as i32 & !libc::FALLOC_FL_KEEP_SIZE == 0;
        let file = is_allocation.then(|| MemoryFile::behind(thread.tid(), descriptor as i32)).flatten();
        let bytes = file.map_or(0, |file| len.min(file.len.max(offset.saturating_add(len)).saturating_sub(file.bytes)));
        // No wait would help, and a tmpfs refuses at once what is larger than itself.
        if bytes < LARGE_READ_BYTES || self.placing.exceeds_home(bytes) {
            return 0;
        }
        self.record.note_memory_file(descriptor as i32);
        bytes
    }

    /// A body's shared memory is at home. So a call that fills much of that brings the process home, and waits for room there.
    pub fn consider_shared_filling(&self, call: Call) -> Call {
        let Request::Packet(packet) = &call.request else { return call };
        let (nr, args) = (packet.nr(), *packet.args());
        let Some(thread) = self.threads.get(&call.tid).filter(|_| !self.job.balancer.is_directed) else { return call };
        let (bytes, reason) = match nr as i64 {
            libc::SYS_read | libc::SYS_pread64 if args[2] >= LARGE_READ_BYTES => {
                let filled = filled_by(Transfer::new(&thread.tracee, nr, args));
                let bytes = new_bytes(&self.job.files, &thread.tracee, &filled, |region| region.shared);
                (bytes, "it reads much into shared memory")
            }
            libc::SYS_fallocate if self.adds_little_to_home() => {
                let bytes = self.allocated_in_file(&thread.tracee, args);
                (if bytes > 0 && self.placing.could_fit_home(bytes) { bytes } else { 0 }, Recall::ALLOCATES)
            }
            _ => return call,
        };
        // One that is too large for home would end there, though what it fills may well fit.
        if bytes < LARGE_READ_BYTES || !self.placing.could_fit_home(0) {
            return call;
        }
        let buffer = Some(EmptyBuffer { nr, descriptor: args[0], bytes });
        Call { request: Request::GoHome { reason: reason.to_owned(), is_call: true, buffer }, ..call }
    }

    /// One that has waited in vain comes home without room, so its own memory must not matter. Another thread could add to that.
    fn adds_little_to_home(&self) -> bool {
        self.threads.len() == 1 && self.record.resident_bytes() < LARGE_READ_BYTES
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
    if ranges::bytes(filled) < LARGE_READ_BYTES {
        return 0;
    }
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
