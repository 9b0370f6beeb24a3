//! Connections between nodes. A node has one port, so a connection first knocks in the clear on the door of the
//! daemon or of a job's runner. The daemon passes the latter on before TLS begins, and such links outlive it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use roam_protocol::{JobKey, NodeId, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::identity::{self, Identity};

/// An authenticated, encrypted connection. It buffers, so flush after writing.
pub type Stream = tokio_rustls::TlsStream<TcpStream>;

/// Raised whenever a message between nodes changes.
const VERSION: u8 = 1;
const MAGIC: &[u8; 4] = b"roam";
const TAG_BYTES: usize = 16;
const PREAMBLE_BYTES: usize = MAGIC.len() + 2 + TAG_BYTES;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// Little may wait unsent in the kernel, so that an urgent message is not stuck behind bulk data.
const UNSENT_LIMIT_BYTES: u32 = 128 * 1024;
/// Without a cap, retransmission backs off so far during a short cut that the lease lapses after the cut has healed.
const RETRANSMIT_CAP: Duration = Duration::from_secs(1);
/// A runner that is retiring drops the connection that it was just handed. The next one starts its successor.
const PAUSES_BEFORE_RETRY: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];

/// Whom on a node a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Door {
    Daemon,
    Runner(JobKey),
}

/// Names a job to anyone listening without giving away its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct JobTag([u8; TAG_BYTES]);

impl From<JobKey> for JobTag {
    fn from(key: JobKey) -> Self {
        let hash = blake3::derive_key("roam job tag", &key.0);
        Self(std::array::from_fn(|index| hash[index]))
    }
}

/// A [`Door`] as the daemon reads it from the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Knock {
    Daemon,
    Runner(JobTag),
}

/// Connects to `peer`, which must prove that it is the node named.
pub async fn dial(identity: &Identity, peer: &Peer, door: Door) -> io::Result<Stream> {
    let attempts = async {
        for pause in PAUSES_BEFORE_RETRY {
            match dial_once(identity, peer, door).await {
                Err(error) if door != Door::Daemon && hung_up(&error) => tokio::time::sleep(pause).await,
                outcome => return outcome,
            }
        }
        dial_once(identity, peer, door).await
    };
    in_time(attempts).await.map_err(|error| {
        io::Error::new(error.kind(), format!("connecting to {} at {}: {error}", peer.node, peer.address))
    })
}

async fn dial_once(identity: &Identity, peer: &Peer, door: Door) -> io::Result<Stream> {
    let name = identity::server_name(&peer.node)?;
    let socket = if peer.address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    tune(&socket)?;
    let mut tcp = socket.connect(peer.address).await?;
    let (kind, tag) = match door {
        Door::Daemon => (0, [0; TAG_BYTES]),
        Door::Runner(key) => (1, JobTag::from(key).0),
    };
    tcp.write_all(&[&MAGIC[..], &[VERSION, kind], &tag].concat()).await?;
    Ok(TlsConnector::from(identity.client.clone()).connect(name, tcp).await?.into())
}

/// Reads the preamble of a new connection, and not a byte more.
pub async fn read_knock(mut tcp: TcpStream) -> io::Result<(Knock, OwnedFd)> {
    let mut preamble = [0; PREAMBLE_BYTES];
    in_time(tcp.read_exact(&mut preamble)).await?;
    let [m0, m1, m2, m3, version, kind, tag @ ..] = preamble;
    let refuse = |reason: String| Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    let knock = match (&[m0, m1, m2, m3], version, kind) {
        (MAGIC, VERSION, 0) => Knock::Daemon,
        (MAGIC, VERSION, 1) => Knock::Runner(JobTag(tag)),
        (MAGIC, ..) => return refuse(format!("the peer speaks version {version}, and this node {VERSION}")),
        _ => return refuse("the peer is not roam".to_owned()),
    };
    Ok((knock, tcp.into_std()?.into()))
}

/// Completes a connection whose preamble has been read, and says which node is at the other end.
pub async fn accept(identity: &Identity, socket: OwnedFd) -> io::Result<(Stream, NodeId)> {
    tune(&socket)?;
    let tcp = std::net::TcpStream::from(socket);
    tcp.set_nonblocking(true)?;
    let stream = in_time(TlsAcceptor::from(identity.server.clone()).accept(TcpStream::from_std(tcp)?)).await?;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let node = identity::named_in(certificate.ok_or_else(|| io::Error::other("the peer showed no certificate"))?)?;
    Ok((stream.into(), node))
}

fn tune(socket: &impl AsFd) -> io::Result<()> {
    rustix::net::sockopt::set_tcp_nodelay(socket, true)?;
    roam_os::tcp::limit_unsent(socket.as_fd(), UNSENT_LIMIT_BYTES)?;
    roam_os::tcp::cap_retransmit_timeout(socket.as_fd(), RETRANSMIT_CAP)
}

fn hung_up(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe)
}

async fn in_time<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let late = || io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {HANDSHAKE_TIMEOUT:?}"));
    tokio::time::timeout(HANDSHAKE_TIMEOUT, step).await.map_err(|_| late())?
}
