//! What a desktop has and a lab lacks, so that each test stands in for it: logind, and hyperthreads.
//! `make check-package` has the real logind.

use roam_tests::{Lab, Node, PATIENCE, wait_until};

use super::set;
use crate::placement::{spinners, start_spinners};

/// Its `systemd-inhibit` has a file for as long as it holds a lock, and its `loginctl` prints `/home/session`.
fn pretend_logind(node: Node) {
    node.write("session", "Remote=no\nType=wayland\nClass=greeter\nState=active\nIdleHint=yes\n");
    node.write("loginctl", "#!/bin/sh\ncat /home/session\n");
    node.write("systemd-inhibit", "#!/bin/sh\ntouch /run/locks/$2; cat; rm /run/locks/$2\n");
    let script =
        "mkdir -p /run/systemd/sessions /run/systemd/system /run/locks /tmp/bin && touch /run/systemd/sessions/2
        install loginctl systemd-inhibit /tmp/bin && mount --bind /tmp/bin /usr/sbin";
    node.shell(script).ok();
    set(node, "yield_to = \"load\"");
}

#[track_caller]
fn wait_for_locks(node: Node, locks: &str) {
    wait_until(&format!("the locks '{locks}'"), PATIENCE, || node.shell("ls /run/locks | xargs").ok() == locks);
}

#[test]
fn a_job_keeps_its_home_and_its_host_awake_unless_a_person_is_there_to_suspend_them() {
    let lab = Lab::with_nodes(2);
    lab.nodes().for_each(pretend_logind);
    let (home, host) = (lab.node(0), lab.node(1));
    let (job, _) = home.start_program("--on n1", "hold_memory 1");
    lab.nodes().for_each(|node| wait_for_locks(node, "idle sleep"));

    host.write("session", "Remote=no\nType=wayland\nClass=user\nState=active\nIdleHint=no\nLockedHint=yes\n");
    wait_for_locks(host, "idle");
    job.kill(libc::SIGKILL);
    lab.nodes().for_each(|node| wait_for_locks(node, ""));
}

#[test]
fn a_node_takes_guests_again_after_a_suspend_unless_it_was_drained() {
    let lab = Lab::with_nodes(1);
    for (before, after) in [("undrain", "up"), ("drain", "draining")] {
        lab.node(0).shell(&format!("roam {before} && roam drain --shutdown")).ok();
        assert_eq!(lab.node(0).nodes()[0]["state"], "draining");
        lab.node(0).exec(&["roam", "undrain", "--resume"]).ok();
        assert_eq!(lab.node(0).nodes()[0]["state"], after);
    }
}

#[test]
fn the_owner_gets_whole_cores_whether_reserved_or_in_use() {
    let lab = Lab::builder(2).node_cpus(1, 4).automatic().up();
    let (home, desktop) = (lab.node(0), lab.node(1));
    let cpus_of = |pid: i32| -> Vec<u32> {
        let print = format!("import os; print(*sorted(os.sched_getaffinity({pid})))");
        desktop.exec(&["python3", "-c", &print]).stdout.split_whitespace().flat_map(str::parse).collect()
    };
    let all = cpus_of(0);
    if !roam_tests::machine_has("four cores", all.len() == 4) {
        return;
    }
    // Two cores of two threads, numbered as Intel does.
    for (index, cpu) in all.iter().enumerate() {
        desktop.write(&format!("siblings{cpu}"), format!("{},{}\n", all[index % 2], all[index % 2 + 2]));
        let list = format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list");
        desktop.exec(&["mount", "--bind", &format!("/home/siblings{cpu}"), &list]).ok();
    }
    desktop.shell("sed -i /^slots/d /etc/roam/roam.toml").ok();
    set(desktop, "reserve_cores = 1");
    wait_until("two slots", PATIENCE, || home.nodes()[1]["slots"] == 2);

    let _job = start_spinners(home, 0, 4);
    let guests = || spinners(home, "running").iter().filter(|node| *node == "n1").count();
    let guests_have = |cpus: &[u32]| {
        let guest = home.ps().into_iter().find(|row| row["node"] == "n1").and_then(|row| row["pid"].as_i64());
        guest.and_then(|pid| desktop.body(pid as i32)).is_some_and(|body| cpus_of(body.pid) == cpus)
    };
    let second_core = [all[1], all[3]];
    wait_until("two guests on the second core", PATIENCE, || guests() == 2 && guests_have(&second_core));
    set(desktop, "reserve_cores = 0");
    wait_until("a guest that may use all", PATIENCE, || guests_have(&all));
    let _owner = desktop.spawn("while :; do :; done");
    wait_until("one busy thread to get a whole core", PATIENCE, || guests_have(&second_core));
}
