//! Who gets a link, and for how long.

use std::io::{self, ErrorKind};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use roam_net::identity::Identity;
use roam_net::link::{self, Door, JobTag, Knock, Stream};
use roam_net::pages::{Memory, PageTransport};
use roam_net::{charter::SignedCharter, frame};
use roam_protocol::link::Transfer;
use roam_protocol::{Epoch, JobKey, NodeId, Peer};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::net::TcpListener;

use crate::{Cluster, name};

const KEY: JobKey = JobKey([7; 16]);

/// Both ends, and whom the server takes the client for, when the client means to reach the node `wanted`.
async fn meet(client: &Identity, server: &Identity, wanted: &str) -> io::Result<(Stream, (Stream, NodeId))> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let peer = Peer { node: name(wanted), address: listener.local_addr()? };
    let accept = async {
        let (knock, socket) = link::read_knock(listener.accept().await?.0).await?;
        assert_eq!(knock, Knock::Runner(JobTag::from(KEY)));
        link::accept(server, socket).await
    };
    tokio::try_join!(link::dial(client, &peer, Door::Runner(KEY)), accept)
}

#[tokio::test]
async fn both_ends_of_a_link_must_be_who_they_say() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (n0, n1, impostor) = (&ours.first, ours.member("n1"), theirs.member("n1"));
    assert_eq!(meet(n0, &n1, "n1").await.unwrap().1.1, name("n0"));
    assert!(meet(n0, &n1, "n2").await.is_err());
    assert!(meet(n0, &impostor, "n1").await.is_err());
    assert!(meet(&impostor, n0, "n0").await.is_err());
}

#[tokio::test]
async fn a_revoked_node_loses_its_links_and_gets_no_more_though_its_name_is_given_to_another() {
    let cluster = Cluster::new();
    let (n0, revoked) = (&cluster.first, cluster.member("n1"));
    let (mut far, (mut near, _)) = meet(&revoked, n0, "n0").await.unwrap();
    frame::write(&mut far, &1u8).await.unwrap();
    assert_eq!(frame::read::<u8>(&mut near, 1).await.unwrap(), 1);

    cluster.revoke("n1");
    frame::write(&mut far, &2u8).await.unwrap();
    assert_eq!(frame::read::<u8>(&mut near, 1).await.unwrap_err().kind(), ErrorKind::PermissionDenied);
    assert_eq!(frame::write(&mut near, &3u8).await.unwrap_err().kind(), ErrorKind::PermissionDenied);

    let successor = cluster.member("n1");
    assert!(meet(&successor, n0, "n0").await.is_ok());
    assert!(meet(&revoked, n0, "n0").await.is_err());
    assert!(meet(n0, &revoked, "n1").await.is_err());
}

/// The same certificate with the other signature that is good for it: `(r, n - s)` for `(r, s)`.
fn with_twin_signature(der: &[u8]) -> Vec<u8> {
    const ORDER: (u128, u128) = (0xffffffff00000000ffffffffffffffff, 0xbce6faada7179e84f3b9cac2fc632551);
    const ALGORITHM_BYTES: usize = 12;
    let signature_at = 8 + usize::from(u16::from_be_bytes([der[6], der[7]])) + ALGORITHM_BYTES;
    let (r, s) = der[signature_at + 5..].split_at(2 + usize::from(der[signature_at + 6]));
    let s = [&[0; 32], &s[2..]].concat();
    let half = |from_end: usize| u128::from_be_bytes(s[s.len() - from_end..][..16].try_into().unwrap());
    let (low, borrow) = ORDER.1.overflowing_sub(half(16));
    let mut twin = [&[0][..], &(ORDER.0 - half(32) - u128::from(borrow)).to_be_bytes(), &low.to_be_bytes()].concat();
    while twin[0] == 0 && twin[1] < 0x80 {
        twin.remove(0);
    }
    let wrap = |tag: u8, parts: &[&[u8]]| [&[tag, parts.concat().len() as u8], &parts.concat()[..]].concat();
    let body = [&der[4..signature_at], &wrap(3, &[&[0], &wrap(0x30, &[r, &wrap(2, &[&twin])])])].concat();
    [&[0x30, 0x82], &(body.len() as u16).to_be_bytes(), &body[..]].concat()
}

#[tokio::test]
async fn a_revoked_node_cannot_come_back_by_altering_its_certificate() {
    let cluster = Cluster::new();
    cluster.member("n1");
    let path = cluster.folder_of("n1").join("node.pem");
    let twin = STANDARD.encode(with_twin_signature(&CertificateDer::from_pem_file(&path).unwrap()));
    std::fs::write(path, format!("-----BEGIN CERTIFICATE-----\n{twin}\n-----END CERTIFICATE-----\n")).unwrap();
    let disguised = Identity::load(&cluster.folder_of("n1")).unwrap();
    assert!(meet(&disguised, &cluster.first, "n0").await.is_ok());
    cluster.revoke("n1");
    assert!(meet(&disguised, &cluster.first, "n0").await.is_err());
}

#[test]
fn only_a_later_charter_of_the_clusters_own_authority_is_taken_up() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (n1, old) = (ours.member("n1"), ours.first.register().signed());
    for cluster in [&ours, &theirs] {
        cluster.member("n2");
        cluster.revoke("n2");
    }
    assert!(n1.register().adopt(theirs.first.register().signed()).is_err());
    let genuine = postcard::to_stdvec(&ours.first.register().signed()).unwrap();
    for at in 0..genuine.len() {
        let mut altered = genuine.clone();
        altered[at] ^= 1;
        assert!(!postcard::from_bytes::<SignedCharter>(&altered).is_ok_and(|it| n1.register().adopt(it).is_ok()));
    }
    assert_eq!(n1.register().current().edition(), 0);

    n1.register().adopt(ours.first.register().signed()).unwrap();
    n1.register().adopt(old).unwrap();
    let restarted = Identity::load(&ours.folder_of("n1")).unwrap();
    assert_eq!([n1, restarted].map(|identity| identity.register().current().edition()), [1, 1]);
}

#[test]
fn branches_of_a_charter_come_to_the_same_in_any_order() {
    let cluster = Cluster::new();
    let (path, members) = (cluster.folder_of("n0/charter"), ["a", "b", "c"]);
    let (backup, identities) = (std::fs::read(&path).unwrap(), members.map(|node| cluster.member(node)));
    let mut branches = ["n1", "n2", "n3"].map(|node| {
        std::fs::write(&path, &backup).unwrap();
        cluster.member(node);
        cluster.authority.revoke(&name(node)).unwrap();
        Identity::load(&cluster.folder_of("n0")).unwrap().register().signed()
    });
    for identity in &identities {
        branches.rotate_left(1);
        branches.iter().for_each(|branch| identity.register().adopt(branch.clone()).unwrap());
    }
    let (union, united) =
        (identities[0].register().current(), cluster.authority.united(identities[0].register()).unwrap());
    for restarted in members.map(|node| Identity::load(&cluster.folder_of(node)).unwrap()) {
        let register = restarted.register();
        assert!(register.current().follows(&union) && union.follows(&register.current()));
        register.adopt(united.clone()).unwrap();
        assert_eq!(register.branches().len(), 1);
        assert!(["n1", "n2", "n3"].iter().all(|node| register.current().has_revoked(&name(node))));
    }
}

#[tokio::test]
async fn a_names_present_holder_is_revoked_though_the_record_has_an_earlier_one() {
    let (cluster, record) = (Cluster::new(), "n0/authority/members/n1.pem");
    cluster.member("n1");
    let backup = std::fs::read(cluster.folder_of(record)).unwrap();
    cluster.revoke("n1");
    let successor = cluster.member("n1");
    std::fs::write(cluster.folder_of(record), backup).unwrap();
    assert!(meet(&successor, &cluster.first, "n0").await.is_ok());
    cluster.revoke("n1");
    assert!(meet(&successor, &cluster.first, "n0").await.is_err());
}

#[tokio::test]
async fn a_home_elsewhere_cannot_have_a_runner_knock_at_its_own_loopback() {
    let (cluster, listener) = (Cluster::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let transport = PageTransport::new(cluster.first.clone(), KEY);
    transport.serve_home_at([192, 0, 2, 1].into());
    for host in ["127.0.0.1", "0.0.0.0", "[::ffff:127.0.0.1]"] {
        let address = format!("{host}:{}", listener.local_addr().unwrap().port()).parse().unwrap();
        let memory = Memory::new(std::fs::File::open("/dev/null").unwrap(), Vec::new());
        let carried = transport.carry(Peer { node: name("n1"), address }, Transfer::Put(Epoch(1)), memory.into()).await;
        assert_eq!(carried.unwrap_err().kind(), ErrorKind::InvalidInput);
    }
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
