//! Makes leases, and finds out when they no longer hold.
//!
//! inotify misses a write through a mapping, but not the `open` before it. So a file is leased only while nobody has it
//! open for writing, and that is checked again whenever anybody opens it.

use std::collections::{HashMap, HashSet};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, ensure};
use roam_os::disk::HeldFile;
use roam_os::procfs::Stat;
use roam_os::room::{is_ample_beside, is_installed, may_hold};
use roam_os::task::{Task, reopen};
use roam_os::writers::inspect::has_readers;
use roam_os::writers::{Gauge, may_have_writers};
use roam_protocol::Pid;
use roam_protocol::fscache::CacheLease;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::fs::OFlags;
use rustix::fs::inotify::{ReadFlags, WatchFlags};
use rustix::process::{PidfdFlags, Resource, getrlimit, pidfd_open};
use tokio::io::unix::AsyncFd;

use super::client::CacheClient;
use super::files::{Status, status_of, unmarked_until_s};
use super::idle_mounts::IdleMounts;
use super::leases::CacheLeases;
use super::mounts::{Atime, Inode, Mounts};
use crate::files::inotify::{Client, Event, Inotify};

/// At either limit everything is revoked, and hosts request again for what they still need.
const MOST_WATCHES: u64 = 1 << 14;
const MOST_LEASES: usize = 1 << 16;
/// A message waits so long for a call that is changing a folder. Then all that depends on that folder is revoked.
const CHANGER_PATIENCE: Duration = Duration::from_millis(10);
/// All links wait meanwhile, so of each second such waits get only a part.
const CHANGERS_SHARE: u32 = 4;
const CHANGER_POLL: Duration = Duration::from_micros(20);

const ITSELF: WatchFlags = WatchFlags::ATTRIB.union(WatchFlags::MOVE_SELF).union(WatchFlags::DELETE_SELF);
const NAMES: WatchFlags = WatchFlags::CREATE.union(WatchFlags::DELETE).union(WatchFlags::MOVE);
/// Setting only one of a file's times is reported as one of these.
const TIMES: WatchFlags = WatchFlags::ACCESS.union(WatchFlags::MODIFY);
const WRITERS: WatchFlags = WatchFlags::OPEN.union(WatchFlags::CLOSE_WRITE);

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Aspect {
    /// What a name in a folder stands for, and who may look it up. See `Aspect::name`.
    Name(Vec<u8>),
    AllNames,
    Status,
    /// As well: a plain file's bytes, a folder's listing or a link's target. Only these may be fetched.
    Contents,
}

impl Aspect {
    /// Some folders ignore case, so a name stands for all that might be taken for it.
    pub fn name(name: &[u8]) -> Self {
        Self::Name(if name.is_ascii() { name.to_ascii_lowercase() } else { Vec::new() })
    }
}

pub struct Watcher {
    pub leases: CacheLeases,
    inotify: Arc<Inotify>,
    /// Over the parents.
    epoll: OwnedFd,
    mounts: Option<Mounts>,
    watched: HashMap<i32, Watched>,
    /// Watches whose files have been opened or read since they were last looked at, and whether opened.
    suspects: HashMap<i32, bool>,
    /// For each lease of contents, its watch and the time at which a read would change the file's status.
    lent: HashMap<CacheLease, (i32, u64)>,
    parents: HashMap<i32, (OwnedFd, CacheLease)>,
    idle_mounts: IdleMounts,
    /// When a name was last removed that may have been that of a held file.
    pub last_removal: Option<Instant>,
    /// The share of the time until then has been used for waits.
    waits_paid_at: Instant,
}

#[derive(Default)]
struct Watched {
    leases: HashMap<Aspect, CacheLease>,
    /// Set if its status is leased. A plain file is open for reading only if its contents are too, since that breaks an `F_SETLEASE`.
    held: Option<(Arc<HeldFile>, Status)>,
    /// That of the held file.
    inode: Option<Inode>,
    /// The watch keeps the inode in place. `None` without BPF.
    changer: Option<Gauge>,
}

impl Watcher {
    /// The descriptor is readable when a parent has died.
    pub fn new(inotify: Arc<Inotify>) -> io::Result<(Self, AsyncFd<OwnedFd>)> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let (deaths, (leases, watched, suspects, lent, parents, idle_mounts)) =
            (epoll.try_clone()?, Default::default());
        let watcher = Self {
            leases,
            inotify,
            epoll,
            mounts: None,
            watched,
            suspects,
            lent,
            parents,
            idle_mounts,
            last_removal: None,
            waits_paid_at: Instant::now() - Duration::from_secs(1),
        };
        Ok((watcher, roam_os::watch(deaths)?))
    }

    /// To be called before the leases for one request of the process are made.
    pub fn prepare(&mut self, process: &Task) -> io::Result<()> {
        let most = getrlimit(Resource::Nofile).current.map_or(MOST_WATCHES, |files| MOST_WATCHES.min(files / 4));
        if (self.watched.len() + self.parents.len()) as u64 >= most || self.leases.count() >= MOST_LEASES {
            self.forget_all();
        }
        if self.mounts.is_none() {
            self.mounts = Some(Mounts::seen_by(process)?);
        }
        self.idle_mounts.asker = process.tid();
        Ok(())
    }

    pub fn atime(&self, inode: &Inode) -> anyhow::Result<Atime> {
        self.mounts.as_ref().and_then(|mounts| mounts.atime(inode)).context("not a local file system")
    }

    /// `file` is a folder or a plain file, and may be open with `O_PATH`.
    pub fn lease(&mut self, file: &OwnedFd, inode: &Inode, aspect: Aspect) -> anyhow::Result<CacheLease> {
        self.watch(file, inode, aspect).map(|(_, lease)| lease)
    }

    /// `until_s` is on the wall clock.
    pub fn lease_contents(&mut self, file: &OwnedFd, inode: &Inode, until_s: u64) -> anyhow::Result<CacheLease> {
        let (id, lease) = self.watch(file, inode, Aspect::Contents)?;
        let (_, soonest_s) = self.lent.entry(lease).or_insert((id, until_s));
        *soonest_s = until_s.min(*soonest_s);
        Ok(lease)
    }

    pub fn lease_parent(&mut self, pid: Pid) -> anyhow::Result<CacheLease> {
        let parent = Stat::of_thread(pid.0)?.parent();
        if let Some((_, lease)) = self.parents.get(&parent) {
            return Ok(*lease);
        }
        let process = pidfd_open(rustix::process::Pid::from_raw(parent).context("no parent")?, PidfdFlags::empty())?;
        ensure!(Stat::of_thread(pid.0)?.parent() == parent);
        epoll::add(&self.epoll, &process, epoll::EventData::new_u64(parent as u64), epoll::EventFlags::IN)?;
        let lease = self.leases.make();
        self.parents.insert(parent, (process, lease));
        Ok(lease)
    }

    pub fn lent_to(&self, host: &Arc<CacheClient>, lease: CacheLease) -> Option<Arc<HeldFile>> {
        self.contents(lease).filter(|_| self.leases.is_held_by(lease, host))
    }

    pub fn contents(&self, lease: CacheLease) -> Option<Arc<HeldFile>> {
        Some(self.watched.get(&self.lent.get(&lease)?.0)?.held.as_ref()?.0.clone())
    }

    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    /// A change can be seen, and told of, before its call raises the event. After this, `catch_up` covers all that could be seen by now.
    pub fn await_changers(&mut self) {
        let (ids, gauges): (Vec<_>, Vec<_>) =
            self.watched.iter().filter_map(|(id, watched)| Some((*id, watched.changer?))).unzip();
        let Ok(changers) = Gauge::read_all(&gauges) else { return self.forget_all() };
        let began = Instant::now();
        let unused = began.duration_since(self.waits_paid_at).min(Duration::from_secs(1));
        let end = began + CHANGER_PATIENCE.min(unused / CHANGERS_SHARE);
        for ((id, gauge), changer) in ids.into_iter().zip(gauges).zip(changers).filter(|(_, changer)| *changer != 0) {
            let is_at_it = || !Gauge::read_all(&[gauge]).is_ok_and(|now| now != [changer]);
            // Only the event says which of a folder's names has changed.
            let is_file = self.watched.get(&id).and_then(|watched| watched.inode).is_some_and(|inode| inode.is_file());
            while is_at_it() {
                if is_file || Instant::now() >= end {
                    self.forget(id);
                    break;
                }
                std::thread::sleep(CHANGER_POLL);
                self.waits_paid_at = began - unused + began.elapsed() * CHANGERS_SHARE;
            }
        }
    }

    pub fn catch_up(&mut self) {
        let Some(mounts) = &self.mounts else { return };
        let mut polled = [PollFd::new(&self.epoll, PollFlags::IN), PollFd::new(&mounts.table, PollFlags::PRI)];
        let is_sure = poll(&mut polled, Some(&Timespec::default())).is_ok();
        let [has_deaths, has_remounted] = polled.map(|polled| !polled.revents().is_empty());
        if has_remounted || !is_sure {
            return self.forget_all();
        } else if has_deaths {
            self.bury_parents();
        }
        self.read_events();
        if self.suspects.is_empty() {
            return;
        }
        for (id, was_opened) in std::mem::take(&mut self.suspects) {
            let Some(Watched { held: Some((file, status)), inode: Some(inode), .. }) = self.watched.get(&id) else {
                continue;
            };
            if was_opened && (may_have_writers(file) || self.may_be_marked_unseen(file, inode))
                || status_of(file).ok().as_ref() != Some(status)
            {
                self.revoke(id, &[Aspect::Status, Aspect::Contents]);
            }
        }
        // A writer that had gone again by the time of that look has left an event.
        self.read_events();
    }

    /// Revokes the files whose next read has to be made at home, and lets go of all when the last host has gone.
    pub fn expire(&mut self) {
        if self.leases.hosts().is_empty() {
            return self.forget_all();
        }
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let due: HashSet<_> = self.lent.values().filter(|(_, until_s)| *until_s <= now_s).map(|(id, _)| *id).collect();
        due.into_iter().for_each(|id| self.revoke(id, &[Aspect::Status, Aspect::Contents]));
    }

    /// Lets go of what has changed or is in the way, although no event says so: a folder that has been removed, whose watchers are
    /// told only once nobody holds it, and the files of an idle mount or of a disk that has run short of room.
    pub fn review_held(&mut self) {
        let idle_mounts = self.idle_mounts.take_idle();
        let held = self.watched.iter().filter_map(|(id, watched)| Some((*id, watched.held.as_ref()?, watched.inode?)));
        let (mut unwanted, mut by_owners) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for (id, (file, status), inode) in held {
            let [device, _, _, mode_and_user, group, _, _, _, blocks, ..] = *status;
            unwanted
                .extend((idle_mounts.contains(&inode.mount) || status_of(file).ok() != Some(*status)).then_some(id));
            by_owners.entry((device, mode_and_user >> 32, group)).or_default().push((blocks, id, file));
        }
        for files in by_owners.values() {
            // Where there is room for the largest, there is for all.
            if files.iter().max_by_key(|(blocks, ..)| blocks).is_some_and(|(.., file)| !is_ample_beside(file)) {
                unwanted.extend(files.iter().filter(|(.., file)| !may_hold(file)).map(|(_, id, _)| id));
            }
        }
        unwanted.into_iter().for_each(|id| self.revoke(id, &[Aspect::Status, Aspect::Contents]));
    }

    pub fn forget_all(&mut self) {
        self.leases.revoke_all();
        for id in self.watched.keys().copied().collect::<Vec<_>>() {
            self.forget(id);
        }
        self.suspects.clear();
        self.parents.clear();
        self.mounts = None;
    }

    fn watch(&mut self, file: &OwnedFd, inode: &Inode, aspect: Aspect) -> anyhow::Result<(i32, CacheLease)> {
        self.atime(inode)?;
        // This first look spares a file that is being written the watch.
        ensure!(!inode.is_file() || !may_have_writers(file));
        let has_status = matches!(aspect, Aspect::Status | Aspect::Contents);
        let events = match () {
            () if inode.is_file() && is_installed(file) => TIMES | WRITERS,
            // `chattr` raises no event but that of its close.
            () if inode.is_file() => TIMES | WRITERS | WatchFlags::CLOSE_NOWRITE,
            () if has_status => TIMES | NAMES,
            () => NAMES,
        };
        let id = self.inotify.add_local(Client::Cache, file, ITSELF | events)?;
        let is_unsteady = has_status && self.may_be_marked_unseen(file, inode);
        if has_status {
            self.idle_mounts.note_use(inode.mount);
        }
        let new = || Watched { changer: Gauge::of_changer(file.as_fd()).ok(), ..Watched::default() };
        let watched = self.watched.entry(id).or_insert_with(new);
        let must_open = inode.is_file() && aspect == Aspect::Contents && !watched.leases.contains_key(&aspect);
        if has_status && (watched.held.is_none() || must_open) {
            watched.inode = Some(*inode);
            match if is_unsteady { Err(anyhow!("a reader could map it")) } else { hold(file, inode, must_open) } {
                // A change since the status was first leased must still show.
                Ok((file, status)) => {
                    watched.held = Some((file, watched.held.take().map_or(status, |(_, first)| first)))
                }
                Err(error) => {
                    self.revoke(id, &[Aspect::Status, Aspect::Contents]);
                    return Err(error);
                }
            }
        }
        Ok((id, *watched.leases.entry(aspect).or_insert_with(|| self.leases.make())))
    }

    /// An `mmap` sets the time of last access as a read would, but raises no event.
    fn may_be_marked_unseen(&self, file: impl AsFd, inode: &Inode) -> bool {
        let is_due = || self.atime(inode).and_then(|atime| unmarked_until_s(atime, &file)).is_err();
        inode.is_file() && is_due() && has_readers(file.as_fd())
    }

    fn read_events(&mut self) {
        for Event { watch, kind, name } in self.inotify.take(Client::Cache) {
            self.on_event(watch, kind, name.as_deref().map(Aspect::name));
        }
    }

    fn on_event(&mut self, id: i32, event: ReadFlags, name: Option<Aspect>) {
        if event.contains(ReadFlags::QUEUE_OVERFLOW) {
            return self.forget_all();
        }
        let Some(watched) = self.watched.get(&id) else { return };
        if event.intersects(ReadFlags::DELETE | ReadFlags::MOVED_TO)
            && name.as_ref().is_some_and(|name| watched.leases.contains_key(name))
        {
            self.last_removal = Some(Instant::now());
        }
        let changed = match name {
            None if (ReadFlags::OPEN | ReadFlags::ACCESS | ReadFlags::CLOSE_NOWRITE).contains(event) => {
                return *self.suspects.entry(id).or_default() |= event == ReadFlags::OPEN;
            }
            None => return self.forget(id),
            Some(_) if event == ReadFlags::ACCESS || event == ReadFlags::MODIFY => return,
            // The owner of a symbolic link decides who may follow it.
            Some(name) if event == ReadFlags::ATTRIB => vec![name],
            Some(name) => vec![name, Aspect::AllNames, Aspect::Status, Aspect::Contents],
        };
        self.revoke(id, &changed);
    }

    /// A folder keeps the leases of its other names, on which all that is below it depends.
    fn revoke(&mut self, id: i32, aspects: &[Aspect]) {
        let Some(watched) = self.watched.get_mut(&id) else { return };
        if aspects.contains(&Aspect::Contents) {
            watched.held = None;
            watched.leases.get(&Aspect::Contents).map(|lease| self.lent.remove(lease));
        }
        self.leases.revoke(aspects.iter().filter_map(|aspect| watched.leases.remove(aspect)));
        if watched.leases.is_empty() {
            self.forget(id);
        }
    }

    fn bury_parents(&mut self) {
        let mut ready = Vec::with_capacity(self.parents.len() + 1);
        if !self.parents.is_empty() {
            let _ = epoll::wait(&self.epoll, rustix::buffer::spare_capacity(&mut ready), Some(&Timespec::default()));
        }
        let dead = ready.iter().filter_map(|event| self.parents.remove(&(event.data.u64() as i32)));
        self.leases.revoke(dead.map(|(_, lease)| lease));
    }

    fn forget(&mut self, id: i32) {
        let Some(watched) = self.watched.remove(&id) else { return };
        self.inotify.remove(Client::Cache, id);
        watched.leases.get(&Aspect::Contents).map(|lease| self.lent.remove(lease));
        self.leases.revoke(watched.leases.into_values());
    }
}

/// The keeper's own descriptor: a duplicate of the program's would keep its locks alive.
fn hold(file: &OwnedFd, inode: &Inode, is_for_reading: bool) -> anyhow::Result<(Arc<HeldFile>, Status)> {
    ensure!(may_hold(file), "its disk is short of room");
    let how = if is_for_reading { OFlags::RDONLY | OFlags::NONBLOCK } else { OFlags::PATH };
    let file = reopen(file, how)?;
    ensure!(!inode.is_file() || !may_have_writers(&file), "it may have a writer");
    let status = status_of(&file)?;
    Ok((Arc::new(file.into()), status))
}
