//! The rules that weigh a record against the faults of its run.

use super::sample::{KEEPER, PID, Sample, TOKEN, by_overseer, by_process, card};
use crate::entry::{Entry, Kind};
use crate::record::{Fault, Listed, Node, Part};
use crate::rules::Rule::*;
use crate::rules::identity::REFUSED;
use crate::rules::loss::{KILLED, LOST};

fn crash(node: Node) -> Fault {
    Fault::Crash { node, wipe: false }
}

fn cut(one: Node, other: Node) -> Fault {
    Fault::Partition { from: vec![one], to: vec![other], one_way: true }
}

/// Its body stops at 20.6 s.
fn lost_at(time: f64) -> Sample {
    Sample::ending(20.6, time, LOST)
}

#[test]
fn a_loss_reported_after_10_s_is_caught() {
    for fault in [crash(1), Fault::Pause(1), cut(1, 0), Fault::Kill(1, Part::Runner)] {
        let timely = lost_at(30.0).strike(fault.clone(), 20.6, 40.0);
        timely.breaks(&[]);
        assert!((timely.verdict().loss_seconds[0] - 9.4).abs() < 0.01);
        lost_at(30.7).strike(fault, 20.6, 40.0).breaks(&[LossSeenInTime]);
    }
}

#[test]
fn a_later_crash_elsewhere_does_not_excuse_a_late_report() {
    lost_at(35.0)
        .strike(crash(1), 20.6, 40.0)
        .strike(crash(2), 22.0, 23.0)
        .strike(crash(2), 30.0, 31.0)
        .breaks(&[LossSeenInTime]);
}

#[test]
fn the_10_s_start_afresh_when_a_paused_home_wakes() {
    let paused = |time| lost_at(time).strike(crash(1), 20.6, 40.0).strike(Fault::Pause(0), 25.0, 35.0);
    paused(44.0).breaks(&[]);
    paused(46.0).breaks(&[LossSeenInTime]);
}

#[test]
fn a_cut_that_home_mostly_slept_through_does_not_start_the_10_s() {
    let with_body = |time| {
        let slept_through = lost_at(time).strike(cut(0, 1), 20.6, 33.0).strike(Fault::Pause(0), 21.0, 28.0);
        let mut sample = slept_through.strike(Fault::Pause(1), 32.0, 50.0);
        sample.compute(1, 30, 21..33);
        sample
    };
    with_body(41.0).breaks(&[]);
    with_body(44.0).breaks(&[LossSeenInTime]);
}

#[test]
fn a_process_that_sits_out_a_long_cut_is_caught() {
    Sample::new().strike(cut(0, 1), 20.6, 25.0).breaks(&[]);
    Sample::new().strike(cut(0, 1), 20.6, 35.0).breaks(&[LossSeenInTime]);
    let mut with_half_a_move = Sample::new().strike(cut(0, 1), 20.6, 35.0);
    with_half_a_move.compute(2, 31, 25..26);
    with_half_a_move.breaks(&[LossSeenInTime]);
}

/// In both the process is never seen to run again. Only in the first has an exec taken it off its host.
#[test]
fn only_a_body_that_is_still_there_has_sat_out_a_cut() {
    let with_body_until = |scan| {
        let mut sample = Sample::new().strike(cut(0, 1), 20.6, 35.0);
        let last = sample.scans(1)[20].cards.clone();
        sample.scans(1)[21..].iter_mut().for_each(|scan| scan.cards.clear());
        sample.scans(1)[21..scan].iter_mut().for_each(|scan| scan.cards = last.clone());
        sample
    };
    with_body_until(21).breaks(&[]);
    with_body_until(35).breaks(&[LossSeenInTime]);
}

#[test]
fn a_death_that_no_fault_accounts_for_is_caught() {
    lost_at(25.0).breaks(&[NoFalseDeath]);
    lost_at(25.0).strike(Fault::Pause(1), 20.6, 23.0).breaks(&[NoFalseDeath]);
    lost_at(35.0).strike(Fault::Pause(0), 20.6, 34.0).breaks(&[NoFalseDeath]);
    lost_at(25.0).strike(Fault::Kill(1, Part::Daemon), 20.6, 20.6).breaks(&[NoFalseDeath]);
    lost_at(25.0).strike(Fault::FillDisks(1), 20.6, 30.0).breaks(&[NoFalseDeath]);
    lost_at(25.0).strike(crash(2), 17.0, 30.0).breaks(&[NoFalseDeath]);
    lost_at(25.0).strike(cut(1, 2), 20.6, 30.0).breaks(&[NoFalseDeath]);
    lost_at(25.0).strike(Fault::Pause(1), 20.6, 26.0).breaks(&[]);
}

#[test]
fn only_a_dead_keeper_or_the_user_may_kill() {
    Sample::ending(20.6, 21.0, KILLED).breaks(&[NoFalseDeath]);
    Sample::ending(20.6, 21.0, KILLED).strike(crash(1), 20.6, 30.0).breaks(&[NoFalseDeath]);
    Sample::ending(20.6, 21.0, KILLED).strike(Fault::Kill(0, Part::Keeper), 20.6, 20.6).breaks(&[]);
}

/// The keeper of the sample's job is killed at 20.6 s. A second process is born at `born`, and ends by SIGKILL at 23 s.
fn second_is_killed(born: Entry, tracer: Option<u64>) -> Sample {
    let mut sample = Sample::ending(20.6, 21.0, KILLED).strike(Fault::Kill(0, Part::Keeper), 20.6, 20.6);
    sample.insert(Entry { step: 1, subject: TOKEN + 1, value: PID + 1, ..born });
    sample.insert(by_overseer(Kind::Waited, 23.0, PID + 1, KILLED));
    for scan in &mut sample.scans(0)[21..23] {
        scan.listed.extend(tracer.map(|tracer| Listed { pid: PID + 1, tracer, ..Listed::default() }));
    }
    sample
}

#[test]
fn a_dead_keeper_excuses_only_its_own_job() {
    let is_excused = |sample: Sample| !sample.verdict().broken.contains_key(&NoFalseDeath);
    let (own_child, next_job) = (by_process(Kind::Born, 20.55), by_overseer(Kind::Born, 21.2, 0, 0));
    assert!(is_excused(second_is_killed(own_child, None)));
    assert!(!is_excused(second_is_killed(next_job, Some(KEEPER + 100))));
    assert!(!is_excused(second_is_killed(next_job, None)));
}

/// A second process is born at 2 s and lost at 27 s, and no card of it is ever seen. It is at home up to this scan.
fn held_and_lost(until: usize) -> Sample {
    let mut sample = Sample::new();
    sample.insert(Entry { step: 1, ..by_overseer(Kind::Born, 2.0, TOKEN + 1, PID + 1) });
    sample.insert(by_overseer(Kind::Waited, 27.0, PID + 1, LOST));
    for (number, scan) in sample.scans(0).iter_mut().enumerate().take(27).skip(2) {
        scan.listed.push(Listed { pid: PID + 1, native: number < until, ..Listed::default() });
    }
    sample
}

#[test]
fn a_held_newborn_may_be_lost_unseen_only_by_a_fault_just_after_it_left_home() {
    held_and_lost(20).strike(crash(2), 20.0, 40.0).breaks(&[]);
    held_and_lost(20).breaks(&[NoFalseDeath]);
    held_and_lost(16).strike(crash(2), 20.0, 40.0).breaks(&[NoFalseDeath]);
    held_and_lost(22).strike(crash(2), 20.0, 40.0).breaks(&[NoFalseDeath]);
}

#[test]
fn a_pause_or_a_cut_excuses_no_loss_on_another_host() {
    for fault in [Fault::Pause(2), cut(2, 0)] {
        lost_at(21.0).strike(fault.clone(), 19.0, 40.0).breaks(&[NoFalseDeath]);
        held_and_lost(20).strike(fault.clone(), 20.0, 40.0).breaks(&[NoFalseDeath]);
        held_and_lost(27).strike(fault, 20.0, 40.0).breaks(&[NoFalseDeath]);
    }
}

#[test]
fn nor_does_one_of_a_destination_excuse_the_loss_of_a_process_that_ran_on() {
    let with_draft = |from| {
        let mut sample = lost_at(27.0).strike(Fault::Pause(2), from, 40.0);
        let draft = crate::record::Card { ticks: 0, ..card(10.5, 31) };
        sample.scans(2)[10..28].iter_mut().for_each(|scan| scan.cards.push(draft.clone()));
        sample
    };
    with_draft(20.6).breaks(&[]);
    with_draft(17.5).breaks(&[NoFalseDeath]);
}

/// The sample's process, which is on n1, has a child on n2. That is over at home at 27 s, and waited for at `waited`.
fn child_of_a_guest(waited: f64) -> Sample {
    let mut sample = Sample::new();
    sample.insert(Entry { subject: TOKEN + 1, value: PID + 1, ..by_process(Kind::Born, 19.5) });
    sample.insert(Entry { subject: PID + 1, value: LOST, ..by_process(Kind::Waited, waited) });
    for scan in &mut sample.scans(0)[19..27] {
        scan.listed.push(Listed { pid: PID + 1, ..Listed::default() });
    }
    sample.strike(crash(2), 20.6, 40.0)
}

#[test]
fn a_parent_that_is_away_must_see_a_loss_in_time_unless_it_was_struck_itself() {
    child_of_a_guest(30.2).breaks(&[]);
    child_of_a_guest(33.2).breaks(&[LossSeenInTime]);
    child_of_a_guest(33.2).strike(cut(0, 1), 28.0, 32.0).breaks(&[]);
    child_of_a_guest(44.0).strike(cut(0, 1), 28.0, 32.0).breaks(&[]);
    child_of_a_guest(46.0).strike(cut(0, 1), 28.0, 32.0).breaks(&[LossSeenInTime]);
}

#[test]
fn a_crash_of_home_does_not_excuse_an_earlier_hang() {
    let silent_until = |time| {
        let mut sample = Sample::ending(10.6, 59.0, LOST).strike(crash(0), time, 60.0);
        sample.remove(|entry| entry.kind == Kind::Waited);
        sample
    };
    silent_until(35.0).breaks(&[]);
    silent_until(45.0).breaks(&[NeverHangs]);
    silent_until(45.0).strike(Fault::Pause(0), 20.0, 30.0).breaks(&[]);

    let mut waiting = silent_until(45.0);
    waiting.insert(Entry { subject: TOKEN + 1, value: PID + 1, ..by_process(Kind::Born, 10.2) });
    waiting.scans(0)[10..20].iter_mut().for_each(|scan| scan.listed.push(Listed { pid: PID + 1, ..Listed::default() }));
    waiting.breaks(&[]);
}

#[test]
fn a_job_may_be_refused_only_just_after_a_fault_at_home() {
    let refused = || {
        let mut sample = Sample::new();
        sample.insert(by_overseer(Kind::Born, 20.0, TOKEN + 1, PID + 1));
        sample.insert(by_overseer(Kind::Waited, 20.1, PID + 1, REFUSED));
        sample
    };
    refused().strike(Fault::Kill(0, Part::Daemon), 19.9, 19.9).breaks(&[]);
    refused().breaks(&[TrueStatus]);
    refused().strike(Fault::Kill(0, Part::Daemon), 10.0, 10.0).breaks(&[TrueStatus]);
    refused().strike(Fault::Kill(1, Part::Daemon), 19.9, 19.9).breaks(&[TrueStatus]);
}

#[test]
fn a_lost_body_that_runs_on_is_caught() {
    let running_until = |scan| {
        let mut sample = lost_at(27.0).strike(cut(0, 1), 20.6, 40.0);
        sample.compute(1, 30, 21..scan);
        sample
    };
    running_until(27).breaks(&[]);
    running_until(29).breaks(&[StillAfterItsEnd]);
}

#[test]
fn a_body_that_outlives_its_home_by_10_s_is_caught() {
    let running_until = |scan| {
        let mut sample = lost_at(27.0).strike(crash(0), 20.6, 40.0);
        sample.remove(|entry| entry.kind == Kind::Waited);
        sample.compute(1, 30, 21..scan);
        sample
    };
    running_until(30).breaks(&[]);
    running_until(33).breaks(&[StillAfterHomesCrash]);
}

#[test]
fn a_returned_write_that_a_crash_takes_with_it_is_caught() {
    let mut sample = lost_at(27.0).strike(crash(1), 20.6, 40.0);
    sample.remove(|entry| entry.step == 19);
    sample.breaks(&[ReturnedIsWritten]);
}

/// A second process that never sleeps is held at home from 2 s to `end`, while n2 is idle.
fn held_until(end: f64) -> Sample {
    let mut sample = Sample::new();
    sample.0.run.automatic = true;
    sample.insert(Entry { step: 1, ..by_overseer(Kind::Born, 2.0, TOKEN + 1, PID + 1) });
    sample.terminate(TOKEN + 1, PID + 1, end);
    for scan in sample.scans(0).iter_mut().filter(|scan| scan.to < end) {
        scan.listed.push(crate::record::Listed { pid: PID + 1, ..Default::default() });
    }
    sample
}

#[test]
fn work_that_waits_30_s_beside_an_idle_node_is_caught_unless_it_is_exempt() {
    held_until(30.0).breaks(&[]);
    assert_eq!(held_until(30.0).verdict().longest_wait_seconds, 26.0);
    held_until(40.0).breaks(&[NoIdleWaiting]);

    let mut starved = held_until(40.0);
    for node in [0, 2] {
        starved.scans(node).iter_mut().for_each(|scan| scan.runnable = 1);
    }
    starved.breaks(&[]);

    let mut pinned = held_until(40.0);
    pinned.0.run.lanes[0].pinned = true;
    pinned.breaks(&[]);
    assert_eq!(pinned.verdict().pinned_seconds, 36.0);

    let cut_off = held_until(40.0).strike(cut(2, 0), 0.0, 20.0).strike(Fault::Drain(0), 0.0, 20.0);
    cut_off.breaks(&[]);
    assert_eq!(cut_off.verdict().unreachable_seconds, 18.0);
}

/// A second process has threads that never sleep, and computes on n2 from 2 s to 45 s. A third is held at home meanwhile.
/// Each node has two cores, and those of n0 and n1 are taken.
fn beside_threads(threads: u64) -> Sample {
    let mut sample = held_until(45.0);
    sample.0.run.slots = 2;
    sample.insert(Entry { step: threads, ..by_overseer(Kind::Born, 2.0, TOKEN + 2, PID + 2) });
    sample.terminate(TOKEN + 2, PID + 2, 45.0);
    sample.compute(2, 31, 2..45);
    for scan in &mut sample.scans(2)[2..45] {
        (scan.cards[0].token, scan.cards[0].slots[0].returned, scan.runnable) = (TOKEN + 2, 0, 1);
    }
    (0..2).for_each(|node| sample.scans(node).iter_mut().for_each(|scan| scan.runnable = 2));
    sample
}

#[test]
fn a_node_is_idle_while_one_of_its_cores_is() {
    beside_threads(1).breaks(&[NoIdleWaiting]);
    beside_threads(2).breaks(&[]);
    // A process that rests between its steps takes one core at most.
    beside_threads(0).breaks(&[NoIdleWaiting]);
    let mut on_both_cores = beside_threads(0);
    on_both_cores.scans(2)[2..45].iter_mut().for_each(|scan| scan.cards[0].ticks *= 2);
    on_both_cores.breaks(&[]);
}
