//! What a user says of a job: `--max-cores` and `--memory`.

use std::time::Instant;

use roam_tests::{Lab, LabBuilder, Node, PATIENCE, program, wait_until};

use super::{spinners, total};

fn lab_with_spin(builder: LabBuilder) -> Lab {
    let lab = builder.automatic().up();
    lab.node(0).install(&program("spin"));
    lab
}

fn why_held(home: Node) -> String {
    let held = home.ps().into_iter().find(|row| row["state"] == "held").unwrap_or_default();
    home.exec(&["roam", "why", &held["pid"].to_string()]).stdout
}

#[test]
fn a_job_takes_its_most_cores_and_no_more() {
    let lab = lab_with_spin(Lab::builder(4));
    let home = lab.node(0);
    for (number, most) in [(1, 2), (2, 1)] {
        let _job = home.run(&format!("--max-cores {most}"), "bash -c 'for i in {1..8}; do spin & done; wait'");
        wait_until("each that runs to have a node", PATIENCE, || {
            let mut nodes = spinners(home, "running");
            nodes.dedup();
            nodes.len() == most && spinners(home, "held").len() == 8 - most && why_held(home).contains("--max-cores")
        });
        let (began, before) = (Instant::now(), total(home, "cpu_seconds"));
        wait_until("it to compute", PATIENCE, || total(home, "cpu_seconds") > before + 5.0);
        // A host's reports can be a second old.
        assert!(began.elapsed().as_secs_f64() + 1.0 > 5.0 / most as f64);
        assert_eq!(spinners(home, "held").len(), 8 - most);
        home.shell(&format!("roam kill {number}; roam wait {number}")).failure();
    }
}

#[test]
fn a_limited_job_finishes_even_if_more_processes_wait_for_each_other() {
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    home.install(&program("barrier"));
    for kind in ["pipe", "poll"] {
        assert_eq!(home.run("--max-cores 2", &format!("barrier 6 {kind}")).wait().ok(), "6 passed");
    }
}

#[test]
fn processes_start_only_where_their_stated_memory_is_free() {
    let lab = lab_with_spin(Lab::builder(3).memory("4G").node_memory(1, "1G"));
    let home = lab.node(0);
    let _job = home.run("--memory 1500M", "bash -c 'for i in {1..8}; do spin & done; wait'");
    wait_until("the large host to be used", PATIENCE, || spinners(home, "running").contains(&"n2".to_owned()));
    let before = total(home, "cpu_seconds");
    wait_until("it to compute", PATIENCE, || total(home, "cpu_seconds") > before + 6.0);
    assert_eq!(home.jobs()[0]["hosts"].to_string(), r#"["n2"]"#);
}

#[test]
fn a_job_finishes_even_if_no_node_has_its_stated_memory() {
    const JOB: &str =
        "bash -c 'for i in {1..6}; do (for ((j = 0; j < 100000; j++)); do :; done; /bin/echo $i) & done; wait'";
    let lab = Lab::builder(2).automatic().up();
    assert_eq!(lab.node(0).run("--memory 15E", JOB).wait().ok().lines().count(), 6);
}
