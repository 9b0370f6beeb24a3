//! What `roam events --lost` says when the trouble was at home: a dead keeper, a power cut, or a link that was cut.

use roam_tests::{Job, Lab, Node, PATIENCE, wait_for, wait_until};

use super::{ALICE, MALLORY};
use crate::membership::restart_daemon;

/// Returns once one of its children has ended, and the rest are on the disk.
fn start(home: Node, number: u32) -> Job {
    let script = format!("cd /tmp; sleep 0.5; sleep 100{number} & sleep 200{number} & exec sleep 300{number}");
    let job = home.command_as(ALICE, &["roam", "run", "sh", "-c", &script]).spawn();
    let is_recorded = format!(
        r#"for i in 1 2 3; do grep -q "\"sleep ${{i}}00{number}\"" /var/lib/roam/rolls/{number} || exit; done"#
    );
    wait_until("its roll", PATIENCE, || home.shell(&is_recorded).code == 0);
    job
}

#[track_caller]
fn lists_jobs_up_to(home: Node, last: u32) {
    home.exec(&["roam", "wait", &last.to_string()]);
    let listing = |uid| home.command_as(uid, &["roam", "events", "--lost"]).finish().ok();
    let (own, others) = (listing(ALICE), listing(MALLORY));
    let mut commands = Vec::from_iter(own.lines().map(|line| line.split_once(". It was: ").unwrap_or_default().1));
    commands.sort();
    let of_child = |child| (1..=last).map(move |job| format!("cd /tmp && sleep {child}00{job}"));
    assert_eq!(commands, Vec::from_iter((1..=3).flat_map(of_child)), "{own}");
    assert!(own.lines().all(|line| line.contains("unfinished")) && !others.contains("sleep"), "{own}{others}");
}

#[test]
fn what_was_unfinished_when_a_keeper_or_home_died_is_listed_with_its_command() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let keeper = || wait_for("a keeper", PATIENCE, || home.processes().into_iter().find(|it| it.name == "roam-keeper"));
    let _seen = start(home, 1);
    home.shell(&format!("kill -KILL {}", keeper().pid)).ok();
    lists_jobs_up_to(home, 1);

    let _unseen = start(home, 2);
    home.shell(&format!("kill -STOP {}", keeper().pid)).ok();
    restart_daemon(home);
    home.shell(&format!("kill -KILL {}", keeper().pid)).ok();
    lists_jobs_up_to(home, 2);

    let _cut_short = start(home, 3);
    home.shell("roam run sleep 0.5; roam wait 4").ok();
    home.crash();
    home.restart();
    lists_jobs_up_to(home, 3);
}

#[test]
fn a_loss_is_blamed_on_the_host_only_if_home_hears_other_nodes() {
    let lab = Lab::with_nodes(4);
    let home = lab.node(0);
    let reason_for = |host: usize, cut_off: usize, others: &[usize]| {
        let (job, pid) = home.start_program(&format!("--on n{host}"), "hold_memory 1");
        lab.partition(&[cut_off], others);
        assert_eq!(job.wait().code, 158);
        let is_loss = |event: &roam_tests::Value| event["kind"] == "lost" && event["pid"] == pid;
        wait_for("the loss", PATIENCE, || home.events().into_iter().find(is_loss))["reason"].to_string()
    };
    let (of_host, of_home) = (reason_for(3, 3, &[0, 1, 2]), reason_for(1, 0, &[1, 2, 3]));
    assert!(of_host.contains("it is down or cut off") && of_home.contains("home n0 was"), "{of_host} {of_home}");
}
