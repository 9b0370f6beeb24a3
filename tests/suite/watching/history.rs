//! What is known of a job the next morning, whatever has befallen its home's daemon meanwhile.

use roam_tests::{Job, Lab, Node, PATIENCE, Value, wait_for, wait_until};

use super::{ALICE, MALLORY};
use crate::membership::restart_daemon;

fn start(home: Node, script: &str) -> Job {
    let job = home.command(&["roam", "run", "sh", "-c", &format!("echo ready $$; read line; {script}")]).spawn();
    job.ready();
    job
}

fn status(home: Node, job: u64) -> i32 {
    home.exec(&["roam", "wait", &job.to_string()]).code
}

fn outline(home: Node) -> Vec<[Value; 3]> {
    home.jobs().into_iter().map(|job| ["job", "command", "status"].map(|field| job[field].clone())).collect()
}

#[test]
fn jobs_losses_and_timelines_outlive_the_daemon_and_a_power_cut() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.shell("mkdir -m 777 'a folder'").ok();
    let script = r#"cd 'a folder' && exec roam run --on n1 sh -c 'echo ready $$; read line' --seed=7"#;
    let job = home.command_as(ALICE, &["sh", "-c", script]).spawn();
    let pid = job.ready();
    wait_until("it to leave", PATIENCE, || home.place_of(pid).as_deref() == Some("n1"));
    lab.node(1).crash();
    assert_eq!((job.wait().code, status(home, 1)), (158, 158));
    assert_eq!((home.exec(&["roam", "run", "sh", "-c", "exit 3"]).code, status(home, 2)), (3, 3));
    let _cut_short = start(home, "true");

    let check = |third: Value| {
        let jobs = home.jobs();
        assert_eq!(jobs.iter().map(|job| job["status"].clone()).collect::<Vec<_>>(), [158.into(), 3.into(), third]);
        assert!(jobs[0]["ended"].as_f64() > jobs[0]["started"].as_f64() && jobs[0]["started"].as_f64() > Some(1e9));
        assert!(jobs[0]["hosts"][0] == "n1" && jobs[0]["lost"] == 1 && jobs[1]["hosts"][0].is_null(), "{jobs:?}");
        let losses: Vec<_> = home.events().into_iter().filter(|event| event["kind"] == "lost").collect();
        assert_eq!(losses.len(), 1);
        assert_eq!(losses[0]["command"], "sh -c 'echo ready $$; read line' --seed=7");
        assert_eq!(losses[0]["directory"], "/home/a folder");
        let by = |uid, words: &[&str]| home.command_as(uid, words).finish();
        assert!(by(ALICE, &["roam", "events", "--lost"]).ok().contains("cd '/home/a folder' && sh -c"));
        assert!(by(ALICE, &["roam", "trace"]).ok().contains(r#""name":"lost""#));
        let seen = by(MALLORY, &["sh", "-c", "roam events --json; roam jobs; roam trace 1; cat /var/lib/roam/jobs/1"]);
        assert!(!seen.stdout.contains("seed") && !seen.stdout.contains("folder"), "{}", seen.stdout);
    };
    check(Value::Null);
    restart_daemon(home);
    check(Value::Null);
    home.crash();
    home.restart();
    check(137.into());
}

#[test]
fn a_job_that_ends_while_there_is_no_daemon_is_recorded_and_its_waiter_is_told() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let (ending, lasting) = (start(home, "exit 7"), start(home, "exit 8"));
    let daemon = home.daemon();
    let waiters = ["1", "2"].map(|job| home.command(&["roam", "wait", job]).spawn());
    let is_receiving = |waiter: &Job| {
        let call =
            std::fs::read_to_string(format!("/proc/{}/syscall", waiter.process().machine_pid)).unwrap_or_default();
        [libc::SYS_recvfrom, libc::SYS_recvmsg].iter().any(|nr| call.starts_with(&format!("{nr} ")))
    };
    wait_until("both to have asked", PATIENCE, || waiters.iter().all(is_receiving));
    // Requests are served in order.
    home.jobs();

    home.shell(&format!("kill -STOP {}", daemon.pid)).ok();
    ending.send("\n");
    assert_eq!(ending.wait().code, 7);
    wait_until("its keeper to go", PATIENCE, || {
        home.processes().iter().filter(|it| it.name == "roam-keeper").count() == 1
    });
    restart_daemon(home);
    assert_eq!(waiters[0].wait().code, 7);
    assert!(waiters[1].is_running() && home.exec(&["roam", "trace", "1"]).ok().contains("exit 7"));
    lasting.send("\n");
    assert_eq!((waiters[1].wait().code, home.jobs().len()), (8, 2));
}

#[test]
fn a_job_whose_keeper_is_killed_has_ended_with_or_without_a_daemon_to_see_it() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    for (number, is_seen) in [(1, true), (2, false)] {
        let _job = start(home, "true");
        let keeper =
            wait_for("a keeper", PATIENCE, || home.processes().into_iter().find(|it| it.name == "roam-keeper"));
        if !is_seen {
            home.shell(&format!("kill -STOP {}", keeper.pid)).ok();
            restart_daemon(home);
            assert_eq!(home.jobs()[1]["running"], true);
        }
        home.shell(&format!("kill -KILL {}", keeper.pid)).ok();
        assert_eq!(status(home, number), 137);
    }
    let before = outline(home);
    restart_daemon(home);
    assert_eq!(outline(home), before);
}

#[test]
fn the_files_stay_within_their_limit_and_damaged_ones_do_no_harm() {
    const FILL: &str = r#"cd /var/lib/roam/jobs; text=$(<2)
        for job in {3..1100}; do echo "${text//'"job":2,'/\"job\":$job,}" >$job; done
        : >1101; head -c 50 2 >1102; head -c -20 1100 >cut; mv cut 1100"#;
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    for (number, uid) in [(1, ALICE), (2, MALLORY)] {
        home.command_as(uid, &["roam", "run", "true"]).finish().ok();
        assert_eq!(status(home, number), 0);
    }
    home.shell(FILL).ok();
    restart_daemon(home);
    home.exec(&["roam", "run", "true"]).ok();
    assert_eq!([1, 1100, 1101, 2].map(|job| status(home, job)), [0, 0, 0, 125]);
    wait_until("the oldest to be removed", PATIENCE, || home.shell("ls /var/lib/roam/jobs | wc -l").ok() == "1000");
    assert_eq!(home.jobs().len(), 1000);
}
