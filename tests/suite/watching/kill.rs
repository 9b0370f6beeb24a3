//! `roam kill` reaches every process of a job and no other, and `roam wait` lasts until the last has gone.

use roam_tests::{Lab, PATIENCE, program, wait_until};

use super::{ALICE, MALLORY};

#[test]
fn it_ends_processes_that_are_away_held_stopped_or_in_another_session() {
    const JOB: &str = "setsid sleep 1000 & sleep 1000 & kill -STOP $!; for _ in {1..30}; do spin >/dev/null & done; \
        echo ready $$; wait";
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    let job = home.command_as(ALICE, &["roam", "run", "bash", "-c", JOB]).spawn();
    job.ready();
    wait_until("one to be away and others held", PATIENCE, || {
        let rows = home.ps();
        rows.iter().any(|row| row["node"] == "n1") && rows.iter().any(|row| row["state"] == "held")
    });
    home.command_as(ALICE, &["roam", "kill", "1"]).finish().ok();
    assert_eq!((home.exec(&["roam", "wait", "1"]).code, job.wait().code), (143, 143));
    assert!(home.ps().is_empty() && home.jobs()[0]["lost"] == 0);
}

#[test]
fn no_child_escapes_a_launcher_that_is_killed_as_it_forks() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let cases = [("", "TERM", 143), ("", "9", 137), ("--on n1", "sigterm", 143), ("--on n1", "KILL", 137)];
    for (number, (options, signal, status)) in (1..).zip(cases.repeat(3)) {
        let job =
            home.run(options, "bash -c 'for i in {1..3000}; do sleep 1000 & ((i == 5)) && echo ready $$; done; wait'");
        job.ready();
        home.shell(&format!("roam kill {number} --signal {signal}")).ok();
        assert_eq!(home.shell(&format!("roam wait {number}")).code, status);
    }
}

#[test]
fn a_handler_may_clean_up_and_the_wait_is_for_the_last_process() {
    const JOB: &str =
        "trap '(until [ -e enough ]; do sleep 0.1; done; echo clean) & exit 5' USR1; echo ready $$; sleep 1000 & wait";
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let job = home.command(&["roam", "run", "bash", "-c", JOB]).spawn();
    job.ready();
    wait_until("its child", PATIENCE, || home.ps().iter().any(|row| row["command"] == "sleep 1000"));
    let waiter = home.command(&["roam", "wait", "1"]).spawn();
    home.exec(&["roam", "kill", "1", "-s", "USR1"]).ok();
    assert_eq!(job.wait().code, 5);
    assert!(home.jobs()[0]["status"].is_null() && waiter.is_running());
    home.write("enough", "");
    assert_eq!(waiter.wait().code, 5);
    assert!(job.stdout().contains("clean"));
}

#[test]
fn bad_input_is_explained_and_harms_no_job() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let (job, _) = home.start_program("", "hold_memory 1");
    assert!(home.exec(&["roam", "run", "roam", "wait", "2"]).failure().contains("for ever"));
    assert_eq!(home.exec(&["roam", "wait", "2"]).code, 125);
    for (uid, words, complaint) in [
        (MALLORY, "kill 1", "another user"),
        (0, "kill 2", "has ended already"),
        (0, "kill 99", "no job 99"),
        (0, "kill one", "invalid value"),
        (0, "kill", "<JOB>"),
        (0, "kill 1 --signal TREM", "kill -l"),
        (0, "kill 1 --signal 0", "kill -l"),
        (0, "kill 1 --signal 65", "kill -l"),
        (0, "wait 99", "no job 99"),
        (0, "wait -1", "unexpected argument"),
    ] {
        let refusal = home.command_as(uid, &["sh", "-c", &format!("roam {words}")]).finish().failure();
        assert!(refusal.contains(complaint), "{words}: {refusal}");
    }
    job.assert_intact();
}
