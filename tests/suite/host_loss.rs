//! What becomes of a process when its host, its destination or its deputy fails.

use std::thread::sleep;
use std::time::{Duration, Instant};

use roam_tests::{Job, Lab, Node, PATIENCE, SIGKILL, SIGPWR, SIGTERM, program, seconds, wait_until};

const PROMISED: Duration = seconds(10);
const MB: u64 = 1 << 20;

/// The last number in the file that `count_up` writes, which must hold each number up to it once and in order.
#[track_caller]
pub fn count_in_order(home: &Node) -> usize {
    let counted = home.read("counted");
    let wrong = counted.lines().zip(1..).find(|(line, number)| *line != number.to_string());
    assert_eq!(wrong, None, "a line is out of place");
    counted.lines().count()
}

/// Starts `roam move`, and returns when a tenth of 100 MB has arrived. Links of 100 Mbit/s leave 7 s for the rest.
#[track_caller]
pub fn move_to_mid_copy(home: Node, pid: i32, to: Node) -> Job {
    let before = to.bytes_received();
    let mover = home.mover(pid, &to.name()).spawn();
    wait_until("a part of the image to arrive", PATIENCE, || {
        assert!(mover.is_running(), "the move is over: {:?}", mover.wait());
        to.bytes_received() > before + 10 * MB
    });
    mover
}

/// Processes that compute, write, sleep and resist SIGPWR all end by it, and one on another host does not.
fn ends_every_guest_with_sigpwr(fault: impl FnOnce(&Lab), repair: impl FnOnce(&Lab)) {
    let lab = Lab::with_nodes(3);
    let (home, host) = (lab.node(0), lab.node(1));
    let (bystander, _) = home.start_program("--on n2", "hold_memory 1");
    let commands = ["hold_memory 1", "count_up", "spin", "spin ignore", "spin handle", "spin block"];
    let guests = commands.map(|command| home.start_program("--on n1", command));

    let start = Instant::now();
    fault(&lab);
    for (job, _) in &guests {
        assert_eq!(job.wait_at_most(PROMISED.saturating_sub(start.elapsed())).signal(), Some(SIGPWR));
    }
    let counted = count_in_order(&home);
    for (_, pid) in &guests {
        let is_the_loss = |event: &roam_tests::Value| event["kind"] == "lost" && event["pid"] == *pid;
        wait_until("a record of the loss", PROMISED, || home.events().iter().any(is_the_loss));
    }

    repair(&lab);
    wait_until("the old bodies to go", PATIENCE, || guests.iter().all(|(_, pid)| host.body(*pid).is_none()));
    assert_eq!(count_in_order(&home), counted, "output came after the parent had seen the end");
    bystander.assert_intact();
}

/// The paused host's kernel delivers what its runner had sent during the cut, which is no sign of life.
#[test]
fn parent_sees_sigpwr_when_a_cut_heals_after_the_host_was_paused() {
    let lab = Lab::with_nodes(2);
    let (job, _) = lab.node(0).start_program("--on n1", "spin");
    lab.partition(&[0], &[1]);
    sleep(seconds(1));
    let paused = Instant::now();
    lab.node(1).pause();
    sleep(seconds(4));
    lab.heal();
    assert_eq!(job.wait_at_most(PROMISED.saturating_sub(paused.elapsed())).signal(), Some(SIGPWR));
}

#[test]
fn parent_sees_sigpwr_when_the_host_crashes() {
    ends_every_guest_with_sigpwr(|lab| lab.node(1).crash(), |lab| lab.node(1).restart());
}

#[test]
fn parent_sees_sigpwr_when_the_host_crashes_and_is_back_at_once() {
    let crash_and_restart = |lab: &Lab| {
        lab.node(1).crash();
        lab.node(1).restart();
    };
    ends_every_guest_with_sigpwr(crash_and_restart, |_| {});
}

#[test]
fn parent_sees_sigpwr_when_the_host_is_paused() {
    ends_every_guest_with_sigpwr(|lab| lab.node(1).pause(), |lab| lab.node(1).resume());
}

#[test]
fn parent_sees_sigpwr_when_the_host_is_cut_off() {
    ends_every_guest_with_sigpwr(|lab| lab.partition(&[0, 2], &[1]), Lab::heal);
}

#[test]
fn parent_sees_sigpwr_when_only_the_hosts_packets_are_lost() {
    ends_every_guest_with_sigpwr(|lab| lab.partition_one_way(&[1], &[0]), Lab::heal);
}

#[test]
fn parent_sees_sigpwr_when_only_homes_packets_are_lost() {
    ends_every_guest_with_sigpwr(|lab| lab.partition_one_way(&[0], &[1]), Lab::heal);
}

#[test]
fn a_parent_inside_the_job_sees_sigpwr_and_carries_on() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("spin"));
    let shell = home.run("", "bash -c 'spin; echo status $?'");
    home.move_to(shell.ready(), "n1");
    let start = Instant::now();
    lab.node(1).crash();

    let outcome = shell.wait_at_most(PROMISED.saturating_sub(start.elapsed()));
    assert!(outcome.ok().ends_with("status 158") && outcome.stderr.contains("Power failure"), "{outcome:?}");
    home.last_travel();
    assert_eq!(home.jobs()[0]["lost"], 1);
}

#[test]
fn a_cut_off_body_has_ceased_to_run_when_its_parent_sees_the_end() {
    let lab = Lab::with_nodes(2);
    let (job, pid) = lab.node(0).start_program("--on n1", "spin");
    let body = lab.node(1).body(pid).expect("a body on n1");
    lab.partition(&[0], &[1]);
    assert_eq!(job.wait_at_most(PROMISED).signal(), Some(SIGPWR));

    let run_time = || {
        let counters = std::fs::read_to_string(format!("/proc/{}/schedstat", body.machine_pid)).ok()?;
        counters.split(' ').next()?.parse::<u64>().ok()
    };
    let before = run_time();
    sleep(seconds(1));
    // Ending it takes a moment of its time.
    let ran = run_time().zip(before).map_or(0, |(after, before)| after - before);
    assert!(Duration::from_nanos(ran) < Duration::from_millis(10), "it ran for another {ran} ns");
}

fn ends_nothing(fault: impl FnOnce(&Lab), repair: impl FnOnce(&Lab), outage: Duration) {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (sleeper, _) = home.start_program("--on n1", "hold_memory 1");
    let (writer, pid) = home.start_program("--on n1", "count_up");
    fault(&lab);
    let start = Instant::now();
    sleep(outage);
    repair(&lab);

    // Any verdict on the outage would have fallen by the end of the promised time.
    sleep(PROMISED.saturating_sub(start.elapsed()));
    let counted = home.read("counted").len();
    wait_until("more output", PATIENCE, || home.read("counted").len() > counted || !writer.is_running());
    sleeper.assert_intact();
    assert_eq!(home.place_of(pid).as_deref(), Some("n1"));
    writer.kill(SIGTERM);
    assert_eq!(writer.next_line(), count_in_order(&home).to_string());
    writer.wait().ok();
}

#[test]
fn a_pause_of_3_s_ends_nothing() {
    ends_nothing(|lab| lab.node(1).pause(), |lab| lab.node(1).resume(), seconds(3));
}

#[test]
fn a_home_that_was_itself_paused_does_not_blame_its_host() {
    ends_nothing(|lab| lab.node(0).pause(), |lab| lab.node(0).resume(), seconds(12));
}

fn survives_the_crash_of_its_destination(place: &str) {
    let lab = Lab::builder(3).link("100mbit").up();
    let home = lab.node(0);
    let options = if place == "n0" { String::new() } else { format!("--on {place}") };
    let (job, pid) = home.start_program(&options, "hold_memory 100");
    let mover = move_to_mid_copy(home, pid, lab.node(2));
    lab.node(2).crash();

    let error = mover.wait().failure();
    assert!(error.contains("n2"), "{error}");
    assert_eq!(home.place_of(pid).as_deref(), Some(place));
    job.assert_intact();
    job.close_input();
    job.wait().ok();
}

#[test]
fn crashing_the_destination_in_mid_copy_leaves_the_process_running_at_home() {
    survives_the_crash_of_its_destination("n0");
}

#[test]
fn crashing_the_destination_in_mid_copy_leaves_the_process_running_on_its_host() {
    survives_the_crash_of_its_destination("n1");
}

#[test]
fn crashing_the_source_in_mid_copy_ends_the_process_with_sigpwr() {
    let lab = Lab::builder(3).link("100mbit").up();
    let (job, pid) = lab.node(0).start_program("--on n1", "hold_memory 100");
    let mover = move_to_mid_copy(lab.node(0), pid, lab.node(2));
    let start = Instant::now();
    lab.node(1).crash();

    assert_eq!(job.wait_at_most(PROMISED.saturating_sub(start.elapsed())).signal(), Some(SIGPWR));
    mover.wait().failure();
    wait_until("the half copy to go", PATIENCE, || lab.node(2).body(pid).is_none());
}

#[test]
fn killing_the_deputy_ends_the_body() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    home.install(&program("spin"));
    // The job lives on, so it is not the job's end that clears the body away.
    let shell = home.run_on(1, "bash -c 'spin; echo status $?; read'");
    let pid = shell.ready();
    assert!(host.body(pid).is_some());

    home.shell(&format!("kill -KILL {pid}")).ok();
    assert_eq!(shell.next_line(), format!("status {}", 128 + SIGKILL));
    wait_until("the body to go", PROMISED, || host.body(pid).is_none());
}

#[test]
fn a_body_killed_on_its_host_is_a_loss_and_not_a_hang() {
    let lab = Lab::with_nodes(2);
    let (job, pid) = lab.node(0).start_program("--on n1", "spin");
    let body = lab.node(1).body(pid).expect("a body on n1");
    lab.node(1).shell(&format!("kill -KILL {}", body.pid)).ok();
    assert_eq!(job.wait_at_most(PROMISED).signal(), Some(SIGPWR));
}

/// A file system at `disk` that takes no writes. Nothing that waits for it can be killed, so it has to thaw in any case.
struct StalledDisk<'lab>(Node<'lab>);

impl Drop for StalledDisk<'_> {
    fn drop(&mut self) {
        self.0.shell("fsfreeze --unfreeze disk");
    }
}

#[test]
fn a_loss_is_sigpwr_however_long_a_disk_at_home_stalls() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    home.shell("truncate --size 20M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk").ok();
    let job = home.run_on(1, "bash -c 'echo ready $$; read; : >disk/file; read'");
    let pid = job.ready();
    let disk = StalledDisk(home);
    home.shell("fsfreeze --freeze disk").ok();
    job.send("\n");
    wait_until("the deputy to stall", PATIENCE, || home.shell(&format!("ps -o state= {pid}")).ok() == "D");
    host.shell(&format!("kill -KILL {}", host.body(pid).expect("a body on n1").pid)).ok();
    wait_until("a record of the loss", PROMISED, || home.events().iter().any(|event| event["kind"] == "lost"));

    // Twice as long as a move would wait for the deputy to stop.
    sleep(seconds(4));
    drop(disk);
    assert_eq!(job.wait_at_most(PROMISED).signal(), Some(SIGPWR));
}

#[test]
fn a_body_does_not_outlive_its_home() {
    let lab = Lab::with_nodes(2);
    let (_job, pid) = lab.node(0).start_program("--on n1", "spin");
    assert!(lab.node(1).body(pid).is_some());
    lab.node(0).crash();
    lab.node(0).restart();
    wait_until("the body to go", PATIENCE, || lab.node(1).body(pid).is_none());
}
