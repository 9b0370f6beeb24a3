//! The keeper's part of [the job's file](roam_protocol::job_file). Other threads write it, so a slow disk delays no process.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use roam_os::locked::Locked;
use roam_protocol::job_file::{Entry, ROOM_FOR_END_BYTES};
use roam_protocol::listing::{Event, JobRow};
use roam_protocol::timeline::Timeline;
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking, spawn_local};

/// Room for some 15,000 losses of ordinary processes.
const LOSS_LIMIT_BYTES: usize = 4 << 20;
/// A row is written whenever the job has grown this much older, which makes about 150 in a month.
const AGE_FACTOR: f64 = 1.08;
const DISK_PATIENCE: Duration = Duration::from_secs(2);

pub struct JobFile {
    /// The lock is fair, and so keeps the entries in order.
    file: Arc<Mutex<File>>,
    loss_bytes: Locked<usize>,
    seconds_at_last_row: Locked<f64>,
}

impl JobFile {
    pub fn inherit() -> io::Result<Self> {
        let file = Arc::new(Mutex::new(io::stdin().as_fd().try_clone_to_owned()?.into()));
        Ok(Self { file, loss_bytes: Locked::new(0), seconds_at_last_row: Locked::new(0.0) })
    }

    pub fn add_loss(&self, loss: &Event) {
        let line = encode(Entry::Loss(loss.clone()));
        self.loss_bytes.update(|bytes| bytes + line.len());
        if self.loss_bytes.get() <= LOSS_LIMIT_BYTES {
            self.add(line);
        }
    }

    /// The last of these is all that is known of a job whose home loses its power.
    pub fn add_progress(&self, row: &JobRow) {
        if row.progress.seconds >= self.seconds_at_last_row.get() * AGE_FACTOR {
            self.seconds_at_last_row.set(row.progress.seconds);
            self.add(encode(Entry::Job(row.clone())));
        }
    }

    fn add(&self, line: Vec<u8>) {
        self.work(move |file| {
            roam_os::disk::reserve_after_end(file, line.len() as u64 + ROOM_FOR_END_BYTES)?;
            file.write_all(&line)
        });
    }

    /// Returns the file's length, unless the disk has failed or is too slow.
    pub async fn finish(&self, row: JobRow, timeline: Timeline, must_sync: bool) -> Option<u64> {
        let written = self.work(move |file| {
            file.write_all(&[Entry::Job(row), Entry::Timeline(timeline)].map(encode).concat())?;
            // This gives back what is left of the reserved room.
            let bytes = file.metadata()?.len();
            file.set_len(bytes)?;
            if must_sync {
                file.sync_data()?;
            }
            Ok(bytes)
        });
        tokio::time::timeout(DISK_PATIENCE, written).await.ok()?.ok()?
    }

    fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut File) -> io::Result<T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        let file = self.file.clone();
        spawn_local(async move {
            let mut file = file.lock_owned().await;
            let outcome = spawn_blocking(move || work(&mut file)).await.ok()?;
            outcome.inspect_err(|error| tracing::debug!(%error, "the job's file was not written")).ok()
        })
    }
}

fn encode(entry: Entry) -> Vec<u8> {
    format!("\n{}", serde_json::to_string(&entry).expect("entries are plain data")).into_bytes()
}
