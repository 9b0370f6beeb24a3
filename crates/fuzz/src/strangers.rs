//! What can come from someone who is not in the cluster, but has the run of its network.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use roam_net::charter::SignedCharter;
use roam_net::enrolment::{Application, Authority, Token, Welcome};
use roam_net::frame;
use roam_net::identity::Identity;
use roam_net::seal::{Opened, Seal};
use roam_protocol::{NodeId, Peer};

use crate::take;

const NODES: usize = 3;

static MEMBER: LazyLock<Identity> = LazyLock::new(|| {
    let folder = tempfile::tempdir().expect("a folder");
    Authority::found(&NodeId("n0".into()), folder.path()).expect("found a cluster");
    Identity::load(folder.path()).expect("an identity")
});

/// The input has nodes gossip and restart, while it delivers, repeats, misdirects and alters whatever was ever sent.
/// No run of a daemon may take a datagram twice, and none may take one that is old or that nobody wrote.
pub fn seal(mut input: &[u8]) -> Option<()> {
    let address = |node: usize| SocketAddr::from(([127, 0, 0, 1], node as u16));
    let own = Peer { node: MEMBER.node().clone(), address: address(0) };
    let mut runs: [_; NODES] = std::array::from_fn(|_| (Seal::new(&MEMBER), Duration::ZERO, HashSet::new()));
    assert_eq!(runs[0].0.open(Duration::ZERO, address(1), input, &own), Opened::Nothing);
    let (mut wire, mut written, mut now, mut has_taken) = (Vec::new(), Vec::new(), Duration::ZERO, false);
    while let Some([action, node, other, which]) = take::<[u8; 4]>(&mut input).map(|bytes| bytes.map(usize::from)) {
        let ((seal, started, taken), other) = (&mut runs[node % NODES], address(other % NODES));
        let recorded: Option<Vec<u8>> = wire.iter().rev().nth(which % wire.len().max(1)).cloned();
        match (action % 8, recorded) {
            (0..4, Some(sealed)) => match seal.open(now, other, &sealed, &own) {
                Opened::Contents(contents) => {
                    let number: usize = postcard::from_bytes(&contents).expect("what was written");
                    assert!(taken.insert(number), "a datagram counted twice");
                    assert!(written[number] + Duration::from_secs(2) >= *started, "one from before a restart counted");
                    has_taken = true;
                }
                Opened::Answer(_, answer) => wire.push(answer),
                _ => {}
            },
            (4, Some(mut sealed)) => {
                let at = node % sealed.len();
                sealed[at] ^= which as u8 | 1;
                assert_eq!(seal.open(now, other, &sealed, &own), Opened::Nothing);
            }
            (5, _) => now += Duration::from_secs(1),
            (6, _) => runs[node % NODES] = (Seal::new(&MEMBER), now, HashSet::new()),
            _ => {
                wire.push(seal.close(now, other, postcard::to_stdvec(&written.len()).expect("a number")));
                written.push(now);
            }
        }
    }
    has_taken.then_some(())
}

pub fn enrolment(input: &[u8]) -> Option<()> {
    let _ = format!("roam1-{}", String::from_utf8_lossy(input)).parse::<Token>();
    let _ = (frame::decode::<Application>(input), frame::decode::<Result<Welcome, String>>(input));
    if let Ok(token) = frame::decode::<Token>(input) {
        assert!(token.to_string().parse::<Token>().is_ok_and(|parsed| parsed == token));
    }
    assert!(MEMBER.register().adopt(frame::decode::<SignedCharter>(input).ok()?).is_err(), "a charter was forged");
    Some(())
}
