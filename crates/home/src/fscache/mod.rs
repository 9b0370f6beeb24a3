//! Home's side of the file cache (`protocol::fscache`): grants leases on what can be watched, and revokes them when it changes.
//!
//! Leases are granted on the cache's own thread, and every link thread looks for changes before a batch leaves. One lock covers all, and a
//! grant or a revocation is queued for its host under that lock, so each host hears of them in their true order.

mod client;
mod files;
mod idle_mounts;
mod input;
mod kept;
mod leases;
mod letting_go;
mod loans;
mod mounts;
mod paths;
mod reading;
mod rehearsals;
mod shared_files;
mod view;
mod watcher;

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use roam_os::task::{Task, borrow_descriptor};
use roam_protocol::fscache::{CacheLease, CacheRequest, Grant, MOST_DESCRIPTORS, ToCache};
use roam_protocol::link::{Order, ToHost};
use roam_protocol::{Epoch, Pid};
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle};
use tokio::time::{Instant, MissedTickBehavior};

pub use self::client::CacheClient;
pub use self::files::LARGE_BYTES;
pub use self::input::InputServer;
pub use self::kept::FilePin;
use self::kept::KeptFiles;
use self::mounts::Inode;
use self::paths::Rights;
pub use self::reading::Reading;
pub use self::shared_files::{SharedFiles, SurveyBudget, is_input};
use self::view::{Entries, Trail};
use self::watcher::Watcher;
use crate::files::Files;
use crate::files::inotify::{Client, Inotify, PAUSE};

/// More than a runner answers at once.
const LONGEST_READ_BYTES: u64 = 64 << 20;
/// For what raises no event.
const ROUND: Duration = Duration::from_millis(250);
/// Just after a removal, so that the file is closed as soon as the hosts have let go of it. Such rounds take a twentieth of the time at most.
const QUICK_ROUND: Duration = Duration::from_millis(10);
const RESTS_PER_ROUND: u32 = 20;

pub struct CacheServer {
    inotify: Arc<Inotify>,
    files: Arc<Files>,
    state: Mutex<State>,
    trail: Arc<Mutex<Trail>>,
    /// Started at the first request.
    thread: OnceLock<Option<Handle>>,
    /// Held while kept files are being closed.
    closing: Arc<tokio::sync::Mutex<()>>,
    inputs: input::Inputs,
    loans: Arc<loans::Loans>,
    pub rehearsals: Arc<rehearsals::Rehearsals>,
}

#[derive(Default)]
struct State {
    /// Made at the first request.
    watcher: Option<Watcher>,
    rights: Vec<Rights>,
    entries: Entries,
    is_stopped: bool,
    /// A process of the job has Landlock rules, so that only its deputy can tell whether it may open a file.
    has_own_rules: bool,
    /// Set if the job's processes may have to be replayed.
    kept: Option<KeptFiles>,
}

impl CacheServer {
    pub fn new(inotify: Arc<Inotify>, files: Arc<Files>, is_logged: bool, looks_ahead: bool) -> Self {
        let state = State { kept: is_logged.then(KeptFiles::default), ..State::default() }.into();
        Self {
            loans: loans::Loans::new(inotify.clone()),
            rehearsals: rehearsals::Rehearsals::new(files.clone(), looks_ahead),
            inotify,
            files,
            state,
            trail: Arc::default(),
            thread: OnceLock::new(),
            closing: Arc::default(),
            inputs: Default::default(),
        }
    }

    /// `pid` is that of the process whose thread asks, if its live body is on `host`. For `is_up_to_date`, see `ask`.
    pub async fn answer(
        self: &Arc<Self>,
        host: &Arc<CacheClient>,
        pid: Option<Pid>,
        request: CacheRequest,
        is_up_to_date: impl Fn() -> bool,
    ) {
        let grant = move |server: &Arc<Self>, state: &mut State, host: &Arc<CacheClient>| {
            server.grant(state, host, pid?, request).ok()
        };
        let grant = self.on_own_thread(host, grant).await.filter(|_| is_up_to_date());
        let state = self.state.lock();
        let stands = |grant: &Grant| state.watcher.as_ref().is_some_and(|watcher| watcher.leases.stand(&grant.leases));
        host.send(ToCache::Granted(grant.filter(stands).unwrap_or_default()));
    }

    /// Grants a file that has just been opened, without waiting for the request that most opens are followed by.
    pub async fn offer(
        self: &Arc<Self>,
        host: &Arc<CacheClient>,
        body: Epoch,
        (pid, tid): (Pid, Pid),
        descriptor: i32,
    ) {
        let offer = move |server: &Arc<Self>, state: &mut State, host: &Arc<CacheClient>| {
            if let Ok(grant) = server.grant(state, host, pid, CacheRequest::File(descriptor)) {
                host.outbox.send(ToHost::Order(body, Order::Offer(tid, Box::new(grant))));
            }
        };
        self.on_own_thread(host, offer).await
    }

    /// Revokes whatever can be seen to have changed by now. Only the loans of these hosts are looked at.
    pub fn catch_up_for<'a>(&self, hosts: impl Iterator<Item = &'a CacheClient>) {
        hosts.for_each(|host| self.loans.catch_up_for(host));
        if let Some(watcher) = &mut self.state.lock().watcher {
            watcher.await_changers();
            watcher.catch_up();
        }
    }

    /// What is now at this place of a file that was granted under this lease. Waits for the disk.
    pub fn read_again(&self, lease: CacheLease, offset: u64, len: u64) -> Option<Vec<u8>> {
        let kept = self.state.lock().kept.as_ref()?.get(lease).filter(|_| len <= LONGEST_READ_BYTES)?;
        let file = kept.open()?;
        let mut bytes = vec![0; len as usize];
        file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
    }

    pub fn pin(&self, lease: CacheLease) -> Option<FilePin> {
        self.state.lock().kept.as_ref()?.pin(lease)
    }

    /// For good: one of the job's processes could tell that its files are being cached.
    pub fn stop(&self) {
        self.loans.stop();
        let mut state = self.state.lock();
        state.is_stopped = true;
        state.watcher.iter_mut().for_each(Watcher::forget_all);
    }

    /// A process of the job has Landlock rules, or is about to have.
    pub fn note_own_rules(&self) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.has_own_rules, true) {
            state.watcher.iter_mut().for_each(Watcher::forget_all);
        }
    }

    /// Answers the host's fetches for ever, no faster than its link takes them.
    pub async fn serve(&self, host: &Arc<CacheClient>) -> io::Error {
        loop {
            let (lease, blocks) = host.next_fetch().await;
            let file = self.state.lock().watcher.as_ref().and_then(|watcher| watcher.lent_to(host, lease));
            let bytes = files::read_blocks(file, blocks.clone()).await.unwrap_or_default();
            host.send(ToCache::Blocks(lease, blocks, bytes.into()));
            host.outbox.passed().await;
        }
    }

    fn grant(
        self: &Arc<Self>,
        state: &mut State,
        host: &Arc<CacheClient>,
        pid: Pid,
        request: CacheRequest,
    ) -> anyhow::Result<Grant> {
        let process = Task::of(pid.0)?;
        let watcher = self.watcher_for(state, &process)?;
        let grant = match request {
            CacheRequest::File(descriptor) => files::lend(watcher, host, &process, descriptor)?,
            CacheRequest::Parent => Grant { leases: vec![watcher.lease_parent(pid)?], ..Grant::default() },
        };
        let State { watcher: Some(watcher), kept, .. } = state else { unreachable!("it has just been made") };
        if let Some((kept, file)) = kept.as_mut().zip(grant.file.as_ref()) {
            kept.keep(file.lease, watcher.contents(file.lease).context("not held")?)?;
        }
        watcher.leases.give(&grant.leases, host);
        Ok(grant)
    }

    /// Ready for the leases of one request of the process.
    fn watcher_for<'a>(self: &Arc<Self>, state: &'a mut State, process: &Task) -> anyhow::Result<&'a mut Watcher> {
        anyhow::ensure!(!state.is_stopped, "the cache has stopped");
        let watcher = match &mut state.watcher {
            Some(watcher) => watcher,
            none => {
                let _there = self.thread().context("no thread")?.enter();
                let (new, deaths) = Watcher::new(self.inotify.clone())?;
                tokio::spawn(self.clone().listen(deaths));
                none.insert(new)
            }
        };
        watcher.prepare(process)?;
        Ok(watcher)
    }

    fn thread(&self) -> Option<&Handle> {
        let start = || {
            let runtime = Builder::new_current_thread().enable_all().build().ok()?;
            let handle = runtime.handle().clone();
            let run = move || runtime.block_on(std::future::pending::<()>());
            std::thread::Builder::new().name("roam-cache".to_owned()).spawn(run).ok().map(|_| handle)
        };
        self.thread.get_or_init(start).as_ref()
    }

    async fn on_own_thread<T: Send + 'static>(
        self: &Arc<Self>,
        host: &Arc<CacheClient>,
        work: impl FnOnce(&Arc<Self>, &mut State, &Arc<CacheClient>) -> T + Send + 'static,
    ) -> T {
        let (server, host) = (self.clone(), host.clone());
        let work = async move { work(&server, &mut server.state.lock(), &host) };
        match self.thread() {
            Some(thread) => thread.spawn(work).await.expect("a panic ends the process"),
            None => work.await,
        }
    }

    fn make_round(&self) {
        let is_stopped = self.state.lock().is_stopped;
        self.rehearsals.make_round(is_stopped);
        let State { watcher: Some(watcher), entries, .. } = &mut *self.state.lock() else { return };
        watcher.expire();
        watcher.review_held();
        entries.sweep(&mut watcher.leases);
    }

    async fn listen(self: Arc<Self>, deaths: AsyncFd<OwnedFd>) {
        let mut rounds = tokio::time::interval(ROUND);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut rested = Instant::now();
        loop {
            let has_suspects = self.state.lock().watcher.as_ref().is_some_and(Watcher::has_suspects);
            tokio::select! {
                _ = rounds.tick() => {
                    let began = Instant::now();
                    self.make_round();
                    rested = began + (began.elapsed() * RESTS_PER_ROUND).clamp(QUICK_ROUND, ROUND);
                }
                () = self.inotify.filled(Client::Cache) => {}
                Ok(mut ready) = deaths.readable() => ready.clear_ready(),
                () = async {}, if has_suspects => {}
            }
            self.state.lock().watcher.iter_mut().for_each(Watcher::catch_up);
            let last_removal = self.state.lock().watcher.as_ref().and_then(|watcher| watcher.last_removal);
            if last_removal.is_some_and(|at| at.elapsed() < ROUND) {
                rounds.reset_at(rested);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

/// Moves a deputy's descriptors to where the reads and seeks that its runner has answered have left them.
pub fn set_positions(pid: Pid, positions: Vec<(i32, u64)>) {
    for (descriptor, position) in positions.into_iter().take(MOST_DESCRIPTORS) {
        // It fails only for a deputy that is dying, and the position dies with it.
        let _ = seek(pid, descriptor, position);
    }
}

fn seek(pid: Pid, descriptor: i32, position: u64) -> io::Result<()> {
    let mut file = File::from(borrow_descriptor(pid.0, descriptor)?);
    if Inode::of(&file)?.is_file() {
        file.seek(SeekFrom::Start(position))?;
    }
    Ok(())
}
