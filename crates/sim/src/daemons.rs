//! Nodes, and what a daemon does around its [`Placer`].

use std::collections::BTreeMap;
use std::time::Duration;

use roam_protocol::local::Grant;
use roam_protocol::placement::{
    Allowance, Ask, Claim, GuestSample, Limits, NodeSample, Offer, Placer, Refusal, Report, Step,
};
use roam_protocol::{JobKey, NodeId, Peer, Pid};

use crate::{Cluster, Variant, World};

const GOSSIP_ROUND: Duration = Duration::from_millis(500);
const DIGEST_BYTES: usize = 1300;

pub struct Node {
    pub placer: Placer,
    /// How many threads its owner keeps busy.
    pub owner_threads: u32,
    pub(crate) own_cpu: f64,
    /// That of its own processes, and of its guests.
    pub(crate) memory_bytes: [u64; 2],
    /// By the index of their job.
    pub(crate) guests: BTreeMap<usize, Vec<Pid>>,
    stirred: bool,
    last_tick: Duration,
    next_round: Duration,
}

pub(crate) enum Message {
    Reports(Vec<Report>),
    Ask(Ask, Report),
    Answer(Ask, Result<u64, Refusal>, Report),
    Return(JobKey, u64),
    Allowance(NodeId, JobKey, Allowance),
}

pub(crate) fn name_of(index: usize) -> NodeId {
    NodeId(format!("n{index}"))
}

pub(crate) fn index_of(node: &NodeId) -> usize {
    node.0[1..].parse().expect("every node is named by `name_of`")
}

impl Node {
    pub(crate) fn new(index: usize, cluster: &Cluster, random: &mut fastrand::Rng) -> Node {
        let slots = cluster.cores * if cluster.variant == Variant::TwoPerCore { 2 } else { 1 };
        let limits = Limits { slots, total_bytes: cluster.memory_bytes, reserve_bytes: cluster.memory_bytes / 8 };
        let mut placer = Placer::new(name_of(index), limits, 1, random.u64(..));
        placer.tick(Duration::ZERO, NodeSample { available_bytes: cluster.memory_bytes, ..NodeSample::default() });
        Node {
            placer,
            owner_threads: 0,
            own_cpu: 0.0,
            memory_bytes: [0; 2],
            guests: BTreeMap::new(),
            stirred: false,
            last_tick: Duration::ZERO,
            next_round: GOSSIP_ROUND.mul_f64(random.f64()),
        }
    }

    pub(crate) fn stir(&mut self) -> &mut Placer {
        self.stirred = true;
        &mut self.placer
    }
}

impl World {
    pub(crate) fn introduce_nodes(&mut self) {
        let reports: Vec<Report> = self.nodes.iter_mut().map(|node| node.placer.report(self.now).clone()).collect();
        for node in &mut self.nodes {
            reports.iter().for_each(|report| node.placer.hear(self.now, report.clone()));
        }
    }

    pub(crate) fn tick_daemon(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        let interval = now - node.last_tick;
        if interval >= node.placer.tick_period() {
            for (job, pid) in node.guests.iter().flat_map(|(job, pids)| pids.iter().map(|pid| (&self.jobs[*job], pid)))
            {
                let process = &job.processes[pid];
                let sample = GuestSample {
                    runnable: process.is_runnable(now).into(),
                    memory_bytes: process.memory_bytes,
                    ..GuestSample::default()
                };
                node.placer.ledger.observe_guest(job.key, *pid, sample);
            }
            let own_load = (std::mem::take(&mut node.own_cpu) / interval.as_secs_f64()) as f32;
            let [own_bytes, guest_bytes] = node.memory_bytes;
            let available_bytes = self.cluster.memory_bytes.saturating_sub(own_bytes + guest_bytes);
            node.stir().tick(now, NodeSample { interval, own_load, guest_bytes, available_bytes });
            node.last_tick = now;
        }
        if now >= node.next_round {
            node.next_round += GOSSIP_ROUND;
            let mut reports = vec![node.placer.report(now).clone()];
            reports.extend(node.placer.board.digest(DIGEST_BYTES));
            let listener = self.random.usize(..self.nodes.len());
            self.send_datagram(listener, self.cluster.gossip_delay, Message::Reports(reports));
        }
    }

    pub(crate) fn poll_daemon(&mut self, index: usize) {
        if !std::mem::take(&mut self.nodes[index].stirred) {
            return;
        }
        for step in self.nodes[index].placer.poll(self.now) {
            let report = self.nodes[index].placer.report(self.now).clone();
            match step {
                Step::Ask { host, ask } => self.send(index_of(&host), Duration::ZERO, Message::Ask(ask, report)),
                Step::Tell(_) if self.cluster.variant == Variant::NoInvitations => {}
                Step::Tell(node) => self.send_datagram(index_of(&node), Duration::ZERO, Message::Reports(vec![report])),
                Step::Allow { .. } if self.cluster.variant == Variant::AtBirthOnly => {}
                Step::Allow { home, key, allowance } => {
                    self.send_datagram(
                        index_of(&home),
                        Duration::ZERO,
                        Message::Allowance(report.node, key, allowance),
                    );
                }
                Step::Room { key, room } => self.policy_of(key).set_room(room),
            }
        }
    }

    pub(crate) fn deliver(&mut self, to: usize, message: Message) {
        let (now, placer) = (self.now, self.nodes[to].stir());
        match message {
            Message::Reports(reports) => reports.into_iter().for_each(|report| placer.hear(now, report)),
            Message::Ask(ask, report) => {
                let home = report.node.clone();
                placer.hear(now, report);
                let is_meek = self.cluster.variant == Variant::AtBirthOnly && ask.claim == Claim::Share;
                let outcome =
                    placer.reserve(now, &home, if is_meek { Ask { claim: Claim::Spare, ..ask } } else { ask });
                self.counts.asks += 1;
                self.counts.refusals += u64::from(outcome.is_err());
                let answer = Message::Answer(ask, outcome, placer.report(now).clone());
                self.send(index_of(&home), Duration::ZERO, answer);
            }
            Message::Answer(ask, outcome, report) => {
                let host = Peer { node: report.node.clone(), address: ([0; 4], 0).into() };
                placer.hear(now, report);
                placer.answered(now, &host.node, ask, outcome.as_ref().map(|_| ()));
                if let Ok(reservation) = outcome {
                    let (grant, memory_bytes, claim) = (Grant { host, reservation }, ask.memory_bytes, ask.claim);
                    self.policy_of(ask.key).offered(Offer { grant, memory_bytes, claim });
                }
            }
            Message::Return(key, reservation) => placer.ledger.settle(key, reservation),
            Message::Allowance(host, key, allowance) => self.policy_of(key).allowed(now, host, allowance),
        }
    }

    fn policy_of(&mut self, key: JobKey) -> &mut roam_protocol::placement::Policy {
        let job = &mut self.jobs[u128::from_le_bytes(key.0) as usize - 1];
        job.stirred = true;
        &mut job.policy
    }

    fn send_datagram(&mut self, to: usize, delay: Duration, message: Message) {
        if self.random.f64() >= self.cluster.loss {
            self.send(to, delay, message);
        }
    }
}
