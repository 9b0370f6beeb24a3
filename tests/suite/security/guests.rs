//! A guest cannot leave its sandbox, reach another guest, or use up its host.

use std::fs;

use roam_tests::{Job, Lab, Node, Process, SIGKILL, SIGPWR, Value, program};

use super::status;

fn named(node: Node, command: &str) -> Process {
    node.processes().into_iter().find(|process| process.command_line == command).expect(command)
}

/// Far below what a job may usually have, so that the machine which runs the test need not have that many.
fn allow_few_pids(host: Node) {
    host.exec(&["prlimit", "--nproc=100:", "--pid", &named(host, "roam daemon").pid.to_string()]).ok();
}

fn start(home: Node, mode: &str) -> (Job, i32) {
    home.start_program("--on n1", &format!("hostile_guest {mode}"))
}

#[test]
fn the_stubs_gate_leads_to_nothing_of_the_hosts_or_of_another_guests() {
    const MAP: &str = "import mmap, os; file = open('private'); \
        kept = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ); print('ready', os.getpid(), flush=True); input()";
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    host.write("secret", "n1's own");
    home.write("private", "another's");
    let other = home.command(&["roam", "run", "--on", "n1", "python3", "-c", MAP]).spawn();
    let other_pid = other.ready();
    assert_eq!(host.shell("grep -rlx \"another's\" /var/cache/roam | wc -l").ok(), "1");

    let (_job, pid) = start(home, "search");
    let bodies = [pid, other_pid].map(|pid| host.body(pid).expect("a body on n1"));
    assert_ne!(status(&bodies[0], "Uid:"), status(&bodies[1], "Uid:"));
    for kind in ["mnt", "net", "pid", "ipc", "user"] {
        let [one, other] = bodies.each_ref().map(|body| fs::read_link(format!("/proc/{}/ns/{kind}", body.machine_pid)));
        assert_ne!(one.expect("a namespace"), other.expect("a namespace"));
    }
    host.command_as(1001, &["sh", "-c", "cat /var/cache/roam/* | wc -c | grep -qx 0"]).finish().ok();
}

#[test]
fn a_guest_that_takes_over_the_stub_gets_no_namespace_and_few_pids() {
    let lab = Lab::with_nodes(2);
    let host = lab.node(1);
    allow_few_pids(host);
    let (_job, pid) = start(lab.node(0), "hijack");
    assert!(host.body(pid).is_some());

    let limit = "cat $(find /sys/fs/cgroup -path '*/guests/pids.max') /proc/sys/kernel/{pid_max,threads-max}";
    let limits: Vec<u64> = host.shell(limit).ok().lines().map(|line| line.parse().expect("a limit")).collect();
    assert_eq!(limits[0], limits[1].min(limits[2]) / 2, "all guests together have no limit");
}

#[test]
fn an_honest_guest_that_needs_more_pids_goes_home() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    allow_few_pids(lab.node(1));
    let (job, _) = start(home, "threads");
    job.send("\n");
    job.wait().ok();
    assert!(home.last_travel().reasons_for_home.iter().any(|reason| reason.contains("PIDs")));
}

/// Runs a guest beside an owner who has most of the host's memory, and checks that the owner and the daemon are unharmed.
fn beside_an_owner(mode: &str) -> (Lab, Option<i32>) {
    let lab = Lab::builder(2).memory("1G").node_memory(1, "512M").up();
    let (home, host) = (lab.node(0), lab.node(1));
    home.install(&program("hostile_guest"));
    host.install(&program("hold_memory"));
    let (owner, daemon) = (host.spawn("exec hold_memory 300"), named(host, "roam daemon").pid);
    owner.ready();

    let signal = home.run_on(1, &format!("hostile_guest {mode}")).wait().signal();
    owner.assert_intact();
    assert_eq!(named(host, "roam daemon").pid, daemon);
    (lab, signal)
}

fn kills(lab: &Lab) -> Vec<Option<u64>> {
    lab.nodes().map(|node| node.status()["out_of_memory_kills"].as_u64()).collect()
}

#[test]
fn a_guest_that_takes_all_memory_is_sent_home_and_dies_there() {
    let (lab, signal) = beside_an_owner("memory");
    assert_eq!((signal, kills(&lab)), (Some(SIGKILL), vec![Some(1), Some(0)]));
    let events = lab.node(0).events();
    let is_return = |event: &&Value| event["kind"] == "moved" && event["from"] == "n1" && event["to"] == "n0";
    assert!(
        events.iter().filter(is_return).any(|event| event["reason"] == "its node was short of memory"),
        "{events:?}"
    );
}

/// No stop interrupts such a call, so the kernel has to choose. The owner's program is the larger.
#[test]
fn a_guest_that_takes_all_memory_in_one_call_dies_alone() {
    let (lab, signal) = beside_an_owner("memory-at-once");
    assert_eq!((signal, kills(&lab)), (Some(SIGPWR), vec![Some(0), Some(1)]));
}

#[test]
fn a_runner_has_a_limit_of_its_own_which_is_not_its_guests() {
    let lab = Lab::with_nodes(2);
    let (_job, pid) = lab.node(0).start_program("--on n1", "hold_memory 1");
    let limits = |process: Process| {
        let script = format!(
            "echo $(awk '/data size/ {{ print $4 }}' /proc/{0}/limits) $(cat /proc/{0}/oom_score_adj)",
            process.pid
        );
        lab.node(1).shell(&script).ok()
    };
    assert_eq!(limits(named(lab.node(1), "roam runner")), "4294967296 900");
    assert_eq!(limits(lab.node(1).body(pid).expect("a body")), "unlimited 1000");
}

#[test]
fn a_guest_cannot_have_its_runner_copy_one_buffer_without_end() {
    let lab = Lab::with_nodes(2);
    let (_job, pid) = start(lab.node(0), "writes");
    assert!(lab.node(1).body(pid).is_some());
    let peak_kib = status(&named(lab.node(1), "roam runner"), "VmHWM:");
    assert!(peak_kib < 256 << 10, "the runner grew to {peak_kib} KiB for calls of a gigabyte in all");
}

#[test]
fn a_guest_that_would_fill_the_disk_goes_home() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    host.shell("mount -t tmpfs -o size=50M small /var/cache/roam").ok();
    let (_job, pid) = start(home, "files");
    assert_eq!(home.place_of(pid).as_deref(), Some("n0"));
    assert!(home.events().iter().any(|event| event["to"] == "n1"));
    host.shell("head -c 4M /dev/zero >/var/cache/roam/owners").ok();
}
