//! Notices writes to files of which a body has mapped a copy. Natively, its untouched pages would show them.
//!
//! inotify tells of the calls that are made at home. It misses stores through a mapping, and what other clients of a server do.
//! So a file that has a writer, or is on a server, is looked at before each reply. So is one for which Linux has no watch to give.

use super::held::{Held, Watch};
use super::inotify::{Client, Event, Inotify};
use super::mapped::{Identity, Mapped, SETTLED_S, Version};
use super::signs::Signs;
use roam_os::locked::Locked;
use std::collections::HashMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

use parking_lot::ReentrantMutex;
use roam_os::writers::{self, may_have_writers};
use rustix::fs::inotify::{ReadFlags, WatchFlags};

/// How soon a process that makes no calls is told of a change that raises no event.
const POLL: Duration = Duration::from_millis(250);
/// A reply waits this long for a server's word on a mapped file. One that hangs gives nobody new bytes.
const SERVER_PATIENCE: Duration = Duration::from_secs(1);

pub struct Watches {
    /// Held while events are taken in, so that another thread which finds none left does not go on before they have had their effect.
    looking: ReentrantMutex<()>,
    watched: Locked<HashMap<i32, Weak<Watch>>>,
    polled: Locked<HashMap<Version, Weak<Watch>>>,
    /// The files that can change without an event, by their addresses.
    suspects: Locked<HashMap<usize, Weak<Held>>>,
    /// Files that have changed, and of which a body may still have a copy.
    stale: Locked<Vec<Weak<Held>>>,
    changes: Arc<Changes>,
    writes: AtomicU64,
    has_changed: Notify,
}

/// Lets any thread find out whether a watched file may have changed.
pub struct Changes {
    inotify: Arc<Inotify>,
    /// Rises whenever one has.
    count: AtomicU64,
    /// How many of inotify's events `count` takes in.
    events: AtomicU64,
    signs: Signs,
}

impl Changes {
    /// The count with all the writes that have returned by now. `None` if the tracing thread has yet to look at some.
    pub fn current(&self) -> Option<u64> {
        // In this order, since a writer who has gone again has left an event.
        (self.signs.raised().is_empty() && self.inotify.count(Client::MappedFiles) == self.events.load(SeqCst))
            .then(|| self.count.load(SeqCst))
    }
}

impl Watches {
    pub fn new(inotify: Arc<Inotify>) -> Self {
        let changes = Arc::new(Changes { inotify, count: 0.into(), events: 0.into(), signs: Signs::default() });
        let (looking, watched, polled, suspects, stale) = Default::default();
        Self { looking, watched, polled, suspects, stale, changes, writes: 0.into(), has_changed: Notify::new() }
    }

    /// Tells of every write from now on. `version` is the file's latest.
    pub async fn watch(&self, file: &Mapped, version: Version) -> io::Result<Arc<Held>> {
        // inotify is not told of writes to a memfd. Programs make them in numbers, so none is waited for.
        if file.is_memfd() {
            let watch = self.poll_if_settled(file).ok_or(io::Error::other("it has just changed"))?;
            return Ok(watch.hold(file));
        }
        let uses = match () {
            () if file.is_constant(&version) => WatchFlags::empty(),
            () if file.is_served_data() => WatchFlags::OPEN | WatchFlags::ACCESS,
            () => WatchFlags::OPEN,
        };
        let watch = match self.add(file, version, uses).await {
            Err(_) if file.server.is_local() => self.poll(file).await,
            added => added,
        };
        Ok(watch?.hold(file))
    }

    /// Counts any writer as a change, as a shared mapping needs. That takes a watch, and a file that has no writer now.
    pub async fn guard(&self, file: &Mapped) -> Option<Arc<Held>> {
        let Some(version) = file.local_version() else { return self.guard_on_server(file).await };
        (!file.grows_by_faults()).then_some(())?;
        let opening = file.with_open(|opened| Ok(!may_have_writers(&opened)));
        file.server.unless_stalled(0, opening).await.ok()?.then_some(())?;
        let watch = self.add(file, version, WatchFlags::OPEN).await.ok()?;
        // One may have come just before the watch, or while nobody held the file.
        (!may_have_writers(&file.place)).then(|| watch.is_guarded.set(true))?;
        Some(watch.hold(file))
    }

    /// What other clients write reaches a mapping at home only through pages that have been dropped.
    async fn guard_on_server(&self, file: &Mapped) -> Option<Arc<Held>> {
        let version = file.version().await.ok().filter(Version::is_settled)?;
        let watch = self.add(file, version, WatchFlags::OPEN | WatchFlags::ACCESS).await.ok()?;
        let held = watch.hold(file);
        held.follow_pages().await.ok()?;
        (writers::count(file.place.as_fd()).ok()? <= 0).then(|| watch.is_guarded.set(true))?;
        Some(held)
    }

    /// For a file that can change with no event, although it is no suspect.
    pub fn heed_signs_of(&self, held: &Arc<Held>) {
        self.changes.signs.add(held);
    }

    /// Whether the file is as it was copied, or can be copied. If that could end without an event, it becomes a suspect.
    pub fn look_at(&self, held: &Arc<Held>, has_lost_writer: bool) -> bool {
        let _looking = self.looking.lock();
        // In this order, so that a writer who leaves in between is not missed.
        let is_suspect = held.writers() > 0 || held.file.is_served_data() || held.follows_pages();
        if held.is_in_doubt() {
            self.writes.fetch_add(1, SeqCst);
            held.begin_comparing();
        }
        let (is_intact, mut suspects) = (held.is_intact(has_lost_writer), self.suspects.borrow_mut());
        if !is_suspect {
            suspects.remove(&Arc::as_ptr(held).addr());
        } else if is_intact && suspects.insert(Arc::as_ptr(held).addr(), Arc::downgrade(held)).is_none() {
            self.changes.count.fetch_add(1, SeqCst);
        }
        is_intact
    }

    /// FUSE can give a reader new bytes while the file's cached status is still the old one. So after each use, its server is asked.
    pub async fn ask_server(&self, held: &Held) {
        self.compare_pages(held).await;
        match held.has_pushed_bytes(SERVER_PATIENCE).await {
            Some(true) => return self.end(held.file.identity),
            Some(false) => return,
            None => {}
        }
        let uses = held.uses.get();
        if held.confirmed_uses.get() < uses && held.file.is_served_data() {
            let answer = tokio::time::timeout(SERVER_PATIENCE, held.file.servers_version()).await;
            if answer.is_ok_and(|answer| answer.is_ok_and(|version| version.stamp() != held.watch.stamp)) {
                self.end(held.file.identity);
            }
            held.confirmed_uses.update(|confirmed| confirmed.max(uses));
        }
    }

    /// Counts the file as changed if the pages that home's kernel has dropped by now come back with other bytes.
    pub async fn compare_pages(&self, held: &Held) {
        if held.is_in_doubt() {
            held.compare_pages().await;
            if !held.is_intact(false) {
                self.end(held.file.identity);
            }
        }
    }

    async fn add(&self, file: &Mapped, version: Version, uses: WatchFlags) -> io::Result<Arc<Watch>> {
        self.catch_up();
        // It may have changed without an event while nobody held it.
        self.end_if(|watch| watch.identity == file.identity && watch.stamp != version.stamp());
        let events = uses | WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE;
        let (id, _looking) = loop {
            let adding = self.changes.inotify.add(Client::MappedFiles, (&file.place, &file.server), events);
            let (id, looking) = (file.server.unless_stalled(0, adding).await?, self.looking.lock());
            // Another thread may have just ended an older use of the same watch.
            if self.changes.inotify.has(Client::MappedFiles, id) {
                break (id, looking);
            }
        };
        let mut watched = self.watched.borrow_mut();
        let (known, version) = (watched.entry(id).or_default(), file.local_version().unwrap_or(version));
        let watch = known.upgrade().unwrap_or_else(|| Arc::new(Watch::new(file, version)));
        *known = Arc::downgrade(&watch);
        if watched.len() == watched.capacity() {
            for (id, _) in watched.extract_if(|_, watch| watch.strong_count() == 0) {
                self.changes.inotify.remove(Client::MappedFiles, id);
            }
        }
        Ok(watch)
    }

    /// Waits for a file that has just been written to settle.
    async fn poll(&self, file: &Mapped) -> io::Result<Arc<Watch>> {
        for _ in 0..=Duration::from_secs(SETTLED_S as u64 + 1).div_duration_f32(POLL) as u32 {
            if let Some(watch) = self.poll_if_settled(file) {
                return Ok(watch);
            }
            tokio::time::sleep(POLL).await;
        }
        Err(io::Error::other("it keeps changing"))
    }

    fn poll_if_settled(&self, file: &Mapped) -> Option<Arc<Watch>> {
        let watch = Watch { is_polled: true, ..Watch::new(file, file.local_version()?) };
        let (version, mut polled) = (watch.version?, self.polled.borrow_mut());
        let watch = polled.get(&version).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(watch));
        polled.insert(version, Arc::downgrade(&watch));
        Some(watch)
    }

    /// Counts the file as changed.
    pub fn end(&self, file: Identity) {
        self.end_if(|watch| watch.identity == file);
    }

    fn end_if(&self, has_changed: impl Fn(&Watch) -> bool) {
        let _looking = self.looking.lock();
        let is_its = |watch: &Weak<Watch>| watch.upgrade().is_some_and(|watch| has_changed(&watch));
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
            self.writes.fetch_add(1, SeqCst);
            self.has_changed.notify_one();
        }
    }

    /// A process of the job has just truncated some file, and has yet to return. Only writable mappings have canaries.
    pub fn note_lengths(&self) {
        self.catch_up();
        self.stale.borrow().iter().filter_map(Weak::upgrade).for_each(|held| held.note_length());
    }

    /// Rises whenever a file has been marked as changed, or found in doubt.
    pub fn writes(&self) -> u64 {
        self.writes.load(SeqCst)
    }

    pub fn changes(&self) -> &Arc<Changes> {
        &self.changes
    }

    /// To be compared with `Changes::current`. `None` while a file has to be looked at, which only this thread can do.
    pub fn change_count(&self) -> Option<u64> {
        let _looking = self.looking.lock();
        (self.polled.borrow().is_empty() && self.suspects.borrow().is_empty()).then(|| self.changes.count.load(SeqCst))
    }

    /// Takes in the writes that have returned by now.
    pub fn catch_up(&self) {
        let _looking = self.looking.lock();
        self.look_at_all(self.changes.signs.raised());
        let is_shown =
            |watch: Arc<Watch>| watch.is_shown_unchanged() && watch.held().is_some_and(|it| self.look_at(&it, false));
        let is_stale = |watch: &Weak<Watch>| !watch.upgrade().is_some_and(is_shown);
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
                Some(watch) if watch.upgrade().is_some_and(|watch| self.is_harmless(&watch, kind)) => continue,
                _ => watched.remove_entry(&id).into_iter().collect(),
            };
            for (id, watch) in ended {
                self.changes.inotify.remove(Client::MappedFiles, id);
                changed.push(watch);
            }
        }
        self.announce(&changed);
        self.suspects.borrow_mut().retain(|_, held| held.upgrade().is_some_and(|held| !held.watch.has_changed()));
        let suspects = self.suspects.borrow().values().filter_map(Weak::upgrade).collect();
        self.look_at_all(suspects);
        self.changes.events.fetch_add(event_count, SeqCst);
    }

    fn is_harmless(&self, watch: &Watch, event: ReadFlags) -> bool {
        let is_use = event == ReadFlags::OPEN || event == ReadFlags::ACCESS;
        watch.held().map_or(is_use, |held| {
            held.uses.update(|uses| uses + 1);
            (is_use || event == ReadFlags::CLOSE_WRITE) && self.look_at(&held, !is_use)
        })
    }

    fn look_at_all(&self, files: Vec<Arc<Held>>) {
        files.iter().filter(|held| !self.look_at(held, false)).for_each(|held| self.end(held.file.identity));
    }

    /// Returns when a watched file has changed.
    pub async fn next_change(&self) {
        let mut round = Instant::now() + POLL;
        loop {
            tokio::select! {
                () = self.has_changed.notified() => return,
                () = self.changes.inotify.filled(Client::MappedFiles) => {}
                () = tokio::time::sleep_until(round) => {
                    let held = self.watched.borrow().values().filter_map(|it| it.upgrade()?.held()).collect::<Vec<_>>();
                    self.look_at_all(held.into_iter().filter(|held| !held.file.server.is_local()).collect());
                    round = Instant::now() + POLL;
                }
            }
            self.catch_up();
        }
    }
}
