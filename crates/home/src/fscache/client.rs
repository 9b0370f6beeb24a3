//! One host as the cache's server sees it.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use roam_net::channel::Outbox;
use roam_protocol::fscache::{CacheLease, ToCache};
use roam_protocol::link::ToHost;
use tokio::sync::{Notify, Semaphore};

pub(super) const UNTOLD_CHANGE: &str = "a guest of that host has yet to be told of a change";
const MOST_READS_AT_ONCE: usize = 4;
/// With more messages than this waiting for the link, no contents are added.
const SHORT_QUEUE: usize = 64;
/// A link that has ended takes nothing more.
const LINK_PATIENCE: Duration = Duration::from_secs(1);

pub struct CacheClient {
    pub(super) outbox: Outbox<ToHost>,
    revocations: AtomicU64,
    /// See `ToHome::Passed`.
    passed: AtomicU64,
    /// The kinds of rights that its guests have had. It is told nothing that was learnt with others.
    pub(super) rights: Mutex<HashSet<u32>>,
    /// Each ask that has no reply yet holds a reference.
    pub(super) asks: Arc<()>,
    /// How many it has been given. One task at a time gives it more.
    pub(super) pieces_of_trail: tokio::sync::Mutex<usize>,
    pub(super) reading: Semaphore,
    fetches: Mutex<VecDeque<(CacheLease, Range<u64>)>>,
    has_fetch: Notify,
}

impl CacheClient {
    pub fn new(outbox: Outbox<ToHost>) -> Self {
        let (revocations, passed, rights, asks, pieces_of_trail, fetches, has_fetch) = Default::default();
        let reading = Semaphore::new(MOST_READS_AT_ONCE);
        Self { outbox, revocations, passed, rights, asks, pieces_of_trail, reading, fetches, has_fetch }
    }

    /// The messages that wait to be sent to it, or to be answered.
    pub fn backlog(&self) -> usize {
        self.outbox.len() + self.fetches.lock().len() + Arc::strong_count(&self.asks) - 1
    }

    pub fn set_passed(&self, revocations: u64) {
        self.passed.store(revocations, SeqCst);
    }

    pub(super) fn passed(&self) -> u64 {
        self.passed.load(SeqCst)
    }

    pub(super) async fn wait_while_behind(&self) -> anyhow::Result<()> {
        if self.outbox.len() > SHORT_QUEUE {
            tokio::time::timeout(LINK_PATIENCE, self.outbox.passed()).await?;
        }
        Ok(())
    }

    pub fn fetch(&self, file: CacheLease, blocks: Range<u64>) {
        self.fetches.lock().push_back((file, blocks));
        self.has_fetch.notify_one();
    }

    pub(super) async fn next_fetch(&self) -> (CacheLease, Range<u64>) {
        loop {
            if let Some(fetch) = self.fetches.lock().pop_front() {
                return fetch;
            }
            self.has_fetch.notified().await;
        }
    }

    pub fn revocations(&self) -> u64 {
        self.revocations.load(SeqCst)
    }

    pub(super) fn revoke(&self, leases: Vec<CacheLease>) {
        self.revocations.fetch_add(1, SeqCst);
        self.send(ToCache::Revoked(leases));
    }

    pub(super) fn send(&self, message: ToCache) {
        self.outbox.send(ToHost::ToCache(message));
    }
}
