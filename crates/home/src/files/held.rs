//! A file of which bodies have copies, and the ways to tell whether it has changed where no event says so: by a store through
//! a shared mapping, by another client of its server, or by a truncation that has since been undone.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use roam_os::canary::Canary;
use roam_os::locked::Locked;
use roam_os::writers::{self, Drops};
use roam_protocol::image::FileId;
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::mapped::{Identity, Mapped, Stamp, Version};
use super::pushes::{Opened, Pushes, has_bytes};

/// For one file. Further parts of it share one that covers it all.
const MOST_CANARIES: usize = 64;
/// To hash this much takes about as long as a call home.
const MOST_COMPARED_BYTES: u64 = 256 << 10;

/// Needs no descriptor, so it can outlast the file's mappings.
pub struct Watch {
    pub(super) identity: Identity,
    pub(super) held: Locked<Weak<Held>>,
    /// Set if its status would show a write.
    pub(super) version: Option<Version>,
    /// From before it was copied, even if it has not settled.
    pub(super) stamp: Stamp,
    /// Such a watch costs time before each reply, for as long as anybody holds it.
    pub is_polled: bool,
    pub(super) changed: Locked<bool>,
    /// Set if whoever opens the file for writing counts as having changed it.
    pub(super) is_guarded: Locked<bool>,
}

/// A watched file with its descriptors, which all of its users share. As a mapping does, they keep a deleted file on its disk.
pub struct Held {
    pub watch: Arc<Watch>,
    /// The bytes that were copied, once they have been read.
    pub(super) copied: Locked<Option<FileId>>,
    /// To compare those. It is of a local file system.
    opened: OnceLock<io::Result<File>>,
    /// How often it has been opened or read at home, and how many of those came before its server was last asked about it.
    pub(super) uses: Locked<u64>,
    pub(super) confirmed_uses: Locked<u64>,
    /// Set if it is on a server, and a body has a copy for a shared mapping.
    pages: OnceLock<Arc<CachedPages>>,
    pub(super) pushes: Pushes,
    /// Locked while one is being placed, so that processes which leave together share it.
    canaries: Mutex<Vec<Canary>>,
    /// The least that `note_length` has found.
    least_len: Locked<Option<u64>>,
    /// Dropped last, since only this can leave the freeing of a deleted file to another thread.
    pub file: Mapped,
}

/// The pages that home's kernel has of a server's file. They are what a mapping at home shows, and change only by being dropped.
struct CachedPages {
    /// Kept, since each `open` may drop them all.
    opened: Opened,
    drops: Drops,
    /// The drops from before they were last found to be those of the copy.
    same_at: Locked<Option<Drops>>,
    differ: Locked<bool>,
    comparing: Arc<Mutex<()>>,
}

impl Watch {
    pub(super) fn new(file: &Mapped, version: Version) -> Self {
        let (identity, stamp, (held, changed, is_guarded)) = (file.identity, version.stamp(), Default::default());
        let version = file.local_version().filter(Version::is_settled);
        Self { identity, held, version, stamp, is_polled: false, changed, is_guarded }
    }

    pub fn hold(self: &Arc<Self>, file: &Mapped) -> Arc<Held> {
        let mut known = self.held.borrow_mut();
        known.upgrade().unwrap_or_else(|| {
            let (watch, file, (copied, opened, uses, confirmed_uses, pages, pushes, canaries, least_len)) =
                (self.clone(), file.clone(), Default::default());
            let held = Arc::new(Held {
                file,
                watch,
                copied,
                opened,
                uses,
                confirmed_uses,
                pages,
                pushes,
                canaries,
                least_len,
            });
            *known = Arc::downgrade(&held);
            held
        })
    }

    pub fn has_changed(&self) -> bool {
        self.changed.get()
    }

    pub(super) fn held(&self) -> Option<Arc<Held>> {
        self.held.borrow().upgrade()
    }

    /// For one that has no events, or has lost some.
    pub(super) fn is_shown_unchanged(&self) -> bool {
        let now = self.held().filter(|_| !self.is_guarded.get()).and_then(|held| held.file.local_version());
        self.version.is_some() && self.version == now
    }
}

impl Held {
    /// How many writers it has at home. Negative while it is being run as a program. Where the kernel does not tell, only
    /// programs and libraries are taken to have none.
    pub(super) fn writers(&self) -> i32 {
        let is_code = || self.file.cached_version().is_some_and(|version| self.file.is_code(&version));
        writers::count(self.file.place.as_fd()).unwrap_or_else(|_| (!is_code()).into())
    }

    /// Whether it still has the bytes that were copied, as far as home's kernel knows. Asks no server.
    pub(super) fn is_intact(&self, has_lost_writer: bool) -> bool {
        let (server, has_had_writer) = (&self.file.server, || has_lost_writer || self.writers() > 0);
        if self.watch.is_guarded.get() && (server.is_local() || has_had_writer()) {
            return !has_had_writer();
        }
        // An overlay counts neither a writer's mappings, nor a writer that has only a mapping left.
        if server.copies_up() && has_lost_writer {
            return false;
        }
        // The first store through a mapping that has gone again has changed the file's times, where any does.
        let may_differ = writers::is_mapped_for_stores(self.file.place.as_fd())
            || (server.hides_mapped_writes() || server.copies_up()) && has_had_writer()
            || self.pages.get().is_some_and(|pages| pages.differ.get())
            || self.has_new_stamp();
        !may_differ || self.has_same_bytes()
    }

    /// As far as home's kernel knows.
    pub(super) fn has_new_stamp(&self) -> bool {
        self.file.cached_stamp().is_some_and(|stamp| stamp != self.watch.stamp)
    }

    /// False for a file that is too large to compare before each reply, or on a server.
    fn has_same_bytes(&self) -> bool {
        let is_same = |id: FileId| {
            let (mut bytes, opened) = (vec![0; id.len as usize], self.opened.get_or_init(|| self.file.open()));
            opened.as_ref().is_ok_and(|it| it.read_exact_at(&mut bytes, 0).is_ok()) && blake3::hash(&bytes) == id.hash
        };
        let len = self.watch.stamp.len;
        len <= MOST_COMPARED_BYTES
            && self.file.local_version().is_some_and(|version| version.len == len)
            && self.copied.get().is_none_or(is_same)
    }

    /// Whether its FUSE daemon has put other bytes into home's cache. That is not known of a large file.
    pub(super) async fn has_pushed_bytes(&self, patience: Duration) -> Option<bool> {
        let is_compared = |id: &FileId| id.len <= MOST_COMPARED_BYTES && self.file.server.may_store();
        let id = self
            .copied
            .get()
            .filter(|id| is_compared(id) && self.file.is_served_data() && !self.watch.has_changed())?;
        self.pushes.have_changed(&self.file, id, patience).await
    }

    /// From now on `is_in_doubt` tells of each page that home's kernel drops. Fails unless mappings show just those pages.
    pub(super) async fn follow_pages(&self) -> io::Result<()> {
        if self.pages.get().is_none() {
            let (file, server, drops) = (self.file.clone(), &self.file.server, Drops::of(self.file.place.as_fd())?);
            let opening = server.open(move || {
                let opened = Some(file.open()?).filter(|opened| writers::is_mapped_from_clients_cache(opened));
                opened.map(Arc::new).ok_or(io::ErrorKind::Unsupported.into())
            });
            let (opened, (same_at, differ, comparing)) = (server.unless_stalled(0, opening).await?, Default::default());
            let _ = self.pages.set(Arc::new(CachedPages { opened, drops, same_at, differ, comparing }));
        }
        Ok(())
    }

    pub(super) fn follows_pages(&self) -> bool {
        self.pages.get().is_some()
    }

    /// Whether a page may have come back from its server with other bytes than were copied.
    pub fn is_in_doubt(&self) -> bool {
        let is_behind = |pages: &Arc<CachedPages>| pages.same_at.get() < Some(pages.drops.now());
        self.pages.get().is_some_and(is_behind) && self.copied.get().is_some() && !self.watch.has_changed()
    }

    /// Settles the doubts that there are now, so that `is_intact` can tell. A task of its own does that, even if nobody waits.
    pub(super) async fn compare_pages(&self) {
        let Some(pages) = self.pages.get() else { return };
        let drops = Some(pages.drops.now());
        loop {
            let turn = pages.comparing.clone().lock_owned().await;
            if !self.is_in_doubt() || pages.same_at.get() >= drops || pages.differ.get() {
                return;
            }
            self.compare_in(turn);
        }
    }

    /// Unless that is under way.
    pub(super) fn begin_comparing(&self) -> Option<()> {
        self.compare_in(self.pages.get()?.comparing.clone().try_lock_owned().ok()?)
    }

    fn compare_in(&self, turn: OwnedMutexGuard<()>) -> Option<()> {
        let (pages, id, server) = (self.pages.get()?.clone(), self.copied.get()?, self.file.server.clone());
        let drops = pages.drops.now();
        tokio::spawn(async move {
            match server.unless_stalled(id.len, has_bytes(pages.opened.clone(), id)).await {
                Ok(true) => pages.same_at.set(Some(drops)),
                _ => pages.differ.set(true),
            }
            drop(turn);
        });
        Some(())
    }

    /// From now on `cut_to` tells just which of the pages at these offsets a truncation has reached. Not so on a server,
    /// since a mapping keeps the file open. Nor is there a need while the file is being run.
    pub async fn place_canary(&self, offsets: Range<u64>) -> io::Result<()> {
        let (len, mut canaries) = (self.watch.stamp.len, self.canaries.lock().await);
        let offsets = if canaries.len() < MOST_CANARIES { offsets.start..offsets.end.min(len) } else { 0..len };
        let is_needed = !offsets.is_empty() && !canaries.iter().any(|canary| canary.covers(&offsets));
        if is_needed && self.file.server.is_local() && self.writers() >= 0 {
            let bytes = offsets.end - offsets.start;
            let placing = self.file.with_open(move |opened| Canary::new(&opened, offsets));
            canaries.push(self.file.server.unless_stalled(bytes, placing).await?);
        }
        Ok(())
    }

    pub(super) fn note_length(&self) {
        let len = self.file.cached_stamp().map(|stamp| stamp.len);
        self.least_len.update(|least| len.into_iter().chain(least).min());
    }

    /// The least length to which it is certain that the file has been cut since then, or to less.
    pub async fn cut_to(&self) -> Option<u64> {
        self.canaries.lock().await.iter().filter_map(Canary::first_gone).chain(self.least_len.get()).min()
    }
}
