//! roam gives a user of a node nothing of another's, and nothing of root's.

use roam_tests::{Job, Lab, Node, PATIENCE, program, seconds, wait_until};

use super::status;

const MALLORY: u32 = 1001;
const ALICE: u32 = 1002;

fn bad_client(node: Node, mode: &str) -> Job {
    node.install(&program("bad_client.py"));
    node.command_as(MALLORY, &["python3", "bad_client.py", mode]).spawn()
}

/// Starts a job that goes to n1, and there runs `statement` when told to.
fn python_away(home: Node, uid: u32, statement: &str) -> (Job, i32) {
    let code = format!("import ctypes, os; print('ready', os.getpid(), flush=True); input(); {statement}; input()");
    let job = home.command_as(uid, &["roam", "run", "--on", "n1", "python3", "-c", &code]).spawn();
    let pid = job.ready();
    wait_until("it to leave", PATIENCE, || home.place_of(pid).as_deref() == Some("n1"));
    (job, pid)
}

#[track_caller]
fn assert_is_kept_home(home: Node, pid: i32, reason: &str) {
    wait_until("it to be at home", PATIENCE, || home.place_of(pid).as_deref() == Some("n0"));
    let refusal = home.mover(pid, "n1").finish().failure();
    assert!(refusal.contains(reason), "{refusal}");
}

#[test]
fn a_process_that_could_run_a_set_uid_program_is_not_taken() {
    let lab = Lab::with_nodes(1);
    let client = bad_client(lab.node(0), "for-itself");
    let answer = client.line_starting("answer");
    assert_eq!(status(&client.process(), "TracerPid:"), 0);
    assert!(answer.contains("could gain"), "{answer}");
}

#[test]
fn the_heir_of_a_callers_pid_is_not_taken() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let client = bad_client(node, "for-another");
    let pid = client.ready();
    let start = format!("echo {} >/proc/sys/kernel/ns_last_pid; sleep 600 & echo ready $!; wait", pid - 1);
    let victim = node.spawn(&start);
    assert_eq!(victim.ready(), pid);

    client.send("\n");
    let answer = client.line_starting("answer");
    let process = node.processes().into_iter().find(|process| process.pid == pid).expect("the victim");
    assert_eq!(status(&process, "TracerPid:"), 0);
    assert!(answer.contains("not of the user who asked"), "{answer}");
}

#[test]
fn a_program_that_its_user_may_not_read_is_not_sent_to_a_host() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("hold_memory"));
    home.shell("chmod 711 hold_memory").ok();
    let job = home.command_as(MALLORY, &["roam", "run", "--on", "n1", "hold_memory", "1"]).spawn();
    let pid = job.ready();
    assert_eq!(lab.node(1).shell("grep -rl intact /var/cache/roam | wc -l").ok(), "0");
    assert_is_kept_home(home, pid, "hides its memory");
}

#[test]
fn a_process_comes_home_when_it_changes_its_user_or_hides_its_memory() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    for (uid, statement, reason) in
        [(0, "os.setuid(1001)", "another user"), (ALICE, "ctypes.CDLL(None).prctl(4, 0)", "hides its memory")]
    {
        let (job, pid) = python_away(home, uid, statement);
        job.send("\n");
        assert_is_kept_home(home, pid, reason);
        job.send("\n");
        job.wait().ok();
    }
}

#[test]
fn another_users_job_is_closed() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (_job, pid) = python_away(home, ALICE, "pass");
    let by = |uid, words: &[&str]| home.command_as(uid, words).finish();

    for words in [&["roam", "why", &pid.to_string()][..], &["roam", "move", &pid.to_string(), "home"]] {
        assert!(by(MALLORY, words).failure().contains("another user"));
    }
    let hides = |uid| by(uid, &["roam", "events"]).ok().lines().all(|line| line.ends_with("may see why"));
    assert_eq!([ALICE, MALLORY].map(hides), [false, true]);
    // The job's key is in its keeper's environment, and its memory is on its host.
    let keeper = home.processes().into_iter().find(|process| process.command_line == "roam keeper").expect("a keeper");
    by(ALICE, &["cat", &format!("/proc/{}/environ", keeper.pid)]).failure();
    let (host, body) = (lab.node(1), lab.node(1).body(pid).expect("a body").pid);
    for (uid, attempt) in [MALLORY, ALICE].into_iter().zip([format!("kill {body}"), format!(": </proc/{body}/mem")]) {
        host.command_as(uid, &["bash", "-c", &attempt]).finish().failure();
    }
}

#[test]
fn silent_connections_of_one_user_keep_no_other_waiting() {
    const HOLD: &str = "import socket; lines = [socket.socket(socket.AF_UNIX) for _ in range(900)]; \
        [line.connect('/run/roam/daemon.sock') for line in lines]; print('ready 0', flush=True); input()";
    let lab = Lab::with_nodes(1);
    let holder = lab.node(0).command_as(MALLORY, &["python3", "-c", HOLD]).spawn();
    holder.ready();
    // Silence is put up with for 30 s.
    lab.node(0).command_as(ALICE, &["roam", "run", "true"]).limit(seconds(20)).finish().ok();
}
