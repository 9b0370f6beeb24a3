//! Files in memory that a process has allocated. Linux counts their pages as no process's until they are mapped and touched, so
//! they would look like another program's, for which nobody waits.

use std::collections::HashMap;

use roam_os::procfs::Fields;
use roam_os::task::Task;

use super::Record;
use crate::files::mapped::is_shared_memory;

/// Each costs two calls at every sample.
const MOST_FOLLOWED: usize = 16;

pub struct MemoryFile {
    inode: u64,
    pub len: u64,
    /// Of the pages that it has.
    pub bytes: u64,
}

impl MemoryFile {
    pub fn behind(tid: i32, descriptor: i32) -> Option<Self> {
        let task = Task::of(tid).ok()?;
        task.read_link(&format!("fd/{descriptor}")).ok().filter(|name| is_shared_memory(name))?;
        let status = task.descriptor_status(descriptor).ok()?;
        Some(Self { inode: status.stx_ino, len: status.stx_size, bytes: status.stx_blocks * 512 })
    }
}

impl Record {
    pub fn note_memory_file(&self, descriptor: i32) {
        let mut descriptors = self.sampler.memory_files.borrow_mut();
        if descriptors.len() < MOST_FOLLOWED && !descriptors.contains(&descriptor) {
            descriptors.push(descriptor);
        }
    }

    /// What those that it still has open hold beyond the shared memory that it has touched.
    pub fn untouched_file_bytes(&self) -> u64 {
        let mut files = HashMap::new();
        self.sampler.memory_files.borrow_mut().retain(|descriptor| {
            MemoryFile::behind(self.pid.0, *descriptor).map(|file| files.insert(file.inode, file.bytes)).is_some()
        });
        let touched_bytes = || Fields::of(self.pid.0, "status").map_or(0, |status| status.number("RssShmem", 10) << 10);
        if files.is_empty() { 0 } else { files.values().sum::<u64>().saturating_sub(touched_bytes()) }
    }
}
