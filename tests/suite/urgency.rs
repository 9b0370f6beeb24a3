//! Signals and lost children reach a process in time, whatever a move is doing to it. Each move here takes over 15 s.

use std::time::{Duration, Instant};

use roam_tests::{Job, Lab, Node, PATIENCE, SIGPWR, SIGTERM, seconds, wait_until};

use crate::host_loss::move_to_mid_copy;

const PROMPTLY: Duration = seconds(4);
const SIGUSR1: i32 = 10;

/// Returns the job, its PID and its child's.
fn start(home: Node, way: &str) -> (Job, i32, i32) {
    let (job, pid) = home.start_program("", &format!("slow_to_notice 200 {way}"));
    let child = job.line_starting("child ")["child ".len()..].parse().expect("a PID");
    (job, pid, child)
}

/// A lab in which n1 is quick to reach, and n2 slow.
fn lab() -> Lab {
    Lab::builder(4).node_link(2, "100mbit").up()
}

/// Returns when the move is so far on that a process which outruns its link is being slowed.
fn move_slowly(lab: &Lab, pid: i32) -> Job {
    let (to, before) = (lab.node(2), lab.node(2).bytes_received());
    let mover = lab.node(0).mover(pid, "n2").spawn();
    wait_until("a part of the image to arrive", PATIENCE, || to.bytes_received() > before + (10 << 20));
    mover
}

#[track_caller]
fn assert_says(job: &Job, line: &str, limit: Duration) {
    wait_until(line, limit, || job.stdout().contains(line));
}

fn notices_a_signal_and_a_loss(way: &str, place: Option<&str>) {
    let lab = lab();
    let home = lab.node(0);
    let (job, pid, child) = start(home, way);
    place.inspect(|place| drop(home.move_to(pid, place)));
    home.move_to(child, "n3");
    let crashed = Instant::now();
    lab.node(3).crash();
    let _mover = move_slowly(&lab, pid);
    job.kill(SIGUSR1);
    assert_says(&job, "handled", PROMPTLY);
    assert_says(&job, &format!("lost {SIGPWR}"), seconds(10).saturating_sub(crashed.elapsed()));
}

#[test]
fn a_process_that_is_slowed_at_home_notices_a_signal_and_a_loss() {
    notices_a_signal_and_a_loss("plain", None);
}

#[test]
fn a_process_that_is_slowed_on_a_host_notices_a_signal_and_a_loss() {
    notices_a_signal_and_a_loss("plain", Some("n1"));
}

#[test]
fn a_frozen_process_handles_a_signal_and_dies_of_one() {
    for place in [None, Some("n1")] {
        let lab = lab();
        let home = lab.node(0);
        let ((handles, first, _), (dies, second, _)) = (start(home, "frozen"), start(home, "frozen"));
        place.inspect(|place| [first, second].iter().for_each(|pid| drop(home.move_to(*pid, place))));
        let _mover = move_slowly(&lab, first);
        handles.kill(SIGUSR1);
        assert_says(&handles, "handled", PROMPTLY);
        let _mover = move_slowly(&lab, second);
        dies.kill(SIGTERM);
        assert_eq!(dies.wait_at_most(PROMPTLY).signal(), Some(SIGTERM));
    }
}

#[test]
fn a_periodic_timer_does_not_keep_a_frozen_process_from_moving() {
    let lab = Lab::builder(2).link("100mbit").up();
    let home = lab.node(0);
    let (_job, pid) = home.start_program("", "slow_to_notice 30 ticking");
    wait_until("a move", PATIENCE, || home.mover(pid, "n1").finish().code == 0);
}

#[test]
fn a_process_that_comes_home_for_a_call_handles_a_signal_on_the_way() {
    let lab = Lab::builder(2).link("200mbit").up();
    let (home, host) = (lab.node(0), lab.node(1));
    let (job, pid) = home.start_program("--on n1", "slow_to_notice 200 native");
    wait_until("home to know its size", PATIENCE, || {
        home.ps().iter().any(|row| row["pid"] == pid && row["memory_bytes"].as_u64() > Some(200 << 20))
    });
    let before = host.bytes_sent();
    job.send("\n");
    wait_until("a part of the image to leave", PATIENCE, || host.bytes_sent() > before + (10 << 20));
    job.kill(SIGUSR1);
    assert_says(&job, "handled", PROMPTLY);
    assert_says(&job, "done", PATIENCE);
}

#[test]
fn a_guest_that_leaves_a_busy_owner_takes_its_signals_on_the_way() {
    let lab = Lab::builder(2).link("1gbit").automatic().up();
    let (home, host) = (lab.node(0), lab.node(1));
    let (job, pid) = home.start_program("--on n1", "slow_to_notice 400 native");
    let _owner = host.spawn("while :; do :; done");
    wait_until("the owner to be noticed", PATIENCE, || home.nodes()[1]["state"] == "owner-active");
    let mover = move_to_mid_copy(home, pid, home);
    job.kill(SIGUSR1);
    assert_says(&job, "handled", seconds(10));
    assert!(mover.is_running(), "{:?}", mover.wait());
    job.kill(SIGTERM);
    assert_eq!(job.wait_at_most(PROMPTLY).signal(), Some(SIGTERM));
}
