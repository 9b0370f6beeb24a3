//! `roam lab up` and `roam lab down`.

use std::fs;
use std::os::unix::ffi::OsStrExt;

use roam_tests::{Lab, PATIENCE, Value, wait_for, wait_until};

/// The name that the lab has in every cgroup hierarchy, once `up` has chosen it.
fn cgroup_name(lab: &Lab) -> Option<String> {
    let record: Value = serde_json::from_slice(&fs::read(lab.folder().join("lab.json")).ok()?).ok()?;
    record["cgroup_name"].as_str().map(String::from)
}

fn cgroups_named(lab: &Lab, name: &str) -> String {
    // Other labs' cgroups come and go under `find`.
    lab.outside(&format!("find /sys/fs/cgroup -name {name} 2>/dev/null")).finish().stdout
}

/// Every process that `up` or `exec` started, apart from the daemons, has the lab's folder in its environment.
fn lab_processes(lab: &Lab) -> usize {
    let mark = [b"ROAM_LAB=", lab.folder().as_os_str().as_bytes()].concat();
    let is_ours = |process: &fs::DirEntry| {
        let read = |file| fs::read(process.path().join(file)).unwrap_or_default();
        !read("cmdline").starts_with(b"sh\0") && read("environ").split(|&byte| byte == 0).any(|entry| entry == mark)
    };
    fs::read_dir("/proc").unwrap().flatten().filter(is_ours).count()
}

#[track_caller]
fn assert_nothing_is_left(lab: &Lab, cgroup_name: &str) {
    assert_eq!(cgroups_named(lab, cgroup_name), "");
    wait_until("the last process to go", PATIENCE, || lab_processes(lab) == 0);
    assert!(!fs::read_to_string("/proc/self/mountinfo").unwrap().contains(lab.folder().to_str().unwrap()));
}

#[test]
fn down_leaves_only_homes_and_logs() {
    let lab = Lab::with_nodes(2);
    let name = cgroup_name(&lab).unwrap();
    lab.node(0).shell("echo kept > result; setsid sleep 1000 &>/dev/null &").ok();
    assert!(!cgroups_named(&lab, &name).is_empty() && lab_processes(&lab) >= 3);

    for _twice in 0..2 {
        lab.command(&["down"]).finish().ok();
    }
    assert_nothing_is_left(&lab, &name);
    assert_eq!(lab.outside("cd $ROAM_LAB; echo * */*").finish().ok(), "n0 n1 n0/home n0/log n1/home n1/log");
    assert_eq!(lab.node(0).read("result"), "kept\n");
}

#[test]
fn down_cleans_up_after_an_up_that_was_killed_at_any_step() {
    for step in ["lab.json", "bin", "n9/etc", "switch.pid", "n0/init.pid", "n20/init.pid"] {
        let lab = Lab::not_up(40);
        let mut up = lab.command(&["up", "--nodes", "40"]).into_command().spawn().unwrap();
        wait_until(step, PATIENCE, || lab.folder().join(step).exists());
        up.kill().and_then(|()| up.wait()).unwrap();
        let name = wait_for("the record", PATIENCE, || cgroup_name(&lab));
        lab.command(&["down"]).finish().ok();
        assert_nothing_is_left(&lab, &name);
    }
}

#[test]
fn labs_side_by_side_do_not_touch_each_other() {
    let (first, second) = (Lab::with_nodes(2), Lab::with_nodes(2));
    let server = "s = socket.create_server(('', 9000)); print(); s.accept()[0].send(b'second')";
    let _server = super::python(second.node(1), server);
    assert!(first.node(0).shell("cat < /dev/tcp/n1/9000").failure().contains("refused"));
    first.partition(&[0], &[1]);
    first.node(1).crash();
    drop(first);
    assert_eq!(second.node(0).shell("cat < /dev/tcp/n1/9000").ok(), "second");
}

#[test]
fn mistakes_are_explained_and_harm_nothing() {
    let lab = Lab::not_up(1);
    let complaint = |words: &[&str]| lab.command(words).finish().failure();
    assert!(complaint(&["exec", "n0", "--", "true"]).contains("roam lab up"));
    assert!(complaint(&["up", "--nodes", "1", "--cpus", "n1=2"]).contains("no node 'n1'"));
    assert!(complaint(&["up", "--nodes", "1", "--link", "fast"]).contains("1gbit"));

    lab.command(&["up", "--nodes", "1"]).finish().ok();
    assert!(complaint(&["up", "--nodes", "1"]).contains("roam lab down"));
    assert!(complaint(&["crash", "n0", "n7"]).contains("no node 'n7'"));
    assert!(complaint(&["partition", "n0", "n0"]).contains("one group"));
    lab.node(0).exec(&["roam", "nodes"]).ok();
}
