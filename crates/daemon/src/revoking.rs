//! `roam revoke`. The command calls on the members itself, so that it knows who has heard, and needs no daemon or disk here.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use roam_net::enrolment::{self, Authority, Compared};
use roam_net::identity::Identity;
use roam_protocol::listing::{NodeRow, NodeState};
use roam_protocol::{NodeId, Peer};
use tokio::time::{sleep, timeout};

use crate::Settings;
use crate::roster::{self, Addresses};
use crate::trouble::some_of;

const CALLS_AT_ONCE: usize = 256;
/// How long a node gets to tell what it knows, and then to take up and save the revocation.
const ASKING: Duration = Duration::from_millis(1500);
const TELLING: Duration = Duration::from_secs(4);
const PAUSE: Duration = Duration::from_millis(200);

/// `listed` is what this node's daemon said when asked for the nodes, if anything.
pub async fn revoke(settings: &Settings, node: &NodeId, listed: Vec<NodeRow>) -> Result<()> {
    let (authority, identity) = (Authority::open(&settings.identity())?, Identity::load(&settings.identity())?);
    let (own, register) = (identity.node(), identity.register());
    let mut addresses = roster::read(settings, &identity);
    let is_heard = |row: &NodeRow| row.state != NodeState::Down || row.other_protocol.is_some();
    addresses.extend(listed.into_iter().filter(is_heard).map(|row| (row.name, row.address)));
    let own_address = SocketAddr::new(settings.address().unwrap_or(Ipv4Addr::LOCALHOST.into()), settings.port());
    addresses.insert(own.clone(), own_address);

    // This machine may have been restored from a backup, so it catches up first.
    let mut met: BTreeSet<_> = addresses.keys().cloned().collect();
    for compared in ask_all(&identity, &addresses).await {
        met.extend(compared.met);
        let _ = authority.note(&compared.holder);
    }
    authority.revoke_in(register, node, met.contains(node))?;
    let saved = register.save();

    addresses.remove(node);
    let mut heard = call_all(&identity, &addresses, TELLING, |it| it.is_abreast && it.is_saved).await;
    heard.retain(|other, compared| other != own && compared.is_abreast);
    let charter = register.current();
    met.retain(|other| !charter.has_revoked(other));
    let members = authority.members(&charter).into_iter().chain(met);
    let unheard: BTreeSet<_> = members.filter(|member| member != own && !heard.contains_key(member)).collect();
    if let Err(error) = saved {
        let is_kept = heard.values().any(|compared| compared.is_saved);
        ensure!(is_kept, "no machine could save the revocation of {node}, so restarts would undo it: {error:#}");
        eprintln!("roam: this machine could not save the revocation, and will get it from the others: {error:#}");
    }
    ensure!(
        !heard.is_empty() || unheard.is_empty(),
        "no other member has heard that {node} is revoked, so it can still work with {}. They are told when this \
         machine reaches one. See `roam doctor`, and run this again",
        some_of(&unheard)
    );
    println!("{node} is revoked.");
    if heard.is_empty() {
        println!("This machine knows of no other member to tell.");
    } else {
        println!("These have heard: {}.", some_of(heard.keys()));
    }
    if !unheard.is_empty() {
        let names: Vec<_> = unheard.into_iter().map(|member| member.0).collect();
        println!("These have not, and learn it from the first member that they reach: {}.", names.join(", "));
    }
    Ok(())
}

/// Catches up with those of these nodes that answer.
pub async fn ask_all(identity: &Identity, addresses: &Addresses) -> Vec<Compared> {
    call_all(identity, addresses, ASKING, |_| true).await.into_values().collect()
}

/// Compares charters with each node until its answer `is_final`. Returns the last answer of each that gave any.
async fn call_all(
    identity: &Identity,
    addresses: &Addresses,
    patience: Duration,
    is_final: fn(&Compared) -> bool,
) -> BTreeMap<NodeId, Compared> {
    let call = async |(node, address)| {
        let (peer, mut last) = (Peer { node, address }, None);
        let calls = async {
            while let Ok(compared) = enrolment::compare(identity, &peer).await
                && !is_final(last.insert(compared))
            {
                sleep(PAUSE).await;
            }
        };
        let _ = timeout(patience, calls).await;
        Some((peer.node, last?))
    };
    stream::iter(addresses.clone())
        .map(call)
        .buffer_unordered(CALLS_AT_ONCE)
        .filter_map(std::future::ready)
        .collect()
        .await
}
