//! What a process reads about itself under /proc, on a host and back at home.

use roam_tests::{Job, Lab, Node, PATIENCE, wait_until};

/// Evaluates each line of its input and prints the value.
const ORACLE: &str = r#"
import os, sys, time
def view(name): return open("/proc/self/" + name).read()
def status(key): return int(view("status").split(key + ":")[1].split()[0])
def ticks(): return sum(map(int, view("stat").split()[13:15]))
def named_pages():
    # Page by page, since a move may merge neighbours that have the same rights.
    regions = [line.replace("-", " ", 1).split() for line in view("maps").splitlines()]
    return tuple((page, modes, int(offset, 16) + page - int(start, 16), *name)
        for start, end, modes, offset, *name in regions if len(name) > 2 and name[2] != "[heap]"
        for page in range(int(start, 16), int(end, 16), 4096))
def burn(seconds):
    end = time.process_time() + seconds
    while time.process_time() < end: sum(range(100000))
def calls(count):
    for _ in range(count): os.getppid()
maps = open("/proc/self/maps", "rb", buffering=0)
print("ready", os.getpid(), flush=True)
for line in sys.stdin: print(repr(eval(line)), flush=True)
"#;

fn start(home: &Node) -> (Job, i32) {
    home.write("oracle.py", ORACLE);
    let job = home.run("", "python3 oracle.py");
    let pid = job.ready();
    (job, pid)
}

fn ask(job: &Job, expression: &str) -> String {
    job.send(format!("{expression}\n"));
    job.next_line()
}

fn number(job: &Job, expression: &str) -> u64 {
    ask(job, expression).parse().expect("a number")
}

#[test]
fn memory_looks_the_same_from_a_host_and_reading_it_costs_no_move() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (job, pid) = start(&home);
    let questions =
        ["hash(named_pages())", r#"status("VmLib"), status("VmExe"), status("VmStk")"#, r#"view("environ")"#];
    let native = questions.map(|question| ask(&job, question));
    ask(&job, r#"globals().update(begun=maps.read(100), ballast=b"x" * (100 << 20))"#);

    home.move_to(pid, "n1");
    assert_eq!(questions.map(|question| ask(&job, question)), native);
    assert!(number(&job, r#"status("VmRSS")"#) > 100 << 10);
    assert_eq!(ask(&job, r#"status("VmSize") - 4 * int(view("statm").split()[0]), status("TracerPid")"#), "(0, 0)");
    assert_eq!(
        ask(&job, r#"(begun + maps.read()).splitlines()[:3] == view("maps").encode().splitlines()[:3]"#),
        "True"
    );
    assert_eq!((home.place_of(pid).as_deref(), &home.ps()[0]["moves"]), (Some("n1"), &1.into()));
}

#[test]
fn time_and_peak_memory_used_away_still_show_at_home() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (job, pid) = start(&home);
    home.move_to(pid, "n1");
    ask(&job, r#"burn(0.5), len(b"x" * (100 << 20))"#);
    let away = number(&job, "ticks()");
    assert!(away >= 50, "{away}");

    home.move_to(pid, "home");
    assert!(number(&job, "ticks()") >= away);
    assert!(number(&job, r#"status("VmHWM")"#) > 100 << 10);
    assert_eq!(ask(&job, "0 <= time.process_time() * 100 - ticks() + 1 < 6"), "True");
}

#[test]
fn a_process_that_comes_home_to_make_many_calls_is_not_stopped_at_each() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (job, pid) = start(&home);
    home.move_to(pid, "n1");
    ask(&job, "burn(0.1)");
    home.move_to(pid, "home");
    ask(&job, "calls(1000000)");
    let stops = home.shell(&format!("awk '/^voluntary/ {{ print $2 }}' /proc/{pid}/status")).ok();
    assert!(stops.parse::<u64>().unwrap() < 100_000, "{stops}");
}

#[test]
fn ps_shows_a_title_that_was_set_on_a_host() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let job = home.run("", r#"perl -e '$| = 1; print "ready $$\n"; <>; $0 = "step " . "1" x 300; print "set\n"; <>'"#);
    let pid = job.ready();
    home.move_to(pid, "n1");
    job.send("\n");
    job.next_line();
    let listed = home.exec(&["ps", "-ww", "-o", "args=", "-p", &pid.to_string()]).ok();
    assert!(listed.starts_with("step 1111"), "{listed}");

    // One that makes no call after it.
    let script = "import ctypes, os; print('ready', os.getpid(), flush=True)\n\
                  at = int(open('/proc/self/stat').read().split()[47]); input(); ctypes.memmove(at, b'spinner', 7)\n\
                  while True: pass";
    home.write("spin.py", script);
    let job = home.run("", "python3 spin.py");
    let pid = job.ready();
    home.move_to(pid, "n1");
    job.send("\n");
    let title = || home.exec(&["cat", &format!("/proc/{pid}/cmdline")]).ok();
    wait_until("the new title", PATIENCE, || title().starts_with("spinner"));
}
