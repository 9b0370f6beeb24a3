//! The short, repeatable part of fuzzing.

use std::fs;
use std::path::Path;

use roam_fuzz::{TARGETS, likely_input};

const INPUTS: usize = 5000;

#[test]
fn every_target_survives_a_fixed_series_of_inputs() {
    for (name, target) in TARGETS {
        let mut random = fastrand::Rng::with_seed(1);
        let decoded = (0..INPUTS).filter_map(|_| target(&likely_input(&mut random))).count();
        println!("{name}: {decoded} of {INPUTS} inputs got past the decoder");
        assert!(decoded >= INPUTS / 100, "too few inputs of {name} got anywhere to prove anything");
    }
}

/// Each `inputs/TARGET-WHAT` has caught a bug, real or planted, or is a start that the fuzzer would not find by itself.
#[test]
fn every_target_survives_its_kept_inputs() {
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("inputs")).unwrap().flatten() {
        let file = entry.file_name().into_string().unwrap();
        let (_, target) = TARGETS.iter().find(|(name, _)| file.starts_with(&format!("{name}-"))).expect("a target");
        println!("{file}");
        target(&fs::read(entry.path()).unwrap());
    }
}
