//! A node that cannot renew its certificate.

use roam_tests::{Lab, PATIENCE, SIGPWR, seconds, wait_until};

use super::signal_daemon;
use crate::enrolment::{forget_cluster, invite, wait_to_see};

#[test]
fn processes_leave_before_a_certificate_expires_and_a_host_that_keeps_them_is_cut_off() {
    let lab = Lab::with_nodes(4);
    let [first, member, lapsing, stubborn] = [0, 1, 2, 3].map(|index| lab.node(index));
    lab.nodes().for_each(forget_cluster);
    first.exec(&["roam", "init", "--lifetime", "40s"]).ok();
    wait_to_see(first, &["n0"]);
    stubborn.exec(&["roam", "join", &invite(first)]).ok();
    wait_to_see(first, &["n0", "n3"]);
    // Its certificate must be the first to expire, or it would end the link itself. They count in whole seconds.
    std::thread::sleep(seconds(4));
    for node in [member, lapsing] {
        node.exec(&["roam", "join", &invite(first)]).ok();
    }
    lab.nodes().for_each(|node| wait_to_see(node, &["n0", "n1", "n2", "n3"]));
    let (kept, _) = member.start_program("--on n3", "hold_memory 1");
    signal_daemon(stubborn, "STOP");
    let (bystander, pid) = member.start_program("--on n0", "hold_memory 1");
    let (guest, _) = member.start_program("--on n2 --hosts n2", "hold_memory 1");
    let (its_own, _) = lapsing.start_program("--on n1", "hold_memory 1");
    lab.partition(&[0], &[2]);

    assert_eq!(kept.wait().signal(), Some(SIGPWR));
    assert!(member.events().iter().any(|event| event["reason"] == "the certificate of n3 has expired"));
    wait_until("n2 to drop out", PATIENCE, || lapsing.log().contains("the certificate has expired"));
    wait_to_see(member, &["n0", "n1"]);
    [&guest, &its_own, &bystander].into_iter().for_each(|job| job.assert_intact());
    // Its link has outlasted both certificates with which it was made.
    assert_eq!(member.place_of(pid).as_deref(), Some("n0"));
}
