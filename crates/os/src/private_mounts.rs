//! The calls that a keeper makes on a mapped file, in a form that works on a FUSE mount without `allow_other` too.
//!
//! There the kernel admits only callers whose real, effective and saved IDs are all the user's. He could signal the whole keeper,
//! and lower its limits, through any thread that had those. So a call that is refused is made again by a *proxy*: a process that
//! shares the keeper's memory and descriptors, as after `vfork`, and lasts for that one call. Anyone may then read what it has opened.

use std::ffi::{CStr, CString, c_void};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::inotify::{self, WatchFlags};
use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags, fstatfs, makedev, statx};
use rustix::io::{Errno, Result, retry_on_intr};
use rustix::process::{Pid, Signal, WaitOptions, getpid, getppid, set_parent_process_death_signal, waitpid};

use crate::credentials::{Privilege, become_user};
use crate::procfs::Fields;
use crate::task::{cached_status, path_of};

const STACK_BYTES: usize = 64 << 10;

/// Its device and inode, without asking its server.
pub fn identity(file: impl AsFd) -> io::Result<(u64, u64)> {
    let device = |status: Statx| makedev(status.stx_dev_major, status.stx_dev_minor);
    cached_status(&file, "").map(|status| (device(status), status.stx_ino)).or_else(|refusal| {
        // FUSE tells the device to anyone who asks for nothing else.
        let status = statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        let text = std::fs::read(format!("/proc/self/fdinfo/{}", file.as_fd().as_raw_fd()))?;
        let inode = Fields::from_text(&text).all("ino").next().and_then(|word| word.parse().ok());
        Ok((device(status), inode.ok_or(refusal)?))
    })
}

/// Like the two that follow, this can wait for the file's server, or for its user.
pub fn status(file: impl AsFd, how: AtFlags) -> io::Result<Statx> {
    or_by_proxy(&file, |_| statx(&file, c"", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS))
}

/// See `task::reopen`.
pub fn reopen(file: impl AsFd, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::CLOEXEC | OFlags::NOCTTY;
    or_by_proxy(file, |path| rustix::fs::open(path, flags, Mode::empty())).map(File::from)
}

pub fn add_watch(instance: impl AsFd, file: impl AsFd, events: WatchFlags) -> io::Result<i32> {
    or_by_proxy(file, |path| inotify::add_watch(&instance, path, events))
}

/// `call` gets a path to the file. It must neither allocate nor take a lock, since the user can kill a proxy at any point.
fn or_by_proxy<T>(file: impl AsFd, call: impl Fn(&CStr) -> Result<T>) -> io::Result<T> {
    let path = CString::new(path_of(&file))?;
    match call(&path) {
        Err(Errno::ACCESS) if fstatfs(&file).is_ok_and(|system| system.f_type == libc::FUSE_SUPER_MAGIC) => {
            by_proxy(|| call(&path))
        }
        outcome => Ok(outcome?),
    }
}

fn by_proxy<T>(call: impl Fn() -> Result<T>) -> io::Result<T> {
    extern "C" fn start(work: *mut c_void) -> i32 {
        // SAFETY: it points to the reference below, whose owner waits until this process has ended.
        unsafe { (*work.cast::<&mut dyn FnMut()>())() };
        0
    }
    let (keeper, mut outcome, is_whole) = (getpid(), MaybeUninit::uninit(), AtomicBool::new(false));
    let mut work: &mut dyn FnMut() = &mut || {
        outcome.write(become_proxy(keeper).and_then(|()| call()));
        is_whole.store(true, SeqCst);
    };
    let mut stack = vec![0u128; STACK_BYTES / size_of::<u128>()];
    // With no signal for its end, only a wait with `__WALL` sees it. So it never passes for a tracee.
    let flags = libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_VFORK;
    // If the keeper dies, the signal that ends the proxy is sent with this thread's rights.
    let proxy = Privilege::Signal.exercise(|| {
        // SAFETY: the stack is the proxy's alone, and this thread stands still while the proxy uses its variables.
        crate::check(
            unsafe { libc::clone(start, stack.as_mut_ptr_range().end.cast(), flags, (&raw mut work).cast()) }.into(),
        )
    })?;
    retry_on_intr(|| waitpid(Pid::from_raw(proxy as i32), WaitOptions::from_bits_retain(libc::__WALL as u32)))?;
    if !is_whole.load(SeqCst) {
        return Err(io::Error::other("its user has killed the process that asked"));
    }
    // SAFETY: the flag was set after it had been written.
    Ok(unsafe { outcome.assume_init() }?)
}

fn become_proxy(keeper: Pid) -> Result<()> {
    // No handler of the keeper's may run here, not even those that the C library keeps from being blocked.
    // SAFETY: the call reads one set of that size.
    unsafe { libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &u64::MAX, 0usize, size_of::<u64>()) };
    become_user()?;
    // Only now, since a change of IDs clears it.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() == Some(keeper) { Ok(()) } else { Err(Errno::SRCH) }
}
