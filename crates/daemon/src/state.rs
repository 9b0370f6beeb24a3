//! The little that a daemon remembers from the one before it.

use std::cell::Cell;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};

use crate::disk::Disk;

const DRAINING_FILE: &str = "draining";
/// Made when the owner closes the node, and there for as long as that lasts.
pub const CLOSED_FILE: &str = "closed-by-owner";
const SUBFOLDERS: [&str; 2] = ["jobs", "rolls"];
const FILES: [&str; 7] = ["lock", "last-job", "generation", "roster", "roster.new", DRAINING_FILE, CLOSED_FILE];

pub struct State {
    _lock: File,
    folder: PathBuf,
    last_job: Cell<u64>,
    jobs: Arc<Counter>,
    disk: Disk,
}

impl State {
    /// Also makes sure that no other daemon uses the folder.
    pub fn open(folder: &Path) -> Result<State> {
        fs::create_dir_all(folder).with_context(|| format!("making {}", folder.display()))?;
        check_is_own(folder)?;
        // Before a user can take the names. On a full disk they are made when they are needed.
        SUBFOLDERS.iter().for_each(|name| _ = DirBuilder::new().mode(0o700).create(folder.join(name)));
        // Whoever can open a file can lock it. This one has never been open to users, as the counters once were.
        let lock = open_privately(&folder.join("lock"))?;
        lock.try_lock().map_err(|_| anyhow!("another daemon is using {}; stop it first", folder.display()))?;
        let jobs = Counter::open(&folder.join("last-job"))?;
        Ok(State {
            _lock: lock,
            folder: folder.to_owned(),
            last_job: jobs.last()?.into(),
            jobs: Arc::new(jobs),
            disk: Disk::default(),
        })
    }

    /// Has another thread work on the folder. `None` if the disk is too slow, and then the work may or may not be done.
    pub async fn on_disk<T: Send + 'static>(&self, work: impl FnOnce(&Path) -> T + Send + 'static) -> Option<T> {
        let folder = self.folder.clone();
        self.disk.run(move || work(&folder)).await
    }

    /// A number that a hung disk has not saved may be used again after a restart, if its job has ended.
    pub async fn next_job(&self) -> Result<u64> {
        let (job, jobs) = (self.last_job.get() + 1, self.jobs.clone());
        self.note_job(job);
        let saved = self.on_disk(move |_| jobs.advance(job)).await.transpose();
        saved.map(|_| job).with_context(|| format!("numbering the job in {}", self.folder.display()))
    }

    pub fn last_job(&self) -> u64 {
        self.last_job.get()
    }

    pub fn note_job(&self, job: u64) {
        self.last_job.update(|last| last.max(job));
    }

    /// A number above that of every earlier daemon of this node, if its clock or its state has held. If not, gossip tells it.
    pub fn next_generation(&self) -> Result<u64> {
        let path = self.folder.join("generation");
        Counter::open(&path)?.advance(unix_millis()).with_context(|| format!("writing {}", path.display()))
    }

    pub fn is_draining(&self) -> bool {
        is_draining(&self.folder)
    }

    pub async fn set_draining(&self, draining: bool) -> Result<()> {
        self.mark_drain(self.folder.clone(), draining).await
    }

    /// For a successor whose state is in another folder.
    pub async fn pass_drain_to(&self, folder: PathBuf) -> Result<()> {
        let is_draining = self.is_draining();
        self.mark_drain(folder, is_draining).await.or_else(|error| if is_draining { Err(error) } else { Ok(()) })
    }

    async fn mark_drain(&self, folder: PathBuf, draining: bool) -> Result<()> {
        let path = folder.join(DRAINING_FILE);
        let changing = format!("changing {}", path.display());
        let change = move |_: &Path| match (draining, path.exists()) {
            (true, false) => fs::create_dir_all(folder).and_then(|()| fs::write(&path, "")),
            (false, true) => fs::remove_file(&path),
            _ => Ok(()),
        };
        self.on_disk(change)
            .await
            .unwrap_or_else(|| Err(io::Error::other("its disk does not answer")))
            .context(changing)
    }
}

/// The folder may hold other things, but nothing of a user's under a name that the daemon overwrites or empties.
pub fn check_is_own(folder: &Path) -> Result<()> {
    for path in SUBFOLDERS.iter().chain(&FILES).map(|name| folder.join(name)) {
        let is_users = path.symlink_metadata().is_ok_and(|status| status.uid() != 0);
        ensure!(!is_users, "{} belongs to a user; set `state` to a folder that only roam uses", path.display());
    }
    Ok(())
}

pub fn is_draining(folder: &Path) -> bool {
    folder.join(DRAINING_FILE).exists()
}

pub fn unix_millis() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub fn unix_seconds() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

fn open_privately(path: &Path) -> Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
    file.with_context(|| format!("opening {}", path.display()))
}

/// A file with one number of fixed width, which is rewritten in place.
struct Counter(File);

impl Counter {
    fn open(path: &Path) -> Result<Counter> {
        open_privately(path).map(Counter)
    }

    fn last(&self) -> Result<u64> {
        let mut text = [0; 20];
        let length = self.0.read_at(&mut text, 0)?;
        Ok(String::from_utf8_lossy(&text[..length]).trim().parse().unwrap_or(0))
    }

    fn advance(&self, at_least: u64) -> Result<u64> {
        let next = at_least.max(self.last()? + 1);
        self.0.write_all_at(format!("{next:20}\n").as_bytes(), 0)?;
        Ok(next)
    }
}
