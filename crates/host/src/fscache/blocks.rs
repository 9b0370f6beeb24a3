//! Blocks of cached files. The oldest make room for the newest.
//!
//! They lie in one sparse file in memory, which the bodies' stubs read too. Each cached file gets a stretch of it that is never
//! used again, so a reader who is late finds a hole, and never another file's bytes.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use roam_os::shared::SharedWords;
use roam_protocol::fscache::{BLOCK_BYTES, CacheLease, MOST_BLOCKS};
use roam_stub::answer::cache::{EVICTIONS, TAG_COUNT, TAGS};
use roam_stub::answer::table::POSITION_BITS;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};

/// However little or much the node can spare. The least has room for a read and for what is fetched ahead of it.
const CAPACITY_BYTES: (u64, u64) = (4 << 20, 128 << 20);
/// A revoked file's blocks stay for so long, since a stub may be copying them. If it then had to give up, the read could be made
/// again with a smaller count, and leave bytes past that.
const GRACE: Duration = Duration::from_secs(1);

pub struct Blocks {
    contents: File,
    /// What the stubs see of the cache.
    published: Rc<SharedWords>,
    files: HashMap<CacheLease, Stretch>,
    revoked: HashMap<CacheLease, (Stretch, Instant)>,
    /// The first block of the contents that no file has had.
    unused: u64,
    ages: VecDeque<(CacheLease, u64)>,
    capacity_bytes: u64,
}

struct Stretch {
    /// The number in the contents of the file's first block.
    first: u64,
    file_len: u64,
    blocks: HashMap<u64, Block>,
}

#[derive(PartialEq)]
enum Block {
    Coming,
    Here,
}

impl Blocks {
    pub(super) fn new(published: Rc<SharedWords>) -> io::Result<Self> {
        let contents = memfd_create("roam-cache", MemfdFlags::CLOEXEC)?.into();
        let (files, revoked, ages) = Default::default();
        // A tag of 0 stands for no block.
        Ok(Self { contents, published, files, revoked, unused: 1, ages, capacity_bytes: CAPACITY_BYTES.0 })
    }

    pub(super) fn contents(&self) -> &File {
        &self.contents
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn longest_read_bytes(&self) -> u64 {
        self.capacity_bytes / 2
    }

    /// Drops the oldest blocks if it has more than it may.
    pub(super) fn set_capacity(&mut self, bytes: u64) {
        self.capacity_bytes = bytes.clamp(CAPACITY_BYTES.0, CAPACITY_BYTES.1);
        self.make_room(0);
        for (_, (stretch, _)) in self.revoked.extract_if(|_, (_, at)| at.elapsed() >= GRACE).collect::<Vec<_>>() {
            stretch.blocks.keys().for_each(|number| self.evict(stretch.first + number));
        }
    }

    /// The memory that it takes.
    pub fn used_bytes(&self) -> u64 {
        self.contents.metadata().map_or(self.capacity_bytes, |status| status.blocks() * 512)
    }

    /// Where the file starts in the contents.
    pub fn start_of(&self, file: CacheLease) -> Option<u64> {
        self.files.get(&file).map(|stretch| stretch.first * BLOCK_BYTES)
    }

    /// Whether all these bytes of the file are here. If so, the stubs can find them too.
    pub fn has(&self, file: CacheLease, bytes: &Range<u64>) -> bool {
        Self::holding(bytes).all(|number| {
            let stretch = self.files.get(&file).filter(|stretch| stretch.blocks.get(&number) == Some(&Block::Here));
            // Another block may have taken its tag.
            stretch.inspect(|stretch| self.set_tag(stretch.first + number)).is_some()
        })
    }

    /// For bytes that it `has`.
    pub fn read(&self, file: CacheLease, bytes: Range<u64>) -> Option<Vec<u8>> {
        let mut buffer = vec![0; (bytes.end - bytes.start) as usize];
        self.contents.read_exact_at(&mut buffer, self.start_of(file)? + bytes.start).ok().map(|()| buffer)
    }

    pub fn holding(bytes: &Range<u64>) -> Range<u64> {
        if bytes.is_empty() { 0..0 } else { bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES) }
    }

    pub fn is_any_coming(&self, file: CacheLease, numbers: Range<u64>) -> bool {
        let is_coming = |stretch: &Stretch, number| stretch.blocks.get(&number) == Some(&Block::Coming);
        self.files.get(&file).is_some_and(|stretch| numbers.rev().any(|number| is_coming(stretch, number)))
    }

    /// Makes room for those of the blocks that are neither here nor coming, and returns the fetches for them.
    pub fn expect(&mut self, file: CacheLease, numbers: Range<u64>) -> Vec<Range<u64>> {
        let mut fetches: Vec<Range<u64>> = Vec::new();
        for number in numbers {
            if self.files.get(&file).is_none_or(|stretch| stretch.blocks.contains_key(&number)) {
                continue;
            }
            self.make_room(1);
            self.ages.push_back((file, number));
            self.files.entry(file).and_modify(|stretch| _ = stretch.blocks.insert(number, Block::Coming));
            match fetches.last_mut() {
                Some(last) if last.end == number && last.end - last.start < MOST_BLOCKS => last.end += 1,
                _ => fetches.push(number..number + 1),
            }
        }
        fetches
    }

    /// Takes in a file that home has granted, with its first bytes. Of a file that is too large, no block is ever kept.
    pub(super) fn open(&mut self, file: CacheLease, file_len: u64, start: &[u8]) {
        let end = self.unused + file_len.div_ceil(BLOCK_BYTES);
        if file_len >> POSITION_BITS == 0 && end < i64::MAX as u64 / BLOCK_BYTES && !self.files.contains_key(&file) {
            let first = std::mem::replace(&mut self.unused, end);
            self.files.insert(file, Stretch { first, file_len, blocks: HashMap::new() });
        }
        let numbers = Self::holding(&(0..file_len.min(start.len() as u64).min(MOST_BLOCKS * BLOCK_BYTES)));
        self.expect(file, numbers.clone());
        self.arrived(file, numbers, start);
    }

    pub(super) fn arrived(&mut self, file: CacheLease, numbers: Range<u64>, bytes: &[u8]) {
        let mut pieces = bytes.chunks(BLOCK_BYTES as usize);
        for number in numbers.take(MOST_BLOCKS as usize) {
            let (piece, Some(stretch)) = (pieces.next().unwrap_or_default(), self.files.get_mut(&file)) else { return };
            if stretch.blocks.get(&number) != Some(&Block::Coming) {
                continue;
            }
            let is_whole = piece.len() as u64 == stretch.file_len.saturating_sub(number * BLOCK_BYTES).min(BLOCK_BYTES);
            let place = stretch.first + number;
            if is_whole && self.contents.write_all_at(piece, place * BLOCK_BYTES).is_ok() {
                stretch.blocks.insert(number, Block::Here);
                self.set_tag(place);
            } else {
                stretch.blocks.remove(&number);
            }
        }
    }

    pub(super) fn discard(&mut self, file: CacheLease) {
        if let Some(stretch) = self.files.remove(&file).filter(|stretch| !stretch.blocks.is_empty()) {
            self.revoked.insert(file, (stretch, Instant::now()));
        }
    }

    fn make_room(&mut self, count: u64) {
        while self.ages.len() as u64 + count > self.capacity_bytes / BLOCK_BYTES
            && let Some((file, number)) = self.ages.pop_front()
        {
            if let Some(stretch) = self.files.get_mut(&file).or_else(|| Some(&mut self.revoked.get_mut(&file)?.0))
                && stretch.blocks.remove(&number).is_some()
            {
                let place = stretch.first + number;
                self.evict(place);
            }
        }
    }

    /// A stub that has seen the tag, and then reads the hole, finds afterwards that the count has changed.
    fn evict(&self, place: u64) {
        let _ = self.tag(place).compare_exchange(place, 0, SeqCst, SeqCst);
        self.published.word(EVICTIONS).fetch_add(1, SeqCst);
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = fallocate(&self.contents, flags, place * BLOCK_BYTES, BLOCK_BYTES);
    }

    fn set_tag(&self, place: u64) {
        self.tag(place).store(place, SeqCst);
    }

    fn tag(&self, place: u64) -> &AtomicU64 {
        self.published.word(TAGS + place % TAG_COUNT * 8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn empty() -> Blocks {
        let (published, _) = SharedWords::published(roam_stub::answer::cache::LEN as usize).unwrap();
        Blocks::new(Rc::new(published)).unwrap()
    }

    #[test]
    fn a_revoked_file_stays_readable_until_its_room_is_needed() {
        let (mut blocks, [revoked, next]) = (empty(), [1, 2].map(CacheLease));
        blocks.open(revoked, 1, &[7]);
        blocks.discard(revoked);
        assert!(!blocks.has(revoked, &(0..1)) && blocks.used_bytes() > 0);
        blocks.open(next, CAPACITY_BYTES.0, &[]);
        blocks.expect(next, Blocks::holding(&(0..CAPACITY_BYTES.0)));
        assert_eq!(blocks.used_bytes(), 0);
    }

    #[test]
    fn the_oldest_blocks_make_room() {
        let (mut blocks, file) = (empty(), CacheLease(1));
        blocks.set_capacity(u64::MAX);
        let most = CAPACITY_BYTES.1 / BLOCK_BYTES;
        blocks.open(file, 2 * CAPACITY_BYTES.1, &[7; 2 * BLOCK_BYTES as usize]);
        assert_eq!(blocks.read(file, BLOCK_BYTES - 1..BLOCK_BYTES + 1), Some(vec![7, 7]));
        assert_eq!(blocks.tag(1).load(SeqCst), 1);
        let fetches = blocks.expect(file, 0..most + 1);
        assert_eq!(fetches[0], 2..2 + MOST_BLOCKS);
        assert_eq!(blocks.files[&file].blocks.len() as u64, most);
        assert!(!blocks.has(file, &(0..1)) && blocks.is_any_coming(file, 1..3));
        assert_eq!((blocks.tag(1).load(SeqCst), blocks.read(file, 0..1)), (0, Some(vec![0])));

        blocks.arrived(file, 2..3, &[7; BLOCK_BYTES as usize]);
        assert!(blocks.used_bytes() >= BLOCK_BYTES);
        blocks.set_capacity(0);
        assert_eq!((blocks.files[&file].blocks.len() as u64, blocks.used_bytes()), (CAPACITY_BYTES.0 / BLOCK_BYTES, 0));
    }
}
