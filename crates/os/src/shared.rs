//! Memory that is shared with tracees, seen as atomic words.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};

use rustix::fs::{MemfdFlags, OFlags, fstat, memfd_create};
use rustix::mm::{MapFlags, ProtFlags};
use rustix::thread::futex;

use crate::task::{cached_status, path_of, reopen};
use crate::tracee::Tracee;

pub struct SharedWords {
    start: usize,
    len: usize,
}

impl SharedWords {
    /// The shared anonymous memory that a tracee has mapped at exactly these addresses.
    pub fn of_tracee(tracee: &Tracee, range: Range<u64>) -> io::Result<Self> {
        // Whoever can trace it can have put another file there, so nothing is opened before it is known.
        let (handle, len) = (tracee.task()?.mapped_file(&range)?, range.end - range.start);
        let is_anonymous = fs::read_link(path_of(&handle))? == Path::new("/dev/zero (deleted)") && {
            device_of(&handle)? == device_of_anonymous_memory()? && fstat(&handle)?.st_size as u64 == len
        };
        if !is_anonymous {
            return Err(io::Error::other("its shared memory has been replaced"));
        }
        Self::map(&reopen(handle, OFlags::RDWR)?, len as usize)
    }

    /// Memory that others can map, but only to read, through the descriptor.
    pub fn published(len: usize) -> io::Result<(Self, OwnedFd)> {
        let file = File::from(memfd_create("roam", MemfdFlags::CLOEXEC)?);
        file.set_len(len as u64)?;
        Ok((Self::map(&file, len)?, reopen(&file, OFlags::RDONLY)?.into()))
    }

    pub(crate) fn map(file: &File, len: usize) -> io::Result<Self> {
        Self::map_part(file, 0, len, ProtFlags::READ | ProtFlags::WRITE)
    }

    pub(crate) fn map_part(file: &File, offset: u64, len: usize, protection: ProtFlags) -> io::Result<Self> {
        // SAFETY: mapping at null replaces nothing.
        let start = unsafe { rustix::mm::mmap(std::ptr::null_mut(), len, protection, MapFlags::SHARED, file, offset) }?;
        Ok(Self { start: start as usize, len })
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

    /// The other side may be writing meanwhile, so what is read can be any mixture of old and new bytes.
    pub fn read(&self, offset: u64, into: &mut [u8]) {
        // SAFETY: `bytes` gives that many addresses within the mapping, and no Rust reference to them exists.
        unsafe { std::ptr::copy_nonoverlapping(self.bytes(offset, into.len()), into.as_mut_ptr(), into.len()) }
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) {
        // SAFETY: as for `read`.
        unsafe { std::ptr::copy_nonoverlapping(bytes.as_ptr(), self.bytes(offset, bytes.len()), bytes.len()) }
    }

    fn bytes(&self, offset: u64, len: usize) -> *mut u8 {
        assert!((offset as usize).checked_add(len).is_some_and(|end| end <= self.len));
        (self.start + offset as usize) as *mut u8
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

fn device_of(file: impl AsFd) -> io::Result<(u32, u32)> {
    cached_status(file, "").map(|status| (status.stx_dev_major, status.stx_dev_minor))
}

fn device_of_anonymous_memory() -> io::Result<(u32, u32)> {
    static DEVICE: OnceLock<(u32, u32)> = OnceLock::new();
    match DEVICE.get() {
        Some(device) => Ok(*device),
        None => device_of(memfd_create("roam", MemfdFlags::CLOEXEC)?).map(|device| *DEVICE.get_or_init(|| device)),
    }
}

/// The futexes at one offset in up to 127 pieces of shared memory, for one thread to wait for.
pub struct WaitSet {
    offset: u64,
    members: Mutex<Vec<Arc<SharedWords>>>,
    /// Counts the changes of `members`, and is waited for together with them.
    changes: AtomicU32,
}

impl WaitSet {
    pub fn new(offset: u64) -> Self {
        Self { offset, members: Mutex::default(), changes: AtomicU32::new(0) }
    }

    pub fn insert(&self, words: Arc<SharedWords>) {
        self.change(|members| members.push(words));
    }

    pub fn remove(&self, words: &Arc<SharedWords>) {
        self.change(|members| members.retain(|member| !Arc::ptr_eq(member, words)));
    }

    /// Calls `changed` at least once after each time that a futex has been changed and woken. Never returns.
    pub fn watch(&self, changed: impl Fn()) {
        loop {
            let changes = expect_unchanged(&self.changes);
            let members = self.members.lock().expect("never poisoned").clone();
            let futexes = members.iter().map(|words| expect_unchanged(words.futex(self.offset)));
            let futexes: Vec<_> = futexes.chain([changes]).collect();
            changed();
            let _ = futex::waitv(&futexes, futex::WaitvFlags::empty(), None, futex::ClockId::Monotonic);
        }
    }

    fn change(&self, change: impl FnOnce(&mut Vec<Arc<SharedWords>>)) {
        change(&mut self.members.lock().expect("never poisoned"));
        self.changes.fetch_add(1, Release);
        let _ = futex::wake(&self.changes, futex::Flags::empty(), 1);
    }
}

fn expect_unchanged(word: &AtomicU32) -> futex::Wait {
    let mut wait = futex::Wait::new();
    wait.val = word.load(Acquire).into();
    wait.uaddr = futex::WaitPtr::new(word.as_ptr().cast());
    wait.flags = futex::WaitFlags::SIZE_U32;
    wait
}
