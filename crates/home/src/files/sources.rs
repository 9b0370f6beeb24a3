//! The files from which hosts get their copies. Each is held only for as long as a mapping, a move or a log needs it.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use roam_net::blob::{Blob, Place};
use roam_os::locked::Locked;
use roam_protocol::image::FileId;
use rustix::process::{Resource, getrlimit};

use super::held::Held;
use super::mapped::Mapped;
use super::server::Remote;

#[derive(Default)]
pub struct Sources {
    /// Several files may have the same bytes.
    by_id: Locked<HashMap<FileId, Vec<Weak<Source>>>>,
    /// Each source holds a reference.
    counter: Arc<()>,
}

/// A file that had the bytes of `id`, and has been watched since before they were read.
pub struct Source {
    pub id: FileId,
    /// Only while a host fetches it, since FUSE hides a deleted file that is open.
    open: Locked<Option<Arc<Remote<Blob>>>>,
    /// See `keep_open`. Its descriptor counts as one more source.
    kept: OnceLock<(Arc<Remote<Blob>>, Arc<()>)>,
    counted: Arc<()>,
    /// Dropped last, since only this can leave the freeing of a deleted file to another thread.
    pub held: Arc<Held>,
}

impl Sources {
    pub fn add(&self, id: FileId, held: Arc<Held>) -> Arc<Source> {
        let mut by_id = self.by_id.borrow_mut();
        if by_id.len() == by_id.capacity() {
            by_id.retain(|_, twins| twins.iter().any(|source| source.strong_count() > 0));
        }
        let twins = by_id.entry(id).or_default();
        twins.retain(|source| source.strong_count() > 0);
        let same = twins.iter().filter_map(Weak::upgrade).find(|source| Arc::ptr_eq(&source.held, &held));
        same.unwrap_or_else(|| {
            let (open, kept) = Default::default();
            let source = Arc::new(Source { id, held, open, kept, counted: self.counter.clone() });
            twins.push(Arc::downgrade(&source));
            source
        })
    }

    /// Of files with the same bytes, one that still has them, and then one that cannot hang.
    pub fn best(&self, id: FileId) -> Option<Arc<Source>> {
        let rank = |source: &Arc<Source>| (source.has_changed(), !source.file().server.is_local());
        self.by_id.borrow().get(&id)?.iter().filter_map(Weak::upgrade).min_by_key(rank)
    }

    /// Whether they take half of the keeper's descriptors. It needs the rest to serve calls.
    pub fn are_full(&self) -> bool {
        self.take_one_in(2)
    }

    /// Whether logs should let go of theirs, to leave room for the files that are still mapped.
    pub fn are_many(&self) -> bool {
        self.take_one_in(4)
    }

    fn take_one_in(&self, parts: u64) -> bool {
        getrlimit(Resource::Nofile).current.is_some_and(|most| Arc::strong_count(&self.counter) as u64 > most / parts)
    }
}

impl Source {
    pub fn file(&self) -> &Mapped {
        &self.held.file
    }

    pub fn has_changed(&self) -> bool {
        self.held.watch.has_changed()
    }

    /// The least length that it is known to have had.
    pub async fn least_len(&self) -> io::Result<u64> {
        let len = self.file().version().await?.len;
        Ok(self.held.cut_to().await.map_or(len, |cut| cut.min(len)))
    }

    /// A process may change its own pages at these offsets, and would lose those that a truncation reaches.
    pub async fn watch_length(&self, offsets: Range<u64>) -> io::Result<()> {
        let is_constant = self.file().local_version().is_some_and(|version| self.file().is_constant(&version));
        if is_constant { Ok(()) } else { self.held.place_canary(offsets).await }
    }

    /// From now on it can be read whatever its mode becomes, as its mappings can. A server would hide it once it is deleted.
    pub(super) async fn keep_open(&self) -> io::Result<()> {
        if self.kept.get().is_none() && self.file().server.is_local() {
            let _ = self.kept.set((self.open().await?, self.counted.clone()));
        }
        Ok(())
    }

    pub async fn piece(&self, offset: u64) -> io::Result<Vec<u8>> {
        let blob = match self.open.take().or_else(|| Some(self.kept.get()?.0.clone())) {
            Some(blob) => blob,
            None => self.open().await?,
        };
        let piece = blob.clone().with(move |blob| blob.piece(offset)).await?;
        self.open.replace((offset + (piece.len() as u64) < self.id.len).then_some(blob));
        Ok(piece)
    }

    async fn open(&self) -> io::Result<Arc<Remote<Blob>>> {
        let (id, file, server) = (self.id, self.file().clone(), &self.file().server);
        server.unless_stalled(0, server.open(move || Ok(Blob::whole(id, Place::file(file.open()?, id.len))))).await
    }
}
