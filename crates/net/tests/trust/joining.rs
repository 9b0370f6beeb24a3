//! A token proves the cluster to the newcomer as well as the newcomer to the cluster.

use std::fs;
use std::num::NonZeroU32;
use std::time::Duration;

use roam_net::enrolment::{self, Token, is_member};
use roam_net::identity::Identity;
use roam_net::link::{self, Knock};
use tokio::net::TcpListener;

use crate::{Cluster, name};

struct Door(TcpListener);

impl Door {
    async fn open(cluster: &Cluster) -> (Door, Token) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = vec![listener.local_addr().unwrap().to_string()];
        (Door(listener), cluster.authority.invite(addresses, Duration::from_hours(1), NonZeroU32::MIN).unwrap())
    }

    /// Has `inviter` answer one attempt to join, and returns the newcomer's complaint.
    async fn attempt(&self, inviter: &Identity, token: &Token, node: &str) -> Option<String> {
        let folder = tempfile::tempdir().unwrap();
        let admit = async {
            let knock = link::read_knock(self.0.accept().await.unwrap().0).await.unwrap();
            let (Knock::Invitation(tag), socket) = knock else { panic!("{knock:?}") };
            enrolment::admit(inviter, tag, socket, Vec::new(), async |_| false).await
        };
        let node = name(node);
        let (joined, admitted) = tokio::join!(enrolment::join(token, &node, folder.path()), admit);
        assert_eq!([admitted.is_ok(), is_member(folder.path())], [joined.is_ok(); 2]);
        joined.err().map(|error| error.to_string())
    }
}

#[tokio::test]
async fn another_cluster_at_the_tokens_address_is_told_nothing() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (door, token) = Door::open(&ours).await;
    assert!(door.attempt(&theirs.first, &token, "n1").await.unwrap().contains("never gave out"));

    // An eavesdropper has seen the token's tag, and would take it.
    for entry in fs::read_dir(ours.folder_of("n0/authority/invitations")).unwrap().flatten() {
        fs::copy(entry.path(), theirs.folder_of("n0/authority/invitations").join(entry.file_name())).unwrap();
    }
    assert!(door.attempt(&theirs.first, &token, "n1").await.unwrap().contains("not the one that made this token"));
    assert_eq!(door.attempt(&ours.first, &token, "n1").await, None);
}

#[tokio::test]
async fn a_token_does_not_buy_a_members_name() {
    let cluster = Cluster::new();
    let (door, token) = Door::open(&cluster).await;
    assert!(door.attempt(&cluster.first, &token, "n0").await.unwrap().contains("called n0 already"));
    for bad in ["N0", "../n0", "home", "", "*", "n0."] {
        assert!(cluster.authority.issue(&name(bad), cluster.folder_of("bad")).is_err(), "{bad}");
    }
    assert_eq!(door.attempt(&cluster.first, &token, "n1").await, None);
}
