//! Blocks of cached files. The oldest make room for the newest.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use roam_protocol::fscache::{BLOCK_BYTES, CacheLease, MOST_BLOCKS};

pub const CAPACITY_BYTES: u64 = 128 << 20;

/// One that is on its way has no bytes yet.
type Block = Option<Box<[u8]>>;

#[derive(Default)]
pub struct Blocks {
    files: HashMap<CacheLease, HashMap<u64, Block>>,
    ages: VecDeque<(CacheLease, u64)>,
}

impl Blocks {
    /// The pieces that make up these bytes of the file, if all are here.
    pub fn get(&self, file: CacheLease, bytes: Range<u64>) -> Option<Vec<&[u8]>> {
        let piece = |number: u64| {
            let (block, start) = (self.files.get(&file)?.get(&number)?.as_ref()?, number * BLOCK_BYTES);
            block.get(bytes.start.saturating_sub(start) as usize..(bytes.end - start).min(BLOCK_BYTES) as usize)
        };
        Self::holding(&bytes).map(piece).collect()
    }

    pub fn holding(bytes: &Range<u64>) -> Range<u64> {
        if bytes.is_empty() { 0..0 } else { bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES) }
    }

    pub fn is_any_coming(&self, file: CacheLease, numbers: Range<u64>) -> bool {
        self.files.get(&file).is_some_and(|blocks| numbers.rev().any(|number| blocks.get(&number) == Some(&None)))
    }

    /// Makes room for those of the blocks that are neither here nor coming, and returns the fetches for them.
    pub fn expect(&mut self, file: CacheLease, numbers: Range<u64>) -> Vec<Range<u64>> {
        let mut fetches: Vec<Range<u64>> = Vec::new();
        for number in numbers {
            if self.files.get(&file).is_some_and(|blocks| blocks.contains_key(&number)) {
                continue;
            }
            self.add(file, number, None);
            match fetches.last_mut() {
                Some(last) if last.end == number && last.end - last.start < MOST_BLOCKS => last.end += 1,
                _ => fetches.push(number..number + 1),
            }
        }
        fetches
    }

    pub(super) fn put_start(&mut self, file: CacheLease, bytes: &[u8]) {
        (0..)
            .zip(bytes.chunks(BLOCK_BYTES as usize))
            .for_each(|(number, block)| self.add(file, number, Some(block.into())));
    }

    pub(super) fn arrived(&mut self, file: CacheLease, numbers: Range<u64>, bytes: &[u8]) {
        let Some(blocks) = self.files.get_mut(&file) else { return };
        let mut pieces = bytes.chunks(BLOCK_BYTES as usize);
        for number in numbers.take(MOST_BLOCKS as usize) {
            match (pieces.next(), blocks.get_mut(&number)) {
                (Some(piece), Some(block)) => *block = Some(piece.into()),
                _ => drop(blocks.remove(&number)),
            }
        }
    }

    pub(super) fn discard(&mut self, file: CacheLease) {
        self.files.remove(&file);
    }

    fn add(&mut self, file: CacheLease, number: u64, block: Block) {
        if self.ages.len() as u64 >= CAPACITY_BYTES / BLOCK_BYTES
            && let Some((old_file, old_number)) = self.ages.pop_front()
            && let Some(blocks) = self.files.get_mut(&old_file)
        {
            blocks.remove(&old_number);
            if blocks.is_empty() {
                self.files.remove(&old_file);
            }
        }
        self.ages.push_back((file, number));
        self.files.entry(file).or_default().insert(number, block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_blocks_make_room() {
        let (mut blocks, file, most) = (Blocks::default(), CacheLease(1), CAPACITY_BYTES / BLOCK_BYTES);
        blocks.put_start(file, &[7; BLOCK_BYTES as usize + 1]);
        assert_eq!(blocks.get(file, BLOCK_BYTES - 1..BLOCK_BYTES + 1), Some(vec![&[7u8][..], &[7]]));
        let fetches = blocks.expect(file, 0..most + 1);
        assert_eq!(fetches[0], 2..2 + MOST_BLOCKS);
        assert_eq!(blocks.files[&file].len() as u64, most);
        assert!(blocks.get(file, 0..1).is_none() && blocks.is_any_coming(file, 1..3));
    }
}
