//! Jobs of every kind on unequal hosts, while moves fail, hosts crash and owners come and go. The world checks its invariants
//! after each step. Then it is healed, and all must end.

use std::time::Duration;

use roam_sim::night::Program;
use roam_sim::{Cluster, Counts, Hardware, Workload, World};

const PROMISE_SECONDS: f64 = 30.0;
const HOMES: usize = 3;
const NODES: usize = 9;

fn storm(seed: u64) -> Counts {
    let mut random = fastrand::Rng::with_seed(seed);
    let unequal =
        [(4, 4, 118e6), (2, 2, 118e6), (2, 4, 118e6), (1, 1, 12e6)].map(|(cores, gigabytes, link_bytes_per_second)| {
            Hardware { cores, memory_bytes: gigabytes << 30, link_bytes_per_second }
        });
    let mut world = World::new(Cluster {
        unequal: unequal.into(),
        speed_ratio: 2.0,
        loss: 0.1,
        failing_moves: 0.2,
        step: Duration::from_millis(10),
        ..Cluster::of_lab(NODES, 1, seed)
    });
    for home in 0..HOMES {
        let program = Program::ALL[(seed as usize * HOMES + home) % Program::ALL.len()];
        let (memory_bytes, returns) = (random.u64(20..400) << 20, if home == 0 { 0.2 } else { 0.0 });
        world.start(
            home,
            &format!("user {home}"),
            Workload { memory_bytes, returns, ..Workload::of(program, 40, 8.0, 12) },
        );
    }
    for _ in 0..12 {
        world.run_for(1.0 + 4.0 * random.f64());
        let host = random.usize(HOMES..NODES);
        match random.u8(..4) {
            0 => world.crash(host),
            1 => world.restart(host),
            _ => world.nodes[host].owner_threads = random.u32(..5),
        }
    }
    world.heal_and_demand_progress(PROMISE_SECONDS, 600.0);
    assert!(world.jobs.iter().all(|job| job.outcome.correct && job.outcome.ends.len() == 40));
    world.counts
}

/// `$STORMS` asks for more seeds.
#[test]
fn every_job_ends_after_a_storm() {
    let seeds = std::env::var("STORMS").map_or(8, |count| count.parse().expect("a number of storms"));
    let all: Vec<Counts> = (1..=seeds).map(storm).collect();
    let happened = |count: fn(&Counts) -> u64| all.iter().any(|counts| count(counts) > 0);
    assert!(happened(|it| it.failed_moves) && happened(|it| it.forced_returns) && happened(|it| it.lost), "{all:?}");
}

#[test]
fn siblings_that_grow_into_the_room_of_an_arrival_do_not_fill_their_host() {
    storm(46);
}

#[test]
fn guests_that_outgrow_their_host_together_go_to_its_disk_and_still_end() {
    let unequal = [1, 4].map(|cores| Hardware { cores, memory_bytes: 2 << 30, link_bytes_per_second: 118e6 }).into();
    let mut world = World::new(Cluster { unequal, ..Cluster::of(2, 1) });
    let workload = Workload { memory_bytes: 1 << 30, grows_late: true, sigma: 0.0, ..Workload::sweep(5, 10.0) };
    world.start(0, "ada", workload);
    assert!(world.finish(600.0).is_some() && world.counts.paged > 0, "{:?}", world.counts);
}

// Expected to fail.
// Known issue (promise, plain use): A move to a host with a slow link is not called off, so work can wait for over 30 s beside an idle node.
#[test]
#[should_panic(expected = "idle")]
fn work_never_waits_behind_a_slow_move() {
    (9..=60).for_each(|seed| _ = storm(seed));
}
