//! Memory that is shared with tracees, seen as atomic words.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::mm::{MapFlags, ProtFlags};
use rustix::thread::futex;

pub struct SharedWords {
    start: usize,
    len: usize,
}

impl SharedWords {
    /// A System V segment that `uid` may attach by its ID: the one kind of shared memory that needs no descriptor.
    /// It vanishes with its last user.
    pub fn segment(len: usize, uid: u32) -> io::Result<(Self, i32)> {
        // SAFETY: the segment is new, `status` is valid for the calls, and attaching at null replaces nothing.
        unsafe {
            let id = crate::check(libc::shmget(libc::IPC_PRIVATE, len, libc::SHM_NORESERVE | 0o700).into())? as i32;
            let start = crate::check(libc::shmat(id, std::ptr::null(), 0) as i64);
            let mut status: libc::shmid_ds = std::mem::zeroed();
            (status.shm_perm.uid, status.shm_perm.mode) = (uid, 0o700);
            let given = crate::check(libc::shmctl(id, libc::IPC_SET, &mut status).into());
            libc::shmctl(id, libc::IPC_RMID, std::ptr::null_mut());
            let words = Self { start: start? as usize, len };
            given.map(|_| (words, id))
        }
    }

    /// Memory that others can map, but only to read, through the descriptor.
    pub fn published(len: usize) -> io::Result<(Self, OwnedFd)> {
        let file = File::from(rustix::fs::memfd_create("roam", rustix::fs::MemfdFlags::CLOEXEC)?);
        file.set_len(len as u64)?;
        let read_only = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: mapping at null replaces nothing.
        let start = unsafe { rustix::mm::mmap(std::ptr::null_mut(), len, protection, MapFlags::SHARED, &file, 0) }?;
        Ok((Self { start: start as usize, len }, read_only.into()))
    }

    pub fn word(&self, offset: u64) -> &AtomicU64 {
        // SAFETY: `place` gives an aligned address within a mapping that lasts as long as `self`.
        unsafe { AtomicU64::from_ptr(self.place(offset)) }
    }

    /// The half of a word that futexes work on. A place is used either as this or as a `word`, never as both.
    pub fn futex(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: as for `word`.
        unsafe { AtomicU32::from_ptr(self.place(offset).cast()) }
    }

    /// Returns at once unless the futex holds `seen`, and may return early.
    pub fn wait(&self, offset: u64, seen: u32) {
        let _ = futex::wait(self.futex(offset), futex::Flags::empty(), seen, None);
    }

    pub fn wake(&self, offset: u64) {
        let _ = futex::wake(self.futex(offset), futex::Flags::empty(), 1);
    }

    fn place(&self, offset: u64) -> *mut u64 {
        assert!(offset.is_multiple_of(8) && offset + 8 <= self.len as u64);
        (self.start + offset as usize) as *mut u64
    }
}

impl Drop for SharedWords {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.start as *mut _, self.len) };
    }
}
