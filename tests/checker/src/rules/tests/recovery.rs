//! The rules under `--recover`.

use super::sample::{PID, Sample, card};
use crate::entry::{Kind, seal};
use crate::record::{Fault, Listing, Time};
use crate::rules::Rule::*;
use crate::rules::loss::LOST;

const CRASH: Fault = Fault::Crash { node: 1, wipe: false };

/// Home is asked every second, and lists the process as recovering in this span.
fn listed(mut sample: Sample, span: std::ops::Range<Time>) -> Sample {
    let listing = |time: Time| {
        let recovering = span.contains(&time).then_some((PID, 2)).into_iter().collect();
        Listing { home: 0, from: time, to: time + 0.01, recovering }
    };
    sample.0.run.listings = (0..60).map(|second| listing(second as Time + 0.2)).collect();
    sample.0.run.recover = true;
    sample
}

#[test]
fn a_loss_may_come_late_only_at_the_end_of_a_replay_that_began_in_time() {
    let lost = |span| listed(Sample::ending(20.6, 45.0, LOST).strike(CRASH, 20.6, 40.0), span);
    lost(28.0..45.0).breaks(&[]);
    lost(32.0..45.0).breaks(&[RecoveryInTime]);
    lost(28.0..35.0).breaks(&[LossSeenInTime]);
    lost(0.0..0.0).breaks(&[LossSeenInTime, RecoveryInTime]);
    listed(Sample::ending(20.6, 45.0, LOST), 28.0..45.0).breaks(&[NoFalseDeath]);
}

/// The host crashes at 20.6 s, and the process goes on on n2. The last card of the old body has the wrong mark.
fn with_last_mark_undone(step: u64, returned: u64) -> Sample {
    let mut sample = Sample::new().strike(CRASH, 20.6, 40.0);
    sample.scans(2)[21..50].iter_mut().for_each(|scan| scan.cards.push(card(scan.from, 31)));
    let slot = &mut sample.scans(1)[20].cards[0].slots[0];
    (slot.step, slot.returned, slot.mark) = (step, returned, 1000);
    sample
}

#[test]
fn only_the_unwritten_step_of_a_lost_body_may_be_taken_again_with_another_mark() {
    listed(with_last_mark_undone(20, 19), 0.0..0.0).breaks(&[]);
    with_last_mark_undone(20, 19).breaks(&[OneHistory]);
    listed(with_last_mark_undone(19, 19), 0.0..0.0).breaks(&[OneHistory]);
    let mut unharmed = listed(with_last_mark_undone(20, 19), 0.0..0.0);
    unharmed.0.run.blows.clear();
    assert!(unharmed.verdict().broken.contains_key(&OneHistory));
}

#[test]
fn a_process_that_remembers_another_past_is_caught() {
    let remembering = |mark: u64| {
        let mut sample = Sample::new();
        sample.0.scans.values_mut().flatten().for_each(|scan| scan.cards.clear());
        let last = sample.log().iter_mut().rfind(|entry| entry.kind == Kind::Step).expect("a step");
        last.subject |= seal(&[mark]) << 32;
        sample
    };
    remembering(48).breaks(&[]);
    remembering(1000).breaks(&[OnePast]);
}
