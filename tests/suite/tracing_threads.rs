//! A large job's processes are shared among several tracing threads.

use std::collections::BTreeSet;
use std::time::Duration;

use roam_tests::Lab;

/// Forks children that wait, until a line comes. Each then computes for 20 ms, and exits with its number.
const PARENT: &str = "
import os, select, sys, time
gate, opener = os.pipe()
numbers = {}
while not select.select([0], [], [], 0.02)[0]:
    pid = os.fork()
    if pid == 0:
        os.close(opener)
        os.read(gate, 1)
        end = time.process_time() + 0.02
        while time.process_time() < end: sum(range(9999))
        os._exit(len(numbers) % 256)
    numbers[pid] = len(numbers) % 256
os.close(opener)
while numbers:
    pid, status, usage = os.wait3(0)
    assert status >> 8 == numbers.pop(pid) and usage.ru_utime + usage.ru_stime > 0.019, (status, usage)
print('reaped')";

#[test]
fn a_parent_gets_the_statuses_and_times_of_children_that_other_threads_trace() {
    let lab = Lab::builder(2).node_cpus(0, 3).up();
    let home = lab.node(0);
    home.write("parent.py", PARENT);
    let job = home.run_on(1, "python3 parent.py");
    roam_tests::wait_until("three threads trace the job", Duration::from_secs(60), || {
        let tracers = home.shell("cat /proc/[0-9]*/status 2>/dev/null | sed -n '/^TracerPid:.[1-9]/p'").ok();
        tracers.lines().collect::<BTreeSet<_>>().len() == 3
    });
    job.send("\n");
    assert_eq!(job.wait().ok(), "reaped");
    home.last_travel().assert_was_away(&[]);
}
