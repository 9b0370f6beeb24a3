//! What keeps guests off a node does not keep its own jobs from replays and later images there.

use std::time::Duration;

use roam_protocol::placement::Pressure;
use roam_protocol::{JobKey, NodeId};
use roam_sched::node::{Limits, Node};

const OWN: JobKey = JobKey([1; 16]);
const GUEST: JobKey = JobKey([2; 16]);

fn node() -> Node {
    let limits = Limits { slots: 2, reserve_cores: 0, total_bytes: 8 << 30, reserve_bytes: 1 << 30 };
    Node::new(NodeId("n0".into()), limits, 0, 1, 1)
}

/// Whether its own job and a guest are given so much.
fn reserves(node: &mut Node, bytes: u64) -> [bool; 2] {
    [(OWN, "n0"), (GUEST, "n1")]
        .map(|(key, home)| node.ledger.reserve(Duration::ZERO, key, &NodeId(home.into()), bytes).is_ok())
}

#[test]
fn a_drained_node_has_room_for_its_own_job() {
    let mut node = node();
    node.ledger.set_drain(Some(Pressure::Drain));
    assert_eq!(reserves(&mut node, 1 << 30), [true, false]);
}

#[test]
fn a_full_node_keeps_an_image_for_its_own_job() {
    let mut node = node();
    node.ledger.set_available(1 << 30);
    assert_eq!(reserves(&mut node, 0), [true, false]);
    assert_eq!(reserves(&mut node, 1 << 20), [false, false]);
}

#[test]
fn a_person_at_the_keyboard_sends_only_guests_to_the_disk() {
    let mut node = node();
    assert_eq!(reserves(&mut node, 1 << 20), [true, true]);
    node.ledger.set_owner_present(true);
    node.tick(Duration::ZERO, Duration::from_secs(60), 0.0);
    assert_eq!([OWN, GUEST].map(|key| node.ledger.terms(key).must_page_out), [false, true]);
}
