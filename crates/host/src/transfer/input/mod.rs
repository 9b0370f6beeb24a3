//! The runner's side of `protocol::input`: which chunks of the files that bodies read are fetched, and which are kept.
//!
//! Nothing here knows whether a lease still stands. The chunks of one that does not stay until their room is needed, and
//! serve any later file that has the same bytes.

mod draft;
mod shelf;
mod supply;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::{Duration, Instant};

use roam_net::blob::Blob;
use roam_net::channel::Outbox;
use roam_os::tracee::Wakeup;
use roam_protocol::Epoch;
use roam_protocol::fscache::{BLOCK_BYTES, CachedFile};
use roam_protocol::image::{Audience, FileId};
use roam_protocol::input::{Answer, CHUNK_BYTES, FromInput, MOST_CHUNKS, Part, Question};
use roam_protocol::link::ToHome;
use tokio::sync::{Mutex, Semaphore, SetOnce};

pub use self::draft::Draft;
use self::shelf::{Shelf, Slot};
pub use self::supply::Reader;
use self::supply::Supply;
use super::MappedFiles;
use crate::runner::Runner;

/// A chunk is fetched once this much of it has been missed: little if the rest is likely to be read too, and else half.
const LOW_PRICE_BYTES: u64 = 256 << 10;
const HIGH_PRICE_BYTES: u64 = CHUNK_BYTES / 2;
/// Reads here and there in a file up to this size are likely to cover it in the end.
const MODEST_FILE_BYTES: u64 = 256 << 20;
const FURTHEST_AHEAD: u32 = 4;
/// Two chunks come at a time, so that the link does not wait between them. The next two are being named meanwhile.
const COMING: usize = 2;
const UNDER_WAY: usize = 4;
/// A chunk that nobody has asked for in this time is not begun, and one that has failed may be tried again.
const INTEREST: Duration = Duration::from_secs(2);
/// Chunks with the same bytes share a slot.
const MOST_PARTS: usize = 4 * MOST_CHUNKS;

pub struct Inputs {
    pub supply: Supply,
    shelf: Mutex<Shelf>,
    by_part: RefCell<HashMap<Part, Rc<Chunk>>>,
    by_name: RefCell<HashMap<[u8; 32], Weak<Chunk>>>,
    /// Those that bodies have written, the oldest first.
    written: RefCell<VecDeque<Rc<Chunk>>>,
    /// Each chunk of those that is still in memory holds a reference.
    drafts: Rc<()>,
    missed_bytes: RefCell<HashMap<Part, u64>>,
    under_way: Semaphore,
    coming: Semaphore,
    /// Each claim of a body that is loading holds a reference.
    loaders: Rc<()>,
    is_turn_taken: Cell<bool>,
    /// Counts what has happened, so that a read which waits knows when to look again.
    news: Cell<u64>,
    waiters: RefCell<Vec<Wakeup>>,
}

/// Long reads are copied one at a time. Each then knows what memory the last has left, and the first ends no later for the others.
pub struct Turn<'a>(&'a Inputs);

struct Chunk {
    /// `None` if it could not be had.
    bytes: SetOnce<Option<Arc<Blob>>>,
    wanted: Cell<Instant>,
}

/// The chunks that one read needs. They are kept for as long as this is.
pub struct Claim {
    /// Where the first begins in the file.
    start: u64,
    chunks: Vec<Rc<Chunk>>,
    _loader: Option<Rc<()>>,
}

impl Inputs {
    pub fn new(runner: Rc<Runner>, outbox: Outbox<ToHome>, files: Rc<MappedFiles>) -> Rc<Self> {
        let (by_part, by_name, written, drafts, missed_bytes, loaders, is_turn_taken, news, waiters) =
            Default::default();
        let (supply, shelf) = (Supply::new(runner, outbox), Shelf::new(files).into());
        let (under_way, coming) = (Semaphore::new(UNDER_WAY), Semaphore::new(COMING));
        Rc::new(Self {
            supply,
            shelf,
            by_part,
            by_name,
            written,
            drafts,
            missed_bytes,
            under_way,
            coming,
            loaders,
            is_turn_taken,
            news,
            waiters,
        })
    }

    pub fn news(&self) -> u64 {
        self.news.get()
    }

    pub fn wake_at_news(&self, wakeup: &Wakeup) {
        let mut waiters = self.waiters.borrow_mut();
        if !waiters.iter().any(|waiter| Arc::ptr_eq(waiter, wakeup)) {
            waiters.push(wakeup.clone());
        }
    }

    pub fn wake_waiters(&self) {
        self.news.update(|news| news + 1);
        self.waiters.take().iter().for_each(|waiter| waiter.notify_one());
    }

    pub fn is_turn_free(&self) -> bool {
        !self.is_turn_taken.get()
    }

    pub fn take_turn(&self) -> Turn<'_> {
        self.is_turn_taken.set(true);
        Turn(self)
    }

    pub fn has_loaders(&self) -> bool {
        Rc::strong_count(&self.loaders) > 1
    }

    /// Whether the chunk with this byte is here or coming.
    pub fn knows(&self, file: &CachedFile, offset: u64) -> bool {
        let by_part = self.by_part.borrow();
        Part::holding(file.lease.contents(), &(offset..offset + 1))
            .any(|part| by_part.get(&part).is_some_and(|it| !it.has_failed()))
    }

    /// These bytes are about to be asked of home. Returns whether the time has come to get their chunks instead.
    pub fn note_miss(&self, file: &CachedFile, bytes: &Range<u64>, is_in_order: bool) -> bool {
        let is_likely = is_in_order || file.len <= MODEST_FILE_BYTES;
        // A file on loan has no blocks, and its first reads have gone home.
        if file.lease.is_loan() && is_likely {
            return true;
        }
        let Some(part) = Part::holding(file.lease.contents(), bytes).next().filter(|_| file.len > LOW_PRICE_BYTES)
        else {
            return false;
        };
        // Even the shortest read costs a trip, but chunks of a file that cannot be kept would be fetched for ever.
        let least_bytes = if file.len <= MOST_CHUNKS as u64 * CHUNK_BYTES { BLOCK_BYTES } else { 0 };
        let price_bytes = if is_likely { LOW_PRICE_BYTES } else { HIGH_PRICE_BYTES };
        let mut missed = self.missed_bytes.borrow_mut();
        if missed.len() >= MOST_PARTS {
            missed.clear();
        }
        let missed_bytes = missed.remove(&part).unwrap_or(0) + least_bytes.max(bytes.end - bytes.start);
        (missed_bytes < price_bytes).then(|| missed.insert(part, missed_bytes)).is_none()
    }

    /// Sends for the chunks with these bytes, and for as many after them as there is a run of chunks before them.
    pub fn claim(self: &Rc<Self>, reader: Reader, file: &CachedFile, bytes: &Range<u64>) -> Claim {
        let start = bytes.start / CHUNK_BYTES * CHUNK_BYTES;
        let chunks = Part::holding(file.lease.contents(), bytes).map(|part| self.want(reader, part)).collect();
        let behind = (1..=FURTHEST_AHEAD).map_while(|back| start.checked_sub(u64::from(back) * CHUNK_BYTES));
        let run = behind.take_while(|offset| self.knows(file, *offset)).count() as u64;
        let ahead = bytes.end..file.len.min(bytes.end + LOW_PRICE_BYTES.max(run * CHUNK_BYTES));
        Part::holding(file.lease.contents(), &ahead).for_each(|part| drop(self.want(reader, part)));
        Claim { start, chunks, _loader: reader.is_loading.then(|| self.loaders.clone()) }
    }

    fn want(self: &Rc<Self>, reader: Reader, part: Part) -> Rc<Chunk> {
        match self.by_part.borrow().get(&part) {
            Some(chunk) if !chunk.has_failed() => {
                chunk.wanted.set(Instant::now());
                return chunk.clone();
            }
            Some(chunk) if chunk.wanted.get().elapsed() < INTEREST => return chunk.clone(),
            _ => {}
        }
        let chunk = Chunk::new();
        let is_full = self.by_part.borrow().len() >= MOST_PARTS;
        if is_full && self.evict_part(reader.epoch).is_none() {
            let _ = chunk.bytes.set(None);
            return chunk;
        }
        self.by_part.borrow_mut().insert(part, chunk.clone());
        let (inputs, coming) = (self.clone(), chunk.clone());
        tokio::task::spawn_local(async move {
            let _ = coming.bytes.set(inputs.obtain(reader, part, &coming).await);
            inputs.wake_waiters();
        });
        chunk
    }

    async fn obtain(&self, reader: Reader, part: Part, chunk: &Rc<Chunk>) -> Option<Arc<Blob>> {
        let _turn = self.under_way.acquire().await;
        // The list and this task have it too.
        (Rc::strong_count(chunk) > 2 || chunk.wanted.get().elapsed() < INTEREST).then_some(())?;
        let Answer::Name(id) = self.supply.ask(reader.epoch, Question::Name(part)).await else { return None };
        let twin = self.by_name.borrow_mut().insert(id.hash, Rc::downgrade(chunk));
        if let Some(twin) = twin.as_ref().and_then(Weak::upgrade)
            && let Some(blob) = twin.bytes.wait().await
        {
            return Some(blob.clone());
        }
        let _lane = self.coming.acquire().await;
        let blob = Box::pin(self.supply.fetch(reader, (part, id), async || self.slot(reader.epoch).await)).await;
        self.supply.tell(reader.epoch, if blob.is_some() { FromInput::Has(id) } else { FromInput::Lacks(id) });
        self.forget_names();
        blob
    }

    /// Shelves what may be a chunk of a file, in case home comes to name one with this hash.
    fn keep(self: &Rc<Self>, epoch: Epoch, bytes: Vec<u8>) {
        let (hash, chunk) = (blake3::hash(&bytes).into(), Chunk::new());
        if self.by_name.borrow().get(&hash).is_some_and(|twin| twin.strong_count() > 0) || !self.supply.is_linked() {
            return;
        }
        self.by_name.borrow_mut().insert(hash, Rc::downgrade(&chunk));
        // No other host is ever given this name.
        let id = FileId { hash, len: bytes.len() as u64, audience: Audience::Job(Default::default()) };
        let (inputs, counted) = (self.clone(), self.drafts.clone());
        tokio::task::spawn_local(async move {
            let store = async {
                let blob = inputs.slot(epoch).await?.expect(id).ok()?;
                blob.store(0, bytes).await.ok().map(|()| blob)
            };
            let _ = chunk.bytes.set(store.await);
            inputs.written.borrow_mut().extend((!chunk.has_failed()).then_some(chunk));
            inputs.forget_names();
            drop(counted);
        });
    }

    fn forget_names(&self) {
        let mut by_name = self.by_name.borrow_mut();
        if by_name.len() > 2 * MOST_PARTS {
            by_name.retain(|_, chunk| chunk.strong_count() > 0);
        }
    }

    async fn slot(&self, epoch: Epoch) -> Option<Slot> {
        let mut shelf = self.shelf.lock().await;
        loop {
            match shelf.take().await {
                None => self.evict(epoch)?,
                slot => return slot,
            }
        }
    }

    /// Drops the chunk that has been unused for longest, of those that no read is waiting for.
    fn evict(&self, epoch: Epoch) -> Option<()> {
        let unused = self.idlest_part().map(|(since, _)| since);
        let mut written = self.written.borrow_mut();
        match written.front() {
            Some(oldest) if unused.is_none_or(|since| oldest.wanted.get() < since) => written.pop_front().map(drop),
            _ => self.evict_part(epoch),
        }
    }

    fn evict_part(&self, epoch: Epoch) -> Option<()> {
        let (_, part) = self.idlest_part()?;
        let id = self.by_part.borrow_mut().remove(&part)?.blob().map(|blob| blob.id);
        let has_twin = |id: &FileId| self.by_name.borrow().get(&id.hash).is_some_and(|twin| twin.strong_count() > 0);
        id.filter(|id| !has_twin(id)).inspect(|id| self.supply.tell(epoch, FromInput::Lacks(*id)));
        Some(())
    }

    fn idlest_part(&self) -> Option<(Instant, Part)> {
        let by_part = self.by_part.borrow();
        let idle = by_part.iter().filter(|(_, chunk)| Rc::strong_count(chunk) == 1);
        idle.map(|(part, chunk)| (chunk.wanted.get(), *part)).min_by_key(|(since, _)| *since)
    }
}

impl Chunk {
    fn new() -> Rc<Self> {
        Rc::new(Self { bytes: SetOnce::new(), wanted: Instant::now().into() })
    }

    fn blob(&self) -> Option<&Arc<Blob>> {
        self.bytes.get()?.as_ref()
    }

    fn has_failed(&self) -> bool {
        matches!(self.bytes.get(), Some(None))
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.is_turn_taken.set(false);
        self.0.wake_waiters();
    }
}

impl Claim {
    pub fn has_failed(&self) -> bool {
        self.chunks.iter().any(|chunk| chunk.has_failed())
    }

    pub fn is_here(&self) -> bool {
        self.chunks.iter().all(|chunk| chunk.blob().is_some())
    }

    /// Fills `buffer` from this offset in the file. Only this task waits for the disk.
    pub async fn read(&self, offset: u64, mut buffer: &mut [u8]) -> Option<()> {
        let mut at = offset.checked_sub(self.start)?;
        while !buffer.is_empty() {
            let (blob, inside) = (self.chunks.get((at / CHUNK_BYTES) as usize)?.blob()?, at % CHUNK_BYTES);
            let piece = buffer.split_off_mut(..buffer.len().min((CHUNK_BYTES - inside) as usize))?;
            blob.read_into(inside, piece).await.ok()?;
            at += piece.len() as u64;
        }
        Some(())
    }
}
