//! The job's links: one to each host on which it has, or is about to have, a body.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use futures_util::stream::{FuturesUnordered, StreamExt};
use roam_faults::Bug;
use roam_net::channel::{self, Outbox, Recipient};
use roam_net::frame;
use roam_net::link::{self, Door, Stream};
use roam_os::clock::monotonic_ns;
use roam_protocol::cpu::Class;
use roam_protocol::fscache::ToCache;
use roam_protocol::handoff;
use roam_protocol::image::FileId;
use roam_protocol::lease::{LOST_AFTER_NS, RENEWAL_NS, RoundTripTimer, SilenceTimer};
use roam_protocol::link::{Delivery, Holding, News, Order, Preface, Purpose, Step, ToHome, ToHost};
use roam_protocol::local::FromKeeper;
use roam_protocol::relay::Relay;
use roam_protocol::views::{ProcSample, View};
use roam_protocol::{Epoch, NodeId, Peer, Pid};
use tokio::sync::{Notify, oneshot, watch};

use crate::fscache::Account;
use crate::job::Job;
use crate::record::{Mail, Record};
use crate::{balancing, chute};

/// A link that has had no use for this long is closed, which lets its runner go.
const IDLE_NS: u64 = 20_000_000_000;
/// No honest runner lets this many messages pile up in either direction: each thread has one call at a time.
const BACKLOG_LIMIT: usize = 1 << 16;
const LOOK_PATIENCE: Duration = Duration::from_secs(2);
const WELCOME_LIMIT_BYTES: usize = 4096;
/// Longer than a lease: no body is at stake yet, and a busy kernel can take many seconds to make namespaces.
const WELCOME_PATIENCE: Duration = Duration::from_secs(20);
const MOST_RELAYS: usize = 4096;
const MOST_FILES_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct Hosts {
    linked: RefCell<HashMap<NodeId, Rc<Host>>>,
    relays: RefCell<HashMap<FileId, Relay<Peer>>>,
}

pub struct Host {
    pub peer: Peer,
    /// Its CPU lacks features that home has, and that the job has not been shown.
    pub is_weaker: Cell<bool>,
    pub account: Account,
    pub outbox: Outbox<ToHost>,
    pub writers: chute::Writers,
    state: watch::Sender<State>,
    silence: RefCell<SilenceTimer>,
    tenants: RefCell<HashMap<Epoch, Rc<Record>>>,
    /// Those who wait for a sight of a body, by the number of their question.
    lookers: RefCell<HashMap<u64, (Epoch, oneshot::Sender<ProcSample>)>>,
    looks: Cell<u64>,
}

#[derive(Clone, PartialEq)]
enum State {
    Dialling,
    Up,
    Lost(String),
}

/// Room on a host that is linked and ready.
pub struct Seat {
    pub host: Rc<Host>,
    /// Zero if the room is part of the job's grant.
    pub reservation: u64,
}

/// One body on one host. News of it reaches its process's inbox for as long as this lasts.
pub struct Tenancy {
    pub host: Rc<Host>,
    pub epoch: Epoch,
}

impl Hosts {
    pub async fn seat(&self, job: &Rc<Job>, peer: Peer, reservation: u64) -> anyhow::Result<Seat> {
        let host = self.linked.borrow_mut().entry(peer.node.clone()).or_insert_with(|| Host::link(job, peer)).clone();
        let state = host.state.subscribe().wait_for(|state| *state != State::Dialling).await?.clone();
        match state {
            State::Lost(reason) => Err(anyhow!(reason)),
            _ => Ok(Seat { host, reservation }),
        }
    }

    pub async fn look(&self, node: &NodeId, epoch: Epoch, tid: Pid, view: View) -> Option<ProcSample> {
        let (host, (looker, sample)) = (self.linked.borrow().get(node)?.clone(), oneshot::channel());
        host.tenants.borrow().get(&epoch)?;
        let id = host.looks.replace(host.looks.get() + 1);
        host.lookers.borrow_mut().insert(id, (epoch, looker));
        host.outbox.send(ToHost::Order(epoch, Order::Look { id, tid, view }));
        let sample = tokio::time::timeout(LOOK_PATIENCE, sample).await;
        host.lookers.borrow_mut().remove(&id);
        sample.ok()?.ok()
    }
}

impl Host {
    fn link(job: &Rc<Job>, peer: Peer) -> Rc<Self> {
        let (state, silence) = (watch::Sender::new(State::Dialling), RefCell::new(SilenceTimer::new(monotonic_ns())));
        let (is_weaker, account, outbox, writers, tenants, lookers, looks) = Default::default();
        let host = Rc::new(Self { peer, is_weaker, account, outbox, writers, state, silence, tenants, lookers, looks });
        let link = Link {
            round_trips: RefCell::new(RoundTripTimer::new(monotonic_ns())),
            job: job.clone(),
            host: host.clone(),
            fetches: RefCell::default(),
            fetched: Notify::new(),
        };
        tokio::task::spawn_local(async move {
            let error = tokio::select! {
                Err(error) = link.converse() => error,
                error = link.watch() => error,
            };
            link.lose(format!("{error:#}"));
        });
        host
    }

    pub fn order(&self, epoch: Epoch, order: Order) {
        self.outbox.send(ToHost::Order(epoch, order));
    }

    pub fn lend(&self, message: ToCache) {
        self.outbox.send(ToHost::ToCache(message));
    }

    /// The messages that wait to be sent to it, or to be answered.
    pub fn backlog(&self) -> usize {
        self.outbox.len() + self.account.backlog()
    }

    /// Returns when all that is queued for it now has left.
    pub async fn passed(&self) {
        self.outbox.passed().await;
    }

    pub fn admit(self: &Rc<Self>, record: &Rc<Record>, epoch: Epoch) -> Tenancy {
        self.tenants.borrow_mut().insert(epoch, record.clone());
        if let State::Lost(reason) = &*self.state.borrow() {
            record.post(Mail::News(epoch, News::Died(reason.clone())));
        }
        Tenancy { host: self.clone(), epoch }
    }
}

impl Tenancy {
    pub fn node(&self) -> &NodeId {
        &self.host.peer.node
    }

    pub fn order(&self, order: Order) {
        self.host.order(self.epoch, order);
    }
}

impl handoff::Body for Tenancy {
    fn epoch(&self) -> Epoch {
        self.epoch
    }
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        self.host.tenants.borrow_mut().remove(&self.epoch);
        self.host.lookers.borrow_mut().retain(|_, (epoch, _)| *epoch != self.epoch);
    }
}

/// The task behind a `Host`.
struct Link {
    round_trips: RefCell<RoundTripTimer>,
    job: Rc<Job>,
    host: Rc<Host>,
    /// The pieces that the host has asked for.
    fetches: RefCell<VecDeque<(FileId, u64)>>,
    fetched: Notify,
}

impl Link {
    async fn converse(&self) -> anyhow::Result<()> {
        let node = &self.host.peer.node;
        let (reader, writer) = tokio::io::split(self.dial().await.with_context(|| format!("linking to {node}"))?);
        self.heard();
        self.host.state.send_replace(State::Up);
        let error = tokio::select! {
            error = channel::read(reader, self) => error,
            error = self.send_pieces() => error,
            error = self.job.lender.serve(&self.host) => error,
            error = self.host.outbox.write(writer, || self.preface()) => error,
        };
        tracing::debug!(%node, %error, "a link broke");
        anyhow::ensure!(error.kind() != std::io::ErrorKind::PermissionDenied, "{node} has been revoked");
        bail!("the link to {node} broke")
    }

    /// The stamp comes first, so that no clock reading that it allows is later than a change that is missed.
    fn preface(&self) -> Preface {
        let stamp = self.job.stamper.stamp();
        self.job.lender.catch_up();
        Preface { stamp, revocations: self.host.account.revocations.get() }
    }

    async fn dial(&self) -> anyhow::Result<Stream> {
        let mut stream = link::dial(&self.job.identity, &self.host.peer, Door::Runner(self.job.spec.key)).await?;
        frame::write(
            &mut stream,
            &Purpose::Link { number: self.job.next_number(), cpu: self.job.spec.node.shown.clone() },
        )
        .await?;
        let welcome = frame::read::<Result<Class, String>>(&mut stream, WELCOME_LIMIT_BYTES).await?;
        let features = welcome.map_err(|reason| anyhow!(reason))?.features;
        self.host.is_weaker.set(!features.includes(self.job.spec.node.cpu.class().features));
        Ok(stream)
    }

    /// Returns when the link should end.
    async fn watch(&self) -> anyhow::Error {
        let node = &self.host.peer.node;
        let mut state = self.host.state.subscribe();
        if tokio::time::timeout(WELCOME_PATIENCE, state.wait_for(|state| *state == State::Up)).await.is_err() {
            return anyhow!("{node} did not get ready for guests within {WELCOME_PATIENCE:?}");
        }
        let mut used_ns = monotonic_ns();
        self.host.silence.replace(SilenceTimer::new(used_ns));
        self.round_trips.replace(RoundTripTimer::new(used_ns));
        loop {
            tokio::time::sleep(Duration::from_nanos(RENEWAL_NS)).await;
            let now_ns = monotonic_ns();
            // The job's table and this task hold one reference each; seats and tenancies hold the rest.
            if Rc::strong_count(&self.host) > 2 {
                used_ns = now_ns;
            }
            let backlog = self.host.tenants.borrow().values().map(|record| record.inbox.borrow().len()).max();
            let is_lost =
                self.host.silence.borrow_mut().is_lost(now_ns) | self.round_trips.borrow_mut().is_lost(now_ns);
            if is_lost && !Bug::NeverLost.is_planted() {
                return anyhow!(
                    "{node} has been silent for {:?}, so it is down or cut off",
                    Duration::from_nanos(LOST_AFTER_NS)
                );
            } else if (self.host.backlog() + self.fetches.borrow().len()).max(backlog.unwrap_or(0)) > BACKLOG_LIMIT {
                return anyhow!("{node} flooded its link");
            } else if now_ns - used_ns > IDLE_NS {
                return anyhow!("the link to {node} was idle");
            } else if self.host.silence.borrow().is_doubted() {
                self.fail_arrivals(format!("{node} does not answer"));
            }
        }
    }

    /// A body that is still being built has the epoch of its move.
    fn fail_arrivals(&self, reason: String) {
        for (epoch, record) in &*self.host.tenants.borrow() {
            if record.facts.borrow().stay.as_ref().is_none_or(|stay| stay.epoch != *epoch) {
                record.post(Mail::News(*epoch, News::Step(*epoch, Step::Failed(reason.clone()))));
            }
        }
    }

    /// A piece is read only when the link has taken the last, since a few bytes from the host ask for a great many. Files
    /// are read side by side, so that one whose server hangs holds up no other.
    async fn send_pieces(&self) -> std::io::Error {
        let send = async |file, offset| {
            let bytes = self.job.files.piece(file, offset).await;
            self.host.outbox.send(ToHost::Delivery(file, Delivery::Piece { offset, bytes }));
            self.host.outbox.passed().await;
            file
        };
        let (mut sending, mut files) = (FuturesUnordered::new(), HashSet::new());
        loop {
            self.fetches.borrow_mut().retain(|&(file, offset)| {
                let is_next = files.len() < MOST_FILES_AT_ONCE && files.insert(file);
                is_next.then(|| sending.push(send(file, offset))).is_none()
            });
            tokio::select! {
                Some(file) = sending.next() => drop(files.take(&file)),
                () = self.fetched.notified() => {}
            }
        }
    }

    fn on_holding(&self, file: FileId, holding: Holding) {
        let (mut relays, peer) = (self.job.hosts.relays.borrow_mut(), self.host.peer.clone());
        // A forgotten relay only means that home sends a file once more.
        if relays.len() >= MOST_RELAYS {
            relays.clear();
        }
        let relay = relays.entry(file).or_default();
        match holding {
            Holding::Wants => self.host.outbox.send(ToHost::Delivery(file, Delivery::Source(relay.wants(peer)))),
            Holding::Has => relay.has(peer),
            Holding::Lacks => relay.lacks(&peer),
        }
    }

    fn lose(&self, reason: String) {
        self.job.hosts.linked.borrow_mut().remove(&self.host.peer.node);
        self.job.hosts.relays.borrow_mut().retain(|_, relay| {
            relay.lacks(&self.host.peer);
            !relay.is_empty()
        });
        if !self.host.tenants.borrow().is_empty() {
            self.job.daemon.send(FromKeeper::Lost(self.host.peer.node.clone()));
        }
        for (epoch, record) in &*self.host.tenants.borrow() {
            record.post(Mail::News(*epoch, News::Died(reason.clone())));
        }
        self.host.state.send_replace(State::Lost(reason));
    }
}

impl Recipient for Link {
    type Preface = ();
    type Message = ToHome;

    fn heard(&self) {
        self.host.silence.borrow_mut().heard();
    }

    fn message(&self, message: ToHome) {
        let (outbox, tenants) = (&self.host.outbox, self.host.tenants.borrow());
        match message {
            ToHome::Renew { asked_ns, token } => {
                let mut round_trips = self.round_trips.borrow_mut();
                let asked_ns = round_trips.hear(token).then_some(asked_ns);
                outbox.send_urgently(ToHost::Renewed { asked_ns, token: round_trips.token() })
            }
            ToHome::Fetch { file, offset } => {
                self.fetches.borrow_mut().push_back((file, offset));
                self.fetched.notify_one();
            }
            ToHome::Holding(file, holding) => self.on_holding(file, holding),
            ToHome::FromCache(epoch, message) => {
                self.job.lender.hear(&self.job, &self.host, epoch, tenants.get(&epoch).map(Rc::as_ref), message)
            }
            ToHome::Seen { id, sample } => {
                if let (Some((_, looker)), Some(sample)) = (self.host.lookers.borrow_mut().remove(&id), sample) {
                    let _ = looker.send(*sample);
                }
            }
            // A host is heard only about the bodies that it has been given.
            ToHome::News(epoch, News::Call(call)) => {
                if let Some(call) = chute::offer(&self.host, epoch, call)
                    && let Some(record) = tenants.get(&epoch)
                {
                    record.post(Mail::News(epoch, News::Call(call)));
                }
            }
            ToHome::News(epoch, news) => {
                if let Some(record) = tenants.get(&epoch) {
                    record.post(Mail::News(epoch, news));
                }
            }
            ToHome::Reports(reports) => {
                for (epoch, report) in reports {
                    let Some(record) = tenants.get(&epoch) else { continue };
                    if let Some(stay) = record.facts.borrow_mut().stay.as_mut().filter(|stay| stay.epoch == epoch) {
                        stay.report = report;
                    }
                    if record.host().is_some() {
                        balancing::sample(&self.job, record);
                    }
                }
            }
        }
    }
}
