//! Jobs with more processes than there are cores or memory.

use std::time::Duration;

use roam_tests::{Lab, PATIENCE, SIGTERM, program, seconds, wait_until};

use super::memory::assert_no_kills;
use super::{spinners, start_spinners, total};

/// `arguments` are those of `grow` after its name.
fn all_grow_without_a_kill(count: usize, arguments: &str) {
    let lab = Lab::builder(4).memory("1G").node_memory(0, "4G").automatic().up();
    let home = lab.node(0);
    home.install(&program("grow"));
    let script = format!("for i in $(seq {count}); do grow $i {arguments} & done; wait");
    let output = home.command(&["roam", "run", "bash", "-c", &script]).limit(seconds(540)).finish().ok();
    let mut finished: Vec<usize> = output.lines().map(|line| line.parse().expect("a number")).collect();
    finished.sort_unstable();
    assert!(finished.iter().copied().eq(1..=count), "{} of {count} finished", finished.len());
    assert_eq!(lab.nodes().map(|node| node.status()["out_of_memory_kills"].clone()).collect::<Vec<_>>(), [0; 4]);
    assert!(total(home, "cpu_seconds_away") > total(home, "cpu_seconds") / 4.0, "{:?}", home.jobs());
}

#[test]
fn two_thousand_processes_of_200_mb_finish_on_a_cluster_with_7_gb() {
    all_grow_without_a_kill(2000, "200 20");
}

#[test]
fn processes_that_sleep_on_their_memory_do_not_fill_a_node() {
    all_grow_without_a_kill(200, "200 1000");
}

#[test]
fn processes_that_sleep_first_and_then_all_grow_do_not_fill_their_home() {
    all_grow_without_a_kill(300, "200 20 1000");
}

fn a_hundred_pass_the_barrier(kind: &str) {
    let lab = Lab::builder(4).automatic().up();
    let home = lab.node(0);
    home.install(&program("barrier"));
    assert_eq!(home.run("", &format!("barrier 100 {kind}")).wait().ok(), "100 passed");
    assert!(total(home, "cpu_seconds_away") > 1.0, "{:?}", home.jobs());
}

#[test]
fn a_hundred_processes_meet_through_a_pipe() {
    a_hundred_pass_the_barrier("pipe");
}

#[test]
fn a_hundred_processes_meet_by_polling_a_file() {
    a_hundred_pass_the_barrier("poll");
}

#[test]
fn a_hundred_processes_meet_by_polling_a_file_without_a_pause() {
    a_hundred_pass_the_barrier("spin");
}

#[test]
fn held_processes_are_listed_and_signalled_as_usual() {
    let lab = Lab::builder(2).automatic().up();
    let home = lab.node(0);
    let job = start_spinners(home, 0, 40);
    wait_until("most to be held", PATIENCE, || spinners(home, "held").len() >= 30);
    wait_until("all to be listed", PATIENCE, || home.shell("ps -C spin -o pid= | wc -l").ok() == "40");
    home.shell(&format!("kill -{SIGTERM} $(ps -C spin -o pid=)")).ok();
    job.wait().ok();
}

/// A shell blocks SIGTERM around `fork`, so that is how its children are held.
#[test]
fn a_held_subshell_can_be_killed() {
    let lab = Lab::builder(1).automatic().up();
    let home = lab.node(0);
    let _job = home.run("", "bash -c 'for i in {1..40}; do (while :; do :; done) & done; wait'");
    let held =
        || home.ps().into_iter().filter(|row| row["state"] == "held" && row["cpu_seconds"].as_f64() < Some(0.002));
    let victim = roam_tests::wait_for("holds", PATIENCE, || held().nth(20))["pid"].to_string();
    home.shell(&format!("kill -{SIGTERM} {victim}")).ok();
    wait_until("its end", seconds(30), || home.shell(&format!("kill -0 {victim}")).code != 0);
}

#[test]
fn a_blocked_signal_that_ends_a_hold_stays_blocked_and_keeps_its_sender() {
    const DEAF: &str = "
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
for _ in range(20):
    if os.fork() == 0:
        while signal.SIGTERM not in signal.sigpending():
            sum(range(1_000_000))
        assert signal.pthread_sigmask(signal.SIG_BLOCK, []) == {signal.SIGTERM}
        print('from', signal.sigwaitinfo([signal.SIGTERM]).si_pid, signal.sigpending(), flush=True)
        os._exit(0)
signal.pause()
";
    let lab = Lab::builder(1).automatic().up();
    let home = lab.node(0);
    home.write("deaf.py", DEAF);
    let job = home.run("", "/usr/bin/python3 deaf.py");
    let held = || home.ps().into_iter().filter(|row| row["state"] == "held").nth(10);
    let victim = roam_tests::wait_for("holds", PATIENCE, held)["pid"].to_string();
    let sender = home.shell(&format!("kill -{SIGTERM} {victim}; echo $$")).ok();
    assert_eq!(job.next_line(), format!("from {sender} set()"));
}

/// `parents.py COUNT`: that many parents, each with a sleeping child. Once there is a file `go`, they compute, take more memory than
/// their home has for all of them, and look out for its end. `io_setup` pins them, or on a slow core most would leave before they had grown.
const BUSY_PARENTS: &str = r#"
import ctypes, os, sys, time
for _ in range(int(sys.argv[1])):
    if os.fork() == 0:
        child = os.fork()
        if child == 0:
            time.sleep(1000)
        assert ctypes.CDLL(None).syscall(206, 1, ctypes.byref(ctypes.c_long())) == 0
        os.write(1, f"ready {child}\n".encode())
        while not os.path.exists("go"):
            time.sleep(0.05)
        memory = []
        while not (ended := os.waitpid(child, os.WNOHANG))[0]:
            sum(range(1_000_000))
            memory += [b"x" * 4_000_000 for _ in range(len(memory) < 60)]
        os.write(1, f"{os.getpid()} saw {ended[1]}\n".encode())
        while True:
            pass
time.sleep(1000)
"#;

/// The children's host crashes as soon as `least_held` of the parents are held.
fn held_parents_see_lost_children(count: usize, least_held: usize, limit: Duration) {
    let lab = Lab::builder(2).memory("1G").automatic().up();
    let home = lab.node(0);
    home.write("parents.py", BUSY_PARENTS);
    let job = home.run("", &format!("/usr/bin/python3 parents.py {count}"));
    let children: Vec<_> = (0..count).map(|_| job.ready()).collect();
    for child in children.into_iter().filter(|child| home.place_of(*child).as_deref() != Some("n1")) {
        home.move_to(child, "n1");
    }
    home.write("go", "");
    let held = || home.ps().into_iter().filter(|row| row["state"] == "held" && row["node"] == "n0").collect::<Vec<_>>();
    let held =
        roam_tests::wait_for("parents to be held", PATIENCE, || Some(held()).filter(|held| held.len() >= least_held));
    lab.node(1).crash();
    wait_until("every held parent to see SIGPWR", limit, || {
        held.iter().all(|row| job.stdout().contains(&format!("{} saw 30\n", row["pid"])))
    });
    assert_no_kills(&lab);
}

#[test]
fn a_parent_that_is_held_sees_a_lost_child_in_time() {
    held_parents_see_lost_children(10, 3, seconds(10));
}

#[test]
fn parents_that_all_wake_for_lost_children_do_not_overfill_their_home() {
    held_parents_see_lost_children(24, 20, PATIENCE);
}

#[test]
fn a_pipeline_ends_on_a_home_that_another_program_has_nearly_filled() {
    let lab = Lab::builder(1).memory("1G").automatic().up();
    let home = lab.node(0);
    home.install(&program("hold_memory"));
    let other = home.spawn("exec ./hold_memory 790");
    other.ready();
    let job = home.run("", "bash -c 'seq 1000000 | tr 1 2 | cut -c1-3 | wc -l'");
    assert_eq!(job.wait().ok(), "1000000");
    other.assert_intact();
}

#[test]
fn a_signal_that_ends_a_hold_wakes_every_thread() {
    const THREADED: &str = "
import os, signal, threading, time
def work():
    while not os.path.exists('go'):
        time.sleep(0.05)
    while not os.path.exists('stop'):
        sum(range(1_000_000))
signal.signal(signal.SIGUSR1, lambda *_: None)
for _ in range(10):
    if os.fork() == 0:
        thread = threading.Thread(target=work)
        thread.start()
        os.write(1, b'ready 0\\n')
        work()
        thread.join()
        while not os.path.exists('sent'):
            time.sleep(0.01)
        os._exit(0)
for _ in range(10):
    os.wait()
";
    let lab = Lab::builder(1).automatic().up();
    let home = lab.node(0);
    home.write("threaded.py", THREADED);
    let job = home.run("", "/usr/bin/python3 threaded.py");
    (0..10).for_each(|_| _ = job.ready());
    home.write("go", "");
    let held = roam_tests::wait_for("a hold", PATIENCE, || home.ps().into_iter().find(|row| row["state"] == "held"));
    home.shell(&format!("touch stop; kill -USR1 {} && touch sent", held["pid"])).ok();
    job.wait().ok();
}

/// A shell that is held while it reaps, with its signals blocked, would not hear Ctrl-C until its turn came.
#[test]
fn the_launcher_of_many_is_not_held_on_a_swamped_home() {
    const SWAMP: &str = "
import os, time
for _ in range(20):
    if os.fork() == 0:
        larger = b'x' * 8_000_000
        break
os.write(1, b'ready 0\\n')
while not os.path.exists('go'):
    time.sleep(0.05)
while True:
    pass
";
    let lab = Lab::builder(1).automatic().up();
    let home = lab.node(0);
    home.write("swamp.py", SWAMP);
    let job = home.run("", "/usr/bin/python3 swamp.py");
    (0..21).for_each(|_| _ = job.ready());
    home.write("go", "");
    let held = || home.ps().into_iter().filter(|row| row["state"] == "held").collect::<Vec<_>>();
    let held = roam_tests::wait_for("holds", PATIENCE, || Some(held()).filter(|held| held.len() >= 4));
    assert!(held.iter().all(|row| row["pid"] != job.pid()), "{held:?}");
}
