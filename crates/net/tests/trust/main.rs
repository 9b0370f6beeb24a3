//! Only members of the cluster get a link or can make gossip, and each is known by the name in its certificate.

mod gossip;
mod joining;
mod links;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use roam_net::enrolment::Authority;
use roam_net::identity::Identity;
use roam_protocol::NodeId;
use tempfile::TempDir;

struct Cluster {
    folder: TempDir,
    authority: Authority,
    first: Identity,
}

fn name(text: &str) -> NodeId {
    NodeId(text.into())
}

impl Cluster {
    fn new() -> Cluster {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::found(&name("n0"), folder.path().join("n0")).unwrap();
        Cluster { first: Identity::load(&folder.path().join("n0")).unwrap(), folder, authority }
    }

    fn folder_of(&self, node: &str) -> PathBuf {
        self.folder.path().join(node)
    }

    fn member(&self, node: &str) -> Identity {
        self.authority.issue(&name(node), self.folder_of(node)).unwrap();
        Identity::load(&self.folder_of(node)).unwrap()
    }

    /// Returns once the first node has noticed.
    fn revoke(&self, node: &str) {
        let (before, start) = (self.first.register().current().edition(), Instant::now());
        self.authority.revoke(&name(node)).unwrap();
        while self.first.register().current().edition() == before {
            assert!(start.elapsed() < Duration::from_secs(60), "the new charter went unnoticed");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
