//! The settings with which an owner keeps a machine from guests, however idle it is.

use roam_tests::{Job, Lab, Node, PATIENCE, Value, wait_until};

use super::set;
use crate::placement::disk::Stranded;
use crate::placement::{spinners, start_spinners};

/// A job with one process at home and one on n1, and n2 idle.
fn guest_on_n1(lab: &Lab) -> Job {
    lab.node(2).exec(&["roam", "drain"]).ok();
    let job = start_spinners(lab.node(0), 0, 2);
    wait_until("a guest on n1", PATIENCE, || spinners(lab.node(0), "running") == ["n0", "n1"]);
    lab.node(2).exec(&["roam", "undrain"]).ok();
    job
}

#[track_caller]
fn wait_for_state(node: Node, state: &str) {
    let is_own = |row: &&Value| row["this_node"] == true;
    wait_until(state, PATIENCE, || node.nodes().iter().find(is_own).is_some_and(|row| row["state"] == state));
}

#[test]
fn guests_leave_outside_their_hours() {
    let lab = Lab::builder(3).automatic().up();
    let (home, desktop) = (lab.node(0), lab.node(1));
    let _job = guest_on_n1(&lab);
    let hours = |from: i32, to: i32| {
        let time = |offset| desktop.shell(&format!("date -d '{offset} hours' +%H:%M")).ok();
        format!("hours = [\"{}-{}\"]", time(from), time(to))
    };
    set(desktop, &hours(2, 4));
    wait_for_state(desktop, "owner-active");
    wait_until("the guest to go to n2", PATIENCE, || spinners(home, "running") == ["n0", "n2"]);

    set(desktop, &hours(-2, 2));
    lab.node(2).exec(&["roam", "drain"]).ok();
    wait_until("it to come back", PATIENCE, || spinners(home, "running") == ["n0", "n1"]);
}

#[test]
fn a_guest_with_nowhere_to_go_is_on_the_disk_within_a_minute() {
    let lab = Stranded::lab();
    let (stranded, desktop) = (Stranded::start(&lab), lab.node(1));
    let time = |offset| desktop.shell(&format!("date -d '{offset} hours' +%H:%M")).ok();
    set(desktop, &format!("hours = [\"{}-{}\"]", time(2), time(4)));
    let is_on_disk = || lab.node(0).exec(&["roam", "why", &stranded.pid.to_string()]).ok().contains("host's disk");
    wait_until("the disk", roam_tests::seconds(60), is_on_disk);
    stranded.wait_for_disk(&lab);
    stranded.guest.send("go\n");
    set(desktop, &format!("hours = [\"{}-{}\"]", time(-2), time(2)));
    assert_eq!(stranded.guest.next_line(), "intact after 0 signals");
}

/// A lab has no logind, so a script gives its answers. `make check-package` has the real one.
#[test]
fn guests_leave_while_someone_is_at_the_keyboard() {
    let lab = Lab::builder(3).automatic().up();
    let desktop = lab.node(1);
    let _job = guest_on_n1(&lab);
    let session = |idle: &str| {
        desktop.write(
            "session",
            format!("Remote=no\nType=x11\nClass=user\nState=active\nIdleHint={idle}\nLockedHint=no\n"),
        );
    };
    session("no");
    let script = "mkdir -p /run/systemd/sessions /tmp/bin && touch /run/systemd/sessions/2
        printf '#!/bin/sh\ncat /home/session\n' >/tmp/bin/loginctl && chmod +x /tmp/bin/loginctl
        mount --bind /tmp/bin /usr/sbin";
    desktop.shell(script).ok();
    set(desktop, "yield_to = \"keyboard\"");
    wait_until("the guest to go to n2", PATIENCE, || spinners(lab.node(0), "running") == ["n0", "n2"]);
    wait_for_state(desktop, "owner-active");
    session("yes");
    wait_for_state(desktop, "up");
}

#[test]
fn reserved_cores_are_neither_granted_nor_usable() {
    let lab = Lab::builder(2).node_cpus(1, 2).automatic().up();
    let (home, desktop) = (lab.node(0), lab.node(1));
    set(desktop, "reserve_cores = 1");
    let _job = start_spinners(home, 0, 3);
    let guests = || spinners(home, "running").iter().filter(|node| *node == "n1").count();
    let lacks_a_core = |row: &Value| {
        home.exec(&["roam", "why", &row["pid"].to_string()]).stdout.contains("no reachable node has an idle core")
    };
    wait_until("one guest, and one more to wait", PATIENCE, || guests() == 1 && home.ps().iter().any(lacks_a_core));
    assert_eq!(home.nodes()[1]["slots"], 1);

    let guest = home.ps().into_iter().find(|row| row["node"] == "n1").expect("the guest")["pid"].as_i64();
    let body = desktop.body(guest.expect("a PID") as i32).expect("its body").pid;
    let cores =
        || desktop.exec(&["python3", "-c", &format!("import os; print(len(os.sched_getaffinity({body})))")]).ok();
    assert_eq!(cores(), "1");
    set(desktop, "reserve_cores = 0");
    wait_until("two guests", PATIENCE, || guests() == 2);
    assert_eq!(cores(), "2");
}
