//! Lends the file behind a descriptor, and reads its blocks.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use anyhow::{bail, ensure};
use roam_abi::table::exact::is_read_plainly;
use roam_os::disk::HeldFile;
use roam_os::task::{Task, borrow_descriptor};
use roam_protocol::fscache::{BLOCK_BYTES, CachedFile, Grant, MOST_BLOCKS};
use rustix::fs::{OFlags, fcntl_getfl, fstat, tell};
use rustix::io::{ReadWriteFlags, preadv2};

use super::client::CacheClient;
use super::mounts::{Atime, Inode};
use super::watcher::Watcher;

/// A file up to this size comes whole with its grant. Of a larger one, often only the header is read.
const SMALL_BYTES: u64 = 8 * BLOCK_BYTES;
/// With more messages than this waiting for the link, grants come without bytes.
const SHORT_QUEUE: usize = 64;
/// After a day a read sets the time of last access again. The margin is for the keeper to notice.
const ATIME_LASTS_S: u64 = 24 * 3600 - 60;
/// Some 6,000 names.
pub const LONGEST_LISTING_BYTES: usize = 256 << 10;

/// The removal of a smaller file does not wait for the keeper to let go of it. Its disk has a thousand times as much to spare.
pub const LARGE_BYTES: u64 = 1 << 20;

/// The large ones among some held files, for as long as anybody holds them.
#[derive(Default)]
pub struct LargeFiles(Vec<Weak<HeldFile>>);

impl LargeFiles {
    pub fn note(&mut self, file: &Arc<HeldFile>) {
        if file.metadata().is_ok_and(|status| status.len() >= LARGE_BYTES) {
            self.0.retain(|file| file.strong_count() > 0);
            self.0.push(Arc::downgrade(file));
        }
    }

    pub fn has_deleted(&self) -> bool {
        self.0.iter().filter_map(Weak::upgrade).any(|file| file.is_deleted())
    }
}

/// A `struct stat`.
pub type Status = [u64; 18];

pub fn status_of(file: impl AsFd) -> io::Result<Status> {
    let status = fstat(file)?;
    let (mut words, owner) = ([0; 18], u64::from(status.st_mode) | u64::from(status.st_uid) << 32);
    words[..6].copy_from_slice(&[
        status.st_dev,
        status.st_ino,
        status.st_nlink,
        owner,
        status.st_gid.into(),
        status.st_rdev,
    ]);
    words[6..9].copy_from_slice(&[status.st_size, status.st_blksize, status.st_blocks].map(|size| size as u64));
    words[9..11].copy_from_slice(&[status.st_atime as u64, status.st_atime_nsec]);
    words[11..13].copy_from_slice(&[status.st_mtime as u64, status.st_mtime_nsec]);
    words[13..15].copy_from_slice(&[status.st_ctime as u64, status.st_ctime_nsec]);
    Ok(words)
}

pub fn lend(watcher: &mut Watcher, host: &Arc<CacheClient>, process: &Task, descriptor: i32) -> anyhow::Result<Grant> {
    // Looked at before it is duplicated, since closing even a duplicate waits for a FUSE daemon.
    let inode = Inode::from(process.descriptor_status(descriptor)?);
    ensure!(inode.is_file());
    let (atime, file) = (watcher.atime(&inode)?, borrow_descriptor(process.tid(), descriptor)?);
    let flags = fcntl_getfl(&file)?;
    let is_plain = is_read_plainly(flags.bits() as i32) && !flags.contains(OFlags::RDWR);
    ensure!(is_plain && Inode::of(&file)? == inode);
    // The first look spares a file the watch, and the second is the one that the lease covers.
    let lease = watcher.lease_contents(&file, &inode, unmarked_until_s(atime, &file)?)?;
    unmarked_until_s(atime, &file)?;
    let (status, position) = (status_of(&file)?, tell(&file)?);
    let len = status[6];
    let start = watcher
        .contents(lease)
        .filter(|_| !watcher.leases.is_held_by(lease, host) && host.backlog() < SHORT_QUEUE)
        .and_then(|file| read_cached(&file, 0, if len <= SMALL_BYTES { len } else { BLOCK_BYTES }));
    let file = CachedFile { lease, len, position, status, start: start.unwrap_or_default().into() };
    Ok(Grant { leases: vec![lease], file: Some(Box::new(file)) })
}

/// Until when a read leaves no mark on the file. One that would has to be made at home.
pub fn unmarked_until_s(atime: Atime, file: impl AsFd) -> anyhow::Result<u64> {
    let status = fstat(file)?;
    let changed = (status.st_mtime, status.st_mtime_nsec).max((status.st_ctime, status.st_ctime_nsec));
    let until_s = (status.st_atime.max(0) as u64).saturating_add(ATIME_LASTS_S);
    let is_fresh = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() < until_s;
    match atime {
        Atime::Never => Ok(u64::MAX),
        Atime::Relative if is_fresh && (status.st_atime, status.st_atime_nsec) > changed => Ok(until_s),
        _ => bail!("a read would set its time of last access"),
    }
}

pub async fn read_blocks(file: Option<Arc<HeldFile>>, blocks: Range<u64>) -> Option<Vec<u8>> {
    let (file, start) = (file?, blocks.start.checked_mul(BLOCK_BYTES)?);
    let wanted = blocks.end.checked_sub(blocks.start)?.min(MOST_BLOCKS) * BLOCK_BYTES;
    let len = wanted.min(file.metadata().ok()?.len().checked_sub(start)?);
    if let Some(bytes) = read_cached(&file, start, len) {
        return Some(bytes);
    }
    let mut bytes = vec![0; len as usize];
    tokio::task::spawn_blocking(move || file.read_exact_at(&mut bytes, start).ok().map(|()| bytes)).await.ok()?
}

/// Never waits for a disk.
fn read_cached(file: &File, start: u64, len: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    let read = preadv2(file, &mut [IoSliceMut::new(&mut bytes)], start, ReadWriteFlags::NOWAIT);
    (read == Ok(bytes.len())).then_some(bytes)
}
