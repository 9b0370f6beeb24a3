//! What has happened to this home's jobs lately. Everything is kept, and given out, with its user's ID.
//!
//! Jobs and losses are also in `job_files`, from which the next daemon takes them. A file goes when its job is forgotten here.

use std::collections::{BTreeMap, BTreeSet};

use roam_protocol::job_file::Entry;
use roam_protocol::listing::{Event, EventKind, JobRow};
use tokio::sync::broadcast;

use crate::fair_log::{FairLog, User};
use crate::job_files::SavedJob;
use crate::metrics::Totals;

const EVENT_LIMIT: usize = 20_000;
/// A reason may hold the name of a user's file, and an event counts once more for each time that its texts are this long.
/// With this, all events together still fit in one reply.
const TEXT_BYTES: usize = 1024;
/// Losses are also kept apart, so that a night of moves does not push them out.
const LOSS_LIMIT: usize = 8_192;
/// For the files of jobs that have ended. One of 2,000 processes takes about a megabyte.
const FILE_LIMIT_BYTES: usize = 256 << 20;
const FINISHED_JOB_LIMIT: usize = 1_000;
/// A follower that is further behind than this is told so, and dropped.
const FOLLOWER_LAG_LIMIT: usize = 4_096;

pub struct History {
    pub totals: Totals,
    events: FairLog<Event>,
    losses: Losses,
    /// The processes that died with their keeper or their home.
    unfinished: Losses,
    finished: FairLog<JobRow>,
    /// Jobs whose keepers outlived the daemon before, and have not come to this one.
    unheard: BTreeMap<u64, (User, JobRow)>,
    /// Made for the first follower, since its buffer is allocated at once.
    followers: Option<broadcast::Sender<(u32, Event)>>,
}

/// A loss that has to make room gives up its command first, which may be a thousand times as long as the rest.
struct Losses {
    whole: FairLog<Event>,
    bare: FairLog<Event>,
    /// The jobs of which only their files have all the losses.
    overflowed: BTreeSet<u64>,
}

impl Default for Losses {
    fn default() -> Self {
        Self { whole: FairLog::new(LOSS_LIMIT), bare: FairLog::new(LOSS_LIMIT), overflowed: BTreeSet::new() }
    }
}

impl Losses {
    fn push(&mut self, user: User, loss: Event, size: usize) {
        for (user, older) in self.whole.push(user, loss, size) {
            let dropped = self.bare.push(user, Event { command: None, directory: None, ..older }, 1);
            self.overflowed.extend(dropped.iter().map(|(_, loss)| loss.job));
        }
    }

    fn iter(&self) -> impl DoubleEndedIterator<Item = (u32, &Event)> {
        self.bare.iter().chain(self.whole.iter())
    }
}

impl Default for History {
    fn default() -> Self {
        Self {
            totals: Totals::default(),
            events: FairLog::new(EVENT_LIMIT),
            losses: Losses::default(),
            unfinished: Losses::default(),
            finished: FairLog::new(FILE_LIMIT_BYTES),
            unheard: BTreeMap::new(),
            followers: None,
        }
    }
}

impl History {
    /// In the metrics and the log.
    pub fn tell_event(&mut self, event: &Event) {
        self.totals.count(event);
        if let Event { kind: EventKind::Lost, job, pid, from: Some(host), reason, .. } = event {
            tracing::warn!(job, %pid, %host, reason = cut(reason), "a process was lost");
        }
    }

    pub fn record(&mut self, user: User, event: Event) {
        self.tell_event(&event);
        if self.followers.as_ref().is_some_and(|followers| followers.send((user.uid, event.clone())).is_err()) {
            self.followers = None;
        }
        self.keep(user, event);
    }

    /// The same for losses that this daemon may have heard of.
    pub fn catch_up(&mut self, user: User, losses: impl IntoIterator<Item = Event>) {
        for loss in losses {
            if !self.has_loss(&loss) {
                self.record(user, loss);
            }
        }
    }

    /// A loss while there was no daemon is heard of twice: from the job's file, and from its keeper.
    fn has_loss(&self, event: &Event) -> bool {
        let is_same =
            |loss: &Event| (loss.job, loss.pid) == (event.job, event.pid) && (loss.time - event.time).abs() < 1e-3;
        self.losses.iter().any(|(_, loss)| is_same(loss))
    }

    /// For an event that is no news.
    pub fn keep(&mut self, user: User, mut event: Event) {
        event.reason = cut(&event.reason).to_owned();
        let size = 1 + event.text_bytes() / TEXT_BYTES;
        if event.kind == EventKind::Lost {
            if self.has_loss(&event) {
                return;
            }
            self.losses.push(user, event.clone(), size);
        }
        self.events.push(user, event, size);
    }

    pub fn keep_unfinished(&mut self, user: User, events: Vec<Event>) {
        for event in events {
            let size = 1 + event.text_bytes() / TEXT_BYTES;
            self.unfinished.push(user, event, size);
        }
    }

    /// Takes over what an earlier daemon knew. Returns the jobs that are forgotten to make room.
    pub fn restore(&mut self, mut jobs: Vec<SavedJob>) -> Vec<u64> {
        // The first to have ended is the first to be forgotten.
        jobs.sort_by(|one, other| one.row.ended.unwrap_or(0.0).total_cmp(&other.row.ended.unwrap_or(0.0)));
        let losses = jobs.iter_mut().flat_map(|job| job.losses.drain(..).map(|loss| (job.user, loss)));
        let mut losses: Vec<_> = losses.collect();
        losses.sort_by(|(_, one), (_, other)| one.time.total_cmp(&other.time));
        losses.into_iter().for_each(|(user, loss)| self.keep(user, loss));
        jobs.iter_mut().for_each(|job| self.keep_unfinished(job.user, std::mem::take(&mut job.unfinished)));
        jobs.into_iter().flat_map(|SavedJob { user, row, bytes, .. }| self.keep_job(user, row, bytes)).collect()
    }

    pub fn events(&self) -> impl DoubleEndedIterator<Item = (u32, &Event)> {
        self.events.iter()
    }

    pub fn losses(&self) -> impl DoubleEndedIterator<Item = (u32, &Event)> {
        self.losses.iter()
    }

    /// The oldest first.
    pub fn lost_and_unfinished(&self) -> Vec<(u32, &Event)> {
        let mut all = Vec::from_iter(self.losses.iter().chain(self.unfinished.iter()));
        all.sort_by(|(_, one), (_, other)| one.time.total_cmp(&other.time));
        all
    }

    /// The jobs that have more of those in their files.
    pub fn overflowed(&self) -> BTreeSet<u64> {
        &self.losses.overflowed | &self.unfinished.overflowed
    }

    /// What a job's file should have between its head and its end.
    pub fn entries_of(&self, job: u64) -> Vec<Entry> {
        let of_job = |(_, event): (u32, &Event)| (event.job == job).then(|| event.clone());
        let losses = self.losses.iter().filter_map(of_job).map(Entry::Loss);
        losses.chain(self.unfinished.iter().filter_map(of_job).map(Entry::Unfinished)).collect()
    }

    /// Every event from now on.
    pub fn follow(&mut self) -> broadcast::Receiver<(u32, Event)> {
        self.followers.get_or_insert_with(|| broadcast::Sender::new(FOLLOWER_LAG_LIMIT)).subscribe()
    }

    /// Returns the jobs that are forgotten to make room.
    pub fn finish(&mut self, user: User, row: JobRow, file_bytes: u64) -> Vec<u64> {
        self.tell_end(&row);
        self.keep_job(user, row, file_bytes)
    }

    /// In the metrics and the log.
    pub fn tell_end(&mut self, row: &JobRow) {
        self.totals.add(row);
        let JobRow { job, user: name, status, processes, lost, moves, .. } = row;
        let cpu_seconds = row.cpu_seconds.round();
        tracing::info!(job, user = name, status, processes, lost, moves, cpu_seconds, "a job has ended");
    }

    fn keep_job(&mut self, user: User, row: JobRow, file_bytes: u64) -> Vec<u64> {
        self.unheard.remove(&row.job);
        if row.running {
            self.unheard.insert(row.job, (user, row));
            return Vec::new();
        }
        let size = (file_bytes as usize).max(FILE_LIMIT_BYTES / FINISHED_JOB_LIMIT);
        let forgotten = Vec::from_iter(self.finished.push(user, row, size).into_iter().map(|(_, row)| row.job));
        for losses in [&mut self.losses, &mut self.unfinished] {
            losses.overflowed.retain(|job| !forgotten.contains(job));
        }
        forgotten
    }

    /// The job's keeper has come, and speaks for it from now on.
    pub fn hear_from(&mut self, job: u64) {
        self.unheard.remove(&job);
    }

    pub fn unheard(&self) -> impl Iterator<Item = &(User, JobRow)> {
        self.unheard.values()
    }

    /// All but those that have a keeper here.
    pub fn jobs(&self) -> impl Iterator<Item = (u32, &JobRow)> {
        self.unheard().map(|(user, row)| (user.uid, row)).chain(self.finished.iter())
    }
}

fn cut(reason: &str) -> &str {
    &reason[..reason.floor_char_boundary(TEXT_BYTES)]
}
