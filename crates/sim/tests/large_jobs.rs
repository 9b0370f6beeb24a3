//! Jobs so large that reviews are few, and see only part of the queue.

use std::time::Duration;

use roam_sim::night::Program;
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

/// The fewest and the most processes that a host has, so long after a job with so many for each core has started.
fn spread(cluster: Cluster, program: Program, per_core: usize, seconds: f64) -> (usize, usize) {
    let mut world = World::new(Cluster { speed_ratio: 1.0, ..cluster });
    world.start(0, "ada", Workload::of(program, per_core * world.cores(), 100.0, world.cores()));
    world.run_for(seconds);
    let guests = (1..world.nodes.len()).map(|node| world.jobs[0].running_on(node));
    (guests.clone().min().unwrap(), guests.max().unwrap())
}

#[test]
fn callers_that_are_born_slowly_fill_every_core_before_any_gets_two() {
    let cluster = Cluster { launch_slowness: 20.0, ..Cluster::of_cold_machines(16, 1) };
    let (fewest, most) = spread(cluster.clone(), Program::Ticker, 1, 5.0);
    assert!(fewest >= 7 && most <= 9, "{fewest} to {most}");
    let (fewest, most) = spread(cluster, Program::Ticker, 2, 12.0);
    assert!(fewest >= 15 && most <= 17, "{fewest} to {most}");
}

#[test]
fn a_cold_host_is_not_taken_for_an_idle_one() {
    let (fewest, most) = spread(Cluster::of_cold_machines(16, 1), Program::Imports, 4, 20.0);
    assert!(fewest >= 8 && most <= 9, "{fewest} to {most}");
}

#[test]
fn the_last_processes_leave_slow_hosts_for_the_fast_ones_that_have_finished() {
    let mut world = World::new(Cluster { cores: 4, step: Duration::from_millis(20), ..Cluster::of(8, 1) });
    world.nodes[0].speed = 0.6;
    world.nodes[7].speed = 0.5;
    world.start(0, "ada", Workload { sigma: 0.0, ..Workload::sweep(32, 60.0) });
    let seconds = world.finish(200.0).unwrap();
    assert!(seconds < 95.0 && world.counts.moves <= 28 + 8, "{seconds} s, {}", world.counts);
}

#[test]
fn a_process_with_more_threads_than_any_host_has_cores_does_not_hop_between_them() {
    let mut world = world(8, 1);
    world.start(0, "ada", Workload { threads: 2, ..Workload::endless(4) });
    world.run_for(18.0);
    assert!(world.counts.moves <= 4, "{}", world.counts);
    assert!(world.measure_cores(1.0)[0] > 3.9);
}
