//! Shared memory stays at home: light users compute away all the same, and heavy users come home and stay.

use roam_tests::{Lab, Node, Travel, program, seconds};

/// Runs `contend` under roam against a rival that roam knows nothing of, which checks that no turn was lost.
fn contend(home: &Node, options: &str, turns: u64, steps: u64) -> Travel {
    let rival = home.spawn("rm -f arena; exec ./contend rival");
    rival.ready();
    home.run(options, &format!("contend {turns} {steps}")).wait_at_most(seconds(300)).ok();
    rival.close_input();
    assert_eq!(rival.wait().ok().lines().last(), Some(turns.to_string().as_str()));
    home.last_travel()
}

#[test]
fn a_semaphore_and_a_counter_stay_exact_against_a_native_rival() {
    let lab = Lab::builder(3).node_cpus(0, 2).up();
    let home = lab.node(0);
    home.install(&program("contend"));
    let travel = contend(&home, "--on n1", 300, 2);
    travel.assert_was_away(&[]);
    assert!(travel.moves == 1 && travel.calls_forwarded > 300 * 8, "{travel:?}");
    contend(&home, "--shuffle 5", 100, 2).assert_was_away(&[]);
}

#[test]
fn a_heavy_user_goes_home_with_its_reason_and_is_not_bounced() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    home.install(&program("contend"));
    for options in ["--on n1", "--shuffle 50"] {
        let travel = contend(&home, options, 50_000_000, 0);
        travel.assert_was_away(&["it uses shared memory too often"]);
        assert_eq!(travel.reasons_for_home.len(), 1, "{travel:?}");
        // Its stays last 0.5, 4, 32 and 256 seconds, and it makes 4,000 accesses or a few more before each.
        assert!(travel.calls_forwarded < 25_000, "{travel:?}");
    }
}

fn workers_compute_away(pool: &str) {
    let lab = Lab::with_nodes(3);
    let (home, command) = (lab.node(0), format!("pools.py {pool}"));
    home.install(&program("pools.py"));
    let native = home.exec(&["pools.py", pool]).ok();
    assert!(native.ends_with(" 40"), "{native}");
    for (options, least_share_away) in [("--on n1", 0.9), ("--shuffle 50", 0.0)] {
        assert_eq!(home.run(options, &command).wait_at_most(seconds(300)).ok(), native, "under {options}");
        let travel = home.last_travel();
        travel.assert_was_away(&[]);
        assert!(travel.cpu_seconds_away > least_share_away * travel.cpu_seconds, "{travel:?}");
    }
}

#[test]
fn the_workers_of_a_multiprocessing_pool_compute_away() {
    workers_compute_away("multiprocessing");
}

#[test]
fn the_workers_of_a_process_pool_executor_compute_away() {
    workers_compute_away("futures");
}
