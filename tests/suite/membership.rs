//! Nodes come and go, and every other node finds out.

use roam_tests::{Lab, Node, PATIENCE, wait_for, wait_until};

/// Kills the daemon alone, and waits until the node has started the next.
pub fn restart_daemon(node: Node) {
    let daemon = || node.processes().into_iter().find(|process| process.command_line == "roam daemon");
    let old = wait_for("a daemon", PATIENCE, daemon).pid;
    node.shell(&format!("kill -KILL {old}")).ok();
    wait_until("a new daemon", PATIENCE, || {
        daemon().is_some_and(|new| new.pid != old) && node.exec(&["roam", "nodes"]).code == 0
    });
}

#[track_caller]
fn wait_for_view(viewer: Node, states: &[&str]) {
    let what = format!("{} to see {states:?}", viewer.name());
    wait_until(&what, PATIENCE, || viewer.nodes().iter().map(|row| &row["state"]).eq(states));
}

#[test]
fn a_crashed_node_is_down_until_it_restarts_even_if_it_was_the_first() {
    let lab = Lab::with_nodes(4);
    assert_eq!(lab.node(3).exec(&["roam", "slots"]).ok(), "4");
    lab.node(0).crash();
    (1..4).for_each(|viewer| wait_for_view(lab.node(viewer), &["down", "up", "up", "up"]));
    assert_eq!(lab.node(3).exec(&["roam", "slots"]).ok(), "3");
    lab.node(0).restart_wiped();
    lab.nodes().for_each(|viewer| wait_for_view(viewer, &["up"; 4]));
}

#[test]
fn a_node_that_boots_with_its_clock_set_back_is_up_and_heard() {
    let lab = Lab::with_nodes(3);
    // The lab has one wall clock, so the earlier life is given the numbers of the year 2100 instead.
    lab.node(1).shell("printf '%20d\\n' 4102444800000 > /var/lib/roam/generation").ok();
    restart_daemon(lab.node(1));
    lab.nodes().for_each(|viewer| wait_for_view(viewer, &["up"; 3]));
    lab.node(1).crash();
    [0, 2].into_iter().for_each(|viewer| wait_for_view(lab.node(viewer), &["up", "down", "up"]));
    lab.node(1).restart_wiped();
    lab.node(1).exec(&["roam", "drain"]).ok();
    lab.nodes().for_each(|viewer| wait_for_view(viewer, &["up", "draining", "up"]));
}

#[test]
fn the_sides_of_a_partition_find_each_other_when_it_heals() {
    let lab = Lab::with_nodes(5);
    lab.partition(&[0, 1], &[2, 3, 4]);
    lab.partition(&[2, 3], &[4]);
    wait_for_view(lab.node(0), &["up", "up", "down", "down", "down"]);
    wait_for_view(lab.node(3), &["down", "down", "up", "up", "down"]);
    wait_for_view(lab.node(4), &["down", "down", "down", "down", "up"]);
    lab.heal();
    lab.nodes().for_each(|viewer| wait_for_view(viewer, &["up"; 5]));
}

#[test]
fn only_root_drains_a_node_and_that_outlasts_its_daemon() {
    let lab = Lab::with_nodes(2);
    assert!(lab.node(1).command_as(1001, &["roam", "drain"]).finish().failure().contains("root"));
    lab.node(1).exec(&["roam", "drain"]).ok();
    restart_daemon(lab.node(1));
    lab.nodes().for_each(|viewer| wait_for_view(viewer, &["up", "draining"]));
    lab.node(1).exec(&["roam", "undrain"]).ok();
    wait_for_view(lab.node(0), &["up", "up"]);
}

#[test]
fn a_node_that_is_off_is_still_known_after_the_daemon_restarts() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    wait_until("n1 to be noted", PATIENCE, || home.shell("grep -q n1 /var/lib/roam/roster").code == 0);
    lab.node(1).crash();
    restart_daemon(home);

    let (job, pid) = home.start_program("--on n1", "hold_memory 1");
    assert!(home.mover(pid, "n1").finish().failure().contains("down"));
    lab.node(1).restart();
    // The job may have got there by itself, since it was started with `--on`.
    let moved = home.mover(pid, "n1").finish();
    if moved.code == 0 {
        serde_json::from_str::<serde_json::Value>(&moved.stdout).expect("JSON");
    } else {
        assert!(moved.stderr.contains("it is on n1 already"), "{moved:?}");
    }
    assert_eq!(home.place_of(pid).as_deref(), Some("n1"));
    job.assert_intact();
}

#[test]
fn job_numbers_go_on_after_the_daemon_restarts() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    home.exec(&["roam", "run", "true"]).ok();
    restart_daemon(home);
    home.exec(&["roam", "run", "roam", "run", "true"]).ok();
    assert_eq!(home.jobs().iter().map(|job| job["job"].clone()).collect::<Vec<_>>(), [1, 2]);
}
