//! The seeded simulation of the hand-off, the lease and the clock. `ROAM_SEEDS=7..8` runs other seeds.

use std::ops::Range;

use roam_sim::handoff::Flaw;
use roam_sim::handoff::timed::{Tally, run};

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("ROAM_SEEDS") else { return 0..10_000 };
    let (first, end) = text.split_once("..").expect("FIRST..END");
    first.parse().expect("a number")..end.parse().expect("a number")
}

#[test]
fn every_seed_is_safe_and_recovers() {
    let (mut total, mut findings) = (Tally::default(), Vec::new());
    for seed in seeds() {
        match run(seed, None) {
            Ok(tally) => {
                total.writes += tally.writes;
                total.moves += tally.moves;
                total.lapses += tally.lapses;
                total.lost += tally.lost;
                total.slowest_verdict_ns = total.slowest_verdict_ns.max(tally.slowest_verdict_ns);
            }
            Err(finding) => findings.push(finding),
        }
    }
    println!("{total:?}");
    assert!(findings.is_empty(), "{} findings, first {:#?}", findings.len(), &findings[..findings.len().min(10)]);
    assert!(seeds().count() < 100 || total.lapses > total.lost && total.lost > 0, "the seeds were too tame");
}

/// These found a margin for drift that was too small, a lead that was never reined in, and a return that did not wait.
#[test]
fn the_seeds_that_once_failed_pass() {
    for seed in [7443, 9277, 20160, 37389, 43385, 49477, 59896, 64311] {
        run(seed, None).unwrap();
    }
}

#[test]
fn each_flaw_is_found() {
    use Flaw::*;
    for flaw in [NoSequenceCheck, OldCopyRuns, FinishedCallForgotten, AnyGreetingWins, OldBytesCount, OldRequestGranted]
    {
        let finding = (0..100_000).find_map(|seed| run(seed, Some(flaw)).err());
        println!("{flaw:?}: {}", finding.unwrap_or_else(|| panic!("{flaw:?} went unnoticed")));
    }
}
