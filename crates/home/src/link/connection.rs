//! One link as its link thread runs it: the connection, the lease, and the sorting of what comes in.

use std::io;
use std::io::ErrorKind::{PermissionDenied, QuotaExceeded, UnexpectedEof};
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::time::Duration;

use anyhow::{Context, anyhow};
use parking_lot::Mutex;
use roam_faults::Bug;
use roam_net::channel::{self, Recipient};
use roam_net::frame;
use roam_net::link::{self, Door, Stream};
use roam_net::resumable::Resumable;
use roam_os::clock::monotonic_ns;
use roam_protocol::cpu::Class;
use roam_protocol::fscache::FromCache;
use roam_protocol::lease::{LOST_AFTER_NS, RENEWAL_NS, RoundTripTimer, STOPPED_AFTER_NS, SilenceTimer};
use roam_protocol::link::{News, Occupancy, Preface, Purpose, ToHome, ToHost};
use tokio::sync::{mpsc, oneshot};

use super::host::Host;
use super::pass::Passes;
use super::rejoining::{Redialler, Route};
use super::shared::Shared;
use super::suspends::Suspends;
use crate::calls::budget::Room;
use crate::calls::direct::Batch;

/// No honest runner lets this many messages pile up in either direction: each thread has one call at a time.
pub const BACKLOG_LIMIT: usize = 1 << 16;
const WELCOME_LIMIT_BYTES: usize = 4096;
/// Longer than a lease: no body is at stake yet, and a busy kernel can take many seconds to make namespaces.
const WELCOME_PATIENCE: Duration = Duration::from_secs(20);
/// A large call that is not in its deputy's memory by then belongs to a process that is stopped or busy.
const ROOM_PATIENCE: Duration = Duration::from_secs(1);

/// What a link thread passes on to the tracing thread.
#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub enum Incoming {
    Message(ToHome),
    /// The host has been silent for so long that no move should wait for it.
    Doubt,
    /// The connection has failed, and so has a new one to the same address.
    Refused,
    /// Its lease has run out in an outage, and home waits for it.
    Silent,
    /// It has been heard again since.
    Rejoined,
}

struct Connection {
    shared: Arc<Shared>,
    passes: Arc<Passes>,
    host: Arc<Host>,
    bytes: Resumable,
    incoming: mpsc::Sender<Incoming>,
    /// In the outbox, behind what was queued while the host was silent. That may stop or end a body, so no lease overtakes it.
    arrears_mark: AtomicU64,
    silence: Mutex<SilenceTimer>,
    round_trips: Mutex<RoundTripTimer>,
    suspends: Mutex<Suspends>,
    batch: Mutex<Batch>,
    /// For the large call that comes next. The sender is dropped when that has come.
    room: Mutex<Option<(Room, oneshot::Sender<()>)>>,
    /// A message has been dropped for lack of room, so no later one may be acted on.
    is_flooded: AtomicBool,
}

/// Returns why the link has ended.
pub async fn run(
    shared: Arc<Shared>,
    passes: Arc<Passes>,
    host: Arc<Host>,
    number: u64,
    incoming: mpsc::Sender<Incoming>,
) -> anyhow::Error {
    let node = host.peer.node.clone();
    let (route, bytes) = match tokio::time::timeout(WELCOME_PATIENCE, dial(&shared, &host, number)).await {
        Ok(Ok(stream)) => (Route::of(&stream), Resumable::new(stream, shared.is_logged)),
        Ok(Err(error)) => return error,
        Err(_) => return anyhow!("{node} did not get ready for guests within {WELCOME_PATIENCE:?}"),
    };
    let (silence, round_trips) = (SilenceTimer::new(monotonic_ns()).into(), RoundTripTimer::new(monotonic_ns()).into());
    let (arrears_mark, batch, room, is_flooded) = Default::default();
    let connection = Connection {
        shared,
        passes,
        host,
        bytes,
        incoming,
        arrears_mark,
        silence,
        round_trips,
        suspends: Suspends::new().into(),
        batch,
        room,
        is_flooded,
    };
    let Connection { shared, host, bytes, silence, .. } = &connection;
    let (identity, key, in_any_silence) = (&shared.identity, shared.key, shared.is_logged);
    let redialler = Redialler { identity, key, peer: &|| host.latest_peer(), number, bytes, route, in_any_silence };
    let error = tokio::select! {
        biased;
        error = connection.keep_lease() => return error,
        error = channel::read(bytes, &connection) => error,
        error = host.direct.serve() => error,
        error = host.outbox.write(bytes, || connection.preface()) => error,
        error = redialler.run(|| silence.lock().is_doubted(), || connection.seek_host()) => error,
    };
    tracing::debug!(%node, %error, "a link broke");
    // A runner that closes the link takes its bodies with it, and one that is cut off for cause is not trusted to keep
    // a lease. But a reset may come from a firewall, and beside a replay no body may run even for a moment.
    let is_deliberate = matches!(error.kind(), UnexpectedEof | PermissionDenied | QuotaExceeded);
    if is_deliberate && !shared.is_logged {
        host.stopped_by_ns.store(0, Relaxed);
    }
    match error.kind() {
        PermissionDenied if roam_net::guarded::is_expiry(&error) => anyhow!("the certificate of {node} has expired"),
        PermissionDenied => anyhow!("{node} has been revoked"),
        QuotaExceeded => anyhow!("{node} flooded its link"),
        _ => anyhow!("the link to {node} broke"),
    }
}

async fn dial(shared: &Shared, host: &Host, number: u64) -> anyhow::Result<Stream> {
    let greet = async {
        let mut stream = link::dial(&shared.identity, &host.peer, Door::Runner(shared.key)).await?;
        link::narrow(&stream)?;
        if shared.is_logged {
            link::persist(&stream)?;
        }
        frame::write(
            &mut stream,
            &Purpose::Link {
                number,
                cpu: shared.shown.clone(),
                is_logged: shared.is_logged,
                patches_libc: shared.patches_libc,
            },
        )
        .await?;
        let welcome = frame::read::<Result<Class, String>>(&mut stream, WELCOME_LIMIT_BYTES).await?;
        note_lease(host);
        host.set_up(!welcome.map_err(|reason| anyhow!(reason))?.features.includes(shared.own.features));
        anyhow::Ok(stream)
    };
    greet.await.with_context(|| format!("linking to {}", host.peer.node))
}

/// The runner counts a lease from before this moment.
fn note_lease(host: &Host) {
    host.stopped_by_ns.store(monotonic_ns() + STOPPED_AFTER_NS, Relaxed);
}

impl Connection {
    /// That of the last pass will do, unless a message has been queued since.
    fn preface(&self) -> Preface {
        let ready = self.host.ready_stamp.lock().take().filter(|(count, _)| *count == self.host.outbox.count());
        let stamp = ready.map_or_else(|| self.shared.stamp_and_catch_up([&*self.host]), |(_, stamp)| stamp);
        Preface { stamp, revocations: self.host.cache.revocations() }
    }

    /// Returns when the host is lost.
    async fn keep_lease(&self) -> anyhow::Error {
        let (mut vigil, mut was_lost) = (self.shared.outages.vigil(), false);
        loop {
            tokio::time::sleep(Duration::from_nanos(RENEWAL_NS)).await;
            let now_ns = monotonic_ns();
            let is_lost = self.silence.lock().is_lost(now_ns) | self.round_trips.lock().is_lost(now_ns);
            self.host.is_behind.store(self.round_trips.lock().is_behind(), Relaxed);
            let is_lost = is_lost && !Bug::NeverLost.is_planted();
            let (token, is_doubted) = (self.round_trips.lock().token(), self.silence.lock().is_doubted());
            if vigil.gives_up(Duration::from_nanos(token), is_doubted || self.host.is_behind(), is_lost) {
                let silence = Duration::from_nanos(LOST_AFTER_NS);
                return anyhow!("{} has been silent for {silence:?}, so it is down or cut off", self.host.peer.node);
            }
            if is_lost {
                self.arrears_mark.store(self.host.outbox.mark(), Relaxed);
            }
            if std::mem::replace(&mut was_lost, is_lost) != is_lost {
                self.pass_on(if is_lost { Incoming::Silent } else { Incoming::Rejoined });
            }
            if is_doubted || is_lost {
                self.pass_on(Incoming::Doubt);
            }
            // Or the start of a replay would depend on whether a reply happened to be on its way. This grants no lease.
            // After a suspend it also tells the host that home's window is open again.
            if self.silence.lock().is_probe_due() {
                self.renew(None, token);
            }
        }
    }

    /// Returns false once the lease is over.
    fn seek_host(&self) -> bool {
        self.host.has_lease().then(|| self.pass_on(Incoming::Refused)).is_some()
    }

    fn renew(&self, asked_ns: Option<u64>, token: u64) {
        let (received, may_sleep) = (self.bytes.received(), self.shared.outages.may_home_sleep());
        self.host.outbox.send_urgently(ToHost::Renewed { asked_ns, token, received, may_sleep })
    }

    /// What the host says may hold readings that home's clock has yet to reach, though none past the end of its lease. So the suspend
    /// lasts until then for the whole thread, whose other links need the same. The next lease must answer a new request, since only
    /// that shows the host how far it has run ahead.
    fn overtake_hosts_clock(&self) {
        std::thread::sleep(Duration::from_nanos(self.host.stopped_by_ns.load(Relaxed).saturating_sub(monotonic_ns())));
        self.round_trips.lock().begin_anew(monotonic_ns());
    }

    /// Returns false if the host has asked already.
    fn ask_for_room(&self, bytes: u64) -> bool {
        let (outbox, (coming, come)) = (self.host.outbox.clone(), oneshot::channel());
        let tenure = async move {
            outbox.send(ToHost::Room);
            let _ = come.await;
            tokio::time::sleep(ROOM_PATIENCE).await
        };
        self.room.lock().replace((self.host.call_budget.ask(bytes, tenure, async {}), coming)).is_none()
    }

    fn pass_on(&self, incoming: Incoming) {
        if let Some(guests) = self.host.guests.get().filter(|_| self.host.unheard.load(SeqCst) == 0)
            && let Incoming::Message(ToHome::News(epoch, news)) = incoming
        {
            return self.host.direct.pid_of(epoch).map_or((), |pid| guests.post(epoch, pid, news));
        }
        self.host.unheard.fetch_add(1, SeqCst);
        if let Incoming::Message(ToHome::News(epoch, _) | ToHome::FromCache(epoch, _)) = &incoming {
            self.host.direct.note_queued(*epoch);
        }
        if self.incoming.try_send(incoming).is_err() {
            self.is_flooded.store(true, Relaxed);
        }
    }
}

impl Recipient for Connection {
    type Preface = ();
    type Message = ToHome;

    fn heard(&self) {
        if self.suspends.lock().has_woken() {
            self.overtake_hosts_clock();
        }
        self.silence.lock().heard();
    }

    fn message(&self, message: ToHome) {
        match message {
            _ if self.is_flooded.load(Relaxed) => {}
            ToHome::Renew { asked_ns, token, received } => {
                self.bytes.acknowledge(received);
                let is_up_to_date = self.host.outbox.has_passed(self.arrears_mark.load(Relaxed));
                let mut round_trips = self.round_trips.lock();
                let asked_ns = (round_trips.hear(token) && is_up_to_date).then_some(asked_ns);
                self.host.is_behind.store(round_trips.is_behind(), Relaxed);
                asked_ns.inspect(|_| note_lease(&self.host));
                self.renew(asked_ns, round_trips.token())
            }
            ToHome::Ask(epoch, ask) => {
                let is_up_to_date = self.host.check_of_guests();
                self.shared.cache.ask(&self.host.cache, self.host.direct.pid_of(epoch), ask, is_up_to_date)
            }
            ToHome::Pages(number, bytes) => self.host.detour.on_piece(number, bytes),
            ToHome::WantsRoom(bytes) => self.is_flooded.store(!self.ask_for_room(bytes), Relaxed),
            ToHome::News(epoch, News::Call(mut call)) => {
                call.room = self.room.lock().take().map(|(room, _)| Occupancy(Box::new(room)).into());
                if let Some(call) = self.host.direct.offer(epoch, call, &mut self.batch.lock()) {
                    self.pass_on(Incoming::Message(ToHome::News(epoch, News::Call(call))));
                }
            }
            ToHome::Log { epoch, entries, positions } => {
                self.host.direct.log_of(epoch).inspect(|log| log.add_entries(&entries, &self.shared.cache));
                if !positions.is_empty() {
                    self.message(ToHome::FromCache(epoch, FromCache::Positions(positions)));
                }
            }
            ToHome::FromCache(epoch, FromCache::Positions(ref positions))
                if self.host.direct.set_positions(epoch, positions) => {}
            _ => self.pass_on(Incoming::Message(message)),
        }
    }

    fn batch_ended(&self) -> io::Result<()> {
        let mut batch = self.batch.lock();
        self.passes.add(&self.host, &mut batch.writes);
        self.host.direct.end_batch(&mut batch);
        if self.is_flooded.load(Relaxed) { Err(QuotaExceeded.into()) } else { Ok(()) }
    }
}

/// A batch that breaks off may have begun writes, for which their processes would wait.
impl Drop for Connection {
    fn drop(&mut self) {
        let _ = self.batch_ended();
    }
}
