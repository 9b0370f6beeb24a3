//! The legs (`protocol::rehearsal`) that bodies wait for, and the bytes of their files.

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Instant;

use roam_protocol::fscache::{CacheLease, CachedFile};
use roam_protocol::leased_view::MOST_ENTRIES;
use roam_protocol::rehearsal::Leg;

use super::FileCache;

/// Has the leg, and when it came, once its ask has ended, unless home has refused.
pub type Expected = Rc<Slot>;
type Slot = Cell<Option<(Leg, Instant)>>;

#[derive(Default)]
pub struct Rehearsals {
    /// By the numbers of their asks.
    expected: HashMap<u64, Weak<Slot>>,
    /// No revocation ends these. The oldest first.
    files: VecDeque<CacheLease>,
}

impl FileCache {
    pub fn expect_leg(&mut self, number: u64) -> Expected {
        let (expected, leg) = (&mut self.rehearsals.expected, Expected::default());
        if expected.len() == expected.capacity() {
            expected.retain(|_, leg| leg.strong_count() > 0);
        }
        expected.insert(number, Rc::downgrade(&leg));
        leg
    }

    pub fn end_rehearsal(&mut self, number: u64, leg: (Leg, Instant)) {
        self.rehearsals.expected.remove(&number).and_then(|it| it.upgrade()).inspect(|it| it.set(Some(leg)));
        self.end_ask(number, None);
    }

    pub fn take_lease(&mut self, lease: CacheLease) {
        self.standing.insert(lease);
    }

    /// Without waiting for home to revoke it.
    pub fn give_up(&mut self, lease: CacheLease) {
        if self.standing.remove(&lease) {
            self.next_generation();
        }
    }

    pub fn take_bytes(&mut self, file: &mut CachedFile) {
        let files = &mut self.rehearsals.files;
        if self.blocks.start_of(file.lease).is_none() {
            files.push_back(file.lease);
            files.drain(..files.len().saturating_sub(MOST_ENTRIES)).for_each(|oldest| self.blocks.discard(oldest));
        }
        self.blocks.open(file.lease, file.len, &std::mem::take(&mut file.start));
    }
}
