//! Whatever one user asks of the daemon, and whatever that makes it wait for, it serves the others and root.

use std::time::Instant;

use roam_tests::{Job, Lab, Node, PATIENCE, program, seconds, wait_until};

const MALLORY: u32 = 1001;
const ALICE: u32 = 1002;

/// Linux's default, and the least with which one user may have 200 jobs.
fn limit_descriptors(node: Node) {
    node.exec(&["prlimit", "--nofile=4096:4096", "--pid", &node.daemon().pid.to_string()]).ok();
}

#[track_caller]
fn assert_serves_others(node: Node) {
    for (uid, words) in [(ALICE, &["roam", "run", "true"][..]), (ALICE, &["roam", "nodes"]), (0, &["roam", "undrain"])]
    {
        node.command_as(uid, words).limit(seconds(15)).finish().ok();
    }
}

/// Returns the keeper's PID too.
fn start_job_with_stopped_keeper(node: Node) -> (Job, i32) {
    let job = start_job(node, MALLORY).0;
    let keeper = node.processes().into_iter().find(|process| process.name == "roam-keeper").expect("a keeper");
    node.shell(&format!("kill -STOP {}", keeper.pid)).ok();
    (job, keeper.pid)
}

fn start_job(node: Node, uid: u32) -> (Job, i32) {
    let job = node.command_as(uid, &["roam", "run", "sh", "-c", "echo ready $$; read line"]).spawn();
    let pid = job.ready();
    (job, pid)
}

#[test]
fn a_list_of_processes_names_the_jobs_that_it_leaves_out() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let (_stuck, keeper) = start_job_with_stopped_keeper(node);
    let (_job, pid) = start_job(node, ALICE);
    let list = || node.command_as(ALICE, &["roam", "ps"]).finish();
    let listing = list();
    assert!(listing.ok().contains(&pid.to_string()), "{listing:?}");
    assert!(listing.stderr.trim().ends_with("whose keepers did not answer: 1"), "{listing:?}");
    node.shell(&format!("kill -CONT {keeper}")).ok();
    wait_until("a whole list", PATIENCE, || list().stderr.is_empty());
}

#[test]
fn floods_of_followers_and_waiting_commands_are_refused() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    limit_descriptors(node);
    node.install(&program("flood_daemon.py"));
    // A listing waits for the keeper of its user's own job.
    let (_job, keeper) = start_job_with_stopped_keeper(node);
    let floods = [("events --follow", "followers of events"), ("ps", "commands waiting")].map(|(words, refusal)| {
        let script = format!("exec python3 flood_daemon.py 2200 {words}");
        let flood = node.command_as(MALLORY, &["sh", "-c", &script]).spawn();
        let reply = flood.line_starting("last reply");
        assert!(reply.contains(refusal) && reply.contains("your share"), "{reply}");
        flood
    });
    assert_serves_others(node);

    drop(floods);
    node.shell(&format!("kill -CONT {keeper}")).ok();
    wait_until("the share to be free again", PATIENCE, || node.command_as(MALLORY, &["roam", "ps"]).finish().code == 0);
}

#[test]
fn a_user_has_hundreds_of_jobs_but_not_all() {
    const JOBS: &str =
        "mkfifo /tmp/never; for _ in {1..260}; do roam run sh -c 'echo began; : </tmp/never' 2>&1 & done; wait";
    let lab = Lab::builder(1).memory("4G").up();
    let node = lab.node(0);
    limit_descriptors(node);
    let jobs = node.command_as(MALLORY, &["bash", "-c", JOBS]).spawn();
    let count = |text| jobs.stdout().matches(text).count();
    wait_until("each to begin or be refused", PATIENCE, || count("began") + count("you have 256 jobs") == 260);
    assert_eq!(count("began"), 256);
    assert_serves_others(node);
}

#[test]
fn a_user_has_half_of_a_hosts_runners_at_most() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    // Room for eight.
    host.exec(&["prlimit", "--nofile=64:", "--pid", &host.daemon().pid.to_string()]).ok();
    let send = |uid| {
        let (job, pid) = start_job(home, uid);
        (home.mover(pid, "n1").finish(), job)
    };
    let moves = [MALLORY, MALLORY, MALLORY, MALLORY, MALLORY, ALICE].map(send);
    assert_eq!(moves.each_ref().map(|(outcome, _)| outcome.code == 0), [true, true, true, true, false, true]);
    assert!(moves[4].0.failure().contains("this user's share of them is 4"));
}

#[test]
fn silent_connections_of_many_users_do_not_keep_root_out() {
    const HOLD: &str = "import os, socket; lines = []
for uid in range(3000, 3700):
    os.seteuid(uid); lines.append(socket.socket(socket.AF_UNIX)); lines[-1].connect('/run/roam/daemon.sock'); os.seteuid(0)
print('ready 0', flush=True); input()";
    let lab = Lab::with_nodes(1);
    let holder = lab.node(0).command(&["python3", "-c", HOLD]).spawn();
    holder.ready();
    assert_serves_others(lab.node(0));
}

/// Whoever closes such a socket last waits until its data has been taken.
#[test]
fn the_daemon_cannot_be_handed_a_socket_that_lingers() {
    const PASS: &str = "import socket, struct
listener = socket.create_server(('127.0.0.1', 0)); slow = socket.create_connection(listener.getsockname())
slow.setblocking(False); slow.send(bytes(20 << 20)); slow.setsockopt(1, socket.SO_LINGER, struct.pack('ii', 1, 100))
line = socket.socket(socket.AF_UNIX); line.connect('/run/roam/daemon.sock')
try: socket.send_fds(line, [b'x'], [slow.fileno()]); slow.close()
except PermissionError: pass
line.close(); print('tried', flush=True); input()";
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    // Stopped, so that the sender closes its own copy first.
    let daemon = node.daemon().pid;
    node.shell(&format!("kill -STOP {daemon}")).ok();
    let sender = node.command_as(MALLORY, &["python3", "-c", PASS]).spawn();
    println!("{}", sender.next_line());
    node.shell(&format!("kill -CONT {daemon}")).ok();
    assert_serves_others(node);
}

#[test]
fn a_user_lookup_that_hangs_costs_a_job_only_its_users_name() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    let (earlier, _) = home.start_program("--on n1", "hold_memory 1");
    // Opening the FIFO waits for a writer. `lab exec` reads the file too, so one shell does everything meanwhile.
    let shell = home.spawn(
        "mkfifo /tmp/passwd; mount --bind /tmp/passwd /etc/passwd
         as_alice() { perl -e '$< = $> = 1002; exec @ARGV' \"$@\"; }
         as_alice roam run true && as_alice roam events >/dev/null && as_alice roam top >/dev/null && roam jobs --json
         echo ended $?",
    );
    assert_eq!(shell.line_starting("ended"), "ended 0");
    assert!(shell.stdout().contains("\"1002\""));
    earlier.assert_intact();
    assert!(host.nodes().iter().all(|row| row["state"] != "down"));
}

#[test]
fn a_job_gets_its_users_name_once_that_can_be_looked_up() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let _job = start_job(node, 4321);
    assert_eq!(node.jobs()[0]["user"], "4321");
    node.shell("(cat /etc/passwd; echo late:x:4321:4321::/:) >/tmp/passwd; mount --bind /tmp/passwd /etc/passwd").ok();
    wait_until("the name", seconds(30), || node.jobs()[0]["user"] == "late" && node.ps()[0]["user"] == "late");
}

#[test]
fn subordinate_ids_draw_on_their_owners_share() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    home.shell(
        "(cat /etc/passwd; echo owner:x:4321:4321::/:; echo real:x:500007:500007::/:) >/tmp/passwd
         printf 'owner:500000:65536\\nroot:600000:65536\\n' >/tmp/subuid
         mount --bind /tmp/passwd /etc/passwd && mount --bind /tmp/subuid /etc/subuid",
    )
    .ok();
    wait_until("the file to be read", seconds(20), || {
        home.command_as(500_000, &["roam", "run", "true"]).finish().ok();
        home.jobs().iter().any(|job| job["user"] == "owner")
    });
    // Room for eight runners there, and for sixteen jobs here.
    host.exec(&["prlimit", "--nofile=64:", "--pid", &host.daemon().pid.to_string()]).ok();
    home.exec(&["prlimit", "--nofile=128:", "--pid", &home.daemon().pid.to_string()]).ok();
    let jobs = [4321, 500_001, 500_002, 500_003, 500_004, 500_007].map(|uid| start_job(home, uid));
    let moved = jobs.each_ref().map(|(_, pid)| home.mover(*pid, "n1").finish().code == 0);
    assert_eq!(moved, [true, true, true, true, false, true]);

    // Those of root's containers are one user, and not root.
    let _jobs = [600_000, 600_001, 600_002, 600_003, 600_004].map(|uid| start_job(home, uid));
    assert!(home.command_as(600_005, &["roam", "run", "true"]).finish().failure().contains("you have 5 jobs"));
    assert_serves_others(home);
}

#[test]
fn a_keeper_that_does_not_answer_holds_up_only_its_own_users_listings() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let (_stuck, keeper) = start_job_with_stopped_keeper(node);
    let (_job, pid) = start_job(node, ALICE);
    let began = Instant::now();
    for _ in 0..4 {
        assert_eq!((node.place_of(pid).as_deref(), node.jobs().len()), (Some("n0"), 2));
        node.command_as(ALICE, &["roam", "top"]).finish().ok();
        assert!(began.elapsed() < seconds(15));
    }
    node.shell(&format!("kill -CONT {keeper}")).ok();
    wait_until("it to be listed again", PATIENCE, || node.ps().len() == 2);
}

#[test]
fn a_log_that_takes_no_more_does_not_stop_the_daemon() {
    const START: &str = "import os, socket, subprocess, sys
reader, log = os.pipe() if sys.argv[1] == 'pipe' else [end.detach() for end in socket.socketpair()]
os.set_blocking(log, False)
try:
    while True: os.write(log, b'.' * 512)
except BlockingIOError: os.set_blocking(log, True)
folder = '/run/' + sys.argv[1]; os.environ['ROAM_SOCKET'] = folder + '/socket'
words = ['--port', '8000', '--metrics', 'off', '--state', folder, '--socket', folder + '/socket']
daemon = subprocess.Popen(['roam', 'daemon', *words], stderr=log)
while subprocess.call(['roam', 'run', 'true']): pass
subprocess.check_call(['roam', 'undrain']); daemon.kill(); daemon.wait()";
    let lab = Lab::with_nodes(1);
    for kind in ["pipe", "socket"] {
        lab.node(0).command(&["python3", "-c", START, kind]).limit(seconds(30)).finish().ok();
    }
}

#[test]
fn a_disk_that_hangs_under_its_own_files_does_not_stop_the_daemon() {
    /// Nobody reads the device, so every use of the folder waits until the script ends.
    const HANG: &str = "import ctypes, os, sys
options = f'fd={os.open(\"/dev/fuse\", os.O_RDWR)},rootmode=40000,user_id=0,group_id=0'
assert ctypes.CDLL(None).mount(b'hung', sys.argv[1].encode(), b'fuse', 0, options.encode()) == 0
print('ready 0', flush=True); input()";
    const INVITED: &str = "import socket, sys
socket.create_connection((sys.argv[1], int(sys.argv[2]))).send(b'roam\\1\\2' + bytes(16))";
    let lab = Lab::with_nodes(2);
    let (node, other) = (lab.node(0), lab.node(1));
    let hang = |folder| {
        let server = node.command(&["python3", "-c", HANG, folder]).spawn();
        server.ready();
        server
    };
    let state_seen = || other.nodes().into_iter().find(|row| row["name"] == "n0").expect("its row")["state"].take();
    let roam = |words: &[&str]| node.command(&[&["roam"], words].concat()).limit(seconds(15)).finish();
    let (job, pid) = node.start_program("--on n1", "hold_memory 10");

    let _state = hang("/var/lib/roam");
    assert!(roam(&["drain"]).failure().contains("its disk does not answer"));
    roam(&["run", "true"]).ok();
    wait_until("the drain to be heard of", PATIENCE, || state_seen() == "draining");
    job.assert_intact();
    assert!(other.body(pid).is_some());

    // What this does to jobs is for the cases `hung-identity` and `hung-identity-at-home` to say.
    let _identity = hang("/etc/roam");
    other.exec(&["python3", "-c", INVITED, &node.address(), "326"]).ok();
    // Each takes longer than the daemon trusts its copy of the charter.
    roam(&["undrain"]).failure();
    roam(&["undrain"]).failure();
    wait_until("its end to be heard of", PATIENCE, || state_seen() == "up");
}
