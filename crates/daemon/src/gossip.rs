//! Everything that the daemon says over UDP: membership, and the hints that placement lives on.

use std::cell::RefCell;
use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use roam_faults::Bug;
use roam_net::charter::Charter;
use roam_net::identity::Identity;
use roam_net::proof;
use roam_net::seal::{self, Opened, Seal};
use roam_protocol::local::{Advice, Destination};
use roam_protocol::membership::{Member, Members, ROUND, Record, Standing, Summary};
use roam_protocol::placement::Report;
use roam_protocol::{JobKey, NodeId, Peer};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::address::Twin;
use crate::floods::{Exempt, FloodFilter};
use crate::seeds;
use crate::{Daemon, Settings};

/// What fits in a packet of 1,500 bytes after the headers of IPv6 and UDP, and the seal.
const DATAGRAM_BYTES: usize = 1452 - seal::OVERHEAD_BYTES;
/// Rounds are short at first, so that a node which starts together with its seed joins at once.
const FIRST_ROUND: Duration = Duration::from_millis(50);
/// The most that one summary is answered with. A thousand members take three times as many.
const DATAGRAMS_OF_RECORDS: usize = 16;
/// How many members are told that this node stops.
const GOODBYES: usize = 8;
const POLL_TIMEOUT: Duration = Duration::from_millis(200);
/// How many addresses are being proved at a time, and how many proofs are remembered.
const MOST_PROVING: usize = 16;
const MOST_PROVED: usize = 32_768;

#[derive(Serialize, Deserialize)]
pub enum Datagram {
    Hints(Hints),
    /// Whoever learns of a member learns of its load too.
    Records(Vec<(Record, Option<Report>)>),
    /// The host would answer this job's claim differently now. It says so again until the job has asked.
    Prompt {
        host: NodeId,
        key: JobKey,
    },
    /// The sender holds a report of an earlier life of this node with this higher version: the node's clock has gone back.
    Outranked(u64),
}

#[derive(Serialize, Deserialize)]
pub struct Hints {
    pub from: Member,
    /// Where it was sent, from which a node with no peers of its own learns its address.
    to: SocketAddr,
    /// Only in the calls of a round and their answers, which also carry the reports of others.
    pub summary: Option<Summary>,
    answer_wanted: bool,
    /// The sender's own comes first.
    pub reports: Vec<Report>,
}

#[derive(Clone, Copy, PartialEq)]
enum Tell {
    OwnReport,
    /// The summary and others' reports as well.
    All,
}

pub struct Gossip {
    pub members: RefCell<Members>,
    pub random: RefCell<SmallRng>,
    pub twin: Twin,
    socket: UdpSocket,
    floods: Rc<FloodFilter>,
    seal: RefCell<Seal>,
    /// The nodes that a listing is waiting for.
    polled: RefCell<Vec<NodeId>>,
    heard: Notify,
    /// Addresses with another port than this node's.
    proving: RefCell<HashSet<SocketAddr>>,
    proved: RefCell<HashSet<SocketAddr>>,
}

impl Gossip {
    pub async fn new(settings: &Settings, socket: UdpSocket, identity: &Identity, generation: u64) -> Result<Gossip> {
        socket.writable().await?;
        let ip = match settings.address() {
            Some(ip) => ip,
            None => seeds::source_towards_any(&settings.peers).await.unwrap_or(Ipv4Addr::LOCALHOST.into()),
        };
        let own = Member { node: identity.node().clone(), address: SocketAddr::new(ip, settings.port()), generation };
        Ok(Gossip {
            members: RefCell::new(Members::new(own, u64::from_le_bytes(roam_net::random_bytes()))),
            random: RefCell::new(SmallRng::from_seed(roam_net::random_bytes())),
            floods: FloodFilter::new(&socket, Exempt::DatagramsFrom(settings.port()))?,
            twin: Twin::default(),
            socket,
            seal: RefCell::new(Seal::new(identity)),
            polled: RefCell::default(),
            heard: Notify::new(),
            proving: RefCell::default(),
            proved: RefCell::default(),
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
        let mut next_round = std::pin::pin!(sleep(Duration::ZERO));
        loop {
            tokio::select! {
                Ok((length, from)) = self.gossip.socket.recv_from(&mut buffer) => {
                    // A socket for both kinds of address shows those of IPv4 within IPv6.
                    self.unseal(SocketAddr::new(from.ip().to_canonical(), from.port()), &buffer[..length]);
                }
                () = &mut next_round => {
                    next_round.as_mut().reset(Instant::now() + (self.now() / 4).clamp(FIRST_ROUND, ROUND));
                    self.gossip_round();
                }
            }
            self.heed_charter();
            self.settle_members();
        }
    }

    pub fn leave_cluster(&self) {
        let members = self.gossip.members.borrow();
        for member in members.up().sample(&mut self.gossip.random.borrow_mut(), GOODBYES) {
            self.gossip.send(self.now(), member.address, &Datagram::Records(vec![(members.goodbye(), None)]));
        }
    }

    fn settle_members(&self) {
        let changes = self.gossip.members.borrow_mut().take_changes();
        for (node, up) in changes {
            tracing::debug!(%node, up, "a member changed");
            self.member_changed(&node, up);
        }
    }

    fn gossip_round(self: &Rc<Self>) {
        let calls = self.gossip.members.borrow_mut().round(self.now());
        // Gossip takes no certificate, so the node has to keep out of it by itself.
        if self.has_expired() {
            return;
        }
        calls.new.into_iter().for_each(|to| self.send_hints(to, Tell::All, true));
        calls.repeated.into_iter().for_each(|to| self.send_hints(to, Tell::OwnReport, true));
        if !calls.seeds {
            return;
        }
        if let Some(seed) = self.choose_seed() {
            spawn_local(self.clone().greet_seed(seed));
        }
        let is_missed =
            |node: &NodeId| self.gossip.members.borrow().get(node).is_none_or(|known| known.standing != Standing::Up);
        let missed = self.roster.choose(&mut self.gossip.random.borrow_mut(), is_missed);
        missed.into_iter().for_each(|address| self.greet(address));
    }

    /// Calls on a node that has not been heard lately, which may have another branch of the charter.
    fn greet(&self, address: SocketAddr) {
        self.send_hints(address, Tell::All, true);
        let own = self.gossip.members.borrow().own().peer();
        let hail = self.gossip.seal.borrow_mut().hail(address, &own);
        hail.iter().for_each(|sealed| self.gossip.send_sealed(address, sealed));
    }

    pub fn choose_seed(&self) -> Option<String> {
        self.settings.peers.iter().choose(&mut self.gossip.random.borrow_mut()).cloned()
    }

    async fn greet_seed(self: Rc<Self>, seed: String) {
        let is_stranger = |&address: &SocketAddr| {
            let members = self.gossip.members.borrow();
            members.own().address != address && members.up().all(|member| member.address != address)
        };
        if let Some(address) = seeds::look_up(seed).await.filter(is_stranger) {
            self.greet(address);
        }
    }

    fn send_hints(&self, to: SocketAddr, tell: Tell, answer_wanted: bool) {
        let reports = vec![self.own_report()];
        let mut members = self.gossip.members.borrow_mut();
        let summary = (tell == Tell::All).then(|| members.summary());
        let mut hints = Hints { from: members.own().clone(), to, summary, answer_wanted, reports };
        if tell == Tell::All {
            let room_bytes = DATAGRAM_BYTES.saturating_sub(encoded_bytes(&hints) + 2);
            hints.reports.extend(self.placing.node.borrow_mut().peer_reports.digest(room_bytes));
        }
        self.gossip.send(self.now(), to, &Datagram::Hints(hints));
    }

    /// Sends the records that a node with this summary may lack.
    fn send_differences(&self, to: SocketAddr, summary: &Summary) {
        let (members, placer) = (self.gossip.members.borrow(), self.placing.node.borrow());
        let records = members.differences(summary);
        let mut entries =
            records.map(|record| (record.clone(), placer.peer_reports.get(&record.member.node).cloned())).peekable();
        for _ in 0..DATAGRAMS_OF_RECORDS {
            let mut used_bytes = 3;
            let mut fits = |entry: &(Record, Option<Report>)| {
                used_bytes += encoded_bytes(entry);
                used_bytes <= DATAGRAM_BYTES
            };
            let batch: Vec<_> = std::iter::from_fn(|| entries.next_if(&mut fits)).collect();
            // One that no datagram holds, which only a hostile member can make, is passed over.
            if !batch.is_empty() {
                self.gossip.send(self.now(), to, &Datagram::Records(batch));
            } else if entries.next().is_none() {
                break;
            }
        }
    }

    /// Tells every member that the `earlier` charter is out of date.
    pub fn announce_charter(&self, earlier: &Charter) {
        let (members, foreigners) = (self.gossip.members.borrow(), self.versions.foreigners.borrow());
        let sealed = Seal::announce(earlier, &members.own().peer());
        let addresses =
            members.up().map(|member| member.address).chain(foreigners.values().map(|(address, _)| *address));
        addresses.for_each(|address| self.gossip.send_sealed(address, &sealed));
    }

    /// Whether this node may connect to the address on a member's word. That must not lead it to any service but roam, so
    /// another port than its own has to be proved first. Gossip repeats what is passed over meanwhile.
    fn may_call(self: &Rc<Self>, address: SocketAddr) -> bool {
        if address.port() == self.settings.port() || self.gossip.proved.borrow().contains(&address) {
            return true;
        }
        let mut proving = self.gossip.proving.borrow_mut();
        if proving.len() < MOST_PROVING && proving.insert(address) {
            spawn_local(self.clone().prove(address));
        }
        false
    }

    async fn prove(self: Rc<Self>, address: SocketAddr) {
        if proof::prove(&self.identity, address).await.is_ok() {
            let mut proved = self.gossip.proved.borrow_mut();
            if proved.len() >= MOST_PROVED {
                proved.clear();
            }
            proved.insert(address);
        }
        self.gossip.proving.borrow_mut().remove(&address);
    }

    fn unseal(self: &Rc<Self>, from: SocketAddr, sealed: &[u8]) {
        if self.has_expired() {
            return;
        }
        if let Some(answer) = proof::answer(&self.identity, sealed) {
            return self.gossip.send_sealed(from, &answer);
        }
        let own = self.gossip.members.borrow().own().peer();
        let opened = self.gossip.seal.borrow_mut().open(self.now(), from, sealed, &own);
        match opened {
            Opened::Contents(plain) => self.receive(from, &plain),
            Opened::Answer(to, sealed) => self.gossip.send_sealed(to, &sealed),
            // The source of a datagram can be forged.
            Opened::Outdated(_) | Opened::Foreign(..) if !self.may_call(from) => {}
            // A node that has met nobody does not know its own address.
            Opened::Outdated(peer) => drop(spawn_local(self.clone().compare_charters(Peer { address: from, ..peer }))),
            Opened::Foreign(peer, protocol) => {
                if self.note_foreigner(Peer { address: from, ..peer }, protocol) {
                    self.gossip.send_sealed(from, &self.gossip.seal.borrow().name_protocol(&own));
                }
            }
            Opened::Nothing => {
                self.gossip.floods.count(from.ip());
                tracing::debug!(%from, "a datagram was not from this cluster, or not fresh");
            }
        }
    }

    fn receive(self: &Rc<Self>, source: SocketAddr, plain: &[u8]) {
        self.note_gossip();
        let mut datagram = postcard::from_bytes(plain).ok();
        // A node that has met nobody does not know its own address. It learns it from the answer.
        if let Some(Datagram::Hints(Hints { from, .. })) = &mut datagram
            && from.address.ip().is_loopback()
            && !source.ip().is_loopback()
        {
            from.address = source;
        }
        match datagram {
            Some(Datagram::Records(entries)) => self.receive_records(source, entries),
            Some(Datagram::Hints(hints)) if hints.from.node != *self.node() && self.may_call(hints.from.address) => {
                self.receive_hints(hints)
            }
            Some(Datagram::Hints(hints)) if self.may_be_twin(&hints.from) => {
                self.gossip.twin.heard(self.now(), hints.from.address);
                if hints.answer_wanted {
                    self.send_hints(hints.from.address, Tell::OwnReport, false);
                }
            }
            Some(Datagram::Hints(_)) => {}
            Some(Datagram::Prompt { host, key }) => self.advise(key, Advice::Prompt(Destination::Node(host))),
            Some(Datagram::Outranked(version)) => self.placing.node.borrow_mut().outrank(version),
            None => tracing::debug!("a datagram was malformed"),
        }
    }

    /// It may also be this node before its address changed. Only a twin still speaks from there.
    fn may_be_twin(self: &Rc<Self>, member: &Member) -> bool {
        let own = self.gossip.members.borrow().own().address;
        let is_elsewhere = member.address != own && !member.address.ip().is_loopback() && !own.ip().is_loopback();
        member.node == *self.node() && is_elsewhere && self.may_call(member.address)
    }

    fn receive_hints(self: &Rc<Self>, hints: Hints) {
        let Hints { from, to, summary, answer_wanted, reports } = hints;
        let mut members = self.gossip.members.borrow_mut();
        if members.own().address.ip().is_loopback() && !to.ip().is_loopback() {
            members.change_address(to);
        }
        if let Some(held) = members.heard_from(&from) {
            self.gossip.send(self.now(), from.address, &Datagram::Records(vec![(held, None)]));
        }
        drop(members);
        let version = self.placing.node.borrow().peer_reports.get(&from.node).map_or(0, |report| report.version);
        if reports.first().is_some_and(|own| version > own.version) {
            self.gossip.send(self.now(), from.address, &Datagram::Outranked(version));
        }

        if Bug::LateNews.is_planted() || (Bug::LateGossip.is_planted() && summary.is_some()) {
            self.hear_late(reports);
        } else {
            self.hear_reports(reports);
        }
        summary.iter().for_each(|summary| self.send_differences(from.address, summary));
        if answer_wanted {
            self.send_hints(from.address, if summary.is_some() { Tell::All } else { Tell::OwnReport }, false);
        }
        self.gossip.polled.borrow_mut().retain(|node| *node != from.node);
        self.gossip.heard.notify_waiters();
    }

    fn receive_records(self: &Rc<Self>, source: SocketAddr, mut entries: Vec<(Record, Option<Report>)>) {
        entries.retain(|(record, _)| record.member.node == *self.node() || self.may_call(record.member.address));
        if let Some((record, _)) = entries.iter().find(|(record, _)| self.may_be_twin(&record.member)) {
            self.send_hints(record.member.address, Tell::OwnReport, true);
        }
        let mut members = self.gossip.members.borrow_mut();
        let generation = members.own().generation;
        for (record, report) in entries {
            let (node, was_up) = (record.member.node.clone(), members.is_up(&record.member.node));
            members.merge(record);
            if let Some(report) = report.filter(|report| report.node == node && !was_up && members.is_up(&node)) {
                self.placing.tell(|placer| placer.meet(self.now(), report));
            }
        }
        let has_denied = members.own().generation != generation;
        drop(members);
        if has_denied {
            self.send_hints(source, Tell::OwnReport, false);
        }
    }

    /// Only for a benchmark, in a build with planted bugs.
    fn hear_late(self: &Rc<Self>, reports: Vec<Report>) {
        let daemon = self.clone();
        spawn_local(async move {
            sleep(roam_faults::LATENESS).await;
            daemon.hear_reports(reports);
        });
    }

    /// Asks nodes for their reports, and waits a moment for them.
    pub async fn poll_members(&self, members: Vec<Member>) {
        members.iter().for_each(|member| self.send_hints(member.address, Tell::OwnReport, true));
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
            self.send_hints(address, Tell::OwnReport, false);
        }
    }

    pub fn send_prompt(&self, home: &NodeId, key: JobKey) {
        if let Some(address) = self.address_of(home) {
            self.gossip.send(self.now(), address, &Datagram::Prompt { host: self.node().clone(), key });
        }
    }

    fn address_of(&self, node: &NodeId) -> Option<SocketAddr> {
        self.gossip.members.borrow().get(node).map(|known| known.member.address)
    }
}

fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("it is plain data")
}
