//! Each fault does what it says, and no more.

use roam_tests::{Job, Lab, Node, PATIENCE, SIGKILL, wait_until};

use super::python;

/// Prints each datagram that comes to port 9000.
fn listener(node: Node) -> Job {
    python(
        node,
        "s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('', 9000)); print()\nwhile True: print(s.recv(99).decode())",
    )
}

fn send(from: Node, to: Node, word: &str) {
    from.shell(&format!("echo -n {word} > /dev/udp/{}/9000", to.name())).ok();
}

/// Which nodes' datagrams reach `to`. Its own, sent last, shows that the others have had their chance.
fn heard_by(lab: &Lab, to: usize) -> Vec<String> {
    let listener = listener(lab.node(to));
    lab.nodes().filter(|from| from.name() != format!("n{to}")).for_each(|from| send(from, lab.node(to), &from.name()));
    send(lab.node(to), lab.node(to), "end");
    std::iter::repeat_with(|| listener.next_line()).take_while(|word| word != "end").collect()
}

#[test]
fn a_partition_drops_packets_between_its_groups_until_it_is_healed() {
    let lab = Lab::with_nodes(4);
    lab.partition(&[0, 1], &[2]);
    assert_eq!(heard_by(&lab, 0), ["n1", "n3"]);
    assert_eq!(heard_by(&lab, 2), ["n3"]);

    lab.partition_one_way(&[3], &[2]);
    lab.node(2).restart();
    assert!(heard_by(&lab, 2).is_empty());
    assert_eq!(heard_by(&lab, 3), ["n0", "n1", "n2"]);

    lab.heal();
    assert_eq!(heard_by(&lab, 2), ["n0", "n1", "n3"]);
}

#[test]
fn a_crash_is_silent_and_only_the_restarted_node_breaks_the_silence() {
    let lab = Lab::with_nodes(2);
    let server =
        python(lab.node(1), "s = socket.create_server(('', 9000)); print(); peer = s.accept(); print('in'); input()");
    let client = python(
        lab.node(0),
        "s = socket.create_connection(('n1', 9000)); print()
def attempt(action):
    try: print('got', action())
    except OSError as error: print(type(error).__name__)
input(); s.settimeout(0.5); s.send(b'x')
attempt(lambda: s.recv(1)); attempt(lambda: socket.create_connection(('n1', 9000), 0.5))
s.settimeout(None); attempt(lambda: s.recv(1))",
    );
    server.line_starting("in");
    lab.node(1).crash();
    assert_eq!(server.wait().signal(), Some(SIGKILL));
    assert!(lab.node(1).processes().is_empty());
    assert!(lab.node(1).exec(&["true"]).failure().contains("roam lab restart n1"));

    client.send("\n");
    assert_eq!([client.next_line(), client.next_line()], ["TimeoutError"; 2]);
    lab.node(1).restart();
    assert_eq!(client.next_line(), "ConnectionResetError");
}

#[test]
fn in_a_crash_no_process_sees_another_die() {
    let lab = Lab::builder(1).cpus(2).up();
    let job = lab.node(0).spawn("for _ in {1..50}; do sleep 1000 | { echo; read; echo >> saw; } & done; wait");
    (0..50).for_each(|_| drop(job.next_line()));
    lab.node(0).crash();
    assert_eq!(lab.node(0).read("saw"), "");
}

#[test]
fn a_restart_keeps_the_disk_and_a_wipe_only_home_and_identity() {
    let lab = Lab::with_nodes(2);
    let node = lab.node(1);
    let marks = "{/dev/shm,/home,/run,/tmp,/var/cache/roam,/var/lib/roam}/mark";
    let look = || node.shell(&format!("echo $(ls {marks} 2>/dev/null)")).ok();
    let certificate = node.exec(&["cat", "/etc/roam/node.pem"]).ok();
    node.shell(&format!("touch {marks}")).ok();

    node.restart();
    assert_eq!(look(), "/home/mark /var/cache/roam/mark /var/lib/roam/mark");
    node.crash();
    node.restart_wiped();
    assert_eq!(look(), "/home/mark");
    assert_eq!(node.exec(&["cat", "/etc/roam/node.pem"]).ok(), certificate);
    wait_until("n1 to find n0", PATIENCE, || node.nodes().iter().filter(|row| row["state"] == "up").count() == 2);
}

#[test]
fn a_pause_freezes_everything_until_resume() {
    let lab = Lab::with_nodes(2);
    let (node, other) = (lab.node(0), lab.node(1));
    // One process counts; one is in a ptrace stop, and its tracer lets it go when told to.
    let _counter = node.spawn("while :; do echo >> count; done");
    let tracer = python(
        node,
        "import ctypes; ptrace = ctypes.CDLL(None).ptrace
child = os.fork()
if child == 0:
    ptrace(0, 0, 0, 0); os.kill(os.getpid(), 19); print('let go'); os._exit(0)
os.wait(); print(); input(); ptrace(7, child, 0, 0); os.wait()",
    );
    wait_until("the counter to count", PATIENCE, || !node.read("count").is_empty());

    node.pause();
    assert_eq!(node.status()["state"], "paused");
    let frozen = node.read("count").len();
    tracer.send("\n");
    let latecomer = node.spawn("echo here");
    // Another node's work is the clock.
    other.exec(&["python3", "-c", "import time\nwhile time.process_time() < 0.3: pass"]).ok();
    assert_eq!((node.read("count").len(), &*tracer.stdout(), &*latecomer.stdout()), (frozen, "\n", ""));

    node.resume();
    assert_eq!((&*tracer.next_line(), &*latecomer.wait().ok()), ("let go", "here"));
    wait_until("the counter to go on", PATIENCE, || node.read("count").len() > frozen);
}

#[test]
fn a_paused_node_can_be_crashed_restarted_and_taken_down() {
    let lab = Lab::with_nodes(3);
    let jobs: Vec<Job> = lab.nodes().map(|node| python(node, "print(); input()")).collect();
    lab.command(&["pause", "n0", "n1", "n2"]).finish().ok();
    lab.node(0).crash();
    lab.node(1).restart();
    let states: Vec<_> = lab.nodes().map(|node| node.status()["state"].take()).collect();
    assert_eq!(states, ["crashed", "running", "paused"]);
    lab.command(&["down"]).finish().ok();
    assert!(jobs.iter().all(|job| job.wait().signal() == Some(SIGKILL)));
}

#[test]
fn a_delay_lengthens_every_round_trip_and_changes_no_byte() {
    let lab = Lab::builder(2).delay("20ms").link("1gbit").up();
    let echo = "s = socket.create_server(('', 9000)); print(); peer, _ = s.accept()
while data := peer.recv(1 << 20): peer.sendall(data)";
    let _server = python(lab.node(1), echo);
    let client = python(
        lab.node(0),
        "s = socket.create_connection(('n1', 9000)); print()
def trip(data):
    start = time.monotonic(); s.sendall(data)
    assert s.makefile('rb').read(len(data)) == data
    return time.monotonic() - start
print(min(trip(os.urandom(size)) for size in [1, 1, 1, 1, 100_000, 100_000, 100_000]))",
    );
    let fastest: f64 = client.next_line().parse().expect("seconds");
    assert!((0.020..0.040).contains(&fastest), "{fastest}");
    lab.partition(&[0], &[1]);
    assert!(heard_by(&lab, 0).is_empty());
}
