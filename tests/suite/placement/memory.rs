//! Growth pauses or moves a process, and kills nobody.

use roam_tests::{Job, Lab, Node, PATIENCE, program, seconds, wait_until};

use super::{PROMISED, text, total};

/// `late.py MB COUNT`: that many processes compute until there is a file `go`, and then take that much memory at once.
const LATE: &str = "
import os, sys
megabytes, count = map(int, sys.argv[1:])
for _ in range(count):
    if os.fork() == 0:
        while not os.path.exists('go'):
            sum(range(1_000_000))
        memory = b'x' * (megabytes << 20)
        os._exit(memory.count(b'x') != megabytes << 20)
print(*(os.wait()[1] for _ in range(count)))
";

fn start_late(home: Node, options: &str, arguments: &str) -> Job {
    home.write("late.py", LATE);
    home.run(options, &format!("/usr/bin/python3 late.py {arguments}"))
}

fn count_on(home: Node, node: &str) -> usize {
    home.ps().iter().filter(|row| text(&row["node"]) == node).count()
}

#[track_caller]
pub fn assert_no_kills(lab: &Lab) {
    assert!(lab.nodes().all(|node| node.status()["out_of_memory_kills"] == 0));
}

#[test]
fn a_guest_that_outgrows_its_host_ends_at_home() {
    let lab = Lab::builder(2).memory("1G").node_memory(0, "4G").automatic().up();
    let home = lab.node(0);
    let job = start_late(home, "", "1200 2");
    wait_until("one to move", PROMISED, || count_on(home, "n1") == 1);
    home.write("go", "");
    assert_eq!(job.wait().ok(), "0 0");
    assert_no_kills(&lab);
}

#[test]
fn a_steady_guest_does_not_pay_for_the_growth_of_another_job() {
    let lab = Lab::builder(3).memory("3G").node_memory(1, "1G").up();
    let (home, other) = (lab.node(0), lab.node(2));
    home.install(&program("hold_memory"));
    let steady = home.run_on(1, "hold_memory 400");
    let pid = steady.ready();
    let growers = start_late(other, "--on n1", "150 6");
    wait_until("the others to arrive", PATIENCE, || count_on(other, "n1") == 7);
    other.write("go", "");
    assert_eq!(growers.wait().ok(), "0 0 0 0 0 0");
    steady.assert_intact();
    assert_eq!(home.place_of(pid).as_deref(), Some("n1"));
    assert_no_kills(&lab);
}

#[test]
fn a_guest_that_grows_into_the_room_of_a_sibling_on_its_way_is_not_killed() {
    const SIBLINGS: &str = "
import os, time
def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.02)
for first_mb, later_mb in (0, 700), (300, 0):
    if os.fork() == 0:
        memory = [b'x' * (first_mb << 20)]
        os.write(1, f'ready {os.getpid()}\\n'.encode())
        wait_for('grow')
        memory += [b'x' * (1 << 20) for _ in range(later_mb)]
        os.write(1, b'ready 0\\n')
        wait_for('end')
        os._exit(sum(part.count(b'x') for part in memory) != (first_mb + later_mb) << 20)
    os.read(0, 1)
print(os.wait()[1], os.wait()[1])
";
    let lab = Lab::builder(2).memory("3G").node_memory(1, "1G").faulty().up();
    let home = lab.node(0);
    home.write("siblings.py", SIBLINGS);
    let job = home.run("", "/usr/bin/python3 siblings.py");
    home.move_to(job.ready(), "n1");
    job.close_input();
    let latecomer = job.ready();
    home.write(&format!("reserved.{latecomer}"), "");
    let (mover, held) = (home.mover(latecomer, "n1").spawn(), home.home().join(format!("reserved.{latecomer}.held")));
    wait_until("its room to be reserved", PATIENCE, || held.exists());
    home.write("grow", "");
    (0..2).for_each(|_| _ = job.ready());
    std::fs::remove_file(held).expect("let the move go on");
    mover.wait();
    home.write("end", "");
    assert_eq!(job.next_line(), "0 0");
    assert_no_kills(&lab);
}

#[test]
fn a_large_guest_leaves_in_time_for_an_owner_whose_program_grows() {
    const OWNER: &str = "
import time
memory = []
while len(memory) < 150:
    memory.append(b'x' * 10_000_000)
    until = time.monotonic() + 0.12
    while time.monotonic() < until:
        pass
";
    let lab = Lab::builder(3).memory("2G").link("1gbit").automatic().up();
    let (home, desktop) = (lab.node(0), lab.node(1));
    home.install(&program("hold_memory"));
    let guest = home.run("", "hold_memory 700");
    home.move_to(guest.ready(), "n1");
    desktop.command(&["python3", "-c", OWNER]).finish().ok();
    guest.assert_intact();
    assert_no_kills(&lab);
}

#[test]
fn processes_that_grow_after_a_long_set_up_do_not_overfill_a_node() {
    const SIMULATION: &str = "
import time
while time.process_time() < 1.5:
    scratch = b'x' * 4_000_000
state = b'x' * 600_000_000
print(state.count(b'y'))
";
    let lab = Lab::builder(3).memory("1G").link("1gbit").automatic().up();
    let home = lab.node(0);
    home.write("simulation.py", SIMULATION);
    let job = home.run("", "bash -c 'for i in {1..12}; do /usr/bin/python3 simulation.py & done; wait'");
    assert_eq!(job.wait_at_most(seconds(300)).ok(), ["0"; 12].join("\n"));
    assert_no_kills(&lab);
    assert!(total(home, "cpu_seconds_away") > total(home, "cpu_seconds") / 3.0, "{:?}", home.jobs());
}

#[test]
fn guests_that_fill_a_host_half_grown_finish_one_after_another() {
    const IN_STEP: &str = "
import os
for _ in range(4):
    if os.fork() == 0:
        memory = [b'x' * (150 << 20)]
        os.write(1, b'ready 0\\n')
        os.read(0, 1)
        memory += [b'x' * (1 << 20) for _ in range(400)]
        os._exit(sum(part.count(b'x') for part in memory) != 550 << 20)
print(*(os.wait()[1] for _ in range(4)))
";
    let lab = Lab::builder(2).memory("1G").up();
    let home = lab.node(0);
    home.write("in_step.py", IN_STEP);
    home.install(&program("hold_memory"));
    let ballast = home.spawn("exec hold_memory 900");
    ballast.ready();
    let job = home.run_on(1, "/usr/bin/python3 in_step.py");
    (0..4).for_each(|_| _ = job.ready());
    job.close_input();
    assert_eq!(job.next_line(), "0 0 0 0");
    assert_no_kills(&lab);
}

/// Three processes take `first_mb` each, and then at one instant the rest of 700 MB in huge pages. Their home has 1 GB, and its
/// one host is drained until all are held, or have ended.
fn fill_home_in_step(first_mb: u32) -> usize {
    const IN_STEP: &str = "
import mmap, os, sys
for _ in range(3):
    if os.fork() == 0:
        first = b'x' * (int(sys.argv[1]) << 20)
        os.write(1, b'ready 0\\n')
        os.read(0, 1)
        memory = mmap.mmap(-1, (700 << 20) - len(first), mmap.MAP_PRIVATE)
        memory.madvise(mmap.MADV_HUGEPAGE)
        for at in range(0, len(memory), 4096):
            memory[at] = 1
        os._exit(0)
print(*(os.wait()[1] for _ in range(3)))
";
    let lab = Lab::builder(2).memory("1G").automatic().up();
    let (home, host) = (lab.node(0), lab.node(1));
    host.exec(&["roam", "drain"]).ok();
    home.write("in_step.py", IN_STEP);
    let job = home.run("", &format!("/usr/bin/python3 in_step.py {first_mb}"));
    (0..3).for_each(|_| _ = job.ready());
    job.close_input();
    let has_waited = |row: &roam_tests::Value| {
        let why = home.exec(&["roam", "why", &row["pid"].to_string()]).stdout;
        why.contains("lacks memory") && !why.contains("waited 0 s")
    };
    let mut held = 0;
    wait_until("all to be held, or to end", PATIENCE, || {
        let rows = home.ps();
        held = rows.iter().filter(|row| has_waited(row)).count();
        held == 3 || rows.is_empty()
    });
    host.exec(&["roam", "undrain"]).ok();
    assert_eq!(job.next_line(), "0 0 0");
    assert_no_kills(&lab);
    held
}

/// Home has no room for any of them to finish in until a host has taken the others.
#[test]
fn processes_that_fill_their_home_half_grown_wait_for_a_host() {
    assert_eq!(fill_home_in_step(200), 3);
}

/// Home has room for one, so none may begin before the one before it has ended.
#[test]
fn processes_that_would_fill_their_home_at_once_take_turns() {
    assert_eq!(fill_home_in_step(0), 0);
}

/// As a JVM or a BLAS library does. Each waits for all the others, so none may be held for good.
#[test]
fn processes_that_allocate_far_more_than_they_touch_all_run_and_spread() {
    const SPARSE: &str = "
import mmap, os
for _ in range(4):
    if os.fork() == 0:
        os.read(0, 1)
        memory = mmap.mmap(-1, 3 << 30, mmap.MAP_PRIVATE)
        memory.write(b'x' * (10 << 20))
        os.write(1, b'ready 0\\n')
        while True:
            pass
os.wait()
";
    let lab = Lab::builder(3).memory("1G").automatic().up();
    let home = lab.node(0);
    home.write("sparse.py", SPARSE);
    let job = home.run("", "/usr/bin/python3 sparse.py");
    job.close_input();
    (0..4).for_each(|_| _ = job.ready());
    wait_until("both hosts to be used", PROMISED, || count_on(home, "n1") > 0 && count_on(home, "n2") > 0);
}

#[test]
fn guests_that_need_home_for_a_call_come_only_as_they_fit() {
    const CALLERS: &str = "
import ctypes, os, time
for _ in range(3):
    if os.fork() == 0:
        memory = b'x' * (600 << 20)
        time.sleep(1)
        os.write(1, b'ready 0\\n')
        os.read(0, 1)
        io_setup = ctypes.CDLL(None).syscall(206, 1, ctypes.byref(ctypes.c_ulong()))
        os._exit(io_setup != 0 or memory.count(b'x') != 600 << 20)
print(*(os.wait()[1] for _ in range(3)))
";
    let lab = Lab::builder(2).node_memory(0, "1G").up();
    let home = lab.node(0);
    home.write("callers.py", CALLERS);
    let job = home.run_on(1, "/usr/bin/python3 callers.py");
    (0..3).for_each(|_| _ = job.ready());
    job.close_input();
    assert_eq!(job.next_line(), "0 0 0");
    assert_no_kills(&lab);
}

#[test]
fn a_pool_with_far_more_workers_than_cores_does_not_fill_its_home() {
    const POOL: &str = "
import multiprocessing
def task(number):
    memory = bytes([number % 256]) * 25_000_000
    return sum(memory[::16]) == number % 256 * len(memory) // 16
with multiprocessing.Pool(200) as pool:
    print(sum(pool.map(task, range(400), chunksize=1)))
";
    let lab = Lab::builder(4).memory("4G").node_memory(0, "1G").automatic().up();
    let home = lab.node(0);
    home.write("pool.py", POOL);
    assert_eq!(home.run("", "/usr/bin/python3 pool.py").wait_at_most(seconds(300)).ok(), "400");
    assert_no_kills(&lab);
}

#[test]
fn a_process_that_fits_nowhere_says_so_and_goes_on_once_it_does() {
    let lab = Lab::builder(2).memory("1G").automatic().up();
    let home = lab.node(0);
    home.install(&program("hold_memory"));
    let other = home.spawn("exec hold_memory 700");
    other.ready();
    let job = start_late(home, "--on n1", "850 1");
    wait_until("both to arrive", PATIENCE, || count_on(home, "n1") == 2);
    home.write("go", "");
    let why = |row: &roam_tests::Value| home.exec(&["roam", "why", &row["pid"].to_string()]).ok();
    wait_until("the reason", PATIENCE, || home.ps().iter().any(|row| why(row).contains("the job does not fit")));
    other.close_input();
    assert_eq!(job.wait().ok(), "0");
    assert_no_kills(&lab);
}

#[test]
fn the_growth_of_one_sibling_does_not_keep_the_others_from_small_hosts() {
    const FAMILY: &str = "
import os
inherited = b'x' * 500_000_000
if os.fork() == 0:
    own = b'y' * 500_000_000
    os._exit(sum(range(30_000_000)) == 0)
os.wait()
for _ in range(3):
    if os.fork() == 0:
        while True:
            pass
os.wait()
";
    let lab = Lab::builder(2).node_memory(1, "1G").automatic().up();
    let home = lab.node(0);
    home.write("family.py", FAMILY);
    let _job = home.run("", "/usr/bin/python3 family.py");
    wait_until("the three to start", PATIENCE, || home.ps().len() == 4);
    wait_until("one to leave", PROMISED, || count_on(home, "n1") > 0);
}
