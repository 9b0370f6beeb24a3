//! Which of a process's descriptors share their position with no other. Only those may be read and moved on a host.
//!
//! The kernel does not say. But a descriptor comes to be shared only by a fork, by a Unix socket, or by `pidfd_getfd`,
//! and the keeper sees each of these. So it notes which files were open at the last fork: any other is the process's own.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use roam_os::locked::Locked;
use roam_os::task::{Task, borrow_descriptor};
use roam_protocol::Pid;
use roam_protocol::fscache::MOST_DESCRIPTORS;
use rustix::fs::{AtFlags, FileType, statat};
use rustix::net::{AddressFamily, sockopt};
use tokio::time::Instant;

use super::mounts::Inode;

/// A survey takes about 20 µs. Those of processes that may never leave are made this often at most, after a first burst.
const SURVEY_GAP: Duration = Duration::from_millis(10);
const BURST: u32 = 64;

/// A file's device and inode.
type Key = (u64, u64);

/// The files that it may have open through a shared descriptor. By default, that is any file.
#[derive(Clone, Default)]
pub struct SharedFiles(Option<Arc<HashSet<Key>>>);

impl SharedFiles {
    /// For a stopped process, of whose descriptors only `unshared` are known to be so.
    pub fn survey(pid: Pid, unshared: &[i32]) -> Self {
        let shared = |(descriptor, file)| (!unshared.contains(&descriptor)).then_some(file);
        Self(open_files(pid).map(|files| Arc::new(files.into_iter().filter_map(shared).collect())))
    }

    pub fn is_known(&self) -> bool {
        self.0.is_some()
    }

    /// For a stopped process.
    pub fn unshared(&self, pid: Pid) -> Vec<i32> {
        let Some((shared, files)) = self.0.as_ref().and_then(|shared| Some((shared, open_files(pid)?))) else {
            return Vec::new();
        };
        // Two descriptors of one file may be duplicates.
        let is_single = |file: &Key| files.iter().filter(|(_, other)| other == file).count() == 1;
        files.iter().filter(|(_, file)| !shared.contains(file) && is_single(file)).map(|(number, _)| *number).collect()
    }
}

/// Limits the surveys of processes that may never leave.
#[derive(Default)]
pub struct SurveyBudget {
    spent_until: Locked<Option<Instant>>,
}

impl SurveyBudget {
    pub fn try_spend(&self) -> bool {
        let now = Instant::now();
        let until = self.spent_until.get().map_or(now, |until| until.max(now)) + SURVEY_GAP;
        (until <= now + BURST * SURVEY_GAP).then(|| self.spent_until.set(Some(until))).is_some()
    }
}

/// Whether it has a plain file open only for reading.
pub fn has_input_file(Pid(pid): Pid) -> bool {
    let Ok(process) = Task::of(pid) else { return false };
    open_descriptors(&process).iter().flatten().any(|(number, inode)| inode.is_file() && is_input(&process, *number))
}

/// Whether the descriptor is open only for reading. Its link has the mode in which it was opened.
pub fn is_input(process: &Task, descriptor: i32) -> bool {
    statat(process, format!("fd/{descriptor}"), AtFlags::SYMLINK_NOFOLLOW)
        .is_ok_and(|link| link.st_mode & 0o600 == 0o400)
}

/// Its plain files. `None` if it has too many descriptors, or could send and receive them.
fn open_files(Pid(pid): Pid) -> Option<Vec<(i32, Key)>> {
    let mut files = Vec::new();
    for (descriptor, inode) in open_descriptors(&Task::of(pid).ok()?)? {
        let family = || sockopt::socket_domain(borrow_descriptor(pid, descriptor).ok()?).ok();
        if inode.kind == FileType::Socket && family()? == AddressFamily::UNIX {
            return None;
        } else if inode.is_file() {
            files.push((descriptor, (inode.device, inode.number)));
        }
    }
    Some(files)
}

fn open_descriptors(process: &Task) -> Option<Vec<(i32, Inode)>> {
    let numbers: Vec<_> = process.descriptors().ok()?.take(MOST_DESCRIPTORS + 1).collect();
    (numbers.len() <= MOST_DESCRIPTORS).then_some(())?;
    numbers.into_iter().map(|number| Some((number, process.descriptor_status(number).ok()?.into()))).collect()
}
