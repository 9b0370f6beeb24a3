//! CPython's own tests: every case that passes natively on a node passes away, and while it is moved about.

use std::collections::BTreeMap;

use roam_tests::{Job, Lab, Node, program, seconds};

/// The cases that may fail under roam, each with its cause. There may be ten at most.
const EXCEPTIONS: &[(&str, &str)] = &[];
const _: () = assert!(EXCEPTIONS.len() <= 10);

/// Each case's outcome, and what went wrong in it.
fn outcomes(node: Node, job: &Job) -> BTreeMap<String, (String, String)> {
    job.close_input();
    job.wait_at_most(seconds(540)).ok();
    let case = |line: &str| {
        let mut fields = line.splitn(3, '\t').map(String::from);
        let (outcome, name, fault) = (fields.next()?, fields.next()?, fields.next()?);
        Some((name, (outcome, fault)))
    };
    node.read("report").lines().map(|line| case(line).expect("three fields")).collect()
}

fn passes_as_natively(module: &str, part: &str, options: &str) {
    let (lab, apart) = (Lab::builder(3).cpus(2).up(), Lab::builder(1).cpus(2).up());
    let (home, native_node) = (lab.node(0), apart.node(0));
    let command = format!("python3 cpython_cases.py {module} report {part} </dev/null");
    [home, native_node].iter().for_each(|node| node.install(&program("cpython_cases.py")));
    let (native, roaming) = (native_node.spawn(&format!("exec {command}")), home.run(options, &command));
    let (mut native, roaming) = (outcomes(native_node, &native), outcomes(home, &roaming));

    native.retain(|_, (outcome, _)| outcome == "passed");
    assert!(!native.is_empty(), "no case passes natively");
    let differences: Vec<_> = (native.keys())
        .filter(|name| !EXCEPTIONS.iter().any(|(exception, _)| name.ends_with(exception)))
        .map(|name| (name, roaming.get(name)))
        .filter(|(_, found)| found.is_none_or(|(outcome, _)| outcome != "passed"))
        .collect();
    assert!(differences.is_empty(), "these pass only natively: {differences:#?}");

    let travel = home.last_travel();
    let (cases, calls, share) = (native.len(), travel.calls_forwarded, travel.share_away() * 100.0);
    println!("{cases} cases, {} moves, {calls} calls from away, {share:.0}% of the CPU time away", travel.moves);
    assert!(travel.moves > 0 && calls > 0, "the job never left: {travel:?}");
}

/// A test for each module, or part of a long one, and each way of running it.
macro_rules! modules {
    ($($name:ident $(= $module:ident[$part:literal])?),+ $(,)?) => {
        $(mod $name {
            fn run(options: &str) {
                let (module, part) = [$((stringify!($module), $part),)? (stringify!($name), "0/1")][0];
                super::passes_as_natively(module, part, options);
            }

            #[test]
            fn away() {
                run("--on n1");
            }

            #[test]
            fn shuffled() {
                run("--shuffle 100");
            }
        })+
    };
}

modules! {
    test_fcntl, test_fork1, test_io, test_mmap, test_os, test_posix, test_pty, test_resource, test_select,
    test_selectors, test_shutil, test_signal, test_socket, test_tempfile, test_threading, test_time, test_wait4,
    test_multiprocessing_fork_a = test_multiprocessing_fork["0/3"],
    test_multiprocessing_fork_b = test_multiprocessing_fork["1/3"],
    test_multiprocessing_fork_c = test_multiprocessing_fork["2/3"],
    long_cases = test_multiprocessing_fork["long"],
    test_subprocess_a = test_subprocess["0/3"],
    test_subprocess_b = test_subprocess["1/3"],
    test_subprocess_c = test_subprocess["2/3"],
}
