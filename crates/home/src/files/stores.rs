//! The files that the job's processes have mapped shared and writable. No watch tells of a store to one, so a private mapping
//! of it cannot be a copy.

use std::collections::HashSet;

use roam_os::locked::Locked;
use roam_os::maps;
use roam_protocol::Pid;

use super::mapped::Identity;

/// No `munmap` at home is seen. So each time that this many more have been noted, those that have gone are looked for.
const SWEEP_FILES: usize = 4096;

#[derive(Default)]
pub struct Stores(Locked<HashSet<Identity>>);

impl Stores {
    /// `processes` lists the job's.
    pub fn note(&self, file: Identity, processes: impl FnOnce() -> Vec<Pid>) {
        let mut files = self.0.borrow_mut();
        if files.insert(file) && files.len().is_multiple_of(SWEEP_FILES) {
            let mapped: HashSet<_> = processes().into_iter().flat_map(inodes_stored_to).collect();
            files.retain(|file| mapped.contains(&file.inode));
        }
    }

    /// Whether one of the `processes` still has such a mapping of the file.
    pub fn may_reach(&self, file: Identity, processes: impl FnOnce() -> Vec<Pid>) -> bool {
        let mut files = self.0.borrow_mut();
        let is_mapped = || processes().into_iter().flat_map(inodes_stored_to).any(|inode| inode == file.inode);
        if files.contains(&file) && !is_mapped() {
            files.remove(&file);
        }
        files.contains(&file)
    }
}

/// A deputy keeps its shared mappings. Some file systems show another device there than in a file's status.
fn inodes_stored_to(process: Pid) -> impl Iterator<Item = u64> {
    // One that has just ended has none.
    let regions = maps::list(process.0).unwrap_or_default().into_iter();
    regions.filter(|region| region.shared && region.protection & libc::PROT_WRITE != 0).map(|region| region.inode)
}
