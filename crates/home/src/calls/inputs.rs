//! Duplicates of the descriptors that a guest reads on its host, by which a link thread moves their positions.
//!
//! Each call home is preceded by those positions. If they went to the tracing thread, the call would have to follow them there.
//! Like a `Duplicate`, one is closed before any call that could close its descriptor, and before its process's task does anything.

use std::fs::File;
use std::io::{Seek, SeekFrom};

use roam_os::task::{borrow_descriptor, cached_status};
use roam_protocol::Pid;
use rustix::fs::FileType;

use super::duplicate::Affected;

/// For each process. One that reads more files between two calls is left to the tracing thread.
const MOST_INPUTS: usize = 3;

/// The most recently opened first.
#[derive(Default)]
pub struct Inputs(Vec<(i32, File)>);

impl Inputs {
    /// Says whether it has set them all.
    pub fn seek(&mut self, pid: Pid, positions: &[(i32, u64)]) -> bool {
        let seek = |&(descriptor, position): &(i32, u64)| {
            self.find_or_open(pid, descriptor).is_some_and(|mut file| file.seek(SeekFrom::Start(position)).is_ok())
        };
        positions.len() <= MOST_INPUTS && positions.iter().all(seek)
    }

    pub fn forget(&mut self, affected: Affected) {
        self.0.retain(|(descriptor, _)| !affected.covers(*descriptor));
    }

    fn find_or_open(&mut self, pid: Pid, descriptor: i32) -> Option<&File> {
        let at = self.0.iter().position(|(known, _)| *known == descriptor);
        if at.is_none() {
            let file = File::from(borrow_descriptor(pid.0, descriptor).ok()?);
            FileType::from_raw_mode(cached_status(&file, "").ok()?.stx_mode.into()).is_file().then_some(())?;
            self.0.truncate(MOST_INPUTS - 1);
            self.0.insert(0, (descriptor, file));
        }
        Some(&self.0[at.unwrap_or(0)].1)
    }
}
