//! Random sequences of calls, with bad pointers, odd lengths and signals, leave the same transcript wherever they run.
//!
//! `FIRST_SEED=1000 SEQUENCES=500 make test ONLY=random_calls::` looks further.

use roam_tests::{Lab, program, seconds};

/// Returns the calls made from away for each step. Most steps make one call that needs home, and some make several.
fn compare_transcripts(options: &str, first_seed: u64, sequences: u64) -> f64 {
    let setting = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().expect("a number"));
    let command = format!("random_calls {} {}", setting("FIRST_SEED", first_seed), setting("SEQUENCES", sequences));
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    home.install(&program("random_calls"));
    let (native, roaming) = (home.shell(&command).ok(), home.run(options, &command).wait_at_most(seconds(540)).ok());

    let mut sequence = "";
    for (expected, found) in native.lines().zip(roaming.lines()) {
        sequence = if expected.starts_with("sequence") { expected } else { sequence };
        assert_eq!(found, expected, "in {sequence}");
    }
    assert_eq!(roaming.len(), native.len());
    home.last_travel().calls_forwarded as f64 / native.lines().count() as f64
}

#[test]
fn leave_the_native_transcript_away() {
    assert!(compare_transcripts("--on n1", 0, 100) > 0.9);
}

#[test]
fn leave_the_native_transcript_when_moved_at_every_call() {
    assert!(compare_transcripts("--shuffle 0", 100, 4) > 0.9);
}
