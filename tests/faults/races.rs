//! Orders of events that a single fault does not bring about. Each of these was once a bug.

use std::thread::sleep;
use std::time::{Instant, SystemTime};

use roam_tests::{Lab, PATIENCE, SIGPWR, millis, program, seconds, wait_until};

use crate::Hold;
use crate::evidence::{Evidence, read_log};

const MB: u64 = 1 << 20;

#[test]
fn a_move_is_not_committed_to_a_host_that_is_known_to_be_lost() {
    let lab = Lab::builder(2).faulty().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    home.install(&program("hold_memory"));
    let job =
        home.run("", "bash -c 'hold_memory 1 <&0 & until [ -e go ]; do sleep 0.1; done; spin; echo lost; wait $!'");
    let pid = job.ready();
    home.write("go", "");
    // This one's end shows when the keeper knows of the loss.
    home.move_to(job.ready(), "n1");
    let ready = Hold::arm(home, "ready", pid);
    let mover = home.mover(pid, "n1").spawn();
    ready.wait();
    lab.node(1).crash();
    assert_eq!(job.next_line(), "lost");
    ready.release();

    mover.wait().failure();
    job.assert_intact();
}

#[test]
fn a_body_stops_with_its_lease_even_while_it_fetches_a_file() {
    let (lab, evidence) = (Lab::builder(2).link("100mbit").up(), Evidence::default());
    let (home, host) = (lab.node(0), lab.node(1));
    home.shell("head -c 200M /dev/urandom >large").ok();
    let (job, pid) = home.start_program("--on n1", "witness");
    let before = host.bytes_received();
    job.send("m");
    wait_until("a part of the file to arrive", PATIENCE, || host.bytes_received() > before + 10 * MB);
    lab.partition(&[0], &[1]);

    assert_eq!(job.wait_at_most(seconds(10)).signal(), Some(SIGPWR));
    let ended = SystemTime::now();
    evidence.gather_during(&lab, || sleep(seconds(1)));
    assert!(evidence.of(pid).last_tick() < ended, "it ran after its end");
}

#[test]
fn a_late_greeting_does_not_replace_the_link_that_followed_it() {
    let lab = Lab::builder(2).faulty().up();
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "witness");
    let greeting = Hold::arm(lab.node(1), "greeted", 0);
    let mover = home.mover(pid, "n1").spawn();
    greeting.wait();
    mover.wait().failure();
    home.move_to(pid, "n1");
    greeting.release();

    let written = || read_log(home, pid).expect("a log in order").0;
    let before = written();
    wait_until("more output", PATIENCE, || written() > before + 20 || !job.is_running());
    job.close_input();
    job.wait().ok();
}

#[test]
fn an_owner_who_starves_the_guests_neither_kills_nor_traps_them() {
    let lab = Lab::with_nodes(2);
    let (home, host) = (lab.node(0), lab.node(1));
    let (job, pid) = home.start_program("--on n1", "churn_memory");
    (1..8).for_each(|_| _ = job.ready());
    let _owner = host.spawn("for _ in {1..8}; do while :; do :; done & done; wait");
    sleep(seconds(20));
    assert_eq!(home.jobs()[0]["lost"], 0, "{:?}", home.events());
    home.mover(pid, "home").limit(seconds(30)).finish().ok();
}

#[test]
fn a_move_to_a_silent_host_does_not_keep_a_parent_from_seeing_a_loss() {
    let lab = Lab::builder(3).faulty().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    let parent = home.run("", "bash -c 'spin; echo status $?; read'");
    home.move_to(parent.ready(), "n1");
    let reserved = Hold::arm(home, "reserved", parent.pid());
    let _mover = home.mover(parent.pid(), "n2").spawn();
    reserved.wait();

    let start = Instant::now();
    lab.node(1).crash();
    sleep(seconds(6).saturating_sub(start.elapsed()));
    lab.node(2).crash();
    reserved.release();
    let limit = seconds(10).saturating_sub(start.elapsed());
    wait_until("the parent to see the loss", limit, || parent.stdout().contains("status 158"));
}

#[test]
fn a_loss_that_crosses_an_exec_still_ends_by_sigpwr() {
    let lab = Lab::builder(2).faulty().up();
    let home = lab.node(0);
    home.install(&program("witness"));
    let job = home.run("", "env --ignore-signal=PWR witness");
    let pid = job.ready();
    home.move_to(pid, "n1");
    let (asked, killing) = (Hold::arm(home, "exec-asked", pid), Hold::arm(home, "killing", pid));
    job.send("e");
    asked.wait();
    lab.node(1).crash();
    // By then the news of the loss waits behind the call.
    sleep(seconds(10));
    asked.release();
    killing.wait();
    // An exec that has stopped the other thread cannot be taken back.
    let states = format!("cat /proc/{pid}/task/*/status");
    wait_until("the exec to begin", PATIENCE, || home.shell(&states).stdout.contains("tracing stop"));
    killing.release();
    assert_eq!(job.wait().signal(), Some(SIGPWR));
}

/// About one kill in sixty crosses a request to the leader, and lets it out of its last stop unseen.
#[test]
fn threaded_processes_that_are_killed_as_they_move_are_all_seen_to_end() {
    let lab = Lab::builder(2).cpus(2).up();
    let home = lab.node(0);
    home.install(&program("kill_threads"));
    let killers = [(); 4].map(|()| home.spawn("/home/kill_threads 50 roam run --shuffle 0 --"));
    killers.iter().for_each(|killer| drop(killer.wait().ok()));
    assert!(home.jobs().iter().all(|job| job["moves"].as_u64() > Some(50) && job["lost"] == 0));
}

/// As when the cache's disk is swapped for a copy. The body once mapped that copy unchecked, and died of SIGSEGV.
#[test]
fn a_file_that_is_replaced_while_it_is_fetched_is_not_mapped() {
    let lab = Lab::builder(2).faulty().up();
    let (home, host) = (lab.node(0), lab.node(1));
    home.install(&program("hold_memory"));
    // The padding gives the program a size by which its fetch can be held.
    home.shell("truncate --size 20M hold_memory").ok();
    let (job, pid) = home.start_program("", "hold_memory 1");
    let stored = Hold::arm(host, "fetched", 20);
    let mover = home.mover(pid, "n1").spawn();
    stored.wait();
    host.shell("draft=$(find /var/cache/roam -size 20M) && rm $draft && truncate --size 20M $draft").ok();
    stored.release();

    mover.wait();
    job.assert_intact();
    home.move_to(pid, "n1");
    job.assert_intact();
}

#[test]
fn a_long_move_does_not_keep_a_parent_from_seeing_a_loss() {
    let lab = Lab::builder(3).faulty().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    let parent = home.run("", "bash -c 'spin; echo status $?; read'");
    home.move_to(parent.ready(), "n1");
    let filled = Hold::arm(lab.node(2), "filled", parent.pid());
    let _mover = home.mover(parent.pid(), "n2").spawn();
    filled.wait();

    let start = Instant::now();
    lab.node(1).crash();
    let limit = seconds(10).saturating_sub(start.elapsed());
    wait_until("the parent to see the loss", limit, || parent.stdout().contains("status 158"));
}

/// As in storm 12: home is paused after it has asked the deputy to stop, and wakes before it has seen that stop.
#[test]
fn a_pause_of_home_as_it_declares_a_loss_does_not_turn_sigpwr_into_sigkill() {
    let lab = Lab::builder(2).faulty().up();
    let (home, host) = (lab.node(0), lab.node(1));
    let (job, pid) = home.start_program("--on n1", "spin");
    let killing = Hold::arm(home, "killing", pid);
    host.shell(&format!("kill -KILL {}", host.body(pid).expect("a body on n1").pid)).ok();
    killing.wait();
    let collecting = Hold::arm(home, "collecting", 0);
    killing.release();
    collecting.wait();

    home.pause();
    sleep(seconds(3));
    home.resume();
    // The keeper's timers go first.
    sleep(millis(200));
    collecting.release();
    assert_eq!(job.wait().signal(), Some(SIGPWR));
}

/// The point stands for a pause of home that outlasts the 20 s for which an unused link is kept.
#[test]
fn a_pause_of_home_as_it_checks_a_link_does_not_make_that_seem_idle() {
    let lab = Lab::builder(2).faulty().up();
    let home = lab.node(0);
    let (job, pid) = home.start_program("--on n1", "spin");
    let checking = Hold::arm(home, "checking", 0);
    checking.wait();
    sleep(seconds(21));
    checking.release();
    home.move_to(pid, "n0");
    assert!(job.is_running());
}

/// As in storm 18: with its lease lapsed the body cannot run, so nothing in the loop that slows it had to wait.
#[test]
fn a_runner_whose_lease_lapses_while_it_slows_a_body_still_hears_home() {
    let lab = Lab::builder(3).link("100mbit").faulty().up();
    let (home, host) = (lab.node(0), lab.node(1));
    let (job, pid) = home.start_program("--on n1", "rewrite 64 100000");
    let slowed = Hold::arm(host, "slowed", pid);
    let _mover = home.mover(pid, "n2").spawn();
    slowed.wait();
    lab.partition(&[0], &[1]);
    assert_eq!(job.wait_at_most(seconds(10)).signal(), Some(SIGPWR));

    slowed.release();
    // The link must not end before the runner is back in that loop.
    sleep(seconds(1));
    lab.heal();
    wait_until("the lost body to go", PATIENCE, || host.body(pid).is_none());
}

#[test]
fn a_move_that_meets_a_vfork_is_refused_without_freezing_the_process() {
    let lab = Lab::builder(2).faulty().up();
    let home = lab.node(0);
    let job = home.run("", "dash -c 'echo ready $$; read _; /bin/true; echo done; read _'");
    let pid = job.ready();
    let reserved = Hold::arm(home, "reserved", pid);
    let mover = home.mover(pid, "n1").spawn();
    reserved.wait();
    job.send("\n");
    let shells = || home.processes().iter().filter(|process| process.name == "dash").count();
    wait_until("its child", PATIENCE, || shells() == 2);
    reserved.release();

    let refusal = mover.wait();
    assert!(refusal.failure().contains("vfork"), "{refusal:?}");
    assert_eq!(job.next_line(), "done");
}
