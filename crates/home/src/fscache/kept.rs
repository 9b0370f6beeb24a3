//! The files that hosts have been given, kept open so that a replay can read from them again what a body has read.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::ensure;
use roam_os::disk::HeldFile;
use roam_protocol::fscache::CacheLease;
use rustix::process::{Resource, getrlimit};

const MOST_FILES: u64 = 8192;
/// Files that have been deleted take room on their disk only because they are kept.
const MOST_DELETED_BYTES: u64 = 64 << 20;
const SWEEP_PERIOD: Duration = Duration::from_secs(2);
const MOST_LEASES: usize = 1 << 18;

#[derive(Default)]
pub struct KeptFiles {
    by_lease: HashMap<CacheLease, Arc<Kept>>,
    by_inode: HashMap<(u64, u64), Arc<Kept>>,
    grants: u64,
    swept: Option<Instant>,
}

struct Kept {
    file: Arc<HeldFile>,
    /// The number of its latest grant.
    granted: AtomicU64,
    readers: FilePin,
}

/// A log holds one for each file that it would have to read again.
pub type FilePin = Arc<()>;

impl KeptFiles {
    /// A file that cannot be kept must not be granted. Its reads then go home, and their bytes into the log.
    pub fn keep(&mut self, lease: CacheLease, file: Arc<HeldFile>) -> anyhow::Result<()> {
        let most = getrlimit(Resource::Nofile).current.map_or(MOST_FILES, |files| MOST_FILES.min(files / 4));
        let inode = file.metadata().map(|status| (status.dev(), status.ino()))?;
        ensure!(self.by_lease.len() < MOST_LEASES);
        ensure!((self.by_inode.len() as u64) < most || self.by_inode.contains_key(&inode));
        let new = || Arc::new(Kept { file, granted: 0.into(), readers: FilePin::default() });
        let kept = self.by_inode.entry(inode).or_insert_with(new);
        self.grants += 1;
        kept.granted.store(self.grants, Relaxed);
        self.by_lease.insert(lease, kept.clone());
        Ok(())
    }

    /// Lets go of deleted files, from time to time. The room is first for those that logs have read, the smallest first. What is
    /// left is for those granted last, whose reads may be on their way.
    pub fn sweep(&mut self) {
        if self.swept.is_some_and(|at| at.elapsed() < SWEEP_PERIOD) {
            return;
        }
        self.swept = Some(Instant::now());
        let rank = |(inode, kept): (&(u64, u64), &Arc<Kept>)| {
            let len = kept.file.metadata().ok().filter(|it| it.nlink() == 0)?.len();
            let unread = (Arc::strong_count(&kept.readers) == 1).then(|| Reverse(kept.granted.load(Relaxed)));
            Some((unread, len, *inode))
        };
        let mut deleted: Vec<_> = self.by_inode.iter().filter_map(rank).collect();
        deleted.sort_unstable();
        let mut room_bytes = MOST_DELETED_BYTES;
        for (_, len, inode) in deleted {
            if len <= room_bytes {
                room_bytes -= len;
            } else if let Some(kept) = self.by_inode.remove(&inode) {
                self.by_lease.retain(|_, other| !Arc::ptr_eq(other, &kept));
            }
        }
    }

    pub fn pin(&self, lease: CacheLease) -> Option<FilePin> {
        self.by_lease.get(&lease).map(|kept| kept.readers.clone())
    }

    pub fn get(&self, lease: CacheLease) -> Option<Arc<HeldFile>> {
        self.by_lease.get(&lease).map(|kept| kept.file.clone())
    }
}
