//! The nodes that this one has ever met, kept on disk. Gossip tells a new daemon only of those that are up, and a node
//! that is off must not pass for a typing mistake. They also serve as seeds.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use roam_protocol::{NodeId, Peer};

use crate::Daemon;

const FILE: &str = "roster";
/// The list grows fast at first, and then hardly changes.
const PERIODS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

type Roster = BTreeMap<NodeId, SocketAddr>;

impl Daemon {
    pub async fn keep_roster(self: Rc<Self>) {
        let remembered = self.state.on_disk(read).await.unwrap_or_default();
        self.gossip.remembered.replace(remembered.into_values().collect());
        let mut saved = Roster::new();
        loop {
            tokio::time::sleep(self.now().clamp(PERIODS.0, PERIODS.1)).await;
            let met: Roster = {
                let members = self.gossip.members.borrow();
                members.others().map(|known| (known.member.node.clone(), known.member.address)).collect()
            };
            if met != saved {
                let news = met.clone();
                let add = move |state: &Path| write(&state.join(FILE), &read(state).into_iter().chain(news).collect());
                // On a full disk the old list stays, and this is tried again.
                if let Some(Ok(())) = self.state.on_disk(add).await {
                    saved = met;
                }
            }
        }
    }

    /// Where an earlier daemon knew this node to be.
    pub async fn recall_member(&self, node: &NodeId) -> Option<Peer> {
        let address = *self.state.on_disk(read).await?.get(node)?;
        Some(Peer { node: node.clone(), address })
    }
}

/// For a node that enters a cluster, and may have been in another.
pub fn forget(state: &Path) {
    let _ = fs::remove_file(state.join(FILE));
}

fn read(state: &Path) -> Roster {
    fs::read(state.join(FILE)).ok().and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default()
}

fn write(path: &Path, roster: &Roster) -> std::io::Result<()> {
    let draft = path.with_extension("new");
    fs::write(&draft, serde_json::to_vec(roster)?)?;
    fs::rename(draft, path)
}
