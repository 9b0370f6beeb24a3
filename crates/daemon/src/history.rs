//! What has happened to this home's jobs lately.

use std::collections::{BTreeMap, VecDeque};

use roam_protocol::listing::{Event, JobRow};
use tokio::sync::broadcast;

const EVENT_LIMIT: usize = 20_000;
const FINISHED_JOB_LIMIT: usize = 1_000;
/// A follower that is further behind than this is told so, and dropped.
const FOLLOWER_LAG_LIMIT: usize = 4_096;

#[derive(Default)]
pub struct History {
    events: VecDeque<Event>,
    finished: BTreeMap<u64, JobRow>,
    /// Made for the first follower, since its buffer is allocated at once.
    followers: Option<broadcast::Sender<Event>>,
}

impl History {
    pub fn record(&mut self, event: Event) {
        if self.followers.as_ref().is_some_and(|followers| followers.send(event.clone()).is_err()) {
            self.followers = None;
        }
        if self.events.len() == EVENT_LIMIT {
            self.events.pop_front();
        }
        self.events.push_back(event);
    }

    pub fn events(&self) -> Vec<Event> {
        self.events.iter().cloned().collect()
    }

    /// Every event from now on.
    pub fn follow(&mut self) -> broadcast::Receiver<Event> {
        self.followers.get_or_insert_with(|| broadcast::Sender::new(FOLLOWER_LAG_LIMIT)).subscribe()
    }

    pub fn finish(&mut self, row: JobRow) {
        if self.finished.len() == FINISHED_JOB_LIMIT {
            self.finished.pop_first();
        }
        self.finished.insert(row.job, JobRow { running: false, ..row });
    }

    pub fn finished(&self) -> impl Iterator<Item = &JobRow> {
        self.finished.values()
    }
}
