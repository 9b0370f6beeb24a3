//! The part of the job's leased view (`protocol::leased_view`) that this host has.

use std::cell::OnceCell;
use std::collections::{HashMap, VecDeque};
use std::rc::{Rc, Weak};

use roam_protocol::Pid;
use roam_protocol::fscache::{BLOCK_BYTES, CacheLease, Grant, LookupContext, MOST_BLOCKS};
use roam_protocol::image::FileId;
use roam_protocol::leased_view::{Ask, Entry, FOLLOWS_FROM, Fact, HeldId, MOST_ENTRIES, Query};

use super::{FileCache, Requested};

const MOST_PIECES: usize = 512;

/// Set when a piece has been taken in, or could not be had.
pub type Fetched = Rc<tokio::sync::OnceCell<()>>;

/// Set when home has answered an ask: to the lookup context, if it was for that.
pub type Awaited = Rc<OnceCell<Option<LookupContext>>>;

/// While this lives, home keeps every file of the view that it has now or gets later, even after a change.
pub struct Hold {
    _revocations: Rc<u64>,
}

#[derive(Default)]
pub struct View {
    /// With whether each has been used.
    entries: HashMap<Query, (Rc<Viewed>, bool)>,
    /// The files that bodies may map, by their hashes.
    copies: HashMap<FileId, CacheLease>,
    asks: HashMap<u64, (Option<Query>, Awaited)>,
    last_ask: u64,
    /// The pieces that are being fetched, or have been taken in.
    pieces: HashMap<FileId, Fetched>,
    /// See `Ask::run`.
    run: u32,
    /// The revocations that had been heard when each was taken.
    holds: VecDeque<Weak<u64>>,
    told_passed: u64,
}

pub struct Viewed {
    pub leases: Vec<CacheLease>,
    pub known: Known,
}

/// See `Fact`.
pub enum Known {
    Unwatched,
    Covered,
    Answer(i64, Vec<u8>),
    File(Rc<ViewFile>),
    Copy(FileId, bool),
}

/// A plain file or a folder that may be opened for reading.
pub struct ViewFile {
    pub held: HeldId,
    /// Already set. Its leases cover the contents and the status, and a folder's path too.
    pub grant: Requested,
    /// For a folder, all that `getdents64` gives.
    pub listing: Option<Rc<[u8]>>,
}

impl FileCache {
    /// Only if its leases stand.
    pub fn viewed(&mut self, query: &Query) -> Option<Rc<Viewed>> {
        let (viewed, is_used) = self.view.entries.get_mut(query)?;
        viewed.leases.iter().all(|lease| self.standing.contains(lease)).then_some(())?;
        self.view.run += u32::from(!std::mem::replace(is_used, true));
        Some(viewed.clone())
    }

    /// If another thread has asked the same already.
    pub fn awaited(&self, query: &Query) -> Option<Awaited> {
        self.view.asks.values().find(|(asked, _)| asked.as_ref() == Some(query)).map(|(_, awaited)| awaited.clone())
    }

    pub fn new_ask(&mut self, tid: Pid, query: Option<Query>) -> (Ask, Awaited) {
        let (view, awaited) = (&mut self.view, Awaited::default());
        // What has changed since this host had it is asked for out of the common order.
        let is_in_order = query.as_ref().is_some_and(|query| !view.entries.contains_key(query));
        let run = if is_in_order { view.run } else { 0 };
        view.last_ask += 1;
        view.asks.insert(view.last_ask, (query.clone(), awaited.clone()));
        (Ask { number: view.last_ask, tid, query, run, leg: None }, awaited)
    }

    pub fn end_ask(&mut self, number: u64, context: Option<LookupContext>) {
        self.view.asks.remove(&number).map(|(_, awaited)| awaited.set(context));
        self.wake_waiters();
    }

    /// To be called as the entry comes off the link, since a revocation may be next.
    pub fn take_entry(&mut self, entry: Entry, is_new: bool) {
        self.standing.extend(&entry.leases);
        let is_in_order = !is_new && !self.view.entries.contains_key(&entry.query);
        if is_in_order && self.view.run >= FOLLOWS_FROM {
            // Home has waited for a piece in vain.
            self.view.run = 0;
        }
        self.add_entry(entry, !is_in_order);
    }

    /// The same for the leases of pieces. If they were asked for, the first has an entry that is missing, and so is fetched again if it has been before.
    pub fn expect_pieces(&mut self, ids: &[FileId], leases: Vec<CacheLease>, is_asked: bool) -> Vec<Fetched> {
        self.standing.extend(leases);
        let View { run, pieces, .. } = &mut self.view;
        let is_full = pieces.len() >= MOST_PIECES;
        pieces.retain(|id, fetched| !fetched.initialized() || !is_full && Some(id) != ids.first().filter(|_| is_asked));
        if is_asked {
            *run = 0;
        }
        ids.iter().map(|id| pieces.entry(*id).or_default().clone()).collect()
    }

    pub fn take_piece(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            if self.stand(&entry.leases) {
                let is_used = self.view.entries.get(&entry.query).is_some_and(|(_, is_used)| *is_used);
                self.add_entry(entry, is_used);
            }
        }
    }

    /// The bytes of a mapped file, if they came with the view.
    pub fn contents_of(&self, id: FileId) -> Option<Vec<u8>> {
        let lease = *self.view.copies.get(&id).filter(|_| id.len <= MOST_BLOCKS * BLOCK_BYTES)?;
        self.blocks.has(lease, &(0..id.len)).then(|| self.blocks.read(lease, 0..id.len))?
    }

    pub fn hold(&mut self) -> Hold {
        let latest = self.view.holds.back().and_then(Weak::upgrade).filter(|heard| **heard == self.revocations_heard);
        let _revocations = latest.unwrap_or_else(|| {
            let heard = Rc::new(self.revocations_heard);
            self.view.holds.retain(|hold| hold.strong_count() > 0);
            self.view.holds.push_back(Rc::downgrade(&heard));
            heard
        });
        Hold { _revocations }
    }

    /// For `ToHome::Passed`, unless home knows already.
    pub fn newly_passed(&mut self) -> Option<u64> {
        let passed = self.view.holds.iter().find_map(Weak::upgrade).map_or(self.revocations_heard, |heard| *heard);
        (std::mem::replace(&mut self.view.told_passed, passed) != passed).then_some(passed)
    }

    fn add_entry(&mut self, Entry { query, leases, fact }: Entry, is_used: bool) {
        if self.view.entries.len() >= MOST_ENTRIES {
            self.view.entries.clear();
            self.view.copies.clear();
        }
        let known = match fact {
            Fact::Unwatched => Known::Unwatched,
            Fact::Covered => Known::Covered,
            Fact::Answer(result, bytes) => Known::Answer(result, bytes.into_vec()),
            Fact::Opened { held, file, listing } => {
                // A folder's removal is reported only to the one above it.
                let leases = if listing.is_some() { leases.clone() } else { vec![file.lease] };
                let mut grant = Grant { leases, file: Some(file) };
                self.take_in(&mut grant);
                let listing = listing.map(|listing| listing.into_vec().into());
                Known::File(Rc::new(ViewFile { held, grant: Requested::new(grant.into()), listing }))
            }
            Fact::Copy { id, may_share } => {
                self.view.copies.extend(leases.first().map(|lease| (id, *lease)));
                Known::Copy(id, may_share)
            }
        };
        self.view.entries.insert(query, (Rc::new(Viewed { leases, known }), is_used));
    }
}
