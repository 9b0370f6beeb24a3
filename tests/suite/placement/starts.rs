//! Programs whose start is mostly calls.

use roam_tests::{Lab, Node, PATIENCE, wait_until};

use super::total;

/// `middle` is made in the middle of each script's start.
fn lab_with_script(middle: &str) -> Lab {
    let lab = Lab::builder(3).automatic().up();
    let rest = "import numpy\ntable = numpy.empty(1 << 23)\nwhile True: pass";
    lab.node(0).write("point.py", format!("import asyncio, unittest\n{middle}\n{rest}"));
    lab
}

fn at_once(count: usize) -> String {
    format!("for i in {{1..{count}}}; do OPENBLAS_NUM_THREADS=1 /usr/bin/python3 point.py & done")
}

fn trips_until_both_hosts_work(home: Node) -> f64 {
    wait_until("work on both hosts", PATIENCE, || {
        let has_guest = |node| home.ps().iter().any(|row| row["node"] == node);
        has_guest("n1") && has_guest("n2") && total(home, "cpu_seconds_away") > 2.0
    });
    total(home, "calls_forwarded")
}

#[test]
fn a_heavy_start_is_made_at_home_and_the_work_away() {
    let lab = lab_with_script("");
    let home = lab.node(0);
    let _job = home.run("", &format!("bash -c '{}; wait'", at_once(6)));
    // One start that asks home for each of its files makes over a thousand.
    assert!(trips_until_both_hosts_work(home) < 300.0, "{:?}", home.jobs());
}

#[test]
fn so_are_many_if_hosts_cannot_serve_them() {
    let lab = lab_with_script("for _ in range(400): open('/sys/devices/system/cpu/online').read()");
    let home = lab.node(0);
    let _job = home.run("", &format!("bash -c '{}; wait'", at_once(10)));
    assert!(trips_until_both_hosts_work(home) < 300.0, "{:?}", home.jobs());
}

#[test]
fn otherwise_many_are_made_on_hosts_along_the_trail_of_the_first() {
    let lab = lab_with_script("");
    let home = lab.node(0);
    let script = format!("{}; read; kill $(jobs -p); wait; echo; read; {}; wait", at_once(2), at_once(10));
    let job = home.run("", &format!("bash -c '{script}'"));
    wait_until("the end of the first starts", PATIENCE, || total(home, "cpu_seconds") > 3.0);
    job.send("\n");
    job.next_line();
    let before = total(home, "calls_forwarded");
    job.send("\n");
    wait_until("a start's calls on hosts", PATIENCE, || total(home, "calls_local") > 2000.0);
    assert!(total(home, "calls_forwarded") - before < 0.2 * total(home, "calls_local"), "{:?}", home.jobs());
}
