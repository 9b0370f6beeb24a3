//! A job whose processes nearly fill a home that has no host.

use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::{Grant, Outlook, Pressure, Vacancy};
use roam_protocol::{NodeId, Pid};
use roam_sched::job::{Arrival, Mode, Order, Sample, Scheduler};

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
        scheduler.to_sample(Duration::MAX).into_iter().for_each(|pid| scheduler.sampled(pid, samples[pid.0 as usize]));
        let used_bytes: u64 = samples.iter().map(|sample| sample.resident_bytes).sum();
        assert!(used_bytes <= HOME_BYTES + (20 << 20), "it has grown to {used_bytes}");
        let vacancy =
            Vacancy { host: NodeId("host".into()), spare_cores: 1, borrowed_cores: 0, free_bytes: HOME_BYTES };
        scheduler.advised(Outlook { share: 2, vacancies: vec![vacancy], host_cores: 1, ..Outlook::default() });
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

/// Each page that it writes is copied, which shows as a fault and not in its size.
#[test]
fn a_parent_that_fills_its_home_by_writing_to_what_it_shares_with_a_child_is_held() {
    let (parent, child, bytes, other_jobs_bytes) = (Pid(0), Pid(1), 400 << 20, 400 << 20);
    let mut scheduler = Scheduler::new(Duration::ZERO, parent, Mode::Automatic, 2, HOME_BYTES);
    let mut sample = Sample { runnable: 1, resident_bytes: bytes, faults: bytes / 4096, ..Sample::default() };
    let mut copied_bytes = 0;
    for step in 1..300 {
        let now = STEP * step;
        if step == 150 {
            scheduler.born(now, child, Some(parent), Destination::Home);
        }
        if !scheduler.is_held(parent) {
            copied_bytes += if step > 200 { 10 << 20 } else { 0 };
            (sample.at, sample.cpu, sample.faults) = (now, sample.cpu + STEP, (bytes + copied_bytes) / 4096);
            scheduler.sampled(parent, sample);
        }
        scheduler.sampled(child, Sample { at: now, resident_bytes: bytes, ..Sample::default() });
        let used_bytes = bytes + copied_bytes + other_jobs_bytes;
        assert!(used_bytes <= HOME_BYTES + (20 << 20), "it has copied {copied_bytes}");
        let most_bytes = HOME_BYTES.saturating_sub(used_bytes);
        let pressure = (most_bytes == 0).then_some(Pressure::Memory);
        let grant = Grant { cores: 2, bytes: most_bytes, most_bytes, other_jobs_bytes, pressure, ..Grant::default() };
        for order in scheduler.poll(now) {
            if let Order::Claim(place, _) = order {
                scheduler.answered(now, place, Some(grant));
            }
        }
    }
    assert!(copied_bytes >= 100 << 20 && scheduler.is_held(parent));
}

const GUEST: Pid = Pid(1);

/// A job with a guest of 200 MB and a small sibling that computes, whose home has 100 MB left.
struct Crowded {
    scheduler: Scheduler,
    now: Duration,
    other_jobs_bytes: u64,
    is_host_draining: bool,
}

impl Crowded {
    fn new(other_jobs_bytes: u64) -> Self {
        let mut scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, 1, HOME_BYTES);
        scheduler.exec(Duration::ZERO, GUEST, None, "program", Duration::ZERO);
        scheduler.moved(Duration::ZERO, GUEST, Destination::Node(NodeId("host".into())), Arrival::Ordered);
        let mut job = Self { scheduler, now: Duration::ZERO, other_jobs_bytes, is_host_draining: false };
        assert_eq!(job.run(3), None);
        job
    }

    /// Returns where the guest is first ordered to go within so many seconds.
    fn run(&mut self, seconds: u32) -> Option<Destination> {
        let (host, spare) = (Destination::Node(NodeId("host".into())), NodeId("spare".into()));
        for _ in 0..10 * seconds {
            self.now += STEP;
            let sample = Sample { at: self.now, cpu: self.now, runnable: 1, ..Sample::default() };
            self.scheduler.sampled(Pid(0), sample);
            self.scheduler.sampled(GUEST, Sample { resident_bytes: 200 << 20, faults: 200 << 8, ..sample });
            let vacancy = Vacancy { host: spare.clone(), spare_cores: 1, borrowed_cores: 0, free_bytes: HOME_BYTES };
            self.scheduler.advised(Outlook { share: 3, vacancies: vec![vacancy], host_cores: 1, ..Outlook::default() });
            for order in self.scheduler.poll(self.now) {
                match order {
                    Order::Move(GUEST, place, _) => return Some(place),
                    Order::Claim(place, _) => {
                        let (bytes, other_jobs_bytes) = if place == Destination::Home {
                            (100 << 20, self.other_jobs_bytes)
                        } else {
                            (HOME_BYTES, 0)
                        };
                        let pressure = (self.is_host_draining && place == host).then_some(Pressure::Drain);
                        let grant = Grant {
                            cores: 1,
                            bytes,
                            most_bytes: bytes,
                            other_jobs_bytes,
                            pressure,
                            ..Grant::default()
                        };
                        self.scheduler.answered(self.now, place, Some(grant));
                    }
                    _ => {}
                }
            }
        }
        None
    }
}

#[test]
fn a_guest_for_which_other_jobs_could_make_no_room_waits_a_minute_although_its_sibling_spins() {
    let mut job = Crowded::new(20 << 20);
    assert!(!job.scheduler.needs_home(job.now, GUEST, 0));
    assert_eq!(job.run(59), None);
    assert_eq!(job.run(2), Some(Destination::Home));
}

#[test]
fn a_guest_for_which_other_jobs_can_make_room_waits_for_them_while_its_sibling_computes() {
    let mut job = Crowded::new(500 << 20);
    assert!(!job.scheduler.needs_home(job.now, GUEST, 0));
    assert_eq!(job.run(200), None);
}

#[test]
fn a_guest_that_would_rather_be_on_its_full_home_keeps_its_order_to_leave_a_draining_host() {
    let mut job = Crowded::new(500 << 20);
    job.is_host_draining = true;
    assert_eq!(job.run(10), Some(Destination::Node(NodeId("spare".into()))));
    assert_eq!(job.scheduler.may_return_at_will(job.now, GUEST), Some(false));
    assert!(job.scheduler.is_to_move(GUEST));
}

/// A pool's workers sleep until they get their tasks. Returns how many then run on a home with four cores.
fn running_once_a_pool_has_woken(allocates: bool) -> usize {
    let (pids, mut now) = ((1..=40).map(Pid), Duration::ZERO);
    let mut scheduler = Scheduler::new(now, Pid(0), Mode::Automatic, 4, 100 * HOME_BYTES);
    for pid in pids.clone() {
        scheduler.born(now, pid, Some(Pid(0)), Destination::Home);
        scheduler.sampled(pid, Sample { at: STEP, ..Sample::default() });
    }
    now += 2 * STEP;
    for pid in pids.clone() {
        assert!(!scheduler.is_held(pid));
        let cpu = if allocates { STEP / 100 } else { STEP };
        scheduler.sampled(pid, Sample { at: now, cpu, runnable: 1, ..Sample::default() });
        if allocates {
            scheduler.allocates(now, pid, GROWN_BYTES);
        }
    }
    if !allocates {
        scheduler.poll(now);
    }
    pids.filter(|pid| !scheduler.is_held(*pid)).count()
}

#[test]
fn workers_that_wake_on_a_busy_home_are_held_before_they_grow() {
    assert_eq!([true, false].map(running_once_a_pool_has_woken), [8, 8]);
}
