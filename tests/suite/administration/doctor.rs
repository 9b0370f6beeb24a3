//! `roam doctor` finds each fault that is made for it, and none where there is none.

use roam_tests::{Lab, Node, PATIENCE, Value, wait_until};

/// Its failures, or with `warning` its warnings, each as `check: text`.
fn findings(node: Node, prelude: &str, verdict: &str) -> Vec<String> {
    let outcome = node.exec(&["unshare", "--mount", "sh", "-ec", &format!("{prelude}\nroam doctor --json")]);
    let all: Vec<Value> = serde_json::from_str(&outcome.stdout).unwrap_or_else(|_| panic!("{outcome:?}"));
    assert_eq!(outcome.code != 0, all.iter().any(|finding| finding["verdict"] == "failure"));
    let text = |value: &Value| value.as_str().expect("a string").to_owned();
    let chosen = all.iter().filter(|finding| finding["verdict"] == verdict);
    chosen.map(|finding| format!("{}: {}", text(&finding["check"]), text(&finding["text"]))).collect()
}

#[track_caller]
fn assert_finds(node: Node, prelude: &str, words: &[&str]) {
    let failures = findings(node, prelude, "failure");
    assert!(failures.iter().any(|failure| words.iter().all(|word| failure.contains(word))), "{failures:#?}");
}

#[test]
fn a_healthy_node_has_no_failure() {
    let lab = Lab::with_nodes(2);
    let report = lab.node(1).exec(&["roam", "doctor"]).ok();
    assert!(report.contains("others up: 1; down: 0") && !report.contains('\x1b'), "{report}");
    lab.node(1).command_as(1001, &["roam", "doctor"]).finish().ok();
    lab.node(1).exec(&["roam", "drain"]).ok();
    assert!(findings(lab.node(1), "", "warning").iter().any(|warning| warning.contains("roam undrain")));
}

#[test]
fn each_fault_of_the_machine_is_named_with_its_remedy() {
    let lab = Lab::with_nodes(2);
    let node = lab.node(1);
    let own_etc = "cp -r /etc/roam /tmp/etc$$; mount --bind /tmp/etc$$ /etc/roam; cd /etc/roam";
    let no_daemon = "mount -t tmpfs none /run/roam";
    let full_disk = "mount -t tmpfs -o size=4k none /var/lib/roam; echo >/var/lib/roam/file";
    let no_namespaces = "echo 0 >/tmp/zero; mount --bind /tmp/zero /proc/sys/user/max_user_namespaces";
    let other_authority = "roam init --identity /tmp/other >&2; cp /tmp/other/ca.pem .";

    assert_finds(node, &format!("{own_etc}; echo 'slot = 2' >>roam.toml"), &["settings", "`slot = 2`", "Correct"]);
    assert_finds(node, &format!("{own_etc}; rm node.pem"), &["certificate", "roam join"]);
    assert_finds(node, &format!("{own_etc}; {other_authority}"), &["certificate", "not good", "new token"]);
    assert_finds(node, no_daemon, &["daemon", "systemctl start roam"]);
    assert_finds(node, no_daemon, &["ports", "UDP port 326 is in use"]);
    assert_finds(node, full_disk, &["/var/lib/roam is full", "free some"]);
    for (options, fault) in [("noexec", "noexec"), ("ro", "read-only"), ("size=4k", "full"), ("nr_inodes=1", "full")] {
        let unfit_cache = format!("mount -t tmpfs -o {options} none /var/cache/roam");
        assert_finds(node, &unfit_cache, &["/var/cache/roam is", fault, "set `cache`"]);
    }
    assert_finds(node, no_namespaces, &["user namespaces", "user.max_user_namespaces"]);
    assert_finds(node, "umount -R /sys/fs/cgroup", &["cgroups", "mount"]);
}

#[test]
fn confinement_is_tried_and_swap_is_advised() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let has = |prelude: &str, verdict: &str, check: &str| {
        findings(node, prelude, verdict).iter().any(|finding| finding.starts_with(check))
    };
    let can_confine = node.command_as(1001, &["roam", "run", "--confine", ".", "true"]).finish().code == 0;
    assert_eq!(has("", "ok", "confinement"), can_confine);

    // The kernel gives no user namespace to a process that has changed its root.
    let no_namespaces = "mkdir -p /tmp/root; mount --rbind / /tmp/root; roam() { chroot /tmp/root roam \"$@\"; }";
    assert!(has(no_namespaces, "warning", "confinement: `roam run --confine` fails here"));
    node.shell("echo 'confine = [\".\", \"/data\"]' >>/etc/roam/roam.toml").ok();
    assert_finds(node, no_namespaces, &["`confine` keeps jobs from starting", "take it out"]);
    assert_finds(node, "", &["/data does not exist"]);

    for (kilobytes, verdict) in [(0, "warning"), (4 << 20, "ok")] {
        let edit = format!("sed '/^SwapTotal/s/[0-9]* kB/{kilobytes} kB/' /proc/meminfo >/tmp/meminfo");
        assert!(has(&format!("{edit}; mount --bind /tmp/meminfo /proc/meminfo"), verdict, "swap"));
    }
}

#[test]
fn a_firewall_is_found_from_both_sides() {
    let lab = Lab::with_nodes(2);
    let (open, walled) = (lab.node(0), lab.node(1));
    let block = |transport: &str| {
        let chain = format!("chain input {{ type filter hook input priority 0; {transport} dport 326 reject; }}");
        walled.exec(&["nft", &format!("flush ruleset; table inet wall {{ {chain}; }}")]).ok();
    };
    block("tcp");
    assert_finds(open, "", &["no TCP reaches n1", "open TCP port 326 there"]);
    assert_finds(walled, "", &["cannot be called by n0", "open TCP port 326 here"]);
    block("udp");
    wait_until("n1 to hear nothing", PATIENCE, || walled.nodes()[0]["state"] == "down");
    assert_finds(walled, "", &["no gossip reaches n0", "open UDP port 326"]);
    assert_finds(open, "", &["no gossip reaches n1", "open UDP port 326"]);
}
