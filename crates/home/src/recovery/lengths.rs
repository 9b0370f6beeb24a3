//! The lengths of files that `stat` has given a process since its image. Like its `inputs`, they are owed to it once it is rewound.
//!
//! Programs wait for files to appear, to go, to be touched or to get their first bytes. So none of that counts as a change.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use roam_abi::table::exact::PlainFile;
use roam_os::tracee::Tracee;

use super::inputs::MOST_PATHS;
use crate::files::mapped::Identity;

#[derive(Clone, Default)]
pub struct Lengths {
    /// Each with how often it was given.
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

    /// Returns false if it had another length before, or there is no room to remember it.
    pub fn add(&mut self, path: &Path, len: u64, times: u64) -> bool {
        if self.given.len() >= MOST_PATHS {
            return false;
        }
        let (known, count) = self.given.entry(path.to_owned()).or_insert((len, 0));
        *count += times;
        *known == len
    }

    pub fn add_all(&mut self, others: &Self) -> bool {
        self.waived.extend(&others.waived);
        others.given.iter().all(|(path, (len, times))| self.add(path, *len, *times))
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
