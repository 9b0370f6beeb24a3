//! The symbolic links that a process has read since its image. Like its `inputs`, they are owed to it once it is rewound.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, readlinkat};

use super::inputs::{MOST_PATHS, find};

/// Each with its target, and how often that was given.
#[derive(Clone, Default)]
pub struct Links(HashMap<Reading, (Vec<u8>, u64)>);

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Reading {
    pub path: PathBuf,
    /// A longer target is cut to this.
    pub room: usize,
}

impl Links {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns false if it had another target before, or there is no room to remember it.
    pub fn add(&mut self, reading: &Reading, target: &[u8], times: u64) -> bool {
        if self.0.len() >= MOST_PATHS {
            return false;
        }
        let (known, count) = self.0.entry(reading.clone()).or_insert((target.to_vec(), 0));
        *count += times;
        known == target
    }

    pub fn add_all(&mut self, others: &Self) -> bool {
        others.0.iter().all(|(reading, (target, times))| self.add(reading, target, *times))
    }

    /// What this reading has to give, unless the first run had not got so far.
    pub fn take(&mut self, reading: &Reading) -> Option<Vec<u8>> {
        let (target, count) = self.0.get_mut(reading)?;
        *count -= 1;
        if *count == 0 { self.0.remove(reading).map(|(target, _)| target) } else { Some(target.clone()) }
    }

    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.keys().map(|link| &link.path)
    }

    pub fn any_leads_to(&self, path: &Path) -> bool {
        self.0.keys().any(|link| path.starts_with(&link.path))
    }

    pub fn waive_under(&mut self, path: &Path) {
        self.0.retain(|link, _| !link.path.starts_with(path));
    }

    /// Waits for their file servers.
    pub fn are_unchanged(&self, root: &File) -> bool {
        self.0.iter().all(|(link, (target, _))| {
            let now = find(root, &link.path, OFlags::NOFOLLOW).and_then(|place| readlinkat(place, c"", Vec::new()));
            now.is_ok_and(|now| now.as_bytes().iter().take(link.room).eq(target))
        })
    }
}
