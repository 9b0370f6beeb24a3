//! What home keeps of a process so that it can be replayed: the pages with which it left, and its log since its latest image.
//!
//! See `roam_protocol::replay` for the log's two streams, and `process::recovering` for their use.

pub mod descriptors;
pub mod effects;
pub mod findings;
pub mod inputs;
pub mod jvm_counters;
pub mod links;
pub mod mapped_inputs;
pub mod own_changes;
pub mod own_pipes;
mod store;
pub mod watchdog;

use std::collections::{HashMap, VecDeque};
use std::marker::PhantomData;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use parking_lot::{Mutex, MutexGuard};
use roam_net::pages::Memory;
use roam_net::sealed_pages;
use roam_protocol::fscache::CacheLease;
use roam_protocol::link::Order;
use roam_protocol::replay::{self, Digest, Entries, Entry, Value};
use serde::de::DeserializeOwned;

use self::effects::Effects;
use self::store::Segment;
pub use self::store::Store;
use crate::fscache::{CacheServer, FilePin};

/// Each stream has less than this in memory.
const SEGMENT_BYTES: usize = 128 << 10;
/// Of one process's two streams.
const MOST_BYTES: u64 = 4 << 30;
/// Of pages, and of what a runner is sent at once.
const PIECE_BYTES: u64 = 1 << 20;

/// Any thread may add to it.
pub struct Log {
    store: Arc<Store>,
    state: Mutex<State>,
    effects: Mutex<Effects>,
}

#[derive(Default)]
struct State {
    pages: Vec<Arc<Segment>>,
    runners: Stream,
    homes: Stream,
    /// Home's orders for which the runner's stream has no mark yet.
    unmarked: u64,
    /// Why a replay from its start would not be exact.
    gap: Option<String>,
    /// How many segments of each stream came before the latest image.
    cut: Option<[usize; 2]>,
    /// The cached files that it has read: before the latest image that was taken, and since.
    files: [HashMap<CacheLease, FilePin>; 2],
}

#[derive(Default)]
struct Stream {
    segments: Vec<Arc<Segment>>,
    segment_bytes: u64,
    latest: Vec<u8>,
}

/// Gives the whole of a log as it was when this was made.
pub struct Reader {
    pages: VecDeque<Arc<Segment>>,
    entries: Cursor<Entry>,
    orders: Cursor<Order>,
}

struct Cursor<T> {
    segments: VecDeque<Arc<Segment>>,
    /// The segment that is being read, and how far that has got.
    bytes: Vec<u8>,
    at: usize,
    /// What follows the segments. It does not go by way of the disk, which may be full.
    latest: Vec<u8>,
    values: PhantomData<T>,
}

impl Log {
    pub fn new(store: Arc<Store>, effects: Effects) -> Self {
        Self { store, state: Mutex::default(), effects: effects.into() }
    }

    pub fn effects(&self) -> MutexGuard<'_, Effects> {
        self.effects.lock()
    }

    /// Waits for the disk. The memory must not change meanwhile.
    pub fn save_pages(&self, memory: &Memory) {
        let saved = write_pages(&self.store, memory);
        self.change(|state| saved.map(|pages| state.pages = pages).context("its memory could not be saved"));
    }

    pub fn add_entries(&self, entries: &Entries, cache: &CacheServer) {
        let files: Vec<_> = entries.files.iter().filter_map(|file| Some((*file, cache.pin(*file)?))).collect();
        self.effects().count_turns(entries.turns);
        entries.jumped.iter().for_each(|descriptor| self.effects().note_jump(*descriptor));
        if !entries.files.is_empty() {
            self.effects().note_cached_reads();
        }
        self.change(|state| {
            state.unmarked = state.unmarked.checked_sub(entries.marks.into()).context("its host lost count")?;
            ensure!(entries.bytes.len() as u64 <= 4 * PIECE_BYTES, "its host sent too much of its log at once");
            if state.is_of_use() {
                state.runners.latest.extend_from_slice(&entries.bytes);
                state.files[1].extend(files);
            }
            state.seal(&self.store, SEGMENT_BYTES)
        });
    }

    /// To be called before the order is queued.
    pub fn add_order(&self, order: &Order) {
        self.effects().note_order(order);
        self.change(|state| {
            state.unmarked += 1;
            if state.is_of_use() {
                replay::append(&mut state.homes.latest, order);
            }
            state.seal(&self.store, SEGMENT_BYTES)
        });
    }

    /// Something has happened that a replay would not repeat.
    pub fn give_up(&self, reason: &str) {
        self.change(|_| Err(anyhow!("{reason}")));
    }

    pub fn has_gap(&self) -> bool {
        self.state.lock().gap.is_some()
    }

    pub fn bytes(&self) -> u64 {
        self.state.lock().bytes()
    }

    /// An image has just been taken. Returns false if the two streams are not at the same point.
    pub fn mark_cut(&self) -> bool {
        self.change(|state| {
            state.seal(&self.store, 1)?;
            let [before, since] = &mut state.files;
            before.extend(since.drain());
            state.cut = (state.unmarked == 0).then_some([state.runners.segments.len(), state.homes.segments.len()]);
            Ok(())
        });
        self.state.lock().cut.is_some()
    }

    /// Drops all that came before that image. Returns false if there has been a gap since.
    pub fn cut(&self) -> bool {
        let mut state = self.state.lock();
        let Some([runners, homes]) = state.cut.take() else { return false };
        state.runners.drop_first(runners);
        state.homes.drop_first(homes);
        state.files[0].clear();
        (state.pages, state.gap) = (Vec::new(), None);
        true
    }

    /// Drops all that has happened since the image.
    pub fn clear(&self) {
        let mut state = self.state.lock();
        *state = State { pages: std::mem::take(&mut state.pages), gap: state.gap.take(), ..State::default() };
    }

    /// For a process whose body is lost. The orders that it had not yet marked come last, for every later replay too.
    pub fn read(&self) -> anyhow::Result<Reader> {
        self.change(|state| {
            for _ in 0..std::mem::take(&mut state.unmarked) {
                replay::append(&mut state.runners.latest, &Entry::Mark);
            }
            Ok(())
        });
        let State { pages, runners, homes, gap, .. } = &*self.state.lock();
        gap.iter().try_for_each(|reason| Err(anyhow!("{reason}")))?;
        Ok(Reader { pages: pages.clone().into(), entries: Cursor::of(runners), orders: Cursor::of(homes) })
    }

    fn change(&self, change: impl FnOnce(&mut State) -> anyhow::Result<()>) {
        let mut state = self.state.lock();
        if let Err(error) = change(&mut state) {
            *state = State { unmarked: state.unmarked, gap: Some(format!("{error:#}")), ..State::default() };
        }
    }
}

impl State {
    fn is_of_use(&self) -> bool {
        self.gap.is_none() || self.cut.is_some()
    }

    fn bytes(&self) -> u64 {
        self.runners.segment_bytes + self.homes.segment_bytes
    }

    /// Hands to the store what a stream has in memory, if that is at least so much.
    fn seal(&mut self, store: &Arc<Store>, least_bytes: usize) -> anyhow::Result<()> {
        for stream in [&mut self.runners, &mut self.homes].into_iter().filter(|it| it.latest.len() >= least_bytes) {
            stream.seal(store).context("its log could not be written")?;
        }
        ensure!(self.bytes() <= MOST_BYTES, "its log is full");
        Ok(())
    }
}

impl Stream {
    fn seal(&mut self, store: &Arc<Store>) -> std::io::Result<()> {
        self.segments.last().map_or(Ok(()), |last| last.check())?;
        self.segment_bytes += self.latest.len() as u64;
        store.keep(std::mem::take(&mut self.latest)).map(|segment| self.segments.push(segment))
    }

    fn drop_first(&mut self, segments: usize) {
        self.segment_bytes -= self.segments.drain(..segments).map(|segment| segment.bytes()).sum::<u64>();
    }
}

impl Reader {
    /// The next entries for the runner, and none at the end. Waits for the disk.
    pub fn next(&mut self, cache: &CacheServer) -> anyhow::Result<Vec<u8>> {
        if let Some(pages) = self.pages.pop_front() {
            return pages.read().context("its memory could not be read");
        }
        let (mut bytes, mut may_end) = (Vec::new(), false);
        while !(may_end && bytes.len() as u64 >= PIECE_BYTES)
            && let Some(entry) = self.entries.next()?
        {
            // A `Value::SparedLoad` has to come with the reply before it.
            may_end = !matches!(entry, Entry::Mark | Entry::Computed(_)) || bytes.len() as u64 >= 2 * PIECE_BYTES;
            let entry = match entry {
                Entry::Mark => Entry::Order(Box::new(self.orders.next()?.context("its host's log is wrong")?)),
                Entry::Input { tid, key, value: Value::Read { file, offset, len, digest } } => {
                    let read =
                        cache.read_again(file, offset, len).filter(|read| Digest::of_bytes([&read[..]]) == digest);
                    let bytes = read.context("a file that it had read has changed")?.into();
                    Entry::Input { tid, key, value: Value::Filled { result: len as i64, bytes } }
                }
                Entry::Call { .. } | Entry::Input { .. } | Entry::Computed(_) | Entry::Rested | Entry::Resumed(_) => {
                    entry
                }
                Entry::Order(_) | Entry::Pages { .. } => anyhow::bail!("its host's log is wrong"),
            };
            replay::append(&mut bytes, &entry);
        }
        Ok(bytes)
    }
}

impl<T: DeserializeOwned> Cursor<T> {
    fn of(stream: &Stream) -> Self {
        let (segments, latest) = (stream.segments.clone().into(), stream.latest.clone());
        Self { segments, bytes: Vec::new(), at: 0, latest, values: PhantomData }
    }

    fn next(&mut self) -> anyhow::Result<Option<T>> {
        while self.at == self.bytes.len() {
            self.bytes = match self.segments.pop_front() {
                Some(segment) => segment.read().context("its log could not be read")?,
                None if self.latest.is_empty() => return Ok(None),
                None => std::mem::take(&mut self.latest),
            };
            self.at = 0;
        }
        let (value, rest) = postcard::take_from_bytes(&self.bytes[self.at..]).context("its host's log is wrong")?;
        self.at = self.bytes.len() - rest.len();
        Ok(Some(value))
    }
}

fn write_pages(store: &Arc<Store>, memory: &Memory) -> std::io::Result<Vec<Arc<Segment>>> {
    let (mut segments, mut entries) = (Vec::new(), Vec::new());
    for piece in sealed_pages::pieces(memory) {
        let (address, bytes) = piece?;
        replay::append(&mut entries, &Entry::Pages { address, bytes: bytes.into() });
        if entries.len() as u64 >= PIECE_BYTES {
            segments.push(store.write(&std::mem::take(&mut entries))?);
        }
    }
    if !entries.is_empty() {
        segments.push(store.write(&entries)?);
    }
    Ok(segments)
}
