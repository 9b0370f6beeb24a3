//! `roam move` and the listings that follow a process about.

use std::process::Command;

use roam_tests::{Lab, Launch, PATIENCE, SIGCONT, SIGSTOP, SIGTERM, program, seconds, wait_until};

const MB: u64 = 1 << 20;

#[test]
fn a_monte_carlo_program_of_200_mb_moved_200_times_gives_bit_identical_results() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    home.install(&program("random_walks"));
    let mut native = Command::new(program("random_walks"));
    native.arg("200");
    let native = Launch::new(native).spawn();
    let job = home.run("", "random_walks 200");
    job.next_line();

    // Every ordered pair of nodes in turn.
    let pid = job.pid();
    for to in ["n1", "n2", "n0", "n2", "n1", "n0"].into_iter().cycle().take(200) {
        assert_eq!(home.move_to(pid, to)["to"], to);
    }
    assert_eq!(home.ps()[0]["moves"], 200);

    // The second round from now on has read all the memory after the last move.
    let rounds = job.stdout().lines().count() + 2;
    let first_rounds = |output: String| output.lines().take(rounds).map(String::from).collect::<Vec<_>>();
    for run in [&job, &native] {
        wait_until("the last round", seconds(600), || run.stdout().lines().count() > rounds || !run.is_running());
        assert!(run.is_running(), "{:?}", run.wait());
    }
    assert_eq!(first_rounds(job.stdout()), first_rounds(native.stdout()));
}

#[test]
fn the_deputy_gives_its_memory_back_and_nothing_stays_on_an_earlier_host() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "hold_memory 100");
    assert!(job.process().resident_bytes > 100 * MB);

    home.move_to(pid, "n1");
    wait_until("the deputy to shrink", PATIENCE, || job.process().resident_bytes < 4 * MB);
    assert!(lab.node(1).body(pid).expect("a body on n1").resident_bytes > 100 * MB);

    home.move_to(pid, "n2");
    wait_until("n1's copy to go", PATIENCE, || lab.node(1).body(pid).is_none());
    lab.node(1).crash();
    job.assert_intact();

    home.move_to(pid, "home");
    lab.node(2).crash();
    job.assert_intact();
}

#[test]
fn memory_goes_from_host_to_host_and_not_through_home() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("--on n1", "hold_memory 100");
    let before = [home.bytes_received(), lab.node(2).bytes_received()];
    let moved = home.move_to(pid, "n2");

    assert!(home.bytes_received() - before[0] < 5 * MB);
    assert!(lab.node(2).bytes_received() - before[1] > 100 * MB);
    assert!(moved["bytes_sent"].as_u64() > Some(100 * MB), "{moved}");
    job.assert_intact();
}

#[test]
fn listings_tell_where_a_process_is_and_has_been() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "hold_memory 20");
    for (count, (from, to)) in [("n0", "n1"), ("n1", "n2"), ("n2", "n0")].into_iter().enumerate() {
        let moved = home.move_to(pid, to);
        assert!(moved["pid"] == pid && moved["from"] == from && moved["to"] == to, "{moved}");
        assert!(moved["frozen_ms"].as_f64() > Some(0.0) && moved["frozen_ms"].as_f64() <= moved["total_ms"].as_f64());

        let row = &home.ps()[0];
        assert!(row["pid"] == pid && row["node"] == to && row["moves"] == count + 1 && row["user"] == "root", "{row}");
        assert!(row["command"].as_str().is_some_and(|command| command.contains("hold_memory")), "{row}");
        assert!(row["memory_bytes"].as_u64() >= Some(20 * MB), "{row}");
        let event = home.events().pop().expect("an event");
        assert!(event["kind"] == "moved" && event["pid"] == pid && event["from"] == from && event["to"] == to);
        let why = home.exec(&["roam", "why", &pid.to_string()]).ok();
        assert!(why.contains(to) || why.contains("home"), "{why}");
    }
    job.close_input();
    job.wait().ok();
    assert_eq!(home.last_travel().moves, 3);
    let row = &home.jobs()[0];
    assert!(row["processes"] == 1 && row["finished"] == 1 && row["lost"] == 0, "{row}");
    assert!(home.ps().is_empty());
}

#[test]
fn why_names_the_call_that_sent_a_process_home() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let lock_memory =
        "import ctypes, os; ctypes.CDLL(None).mlockall(1); print('ready', os.getpid(), flush=True); input()";
    let job = home.run_on(1, &format!("python3 -c \"{lock_memory}\""));
    let pid = job.ready();

    assert_eq!(home.place_of(pid).as_deref(), Some("n0"));
    let why = home.exec(&["roam", "why", &pid.to_string()]).ok();
    assert!(why.contains("lock"), "{why}");
    job.send("\n");
    job.wait().ok();
    assert!(home.last_travel().reasons_for_home.iter().any(|reason| reason.contains("mlockall")));
}

#[test]
fn a_stopped_process_moves_and_stays_stopped() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "count_up");
    job.kill(SIGSTOP);
    wait_until("the stop", PATIENCE, || home.ps()[0]["state"] == "stopped");
    let counted = home.read("counted");
    for to in ["n1", "n2", "home", "n1"] {
        home.move_to(pid, to);
        assert_eq!(home.ps()[0]["state"], "stopped");
    }
    assert_eq!(home.read("counted").len(), counted.len());
    job.kill(SIGCONT);
    wait_until("more output", PATIENCE, || home.read("counted").len() > counted.len());
}

#[test]
fn output_lands_once_and_in_order_through_moves() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "count_up");
    for to in ["n1", "n2", "n0", "n2", "n1", "n0"].into_iter().cycle().take(59) {
        home.move_to(pid, to);
    }
    job.kill(SIGTERM);
    assert_eq!(job.next_line(), crate::host_loss::count_in_order(&home).to_string());
    job.wait().ok();
}

#[test]
fn the_command_line_never_leaves_home() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (job, _) = home.start_program("--shuffle 1", "hold_memory 1");
    let listed = format!("/proc/{}/cmdline", job.process().machine_pid);
    let expected = std::fs::read(&listed).expect("a command line");
    assert!(expected.starts_with(b"hold_memory") || expected.starts_with(b"/home/hold_memory"));
    while home.ps()[0]["moves"].as_u64() < Some(40) {
        for _ in 0..5000 {
            assert_eq!(std::fs::read(&listed).expect("a command line"), expected);
        }
    }
    job.assert_intact();
}
