//! The checker can fail: each rule catches a record that is spoilt in one way, and lets its innocent twin pass.

mod faults;
mod recovery;
mod sample;

use super::Rule::*;
use crate::entry::{Entry, Kind};
use crate::record::Fault;
use sample::{OVERSEER_PID, PID, Sample, TOKEN, by_overseer, by_process, card, clocks};

fn spoilt(spoil: impl FnOnce(&mut Sample)) -> Sample {
    let mut sample = Sample::new();
    spoil(&mut sample);
    sample
}

#[test]
fn a_faultless_run_breaks_nothing() {
    Sample::new().breaks(&[]);
}

#[test]
fn a_step_taken_by_two_copies_is_caught() {
    let mut second = card(20.5, 31);
    spoilt(|it| it.scans(2)[20].cards.push(second.clone())).breaks(&[]);
    second.slots[0].mark += 1;
    spoilt(|it| it.scans(2)[20].cards.push(second)).breaks(&[OneHistory]);
}

#[test]
fn two_copies_gaining_cpu_time_are_caught_but_a_copy_being_filled_is_not() {
    spoilt(|it| it.compute(2, 31, 20..22)).breaks(&[OneCopyRuns]);
    spoilt(|it| it.compute(0, PID, 20..22)).breaks(&[OneCopyRuns]);
    let filling = |it: &mut Sample| {
        for scan in &mut it.scans(2)[20..25] {
            scan.cards.push(crate::record::Card { ticks: 0, ..card(scan.from, 31) });
        }
    };
    spoilt(filling).breaks(&[]);
}

#[test]
fn memory_that_stays_on_a_host_is_caught() {
    spoilt(|it| it.scans(2)[59].blanks.push(Default::default())).breaks(&[NothingLeftBehind]);
    spoilt(|it| it.scans(1)[50..].iter_mut().for_each(|scan| scan.cards.push(card(49.5, 30))))
        .breaks(&[NothingLeftBehind]);
}

#[test]
fn output_that_is_doubled_missing_or_out_of_order_is_caught() {
    let doubled = spoilt(|it| {
        let again = *it.step(9);
        it.insert(again);
    });
    doubled.breaks(&[OnceAndInOrder]);
    spoilt(|it| it.remove(|entry| entry.step == 9)).breaks(&[OnceAndInOrder, ReturnedIsWritten]);
    assert!(spoilt(|it| it.log().swap(9, 10)).verdict().broken.contains_key(&OnceAndInOrder));
}

#[test]
fn a_write_that_returns_before_it_is_at_home_is_caught() {
    spoilt(|it| *it.scans(0)[21].logs.get_mut("lane").unwrap() -= 2).breaks(&[ReturnedIsWritten]);
}

#[test]
fn a_missing_last_write_is_caught() {
    spoilt(|it| it.remove(|entry| entry.kind == Kind::Step && entry.step == 49)).breaks(&[ReturnedIsWritten]);
}

#[test]
fn output_after_the_parents_wait_is_caught() {
    let late = spoilt(|it| {
        let last = it.log().len() - 1;
        it.log().swap(last - 1, last);
    });
    late.breaks(&[SilentAfterItsEnd]);
}

#[test]
fn a_failed_call_and_garbage_are_caught() {
    spoilt(|it| it.insert(by_process(Kind::Complaint, 9.2))).breaks(&[NoSurprises]);
    spoilt(|it| it.log().push(Entry::parse(&[0; 50]))).breaks(&[NoSurprises]);
}

#[test]
fn a_wrong_pid_thread_id_parent_or_host_name_is_caught() {
    spoilt(|it| it.step(9).pid += 1).breaks(&[HomesIdentity]);
    spoilt(|it| it.step(9).tid += 1).breaks(&[HomesIdentity]);
    spoilt(|it| it.step(9).parent = 1).breaks(&[HomesIdentity]);
    spoilt(|it| it.step(9).host += 1).breaks(&[HomesIdentity]);
}

#[test]
fn a_process_that_ps_misses_or_misnames_is_caught() {
    spoilt(|it| it.scans(0)[20].listed.clear()).breaks(&[ListedAtHome]);
    spoilt(|it| it.scans(0)[20].listed[0].ended = true).breaks(&[ListedAtHome]);
    spoilt(|it| it.scans(0)[20].listed[0].alias = Some("stub".into())).breaks(&[ListedAtHome]);
}

/// Two signals are sent, at 9.1 s and 9.2 s.
fn signalled(got: &[u64], sender: u64, at: f64) -> Sample {
    spoilt(|it| {
        for step in [1, 2] {
            it.insert(Entry { step, ..by_overseer(Kind::Sent, 9.0 + step as f64 / 10.0, TOKEN, 34) });
        }
        got.iter().for_each(|step| it.insert(Entry { step: *step, subject: sender, ..by_process(Kind::Got, at) }));
    })
}

#[test]
fn signals_that_are_lost_doubled_reordered_or_forged_are_caught() {
    signalled(&[1, 2], OVERSEER_PID, 9.3).breaks(&[]);
    for got in [&[1][..], &[1, 1, 2], &[2, 1], &[1, 2, 3]] {
        signalled(got, OVERSEER_PID, 9.3).breaks(&[SignalsArrive]);
    }
    signalled(&[1, 2], 0, 9.3).breaks(&[SignalsArrive]);
    spoilt(|it| it.insert(by_overseer(Kind::Sent, 9.1, TOKEN, 15))).breaks(&[SignalsArrive]);
}

#[test]
fn a_late_handler_is_caught_unless_a_fault_or_a_flood_is_in_the_way() {
    let handled_at = |time| signalled(&[1, 2], OVERSEER_PID, time);
    handled_at(18.3).breaks(&[]);
    handled_at(20.3).breaks(&[SignalsArrive]);
    handled_at(20.3).strike(Fault::Pause(1), 10.0, 15.0).breaks(&[]);
    handled_at(30.3).strike(Fault::Pause(1), 10.0, 15.0).breaks(&[SignalsArrive]);
    let mut flooded = handled_at(20.3);
    flooded.0.run.flooded = true;
    flooded.breaks(&[]);
}

#[test]
fn a_status_that_nothing_caused_is_caught() {
    spoilt(|it| it.log().last_mut().unwrap().value = 0).breaks(&[TrueStatus]);
    let mut terminated = Sample::ending(20.2, 20.3, 143);
    terminated.breaks(&[TrueStatus]);
    terminated.insert(by_overseer(Kind::Sent, 20.1, TOKEN, 15));
    terminated.breaks(&[]);
}

#[test]
fn any_clock_that_runs_backward_is_caught() {
    spoilt(|it| it.step(9).cpu_ns = 0).breaks(&[NeverBackward]);
    spoilt(|it| it.step(9).value = 1).breaks(&[NeverBackward]);
    for wall_only in [true, false] {
        let mut sample = Sample::new();
        let step = sample.step(9);
        step.told = clocks(0.0);
        step.clocks.wall_ns = if wall_only { clocks(8.9).wall_ns } else { step.clocks.wall_ns };
        step.clocks.monotonic_ns = if wall_only { step.clocks.monotonic_ns } else { clocks(8.9).monotonic_ns };
        sample.breaks(&[NeverBackward]);
    }
}

#[test]
fn a_reading_outside_homes_is_caught() {
    spoilt(|it| it.step(9).told = clocks(10.001)).breaks(&[HomesClock]);
    spoilt(|it| it.step(9).relayed_ns = clocks(9.999).monotonic_ns).breaks(&[HomesClock]);
    spoilt(|it| it.step(9).clocks.wall_ns = clocks(10.6).wall_ns).breaks(&[HomesClock]);
    signalled(&[1, 2], OVERSEER_PID, 9.15).breaks(&[HomesClock]);
}

#[test]
fn a_process_that_is_never_waited_for_is_caught() {
    spoilt(|it| it.remove(|entry| entry.kind == Kind::Waited && entry.subject == PID)).breaks(&[NeverHangs]);
}
