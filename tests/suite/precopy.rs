//! Copying a process while it runs.

use roam_tests::{Job, Lab, PATIENCE, SIGPWR, SIGTERM, program, seconds, wait_until};

use crate::host_loss::move_to_mid_copy;

const MB: u64 = 1 << 20;
/// Every ordered pair of three nodes.
const ROUTE: [&str; 6] = ["n1", "n2", "n0", "n2", "n1", "n0"];

/// Has `rewrite` check its memory, and returns its longest stop in milliseconds.
fn longest_gap(job: &Job) -> f64 {
    job.send("\n");
    job.next_line().parse().expect("milliseconds")
}

#[test]
fn no_change_to_memory_is_missed() {
    let lab = Lab::builder(3).link("200mbit").up();
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "restless 8");
    let mut thawed = 0;
    for to in ROUTE.into_iter().cycle().take(24) {
        let moved = home.move_to(pid, to);
        thawed += u32::from(moved["frozen_ms"].as_f64().map(|ms| 1.5 * ms) < moved["total_ms"].as_f64());
        job.assert_intact();
    }
    assert!(thawed > 12, "only {thawed} moves let it run");
    job.close_input();
    job.wait().ok();
    home.last_travel().assert_was_away(&[]);
}

#[test]
fn a_process_that_outruns_its_link_is_slowed_down_and_not_frozen() {
    let lab = Lab::builder(3).link("200mbit").up();
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "rewrite 64 100000");
    let moves = ["n1", "n2", "n0"].map(|to| (home.move_to(pid, to), longest_gap(&job)));
    assert!(moves.iter().all(|(moved, _)| moved["bytes_sent"].as_u64() < Some(5 * 65 * MB)), "{moves:?}");
    // Left alone it would be frozen for most of each. A busy machine may starve it in one.
    let brief = moves.iter().filter(|(moved, gap_ms)| Some(2.0 * gap_ms) < moved["total_ms"].as_f64());
    assert!(brief.count() >= 2, "{moves:?}");
}

#[test]
fn pages_of_zeros_are_not_sent() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "rewrite 100 0 1");
    for to in &ROUTE[..3] {
        assert!(home.move_to(pid, to)["bytes_sent"].as_u64() < Some(MB / 4));
        longest_gap(&job);
    }
}

#[test]
fn pages_are_compressed_for_a_slow_link() {
    let lab = Lab::builder(3).link("100mbit").up();
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "rewrite 20 0 4");
    for to in &ROUTE[..3] {
        assert!(home.move_to(pid, to)["bytes_sent"].as_u64() < Some(15 * MB));
        longest_gap(&job);
    }
}

#[test]
fn an_exec_or_a_death_in_mid_copy_ends_the_move_and_leaves_nothing_behind() {
    let lab = Lab::builder(3).link("100mbit").up();
    let home = lab.node(0);
    for (options, to) in [("", 2), ("--on n1", 2), ("--on n1", 0)] {
        for execs in [true, false] {
            let (job, pid) = home.start_program(options, "rewrite 100 0");
            let mover = move_to_mid_copy(home, pid, lab.node(to));
            if execs {
                job.send("e");
                job.send("echoed\n");
                assert_eq!(job.next_line(), "echoed");
            } else {
                job.kill(SIGTERM);
            }
            mover.wait().failure();
            wait_until("the pre-copy to go", PATIENCE, || lab.node(2).body(pid).is_none());
            job.close_input();
            assert_eq!(job.wait().signal(), (!execs).then_some(SIGTERM));
        }
    }
}

#[test]
fn a_large_parent_sees_a_lost_child_in_time_while_it_moves() {
    // Sharing its descriptors with another process rules a pre-copy out, as an old kernel does.
    const PARENT: &str = "import ctypes, os, sys
if sys.argv[1] == 'frozen' and ctypes.CDLL(None).syscall(56, 0x400, 0, 0, 0, 0) == 0: os._exit(0)
child = os.spawnlp(os.P_NOWAIT, 'spin', 'spin')
ballast = os.urandom(200 << 20)
print('grown', flush=True)
print('signal', os.waitpid(child, 0)[1], flush=True)
input()";
    let lab = Lab::builder(4).link("100mbit").up();
    let home = lab.node(0);
    home.install(&program("spin"));
    home.write("parent.py", PARENT);
    let parents = [("running", 2), ("frozen", 3)].map(|(way, to)| {
        let parent = home.run("", &format!("python3 parent.py {way}"));
        wait_until("both to start", PATIENCE, || parent.stdout().lines().count() == 2);
        let stdout = parent.stdout();
        let child = stdout.lines().find_map(|line| line.strip_prefix("ready ")?.parse().ok()).expect("a PID");
        home.move_to(child, "n1");
        (parent, to)
    });
    let _movers = parents.each_ref().map(|(parent, to)| move_to_mid_copy(home, parent.pid(), lab.node(*to)));
    let start = std::time::Instant::now();
    lab.node(1).crash();
    for (parent, _) in &parents {
        let (limit, seen) = (seconds(10).saturating_sub(start.elapsed()), format!("signal {SIGPWR}"));
        wait_until("the parent to see the loss", limit, || parent.stdout().contains(&seen));
    }
}
