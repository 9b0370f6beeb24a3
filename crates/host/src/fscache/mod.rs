//! The runner's side of `protocol::fscache`: what it has from home, for all the bodies of one job.

mod answers;
mod blocks;
mod rehearsals;
mod view;

use std::cell::OnceCell;
use std::collections::{HashSet, VecDeque};
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use roam_os::shared::SharedWords;
use roam_os::task::reopen;
use roam_os::tracee::Wakeup;
use roam_protocol::fscache::{CacheLease, Grant, ToCache};
use roam_stub::answer::cache;
use rustix::fs::OFlags;

use self::answers::Answers;
pub use self::answers::{Answer, Question, Scope};
pub use self::blocks::Blocks;
pub use self::rehearsals::Expected;
use self::view::View;
pub use self::view::{Awaited, Hold, Known, ViewFile, Viewed};

/// Home's answer to a request, once it has come.
pub type Requested = Rc<OnceCell<Grant>>;

pub struct FileCache {
    pub blocks: Blocks,
    pub answers: Answers,
    view: View,
    rehearsals: rehearsals::Rehearsals,
    /// Counts what has come, so that a call which waits knows when to look again.
    pub news: u64,
    /// What the bodies' stubs see of it.
    published: Rc<SharedWords>,
    standing: HashSet<CacheLease>,
    revocations_announced: u64,
    revocations_heard: u64,
    requests: VecDeque<Requested>,
    waiters: Vec<Wakeup>,
}

impl FileCache {
    /// With read-only descriptors of its contents and its state, for the stubs.
    pub fn new() -> io::Result<(Self, [OwnedFd; 2])> {
        let (published, state) = SharedWords::published(cache::LEN as usize)?;
        published.word(cache::GENERATION).store(1, SeqCst);
        let published = Rc::new(published);
        let blocks = Blocks::new(published.clone())?;
        let contents = reopen(blocks.contents(), OFlags::RDONLY)?.into();
        let (answers, news, standing, revocations_announced, revocations_heard, requests, waiters) = Default::default();
        let cache = Self {
            blocks,
            answers,
            view: View::default(),
            rehearsals: Default::default(),
            news,
            published,
            standing,
            revocations_announced,
            revocations_heard,
            requests,
            waiters,
        };
        Ok((cache, [contents, state]))
    }

    /// A stub gives an answer only while this is what it was when the answer was published.
    pub fn generation(&self) -> u64 {
        self.published.word(cache::GENERATION).load(SeqCst)
    }

    /// Nor does it give one after this time, on the boot clock.
    pub fn set_lease_end(&self, end_ns: u64) {
        self.published.word(cache::LEASE_END).store(end_ns, SeqCst);
    }

    fn next_generation(&self) {
        self.published.word(cache::GENERATION).fetch_add(1, SeqCst);
    }

    /// To be called as a request is sent.
    pub fn expect_grant(&mut self) -> Requested {
        let requested = Requested::default();
        self.requests.push_back(requested.clone());
        requested
    }

    pub fn wake_at_news(&mut self, wakeup: &Wakeup) {
        if !self.waiters.iter().any(|waiter| Arc::ptr_eq(waiter, wakeup)) {
            self.waiters.push(wakeup.clone());
        }
    }

    /// From the preface of a batch.
    pub fn announce(&mut self, revocations: u64) {
        if revocations > self.revocations_announced {
            self.revocations_announced = revocations;
            self.next_generation();
        }
    }

    /// While a revocation is on its way, no lease can be trusted.
    pub fn is_current(&self) -> bool {
        self.revocations_heard >= self.revocations_announced
    }

    pub fn stand(&self, leases: &[CacheLease]) -> bool {
        leases.iter().all(|lease| self.standing.contains(lease))
    }

    /// To be called as a grant comes off the link, since its revocation may be next.
    pub fn take_in(&mut self, grant: &mut Grant) {
        self.standing.extend(&grant.leases);
        if let Some(file) = &mut grant.file {
            self.blocks.open(file.lease, file.len, &std::mem::take(&mut file.start));
        }
    }

    pub fn receive(&mut self, message: ToCache) {
        match message {
            ToCache::Granted(mut grant) => {
                self.take_in(&mut grant);
                self.requests.pop_front().map(|requested| requested.set(grant));
            }
            ToCache::Blocks(file, blocks, bytes) => self.blocks.arrived(file, blocks, &bytes),
            ToCache::Revoked(leases) => {
                self.revocations_heard += 1;
                self.next_generation();
                for lease in leases {
                    self.standing.remove(&lease);
                    self.blocks.discard(lease);
                }
            }
        }
        self.wake_waiters();
    }

    /// A call that waits for a block which this drops goes home instead.
    pub fn set_capacity(&mut self, bytes: u64) {
        let before = self.blocks.capacity_bytes();
        self.blocks.set_capacity(bytes);
        if self.blocks.capacity_bytes() < before {
            self.wake_waiters();
        }
    }

    pub fn wake_waiters(&mut self) {
        self.news += 1;
        self.waiters.drain(..).for_each(|wakeup| wakeup.notify_one());
    }
}

/// Whether to request for something at its `nth` use that went home. Requests that are refused grow rare.
pub fn is_due(nth: u32) -> bool {
    nth.is_power_of_two() || nth.is_multiple_of(1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_answered_between_the_announcement_of_a_revocation_and_its_arrival() {
        let (mut cache, leases) = (FileCache::new().unwrap().0, [CacheLease(1), CacheLease(2)]);
        cache.receive(ToCache::Granted(Grant { leases: leases.into(), ..Grant::default() }));
        assert!(cache.is_current() && cache.stand(&leases));
        // A renewal of the lease overtakes the batch that was under way, whose preface is older.
        cache.announce(1);
        cache.announce(0);
        assert!(!cache.is_current());
        cache.receive(ToCache::Revoked(vec![CacheLease(1)]));
        assert!(cache.is_current() && !cache.stand(&leases) && cache.stand(&leases[1..]));
    }
}
