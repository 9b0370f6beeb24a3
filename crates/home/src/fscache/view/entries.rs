//! The view's entries, in the order in which they were first asked for, and the files that they keep open.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Weak};

use roam_net::blob::Blob;
use roam_os::disk::HeldFile;
use roam_protocol::fscache::CacheLease;
use roam_protocol::image::FileId;
use roam_protocol::leased_view::{Entry, Fact, HeldId, MOST_ENTRIES, Query, first_bytes};
use rustix::process::{Resource, getrlimit};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::files::sources::Source;
use crate::fscache::client::CacheClient;
use crate::fscache::files::LargeFiles;
use crate::fscache::leases::CacheLeases;

/// A piece takes 35 ms of a gigabit link at most, which is what a host loses if it needs only the first entry.
const PIECE_BYTES: u64 = 4 << 20;
/// Of the pieces that come unasked with one.
const AHEAD_BYTES: u64 = 12 << 20;
const MOST_AHEAD: usize = 15;
const ENTRIES_IN_PIECE: std::ops::RangeInclusive<usize> = 4..=1024;
/// About what an entry takes without contents.
const ENTRY_BYTES: u64 = 256;
/// For all of a job's pieces, which are in memory. Beyond this, hosts get entries one by one.
const ALL_PIECES_BYTES: u64 = 256 << 20;
const MOST_PIECES: usize = 512;

#[derive(Default)]
pub struct Entries {
    slots: BTreeMap<u64, Slot>,
    next: u64,
    /// The slots that were not known to be void at the last sweep.
    places: HashMap<Query, u64>,
    /// The latest slot that has opened a file, by its lease and the rights, and that of its copy.
    openings: HashMap<(CacheLease, u32), u64>,
    copies: HashMap<CacheLease, u64>,
    pieces: Vec<Weak<Piece>>,
    open_files: u64,
    large: LargeFiles,
    /// Void slots that others have replaced since the last sweep.
    replaced: Vec<u64>,
    retiring: VecDeque<Retiring>,
    /// `CacheLeases::revoked` at the last sweep.
    swept: u64,
}

#[derive(Clone)]
pub struct Slot {
    /// Without contents or a listing.
    pub entry: Entry,
    pub file: Option<Arc<HeldFile>>,
    pub made: Instant,
    source: Option<Arc<Source>>,
    pub piece: Option<Arc<Piece>>,
}

pub struct Piece {
    pub slots: Vec<u64>,
    pub leases: Vec<CacheLease>,
    bytes: u64,
    /// `None` if it could not be made.
    pub blob: OnceCell<Option<Arc<Blob>>>,
}

/// Void slots. A host may have answered calls from them that its deputies have yet to catch up with.
struct Retiring {
    slots: Vec<u64>,
    /// With the revocations that each has to pass first.
    hosts: Vec<(Weak<CacheClient>, u64)>,
}

impl Piece {
    pub fn id(&self) -> Option<FileId> {
        Some(self.blob.get()?.as_ref()?.id)
    }
}

impl Entries {
    pub fn next_id(&self) -> HeldId {
        HeldId(self.next)
    }

    pub fn is_full(&self) -> bool {
        self.slots.len() >= MOST_ENTRIES
            || getrlimit(Resource::Nofile).current.is_some_and(|most| self.open_files >= most / 8)
    }

    pub fn holds_files(&self) -> bool {
        self.open_files > 0
    }

    pub fn holds_large_deleted(&self) -> bool {
        self.large.has_deleted()
    }

    pub fn get(&self, place: u64) -> Option<&Slot> {
        self.slots.get(&place)
    }

    /// Only if it still holds.
    pub fn find(&self, query: &Query, leases: &CacheLeases) -> Option<&Slot> {
        self.slots.get(self.places.get(query)?).filter(|slot| leases.stand(&slot.entry.leases))
    }

    pub fn source(&self, lease: CacheLease) -> Option<Arc<Source>> {
        self.slots.get(self.copies.get(&lease)?)?.source.clone()
    }

    pub fn blob(&self, id: FileId) -> Option<Arc<Blob>> {
        let blob = |piece: &Weak<Piece>| piece.upgrade()?.blob.get()?.clone();
        self.pieces.iter().rev().filter_map(blob).find(|blob| blob.id == id)
    }

    pub fn add(&mut self, entry: Entry, file: Option<Arc<HeldFile>>) -> &mut Slot {
        let place = self.next;
        self.next += 1;
        self.replaced.extend(self.places.insert(entry.query.clone(), place));
        if let Fact::Opened { file, .. } = &entry.fact {
            self.openings.insert((file.lease, entry.query.context.rights), place);
        }
        file.iter().for_each(|file| self.large.note(file));
        self.open_files += u64::from(file.is_some());
        self.slots.entry(place).or_insert(Slot { entry, file, made: Instant::now(), source: None, piece: None })
    }

    /// The file with this lease, if it has been opened with those rights.
    pub fn opened(&self, lease: CacheLease, rights: u32) -> Option<Arc<HeldFile>> {
        self.slots.get(self.openings.get(&(lease, rights))?)?.file.clone()
    }

    pub fn add_copy(&mut self, query: &Query, lease: CacheLease, source: Arc<Source>, may_share: bool) -> Slot {
        self.copies.insert(lease, self.next);
        let fact = Fact::Copy { id: source.id, may_share };
        let slot = self.add(Entry { query: query.clone(), leases: vec![lease], fact }, None);
        slot.source = Some(source);
        slot.clone()
    }

    /// The piece that has this entry. If there is none, one is cut from it and those that were asked for next.
    pub fn piece_with(&mut self, query: &Query, leases: &CacheLeases) -> Option<Arc<Piece>> {
        if let Some(piece) = &self.find(query, leases)?.piece {
            return Some(piece.clone());
        }
        let mut piece = Piece { slots: Vec::new(), leases: Vec::new(), bytes: 0, blob: OnceCell::new() };
        for (place, Slot { entry, piece: other, .. }) in
            self.slots.range(self.places[query]..).take(*ENTRIES_IN_PIECE.end())
        {
            if piece.bytes >= PIECE_BYTES {
                break;
            } else if other.is_none()
                && entry.query.context.rights == query.context.rights
                && leases.stand(&entry.leases)
            {
                piece.slots.push(*place);
                piece.leases.extend(&entry.leases);
                piece.bytes += match &entry.fact {
                    Fact::Opened { file, .. } => ENTRY_BYTES + first_bytes(file.status[6]),
                    _ => ENTRY_BYTES,
                };
            }
        }
        self.pieces.retain(|piece| piece.strong_count() > 0);
        let taken_bytes: u64 = self.pieces.iter().filter_map(Weak::upgrade).map(|piece| piece.bytes).sum();
        let has_room = taken_bytes < ALL_PIECES_BYTES && self.pieces.len() < MOST_PIECES;
        (ENTRIES_IN_PIECE.contains(&piece.slots.len()) && has_room).then_some(())?;
        piece.leases.sort_unstable_by_key(|lease| lease.0);
        piece.leases.dedup();
        let piece = Arc::new(piece);
        self.pieces.push(Arc::downgrade(&piece));
        for place in &piece.slots {
            self.slots.entry(*place).and_modify(|slot| slot.piece = Some(piece.clone()));
        }
        Some(piece)
    }

    /// Finished pieces that were cut from the entries after this one's, with so many entries at most.
    pub fn pieces_after(&self, piece: &Arc<Piece>, rights: u32, most_entries: usize) -> Vec<Arc<Piece>> {
        let mut pieces: Vec<Arc<Piece>> = Vec::new();
        let (mut entries, mut bytes) = (0, 0);
        let ahead = self.slots.range(piece.slots[0]..).take(piece.slots.len() + most_entries);
        for next in ahead
            .filter(|(_, slot)| slot.entry.query.context.rights == rights)
            .filter_map(|(_, slot)| slot.piece.as_ref())
        {
            if next.id().is_some() && !pieces.iter().chain([piece]).any(|other| Arc::ptr_eq(other, next)) {
                (entries, bytes) = (entries + next.slots.len(), bytes + next.bytes);
                if entries > most_entries || bytes > AHEAD_BYTES || pieces.len() == MOST_AHEAD {
                    break;
                }
                pieces.push(next.clone());
            }
        }
        pieces
    }

    /// Lets go of the slots that are void, once no host can need them.
    pub fn sweep(&mut self, leases: &mut CacheLeases) {
        if std::mem::replace(&mut self.swept, leases.revoked()) != self.swept {
            // Those without a lease go with the last that has one.
            let is_void = |place: &u64| leases.count() == 0 || !leases.stand(&self.slots[place].entry.leases);
            let mut slots = std::mem::take(&mut self.replaced);
            slots.extend(self.places.extract_if(|_, place| is_void(place)).map(|(_, place)| place));
            let hosts = leases.hosts().iter().map(|host| (Arc::downgrade(host), host.revocations())).collect();
            self.retiring.extend((!slots.is_empty()).then_some(Retiring { slots, hosts }));
        }
        let has_passed =
            |(host, count): &(Weak<CacheClient>, u64)| host.upgrade().is_none_or(|it| it.passed() >= *count);
        while let Some(Retiring { slots, .. }) = self.retiring.pop_front_if(|it| it.hosts.iter().all(has_passed)) {
            let removed = slots.iter().filter_map(|place| self.slots.remove(place));
            self.open_files -= removed.filter(|slot| slot.file.is_some()).count() as u64;
            self.openings.retain(|_, place| self.slots.contains_key(place));
            self.copies.retain(|_, place| self.slots.contains_key(place));
        }
    }
}
