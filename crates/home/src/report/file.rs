//! The keeper's part of [the job's file](roam_protocol::job_file). Other threads write it, so a slow disk delays no process.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use roam_os::locked::Locked;
use roam_os::procfs::Stat;
use roam_protocol::Pid;
use roam_protocol::job_file::{Entry, ROOM_FOR_END_BYTES};
use roam_protocol::listing::{Event, JobRow};
use roam_protocol::local::KeeperSpec;
use roam_protocol::timeline::Timeline;
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking, spawn_local};

/// Room for some 15,000 losses of ordinary processes. Further ones have as much again, without their commands.
const LOSS_LIMIT_BYTES: usize = 4 << 20;
/// A row is written whenever the job has grown this much older, which makes about 150 in a month.
const AGE_FACTOR: f64 = 1.08;
const DISK_PATIENCE: Duration = Duration::from_secs(2);

pub struct JobFile {
    /// The lock is fair, and so keeps the entries in order.
    writer: Arc<Mutex<Writer>>,
    loss_bytes: Locked<usize>,
    /// The losses that the disk has not taken at the first try, in the order of time. Each stays even once it is written, since a
    /// daemon may have read the file just before.
    late_losses: Arc<Locked<BTreeMap<(u64, i32), Event>>>,
    seconds_at_last_row: Locked<f64>,
}

struct Writer {
    file: File,
    /// What the file begins with, in case the daemon had no room for it.
    head: Vec<u8>,
    /// The entries that the disk has yet to take. Their limits are those of the file.
    unwritten: VecDeque<Vec<u8>>,
}

impl Writer {
    fn add(&mut self, line: Option<Vec<u8>>) -> io::Result<()> {
        self.unwritten.extend(line);
        self.catch_up(ROOM_FOR_END_BYTES)
    }

    /// Each entry is written only if so much room can be reserved behind it.
    fn catch_up(&mut self, room_bytes: u64) -> io::Result<()> {
        let append = |mut file: &File, text: &[u8]| {
            roam_os::disk::reserve_after_end(file, text.len() as u64 + room_bytes)?;
            file.write_all(text)
        };
        if !self.is_begun()? {
            append(&self.file, &self.head).inspect_err(|_| _ = self.file.set_len(0))?;
        }
        while let Some(line) = self.unwritten.front() {
            append(&self.file, line)?;
            self.unwritten.pop_front();
        }
        Ok(())
    }

    fn is_begun(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.len() > 0)
    }
}

impl JobFile {
    pub fn inherit(spec: &KeeperSpec) -> io::Result<Self> {
        let file = io::stdin().as_fd().try_clone_to_owned()?.into();
        let owner = Entry::Owner { uid: spec.uid, account: spec.key.uid(), boot: roam_os::procfs::boot_id() };
        let head = [owner, Entry::Job(spec.first_row())].map(encode).concat();
        let own = std::process::id() as i32;
        let unwritten = VecDeque::from([encode(Entry::Keeper(Pid(own), Stat::of_process(own)?.start_ticks()))]);
        let writer = Arc::new(Mutex::new(Writer { file, head, unwritten }));
        Ok(Self {
            writer,
            loss_bytes: Locked::new(0),
            late_losses: Arc::default(),
            seconds_at_last_row: Locked::new(0.0),
        })
    }

    /// Names the keeper in the file. That starts a thread, so it has to wait until the keeper has its user's credentials.
    pub fn sign(&self) {
        self.add(None);
    }

    pub fn add_loss(&self, loss: &Event) {
        let mut loss = loss.clone();
        if self.loss_bytes.get() > LOSS_LIMIT_BYTES {
            (loss.command, loss.directory) = (None, None);
        }
        let line = encode(Entry::Loss(loss.clone()));
        self.loss_bytes.update(|bytes| bytes + line.len());
        if self.loss_bytes.get() <= 2 * LOSS_LIMIT_BYTES {
            let (late, key) = (self.late_losses.clone(), (loss.time.to_bits(), loss.pid.0));
            late.borrow_mut().insert(key, loss);
            self.work(move |writer| writer.add(Some(line)).map(|()| late.borrow_mut().remove(&key)));
        }
    }

    /// Those that a new daemon may not have found in the file.
    pub fn late_losses(&self) -> Vec<Event> {
        self.late_losses.borrow().values().cloned().collect()
    }

    /// The last of these is all that is known of a job whose home loses its power.
    pub fn add_progress(&self, row: &JobRow) {
        let is_due = row.progress.seconds >= self.seconds_at_last_row.get() * AGE_FACTOR;
        if is_due {
            self.seconds_at_last_row.set(row.progress.seconds);
            self.add(Some(encode(Entry::Job(row.clone()))));
        } else if self.writer.try_lock().is_ok_and(|writer| !writer.unwritten.is_empty()) {
            self.add(None);
        }
    }

    fn add(&self, line: Option<Vec<u8>>) {
        self.work(move |writer| writer.add(line));
    }

    /// Returns the file's length, unless the disk has refused any entry or is too slow. The daemon then adds what is missing.
    pub async fn finish(&self, row: JobRow, timeline: Timeline, must_sync: bool) -> Option<u64> {
        let written = self.work(move |writer| {
            let [end, timeline] = [Entry::Job(row), Entry::Timeline(timeline)].map(encode);
            let caught_up = writer.catch_up(end.len() as u64);
            // The end matters more than the entries before it, but is of no use without the head.
            if !writer.is_begun()? {
                return caught_up.map(|()| 0);
            }
            let file = &mut writer.file;
            file.write_all(&[end, timeline].concat())?;
            // This gives back what is left of the reserved room.
            let bytes = file.metadata()?.len();
            file.set_len(bytes)?;
            if must_sync {
                file.sync_data()?;
            }
            caught_up.map(|()| bytes)
        });
        tokio::time::timeout(DISK_PATIENCE, written).await.ok()?.ok()?
    }

    fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Writer) -> io::Result<T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        let writer = self.writer.clone();
        spawn_local(async move {
            let mut writer = writer.lock_owned().await;
            let outcome = spawn_blocking(move || work(&mut writer)).await.ok()?;
            outcome.inspect_err(|error| tracing::debug!(%error, "the job's file was not written")).ok()
        })
    }
}

fn encode(entry: Entry) -> Vec<u8> {
    format!("\n{}", serde_json::to_string(&entry).expect("entries are plain data")).into_bytes()
}
