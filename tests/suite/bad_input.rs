//! Bad input gets an error that names the trouble, and the process is unharmed.

use roam_tests::{Job, Lab, Node, Outcome, PATIENCE, program, wait_until};

use crate::host_loss::move_to_mid_copy;

/// The error is for people: it has one of `words` in it, and is no panic.
#[track_caller]
fn assert_refused(outcome: &Outcome, words: &[&str]) {
    let error = outcome.failure();
    assert!(words.iter().any(|word| error.contains(word)) && !error.contains("panicked"), "{error}");
    assert_eq!(outcome.stdout, "");
}

#[track_caller]
fn assert_unharmed(home: Node, (job, pid): &(Job, i32), place: &str) {
    assert_eq!(home.place_of(*pid).as_deref(), Some(place));
    job.assert_intact();
}

#[test]
fn an_unknown_pid_is_named() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let outsider = home.spawn("read");
    for pid in [31999, outsider.pid()] {
        assert_refused(&home.mover(pid, "n1").finish(), &[&pid.to_string()]);
        assert_refused(&home.exec(&["roam", "why", &pid.to_string()]), &[&pid.to_string()]);
    }
    outsider.send("\n");
    outsider.wait().ok();
}

#[test]
fn an_unknown_node_is_named() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let process = home.start_program("--on n1", "hold_memory 1");
    assert_refused(&home.mover(process.1, "atlantis").finish(), &["atlantis"]);
    assert_unharmed(home, &process, "n1");

    let run = home.run("--on atlantis", "echo ran").wait();
    assert_refused(&run, &["atlantis"]);
    assert_eq!(run.code, 125);
}

#[test]
fn another_users_process_cannot_be_moved() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("hold_memory"));
    let job = home.command_as(1001, &["roam", "run", "hold_memory", "1"]).spawn();
    let pid = job.ready();
    let move_as = |uid| home.command_as(uid, &["roam", "move", &pid.to_string(), "n1"]).finish();
    let process = (job, pid);

    assert_refused(&move_as(1002), &["user", "belongs"]);
    assert_unharmed(home, &process, "n0");
    move_as(1001).ok();
    assert_unharmed(home, &process, "n1");
}

#[test]
fn a_missing_daemon_is_named() {
    let lab = Lab::with_nodes(1);
    let without_daemon = |command: &str| {
        let hide = "cp $(command -v roam) /tmp/roam && mount -t tmpfs none /run";
        lab.node(0).exec(&["unshare", "--mount", "sh", "-c", &format!("{hide} && /tmp/roam {command}")])
    };
    for command in ["ps", "jobs", "events", "why 1", "move 1 n0"] {
        assert_refused(&without_daemon(command), &["daemon"]);
    }
    let run = without_daemon("run echo ran");
    assert_refused(&run, &["daemon"]);
    assert_eq!(run.code, 125);
}

#[test]
fn a_full_destination_refuses_before_any_memory_is_sent() {
    let lab = Lab::builder(2).node_memory(1, "256M").up();
    let home = lab.node(0);
    let process = home.start_program("", "hold_memory 400");
    let before = lab.node(1).bytes_received();

    assert_refused(&home.mover(process.1, "n1").finish(), &["memory"]);
    assert!(lab.node(1).bytes_received() - before < 1 << 20);
    assert_unharmed(home, &process, "n0");
    assert!(home.events().iter().any(|event| event["kind"] == "refused" && event["pid"] == process.1));
}

#[test]
fn a_truncated_image_is_thrown_away() {
    let lab = Lab::builder(3).link("100mbit").up();
    let (home, destination) = (lab.node(0), lab.node(2));
    let process = home.start_program("--on n1", "hold_memory 100");
    let pid = process.1;
    let mover = move_to_mid_copy(home, pid, destination);
    // Home still reaches both, so only the image is cut short.
    lab.partition(&[1], &[2]);

    assert_refused(&mover.wait(), &["n1", "n2"]);
    assert_unharmed(home, &process, "n1");
    wait_until("the half copy to go", PATIENCE, || destination.body(pid).is_none());
    lab.heal();
    home.move_to(pid, "n2");
    assert_unharmed(home, &process, "n2");
}
