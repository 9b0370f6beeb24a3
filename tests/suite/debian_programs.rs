//! Programs from Debian's packages that use threads and processes give their native results, and really compute away.

use roam_tests::{Lab, program, seconds};

fn computes_away_exactly(name: &str) {
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    home.install(&program(name));
    let native = home.exec(&[name]);
    assert_ne!(native.ok(), "");
    let run = |options| {
        let outcome = home.run(options, name).wait_at_most(seconds(400));
        assert_eq!((outcome.ok(), &outcome.stderr), (native.ok(), &native.stderr), "under {options}");
        let travel = home.last_travel();
        println!("{options}: {:.1}% away, {travel:?}", travel.share_away() * 100.0);
        travel
    };

    // Stricter than the workers' own time, since what deputies spend on calls and moves counts as time at home.
    assert!(run("--on n1").share_away() >= 0.9);
    let shuffled = run("--shuffle 50");
    assert!(shuffled.moves >= 5 && shuffled.share_away() >= 0.25);
}

#[test]
fn openmp_in_c() {
    computes_away_exactly("openmp_heat");
}

#[test]
fn openmp_in_fortran() {
    computes_away_exactly("openmp_sphere");
}

#[test]
fn xz_with_four_threads() {
    computes_away_exactly("xz.sh");
}

#[test]
fn node_with_workers() {
    computes_away_exactly("node.js");
}

#[test]
fn perl_with_fork() {
    computes_away_exactly("perl.pl");
}

#[test]
fn parallel_make() {
    computes_away_exactly("parallel_make.sh");
}

#[test]
fn java() {
    computes_away_exactly("java.sh");
}

#[test]
fn lammps() {
    computes_away_exactly("lammps.sh");
}
