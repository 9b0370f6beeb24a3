//! Work finds idle cores, and stays put when there are none.

use std::time::Instant;

use roam_tests::{Job, Lab, Node, PATIENCE, SIGKILL, Value, program, seconds, wait_until};

use super::{PROMISED, spinners, start_spinners, text, total};

/// Three jobs of one process each. None is ever held, so only a move of a running process can help them.
fn crowd_two_nodes(home: Node) -> Vec<(Job, i32)> {
    let jobs = (0..3).map(|_| home.start_program("", "spin")).collect();
    wait_until("one of them to leave", PROMISED, || spinners(home, "running") == ["n0", "n0", "n1"]);
    jobs
}

/// Lets the jobs compute for ten CPU seconds, which takes far longer than any of placement's delays.
#[track_caller]
fn assert_nothing_moves(home: Node) {
    assert_nothing_moves_until(home, || false);
}

#[track_caller]
fn assert_nothing_moves_until(home: Node, is_free_to_move: impl Fn() -> bool) {
    let (moves, cpu_seconds) = (total(home, "moves"), total(home, "cpu_seconds"));
    wait_until("the jobs to compute", PATIENCE, || {
        total(home, "cpu_seconds") > cpu_seconds + 10.0 || is_free_to_move()
    });
    assert_eq!(total(home, "moves"), moves, "{:#?}", home.events());
}

#[test]
fn a_job_fills_every_core_and_holds_the_rest_of_its_processes() {
    let lab = Lab::builder(3).node_cpus(2, 2).automatic().up();
    let home = lab.node(0);
    let _job = start_spinners(home, 0, 30);
    wait_until("every host's cores to be full", PROMISED, || {
        spinners(home, "running").ends_with(&["n1", "n2", "n2"].map(String::from))
    });
    wait_until("the rest to be held", PATIENCE, || spinners(home, "held").len() >= 20);
    let held = home.ps().into_iter().rfind(|row| row["state"] == "held").expect("a held process");
    let why = home.exec(&["roam", "why", &held["pid"].to_string()]).ok();
    assert!(why.contains("held") && why.contains("no reachable node has an idle core"), "{why}");
    wait_until("a record of it", PATIENCE, || home.events().iter().any(|event| event["kind"] == "held"));
    assert_nothing_moves(home);
}

#[test]
fn a_node_that_joins_gets_a_running_process_and_then_nothing_moves() {
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    lab.node(2).crash();
    let _jobs = crowd_two_nodes(home);
    assert_nothing_moves(home);
    lab.node(2).restart();
    wait_until("n2 to get work", PROMISED, || spinners(home, "running") == ["n0", "n1", "n2"]);
    assert_nothing_moves(home);
    assert_eq!(total(home, "moves"), 2.0);
}

#[test]
fn a_node_that_falls_idle_gets_a_running_process() {
    let lab = Lab::builder(3).automatic().up();
    let (home, busy) = (lab.node(0), lab.node(2));
    let owner = busy.spawn("while :; do :; done");
    wait_until("n2's owner to be noticed", PATIENCE, || home.nodes()[2]["state"] == "owner-active");
    let _jobs = crowd_two_nodes(home);
    owner.kill(SIGKILL);
    wait_until("n2 to get work", PROMISED, || spinners(home, "running") == ["n0", "n1", "n2"]);
}

#[test]
fn helpers_are_neither_moved_nor_kept_waiting_by_a_full_cluster() {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    let script = "for i in $(seq 20); do spin >/dev/null & done; read; for i in $(seq 200); do x=$(date | cat); done; echo done; wait";
    let job = home.command(&["roam", "run", "bash", "-c", script]).spawn();
    wait_until("the cluster to be full", PATIENCE, || spinners(home, "running").contains(&"n1".into()));
    job.send("\n");
    assert_eq!(job.next_line(), "done");
    let spinning: Vec<_> =
        home.ps().into_iter().filter(|row| row["command"] == "spin").map(|row| row["pid"].clone()).collect();
    let others: Vec<_> = home.events().into_iter().filter(|event| !spinning.contains(&event["pid"])).collect();
    assert!(others.is_empty(), "{others:#?}");
}

#[test]
fn placement_goes_on_after_both_daemons_have_restarted() {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    let _job = start_spinners(home, 0, 10);
    let guest = || home.ps().into_iter().find(|row| text(&row["node"]) == "n1" && row["state"] == "running");
    let first = roam_tests::wait_for("a guest", PROMISED, guest)["pid"].clone();
    lab.nodes().for_each(crate::membership::restart_daemon);
    wait_until("the guest to be counted again", PATIENCE, || home.nodes().get(1).is_some_and(|row| row["guests"] == 1));
    home.shell(&format!("kill {first}")).ok();
    wait_until("the next guest", PROMISED, || guest().is_some_and(|row| row["pid"] != first));
    assert_eq!(total(home, "lost"), 0.0);
}

#[test]
fn a_pipeline_that_only_shifts_bytes_stays_at_home() {
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    assert_eq!(home.run("", "bash -c 'head -c 4G /dev/zero | cat | cat | wc -c'").wait().ok(), "4294967296");
    assert_eq!(total(home, "moves"), 0.0, "{:#?}", home.events());
}

#[test]
fn a_process_that_turns_to_shifting_bytes_comes_home() {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    home.write("turn.py", "import os\nwhile not os.path.exists('turn'): sum(range(10**6))\nnull = os.open('/dev/null', os.O_WRONLY)\nwhile True: os.write(null, bytes(4096))\n");
    let began = Instant::now();
    let _job = home.run("", "bash -c 'python3 turn.py & python3 turn.py & wait'");
    let is_away = || home.ps().iter().any(|row| row["node"] == "n1");
    wait_until("one of them to leave", PROMISED, is_away);
    home.write("turn", "");
    wait_until("it to come home", PATIENCE, || !is_away());
    // After 20 s beside an idle node, one of them has to be tried there. On a shared core, that comes before the ten CPU seconds.
    assert_nothing_moves_until(home, || began.elapsed() > seconds(18));
}

#[test]
fn a_stream_of_guests_that_only_sleep_keeps_no_work_from_an_idle_core() {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    let _sleepers = home.run_on(1, "sh -c 'while :; do sleep 1 & sleep 0.3; done'");
    wait_until("them to come", PATIENCE, || total(home, "moves") >= 3.0);
    let _job = start_spinners(home, 0, 2);
    wait_until("work on n1", PROMISED, || spinners(home, "running") == ["n0", "n1"]);
}

#[test]
fn a_guest_whose_home_died_on_its_way_in_keeps_no_work_from_an_idle_core() {
    // On such links, the C library alone takes many seconds.
    let lab = Lab::builder(3).link("500kbit").automatic().up();
    let (doomed, host, other) = (lab.node(0), lab.node(1), lab.node(2));
    other.exec(&["roam", "drain"]).ok();
    let _first = start_spinners(doomed, 0, 2);
    wait_until("a guest on its way in", PATIENCE, || host.nodes()[1]["guests"] == 1);
    doomed.crash();
    let _second = start_spinners(other, 0, 2);
    wait_until("other work on its way", PROMISED, || host.nodes()[1]["guests"] == 2);
}

#[test]
fn a_reader_of_a_lent_file_leaves_if_it_computes_and_comes_home_if_it_only_reads() {
    reader_leaves_and_comes_home("", 200);
}

#[test]
fn so_does_one_that_reads_ten_times_as_often_if_its_library_is_patched() {
    reader_leaves_and_comes_home("--patch-libc", 20);
}

fn reader_leaves_and_comes_home(options: &str, microseconds: u32) {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    home.install(&program("busy_reader"));
    let _job = home.run(options, &format!("busy_reader {microseconds}"));
    wait_until("one to compute away", PATIENCE, || total(home, "calls_local") > 1e6 / f64::from(microseconds));
    home.shell(&format!("kill -USR1 {}", home.ps().iter().map(|row| format!("{} ", row["pid"])).collect::<String>()))
        .ok();
    wait_until("it to come home", PATIENCE, || home.ps().iter().all(|row| row["node"] == "n0"));
}

/// Starts `count` processes of `workers SHAPE` on n0, and waits until they run on these nodes.
#[track_caller]
fn workers_spread(lab: &Lab, count: usize, shape: &str, nodes: &[&str]) {
    let home = lab.node(0);
    home.install(&program("workers"));
    let _job = home.run("", &format!("bash -c 'for i in $(seq {count}); do workers {shape} & done; wait'"));
    wait_until("the workers to spread", PROMISED, || {
        let is_working =
            |row: &Value| row["command"] == format!("workers {shape}") && row["cpu_seconds"].as_f64() > Some(0.5);
        let mut places: Vec<String> = home.ps().into_iter().filter(is_working).map(|row| text(&row["node"])).collect();
        places.sort();
        places == nodes
    });
}

#[test]
fn processes_whose_main_thread_only_waits_leave_a_crowded_home() {
    workers_spread(&Lab::builder(3).automatic().up(), 3, "joined", &["n0", "n1", "n2"]);
}

#[test]
fn a_process_goes_where_its_threads_fit() {
    let lab = Lab::builder(3).cpus(2).node_cpus(1, 1).automatic().up();
    workers_spread(&lab, 2, "pair", &["n0", "n2"]);
}

#[test]
fn workers_that_run_a_command_every_few_milliseconds_leave_a_crowded_home() {
    workers_spread(&Lab::builder(3).automatic().up(), 3, "system", &["n0", "n1", "n2"]);
}

#[test]
fn one_of_two_callers_on_one_core_returns_to_a_home_that_falls_idle() {
    const CALLER: &str = "
import os
os.fork()
while True:
    sum(range(20_000))
    os.stat('/proc/uptime')
";
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    home.write("caller.py", CALLER);
    let others = [(); 3].map(|()| home.command(&["spin"]).spawn());
    let _job = home.run("", "/usr/bin/python3 caller.py");
    let places = || home.ps().iter().map(|row| text(&row["node"])).collect::<Vec<_>>();
    wait_until("both to leave", PATIENCE, || places() == ["n1", "n1"]);
    others.iter().for_each(|other| other.kill(roam_tests::SIGKILL));
    wait_until("one to return", PROMISED, || places().iter().filter(|node| *node == "n0").count() == 1);
}

#[test]
fn short_tasks_with_one_more_at_a_time_than_home_has_cores_use_a_host() {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    home.write("task.py", "import time\nwhile time.process_time() < 0.15: sum(range(100_000))");
    let _job = home.run("", "bash -c 'seq 100000 | xargs -P 2 -n 1 /usr/bin/python3 task.py'");
    wait_until("work on the host", PROMISED, || total(home, "cpu_seconds_away") > 2.0);
}
