//! A member that has turned hostile harms only the jobs that it has a part in. See `byzantine` in the crate `roam-faults`.

use std::time::Instant;

use roam_tests::{Job, Lab, Node, PATIENCE, SIGKILL, millis, program, seconds, wait_until};

const VICTIM: u32 = 1001;
/// Between them they fork, exec, start threads, map files, share memory, take signals and read /proc.
const PROGRAMS: [&str; 10] = [
    "forking",
    "spawning",
    "thread_signals",
    "private_file_mappings",
    "shared_memory",
    "handlers",
    "proc_reading",
    "unix_sockets",
    "handled_faults",
    "vforking",
];

/// Runs jobs from n0 while `traitor` garbles what it sends. They may end in any way, or have to be killed.
fn run_garbled(lab: &Lab, traitor: Node) {
    let home = lab.node(0);
    PROGRAMS.iter().for_each(|name| home.install(&program(name)));
    let seeds = std::env::var("ROAM_SEEDS").map_or(40, |seeds| seeds.parse().expect("a number of seeds"));
    let mut spoilt = 0;
    for (seed, name) in (0..seeds).zip(PROGRAMS.iter().cycle()) {
        traitor.write("garbler", seed.to_string());
        let place = if (seed / PROGRAMS.len()).is_multiple_of(2) { "--on=n1" } else { "--shuffle=0" };
        // On a busy machine logging in can take seconds, and until then the kill would miss it.
        let job = home.command_as(VICTIM, &["sh", "-c", &format!("echo in; exec roam run {place} {name}")]).spawn();
        job.next_line();
        let start = Instant::now();
        while job.is_running() && start.elapsed() < seconds(1) {
            std::thread::sleep(millis(5));
        }
        home.command_as(VICTIM, &["kill", &format!("-{SIGKILL}"), "-1"]).finish();
        spoilt += usize::from(job.wait().code != 0);
        for log in lab.nodes().map(|node| node.log()) {
            let wounds = ["panicked", "memory allocation", "init: the daemon"];
            assert!(!wounds.iter().any(|wound| log.contains(wound)), "with seed {seed}");
        }
    }
    println!("{spoilt} of {seeds} jobs were spoilt");
    assert!(spoilt > seeds / 4, "too little was garbled to prove anything");
    wait_until("every such job to be over", PATIENCE, || {
        home.jobs().iter().filter(|job| job["running"] == true).count() == 1
    });
}

/// An honest job between the same two nodes, from before the host turns hostile.
fn bystander(lab: &Lab) -> Job {
    lab.node(0).start_program("--on n1", "hold_memory 8").0
}

#[test]
fn a_home_that_garbles_its_images_and_orders_does_its_host_no_harm() {
    let lab = Lab::builder(2).faulty().up();
    let bystander = bystander(&lab);
    run_garbled(&lab, lab.node(0));
    bystander.assert_intact();
}

#[test]
fn a_host_that_garbles_its_calls_and_images_harms_only_that_job() {
    let lab = Lab::builder(2).faulty().up();
    let bystander = bystander(&lab);
    run_garbled(&lab, lab.node(1));
    bystander.assert_intact();
}

#[test]
fn a_host_is_not_heard_about_bodies_that_it_was_not_given() {
    let lab = Lab::builder(3).faulty().up();
    let home = lab.node(0);
    ["spin", "hold_memory"].iter().for_each(|name| home.install(&program(name)));
    let job = home.run("", "bash -c 'hold_memory 1 <&0 & until [ -e go ]; do sleep 0.1; done; spin; echo $?; wait'");
    home.move_to(job.ready(), "n2");
    home.write("go", "");
    home.move_to(job.ready(), "n1");

    // It says of every body that it has died, and gets to its own after the other's.
    lab.node(1).write("usurper", "100");
    assert_eq!(job.next_line(), "158");
    job.assert_intact();
}

#[test]
fn a_host_that_asks_for_gigabytes_does_not_get_them_queued() {
    let lab = Lab::builder(2).faulty().link("100mbit").up();
    let (home, host) = (lab.node(0), lab.node(1));
    let (_job, pid) = home.start_program("", "hold_memory 1");
    host.write("glutton", "1000");
    let (before, _mover) = (host.bytes_received(), home.mover(pid, "n1").spawn());
    wait_until("some of it to arrive", PATIENCE, || host.bytes_received() > before + (10 << 20));
    let keeper = home.processes().into_iter().find(|process| process.command_line == "roam keeper").expect("a keeper");
    assert!(keeper.resident_bytes < 100 << 20, "the keeper has {} bytes", keeper.resident_bytes);
}
