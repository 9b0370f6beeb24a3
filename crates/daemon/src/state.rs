//! The little that a daemon remembers from the one before it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

const DRAINING_FILE: &str = "draining";

pub struct State {
    folder: PathBuf,
    jobs: Arc<Mutex<Counter>>,
}

impl State {
    /// Also makes sure that no other daemon uses the folder.
    pub fn open(folder: &Path) -> Result<State> {
        fs::create_dir_all(folder).with_context(|| format!("making {}", folder.display()))?;
        let jobs = Counter::open(&folder.join("last-job"))?;
        jobs.0.try_lock().map_err(|_| anyhow!("another daemon is using {}; stop it first", folder.display()))?;
        Ok(State { folder: folder.to_owned(), jobs: Arc::new(Mutex::new(jobs)) })
    }

    pub async fn next_job(&self) -> Result<u64> {
        let jobs = self.jobs.clone().lock_owned().await;
        spawn_blocking(move || jobs.advance(1))
            .await?
            .with_context(|| format!("numbering the job in {}", self.folder.display()))
    }

    /// A number above that of every earlier daemon of this node, if its clock or its state has held. If not, gossip tells it.
    pub fn next_generation(&self) -> Result<u64> {
        let path = self.folder.join("generation");
        Counter::open(&path)?.advance(unix_millis()).with_context(|| format!("writing {}", path.display()))
    }

    pub fn is_draining(&self) -> bool {
        self.folder.join(DRAINING_FILE).exists()
    }

    pub fn set_draining(&self, draining: bool) -> Result<()> {
        let path = self.folder.join(DRAINING_FILE);
        let changed = match (draining, self.is_draining()) {
            (true, false) => fs::write(&path, ""),
            (false, true) => fs::remove_file(&path),
            _ => Ok(()),
        };
        changed.with_context(|| format!("changing {}", path.display()))
    }
}

pub fn unix_millis() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// A file with one number of fixed width, which is rewritten in place.
struct Counter(File);

impl Counter {
    fn open(path: &Path) -> Result<Counter> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        file.map(Counter).with_context(|| format!("opening {}", path.display()))
    }

    fn advance(&self, at_least: u64) -> Result<u64> {
        let mut text = [0; 20];
        let length = self.0.read_at(&mut text, 0)?;
        let last: u64 = String::from_utf8_lossy(&text[..length]).trim().parse().unwrap_or(0);
        let next = at_least.max(last + 1);
        self.0.write_all_at(format!("{next:20}\n").as_bytes(), 0)?;
        Ok(next)
    }
}
