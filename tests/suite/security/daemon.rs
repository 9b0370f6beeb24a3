//! Whatever one user asks of the daemon, and whatever that makes it wait for, it serves the others and root.

use roam_tests::{Lab, Node, PATIENCE, program, seconds, wait_until};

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

#[test]
fn floods_of_followers_and_waiting_commands_are_refused() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    limit_descriptors(node);
    node.install(&program("flood_daemon.py"));
    // A listing waits for a keeper that is stopped.
    let (_job, _) = node.start_program("", "hold_memory 1");
    let keeper = node.processes().into_iter().find(|process| process.name == "roam-keeper").expect("a keeper");
    node.shell(&format!("kill -STOP {}", keeper.pid)).ok();
    let floods = [("events --follow", "followers of events"), ("ps", "commands waiting")].map(|(words, refusal)| {
        let script = format!("exec python3 flood_daemon.py 2200 {words}");
        let flood = node.command_as(MALLORY, &["sh", "-c", &script]).spawn();
        let reply = flood.line_starting("last reply");
        assert!(reply.contains(refusal) && reply.contains("your share"), "{reply}");
        flood
    });
    assert_serves_others(node);

    drop(floods);
    node.shell(&format!("kill -CONT {}", keeper.pid)).ok();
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
        let job = home.command_as(uid, &["roam", "run", "sh", "-c", "echo ready $$; read line"]).spawn();
        (home.mover(job.ready(), "n1").finish(), job)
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
try: line.getsockopt(1, 83)
except OSError: print('skipped before Linux 6.16', flush=True); input()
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
