//! The files that hosts have been given, kept open so that a replay can read from them again what a body has read.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use anyhow::ensure;
use roam_protocol::fscache::CacheLease;
use rustix::process::{Resource, getrlimit};

const MOST_FILES: u64 = 8192;
const MOST_LEASES: usize = 1 << 18;

#[derive(Default)]
pub struct KeptFiles {
    by_lease: HashMap<CacheLease, Arc<File>>,
    by_inode: HashMap<(u64, u64), Arc<File>>,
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

    pub fn get(&self, lease: CacheLease) -> Option<Arc<File>> {
        self.by_lease.get(&lease).cloned()
    }
}
