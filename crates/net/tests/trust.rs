//! Only members of the cluster get a link or can make gossip, and each is known by the name in its certificate.

use std::io;

use roam_net::identity::{Authority, Identity};
use roam_net::link::{self, Door, JobTag, Knock};
use roam_net::seal::Seal;
use roam_protocol::{JobKey, NodeId, Peer};
use tokio::net::TcpListener;

const KEY: JobKey = JobKey([7; 16]);

fn member(authority: &Authority, name: &str) -> (Identity, Seal) {
    let folder = tempfile::tempdir().unwrap();
    authority.issue(&NodeId(name.into()), folder.path()).unwrap();
    (Identity::load(folder.path()).unwrap(), Seal::load(folder.path()).unwrap())
}

/// Whom the server takes the client for, when the client means to reach the node `wanted`.
async fn meet(client: &Identity, server: &Identity, wanted: &str) -> io::Result<NodeId> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let peer = Peer { node: NodeId(wanted.into()), address: listener.local_addr()? };
    let accept = async {
        let (knock, socket) = link::read_knock(listener.accept().await?.0).await?;
        assert_eq!(knock, Knock::Runner(JobTag::from(KEY)));
        link::accept(server, socket).await
    };
    let (_, (_, name)) = tokio::try_join!(link::dial(client, &peer, Door::Runner(KEY)), accept)?;
    Ok(name)
}

#[tokio::test]
async fn both_ends_of_a_link_must_be_who_they_say() {
    let (ours, theirs) = (Authority::new().unwrap(), Authority::new().unwrap());
    let (n0, n1, impostor) = (member(&ours, "n0").0, member(&ours, "n1").0, member(&theirs, "n1").0);
    assert_eq!(meet(&n0, &n1, "n1").await.unwrap().0, "n0");
    assert!(meet(&n0, &n1, "n2").await.is_err());
    assert!(meet(&n0, &impostor, "n1").await.is_err());
    assert!(meet(&impostor, &n0, "n0").await.is_err());
}

#[test]
fn gossip_is_secret_and_cannot_be_altered_or_forged() {
    let (ours, theirs) = (Authority::new().unwrap(), Authority::new().unwrap());
    let (n0, n1, stranger) = (member(&ours, "n0").1, member(&ours, "n1").1, member(&theirs, "n1").1);
    let sealed = n0.close(b"n0 is idle");
    assert_eq!(n1.open(&sealed).unwrap(), b"n0 is idle");
    assert!(!sealed.windows(4).any(|part| part == b"idle"));
    assert_eq!(n1.open(&stranger.close(b"n0 is idle")), None);
    for at in 0..sealed.len() {
        let mut altered = sealed.clone();
        altered[at] ^= 1;
        assert_eq!((n1.open(&altered), n1.open(&sealed[..at])), (None, None));
    }
}
