//! Finding out that a member is at an address, before connecting to it on another node's word.
//!
//! How a connection fails, and how soon, tells what listens there. So a random challenge goes first, as a datagram that only a member
//! which receives it can answer. Whatever else is at the address, the outcome is the same error after the same time.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use crate::identity::Identity;

const NONCE_BYTES: usize = 16;
/// No service has these. A flooded node still hears them, since only root can send from them.
const SOURCE_PORTS: Range<u16> = 288..308;
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(50);
/// As long as a connection may take.
const PATIENCE: Duration = Duration::from_secs(8);

type Nonce = [u8; NONCE_BYTES];

/// Returns when a daemon of this cluster has answered from there.
pub async fn prove(identity: &Identity, address: SocketAddr) -> io::Result<()> {
    let (socket, nonce) = (bind(address)?, crate::random_bytes());
    let (challenge, expected) = (challenge(identity, &nonce), response(identity, &nonce));
    let ask = async {
        loop {
            // The lack of a route is not told either.
            let _ = socket.send_to(&challenge, address).await;
            sleep(BETWEEN_ATTEMPTS).await;
        }
    };
    let hear = async {
        let mut heard = [0; blake3::OUT_LEN];
        while socket.recv(&mut heard).await.is_err() || expected != heard {}
    };
    let exchange = async {
        tokio::select! {
            () = hear => {}
            () = ask => {}
        }
    };
    let silence = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no member answers at {address}"));
    timeout(PATIENCE, exchange).await.map_err(silence)
}

/// What a daemon sends back, if the datagram is a challenge. That is shorter, and no challenge itself.
pub fn answer(identity: &Identity, datagram: &[u8]) -> Option<[u8; blake3::OUT_LEN]> {
    let (nonce, tag) = datagram.split_first_chunk().filter(|(_, tag)| tag.len() == blake3::OUT_LEN)?;
    (hash(identity, "roam address challenge", nonce) == *tag).then(|| response(identity, nonce).into())
}

fn challenge(identity: &Identity, nonce: &Nonce) -> Vec<u8> {
    [&nonce[..], hash(identity, "roam address challenge", nonce).as_bytes()].concat()
}

fn response(identity: &Identity, nonce: &Nonce) -> blake3::Hash {
    hash(identity, "roam address response", nonce)
}

/// Every edition of the charter has this key.
fn hash(identity: &Identity, purpose: &str, nonce: &Nonce) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key(purpose, identity.register.current().first_key()), nonce)
}

/// It is not connected, so the kernel reports no refusal on it.
fn bind(towards: SocketAddr) -> io::Result<UdpSocket> {
    let any = if towards.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    let addresses: Vec<_> = SOURCE_PORTS.chain([0]).map(|port| SocketAddr::new(any, port)).collect();
    let socket = std::net::UdpSocket::bind(&addresses[..])?;
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket)
}
