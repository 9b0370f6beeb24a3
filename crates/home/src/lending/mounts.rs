//! Which file systems can be watched, found out without asking them: a network's or a FUSE daemon's might never answer.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;

use roam_protocol::Pid;
use rustix::fs::{AtFlags, FileType, StatxFlags, makedev, statx};

/// Those that nothing but this kernel changes, and only through calls that inotify reports.
const LOCAL: [&str; 8] = ["ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "tmpfs", "zfs"];

/// What never changes about a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Inode {
    pub kind: FileType,
    pub mount: u64,
    pub device: u64,
    pub number: u64,
}

impl Inode {
    pub fn of(file: impl AsFd) -> io::Result<Self> {
        Self::at(file, c"")
    }

    pub fn at(folder: impl AsFd, name: impl rustix::path::Arg) -> io::Result<Self> {
        let wanted = StatxFlags::TYPE | StatxFlags::INO | StatxFlags::MNT_ID;
        let status = statx(folder, name, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted)?;
        Ok(Self {
            kind: FileType::from_raw_mode(status.stx_mode.into()),
            mount: status.stx_mnt_id,
            device: makedev(status.stx_dev_major, status.stx_dev_minor),
            number: status.stx_ino,
        })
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

pub struct Mounts {
    /// Polls as urgent after any change.
    pub table: File,
    local: HashMap<u64, Atime>,
}

impl Mounts {
    pub fn seen_by(pid: Pid) -> io::Result<Self> {
        let (mut table, mut text) = (File::open(format!("/proc/{pid}/mountinfo"))?, Vec::new());
        table.read_to_end(&mut text)?;
        Ok(Self { table, local: String::from_utf8_lossy(&text).lines().filter_map(local_mount).collect() })
    }

    /// `None` if the file cannot be watched.
    pub fn atime(&self, inode: &Inode) -> Option<Atime> {
        self.local.get(&inode.mount).copied()
    }
}

fn local_mount(line: &str) -> Option<(u64, Atime)> {
    let (mount, system) = line.split_once(" - ")?;
    LOCAL.contains(&system.split(' ').next()?).then_some(())?;
    let fields: Vec<_> = mount.split(' ').collect();
    let has = |option| fields.get(5).is_some_and(|options| options.split(',').any(|given| given == option));
    let atime = match () {
        () if has("ro") || has("noatime") => Atime::Never,
        () if has("relatime") => Atime::Relative,
        () => Atime::Always,
    };
    Some((fields[0].parse().ok()?, atime))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_file_systems_of_this_kernels_own_are_watched() {
        let mount =
            |options, kind| local_mount(&format!("36 25 8:1 / /a\\040-\\040b {options} shared:1 - {kind} x rw"));
        assert!(mount("rw,relatime", "ext4") == Some((36, Atime::Relative)));
        assert!(mount("ro,relatime", "xfs") == Some((36, Atime::Never)));
        assert!(mount("rw", "tmpfs") == Some((36, Atime::Always)));
        for kind in ["nfs", "nfs4", "cifs", "fuse", "fuse.sshfs", "proc", "sysfs", "overlay", "autofs"] {
            assert!(mount("rw,relatime", kind).is_none());
        }
    }
}
