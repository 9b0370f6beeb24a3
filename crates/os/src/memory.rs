//! A tracee's memory, under the same protections that its own calls would meet.
//!
//! `process_vm_readv` and `process_vm_writev` take a PID, and look at their caller's real uid. A runner may use them, since
//! its guests cannot give their PIDs away. The kernel refuses them to a keeper, which goes through /proc/PID/mem instead:
//! that is tied to the memory for which it was opened. That file ignores protections, so the mappings are looked up first.

mod kept;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use roam_abi::cpu::{PAGE, bytes_of, words_of};
use roam_stub::layout::ZONE;
use rustix::fs::OFlags;

pub(crate) use self::kept::OpenMemory;
use crate::credentials::{Privilege, is_acting_for_user};
use crate::maps::{self, Index, Region};
use crate::procfs;
use crate::tracee::{Tracee, gone};

/// The processor cannot forbid reading a page that may be written.
const READABLE: i32 = libc::PROT_READ | libc::PROT_WRITE;

type Transfer = unsafe extern "C" fn(i32, *const libc::iovec, u64, *const libc::iovec, u64, u64) -> isize;

pub(crate) fn pages_of(address: u64, len: u64) -> Range<u64> {
    address / PAGE * PAGE..address.saturating_add(len + PAGE - 1) / PAGE * PAGE
}

impl Tracee {
    /// Returns how many bytes were read before the first fault.
    pub fn read_some(&self, address: u64, into: &mut [u8]) -> usize {
        let mut done = 0;
        if !is_acting_for_user() {
            // SAFETY: the kernel writes within `into`.
            done = unsafe { self.transfer(libc::process_vm_readv, address, into.as_mut_ptr(), into.len()) };
            // Unlike the thread's own calls, that one stops at a mapping that is only writable.
            let region_at = |at| Index::open(self.live_tid().ok()?).ok()?.at(at);
            let is_write_only = |region: Region| region.protection & READABLE == libc::PROT_WRITE;
            if done == into.len() || !region_at(address + done as u64).is_some_and(is_write_only) {
                return done;
            }
        }
        let (address, rest) = (address + done as u64, &mut into[done..]);
        let len = self.accessible_len(address, rest.len(), READABLE);
        done + self.through_file(|memory| memory.read_at(&mut rest[..len], address))
    }

    /// Reads whatever the protection is: for instructions, and for bytes that matter only if a call turns out to have used them.
    pub fn peek(&self, address: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.whole(self.peek_some(address, &mut bytes), len)?;
        Ok(bytes)
    }

    /// Returns how many bytes came before the first that is not mapped.
    pub fn peek_some(&self, address: u64, into: &mut [u8]) -> usize {
        self.through_file(|memory| memory.read_at(into, address))
    }

    /// Its `status` file, for a thread that is asked often.
    pub fn status(&self) -> io::Result<procfs::Fields> {
        let file = self.open_memory().status.or_open(|| procfs::open(self.live_tid()?, "status"))?;
        let mut text = [0; 4096];
        match file.read_at(&mut text, 0)? {
            // It lists all the user's groups.
            len if len == text.len() => procfs::Fields::of(self.live_tid()?, "status"),
            len => Ok(procfs::Fields::from_text(&text[..len])),
        }
    }

    pub fn regions(&self) -> io::Result<Index> {
        let maps = self.open_memory().maps.or_open(|| procfs::open(self.tid(), "maps"))?;
        Ok(Index::new(self.tid(), maps))
    }

    /// Writes whatever the protection is: for instructions.
    pub fn poke(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        self.whole(self.write_to_file(address, bytes), bytes.len())
    }

    /// Returns how many bytes were written before the first fault.
    pub fn write_some(&self, address: u64, bytes: &[u8]) -> usize {
        if is_acting_for_user() {
            let writable = &bytes[..self.accessible_len(address, bytes.len(), libc::PROT_WRITE)];
            return self.write_to_file(address, writable);
        }
        // SAFETY: the kernel only reads `bytes`.
        unsafe { self.transfer(libc::process_vm_writev, address, bytes.as_ptr().cast_mut(), bytes.len()) }
    }

    /// Says whether all the pieces went in.
    pub fn write_many(&self, pieces: &[(u64, &[u8])]) -> bool {
        if is_acting_for_user() {
            return pieces.iter().all(|(address, bytes)| self.write_some(*address, bytes) == bytes.len());
        }
        let span = |start: u64, len| libc::iovec { iov_base: start as *mut _, iov_len: len };
        pieces.chunks(libc::UIO_MAXIOV as usize).all(|pieces| {
            let here: Vec<_> = pieces.iter().map(|(_, bytes)| span(bytes.as_ptr() as u64, bytes.len())).collect();
            let there: Vec<_> = pieces.iter().map(|(address, bytes)| span(*address, bytes.len())).collect();
            let (count, len) = (pieces.len() as u64, here.iter().map(|span| span.iov_len as isize).sum());
            // SAFETY: the kernel only reads `here`, whose spans are the pieces' bytes.
            let write = |tid| unsafe { libc::process_vm_writev(tid, here.as_ptr(), count, there.as_ptr(), count, 0) };
            self.live_tid().is_ok_and(|tid| write(tid) == len)
        })
    }

    pub fn read(&self, address: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.whole(self.read_some(address, &mut bytes), len)?;
        Ok(bytes)
    }

    pub fn write(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        self.whole(self.write_some(address, bytes), bytes.len())
    }

    pub fn read_words<const N: usize>(&self, address: u64) -> io::Result<[u64; N]> {
        let bytes = self.read(address, N * 8)?;
        let mut words = words_of(&bytes);
        Ok(std::array::from_fn(|_| words.next().unwrap_or(0)))
    }

    pub fn write_words(&self, address: u64, words: &[u64]) -> io::Result<()> {
        self.write(address, &bytes_of(words))
    }

    /// Where the thread has told the kernel that its list of robust locks begins.
    pub fn robust_list(&self) -> io::Result<u64> {
        let (mut head, mut len) = (0u64, 0u64);
        // SAFETY: the kernel writes one word to each.
        let ask =
            |tid: i32| crate::check(unsafe { libc::syscall(libc::SYS_get_robust_list, tid, &mut head, &mut len) });
        self.live_tid().and_then(|tid| Privilege::Trace.exercise(|| { ask }(tid)))?;
        // The answer may be about whoever has the number now.
        self.live_tid().map(|_| head)
    }

    /// Grows the stack down to `address` as the thread's own access would, and says whether that is now mapped.
    pub fn grow_stack_to(&self, address: u64) -> bool {
        // Of the ways into another process's memory, only ptrace and /proc/PID/mem grow stacks.
        self.memory().and_then(|memory| memory.read_at(&mut [0], address)).is_ok_and(|len| len == 1)
    }

    /// Makes sure that reading these few bytes will not wait for a file server. If it has to, only the caller waits.
    pub async fn fault_in(&self, address: u64, len: u64) {
        let range = pages_of(address, len);
        let is_of_file = |index: Index| index.overlapping(range.clone()).any(|region| region.inode != 0);
        if !ZONE.contains(&address)
            && !self.are_present(&range).unwrap_or(true)
            && self.regions().is_ok_and(is_of_file)
            && let Ok(task) = self.task()
        {
            let _ = tokio::task::spawn_blocking(move || task.fault_in(range)).await;
        }
    }

    pub(crate) fn are_present(&self, pages: &Range<u64>) -> io::Result<bool> {
        Ok(maps::frames(&*self.pagemap()?, pages)?.iter().all(|frame| frame.is_present()))
    }

    /// For a parked process.
    pub fn guard_regions(&self) -> io::Result<Vec<Range<u64>>> {
        maps::guard_regions(self.live_tid()?, &*self.pagemap()?, &*self.open_memory().mem.or_open(|| self.memory())?)
    }

    /// Without the numbers of frames.
    pub fn pagemap(&self) -> io::Result<Arc<File>> {
        self.open_memory().pagemap.or_open(|| procfs::open(self.tid(), "pagemap"))
    }

    /// How many of these bytes come before the first mapping with none of the `PROT_*` bits in `access`. Roam's own are open.
    fn accessible_len(&self, address: u64, len: usize, access: i32) -> usize {
        let range = address..address.saturating_add(len as u64);
        if ZONE.start <= range.start && range.end <= ZONE.end {
            return len;
        }
        let Ok(index) = self.regions() else { return 0 };
        let protected = index.overlapping(range).find(|region| region.protection & access == 0);
        protected.map_or(len, |region| region.range.start.saturating_sub(address) as usize)
    }

    fn memory(&self) -> io::Result<File> {
        self.task().and_then(|task| task.even_if_undumpable(|| task.open("mem", OFlags::RDWR)))
    }

    /// The file may have been opened in the middle of an exec that is yet to be reported. It is then of the new program, which
    /// must get nothing that was meant for the old one. A thread that runs while it is written to has the stub, unlike that.
    fn write_to_file(&self, address: u64, bytes: &[u8]) -> usize {
        self.through_file(|memory| {
            let has_stub = || memory.read_exact_at(&mut [0], ZONE.start).is_ok();
            let is_same_program = ZONE.contains(&address) || self.is_still_stopped().unwrap_or_else(has_stub);
            if is_same_program { memory.write_at(bytes, address) } else { Err(gone()) }
        })
    }

    fn through_file(&self, transfer: impl FnOnce(&File) -> io::Result<usize>) -> usize {
        self.open_memory().mem.or_open(|| self.memory()).and_then(|memory| transfer(&memory)).unwrap_or(0)
    }

    fn whole(&self, done: usize, len: usize) -> io::Result<()> {
        if done == len { Ok(()) } else { Err(io::Error::from_raw_os_error(libc::EFAULT)) }
    }

    /// # Safety
    /// `local` must be valid for `len` bytes in the direction of `transfer`.
    unsafe fn transfer(&self, transfer: Transfer, address: u64, local: *mut u8, len: usize) -> usize {
        let (Ok(tid), 1..) = (self.live_tid(), len) else { return 0 };
        let here = libc::iovec { iov_base: local.cast(), iov_len: len };
        let there = libc::iovec { iov_base: address as *mut _, iov_len: len };
        // SAFETY: the caller vouches for `here`, and `there` is in another process.
        let attempt = || usize::try_from(unsafe { transfer(tid, &here, 1, &there, 1, 0) });
        attempt().or_else(|error| if self.grow_stack_to(address) { attempt() } else { Err(error) }).unwrap_or(0)
    }
}
