//! Keeping a program's files in memory, so that no process that runs it waits for a disk or a server in a page fault.

use std::fs::File;
use std::io;

use rustix::mm::{MapFlags, ProtFlags, mlock, mmap, munmap};

use crate::{maps, procfs};

/// Further mappings of what this process maps privately: its program and libraries. Its own would not do, since a page of data
/// that it has changed is no longer the one with which the next process begins.
pub struct LockedProgram {
    /// The address and the length of each.
    parts: Vec<(usize, usize)>,
    /// This process's resident pages of files, when all parts were last known to be among them.
    resident_bytes: Option<u64>,
}

impl LockedProgram {
    /// Nothing is locked before `renew`. Needs root.
    pub fn map() -> io::Result<Self> {
        let mut program = Self { parts: Vec::new(), resident_bytes: None };
        for region in maps::list(own_pid())?.into_iter().filter(|region| region.inode != 0 && !region.shared) {
            let file = File::open(format!("/proc/self/map_files/{:x}-{:x}", region.range.start, region.range.end))?;
            let len = (region.range.end - region.range.start).min(file.metadata()?.len().saturating_sub(region.offset));
            if len > 0 && region.protection != libc::PROT_NONE {
                let (anywhere, len) = (std::ptr::null_mut(), len as usize);
                // SAFETY: the kernel chooses an address that is free.
                let start = unsafe { mmap(anywhere, len, ProtFlags::READ, MapFlags::PRIVATE, file, region.offset) }?;
                program.parts.push((start as usize, len));
            }
        }
        Ok(program)
    }

    /// Reads and locks the pages, if any may be missing. A file server's client drops even locked ones when the file's times change.
    pub fn renew(&mut self) -> io::Result<()> {
        let resident_bytes = procfs::file_and_untouched_bytes(own_pid()).map(|(bytes, _)| bytes);
        if std::mem::replace(&mut self.resident_bytes, resident_bytes) == resident_bytes {
            return Ok(());
        }
        // SAFETY: these are its own mappings, and their bytes stay as they are.
        Ok(self.parts.iter().try_for_each(|(start, len)| unsafe { mlock(*start as *mut _, *len) })?)
    }
}

impl Drop for LockedProgram {
    fn drop(&mut self) {
        for (start, len) in &self.parts {
            // SAFETY: nothing refers to the pages.
            let _ = unsafe { munmap(*start as *mut _, *len) };
        }
    }
}

fn own_pid() -> i32 {
    std::process::id() as i32
}
