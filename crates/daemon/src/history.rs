//! What has happened to this home's jobs lately. Everything is kept, and given out, with its user's ID.

use roam_protocol::listing::{Event, EventKind, JobRow};
use roam_protocol::local::KeeperSpec;
use roam_protocol::timeline::Timeline;
use tokio::sync::broadcast;

use crate::fair_log::{FairLog, User};
use crate::metrics::Totals;

const EVENT_LIMIT: usize = 20_000;
/// A reason may hold the name of a user's file. With this, all events together still fit in one reply.
const REASON_LIMIT_BYTES: usize = 1024;
/// Losses are also kept apart, so that a night of moves does not push them out.
const LOSS_LIMIT: usize = 4_096;
/// For the timelines of jobs that have ended. One of 2,000 processes takes about half a megabyte.
const TIMELINE_LIMIT_BYTES: usize = 8 << 20;
const FINISHED_JOB_LIMIT: usize = 1_000;
/// A follower that is further behind than this is told so, and dropped.
const FOLLOWER_LAG_LIMIT: usize = 4_096;

pub struct History {
    pub totals: Totals,
    events: FairLog<Event>,
    losses: FairLog<Event>,
    finished: FairLog<JobRow>,
    timelines: FairLog<Timeline>,
    /// Made for the first follower, since its buffer is allocated at once.
    followers: Option<broadcast::Sender<(u32, Event)>>,
}

impl Default for History {
    fn default() -> Self {
        Self {
            totals: Totals::default(),
            events: FairLog::new(EVENT_LIMIT),
            losses: FairLog::new(LOSS_LIMIT),
            finished: FairLog::new(FINISHED_JOB_LIMIT),
            timelines: FairLog::new(TIMELINE_LIMIT_BYTES),
            followers: None,
        }
    }
}

impl History {
    pub fn record(&mut self, spec: &KeeperSpec, mut event: Event) {
        event.reason = event.reason[..event.reason.floor_char_boundary(REASON_LIMIT_BYTES)].to_owned();
        self.totals.count(&event);
        if let Event { kind: EventKind::Lost, job, pid, from: Some(host), reason, .. } = &event {
            tracing::warn!(job, %pid, %host, reason, "a process was lost");
        }
        if self.followers.as_ref().is_some_and(|followers| followers.send((spec.uid, event.clone())).is_err()) {
            self.followers = None;
        }
        if event.kind == EventKind::Lost {
            self.losses.push(whose(spec), event.clone(), 1);
        }
        self.events.push(whose(spec), event, 1);
    }

    pub fn events(&self) -> impl DoubleEndedIterator<Item = (u32, &Event)> {
        self.events.iter()
    }

    pub fn losses(&self) -> impl DoubleEndedIterator<Item = (u32, &Event)> {
        self.losses.iter()
    }

    pub fn keep_timeline(&mut self, spec: &KeeperSpec, timeline: Timeline) {
        // No more of them are kept than of their jobs.
        let bytes = timeline.bytes().max(TIMELINE_LIMIT_BYTES / FINISHED_JOB_LIMIT);
        self.timelines.push(whose(spec), timeline, bytes);
    }

    pub fn timelines(&self) -> impl Iterator<Item = (u32, &Timeline)> {
        self.timelines.iter()
    }

    /// Every event from now on.
    pub fn follow(&mut self) -> broadcast::Receiver<(u32, Event)> {
        self.followers.get_or_insert_with(|| broadcast::Sender::new(FOLLOWER_LAG_LIMIT)).subscribe()
    }

    pub fn finish(&mut self, spec: &KeeperSpec, row: JobRow) {
        self.totals.add(&row);
        let JobRow { job, user, processes, lost, moves, .. } = &row;
        tracing::info!(job, user, processes, lost, moves, cpu_seconds = row.cpu_seconds.round(), "a job has ended");
        self.finished.push(whose(spec), JobRow { running: false, ..row }, 1);
    }

    pub fn finished(&self) -> impl Iterator<Item = (u32, &JobRow)> {
        self.finished.iter()
    }
}

fn whose(job: &KeeperSpec) -> User {
    User { uid: job.uid, account: job.key.uid() }
}
