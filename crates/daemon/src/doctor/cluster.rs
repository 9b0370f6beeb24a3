//! The checks of this node's place in its cluster.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use roam_net::enrolment::{self, Authority, Term};
use roam_net::identity::Identity;
use roam_net::link::{self, Door};
use roam_net::version::Protocol;
use roam_net::{frame, proof};
use roam_protocol::Peer;
use roam_protocol::listing::{NodeRow, NodeState};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Findings;
use crate::cpus::BASELINES;
use crate::peers::{Request, Response};
use crate::trouble::some_of;
use crate::{Settings, roster};

/// So many nodes that are up are called on, and as many that are down.
const SAMPLE: usize = 16;
/// So many are challenged. Each takes one of the few ports that the daemon needs too.
const PROOFS: usize = 3;
const ANSWER_PORTS: &str = "288 to 307";
const PATIENCE: Duration = Duration::from_secs(12);

pub fn certificate(found: &mut Findings, settings: &Settings) -> Option<Identity> {
    if !enrolment::is_member(&settings.identity()) {
        found.fail("this node is in no cluster; found one with `roam init`, or `roam join` one");
        return None;
    } else if !rustix::process::geteuid().is_root() {
        found.warn("only root can check it, and the peers; use sudo");
        return None;
    }
    let anew = "remove node.pem, `roam revoke` the node, and join with a new token";
    let identity =
        Identity::load(&settings.identity()).inspect_err(|error| found.fail(format!("{error:#}; {anew}"))).ok()?;
    let days = |term: &Term| term.left().as_secs() / (24 * 3600);
    match (identity.check(), identity.term()) {
        (_, Some(term)) if term.left().is_zero() => {
            let remedy = if term.first_node == *identity.node() { "start the daemon, which renews it" } else { anew };
            found.fail(format!("it has expired; correct this machine's clock if that is ahead, or {remedy}"));
            return None;
        }
        (Err(error), _) => found.fail(format!("{error:#}; {anew}")),
        (_, Some(term)) if term.left() < term.lifetime / 5 * 2 => found.warn(format!(
            "it has {} days left, and should have been renewed; have the daemon run here and on {}",
            days(&term),
            term.first_node
        )),
        (_, Some(term)) => {
            found.ok(format!("it names {}, has {} days left, and is renewed in time", identity.node(), days(&term)))
        }
        (_, None) => found.ok(format!("it names {}, and never expires", identity.node())),
    }
    Some(identity)
}

pub fn daemon(found: &mut Findings, nodes: &Result<Vec<NodeRow>>) {
    if let Some((name, twin)) = nodes.iter().flatten().find_map(|row| Some((&row.name, row.twin?))) {
        found.fail(format!(
            "the machine at {} is {name} too, as after copying a disk; on one of the two remove node.pem, and join under another name",
            twin.ip()
        ));
    }
    let own = nodes.as_ref().map(|nodes| nodes.iter().find(|row| row.this_node).map(|row| row.state));
    match own {
        Err(error) => found.fail(format!("{error:#}")),
        Ok(Some(NodeState::Draining)) => found.warn("it is draining, and takes no guests; `roam undrain` ends that"),
        Ok(_) => found.ok(format!("it is running, and speaks protocol {}", Protocol::own())),
    }
}

pub fn cpus(found: &mut Findings, nodes: &[NodeRow]) {
    let up: Vec<_> = nodes.iter().filter(|row| !row.this_node && row.state != NodeState::Down).collect();
    let misfits: Vec<_> = up.iter().copied().filter(|row| !row.fits).collect();
    let fitting = up.len() - misfits.len();
    let tally = format!("other nodes that fit this home: {fitting} of {}", up.len());
    let count = |baseline| up.iter().filter(|row| row.baselines.iter().any(|fit| fit == baseline)).count();
    // Of equals this takes the last.
    let best = BASELINES.into_iter().rev().max_by_key(|baseline| count(*baseline)).filter(|best| count(best) > fitting);
    match best {
        _ if up.is_empty() => {}
        _ if misfits.is_empty() => found.ok(tally),
        Some(best) => found.warn(format!("{tally}; `baseline = \"{best}\"` here would make it {}", count(best))),
        None => found.warn(format!("{tally}; no plain baseline adds {}, and `roam move` says why", names(&misfits))),
    }
}

/// `nodes` is empty if no daemon runs.
pub async fn peers(found: &mut Findings, settings: &Settings, identity: &Identity, nodes: &[NodeRow]) {
    let others = nodes.iter().filter(|row| !row.this_node);
    let (foreign, alike): (Vec<_>, Vec<_>) = others.partition(|row| row.other_protocol.is_some());
    let (down, up): (Vec<_>, Vec<_>) = alike.into_iter().partition(|row| row.state == NodeState::Down);
    if !foreign.is_empty() {
        found
            .warn(format!("another protocol is spoken by {}; install one version of roam everywhere", names(&foreign)));
    }

    let visits = join_all(up.iter().take(SAMPLE).chain(down.iter().take(SAMPLE)).map(async |row| {
        let late = |_| Err(ErrorKind::TimedOut.into());
        (*row, timeout(PATIENCE, visit(identity, row)).await.unwrap_or_else(late))
    }));
    let (mut no_udp, mut no_tcp, mut no_way_back) = (Vec::new(), Vec::new(), Vec::new());
    let proofs = join_all(up.iter().take(PROOFS).map(|row| proof::prove(identity, row.address)));
    let (visits, proofs) = tokio::join!(visits, proofs);
    if proofs.iter().all(Result::is_err) && visits.iter().take(proofs.len()).any(|(_, outcome)| outcome.is_ok()) {
        found.fail(format!("no node's answer reaches this one; open UDP ports {ANSWER_PORTS} here"));
    }
    for (row, outcome) in visits {
        match (row.state == NodeState::Down, outcome) {
            (true, Ok(_)) | (_, Ok(Response::CalledBack { is_heard: false, .. })) => no_udp.push(row),
            (false, Err(_)) => no_tcp.push(row),
            (false, Ok(Response::CalledBack { by_tcp: false, .. })) => no_way_back.push(row),
            _ => {}
        }
    }
    let port = settings.port();
    for (rows, trouble, remedy) in [
        (&no_udp, "TCP but no gossip reaches", format!("open UDP port {port} at both ends")),
        (&no_tcp, "gossip but no TCP reaches", format!("open TCP port {port} there")),
        (
            &no_way_back,
            "this node cannot be called by",
            format!("open TCP port {port} here, or set `address`, or open UDP ports {ANSWER_PORTS} there"),
        ),
    ] {
        if !rows.is_empty() {
            found.fail(format!("{trouble} {}; {remedy}", names(rows)));
        }
    }

    let is_alone = up.is_empty() && foreign.is_empty() && no_udp.is_empty();
    let (authority, charter) = (Authority::open(&settings.identity()), identity.register().current());
    // The certificates in an old backup may have been renewed since.
    let known = |authority: Authority| {
        authority.members(&charter).into_iter().chain(roster::read(settings, identity).into_keys())
    };
    let mut members = BTreeSet::from_iter(authority.into_iter().flat_map(known));
    members.retain(|member| member != identity.node());
    if is_alone && !members.is_empty() && !nodes.is_empty() {
        found.fail(format!(
            "this is the first machine, and it hears none of {}, so no revocation would reach them; start one, or name one in `peers`",
            some_of(&members)
        ));
    }
    if is_alone && !settings.peers.is_empty() {
        loneliness(found, settings, !nodes.is_empty()).await;
    } else {
        found.or_ok(format!("others up: {}; down: {}", up.len(), down.len()));
    }
}

/// Asks a node whether it hears this one, and to call it.
async fn visit(identity: &Identity, row: &NodeRow) -> io::Result<Response> {
    let mut stream = link::dial(identity, &Peer { node: row.name.clone(), address: row.address }, Door::Daemon).await?;
    frame::write(&mut stream, &Request::CallBack).await?;
    frame::read(&mut stream, 64).await
}

async fn loneliness(found: &mut Findings, settings: &Settings, daemon_runs: bool) {
    let answers = join_all(settings.peers.iter().map(async |seed| {
        let connect = async { TcpStream::connect(seed).await.or(TcpStream::connect((&**seed, roam_net::PORT)).await) };
        timeout(PATIENCE / 3, connect).await.is_ok_and(|socket| socket.is_ok()).then_some(seed)
    }));
    let port = settings.port();
    match answers.await.into_iter().flatten().next() {
        None => found.fail(format!(
            "none of {} answers; start their daemons, open TCP and UDP port {port}, or set other `peers`",
            settings.peers.join(", ")
        )),
        Some(seed) if daemon_runs => found.fail(format!(
            "{seed} takes calls, but no gossip comes; open UDP port {port}, or if this node was revoked, enrol it anew"
        )),
        Some(seed) => found.ok(format!("{seed} takes calls")),
    }
}

fn names(rows: &[&NodeRow]) -> String {
    some_of(rows.iter().map(|row| &row.name))
}
