//! A desktop's owner comes first.

use roam_tests::{Job, Lab, Node, PATIENCE, program, seconds, wait_until};

use super::{PROMISED, spinners, start_spinners, total};

const LEAVING: std::time::Duration = seconds(60);

/// A job with one process at home and one on n1, and n2 left for them to go to.
fn one_guest_on_n1(lab: &Lab) -> Job {
    let (home, spare) = (lab.node(0), lab.node(2));
    spare.exec(&["roam", "drain"]).ok();
    let job = start_spinners(home, 0, 2);
    wait_until("a guest on n1", PROMISED, || spinners(home, "running") == ["n0", "n1"]);
    job
}

#[track_caller]
fn assert_guest_goes_to_n2(home: Node, reason: &str) {
    wait_until("the guest to go to n2", LEAVING, || spinners(home, "running") == ["n0", "n2"]);
    let last = home.events().into_iter().rfind(|event| event["kind"] == "moved").expect("a move");
    assert!(last["from"] == "n1" && last["reason"].to_string().contains(reason), "{last}");
    assert_eq!(total(home, "lost"), 0.0);
}

#[test]
fn the_owner_has_the_core_from_the_first_second_and_the_guests_leave() {
    let lab = Lab::builder(3).automatic().up();
    let (home, desktop) = (lab.node(0), lab.node(1));
    let _job = one_guest_on_n1(&lab);
    lab.node(2).exec(&["roam", "undrain"]).ok();
    desktop.install(&program("owner.py"));

    let owner = desktop.command(&["python3", "owner.py"]).spawn();
    assert_guest_goes_to_n2(home, "owner");
    assert_eq!(home.nodes()[1]["state"], "owner-active");
    let seconds = owner.stdout().lines().count() + 1;
    let parts: Vec<f64> = (0..seconds).map(|_| owner.next_line().parse().expect("a fraction")).collect();
    assert!(parts.iter().all(|&part| part >= 0.97), "{parts:?}");
}

#[test]
fn other_load_takes_cores_one_for_one_and_does_not_close_a_node() {
    let lab = Lab::builder(2).node_cpus(1, 2).automatic().up();
    let (home, desktop) = (lab.node(0), lab.node(1));
    desktop.install(&program("spin"));
    let _indexer = desktop.command(&["spin"]).spawn();
    wait_until("n1 to see the load", PATIENCE, || home.nodes()[1]["load"].as_f64() >= Some(0.75));
    let _job = start_spinners(home, 0, 20);
    wait_until("a guest beside it", PROMISED, || spinners(home, "running").contains(&"n1".to_owned()));
    assert_eq!(home.nodes()[1]["state"], "up");
}

#[test]
fn guests_leave_when_the_owner_needs_the_memory() {
    let lab = Lab::builder(3).node_memory(1, "1G").automatic().up();
    let _job = one_guest_on_n1(&lab);
    lab.node(2).exec(&["roam", "undrain"]).ok();
    lab.node(1).install(&program("grow"));
    let _owner = lab.node(1).command(&["grow", "owner", "920", "600000"]).spawn();
    assert_guest_goes_to_n2(lab.node(0), "its ");
    wait_until("n1 to say why", PATIENCE, || lab.node(0).nodes()[1]["state"] == "owner-active");
    assert_eq!(lab.node(1).status()["out_of_memory_kills"], 0);
}

#[test]
fn guests_of_a_draining_node_wait_until_there_is_room_and_then_leave() {
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    let _job = one_guest_on_n1(&lab);
    lab.node(1).exec(&["roam", "drain"]).ok();
    let guest = home.ps().into_iter().find(|row| row["node"] == "n1").expect("the guest")["pid"].to_string();
    wait_until("it to want to leave", PATIENCE, || home.exec(&["roam", "why", &guest]).ok().contains("would leave"));
    assert_eq!(spinners(home, "running"), ["n0", "n1"]);
    lab.node(2).exec(&["roam", "undrain"]).ok();
    assert_guest_goes_to_n2(home, "draining");
}
