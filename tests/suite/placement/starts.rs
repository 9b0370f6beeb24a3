//! Programs whose start is mostly calls.

use roam_tests::{Lab, PATIENCE, wait_until};

/// Returns the calls that went home, and those that hosts answered, by the time that a few of six scripts work away.
fn calls_of_starts(prelude: &str) -> (f64, f64) {
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    let work = "import asyncio, numpy, unittest\ntable = numpy.empty(1 << 23)\nwhile True: pass";
    home.write("point.py", format!("{prelude}\n{work}"));
    let point = "OPENBLAS_NUM_THREADS=1 /usr/bin/python3 point.py </dev/null";
    // Once one process has left, the keeper sees the opens of the others.
    let job = home.run(
        "",
        &format!("bash -c 'sleep 999 & echo $!; read; {point} & read; for i in 1 2 3 4 5; do {point} & done; wait'"),
    );
    let total = |field| super::total(home, field);
    home.move_to(job.next_line().parse().expect("a PID"), "n1");
    job.send("\n");
    wait_until("the end of the first start", PATIENCE, || total("cpu_seconds") > 2.0);
    job.send("\n");
    wait_until("work on hosts", PATIENCE, || total("cpu_seconds_away") > 3.0);
    (total("calls_forwarded"), total("calls_local"))
}

#[test]
fn heavy_starts_are_made_on_hosts_after_the_first() {
    let (forwarded, local) = calls_of_starts("");
    assert!(forwarded + local > 2000.0, "{forwarded} and {local}");
}

#[test]
fn a_start_that_hosts_cannot_serve_is_made_at_home_and_the_work_away() {
    let (forwarded, _) = calls_of_starts("for _ in range(400): open('/sys/devices/system/cpu/online').read()");
    // One start away makes over a thousand.
    assert!(forwarded < 300.0, "{forwarded}");
}
