//! What all the processes of a job share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use roam_net::identity::Identity;
use roam_net::local::LineSender;
use roam_net::pages::PageTransport;
use roam_os::tracer::Tracer;
use roam_protocol::listing::{Event, EventKind, JobRow};
use roam_protocol::local::{FromKeeper, KeeperSpec, Reservation};
use roam_protocol::timeline::Timeline;
use roam_protocol::{Epoch, NodeId, Pid};
use tokio::sync::{Notify, oneshot};

use crate::balancing::Balancer;
use crate::chronicle::{Chronicle, unix_seconds};
use crate::clerks::Clerks;
use crate::condolence::Condolences;
use crate::evacuation::Evacuation;
use crate::file_server::FileServers;
use crate::files::Files;
use crate::fscache::CacheServer;
use crate::hosts::{Hosts, Seat};
use crate::inotify::Inotify;
use crate::mailbox::PostOffice;
use crate::outlet::Outlets;
use crate::placing::JobPlacing;
use crate::progress::{self, Tracker};
use crate::record::Record;
use crate::stamp::Stamper;
use crate::watches::Watches;

/// The daemon gives up on a silent node well before this; it only matters if the daemon itself is gone.
const DAEMON_PATIENCE: Duration = Duration::from_secs(15);

pub struct Job {
    pub spec: KeeperSpec,
    pub daemon: LineSender<FromKeeper>,
    pub tracer: Tracer,
    pub identity: Identity,
    pub transport: PageTransport,
    pub hosts: Hosts,
    pub file_servers: FileServers,
    pub inotify: Rc<Inotify>,
    pub files: Files,
    /// One of its processes adopts orphans, and so would adopt a snapshot.
    pub has_subreaper: Cell<bool>,
    /// Two of its processes have had one descriptor table, so parking one of them may not keep that table still.
    pub shares_descriptors: Cell<bool>,
    pub watches: Watches,
    pub lender: CacheServer,
    pub post: PostOffice,
    pub clerks: Clerks,
    pub outlets: Outlets,
    pub stamper: Stamper,
    pub placing: JobPlacing,
    pub balancer: Balancer,
    pub evacuation: Evacuation,
    pub processes: RefCell<BTreeMap<Pid, Rc<Record>>>,
    /// Its times and local calls cover the processes that have ended; `row` adds the living.
    pub totals: RefCell<JobRow>,
    pub chronicle: RefCell<Chronicle>,
    pub tracker: RefCell<Tracker>,
    pub condolences: Condolences,
    reservations: RefCell<HashMap<u64, oneshot::Sender<Result<Reservation, String>>>>,
    last_number: Cell<u64>,
    emptied: Notify,
}

impl Job {
    pub fn new(spec: KeeperSpec, daemon: LineSender<FromKeeper>) -> anyhow::Result<Rc<Self>> {
        let identity = Identity::load(&spec.node.identity).context("reading this node's certificate")?;
        let (job, user, command) = (spec.job, spec.user.clone(), spec.command.clone());
        Ok(Rc::new(Self {
            tracer: Tracer::new().context("preparing to trace")?,
            transport: PageTransport::new(identity.clone(), spec.key),
            hosts: Hosts::default(),
            file_servers: FileServers::default(),
            inotify: Rc::default(),
            files: Files::default(),
            has_subreaper: Cell::new(false),
            shares_descriptors: Cell::new(false),
            watches: Watches::default(),
            lender: CacheServer::default(),
            post: PostOffice::default(),
            clerks: Clerks::default(),
            outlets: Outlets::default(),
            stamper: Stamper::new(),
            placing: JobPlacing::default(),
            balancer: Balancer::new(&spec),
            evacuation: Evacuation::default(),
            processes: RefCell::default(),
            totals: RefCell::new(JobRow { job, user, command, running: true, ..JobRow::default() }),
            chronicle: RefCell::new(Chronicle::new(&spec)),
            tracker: RefCell::default(),
            condolences: Condolences::default(),
            reservations: RefCell::default(),
            last_number: Cell::new(0),
            emptied: Notify::new(),
            identity,
            daemon,
            spec,
        }))
    }

    pub fn home(&self) -> &NodeId {
        &self.spec.node.node
    }

    pub fn record(&self, pid: Pid) -> Option<Rc<Record>> {
        self.processes.borrow().get(&pid).cloned()
    }

    pub fn remove(&self, record: &Rc<Record>) {
        let mut processes = self.processes.borrow_mut();
        if processes.get(&record.pid).is_some_and(|listed| Rc::ptr_eq(listed, record)) {
            processes.remove(&record.pid);
        }
        self.check_if_over();
    }

    pub fn check_if_over(&self) {
        self.emptied.notify_one();
    }

    pub async fn over(&self) {
        while !self.processes.borrow().is_empty() || !self.tracer.strays().is_empty() {
            self.emptied.notified().await;
        }
        self.totals.borrow_mut().running = false;
    }

    pub fn row(&self) -> JobRow {
        let (mut row, processes) = (self.totals.borrow().clone(), self.processes.borrow());
        let living: Vec<_> = processes
            .values()
            .map(|record| (&**record, record.count_into(&mut row, record.cpu_ns_at_home())))
            .collect();
        JobRow { progress: progress::of(self, &living, row.cpu_seconds), ..row }
    }

    pub fn timeline(&self) -> Timeline {
        self.chronicle
            .borrow_mut()
            .timeline(self.processes.borrow().values().map(|record| (&**record, record.cpu_ns())))
    }

    pub fn next_epoch(&self) -> Epoch {
        Epoch(self.next_number())
    }

    /// Reserves room on `node`, or on any node but `avoid`, and makes sure of a link to it.
    pub async fn seat(
        self: &Rc<Self>,
        node: Option<NodeId>,
        avoid: Option<NodeId>,
        memory_bytes: u64,
    ) -> anyhow::Result<Seat> {
        let (id, (sender, receiver)) = (self.next_number(), oneshot::channel());
        self.reservations.borrow_mut().insert(id, sender);
        self.daemon.send(FromKeeper::Reserve { id, node, avoid, memory_bytes });
        let answer = tokio::time::timeout(DAEMON_PATIENCE, receiver).await;
        self.reservations.borrow_mut().remove(&id);
        let answer = answer.ok().and_then(Result::ok).context("this node's daemon did not answer; is it running?")?;
        let Reservation { host, number } = answer.map_err(|reason| anyhow!(reason))?;
        self.hosts.seat(self, host, number).await
    }

    pub fn reserved(&self, id: u64, reservation: Result<Reservation, String>) {
        if let Some(sender) = self.reservations.borrow_mut().remove(&id) {
            let _ = sender.send(reservation);
        }
    }

    pub fn announce(&self, kind: EventKind, pid: Pid, from: Option<NodeId>, to: Option<NodeId>, reason: String) {
        tracing::debug!(?kind, %pid, ?from, ?to, reason);
        let time = unix_seconds();
        self.daemon.send(FromKeeper::Event(Event { time, kind, job: self.spec.job, pid, from, to, reason }));
    }

    pub fn next_number(&self) -> u64 {
        self.last_number.update(|last| last + 1);
        self.last_number.get()
    }
}
