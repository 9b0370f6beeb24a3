//! Short runs of the checker. The long ones are `make check-promises` and `make check-saturation`.

use std::process::Command;

use serde_json::Value;

/// The figures of a run that broke no promise.
#[track_caller]
fn check(arguments: &str) -> Value {
    let output = Command::new(env!("CARGO_BIN_EXE_roam-check")).arg("run").args(arguments.split(' ')).output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "roam-check run {arguments}\n{stdout}{stderr}");
    serde_json::from_str(stdout.lines().last().unwrap()).unwrap()
}

#[test]
fn the_promises_hold_in_a_short_storm() {
    let figures = check("storm --seed 1 --nodes 4 --seconds 45");
    assert!(figures["faults"].as_u64() >= Some(10) && figures["lost"] != 0, "too little happened: {figures}");
}

#[test]
fn the_promises_hold_through_recoveries() {
    let figures = check("runner-kills --recover --image-seconds 1 --nodes 3 --workers 2 --seconds 15");
    assert!(figures["recoveries"]["recovered"].as_u64() > Some(0), "too little happened: {figures}");
}

#[test]
fn a_home_paused_for_60_s_resumes_with_its_processes_alive() {
    assert_eq!(check("home-pause --nodes 3")["lost"], 0);
}

#[test]
fn restarting_a_daemon_loses_no_process() {
    assert_eq!(check("daemon-restarts --nodes 3 --seconds 12")["lost"], 0);
}

#[test]
fn the_bodies_of_a_crashed_home_stop_within_10_s_and_are_freed() {
    check("home-crash --nodes 3 --seconds 20");
}
