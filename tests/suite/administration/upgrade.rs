//! Installing another version of roam under running jobs.

use std::fs;

use roam_tests::{Job, Lab, Node, Outcome, PATIENCE, SIGPWR, wait_until};

use super::{in_repository, signal_daemon, starts, wait_for_start};

const OTHER: &str = "0dd0dd00";

/// Puts a copy of roam in the place of the node's own, as a package would.
fn install(node: Node, protocol: Option<&str>) {
    let script = format!(
        "own=$(roam --version | cut -d' ' -f4); place=$(command -v roam)
         perl -0777 -pe \"s/$own/{}/g\" $place >/home/next && chmod 755 /home/next && mount --bind /home/next $place",
        protocol.unwrap_or("$own")
    );
    node.shell(&script).ok();
}

fn is_foreign_to(viewer: Node, other: Node) -> bool {
    viewer.nodes().iter().any(|row| row["name"] == other.name() && row["other_protocol"].is_string())
}

#[test]
fn a_program_of_the_same_protocol_takes_over_running_jobs_at_once() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("--on n1", "hold_memory 1");
    for node in lab.nodes() {
        install(node, None);
        signal_daemon(node, "HUP");
        wait_for_start(node, 2);
    }
    wait_until("n0 to hear of n2 again", PATIENCE, || home.nodes().len() == 3);
    for place in ["n2", "n1", "home"] {
        home.move_to(pid, place);
        job.assert_intact();
    }
    drop(job);
    wait_until("the old keeper to be reaped", PATIENCE, || !home.shell("ps -eo comm").ok().contains("roam-keeper"));
}

#[test]
fn no_job_fails_to_start_because_of_a_reload() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let jobs = node.spawn("until [ -e enough ]; do roam run true || exit; touch ran; done");
    for number in 2..8 {
        let ran = node.home().join("ran");
        wait_until("another job", PATIENCE, || std::fs::remove_file(&ran).is_ok() || !jobs.is_running());
        assert!(jobs.is_running(), "{}", jobs.stderr());
        signal_daemon(node, "HUP");
        wait_for_start(node, number);
    }
    node.write("enough", "");
    jobs.wait().ok();
}

#[test]
fn no_user_can_take_a_port_during_a_reload() {
    const SQUAT: &str = "import socket
print('ready 0', flush=True)
while True:
    for kind, port in (socket.SOCK_STREAM, 326), (socket.SOCK_DGRAM, 326), (socket.SOCK_STREAM, 7627):
        try: held = socket.socket(type=kind); held.bind(('', port)); print('took', port, flush=True); input()
        except OSError: pass";
    let lab = Lab::builder(1).node_cpus(0, 2).up();
    let node = lab.node(0);
    // As if the port were a high one. The setting is the node's own.
    node.shell("echo 0 >/proc/sys/net/ipv4/ip_unprivileged_port_start").ok();
    assert!(node.exec(&["roam", "doctor"]).stdout.contains("any user can take port 326"));
    let squatter = node.command_as(1001, &["python3", "-c", SQUAT]).spawn();
    squatter.ready();
    for number in 2..8 {
        signal_daemon(node, "HUP");
        wait_until("the next start", PATIENCE, || starts(node) == number || squatter.stdout().contains("took"));
        assert!(!squatter.stdout().contains("took"), "{}", squatter.stdout());
    }
    node.run("", "true").wait().ok();
}

#[test]
fn no_user_can_take_the_port_of_a_daemon_that_is_not_running() {
    const SQUAT: &str = "import os, socket, sys; os.setuid(1001); socket.socket().bind(('', int(sys.argv[1])))";
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let row = node.nodes().remove(0);
    let port = row["address"].as_str().and_then(|address| address.rsplit(':').next()).expect("its port");
    // A new network namespace has no daemon.
    assert!(node.exec(&["unshare", "--net", "python3", "-c", SQUAT, port]).failure().contains("Permission denied"));
}

/// With a stand-in for systemd, which keeps what it is given as `FileDescriptorStoreMax` has it do.
#[test]
fn the_ports_stay_taken_between_a_crash_and_the_next_daemon() {
    const SUPERVISOR: &str = "import os, socket, subprocess
notices = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); notices.bind('/run/notices'); store = {}
def run(port):
    words = ['roam', 'daemon', '--port', str(port), '--state', '/run/second', '--socket', '/run/second/daemon.sock']
    words += ['--metrics', 'off']
    daemon = subprocess.Popen(words, pass_fds=store.values(), env=os.environ | {'NOTIFY_SOCKET': '/run/notices'})
    while (notice := socket.recv_fds(notices, 1000, 1))[0] != b'READY=1':
        text, passed = notice[:2]; name = text.partition(b'FDNAME=')[2]
        if b'FDSTOREREMOVE=1' in text: os.close(store.pop(name))
        elif b'FDSTORE=1' in text and name not in store: store[name] = passed[0]
        else: os.close(passed[0])
    daemon.kill(); daemon.wait()
def is_free(port, kind):
    try: socket.socket(type=kind).bind(('', port)); return 'free'
    except OSError: return 'taken'
for port in 8000, 8000, 8001:
    run(port); print(is_free(8000, socket.SOCK_STREAM), is_free(8000, socket.SOCK_DGRAM), len(store))";
    let lab = Lab::with_nodes(1);
    let seen = lab.node(0).command(&["python3", "-c", SUPERVISOR]).finish().ok();
    assert_eq!(seen, "taken taken 2\ntaken taken 2\nfree free 2");
}

#[test]
fn a_reload_with_a_bad_setting_leaves_the_daemon_as_it_was() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    node.shell("echo 'reserve = \"plenty\"' >>/etc/roam/roam.toml").ok();
    signal_daemon(node, "HUP");
    wait_until("the complaint", PATIENCE, || node.log().contains("'plenty' is not a size"));
    assert_eq!((node.run("", "echo ran").wait().ok().as_str(), starts(node)), ("ran", 1));
}

#[test]
fn a_program_of_another_protocol_waits_for_the_jobs_and_meanwhile_lends_its_commands() {
    let lab = Lab::with_nodes(3);
    let (home, idle) = (lab.node(0), lab.node(2));
    let (job, pid) = home.start_program("--on n1", "hold_memory 1");
    for node in [home, idle] {
        install(node, Some(OTHER));
        signal_daemon(node, "HUP");
    }
    wait_until("n0 to put it off", PATIENCE, || home.log().contains("starts when no job is left"));
    wait_for_start(idle, 2);
    wait_until("both to say so", PATIENCE, || is_foreign_to(home, idle) && is_foreign_to(idle, home));
    assert!(home.exec(&["roam", "nodes"]).ok().contains(&format!("other protocol ({OTHER})")));
    assert!(home.mover(pid, "n2").finish().failure().contains(&format!("n2 speaks protocol {OTHER}")));
    assert!(idle.run_on(0, "true").wait().failure().contains("install the same version"));

    assert!(home.exec(&["roam", "--version"]).ok().ends_with(OTHER));
    assert_eq!(home.command_as(1001, &["roam", "run", "--on", "n1", "id", "-u"]).finish().ok(), "1001");
    home.move_to(pid, "home");
    home.move_to(pid, "n1");
    job.assert_intact();
    assert_eq!(starts(home), 1);

    drop(job);
    wait_for_start(home, 2);
    wait_until("n0 and n2 to meet", PATIENCE, || home.run_on(2, "true").wait().code == 0);
    let (job, pid) = home.start_program("--on n2", "hold_memory 1");
    assert_eq!(home.place_of(pid).as_deref(), Some("n2"));
    job.assert_intact();
}

#[test]
fn jobs_outlive_a_restart_into_another_protocol_and_revocations_cross_it() {
    let lab = Lab::with_nodes(3);
    let (first, upgraded) = (lab.node(0), lab.node(1));
    let (hosted, _) = first.start_program("--on n1", "hold_memory 1");
    let (its_own, _) = upgraded.start_program("--on n2", "hold_memory 1");
    install(upgraded, Some(OTHER));
    signal_daemon(upgraded, "TERM");
    wait_until("it to notice both", PATIENCE, || upgraded.log().matches("a job of another protocol").count() == 2);
    hosted.assert_intact();
    its_own.assert_intact();

    first.exec(&["roam", "revoke", "n2"]).ok();
    wait_until("n1 to hear", PATIENCE, || upgraded.log().contains("has been revoked"));
    assert_eq!(its_own.wait().signal(), Some(SIGPWR));
    hosted.assert_intact();
}

/// Runs the unit's own commands.
fn reload(node: Node) -> Outcome {
    let unit = fs::read_to_string(in_repository("packaging/roam.service")).expect("the unit");
    let steps: Vec<_> = unit.lines().filter_map(|line| line.strip_prefix("ExecReload=")).collect();
    node.shell(&format!("export MAINPID={}; {}", node.daemon().pid, steps.join(" && ").replace("/usr/bin/", "")))
}

/// The node has a job, and a daemon of another protocol that knows neither `--resume` nor the setting `image_seconds`.
/// The real program is installed.
fn await_upgrade(node: Node) -> Job {
    install(node, Some(OTHER));
    let age = "perl -0777 -pe 's/resume/resumx/g; s/image_se/imagx_se/g' next >older && chmod 755 older";
    node.shell(&format!("{age} && cp /proc/{}/exe real && mount --bind older $(command -v roam)", node.daemon().pid))
        .ok();
    signal_daemon(node, "TERM");
    wait_for_start(node, 2);
    assert!(node.exec(&["roam", "undrain", "--resume"]).failure().contains("unexpected argument"));
    let (job, _) = node.start_program("", "hold_memory 1");
    node.shell("mount --bind real $(command -v roam)").ok();
    reload(node).ok();
    wait_until("it to be put off", PATIENCE, || node.log().contains("starts when no job is left"));
    job
}

#[test]
fn a_reload_that_awaits_an_upgrade_takes_effect_or_fails() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let job = await_upgrade(node);
    node.shell("echo 'root_jobs = false' >>/etc/roam/roam.toml").ok();
    reload(node).ok();
    assert!(node.exec(&["roam", "run", "true"]).failure().contains("root_jobs"));
    node.shell("echo 'image_seconds = 5' >>/etc/roam/roam.toml").ok();
    assert!(reload(node).failure().contains("still in force"));
    job.assert_intact();
    drop(job);
    wait_for_start(node, 4);
    reload(node).ok();
}

#[test]
fn a_suspend_while_an_upgrade_is_awaited_leaves_the_node_as_it_was() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let _job = await_upgrade(node);
    for (before, state) in [("true", "up"), ("roam drain", "draining")] {
        node.shell(&format!("{before} && roam drain --shutdown && roam undrain --resume")).ok();
        wait_until("its state", PATIENCE, || node.nodes()[0]["state"] == state);
    }
}
