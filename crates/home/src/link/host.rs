//! Handles on a linked host, and on one body there.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use parking_lot::Mutex;
use roam_net::channel::Outbox;
use roam_net::pages::Detour;
use roam_os::clock::monotonic_ns;
use roam_os::locked::Locked;
use roam_protocol::clock::Stamp;
use roam_protocol::image::FileId;
use roam_protocol::lease::{STOPPED_AFTER_NS, TERM_NS};
use roam_protocol::link::{News, Order, Report, ToHost};
use roam_protocol::usage::Usage;
use roam_protocol::views::{ProcSample, View};
use roam_protocol::{Epoch, NodeId, Peer, Pid, migrate};
use serde_bytes::ByteBuf;
use tokio::sync::{Notify, oneshot, watch};

use super::holder::{Holder, Verdict};
use crate::calls::budget::Budget;
use crate::calls::direct::DirectCalls;
use crate::files::watches::Changes;
use crate::fscache::CacheClient;

/// Then two hosts try to reach each other again, which can freeze a process for 8 s.
const CUT_MEMORY: Duration = Duration::from_secs(300);
const LOOK_PATIENCE: Duration = Duration::from_secs(2);

pub struct Host {
    pub guests: OnceLock<Box<dyn Guests>>,
    /// What the link thread has passed on, and has yet to be acted on.
    pub unheard: AtomicUsize,
    /// As it was when the link was made.
    pub peer: Peer,
    /// Where it takes new connections now. A reload can change its port.
    pub address: Locked<SocketAddr>,
    pub detour: Arc<Detour>,
    /// When each other host last failed to send pages to this one.
    cuts: Mutex<HashMap<NodeId, Instant>>,
    pub outbox: Outbox<ToHost>,
    pub cache: Arc<CacheClient>,
    /// One that was taken, and changes looked for, when the outbox had this count.
    pub(super) ready_stamp: Mutex<Option<(u64, Stamp)>>,
    /// It also lists the bodies that the host has been given.
    pub direct: Arc<DirectCalls>,
    /// For large calls on their way home, and for large replies.
    pub(super) call_budget: Budget,
    pub reply_budget: Budget,
    /// It has answered `AskUsages`.
    pub told_usages: Notify,
    state: watch::Sender<State>,
    is_weaker: AtomicBool,
    /// On the monotonic clock. Until then its bodies may be running, even if the link has ended.
    pub(super) stopped_by_ns: AtomicU64,
    /// See `RoundTripTimer::is_behind`.
    pub(super) is_behind: AtomicBool,
    /// Those who wait for a sample of a body, by the number of their question.
    lookers: Mutex<HashMap<u64, (Epoch, oneshot::Sender<ProcSample>)>>,
    /// The same for `ToHost::Fetch`.
    borrowers: Mutex<HashMap<u64, oneshot::Sender<Option<ByteBuf>>>>,
    pub holder: Arc<Holder>,
    /// Set if the link has ended in silence.
    pub silence: OnceLock<Verdict>,
    /// Each reservation and body holds a reference.
    users: Arc<()>,
}

#[derive(Clone, PartialEq)]
enum State {
    Dialling,
    Up,
    /// Its lease has run out in an outage. Its bodies stand still, and home waits for it.
    Silent,
    /// The link has ended, but its bodies may not have stopped yet.
    Ended(String),
    Lost(String),
}

/// What other threads than their own need of the job's processes.
pub trait Guests: Send + Sync {
    /// Puts a body's news into its process's inbox. The link thread does that itself while no earlier message is `unheard`.
    fn post(&self, epoch: Epoch, pid: Pid, news: News);

    /// Whether the tasks of that host's guests have acted on every write to a mapped file so far, and on every lowered limit on descriptors.
    fn are_up_to_date(&self, host: &Host) -> bool;
}

/// Room on a host that is linked and ready.
pub struct ReservedHost {
    pub host: Arc<Host>,
    /// Zero if the room is part of the job's grant.
    pub reservation: u64,
    _user: Arc<()>,
}

/// One body on one host. News of it reaches its process's inbox for as long as this lasts.
pub struct RemoteBody {
    pub host: Arc<Host>,
    pub epoch: Epoch,
    /// The latest.
    pub report: Locked<Report>,
    usage_on_arrival: Locked<Usage>,
    _user: Arc<()>,
}

impl Host {
    pub(super) fn new(
        peer: Peer,
        holder: Arc<Holder>,
        changes: Arc<Changes>,
        [call_budget, reply_budget]: [Budget; 2],
    ) -> Self {
        let outbox = Outbox::default();
        let (cache, direct) =
            (CacheClient::new(outbox.clone()).into(), DirectCalls::new(outbox.clone(), changes).into());
        let (is_weaker, is_behind, stopped_by_ns, lookers, silence, users) = Default::default();
        Self {
            guests: OnceLock::new(),
            unheard: AtomicUsize::new(0),
            address: Locked::new(peer.address),
            detour: Arc::new(Detour::new(outbox.clone())),
            cuts: Mutex::default(),
            peer,
            outbox,
            cache,
            ready_stamp: Mutex::default(),
            direct,
            call_budget,
            reply_budget,
            told_usages: Notify::new(),
            state: watch::Sender::new(State::Dialling),
            is_weaker,
            stopped_by_ns,
            is_behind,
            lookers,
            borrowers: Mutex::default(),
            holder,
            silence,
            users,
        }
    }

    pub fn latest_peer(&self) -> Peer {
        Peer { address: self.address.get(), ..self.peer.clone() }
    }

    /// Of a template that it has.
    pub async fn piece(&self, number: u64, file: FileId, offset: u64) -> Option<ByteBuf> {
        let (sender, piece) = oneshot::channel();
        self.borrowers.lock().insert(number, sender);
        self.outbox.send(ToHost::Fetch { number, file, offset });
        let piece = tokio::time::timeout(LOOK_PATIENCE, piece).await;
        self.borrowers.lock().remove(&number);
        piece.ok()?.ok()?
    }

    pub fn on_piece(&self, number: u64, bytes: Option<ByteBuf>) {
        self.borrowers.lock().remove(&number).map(|borrower| borrower.send(bytes));
    }

    pub fn note_cut_from(&self, other: &NodeId) {
        self.cuts.lock().insert(other.clone(), Instant::now());
    }

    pub fn is_cut_from(&self, other: &NodeId) -> bool {
        self.cuts.lock().get(other).is_some_and(|at| at.elapsed() < CUT_MEMORY)
    }

    pub(super) fn set_up(&self, is_weaker: bool) {
        self.is_weaker.store(is_weaker, Relaxed);
        self.state
            .send_if_modified(|state| *state == State::Dialling && std::mem::replace(state, State::Up) != State::Up);
    }

    /// For a link that is up, or silent.
    pub fn set_silent(&self, is_silent: bool) {
        self.state.send_replace(if is_silent { State::Silent } else { State::Up });
        self.holder.set_silent(is_silent);
    }

    pub fn is_silent(&self) -> bool {
        *self.state.borrow() == State::Silent
    }

    pub fn set_ended(&self, reason: String) {
        self.state.send_replace(State::Ended(reason));
    }

    pub fn set_lost(&self, reason: String) {
        self.state.send_replace(State::Lost(reason));
    }

    pub fn why_lost(&self) -> Option<String> {
        if let State::Lost(reason) = &*self.state.borrow() { Some(reason.clone()) } else { None }
    }

    /// Waits until it is lost or silent, and says why.
    pub(super) async fn out_of_reach(&self) -> String {
        let _ = self.state.subscribe().wait_for(|state| matches!(state, State::Lost(_) | State::Silent)).await;
        self.why_lost().unwrap_or_else(|| self.no_answer())
    }

    pub fn no_answer(&self) -> String {
        format!("{} does not answer", self.peer.node)
    }

    /// Waits until all that is queued for it has left, or never will.
    pub async fn flushed(&self) {
        let mut state = self.state.subscribe();
        tokio::select! {
            () = self.outbox.passed() => {}
            _ = state.wait_for(|state| matches!(state, State::Lost(_))) => {}
        }
    }

    /// Whether its CPU lacks features that home has, and that the job has not been shown.
    pub fn is_weaker(&self) -> bool {
        self.is_weaker.load(Relaxed)
    }

    /// Whether the last lease that it was granted may still let its bodies run.
    pub fn has_lease(&self) -> bool {
        monotonic_ns() < self.stopped_by_ns.load(Relaxed)
    }

    /// Whether the term of that lease is over. Its bodies are lost two seconds later, unless it is heard.
    pub fn is_nearly_lost(&self) -> bool {
        monotonic_ns() + (STOPPED_AFTER_NS - TERM_NS) >= self.stopped_by_ns.load(Relaxed)
    }

    /// Whether it is close to being lost, even if it has just been heard.
    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Relaxed)
    }

    /// Must hold before the host is sent anything new about a file, unless that comes with a reply.
    pub fn check_of_guests(self: &Arc<Self>) -> impl Fn() -> bool + Send + Sync + use<> {
        let host = self.clone();
        move || host.guests.get().is_some_and(|guests| guests.are_up_to_date(&host))
    }

    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.users) > 1 || self.holder.image_count() > 0
    }

    /// Waits until the link is up. One that has ended takes no new body, which would only be lost with the old ones.
    pub async fn reserved(self: Arc<Self>, reservation: u64) -> anyhow::Result<ReservedHost> {
        let _user = self.users.clone();
        let state = self.state.subscribe().wait_for(|state| *state != State::Dialling).await?.clone();
        match state {
            State::Ended(reason) | State::Lost(reason) => Err(anyhow!(reason)),
            State::Silent => Err(anyhow!(self.no_answer())),
            State::Dialling | State::Up => Ok(ReservedHost { host: self, reservation, _user }),
        }
    }

    /// The answer to `look`.
    pub fn seen(&self, id: u64, sample: Option<Box<ProcSample>>) {
        if let (Some((_, looker)), Some(sample)) = (self.lookers.lock().remove(&id), sample) {
            let _ = looker.send(*sample);
        }
    }

    /// `id` is a number that has not been used before. The answer is `None` if the body ends first.
    pub async fn look(&self, id: u64, epoch: Epoch, tid: Pid, view: View) -> Option<ProcSample> {
        if self.is_silent() {
            return None;
        }
        let (looker, sample) = oneshot::channel();
        self.lookers.lock().insert(id, (epoch, looker));
        self.outbox.send(ToHost::Order(epoch, Order::Look { id, tid, view }));
        let sample = tokio::time::timeout(LOOK_PATIENCE, sample).await;
        self.lookers.lock().remove(&id);
        sample.ok()?.ok()
    }
}

impl RemoteBody {
    pub fn new(host: &Arc<Host>, epoch: Epoch, pid: Pid) -> Self {
        host.direct.add(epoch, pid);
        let (report, usage_on_arrival) = Default::default();
        Self { host: host.clone(), epoch, report, usage_on_arrival, _user: host.users.clone() }
    }

    pub fn node(&self) -> &NodeId {
        &self.host.peer.node
    }

    pub fn order(&self, order: Order) {
        self.host.direct.order(self.epoch, order);
    }

    /// It begins to run, having used this much so far.
    pub fn start(&self, usage: Usage, resident_bytes: u64) {
        self.usage_on_arrival.set(usage);
        self.report.set(Report { usage, resident_bytes, runnable: 1, ..Report::default() });
    }

    /// Takes in a reading of its whole usage. They come by several ways, so an older one can follow a newer.
    pub fn note_usage(&self, usage: Usage) {
        self.report.update(|known| with_latest_usage(Report { usage, ..known }, known));
    }

    pub fn note_report(&self, report: Report) {
        self.report.update(|known| with_latest_usage(report, known));
    }

    /// What it has used here, by the given reading of its whole usage or else by its latest report.
    pub fn used(&self, whole: Option<Usage>) -> Usage {
        whole.unwrap_or(self.report.get().usage) - self.usage_on_arrival.get()
    }
}

fn with_latest_usage(report: Report, known: Report) -> Report {
    Report { usage: std::cmp::max_by_key(known.usage, report.usage, |usage| usage.cpu_ns), ..report }
}

impl migrate::HasEpoch for RemoteBody {
    fn epoch(&self) -> Epoch {
        self.epoch
    }
}

impl Drop for RemoteBody {
    fn drop(&mut self) {
        self.host.direct.remove(self.epoch);
        self.host.lookers.lock().retain(|_, (epoch, _)| *epoch != self.epoch);
    }
}
