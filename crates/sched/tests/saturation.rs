//! A job with one large host, and a keeper that never rests. Its guests of one program do little but wait for that.

use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::placement::{Grant, Outlook, Vacancy};
use roam_protocol::{NodeId, Pid};
use roam_sched::job::{Arrival, Mode, Order, Sample, Scheduler};

const STEP: Duration = Duration::from_millis(100);
const PLENTY_BYTES: u64 = 1 << 40;
const CALLER: &str = "caller";
const COMPUTER: &str = "computer";

struct Process {
    program: &'static str,
    is_away: bool,
    sample: Sample,
}

struct Job {
    scheduler: Scheduler,
    now: Duration,
    host_cores: u32,
    /// Each guest gets half a core.
    is_host_shared: bool,
    /// What a process at home reads in each step, and what it keeps of that.
    read_bytes: u64,
    kept_bytes: u64,
    /// Their PIDs begin at 1.
    processes: Vec<Process>,
}

impl Job {
    fn new() -> Job {
        let scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, 1, PLENTY_BYTES);
        Job {
            scheduler,
            now: Duration::ZERO,
            host_cores: u32::MAX,
            is_host_shared: false,
            read_bytes: 0,
            kept_bytes: 0,
            processes: Vec::new(),
        }
    }

    /// Returns how many of them have left after five seconds.
    fn start(&mut self, count: usize, program: &'static str) -> usize {
        for _ in 0..count {
            self.processes.push(Process { program, is_away: false, sample: Sample::default() });
            self.scheduler.exec(self.now, Pid(self.processes.len() as i32), None, program, Duration::ZERO);
        }
        (0..50).for_each(|_| self.step());
        self.processes.iter().rev().take(count).filter(|process| process.is_away).count()
    }

    fn step(&mut self) {
        self.now += STEP;
        let (now, scheduler) = (self.now, &mut self.scheduler);
        for (pid, Process { program, is_away, sample }) in (1..).map(Pid).zip(&mut self.processes) {
            let waiting = STEP.mul_f32(if *is_away && *program == CALLER { 0.98 } else { 0.0 });
            if !scheduler.is_held(pid) {
                (sample.cpu, sample.waited) = (
                    sample.cpu + (STEP - waiting) / if *is_away && self.is_host_shared { 2 } else { 1 },
                    sample.waited + waiting,
                );
                if !*is_away {
                    sample.io_bytes += self.read_bytes;
                    sample.resident_bytes += self.kept_bytes;
                }
                scheduler.sampled(pid, Sample { at: now, runnable: 1, ..*sample });
            }
        }
        scheduler.sampled_keeper(now, now);
        let host =
            Vacancy { host: NodeId("host".into()), spare_cores: 99, borrowed_cores: 0, free_bytes: PLENTY_BYTES };
        scheduler.advised(Outlook { share: 999, vacancies: vec![host], host_cores: 999, ..Outlook::default() });
        for order in scheduler.poll(now) {
            match order {
                Order::Move(pid, place, _) => {
                    self.processes[pid.0 as usize - 1].is_away = place != Destination::Home;
                    scheduler.moved(now, pid, place, Arrival::Ordered);
                }
                Order::Claim(place, claim) => {
                    let cores = if place == Destination::Home { 1 } else { claim.cores.min(self.host_cores) };
                    let grant = Grant { cores, bytes: PLENTY_BYTES, most_bytes: PLENTY_BYTES, ..Grant::default() };
                    scheduler.answered(now, place, Some(grant));
                }
                _ => {}
            }
        }
    }
}

#[test]
fn processes_that_make_few_calls_leave_a_saturated_home() {
    let mut job = Job::new();
    assert!(job.start(40, CALLER) >= 38);
    assert!(job.start(10, COMPUTER) >= 8);
}

#[test]
fn a_core_that_falls_idle_is_filled_without_a_review() {
    let mut job = Job { host_cores: 8, ..Job::new() };
    job.start(400, COMPUTER);
    let guests = (1..).map(Pid).zip(&job.processes).filter(|(_, process)| process.is_away);
    guests.for_each(|(pid, process)| job.scheduler.ended(job.now, pid, process.sample.cpu));
    assert!(!job.scheduler.is_review_due(job.now));
    assert_eq!(job.scheduler.top_up(job.now).iter().filter(|order| matches!(order, Order::Move(..))).count(), 8);
    assert_eq!(job.scheduler.top_up(job.now), []);
}

#[test]
fn a_younger_sibling_waits_while_a_replay_needs_its_core() {
    let mut job = Job { host_cores: 1, ..Job::new() };
    job.start(1, COMPUTER);
    (0..300).for_each(|_| job.step());
    assert_eq!(job.start(20, COMPUTER), 1);
    let guest = Pid(1 + job.processes.iter().position(|process| process.is_away).unwrap() as i32);
    (job.processes[0].is_away, job.processes[0].sample.is_replaying) = (true, true);
    job.scheduler.moved(job.now, Pid(1), Destination::Node(NodeId("host".into())), Arrival::Ordered);
    job.is_host_shared = true;
    (0..20).for_each(|_| job.step());
    assert!(job.scheduler.is_held(guest) && !job.scheduler.is_held(Pid(1)));
}

#[test]
fn no_more_callers_leave_although_most_guests_only_compute() {
    let mut job = Job::new();
    assert!(job.start(40, COMPUTER) >= 38 && job.start(10, CALLER) >= 8);
    assert_eq!(job.start(10, CALLER), 0);
    assert!(job.scheduler.why_waiting(job.now, Pid(55)).is_some_and(|why| why.contains("saturated")));
}

#[test]
fn callers_come_home_if_a_sibling_there_keeps_reading_but_not_if_it_is_loading_its_input() {
    assert_eq!(Job { read_bytes: 8 << 20, ..Job::new() }.start(20, CALLER), 0);
    assert!(Job { read_bytes: 8 << 20, kept_bytes: 8 << 20, ..Job::new() }.start(20, CALLER) >= 18);
}
