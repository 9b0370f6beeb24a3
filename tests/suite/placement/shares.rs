//! Researchers get equal parts of a full cluster.

use roam_tests::{Lab, PATIENCE, SIGKILL, program, wait_until};

use super::{PROMISED, spinners, start_spinners};

#[test]
fn a_job_that_arrives_at_a_full_cluster_gets_half_of_it_and_gives_it_back() {
    let lab = Lab::builder(8).automatic().up();
    let (first, second) = (lab.node(0), lab.node(1));
    let hosts_of = |home: roam_tests::Node| {
        let mut nodes = spinners(home, "running");
        nodes.retain(|node| *node != "n0" && *node != "n1");
        nodes
    };
    let _early = start_spinners(first, 1001, 200);
    wait_until("the cluster to be full", PROMISED, || hosts_of(first).len() == 6);

    let late = start_spinners(second, 1002, 50);
    wait_until("each to have its home and three hosts", PROMISED, || {
        let (theirs, ours) = (hosts_of(first), hosts_of(second));
        theirs.len() == 3 && ours.len() == 3 && theirs.iter().all(|node| !ours.contains(node))
    });

    // A process that has given up its core uses none.
    let held_away = || first.ps().into_iter().filter(|row| row["state"] == "held" && row["node"] != "n0");
    wait_until("three to have been stopped", PATIENCE, || held_away().count() >= 3);
    let cpu_seconds = || held_away().map(|row| row["cpu_seconds"].as_f64().expect("seconds")).sum::<f64>();
    let (before, others_before) = (cpu_seconds(), super::total(second, "cpu_seconds"));
    wait_until("the second job to compute", PATIENCE, || super::total(second, "cpu_seconds") > others_before + 10.0);
    assert!(cpu_seconds() < before + 1.0, "{:#?}", first.ps());

    late.kill(SIGKILL);
    second.shell("kill -KILL $(ps -C spin -o pid=,uid= | awk '$2 == 1002 { print $1 }')").ok();
    wait_until("the first job to have every host again", PROMISED, || hosts_of(first).len() == 6);
}

#[test]
fn siblings_take_turns_once_their_length_is_known() {
    let lab = Lab::builder(4).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    // The first ends after two seconds of work. Then there are five for four cores, and none would ever make room.
    let script = "(ulimit -t 2; exec spin); for i in 1 2 3 4 5; do spin & done; wait";
    let _job = home.command(&["roam", "run", "bash", "-c", script]).spawn();
    let has_made_way = |event: &roam_tests::Value| event["reason"] == "it was a sibling's turn on its core";
    wait_until("a turn on a host", PATIENCE, || {
        home.events().iter().any(|event| has_made_way(event) && event["from"] != "n0")
    });
    let has_run = |row: &roam_tests::Value| row["command"] == "spin" && row["cpu_seconds"].as_f64() > Some(2.0);
    wait_until("all five to have computed", PATIENCE, || home.ps().into_iter().filter(has_run).count() == 5);
}
