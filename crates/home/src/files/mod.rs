//! The files that the job has mapped, named by their contents and served to its hosts.

mod audience;
pub mod copies;
mod held;
pub mod inotify;
pub mod mapped;
mod overlays;
mod pushes;
pub mod server;
mod signs;
pub mod sources;
pub mod stores;
pub mod watches;

use std::collections::HashMap;
use std::fs::File;
use std::hash::Hash;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use roam_abi::cpu::PAGE;
use roam_net::blob::{Blob, BlobRegistry, Place};
use roam_os::locked::Locked;
use roam_os::maps::Region;
use roam_os::tracee::Tracee;
use roam_os::writers::{self, will_show_mapped_writes};
use roam_protocol::image::FileId;
use serde_bytes::ByteBuf;
use tokio::sync::OnceCell;

use self::audience::Audiences;
use self::held::{Held, Watch};
use self::inotify::Inotify;
use self::mapped::{Mapped, Version};
use self::server::FileServers;
use self::sources::{Source, Sources};
use self::stores::Stores;
use self::watches::Watches;
use crate::priority::yielding_if_long;

/// A host gets the whole of a mapped file, however little of it is used.
pub const LARGEST_BYTES: u64 = 2 << 30;
/// Of hashes, and of invented files.
const MOST_REMEMBERED: usize = 4096;

pub struct Files {
    pub inotify: Arc<Inotify>,
    pub watches: Watches,
    pub sources: Sources,
    pub stores: Stores,
    pub servers: FileServers,
    known: Locked<HashMap<Version, Arc<Known>>>,
    invented: Locked<HashMap<FileId, Arc<Blob>>>,
    /// What is in memory: the invented files, and the snapshots, which their families keep.
    registry: BlobRegistry,
    pub audiences: Audiences,
    began: SystemTime,
    /// A replay cannot do without a file, as a move can.
    is_for_replays: bool,
}

/// The hash of a file that has been watched since before it was read. It holds no descriptor.
#[derive(Default)]
struct Known {
    /// `None` if its version alone would show a change.
    watch: Option<Arc<Watch>>,
    id: OnceCell<FileId>,
}

impl Files {
    pub fn new(inotify: Arc<Inotify>, is_for_replays: bool) -> Self {
        let (servers, known, sources, stores, invented, registry, audiences) = Default::default();
        Self {
            watches: Watches::new(inotify.clone()),
            inotify,
            servers,
            known,
            sources,
            stores,
            invented,
            registry,
            audiences,
            began: SystemTime::now(),
            is_for_replays,
        }
    }

    pub fn behind(&self, thread: &Tracee, region: &Region) -> io::Result<Mapped> {
        Mapped::behind(&self.servers, thread, region)
    }

    /// Names the file and watches it, or says why a copy of it would not do.
    pub async fn identify(self: &Arc<Self>, file: &Mapped) -> anyhow::Result<Arc<Source>> {
        let doing = |what: &str| format!("{what} {}", file.name().display());
        let version = file.version().await.with_context(|| doing("looking at"))?;
        ensure!(version.is_file(), "it maps {}, which is not a plain file", file.name().display());
        ensure!(version.len <= LARGEST_BYTES, "it maps {}, which is too large to copy", file.name().display());
        ensure!(
            !file.grows_by_faults(),
            "it maps {}, whose holes take room on tmpfs as it touches them",
            file.name().display()
        );
        ensure!(!self.sources.are_full(), "its job maps more files than its keeper has descriptors for");
        let (known, held, len) = self.watch(file, version).await.with_context(|| doing("watching"))?;
        if let Some(rest) = file.local_version().and_then(|version| version.rest_of_tick()) {
            tokio::time::sleep(rest).await;
        }
        let is_constant = file.is_constant(&version);
        let is_exposed = !is_constant && has_hidden_writer(file, len).await.with_context(|| doing("looking at"))?;
        if is_constant || !file.server.is_local() || writers::count(file.place.as_fd()).is_err() {
            self.watches.heed_signs_of(&held);
        }
        if is_exposed || !self.watches.look_at(&held, false) {
            self.watches.end(file.identity);
            bail!("it maps {}, which a writer could change unseen", file.name().display());
        }
        if !is_constant {
            // Mappings that can be written get more, and do not do without.
            let _ = held.place_canary(0..PAGE).await;
        }
        if let Some(id) = known.id.get() {
            return self.add_source(*id, held, &version).await;
        }
        // A task of its own goes on when this process gives up, so that a slow file is ready for the next try.
        let (files, mapped) = (self.clone(), file.clone());
        let reading = tokio::spawn(async move { known.id.get_or_try_init(|| files.read(&mapped, len)).await.copied() });
        let id = file.server.unless_stalled(len, async { reading.await? }).await;
        self.add_source(id.with_context(|| doing("reading"))?, held, &version).await
    }

    async fn add_source(&self, id: FileId, held: Arc<Held>, version: &Version) -> anyhow::Result<Arc<Source>> {
        if held.copied.replace(Some(id)).is_some_and(|earlier| earlier.hash != id.hash) {
            self.watches.end(held.file.identity);
        }
        let source = self.sources.add(id, held);
        if self.is_for_replays && !source.file().is_constant(version) {
            source.keep_open().await.with_context(|| format!("opening {}", source.file().name().display()))?;
        }
        Ok(source)
    }

    /// Returns the place for its hash too, and its length. A hash is remembered only if every later write will be noticed,
    /// and inotify misses those through a mapping.
    async fn watch(&self, file: &Mapped, version: Version) -> anyhow::Result<(Arc<Known>, Arc<Held>, u64)> {
        let is_constant = file.is_constant(&version);
        let needs_guard = !is_constant && file.server.hides_mapped_writes();
        let guard = if needs_guard && version.is_settled() { self.watches.guard(file).await } else { None };
        let may_remember = !needs_guard || guard.is_some();
        self.watches.catch_up();
        if let Some(known) = self.unchanged(&version).filter(|_| may_remember)
            && let Some(watch) = &known.watch
        {
            return Ok((known.clone(), watch.hold(file), version.len));
        }
        let held = match guard {
            Some(guard) => guard,
            None => self.watches.watch(file, version).await?,
        };
        let version = file.version().await?;
        ensure!(version.len <= LARGEST_BYTES, "it has grown too large to copy");
        let is_shown = async || {
            let asking = file.with_open(|opened| Ok(will_show_mapped_writes(&opened)));
            file.server.unless_stalled(version.len, asking).await
        };
        let is_lasting = may_remember
            && version.is_settled()
            && (is_constant || needs_guard || self.unchanged(&version).is_some() || is_shown().await?);
        let known = is_lasting.then(|| self.unchanged(&version).unwrap_or_else(|| self.remember(version, &held.watch)));
        Ok((known.unwrap_or_default(), held, version.len))
    }

    /// Fails if the thread's mapping at `part`, from that offset, is of a file that an overlay has since replaced by a copy.
    pub async fn check_overlay(
        &self,
        file: &Mapped,
        thread: &Tracee,
        part: Range<u64>,
        offset: u64,
    ) -> anyhow::Result<()> {
        let is_suspect = file.server.copies_up() && !file.version().await?.was_settled_at(self.began);
        let is_same = !is_suspect || overlays::shows_file(file, thread, part, offset).await?;
        ensure!(is_same, "it maps {} as it was before an overlay copied it", file.name().display());
        Ok(())
    }

    /// Serves bytes that are in no file.
    pub fn invent(&self, bytes: &[u8]) -> io::Result<FileId> {
        let id = FileId { hash: blake3::hash(bytes).into(), len: bytes.len() as u64, audience: self.audiences.job() };
        if !self.invented.borrow().contains_key(&id) {
            let mut file = File::from(rustix::fs::memfd_create("roam", rustix::fs::MemfdFlags::CLOEXEC)?);
            file.write_all(bytes)?;
            let blob = Arc::new(Blob::whole(id, Place::file(file, id.len)));
            self.serve(&blob);
            insert_within_limit(&mut self.invented.borrow_mut(), id, blob);
        }
        Ok(id)
    }

    /// The host checks the hash, so a file that has changed since is found out there.
    pub async fn piece(&self, id: FileId, offset: u64) -> Result<ByteBuf, String> {
        let piece = match self.sources.best(id) {
            Some(source) => source.piece(offset).await,
            None => self.registry.get(id).ok_or("home no longer has it")?.piece(offset),
        };
        piece.map(ByteBuf::from).map_err(|error| format!("reading it at home: {error}"))
    }

    pub fn serve(&self, in_memory: &Arc<Blob>) {
        self.registry.put(in_memory);
    }

    fn unchanged(&self, version: &Version) -> Option<Arc<Known>> {
        self.known
            .borrow()
            .get(version)
            .filter(|known| !known.watch.as_ref().is_some_and(|watch| watch.has_changed()))
            .cloned()
    }

    fn remember(&self, version: Version, watch: &Arc<Watch>) -> Arc<Known> {
        let known = Arc::new(Known { watch: (!watch.is_polled).then(|| watch.clone()), id: OnceCell::new() });
        insert_within_limit(&mut self.known.borrow_mut(), version, known.clone());
        known
    }

    async fn read(&self, file: &Mapped, len: u64) -> io::Result<FileId> {
        let audience = self.audiences.of(file).await;
        file.with_open(move |opened| Ok(yielding_if_long(len, || Blob::of(Place::file(opened, len), audience))?.id))
            .await
    }
}

/// Whether somebody has a mapping through which he could store, although neither the file's counts nor its times would show it.
async fn has_hidden_writer(file: &Mapped, len: u64) -> io::Result<bool> {
    let is_counted = writers::count(file.place.as_fd()).is_ok();
    let looking = file.with_open(move |opened| match is_counted {
        true => Ok(writers::inspect::is_layers_file_mapped_for_stores(opened.as_fd())),
        false => Ok(!will_show_mapped_writes(&opened)),
    });
    Ok((!is_counted || file.server.copies_up()) && file.server.unless_stalled(len, looking).await?)
}

/// Forgetting costs a second reading, or at worst a refused move.
fn insert_within_limit<K: Eq + Hash, V>(map: &mut HashMap<K, V>, key: K, value: V) {
    if map.len() >= MOST_REMEMBERED {
        map.clear();
    }
    map.insert(key, value);
}
