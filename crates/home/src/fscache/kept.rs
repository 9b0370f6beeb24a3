//! The files that hosts have been given, kept open so that a replay can read from them again what a body has read.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use roam_protocol::fscache::CacheLease;
use rustix::process::{Resource, getrlimit};

const MOST_FILES: u64 = 8192;
/// Files that have been deleted take room on their disk only because they are kept.
const MOST_DELETED_BYTES: u64 = 64 << 20;
const SWEEP_PERIOD: Duration = Duration::from_secs(2);
const MOST_LEASES: usize = 1 << 18;

#[derive(Default)]
pub struct KeptFiles {
    by_lease: HashMap<CacheLease, Arc<File>>,
    by_inode: HashMap<(u64, u64), Arc<File>>,
    swept: Option<Instant>,
}

impl KeptFiles {
    /// A file that cannot be kept must not be granted. Its reads then go home, and their bytes into the log.
    pub fn keep(&mut self, lease: CacheLease, file: Arc<File>) -> anyhow::Result<()> {
        let most = getrlimit(Resource::Nofile).current.map_or(MOST_FILES, |files| MOST_FILES.min(files / 4));
        let inode = file.metadata().map(|status| (status.dev(), status.ino()))?;
        ensure!(self.by_lease.len() < MOST_LEASES);
        ensure!((self.by_inode.len() as u64) < most || self.by_inode.contains_key(&inode));
        self.by_lease.insert(lease, self.by_inode.entry(inode).or_insert(file).clone());
        Ok(())
    }

    /// Lets go of the largest deleted files, from time to time.
    pub fn sweep(&mut self) {
        if self.swept.is_some_and(|at| at.elapsed() < SWEEP_PERIOD) {
            return;
        }
        self.swept = Some(Instant::now());
        let size_if_deleted = |file: &File| file.metadata().ok().filter(|it| it.nlink() == 0).map(|it| it.len());
        let mut deleted: Vec<_> =
            self.by_inode.iter().filter_map(|(inode, file)| Some((size_if_deleted(file)?, *inode))).collect();
        deleted.sort_unstable();
        let mut bytes = 0;
        for (len, inode) in deleted {
            bytes += len;
            if let Some(file) = (bytes > MOST_DELETED_BYTES).then(|| self.by_inode.remove(&inode)).flatten() {
                self.by_lease.retain(|_, other| !Arc::ptr_eq(other, &file));
            }
        }
    }

    pub fn get(&self, lease: CacheLease) -> Option<Arc<File>> {
        self.by_lease.get(&lease).cloned()
    }
}
