//! Gossip is secret, and cannot be altered, forged or replayed.

use std::net::SocketAddr;
use std::time::Duration;

use roam_net::identity::Identity;
use roam_net::seal::{OVERHEAD_BYTES, Opened, Seal};
use roam_protocol::Peer;

use crate::Cluster;

const NOW: Duration = Duration::ZERO;
const NEWS: &[u8] = b"n0 is idle";

struct Daemon(Seal, Peer);

impl Daemon {
    fn start(identity: &Identity, port: u16) -> Daemon {
        let address = SocketAddr::from(([127, 0, 0, 1], port));
        Daemon(Seal::new(identity), Peer { node: identity.node().clone(), address })
    }

    fn write(&mut self, to: &Daemon) -> Vec<u8> {
        self.0.close(NOW, to.1.address, NEWS.to_vec())
    }

    fn open(&mut self, from: &Daemon, sealed: &[u8]) -> Opened {
        self.0.open(NOW, from.1.address, sealed, &self.1)
    }
}

/// Carries a datagram and all that follows from it. Returns how that ends, and every datagram on the way.
fn carry(from: &mut Daemon, to: &mut Daemon, sealed: &[u8]) -> (Opened, Vec<Vec<u8>>) {
    let (end, mut rest) = match to.open(from, sealed) {
        Opened::Answer(address, answer) if address == from.1.address => carry(to, from, &answer),
        end => (end, Vec::new()),
    };
    rest.insert(0, sealed.to_vec());
    (end, rest)
}

fn tell(from: &mut Daemon, to: &mut Daemon) -> (Opened, Vec<Vec<u8>>) {
    let sealed = from.write(to);
    carry(from, to, &sealed)
}

fn news() -> Opened {
    Opened::Contents(NEWS.to_vec())
}

#[test]
fn it_is_secret_and_cannot_be_altered_or_forged() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (mut n0, mut n1) = (Daemon::start(&ours.first, 1), Daemon::start(&ours.member("n1"), 2));
    assert_eq!(tell(&mut Daemon::start(&theirs.first, 1), &mut n1).0, Opened::Nothing);
    assert_eq!(tell(&mut n0, &mut n1).0, news());

    let sealed = n0.write(&n1);
    assert!(!sealed.windows(4).any(|part| part == b"idle") && sealed.len() <= NEWS.len() + OVERHEAD_BYTES);
    for at in 0..sealed.len() {
        let mut altered = sealed.clone();
        altered[at] ^= 1;
        assert_eq!((n1.open(&n0, &altered), n1.open(&n0, &sealed[..at])), (Opened::Nothing, Opened::Nothing));
    }
    assert_eq!(n1.open(&n0, &sealed), news());
}

#[test]
fn it_counts_once_in_whatever_order_it_comes() {
    let cluster = Cluster::new();
    let (mut n0, mut n1) = (Daemon::start(&cluster.first, 1), Daemon::start(&cluster.member("n1"), 2));
    let (end, first_contact) = tell(&mut n0, &mut n1);
    assert_eq!((end, first_contact.len()), (news(), 3));
    let later: Vec<_> = (0..100).map(|_| n0.write(&n1)).collect();
    later.iter().rev().for_each(|sealed| assert_eq!(n1.open(&n0, sealed), news()));
    for sealed in first_contact.iter().chain(&later) {
        assert_eq!(carry(&mut n0, &mut n1, sealed).0, Opened::Nothing);
        assert_eq!(carry(&mut n1, &mut n0, sealed).0, Opened::Nothing);
    }
}

#[test]
fn a_recording_means_nothing_to_another_node_or_after_a_restart() {
    let cluster = Cluster::new();
    let (identity, mut n0) = (cluster.member("n1"), Daemon::start(&cluster.first, 1));
    let (mut n1, mut n2) = (Daemon::start(&identity, 2), Daemon::start(&cluster.member("n2"), 3));
    let recording = [tell(&mut n0, &mut n1).1, tell(&mut n0, &mut n1).1].concat();
    let mut restarted = Daemon::start(&identity, 2);
    for sealed in &recording {
        for victim in [&mut restarted, &mut n2] {
            let Opened::Answer(_, returned) = victim.open(&n0, sealed) else { continue };
            assert_eq!(n0.0.open(Duration::from_secs(3), victim.1.address, &returned, &n0.1), Opened::Nothing);
        }
        assert!(![&mut restarted, &mut n2].into_iter().any(|victim| victim.open(&n0, sealed) == news()));
    }
    assert_eq!(tell(&mut n0, &mut restarted).0, news());
}

#[test]
fn a_revoked_node_can_neither_read_nor_write_it() {
    let cluster = Cluster::new();
    let (stale, mut revoked) = (cluster.member("n1"), Daemon::start(&cluster.member("n2"), 3));
    let (mut n0, mut n1) = (Daemon::start(&cluster.first, 1), Daemon::start(&stale, 2));
    assert_eq!(tell(&mut revoked, &mut n0).0, news());
    cluster.revoke("n2");

    assert_eq!(tell(&mut n0, &mut revoked).0, Opened::Nothing);
    for behind in [&mut revoked, &mut n1] {
        assert_eq!(tell(behind, &mut n0).0, Opened::Outdated(n0.1.clone()));
    }
    stale.register().adopt(cluster.first.register().signed()).unwrap();
    assert_eq!(tell(&mut n1, &mut n0).0, news());
}
