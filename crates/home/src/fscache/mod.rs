//! Home's side of `protocol::fscache`: grants what can be leased, and revokes it when it changes.

mod files;
mod leases;
mod mounts;
mod paths;
mod provenance;
mod reading;
mod watcher;
mod written;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use roam_os::task::{Task, borrow_descriptor};
use roam_protocol::fscache::{
    BLOCK_BYTES, CacheLease, CacheRequest, FromCache, Grant, MOST_BLOCKS, MOST_DESCRIPTORS, ToCache,
};
use roam_protocol::{Epoch, Pid};
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior};

use self::mounts::Inode;
use self::paths::Rights;
pub use self::provenance::Provenance;
pub use self::reading::Reading;
use self::watcher::Watcher;
use crate::hosts::Host;
use crate::inotify::{Client, REST};
use crate::job::Job;
use crate::record::Record;

/// For what raises no event.
const ROUND: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct CacheServer {
    /// Made at the first request.
    watcher: RefCell<Option<Watcher>>,
    rights: RefCell<Vec<Rights>>,
    is_stopped: Cell<bool>,
    /// See `Provenance::survey`.
    surveyed_until: Cell<Option<Instant>>,
}

/// What home has lent to one host.
#[derive(Default)]
pub struct Account {
    pub revocations: Cell<u64>,
    fetches: RefCell<VecDeque<(CacheLease, Range<u64>)>>,
    fetched: Notify,
}

impl Account {
    pub fn backlog(&self) -> usize {
        self.fetches.borrow().len()
    }
}

impl CacheServer {
    /// `tenant` is the process whose body on `host` has this epoch.
    pub fn hear(&self, job: &Rc<Job>, host: &Rc<Host>, epoch: Epoch, tenant: Option<&Record>, message: FromCache) {
        let live = tenant.filter(|record| record.facts.borrow().stay.as_ref().is_some_and(|stay| stay.epoch == epoch));
        match (message, live) {
            (FromCache::CacheRequest(tid, request), _) => {
                let grant = live.and_then(|record| self.grant(job, host, record.pid, tid, request).ok());
                host.lend(ToCache::Granted(grant.unwrap_or_default()));
            }
            (FromCache::Fetch(file, blocks), _) => {
                let bytes = blocks.end.saturating_sub(blocks.start).min(MOST_BLOCKS) * BLOCK_BYTES;
                live.inspect(|record| record.reading.borrow_mut().fetched_bytes += bytes);
                host.account.fetches.borrow_mut().push_back((file, blocks));
                host.account.fetched.notify_one();
            }
            (FromCache::Positions(positions), Some(record)) => {
                for (descriptor, position) in positions.into_iter().take(MOST_DESCRIPTORS) {
                    // It fails only for a deputy that is dying, and the position dies with it.
                    let _ = seek(record.pid, descriptor, position);
                }
            }
            (FromCache::Unshared(mut descriptors), Some(record)) => {
                descriptors.truncate(MOST_DESCRIPTORS);
                record.facts.borrow_mut().unshared = descriptors;
            }
            _ => {}
        }
    }

    /// Lends a file that has just been opened, without waiting for the request that most opens are followed by.
    pub fn offer(&self, job: &Rc<Job>, host: &Rc<Host>, pid: Pid, descriptor: i32) -> Option<Grant> {
        self.grant(job, host, pid, pid, CacheRequest::File(descriptor)).ok()
    }

    /// Revokes whatever a call that has returned by now has changed.
    pub fn catch_up(&self) {
        if let Some(watcher) = &mut *self.watcher.borrow_mut() {
            watcher.catch_up();
        }
    }

    /// For good: one of the job's processes could tell that its files are being lent.
    pub fn stop(&self) {
        self.is_stopped.set(true);
        if let Some(watcher) = &mut *self.watcher.borrow_mut() {
            watcher.forget_all();
        }
    }

    /// Answers the host's fetches for ever, no faster than its link takes them.
    pub async fn serve(&self, host: &Rc<Host>) -> io::Error {
        loop {
            let next = host.account.fetches.borrow_mut().pop_front();
            let Some((lease, blocks)) = next else {
                host.account.fetched.notified().await;
                continue;
            };
            let file = self.watcher.borrow().as_ref().and_then(|watcher| watcher.lent_to(host, lease));
            let bytes = files::read_blocks(file, blocks.clone()).await.unwrap_or_default();
            host.lend(ToCache::Blocks(lease, blocks, bytes.into()));
            host.passed().await;
        }
    }

    fn grant(
        &self,
        job: &Rc<Job>,
        host: &Rc<Host>,
        pid: Pid,
        tid: Pid,
        request: CacheRequest,
    ) -> anyhow::Result<Grant> {
        anyhow::ensure!(!self.is_stopped.get());
        let (process, watcher) = (Task::of(pid.0)?, &mut *self.watcher.borrow_mut());
        let watcher = match watcher {
            Some(watcher) => watcher,
            None => {
                let (new, deaths) = Watcher::new(job.inotify.clone())?;
                tokio::task::spawn_local(listen(job.clone(), deaths));
                watcher.insert(new)
            }
        };
        watcher.prepare(&process)?;
        let grant = match request {
            CacheRequest::File(descriptor) => files::lend(watcher, host, &process, descriptor)?,
            CacheRequest::Path { path, follows_link, rights } => {
                let mut known = self.rights.borrow_mut();
                paths::Asker::new(&process, tid, rights, &mut known)?.cover(watcher, &path, follows_link)
            }
            CacheRequest::Parent => Grant { leases: vec![watcher.lease_parent(pid)?], ..Grant::default() },
        };
        grant.leases.iter().for_each(|lease| watcher.leases.give(*lease, host));
        Ok(grant)
    }
}

fn seek(pid: Pid, descriptor: i32, position: u64) -> io::Result<()> {
    let mut file = File::from(borrow_descriptor(pid.0, descriptor)?);
    if Inode::of(&file)?.is_file() {
        file.seek(SeekFrom::Start(position))?;
    }
    Ok(())
}

async fn listen(job: Rc<Job>, deaths: AsyncFd<OwnedFd>) {
    let mut rounds = tokio::time::interval(ROUND);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let has_suspects = job.lender.watcher.borrow().as_ref().is_some_and(Watcher::has_suspects);
        tokio::select! {
            _ = rounds.tick() => job.lender.watcher.borrow_mut().iter_mut().for_each(Watcher::expire),
            () = job.inotify.filled(Client::ToCache) => {}
            Ok(mut ready) = deaths.readable() => ready.clear_ready(),
            () = async {}, if has_suspects => {}
        }
        job.lender.catch_up();
        tokio::time::sleep(REST).await;
    }
}
