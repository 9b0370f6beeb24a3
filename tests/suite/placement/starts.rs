//! Programs whose start is mostly calls.

use roam_tests::{Lab, PATIENCE, wait_until};

/// Starts so many scripts at once. Returns the calls that went home, and those that hosts answered, once both hosts work on them.
fn calls_of_starts(count: usize, prelude: &str) -> (f64, f64) {
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    let work = "import asyncio, numpy, unittest\ntable = numpy.empty(1 << 23)\nwhile True: pass";
    home.write("point.py", format!("{prelude}\n{work}"));
    let script = format!("for i in {{1..{count}}}; do OPENBLAS_NUM_THREADS=1 /usr/bin/python3 point.py & done; wait");
    let _job = home.run("", &format!("bash -c '{script}'"));
    let total = |field| super::total(home, field);
    wait_until("work on both hosts", PATIENCE, || {
        let has_guest = |node| home.ps().iter().any(|row| row["node"] == node);
        has_guest("n1") && has_guest("n2") && total("cpu_seconds_away") > 2.0
    });
    (total("calls_forwarded"), total("calls_local"))
}

#[test]
fn a_heavy_start_is_made_at_home_and_the_work_away() {
    let (forwarded, _) = calls_of_starts(6, "");
    // One start that asks home for each of its files makes over a thousand.
    assert!(forwarded < 300.0, "{forwarded}");
}

#[test]
fn many_heavy_starts_are_made_on_hosts_along_the_trail_of_the_first() {
    let (forwarded, local) = calls_of_starts(10, "");
    assert!(local > 2000.0 && forwarded < 600.0, "{forwarded} and {local}");
}

#[test]
fn many_starts_that_hosts_cannot_serve_are_made_at_home_and_the_work_away() {
    let (forwarded, _) = calls_of_starts(10, "for _ in range(400): open('/sys/devices/system/cpu/online').read()");
    assert!(forwarded < 300.0, "{forwarded}");
}
