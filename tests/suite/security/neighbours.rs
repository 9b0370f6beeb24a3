//! One user's jobs and commands neither starve another's, nor spoil what the others are shown.

use std::fs;
use std::time::Instant;

use roam_tests::{Job, Lab, Node, PATIENCE, Process, program, seconds, wait_until};

const MALLORY: u32 = 1001;
const ALICE: u32 = 1002;

/// Has so many sleeping children, and at each line of input makes 300 calls.
const CALLER: &str = "import os, subprocess, sys
children = [subprocess.Popen(['sleep', '1000']) for _ in range(int(sys.argv[1]))]
print('ready', os.getpid(), flush=True)
for _ in sys.stdin: [os.umask(0) for _ in range(300)]; print('called', flush=True)";

fn start_caller_away(home: Node, children: u32) -> Job {
    let job = home.command_as(ALICE, &["roam", "run", "python3", "-c", CALLER, &children.to_string()]).spawn();
    home.move_to(job.ready(), "n1");
    job
}

#[track_caller]
fn assert_calls_are_served(caller: &Job) {
    caller.send("\n");
    wait_until("300 calls", seconds(20), || caller.stdout().contains("called"));
}

fn is_taken_by_host(home: Node, pid: i32) -> bool {
    home.mover(pid, "n1").finish();
    home.place_of(pid).as_deref() == Some("n1")
}

fn keepers(home: Node) -> Vec<Process> {
    home.processes().into_iter().filter(|process| process.command_line == "roam keeper").collect()
}

fn cpu_seconds(process: &Process) -> f64 {
    let text = fs::read_to_string(format!("/proc/{}/schedstat", process.machine_pid)).expect("its schedstat");
    text.split(' ').next().and_then(|ns| ns.parse::<f64>().ok()).expect("a number") / 1e9
}

#[test]
fn a_flood_of_listings_leaves_a_keeper_to_its_job() {
    const FLOOD: &str = "for _ in {1..8}; do while roam ps --json >/dev/null; do echo listed; done & done; wait";
    let lab = Lab::builder(2).node_cpus(0, 2).up();
    let home = lab.node(0);
    let caller = start_caller_away(home, 600);
    let keeper = keepers(home).pop().expect("a keeper");
    let flood = home.command_as(MALLORY, &["bash", "-c", FLOOD]).spawn();
    let (began, before) = (Instant::now(), cpu_seconds(&keeper));
    wait_until("many listings", PATIENCE, || flood.stdout().lines().count() >= 80);
    let share = (cpu_seconds(&keeper) - before) / began.elapsed().as_secs_f64();
    assert!(share < 0.4, "the keeper computed for {share:.2} of the time");
    assert_calls_are_served(&caller);
}

#[test]
fn keepers_that_hash_large_files_do_not_starve_another_users() {
    const MAP: &str = "import mmap, os
[os.fork() for _ in range(4)]; name = f'/tmp/{os.getpid()}'; file = os.open(name, os.O_CREAT); os.truncate(name, 2 << 30)
os.write(1, b'ready\\n'); os.read(0, 1); mmap.mmap(file, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)";
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let caller = start_caller_away(home, 0);
    let hogs = [(); 8].map(|()| home.command_as(MALLORY, &["roam", "run", "--on", "n1", "python3", "-c", MAP]).spawn());
    wait_until("all to be ready", PATIENCE, || hogs.iter().all(|hog| hog.stdout().lines().count() == 16));
    wait_until("all to be away", PATIENCE, || home.ps().iter().all(|row| row["node"] == "n1"));
    let keepers = keepers(home);
    let threads = || keepers.iter().map(|keeper| super::status(keeper, "Threads:")).sum::<u64>();
    let before = threads();
    hogs.iter().for_each(Job::close_input);
    wait_until("the hashing to begin", PATIENCE, || threads() > before + 40);
    assert_calls_are_served(&caller);
    assert!(home.ps().iter().all(|row| row["node"] == "n1"), "a process came home instead of having its file hashed");
}

/// Each such byte takes three in a listing, whose limit 5,500 processes would pass.
#[test]
fn long_command_lines_get_only_their_part_of_a_listing() {
    const CROWD: &str = "import os; os.execvp('bash', [b'bash', b'-c',
    b'mkfifo /tmp/never; for _ in {1..400}; do : </tmp/never & done; echo ready $$; wait', b'\\xff' * 4096])";
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let _jobs = [(); 2].map(|()| {
        let job = node.command_as(MALLORY, &["roam", "run", "python3", "-c", CROWD]).spawn();
        job.ready();
        job
    });
    let rows = node.ps();
    let bytes: usize = rows.iter().map(|row| row["command"].as_str().expect("a command").len()).sum();
    assert!(rows.len() == 802 && bytes <= 4 << 20, "{} rows have {bytes} bytes", rows.len());
}

#[test]
fn a_long_file_name_is_cut_short_in_the_history() {
    const MAP: &str = "import mmap, os
os.chdir('/tmp')
for _ in range(15): os.mkdir('x' * 255); os.chdir('x' * 255)
file = os.open('file', os.O_CREAT | os.O_RDWR, 0); os.ftruncate(file, 1)
memory = mmap.mmap(file, 0, mmap.MAP_PRIVATE); print('ready', os.getpid(), flush=True); input()";
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let job = home.command_as(MALLORY, &["roam", "run", "python3", "-c", MAP]).spawn();
    assert!(home.mover(job.ready(), "n1").finish().failure().contains("Permission denied"));
    let events = home.events();
    let reason = events.last().and_then(|event| event["reason"].as_str()).expect("a reason");
    assert!(reason.contains("xxx") && reason.len() <= 1024, "{reason}");
}

/// The daemon lends its program to commands of another version. Linux counts unread descriptors against their sender's user.
#[test]
fn unread_descriptors_do_not_keep_roots_programs_from_passing_any() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    node.install(&program("hoard_descriptors.py"));
    let hoarder = node.command_as(MALLORY, &["python3", "hoard_descriptors.py"]).spawn();
    hoarder.line_starting("asked");
    node.command_as(ALICE, &["roam", "run", "true"]).finish().ok();
    hoarder.send("\n");
    assert_eq!(hoarder.next_line(), "holds 8");
}

/// No stop interrupts such a call, so pausing the guests does not help.
#[test]
fn jobs_that_fill_a_host_in_one_call_lose_only_their_own_guests() {
    let lab = Lab::builder(2).node_memory(1, "1G").up();
    let (home, host) = (lab.node(0), lab.node(1));
    home.install(&program("hold_memory"));
    home.install(&program("hostile_guest"));
    let steady = home.command_as(ALICE, &["roam", "run", "hold_memory", "400"]).spawn();
    home.move_to(steady.ready(), "n1");
    let fillers = [(); 3]
        .map(|()| home.command_as(MALLORY, &["roam", "run", "--on", "n1", "hostile_guest", "four-of-250"]).spawn());
    wait_until("all to be ready", PATIENCE, || fillers.iter().all(|job| job.stdout().lines().count() == 4));
    wait_until("all to be away", PATIENCE, || home.ps().iter().all(|row| row["node"] == "n1"));
    fillers.iter().for_each(Job::close_input);
    let is_filling = |row: &serde_json::Value| row["node"] == "n1" && row["user"] == MALLORY.to_string().as_str();
    wait_until("nearly all to end or leave", PATIENCE, || home.ps().iter().filter(|row| is_filling(row)).count() <= 2);
    assert!(host.status()["out_of_memory_kills"] != 0);
    steady.assert_intact();
}

#[test]
fn many_jobs_of_one_user_do_not_crowd_out_anothers_guest() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let spin = |uid| {
        let job =
            home.command_as(uid, &["roam", "run", "bash", "-c", "echo ready $$; read; while :; do :; done"]).spawn();
        let pid = job.ready();
        home.move_to(pid, "n1");
        (job, pid)
    };
    let jobs: Vec<_> = [ALICE].into_iter().chain([MALLORY; 6]).map(spin).collect();
    jobs.iter().for_each(|(job, _)| job.send("\n"));
    let used = |uid: u32| -> f64 {
        let rows = home.ps().into_iter().filter(|row| row["user"] == uid.to_string().as_str());
        rows.map(|row| row["cpu_seconds"].as_f64().expect("CPU time")).sum()
    };
    wait_until("the many to begin", PATIENCE, || used(MALLORY) > 1.0);
    let (alice, mallory) = (used(ALICE), used(MALLORY));
    wait_until("the many to compute", PATIENCE, || used(MALLORY) > mallory + 3.0);
    // One of them may hold the node's core, and then they get twice as much. With a weight for each, it would be six times.
    assert!(used(ALICE) - alice > 1.0, "{} s", used(ALICE) - alice);
}

/// Neither kind of copy can be evicted while it is mapped.
#[test]
fn one_users_files_leave_room_for_anothers_on_a_hosts_disk() {
    const MAP: &str = "import mmap, os, sys
def mapped(name):
    file = os.open(name, os.O_CREAT | os.O_RDWR, int(sys.argv[1], 8)); os.write(file, name.encode())
    os.ftruncate(file, int(sys.argv[2]) << 20); os.close(file)
    return mmap.mmap(os.open(name, os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
memory = mapped(f'/tmp/{os.getpid()}'); print('ready', os.getpid(), flush=True); input()";
    for mode in ["600", "644"] {
        let lab = Lab::with_nodes(2);
        let home = lab.node(0);
        lab.node(1).shell("mount -t tmpfs -o size=300M small /var/cache/roam").ok();
        let send = |uid, megabytes| {
            let job = home.command_as(uid, &["roam", "run", "python3", "-c", MAP, mode, megabytes]).spawn();
            is_taken_by_host(home, job.ready()).then_some(job)
        };
        let hoard: Vec<_> = std::iter::from_fn(|| send(MALLORY, "30")).collect();
        assert!(hoard.len() >= 3, "only {} files were taken", hoard.len());
        assert!(send(ALICE, "40").is_some(), "{:?}", home.events().last());
        drop(hoard);
        wait_until("the share to be given back", PATIENCE, || send(MALLORY, "30").is_some());
    }
}

/// Such a call is answered by the runner, which comes before all guests.
#[test]
fn runners_that_answer_calls_do_not_crowd_out_anothers_guest() {
    const WORK: &str = "import os, resource, sys
print('ready', os.getpid(), flush=True); input()
while sys.argv[1] == 'call': resource.getrusage(resource.RUSAGE_SELF)
while True: pass";
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    let start = |(uid, work)| {
        let job = home.command_as(uid, &["roam", "run", "python3", "-c", WORK, work]).spawn();
        assert!(is_taken_by_host(home, job.ready()));
        job
    };
    let jobs: Vec<_> = [(ALICE, "spin")].into_iter().chain([(MALLORY, "call"); 10]).map(start).collect();
    jobs.iter().for_each(|job| job.send("\n"));
    let alice = || {
        let row = home.ps().into_iter().find(|row| row["user"] == ALICE.to_string().as_str());
        row.and_then(|row| row["cpu_seconds"].as_f64()).expect("CPU time")
    };
    let all = || host.status()["cpu_seconds"].as_f64().expect("CPU time");
    let measure = |seconds| {
        let (alice_before, all_before) = (alice(), all());
        wait_until("the host to compute", PATIENCE, || all() > all_before + seconds);
        (alice() - alice_before) / (all() - all_before)
    };
    measure(2.0);
    let share = measure(4.0);
    println!("the guest had {share:.2} of the host");
    assert!(share > 0.25);
    assert!(home.ps().iter().filter(|row| row["node"] == "n1").count() == jobs.len());
}

#[test]
fn a_flood_of_connections_from_home_does_not_delay_its_moves() {
    const FLOOD: &str = "import collections, itertools, socket, struct, sys
held = collections.deque(maxlen=900)
for count in itertools.count():
    line = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
    line.connect_ex((sys.argv[1], 326)); held.append(line)
    if count == 10000: print('flooding', flush=True)";
    moves_are_prompt_during(FLOOD);
}

#[test]
fn a_flood_of_datagrams_from_home_does_not_delay_its_moves() {
    const FLOOD: &str = "import itertools, os, socket, sys
line, noise = socket.socket(type=socket.SOCK_DGRAM), os.urandom(1400 * 40)
line.setsockopt(socket.SOL_UDP, 103, 1400) # UDP_SEGMENT: forty datagrams in one call
for count in itertools.count():
    line.sendto(noise, (sys.argv[1], 326))
    if count == 1000: print('flooding', flush=True)";
    moves_are_prompt_during(FLOOD);
}

fn moves_are_prompt_during(flood: &str) {
    let lab = Lab::builder(2).node_cpus(0, 3).up();
    let home = lab.node(0);
    let row = home.nodes().into_iter().find(|row| row["name"] == "n1").expect("the host");
    let address = row["address"].as_str().and_then(|address| address.split(':').next()).expect("its address");
    let floods = [(); 3].map(|()| home.command_as(MALLORY, &["python3", "-W", "ignore", "-c", flood, address]).spawn());
    floods.iter().for_each(|flood| drop(flood.line_starting("flooding")));
    let first_move = |_| {
        let job = home.command_as(ALICE, &["roam", "run", "bash", "-c", "echo ready $$; read"]).spawn();
        let (pid, began) = (job.ready(), Instant::now());
        home.move_to(pid, "n1");
        began.elapsed()
    };
    let daemon = lab.node(1).daemon();
    let (began, before) = (Instant::now(), cpu_seconds(&daemon));
    let times: Vec<_> = (0..15).map(first_move).collect();
    let share = (cpu_seconds(&daemon) - before) / began.elapsed().as_secs_f64();
    println!("{times:.0?}, and the host's daemon computed for {share:.2} of the time");
    assert!(share < 0.2);
    // A connection whose first packet is dropped takes a second.
    assert!(times.iter().all(|time| *time < seconds(1)));
}

/// A daemon that is stopped stands for one that is too slow. Each of these users starts a job.
fn fill_a_host_before_the_daemon_sees_it(users: [u32; 3], owners_megabytes: u32) {
    let lab = Lab::builder(2).node_memory(1, "1G").up();
    let (home, host) = (lab.node(0), lab.node(1));
    [home, host].iter().for_each(|node| node.install(&program("hold_memory")));
    home.install(&program("hostile_guest"));
    let owner = host.spawn(&format!("exec hold_memory {owners_megabytes}"));
    owner.ready();
    let steady = home.command_as(ALICE, &["roam", "run", "hold_memory", "400"]).spawn();
    home.move_to(steady.ready(), "n1");
    let fillers =
        users.map(|uid| home.command_as(uid, &["roam", "run", "--on", "n1", "hostile_guest", "four-of-100"]).spawn());
    wait_until("all to be ready", PATIENCE, || fillers.iter().all(|job| job.stdout().lines().count() == 4));
    wait_until("all to be away", PATIENCE, || home.ps().iter().all(|row| row["node"] == "n1"));
    let daemon = host.daemon().pid;
    host.shell(&format!("kill -STOP {daemon}")).ok();
    fillers.iter().for_each(Job::close_input);
    wait_until("the kernel to step in", PATIENCE, || host.status()["out_of_memory_kills"] != 0);
    host.shell(&format!("kill -CONT {daemon}")).ok();
    steady.assert_intact();
}

#[test]
fn jobs_that_fill_a_host_before_the_daemon_sees_it_lose_only_their_own_guests() {
    fill_a_host_before_the_daemon_sees_it([MALLORY; 3], 1);
}

#[test]
fn users_who_fill_a_host_together_lose_only_their_own_guests() {
    fill_a_host_before_the_daemon_sees_it([MALLORY, MALLORY + 10, MALLORY + 20], 1);
}

#[test]
fn users_who_fill_what_the_owner_has_left_lose_only_their_own_guests() {
    fill_a_host_before_the_daemon_sees_it([MALLORY; 3], 250);
}

#[test]
fn a_file_that_is_refused_for_its_size_evicts_nothing() {
    const MAP: &str = "import mmap, os
file = os.open('/tmp/large', os.O_CREAT | os.O_RDWR, 0o600); os.ftruncate(file, 60 << 20); os.close(file)
memory = mmap.mmap(os.open('/tmp/large', os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print('ready', os.getpid(), flush=True); input()";
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    host.shell(
        "mount -t tmpfs -o size=100M small /var/cache/roam; mkdir -m 700 /var/cache/roam/files
         head -c 5M /dev/zero >/var/cache/roam/files/unused",
    )
    .ok();
    let job = home.command_as(MALLORY, &["roam", "run", "python3", "-c", MAP]).spawn();
    assert!(home.mover(job.ready(), "n1").finish().failure().contains("/var/cache/roam"));
    host.shell("test -e /var/cache/roam/files/unused").ok();
}
