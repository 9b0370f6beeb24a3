//! A process is kept at home by using an io_uring, its own /proc/PID/mem or AMX, and not by having them.

use roam_tests::{Lab, PATIENCE, machine_has, program, wait_until};

const MOVES: Option<&str> = None;

/// At each of its waits the program moves, or is refused with these words. It checks its own results.
#[track_caller]
fn goes_through(lab: &Lab, mode: &str, refusals: &[Option<&str>]) {
    let home = lab.node(0);
    home.install(&program("portals"));
    let job = home.run("", &format!("portals {mode}"));
    for refusal in refusals {
        let pid = job.ready();
        wait_until(&format!("{mode} to meet {refusal:?}"), PATIENCE, || {
            let outcome = home.mover(pid, "n1").finish();
            println!("{mode}: {}{}", outcome.stdout, outcome.stderr);
            assert!(refusal.is_none() || outcome.code != 0, "{mode} moved despite {refusal:?}");
            assert!(!outcome.stderr.contains("already"), "{mode} has not come home");
            refusal.map_or(outcome.code == 0, |words| outcome.stderr.contains(words))
        });
        job.send("\n");
    }
    job.wait().ok();
}

#[test]
fn a_ring_keeps_a_process_at_home_only_once_it_is_used_for_more_than_epoll() {
    let lab = Lab::with_nodes(2);
    lab.node(0).install(&program("portals"));
    if machine_has("io_uring", lab.node(0).exec(&["/home/portals", "probe"]).code == 0) {
        goes_through(&lab, "epoll", &[MOVES; 3]);
        goes_through(&lab, "keep", &[MOVES]);
        goes_through(&lab, "read", &[MOVES, Some("uses an io_uring")]);
        goes_through(&lab, "polled", &[MOVES, Some("uses an io_uring")]);
    }
}

#[test]
fn a_process_comes_home_to_use_its_own_memory_through_proc_and_stays_while_a_child_could() {
    let lab = Lab::with_nodes(2);
    goes_through(&lab, "compile", &[MOVES; 4]);
    goes_through(&lab, "give", &[MOVES, Some("may share"), MOVES, Some("may share")]);
}

#[test]
fn a_process_stays_while_an_orphan_or_only_its_child_has_its_memory_open() {
    let lab = Lab::with_nodes(2);
    goes_through(&lab, "orphan", &[Some("may share"), MOVES]);
    goes_through(&lab, "leave", &[Some("may share"), MOVES]);
}

#[test]
fn a_process_stays_once_its_memory_has_been_sent_over_a_socket() {
    let lab = Lab::with_nodes(2);
    goes_through(&lab, "send", &[Some("sent over a socket")]);
    goes_through(&lab, "child-sends", &[MOVES, Some("sent over a socket")]);
}

#[test]
fn asking_for_amx_does_not_pin_but_using_it_does() {
    goes_through(&Lab::with_nodes(2), "tiles", &[MOVES, MOVES, Some("uses the AMX")]);
}
