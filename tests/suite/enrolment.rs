//! `roam init`, `invite`, `join` and `revoke`, as an administrator uses them.

use roam_tests::{Lab, Node, PATIENCE, SIGPWR, seconds, wait_until};

/// Takes away all that the lab gave a node to be a member. Its init goes on trying to start a daemon.
pub fn forget_cluster(node: Node) {
    let daemon = node.daemon();
    let forget = "cd /etc/roam && rm -rf *.pem *.key charter authority && sed -i /^peers/d roam.toml";
    node.shell(&format!("{forget} && kill -9 {}", daemon.pid)).ok();
    wait_until("its daemon to say what to do", PATIENCE, || node.log().contains("roam join"));
}

pub fn invite(node: Node) -> String {
    node.exec(&["roam", "invite"]).ok()
}

/// Waits until the node has a daemon that lists just these as up.
#[track_caller]
pub fn wait_to_see(node: Node, names: &[&str]) {
    wait_until(&format!("{} to see {names:?}", node.name()), PATIENCE, || {
        let is_up = node.exec(&["roam", "nodes"]).code == 0;
        is_up && node.nodes().iter().filter(|row| row["state"] != "down").map(|row| &row["name"]).eq(names)
    });
}

#[track_caller]
pub fn assert_can_host(home: Node, host: usize) {
    let (job, pid) = home.start_program(&format!("--on n{host}"), "hold_memory 1");
    assert_eq!(home.place_of(pid), Some(format!("n{host}")));
    job.assert_intact();
}

#[test]
fn three_strangers_become_a_cluster_that_outlives_its_first_machine() {
    let lab = Lab::with_nodes(3);
    lab.nodes().for_each(forget_cluster);
    let first = lab.node(1);
    first.exec(&["roam", "init"]).ok();
    wait_to_see(first, &["n1"]);
    lab.node(0).exec(&["roam", "join", &invite(first)]).ok();
    wait_to_see(first, &["n0", "n1"]);
    lab.node(2).command(&["roam", "join", "-"]).input(invite(first)).finish().ok();
    lab.nodes().for_each(|node| wait_to_see(node, &["n0", "n1", "n2"]));
    assert_eq!(
        lab.node(0).shell("find /etc/roam -type f -perm /o=r -printf '%f\n' | sort | xargs").ok(),
        "ca.pem node.pem roam.toml"
    );

    // A power cut, after which the first machine stays off.
    lab.nodes().for_each(|node| node.crash());
    lab.command(&["restart", "n0", "n2"]).finish().ok();
    wait_to_see(lab.node(0), &["n0", "n2"]);
    assert_can_host(lab.node(0), 2);
    assert_can_host(lab.node(2), 0);
}

#[test]
fn a_bad_token_is_refused_with_the_reason() {
    let lab = Lab::with_nodes(3);
    let (first, one, other) = (lab.node(0), lab.node(1), lab.node(2));
    let refusal = |node: Node, words: &[&str]| node.exec(&[&["roam"], words].concat()).failure();
    assert!(refusal(one, &["invite"]).contains("where `roam init` was run"));
    assert!(refusal(one, &["revoke", "n2"]).contains("where `roam init` was run"));
    assert!(refusal(one, &["init"]).contains("in a cluster already"));
    assert!(refusal(first, &["revoke", "n0"]).contains("cannot be revoked"));
    assert!(refusal(first, &["revoke", "atlantis"]).contains("no member is called atlantis"));
    assert!(first.command_as(1001, &["roam", "invite"]).finish().failure().contains("only root"));

    [one, other].into_iter().for_each(forget_cluster);
    let token = invite(first);
    assert!(refusal(one, &["join", &token]).contains("called n1 already"));
    assert!(refusal(first, &["revoke", "n1"]).contains("no other member has heard"));
    first.exec(&["roam", "revoke", "n2"]).ok();
    assert!(refusal(one, &["join", &token[..token.len() - 4]]).contains("damaged"));
    let expired = first.exec(&["roam", "invite", "--expires", "1ms"]).ok();
    assert!(refusal(one, &["join", &expired]).contains("expired"));
    let forge =
        format!("roam init --identity /tmp/own >&2 && roam invite --identity /tmp/own --address {}", first.address());
    assert!(refusal(one, &["join", &one.shell(&forge).ok()]).contains("never gave out this token"));

    one.exec(&["roam", "join", &token]).ok();
    assert!(refusal(other, &["join", &token]).contains("used already, by n1"));
    wait_to_see(first, &["n0", "n1"]);
    assert_can_host(first, 1);
}

#[test]
fn a_token_admits_as_many_machines_as_it_is_for_and_joining_again_changes_nothing() {
    let lab = Lab::with_nodes(4);
    lab.nodes().for_each(forget_cluster);
    let (first, late) = (lab.node(0), lab.node(3));
    first.exec(&["roam", "init"]).ok();
    wait_to_see(first, &["n0"]);
    let token = first.exec(&["roam", "invite", "--machines", "2"]).ok();
    for node in [lab.node(1), lab.node(2)] {
        assert!(node.exec(&["roam", "join", &token]).ok().contains("has joined"));
        let identity = node.shell("cat /etc/roam/node.*").ok();
        assert!(node.exec(&["roam", "join", &token]).ok().contains("is in this cluster already"));
        assert_eq!(node.shell("cat /etc/roam/node.*").ok(), identity);
    }
    assert!(late.exec(&["roam", "join", &token]).failure().contains("used already, by n2"));
    wait_to_see(first, &["n0", "n1", "n2"]);

    let foreign = late.shell("roam init --identity /tmp/own >&2 && roam invite --identity /tmp/own").ok();
    let renamed = ["roam", "join", "--config", "/dev/null", "--name", "copy", &token];
    for words in [&["roam", "join", &foreign][..], &renamed] {
        assert!(lab.node(1).exec(words).failure().contains("in a cluster already, but not as"));
    }
}

#[test]
fn a_revoked_node_loses_its_guests_and_its_processes_elsewhere() {
    let lab = Lab::with_nodes(3);
    let (first, member, revoked) = (lab.node(0), lab.node(1), lab.node(2));
    let (hosted, _) = member.start_program("--on n2", "hold_memory 1");
    let (its_own, pid) = revoked.start_program("--on n1", "hold_memory 1");
    let (bystander, _) = member.start_program("--on n0", "hold_memory 1");
    let body = member.body(pid).expect("a body on n1").machine_pid;

    first.exec(&["roam", "revoke", "n2"]).ok();
    assert_eq!(hosted.wait_at_most(seconds(10)).signal(), Some(SIGPWR));
    assert_eq!(its_own.wait().signal(), Some(SIGPWR));
    wait_until("its body to go", PATIENCE, || member.processes().iter().all(|process| process.machine_pid != body));
    assert!(member.events().iter().any(|event| event["reason"] == "n2 has been revoked"));
    bystander.assert_intact();

    [first, member].into_iter().for_each(|node| wait_to_see(node, &["n0", "n1"]));
    wait_to_see(revoked, &["n2"]);
    let (_job, pid) = member.start_program("", "hold_memory 1");
    assert!(member.mover(pid, "n2").finish().failure().contains("revoked"));
    let (_job, pid) = revoked.start_program("", "hold_memory 1");
    revoked.mover(pid, "n1").finish().failure();
    assert!(member.processes().iter().all(|process| process.machine_pid != body));
}

#[test]
fn a_node_that_was_off_hears_of_a_revocation_from_any_other() {
    let lab = Lab::with_nodes(4);
    let (first, member, sleeper, revoked) = (lab.node(0), lab.node(1), lab.node(2), lab.node(3));
    sleeper.crash();
    first.exec(&["roam", "revoke", "n3"]).ok();
    wait_until("n1 to hear", PATIENCE, || member.log().contains("has been revoked"));
    first.crash();

    // The worst case: at first it reaches only the revoked node, and knows no better than to work with it.
    lab.partition(&[1], &[2]);
    sleeper.restart_wiped();
    wait_to_see(sleeper, &["n2", "n3"]);
    let (hosted, _) = sleeper.start_program("--on n3", "hold_memory 1");
    lab.heal();

    assert_eq!(hosted.wait().signal(), Some(SIGPWR));
    wait_to_see(sleeper, &["n1", "n2"]);
    wait_to_see(revoked, &["n3"]);
    assert_can_host(sleeper, 1);
}

#[test]
fn certificates_are_renewed_under_a_running_job_and_that_of_a_node_which_was_off_expires() {
    let lab = Lab::with_nodes(4);
    lab.nodes().for_each(forget_cluster);
    let (first, home, host, sleeper) = (lab.node(0), lab.node(1), lab.node(2), lab.node(3));
    first.exec(&["roam", "init", "--lifetime", "30s"]).ok();
    wait_to_see(first, &["n0"]);
    // With a bad setting, its daemon does not start.
    sleeper.shell("echo 'port = 0' >>/etc/roam/roam.toml").ok();
    for node in [home, host, sleeper] {
        node.exec(&["roam", "join", "--config", "/dev/null", &invite(first)]).ok();
    }
    wait_until("n1 to find n2", PATIENCE, || home.run_on(2, "true").wait().code == 0);
    let (job, pid) = home.start_program("", "hold_memory 1");

    let has_expired = || sleeper.exec(&["roam", "doctor"]).stdout.contains("it has expired");
    wait_until("the first certificates to expire", PATIENCE, has_expired);
    home.move_to(pid, "n0");
    home.move_to(pid, "n2");
    job.assert_intact();
    sleeper.shell("sed -i /^port/d /etc/roam/roam.toml").ok();
    wait_until("n3 to be refused", PATIENCE, || sleeper.log().contains("Expired"));

    first.exec(&["roam", "revoke", "n2"]).ok();
    assert_eq!(job.wait().signal(), Some(SIGPWR));
}

/// Prints how many bytes each kind of knock, and a datagram, is answered with.
const PROBE: &str = "
import os, socket, ssl, sys
hello = ssl.MemoryBIO()
try: ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname='n0.node.roam').do_handshake()
except ssl.SSLWantReadError: hello = hello.read()
udp = socket.socket(type=socket.SOCK_DGRAM)
for length in range(0, 1500, 50): udp.sendto(os.urandom(length) + bytes(2), (sys.argv[1], 326))
answered = 0
for version in range(8):
    for door in range(4):
        tcp = socket.create_connection((sys.argv[1], 326))
        tcp.sendall(b'roam' + bytes([version, door]) + bytes(16) + hello)
        try: answered += len(tcp.recv(4096))
        except ConnectionResetError: pass
try: answered += len(udp.recv(4096, socket.MSG_DONTWAIT))
except BlockingIOError: pass
print(answered)
";

#[test]
fn a_stranger_gets_not_a_byte_even_with_a_cluster_of_its_own() {
    let lab = Lab::with_nodes(2);
    let (member, stranger) = (lab.node(0), lab.node(1));
    invite(member);
    forget_cluster(stranger);
    assert_eq!(stranger.exec(&["python3", "-c", PROBE, &member.address()]).ok(), "0");

    stranger.shell(&format!("echo 'peers = [\"{}\"]' >>/etc/roam/roam.toml; roam init", member.address())).ok();
    wait_to_see(stranger, &["n1"]);
    wait_to_see(member, &["n0"]);
    let (_job, pid) = member.start_program("", "hold_memory 1");
    member.mover(pid, "n1").finish().failure();
    assert_eq!(stranger.run_on(0, "true").wait().code, 125);
    assert_eq!(stranger.nodes().len(), 1);
}
