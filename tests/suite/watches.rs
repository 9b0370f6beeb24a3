//! What a job takes of Linux's inotify instances, and how it does without.

use std::fs;

use roam_tests::{Job, Lab, Node, Process};

/// See `roam_os::credentials`.
const FIRST_KEEPER_UID: i32 = 2_100_000_000;
/// Prints the first byte of a private mapping for each line of its input, after a `stat` that could be lent.
const MAPPER: &str = "import mmap, os, sys
view = mmap.mmap(os.open('data', os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
print('ready', os.getpid(), flush=True)
for _ in sys.stdin: print(*{os.stat('data').st_size for _ in range(100)}, view[:1].decode(), flush=True)";

fn start_mapper(home: Node) -> (Job, i32, Process) {
    home.write("data", "a");
    // Keepers of other labs have low PIDs, and so other uids.
    let start = format!(
        "echo $((20000 + RANDOM % 10000)) >/proc/sys/kernel/ns_last_pid; exec roam run python3 -c \"{MAPPER}\""
    );
    let job = home.spawn(&start);
    let (pid, mut processes) = (job.ready(), home.processes().into_iter());
    (job, pid, processes.find(|process| process.command_line == "roam keeper").expect("a keeper"))
}

/// Returns how many instances the keeper has by then.
fn move_and_see_a_write(home: Node, job: &Job, pid: i32, keeper: &Process) -> usize {
    home.move_to(pid, "n1");
    job.send("\n");
    assert_eq!((job.next_line().as_str(), home.place_of(pid).as_deref()), ("1 a", Some("n1")));
    home.shell("printf bb 1<>data").ok();
    job.send("\n");
    assert_eq!(job.next_line(), "2 b");
    let descriptors = fs::read_dir(format!("/proc/{}/fd", keeper.machine_pid)).expect("its descriptors").flatten();
    descriptors
        .filter(|entry| fs::read_link(entry.path()).is_ok_and(|link| link.ends_with("anon_inode:inotify")))
        .count()
}

#[test]
fn a_job_takes_one_instance() {
    let lab = Lab::with_nodes(2);
    let (job, pid, keeper) = start_mapper(lab.node(0));
    assert_eq!(move_and_see_a_write(lab.node(0), &job, pid, &keeper), 1);
}

/// That the keeper gets none also shows that it asks on its own account, and not on root's, which has plenty.
#[test]
fn without_an_instance_a_process_still_moves_and_misses_no_write() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (job, pid, keeper) = start_mapper(home);
    let hoard = format!(
        "import ctypes, os, resource
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
take = ctypes.CDLL(None).inotify_init
os.seteuid({})
while take() >= 0: pass
print('ready 0', flush=True); input()",
        FIRST_KEEPER_UID + keeper.pid
    );
    let hoarder = home.command(&["python3", "-c", &hoard]).spawn();
    hoarder.ready();
    assert_eq!(move_and_see_a_write(home, &job, pid, &keeper), 0);
}
