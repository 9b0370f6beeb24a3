//! Shared memory stays at home: light users compute away all the same, and heavy users come home and stay.

use roam_tests::{Job, Lab, Node, PATIENCE, Travel, Value, program, seconds, wait_until};

/// Runs `contend` under roam against a rival that roam knows nothing of, which checks that no turn was lost.
fn contend(home: &Node, options: &str, turns: u64, steps: u64) -> Travel {
    against_rival(home, turns, || home.run(options, &format!("contend {turns} {steps}")))
}

fn against_rival(home: &Node, turns: u64, start: impl FnOnce() -> Job) -> Travel {
    let rival = home.spawn("rm -f arena; exec ./contend rival");
    rival.ready();
    start().wait_at_most(seconds(300)).ok();
    rival.close_input();
    assert_eq!(rival.wait().ok().lines().last(), Some(turns.to_string().as_str()));
    home.last_travel()
}

#[test]
fn a_semaphore_and_a_counter_stay_exact_against_a_native_rival() {
    let lab = Lab::builder(3).node_cpus(0, 2).up();
    let home = lab.node(0);
    home.install(&program("contend"));
    let travel = contend(&home, "--on n1", 300, 2);
    travel.assert_was_away(&[]);
    assert!(travel.moves == 1 && travel.calls_forwarded > 300 * 5, "{travel:?}");
    contend(&home, "--shuffle 5", 100, 2).assert_was_away(&[]);
}

#[test]
fn a_heavy_user_goes_home_with_its_reason_and_is_not_bounced() {
    const TURNS: u64 = 50_000_000;
    const REASON: &str = "it uses shared memory too often";
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    home.install(&program("contend"));
    for options in ["--on n1", "--shuffle 50"] {
        // The turns count only from its first return. Where accesses are slow, a shuffle's stays at home could see them all done before.
        let travel = against_rival(&home, TURNS, || {
            let (job, pid) = home.start_program(options, &format!("contend {TURNS} 0 -"));
            let is_return = |event: &Value| event["pid"] == pid && event["reason"].to_string().contains(REASON);
            wait_until("it to come home", PATIENCE, || home.events().iter().any(is_return));
            home.shell(&format!("kill -USR1 {pid}")).ok();
            job
        });
        travel.assert_was_away(&[REASON]);
        assert_eq!(travel.reasons_for_home.len(), 1, "{travel:?}");
        // Its stays last 0.5, 4, 32 and 256 seconds, and it makes some 4,000 accesses before the first and 1,000 before the others.
        assert!(travel.calls_forwarded < 12_000, "{travel:?}");
    }
}

fn workers_compute_away(pool: &str) {
    let lab = Lab::with_nodes(3);
    let (home, command) = (lab.node(0), format!("pools.py {pool}"));
    home.install(&program("pools.py"));
    let native = home.exec(&["pools.py", pool]).ok();
    assert!(native.ends_with(" 40"), "{native}");
    for (options, least_share_away) in [("--on n1", 0.9), ("--shuffle 50", 0.0)] {
        assert_eq!(home.run(options, &command).wait_at_most(seconds(300)).ok(), native, "under {options}");
        let travel = home.last_travel();
        travel.assert_was_away(&[]);
        assert!(travel.cpu_seconds_away > least_share_away * travel.cpu_seconds, "{travel:?}");
    }
}

#[test]
fn the_workers_of_a_multiprocessing_pool_compute_away() {
    workers_compute_away("multiprocessing");
}

#[test]
fn the_workers_of_a_process_pool_executor_compute_away() {
    workers_compute_away("futures");
}

#[test]
fn a_file_that_nobody_writes_is_read_away_at_full_speed_until_somebody_does() {
    const LEN: usize = 1 << 20;
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.write("table", vec![1; LEN]);
    let (job, pid) = home.start_program("--on n1", "read_table");
    let sum = || {
        job.send("\n");
        job.next_line().parse::<usize>().expect("a sum")
    };
    // A file as new as this is not copied until it has brought the process home.
    wait_until("a pass away", PATIENCE, || {
        let moves = home.ps()[0]["moves"].clone();
        assert_eq!(sum(), LEN);
        home.place_of(pid).as_deref() == Some("n1") && home.ps()[0]["moves"] == moves
    });
    let events = home.events().len();
    home.exec(&["cksum", "table"]).ok();
    assert_eq!((sum(), home.events().len()), (LEN, events), "a reader has disturbed it");

    // Nothing tells of a write through a mapping, and this writer goes on after it has closed the file.
    let writer = home.spawn(&format!("exec /usr/bin/python3 -u -c '{WRITER}'"));
    for written in 1..4 {
        writer.send("\n");
        writer.next_line();
        assert_eq!(sum(), LEN + written);
        wait_until("it to leave again", PATIENCE, || written > 1 || home.place_of(pid).as_deref() == Some("n1"));
    }
}

/// Some of the freezes fall between the start of the call and the runner's first look at it.
#[test]
fn a_wait_that_is_frozen_as_it_begins_still_finds_the_shared_futex() {
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    let (job, pid) = home.start_program("--shuffle 0", "try_futex");
    wait_until("enough moves", PATIENCE, || !job.is_running() || home.jobs()[0]["moves"].as_u64() > Some(600));
    home.shell(&format!("kill -USR1 {pid}"));
    job.wait().ok();
    home.last_travel().assert_was_away(&[]);
}

/// The same without luck, which a busy machine does not have: the runner is stopped, and a signal cuts the call short.
#[test]
fn a_wait_that_its_runner_has_not_seen_still_finds_the_shared_futex() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    let (job, pid) = home.start_program("--on n1", "try_futex computing");
    let body = host.body(pid).expect("a body on n1").pid;
    // A call that the runner had taken already is not cut short, and then that round gives up before the lease does.
    let script = r#"
        reach() { timeout 1 sh -c "until grep -q '^State:.$1' /proc/$body/status; do sleep 0.05; done"; }
        runner=$(pgrep -x roam-runner)
        for _ in 1 2 3; do
            reach R; kill -STOP $runner; reach S; kill -USR2 $body; reach t; kill -CONT $runner
        done"#;
    host.shell(&format!("body={body}; {script}"));
    home.shell(&format!("kill -USR1 {pid}"));
    job.wait().ok();
    home.last_travel().assert_was_away(&[]);
}

const WRITER: &str = r#"
import ctypes, os, sys
libc, file = ctypes.CDLL(None), os.open("table", os.O_RDWR)
libc.mmap.restype = ctypes.POINTER(ctypes.c_byte)
table = libc.mmap(None, 4096, 3, 1, file, 0)
os.close(file)
for _ in sys.stdin:
    table[0] += 1
    print("written")
"#;
