//! Keeping a link through a change of address, and through an outage if its job is to be recovered: see `roam_protocol::rejoin`.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use roam_net::frame;
use roam_net::identity::Identity;
use roam_net::link::{self, Door, Stream};
use roam_net::resumable::{Health, Resumable};
use roam_os::locked::Locked;
use roam_protocol::lease::RENEWAL_NS;
use roam_protocol::link::Purpose;
use roam_protocol::rejoin::{Contact, Outage, Wait};
use roam_protocol::{JobKey, Peer};
use tokio::time::{sleep, timeout};

const LOOK_PERIOD: Duration = Duration::from_nanos(RENEWAL_NS);
const ANSWER_LIMIT_BYTES: usize = 16;

/// What all of a job's links know of an outage.
#[derive(Default)]
pub struct Outages {
    /// The site's limit on a wait.
    longest: Duration,
    contact: Locked<Contact>,
    /// Home has said that it may be suspended by then.
    may_sleep_by: Locked<Option<Instant>>,
    /// Each link holds a reference to the first, and to the second while its host is doubted.
    linked: Arc<()>,
    doubted: Arc<()>,
}

/// One link's part in that.
pub struct Vigil<'a> {
    outages: &'a Outages,
    _linked: Arc<()>,
    doubted: Option<Arc<()>>,
    /// With the time for which home had been awake when it began.
    wait: Option<(Duration, Wait)>,
}

impl Outages {
    pub fn new(longest: Duration) -> Self {
        Self { longest, ..Self::default() }
    }

    pub fn note_contact(&self, contact: Contact) {
        self.contact.update(|earlier| contact.after(earlier));
    }

    pub fn expect_sleep(&self, within: Duration) {
        self.may_sleep_by.set(Instant::now().checked_add(within));
    }

    pub(super) fn may_home_sleep(&self) -> bool {
        self.may_sleep_by.get() > Some(Instant::now())
    }

    pub fn is_home_cut_off(&self) -> bool {
        self.contact.get() == Contact::CutOff
    }

    pub(super) fn vigil(&self) -> Vigil<'_> {
        Vigil { outages: self, _linked: self.linked.clone(), doubted: None, wait: None }
    }

    fn current(&self) -> Option<Outage> {
        let [doubted, linked] = [&self.doubted, &self.linked].map(|links| Arc::strong_count(links) - 1);
        Outage::of(self.is_home_cut_off(), doubted, linked)
    }
}

impl Vigil<'_> {
    /// To be asked at each look at the lease. `is_lost` is the verdict of the lease's timers, and implies that it has run out.
    pub fn gives_up(&mut self, awake: Duration, is_doubted: bool, is_lost: bool) -> bool {
        self.doubted = (is_doubted || is_lost).then(|| self.outages.doubted.clone());
        self.wait = is_lost.then(|| self.wait.unwrap_or((awake, Wait::default())));
        let Some((since, wait)) = &mut self.wait else { return false };
        !wait.goes_on(awake - *since, self.outages.current(), self.outages.longest)
    }
}

/// The addresses of a connection's two ends, unless it has failed at once.
#[derive(Clone, Copy)]
pub struct Route(Option<(SocketAddr, SocketAddr)>);

impl Route {
    pub fn of(stream: &Stream) -> Self {
        let tcp = &stream.get_ref().0.tcp;
        Self(tcp.local_addr().ok().zip(tcp.peer_addr().ok()))
    }

    /// Whether one of the nodes no longer has its address.
    fn is_gone(self, peer: &Peer) -> bool {
        self.0.is_some_and(|(own, other)| {
            other.ip() != peer.address.ip() && !other.ip().is_loopback()
                || UdpSocket::bind((own.ip(), 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
        })
    }
}

/// Gives a link a new connection whenever the old one has failed, or is silent. That may well come to life again, but TCP can
/// take minutes to find out.
pub struct Redialler<'a> {
    pub identity: &'a Identity,
    pub key: JobKey,
    pub peer: &'a (dyn Fn() -> Peer + Sync),
    /// That of the link.
    pub number: u64,
    pub bytes: &'a Resumable,
    pub route: Route,
    /// Otherwise it dials only if the route is gone.
    pub in_any_silence: bool,
}

impl Redialler<'_> {
    /// Returns when the link is beyond that. A refusal may be that of a stranger at the host's old address, so `seeks_host` is
    /// asked whether to try again.
    pub async fn run(mut self, is_doubted: impl Fn() -> bool, seeks_host: impl Fn() -> bool) -> io::Error {
        let (mut changes, health) = (self.bytes.health(), self.bytes.health());
        // The last connection stays open until the runner has let go of it, which would take its end for that of the link.
        let (mut attempt, mut old) = (0, None);
        loop {
            let _ = timeout(LOOK_PERIOD, changes.wait_for(|health| *health == Health::Reset)).await;
            let (before, peer) = (*health.borrow(), (self.peer)());
            let is_needed = || {
                *health.borrow() != Health::Connected
                    || is_doubted() && (self.in_any_silence || self.route.is_gone(&peer))
            };
            let needless = async {
                while is_needed() && (self.peer)() == peer {
                    sleep(LOOK_PERIOD).await;
                }
            };
            let dialled = tokio::select! {
                biased;
                () = needless => continue,
                dialled = link::dial(self.identity, &peer, Door::Runner(self.key)) => dialled,
            };
            let stream = match (dialled, before) {
                (Ok(stream), _) => stream,
                (Err(_), Health::Reset | Health::TimedOut) if seeks_host() => {
                    sleep(LOOK_PERIOD).await;
                    continue;
                }
                (Err(error), Health::Reset) => return error,
                (Err(error), Health::TimedOut) if link::hung_up(&error) => return error,
                (Err(_), _) => continue,
            };
            attempt += 1;
            old = self.bytes.detach(Health::TimedOut).or(old);
            let route = Route::of(&stream);
            match self.resume(stream, attempt).await {
                Ok(()) => (old, self.route) = (None, route),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => return error,
                Err(error) => tracing::debug!(node = %peer.node, %error, "a link has not been resumed yet"),
            }
        }
    }

    async fn resume(&self, mut stream: Stream, attempt: u64) -> io::Result<()> {
        link::narrow(&stream).and(link::persist(&stream))?;
        roam_faults::job_point("redialled").await;
        let greeting = Purpose::Resume { number: self.number, attempt, received: self.bytes.received() };
        frame::write(&mut stream, &greeting).await?;
        let received: Option<u64> = frame::read(&mut stream, ANSWER_LIMIT_BYTES).await?;
        roam_faults::job_point("resumed").await;
        self.bytes.attach(stream, received.ok_or(io::ErrorKind::InvalidData)?)
    }
}
