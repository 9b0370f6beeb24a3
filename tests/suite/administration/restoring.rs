//! Machines that come back with an earlier `/etc/roam`, above all the first one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use roam_tests::{Lab, Node, PATIENCE, wait_until};

use super::{in_repository, starts};
use crate::enrolment::{assert_can_host, forget_cluster, invite, wait_to_see};

/// Kills the daemon, and runs the script before the next one starts.
pub fn restart_after(node: Node, script: &str) {
    let (pid, before) = (node.daemon().pid, starts(node));
    node.shell(&format!(
        "kill -STOP {pid}; while ps -Lo stat= {pid} | grep -qv T; do :; done; {script} && kill -9 {pid}"
    ))
    .ok();
    wait_until("the next daemon", PATIENCE, || starts(node) > before);
}

fn back_up(node: Node, name: &str) {
    // The daemon may replace a file meanwhile.
    wait_until("a backup", PATIENCE, || {
        node.shell(&format!("tar -C /etc/roam --exclude filler -cf {name}.tar .")).code == 0
    });
}

fn restore(node: Node, name: &str) {
    restart_after(node, &format!("rm -rf /etc/roam/* /var/lib/roam/roster && tar -C /etc/roam -xf {name}.tar"));
    wait_for_reserve(node);
}

fn wait_for_reserve(node: Node) {
    wait_until("room to be reserved", PATIENCE, || node.shell("test -s /etc/roam/charter.reserve").code == 0);
}

pub fn has_stored_revocation(node: Node, revoked: usize) -> bool {
    node.shell(&format!("cat /etc/roam/charter* | LC_ALL=C grep -qaP '\\x02n{revoked}'")).code == 0
}

#[track_caller]
pub fn refusal_to_move(home: Node, host: usize) -> String {
    let (_job, pid) = home.start_program("", "hold_memory 1");
    home.mover(pid, &format!("n{host}")).finish().failure()
}

fn make_new(node: Node) {
    forget_cluster(node);
    node.shell("rm -f /etc/roam/roster /var/lib/roam/roster").ok();
}

fn enrol(first: Node, node: Node) {
    make_new(node);
    node.exec(&["roam", "join", &invite(first)]).ok();
}

/// Runs the commands that the administrators' page gives for this machine, in the section on backups.
fn follow_page(node: Node, prompt: &str) {
    let page = fs::read_to_string(in_repository("docs/administrators.md")).expect("the page");
    let section = page.split("\n## ").find(|section| section.starts_with("Backing up")).expect("the section");
    let commands: Vec<_> = section.lines().filter_map(|line| line.strip_prefix(prompt)).map(str::trim).collect();
    assert!(!commands.is_empty());
    for command in commands {
        match command {
            "systemctl restart roam" => {
                // The lab's init starts a daemon as soon as there is an identity.
                wait_until("a daemon", PATIENCE, || node.exec(&["roam", "nodes"]).code == 0);
                restart_after(node, "true");
            }
            "roam doctor" => wait_until("all to be well", PATIENCE, || node.shell(command).code == 0),
            _ => drop(node.shell(command).ok()),
        }
    }
}

#[test]
fn the_first_machine_is_replaced_as_the_administrators_page_says() {
    let lab = Lab::with_nodes(6);
    let [first, member, retired, late, stolen, spare] = [0, 1, 2, 3, 4, 5].map(|index| lab.node(index));
    [first, spare].into_iter().for_each(make_new);
    first.exec(&["roam", "init"]).ok();
    wait_to_see(first, &["n0"]);
    [member, retired].into_iter().for_each(|node| enrol(first, node));
    wait_until("their addresses", PATIENCE, || first.shell("grep 'n1.*n2' /etc/roam/roster").code == 0);
    let token = first.exec(&["roam", "invite", "--address", &spare.address()]).ok();
    follow_page(first, "first#");

    // The backup knows nothing of these.
    [late, stolen].into_iter().for_each(|node| enrol(first, node));
    wait_to_see(member, &["n0", "n1", "n2", "n3", "n4"]);
    first.exec(&["roam", "revoke", "n2"]).ok();
    first.crash();
    stolen.crash();

    spare.install(&first.home().join("roam-backup.tar"));
    follow_page(spare, "spare#");
    wait_to_see(spare, &["n0", "n1", "n3"]);
    assert_eq!(spare.exec(&["roam", "revoke", "n4"]).ok(), "n4 is revoked.\nThese have heard: n1, n3.");
    stolen.restart();
    assert!(refusal_to_move(member, 4).contains("revoked"));

    forget_cluster(retired);
    assert!(retired.exec(&["roam", "join", &token]).failure().contains("never gave out"));
    let namesake = ["roam", "join", "--config", "/dev/null", "--name", "n3", &invite(spare)];
    assert!(retired.exec(&namesake).failure().contains("called n3 already"));
    retired.exec(&["roam", "join", &invite(spare)]).ok();
    wait_to_see(member, &["n0", "n1", "n2", "n3"]);
    assert_can_host(member, 2);
}

#[test]
fn a_first_machine_that_is_cut_off_says_so_and_its_revocation_joins_those_that_it_has_lost() {
    let lab = Lab::with_nodes(5);
    let (first, member, other) = (lab.node(0), lab.node(1), lab.node(2));
    lab.nodes().for_each(|node| wait_to_see(node, &["n0", "n1", "n2", "n3", "n4"]));
    back_up(first, "old");
    lab.partition(&[0], &[2]);
    let said = first.exec(&["roam", "revoke", "n3"]).ok();
    assert!(said.contains("have heard: n1, n4.") && said.ends_with("that they reach: n2."), "{said}");

    lab.partition(&[0], &[1, 2, 3, 4]);
    restore(first, "old");
    let doctor = first.exec(&["roam", "doctor"]);
    assert!(doctor.code == 1 && doctor.stdout.contains("no revocation would reach them"), "{}", doctor.stdout);
    assert!(first.exec(&["roam", "revoke", "n4"]).failure().contains("no other member has heard"));
    lab.heal();
    for node in [first, member, other] {
        wait_until("both to be kept", PATIENCE, || has_stored_revocation(node, 3) && has_stored_revocation(node, 4));
        wait_to_see(node, &["n0", "n1", "n2"]);
    }
    assert_eq!(first.exec(&["roam", "revoke", "n4"]).ok(), "n4 is revoked.\nThese have heard: n1, n2.");
}

const NODES: usize = 7;
/// So many of the first.
const NEVER_REVOKED: usize = 3;
const STEPS: usize = 24;
const SMALL_DISK: &str = "tar -C /etc/roam -cf 0.tar . && mount -t tmpfs -o size=1m,mode=755 disk /etc/roam \
    && tar -C /etc/roam -xf 0.tar";
const FILL: &str = "! cat /dev/zero >>/etc/roam/filler";

#[test]
fn a_revocation_outlasts_restarts_though_every_disk_is_full() {
    let lab = Lab::with_nodes(3);
    for node in lab.nodes() {
        wait_for_reserve(node);
        restart_after(node, &format!("{SMALL_DISK} && {FILL}"));
    }
    wait_to_see(lab.node(0), &["n0", "n1", "n2"]);
    lab.node(0).exec(&["roam", "revoke", "n2"]).ok();
    lab.partition(&[0], &[1]);
    for (index, node) in lab.nodes().enumerate().take(2) {
        restart_after(node, "true");
        assert!(has_stored_revocation(node, 2));
        refusal_to_move(lab.node(2), index);
    }
}

fn storm(seed: u64) {
    let (lab, mut random) = (Lab::with_nodes(NODES), fastrand::Rng::with_seed(seed));
    lab.nodes().for_each(wait_for_reserve);
    lab.nodes().for_each(|node| restart_after(node, SMALL_DISK));
    wait_until("all to meet", PATIENCE, || lab.node(0).nodes().len() == NODES);
    let mut backups = vec![vec![0]; NODES];
    // For each confirmed revocation, the lasting members that are known to have it. One of them is always spared a restore.
    let mut confirmed = BTreeMap::<usize, BTreeSet<usize>>::new();
    let mut tried = BTreeSet::new();
    for step in 1..=STEPS {
        let index = if random.bool() { 0 } else { random.usize(..NODES) };
        let (node, victim, kind) = (lab.node(index), random.usize(NEVER_REVOKED..NODES), random.u8(..12));
        let (one, other): (Vec<_>, Vec<_>) = (0..NODES).partition(|&at| at == index || random.u8(..4) == 0);
        eprintln!("step {step}: kind {kind} on n{index}, for n{victim}, beside {one:?}");
        match kind {
            0..3 => {
                let outcome = lab.node(0).exec(&["roam", "revoke", &format!("n{victim}")]);
                eprintln!("{}{}", outcome.stdout, outcome.stderr);
                tried.insert(victim);
                if outcome.code == 0 {
                    let line = outcome.stdout.lines().find(|line| line.contains("have heard")).expect("who has heard");
                    let holders = (0..NEVER_REVOKED).filter(|&at| at == 0 || line.contains(&format!("n{at}")));
                    confirmed.insert(victim, holders.collect());
                } else {
                    assert!(outcome.failure().contains("no other member has heard"));
                }
            }
            3..6 if confirmed.values().all(|holders| holders.iter().any(|&holder| holder != index)) => {
                restore(node, &backups[index][step % backups[index].len()].to_string());
                confirmed.values_mut().for_each(|holders| _ = holders.remove(&index));
            }
            6 => {
                back_up(node, &step.to_string());
                backups[index].push(step);
            }
            7..9 if !other.is_empty() => {
                lab.heal();
                lab.partition(&one, &other);
            }
            9 => drop(node.shell(FILL).ok()),
            10 => lab.heal(),
            _ => restart_after(node, "true"),
        }
    }
    lab.heal();

    let members: Vec<_> = (0..NODES).filter(|index| !tried.contains(index)).collect();
    // Nodes that hear each other have the same charter.
    wait_until("the members to agree", PATIENCE, || {
        members.iter().map(|&index| lab.node(index)).all(|node| {
            let rows = node.nodes();
            let is_up = |at: &usize| rows.iter().any(|row| row["name"] == format!("n{at}") && row["state"] != "down");
            members.iter().all(is_up) && confirmed.keys().all(|at| !is_up(at) && has_stored_revocation(node, *at))
        })
    });
    assert!(!confirmed.is_empty());
    for (&index, &next) in members.iter().zip(members.iter().cycle().skip(1)) {
        assert_can_host(lab.node(index), next);
        for &revoked in confirmed.keys() {
            refusal_to_move(lab.node(index), revoked);
            refusal_to_move(lab.node(revoked), index);
        }
    }
}

#[test]
fn every_confirmed_revocation_holds_after_restores_cuts_full_disks_and_restarts() {
    std::thread::scope(|scope| (1..=3).for_each(|seed| drop(scope.spawn(move || storm(seed)))));
}
