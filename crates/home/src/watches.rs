//! Notices writes to files of which a body has mapped a copy. Natively, its untouched pages would show them.
//!
//! inotify tells of them. Where Linux has no watch to give, the file's status is compared instead, before each reply.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use roam_os::task::reopen;
use roam_os::writers::may_have_writers;
use rustix::fs::OFlags;
use rustix::fs::inotify::{ReadFlags, WatchFlags};

use crate::inotify::{Client, Event};
use crate::job::Job;
use crate::mapped::{Mapped, SETTLED_S, Version};

/// How soon a process that makes no calls is told of a write to a file that has no watch.
const POLL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Watches {
    watched: RefCell<HashMap<i32, Weak<Watch>>>,
    polled: RefCell<HashMap<Version, Weak<Watch>>>,
    changes: Cell<u64>,
}

pub struct Watch {
    file: Mapped,
    /// Set if its status would show a write.
    version: Option<Version>,
    is_polled: bool,
    changed: Cell<bool>,
    /// Set if whoever opens the file for writing counts as having changed it. It is of a local file system.
    guarded: OnceCell<File>,
}

impl Watch {
    fn new(file: &Mapped) -> Self {
        let version = file.local_version().filter(Version::is_settled);
        Self { file: file.clone(), version, is_polled: false, changed: Cell::new(false), guarded: OnceCell::new() }
    }

    pub fn has_changed(&self) -> bool {
        self.changed.get()
    }

    /// Such a watch costs time before each reply, for as long as anybody holds it.
    pub fn is_polled(&self) -> bool {
        self.is_polled
    }

    pub fn is_local(&self) -> bool {
        self.file.server.is_local()
    }

    fn is_shown_unchanged(&self) -> bool {
        self.guarded.get().is_none() && self.version.is_some() && self.version == self.file.local_version()
    }
}

impl Watches {
    /// Tells of every write from now on.
    pub async fn watch(&self, job: &Job, file: &Mapped) -> io::Result<Rc<Watch>> {
        match self.add(job, file, WatchFlags::MODIFY).await {
            Err(_) if file.server.is_local() => self.poll(file).await,
            added => added,
        }
    }

    /// Tells even of writes through a mapping, which inotify misses. That takes a watch, and a file that has no writer now.
    pub async fn guard(&self, job: &Job, file: &Mapped) -> Option<Rc<Watch>> {
        let place = file.server.is_local().then(|| file.place.clone())?;
        let opening = file.server.run(move || {
            let opened = reopen(place, OFlags::RDONLY | OFlags::NONBLOCK)?;
            Ok((!may_have_writers(&opened)).then_some(opened))
        });
        let opened = file.server.unless_stalled(0, opening).await.ok()??;
        let watch = self.add(job, file, WatchFlags::MODIFY | WatchFlags::OPEN | WatchFlags::CLOSE_WRITE).await.ok()?;
        if watch.guarded.get().is_none() {
            // One may have come just before the watch, and an earlier one may have left the file's times as they were.
            if may_have_writers(&opened) {
                return None;
            }
            job.files.forget(&file.local_version()?);
            let _ = watch.guarded.set(opened);
        }
        Some(watch)
    }

    async fn add(&self, job: &Job, file: &Mapped, events: WatchFlags) -> io::Result<Rc<Watch>> {
        self.catch_up(job);
        let adding = job.inotify.add(Client::MappedFiles, (&file.place, &file.server), events);
        let (id, mut watched) = (file.server.unless_stalled(0, adding).await?, self.watched.borrow_mut());
        let known = watched.entry(id).or_default();
        let watch = known.upgrade().unwrap_or_else(|| Rc::new(Watch::new(file)));
        *known = Rc::downgrade(&watch);
        if watched.len() == watched.capacity() {
            for (id, _) in watched.extract_if(|_, watch| watch.strong_count() == 0) {
                job.inotify.remove(Client::MappedFiles, id);
            }
        }
        Ok(watch)
    }

    /// Waits for a file that has just been written to settle.
    async fn poll(&self, file: &Mapped) -> io::Result<Rc<Watch>> {
        for _ in 0..=Duration::from_secs(SETTLED_S as u64 + 1).div_duration_f32(POLL) as u32 {
            let watch = Watch { is_polled: true, ..Watch::new(file) };
            if let Some(version) = watch.version {
                let mut polled = self.polled.borrow_mut();
                let watch = polled.get(&version).and_then(Weak::upgrade).unwrap_or_else(|| Rc::new(watch));
                polled.insert(version, Rc::downgrade(&watch));
                return Ok(watch);
            }
            tokio::time::sleep(POLL).await;
        }
        Err(io::Error::other("it keeps changing"))
    }

    /// Rises whenever a watched file has changed.
    pub fn changes(&self) -> u64 {
        self.changes.get()
    }

    /// Takes in the writes that have returned by now, and wakes the job's processes if there were any.
    pub fn catch_up(&self, job: &Job) {
        let is_stale = |watch: &Weak<Watch>| !watch.upgrade().is_some_and(|watch| watch.is_shown_unchanged());
        let mut changed: Vec<_> =
            self.polled.borrow_mut().extract_if(|_, watch| is_stale(watch)).map(|(_, watch)| watch).collect();
        for Event { watch: id, kind, .. } in job.inotify.take(Client::MappedFiles) {
            let mut watched = self.watched.borrow_mut();
            let has_writer = |watch: Rc<Watch>| watch.guarded.get().is_some_and(may_have_writers);
            let ended: Vec<_> = match watched.get(&id) {
                _ if kind.contains(ReadFlags::QUEUE_OVERFLOW) => {
                    watched.extract_if(|_, watch| is_stale(watch)).collect()
                }
                Some(watch) if kind == ReadFlags::OPEN && !watch.upgrade().is_none_or(has_writer) => continue,
                _ => watched.remove_entry(&id).into_iter().collect(),
            };
            for (id, watch) in ended {
                job.inotify.remove(Client::MappedFiles, id);
                changed.push(watch);
            }
        }
        if changed.iter().filter_map(Weak::upgrade).map(|watch| watch.changed.set(true)).count() > 0 {
            self.changes.update(|changes| changes + 1);
            job.processes.borrow().values().for_each(|record| record.wakeup.notify_one());
        }
    }
}

pub async fn listen(job: Rc<Job>) {
    loop {
        tokio::select! {
            () = job.inotify.filled(Client::MappedFiles) => {}
            () = tokio::time::sleep(POLL) => {}
        }
        job.watches.catch_up(&job);
    }
}
