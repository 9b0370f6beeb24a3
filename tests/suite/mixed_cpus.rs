//! Nodes whose CPUs differ. The lab's nodes only report fewer features, so these tests need a real CPU with AES and
//! AVX that can make CPUID fault; on another they check that roam knows it cannot hide anything.

use roam_tests::{Job, Lab, Node, PATIENCE, machine_has, program, wait_for, wait_until};

const WEAK: &str = "native,-aes,-fsgsbase,-avx512";
const SHOWN_ALL: &str = "sse4_2=1 aes=1 at_start=1 fsgsbase=1";
const SHOWN_WEAK: &str = "sse4_2=1 aes=0 at_start=0 fsgsbase=0";

/// If not, the node that was told to must have said so.
fn can_hide_features(weak: Node) -> bool {
    let can = std::fs::read_to_string("/proc/cpuinfo").unwrap().contains(" cpuid_fault");
    assert_eq!(weak.log().contains("cannot make CPUID fault"), !can);
    machine_has("CPUID faulting", can)
}

fn ask(job: &Job, question: &str) -> String {
    job.send(format!("{question}\n"));
    job.next_line()
}

#[test]
fn a_process_is_refused_by_a_weaker_cpu_and_told_what_it_lacks() {
    let lab = Lab::builder(3).node_cpu_features(1, WEAK).up();
    if !can_hide_features(lab.node(1)) {
        return;
    }
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "cpu_probe");
    let refusal = home.mover(pid, "n1").finish().failure();
    assert!(refusal.contains("lacks aes") && refusal.contains("baseline"), "{refusal}");
    home.move_to(pid, "n2");
    assert_eq!(ask(&job, "features"), SHOWN_ALL);
}

#[test]
fn only_nodes_that_fit_are_counted_and_the_doctor_names_a_baseline_that_adds_the_others() {
    let lab = Lab::builder(3).node_cpu_features(1, "x86-64-v3").up();
    if !can_hide_features(lab.node(1)) {
        return;
    }
    let home = lab.node(0);
    let fits = || home.nodes().iter().map(|row| row["fits"] == true).collect::<Vec<_>>();
    wait_until("n1 not to fit", PATIENCE, || fits() == [true, false, true]);
    assert!(home.nodes()[1]["cpu"].as_str().is_some_and(|cpu| cpu.ends_with(" x86-64-v3")));
    assert_eq!(home.json(&["slots"]), 2);
    let report = home.exec(&["roam", "doctor"]).ok();
    assert!(report.contains("1 of 2; `baseline = \"x86-64-v3\"` here would make it 2"), "{report}");

    crate::administration::set(home, "baseline = \"x86-64-v3\"");
    wait_until("all to fit", PATIENCE, || fits() == [true; 3] && home.json(&["slots"]) == 3);
    let (_job, pid) = home.start_program("", "cpu_probe");
    home.move_to(pid, "n1");
}

#[test]
fn a_stronger_host_shows_only_what_home_has() {
    let lab = Lab::builder(2).node_cpu_features(0, WEAK).up();
    if !can_hide_features(lab.node(0)) {
        return;
    }
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "cpu_probe");
    home.move_to(pid, "n1");
    assert_eq!(ask(&job, "features"), SHOWN_WEAK);
}

#[test]
fn under_a_baseline_a_process_sees_one_cpu_on_every_node_and_returns_from_any_frame() {
    let lab = Lab::builder(3).node_cpu_features(1, WEAK).baseline(WEAK).up();
    if !can_hide_features(lab.node(1)) {
        return;
    }
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "cpu_probe");
    for to in ["n1", "n2", "home", "n1"] {
        assert_eq!([ask(&job, "features"), ask(&job, "frame")], [SHOWN_WEAK, "kept"], "before going to {to}");
        home.move_to(pid, to);
    }
    // The kernel alone drops the registers of such a frame.
    assert!(home.command(&["cpu_probe"]).input("frame\n").finish().ok().ends_with("lost"));
}

#[test]
fn an_illegal_instruction_on_a_weaker_host_is_tried_again_at_home() {
    let lab = Lab::builder(3).node_cpu_features(1, WEAK).baseline(WEAK).up();
    if !can_hide_features(lab.node(1)) {
        return;
    }
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "cpu_probe");
    for (host, ends_on) in [("n2", "n2"), ("n1", "n0")] {
        home.move_to(pid, host);
        assert_eq!(ask(&job, "illegal"), "illegal");
        assert_eq!(home.place_of(pid).as_deref(), Some(ends_on));
    }
    assert!(home.mover(pid, "n1").finish().failure().contains("an instruction that n1 does not have"));
}

#[test]
fn programs_pass_under_a_baseline_at_home_and_on_the_move() {
    let lab = Lab::builder(3).cpus(2).node_cpu_features(1, WEAK).baseline(WEAK).up();
    let home = lab.node(0);
    for name in ["cpu_identity", "handled_faults", "fatal_signals", "executing", "spawning", "static_binary"] {
        home.install(&program(name));
        let native = home.exec(&[&format!("/home/{name}")]).ok();
        for options in ["", "--on n1", "--shuffle 0", "--shuffle 2"] {
            assert_eq!(home.run(options, &format!("/home/{name}")).wait().ok(), native, "{name} {options}");
        }
    }
}

#[test]
fn work_spreads_only_to_cpus_that_fit_and_why_says_so() {
    let lab = Lab::builder(4).node_cpu_features(1, WEAK).node_cpu_features(2, WEAK).automatic().up();
    if !can_hide_features(lab.node(1)) {
        return;
    }
    let home = lab.node(0);
    home.install(&program("spin"));
    let _job = home.run("", "bash -c 'for i in 1 2 3 4; do spin & done; wait'");
    wait_until("a process on n3", PATIENCE, || home.ps().iter().any(|row| row["node"] == "n3"));
    wait_for("the reason", PATIENCE, || {
        let why = |row: &roam_tests::Value| home.exec(&["roam", "why", &row["pid"].to_string()]).ok();
        home.ps().iter().map(why).find(|why| {
            why.contains("no reachable idle node fits the process's CPU or memory; `roam move` says what its CPU lacks")
        })
    });
    assert!(home.events().iter().all(|event| event["to"] != "n1" && event["to"] != "n2"));
}
