//! A request for memory or for a child gets home's answer, whatever its host's kernel would say.

use roam_tests::{Lab, Node, program};

const WAYS_TO_MEMORY: [&str; 4] = ["mmap", "mprotect", "mremap", "brk"];

/// Runs `allocate` on n1, and has `before` prepare for its request. Returns the answer, and why it went home.
fn ask(home: Node, arguments: &str, before: impl FnOnce(i32)) -> (String, String) {
    home.install(&program("allocate"));
    let job = home.spawn(&format!("ulimit -s 65536; exec roam run --on n1 allocate {arguments}"));
    before(job.ready());
    job.send("\n");
    let answer = job.wait().ok().lines().last().expect("an answer").to_owned();
    (answer, home.last_travel().reasons_for_home.join("; "))
}

#[track_caller]
fn assert_answer((answer, reasons): (String, String), expected: &str, reason: &str) {
    assert!(answer == expected && reasons.contains(reason), "{answer}, at home because {reasons:?}");
}

/// Twice what the kernel allows at once, in megabytes.
fn too_much(node: Node) -> u64 {
    let kilobytes = std::fs::read_to_string("/proc/meminfo").expect("read meminfo");
    let sizes = kilobytes.lines().filter(|line| line.starts_with("MemTotal") || line.starts_with("SwapTotal"));
    assert_eq!(node.shell("cat /proc/sys/vm/overcommit_memory").ok(), "0", "this test needs Linux's default");
    sizes.filter_map(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok()).sum::<u64>() / 4096 * 8
}

#[test]
fn memory_that_a_host_refuses_is_granted_at_home() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    host.shell(&format!("prlimit --pid {} --data=$((512 << 20)) --stack=$((8 << 20))", host.daemon().pid)).ok();
    for way in WAYS_TO_MEMORY {
        assert_answer(ask(home, &format!("{way} 600"), drop), "granted", &format!("{way}, which its host refused"));
        assert_eq!(ask(home, &format!("{way} 100"), drop), ("granted".into(), String::new()), "{way}");
    }
    assert_answer(ask(home, "stack 20", drop), "granted", "more stack");
}

#[test]
fn a_child_that_a_host_refuses_is_born_at_home() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    let forbid =
        |pid| drop(host.shell(&format!("prlimit --pid {} --nproc=1", host.body(pid).expect("a body").pid)).ok());
    for way in ["fork", "thread", "spawn", "beside-zombie"] {
        assert_answer(ask(home, &format!("{way} 0"), forbid), "granted", "its host refused");
    }
    // Its parent could not take that one back, so no host is asked.
    assert_answer(ask(home, "sibling 0", forbid), "granted", "unusual kind of child");
}

#[test]
fn a_fork_that_both_kernels_refuse_fails_and_leaves_no_child() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    assert_answer(ask(home, &format!("large-fork {}", too_much(home)), drop), "ENOMEM", "its host refused");
}

/// The nodes share a kernel, so the host can only be made to believe that it would grant anything.
#[test]
fn what_home_would_refuse_is_not_asked_of_a_host() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    host.shell("echo 1 >always && mount --bind always /proc/sys/vm/overcommit_memory").ok();
    for way in WAYS_TO_MEMORY.into_iter().chain(["large-fork"]) {
        assert_answer(ask(home, &format!("{way} {}", too_much(home)), drop), "ENOMEM", "than its home allows");
        assert_eq!(ask(home, &format!("{way} 100"), drop), ("granted".into(), String::new()), "{way}");
    }
}
