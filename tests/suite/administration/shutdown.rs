//! `roam drain --shutdown`, which the unit runs before a machine is switched off.

use roam_tests::{Lab, Node, PATIENCE, wait_until};

use crate::placement::{spinners, start_spinners};

#[track_caller]
fn shut_down(node: Node) {
    node.exec(&["roam", "drain", "--shutdown"]).ok();
    node.crash();
}

#[test]
fn guests_leave_though_no_core_is_idle_and_go_home_when_no_host_is_left() {
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    let _job = start_spinners(home, 0, 3);
    wait_until("a process on each", PATIENCE, || spinners(home, "running") == ["n0", "n1", "n2"]);
    let (pinned, pid) = home.start_program("--on n1", "hold_memory 20");

    shut_down(lab.node(1));
    assert!(home.ps().iter().all(|row| row["node"] != "n1"));
    assert_eq!(home.place_of(pid).as_deref(), Some("n2"));
    shut_down(lab.node(2));
    assert!(home.ps().iter().all(|row| row["node"] == "n0"));
    pinned.assert_intact();
    assert_eq!(home.ps().iter().filter(|row| row["command"] == "spin").count(), 3);
    assert!(home.events().iter().any(|event| event["reason"] == "its host was shutting down"));

    lab.node(1).restart();
    wait_until("work to come back", PATIENCE, || spinners(home, "running").contains(&"n1".to_owned()));
    assert!(home.jobs().iter().all(|job| job["lost"] == 0));
}

#[test]
fn a_guest_that_fits_nowhere_is_not_brought_home_and_the_shutdown_goes_on() {
    let lab = Lab::builder(2).node_memory(0, "100M").up();
    let (job, pid) = lab.node(0).start_program("--on n1", "hold_memory 90");
    assert!(lab.node(1).command_as(1001, &["roam", "drain", "--shutdown"]).finish().failure().contains("only root"));
    let error = lab.node(1).exec(&["roam", "drain", "--shutdown"]).failure();
    assert!(error.contains("no node has the memory"), "{error}");
    assert_eq!(lab.node(0).place_of(pid).as_deref(), Some("n1"));
    job.assert_intact();
}
