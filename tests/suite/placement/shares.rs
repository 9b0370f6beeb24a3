//! Researchers get equal parts of a full cluster.

use std::collections::BTreeSet;

use roam_tests::{Lab, Node, PATIENCE, SIGKILL, Value, program, wait_until};

use super::{PROMISED, spinners, start_spinners, total};

/// The CPU seconds that each home's jobs get while they get ten between them.
fn parts_of_ten_seconds(homes: [Node; 2]) -> [f64; 2] {
    let before = homes.map(|home| total(home, "cpu_seconds"));
    let gained = || [0, 1].map(|index| total(homes[index], "cpu_seconds") - before[index]);
    roam_tests::wait_for("the jobs to compute", PATIENCE, || Some(gained()).filter(|[one, other]| one + other >= 10.0))
}

/// Shares are counted in cores, so those must be equally fast. Eight nodes on six cores would have four whole ones and four halves.
fn equal_cpus(nodes: usize) -> f64 {
    let cores = std::thread::available_parallelism().expect("count the cores").get();
    if nodes.is_multiple_of(cores) { 1.0 } else { 1.0 / nodes.div_ceil(cores) as f64 }
}

fn cores_of(home: Node) -> u32 {
    let page = "import urllib.request as r; print(r.urlopen('http://127.0.0.1:7627/metrics').read().decode())";
    let page = home.exec(&["python3", "-c", page]).ok();
    page.lines().find_map(|line| line.strip_prefix("roam_job_cores ")?.parse().ok()).expect("a count of cores")
}

#[test]
fn a_job_that_arrives_at_a_full_cluster_gets_half_of_it_and_gives_it_back() {
    let lab = Lab::builder(8).cpus(equal_cpus(8)).automatic().up();
    let (first, second) = (lab.node(0), lab.node(1));
    let _early = start_spinners(first, 1001, 200);
    wait_until("the cluster to be full", PROMISED, || BTreeSet::from_iter(spinners(first, "running")).len() == 8);

    let late = start_spinners(second, 1002, 50);
    wait_until("each to have four cores", PROMISED, || [first, second].map(cores_of) == [4, 4]);
    wait_until("the second to use them", PROMISED, || BTreeSet::from_iter(spinners(second, "running")).len() == 4);
    let [theirs, ours] = parts_of_ten_seconds([first, second]);
    assert!((0.7..1.4).contains(&(theirs / ours)), "{theirs} s against {ours} s");

    // A process that has given up its core may hold a lock, so it is slow but not stopped.
    let has_begun = |row: &Value| row["cpu_seconds"].as_f64() > Some(0.5);
    assert!(first.ps().iter().filter(|row| has_begun(row)).all(|row| row["state"] != "held"), "{:#?}", first.ps());

    late.kill(SIGKILL);
    second.shell("kill -KILL $(ps -C spin -o pid=,uid= | awk '$2 == 1002 { print $1 }')").ok();
    wait_until("the first job to have every core again", PROMISED, || cores_of(first) == 8);
    let before: Vec<_> = lab.nodes().map(|node| (node, node.cpu_seconds())).collect();
    wait_until("it to compute on each", PROMISED, || before.iter().all(|(node, old)| node.cpu_seconds() > old + 2.0));
}

#[test]
fn five_siblings_all_compute_on_four_nodes() {
    let lab = Lab::builder(4).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    // The first ends after two seconds of work. Then there are five for four cores, and none would ever make room.
    let script = "(ulimit -t 2; exec spin); for i in 1 2 3 4 5; do spin & done; wait";
    let _job = home.command(&["roam", "run", "bash", "-c", script]).spawn();
    let has_run = |row: &Value| row["command"] == "spin" && row["cpu_seconds"].as_f64() > Some(2.0);
    wait_until("all five to have computed", PATIENCE, || home.ps().into_iter().filter(has_run).count() == 5);
}

#[test]
fn the_last_few_processes_start_beside_the_others_and_all_keep_pace() {
    let lab = Lab::builder(1).cpus(2).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    let _job = start_spinners(home, 0, 3);
    let times =
        || home.ps().into_iter().filter(|row| row["command"] == "spin").filter_map(|row| row["cpu_seconds"].as_f64());
    wait_until("the three to compute", PATIENCE, || times().sum::<f64>() > 18.0);
    // Left to the kernel, one has a core to itself and gets twice as much as the others.
    let (least, most) = (times().fold(f64::MAX, f64::min), times().fold(0.0, f64::max));
    assert!(most < 1.25 * least, "{least} s to {most} s");
}
