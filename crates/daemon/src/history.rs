//! What has happened to this home's jobs lately.

use std::collections::{BTreeMap, VecDeque};

use roam_protocol::listing::{Event, EventKind, JobRow};
use roam_protocol::timeline::Timeline;
use tokio::sync::broadcast;

use crate::metrics::Totals;

const EVENT_LIMIT: usize = 20_000;
/// Losses are also kept apart, so that a night of moves does not push them out.
const LOSS_LIMIT: usize = 4_096;
/// For the timelines of jobs that have ended. One of 2,000 processes takes about half a megabyte.
const TIMELINE_LIMIT_BYTES: usize = 8 << 20;
const FINISHED_JOB_LIMIT: usize = 1_000;
/// A follower that is further behind than this is told so, and dropped.
const FOLLOWER_LAG_LIMIT: usize = 4_096;

#[derive(Default)]
pub struct History {
    pub totals: Totals,
    events: VecDeque<Event>,
    losses: VecDeque<Event>,
    finished: BTreeMap<u64, JobRow>,
    /// In the order of their ends, each with its user's ID and its size.
    timelines: VecDeque<(u32, usize, Timeline)>,
    /// Made for the first follower, since its buffer is allocated at once.
    followers: Option<broadcast::Sender<Event>>,
}

impl History {
    pub fn record(&mut self, event: Event) {
        self.totals.count(&event);
        if let Event { kind: EventKind::Lost, job, pid, from: Some(host), reason, .. } = &event {
            tracing::warn!(job, %pid, %host, reason, "a process was lost");
        }
        if self.followers.as_ref().is_some_and(|followers| followers.send(event.clone()).is_err()) {
            self.followers = None;
        }
        if event.kind == EventKind::Lost {
            push(&mut self.losses, event.clone(), LOSS_LIMIT);
        }
        push(&mut self.events, event, EVENT_LIMIT);
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().rev()
    }

    pub fn losses(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.losses.iter()
    }

    pub fn keep_timeline(&mut self, uid: u32, timeline: Timeline) {
        push(&mut self.timelines, (uid, timeline.bytes(), timeline), FINISHED_JOB_LIMIT);
        let mut bytes: usize = self.timelines.iter().map(|(_, bytes, _)| bytes).sum();
        while let Some((_, freed, _)) = self.timelines.pop_front_if(|_| bytes > TIMELINE_LIMIT_BYTES) {
            bytes -= freed;
        }
    }

    /// Each with its user's ID.
    pub fn timelines(&self) -> impl Iterator<Item = (u32, &Timeline)> {
        self.timelines.iter().map(|(uid, _, timeline)| (*uid, timeline))
    }

    pub fn events(&self) -> Vec<Event> {
        self.events.iter().cloned().collect()
    }

    /// Every event from now on.
    pub fn follow(&mut self) -> broadcast::Receiver<Event> {
        self.followers.get_or_insert_with(|| broadcast::Sender::new(FOLLOWER_LAG_LIMIT)).subscribe()
    }

    pub fn finish(&mut self, row: JobRow) {
        self.totals.add(&row);
        let JobRow { job, user, processes, lost, moves, .. } = &row;
        tracing::info!(job, user, processes, lost, moves, cpu_seconds = row.cpu_seconds.round(), "a job has ended");
        if self.finished.len() == FINISHED_JOB_LIMIT {
            self.finished.pop_first();
        }
        self.finished.insert(row.job, JobRow { running: false, ..row });
    }

    pub fn finished(&self) -> impl Iterator<Item = &JobRow> {
        self.finished.values()
    }
}

fn push<T>(queue: &mut VecDeque<T>, item: T, limit: usize) {
    if queue.len() == limit {
        queue.pop_front();
    }
    queue.push_back(item);
}
