//! No process reaches a deputy's mailboxes unless the kernel would let it trace that deputy.

use std::fs;
use std::os::unix::fs::MetadataExt;

use roam_tests::{Job, Lab, Node, PATIENCE, program, wait_until};

const ALICE: u32 = 1002;
const MALLORY: u32 = 1001;

/// A parent and the child that it forked away, both on n1, with no descriptor to spare.
fn start_pair(home: Node) -> (Job, [i32; 2]) {
    const PAIR: &str = r#"$| = 1; print "ready $$\n"; <STDIN>; fork or print "ready $$\n"; <STDIN>"#;
    let job = home.command_as(ALICE, &["roam", "run", "perl", "-e", PAIR]).spawn();
    let parent = job.ready();
    home.command_as(ALICE, &["prlimit", "--nofile=0:0", "--pid", &parent.to_string()]).finish().ok();
    home.move_to(parent, "n1");
    job.send("\n");
    let pids = [parent, job.ready()];
    wait_until("both to be away", PATIENCE, || pids.iter().all(|pid| home.place_of(*pid).as_deref() == Some("n1")));
    (job, pids)
}

/// The start, device and inode of each mapping that the deputy shares for writing. The program itself has none.
fn shared_mappings(home: Node, pid: i32) -> Vec<[u64; 3]> {
    let deputy = home.processes().into_iter().find(|process| process.pid == pid).expect("a deputy").machine_pid;
    let maps = fs::read_to_string(format!("/proc/{deputy}/maps")).expect("its mappings");
    let describe = |line: &str| {
        let (range, rest) = line.split_once(' ')?;
        let start = u64::from_str_radix(range.split_once('-')?.0, 16).ok()?;
        let file = fs::metadata(format!("/proc/{deputy}/map_files/{range}")).ok()?;
        matches!(rest.as_bytes(), [_, b'w', _, b's', ..]).then_some([start, file.dev(), file.ino()])
    };
    maps.lines().filter_map(describe).collect()
}

#[test]
fn only_those_who_may_trace_a_deputy_reach_its_mailboxes() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("reach_mailbox.py"));
    let (_job, pids) = start_pair(home);
    for pid in pids {
        let lines =
            shared_mappings(home, pid).into_iter().map(|[start, device, inode]| format!("{start} {device} {inode}\n"));
        home.write("shared", lines.collect::<String>());
        let ways =
            |uid, mode| home.command_as(uid, &["python3", "reach_mailbox.py", &pid.to_string(), mode]).finish().ok();
        // Root's success shows that the search would find the memory.
        assert!(ways(0, "free").ends_with("map_files mem process_vm_readv"));
        assert!(["open:", "no Landlock"].contains(&ways(ALICE, "confined").as_str()), "{}", ways(ALICE, "confined"));
        // Also without Landlock: its own user has no way but those that the kernel keeps for tracers.
        let own = ways(ALICE, "free");
        assert!(["open:", "open: mem process_vm_readv"].contains(&own.as_str()), "{own}");
        assert_eq!(ways(MALLORY, "free"), "open:");
    }
}

/// A process of the job may confine itself, and may still trace the deputies of its own children.
#[test]
fn no_two_deputies_share_memory() {
    let lab = Lab::with_nodes(2);
    let (_job, pids) = start_pair(lab.node(0));
    let [parent, child] = pids.map(|pid| shared_mappings(lab.node(0), pid));
    assert!(!child.is_empty() && child.iter().all(|mapping| !parent.contains(mapping)), "{parent:?} and {child:?}");
}
