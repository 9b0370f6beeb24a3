//! The lengths of files that `stat` has given a process since its image. If one is out of date when the process is rewound, that
//! ends at the question. A later change is one that it could have met by running slowly.
//!
//! Programs wait for files to appear, to go, to be touched or to get their first bytes. So none of that counts as a change.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use roam_abi::table::exact::PlainFile;
use roam_os::task::Task;
use roam_os::tracee::Tracee;
use rustix::fs::{OFlags, fstat};

use super::inputs::{MOST_PATHS, find};
use super::own_changes::in_root;
use crate::files::mapped::Identity;

/// Further ones are not owed. A rewinding looks at each.
const MOST_LENGTHS: usize = 1 << 16;

#[derive(Clone, Default)]
pub struct Lengths {
    /// The latest for each path, with how often the process has asked.
    given: HashMap<PathBuf, (u64, u64)>,
    /// The files that the process has changed or renamed itself.
    waived: HashSet<Identity>,
}

impl Lengths {
    pub fn is_empty(&self) -> bool {
        self.given.is_empty()
    }

    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.given.keys()
    }

    pub fn add(&mut self, path: &Path, len: u64, times: u64) {
        if let Some((known, count)) = self.given.get_mut(path) {
            (*known, *count) = (len, *count + times);
        } else if self.given.len() < MOST_LENGTHS {
            self.given.insert(path.to_owned(), (len, times));
        }
    }

    pub fn add_all(&mut self, others: &Self) {
        self.waived.extend(&others.waived);
        others.given.iter().for_each(|(path, (len, times))| self.add(path, *len, *times));
    }

    /// For a process that is being rewound. All stay if their server does not answer.
    pub async fn keep_outdated(&mut self, process: &Task) {
        let mut given = self.given.clone();
        let looking = in_root(process, move |root| {
            let len_at = |path: &Path| Some(fstat(find(root, path, OFlags::empty()).ok()?).ok()?.st_size as u64);
            given.retain(|path, (len, _)| len_at(path) != Some(*len));
            given
        });
        if let Some(outdated) = looking.await {
            self.given = outdated;
        }
    }

    /// Takes in an answer of the second run. Returns false if the first had got another.
    pub fn settle(&mut self, path: &Path, file: Identity, len: u64) -> bool {
        let Some((before, count)) = self.given.get_mut(path) else { return true };
        let (is_same, is_waived) = (*before == len, self.waived.contains(&file));
        *count -= 1;
        if *count == 0 || is_waived {
            self.given.remove(path);
        }
        is_same || is_waived
    }

    pub fn waive(&mut self, file: Identity) {
        if self.is_empty() || self.waived.len() >= MOST_PATHS {
            *self = Self::default();
        } else {
            self.waived.insert(file);
        }
    }

    pub fn waive_under(&mut self, changed: &Path) {
        self.given.retain(|path, _| !path.starts_with(changed));
    }
}

/// The plain file that a call's answer at this address describes, and its length.
pub fn in_answer(thread: &Tracee, nr: u64, address: u64) -> io::Result<Option<(Identity, u64)>> {
    let file = PlainFile::in_status(nr, &thread.read(address, size_of::<libc::stat>())?);
    Ok(file.map(|PlainFile { device, inode, len }| (Identity { device, inode }, len)))
}
