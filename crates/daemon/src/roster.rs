//! The nodes that this one has met and that have not been revoked since, kept on disk. Gossip tells a new daemon only of
//! those that are up, and a node that is off must not pass for a typing mistake. They also serve as seeds.
//!
//! The first machine has a copy beside its identity, so that a backup of that folder leads back to the cluster.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use roam_net::charter::Fingerprint;
use roam_net::identity::Identity;
use roam_protocol::{NodeId, Peer};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::{Daemon, Settings};

const FILE: &str = "roster";
/// The list grows fast at first, and then hardly changes.
const PERIODS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));
/// A backup may follow a `roam join` at once.
const FIRST_MACHINES_PERIOD: Duration = Duration::from_millis(200);

pub type Addresses = BTreeMap<NodeId, SocketAddr>;

pub struct Roster {
    addresses: RefCell<Addresses>,
    is_saved: Cell<bool>,
    /// Whether the first machine has a record of each node that is up.
    is_on_record: Cell<bool>,
}

impl Roster {
    pub fn load(settings: &Settings, identity: &Identity) -> Self {
        Self { addresses: read(settings, identity).into(), is_saved: false.into(), is_on_record: true.into() }
    }

    pub fn meet(&self, Peer { node, address }: Peer) {
        let is_news = self.addresses.borrow_mut().insert(node, address) != Some(address);
        self.is_saved.update(|is_saved| is_saved && !is_news);
        self.is_on_record.set(false);
    }

    pub fn strike(&self, node: &NodeId) {
        self.addresses.borrow_mut().remove(node);
        self.is_saved.set(false);
    }

    pub fn recall(&self, node: &NodeId) -> Option<Peer> {
        Some(Peer { node: node.clone(), address: *self.addresses.borrow().get(node)? })
    }

    pub fn names(&self) -> Vec<NodeId> {
        self.addresses.borrow().keys().cloned().collect()
    }

    /// The address of any node that is `wanted`.
    pub fn choose(&self, random: &mut SmallRng, wanted: impl Fn(&NodeId) -> bool) -> Option<SocketAddr> {
        self.addresses.borrow().iter().filter(|(node, _)| wanted(node)).map(|(_, address)| *address).choose(random)
    }
}

impl Daemon {
    pub async fn keep_roster(self: Rc<Self>) {
        let is_first = self.trust.authority.is_some();
        loop {
            sleep(if is_first { FIRST_MACHINES_PERIOD } else { self.now().clamp(PERIODS.0, PERIODS.1) }).await;
            // On a full disk the old list stays, and this is tried again.
            if !self.roster.is_saved.replace(true) && !self.save_roster(is_first).await {
                self.roster.is_saved.set(false);
            }
        }
    }

    async fn save_roster(&self, is_first: bool) -> bool {
        let (addresses, identity) = (self.roster.addresses.borrow().clone(), self.settings.identity());
        let (copy, edition) = (addresses.clone(), self.trust.changes().borrow().edition());
        let cluster = self.identity.register().cluster();
        let is_copied = !is_first
            || matches!(self.trust.disk.run(move || write(&identity, &copy, edition, cluster)).await, Some(Ok(())));
        matches!(self.state.on_disk(move |state| write(state, &addresses, edition, cluster)).await, Some(Ok(())))
            && is_copied
    }

    /// A first machine that was restored gets back the records of those that joined after its backup, as it meets them.
    pub async fn keep_records(self: Rc<Self>) {
        while let Some(authority) = self.trust.authority.clone() {
            sleep(PERIODS.0).await;
            if self.roster.is_on_record.replace(true) {
                continue;
            }
            let charter = self.identity.register().current();
            let Some(recorded) = self.trust.disk.run(move || authority.members(&charter)).await else { continue };
            for member in self.gossip.members.borrow().up().filter(|member| !recorded.contains(&member.node)) {
                self.roster.is_on_record.set(false);
                spawn_local(self.clone().compare_charters(member.peer()));
            }
        }
    }
}

/// For a node that enters a cluster, and may have been in another.
pub fn forget(folder: &Path) {
    let _ = fs::remove_file(folder.join(FILE));
}

/// A second line has the edition of the charter that the list has heeded. Nodes that were revoked later are left out.
/// A third names the cluster, since the daemon of an earlier one may have written the list. Old versions wrote neither.
pub fn read(settings: &Settings, identity: &Identity) -> Addresses {
    let (charter, own) = (identity.register().current(), identity.register().cluster());
    let read = |folder: &Path| {
        let text = fs::read_to_string(folder.join(FILE)).ok()?;
        let mut lines = text.lines();
        let (list, edition, cluster) = (lines.next()?, lines.next().unwrap_or_default(), lines.next());
        if cluster.is_some_and(|line| serde_json::from_str::<Fingerprint>(line).is_ok_and(|cluster| cluster != own)) {
            return None;
        }
        let mut addresses: Addresses = serde_json::from_str(list).ok()?;
        charter.revoked_after(edition.parse().unwrap_or(0)).for_each(|node| _ = addresses.remove(node));
        Some(addresses)
    };
    [settings.identity(), settings.state()].iter().filter_map(|folder| read(folder)).flatten().collect()
}

fn write(folder: &Path, addresses: &Addresses, edition: u16, cluster: Fingerprint) -> io::Result<()> {
    let draft = folder.join(FILE).with_extension("new");
    let _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    write!(file, "{}\n{edition}\n{}", serde_json::to_string(addresses)?, serde_json::to_string(&cluster)?)?;
    fs::rename(draft, folder.join(FILE))
}
