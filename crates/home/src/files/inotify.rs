//! The job's one inotify instance, shared by the parts that have to hear of changes to files.
//!
//! The kernel has one watch for each file, so this keeps apart which events each part wants of it, and queues them for it.
//! Link threads read it too, before they send anything.

use std::collections::{HashMap, HashSet};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roam_os::credentials::on_own_account;
use roam_os::disk::HeldFile;
use roam_os::private_mounts;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;

use super::server::FileServer;

/// A program at home may read a watched file a million times a second, and each time is an event.
pub const PAUSE: Duration = Duration::from_millis(1);
/// An event without its name.
const EVENT_BYTES: u64 = 16;
/// These come unasked.
const ENDINGS: ReadFlags = ReadFlags::IGNORED.union(ReadFlags::UNMOUNT);

#[derive(Clone, Copy)]
pub enum Client {
    Cache,
    MappedFiles,
    Loans,
    /// Has no queue: see `Tripwire`.
    Tripwires,
}

const CLIENTS: usize = 4;

/// Tells only whether a watch has had any event.
pub struct Tripwire {
    inotify: Arc<Inotify>,
    watch: i32,
}

pub struct Event {
    pub watch: i32,
    pub kind: ReadFlags,
    pub name: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct Inotify {
    /// Made for the first watch. If Linux has no instance to give, it is asked again for the next.
    instance: OnceLock<Arc<AsyncFd<OwnedFd>>>,
    /// Locked for as long as events are on their way from the kernel into the queues.
    state: Mutex<State>,
    filled: [Notify; CLIENTS],
}

#[derive(Default)]
struct State {
    queues: [Vec<Event>; CLIENTS],
    /// How many events each client has taken.
    taken: [u64; CLIENTS],
    /// For each watch, the events that each client wants.
    wanted: HashMap<i32, [u32; CLIENTS]>,
    /// The watches that have been removed while other threads were adding some.
    removed: HashSet<i32>,
    /// Each who is adding one holds a reference.
    adding: Arc<()>,
    untripped: HashMap<i32, Weak<Tripwire>>,
}

impl Inotify {
    /// Only for a file of a local file system. Another might ask its server whether the user may read it.
    pub fn add_local(self: &Arc<Self>, client: Client, file: &impl AsFd, events: WatchFlags) -> io::Result<i32> {
        let (instance, mut state) = (self.instance()?, self.state.lock());
        Ok(state.note(client, add_watch(instance, file, events)?, events))
    }

    /// The watch tells of all that happens after this has returned.
    pub async fn add(
        self: &Arc<Self>,
        client: Client,
        (file, server): (&Arc<HeldFile>, &Arc<FileServer>),
        events: WatchFlags,
    ) -> io::Result<i32> {
        let _adding = self.state.lock().adding.clone();
        loop {
            let (instance, file) = (self.instance()?.clone(), file.clone());
            let watch = server.run(move || add_watch(&instance, &file, events)).await?;
            let mut state = self.state.lock();
            if !state.removed.contains(&watch) {
                return Ok(state.note(client, watch, events));
            }
        }
    }

    pub fn has(&self, client: Client, watch: i32) -> bool {
        self.state.lock().wanted.get(&watch).is_some_and(|clients| clients[client as usize] != 0)
    }

    /// For a watch that has just been added for `Client::Tripwires`. `None` if its last user has removed it meanwhile.
    pub fn tripwire(self: &Arc<Self>, watch: i32) -> Option<Arc<Tripwire>> {
        let mut state = self.state.lock();
        state.wanted.get(&watch).filter(|clients| clients[Client::Tripwires as usize] != 0)?;
        let known = state.untripped.entry(watch).or_default();
        let tripwire = known.upgrade().unwrap_or_else(|| Arc::new(Tripwire { inotify: self.clone(), watch }));
        *known = Arc::downgrade(&tripwire);
        Some(tripwire)
    }

    pub fn remove(&self, client: Client, watch: i32) {
        self.remove_client(&mut self.state.lock(), client, watch);
    }

    fn remove_client(&self, state: &mut State, client: Client, watch: i32) {
        let Some(clients) = state.wanted.get_mut(&watch) else { return };
        clients[client as usize] = 0;
        if *clients == [0; CLIENTS] {
            state.wanted.remove(&watch);
            self.remove_watch(state, watch);
        }
    }

    /// The client's events of all the calls that have returned by now.
    pub fn take(&self, client: Client) -> Vec<Event> {
        let mut state = self.read();
        state.taken[client as usize] += state.queues[client as usize].len() as u64;
        std::mem::take(&mut state.queues[client as usize])
    }

    /// How many such events there have been, taken or not.
    pub fn count(&self, client: Client) -> u64 {
        let state = self.read();
        state.taken[client as usize] + state.queues[client as usize].len() as u64
    }

    /// Returns when `take` may have something.
    pub async fn filled(&self, client: Client) {
        self.filled[client as usize].notified().await;
    }

    fn instance(self: &Arc<Self>) -> io::Result<&Arc<AsyncFd<OwnedFd>>> {
        if let Some(instance) = self.instance.get() {
            return Ok(instance);
        }
        let instance = on_own_account(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK))?;
        let instance = Arc::new(roam_os::watch(instance)?);
        tokio::spawn(self.clone().listen(instance.clone()));
        Ok(self.instance.get_or_init(|| instance))
    }

    fn remove_watch(&self, state: &mut State, watch: i32) {
        self.instance.get().map(|instance| inotify::remove_watch(instance, watch));
        if Arc::strong_count(&state.adding) > 1 {
            state.removed.insert(watch);
        } else {
            state.removed.clear();
        }
    }

    /// Only the events that are there now, however fast more come.
    fn read(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let Some(instance) = self.instance.get() else { return state };
        let mut left = rustix::io::ioctl_fionread(instance).unwrap_or(u64::MAX) / EVENT_BYTES;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(instance, &mut buffer);
        while (left > 0 || !reader.is_buffer_empty())
            && let Ok(event) = reader.next()
        {
            left = left.saturating_sub(1);
            let (watch, kind) = (event.wd(), event.events().difference(ReadFlags::ISDIR));
            let wanted = match state.wanted.get(&watch) {
                _ if kind.contains(ReadFlags::QUEUE_OVERFLOW) => [kind.bits(); CLIENTS],
                Some(wanted) => *wanted,
                // Whoever added it has given up waiting, or will add it again.
                None => {
                    self.remove_watch(&mut state, watch);
                    continue;
                }
            };
            for client in (0..wanted.len()).filter(|client| wanted[*client] & kind.bits() != 0) {
                if client == Client::Tripwires as usize {
                    state.untripped.retain(|other, _| *other != watch && !kind.contains(ReadFlags::QUEUE_OVERFLOW));
                    continue;
                }
                let name = event.file_name().map(|name| name.to_bytes().to_vec());
                state.queues[client].push(Event { watch, kind, name });
                self.filled[client].notify_one();
            }
        }
        state
    }

    async fn listen(self: Arc<Self>, instance: Arc<AsyncFd<OwnedFd>>) {
        while let Ok(mut ready) = instance.readable().await {
            ready.clear_ready();
            drop(self.read());
            tokio::time::sleep(PAUSE).await;
        }
    }
}

impl Tripwire {
    /// By any call that has returned by now.
    pub fn is_tripped(&self) -> bool {
        !self.inotify.read().untripped.get(&self.watch).is_some_and(|known| std::ptr::eq(known.as_ptr(), self))
    }
}

impl Drop for Tripwire {
    fn drop(&mut self) {
        let mut state = self.inotify.state.lock();
        if state.untripped.get(&self.watch).is_none_or(|later| later.strong_count() == 0) {
            state.untripped.remove(&self.watch);
            self.inotify.remove_client(&mut state, Client::Tripwires, self.watch);
        }
    }
}

impl State {
    fn note(&mut self, client: Client, watch: i32, events: WatchFlags) -> i32 {
        self.wanted.entry(watch).or_default()[client as usize] |= events.bits() | ENDINGS.bits();
        watch
    }
}

fn add_watch(instance: &AsyncFd<OwnedFd>, file: &impl AsFd, events: WatchFlags) -> io::Result<i32> {
    private_mounts::add_watch(instance, file, events | WatchFlags::MASK_ADD)
}
