//! Who is in the cluster, by SWIM (the `foca` crate). This file sends nothing itself: `gossip` carries its packets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use foca::{AccumulatingRuntime, Foca, NoCustomBroadcast, OwnedNotification, PostcardCodec, Timer};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use roam_protocol::{NodeId, Peer};
use serde::{Deserialize, Serialize};

use crate::state::unix_millis;

/// One incarnation of a node. Once declared down it stays so, and the node comes back as a later one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub address: SocketAddr,
    pub generation: u64,
}

impl Member {
    pub fn peer(&self) -> Peer {
        Peer { node: self.node.clone(), address: self.address }
    }

    fn successor(&self) -> Member {
        Member { generation: unix_millis().max(self.generation.saturating_add(1)), ..self.clone() }
    }
}

impl foca::Identity for Member {
    type Addr = NodeId;

    fn renew(&self) -> Option<Member> {
        Some(self.successor())
    }

    fn addr(&self) -> NodeId {
        self.node.clone()
    }

    fn win_addr_conflict(&self, other: &Member) -> bool {
        self.generation > other.generation
    }
}

pub struct Known {
    pub member: Member,
    pub up: bool,
}

/// What has come of the calls since the last [`Members::outcome`].
#[derive(Default)]
pub struct Outcome {
    pub packets: Vec<(SocketAddr, Vec<u8>)>,
    pub came_up: Vec<NodeId>,
    pub went_down: Vec<NodeId>,
}

pub struct Members {
    foca: Foca<Member, PostcardCodec, SmallRng, NoCustomBroadcast>,
    runtime: AccumulatingRuntime<Member>,
    timers: BinaryHeap<Reverse<(Duration, Timer<Member>)>>,
    /// Every other node that has been heard of.
    known: BTreeMap<NodeId, Known>,
    packet_bytes: NonZeroUsize,
}

impl Members {
    pub fn new(own: Member, packet_bytes: NonZeroUsize) -> Members {
        let random = SmallRng::from_seed(roam_net::random_bytes());
        let foca = Foca::new(own, config(0, packet_bytes), random, PostcardCodec);
        Members {
            foca,
            runtime: AccumulatingRuntime::new(),
            timers: BinaryHeap::new(),
            known: BTreeMap::new(),
            packet_bytes,
        }
    }

    pub fn own(&self) -> &Member {
        self.foca.identity()
    }

    pub fn get(&self, node: &NodeId) -> Option<&Known> {
        self.known.get(node)
    }

    pub fn others(&self) -> impl Iterator<Item = &Known> {
        self.known.values()
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> {
        self.others().filter(|known| known.up).map(|known| &known.member)
    }

    pub fn count_up(&self) -> usize {
        self.foca.num_members()
    }

    pub fn receive(&mut self, packet: &[u8]) {
        note(self.foca.handle_data(packet, &mut self.runtime));
    }

    /// Adds those that are news. With `spread`, the cluster is told too.
    pub fn meet(&mut self, members: impl IntoIterator<Item = Member>, spread: bool) {
        let own = self.own().node.clone();
        let is_news = |member: &Member| {
            member.node != own
                && self.known.get(&member.node).is_none_or(|old| old.member.generation < member.generation)
        };
        let news = members.into_iter().filter(is_news).map(foca::Member::alive);
        note(self.foca.apply_many(news, spread, &mut self.runtime));
    }

    /// Calls on a node that was declared down. If it was only cut off, both come back as new incarnations.
    pub fn call_on(&mut self, member: Member) {
        note(self.foca.announce(member, &mut self.runtime));
    }

    /// Declares a node down without waiting for it to miss its probes.
    pub fn expel(&mut self, node: &NodeId) {
        let down = self.known.get(node).map(|known| foca::Member::down(known.member.clone()));
        note(self.foca.apply_many(down.into_iter(), false, &mut self.runtime));
    }

    pub fn change_address(&mut self, address: SocketAddr) {
        note(self.foca.change_identity(Member { address, ..self.own().successor() }, &mut self.runtime));
    }

    /// Takes a generation above this one, unless it has it already.
    pub fn outrank(&mut self, generation: u64) {
        if generation > self.own().generation {
            let own = Member { generation: generation.saturating_add(1), ..self.own().clone() };
            note(self.foca.change_identity(own, &mut self.runtime));
        }
    }

    pub fn leave(&mut self) {
        note(self.foca.leave_cluster(&mut self.runtime));
    }

    pub fn next_timer(&self) -> Option<Duration> {
        self.timers.peek().map(|Reverse((due, _))| *due)
    }

    pub fn fire_timers(&mut self, now: Duration) {
        while self.next_timer().is_some_and(|due| due <= now)
            && let Some(Reverse((_, timer))) = self.timers.pop()
        {
            note(self.foca.handle_timer(timer, &mut self.runtime));
        }
    }

    pub fn outcome(&mut self, now: Duration) -> Outcome {
        let mut outcome = Outcome::default();
        while let Some((to, packet)) = self.runtime.to_send() {
            outcome.packets.push((to.address, packet.to_vec()));
        }
        while let Some((delay, timer)) = self.runtime.to_schedule() {
            self.timers.push(Reverse((now + delay, timer)));
        }
        while let Some(notification) = self.runtime.to_notify() {
            let (member, up) = match notification {
                OwnedNotification::MemberUp(member) => (member, true),
                OwnedNotification::MemberDown(member) => (member, false),
                OwnedNotification::Rename(_, member) => {
                    let up = self.get(&member.node).is_some_and(|known| known.up);
                    (member, up)
                }
                _ => continue,
            };
            if member.node != self.own().node {
                tracing::debug!(node = %member.node, up, "a member changed");
                if up { &mut outcome.came_up } else { &mut outcome.went_down }.push(member.node.clone());
                self.known.insert(member.node.clone(), Known { member, up });
            }
        }
        if !outcome.came_up.is_empty() {
            note(self.foca.set_config(config(self.count_up(), self.packet_bytes)));
        }
        outcome
    }
}

fn config(others: usize, packet_bytes: NonZeroUsize) -> foca::Config {
    let mut config = foca::Config::new_lan(NonZeroU32::MIN.saturating_add(others as u32));
    config.max_packet_size = packet_bytes;
    // `gossip` does both better: it fetches a whole list at once, and it also calls when no member at all is up.
    config.periodic_announce = None;
    config.periodic_announce_to_down_members = None;
    config
}

fn note(result: Result<(), foca::Error>) {
    if let Err(error) = result {
        tracing::debug!(%error, "membership");
    }
}
