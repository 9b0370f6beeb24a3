//! Notices writes to files of which a body has mapped a copy. Natively, its untouched pages would show them.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::rc::{Rc, Weak};

use roam_os::writers::may_have_writers;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tokio::io::unix::AsyncFd;

use crate::job::Job;

#[derive(Default)]
pub struct Watches {
    inotify: OnceCell<AsyncFd<OwnedFd>>,
    watched: RefCell<HashMap<i32, Weak<Watch>>>,
    changes: Cell<u64>,
}

#[derive(Default)]
pub struct Watch {
    changed: Cell<bool>,
    /// Set if whoever opens the file for writing counts as having changed it.
    guarded: OnceCell<File>,
}

impl Watch {
    pub fn has_changed(&self) -> bool {
        self.changed.get()
    }
}

impl Watches {
    /// Tells of every write from now on.
    pub fn watch(&self, job: &Rc<Job>, path: &str) -> io::Result<Rc<Watch>> {
        self.add(job, path, WatchFlags::MODIFY)
    }

    /// Tells even of writes through a mapping, which inotify misses. That takes a file that has no writer now.
    pub fn guard(&self, job: &Rc<Job>, path: &str) -> io::Result<Option<Rc<Watch>>> {
        let file = File::open(path)?;
        if may_have_writers(&file) {
            return Ok(None);
        }
        let watch = self.add(job, path, WatchFlags::MODIFY | WatchFlags::OPEN | WatchFlags::CLOSE_WRITE)?;
        if watch.guarded.get().is_none() {
            // One may have come just before the watch, and an earlier one may have left the file's times as they were.
            if may_have_writers(&file) {
                return Ok(None);
            }
            job.files.forget(&file.metadata()?);
            let _ = watch.guarded.set(file);
        }
        Ok(Some(watch))
    }

    fn add(&self, job: &Rc<Job>, path: &str, events: WatchFlags) -> io::Result<Rc<Watch>> {
        if self.inotify.get().is_none() {
            let _ = self.inotify.set(roam_os::watch(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?)?);
            tokio::task::spawn_local(listen(job.clone()));
        }
        self.catch_up(job);
        let inotify = self.inotify.get().ok_or(io::ErrorKind::NotFound)?;
        let mut watched = self.watched.borrow_mut();
        if watched.len() == watched.capacity() {
            for (id, _) in watched.extract_if(|_, watch| watch.strong_count() == 0) {
                let _ = inotify::remove_watch(inotify, id);
            }
        }
        let known = watched.entry(inotify::add_watch(inotify, path, events | WatchFlags::MASK_ADD)?).or_default();
        let watch = known.upgrade().unwrap_or_default();
        *known = Rc::downgrade(&watch);
        Ok(watch)
    }

    /// Rises whenever a watched file has changed.
    pub fn changes(&self) -> u64 {
        self.changes.get()
    }

    /// Takes in the writes that have returned by now, and wakes the job's processes if there were any.
    pub fn catch_up(&self, job: &Job) {
        let Some(inotify) = self.inotify.get() else { return };
        let mut buffer = [MaybeUninit::uninit(); 512];
        let (mut events, mut changed) = (inotify::Reader::new(inotify, &mut buffer), Vec::new());
        while let Ok(event) = events.next() {
            let mut watched = self.watched.borrow_mut();
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                changed.extend(watched.drain().filter_map(|(_, watch)| watch.upgrade()));
            }
            let watch = watched.get(&event.wd()).and_then(Weak::upgrade);
            let is_harmless = |watch: &Watch| !watch.guarded.get().is_some_and(may_have_writers);
            if event.events() == ReadFlags::OPEN && watch.as_deref().is_some_and(is_harmless) {
                continue;
            }
            watched.remove(&event.wd());
            let _ = inotify::remove_watch(inotify, event.wd());
            changed.extend(watch);
        }
        if !changed.is_empty() {
            self.changes.update(|changes| changes + 1);
            changed.iter().for_each(|watch| watch.changed.set(true));
            job.processes.borrow().values().for_each(|record| record.bell.notify_one());
        }
    }
}

async fn listen(job: Rc<Job>) {
    while let Some(inotify) = job.watches.inotify.get()
        && let Ok(mut ready) = inotify.readable().await
    {
        ready.clear_ready();
        job.watches.catch_up(&job);
    }
}
