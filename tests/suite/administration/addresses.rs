//! Nodes on networks that are not as tidy as the lab's: addresses that change, IPv6, and machines made from one disk.

use roam_tests::{Lab, Node, PATIENCE, wait_until};

use crate::enrolment::{assert_can_host, forget_cluster};
use crate::placement::{spinners, start_spinners};

fn in_switch(lab: &Lab, script: &str) {
    let enter = r#"nsenter --net --target "$(<"$ROAM_LAB/switch.pid")" sh -e"#;
    lab.outside(enter).input(script).finish().ok();
}

/// As DHCP would. The new address is 10.63.0.`last`.
fn renumber(lab: &Lab, index: usize, last: u8) -> String {
    let (old, new) = (lab.node(index).address(), format!("10.63.0.{last}"));
    let neighbour = format!("ip neighbour add {new} lladdr 02:77:00:00:00:0{} dev n{index} nud permanent", index + 1);
    in_switch(lab, &format!("{neighbour}; ip route add {new}/32 dev n{index}; ip route del {old}/32"));
    lab.node(index).shell(&format!("ip address add {new}/32 dev eth0 && ip address del {old}/32 dev eth0")).ok();
    format!("{new}:326")
}

#[track_caller]
fn wait_to_list(node: Node, name: &str, address: &str) {
    wait_until(&format!("{} to list {name} at {address}", node.name()), PATIENCE, || {
        node.exec(&["roam", "nodes"]).code == 0
            && node.nodes().iter().any(|row| row["name"] == name && row["address"] == address && row["state"] == "up")
    });
}

#[test]
fn a_node_follows_its_address_and_is_found_there_when_no_seed_is_right() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    assert_can_host(home, 1);
    let address = renumber(&lab, 1, 99);
    wait_to_list(home, "n1", &address);
    assert_can_host(home, 1);
    assert_can_host(host, 0);
    assert!(!host.log().contains("identity"), "it took its old self for a twin");

    // With both moved, only home's roster leads to the other.
    wait_until("the roster", PATIENCE, || home.shell("grep -F 10.63.0.99 /var/lib/roam/roster").code == 0);
    let daemon = home.daemon().pid;
    home.shell(&format!("kill -STOP {daemon}")).ok();
    let address = renumber(&lab, 0, 98);
    home.shell(&format!("kill -KILL {daemon}")).ok();
    wait_to_list(host, "n0", &address);
}

#[test]
fn work_spreads_to_a_node_at_its_new_address() {
    let lab = Lab::builder(2).automatic().up();
    wait_to_list(lab.node(0), "n1", &renumber(&lab, 1, 99));
    let _job = start_spinners(lab.node(0), 0, 2);
    wait_until("a guest on n1", PATIENCE, || spinners(lab.node(0), "running") == ["n0", "n1"]);
}

#[test]
fn machines_with_only_ipv6_form_a_cluster_with_no_setting() {
    let lab = Lab::with_nodes(2);
    in_switch(&lab, "echo 1 >/proc/sys/net/ipv6/conf/all/forwarding");
    for (index, node) in lab.nodes().enumerate() {
        let (address, mac) = (format!("fd00::{}", index + 1), format!("02:77:00:00:00:0{}", index + 1));
        in_switch(
            &lab,
            &format!(
                "echo 0 >/proc/sys/net/ipv6/conf/n{index}/disable_ipv6
                ip neighbour add {address} lladdr {mac} dev n{index} nud permanent
                ip route add {address} dev n{index}"
            ),
        );
        let script = format!(
            "set -e; echo 0 >/proc/sys/net/ipv6/conf/eth0/disable_ipv6; echo 1 >/proc/sys/net/ipv6/bindv6only
            ip -4 address flush dev eth0; ip address add {address}/128 dev eth0 nodad
            ip neighbour add fe80::1 lladdr 02:77:00:00:ff:fe dev eth0 nud permanent
            ip route add fd00::/64 via fe80::1 dev eth0"
        );
        node.shell(&script).ok();
        forget_cluster(node);
    }
    let (first, other) = (lab.node(0), lab.node(1));
    first.exec(&["roam", "init"]).ok();
    wait_until("its daemon", PATIENCE, || first.exec(&["roam", "nodes"]).code == 0);
    other.exec(&["roam", "join", &first.exec(&["roam", "invite"]).ok()]).ok();
    wait_to_list(first, "n1", "[fd00::2]:326");
    wait_to_list(other, "n0", "[fd00::1]:326");
    assert_can_host(first, 1);
    assert_can_host(other, 0);
}

#[test]
fn two_machines_with_one_identity_both_say_so() {
    let lab = Lab::with_nodes(3);
    let clone = r#"cd "$ROAM_LAB" && cp n1/etc/node.{key,pem} n2/etc && sed -i 's/"n2"/"n1"/' n2/etc/roam.toml"#;
    lab.outside(clone).finish().ok();
    lab.node(2).shell(&format!("kill {}", lab.node(2).daemon().pid)).ok();
    for (node, twin) in [(lab.node(1), lab.node(2)), (lab.node(2), lab.node(1))] {
        wait_until("its log to tell", PATIENCE, || node.log().contains("another machine has this node's identity"));
        let report = node.exec(&["roam", "doctor"]);
        let finding = format!("the machine at {} is n1 too", twin.address());
        assert!(report.code == 1 && report.stdout.contains(&finding), "{report:?}");
    }
}
