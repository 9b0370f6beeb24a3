//! The files that hosts have been given, kept so that a replay can read from them again what a body has read.
//!
//! A file is kept open only while no program can tell. After that it is kept as a copy in memory, or else by its name.
//! A replay checks each read against the log's digest, so a name that leads elsewhere by then gives it no wrong bytes.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::ensure;
use parking_lot::Mutex;
use roam_os::disk::HeldFile;
use roam_os::room::may_hold;
use roam_os::task::{path_of, reopen};
use roam_os::writers::inspect::has_lease;
use roam_protocol::fscache::CacheLease;
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create, sendfile};
use rustix::process::{Resource, getrlimit};

use super::files::LargeFiles;
use super::mounts::Inode;

const MOST_FILES: u64 = 8192;
const MOST_COPIED_BYTES: u64 = 64 << 20;
const SWEEP_PERIOD: Duration = Duration::from_secs(2);
const MOST_LEASES: usize = 1 << 18;

#[derive(Default)]
pub struct KeptFiles {
    all: Vec<Arc<Kept>>,
    by_lease: HashMap<CacheLease, Arc<Kept>>,
    /// Once a file is closed, its number may become another's.
    open: HashMap<(u64, u64), Arc<Kept>>,
    large: LargeFiles,
    grants: u64,
    swept: Option<Instant>,
}

struct Kept {
    form: Mutex<Form>,
    /// The number of its latest grant.
    granted: AtomicU64,
    readers: FilePin,
}

#[derive(Clone)]
pub enum Form {
    Open(Arc<HeldFile>),
    Copy(Arc<HeldFile>),
    Name(PathBuf, Inode),
    Lost,
}

/// Which files are to be closed.
#[derive(Clone, Copy, PartialEq)]
pub enum Sweep {
    /// Those that have been deleted, or whose disk is short of room.
    InTheWay,
    All,
}

/// The kept files of one moment, for work that must not hold up the cache.
pub struct Listed(Vec<Arc<Kept>>);

/// A log holds one for each file that it would have to read again.
pub type FilePin = Arc<()>;

impl KeptFiles {
    /// A file that cannot be kept must not be granted. Its reads then go home, and their bytes into the log.
    pub fn keep(&mut self, lease: CacheLease, file: Arc<HeldFile>) -> anyhow::Result<()> {
        let most = getrlimit(Resource::Nofile).current.map_or(MOST_FILES, |files| MOST_FILES.min(files / 4));
        let inode = file.metadata().map(|status| (status.dev(), status.ino()))?;
        ensure!(self.by_lease.len() < MOST_LEASES);
        if !self.open.get(&inode).is_some_and(|kept| kept.is_open()) {
            ensure!((self.all.len() as u64) < most);
            self.large.note(&file);
            let kept = Arc::new(Kept { form: Form::Open(file).into(), granted: 0.into(), readers: FilePin::default() });
            self.all.push(kept.clone());
            self.open.insert(inode, kept);
        }
        let kept = &self.open[&inode];
        self.grants += 1;
        kept.granted.store(self.grants, Relaxed);
        self.by_lease.insert(lease, kept.clone());
        Ok(())
    }

    /// Whether it is time for a sweep.
    pub fn take_turn(&mut self) -> bool {
        self.swept.is_none_or(|at| at.elapsed() >= SWEEP_PERIOD).then(|| self.swept = Some(Instant::now())).is_some()
    }

    pub fn holds_large_deleted(&self) -> bool {
        self.large.has_deleted()
    }

    pub fn all(&self) -> Listed {
        Listed(self.all.clone())
    }

    pub fn forget_closed(&mut self) {
        self.open.retain(|_, kept| kept.is_open());
        if self.all.extract_if(.., |kept| kept.is_lost()).count() > 0 {
            self.by_lease.retain(|_, kept| !kept.is_lost());
        }
    }

    pub fn pin(&self, lease: CacheLease) -> Option<FilePin> {
        self.by_lease.get(&lease).map(|kept| kept.readers.clone())
    }

    pub fn get(&self, lease: CacheLease) -> Option<Form> {
        self.by_lease.get(&lease).map(|kept| kept.form())
    }
}

impl Kept {
    fn form(&self) -> Form {
        self.form.lock().clone()
    }

    fn is_open(&self) -> bool {
        matches!(*self.form.lock(), Form::Open(_))
    }

    fn is_lost(&self) -> bool {
        matches!(*self.form.lock(), Form::Lost)
    }
}

impl Listed {
    /// Waits for the disk. The room for copies is first for files that logs have read: those without a name, and then the smallest.
    /// What is left is for those granted last, whose reads may be on their way.
    pub fn close(self, sweep: Sweep) {
        let mut closing = Vec::new();
        for kept in &self.0 {
            let (Form::Open(file) | Form::Copy(file)) = kept.form() else { continue };
            let has_name = !file.is_deleted();
            if !has_name || sweep == Sweep::All || !may_hold(&file) {
                let unread = (Arc::strong_count(&kept.readers) == 1).then(|| Reverse(kept.granted.load(Relaxed)));
                closing.push(((unread, has_name, file.metadata().map_or(u64::MAX, |it| it.len())), kept, file));
            }
        }
        closing.sort_unstable_by_key(|(rank, ..)| *rank);
        let mut room_bytes = MOST_COPIED_BYTES;
        for ((_, has_name, len), kept, file) in closing {
            let fits = room_bytes.checked_sub(len).inspect(|left_bytes| room_bytes = *left_bytes).is_some();
            // A name does not serve every replay, and the file takes no room of its own until it is deleted.
            let stays_open = !fits && has_name && sweep != Sweep::All;
            if !stays_open && (!fits || kept.is_open()) {
                let copy = fits.then(|| Form::copy_of(&file, len).ok()).flatten();
                let form = copy.or_else(|| Form::name_of(&file).ok().filter(|_| has_name));
                *kept.form.lock() = form.unwrap_or(Form::Lost);
            }
        }
    }
}

impl Form {
    fn name_of(file: &HeldFile) -> io::Result<Self> {
        Ok(Self::Name(fs::read_link(path_of(file))?, Inode::of(file)?))
    }

    fn copy_of(file: &HeldFile, len: u64) -> io::Result<Self> {
        let (copy, mut offset) = (File::from(memfd_create("roam-kept", MemfdFlags::CLOEXEC)?), 0);
        while let left @ 1.. = len.saturating_sub(offset)
            && sendfile(&copy, file, Some(&mut offset), left as usize)? > 0
        {}
        Ok(Self::Copy(Arc::new(copy.into())))
    }

    /// Waits for the disk. To open a file by its name would break an `F_SETLEASE`, so one that has such a lease is done without.
    pub fn open(self) -> Option<Arc<HeldFile>> {
        match self {
            Self::Open(file) | Self::Copy(file) => Some(file),
            Self::Name(name, inode) => {
                let place = rustix::fs::open(name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
                let found = Inode::of(&place).ok()?;
                let is_same = found.is_file() && (found.device, found.number) == (inode.device, inode.number);
                (is_same && !has_lease(place.as_fd()).ok()?).then_some(())?;
                Some(Arc::new(reopen(place, OFlags::RDONLY | OFlags::NONBLOCK).ok()?.into()))
            }
            Self::Lost => None,
        }
    }
}
