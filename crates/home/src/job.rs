//! What all the processes of a job share. Each part owns its state, and none of them knows of the others.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use roam_net::identity::Identity;
use roam_net::local::LineSender;
use roam_net::pages::PageTransport;
use roam_os::confine::Relays;
use roam_os::confine::links::TopLinks;
use roam_os::locked::Locked;
use roam_os::tracer::Tracer;
use roam_protocol::job_file::Invocation;
use roam_protocol::listing::{Event, EventKind, JobRow};
use roam_protocol::local::{FromKeeper, KeeperSpec, NoRoom, Reservation, Wish};
use roam_protocol::relay;
use roam_protocol::{Epoch, NodeId, Peer, Pid};
use tokio::sync::{Notify, broadcast, oneshot};

use crate::balancer::Balancer;
use crate::calls::duplicate::Duplicates;
use crate::calls::kept_writes::KeptWrites;
use crate::calls::mailbox::Mailboxes;
use crate::cpus::ShownCpus;
use crate::files::Files;
use crate::files::inotify::Inotify;
use crate::fscache::{CacheServer, SurveyBudget};
use crate::link::{self, Host, Links, Stamper};
use crate::losses::Losses;
use crate::record::{Accounts, Broadcast, Processes, Record};
use crate::recovery::Store;
use crate::report::{Reports, unix_seconds};
use crate::trace::servers::Servers;
use crate::tracers::Tracers;
use crate::turns::Turns;

/// The daemon gives up on a silent node well before this; it only matters if the daemon itself is gone.
const DAEMON_PATIENCE: Duration = Duration::from_secs(15);
/// A host repeats one that has been dropped.
const LAST_CALL_LIMIT: usize = 256;

pub struct Job {
    pub spec: KeeperSpec,
    pub daemon: LineSender<FromKeeper>,
    pub identity: Identity,
    pub tracer: Tracer,
    pub tracers: Tracers,
    pub processes: Processes,
    /// One of its processes adopts orphans, and so would adopt a snapshot.
    pub has_subreaper: Locked<bool>,
    /// One of them has asked for that while in the job, and may get the accounts of others' children.
    pub has_own_subreaper: Locked<bool>,
    pub accounts: Accounts,
    pub losses: Losses,
    /// Names each host that says that it is shutting down, as often as it does.
    pub last_calls: broadcast::Sender<NodeId>,
    /// One of its processes has left home at some time.
    pub has_spread: Locked<bool>,
    /// Two of its processes have had one descriptor table, so parking one of them may not keep that table still.
    pub shares_descriptors: Locked<bool>,
    pub servers: Servers,
    pub cpus: Option<ShownCpus>,
    pub mailboxes: Mailboxes,
    pub duplicates: Duplicates,
    pub kept_writes: KeptWrites,
    pub files: Arc<Files>,
    pub cache: Arc<CacheServer>,
    pub surveys: SurveyBudget,
    pub links: Links,
    /// Those to which it has a link.
    pub hosts: Locked<HashMap<NodeId, Arc<Host>>>,
    pub relays: Locked<relay::Relays<Peer>>,
    pub transport: PageTransport,
    /// Set if its processes are to be recovered, once it has been seized.
    pub store: OnceLock<Arc<Store>>,
    /// Set if it is confined, once it has been seized.
    pub descriptor_relays: OnceLock<Relays>,
    /// Set while the keeper makes its links, as it does for a confined job.
    pub top_links: Locked<Option<Arc<TopLinks>>>,
    pub balancer: Balancer,
    pub reports: Reports,
    pub broadcast: Broadcast,
    /// One of its processes has asked to be told when a file is opened or read.
    pub watches_reads: Locked<bool>,
    pub turns: Arc<Turns>,
    reservations: Locked<HashMap<u64, oneshot::Sender<Result<Reservation, NoRoom>>>>,
    last_number: AtomicU64,
    emptied: Notify,
}

impl Job {
    pub fn new(spec: KeeperSpec, daemon: LineSender<FromKeeper>) -> anyhow::Result<Arc<Self>> {
        let identity = Identity::inherit(&spec.node.identity).context("reading this node's certificate")?;
        identity.read_files_in_background();
        let inotify = Arc::<Inotify>::default();
        let files = Arc::new(Files::new(inotify.clone(), spec.recovery.is_some()));
        let cache =
            Arc::new(CacheServer::new(inotify, files.clone(), spec.recovery.is_some(), spec.options.looks_ahead));
        let links = Links::new(link::Shared {
            identity: identity.clone(),
            key: spec.key,
            shown: spec.node.shown.clone(),
            own: spec.node.cpu.class(),
            is_logged: spec.recovery.is_some(),
            patches_libc: spec.options.patches_libc,
            outages: link::Outages::new(spec.recovery.as_ref().map_or(Duration::ZERO, |it| it.longest_outage)),
            stamper: Stamper::new().into(),
            cache: cache.clone(),
            changes: files.watches.changes().clone(),
        });
        let (tracer, tracers) = (Tracer::new().context("preparing to trace")?, Tracers::default());
        tracers.enlist();
        Ok(Arc::new(Self {
            accounts: Accounts::new(&tracer),
            tracer,
            tracers,
            processes: Processes::default(),
            has_subreaper: Locked::new(false),
            has_own_subreaper: Locked::new(false),
            losses: Losses::default(),
            last_calls: broadcast::Sender::new(LAST_CALL_LIMIT),
            has_spread: Locked::new(false),
            shares_descriptors: Locked::new(false),
            servers: Servers::default(),
            top_links: Locked::new(None),
            cpus: spec.options.cpus.map(ShownCpus::new),
            mailboxes: Mailboxes::default(),
            duplicates: Duplicates::default(),
            kept_writes: KeptWrites::new(spec.free_bytes),
            files,
            cache,
            surveys: SurveyBudget::default(),
            links,
            hosts: Locked::default(),
            relays: Locked::default(),
            transport: PageTransport::new(identity.clone(), spec.key),
            identity,
            store: OnceLock::new(),
            descriptor_relays: OnceLock::new(),
            balancer: Balancer::new(&spec),
            reports: Reports::new(&spec).context("taking the job's file")?,
            broadcast: Broadcast::default(),
            watches_reads: Locked::default(),
            turns: Turns::new(spec.slots),
            reservations: Locked::default(),
            last_number: AtomicU64::new(0),
            emptied: Notify::new(),
            daemon,
            spec,
        }))
    }

    pub fn home(&self) -> &NodeId {
        &self.spec.node.node
    }

    pub fn node_of(&self, record: &Record) -> NodeId {
        record.host().unwrap_or_else(|| self.home().clone())
    }

    pub fn record(&self, pid: Pid) -> Option<Arc<Record>> {
        self.processes.get(pid)
    }

    pub fn remove(&self, record: &Arc<Record>) {
        self.processes.remove(record);
        self.check_if_over();
    }

    pub fn check_if_over(&self) {
        self.emptied.notify_one();
    }

    pub async fn over(&self) {
        while !self.processes.is_empty() || !self.tracer.strays().is_empty() {
            self.emptied.notified().await;
        }
    }

    /// A confined job's last output must come before the shell's next prompt. So can the summary, if the job ends with its
    /// first process.
    pub fn before_root_is_reaped(&self) {
        if let Some(Err(error)) = self.descriptor_relays.get().map(Relays::wait) {
            tracing::warn!(%error, "the command's end is made known before its relays have caught up");
        }
        let is_over = |record: &Arc<Record>| record.pid == self.spec.root || self.tracer.has_died(record.pid.0);
        if self.reports.is_long() && self.processes.all().iter().all(is_over) {
            self.reports.sum_up(&self.row());
        }
    }

    pub fn row(&self) -> JobRow {
        self.reports.row(&self.processes, &self.tracer, self.home())
    }

    /// Tells the scheduler how the process is getting on.
    pub fn sample(&self, record: &Record) {
        let sample = record.sample(self.tracer.is_job_stopped(record.pid.0));
        let pid = record.pid;
        self.balancer.queue(move |scheduler, _| scheduler.sampled(pid, sample));
    }

    pub fn next_epoch(&self) -> Epoch {
        Epoch(self.next_number())
    }

    /// Asks the daemon for room.
    pub async fn reserve(&self, wish: Wish) -> anyhow::Result<Reservation> {
        let (id, (sender, receiver)) = (self.next_number(), oneshot::channel());
        self.reservations.borrow_mut().insert(id, sender);
        let answer = tokio::select! {
            answer = tokio::time::timeout(DAEMON_PATIENCE, receiver) => answer,
            never = self.daemon.keep_asking(|| FromKeeper::Reserve { id, wish: wish.clone() }) => match never {},
        };
        self.reservations.borrow_mut().remove(&id);
        let answer = answer.ok().and_then(Result::ok).context("this node's daemon did not answer; is it running?")?;
        Ok(answer?)
    }

    pub fn reserved(&self, id: u64, reservation: Result<Reservation, NoRoom>) {
        if let Some(sender) = self.reservations.borrow_mut().remove(&id) {
            let _ = sender.send(reservation);
        }
    }

    pub fn announce(&self, kind: EventKind, pid: Pid, from: Option<NodeId>, to: Option<NodeId>, reason: String) {
        self.daemon.send(FromKeeper::Event(self.event(kind, pid, from, to, reason)));
    }

    /// With what it takes to run the process again. To be called while it is still listed on its host.
    pub fn announce_loss(&self, record: &Record, pid: Pid, reason: String) {
        let Invocation { command, directory } = record.invocation();
        let loss =
            Event { command, directory, ..self.event(EventKind::Lost, pid, Some(self.node_of(record)), None, reason) };
        self.reports.file.add_loss(&loss);
        self.daemon.send(FromKeeper::Event(loss));
    }

    fn event(&self, kind: EventKind, pid: Pid, from: Option<NodeId>, to: Option<NodeId>, reason: String) -> Event {
        tracing::debug!(?kind, %pid, ?from, ?to, reason);
        Event { time: unix_seconds(), kind, job: self.spec.job, pid, from, to, reason, command: None, directory: None }
    }

    pub fn next_number(&self) -> u64 {
        self.last_number.fetch_add(1, Relaxed) + 1
    }
}
