//! The real membership code on hundreds of nodes, with a tenth of all datagrams lost.

use std::net::SocketAddr;
use std::time::Duration;

use roam_protocol::NodeId;
use roam_protocol::membership::{Member, Members, ROUND, Record, Summary};

const NODES: usize = 300;
const LOSS: f64 = 0.1;
/// Fewer than the daemon sends in answer to a summary, in proportion to a thousand nodes.
const RECORDS_PER_ANSWER: usize = NODES / 3;

struct Cluster {
    nodes: Vec<Members>,
    now: Duration,
    /// Whether what one node sends reaches another.
    reaches: fn(usize, usize) -> bool,
    /// Who has taken whom for down.
    losses: Vec<(usize, usize)>,
    random: fastrand::Rng,
}

fn member(index: usize, generation: u64) -> Member {
    Member { node: NodeId(index.to_string()), address: SocketAddr::from(([0; 4], index as u16)), generation }
}

impl Cluster {
    /// All start at once, and know only of the first.
    fn formed() -> Cluster {
        let nodes = (0..NODES).map(|index| Members::new(member(index, 9), index as u64)).collect();
        let random = fastrand::Rng::with_seed(1);
        let mut cluster = Cluster { nodes, now: Duration::ZERO, reaches: |_, _| true, losses: Vec::new(), random };
        cluster.expect_within(10, |_| NODES);
        cluster
    }

    /// Runs until each node counts `up` of them, itself included.
    #[track_caller]
    fn expect_within(&mut self, seconds: u64, up: impl Fn(usize) -> usize) {
        let deadline = self.now + Duration::from_secs(seconds);
        while self.nodes.iter().enumerate().any(|(index, node)| node.up().count() + 1 != up(index)) {
            assert!(self.now < deadline, "no agreement in {seconds} s");
            self.round();
        }
    }

    fn run_for(&mut self, seconds: u64) {
        (0..Duration::from_secs(seconds).div_duration_f32(ROUND) as u32).for_each(|_| self.round());
    }

    fn round(&mut self) {
        self.now += ROUND;
        for from in 0..NODES {
            let calls = self.nodes[from].round(self.now);
            let seed = (calls.seeds && from > 0 && !self.nodes[from].is_up(&member(0, 0).node)).then_some(0);
            for to in calls.new.iter().map(|address| address.port().into()).chain(seed) {
                let summary = self.nodes[from].summary();
                self.hint(from, to, Some(summary), true);
            }
            calls.repeated.iter().for_each(|address| self.hint(from, address.port().into(), None, true));
            let lost = self.nodes[from].take_changes().into_iter().filter(|(_, up)| !up);
            self.losses.extend(lost.map(|(node, _)| (from, node.0.parse().unwrap())));
        }
    }

    fn hint(&mut self, from: usize, to: usize, summary: Option<Summary>, answer_wanted: bool) {
        if !self.arrives(from, to) {
            return;
        }
        let sender = self.nodes[from].own().clone();
        let mut records: Vec<Record> = self.nodes[to].heard_from(&sender).into_iter().collect();
        let differences = summary.iter().flat_map(|summary| self.nodes[to].differences(summary));
        records.extend(differences.take(RECORDS_PER_ANSWER).cloned());
        if self.arrives(to, from) {
            records.into_iter().for_each(|record| self.nodes[from].merge(record));
        }
        if answer_wanted {
            let summary = summary.map(|_| self.nodes[to].summary());
            self.hint(to, from, summary, false);
        }
    }

    fn arrives(&mut self, from: usize, to: usize) -> bool {
        (self.reaches)(from, to) && self.random.f64() >= LOSS
    }
}

#[test]
fn halves_give_each_other_up_and_meet_again_without_losing_one_of_their_own() {
    let mut cluster = Cluster::formed();
    cluster.reaches = |from, to| from % 2 == to % 2;
    cluster.expect_within(30, |_| NODES / 2);
    cluster.reaches = |_, _| true;
    cluster.expect_within(10, |_| NODES);
    cluster.run_for(20);
    assert!(cluster.losses.iter().all(|(viewer, lost)| viewer % 2 != lost % 2));
}

#[test]
fn a_dead_node_is_down_everywhere_and_is_taken_back_even_with_an_earlier_generation_and_no_seed() {
    let mut cluster = Cluster::formed();
    cluster.reaches = |from, to| from != 0 && to != 0;
    cluster.nodes[0] = Members::new(member(0, 1), 0);
    cluster.expect_within(20, |viewer| if viewer == 0 { 1 } else { NODES - 1 });
    cluster.reaches = |_, _| true;
    cluster.expect_within(10, |_| NODES);
}

#[test]
fn a_node_that_is_deaf_or_reaches_only_some_has_nobody_else_taken_for_down() {
    let mut cluster = Cluster::formed();
    cluster.reaches = |from, to| to != 7 && !(from == 8 && to % 2 == 1);
    cluster.run_for(40);
    assert!(cluster.losses.iter().all(|&(viewer, lost)| viewer == 7 || lost == 7), "{:?}", cluster.losses);
}

#[test]
fn a_node_blames_nobody_for_its_own_pause() {
    let mut node = Members::new(member(0, 1), 0);
    node.heard_from(&member(1, 1));
    for hour in 0..4 {
        node.round(Duration::from_hours(hour));
    }
    assert!(node.is_up(&member(1, 1).node));
}
