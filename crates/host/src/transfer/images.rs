//! The sealed pages of later images, which a host keeps on its disk so that processes can be replayed from them.
//!
//! The files have no names, and go when home says so or with the runner. They outlast a link, since a home that loses all its
//! links at once needs them most.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, ensure};
use roam_net::blob::{Blob, Place};
use roam_net::pages::Memory;
use roam_net::{random_bytes, sealed_pages};
use roam_os::disk::DiskFile;
use roam_protocol::image::{Audience, FileId};
use roam_protocol::link::HOLDER_IS_OUT_OF_REACH;
use roam_protocol::replay::{ImageKey, SealedPages};
use roam_protocol::{Epoch, Peer, ranges};
use tokio::task::spawn_blocking;

use super::MappedFiles;
use crate::runner::Runner;

pub struct Images {
    runner: Rc<Runner>,
    files: Rc<MappedFiles>,
    /// An image has an entry from when it is asked for, so that home can forget one that is still coming.
    kept: RefCell<HashMap<Epoch, Option<Kept>>>,
    is_owed: Cell<bool>,
}

struct Kept {
    blob: Arc<Blob>,
    _share: Share,
}

/// Counts a file against its user's share of the disk.
struct Share {
    files: Rc<MappedFiles>,
    name: String,
}

impl Images {
    pub fn new(runner: Rc<Runner>) -> Self {
        Self { files: Rc::new(MappedFiles::new(&runner.spec)), runner, kept: RefCell::default(), is_owed: false.into() }
    }

    /// A link has ended in silence, so home may be cut off.
    pub fn await_home(&self) {
        self.is_owed.set(true);
    }

    pub fn count(&self) -> usize {
        self.kept.borrow().len()
    }

    pub fn are_awaiting_home(&self) -> bool {
        self.is_owed.get() && !self.kept.borrow().is_empty()
    }

    /// Home is back, and wants these. Forgets the rest, and returns those that are not here.
    pub fn claim(&self, mut wanted: Vec<Epoch>) -> Vec<Epoch> {
        self.is_owed.set(false);
        let mut kept = self.kept.borrow_mut();
        let mut all = std::mem::take(&mut *kept);
        wanted.retain(|image| all.remove(image).flatten().map(|whole| kept.insert(*image, Some(whole))).is_none());
        wanted
    }

    /// To be called for each `save` and `copy`, in the order of home's messages.
    pub fn expect(&self, image: Epoch) {
        self.kept.borrow_mut().insert(image, None);
    }

    pub fn forget(&self, image: Epoch) {
        self.kept.borrow_mut().remove(&image);
    }

    /// The pages must not change meanwhile.
    pub async fn save(&self, image: Epoch, pages: Arc<Memory>, key: ImageKey) -> anyhow::Result<FileId> {
        let (file, _share) = self.create(ranges::bytes(&pages.ranges)).await?;
        let write = move || {
            let len = sealed_pages::write(&pages, &key, &file)?;
            Blob::of(Place::file(file, len), Audience::Job(random_bytes()))
        };
        self.keep(image, Kept { blob: Arc::new(spawn_blocking(write).await??), _share })
    }

    pub async fn copy(&self, image: Epoch, file: FileId, from: Peer) -> anyhow::Result<FileId> {
        self.keep(image, self.fetch(file, from).await?)
    }

    /// Fills the memory of a new body, from this host's own copy or from the first holder that has a good one.
    pub async fn restore(&self, pages: &SealedPages, room: Memory) -> anyhow::Result<Memory> {
        let mut found = self.runner.registry.get(pages.file).map(|blob| (blob, None)).context("nobody has a copy");
        let mut has_missed_one = false;
        for holder in &pages.holders {
            if found.is_err() {
                found = self.fetch(pages.file, holder.clone()).await.map(|kept| (kept.blob.clone(), Some(kept)));
                has_missed_one |= found.as_ref().is_err_and(is_network_trouble);
            }
        }
        if has_missed_one {
            found = found.context(HOLDER_IS_OUT_OF_REACH);
        }
        let ((blob, _kept), key) = (found?, pages.key);
        Ok(spawn_blocking(move || sealed_pages::read(blob.file(), blob.id.len, &key, &room).map(|()| room)).await??)
    }

    async fn fetch(&self, id: FileId, from: Peer) -> anyhow::Result<Kept> {
        let ((file, _share), node) = (self.create(id.len).await?, from.node.clone());
        let blob = Arc::new(Blob::empty(id, Place::file(file, id.len))?);
        self.runner.transport.draw(from, blob.clone()).await.with_context(|| format!("fetching from {node}"))?;
        ensure!(blob.is_true(), "the copy on {node} is damaged");
        Ok(Kept { blob, _share })
    }

    async fn create(&self, bytes: u64) -> anyhow::Result<(DiskFile, Share)> {
        let name = format!("image-{}", u128::from_le_bytes(random_bytes()));
        let (file, share) = (self.files.create_page_file().await?, Share { files: self.files.clone(), name });
        self.files.grow_page_file(&share.name, bytes, bytes).await.map(|()| (file, share))
    }

    fn keep(&self, image: Epoch, kept: Kept) -> anyhow::Result<FileId> {
        let id = kept.blob.id;
        self.runner.registry.put(&kept.blob);
        *self.kept.borrow_mut().get_mut(&image).context("it is no longer wanted")? = Some(kept);
        Ok(id)
    }
}

fn is_network_trouble(error: &anyhow::Error) -> bool {
    use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut};
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(TimedOut | ConnectionRefused | HostUnreachable | NetworkUnreachable))
}

impl Drop for Share {
    fn drop(&mut self) {
        self.files.shrink_page_file(&self.name, 0);
    }
}
