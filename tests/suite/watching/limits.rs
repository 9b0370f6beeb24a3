//! `roam why --job` names what limits a job, `roam set` changes its cores, and `roam jobs` has its bytes and its state.

use roam_tests::{Job, Lab, Node, PATIENCE, Value, program, seconds, wait_for, wait_until};

use super::{MALLORY, Tmux};

const PINNED: &str =
    "import ctypes\nctypes.CDLL(None).syscall(206, 1, ctypes.byref(ctypes.c_long()))\nwhile True: pass";

fn start(home: Node, options: &str, copies: usize, command: &str) -> Job {
    let known = home.jobs().len();
    let job = home.run(options, &format!("sh -c 'for i in $(seq {copies}); do {command} >/dev/null & done; wait'"));
    wait_until("the job", PATIENCE, || home.jobs().len() > known);
    job
}

fn end(home: Node, job: Job) {
    let number = home.jobs().len();
    home.shell(&format!("roam kill {number} --signal KILL; roam wait {number}"));
    job.wait();
}

#[track_caller]
fn comes_to(home: Node, limit: &str, words: &str) -> Value {
    wait_for(&format!("the limit {limit}"), PATIENCE, || {
        let why = home.json(&["why", "--job"]);
        println!("{why}");
        (why["limit"] == limit && why.to_string().contains(words)).then_some(why)
    })
}

#[test]
fn it_tells_too_few_processes_from_a_full_cluster_a_share_and_pins() {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    let job = start(home, "", 1, "sleep 1000");
    comes_to(home, "too-few-processes", "--cpus all");
    assert!(home.command_as(MALLORY, &["roam", "why", "--job", "1"]).finish().failure().contains("another user"));
    end(home, job);
    comes_to(home, "none", "has ended");

    let job = start(home, "", 5, "spin");
    comes_to(home, "cluster", "could use more");
    end(home, job);

    home.write("pinned.py", PINNED);
    let job = start(home, "", 3, "python3 pinned.py");
    let why = comes_to(home, "pinned", "3 of the 3 processes");
    let (reason, count) = why["pinned"].as_object().and_then(|all| all.iter().next()).expect("a reason");
    assert!(reason.contains("io_setup") && count == 3 && why["job"] == 3 && why["cores"].is_number(), "{why}");
    end(home, job);

    let _other = home.start_program("--on n1", "spin");
    let _job = start(home, "--on home", 3, "spin");
    comes_to(home, "share", "other jobs have 1");
}

#[test]
fn it_tells_waiting_for_round_trips_from_waiting_for_the_link() {
    let lab = Lab::builder(2).link("100mbit").delay("2ms").up();
    let home = lab.node(0);
    for (size, limit) in [("1", "round-trips"), ("256K", "home-link"), ("2M", "home-link")] {
        let job = start(home, "--on n1", 2, &format!("dd if=/dev/urandom bs={size}"));
        comes_to(home, limit, "");
        end(home, job);
    }
    let jobs = home.jobs();
    for (field, on_the_wire) in [("bytes_sent", home.bytes_sent()), ("bytes_received", home.bytes_received())] {
        let counted: u64 = jobs.iter().map(|job| job[field].as_u64().expect("a count")).sum();
        assert!(counted <= on_the_wire && counted > on_the_wire / 2, "{field}: {counted} of {on_the_wire}");
    }
}

#[test]
fn a_running_jobs_cores_can_be_changed_and_a_stopped_one_is_listed_so() {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    let job = start(home, "", 2, "spin");
    let come_to_be = |states: [&str; 2]| {
        wait_until(&format!("them to be {states:?}"), PATIENCE, || {
            let spinners = home.ps().into_iter().filter(|row| row["command"] == "spin");
            let mut seen = Vec::from_iter(spinners.filter_map(|row| row["state"].as_str().map(str::to_owned)));
            seen.sort();
            seen == states
        })
    };
    let comes_to_be = |state: &str| wait_until(state, PATIENCE, || home.jobs()[0]["state"] == state);
    come_to_be(["running", "running"]);
    home.shell("roam set 1 --max-cores 1").ok();
    come_to_be(["held", "running"]);
    comes_to(home, "share", "--max-cores 1");
    for (signal, state) in [("STOP", "stopped"), ("CONT", "running"), ("TSTP", "stopped"), ("CONT", "running")] {
        home.shell(&format!("roam kill 1 --signal {signal}")).ok();
        comes_to_be(state);
    }
    home.shell("roam set 1 --max-cores all").ok();
    come_to_be(["running", "running"]);

    let set = |uid, words: &str| home.command_as(uid, &["sh", "-c", &format!("roam set {words}")]).finish().failure();
    assert!(set(MALLORY, "1 --max-cores 1").contains("another user") && set(0, "7 --max-cores 1").contains("no job 7"));
    assert!(set(0, "1 --max-cores 0").contains("from 1 up"));
    end(home, job);
    comes_to_be("ended");
    assert!(set(0, "1 --max-cores 1").contains("has ended"));
}

#[test]
fn a_job_that_has_lacked_cores_for_a_minute_says_so_once_on_its_terminal() {
    let lab = Lab::builder(1).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    let tmux = Tmux::open(home, 250, 24);
    tmux.enter("roam run sh -c 'spin & spin & spin & wait' >out 2>&1");
    std::thread::sleep(seconds(55));
    tmux.shows(&["roam: job 1 gets", "It could use more", "roam why --job 1"]);
    std::thread::sleep(seconds(7));
    assert_eq!(tmux.shows(&[]).matches("roam: job").count(), 1);
    assert!(!home.read("out").contains("roam"));
}
