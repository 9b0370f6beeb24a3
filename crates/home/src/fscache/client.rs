//! One host as the cache's server sees it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use roam_net::channel::Outbox;
use roam_protocol::fscache::{CacheLease, ToCache};
use roam_protocol::link::ToHost;
use tokio::sync::Notify;

pub struct CacheClient {
    pub(super) outbox: Outbox<ToHost>,
    revocations: AtomicU64,
    fetches: Mutex<VecDeque<(CacheLease, Range<u64>)>>,
    has_fetch: Notify,
}

impl CacheClient {
    pub fn new(outbox: Outbox<ToHost>) -> Self {
        Self { outbox, revocations: 0.into(), fetches: Mutex::default(), has_fetch: Notify::new() }
    }

    /// The messages that wait to be sent to it, or to be answered.
    pub fn backlog(&self) -> usize {
        self.outbox.len() + self.fetches.lock().len()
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

    pub(super) fn revocations(&self) -> u64 {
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
