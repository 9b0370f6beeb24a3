//! What goes wrong in setting up a node is an error that names the cause and the remedy. Tokens are in `enrolment`.

use roam_tests::{Lab, Node, Outcome, PATIENCE, wait_until};

use super::set;

#[track_caller]
fn assert_says(outcome: &Outcome, words: &[&str]) {
    let error = outcome.failure();
    assert!(words.iter().all(|word| error.contains(word)) && !error.contains(['\x1b', '\r']), "{error}");
}

/// A second daemon beside the node's own.
fn daemon(node: Node, prelude: &str, flags: &str) -> Outcome {
    let script = format!("{prelude}\nexec roam daemon --state /tmp/state --socket /tmp/socket {flags}");
    node.exec(&["unshare", "--mount", "sh", "-ec", &script])
}

#[test]
fn a_bad_setting_is_named() {
    let lab = Lab::with_nodes(1);
    for (line, cause) in [
        ("slot = 2", "line 2 of the settings, `slot = 2`: unknown field"),
        ("port = \"high\"", "`port = \"high\"`: invalid type"),
        ("reserve = 1G", "`reserve = 1G`"),
        ("reserve = \"900T\"", "`reserve` leaves guests none"),
        ("slots = 0", "`slots` must be 1 or more"),
        ("slots = 4294967295", "`slots` must be 8192 at most"),
        ("guests_cgroup = \"/\"", "`guests_cgroup` must name a cgroup for the guests alone"),
        ("reserve_cores = 9999", "`reserve_cores` leaves guests none"),
        ("hours = [\"nights\"]", "'nights' is not a period like"),
        ("yield_to = \"cat\"", "expected one of `load`, `keyboard`, `login`"),
        ("metrics = \"on\"", "'on' is neither an address"),
        ("confine = [\"\"]", "`confine` needs folders other than /"),
        ("confine = [\"/\"]", "`confine` needs folders other than /"),
        ("confine = [\"/usr/..\"]", "`confine` needs folders other than /"),
        ("hosts = [\"n1,n2\"]", "'n1,n2' in `hosts` is not the name of one"),
        ("groups = [\"all=n1\"]", "no group can be called `all`"),
        ("peers = [\"a, b\"]", "'a, b' in `peers` is not like HOST"),
    ] {
        lab.node(0).write("bad.toml", format!("# A comment\n{line}\n"));
        let outcome = daemon(lab.node(0), "", "--config bad.toml");
        assert_says(&outcome, &[cause, "Correct bad.toml"]);
        assert_eq!(outcome.code, 78);
    }
}

#[test]
fn a_port_in_use_is_named() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    assert_says(&daemon(node, "", ""), &["TCP port 326 is in use", "set another `port`"]);
    assert!(node.shell("ss -tlnp sport 326").ok().contains("roam"));

    let squat =
        "import socket as s; u = s.socket(type=s.SOCK_DGRAM); u.bind(('', 7000)); t = s.create_server(('', 7001))";
    let squatter = node.command(&["python3", "-uc", &format!("{squat}; print('bound'); input()")]).spawn();
    squatter.next_line();
    assert_says(&daemon(node, "", "--port 7000"), &["UDP port 7000 is in use"]);
    set(node, "metrics = \"127.0.0.1:7001\"");
    wait_until("the complaint", PATIENCE, || node.log().contains("no metrics: TCP port 7001 is in use"));
    node.run("", "true").wait().ok();
}

#[test]
fn a_full_disk_is_named_and_costs_no_token() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    node.shell("mkdir /tmp/state && mount -t tmpfs -o size=128k none /tmp/state && ! cp /dev/zero /tmp/state/fill")
        .ok();
    let words = ["/tmp/state/", "No space left", "free some space"];
    assert_says(&daemon(node, "", "--port 7000"), &words);
    assert_says(&node.shell("roam init --identity /tmp/state"), &words);

    let join =
        format!("roam join --identity /tmp/state --config /dev/null --name new {}", node.shell("roam invite").ok());
    assert_says(&node.shell(&join), &words);
    node.shell(&format!("rm /tmp/state/fill && {join}")).ok();
}

#[test]
fn a_kernel_that_cannot_trace_is_refused_and_one_that_cannot_host_makes_a_home() {
    let lab = Lab::with_nodes(2);
    let node = lab.node(1);
    let no_ptrace = "mount -t tmpfs none /proc/sys/kernel; cd /proc/sys/kernel; mkdir yama; echo 3 >yama/ptrace_scope";
    assert_says(&daemon(node, no_ptrace, ""), &["lacks ptrace", "set kernel.yama.ptrace_scope"]);

    node.shell("echo 0 >/tmp/zero && mount --bind /tmp/zero /proc/sys/user/max_user_namespaces").ok();
    set(node, "slots = 1");
    assert_says(&node.shell("roam undrain"), &["lacks user namespaces"]);
    let (_job, pid) = lab.node(0).start_program("", "hold_memory 1");
    assert_says(&lab.node(0).mover(pid, "n1").finish(), &["lacks user namespaces"]);
    let (_job, pid) = node.start_program("--on n0", "hold_memory 1");
    assert_eq!(node.place_of(pid).as_deref(), Some("n0"));
}
