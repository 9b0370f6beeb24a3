//! The children of one parent have its memory in common: it leaves home once, and lies in a host's RAM once.

use std::fs;

use roam_tests::{Job, Lab, Node, PATIENCE, program, wait_until};

const MB: u64 = 1 << 20;

fn start_family(home: &Node, megabytes: u64, children: usize) -> (Job, Vec<i32>) {
    let (job, _) = home.start_program("", &format!("family {megabytes}"));
    let children = (0..children).map(|_| fork(&job)).collect();
    (job, children)
}

fn fork(job: &Job) -> i32 {
    job.send("fork\n");
    job.ready()
}

fn assert_children_pass(home: &Node, job: &Job) {
    job.close_input();
    assert!(job.wait().ok().ends_with("passed"));
    assert_eq!(home.jobs()[0]["lost"], 0);
}

fn bytes_sent(home: &Node, pid: i32, to: &str) -> u64 {
    home.move_to(pid, to)["bytes_sent"].as_u64().expect("a count")
}

#[test]
fn each_child_has_its_own_seed_and_plain_anonymous_memory() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, mut children) = start_family(&home, 32, 2);
    children.iter().for_each(|child| drop(home.move_to(*child, "n1")));
    for host in ["n1", "n2", "n1", "n2"] {
        children.push(fork(&job));
        assert!(bytes_sent(&home, children[children.len() - 1], host) < MB);
    }
    assert!(bytes_sent(&home, children[0], "n2") < MB, "between hosts, too, only its own pages travel");
    assert!(bytes_sent(&home, children[1], "home") > 31 * MB);
    assert_children_pass(&home, &job);
}

/// The children are born on n1.
fn start_family_away(home: &Node, megabytes: u64, children: usize) -> (Job, Vec<i32>) {
    let (job, parent) = home.start_program("", &format!("family {megabytes}"));
    home.move_to(parent, "n1");
    let children = (0..children).map(|_| fork(&job)).collect();
    (job, children)
}

#[test]
fn the_children_of_a_parent_that_is_away_take_its_table_to_each_host_once() {
    let lab = Lab::with_nodes(4);
    let home = lab.node(0);
    let (job, mut children) = start_family_away(&home, 32, 2);
    let sent = || lab.nodes().map(|node| node.bytes_sent()).sum::<u64>();
    let (before, before_at_home) = (sent(), home.bytes_sent());
    for host in ["n2", "n3", "n2", "n3", "n2", "n3"] {
        children.push(fork(&job));
        assert!(bytes_sent(&home, children[children.len() - 1], host) < MB);
    }
    assert!(bytes_sent(&home, children[0], "n2") < MB, "one that is older than the snapshot has its pages too");
    assert!(bytes_sent(&home, children[2], "n1") < MB);
    assert!(sent() - before < 80 * MB, "the nodes sent {} bytes", sent() - before);
    assert!(home.bytes_sent() - before_at_home < 8 * MB);
    let before = sent();
    for child in [children[1], fork(&job), fork(&job)] {
        home.move_to(child, "home");
    }
    assert!(sent() - before < 48 * MB, "three came home with {} bytes", sent() - before);
    assert_children_pass(&home, &job);
}

#[test]
fn the_death_of_the_host_on_which_they_were_born_costs_those_who_have_left_only_time() {
    let lab = Lab::with_nodes(4);
    let home = lab.node(0);
    let (job, children) = start_family_away(&home, 16, 3);
    children.iter().for_each(|child| assert!(bytes_sent(&home, *child, "n2") < MB));
    let parent = home.ps().iter().find(|row| row["node"] == "n1").and_then(|row| row["pid"].as_i64());
    home.move_to(parent.expect("the parent on n1") as i32, "home");
    lab.node(1).crash();
    children.iter().for_each(|child| drop(home.move_to(*child, "n3")));
    assert_children_pass(&home, &job);
}

#[test]
fn the_table_is_in_ram_once_on_each_node() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (job, children) = start_family(&home, 64, 6);
    children.iter().for_each(|child| drop(home.move_to(*child, "n1")));
    for node in lab.nodes() {
        let share = |pid: i32| {
            let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).unwrap_or_default();
            let kib = rollup
                .lines()
                .find_map(|line| line.strip_prefix("Pss_Anon:")?.trim().strip_suffix(" kB")?.parse().ok());
            kib.unwrap_or(0u64) << 10
        };
        let total: u64 = node.processes().iter().map(|process| share(process.machine_pid)).sum();
        assert!((64 * MB..100 * MB).contains(&total), "{} holds {total} bytes", node.name());
    }
    assert_children_pass(&home, &job);
}

/// The first two children are born before their parent's memory is put into huge pages, and so have other frames.
#[test]
fn elder_and_younger_children_share_one_table_in_whatever_order_they_leave() {
    for order in [[0, 2, 1, 3], [3, 0, 2, 1]] {
        let lab = Lab::with_nodes(3);
        let home = lab.node(0);
        let (job, children) = start_family(&home, 48, 4);
        for (child, host) in order.into_iter().zip(["n1", "n1", "n2", "n2"]) {
            assert!(bytes_sent(&home, children[child], host) < MB);
        }
        assert!(home.bytes_sent() < 70 * MB, "home sent {} bytes", home.bytes_sent());
        assert_children_pass(&home, &job);
    }
}

#[test]
fn hosts_feed_each_other_and_nothing_outlasts_the_family() {
    let lab = Lab::with_nodes(5);
    let home = lab.node(0);
    let (job, children) = start_family(&home, 64, 4);
    let moves: Vec<_> =
        children.iter().zip(1..).map(|(child, host)| home.mover(*child, &format!("n{host}")).spawn()).collect();
    moves.iter().for_each(|mover| drop(mover.wait().ok()));
    assert!(lab.nodes().skip(1).all(|host| host.bytes_received() > 64 * MB));
    assert!(home.bytes_sent() < 90 * MB, "home sent {} bytes", home.bytes_sent());
    assert_children_pass(&home, &job);
    for node in lab.nodes() {
        wait_until("the table to go", PATIENCE, || {
            node.processes().iter().all(|process| process.resident_bytes < 60 * MB)
        });
    }
}

#[test]
fn a_host_with_a_slow_link_does_not_hold_up_those_behind_it() {
    let lab = Lab::builder(4).link("100mbit").node_link(2, "2mbit").up();
    let home = lab.node(0);
    let (_job, children) = start_family(&home, 96, 3);
    let moves: Vec<_> = (children.iter().zip(1..))
        .map(|(child, host)| {
            let mover = home.mover(*child, &format!("n{host}")).spawn();
            wait_until("something to come", PATIENCE, || lab.node(host).bytes_received() > MB / 4);
            mover
        })
        .collect();
    moves[2].wait().ok();
    assert!(lab.node(2).bytes_received() < 64 * MB, "n3 had to wait for n2");
    assert!(home.bytes_sent() < 150 * MB, "home sent {} bytes", home.bytes_sent());
}

/// `fault` strikes n1 while it feeds n2, which feeds n3.
fn a_relay_fails(fault: fn(&Lab)) {
    let lab = Lab::builder(4).link("100mbit").up();
    let home = lab.node(0);
    let (job, children) = start_family(&home, 96, 3);
    let moves: Vec<_> = (children.iter().zip(1..))
        .map(|(child, host)| {
            let mover = home.mover(*child, &format!("n{host}")).spawn();
            wait_until("the table to start coming", PATIENCE, || lab.node(host).bytes_received() > 4 * MB);
            mover
        })
        .collect();
    fault(&lab);
    assert!(moves[0].wait().failure().contains("n1"));
    moves[1..].iter().for_each(|mover| drop(mover.wait().ok()));
    assert_eq!(home.place_of(children[0]).as_deref(), Some("n0"));
    assert_children_pass(&home, &job);
}

#[test]
fn the_death_of_a_relay_costs_only_time() {
    a_relay_fails(|lab| lab.node(1).crash());
}

#[test]
fn a_relay_that_is_cut_off_from_home_alone_costs_only_time() {
    a_relay_fails(|lab| lab.partition(&[0], &[1]));
}

#[test]
fn fresh_data_for_each_child_is_kept_neither_at_home_nor_twice_on_a_host() {
    const FRESH_DATA: &str = "
import os, time
for _ in range(6):
    input()
    data = bytearray(os.urandom(32 << 20))
    if os.fork() == 0:
        print('ready', os.getpid(), flush=True)
        while not os.path.exists('go'):
            time.sleep(0.05)
        data.reverse()
        break
time.sleep(1000)
";
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.write("fresh.py", FRESH_DATA);
    let job = home.run("", "/usr/bin/python3 fresh.py");
    (0..6).for_each(|_| drop(home.move_to(fork(&job), "n1")));
    home.write("go", "");
    let large = |node: Node| node.processes().iter().filter(|process| process.resident_bytes > 32 * MB).count();
    wait_until("only the parent and the bodies to hold data", PATIENCE, || lab.nodes().map(large).eq([1, 6]));
}

#[test]
fn the_death_of_the_snapshot_costs_only_time() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, children) = start_family(&home, 16, 3);
    home.move_to(children[0], "n1");
    home.shell("kill -KILL $(pgrep -x roam-snapshot)").ok();
    home.move_to(children[1], "n2");
    home.move_to(children[0], "n2");
    assert_children_pass(&home, &job);
}

#[test]
fn the_program_can_be_overwritten_as_soon_as_its_family_has_ended() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&roam_tests::program("family"));
    home.shell("chown 1000 family").ok();
    let job = home.command_as(1000, &["bash", "-c", "roam run ./family 200 && : > family && echo overwritten"]).spawn();
    job.ready();
    let children = [fork(&job), fork(&job)];
    assert!(bytes_sent(&home, children[0], "n1") < MB);
    job.close_input();
    assert!(job.wait().ok().ends_with("overwritten"));
}

/// A child whose birth was never reported must neither stay stopped with its descriptors open, nor run on in the stub.
#[test]
fn a_process_that_is_killed_in_a_fork_leaves_nothing_behind() {
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    home.install(&program("kill_forkers"));
    for options in ["", "--on n1", "--shuffle 10"] {
        for command in ["kill_forkers 40", "kill_forkers 25 adopt"] {
            assert_eq!(home.run(options, command).wait().ok(), "passed");
        }
    }
    assert!(!home.log().contains("ran into the stub's end"));
}
