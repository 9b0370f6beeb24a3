//! Placement's promises, each under several seeds and with a tenth of all datagrams lost.

use roam_protocol::placement::{Claim, Pressure};
use roam_protocol::{JobKey, NodeId};
use roam_sim::night::{Night, Program};
use roam_sim::{Behaviour, Cluster, Launch, Workload, World};

const PROMISE_SECONDS: f64 = 30.0;

fn clusters(nodes: usize) -> impl Iterator<Item = Cluster> {
    let step = std::time::Duration::from_millis(5);
    (1..=3).map(move |seed| Cluster { loss: 0.1, step, ..Cluster::of(nodes, seed) })
}

fn worlds(nodes: usize) -> impl Iterator<Item = World> {
    clusters(nodes).map(World::new)
}

#[test]
fn a_sweep_is_nearly_as_fast_as_on_one_large_machine_and_leaves_young() {
    for mut world in worlds(8) {
        world.start(0, "ada", Workload::sweep(200, 1.0));
        let efficiency = world.jobs[0].native_seconds / world.finish(100.0).unwrap();
        assert!(efficiency > 0.9, "{efficiency}");
        assert!(world.counts.moves <= 200 && world.counts.bytes_moved < 300 << 20, "{:?}", world.counts);
    }
}

#[test]
fn a_pools_workers_are_spread_evenly_while_they_sleep_in_the_queue_for_a_task() {
    for (seed, workers) in [(1, 160), (2, 160), (3, 480)] {
        let mut world = World::new(Cluster::of_virtual_machines(seed));
        let (launch, memory_bytes) = (Launch::Pool(workers), 300 << 20);
        world.start(0, "ada", Workload { launch, memory_bytes, files_bytes: 60 << 20, ..Workload::endless(workers) });
        world.run_for(10.0);
        let most = (0..20).map(|node| world.jobs[0].running_on(node)).max().unwrap();
        assert!(most <= workers / 20 * 3 / 2, "{most} of {workers} are on one node");
    }
}

#[test]
fn a_job_that_fits_at_home_stays_there() {
    for mut world in clusters(3).map(|cluster| World::new(Cluster { cores: 4, ..cluster })) {
        world.start(0, "ada", Workload::sweep(4, 5.0));
        world.finish(100.0).unwrap();
        assert_eq!(world.counts.moves, 0);
    }
}

#[test]
fn a_job_that_fits_at_home_stays_although_another_program_has_just_had_every_core() {
    for mut world in clusters(3).map(|cluster| World::new(Cluster { cores: 4, ..cluster })) {
        world.nodes[0].owner_threads = 4;
        world.run_for(5.0);
        world.nodes[0].owner_threads = 0;
        world.start(0, "ada", Workload::sweep(4, 5.0));
        world.finish(100.0).unwrap();
        assert_eq!(world.counts.moves, 0);
    }
}

#[test]
fn no_node_runs_out_of_memory() {
    for behaviour in [Behaviour::Compute, Behaviour::ComputeThenSleep, Behaviour::SleepThenCompute] {
        for mut world in clusters(3).map(|cluster| World::new(Cluster { memory_bytes: 2 << 30, cores: 2, ..cluster })) {
            world.start(0, "ada", Workload { memory_bytes: 200 << 20, behaviour, ..Workload::sweep(150, 0.3) });
            assert!(world.finish(300.0).is_some() && world.counts.fullest < 1.0, "{behaviour:?}: {:?}", world.counts);
        }
    }
}

#[test]
fn every_kind_of_barrier_is_passed_also_on_a_lone_node() {
    for behaviour in [Behaviour::SleepingBarrier, Behaviour::PollingBarrier, Behaviour::SpinningBarrier] {
        for mut world in worlds(4).chain(worlds(1)) {
            world.start(0, "ada", Workload { memory_bytes: 1 << 20, behaviour, ..Workload::sweep(20, 0.1) });
            assert!(world.finish(300.0).is_some(), "{behaviour:?} on {} nodes", world.nodes.len());
        }
    }
}

#[test]
fn a_node_that_falls_idle_gets_work_and_then_nothing_moves() {
    for mut world in worlds(4) {
        world.nodes[3].owner_threads = 1;
        world.run_for(5.0);
        world.start(0, "ada", Workload::endless(4));
        world.run_for(10.0);
        assert_eq!(world.jobs[0].running_on(3), 0);
        world.nodes[3].owner_threads = 0;
        world.run_until(5.0, |world| (0..4).all(|node| world.jobs[0].running_on(node) == 1)).unwrap();
        let moves = world.counts.moves;
        world.run_for(120.0);
        assert_eq!(world.counts.moves, moves);
    }
}

#[test]
fn a_newcomer_gets_its_share_and_gives_it_back() {
    for mut world in clusters(6).map(|cluster| World::new(Cluster { cores: 4, ..cluster })) {
        world.start(0, "ada", Workload::endless(100));
        world.run_for(5.0);
        world.start(1, "bo", Workload { sigma: 0.0, ..Workload::sweep(50, 10.0) });
        world.run_for(PROMISE_SECONDS / 2.0);
        let cores = world.measure_cores(5.0);
        assert!(cores.iter().all(|cores| (10.5..13.5).contains(cores)), "{cores:?}");
        world.run_until(100.0, |world| world.jobs[1].ended.is_some()).unwrap();
        world.run_for(5.0);
        assert!(world.measure_cores(2.0)[0] > 23.5);
    }
}

/// With equal shares they would end after 80 and 160 s.
#[test]
fn the_job_that_is_nearest_its_end_ends_sooner_and_its_lender_no_later() {
    for mut world in clusters(6).map(|cluster| World::new(Cluster { cores: 4, ..cluster })) {
        world.start(0, "ada", Workload { sigma: 0.1, ..Workload::sweep(720, 4.0) });
        world.start(1, "bo", Workload { sigma: 0.1, ..Workload::sweep(240, 4.0) });
        world.run_until(65.0, |world| world.jobs[1].ended.is_some()).unwrap();
        world.finish(168.0 - world.now.as_secs_f64()).unwrap();
    }
}

#[test]
fn a_job_whose_launcher_hides_its_queue_borrows_nothing() {
    for mut world in clusters(6).map(|cluster| World::new(Cluster { cores: 4, ..cluster })) {
        world.start(0, "ada", Workload::endless(200));
        world.start(1, "bo", Workload { at_once: 24, ..Workload::sweep(2000, 2.0) });
        world.run_for(10.0);
        let cores = world.measure_cores(30.0);
        assert!(cores[0] > 11.0, "{cores:?}");
    }
}

#[test]
fn one_short_job_after_another_gets_no_more_than_an_equal_share() {
    for mut world in clusters(6).map(|cluster| World::new(Cluster { cores: 4, step: 4 * cluster.step, ..cluster })) {
        world.start(0, "ada", Workload::endless(200));
        for _ in 0..6 {
            let job = world.start(1, "bo", Workload { sigma: 0.1, ..Workload::sweep(360, 2.0) });
            world.run_until(120.0, |world| world.jobs[job].ended.is_some()).unwrap();
        }
        let cores = world.jobs[0].cpu_seconds / world.now.as_secs_f64();
        assert!(cores > 11.0, "{cores}");
    }
}

#[test]
fn a_job_whose_calls_cost_home_more_than_its_work_is_hardly_slower_than_on_home_alone() {
    for mut world in clusters(4).map(|cluster| World::new(Cluster { call_seconds: 100e-6, ..cluster })) {
        world.start(
            0,
            "ada",
            Workload { calls: 15_000.0, sigma: 0.0, memory_bytes: 1 << 20, ..Workload::sweep(20, 2.0) },
        );
        world.finish(1.1 * 40.0).unwrap();
    }
}

#[test]
fn the_last_process_leaves_a_slow_host_for_its_idle_home() {
    for mut world in worlds(2) {
        (world.nodes[0].speed, world.nodes[1].speed) = (1.0, 0.3);
        world.start(0, "ada", Workload { sigma: 0.0, ..Workload::sweep(2, 10.0) });
        world.finish(20.0).unwrap();
    }
}

#[test]
fn a_newcomer_starts_no_process_on_a_core_that_it_cannot_keep() {
    for mut world in (1..=20).map(|seed| World::new(Cluster { loss: 0.1, ..Cluster::of(8, seed) })) {
        world.start(0, "ada", Workload::endless(200));
        world.run_for(2.0);
        world.start(1, "bo", Workload::endless(50));
        world.run_for(10.0);
        assert_eq!((0..8).filter(|&node| world.jobs[1].running_on(node) > 0).count(), 4);
    }
}

#[test]
fn more_jobs_do_not_give_a_researcher_more_cores() {
    for mut world in worlds(12) {
        for home in 0..3 {
            world.start(home, "ada", Workload::endless(20));
        }
        world.run_for(5.0);
        world.start(3, "bo", Workload::endless(20));
        world.run_for(PROMISE_SECONDS - 5.0);
        let cores = world.measure_cores(5.0);
        assert!((5.0..7.0).contains(&cores[3]), "{cores:?}");
    }
}

/// Beside its three cores, the newcomer may have a process that shares home's.
#[test]
fn a_core_at_home_counts_towards_a_jobs_share() {
    for mut world in worlds(6) {
        for _ in 0..3 {
            world.start(0, "ada", Workload::endless(12));
        }
        world.run_for(5.0);
        world.start(0, "bo", Workload::endless(12));
        world.run_for(PROMISE_SECONDS - 5.0);
        let cores = world.measure_cores(5.0);
        assert!((2.7..3.7).contains(&cores[3]), "{cores:?}");
    }
}

#[test]
fn guests_leave_an_owner_or_a_draining_node_for_other_hosts() {
    for drain in [false, true] {
        for mut world in worlds(5) {
            world.start(0, "ada", Workload::endless(3));
            world.run_for(10.0);
            let host = (1..5).find(|&node| world.jobs[0].running_on(node) == 1).unwrap();
            world.nodes[host].owner_threads = u32::from(!drain);
            world.nodes[host].placer.ledger.set_drain(drain.then_some(Pressure::Drain));
            world.run_for(5.0);
            assert_eq!([host, 0].map(|node| world.jobs[0].running_on(node)), [0, 1]);
            assert!(world.measure_cores(1.0)[0] > 2.99);
        }
    }
}

#[test]
fn a_grant_that_nobody_renews_keeps_a_core_idle_for_seconds_only() {
    for mut world in worlds(2) {
        let (key, home, claim) =
            (JobKey([9; 16]), NodeId("n9".into()), Claim { cores: 1, fair_cores: 1.0, bytes: 1, ..Claim::default() });
        assert_eq!(world.nodes[1].placer.ledger.claim(world.now, key, &home, claim).unwrap().cores, 1);
        world.run_until(7.0, |world| world.nodes[1].placer.ledger.spare_cores() == 1).unwrap();
    }
}

#[test]
fn equal_processes_share_cores_rather_than_leave_a_last_wave_half_empty() {
    for mut world in worlds(24) {
        world.start(0, "ada", Workload { sigma: 0.0, memory_bytes: 1 << 20, ..Workload::sweep(54, 20.0) });
        let efficiency = world.jobs[0].native_seconds / world.finish(100.0).unwrap();
        assert!(efficiency > 0.88, "{efficiency}, where three whole waves give 0.75");
    }
}

#[test]
fn a_small_night_is_close_to_the_fluid() {
    let programs = Program::ALL[..7].to_vec();
    let night = Night { seed: 1, programs, researchers: 12, processes: (83, 333), seconds: 60.0, megabytes: (6, 100) };
    let step = std::time::Duration::from_millis(100);
    let score = World::new(Cluster { cores: 8, loss: 0.1, step, ..Cluster::of(30, 1) }).play(&night, false);
    assert!(score.median() > 0.9 && score.goodput > 0.95, "{score}");
}

#[test]
fn a_host_that_has_lost_processes_is_used_only_when_no_other_is_idle() {
    for (mut world, suspect) in worlds(6).zip(1..) {
        world.nodes[0].placer.lost(world.now, &NodeId(format!("n{suspect}")));
        world.start(0, "ada", Workload::endless(5));
        world.run_for(10.0);
        assert_eq!((world.jobs[0].running_on(suspect), world.measure_cores(1.0)[0].round()), (0, 5.0));
        world.start(0, "ada", Workload::endless(1));
        world.run_until(PROMISE_SECONDS, |world| world.nodes[suspect].placer.ledger.guest_count() == 1).unwrap();
    }
}

/// Each works for a while, and only then turns out to wait for all the others, in a way that looks like more work.
#[test]
fn held_processes_get_turns_whatever_the_others_seem_to_do() {
    for memory_bytes in [1 << 20, 30 << 20] {
        for mut world in worlds(2).chain(worlds(1)) {
            let behaviour = Behaviour::SpinningBarrier;
            world.start(0, "ada", Workload { memory_bytes, behaviour, sigma: 0.0, ..Workload::sweep(20, 0.1) });
            assert!(world.finish(30.0).is_some(), "{memory_bytes} bytes on {} nodes", world.nodes.len());
        }
    }
}

/// The held ones take about half of home's memory.
#[test]
fn held_processes_get_turns_until_all_have_grown_if_home_has_room_for_all() {
    for mut world in clusters(2).map(|cluster| World::new(Cluster { memory_bytes: 4 << 30, ..cluster })) {
        let (memory_bytes, behaviour) = (100 << 20, Behaviour::SpinningBarrier);
        world.start(0, "ada", Workload { memory_bytes, behaviour, sigma: 0.0, ..Workload::sweep(20, 0.1) });
        assert!(world.finish(45.0).is_some());
    }
}

#[test]
fn held_processes_get_turns_only_in_a_part_of_their_homes_memory() {
    for mut world in worlds(2) {
        world.start(0, "ada", Workload { memory_bytes: 200 << 20, ..Workload::endless(2000) });
        world.run_for(90.0);
        assert!((0.1..0.4).contains(&world.counts.fullest), "{:?}", world.counts);
    }
}
