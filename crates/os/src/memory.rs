//! A tracee's memory, under the same protections that its own calls would meet.

use std::io;

use roam_abi::cpu::{bytes_of, words_of};

use crate::tracee::Tracee;

type Transfer = unsafe extern "C" fn(i32, *const libc::iovec, u64, *const libc::iovec, u64, u64) -> isize;

impl Tracee {
    /// Returns how many bytes were read before the first fault.
    pub fn read_some(&self, address: u64, into: &mut [u8]) -> usize {
        // SAFETY: the kernel writes within `into`.
        unsafe { self.transfer(libc::process_vm_readv, address, into.as_mut_ptr(), into.len()) }
    }

    /// Returns how many bytes were written before the first fault.
    pub fn write_some(&self, address: u64, bytes: &[u8]) -> usize {
        // SAFETY: the kernel only reads `bytes`.
        unsafe { self.transfer(libc::process_vm_writev, address, bytes.as_ptr().cast_mut(), bytes.len()) }
    }

    /// Says whether all the pieces went in.
    pub fn write_many(&self, pieces: &[(u64, &[u8])]) -> bool {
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
        crate::check(unsafe { libc::syscall(libc::SYS_get_robust_list, self.live_tid()?, &mut head, &mut len) })?;
        Ok(head)
    }

    /// Grows the stack down to `address` as the thread's own access would, and says whether that is now mapped.
    pub fn grow_stack_to(&self, address: u64) -> bool {
        let Ok(tid) = self.live_tid() else { return false };
        // Of the ways into another process's memory, only ptrace and /proc/PID/mem grow stacks.
        std::fs::File::open(format!("/proc/{tid}/mem"))
            .is_ok_and(|memory| rustix::io::pread(memory, &mut [0u8; 1], address) == Ok(1))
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
