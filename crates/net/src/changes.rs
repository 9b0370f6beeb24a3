//! A fork's own pages, as compressed differences from its family's template.
//!
//! An interpreter copies a whole page to change one count in it. So a young fork has megabytes of its own, and kilobytes that
//! are new (journal/forks-as-changes.md).

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use roam_protocol::link::Change;
use roam_protocol::ranges::{self, Ranges};
use zstd::bulk::{Compressor, Decompressor};

use crate::pages::Memory;

/// Larger images go on a connection, which compresses them if that pays.
pub const MOST_BYTES: u64 = 16 << 20;
const PAGE: usize = 4096;
const BATCH_PAGES: usize = 64;
const LEVEL: i32 = 1;

/// Takes as many of `pages` as pack into `room_bytes`. Neither process may be running.
pub fn take(pages: &mut Memory, template: &Memory, mut room_bytes: usize) -> io::Result<Vec<Change>> {
    let starts = Vec::from_iter(pages.ranges.iter().flat_map(|range| range.clone().step_by(PAGE)));
    let (mut compressor, mut changes, mut left) = (Compressor::new(LEVEL)?, Vec::new(), Ranges::new());
    let (mut bytes, mut scratch) = (Vec::new(), Vec::new());
    for starts in starts.chunks(BATCH_PAGES) {
        let mut batch = Ranges::new();
        starts.iter().for_each(|start| ranges::append(&mut batch, *start..start + PAGE as u64));
        let ranges = read(pages, &batch, &mut bytes)?;
        let hash = blake3::hash(&bytes).into();
        flip(&mut bytes, &ranges, template, &mut scratch)?;
        let packed = compressor.compress(&bytes)?;
        match room_bytes.checked_sub(packed.len()) {
            Some(rest) => {
                room_bytes = rest;
                changes.push(Change { ranges, hash, packed: packed.into() });
            }
            None => batch.into_iter().for_each(|range| ranges::append(&mut left, range)),
        }
    }
    pages.ranges = ranges::intersect(&pages.ranges, &left);
    Ok(changes)
}

/// Returns the bytes that were carried.
pub fn apply(changes: &[Change], template: &Memory, room: &Memory) -> io::Result<u64> {
    let invalid = |reason| Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    let (mut decompressor, mut bytes, mut scratch) = (Decompressor::new()?, Vec::new(), Vec::new());
    if changes.len() * BATCH_PAGES * PAGE > MOST_BYTES as usize {
        return invalid("the image has too many changes");
    }
    for Change { ranges, hash, packed } in changes {
        let is_within = ranges::are_sound(ranges) && ranges::subtract(ranges, &room.ranges).is_empty();
        if !is_within || ranges::bytes(ranges) > (BATCH_PAGES * PAGE) as u64 {
            return invalid("the image has pages outside its mappings");
        }
        bytes.resize(ranges::bytes(ranges) as usize, 0);
        decompressor.decompress_to_buffer(packed, &mut bytes[..])?;
        flip(&mut bytes, ranges, template, &mut scratch)?;
        // Home's kernel may have dropped a page of the snapshot, if the program had given it `MADV_FREE`.
        if blake3::hash(&bytes) != *hash {
            return invalid("its family's memory is not the same as at home");
        }
        places(ranges).try_for_each(|(range, place)| room.file.write_all_at(&bytes[place], range.start))?;
    }
    Ok(changes.iter().map(|change| change.packed.len() as u64).sum())
}

/// Leaves out the zeros that the receiver has already. Returns the pages that `bytes` then holds, one after the other.
fn read(pages: &Memory, batch: &Ranges, bytes: &mut Vec<u8>) -> io::Result<Ranges> {
    bytes.resize(ranges::bytes(batch) as usize, 0);
    places(batch).try_for_each(|(range, place)| pages.file.read_exact_at(&mut bytes[place], range.start))?;
    let (mut kept, mut len) = (Ranges::new(), 0);
    for (start, at) in batch.iter().flat_map(|range| range.clone().step_by(PAGE)).zip((0..).step_by(PAGE)) {
        if bytes[at..at + PAGE] != [0; PAGE] || !pages.blank.iter().any(|blank| blank.contains(&start)) {
            ranges::append(&mut kept, start..start + PAGE as u64);
            bytes.copy_within(at..at + PAGE, len);
            len += PAGE;
        }
    }
    bytes.truncate(len);
    Ok(kept)
}

/// An exclusive or with the template's pages, where it has any.
fn flip(bytes: &mut [u8], ranges: &Ranges, template: &Memory, scratch: &mut Vec<u8>) -> io::Result<()> {
    scratch.resize(BATCH_PAGES * PAGE, 0);
    for (range, place) in places(ranges) {
        for part in ranges::intersect(std::slice::from_ref(range), &template.ranges) {
            let theirs = &mut scratch[..(part.end - part.start) as usize];
            template.file.read_exact_at(theirs, part.start)?;
            let own = &mut bytes[place.start + (part.start - range.start) as usize..];
            own.iter_mut().zip(theirs).for_each(|(own, theirs)| *own ^= *theirs);
        }
    }
    Ok(())
}

/// Each range, with where its bytes are among those of all.
fn places(ranges: &Ranges) -> impl Iterator<Item = (&Range<u64>, Range<usize>)> {
    ranges.iter().scan(0, |end, range| {
        let start = std::mem::replace(end, *end + (range.end - range.start) as usize);
        Some((range, start..*end))
    })
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    const LEN: usize = 300 * PAGE;

    fn noise(seed: &str) -> Vec<u8> {
        let mut bytes = vec![0; LEN];
        blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
        bytes
    }

    fn memory(bytes: &[u8], pages: &[[u64; 2]]) -> Memory {
        let file = File::from(rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        file.write_all_at(bytes, 0).unwrap();
        Memory::new(file, pages.iter().map(|[start, end]| start * PAGE as u64..end * PAGE as u64).collect())
    }

    #[test]
    fn small_changes_pack_and_arrive_and_new_noise_is_left() {
        let (template, mut own) = (memory(&noise("parent"), &[[0, 90], [91, 200]]), noise("parent"));
        own.iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        own[20 * PAGE..21 * PAGE].fill(0);
        let mut fork = memory(&own, &[[1, 50], [55, 300]]);
        let all = fork.ranges.clone();
        fork.blank = all.clone();
        let changes = take(&mut fork, &template, 32 << 10).unwrap();
        assert_eq!(fork.ranges, memory(&[], &[[198, 300]]).ranges);

        let (room, mut arrived, mut expected) = (memory(&vec![0; LEN], &[[0, 300]]), vec![0; LEN], vec![0; LEN]);
        assert!(apply(&changes, &template, &room).unwrap() < 16 << 10);
        room.file.read_exact_at(&mut arrived, 0).unwrap();
        for range in ranges::subtract(&all, &fork.ranges) {
            let range = range.start as usize..range.end as usize;
            expected[range.clone()].copy_from_slice(&own[range]);
        }
        assert!(arrived == expected);

        assert!(apply(&changes, &memory(&noise("other"), &[[0, 90], [91, 200]]), &room).is_err());
        assert!(apply(&changes, &template, &memory(&[], &[[2, 300]])).is_err());
    }
}
