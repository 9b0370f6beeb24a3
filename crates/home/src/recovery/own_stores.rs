//! What a rewound process has stored over in a file that it maps. With those bytes put back, the file has to have its old hash.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use roam_os::maps::Region;
use roam_protocol::image::FileId;

use crate::files::mapped::Mapped;

/// Of one file. A store to any other piece is not noted, and so looks like another's.
pub const MOST_COPIED_BYTES: u64 = 1 << 20;
const PIECE_BYTES: u64 = 4096;
const HASHED_AT_ONCE: u64 = 64 * PIECE_BYTES;

#[derive(Clone)]
pub struct OwnStores {
    len: u64,
    /// The addresses of the file's shared mappings, each with its offset in the file.
    views: Vec<(Range<u64>, u64)>,
    /// By their offsets: each byte as it was before the first store to its piece, and whether it has been stored to.
    pieces: Arc<BTreeMap<u64, Vec<(u8, bool)>>>,
}

impl OwnStores {
    pub fn new(len: u64, views: &[Region]) -> Self {
        Self { len, views: views.iter().map(|it| (it.range.clone(), it.offset)).collect(), pieces: Arc::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// The parts of the file that lie at these addresses.
    pub fn parts_at(&self, place: &Range<u64>) -> Vec<Range<u64>> {
        let part = |(view, offset): &(Range<u64>, u64)| {
            let in_file = |address: u64| (address.clamp(view.start, view.end) - view.start + offset).min(self.len);
            in_file(place.start)..in_file(place.end)
        };
        self.views.iter().map(part).filter(|part| !part.is_empty()).collect()
    }

    /// The pieces of this part that are not copied yet, as far as there is room.
    pub fn lacking(&self, part: &Range<u64>) -> Vec<u64> {
        let room = (MOST_COPIED_BYTES / PIECE_BYTES) as usize - self.pieces.len();
        pieces_of(part).filter(|start| !self.pieces.contains_key(start)).take(room).collect()
    }

    pub async fn copy(&mut self, file: &Mapped, starts: Vec<u64>) -> io::Result<()> {
        let (len, amount) = (self.len, starts.len() as u64 * PIECE_BYTES);
        let reading = file.with_open(move |opened| {
            let piece = |start| Ok((start, read(&opened, start..len.min(start + PIECE_BYTES))?));
            starts.into_iter().map(piece).collect::<io::Result<Vec<_>>>()
        });
        for (start, bytes) in file.server.unless_stalled(amount, reading).await? {
            Arc::make_mut(&mut self.pieces).insert(start, bytes.into_iter().map(|byte| (byte, false)).collect());
        }
        Ok(())
    }

    pub fn note(&mut self, part: &Range<u64>) {
        for (start, piece) in Arc::make_mut(&mut self.pieces).range_mut(piece_at(part.start)..part.end) {
            let bytes = piece.iter_mut().take((part.end - start) as usize);
            bytes.skip(part.start.saturating_sub(*start) as usize).for_each(|(_, is_stored)| *is_stored = true);
        }
    }

    /// Whether the file begins with the bytes of `id`, but for these stores.
    pub async fn are_only_change(&self, file: &Mapped, id: FileId) -> bool {
        let pieces = self.pieces.clone();
        let hashing = file.with_open(move |opened| {
            let mut hasher = blake3::Hasher::new();
            for from in (0..id.len).step_by(HASHED_AT_ONCE as usize) {
                let part = from..id.len.min(from + HASHED_AT_ONCE);
                let mut bytes = read(&opened, part.clone())?;
                for (start, piece) in pieces.range(part) {
                    let pairs = bytes[(start - from) as usize..].iter_mut().zip(piece);
                    pairs.filter(|(_, (_, is_stored))| *is_stored).for_each(|(byte, (before, _))| *byte = *before);
                }
                hasher.update(&bytes);
            }
            Ok(hasher.finalize())
        });
        file.server.unless_stalled(id.len, hashing).await.is_ok_and(|hash| hash == id.hash)
    }
}

fn piece_at(offset: u64) -> u64 {
    offset - offset % PIECE_BYTES
}

fn pieces_of(part: &Range<u64>) -> impl Iterator<Item = u64> {
    (piece_at(part.start)..part.end).step_by(PIECE_BYTES as usize)
}

fn read(file: &File, part: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (part.end - part.start) as usize];
    file.read_exact_at(&mut bytes, part.start).map(|()| bytes)
}
