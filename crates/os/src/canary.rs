//! Finding out whether a file has been emptied, even if it has grown again since.
//!
//! A truncation discards the pages past the new end in every private mapping, and nothing else takes a changed one away.

use std::fs::File;
use std::io;

use roam_abi::cpu::PAGE;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::rand::{GetRandomFlags, getrandom};

use crate::check;

type Mark = [u8; 16];
type Transfer = unsafe extern "C" fn(i32, *const libc::iovec, u64, *const libc::iovec, u64, u64) -> isize;

/// A private mapping of a file's first page, with a mark in it.
pub struct Canary {
    address: usize,
    mark: Mark,
}

impl Canary {
    /// Fails if the file is empty.
    pub fn new(file: &File) -> io::Result<Self> {
        let (mut mark, protection) = (Mark::default(), ProtFlags::READ | ProtFlags::WRITE);
        getrandom(&mut mark, GetRandomFlags::empty())?;
        // SAFETY: the kernel chooses an address that is free.
        let page = unsafe { mmap(std::ptr::null_mut(), PAGE as usize, protection, MapFlags::PRIVATE, file, 0) }?;
        let canary = Self { address: page as usize, mark };
        canary.transfer(libc::process_vm_writev, &mut mark).map(|()| canary)
    }

    pub fn is_gone(&self) -> bool {
        let mut found = Mark::default();
        self.transfer(libc::process_vm_readv, &mut found).is_ok() && found != self.mark
    }

    /// A plain access would raise SIGBUS while the file is empty.
    fn transfer(&self, call: Transfer, bytes: &mut Mark) -> io::Result<()> {
        let at = |iov_base| libc::iovec { iov_base, iov_len: size_of::<Mark>() };
        let (buffer, page) = (at(bytes.as_mut_ptr().cast()), at(self.address as *mut _));
        // SAFETY: both belong to this call, and have room for a mark.
        check(unsafe { call(libc::gettid(), &buffer, 1, &page, 1, 0) } as i64).map(drop)
    }
}

impl Drop for Canary {
    fn drop(&mut self) {
        // SAFETY: nothing else refers to the page.
        let _ = unsafe { munmap(self.address as *mut _, PAGE as usize) };
    }
}
