//! A process's open file, reached anew through its descriptor for each use.
//!
//! The keeper holds nothing in between, which would keep a deleted file on its disk.

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use roam_os::disk::HeldFile;
use roam_os::procfs::{self, Fields, Mount};
use roam_os::task::{Task, reopen};
use roam_os::writers::{self, inspect};
use roam_protocol::Pid;
use rustix::fs::{AtFlags, OFlags, Statx, StatxFlags, statx};

use crate::files::mapped::Version;
use crate::files::server::FileServer;
use crate::fscache::mounts::{Atime, Inode, LOCAL};

/// A loan costs a little before each batch, so one that is no longer used has to end.
pub const TERM: Duration = Duration::from_secs(2);
const DAY_S: i64 = 24 * 3600;

pub struct Opening {
    pub pid: Pid,
    pub descriptor: i32,
    pub server: Arc<FileServer>,
    pub system: System,
    pub is_writable: bool,
    inode: Inode,
    atime: Atime,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum System {
    Disk,
    /// A store through a mapping leaves a file's times as they are.
    Tmpfs,
    Overlay,
}

pub struct Terms {
    pub version: Version,
    pub position: u64,
    /// Whether any change would alter its version, so that other loans of that version are of the same bytes.
    pub is_lasting: bool,
}

impl Opening {
    /// Asks no server.
    pub fn find(pid: Pid, descriptor: i32, server_of: impl FnOnce(u64) -> Arc<FileServer>) -> anyhow::Result<Self> {
        let inode = Inode::from(Task::of(pid.0)?.descriptor_status(descriptor)?);
        ensure!(inode.is_file(), "it is not a plain file");
        let flags = OFlags::from_bits_retain(description(pid, descriptor)?.number("flags", 8) as u32);
        ensure!(!flags.intersects(OFlags::WRONLY | OFlags::PATH | OFlags::DIRECT), "it is not read in the usual way");
        let mount = procfs::mounts(pid.0)?.find(|mount| mount.id == inode.mount).context("it is on no mount")?;
        let (system, is_writable) = (System::of(&mount)?, flags.contains(OFlags::RDWR));
        ensure!(!is_writable || matches!(system, System::Disk | System::Tmpfs), "its writers cannot be counted");
        let atime = Atime::of(&mount);
        ensure!(atime != Atime::Always, "each read sets its time of last access");
        Ok(Self { pid, descriptor, server: server_of(inode.device), system, is_writable, inode, atime })
    }

    /// Open with `O_PATH`. Neither this nor closing it asks a server.
    pub fn place(&self) -> anyhow::Result<HeldFile> {
        let place = HeldFile::from(Task::of(self.pid.0)?.open(&format!("fd/{}", self.descriptor), OFlags::PATH)?);
        ensure!(Inode::of(&place)? == self.inode, "it has been closed");
        Ok(place)
    }

    /// Fails if home's kernel knows of a change, or would miss one. Asks no server.
    pub fn check(&self, version: Version) -> anyhow::Result<()> {
        let place = self.place()?;
        let file = place.as_fd();
        ensure!(writers::count(file)? <= self.is_writable.into(), "it has another writer");
        ensure!(!self.is_writable || !writers::is_mapped_for_stores(file), "it is mapped for stores");
        ensure!(Version::of(status(file, AtFlags::STATX_DONT_SYNC)?) == version, "it has changed");
        Ok(())
    }

    /// For a process that is about to read. To be run on a thread of its server, like `read`.
    pub fn examine(&self) -> anyhow::Result<Terms> {
        let file = self.open()?;
        if self.atime == Atime::Relative {
            file.read_at(&mut [0], 0)?;
        }
        let (status, now_s) = (status(&file, AtFlags::STATX_FORCE_SYNC)?, SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
        let version = Version::of(status);
        let is_lasting = version.is_settled() && self.system != System::Tmpfs;
        // A write to a layer itself raises no event, and shows only in the file's times.
        let is_safe = self.system != System::Overlay || is_lasting && inspect::is_layers_file_at_rest(file.as_fd());
        ensure!(is_safe, "its layer could change it unseen");
        let [read, modified, changed] =
            [status.stx_atime, status.stx_mtime, status.stx_ctime].map(|at| (at.tv_sec, at.tv_nsec));
        // If the read above has not set an old time, no later one will.
        let is_due = (now_s as i64 - DAY_S - read.0).abs() <= 2 * TERM.as_secs() as i64
            || read <= modified.max(changed) && read.0 + 1 >= now_s as i64;
        ensure!(self.atime == Atime::Never || !is_due, "a read would set its time of last access");
        self.check(version)?;
        let position = description(self.pid, self.descriptor)?.number("pos", 10);
        Ok(Terms { version, position, is_lasting })
    }

    /// Fails unless what `work` has read is of that version.
    pub fn read<T>(&self, version: Version, work: impl FnOnce(&File) -> std::io::Result<T>) -> anyhow::Result<T> {
        self.check(version)?;
        let file = self.open()?;
        let result = work(&file)?;
        ensure!(Version::of(status(&file, AtFlags::STATX_FORCE_SYNC)?) == version, "it has changed");
        Ok(result)
    }

    /// Not a duplicate, which could keep a lock alive, or a writer.
    fn open(&self) -> anyhow::Result<File> {
        let file = reopen(self.place()?, OFlags::RDONLY | OFlags::NONBLOCK)?;
        ensure!(Inode::of(&file)? == self.inode, "it has been closed");
        Ok(file)
    }
}

impl System {
    fn of(mount: &Mount) -> anyhow::Result<Self> {
        Ok(match mount.kind.as_str() {
            "tmpfs" => Self::Tmpfs,
            "overlay" => Self::Overlay,
            kind if LOCAL.contains(&kind) => Self::Disk,
            kind => bail!("it is on {kind}"),
        })
    }
}

fn description(pid: Pid, descriptor: i32) -> std::io::Result<Fields> {
    Fields::of(pid.0, &format!("fdinfo/{descriptor}"))
}

fn status(file: impl AsFd, how: AtFlags) -> rustix::io::Result<Statx> {
    statx(file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS)
}
