//! Only what every user at home may read is shared between jobs, or outlives one.

use std::fs;

use roam_tests::{Job, Lab, Node, PATIENCE, SIGKILL, wait_until};

const ALICE: u32 = 1002;
const MALLORY: u32 = 1001;

/// Maps the files that are named, and at a line of input checks the mappings against them.
const MAPPER: &str = "import mmap, os, sys
maps = {name: mmap.mmap(os.open(name, 0), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) for name in sys.argv[1:]}
print('ready', os.getpid(), flush=True); input()
assert all(memory[:] == open(name, 'rb').read() for name, memory in maps.items())";

/// Each has its own name in it, and Alice may read them all.
const FILES: [&str; 7] =
    ["public", "own", "barred-group", "barred-user", "closed/file", "unlisted/file", "barring/file"];
/// The ACLs bar only Mallory, so that the mode says that all may read.
const MAKE_FILES: &str = "import os, struct, sys
for name in sys.argv[1:]:
    os.makedirs(os.path.dirname(name) or '.', 0o755, True)
    open(name, 'w').write(f'secret {name}\\n'); os.chmod(name, 0o644)
for name, mode in [('own', 0o600), ('barred-group', 0o604), ('closed', 0o700), ('unlisted', 0o711)]:
    os.chown(name, 1002, 1001); os.chmod(name, mode)
for name in ['barred-user', 'barring']:
    entries = [(1, 7, 0), (2, 0, 1001), (4, 5, 0), (16, 5, 0), (32, 5, 0)]
    os.setxattr(name, 'system.posix_acl_access', b'\\2\\0\\0\\0' + b''.join(struct.pack('HHI', *it) for it in entries))";

fn map_on_n1(home: Node, files: &[&str]) -> Job {
    let job = home.command_as(ALICE, &[&["roam", "run", "python3", "-c", MAPPER], files].concat()).spawn();
    home.move_to(job.ready(), "n1");
    job
}

fn named_copies(host: Node) -> String {
    host.shell("grep -rhx 'secret [a-z/-]*' /var/cache/roam /var/lib/roam /tmp /var/tmp /dev/shm; true").ok()
}

/// How many descriptors and mappings keep files of the cache that have no name.
fn nameless_copies(host: Node) -> usize {
    let folders = host.processes().into_iter().flat_map(|process| {
        ["fd", "map_files"].map(|folder| fs::read_dir(format!("/proc/{}/{folder}", process.machine_pid)))
    });
    let targets = folders.flatten().flatten().flatten().filter_map(|link| fs::read_link(link.path()).ok());
    let targets = targets.map(|target| target.display().to_string());
    targets.filter(|target| target.contains("/files/") && target.ends_with("(deleted)")).count()
}

#[test]
fn a_private_file_has_no_name_on_its_host_and_goes_with_its_job() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    home.exec(&[&["python3", "-c", MAKE_FILES], &FILES[..]].concat()).ok();
    let job = map_on_n1(home, &FILES);
    assert_eq!(named_copies(host), "secret public");
    assert!(nameless_copies(host) >= FILES.len() - 1);
    assert_eq!(host.command_as(MALLORY, &["sh", "-c", "find /var/cache/roam -type f; true"]).finish().ok(), "");
    job.send("\n");
    job.wait().ok();
    wait_until("the copies to go", PATIENCE, || nameless_copies(host) == 0);

    let _job = map_on_n1(home, &FILES);
    let runner = host.processes().into_iter().filter(|process| process.name == "roam-runner");
    runner.for_each(|runner| drop(host.shell(&format!("kill -{SIGKILL} {}", runner.pid))));
    wait_until("the copies to go with their runner", PATIENCE, || nameless_copies(host) == 0);
    assert_eq!(named_copies(host), "secret public");
}

#[test]
fn a_private_file_leaves_home_once_for_all_hosts_and_processes() {
    const MEGABYTES: u64 = 40;
    let lab = Lab::with_nodes(4);
    let home = lab.node(0);
    home.write("mapper.py", MAPPER);
    home.shell(&format!("head -c {MEGABYTES}M /dev/urandom >data; chown {ALICE} data; chmod 600 data")).ok();
    let script = "for turn in 1 2 3 4; do python3 -c \"$(head -n 3 mapper.py)\" data <&0 & done; wait";
    let job = home.command_as(ALICE, &["roam", "run", "bash", "-c", script]).spawn();
    let pids = [(); 4].map(|()| job.ready());
    let sent =
        |node: Node| node.shell("cat /sys/class/net/eth0/statistics/tx_bytes").ok().parse::<u64>().unwrap() >> 20;
    pids.iter().zip(["n1", "n2", "n3"]).for_each(|(pid, host)| drop(home.move_to(*pid, host)));
    assert!((MEGABYTES..2 * MEGABYTES).contains(&sent(home)), "home sent {} MB", sent(home));

    home.move_to(pids[2], "home");
    let before: u64 = lab.nodes().map(sent).sum();
    home.move_to(pids[3], "n3");
    assert!(lab.nodes().map(sent).sum::<u64>() - before < MEGABYTES / 2);
}
