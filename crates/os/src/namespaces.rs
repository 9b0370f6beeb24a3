//! Making and entering namespaces, and the mount calls that furnish one.

use std::ffi::CString;
use std::fs;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::CWD;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Debug)]
pub enum Namespace {
    Cgroup = libc::CLONE_NEWCGROUP as isize,
    Ipc = libc::CLONE_NEWIPC as isize,
    Mount = libc::CLONE_NEWNS as isize,
    Network = libc::CLONE_NEWNET as isize,
    /// Applies to the caller's children only.
    Pid = libc::CLONE_NEWPID as isize,
    /// A new one applies to the caller's children only.
    Time = libc::CLONE_NEWTIME as isize,
    HostName = libc::CLONE_NEWUTS as isize,
}

fn flags(kinds: &[Namespace]) -> libc::c_int {
    kinds.iter().fold(0, |flags, &kind| flags | kind as libc::c_int)
}

fn check(result: libc::c_long) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Gives the calling thread new namespaces.
pub fn unshare(kinds: &[Namespace]) -> io::Result<()> {
    // SAFETY: `Namespace` cannot express CLONE_FILES, so all threads keep one descriptor table.
    check(unsafe { libc::unshare(flags(kinds)) }.into())
}

/// Moves the calling thread into namespaces of the process behind a pidfd.
pub fn enter(process: impl AsFd, kinds: &[Namespace]) -> io::Result<()> {
    // SAFETY: the call takes no pointers, and the descriptor is borrowed for its length.
    check(unsafe { libc::setns(process.as_fd().as_raw_fd(), flags(kinds)) }.into())
}

/// Sets what the clocks of a new time namespace read now. It must not have had a process yet.
pub fn set_clocks(monotonic: Duration, boot: Duration) -> io::Result<()> {
    let offset = |clock, reading: Duration| reading.as_secs() as i64 - clock_gettime(clock).tv_sec;
    let (monotonic, boot) = (offset(ClockId::Monotonic, monotonic), offset(ClockId::Boottime, boot));
    fs::write("/proc/self/timens_offsets", format!("monotonic {monotonic} 0\nboottime {boot} 0\n"))
}

/// A bind mount that is not attached anywhere yet, so that its source may be hidden in the meantime.
pub struct DetachedMount(OwnedFd);

impl DetachedMount {
    pub fn of(source: &Path) -> io::Result<DetachedMount> {
        Ok(DetachedMount(open_tree(CWD, source, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?))
    }

    pub fn attach(self, target: &Path) -> io::Result<()> {
        Ok(move_mount(self.0, "", CWD, target, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
    }
}

/// Makes the mount at `path`, and all below it, read-only in this mount namespace.
pub fn make_read_only(path: &Path) -> io::Result<()> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    let change = libc::mount_attr { attr_set: libc::MOUNT_ATTR_RDONLY, attr_clr: 0, propagation: 0, userns_fd: 0 };
    // SAFETY: `path` ends in NUL, and the size passed is that of `change`; both outlive the call.
    check(unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            libc::AT_FDCWD,
            path.as_ptr(),
            libc::AT_RECURSIVE,
            &change,
            size_of_val(&change),
        )
    })
}
