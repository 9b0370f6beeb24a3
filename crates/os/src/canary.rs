//! Finding out how short a file has been, even if it has grown again since.
//!
//! A truncation discards the pages past the new end in every private mapping, and nothing else takes a changed one away.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use roam_abi::cpu::PAGE;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::rand::{GetRandomFlags, getrandom};

use crate::check;

/// Each mark takes a page of memory. Julia's system image alone needs 160 MB of them.
const ROOM_BYTES: (u64, u64) = (64 << 20, 1 << 30);

static MOST_MARKS: AtomicU64 = AtomicU64::new(ROOM_BYTES.0 / PAGE);
static MARKS: AtomicU64 = AtomicU64::new(0);

/// This process's marks may take an eighth of that, within bounds.
pub fn fit_to(free_bytes: u64) {
    MOST_MARKS.store((free_bytes / 8).clamp(ROOM_BYTES.0, ROOM_BYTES.1) / PAGE, Relaxed);
}

type Mark = [u8; 16];
type Transfer = unsafe extern "C" fn(i32, *const libc::iovec, u64, *const libc::iovec, u64, u64) -> isize;

/// A private mapping of a part of a file, with a mark in each page.
pub struct Canary {
    address: usize,
    offsets: Range<u64>,
    mark: Mark,
}

impl Canary {
    /// `offsets` starts at a page. Fails if it is empty, if the file ends before it, or if this process has too many marks.
    pub fn new(file: &File, offsets: Range<u64>) -> io::Result<Self> {
        let (mut mark, len) = (Mark::default(), offsets.end.saturating_sub(offsets.start));
        getrandom(&mut mark, GetRandomFlags::empty())?;
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses an address that is free.
        let start = unsafe { mmap(std::ptr::null_mut(), len as usize, protection, flags, file, offsets.start) }?;
        let (canary, marks) = (Self { address: start as usize, offsets, mark }, len.div_ceil(PAGE));
        if MARKS.fetch_add(marks, Relaxed) + marks > MOST_MARKS.load(Relaxed) {
            return Err(io::Error::other("its job has more writable private mappings than home can follow"));
        }
        canary.marked().try_for_each(|offset| canary.transfer(libc::process_vm_writev, offset, &mut mark))?;
        Ok(canary)
    }

    pub fn covers(&self, offsets: &Range<u64>) -> bool {
        self.offsets.start <= offsets.start && offsets.end <= self.offsets.end
    }

    /// The offset of the first page that has lost its mark, and is part of the file again.
    pub fn first_gone(&self) -> Option<u64> {
        self.marked().find(|offset| {
            let mut found = Mark::default();
            self.transfer(libc::process_vm_readv, *offset, &mut found).is_ok() && found != self.mark
        })
    }

    fn marked(&self) -> impl Iterator<Item = u64> + use<> {
        self.offsets.clone().step_by(PAGE as usize)
    }

    /// A plain access would raise SIGBUS while the file ends before the page.
    fn transfer(&self, call: Transfer, offset: u64, bytes: &mut Mark) -> io::Result<()> {
        let at = |iov_base| libc::iovec { iov_base, iov_len: size_of::<Mark>() };
        let page = self.address + (offset - self.offsets.start) as usize;
        let (buffer, page) = (at(bytes.as_mut_ptr().cast()), at(page as *mut _));
        // SAFETY: both belong to this call, and have room for a mark.
        check(unsafe { call(libc::gettid(), &buffer, 1, &page, 1, 0) } as i64).map(drop)
    }
}

impl Drop for Canary {
    fn drop(&mut self) {
        MARKS.fetch_sub((self.offsets.end - self.offsets.start).div_ceil(PAGE), Relaxed);
        // SAFETY: nothing else refers to the pages.
        let _ = unsafe { munmap(self.address as *mut _, (self.offsets.end - self.offsets.start) as usize) };
    }
}
