//! A job of three busy processes on a home with one core, and a host with one core whose answers and moves the test controls.

use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::{Grant, Outlook, Vacancy};
use roam_protocol::{NodeId, Pid};
use roam_sched::job::{Arrival, Mode, Order, Sample, Scheduler};

const STEP: Duration = Duration::from_millis(100);
const PLENTY_BYTES: u64 = 1 << 40;

/// The parts of its time that a guest computes, and that it spends in short calls home. It is asleep if both are zero.
type Activity = (f32, f32);
const COMPUTING: Activity = (1.0, 0.0);

struct Job {
    scheduler: Scheduler,
    now: Duration,
    samples: [Sample; 3],
    guest: Option<Pid>,
    core_fraction: Option<f32>,
    keeper_cores: f32,
    /// In its last claim on the host.
    claimed_cores: u32,
    /// Whether each process is asleep at every other sample, while a child of it runs.
    runs_commands: bool,
}

fn host() -> Destination {
    Destination::Node(NodeId("host".into()))
}

impl Job {
    fn new(bytes: u64, core_fraction: Option<f32>) -> Job {
        let mut scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, 1, PLENTY_BYTES);
        (1..3).for_each(|pid| scheduler.exec(Duration::ZERO, Pid(pid), None, "program", Duration::ZERO));
        let samples = [Sample { resident_bytes: bytes, faults: bytes / 4096, ..Sample::default() }; 3];
        Job {
            scheduler,
            now: Duration::ZERO,
            samples,
            guest: None,
            core_fraction,
            keeper_cores: 0.0,
            claimed_cores: 0,
            runs_commands: false,
        }
    }

    /// Returns the first move that is ordered within so many seconds.
    fn run(&mut self, seconds: u64, guest: Activity) -> Option<(Pid, Destination)> {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now += STEP;
            for (pid, sample) in (0..).map(Pid).zip(&mut self.samples) {
                let (computing, calling) = if self.guest == Some(pid) { guest } else { (1.0 / 3.0, 0.0) };
                sample.cpu += STEP.mul_f32(computing * self.core_fraction.unwrap_or(1.0));
                sample.waited += STEP.mul_f32(calling);
                (sample.at, sample.runnable) = (self.now, u32::from(computing > 0.0));
                let (child, has_child) =
                    (Pid(pid.0 + 100), self.runs_commands && self.now.as_millis().is_multiple_of(200));
                if has_child {
                    self.scheduler.exec(self.now, child, Some(pid), "command", Duration::ZERO);
                    sample.runnable = 0;
                }
                self.scheduler.sampled(pid, *sample);
                if has_child {
                    self.scheduler.ended(self.now, child, Duration::from_millis(1));
                }
            }
            self.scheduler.sampled_keeper(self.now, self.now.mul_f32(self.keeper_cores));
            let (host, spare_cores) = (NodeId("host".into()), 1 - self.claimed_cores.min(1));
            let vacancies = vec![Vacancy { host, spare_cores, borrowed_cores: 0, free_bytes: PLENTY_BYTES }];
            self.scheduler.advised(Outlook { share: 2, vacancies, host_cores: 1, ..Outlook::default() });
            let mut first_move = None;
            for order in self.scheduler.poll(self.now) {
                match order {
                    Order::Move(pid, place, _) => first_move = first_move.or(Some((pid, place))),
                    Order::Claim(place, claim) => self.grant(place, claim.cores),
                    _ => {}
                }
            }
            if first_move.is_some() {
                return first_move;
            }
        }
        None
    }

    fn grant(&mut self, place: Destination, cores: u32) {
        self.claimed_cores = if place == host() { cores } else { self.claimed_cores };
        let (bytes, most_bytes, core_fraction) = (PLENTY_BYTES, PLENTY_BYTES, self.core_fraction);
        let grant = Grant { cores: cores.min(1), bytes, most_bytes, core_fraction, ..Grant::default() };
        self.scheduler.answered(self.now, place, Some(grant));
    }

    fn send_a_guest(&mut self, move_seconds: u64) {
        let (pid, place) = self.run(30, COMPUTING).expect("a move");
        assert_eq!(self.run(move_seconds, COMPUTING), None);
        self.scheduler.moved(self.now, pid, place, Arrival::Ordered);
        self.guest = Some(pid);
    }
}

#[test]
fn a_move_that_is_stuck_does_not_keep_a_core_from_other_processes() {
    let mut job = Job::new(1 << 20, None);
    let (stuck, _) = job.run(5, COMPUTING).expect("a move");
    let (next, place) = job.run(15, COMPUTING).expect("another move");
    assert!(next != stuck && place == host());
}

#[test]
fn a_held_parent_hears_of_a_lost_child_while_its_own_move_to_that_host_is_stuck() {
    let mut job = Job::new(1 << 20, None);
    job.run(5, COMPUTING).expect("a move");
    job.scheduler.exec(job.now, Pid(3), None, "program", Duration::ZERO);
    job.scheduler.exec(job.now, Pid(4), None, "program", Duration::ZERO);
    let (parent, _) = job.run(15, COMPUTING).expect("another move");
    assert!(job.scheduler.is_held(parent));
    job.scheduler.lost_child(job.now, parent);
    assert!(!job.scheduler.is_held(parent) && job.scheduler.is_to_move(parent));
    job.scheduler.move_failed(job.now, parent);
    assert!(!job.scheduler.is_held(parent));
}

#[test]
fn work_reaches_a_host_within_seconds_of_the_end_of_a_long_cut() {
    let mut job = Job::new(1 << 20, None);
    while job.now < Duration::from_secs(120) {
        let (pid, place) = job.run(4, COMPUTING).expect("another attempt");
        job.scheduler.unreachable(job.now, pid, place);
        job.scheduler.move_failed(job.now, pid);
        assert!(!job.scheduler.why_waiting(job.now, pid).is_some_and(|why| why.contains("must be at home")));
    }
}

#[test]
fn a_guest_keeps_its_core_during_a_slow_call_but_not_during_a_long_sleep() {
    let mut job = Job::new(1 << 20, None);
    job.send_a_guest(0);
    assert_eq!(job.run(3, COMPUTING), None);
    assert_eq!((job.run(2, (0.0, 0.0)), job.claimed_cores), (None, 1));
    assert!(job.run(3, (0.0, 0.0)).is_some());
}

#[test]
fn a_caller_on_a_fraction_of_a_core_is_not_sent_home() {
    let mut job = Job::new(1 << 20, Some(0.01));
    job.send_a_guest(0);
    assert_eq!(job.run(30, (0.85, 0.15)), None);
    let guest = job.guest.expect("a guest");
    assert_eq!(job.scheduler.why_waiting(job.now, guest), None);
}

#[test]
fn a_job_whose_moves_are_slow_waits_longer_before_the_next() {
    let seconds_until_next_move = |move_seconds| {
        let mut job = Job::new(50 << 20, None);
        job.send_a_guest(move_seconds);
        // The job is stopped for a moment and the guest put back, so that home is oversubscribed anew.
        (0..3).for_each(|pid| job.scheduler.set_stopped(Pid(pid), true));
        job.run(1, COMPUTING);
        job.scheduler.moved(job.now, job.guest.take().expect("a guest"), Destination::Home, Arrival::Ordered);
        (0..3).for_each(|pid| job.scheduler.set_stopped(Pid(pid), false));
        let began = job.now;
        job.run(30, COMPUTING).expect("a move");
        (job.now - began).as_secs_f32()
    };
    let (fast, slow) = (seconds_until_next_move(1), seconds_until_next_move(8));
    assert!(fast < 2.0 && slow > 7.0, "{fast} s and {slow} s");
}

#[test]
fn a_slowed_caller_returns_to_a_full_home_but_not_at_once() {
    let mut job = Job::new(1 << 20, None);
    job.send_a_guest(0);
    let left = job.now;
    while let (pid, Destination::Node(_)) = job.run(30, (0.1, 0.9)).expect("a move") {
        job.scheduler.move_failed(job.now, pid);
    }
    assert!((10..15).contains(&(job.now - left).as_secs()), "{:?}", job.now - left);
}

#[test]
fn no_more_processes_leave_a_home_whose_keeper_is_busy_with_calls() {
    for (keeper_cores, is_saturated) in [(0.2, false), (0.95, true)] {
        let mut job = Job { keeper_cores, ..Job::new(1 << 20, None) };
        job.send_a_guest(0);
        let (arrived, mut has_sent_more) = (job.now, false);
        while job.now < arrived + Duration::from_secs(9) {
            let Some((pid, place)) = job.run(1, (0.02, 0.98)) else { continue };
            // The guest's speed is known after its first seconds.
            has_sent_more |= place == host() && job.now > arrived + Duration::from_secs(3);
            job.scheduler.move_failed(job.now, pid);
        }
        assert_eq!(has_sent_more, !is_saturated);
    }
}

#[test]
fn workers_that_are_mostly_seen_waiting_for_their_commands_lack_a_core() {
    let mut job = Job::new(1 << 20, None);
    job.runs_commands = true;
    assert!(job.run(10, COMPUTING).is_some_and(|(pid, place)| pid < Pid(3) && place == host()));
}
