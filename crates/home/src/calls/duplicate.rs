//! A duplicate of one of a deputy's descriptors, on which a writer thread's write does just what the deputy's would.
//!
//! POSIX locks belong to a descriptor table, so closing the duplicate drops none of the program's. All else that a last
//! close does would wait for it, so it is closed before any call that could close the descriptor. Nor is it used
//! once a signal has been sent that ends or stops the process, though the deputy has yet to stop for that.

use super::writers::{Lane, Writer, Writers};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io::IoSlice;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use roam_os::credentials::FileCredentials;
use roam_os::locked::Locked;
use roam_os::procfs::{self, Fields, Stat};
use roam_os::sendings;
use roam_os::task::{Task, borrow_descriptor, cached_status};
use roam_os::writers::inspect::pipe_raises_sigio;
use roam_protocol::Pid;
use roam_protocol::marshal::Packet;
use rustix::fs::{FileType, Statx, makedev};
use rustix::io::{Errno, ReadWriteFlags};
use rustix::process::{Resource, getrlimit};

/// These ask no server, and report nothing at a close. A duplicate's close on NFS or FUSE would take the program's errors.
const LOCAL_FILE_SYSTEMS: [&str; 9] = ["ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "zfs", "overlay", "tmpfs"];
const NULL_DEVICE: (u32, u32) = (1, 3);
/// A longer write is worth a deputy's waking, and would keep a batch waiting.
const LONGEST_WRITE_BYTES: usize = 64 << 10;
/// Mounts' numbers are used again.
const MOUNTS_LIFE: Duration = Duration::from_secs(1);
/// A process outside the job can set a limit unseen. It takes effect within this.
const LIMIT_LIFE: Duration = Duration::from_secs(1);
/// Cores that the writer threads of one disk leave free: one for the keeper, and one for the user.
const SPARED_CORES: u64 = 2;

/// The deputy makes this many writes to a descriptor first. Opening a duplicate costs about as much as one of them. They
/// also show that the kernel allows them, and that the thread did not slip past its last stop while it was being resumed.
const DEPUTY_WRITES: u32 = 4;
/// A thread's most recently written descriptors that are kept track of.
const MOST_WRITTEN: usize = 8;

/// The descriptors that one thread has been writing to, the most recent first.
#[derive(Default)]
pub struct WrittenDescriptors(Vec<Written>);

struct Written {
    descriptor: i32,
    deputy_writes: u32,
    duplicate: Option<Arc<Duplicate>>,
}

/// The descriptors that a call may close or replace, or on which it may change what a write does.
#[derive(Clone, Copy, PartialEq)]
pub enum Affected {
    None,
    One(i32),
    All,
}

#[derive(Default)]
pub struct Duplicates {
    writers: Writers,
    /// Each duplicate holds a reference, which counts them.
    open: Arc<()>,
    /// The type of file system by mount, and when the first was noted.
    mounts: Locked<HashMap<u64, String>>,
    mounts_read: Locked<Option<Instant>>,
}

pub struct Duplicate {
    pub writer: Arc<Writer>,
    file: OwnedFd,
    is_pipe: bool,
    process: Pid,
    /// What `sendings::halts` said when it was opened.
    halts: u64,
    limit_read: Mutex<Instant>,
    _counted: Arc<()>,
}

impl Affected {
    pub fn by(packet: &Packet) -> Self {
        use libc::*;
        #[allow(non_upper_case_globals)]
        match packet.nr() as i64 {
            SYS_close => Self::One(packet.args()[0] as i32),
            SYS_dup2 | SYS_dup3 => Self::One(packet.args()[1] as i32),
            SYS_close_range | SYS_execve | SYS_execveat | SYS_exit | SYS_exit_group | SYS_unshare | SYS_setns
            | SYS_setrlimit | SYS_prlimit64 | SYS_capset | SYS_setgroups | SYS_setuid | SYS_setreuid
            | SYS_setresuid | SYS_setfsuid | SYS_setgid | SYS_setregid | SYS_setresgid | SYS_setfsgid => Self::All,
            _ => Self::None,
        }
    }

    pub fn covers(self, descriptor: i32) -> bool {
        self == Self::All || self == Self::One(descriptor)
    }
}

impl WrittenDescriptors {
    /// The duplicate on which this call can be made, if it is a write.
    pub fn duplicate_for(&self, packet: &Packet) -> Option<&Arc<Duplicate>> {
        self.find(packet.args()[0] as i32)?.duplicate.as_ref().filter(|duplicate| duplicate.takes(packet))
    }

    /// Whether `note` would ask for a duplicate. A pipe that was full may have room by now, but what never works should
    /// cost next to nothing.
    pub fn wants_duplicate(&self, descriptor: i32) -> bool {
        let next = self.find(descriptor).filter(|it| it.duplicate.is_none()).map(|it| it.deputy_writes.wrapping_add(1));
        next.is_some_and(|count| count >= DEPUTY_WRITES && count.is_power_of_two())
    }

    /// The deputy thread has written to this descriptor.
    pub fn note(&mut self, descriptor: i32, duplicate: impl FnOnce() -> Option<Arc<Duplicate>>) {
        let duplicate = self.wants_duplicate(descriptor).then(duplicate).flatten();
        let known = self.0.iter().position(|written| written.descriptor == descriptor).map(|at| self.0.remove(at));
        let (deputy_writes, had) = known.map_or((0, None), |written| (written.deputy_writes, written.duplicate));
        self.0.truncate(MOST_WRITTEN - 1);
        let deputy_writes = deputy_writes.saturating_add(1);
        self.0.insert(0, Written { descriptor, deputy_writes, duplicate: had.or(duplicate) });
    }

    /// Its duplicate could not do a write, which the deputy thread now makes.
    pub fn close(&mut self, descriptor: i32) {
        self.0.iter_mut().filter(|written| written.descriptor == descriptor).for_each(|it| it.duplicate = None);
    }

    pub fn forget(&mut self, affected: Affected) {
        self.0.retain(|written| !affected.covers(written.descriptor));
    }

    fn find(&self, descriptor: i32) -> Option<&Written> {
        self.0.iter().find(|written| written.descriptor == descriptor)
    }
}

impl Duplicate {
    fn open(all: &Duplicates, process: Pid, tid: Pid, descriptor: i32) -> anyhow::Result<Self> {
        let own = std::process::id() as i32;
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
        ensure!((Arc::strong_count(&all.open) as u64) < most, "too many are open");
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
                let kind = all.file_system(tid, status.stx_mnt_id)?;
                ensure!(LOCAL_FILE_SYSTEMS.contains(&kind.as_str()), "it is on {kind}");
                // Its pages stay charged to whoever wrote them.
                let cgroup = |tid: i32| procfs::read(tid, "cgroup").ok();
                ensure!(kind != "tmpfs" || cgroup(tid.0) == cgroup(own), "it is in memory");
                let lanes = u64::from(rustix::thread::sched_getaffinity(None)?.count()).saturating_sub(SPARED_CORES);
                Lane::Files(device, status.stx_ino % lanes.clamp(1, 4))
            }
            kind => bail!("it is a {kind:?}"),
        };
        let writer = all.writers.get(FileCredentials::of(tid.0)?, lane)?;
        let (file, is_pipe) = (borrow_descriptor(tid.0, descriptor)?, matches!(lane, Lane::Pipe(..)));
        // The job's user can make a deputy do anything, at any moment.
        let identity = |status: &Statx| (status.stx_mnt_id, status.stx_ino, status.stx_mode);
        let borrowed = cached_status(&file, "")?;
        ensure!(identity(&borrowed) == identity(&status), "it was replaced");
        let halts = halts_so_far(process, tid)?;
        Ok(Self {
            writer,
            file,
            is_pipe,
            process,
            halts,
            limit_read: Instant::now().into(),
            _counted: all.open.clone(),
        })
    }

    fn takes(&self, packet: &Packet) -> bool {
        let longest = if self.is_pipe { libc::PIPE_BUF } else { LONGEST_WRITE_BYTES };
        packet.as_write().is_some_and(|(bytes, _)| bytes.len() <= longest)
    }

    /// For its writer thread. Without a result nothing has happened, and the deputy must make the call.
    pub fn write(&self, tid: Pid, packet: &Packet, now: Instant) -> Option<i64> {
        let mut limit_read = self.limit_read.lock();
        if now > *limit_read + LIMIT_LIFE {
            *limit_read = is_unlimited(tid).then_some(now)?;
        }
        (sendings::halts(self.process.0)? == self.halts).then_some(())?;
        let written = match packet.as_write()? {
            (bytes, Some(offset)) => rustix::io::pwrite(&self.file, bytes, offset),
            // The signal may be for the writer, whose handler has to run before its call returns.
            _ if self.is_pipe && pipe_raises_sigio(self.file.as_fd()) => return None,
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

impl Duplicates {
    pub fn open(&self, process: Pid, tid: Pid, descriptor: i32) -> Option<Arc<Duplicate>> {
        let opened = Duplicate::open(self, process, tid, descriptor);
        opened.inspect_err(|error| tracing::trace!(%tid, descriptor, "no duplicate: {error:#}")).ok().map(Arc::new)
    }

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

/// The count of the signals that end or stop the process, unless the thread may have yet to act on one of them.
fn halts_so_far(process: Pid, tid: Pid) -> anyhow::Result<u64> {
    sendings::watch()?;
    let halts = sendings::halts(process.0).context("signals cannot be seen as they are sent")?;
    // In this order, since a signal that leaves its queue meanwhile has stopped its thread by the time that it is seen gone.
    let [for_thread, for_process, blocked, _, handled] = Fields::of(tid.0, "status")?.numbers_from("SigPnd", 16);
    let is_due = (for_thread | for_process) & !blocked & !handled != 0;
    ensure!(!is_due && Stat::of_thread(tid.0)?.state != 't', "it has a signal to take");
    Ok(halts)
}

/// A limit belongs to a whole process, so a writer thread cannot wear one.
fn is_unlimited(tid: Pid) -> bool {
    procfs::limits(tid.0, [libc::RLIMIT_FSIZE]).is_ok_and(|[limit]| limit.soft == u64::MAX)
}
