//! Bytes that are named by their hash: a mapped file, or the pages of a template.
//!
//! A blob fills from its start, and what it has can be read while the rest is coming. That is how hosts feed each other.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};

use roam_os::locked::Locked;
use roam_protocol::image::{Audience, FileId};
use roam_protocol::link::FILE_PIECE_BYTES;
use roam_protocol::ranges::Ranges;
use rustix::fs::fstatfs;
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

pub struct Blob {
    pub id: FileId,
    place: Place,
    hasher: Mutex<blake3::Hasher>,
    /// `None` once it is known that it will never be whole.
    filled: watch::Sender<Option<u64>>,
    /// It has been seen to fill much more slowly than the one that fed it.
    lags: AtomicBool,
    /// While this is set, drawing it from a host ends after the next piece. One that was simply dropped could still be storing a piece.
    pub changes_feeder: AtomicBool,
}

/// Where the bytes lie.
pub struct Place {
    /// In whatever its owner closes it by.
    file: Box<dyn Borrow<File> + Send + Sync>,
    /// Each with the offset in the blob at which it starts.
    ranges: Vec<(u64, Range<u64>)>,
    /// What is hashed before the bytes.
    salt: Vec<u8>,
}

impl Place {
    pub fn file(file: impl Borrow<File> + Send + Sync + 'static, len: u64) -> Self {
        Self::part(file, 0..len)
    }

    pub fn part(file: impl Borrow<File> + Send + Sync + 'static, bytes: Range<u64>) -> Self {
        Self { file: Box::new(file), ranges: vec![(0, bytes)], salt: Vec::new() }
    }

    /// Parts of a process's `/proc/PID/mem`. The same bytes at other addresses have another name.
    pub fn pages(memory: File, ranges: &Ranges) -> Self {
        let salt = ranges.iter().flat_map(|range| [range.start, range.end]).flat_map(u64::to_le_bytes).collect();
        let offsets = |next: &mut u64, range: &Range<u64>| {
            Some((std::mem::replace(next, *next + range.end - range.start), range.clone()))
        };
        Self { file: Box::new(memory), ranges: ranges.iter().scan(0, offsets).collect(), salt }
    }

    fn open_file(&self) -> &File {
        (*self.file).borrow()
    }

    fn len(&self) -> u64 {
        self.ranges.last().map_or(0, |(offset, range)| offset + range.end - range.start)
    }

    fn hasher(&self) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.salt);
        hasher
    }

    /// Where in the file each part of these bytes of the blob lies.
    fn locate(&self, offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
        let (end, first) =
            (offset + len as u64, self.ranges.partition_point(|(start, _)| *start <= offset).saturating_sub(1));
        self.ranges[first..].iter().take_while(move |(start, _)| *start < end).map(move |(start, range)| {
            let (from, to) = (offset.max(*start), end.min(start + range.end - range.start));
            (range.start + from - start, (from - offset) as usize..(to - offset) as usize)
        })
    }

    fn read_at_once(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.locate(offset, buffer.len()).all(|(at, part)| {
            let (file, part) = (self.open_file(), &mut buffer[part]);
            match preadv2(file, &mut [IoSliceMut::new(part)], at, ReadWriteFlags::NOWAIT) {
                // It has no disk to wait for, and does not know the flag.
                Err(Errno::OPNOTSUPP) if fstatfs(file).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC) => {
                    file.read_exact_at(part, at).is_ok()
                }
                read => read == Ok(part.len()),
            }
        })
    }

    fn read(&self, offset: u64, until: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; until.saturating_sub(offset).min(FILE_PIECE_BYTES) as usize];
        if !bytes.is_empty() {
            self.locate(offset, bytes.len())
                .try_for_each(|(at, part)| self.open_file().read_exact_at(&mut bytes[part], at))?;
        }
        Ok(bytes)
    }
}

impl Blob {
    /// Reads all that is there, to name it.
    pub fn of(place: Place, audience: Audience) -> io::Result<Self> {
        let (mut hasher, len) = (place.hasher(), place.len());
        for offset in (0..len).step_by(FILE_PIECE_BYTES as usize) {
            hasher.update(&place.read(offset, len)?);
        }
        let id = FileId { hash: hasher.finalize().into(), len, audience };
        Ok(Self {
            id,
            place,
            hasher: Mutex::new(hasher),
            filled: watch::Sender::new(Some(len)),
            lags: false.into(),
            changes_feeder: false.into(),
        })
    }

    /// For bytes that have been named elsewhere. Whoever fetches them checks that.
    pub fn whole(id: FileId, place: Place) -> Self {
        Self {
            id,
            hasher: Mutex::default(),
            place,
            filled: watch::Sender::new(Some(id.len)),
            lags: false.into(),
            changes_feeder: false.into(),
        }
    }

    pub fn empty(id: FileId, place: Place) -> io::Result<Self> {
        if id.len != place.len() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a template's length is not that of its pages"));
        }
        Ok(Self {
            id,
            hasher: Mutex::new(place.hasher()),
            place,
            filled: watch::Sender::new(Some(0)),
            lags: false.into(),
            changes_feeder: false.into(),
        })
    }

    /// The file in which the bytes lie.
    pub fn file(&self) -> &File {
        self.place.open_file()
    }

    pub fn filled(&self) -> u64 {
        self.filled.borrow().unwrap_or(0)
    }

    /// Whether it is whole, and is what its name says.
    pub fn is_true(&self) -> bool {
        self.filled() == self.id.len && self.hasher.lock().expect("never poisoned").finalize() == self.id.hash
    }

    /// Whether it has been filled, and with other bytes than its name says.
    pub fn is_false(&self) -> bool {
        self.filled() == self.id.len && self.hasher.lock().expect("never poisoned").count() > 0 && !self.is_true()
    }

    /// Ignores a piece that is not the next, such as one that an earlier attempt had asked for.
    pub fn append(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut hasher = self.hasher.lock().expect("never poisoned");
        if *self.filled.borrow() != Some(offset) {
            return Ok(());
        } else if bytes.len() as u64 > self.id.len - offset {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "more bytes came than were asked for"));
        }
        self.place.locate(offset, bytes.len()).try_for_each(|(at, part)| self.file().write_all_at(&bytes[part], at))?;
        hasher.update(bytes);
        self.filled.send_modify(|filled| *filled = filled.map(|filled| filled + bytes.len() as u64));
        Ok(())
    }

    /// `append`, on a thread that may wait for a disk.
    pub async fn store(self: &Arc<Self>, offset: u64, bytes: Vec<u8>) -> io::Result<()> {
        let blob = self.clone();
        spawn_blocking(move || blob.append(offset, &bytes)).await?
    }

    pub fn lags(&self) -> bool {
        self.lags.load(Ordering::Relaxed)
    }

    pub fn set_lags(&self, lags: bool) {
        self.lags.fetch_or(lags, Ordering::Relaxed);
    }

    pub fn give_up(&self) {
        self.filled.send_replace(None);
    }

    /// The next piece from `offset`, or as much of it as is there.
    pub fn piece(&self, offset: u64) -> io::Result<Vec<u8>> {
        let filled = self.filled.borrow().ok_or(io::ErrorKind::NotFound)?;
        self.place.read(offset, filled)
    }

    /// The length of that.
    pub fn next_len(&self, offset: u64) -> io::Result<usize> {
        Ok(self.filled.borrow().ok_or(io::ErrorKind::NotFound)?.saturating_sub(offset).min(FILE_PIECE_BYTES) as usize)
    }

    /// `piece`, on a thread that may wait for a disk.
    pub async fn load(self: &Arc<Self>, offset: u64) -> io::Result<Vec<u8>> {
        let blob = self.clone();
        spawn_blocking(move || blob.piece(offset)).await?
    }

    /// For bytes that it has. Takes another thread only if they are not in memory.
    pub async fn read_into(self: &Arc<Self>, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if offset + buffer.len() as u64 > self.filled() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for (offset, piece) in
            (offset..).step_by(FILE_PIECE_BYTES as usize).zip(buffer.chunks_mut(FILE_PIECE_BYTES as usize))
        {
            if !self.place.read_at_once(offset, piece) {
                piece.copy_from_slice(&self.load(offset).await?[..piece.len()]);
            }
        }
        Ok(())
    }

    /// Returns when `piece` has something to say.
    pub async fn wait_for(&self, offset: u64) {
        let _ = self.filled.subscribe().wait_for(|filled| filled.is_none_or(|filled| filled > offset)).await;
    }
}

/// The blobs that others may ask for, each for as long as its owner keeps it. Several may have the same bytes.
#[derive(Default)]
pub struct BlobRegistry(Locked<HashMap<FileId, Vec<Weak<Blob>>>>);

impl BlobRegistry {
    pub fn put(&self, blob: &Arc<Blob>) {
        let mut blobs = self.0.borrow_mut();
        if blobs.len() == blobs.capacity() {
            blobs.retain(|_, twins| twins.iter().any(|twin| twin.strong_count() > 0));
        }
        let (twins, new) = (blobs.entry(blob.id).or_default(), Arc::downgrade(blob));
        twins.retain(|twin| twin.strong_count() > 0 && !twin.ptr_eq(&new));
        twins.push(new);
    }

    /// The latest that is still kept.
    pub fn get(&self, id: FileId) -> Option<Arc<Blob>> {
        self.0.borrow().get(&id)?.iter().rev().find_map(Weak::upgrade)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(ranges: &Ranges) -> Place {
        Place::pages(File::from(rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::CLOEXEC).unwrap()), ranges)
    }

    #[test]
    fn a_hash_alone_finds_nothing_that_is_a_jobs_own() {
        let (registry, blob) =
            (BlobRegistry::default(), Arc::new(Blob::of(place(&vec![]), Audience::Job([1; 16])).unwrap()));
        registry.put(&blob);
        let finds = |audience| registry.get(FileId { audience, ..blob.id }).is_some();
        assert_eq!(
            [Audience::Job([1; 16]), Audience::Job([2; 16]), Audience::Everyone].map(finds),
            [true, false, false]
        );
    }

    #[test]
    fn a_blob_is_found_after_its_twin_has_gone() {
        let registry = BlobRegistry::default();
        let [blob, twin] = [(); 2].map(|()| Arc::new(Blob::of(place(&vec![]), Audience::Everyone).unwrap()));
        registry.put(&blob);
        registry.put(&twin);
        drop(twin);
        assert!(registry.get(blob.id).is_some());
    }

    #[test]
    fn scattered_pages_are_copied_and_a_changed_byte_is_found_out() {
        let (ranges, bytes) =
            (vec![10..5000, 5000..5001, 9000..700_000], (0..700_000).map(|at| at as u8).collect::<Vec<_>>());
        let source = place(&ranges);
        source.open_file().write_all_at(&bytes, 0).unwrap();
        let source = Blob::of(source, Audience::Everyone).unwrap();
        for is_faithful in [true, false] {
            let copy = Blob::empty(source.id, place(&ranges)).unwrap();
            while copy.filled() < source.id.len {
                let mut piece = source.piece(copy.filled()).unwrap();
                piece[0] ^= u8::from(!is_faithful);
                copy.append(copy.filled(), &piece).unwrap();
            }
            assert_eq!(copy.is_true(), is_faithful);
            assert_eq!(Blob::of(copy.place, Audience::Everyone).unwrap().id == source.id, is_faithful);
        }
    }
}
