//! The rules under `--recover`.

use super::sample::{PID, Sample, card};
use crate::entry::{Kind, seal};
use crate::record::{Card, Fault, Listing, Slot, Time};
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

#[test]
fn a_body_must_not_sit_out_a_cut_even_if_its_process_is_listed_as_recovering() {
    let cut = || Sample::new().strike(Fault::Partition { from: vec![0], to: vec![1], one_way: false }, 20.6, 35.0);
    listed(cut(), 28.0..36.0).breaks(&[LossSeenInTime]);
    let given_up = |span, until| {
        let mut sample = cut();
        let last = sample.scans(1)[20].cards.clone();
        sample.scans(1)[21..].iter_mut().for_each(|scan| scan.cards.clear());
        sample.scans(1)[21..until].iter_mut().for_each(|scan| scan.cards = last.clone());
        listed(sample, span)
    };
    given_up(28.0..36.0, 35).breaks(&[]);
    given_up(0.0..0.0, 35).breaks(&[LossSeenInTime]);
    given_up(28.0..36.0, 50).breaks(&[LossSeenInTime]);
}

#[test]
fn a_body_may_sit_out_an_outage_if_its_process_is_listed_as_recovering_in_time() {
    let cut = || Sample::new().strike(Fault::Partition { from: vec![0], to: vec![1, 2], one_way: false }, 20.6, 35.0);
    listed(cut(), 28.0..36.0).breaks(&[]);
    listed(cut(), 32.0..36.0).breaks(&[LossSeenInTime]);
    cut().breaks(&[LossSeenInTime]);
}

#[test]
fn a_cut_from_some_nodes_is_an_outage_only_if_it_takes_half_the_hosts_and_is_short() {
    use crate::rules::recovery::is_outage;
    assert!(is_outage(9, 9, 0, 600.0) && is_outage(3, 9, 3, 80.0));
    assert!(!is_outage(3, 9, 4, 20.0) && !is_outage(3, 9, 3, 100.0) && !is_outage(2, 9, 0, 20.0));
}

/// The process writes for the last time at 20 s, computes on n1 from scan 21 to scan 25, and is lost at 26 s.
#[test]
fn a_crash_elsewhere_does_not_excuse_the_loss_of_a_body_that_ran_through_it() {
    let computing_in = |copy| {
        let mut sample = Sample::ending(20.6, 26.0, LOST).strike(Fault::Crash { node: 2, wipe: false }, 20.6, 40.0);
        sample.compute(1, copy, 21..25);
        listed(sample, 0.0..0.0)
    };
    computing_in(30).breaks(&[NoFalseDeath]);
    // A new body may be the replay of one that had just arrived on n2.
    computing_in(31).breaks(&[]);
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

/// Its body on n1 stands still from scan 20 on. Another on n2 writes step 20 at 21 s. The first begins that step too, by `scan`.
fn taken_twice(paused: Time, scan: usize) -> Sample {
    let mut sample = Sample::new().strike(Fault::Pause(1), paused, 26.0);
    sample.scans(2)[21..50].iter_mut().for_each(|scan| scan.cards.push(card(scan.from, 31)));
    let old = sample.scans(1)[20].cards[0].clone();
    let begun = Card { slots: vec![Slot { thread: 0, step: 20, mark: 1000, returned: 19 }], ..old.clone() };
    sample.scans(1)[21..].iter_mut().for_each(|scan| scan.cards.clear());
    for number in 20..28 {
        sample.scans(1)[number].cards = vec![if number < scan { old.clone() } else { begun.clone() }];
    }
    listed(sample, 0.0..0.0)
}

#[test]
fn a_step_may_be_undone_only_if_its_body_had_begun_it_and_been_struck_before_the_replay_wrote_it() {
    taken_twice(20.6, 20).breaks(&[]);
    taken_twice(22.6, 20).breaks(&[OneHistory]);
    taken_twice(20.6, 27).breaks(&[OneHistory]);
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
