//! Programs whose start is mostly calls.

use roam_tests::{Lab, PATIENCE, wait_until};

#[test]
fn a_heavy_start_is_made_at_home_and_the_work_away() {
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    home.write("point.py", "import asyncio, numpy, unittest\ntable = numpy.empty(1 << 23)\nwhile True: pass");
    let script = "for i in 1 2 3 4 5 6; do OPENBLAS_NUM_THREADS=1 /usr/bin/python3 point.py & done; wait";
    let _job = home.run("", &format!("bash -c '{script}'"));
    let total = |field| super::total(home, field);
    wait_until("work on both hosts", PATIENCE, || {
        let has_guest = |node| home.ps().iter().any(|row| row["node"] == node);
        has_guest("n1") && has_guest("n2") && total("cpu_seconds_away") > 2.0
    });
    // One start away makes over a thousand.
    assert!(total("calls_forwarded") < 300.0, "{:?}", home.jobs());
}
