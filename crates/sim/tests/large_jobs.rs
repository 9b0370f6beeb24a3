//! Jobs so large that reviews are few, and see only part of the queue.

use std::time::Duration;

use roam_sim::{Behaviour, Cluster, Workload, World};

fn world(nodes: usize, cores: u32) -> World {
    World::new(Cluster { cores, memory_bytes: 16 << 30, step: Duration::from_millis(5), ..Cluster::of(nodes, 1) })
}

#[test]
fn a_long_queue_keeps_all_cores_busy() {
    let mut world = world(16, 4);
    world.start(0, "ada", Workload { memory_bytes: 1 << 20, ..Workload::sweep(2000, 1.0) });
    let efficiency = world.jobs[0].native_seconds / world.finish(100.0).unwrap();
    assert!(efficiency > 0.9, "{efficiency}");
}

#[test]
fn every_process_of_a_long_queue_gets_turns() {
    let mut world = world(2, 4);
    let behaviour = Behaviour::SpinningBarrier;
    world.start(0, "ada", Workload { memory_bytes: 1 << 20, behaviour, sigma: 0.0, ..Workload::sweep(1500, 0.002) });
    assert!(world.finish(40.0).is_some());
}
