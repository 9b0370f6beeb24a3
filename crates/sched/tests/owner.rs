//! When guests have to go to the disk for the owner's memory.

use std::time::Duration;

use roam_protocol::{JobKey, NodeId};
use roam_sched::node::{Limits, Node};

/// Whether guests are sent to the disk at any of these ticks, at which a node of 8 GB has so many megabytes free.
fn pages_out(free_megabytes: &[u64]) -> bool {
    let limits = Limits { slots: 2, reserve_cores: 0, total_bytes: 8 << 30, reserve_bytes: 1 << 30 };
    let (mut node, tick) = (Node::new(NodeId("n0".into()), limits, 0, 1, 1), Duration::from_millis(100));
    free_megabytes.iter().zip(1..).any(|(megabytes, count)| {
        node.ledger.set_available(megabytes << 20);
        node.tick(tick * count, tick, 0.0);
        node.ledger.terms(JobKey([1; 16])).must_page_out
    })
}

#[test]
fn an_owner_who_would_fill_the_node_in_a_second_is_seen_after_two_ticks() {
    assert!(pages_out(&[3000, 2700, 2400]));
}

#[test]
fn one_allocation_or_plenty_of_room_sends_nobody_to_the_disk() {
    assert!(!pages_out(&[3000, 2400, 2400, 1800]));
    assert!(!pages_out(&[7000, 6700, 6400]));
}
