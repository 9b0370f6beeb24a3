//! Connections between nodes. A node has one port, so a connection first knocks in the clear on the door of the
//! daemon or of a job's runner. The daemon passes the latter on before TLS begins, and such links outlive it.
//! Each knock has a tag that only those with business there can make. Anyone else is not even shown a certificate.
//!
//! A member's connection also has the cluster's tag in its SYN, by which a kernel can tell it from a flood.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;
use std::{fmt, io};

use roam_protocol::{JobKey, NodeId, Peer};
use rustix::io::Errno;
use rustix::net::{SendFlags, sendto};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::charter::Holder;
use crate::guarded::Guarded;
use crate::identity::{self, Identity};
use crate::version::Protocol;

/// An authenticated, encrypted connection. It buffers, so flush after writing.
pub type Stream = tokio_rustls::TlsStream<Guarded>;

type Preamble = [u8; PREAMBLE_BYTES];

/// Of the knock itself. The protocol that follows is bound into the tags.
const VERSION: u8 = 1;
const MAGIC: &[u8; 4] = b"roam";
const TAG_BYTES: usize = 16;
const PREAMBLE_BYTES: usize = MAGIC.len() + 2 + TAG_BYTES;

/// The kind of a preamble that only carries the cluster's tag, and is followed by the knock.
const MEMBER_PREFIX: u8 = 5;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// Little may wait unsent in the kernel, so that an urgent message is not stuck behind bulk data.
const UNSENT_LIMIT_BYTES: u32 = 128 * 1024;
/// Nor may much wait unread. This keeps a gigabit link busy at round trips of up to about 5 ms.
const UNREAD_LIMIT_BYTES: u32 = 1 << 20;
/// Without a cap, retransmission backs off so far during a short cut that the lease lapses after the cut has healed.
const RETRANSMIT_CAP: Duration = Duration::from_secs(1);
/// A runner that is retiring drops the connection that it was just handed. The next one starts its successor.
const PAUSES_BEFORE_RETRY: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(50);
const MOST_ATTEMPTS: usize = 10;

/// Whom on a node a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Door {
    Daemon,
    Runner(JobKey),
    /// The daemon, for its charter alone, whatever protocol it speaks.
    Charter,
    /// The first machine's daemon, for a new certificate, likewise.
    Renewal,
}

/// Names a secret to anyone listening without giving it away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tag([u8; TAG_BYTES]);

pub type JobTag = Tag;

impl Tag {
    pub(crate) fn derive(purpose: &str, secret: &[u8]) -> Self {
        let hash = blake3::derive_key(purpose, secret);
        Self(std::array::from_fn(|index| hash[index]))
    }

    /// What the members of this node's cluster that speak its protocol knock on each other's daemons with.
    pub fn of_daemons(identity: &Identity) -> Self {
        Self::derive("roam daemon tag", &[&identity.register.current().first_key()[..], &Protocol::own().0].concat())
    }

    /// What all the members have.
    pub fn of_cluster(identity: &Identity) -> Self {
        Self::derive("roam cluster tag", identity.register.current().first_key())
    }

    /// What the processes of a job of that protocol knock with.
    pub fn of_job(key: JobKey, protocol: Protocol) -> Self {
        Self::derive("roam job tag", &[&key.0[..], &protocol.0].concat())
    }
}

impl From<JobKey> for Tag {
    fn from(key: JobKey) -> Self {
        Self::of_job(key, Protocol::own())
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// What a connection asks for, as the daemon reads it from the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Knock {
    Daemon(Tag),
    Runner(JobTag),
    Invitation(Tag),
    Charter(Tag),
    Renewal(Tag),
}

/// Connects to `peer`, which must prove that it is the node named.
pub async fn dial(identity: &Identity, peer: &Peer, door: Door) -> io::Result<Stream> {
    let stream = dial_even_revoked(identity, peer, door).await?;
    Ok(identify(stream).map_err(|error| failure_to_reach(peer, &error))?.0)
}

/// Nothing may be sent on this before [`identify`] has passed it.
pub(crate) async fn dial_even_revoked(identity: &Identity, peer: &Peer, door: Door) -> io::Result<Stream> {
    let attempts = async {
        for pause in PAUSES_BEFORE_RETRY {
            match dial_once(identity, peer, door).await {
                Err(error) if matches!(door, Door::Runner(_)) && hung_up(&error) => tokio::time::sleep(pause).await,
                outcome => return outcome,
            }
        }
        dial_once(identity, peer, door).await
    };
    in_time(attempts).await.map_err(|error| failure_to_reach(peer, &error))
}

fn failure_to_reach(peer: &Peer, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("connecting to {} at {}: {error}", peer.node, peer.address))
}

async fn dial_once(identity: &Identity, peer: &Peer, door: Door) -> io::Result<Stream> {
    let name = identity::server_name(&peer.node)?;
    let cluster = Tag::of_cluster(identity);
    // Nodes of other protocols must understand the knocks that have the cluster's tag themselves.
    let (first, second) = match door {
        Door::Daemon => (preamble(MEMBER_PREFIX, cluster), Some(Knock::Daemon(Tag::of_daemons(identity)))),
        Door::Runner(key) => (preamble(MEMBER_PREFIX, cluster), Some(Knock::Runner(key.into()))),
        Door::Charter => (Knock::Charter(cluster).preamble(), None),
        Door::Renewal => (Knock::Renewal(cluster).preamble(), None),
    };
    // A node loses its address with its link, just when it needs its own runner for replays.
    let own = async { connect((Ipv4Addr::LOCALHOST, peer.address.port()).into(), first).await.ok() };
    let mut tcp = match if peer.node == *identity.node() && !peer.address.ip().is_loopback() { own.await } else { None }
    {
        Some(tcp) => tcp,
        None => connect(peer.address, first).await?,
    };
    if let Some(second) = second {
        knock(&mut tcp, second).await?;
    }
    let socket = Guarded::new(tcp, identity.register.clone());
    Ok(TlsConnector::from(identity.tls().client).connect(name, socket).await?.into())
}

/// TCP repeats a first packet only after a second, and a node that is flooded drops many. So further connections are
/// begun meanwhile, and the first to be made is used. `opening` has been sent on it.
async fn connect(address: SocketAddr, opening: Preamble) -> io::Result<TcpStream> {
    let mut attempts = JoinSet::new();
    loop {
        // A firewall may treat a socket by its owner.
        let socket =
            roam_os::credentials::as_node(if address.is_ipv4() { TcpSocket::new_v4 } else { TcpSocket::new_v6 })?;
        tune(&socket)?;
        // Some firewalls drop a SYN that has data.
        attempts.spawn(attempt(socket, address, opening, attempts.len().is_multiple_of(2)));
        let may_add = attempts.len() < MOST_ATTEMPTS;
        tokio::select! {
            biased;
            Some(outcome) = attempts.join_next() => return outcome?,
            () = tokio::time::sleep(BETWEEN_ATTEMPTS), if may_add => {}
        }
    }
}

async fn attempt(socket: TcpSocket, address: SocketAddr, opening: Preamble, in_syn: bool) -> io::Result<TcpStream> {
    let flags = SendFlags::from_bits_retain(libc::MSG_FASTOPEN as u32) | SendFlags::NOSIGNAL;
    let may_send = in_syn && roam_os::sockets::allow_data_in_syn(socket.as_fd()).is_ok();
    let (mut tcp, sent) = match may_send.then(|| sendto(&socket, &opening, flags, &address)) {
        // An administrator can turn this off.
        None | Some(Err(Errno::OPNOTSUPP)) => (socket.connect(address).await?, 0),
        Some(begun) => {
            let sent = if begun == Err(Errno::INPROGRESS) { 0 } else { begun? };
            let tcp = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
            tcp.writable().await?;
            tcp.take_error()?.map_or(Ok((tcp, sent)), Err)?
        }
    };
    tcp.write_all(&opening[sent..]).await?;
    Ok(tcp)
}

pub(crate) async fn knock(tcp: &mut TcpStream, knock: Knock) -> io::Result<()> {
    tcp.write_all(&knock.preamble()).await
}

impl Knock {
    fn preamble(self) -> Preamble {
        match self {
            Self::Daemon(tag) => preamble(0, tag),
            Self::Runner(tag) => preamble(1, tag),
            Self::Invitation(tag) => preamble(2, tag),
            Self::Charter(tag) => preamble(3, tag),
            Self::Renewal(tag) => preamble(4, tag),
        }
    }
}

fn preamble(kind: u8, Tag(tag): Tag) -> Preamble {
    [&MAGIC[..], &[VERSION, kind], &tag].concat().try_into().expect("its length is fixed")
}

/// What a member's SYN carries, and where in its data.
pub fn mark_of_members(identity: &Identity) -> (usize, [u8; TAG_BYTES]) {
    (PREAMBLE_BYTES - TAG_BYTES, Tag::of_cluster(identity).0)
}

/// Reads the knock of a new connection, and not a byte more.
pub async fn read_knock(mut tcp: TcpStream) -> io::Result<(Knock, OwnedFd)> {
    let mut preamble = [0; PREAMBLE_BYTES];
    let read = async {
        tcp.read_exact(&mut preamble).await?;
        if preamble.starts_with(&[&MAGIC[..], &[VERSION, MEMBER_PREFIX]].concat()) {
            tcp.read_exact(&mut preamble).await?;
        }
        Ok(())
    };
    in_time(read).await?;
    let [m0, m1, m2, m3, version, kind, tag @ ..] = preamble;
    let refuse = |reason: String| Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    let knock = match (&[m0, m1, m2, m3], version, kind) {
        (MAGIC, VERSION, 0) => Knock::Daemon(Tag(tag)),
        (MAGIC, VERSION, 1) => Knock::Runner(Tag(tag)),
        (MAGIC, VERSION, 2) => Knock::Invitation(Tag(tag)),
        (MAGIC, VERSION, 3) => Knock::Charter(Tag(tag)),
        (MAGIC, VERSION, 4) => Knock::Renewal(Tag(tag)),
        (MAGIC, ..) => return refuse(format!("the peer speaks version {version}, and this node {VERSION}")),
        _ => return refuse("the peer is not roam".to_owned()),
    };
    Ok((knock, tcp.into_std()?.into()))
}

/// Completes a connection whose preamble has been read, and says which node is at the other end.
pub async fn accept(identity: &Identity, socket: OwnedFd) -> io::Result<(Stream, NodeId)> {
    let socket = Guarded::new(adopt(socket)?, identity.register.clone());
    identify(in_time(TlsAcceptor::from(identity.tls().server).accept(socket)).await?.into())
}

pub(crate) fn adopt(socket: OwnedFd) -> io::Result<TcpStream> {
    tune(&socket)?;
    let tcp = std::net::TcpStream::from(socket);
    tcp.set_nonblocking(true)?;
    TcpStream::from_std(tcp)
}

/// Says whom a finished handshake was with, and ties the link to that node's membership.
pub(crate) fn identify(mut stream: Stream) -> io::Result<(Stream, NodeId)> {
    let holder = holder_of(&stream)?;
    let node = holder.node.clone();
    stream.get_mut().0.watch(holder)?;
    Ok((stream, node))
}

pub(crate) fn holder_of(stream: &Stream) -> io::Result<Holder> {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    Holder::of(certificate.ok_or_else(|| io::Error::other("the peer showed no certificate"))?)
}

/// Suits a connection to a lease, whose messages cannot overtake what has reached a reader that is short of CPU time.
pub fn narrow(stream: &Stream) -> io::Result<()> {
    roam_os::sockets::limit_unread(stream.get_ref().0.tcp.as_fd(), UNREAD_LIMIT_BYTES)
}

/// Has TCP try for as long as a link may be resumed. That is how a runner learns that a silent home has booted again.
pub fn persist(stream: &Stream) -> io::Result<()> {
    let patience_ms = (roam_protocol::lease::REJOINABLE_NS / 1_000_000) as u32;
    Ok(rustix::net::sockopt::set_tcp_user_timeout(&stream.get_ref().0.tcp, patience_ms)?)
}

/// While the future lasts, the connection outlives a peer that is suspended with its window closed.
///
/// Linux gives up after 15 unanswered probes of a closed window, whatever the connection's patience, and under
/// `RETRANSMIT_CAP` that is 15 s. So the cap is lifted meanwhile. The peer has to send something when it wakes.
pub fn outlast_closed_window(stream: &Stream) -> io::Result<impl Future<Output = Infallible> + use<>> {
    const SUSPICIOUS_PROBES: u8 = 4;
    /// That of Linux, under which the other probes take over twelve minutes.
    const USUAL_CAP: Duration = Duration::from_secs(120);
    let socket = stream.get_ref().0.tcp.as_fd().try_clone_to_owned()?;
    Ok(async move {
        loop {
            tokio::time::sleep(RETRANSMIT_CAP / 2).await;
            let is_asleep = roam_os::sockets::unanswered_probes(socket.as_fd()) >= SUSPICIOUS_PROBES;
            let _ = roam_os::sockets::cap_retransmit_timeout(
                socket.as_fd(),
                if is_asleep { USUAL_CAP } else { RETRANSMIT_CAP },
            );
        }
    })
}

/// Suits a connection to bulk data, on which nothing is urgent.
pub(crate) fn widen(stream: &mut Stream) -> io::Result<()> {
    const BULK_BYTES: usize = 256 << 10;
    match stream {
        Stream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(2 * BULK_BYTES)),
        Stream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(2 * BULK_BYTES)),
    }
    let socket = stream.get_mut().0;
    socket.read_ahead(BULK_BYTES);
    roam_os::sockets::limit_unsent(socket.tcp.as_fd(), 2 * BULK_BYTES as u32)
}

fn tune(socket: &impl AsFd) -> io::Result<()> {
    rustix::net::sockopt::set_tcp_nodelay(socket, true)?;
    roam_os::sockets::limit_unsent(socket.as_fd(), UNSENT_LIMIT_BYTES)?;
    // With the cap, TCP would give up after 15 s of silence. That is for the lease to decide.
    let patience_ms = (roam_protocol::lease::ABANDON_AFTER_NS / 1_000_000) as u32;
    rustix::net::sockopt::set_tcp_user_timeout(socket, patience_ms)?;
    roam_os::sockets::cap_retransmit_timeout(socket.as_fd(), RETRANSMIT_CAP)
}

pub fn hung_up(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe)
}

pub(crate) async fn in_time<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let late = || io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {HANDSHAKE_TIMEOUT:?}"));
    tokio::time::timeout(HANDSHAKE_TIMEOUT, step).await.map_err(|_| late())?
}
