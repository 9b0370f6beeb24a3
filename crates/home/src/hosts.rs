//! The tracing thread's side of each link: acts on what its link thread passes on, and serves the host's fetches.

use std::collections::hash_map::Entry;
use std::collections::{HashSet, VecDeque};
use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use roam_os::locked::Locked;
use roam_protocol::deferred::Deferral;
use roam_protocol::fscache::{BLOCK_BYTES, FromCache, MOST_BLOCKS, MOST_DESCRIPTORS};
use roam_protocol::image::FileId;
use roam_protocol::link::{Delivery, Holding, News, Order, Report, Step, ToHome, ToHost};
use roam_protocol::listing::EventKind;
use roam_protocol::local::{FromKeeper, Reservation, Wish};
use roam_protocol::usage::Usage;
use roam_protocol::{Epoch, NodeId, Peer, Pid};
use serde_bytes::ByteBuf;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::calls::arrears::Owed;
use crate::fscache;
use crate::job::Job;
use crate::link::{BACKLOG_LIMIT, Guests, Holder, Host, Incoming, Link, RemoteBody, ReservedHost, Verdict};
use crate::record::{Mail, Record};

/// In the place of a reservation's number, for room that is part of the job's grant.
pub const UNDER_GRANT: u64 = 0;
/// A link that has had no use for this long is closed, which lets its runner go.
const IDLE: Duration = Duration::from_secs(20);
const CHECK_PERIOD: Duration = Duration::from_millis(250);
/// A listing waits this long for a host, and then shows its last report.
const USAGE_PATIENCE: Duration = Duration::from_millis(25);
const SEEKING_PAUSE: Duration = Duration::from_secs(1);
const DRAIN_LOOK_PERIOD: Duration = Duration::from_secs(5);
const MOST_FILES_AT_ONCE: usize = 32;

/// Reserves room on `node`, or on any node but `avoid`, and makes sure of a link to it.
pub async fn reserve(
    job: &Arc<Job>,
    node: Option<NodeId>,
    avoid: Option<NodeId>,
    bytes: u64,
) -> anyhow::Result<ReservedHost> {
    reserve_as(job, Wish { node, avoid: Vec::from_iter(avoid), memory_bytes: bytes, ..Wish::default() }).await
}

pub async fn reserve_as(job: &Arc<Job>, wish: Wish) -> anyhow::Result<ReservedHost> {
    let Reservation { host, number, .. } = job.reserve(wish).await?;
    connect(job, host, number).await
}

pub async fn connect(job: &Arc<Job>, peer: Peer, reservation: u64) -> anyhow::Result<ReservedHost> {
    ensure!(job.spec.may_use(&peer.node), "{} is not among the job's hosts", peer.node);
    let host = match job.hosts.borrow_mut().entry(peer.node.clone()) {
        Entry::Occupied(known) => {
            known.get().address.set(peer.address);
            known.get().clone()
        }
        Entry::Vacant(place) => place.insert(Listener::start(job, peer)?).clone(),
    };
    host.reserved(reservation).await
}

pub fn note_address(job: &Job, peer: &Peer) {
    job.hosts.borrow().get(&peer.node).inspect(|host| host.address.set(peer.address));
}

/// Brings the CPU times of the job's bodies up to date, as far as their hosts answer at once.
pub async fn refresh_usages(job: &Job) {
    let ask = async |host: Arc<Host>| {
        let answer = host.told_usages.notified();
        host.outbox.send(ToHost::AskUsages);
        answer.await
    };
    let hosts: Vec<_> =
        job.hosts.borrow().values().filter(|host| host.is_in_use() && !host.is_silent()).cloned().collect();
    let _ = tokio::time::timeout(USAGE_PATIENCE, join_all(hosts.into_iter().map(ask))).await;
}

/// A body of the process that the host is about to make.
pub fn new_body(host: &Arc<Host>, record: &Record, epoch: Epoch) -> Arc<RemoteBody> {
    // In this order, so that a loss is seen either here or in `Listener::lose`.
    let body = Arc::new(RemoteBody::new(host, epoch, record.pid));
    if let Some(reason) = host.why_lost() {
        record.post(Mail::News(epoch, News::Died(reason)));
    }
    body
}

impl Guests for Weak<Job> {
    fn post(&self, epoch: Epoch, pid: Pid, news: News) {
        if let Some(record) = self.upgrade().and_then(|job| job.record(pid)) {
            record.post(Mail::News(epoch, news));
        }
    }

    fn are_up_to_date(&self, host: &Host) -> bool {
        let Some(job) = self.upgrade() else { return false };
        job.files.watches.catch_up();
        let writes = job.files.watches.writes();
        let live = |(epoch, pid)| job.record(pid).filter(|record| record.is_live(epoch));
        let mut guests = host.direct.list().into_iter().filter_map(live);
        guests.all(|record| record.known_writes.get() >= writes && !record.descriptor_limit.is_broken())
    }
}

/// A grant tells a descriptor's position. So none is made while the deputy has yet to be moved to where its host has left it.
fn borrower(record: &Record) -> Option<Pid> {
    (!record.is_behind()).then_some(record.pid)
}

struct Listener {
    job: Arc<Job>,
    host: Arc<Host>,
    /// The pieces that the host has asked for.
    fetches: Locked<VecDeque<(FileId, u64)>>,
    fetched: Notify,
    input: fscache::InputServer,
}

impl Listener {
    fn start(job: &Arc<Job>, peer: Peer) -> std::io::Result<Arc<Host>> {
        let (host, link) = job.links.open(peer, job.next_number())?;
        let _ = host.guests.set(Box::new(Arc::downgrade(job)));
        if job.spec.recovery.is_some() {
            host.holder.link(&host.outbox);
        }
        let input = fscache::InputServer::new(&job.cache, &host.cache, host.peer.clone(), host.check_of_guests());
        let listener =
            Self { job: job.clone(), host: host.clone(), fetches: Locked::default(), fetched: Notify::new(), input };
        let listen = async move || {
            let error = tokio::select! {
                error = listener.listen(link) => error,
                error = listener.check() => error,
                never = listener.follow_drain() => match never {},
                error = listener.send_pieces() => error.into(),
                error = listener.job.cache.serve(&listener.host.cache) => error.into(),
            };
            let reason = format!("{error:#}");
            listener.host.set_ended(reason.clone());
            let Host { holder, silence, .. } = &*listener.host;
            holder.unlink((!listener.host.has_lease()).then(|| silence.get_or_init(Verdict::default)));
            // The link has ended, but the host may not know that. Its bodies are not lost until they have surely stopped.
            tokio::select! {
                biased;
                () = listener.wait_out_lease() => {}
                Ok(()) = listener.link_anew() => {}
            }
            listener.lose(reason);
            tokio::task::spawn_local(Self::seek(listener.job, listener.host.peer.node.clone(), holder.clone()));
        };
        job.tracers.first().run(move || drop(tokio::task::spawn_local(listen())));
        Ok(host)
    }

    /// Links to the node again as soon as that can be done, for as long as recovery has a question for it.
    async fn seek(job: Arc<Job>, node: NodeId, holder: Arc<Holder>) {
        // A link that fails starts a search of its own.
        while holder.needs_link() {
            tokio::time::sleep(SEEKING_PAUSE).await;
            if let Ok(Reservation { host, number, .. }) = job.reserve(Wish::for_link(node.clone())).await {
                return drop(connect(&job, host, number).await);
            }
        }
    }

    async fn listen(&self, mut link: Link) -> anyhow::Error {
        loop {
            match link.next().await {
                Ok(Incoming::Message(message)) => self.on_message(message).await,
                Ok(Incoming::Doubt) => self.on_doubt(),
                Ok(Incoming::Refused) => self.find_host(),
                Ok(Incoming::Silent) => self.set_silent(true),
                Ok(Incoming::Rejoined) => self.set_silent(false),
                Err(error) => return error,
            }
            self.host.unheard.fetch_sub(1, SeqCst);
        }
    }

    /// Returns when the link should end.
    async fn check(&self) -> anyhow::Error {
        let (node, mut used) = (&self.host.peer.node, Instant::now());
        loop {
            tokio::time::sleep(CHECK_PERIOD).await;
            self.job.cache.sweep();
            // A pause of home can fall between any two readings of the clock.
            let is_in_use = self.host.is_in_use();
            if is_in_use {
                used = Instant::now();
            }
            roam_faults::job_point("checking").await;
            let longest_inbox = self.guests().map(|(_, record)| record.inbox.borrow().len()).max().unwrap_or(0);
            if longest_inbox.max(self.host.cache.backlog() + self.fetches.borrow().len()) > BACKLOG_LIMIT {
                return anyhow!("{node} flooded its link");
            } else if !is_in_use && (used.elapsed() > IDLE || self.host.holder.is_draining()) {
                return anyhow!("the link to {node} was idle");
            }
        }
    }

    /// Images keep the job's runner on the node, and so keep that from ever being empty. No grant tells a job without guests there.
    async fn follow_drain(&self) -> Infallible {
        let Host { holder, peer, .. } = &*self.host;
        loop {
            tokio::time::sleep(DRAIN_LOOK_PERIOD).await;
            if (holder.image_count() > 0 || holder.is_draining())
                && peer.node != *self.job.home()
                && let Ok(answer) = self.job.reserve(Wish::for_link(peer.node.clone())).await
            {
                holder.set_draining(answer.is_draining);
            }
        }
    }

    async fn wait_out_lease(&self) {
        while self.host.has_lease() && self.guests().next().is_some() {
            self.fail_moves();
            tokio::time::sleep(CHECK_PERIOD).await;
        }
    }

    /// A host welcomes a new link only when the bodies of the old one have been killed. That is all that this one is for.
    async fn link_anew(&self) -> anyhow::Result<()> {
        let wish = Wish::for_link(self.host.peer.node.clone());
        let Reservation { host, number, .. } = self.job.reserve(wish).await?;
        let (host, _link) = self.job.links.open(host, self.job.next_number())?;
        host.reserved(number).await.map(drop)
    }

    /// A host is heard only about the bodies that it has been given.
    fn guest(&self, epoch: Epoch) -> Option<Arc<Record>> {
        self.job.record(self.host.direct.pid_of(epoch)?)
    }

    fn live_guest(&self, epoch: Epoch) -> Option<(Arc<Record>, Arc<RemoteBody>)> {
        let record = self.guest(epoch)?;
        record.live().filter(|body| body.epoch == epoch).map(|body| (record, body))
    }

    fn guests(&self) -> impl Iterator<Item = (Epoch, Arc<Record>)> {
        self.host.direct.list().into_iter().filter_map(|(epoch, pid)| Some((epoch, self.job.record(pid)?)))
    }

    async fn on_message(&self, message: ToHome) {
        match message {
            ToHome::News(epoch, news) => {
                if let Some(record) = self.guest(epoch) {
                    record.post(Mail::News(epoch, news));
                }
                self.host.direct.note_taken(epoch);
            }
            ToHome::FromCache(epoch, message) => {
                self.on_cache_message(epoch, message).await;
                self.host.direct.note_taken(epoch);
            }
            ToHome::FromInput(epoch, message) => {
                let record = self.guest(epoch).filter(|record| record.is_live(epoch));
                let bytes = self.input.hear(record.as_deref().and_then(borrower), message);
                record.inspect(|record| record.reading.borrow_mut().fetched_bytes += bytes);
            }
            ToHome::Reports(reports) => reports.into_iter().for_each(|(epoch, report)| self.on_report(epoch, report)),
            ToHome::ShuttingDown => _ = self.job.last_calls.send(self.host.peer.node.clone()),
            ToHome::Usages(usages) => self.on_usages(usages),
            ToHome::Fetch { file, offset } => {
                self.fetches.borrow_mut().push_back((file, offset));
                self.fetched.notify_one();
            }
            ToHome::Holding(file, holding) => self.on_holding(file, holding),
            ToHome::Seen { id, sample } => self.host.seen(id, sample),
            ToHome::ImageKept(image, answer) => self.host.holder.on_image_kept(image, answer),
            ToHome::Piece(number, bytes) => self.host.on_piece(number, bytes),
            ToHome::Life(life) => self.host.holder.on_life(life),
            ToHome::Passed(revocations) => self.host.cache.set_passed(revocations),
            ToHome::Ask(..) | ToHome::Renew { .. } | ToHome::Log { .. } | ToHome::WantsRoom(_) | ToHome::Pages(..) => {
                unreachable!("the link's own thread takes these")
            }
        }
    }

    async fn on_cache_message(&self, epoch: Epoch, message: FromCache) {
        match (message, self.guest(epoch).filter(|record| record.is_live(epoch))) {
            (FromCache::CacheRequest(request), record) => {
                let pid = record.as_deref().and_then(borrower);
                self.job.cache.answer(&self.host.cache, pid, request, self.host.check_of_guests()).await
            }
            (FromCache::Fetch(file, blocks), record) => {
                let bytes = blocks.end.saturating_sub(blocks.start).min(MOST_BLOCKS) * BLOCK_BYTES;
                record.inspect(|record| record.reading.borrow_mut().fetched_bytes += bytes);
                self.host.cache.fetch(file, blocks);
            }
            (FromCache::Deferred(calls), Some(record)) => {
                record.owe(epoch, Owed::new(calls, |id| self.job.cache.held(id), |lease| self.job.cache.source(lease)))
            }
            (FromCache::RenewRoom(asked_ns), record) => {
                let has_room = record.is_some_and(|record| record.descriptor_limit.renew());
                let answer = if has_room { Deferral::StillRoom(asked_ns) } else { Deferral::NoRoom };
                self.host.outbox.send(ToHost::Order(epoch, Order::Deferral(answer)));
            }
            (FromCache::Positions(positions), Some(record)) if record.is_behind() => {
                record.owe(epoch, Some(Owed::of_positions(positions)))
            }
            (FromCache::Positions(positions), Some(record)) => fscache::set_positions(record.pid, positions),
            (FromCache::Unshared(mut descriptors), Some(record)) => {
                descriptors.truncate(MOST_DESCRIPTORS);
                record.facts.borrow_mut().unshared = descriptors;
            }
            _ => {}
        }
    }

    fn on_report(&self, epoch: Epoch, report: Report) {
        if let Some((record, body)) = self.live_guest(epoch) {
            body.note_report(report);
            let bytes = report.resident_bytes.saturating_add(record.carried_bytes.take());
            record.peak_bytes.update(|peak| peak.max(bytes));
            self.job.sample(&record);
        }
    }

    fn on_usages(&self, usages: Vec<(Epoch, Usage)>) {
        for (epoch, usage) in usages {
            if let Some((_, body)) = self.live_guest(epoch) {
                body.note_usage(usage);
            }
        }
        self.host.told_usages.notify_waiters();
    }

    /// Its daemon's answer brings its address. If the runner is gone, it also gets ready to start another, which will say so.
    fn find_host(&self) {
        let (job, wish) = (self.job.clone(), Wish::for_link(self.host.peer.node.clone()));
        tokio::task::spawn_local(async move { job.reserve(wish).await.map(|found| note_address(&job, &found.host)) });
    }

    fn on_doubt(&self) {
        if !self.job.daemon.is_away() {
            self.job.daemon.send(FromKeeper::AskAddress(self.host.peer.node.clone()));
        }
        self.fail_moves();
        if self.job.spec.recovery.is_none() && self.host.is_nearly_lost() && self.guests().next().is_some() {
            self.job.losses.expect();
        }
    }

    /// Those to the host, and once home waits for it, those from it too. A body that is still being built has the epoch of its move.
    fn fail_moves(&self) {
        for (epoch, record) in self.guests() {
            let departure = || record.copies.borrow().moving().filter(|_| self.host.is_silent());
            if let Some(failed) = if record.is_live(epoch) { departure() } else { Some(epoch) } {
                record.post(Mail::News(epoch, News::Step(failed, Step::Failed(self.host.no_answer()))));
            }
        }
    }

    fn set_silent(&self, is_silent: bool) {
        self.host.set_silent(is_silent);
        let node = &self.host.peer.node;
        let (kind, to, reason) = match is_silent {
            true => {
                (EventKind::Recovering, None, format!("an outage has cut {node} off from home, which waits for it"))
            }
            false => (EventKind::Rejoined, Some(node), format!("{node} is in reach again")),
        };
        for (_, record) in self.guests().filter(|(epoch, record)| record.is_live(*epoch)) {
            self.job.announce(kind, record.pid, Some(node.clone()), to.cloned(), reason.clone());
            record.wakeup.notify_one();
        }
    }

    /// A piece is read only when the link has taken the last, since a few bytes from the host ask for a great many. Files
    /// are read side by side, so that one whose server hangs holds up no other.
    async fn send_pieces(&self) -> std::io::Error {
        let send = async |file, offset| {
            let bytes = match self.job.cache.piece(file) {
                Some(blob) => blob.piece(offset).map(Into::into).map_err(|error| error.to_string()),
                None => match self.job.files.piece(file, offset).await {
                    Err(lack) => self.borrow_piece(file, offset).await.ok_or(lack),
                    piece => piece,
                },
            };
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

    /// Only hosts have the template of a family that was born away.
    async fn borrow_piece(&self, file: FileId, offset: u64) -> Option<ByteBuf> {
        let holders = Vec::from_iter(self.job.relays.borrow().whole_copies(file).map(|peer| peer.node.clone()));
        let lender = holders.iter().find_map(|node| self.job.hosts.borrow().get(node).cloned())?;
        lender.piece(self.job.next_number(), file, offset).await
    }

    fn on_holding(&self, file: FileId, holding: Holding) {
        let (mut relays, peer) = (self.job.relays.borrow_mut(), self.host.peer.clone());
        let latest = |peer: Peer| self.job.hosts.borrow().get(&peer.node).map_or(peer, |host| host.latest_peer());
        let name =
            |source: Option<Peer>| self.host.outbox.send(ToHost::Delivery(file, Delivery::Source(source.map(latest))));
        match holding {
            Holding::Wants => name(relays.wants(file, peer)),
            Holding::Waits => relays.hurry(file, &peer).into_iter().map(Some).for_each(name),
            Holding::Has => relays.has(file, peer),
            Holding::Lacks => relays.lacks(file, &peer),
        }
    }

    fn lose(&self, reason: String) {
        self.job.hosts.borrow_mut().remove(&self.host.peer.node);
        self.job.relays.borrow_mut().forget(&self.host.peer);
        if self.guests().next().is_some() {
            self.job.daemon.send(FromKeeper::Lost(self.host.peer.node.clone()));
        }
        self.host.set_lost(reason.clone());
        self.guests().for_each(|(epoch, record)| record.post(Mail::News(epoch, News::Died(reason.clone()))));
    }
}
