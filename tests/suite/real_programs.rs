//! Unmodified programs give their native results away and while they are moved about.

use roam_tests::{Lab, program, seconds};

fn gives_native_results(name: &str) {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    home.install(&program(name));
    let native = home.exec(&[name]);
    assert_ne!(native.ok(), "");

    for options in ["--on n1", "--shuffle 20"] {
        let outcome = home.run(options, name).wait_at_most(seconds(300));
        assert_eq!((outcome.ok(), &outcome.stderr), (native.ok(), &native.stderr), "under {options}");
        let travel = home.last_travel();
        travel.assert_was_away(&[]);
        match options {
            "--on n1" => assert!(travel.cpu_seconds_away > travel.cpu_seconds / 2.0, "{travel:?}"),
            _ => assert!(travel.moves >= 5, "{travel:?}"),
        }
    }
}

#[test]
fn a_bash_script_gives_native_results() {
    gives_native_results("shell_features.sh");
}

#[test]
fn coreutils_pipelines_give_native_results() {
    gives_native_results("pipelines.sh");
}

#[test]
fn awk_gives_native_results() {
    gives_native_results("awk.sh");
}

#[test]
fn gzip_gives_native_results() {
    gives_native_results("gzip.sh");
}

#[test]
fn make_with_gcc_gives_native_results() {
    gives_native_results("make.sh");
}

#[test]
fn a_gfortran_program_gives_native_results() {
    gives_native_results("ising");
}

#[test]
fn python_gives_native_results() {
    gives_native_results("python.py");
}
