//! Everything that the daemon says over UDP: membership, and the hints that placement lives on.

use std::cell::{Cell, RefCell};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use roam_net::identity::Identity;
use roam_net::seal::{self, Opened, Seal};
use roam_protocol::local::Advice;
use roam_protocol::placement::{Allowance, Report};
use roam_protocol::{JobKey, NodeId, Peer};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::members::{Member, Members};
use crate::{Daemon, Settings, trouble};

/// What fits in a packet of 1,500 bytes after the headers of IPv6 and UDP, and the seal.
const DATAGRAM_BYTES: usize = 1452 - seal::OVERHEAD_BYTES;
const SWIM_BYTES: NonZeroUsize = NonZeroUsize::new(DATAGRAM_BYTES - 8).unwrap();
const ROUND: Duration = Duration::from_millis(500);
/// Rounds are short at first, so that a node which starts together with its seed joins at once.
const FIRST_ROUND: Duration = Duration::from_millis(50);
/// Every so many rounds a node calls on one that it has lost, in case a cut has healed.
const ROUNDS_PER_CALL: u64 = 3;
const POLL_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub enum Datagram {
    Swim(Vec<u8>),
    Hints(Hints),
    Allowance {
        host: NodeId,
        key: JobKey,
        allowance: Allowance,
    },
    /// The sender knows of an earlier life of this node that had higher numbers: the node's clock has gone back.
    Outranked {
        generation: u64,
        version: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Hints {
    pub from: Member,
    /// Where it was sent, from which a node with no peers of its own learns its address.
    to: SocketAddr,
    /// How many nodes the sender knows to be up. One who knows of fewer asks for the list.
    members: u32,
    answer_wanted: bool,
    /// The sender's own comes first.
    pub reports: Vec<Report>,
}

pub struct Gossip {
    pub members: RefCell<Members>,
    pub random: RefCell<SmallRng>,
    socket: UdpSocket,
    seal: RefCell<Seal>,
    /// When the list of members may be fetched again.
    next_fetch: Cell<Duration>,
    /// The nodes that a listing is waiting for.
    polled: RefCell<Vec<NodeId>>,
    heard: Notify,
}

impl Gossip {
    pub async fn bind(settings: &Settings, identity: &Identity, generation: u64) -> Result<Gossip> {
        let any = settings.listening_address();
        let socket =
            UdpSocket::bind(any).await.map_err(|error| anyhow!(trouble::listening("UDP", any, "port", &error)))?;
        socket.writable().await?;
        let routed = || settings.peers.iter().filter_map(|seed| resolve(seed)).find_map(source_towards);
        let ip = settings.address.or_else(routed).unwrap_or(Ipv4Addr::LOCALHOST.into());
        let own = Member { node: identity.node().clone(), address: SocketAddr::new(ip, settings.port()), generation };
        Ok(Gossip {
            members: RefCell::new(Members::new(own, SWIM_BYTES)),
            random: RefCell::new(SmallRng::from_seed(roam_net::random_bytes())),
            socket,
            seal: RefCell::new(Seal::new(identity)),
            next_fetch: Cell::default(),
            polled: RefCell::default(),
            heard: Notify::new(),
        })
    }

    fn send(&self, now: Duration, to: SocketAddr, datagram: &Datagram) {
        let plain = postcard::to_stdvec(datagram).expect("a datagram is plain data");
        self.send_sealed(to, &self.seal.borrow_mut().close(now, to, plain));
    }

    fn send_sealed(&self, to: SocketAddr, sealed: &[u8]) {
        // Straight to the kernel: like any other datagram, one that does not fit in the buffer is lost.
        let _ = rustix::net::sendto(&self.socket, sealed, rustix::net::SendFlags::DONTWAIT, &to);
    }
}

impl Daemon {
    pub async fn gossip(self: Rc<Self>) {
        let mut buffer = vec![0; 2 * DATAGRAM_BYTES];
        let (mut round, mut next_round) = (0, Duration::ZERO);
        loop {
            let due = self.gossip.members.borrow().next_timer().map_or(next_round, |due| due.min(next_round));
            tokio::select! {
                Ok((length, from)) = self.gossip.socket.recv_from(&mut buffer) => self.unseal(from, &buffer[..length]),
                () = sleep(due.saturating_sub(self.now())) => self.gossip.members.borrow_mut().fire_timers(self.now()),
            }
            if self.now() >= next_round {
                self.gossip_round(round);
                round += 1;
                next_round = self.now() + (self.now() / 4).clamp(FIRST_ROUND, ROUND);
            }
            self.heed_own_charter();
            self.settle_members();
        }
    }

    pub fn leave_cluster(&self) {
        self.gossip.members.borrow_mut().leave();
        self.settle_members();
    }

    /// Carries out what membership has decided.
    pub fn settle_members(&self) {
        let outcome = self.gossip.members.borrow_mut().outcome(self.now());
        for (to, packet) in outcome.packets {
            self.gossip.send(self.now(), to, &Datagram::Swim(packet));
        }
        outcome.went_down.iter().for_each(|node| self.member_changed(node, false));
        outcome.came_up.iter().for_each(|node| self.member_changed(node, true));
    }

    fn gossip_round(self: &Rc<Self>, round: u64) {
        let listener = self.gossip.members.borrow().up().choose(&mut self.gossip.random.borrow_mut()).cloned();
        if let Some(listener) = &listener {
            self.send_hints(listener.address, false, true);
        }
        if listener.is_some() && !round.is_multiple_of(ROUNDS_PER_CALL) {
            return;
        }
        let (mut members, mut random) = (self.gossip.members.borrow_mut(), self.gossip.random.borrow_mut());
        if let Some(lost) = members.others().filter(|known| !known.up).choose(&mut random) {
            let lost = lost.member.clone();
            members.call_on(lost);
        }
        if let Some(seed) = self.settings.peers.iter().choose(&mut random).cloned() {
            spawn_local(self.clone().greet_seed(seed));
        }
    }

    async fn greet_seed(self: Rc<Self>, seed: String) {
        let address = match parse_address(&seed) {
            Some(address) => Some(address),
            None => tokio::task::spawn_blocking(move || resolve(&seed)).await.ok().flatten(),
        };
        let is_stranger = |&address: &SocketAddr| {
            let members = self.gossip.members.borrow();
            members.own().address != address && members.up().all(|member| member.address != address)
        };
        if let Some(address) = address.filter(is_stranger) {
            self.send_hints(address, true, false);
        }
    }

    /// Sends this node's report and, with `hearsay`, as many others as fit.
    fn send_hints(&self, to: SocketAddr, answer_wanted: bool, hearsay: bool) {
        let reports = vec![self.own_report()];
        let members = self.gossip.members.borrow();
        let mut hints =
            Hints { from: members.own().clone(), to, members: members.count_up() as u32, answer_wanted, reports };
        if hearsay {
            let used_bytes = postcard::to_stdvec(&hints).map_or(0, |bytes| bytes.len()) + 2;
            hints
                .reports
                .extend(self.placing.placer.borrow_mut().board.digest(DATAGRAM_BYTES.saturating_sub(used_bytes)));
        }
        self.gossip.send(self.now(), to, &Datagram::Hints(hints));
    }

    /// Tells every member that its `edition` of the charter is out of date.
    pub fn announce_charter(&self, edition: u16) {
        let members = self.gossip.members.borrow();
        let sealed = self.gossip.seal.borrow().announce(edition, &members.own().peer());
        members.up().for_each(|member| self.gossip.send_sealed(member.address, &sealed));
    }

    fn unseal(self: &Rc<Self>, from: SocketAddr, sealed: &[u8]) {
        let own = self.gossip.members.borrow().own().peer();
        let opened = self.gossip.seal.borrow_mut().open(self.now(), from, sealed, &own);
        match opened {
            Opened::Contents(plain) => self.receive(&plain),
            Opened::Answer(to, sealed) => self.gossip.send_sealed(to, &sealed),
            // A node that has met nobody does not know its own address.
            Opened::Outdated(peer) => drop(spawn_local(self.clone().fetch_charter(Peer { address: from, ..peer }))),
            Opened::Foreign(peer, protocol) => {
                if self.note_foreigner(Peer { address: from, ..peer }, protocol) {
                    self.gossip.send_sealed(from, &self.gossip.seal.borrow().name_protocol(&own));
                }
            }
            Opened::Nothing => tracing::debug!(%from, "a datagram was not from this cluster, or not fresh"),
        }
    }

    fn receive(self: &Rc<Self>, plain: &[u8]) {
        match postcard::from_bytes(plain).ok() {
            Some(Datagram::Swim(packet)) => self.gossip.members.borrow_mut().receive(&packet),
            Some(Datagram::Hints(hints)) if hints.from.node != *self.node() => self.receive_hints(hints),
            Some(Datagram::Hints(_)) => {}
            Some(Datagram::Allowance { host, key, allowance }) => {
                self.advise(key, Advice::Allowance(host, allowance));
            }
            Some(Datagram::Outranked { generation, version }) => {
                self.gossip.members.borrow_mut().outrank(generation);
                self.placing.placer.borrow_mut().outrank(version);
            }
            None => tracing::debug!("a datagram was malformed"),
        }
    }

    fn receive_hints(self: &Rc<Self>, hints: Hints) {
        let Hints { from, to, members: known_to_sender, answer_wanted, reports } = hints;
        let mut members = self.gossip.members.borrow_mut();
        if members.own().address.ip().is_loopback() && !to.ip().is_loopback() {
            members.change_address(to);
        }
        members.meet([from.clone()], true);
        let generation = members.get(&from.node).map_or(0, |known| known.member.generation);
        let version = self.placing.placer.borrow().board.get(&from.node).map_or(0, |report| report.version);
        if generation > from.generation || reports.first().is_some_and(|own| version > own.version) {
            self.gossip.send(self.now(), from.address, &Datagram::Outranked { generation, version });
        }
        let knows_less = members.count_up() < known_to_sender as usize;
        drop(members);
        self.settle_members();

        self.hear_reports(reports);
        if answer_wanted {
            self.send_hints(from.address, false, false);
        }
        if knows_less && self.now() >= self.gossip.next_fetch.get() {
            // Soon after the start the list is growing fast. Later a difference is mostly news that is under way.
            let pause = (self.now() / 2).clamp(2 * FIRST_ROUND, 10 * ROUND);
            self.gossip.next_fetch.set(self.now() + pause);
            spawn_local(self.clone().fetch_members(from.peer()));
        }
        self.gossip.polled.borrow_mut().retain(|node| *node != from.node);
        self.gossip.heard.notify_waiters();
    }

    /// Asks nodes for their reports, and waits a moment for them.
    pub async fn poll_members(&self, members: Vec<Member>) {
        members.iter().for_each(|member| self.send_hints(member.address, true, false));
        self.gossip.polled.replace(members.into_iter().map(|member| member.node).collect());
        let answered = async {
            while !self.gossip.polled.borrow().is_empty() {
                self.gossip.heard.notified().await;
            }
        };
        let _ = timeout(POLL_TIMEOUT, answered).await;
    }

    pub fn send_report(&self, to: &NodeId) {
        if let Some(address) = self.address_of(to) {
            self.send_hints(address, false, false);
        }
    }

    pub fn send_allowance(&self, home: &NodeId, key: JobKey, allowance: Allowance) {
        if let Some(address) = self.address_of(home) {
            self.gossip.send(self.now(), address, &Datagram::Allowance { host: self.node().clone(), key, allowance });
        }
    }

    fn address_of(&self, node: &NodeId) -> Option<SocketAddr> {
        self.gossip.members.borrow().get(node).map(|known| known.member.address)
    }
}

fn parse_address(seed: &str) -> Option<SocketAddr> {
    seed.parse().or_else(|_| seed.parse().map(|ip| SocketAddr::new(ip, roam_net::PORT))).ok()
}

/// May block, to look up a name.
fn resolve(seed: &str) -> Option<SocketAddr> {
    let look_up = || seed.to_socket_addrs().or_else(|_| (seed, roam_net::PORT).to_socket_addrs());
    parse_address(seed).or_else(|| look_up().ok()?.min_by_key(SocketAddr::is_ipv6))
}

/// The address that packets to `peer` would come from. Nothing is sent.
fn source_towards(peer: SocketAddr) -> Option<IpAddr> {
    let socket = std::net::UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect(peer).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
