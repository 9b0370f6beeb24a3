//! A job whose processes nearly fill a home that has no host.

use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::{Grant, Outlook, Pressure, Vacancy};
use roam_protocol::{NodeId, Pid};
use roam_sched::job::{Mode, Order, Sample, Scheduler};

const STEP: Duration = Duration::from_millis(100);
const CHILDS_WORK: Duration = Duration::from_secs(2);
const PARENTS: usize = 20;
const HOME_BYTES: u64 = 1000 << 20;
const GROWN_BYTES: u64 = 48 << 20;

fn decide(scheduler: &mut Scheduler, now: Duration, cores: u32, most_bytes: u64) {
    for order in scheduler.poll(now) {
        if let Order::Claim(place, _) = order {
            scheduler.answered(now, place, Some(Grant { cores, bytes: most_bytes, most_bytes, ..Grant::default() }));
        }
    }
}

/// Each grows by a megabyte in each step, and then waits for the others. Its child computes for a while, and then sleeps.
#[test]
fn parents_that_wait_for_each_other_get_the_memory_that_is_kept_for_their_waking() {
    let cores = 2 * PARENTS as u32;
    let mut scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, cores, HOME_BYTES);
    let (parents, children) = ((1..).map(Pid).take(PARENTS), (101..).map(Pid).take(PARENTS));
    for (parent, child) in parents.clone().zip(children.clone()) {
        scheduler.born(Duration::ZERO, parent, Some(Pid(0)), Destination::Home);
        scheduler.born(Duration::ZERO, child, Some(parent), Destination::Home);
    }
    let mut samples = [Sample::default(); PARENTS];
    for now in (1..1200).map(|step| STEP * step) {
        for (parent, sample) in parents.clone().zip(&mut samples) {
            let is_working = sample.resident_bytes < GROWN_BYTES && !scheduler.is_held(parent);
            if is_working {
                (sample.cpu, sample.resident_bytes) = (sample.cpu + STEP, sample.resident_bytes + (1 << 20));
            }
            (sample.at, sample.runnable, sample.faults) = (now, is_working.into(), sample.resident_bytes / 4096);
            scheduler.sampled(parent, *sample);
        }
        let child =
            Sample { at: now, cpu: now.min(CHILDS_WORK), runnable: (now < CHILDS_WORK).into(), ..Sample::default() };
        children.clone().for_each(|pid| scheduler.sampled(pid, child));
        scheduler.sampled(Pid(0), Sample { at: now, ..Sample::default() });
        let most_bytes = HOME_BYTES - samples.iter().map(|sample| sample.resident_bytes).sum::<u64>();
        decide(&mut scheduler, now, cores, most_bytes);
    }
    assert_eq!(samples.map(|sample| sample.resident_bytes), [GROWN_BYTES; PARENTS]);
}

/// Three processes have 200 MB each, and one allocates more than is left. Returns for how long it is held.
fn hold_after_allocating(bytes: u64) -> Duration {
    let (pids, grown_bytes, start) = ([1, 2, 3].map(Pid), 200 << 20, Duration::from_secs(2));
    let mut scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, 4, HOME_BYTES);
    pids.into_iter().for_each(|pid| scheduler.born(Duration::ZERO, pid, Some(Pid(0)), Destination::Home));
    for now in (1..1200).map(|step| STEP * step) {
        let faults = grown_bytes / 4096;
        let sample =
            Sample { at: now, cpu: now, runnable: 1, resident_bytes: grown_bytes, faults, ..Sample::default() };
        for pid in pids {
            if !scheduler.is_held(pid) {
                scheduler.sampled(pid, sample);
            }
        }
        if now == start {
            scheduler.allocates(now, pids[0], bytes);
        }
        if now >= start && !scheduler.is_held(pids[0]) {
            return now - start;
        }
        decide(&mut scheduler, now, 4, HOME_BYTES - 3 * grown_bytes);
    }
    panic!("it is held for good");
}

#[test]
fn an_allocation_that_would_fit_without_its_siblings_waits_for_them_but_not_for_good() {
    let held = hold_after_allocating(500 << 20);
    assert!((10..15).contains(&held.as_secs()), "held for {held:?}");
}

#[test]
fn an_allocation_that_no_wait_would_make_room_for_is_tried_at_once() {
    assert_eq!(hold_after_allocating(2 * HOME_BYTES), Duration::ZERO);
}

#[test]
fn an_allocation_that_is_tried_is_sampled_before_a_fast_core_can_fill_home() {
    let mut scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, 1, HOME_BYTES);
    decide(&mut scheduler, Duration::ZERO, 1, HOME_BYTES);
    scheduler.sampled(Pid(0), Sample { at: STEP, cpu: STEP, runnable: 1, ..Sample::default() });
    scheduler.allocates(STEP, Pid(0), 2 * HOME_BYTES);
    decide(&mut scheduler, STEP, 1, HOME_BYTES);
    assert!(!scheduler.is_held(Pid(0)));
    assert!(scheduler.tick_period().as_secs_f64() * 24e9 < f64::from(32 << 20), "{:?}", scheduler.tick_period());
}

/// A large process is copied while it runs, for seconds.
#[test]
fn a_process_that_fills_its_home_while_it_leaves_is_held() {
    let mut scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, 1, HOME_BYTES);
    scheduler.exec(Duration::ZERO, Pid(1), None, "program", Duration::ZERO);
    let (mut samples, mut leaving) = ([Sample { runnable: 1, ..Sample::default() }; 2], None);
    for now in (1..200).map(|step| STEP * step) {
        for (pid, sample) in (0..).map(Pid).zip(&mut samples).filter(|(pid, _)| !scheduler.is_held(*pid)) {
            sample.resident_bytes += if leaving == Some(pid) { 10 << 20 } else { 0 };
            (sample.at, sample.cpu, sample.faults) = (now, sample.cpu + STEP / 2, sample.resident_bytes / 4096);
        }
        scheduler.to_sample().into_iter().for_each(|pid| scheduler.sampled(pid, samples[pid.0 as usize]));
        let used_bytes: u64 = samples.iter().map(|sample| sample.resident_bytes).sum();
        assert!(used_bytes <= HOME_BYTES + (20 << 20), "it has grown to {used_bytes}");
        let vacancy =
            Vacancy { host: NodeId("host".into()), spare_cores: 1, borrowed_cores: 0, free_bytes: HOME_BYTES };
        scheduler.advised(Outlook { share: 2, vacancies: vec![vacancy], host_cores: 1, shortfall: None });
        for order in scheduler.poll(now) {
            match order {
                Order::Move(pid, ..) => leaving = leaving.or(Some(pid)),
                Order::Claim(place, _) => {
                    let bytes = HOME_BYTES.saturating_sub(used_bytes);
                    let pressure = (bytes == 0 && place == Destination::Home).then_some(Pressure::Memory);
                    let grant = Grant { cores: 1, bytes, most_bytes: bytes, pressure, ..Grant::default() };
                    scheduler.answered(now, place, Some(grant));
                }
                _ => {}
            }
        }
    }
    assert!(leaving.is_some_and(|pid| scheduler.is_held(pid)));
}

#[test]
fn a_reservation_that_could_fill_home_is_sampled_before_a_fast_core_can_touch_it() {
    let mut scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, 1, HOME_BYTES);
    for now in (1..30).map(|step| STEP * step) {
        scheduler.sampled(Pid(0), Sample { at: now, untouched_bytes: Some(2 * HOME_BYTES), ..Sample::default() });
        decide(&mut scheduler, now, 1, HOME_BYTES);
    }
    assert!(scheduler.tick_period().as_secs_f64() * 24e9 < HOME_BYTES as f64 / 2.0, "{:?}", scheduler.tick_period());
}
