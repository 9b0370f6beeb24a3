//! A duplicate of one of a deputy's descriptors, on which a clerk's write does just what the deputy's would.
//!
//! POSIX locks belong to a descriptor table, so closing the duplicate drops none of the program's. All else that a last
//! close does would wait for it: see `process::writes`.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io::IoSlice;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use roam_os::credentials::FileCredentials;
use roam_os::procfs;
use roam_os::task::{Task, borrow_descriptor, cached_status};
use roam_protocol::Pid;
use roam_protocol::marshal::Packet;
use rustix::fs::{FileType, Statx, makedev};
use rustix::io::{Errno, ReadWriteFlags};
use rustix::process::{Resource, getrlimit};

use crate::clerks::{Clerk, Lane};
use crate::job::Job;

/// These ask no server, and report nothing at a close. A duplicate's close on NFS or FUSE would take the program's errors.
const LOCAL_FILE_SYSTEMS: [&str; 9] = ["ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "zfs", "overlay", "tmpfs"];
const NULL_DEVICE: (u32, u32) = (1, 3);
/// A longer write is worth a deputy's waking, and would keep a batch waiting.
const LONGEST_WRITE_BYTES: usize = 64 << 10;
/// Mounts' numbers are used again.
const MOUNTS_LIFE: Duration = Duration::from_secs(1);
/// A process outside the job can set a limit unseen. It takes effect within this.
const LIMIT_LIFE: Duration = Duration::from_secs(1);
/// Cores that the clerks of one disk leave free: one for the keeper, and one for the user.
const SPARED_CORES: u64 = 2;

#[derive(Default)]
pub struct Outlets {
    /// Each outlet holds a reference, which counts them.
    open: Arc<()>,
    /// The type of file system by mount, and when the first was noted.
    mounts: RefCell<HashMap<u64, String>>,
    mounts_read: Cell<Option<Instant>>,
}

pub struct Outlet {
    file: OwnedFd,
    is_pipe: bool,
    limit_read: Instant,
    _counted: Arc<()>,
}

impl Outlet {
    pub fn open(job: &Rc<Job>, tid: Pid, descriptor: i32) -> anyhow::Result<(Self, Rc<Clerk>)> {
        let (outlets, own) = (&job.outlets, std::process::id() as i32);
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
        ensure!((Arc::strong_count(&outlets.open) as u64) < most, "too many are open");
        ensure!(!job.shares_descriptors.get(), "another process could close it");
        ensure!(getrlimit(Resource::Fsize).current.is_none() && is_unlimited(tid), "file sizes are limited");

        // By its path first, since even closing a duplicate could wait for a server.
        let status = Task::of(tid.0)?.descriptor_status(descriptor)?;
        let device = makedev(status.stx_dev_major, status.stx_dev_minor);
        let lane = match FileType::from_raw_mode(status.stx_mode.into()) {
            FileType::Fifo => Lane::Pipe(device, status.stx_ino),
            FileType::CharacterDevice if (status.stx_rdev_major, status.stx_rdev_minor) == NULL_DEVICE => {
                Lane::Files(device, 0)
            }
            FileType::RegularFile => {
                let kind = outlets.file_system(tid, status.stx_mnt_id)?;
                ensure!(LOCAL_FILE_SYSTEMS.contains(&kind.as_str()), "it is on {kind}");
                // Its pages stay charged to whoever wrote them.
                let cgroup = |tid: i32| procfs::read(tid, "cgroup").ok();
                ensure!(kind != "tmpfs" || cgroup(tid.0) == cgroup(own), "it is in memory");
                let lanes = u64::from(rustix::thread::sched_getaffinity(None)?.count()).saturating_sub(SPARED_CORES);
                Lane::Files(device, status.stx_ino % lanes.clamp(1, 4))
            }
            kind => bail!("it is a {kind:?}"),
        };
        let clerk = job.clerks.hire(job, FileCredentials::of(tid.0)?, lane)?;
        let (file, is_pipe) = (borrow_descriptor(tid.0, descriptor)?, matches!(lane, Lane::Pipe(..)));
        // The job's user can make a deputy do anything, at any moment.
        let identity = |status: &Statx| (status.stx_mnt_id, status.stx_ino, status.stx_mode);
        let borrowed = cached_status(&file, "")?;
        ensure!(identity(&borrowed) == identity(&status), "it was replaced");
        Ok((Self { file, is_pipe, limit_read: Instant::now(), _counted: outlets.open.clone() }, clerk))
    }

    pub fn takes(&self, packet: &Packet) -> bool {
        let longest = if self.is_pipe { libc::PIPE_BUF } else { LONGEST_WRITE_BYTES };
        packet.as_write().is_some_and(|(bytes, _)| bytes.len() <= longest)
    }

    /// For a clerk's thread. Without a result nothing has happened, and the deputy must make the call.
    pub fn write(&mut self, tid: Pid, packet: &Packet, now: Instant) -> Option<i64> {
        if now > self.limit_read + LIMIT_LIFE {
            self.limit_read = is_unlimited(tid).then_some(now)?;
        }
        let written = match packet.as_write()? {
            (bytes, Some(offset)) => rustix::io::pwrite(&self.file, bytes, offset),
            // It goes in whole or not at all. The deputy can wait for room, and take a SIGPIPE.
            (bytes, None) if self.is_pipe => {
                Ok(rustix::io::pwritev2(&self.file, &[IoSlice::new(bytes)], u64::MAX, ReadWriteFlags::NOWAIT).ok()?)
            }
            (bytes, None) => rustix::io::write(&self.file, bytes),
        };
        match written {
            Ok(len) => Some(len as i64),
            // These may be the keeper's own, whose buffer is not aligned for direct I/O. Others can follow an effect.
            Err(Errno::INVAL | Errno::INTR) => None,
            Err(error) => Some(-i64::from(error.raw_os_error())),
        }
    }
}

impl Outlets {
    fn file_system(&self, tid: Pid, mount: u64) -> anyhow::Result<String> {
        let mut mounts = self.mounts.borrow_mut();
        if self.mounts_read.get().is_none_or(|read| read.elapsed() > MOUNTS_LIFE) {
            mounts.clear();
            self.mounts_read.set(Some(Instant::now()));
        }
        if !mounts.contains_key(&mount) {
            mounts.extend(procfs::mounts(tid.0)?.map(|mount| (mount.id, mount.kind)));
        }
        mounts.get(&mount).cloned().context("it is on no mount")
    }
}

/// A limit belongs to a whole process, so a clerk cannot wear one.
fn is_unlimited(tid: Pid) -> bool {
    procfs::limits(tid.0, [libc::RLIMIT_FSIZE]).is_ok_and(|[limit]| limit.soft == u64::MAX)
}
