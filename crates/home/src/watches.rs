//! Notices writes to files of which a body has mapped a copy. Natively, its untouched pages would show them.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::rc::{Rc, Weak};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tokio::io::unix::AsyncFd;

use crate::job::Job;

#[derive(Default)]
pub struct Watches {
    inotify: OnceCell<AsyncFd<OwnedFd>>,
    watched: RefCell<HashMap<i32, Weak<Watch>>>,
}

#[derive(Default)]
pub struct Watch {
    changed: Cell<bool>,
}

impl Watch {
    pub fn has_changed(&self) -> bool {
        self.changed.get()
    }
}

impl Watches {
    /// Tells of every write from now on.
    pub fn watch(&self, job: &Rc<Job>, path: &str) -> io::Result<Rc<Watch>> {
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
        let known =
            watched.entry(inotify::add_watch(inotify, path, WatchFlags::MODIFY | WatchFlags::ONESHOT)?).or_default();
        let watch = known.upgrade().unwrap_or_default();
        *known = Rc::downgrade(&watch);
        Ok(watch)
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
            changed.extend(watched.remove(&event.wd()).and_then(|watch| watch.upgrade()));
        }
        if !changed.is_empty() {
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
