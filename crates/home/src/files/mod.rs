//! The files that the job has mapped, named by their contents and served to its hosts.

mod audience;
pub mod inotify;
pub mod mapped;
mod server;
pub mod watches;

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, ensure};
use roam_net::blob::{Blob, BlobRegistry, Place};
use roam_os::maps::Region;
use roam_os::task::reopen;
use roam_os::tracee::Tracee;
use roam_protocol::image::FileId;
use rustix::fs::OFlags;
use serde_bytes::ByteBuf;
use tokio::sync::OnceCell;

use self::audience::Audiences;
use self::inotify::Inotify;
use self::mapped::{Mapped, Version};
use self::server::{FileServers, Remote};
use self::watches::{Watch, Watches};

/// A host gets the whole of a mapped file, however little of it is used.
pub const LARGEST_BYTES: u64 = 2 << 30;
const MOST_KEPT_OPEN: usize = 4096;

pub struct Files {
    pub watches: Watches,
    servers: FileServers,
    known: RefCell<HashMap<Version, Rc<Known>>>,
    open: RefCell<HashMap<FileId, Arc<Remote<Blob>>>>,
    invented: RefCell<HashMap<FileId, Arc<Blob>>>,
    /// What is in memory: the invented files, and the snapshots, which their families keep.
    registry: BlobRegistry,
    pub audiences: Audiences,
}

/// A file that has been watched since before it was read.
struct Known {
    /// `None` if its version alone would show a change.
    watch: Option<Rc<Watch>>,
    id: OnceCell<FileId>,
}

impl Files {
    pub fn new(inotify: Arc<Inotify>) -> Self {
        let (servers, known, open, invented, registry, audiences) = Default::default();
        Self { watches: Watches::new(inotify), servers, known, open, invented, registry, audiences }
    }

    pub fn behind(&self, thread: &Tracee, region: &Region) -> io::Result<Mapped> {
        Mapped::behind(&self.servers, thread, region)
    }

    /// Names the file and watches it, or says why a copy of it would not do.
    pub async fn identify(self: &Rc<Self>, file: &Mapped) -> anyhow::Result<(FileId, Rc<Watch>)> {
        let doing = |what: &str| format!("{what} {}", file.name().display());
        let mut version = file.version().await.with_context(|| doing("looking at"))?;
        ensure!(version.is_file(), "it maps {}, which is not a plain file", file.name().display());
        self.watches.catch_up();
        let (known, watch) =
            match self.unchanged(&version).and_then(|known| Some((known.clone(), known.watch.clone()?))) {
                Some(watched) => watched,
                None => {
                    let watch = self.watches.watch(file).await.with_context(|| doing("watching"))?;
                    version = file.version().await.with_context(|| doing("looking at"))?;
                    (self.unchanged(&version).unwrap_or_else(|| self.remember(version, &watch)), watch)
                }
            };
        ensure!(version.len <= LARGEST_BYTES, "it maps {}, which is too large to copy", file.name().display());
        if let Some(id) = known.id.get() {
            return Ok((*id, watch));
        }
        // A task of its own goes on when this process gives up, so that a slow file is ready for the next try.
        let (files, mapped) = (self.clone(), file.clone());
        let reading = tokio::task::spawn_local(async move {
            known.id.get_or_try_init(|| files.read(&mapped, version.len)).await.copied()
        });
        let id = file.server.unless_stalled(version.len, async { reading.await? }).await;
        Ok((id.with_context(|| doing("reading"))?, watch))
    }

    /// See `Watches::guard`. An earlier writer may have left the file's times as they were, so it is read anew.
    pub async fn guard(&self, file: &Mapped) -> Option<Rc<Watch>> {
        self.watches.guard(file, |version| drop(self.known.borrow_mut().remove(version))).await
    }

    /// Serves bytes that are in no file.
    pub fn invent(&self, bytes: &[u8]) -> io::Result<FileId> {
        let id = FileId { hash: blake3::hash(bytes).into(), len: bytes.len() as u64, audience: self.audiences.job() };
        if !self.invented.borrow().contains_key(&id) {
            let mut file = File::from(rustix::fs::memfd_create("roam", rustix::fs::MemfdFlags::CLOEXEC)?);
            file.write_all(bytes)?;
            let blob = Arc::new(Blob::whole(id, Place::file(file, id.len)));
            self.make_room();
            self.serve(&blob);
            self.invented.borrow_mut().insert(id, blob);
        }
        Ok(id)
    }

    /// The host checks the hash, so a file that has changed since is found out there.
    pub async fn piece(&self, id: FileId, offset: u64) -> Result<ByteBuf, String> {
        let file = self.open.borrow().get(&id).cloned();
        let piece = match file {
            Some(file) => file.with(move |blob| blob.piece(offset)).await,
            None => self.registry.get(id).ok_or("home no longer has it")?.piece(offset),
        };
        piece.map(ByteBuf::from).map_err(|error| format!("reading it at home: {error}"))
    }

    pub fn serve(&self, in_memory: &Arc<Blob>) {
        self.registry.put(in_memory);
    }

    fn unchanged(&self, version: &Version) -> Option<Rc<Known>> {
        self.known
            .borrow()
            .get(version)
            .filter(|known| !known.watch.as_ref().is_some_and(|watch| watch.has_changed()))
            .cloned()
    }

    fn remember(&self, version: Version, watch: &Rc<Watch>) -> Rc<Known> {
        let known = Rc::new(Known { watch: (!watch.is_polled()).then(|| watch.clone()), id: OnceCell::new() });
        self.make_room();
        if version.is_settled() {
            self.known.borrow_mut().insert(version, known.clone());
        }
        known
    }

    async fn read(&self, file: &Mapped, len: u64) -> io::Result<FileId> {
        let (place, audience) = (file.place.clone(), self.audiences.of(file).await);
        let open = move || {
            // Without `O_NONBLOCK`, a lease on the file would keep this waiting for its holder.
            let blob = Blob::of(Place::file(reopen(place, OFlags::RDONLY | OFlags::NONBLOCK)?, len), audience)?;
            Ok((blob.id, blob))
        };
        let (id, blob) = file.server.open(open).await?;
        // Of two files with the same bytes, serve the one that cannot hang.
        let mut open = self.open.borrow_mut();
        if blob.is_local() || !open.get(&id).is_some_and(|other| other.is_local()) {
            open.insert(id, blob);
        }
        Ok(id)
    }

    /// Forgetting a file costs at worst a refused move, and a return home needs none.
    fn make_room(&self) {
        let counts = [self.open.borrow().len(), self.known.borrow().len(), self.invented.borrow().len()];
        if counts.iter().any(|count| *count >= MOST_KEPT_OPEN) {
            drop((self.open.take(), self.known.take(), self.invented.take()));
        }
    }
}
