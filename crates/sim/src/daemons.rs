//! Nodes, and what a daemon does around the placement code.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roam_protocol::local::{Advice, Destination};
use roam_protocol::placement::{Claim, Grant, Report};
use roam_protocol::{JobKey, NodeId};
use roam_sched::node::{self, Limits, Step};

use crate::model::Job;
use crate::{Cluster, Hardware, World};

const GOSSIP_ROUND: Duration = Duration::from_millis(500);
/// A daemon gives up on a claim after this long.
const CLAIM_PATIENCE: Duration = Duration::from_secs(2);
const DIGEST_BYTES: usize = 1300;

pub struct Node {
    pub placer: node::Node,
    /// How many threads its owner keeps busy.
    pub owner_threads: u32,
    /// The work that it does in a second of CPU time.
    pub(crate) speed: f64,
    pub(crate) hardware: Hardware,
    pub(crate) is_up: bool,
    /// In the last step: the cores that were busy, those that bytes took, and the part of that which was for guests.
    pub(crate) busy_cores: f64,
    pub(crate) copying: f64,
    pub(crate) copying_for_guests: f64,
    /// Sent and received in the last step.
    pub(crate) link_bytes: [f64; 2],
    /// Since the daemon last measured: the CPU time of its own programs, and of each job's guests.
    pub(crate) own_cpu: f64,
    pub(crate) guests_cpu: BTreeMap<usize, f64>,
    pub(crate) used_bytes: u64,
    /// The number and the memory of each job's guests, by the index of the job.
    pub(crate) guests: BTreeMap<usize, (u32, u64)>,
    /// The jobs whose files it has, or is fetching.
    pub(crate) warm: BTreeSet<usize>,
    known: BTreeSet<usize>,
    has_news: bool,
    last_tick: Duration,
    next_round: Duration,
}

pub(crate) enum Message {
    Reports(Vec<Report>),
    Claim(JobKey, Claim, Report),
    Answer(JobKey, Option<Grant>, Report),
    NoAnswer(JobKey, NodeId),
    Prompt(JobKey, NodeId),
    /// From membership.
    Dead(usize),
}

pub(crate) fn name_of(index: usize) -> NodeId {
    NodeId(format!("n{index}"))
}

pub(crate) fn index_of(node: &NodeId) -> usize {
    node.0[1..].parse().expect("every node is named by `name_of`")
}

fn boot(index: usize, hardware: Hardware, now: Duration, random: &mut fastrand::Rng) -> node::Node {
    let total_bytes = hardware.memory_bytes;
    let limits = Limits { slots: hardware.cores, reserve_cores: 0, total_bytes, reserve_bytes: total_bytes / 8 };
    node::Node::new(name_of(index), limits, 0, 1 + now.as_micros() as u64, random.u64(..))
}

impl Node {
    pub(crate) fn new(index: usize, cluster: &Cluster, random: &mut fastrand::Rng) -> Node {
        let hardware = cluster.hardware_of(index);
        Node {
            placer: boot(index, hardware, Duration::ZERO, random),
            owner_threads: 0,
            speed: cluster.speed_ratio.powf(random.f64() - 0.5),
            hardware,
            is_up: true,
            busy_cores: 0.0,
            copying: 0.0,
            copying_for_guests: 0.0,
            link_bytes: [0.0; 2],
            guests_cpu: BTreeMap::new(),
            own_cpu: 0.0,
            used_bytes: 0,
            guests: BTreeMap::new(),
            warm: BTreeSet::new(),
            known: BTreeSet::new(),
            has_news: false,
            last_tick: Duration::ZERO,
            next_round: GOSSIP_ROUND.mul_f64(random.f64()),
        }
    }

    pub(crate) fn with_news(&mut self) -> &mut node::Node {
        self.has_news = true;
        &mut self.placer
    }
}

impl World {
    pub(crate) fn introduce_nodes(&mut self) {
        let reports: Vec<Report> = self.nodes.iter_mut().map(|node| node.placer.report(self.now).clone()).collect();
        for node in &mut self.nodes {
            reports.iter().for_each(|report| node.placer.meet(self.now, report.clone()));
        }
    }

    /// Boots a node that has crashed, with a daemon that remembers nothing.
    pub fn restart(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        if !std::mem::replace(&mut node.is_up, true) {
            node.placer = boot(index, node.hardware, now, &mut self.random);
            (node.last_tick, node.next_round, node.own_cpu) = (now, now, 0.0);
            let report = node.placer.report(now).clone();
            for other in 0..self.nodes.len() {
                if other != index && self.nodes[other].is_up {
                    let theirs = self.nodes[other].placer.report(now).clone();
                    self.nodes[other].with_news().meet(now, report.clone());
                    self.nodes[index].with_news().meet(now, theirs);
                }
            }
        }
    }

    pub(crate) fn announce_death(&mut self, dead: usize, delay: Duration) {
        (0..self.nodes.len()).for_each(|node| self.send(node, delay, Message::Dead(dead)));
    }

    fn measure_memory(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.known.extend(node.guests.keys());
        for &job in &node.known {
            let (guests, bytes) = node.guests.get(&job).copied().unwrap_or_default();
            node.placer.ledger.set_use(self.jobs[job].key, &name_of(self.jobs[job].home), guests, bytes);
        }
        node.known.retain(|job| node.guests.contains_key(job));
        node.placer.ledger.set_available(node.hardware.memory_bytes.saturating_sub(node.used_bytes));
    }

    pub(crate) fn tick_daemon(&mut self, index: usize) {
        if !self.nodes[index].is_up {
            return;
        }
        let (now, interval) = (self.now, self.now - self.nodes[index].last_tick);
        if interval >= self.nodes[index].placer.tick_period() {
            self.measure_memory(index);
            let node = &mut self.nodes[index];
            let own_load = (std::mem::take(&mut node.own_cpu) / interval.as_secs_f64()) as f32;
            let guests_cpu = std::mem::take(&mut node.guests_cpu);
            for job in node.guests.keys() {
                let cores = guests_cpu.get(job).map_or(0.0, |seconds| seconds / interval.as_secs_f64());
                node.placer.ledger.set_load(self.jobs[*job].key, interval, cores as f32);
            }
            node.with_news().tick(now, interval, own_load);
            node.last_tick = now;
        }
        let node = &mut self.nodes[index];
        if now >= node.next_round {
            node.next_round += GOSSIP_ROUND;
            let mut reports = vec![node.placer.report(now).clone()];
            reports.extend(node.placer.peer_reports.digest(DIGEST_BYTES));
            let listener = self.random.usize(..self.nodes.len());
            self.send_datagram(listener, self.cluster.gossip_delay, Message::Reports(reports));
        }
    }

    pub(crate) fn poll_daemon(&mut self, index: usize) {
        if !std::mem::take(&mut self.nodes[index].has_news) || !self.nodes[index].is_up {
            return;
        }
        for step in self.nodes[index].placer.poll(self.now) {
            match step {
                Step::Tell(node) => {
                    let report = self.nodes[index].placer.report(self.now).clone();
                    self.send_datagram(index_of(&node), Duration::ZERO, Message::Reports(vec![report]));
                }
                Step::Prompt(key, home) => {
                    self.send_datagram(index_of(&home), Duration::ZERO, Message::Prompt(key, name_of(index)))
                }
                Step::Advise(key, outlook) => self.advise(key, Advice::Outlook(outlook)),
                Step::Release(key, node) => self.claim(index, key, &node, Claim::default()),
            }
        }
    }

    pub(crate) fn claim(&mut self, home: usize, key: JobKey, node: &NodeId, claim: Claim) {
        let placer = self.nodes[home].with_news();
        placer.claiming(key, node, claim);
        let message = Message::Claim(key, claim, placer.report(self.now).clone());
        self.counts.claims += u64::from(index_of(node) != home);
        self.send(index_of(node), Duration::ZERO, message);
    }

    pub(crate) fn deliver(&mut self, to: usize, message: Message) {
        let place = |node: NodeId| if index_of(&node) == to { Destination::Home } else { Destination::Node(node) };
        match message {
            Message::Claim(key, _, report) if !self.nodes[to].is_up => {
                return self.send(index_of(&report.node), CLAIM_PATIENCE, Message::NoAnswer(key, name_of(to)));
            }
            _ if !self.nodes[to].is_up => return,
            Message::Dead(node) if self.nodes[node].is_up => return,
            _ => {}
        }
        if matches!(message, Message::Claim(..)) {
            self.measure_memory(to);
        }
        let (now, placer) = (self.now, self.nodes[to].with_news());
        match message {
            Message::Reports(reports) => reports.into_iter().for_each(|report| placer.hear(now, report)),
            Message::Claim(key, claim, report) => {
                let home = report.node.clone();
                placer.hear(now, report);
                let answer =
                    Message::Answer(key, placer.ledger.claim(now, key, &home, claim).ok(), placer.report(now).clone());
                self.send(index_of(&home), Duration::ZERO, answer);
            }
            Message::Answer(key, grant, report) => {
                let host = report.node.clone();
                placer.hear(now, report);
                self.advise(key, Advice::Answer { place: place(host), host: None, grant });
            }
            Message::NoAnswer(key, host) => {
                placer.avoid(now, &host);
                self.advise(key, Advice::Answer { place: place(host), host: None, grant: None });
            }
            Message::Prompt(key, host) => self.advise(key, Advice::Prompt(place(host))),
            Message::Dead(node) => placer.peer_reports.forget(&name_of(node)),
        }
    }

    fn advise(&mut self, key: JobKey, advice: Advice) {
        self.keepers[Job::index_of(key)].advise(self.now, advice);
    }

    fn send_datagram(&mut self, to: usize, delay: Duration, message: Message) {
        if self.random.f64() >= self.cluster.loss {
            self.send(to, delay, message);
        }
    }
}
