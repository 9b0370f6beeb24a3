//! Clocks are home's wherever a process reads them. The lab gives each node another monotonic and boot clock.

use roam_tests::{Job, Lab, Node, program};

/// `read_clocks` prints its own two CPU clocks first.
const CPU_CLOCKS: usize = 2;

fn start(home: Node, launcher: &str) -> Job {
    let job = home.spawn(&format!("exec {launcher} read_clocks"));
    read(&job, 0);
    job
}

fn read(reader: &Job, after_ms: u64) -> Vec<u64> {
    reader.send(format!("{after_ms}\n"));
    reader.next_line().split_whitespace().map(|reading| reading.parse().expect("a reading")).collect()
}

#[test]
fn a_reading_away_lies_between_readings_at_home_before_and_after() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    home.install(&program("read_clocks"));
    let (native, away) = (start(home, ""), start(home, "roam run"));
    for place in ["n1", "n2", "n0", "n2"] {
        home.move_to(away.pid(), place);
        // Some readings are taken long after the last word from home.
        for after_ms in [0, 0, 0, 1, 0, 10, 0, 400, 0, 0] {
            let (before, reading, after) = (read(&native, 0), read(&away, after_ms), read(&native, 0));
            for column in CPU_CLOCKS..reading.len() {
                let in_order = [before[column], reading[column], after[column]];
                assert!(in_order.is_sorted(), "on {place}, column {column}: {in_order:?}");
            }
        }
    }
}

#[test]
fn no_clock_runs_backward_in_a_process_that_is_moved_while_it_reads() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    home.install(&program("read_clocks"));
    let reader = start(home, "roam run");
    // It compares each reading with the one before, and does nothing else for these ten minutes.
    reader.send("600000\n");
    finds_no_fault_through_moves(home, &reader);
}

#[test]
fn a_program_reads_no_earlier_time_than_the_one_that_it_replaced_after_home_was_suspended() {
    let lab = Lab::builder(2).planted("StampsAhead").up();
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "clock_across_exec");
    home.move_to(pid, "n1");
    job.send("\n");
    job.wait().ok();
}

#[test]
fn user_and_system_time_never_run_backward() {
    let lab = Lab::with_nodes(3);
    finds_no_fault_through_moves(lab.node(0), &lab.node(0).start_program("", "read_usage").0);
}

fn finds_no_fault_through_moves(home: Node, reader: &Job) {
    let pid = reader.pid();
    for to in ["n1", "n2", "n0", "n2", "n1", "n0"].into_iter().cycle().take(60) {
        let moved = home.mover(pid, to).finish();
        assert_eq!(reader.stderr(), "");
        moved.ok();
    }
    assert!(reader.is_running(), "{:?}", reader.wait());
}

#[test]
fn cpu_clocks_carry_on_from_where_they_were() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    home.install(&program("read_clocks"));
    let reader = start(home, "roam run");
    for to in ["n1", "n2", "home", "n1"] {
        let before = read(&reader, 100);
        home.move_to(reader.pid(), to);
        let after = read(&reader, 100);
        let elapsed = after[CPU_CLOCKS] - before[CPU_CLOCKS];
        for column in 0..CPU_CLOCKS {
            let used = after[column].checked_sub(before[column]);
            assert!(used.is_some_and(|used| 0 < used && used <= elapsed), "to {to}: {before:?}, then {after:?}");
        }
    }
}
