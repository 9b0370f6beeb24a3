//! The file in which a JVM shows its counters to tools such as `jstat`.
//!
//! The JVM maps it shared and stores to it twenty times a second, so it would never be without an effect. But the old contents can
//! be put back for as long as nobody has looked. Whoever has the file mapped shares its pages, and whoever maps or reads it anew
//! changes its time of access.

use std::io;
use std::ops::Range;

use roam_os::maps::{self, Region};
use roam_os::procfs;
use roam_os::task::{cached_status, path_of};
use roam_os::tracee::Tracee;
use rustix::fs::{
    AtFlags, CWD, StatVfsMountFlags, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT, fstat, fstatvfs, utimensat,
};

use crate::files::Files;
use crate::files::mapped::Mapped;

/// The JVM's own limit.
const MOST_BYTES: u64 = 2 << 20;
/// File systems that keep the time of access themselves, and have no server to wait for.
const LOCAL_KINDS: [&str; 4] = ["tmpfs", "ext4", "xfs", "btrfs"];

pub struct JvmCounters {
    file: Mapped,
    range: Range<u64>,
    bytes: Vec<u8>,
    accessed: (i64, u64),
}

impl JvmCounters {
    /// For the first thread of a process that stands still. `None` if it has none, or a look at them could go unnoticed.
    pub fn of(files: &Files, leader: &Tracee) -> Option<Self> {
        let is_it = |region: &Region| {
            let name = region.name.strip_prefix("/tmp/hsperfdata_").and_then(|rest| rest.split_once('/'));
            region.shared && name.is_some_and(|(_, pid)| pid.parse() == Ok(leader.tid()))
        };
        let region = maps::list(leader.live_tid().ok()?).ok()?.into_iter().find(is_it)?;
        let (file, len) = (files.behind(leader, &region).ok()?, region.range.end - region.range.start);
        let id = cached_status(&file.place, "").ok()?.stx_mnt_id;
        let mount = procfs::mounts(leader.tid()).ok()?.find(|mount| mount.id == id)?;
        (len <= MOST_BYTES && LOCAL_KINDS.contains(&mount.kind.as_str())).then_some(())?;
        // By default Linux notes only the first access after a change, and stores need not count as one.
        let [last_access, last_modification] = [UTIME_OMIT, UTIME_NOW].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
        utimensat(CWD, path_of(&file.place), &Timestamps { last_access, last_modification }, AtFlags::empty()).ok()?;
        let (status, flags) = (fstat(&file.place).ok()?, fstatvfs(&file.place).ok()?.f_flag);
        let accessed = (status.st_atime, status.st_atime_nsec);
        let is_noted =
            accessed < (status.st_ctime, status.st_ctime_nsec) && !flags.contains(StatVfsMountFlags::NOATIME);
        let bytes = leader.read(region.range.start, len as usize).ok()?;
        Some(Self { file, range: region.range, bytes, accessed }).filter(|it| is_noted && it.are_unseen(leader))
    }

    pub fn cover(&self, place: &Range<u64>) -> bool {
        self.range.start <= place.start && place.end <= self.range.end
    }

    pub fn are_unseen(&self, leader: &Tracee) -> bool {
        let look = || -> io::Result<bool> {
            // The kernel tells only of pages that the deputy has touched.
            leader.read(self.range.start, self.bytes.len())?;
            let (frames, status) = (maps::frames(&leader.task()?.pagemap()?, &self.range)?, fstat(&self.file.place)?);
            Ok(frames.iter().all(|frame| frame.is_present() && !frame.is_shared())
                && (status.st_atime, status.st_atime_nsec) == self.accessed)
        };
        look().unwrap_or(false)
    }

    pub fn put_back(&self, leader: &Tracee) -> io::Result<()> {
        leader.write(self.range.start, &self.bytes)
    }
}
