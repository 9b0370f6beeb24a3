//! Random programs leave the same transcript wherever they run. `random_calls` makes one call at a time, with bad pointers
//! and odd lengths. `random_threads` has threads and children that wait, transfer and signal at the same time.
//! `random_events` has CPU timers run out, mapped files change their length, and children be signalled and end.
//! `random_opens` has files change under the calls that hosts answer by themselves.
//!
//! `FIRST_SEED=1000 SEQUENCES=500 make test ONLY=random_calls::` repeats what `make check-random` has found.

use std::time::{Instant, SystemTime};

use roam_tests::{Lab, program, seconds};

fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |number| number.parse().expect("a number"))
}

fn compare_transcripts(name: &str, options: &str, first_seed: u64, sequences: u64) {
    let command = format!("{name} {first_seed} {sequences}");
    println!("roam run {options} {command}");
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    home.install(&program(name));
    let (native, roaming) = (home.shell(&command).ok(), home.run(options, &command).wait_at_most(seconds(540)).ok());

    let mut sequence = "";
    for (expected, found) in native.lines().zip(roaming.lines()) {
        sequence = if expected.starts_with("sequence") { expected } else { sequence };
        assert_eq!(found, expected, "in {sequence}");
    }
    assert_eq!(roaming.len(), native.len());
    if !options.is_empty() {
        // Most steps make one call that needs home, and some make several.
        assert!(home.last_travel().calls_forwarded as f64 > 0.9 * native.lines().count() as f64);
    }
}

/// Goes on for `RANDOM_SECONDS`, with seeds that the time of day picks.
fn explore(name: &str, options: &str, batch: u64) {
    let (start, limit) = (Instant::now(), seconds(setting("RANDOM_SECONDS", 600)));
    let first_seed = SystemTime::UNIX_EPOCH.elapsed().expect("the time").as_micros() as u64;
    let seeds = (first_seed..).step_by(batch as usize).take_while(|_| start.elapsed() < limit);
    let batches = seeds.map(|seed| compare_transcripts(name, options, seed, batch)).count() as u64;
    println!("{} sequences without a difference", batches * batch);
}

/// A short test with fixed seeds for each row, and a long one for `make check-random`.
macro_rules! comparisons {
    ($($test:ident: $name:literal, $options:literal, $first_seed:literal, $sequences:literal;)+) => {
        $(#[test]
        fn $test() {
            compare_transcripts($name, $options, setting("FIRST_SEED", $first_seed), setting("SEQUENCES", $sequences));
        })+

        mod new_seeds {
            $(#[test]
            fn $test() {
                super::explore($name, $options, $sequences);
            })+
        }
    };
}

comparisons! {
    leave_the_native_transcript_at_home: "random_calls", "", 200, 100;
    leave_the_native_transcript_away: "random_calls", "--on n1", 0, 100;
    leave_the_native_transcript_when_moved_at_every_call: "random_calls", "--shuffle 0", 100, 4;
    of_threads_leave_the_native_transcript_at_home: "random_threads", "", 0, 60;
    of_threads_leave_the_native_transcript_away: "random_threads", "--on n1", 100, 30;
    of_threads_leave_the_native_transcript_when_moved_by_the_clock: "random_threads", "--shuffle 10", 200, 15;
    of_threads_leave_the_native_transcript_when_moved_at_every_call: "random_threads", "--shuffle 0", 300, 3;
    of_events_leave_the_native_transcript_at_home: "random_events", "", 0, 20;
    of_events_leave_the_native_transcript_away: "random_events", "--on n1", 100, 15;
    of_events_leave_the_native_transcript_when_moved_at_every_call: "random_events", "--shuffle 0", 200, 3;
    of_opens_leave_the_native_transcript_away: "random_opens", "--on n1", 0, 12;
    of_opens_leave_the_native_transcript_when_moved_by_the_clock: "random_opens", "--shuffle 50", 100, 6;
}
