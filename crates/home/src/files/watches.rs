//! Notices writes to files of which a body has mapped a copy. Natively, its untouched pages would show them.
//!
//! inotify tells of them. Where Linux has no watch to give, the file's status is compared instead, before each reply.

use super::inotify::{Client, Event, Inotify};
use super::mapped::{Identity, Mapped, SETTLED_S, Version};
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::Notify;

use roam_os::canary::Canary;
use roam_os::writers::may_have_writers;
use rustix::fs::inotify::{ReadFlags, WatchFlags};

/// How soon a process that makes no calls is told of a write to a file that has no watch.
const POLL: Duration = Duration::from_millis(250);
/// For one file. Further parts of it share one that covers it all.
const MOST_CANARIES: usize = 64;

pub struct Watches {
    watched: RefCell<HashMap<i32, Weak<Watch>>>,
    polled: RefCell<HashMap<Version, Weak<Watch>>>,
    /// Files that have changed, and of which a body may still have a copy.
    stale: RefCell<Vec<Weak<Held>>>,
    changes: Arc<Changes>,
    has_changed: Notify,
}

/// Lets any thread find out whether a watched file may have changed.
pub struct Changes {
    inotify: Arc<Inotify>,
    /// Rises whenever one has.
    count: AtomicU64,
    /// How many of inotify's events `count` takes in.
    events: AtomicU64,
}

impl Changes {
    /// The count with all the writes that have returned by now. `None` if the tracing thread has yet to look at some.
    pub fn current(&self) -> Option<u64> {
        (self.inotify.count(Client::MappedFiles) == self.events.load(SeqCst)).then(|| self.count.load(SeqCst))
    }
}

/// Needs no descriptor, so it can outlast the file's mappings.
pub struct Watch {
    identity: Identity,
    held: RefCell<Weak<Held>>,
    /// Set if its status would show a write.
    version: Option<Version>,
    /// When a local file had last been modified, even if it has not settled.
    modified: Option<(i64, u32)>,
    is_polled: bool,
    changed: Cell<bool>,
    /// Set if whoever opens the file for writing counts as having changed it.
    is_guarded: Cell<bool>,
}

/// A watched file with its descriptors, which all of its users share. As a mapping does, they keep a deleted file on its disk.
pub struct Held {
    pub watch: Rc<Watch>,
    /// To look for writers. It is of a local file system.
    guarded: OnceCell<File>,
    /// By the offsets that each covers.
    canaries: RefCell<HashMap<Range<u64>, Canary>>,
    /// The least that `Watches::note_lengths` has found.
    least_len: Cell<Option<u64>>,
    /// Dropped last, since only this can leave the freeing of a deleted file to another thread.
    pub file: Mapped,
}

impl Held {
    /// Only for a local file, since a mapping keeps it open.
    pub async fn place_canary(&self, offsets: Range<u64>) {
        if self.file.server.is_local() && !self.canaries.borrow().contains_key(&offsets) {
            let covered = offsets.clone();
            let placing = self.file.with_open(move |opened| Canary::new(&opened, covered));
            if let Ok(canary) = self.file.server.unless_stalled(0, placing).await {
                self.canaries.borrow_mut().entry(offsets).or_insert(canary);
            }
        }
    }

    /// Each takes a mapping of the keeper's for as long as the file is held, and Linux limits those.
    pub fn has_many_canaries(&self) -> bool {
        self.canaries.borrow().len() >= MOST_CANARIES
    }

    /// The least length to which it is certain that the file has been cut since then, or to less.
    pub fn cut_to(&self) -> Option<u64> {
        self.canaries.borrow().values().filter_map(Canary::first_gone).chain(self.least_len.get()).min()
    }
}

impl Watch {
    fn new(file: &Mapped) -> Self {
        let (status, (held, changed, is_guarded)) = (file.local_version(), Default::default());
        let (version, modified) = (status.filter(Version::is_settled), status.map(|status| status.modified));
        Self { identity: file.identity, held, version, modified, is_polled: false, changed, is_guarded }
    }

    pub fn hold(self: &Rc<Self>, file: &Mapped) -> Rc<Held> {
        self.held().unwrap_or_else(|| {
            let (guarded, canaries, least_len) = Default::default();
            let held = Rc::new(Held { file: file.clone(), watch: self.clone(), guarded, canaries, least_len });
            self.held.replace(Rc::downgrade(&held));
            held
        })
    }

    pub fn has_changed(&self) -> bool {
        self.changed.get()
    }

    /// Such a watch costs time before each reply, for as long as anybody holds it.
    pub fn is_polled(&self) -> bool {
        self.is_polled
    }

    fn held(&self) -> Option<Rc<Held>> {
        self.held.borrow().upgrade()
    }

    fn is_shown_unchanged(&self) -> bool {
        let now = self.held().filter(|_| !self.is_guarded.get()).and_then(|held| held.file.local_version());
        self.version.is_some() && self.version == now
    }

    /// A writer has closed the file and unmapped it. The first store through its mapping would have changed the file's times.
    fn was_spared(&self) -> bool {
        let is_same = |held: Rc<Held>| held.file.local_version().map(|status| status.modified) == self.modified;
        !self.is_guarded.get() && self.held().is_some_and(is_same)
    }

    fn has_writer(&self) -> bool {
        self.held().is_some_and(|held| held.guarded.get().is_some_and(may_have_writers))
    }
}

impl Watches {
    pub fn new(inotify: Arc<Inotify>) -> Self {
        let changes = Arc::new(Changes { inotify, count: 0.into(), events: 0.into() });
        let (watched, polled, stale) = Default::default();
        Self { watched, polled, stale, changes, has_changed: Notify::new() }
    }

    /// Tells of every write from now on, and of stores through a mapping once that has gone.
    pub async fn watch(&self, file: &Mapped) -> io::Result<Rc<Held>> {
        // inotify is not told of writes to a memfd. Programs make them in numbers, so none is waited for.
        if file.is_memfd() {
            let watch = self.poll_if_settled(file).ok_or(io::Error::other("it has just changed"))?;
            return Ok(watch.hold(file));
        }
        let watch = match self.add(file, WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE).await {
            Err(_) if file.server.is_local() => self.poll(file).await,
            added => added,
        };
        Ok(watch?.hold(file))
    }

    /// Tells even of writes through a mapping, which inotify misses. That takes a watch, and a file that has no writer now.
    pub async fn guard(&self, file: &Mapped) -> Option<Rc<Held>> {
        if !file.server.is_local() {
            return None;
        }
        let opening = file.with_open(|opened| Ok((!may_have_writers(&opened)).then_some(opened)));
        let opened = file.server.unless_stalled(0, opening).await.ok()??;
        let watch = self.add(file, WatchFlags::MODIFY | WatchFlags::OPEN | WatchFlags::CLOSE_WRITE).await.ok()?;
        let held = watch.hold(file);
        if held.guarded.get().is_none() {
            // One may have come just before the watch, or while nobody held the file.
            if may_have_writers(&opened) {
                return None;
            }
            watch.is_guarded.set(true);
            let _ = held.guarded.set(opened);
        }
        Some(held)
    }

    async fn add(&self, file: &Mapped, events: WatchFlags) -> io::Result<Rc<Watch>> {
        self.catch_up();
        let adding = self.changes.inotify.add(Client::MappedFiles, (&file.place, &file.server), events);
        let (id, mut watched) = (file.server.unless_stalled(0, adding).await?, self.watched.borrow_mut());
        let known = watched.entry(id).or_default();
        let watch = known.upgrade().unwrap_or_else(|| Rc::new(Watch::new(file)));
        *known = Rc::downgrade(&watch);
        if watched.len() == watched.capacity() {
            for (id, _) in watched.extract_if(|_, watch| watch.strong_count() == 0) {
                self.changes.inotify.remove(Client::MappedFiles, id);
            }
        }
        Ok(watch)
    }

    /// Waits for a file that has just been written to settle.
    async fn poll(&self, file: &Mapped) -> io::Result<Rc<Watch>> {
        for _ in 0..=Duration::from_secs(SETTLED_S as u64 + 1).div_duration_f32(POLL) as u32 {
            if let Some(watch) = self.poll_if_settled(file) {
                return Ok(watch);
            }
            tokio::time::sleep(POLL).await;
        }
        Err(io::Error::other("it keeps changing"))
    }

    fn poll_if_settled(&self, file: &Mapped) -> Option<Rc<Watch>> {
        let watch = Watch { is_polled: true, ..Watch::new(file) };
        let (version, mut polled) = (watch.version?, self.polled.borrow_mut());
        let watch = polled.get(&version).and_then(Weak::upgrade).unwrap_or_else(|| Rc::new(watch));
        polled.insert(version, Rc::downgrade(&watch));
        Some(watch)
    }

    /// Counts the file as changed, since it may from now on be stored to through a mapping.
    pub fn end(&self, file: Identity) {
        let is_its = |watch: &Weak<Watch>| watch.upgrade().is_some_and(|watch| watch.identity == file);
        let mut changed: Vec<_> =
            self.polled.borrow_mut().extract_if(|_, watch| is_its(watch)).map(|(_, watch)| watch).collect();
        for (id, watch) in self.watched.borrow_mut().extract_if(|_, watch| is_its(watch)) {
            self.changes.inotify.remove(Client::MappedFiles, id);
            changed.push(watch);
        }
        self.announce(&changed);
    }

    fn announce(&self, changed: &[Weak<Watch>]) {
        if changed.iter().filter_map(Weak::upgrade).map(|watch| watch.changed.set(true)).count() > 0 {
            let mut stale = self.stale.borrow_mut();
            stale.extend(changed.iter().filter_map(Weak::upgrade).map(|watch| watch.held.borrow().clone()));
            stale.retain(|held| held.strong_count() > 0);
            self.changes.count.fetch_add(1, SeqCst);
            self.has_changed.notify_one();
        }
    }

    /// A process of the job has just truncated some file, and has yet to return. The canaries would tell only roughly how far.
    pub fn note_lengths(&self) {
        self.catch_up();
        for held in self.stale.borrow().iter().filter_map(Weak::upgrade) {
            let len = held.file.local_version().map(|version| version.len);
            held.least_len.set(len.into_iter().chain(held.least_len.get()).min());
        }
    }

    pub fn changes(&self) -> &Arc<Changes> {
        &self.changes
    }

    /// To be compared with `Changes::current`. `None` while a file is polled, which only this thread can do.
    pub fn change_count(&self) -> Option<u64> {
        self.polled.borrow().is_empty().then(|| self.changes.count.load(SeqCst))
    }

    /// Takes in the writes that have returned by now.
    pub fn catch_up(&self) {
        let is_stale = |watch: &Weak<Watch>| !watch.upgrade().is_some_and(|watch| watch.is_shown_unchanged());
        let mut changed: Vec<_> =
            self.polled.borrow_mut().extract_if(|_, watch| is_stale(watch)).map(|(_, watch)| watch).collect();
        let events = self.changes.inotify.take(Client::MappedFiles);
        let event_count = events.len() as u64;
        for Event { watch: id, kind, .. } in events {
            let mut watched = self.watched.borrow_mut();
            let ended: Vec<_> = match watched.get(&id) {
                _ if kind.contains(ReadFlags::QUEUE_OVERFLOW) => {
                    watched.extract_if(|_, watch| is_stale(watch)).collect()
                }
                Some(watch) if kind == ReadFlags::OPEN && watch.upgrade().is_some_and(|it| !it.has_writer()) => {
                    continue;
                }
                Some(watch) if kind == ReadFlags::CLOSE_WRITE && watch.upgrade().is_some_and(|it| it.was_spared()) => {
                    continue;
                }
                _ => watched.remove_entry(&id).into_iter().collect(),
            };
            for (id, watch) in ended {
                self.changes.inotify.remove(Client::MappedFiles, id);
                changed.push(watch);
            }
        }
        self.announce(&changed);
        self.changes.events.fetch_add(event_count, SeqCst);
    }

    /// Returns when a watched file has changed.
    pub async fn next_change(&self) {
        loop {
            tokio::select! {
                () = self.has_changed.notified() => return,
                () = self.changes.inotify.filled(Client::MappedFiles) => self.catch_up(),
                () = tokio::time::sleep(POLL) => self.catch_up(),
            }
        }
    }
}
