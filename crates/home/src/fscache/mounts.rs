//! Which file systems can be watched, found out without asking them: a network's or a FUSE daemon's might never answer.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use roam_os::procfs::{self, Mount};
use roam_os::task::{Task, cached_status};
use rustix::fs::{FileType, OFlags, Statx, makedev};

/// Those that nothing but this kernel changes, and only through calls that inotify reports.
pub const LOCAL: [&str; 10] = ["ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "tmpfs", "zfs", "squashfs", "erofs"];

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

pub struct Mounts {
    /// Polls as urgent after any change.
    pub table: File,
    local: HashMap<u64, Atime>,
}

impl Mounts {
    pub fn seen_by(process: &Task) -> io::Result<Self> {
        // Opened first, so that it tells of any change that the listing may have missed.
        let table = process.open("mountinfo", OFlags::RDONLY)?;
        Ok(Self { table, local: procfs::mounts(process.tid())?.filter_map(local_mount).collect() })
    }

    /// `None` if the file cannot be watched.
    pub fn atime(&self, inode: &Inode) -> Option<Atime> {
        self.local.get(&inode.mount).copied()
    }
}

fn local_mount(mount: Mount) -> Option<(u64, Atime)> {
    LOCAL.contains(&mount.kind.as_str()).then(|| (mount.id, Atime::of(&mount)))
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
