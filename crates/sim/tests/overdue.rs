//! Work reaches idle nodes within the promised time although the guesses about it are wrong, or have become so.

use roam_sim::{Cluster, Workload, World};

const PROMISE_SECONDS: f64 = 30.0;

fn worlds(cluster: Cluster) -> impl Iterator<Item = World> {
    (1..=3).map(move |seed| World::new(Cluster { seed, loss: 0.1, ..cluster.clone() }))
}

fn all_nodes_run(world: &World, processes: usize) -> bool {
    (0..world.nodes.len()).all(|node| world.jobs[0].running_on(node) >= processes)
}

#[test]
fn processes_that_have_shrunk_fill_every_core() {
    for mut world in worlds(Cluster { cores: 8, ..Cluster::of(3, 0) }) {
        world.start(0, "ada", Workload { memory_bytes: 4 << 30, ..Workload::endless(40) });
        world.run_for(15.0);
        assert!(!all_nodes_run(&world, 3));
        world.jobs[0].workload.memory_bytes = 10 << 20;
        world.run_until(PROMISE_SECONDS, |world| all_nodes_run(world, 8)).unwrap();
    }
}

#[test]
fn trials_of_processes_that_really_are_large_do_not_fill_their_home() {
    for mut world in worlds(Cluster { cores: 8, ..Cluster::of(1, 0) }) {
        world.start(0, "ada", Workload { memory_bytes: 2 << 30, ..Workload::sweep(20, 10.0) });
        assert!(world.finish(600.0).is_some() && world.counts.fullest < 1.0, "{:?}", world.counts);
    }
}

#[test]
fn a_host_with_fewer_free_cores_than_the_threads_is_used() {
    for mut world in worlds(Cluster { cores: 4, ..Cluster::of(4, 0) }) {
        world.nodes[3].owner_threads = 4;
        world.run_for(5.0);
        world.start(0, "ada", Workload { threads: 4, ..Workload::endless(20) });
        world.run_for(10.0);
        world.nodes[3].owner_threads = 2;
        world.run_until(PROMISE_SECONDS, |world| all_nodes_run(world, 1)).unwrap();
    }
}

#[test]
fn processes_that_have_begun_to_make_many_calls_are_tried_on_a_node_that_falls_idle() {
    for mut world in worlds(Cluster::of(2, 0)) {
        world.nodes[1].owner_threads = 1;
        world.run_for(5.0);
        world.start(0, "ada", Workload::endless(2));
        world.run_for(5.0);
        world.jobs[0].workload.calls = 50_000.0;
        world.run_for(5.0);
        world.nodes[1].owner_threads = 0;
        world.run_for(10.0);
        assert!(!world.why_youngest_waits(0).unwrap().contains("saturated"));
        world.run_until(PROMISE_SECONDS - 10.0, |world| all_nodes_run(world, 1)).unwrap();
    }
}

#[test]
fn home_counts_as_saturated_only_if_calls_keep_its_keeper_busy() {
    for (call_seconds, is_saturated) in [(100e-6, true), (1e-6, false)] {
        for mut world in worlds(Cluster { call_seconds, ..Cluster::of(8, 0) }) {
            world.nodes[7].owner_threads = 1;
            world.run_for(5.0);
            world.start(0, "ada", Workload { calls: 10_000.0, ..Workload::endless(200) });
            world.run_for(20.0);
            world.nodes[7].owner_threads = 0;
            world.run_for(PROMISE_SECONDS);
            let why = world.why_youngest_waits(0).unwrap();
            assert_eq!(why.contains("saturated"), is_saturated, "{why}");
            assert!(is_saturated || all_nodes_run(&world, 1));
        }
    }
}

#[test]
fn a_guest_that_gets_no_cpu_time_comes_to_its_busy_home() {
    for mut world in worlds(Cluster::of(2, 0)) {
        world.start(0, "ada", Workload::endless(2));
        world.run_until(10.0, |world| all_nodes_run(world, 1)).unwrap();
        world.nodes.iter_mut().for_each(|node| node.owner_threads = 1);
        world.run_until(PROMISE_SECONDS, |world| world.jobs[0].running_on(0) == 2).unwrap();
    }
}
