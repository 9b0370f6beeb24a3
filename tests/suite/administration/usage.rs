//! Who runs where, and how much: `roam guests`, `roam jobs --cluster` and the metrics by user.

use roam_tests::{Job, Lab, Node, PATIENCE, Value, program, wait_until};

use super::set;
use crate::membership::restart_daemon;

const ALICE: u32 = 1001;
const MALLORY: u32 = 1002;
const FETCH: &str = "import urllib.request as u; print(u.urlopen('http://127.0.0.1:7627/metrics').read().decode())";

fn start_on(home: Node, host: &str, script: &str) -> Job {
    let job = home.command_as(ALICE, &["roam", "run", "--on", host, "sh", "-c", script, "secret"]).spawn();
    job.ready();
    job
}

#[test]
fn a_hosts_root_sees_whose_guests_it_has_even_after_a_restart_without_their_home() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    assert_eq!(host.json(&["guests"]).to_string(), "[]");
    home.install(&program("spin"));
    home.exec(&["roam", "run", "true"]).ok();
    let _job = start_on(home, "n1", "spin; true");
    wait_until("both to be listed, with a core", PATIENCE, || {
        let row = host.json(&["guests"])[0].take();
        row["processes"] == 2 && row["cores"] == 1 && row["memory_bytes"].as_u64() > Some(0)
    });
    assert!(host.command_as(MALLORY, &["roam", "guests"]).finish().failure().contains("sudo"));
    assert!(!host.exec(&["roam", "guests"]).ok().contains("secret"));

    home.shell(&format!("kill -STOP {}", home.daemon().pid)).ok();
    restart_daemon(host);
    wait_until("it to be listed again", PATIENCE, || {
        let row = host.json(&["guests"])[0].take();
        row["home"] == "n0" && row["user"] == "1001" && row["job"] == 2
    });
}

#[test]
fn every_homes_jobs_are_listed_and_command_lines_go_only_to_their_user_and_to_trusted_roots() {
    let lab = Lab::with_nodes(4);
    let [first, home, host, other] = [0, 1, 2, 3].map(|index| lab.node(index));
    first.exec(&["roam", "run", "true"]).ok();
    let _job = start_on(home, "n2", "echo ready $$; read line");
    wait_until("it to leave", PATIENCE, || home.jobs()[0]["hosts"][0] == "n2");
    for (node, is_trusted) in [(first, true), (home, true), (host, true), (other, false)] {
        for uid in [0, ALICE, MALLORY] {
            let text = node.command_as(uid, &["roam", "jobs", "--cluster", "--json"]).finish().ok();
            let rows: Vec<Value> = serde_json::from_str(&text).expect("JSON");
            assert_eq!(rows.iter().map(|row| row["home"].clone()).collect::<Vec<_>>(), ["n0", "n1"]);
            assert_eq!(text.contains("secret"), is_trusted && uid != MALLORY, "{} as {uid}: {text}", node.name());
        }
    }
    let own = home.command_as(MALLORY, &["sh", "-c", "roam jobs && roam ps && roam top --all"]).finish().ok();
    assert!(own.contains("1001") && !own.contains("secret"), "{own}");

    first.pause();
    let listing = other.exec(&["roam", "jobs", "--cluster"]);
    assert!(listing.ok().contains("n1:1") && listing.stderr.contains("answer: n0"), "{listing:?}");
}

#[test]
fn the_metrics_name_no_user_by_default() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    home.command_as(ALICE, &["roam", "run", "true"]).finish().ok();
    home.exec(&["roam", "wait", "1"]).ok();
    let page = home.exec(&["python3", "-c", FETCH]).ok();
    assert!(page.contains("roam_ended_jobs_total 1") && !page.contains("user="), "{page}");
}

#[test]
fn the_metrics_count_each_users_cpu_time_while_the_job_runs_and_only_once() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    set(home, "metrics_by_user = true");
    home.install(&program("spin"));
    let _job = start_on(home, "n1", "spin; true");
    let counted = || {
        let page = home.exec(&["python3", "-c", FETCH]).ok();
        assert!(!page.contains("secret"));
        let value = page
            .lines()
            .find_map(|line| line.strip_prefix(r#"roam_user_cpu_seconds_total{user="1001",place="away"} "#));
        value.map_or(0.0, |value| value.parse::<f64>().expect("seconds"))
    };
    wait_until("a second to be counted", PATIENCE, || counted() >= 1.0);
    let before = counted();
    restart_daemon(home);
    wait_until("the count to go on", PATIENCE, || counted() > 0.0);
    home.exec(&["roam", "kill", "1"]).ok();
    home.exec(&["roam", "wait", "1"]).failure();
    assert!(before + counted() <= home.jobs()[0]["cpu_seconds_away"].as_f64().expect("seconds") + 1e-6);
}

#[test]
fn the_daemon_has_priority_over_the_keepers_and_runners_that_it_starts() {
    let lab = Lab::with_nodes(2);
    let _job = start_on(lab.node(0), "n1", "echo ready $$; read line");
    let niceness = |pid: i32| lab.node(1).shell(&format!("ps -o ni= {pid}")).ok().trim().to_owned();
    let runner = lab.node(1).processes().into_iter().find(|process| process.name == "roam-runner").expect("a runner");
    assert_eq!([lab.node(1).daemon().pid, runner.pid].map(niceness), ["-10", "0"]);
}
