//! The checker can fail: it catches a bug planted in roam against each of the five promises.

use std::process::Command;

/// Some of the bugs bite only in a race, which a short run on a small machine may not see.
const MAX_RUNS: u32 = 12;

/// Runs against the binary of `make faulty` must find one of `rules` broken.
#[track_caller]
fn is_caught(bug: &str, run: &str, rules: &[&str]) {
    let mut outputs = String::new();
    for seed in 1..=MAX_RUNS {
        let folder = tempfile::tempdir_in("/var/tmp").unwrap();
        let mut check = Command::new(env!("CARGO_BIN_EXE_roam-check"));
        check.env("ROAM_BIN", roam_tests::faulty_binary()).env("ROAM_PLANTED_BUG", bug);
        check.arg("run").args(run.split(' ')).args(["--nodes=3", "--grace-seconds=5", &format!("--seed={seed}")]);
        let output = check.arg("--record").arg(folder.path().join("record")).output().unwrap();
        outputs += &String::from_utf8_lossy(&[output.stdout, output.stderr].concat());
        if rules.iter().any(|rule| outputs.contains(&format!("BROKEN {rule},"))) {
            return;
        }
    }
    panic!("{bug} went unnoticed:\n{outputs}");
}

#[test]
fn an_old_copy_that_runs_on() {
    is_caught("OldCopyRuns", "churn --seconds=15", &["OneHistory", "OneCopyRuns"]);
}

#[test]
fn a_write_that_is_made_twice() {
    is_caught("RepeatedCall", "churn --seconds=15", &["OnceAndInOrder"]);
}

#[test]
fn a_replay_that_makes_a_write_again() {
    is_caught("ReplayedWrite", "runner-kills --recover --seconds=15 --workers=1", &["OnceAndInOrder"]);
}

#[test]
fn a_replay_that_is_not_compared_with_its_log() {
    is_caught("UncheckedReplay", "runner-kills --recover --rdrand --seconds=15 --workers=1", &["OnePast"]);
}

#[test]
fn a_write_that_returns_early() {
    is_caught("EarlyWrite", "churn --seconds=15", &["ReturnedIsWritten"]);
}

#[test]
fn a_clock_without_its_floor() {
    is_caught("NoClockFloor", "churn --seconds=15", &["NeverBackward", "HomesClock"]);
}

#[test]
fn a_home_that_never_gives_up_a_host() {
    is_caught("NeverLost", "host-pause --seconds=15 --workers=8", &["LossSeenInTime"]);
}

#[test]
fn an_end_that_no_parent_hears_of() {
    is_caught("StuckExit", "churn --seconds=5", &["NeverHangs"]);
}

#[test]
fn a_signal_that_is_dropped() {
    is_caught("LostSignal", "churn --seconds=5", &["SignalsArrive"]);
}

#[test]
fn a_call_that_fails_for_no_reason() {
    is_caught("StrayInterruption", "churn --seconds=5", &["NoSurprises"]);
}

/// The planted losses come with no fault, and a process that writes what `rdrand` gave it cannot be recovered from them.
#[test]
fn bodies_that_die_with_no_fault() {
    is_caught("FrequentLosses", "churn --recover --rdrand --seconds=10 --workers=1", &["NoFalseDeath"]);
}

#[test]
fn work_that_is_never_spread() {
    is_caught("NeverSpread", "balance --seconds=40", &["NoIdleWaiting"]);
}
