//! How much of the cache's disk the jobs of one user keep from being freed.
//!
//! Each link lists the files that it has opened, in a file that it keeps locked. So runners can add up each other's lists
//! without the daemon, and the list of one that has crashed counts for nothing. A runner cannot tell when the last mapping
//! of a file goes, so a file counts until the link ends.

use std::cell::{OnceCell, RefCell};
use std::collections::{HashMap, HashSet};
use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use roam_protocol::image::{Audience, FileId};
use roam_protocol::local::RunnerSpec;
use tempfile::NamedTempFile;

pub struct Holdings {
    /// Has the lists of this job's user. It is beside the daemon's socket, and so takes nothing of the disk.
    folder: PathBuf,
    /// Lines of a name and a length. A later line for the same name replaces an earlier one.
    list: OnceCell<NamedTempFile>,
    held: RefCell<HashSet<FileId>>,
    /// Names private files, of which each link has copies of its own.
    secret: RandomState,
}

impl Holdings {
    pub fn new(spec: &RunnerSpec) -> Self {
        let folder =
            spec.node.daemon_socket.with_extension("holdings").join(format!("{}-{}", spec.home, spec.key.uid()));
        Self { folder, list: OnceCell::new(), held: RefCell::default(), secret: RandomState::new() }
    }

    /// Returns whether the file is new to this link.
    pub fn add(&self, id: FileId) -> io::Result<bool> {
        if self.held.borrow().contains(&id) {
            return Ok(false);
        }
        self.note(id, id.len)?;
        Ok(self.held.borrow_mut().insert(id))
    }

    pub fn remove(&self, id: FileId) -> io::Result<()> {
        self.held.borrow_mut().remove(&id);
        self.note(id, 0)
    }

    /// A public file counts once, however many of the user's jobs have it.
    pub fn users_bytes(&self) -> io::Result<u64> {
        let mut files = HashMap::new();
        for path in fs::read_dir(&self.folder)?.flatten().map(|entry| entry.path()) {
            let Ok(list) = File::open(&path) else { continue };
            if list.try_lock_shared().is_ok() {
                let _ = fs::remove_file(path);
                continue;
            }
            let text = io::read_to_string(list)?;
            let lines = text.lines().filter_map(|line| line.split_once(' '));
            let latest: HashMap<_, u64> = lines.map(|(name, len)| (name, len.parse().unwrap_or(0))).collect();
            files.extend(latest.into_iter().filter(|(_, len)| *len > 0).map(|(name, len)| (name.to_owned(), len)));
        }
        Ok(files.into_values().fold(0, u64::saturating_add))
    }

    fn note(&self, id: FileId, len: u64) -> io::Result<()> {
        let name =
            if id.audience == Audience::Everyone { id.to_string() } else { self.secret.hash_one(id).to_string() };
        self.set(&name, len)
    }

    /// `name` has no space in it, and is not used by another link for other contents.
    pub fn set(&self, name: &str, len: u64) -> io::Result<()> {
        self.list()?.write_all(format!("{name} {len}\n").as_bytes())
    }

    fn list(&self) -> io::Result<&File> {
        if let Some(list) = self.list.get() {
            return Ok(list.as_file());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        // Locked before it has a name, or another runner could take it for abandoned.
        let file = tempfile::NamedTempFile::new_in(self.folder.join(".."))?;
        file.as_file().lock()?;
        let list = tempfile::Builder::new()
            .make_in(&self.folder, |path| fs::hard_link(file.path(), path).and_then(|()| file.as_file().try_clone()))?;
        Ok(self.list.get_or_init(|| list).as_file())
    }
}
