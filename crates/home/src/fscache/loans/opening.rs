//! A process's open file, reached anew through its descriptor for each use.
//!
//! The keeper holds nothing in between. A server would keep a deleted file under a hidden name for it, and a disk the blocks.

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use roam_abi::table::exact::{FileSystem, is_read_plainly};
use roam_os::disk::HeldFile;
use roam_os::procfs::{self, Fields, Mount};
use roam_os::task::{Task, borrow_descriptor, reopen};
use roam_os::writers::{self, Drops, inspect};
use roam_protocol::Pid;
use rustix::fs::{AtFlags, OFlags, Statx, StatxFlags, statx};

use crate::files::mapped::Version;
use crate::files::server::FileServer;
use crate::fscache::mounts::{Atime, Inode};

/// The default of NFS's `acregmin`. A loan costs a little before each batch, so one that is no longer used has to end.
const LONGEST_TERM: Duration = Duration::from_secs(3);
/// A quarter of a term is left for its end to reach the host.
const SHORTEST_TERM: Duration = Duration::from_millis(500);
const DAY_S: i64 = 24 * 3600;

pub struct Opening {
    pub pid: Pid,
    pub descriptor: i32,
    pub server: Arc<FileServer>,
    system: System,
    pub is_writable: bool,
    /// On a server, from before the loan. A page that home's kernel has dropped since may come back with other bytes.
    pub drops: Option<Drops>,
    inode: Inode,
    atime: Atime,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum System {
    Disk,
    /// A store through a mapping leaves a file's times as they are.
    Tmpfs,
    Overlay,
    /// With the time for which its client believes a file's status, at least.
    Nfs(Duration),
    Fuse,
}

pub struct Terms {
    pub version: Version,
    pub position: u64,
    /// From before the examination. For this long a read at home would ask no server whether the file has changed.
    pub term: Duration,
    /// Whether any change would alter its version or its drops, so that other loans with the same are of the same bytes.
    pub is_lasting: bool,
}

impl Opening {
    /// Asks no server.
    pub fn find(pid: Pid, descriptor: i32, server_of: impl FnOnce(u64) -> Arc<FileServer>) -> anyhow::Result<Self> {
        let inode = Inode::from(Task::of(pid.0)?.descriptor_status(descriptor)?);
        ensure!(inode.is_file(), "it is not a plain file");
        let flags = OFlags::from_bits_retain(description(pid, descriptor)?.number("flags", 8) as u32);
        ensure!(is_read_plainly(flags.bits() as i32), "it is not read in the usual way");
        let mount = procfs::mounts(pid.0)?.find(|mount| mount.id == inode.mount).context("it is on no mount")?;
        let (system, is_writable) = (System::of(&mount)?, flags.contains(OFlags::RDWR));
        ensure!(!is_writable || matches!(system, System::Disk | System::Tmpfs), "its writers cannot be counted");
        let may_store = system == System::Fuse && !writers::fuse_never_stores(pid.0, inode.device);
        ensure!(!may_store, "its daemon could overwrite cached pages unseen");
        let atime = if system.is_served() { Atime::Never } else { Atime::of(&mount) };
        ensure!(atime != Atime::Always, "each read sets its time of last access");
        let server = server_of(inode.device);
        let mut opening = Self { pid, descriptor, server, system, is_writable, drops: None, inode, atime };
        if system.is_served() {
            opening.drops = Some(Drops::of(opening.place()?.as_fd())?);
        }
        Ok(opening)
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
        // Taking a lock empties NFS's cache. And the keeper's duplicate would keep one alive.
        ensure!(!self.system.is_served() || !inspect::has_had_locks(file)?, "it is used with locks");
        ensure!(self.system != System::Fuse || !inspect::fuse_doubts_status(file)?, "its daemon has told of a change");
        ensure!(Version::of(status(file, AtFlags::STATX_DONT_SYNC)?) == version, "it has changed");
        Ok(())
    }

    pub fn has_lost_pages(&self) -> bool {
        self.drops.is_some_and(|drops| drops.now() != drops)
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
        let term = match self.system {
            System::Disk | System::Tmpfs => LONGEST_TERM,
            _ if !is_lasting => bail!("its times might not show another change"),
            // A write to a layer itself raises no event, and shows only in the file's times.
            System::Overlay if inspect::is_layers_file_at_rest(file.as_fd()) => LONGEST_TERM,
            System::Overlay => bail!("its layer could change it unseen"),
            System::Nfs(term) => term,
            System::Fuse if inspect::fuse_uses_cache(file.as_fd()) => inspect::fuse_believes_status_for(file.as_fd())?,
            System::Fuse => bail!("its daemon wants to see each read"),
        };
        ensure!(term >= SHORTEST_TERM, "home's kernel would soon ask its server again");
        let [read, modified, changed] =
            [status.stx_atime, status.stx_mtime, status.stx_ctime].map(|at| (at.tv_sec, at.tv_nsec));
        // If the read above has not set an old time, no later one will.
        let is_due = (now_s as i64 - DAY_S - read.0).abs() <= 2 * LONGEST_TERM.as_secs() as i64
            || read <= modified.max(changed) && read.0 + 1 >= now_s as i64;
        ensure!(self.atime == Atime::Never || !is_due, "a read would set its time of last access");
        self.check(version)?;
        let position = description(self.pid, self.descriptor)?.number("pos", 10);
        Ok(Terms { version, position, term: term.min(LONGEST_TERM) * 3 / 4, is_lasting })
    }

    /// Fails unless what `work` has read is of that version.
    pub fn read<T>(&self, version: Version, work: impl FnOnce(&File) -> std::io::Result<T>) -> anyhow::Result<T> {
        self.check(version)?;
        let file = self.open()?;
        let result = work(&file)?;
        ensure!(Version::of(status(&file, AtFlags::STATX_FORCE_SYNC)?) == version, "it has changed");
        Ok(result)
    }

    /// A server knows the process's own opening, and its rights. Elsewhere a duplicate could keep a lock alive, or a writer.
    fn open(&self) -> anyhow::Result<File> {
        let file = match self.system.is_served() {
            true => borrow_descriptor(self.pid.0, self.descriptor)?.into(),
            false => reopen(self.place()?, OFlags::RDONLY | OFlags::NONBLOCK)?,
        };
        ensure!(Inode::of(&file)? == self.inode, "it has been closed");
        Ok(file)
    }
}

impl System {
    fn of(mount: &Mount) -> anyhow::Result<Self> {
        Ok(match FileSystem::named(&mount.kind).with_context(|| format!("it is on {}", mount.kind))? {
            FileSystem::Disk | FileSystem::Image => Self::Disk,
            FileSystem::Tmpfs => Self::Tmpfs,
            FileSystem::Overlay => Self::Overlay,
            FileSystem::Fuse => Self::Fuse,
            // `noac` and `actimeo` show as this too.
            FileSystem::Nfs => match mount.system_options.split(',').find_map(|it| it.strip_prefix("acregmin=")) {
                Some(seconds) => Self::Nfs(Duration::from_secs(seconds.parse()?)),
                None => Self::Nfs(LONGEST_TERM),
            },
        })
    }

    fn is_served(self) -> bool {
        matches!(self, Self::Nfs(_) | Self::Fuse)
    }
}

fn description(pid: Pid, descriptor: i32) -> std::io::Result<Fields> {
    Fields::of(pid.0, &format!("fdinfo/{descriptor}"))
}

fn status(file: impl AsFd, how: AtFlags) -> rustix::io::Result<Statx> {
    statx(file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_is_believed_for_no_longer_than_its_mount_says() {
        let system = |rest| System::of(&Mount::parse(&format!("36 25 0:51 / /data rw - {rest}")).unwrap()).ok();
        assert_eq!(system("nfs4 a:/b rw,vers=4.2,hard"), Some(System::Nfs(LONGEST_TERM)));
        assert_eq!(system("nfs a:/b rw,sync,acregmin=0,acregmax=0,noac"), Some(System::Nfs(Duration::ZERO)));
        assert_eq!(system("fuse.sshfs a:/b rw"), Some(System::Fuse));
        assert_eq!(["cifs //a/b rw", "proc proc rw", "fusectl fusectl rw"].map(system), [None; 3]);
    }
}
