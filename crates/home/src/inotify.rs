//! The job's one inotify instance, shared by the two parts that have to hear of changes to files.
//!
//! The kernel has one watch for each file, so this keeps apart which events each part wants of it, and queues them for it.

use std::cell::{OnceCell, RefCell};
use std::collections::{HashMap, HashSet};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use roam_os::credentials::on_own_account;
use roam_os::task::path_of;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;

use crate::file_server::FileServer;

/// A program at home may read a watched file a million times a second, and each time is an event.
pub const REST: Duration = Duration::from_millis(1);
/// An event without its name.
const EVENT_BYTES: u64 = 16;
/// These come unasked.
const ENDINGS: ReadFlags = ReadFlags::IGNORED.union(ReadFlags::UNMOUNT);

#[derive(Clone, Copy)]
pub enum Client {
    ToCache,
    MappedFiles,
}

pub struct Event {
    pub watch: i32,
    pub kind: ReadFlags,
    pub name: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct Inotify {
    /// Made for the first watch. If Linux has no instance to give, it is asked again for the next.
    instance: OnceCell<Arc<AsyncFd<OwnedFd>>>,
    queues: [Queue; 2],
    /// For each watch, the events that each client wants.
    wanted: RefCell<HashMap<i32, [u32; 2]>>,
    /// The watches that have been removed while other threads were adding some. Each of those holds a reference.
    removed: Rc<RefCell<HashSet<i32>>>,
}

#[derive(Default)]
struct Queue {
    events: RefCell<Vec<Event>>,
    filled: Notify,
}

impl Inotify {
    /// Only for a file of a local file system. Another might ask its server whether the user may read it.
    pub fn add_local(self: &Rc<Self>, client: Client, file: &impl AsFd, events: WatchFlags) -> io::Result<i32> {
        let watch = add_watch(self.instance()?, file, events)?;
        Ok(self.note(client, watch, events))
    }

    /// The watch tells of all that happens after this has returned.
    pub async fn add(
        self: &Rc<Self>,
        client: Client,
        (file, server): (&Arc<OwnedFd>, &Arc<FileServer>),
        events: WatchFlags,
    ) -> io::Result<i32> {
        let removed = self.removed.clone();
        loop {
            let (instance, file) = (self.instance()?.clone(), file.clone());
            let watch = server.run(move || add_watch(&instance, &file, events)).await?;
            if !removed.borrow().contains(&watch) {
                return Ok(self.note(client, watch, events));
            }
        }
    }

    pub fn remove(&self, client: Client, watch: i32) {
        let mut wanted = self.wanted.borrow_mut();
        let Some(clients) = wanted.get_mut(&watch) else { return };
        clients[client as usize] = 0;
        if *clients == [0; 2] {
            wanted.remove(&watch);
            self.remove_watch(watch);
        }
    }

    /// The client's events of all the calls that have returned by now.
    pub fn take(&self, client: Client) -> Vec<Event> {
        self.read();
        self.queues[client as usize].events.take()
    }

    /// Returns when `take` may have something.
    pub async fn filled(&self, client: Client) {
        self.queues[client as usize].filled.notified().await;
    }

    fn instance(self: &Rc<Self>) -> io::Result<&Arc<AsyncFd<OwnedFd>>> {
        if let Some(instance) = self.instance.get() {
            return Ok(instance);
        }
        let instance = on_own_account(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK))?;
        let instance = Arc::new(roam_os::watch(instance)?);
        tokio::task::spawn_local(self.clone().listen(instance.clone()));
        Ok(self.instance.get_or_init(|| instance))
    }

    fn note(&self, client: Client, watch: i32, events: WatchFlags) -> i32 {
        self.wanted.borrow_mut().entry(watch).or_default()[client as usize] |= events.bits() | ENDINGS.bits();
        watch
    }

    fn remove_watch(&self, watch: i32) {
        self.instance.get().map(|instance| inotify::remove_watch(instance, watch));
        let mut removed = self.removed.borrow_mut();
        if Rc::strong_count(&self.removed) > 1 {
            removed.insert(watch);
        } else {
            removed.clear();
        }
    }

    /// Only the events that are there now, however fast more come.
    fn read(&self) {
        let Some(instance) = self.instance.get() else { return };
        let mut left = rustix::io::ioctl_fionread(instance).unwrap_or(u64::MAX) / EVENT_BYTES;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(instance, &mut buffer);
        while (left > 0 || !reader.is_buffer_empty())
            && let Ok(event) = reader.next()
        {
            left = left.saturating_sub(1);
            let (watch, kind) = (event.wd(), event.events().difference(ReadFlags::ISDIR));
            let wanted = match self.wanted.borrow().get(&watch) {
                _ if kind.contains(ReadFlags::QUEUE_OVERFLOW) => [kind.bits(); 2],
                Some(wanted) => *wanted,
                // Whoever added it has given up waiting, or will add it again.
                None => {
                    self.remove_watch(watch);
                    continue;
                }
            };
            for (queue, _) in self.queues.iter().zip(wanted).filter(|(_, wanted)| wanted & kind.bits() != 0) {
                let name = event.file_name().map(|name| name.to_bytes().to_vec());
                queue.events.borrow_mut().push(Event { watch, kind, name });
                queue.filled.notify_one();
            }
        }
    }

    async fn listen(self: Rc<Self>, instance: Arc<AsyncFd<OwnedFd>>) {
        while let Ok(mut ready) = instance.readable().await {
            ready.clear_ready();
            self.read();
            tokio::time::sleep(REST).await;
        }
    }
}

fn add_watch(instance: &AsyncFd<OwnedFd>, file: &impl AsFd, events: WatchFlags) -> io::Result<i32> {
    Ok(inotify::add_watch(instance, path_of(file), events | WatchFlags::MASK_ADD)?)
}
