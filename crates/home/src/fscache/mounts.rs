//! Which file systems can be watched, found out without asking them: a network's or a FUSE daemon's might never answer.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use roam_abi::table::exact::FileSystem;
use roam_os::procfs::{self, Mount};
use roam_os::task::{Task, cached_status};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags, Statx, makedev};

/// What never changes about a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Inode {
    pub kind: FileType,
    pub mount: u64,
    pub device: u64,
    pub number: u64,
}

impl From<Statx> for Inode {
    fn from(status: Statx) -> Self {
        Self {
            kind: FileType::from_raw_mode(status.stx_mode.into()),
            mount: status.stx_mnt_id,
            device: makedev(status.stx_dev_major, status.stx_dev_minor),
            number: status.stx_ino,
        }
    }
}

impl Inode {
    pub fn of(file: impl AsFd) -> io::Result<Self> {
        cached_status(file, "").map(Self::from)
    }

    pub fn is_file(&self) -> bool {
        self.kind == FileType::RegularFile
    }
}

/// When a read sets a file's time of last access.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Atime {
    Never,
    /// After a change, and once a day.
    Relative,
    Always,
}

impl Atime {
    pub fn of(mount: &Mount) -> Self {
        let has = |option| mount.options.split(',').any(|given| given == option);
        match () {
            () if has("ro") || has("noatime") || mount.system_options.split(',').next() == Some("ro") => Self::Never,
            () if has("relatime") => Self::Relative,
            () => Self::Always,
        }
    }
}

/// A server's mount, or an overlay.
#[derive(Clone, Copy)]
pub struct Unwatched {
    pub is_fuse: bool,
    pub may_execute: bool,
}

pub struct Mounts {
    /// Polls as urgent after any change.
    pub table: File,
    local: HashMap<u64, Atime>,
    unwatched: HashMap<u64, Unwatched>,
}

impl Mounts {
    pub fn seen_by(process: &Task) -> io::Result<Self> {
        // Opened first, so that it tells of any change that the listing may have missed.
        let table = process.open("mountinfo", OFlags::RDONLY)?;
        let mounts: Vec<_> = procfs::mounts(process.tid())?.collect();
        let unwatched = mounts.iter().filter_map(unwatched_mount).collect();
        Ok(Self { table, local: mounts.into_iter().filter_map(local_mount).collect(), unwatched })
    }

    /// Since this was last asked.
    pub fn have_changed(&self) -> bool {
        poll(&mut [PollFd::new(&self.table, PollFlags::PRI)], Some(&Timespec::default())) != Ok(0)
    }

    pub fn unwatched(&self, inode: &Inode) -> Option<Unwatched> {
        self.unwatched.get(&inode.mount).copied()
    }

    /// `None` if the file cannot be watched.
    pub fn atime(&self, inode: &Inode) -> Option<Atime> {
        self.local.get(&inode.mount).copied()
    }
}

fn local_mount(mount: Mount) -> Option<(u64, Atime)> {
    FileSystem::named(&mount.kind)?.is_watchable().then(|| (mount.id, Atime::of(&mount)))
}

fn unwatched_mount(mount: &Mount) -> Option<(u64, Unwatched)> {
    let (system, may_execute) = (FileSystem::named(&mount.kind)?, mount.options.split(',').all(|it| it != "noexec"));
    (!system.is_watchable()).then_some((mount.id, Unwatched { is_fuse: system == FileSystem::Fuse, may_execute }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_file_systems_of_this_kernels_own_are_watched() {
        let mount = |options, kind| {
            local_mount(Mount::parse(&format!("36 25 8:1 / /a\\040-\\040b {options} shared:1 - {kind} x rw"))?)
        };
        assert!(mount("rw,relatime", "ext4") == Some((36, Atime::Relative)));
        assert!(mount("ro,relatime", "xfs") == Some((36, Atime::Never)));
        assert!(mount("rw", "tmpfs") == Some((36, Atime::Always)));
        for kind in ["nfs", "nfs4", "cifs", "fuse", "fuse.sshfs", "proc", "sysfs", "overlay", "autofs"] {
            assert!(mount("rw,relatime", kind).is_none());
        }
    }
}
