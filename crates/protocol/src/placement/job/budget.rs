//! What a job does when its calls saturate its home: it sends no more callers away, and has the chattiest at home.
//!
//! A busy keeper alone is no sign of that, since its calls get cheaper as their batches grow. Nor are guests that wait,
//! which may be sleeping. It takes both.

use std::time::Duration;

use super::process::{CALL_SECONDS, LINK_BYTES_PER_SECOND, Process};
use super::{Policy, Sample};
use crate::local::Destination;

/// The part of the time for which the keeper, or the link, is at work in a home that can do no more.
const FULL: f32 = 0.85;
/// Callers that ask for less of a core than this on average would only queue behind each other if there were more.
const STARVED: f32 = 0.25;
/// A process is a caller if its calls to an idle home would take this part of its CPU time.
const CHATTY: f32 = 0.05;
/// A stop at home costs the keeper as much as this many calls of guests.
const CALLS_PER_STOP: u64 = 4;
/// Chatter is judged over this much CPU time, or calls.
const WINDOW: Duration = Duration::from_millis(25);
/// Saturation is taken to last this long after it was seen, or each lull would send a wave away.
const AFTERMATH: Duration = Duration::from_secs(2);
/// A guest changes places with a worker at home if it calls this many times as much.
const WORTH_A_SWAP: f32 = 4.0;

#[derive(Default)]
pub(super) struct Budget {
    saturated_until: Duration,
    /// What guests have read and written, and their calls, since the last look, and when that was.
    bytes: u64,
    calls: u64,
    looked: Duration,
}

/// The time that a process's calls would take with an idle home, as a part of its CPU time.
#[derive(Clone, Copy, Default)]
pub(super) struct Chatter {
    latest: Option<f32>,
    /// Its CPU time, and the seconds that its calls would have taken, when the window began.
    began: Option<(Duration, f64)>,
}

impl Chatter {
    fn observe(&mut self, sample: &Sample, is_home: bool) {
        // At home, only reads and writes are counted.
        let calls = if is_home { sample.io_calls } else { sample.forwarded_calls };
        let seconds =
            calls as f64 * f64::from(CALL_SECONDS) + sample.io_bytes as f64 / f64::from(LINK_BYTES_PER_SECOND);
        let (cpu_before, seconds_before) = *self.began.get_or_insert((sample.cpu, seconds));
        let (cpu, waiting) = (sample.cpu.saturating_sub(cpu_before), (seconds - seconds_before) as f32);
        if cpu >= WINDOW || waiting >= WINDOW.as_secs_f32() {
            let chatter = waiting / cpu.as_secs_f32().max(1e-6);
            self.latest = Some(if is_home { chatter.max(self.latest.unwrap_or(0.0)) } else { chatter });
            self.began = Some((sample.cpu, seconds));
        }
    }

    /// Its calls are counted in another way from now on.
    pub fn moved(&mut self) {
        self.began = None;
    }

    pub fn value(&self) -> f32 {
        self.latest.unwrap_or(0.0)
    }
}

impl Budget {
    /// To be called before the process takes the sample in.
    pub fn observe(&mut self, process: &mut Process, sample: &Sample) {
        if !process.is_home() {
            self.bytes = self.bytes.saturating_add(sample.io_bytes.saturating_sub(process.last.io_bytes));
            self.calls = self.calls.saturating_add(sample.forwarded_calls.saturating_sub(process.last.forwarded_calls));
        }
        process.chatter.observe(sample, process.is_home());
    }

    pub fn is_saturated(&self, now: Duration) -> bool {
        now < self.saturated_until
    }
}

impl Policy {
    /// `busy`: the part of the time since the last such call for which the keeper's busiest thread wanted a core.
    /// `stops`: how often processes at home stopped for it meanwhile. That work is no reason to keep them there.
    pub fn keeper_was_busy(&mut self, now: Duration, busy: f32, stops: u64) {
        let calls = std::mem::take(&mut self.budget.calls);
        let busy = if stops * CALLS_PER_STOP > calls { 0.0 } else { busy };
        let interval = now.saturating_sub(std::mem::replace(&mut self.budget.looked, now));
        let link = std::mem::take(&mut self.budget.bytes) as f32 / LINK_BYTES_PER_SECOND / interval.as_secs_f32();
        let (count, load) = self.callers().fold((0.0, 0.0), |(count, load), caller| (count + 1.0, load + caller.load));
        if busy.max(link) >= FULL && load < STARVED * count {
            self.budget.saturated_until = now + AFTERMATH;
        }
    }

    /// Marks the processes that would only add to the queue if they left. One that has shown nothing is like its kind.
    pub(super) fn keep_callers(&mut self, now: Duration) {
        let (is_saturated, mut kinds) = (self.budget.is_saturated(now), Vec::new());
        for caller in self.callers().take_while(|_| is_saturated) {
            if !kinds.contains(&caller.kind) {
                kinds.push(caller.kind);
            }
        }
        for process in self.processes.values_mut() {
            let is_caller = match process.chatter.latest {
                Some(CHATTY..) => true,
                Some(_) if !process.polling => false,
                _ => kinds.contains(&process.kind),
            };
            process.kept = is_saturated && is_caller && process.is_home();
        }
    }

    /// A guest with more chatter than this should come home, and so make a quieter worker leave.
    pub(super) fn chatter_worth_a_swap(&self, now: Duration) -> Option<f32> {
        self.budget.is_saturated(now).then_some(())?;
        let can_leave = |process: &&Process| {
            process.is_home() && process.is_busy() && process.worker && !process.kept && !process.pinned
        };
        let quietest =
            self.processes.values().filter(can_leave).map(|process| process.chatter.value()).reduce(f32::min)?;
        // One at a time, and not while the last one's place is still to be cleared.
        let has_room = self.loads().get(&Destination::Home).is_none_or(|load| *load < self.room.cores as f32 + 0.5);
        has_room.then_some(CHATTY.max(WORTH_A_SWAP * quietest))
    }

    fn callers(&self) -> impl Iterator<Item = &Process> {
        let is_caller = |process: &&Process| !process.is_home() && process.is_running() && !process.stopped;
        self.processes.values().filter(is_caller).filter(|process| process.chatter.value() >= CHATTY)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Arrival, Order, Reason};
    use super::*;
    use crate::placement::Room;
    use crate::{NodeId, Pid};

    const ROOT: Pid = Pid(1);
    const STEP: Duration = Duration::from_millis(250);

    /// A process, the part of a core that it gets, and its calls a second.
    type Habit = (i32, f32, u64);

    struct Job {
        policy: Policy,
        now: Duration,
        orders: Vec<Order>,
    }

    impl Job {
        /// Process 2 computes at home, and 3 and 4 are away. All run one program.
        fn new() -> Job {
            let room = Room { cores: 1, available_bytes: 8 << 30, total_bytes: 8 << 30, shortfall: None };
            let policy = Policy::new(Duration::ZERO, ROOT, room, true);
            let mut job = Job { policy, now: Duration::ZERO, orders: Vec::new() };
            (2..5).for_each(|pid| job.start(pid, "caller"));
            for pid in [3, 4] {
                job.policy.moved(job.now, Pid(pid), Destination::Node(NodeId("n1".into())), Arrival::Ordered);
            }
            job
        }

        fn start(&mut self, pid: i32, program: &str) {
            self.policy.exec(self.now, Pid(pid), Some(ROOT), program, Duration::ZERO);
        }

        fn pass(&mut self, seconds: u32, busy: f32, habits: &[Habit]) {
            for _ in 0..4 * seconds {
                self.now += STEP;
                self.policy.sampled(self.now, ROOT, Sample::default());
                for &(pid, rate, calls) in habits {
                    let last = self.policy.get(Pid(pid)).unwrap().last;
                    let (cpu, forwarded_calls) = (last.cpu + STEP.mul_f32(rate), last.forwarded_calls + calls / 4);
                    self.policy.sampled(
                        self.now,
                        Pid(pid),
                        Sample { at: self.now, cpu, forwarded_calls, runnable: rate > 0.5, ..last },
                    );
                }
                self.policy.keeper_was_busy(self.now, busy, 0);
                self.orders.extend(self.policy.poll(self.now));
            }
        }

        fn cores_wanted(&self) -> u32 {
            self.policy.told.as_ref().unwrap().0.wanted
        }
    }

    const QUEUEING: [Habit; 3] = [(2, 1.0, 0), (3, 0.1, 500), (4, 0.1, 900)];

    #[test]
    fn a_saturated_home_keeps_callers_and_says_so_until_it_has_room_again() {
        let mut job = Job::new();
        job.pass(1, 0.0, &[(2, 1.0, 0), (3, 1.0, 5000), (4, 1.0, 5000)]);
        (5..7).for_each(|pid| job.start(pid, "caller"));
        job.pass(1, 0.0, &QUEUEING);
        assert!(job.cores_wanted() > 0, "guests that wait beside an idle keeper are asleep");
        job.pass(1, 1.0, &[(2, 1.0, 0), (3, 0.9, 5000), (4, 0.9, 5000)]);
        assert!(job.cores_wanted() > 0, "a busy keeper keeps up");

        job.pass(1, 1.0, &QUEUEING);
        assert_eq!(job.cores_wanted(), 0);
        assert!(job.policy.why_waiting(job.now, Pid(5)).unwrap().contains("saturated by the job's calls"));
        job.pass(3, 0.3, &QUEUEING);
        assert!(job.cores_wanted() > 0);
    }

    #[test]
    fn the_chattiest_guest_takes_the_place_of_a_quiet_worker() {
        let mut job = Job::new();
        job.pass(4, 1.0, &QUEUEING);
        job.orders.retain(|order| matches!(order, Order::Move(..)));
        assert_eq!(job.orders, [Order::Move(Pid(4), None, Reason::Calls)]);

        job.policy.moved(job.now, Pid(4), Destination::Home, Arrival::Ordered);
        job.pass(3, 1.0, &[(2, 0.51, 0), (3, 0.1, 500), (4, 0.51, 0)]);
        let leaving: Vec<_> =
            job.policy.queue(job.now).iter().map(|one| job.policy.processes[&one.birth].pid).collect();
        assert_eq!(leaving, [Pid(2)]);
    }

    #[test]
    fn reports_that_arrive_together_do_not_inflate_the_jobs_cores() {
        let mut job = Job::new();
        job.pass(1, 0.0, &[(2, 1.0, 0), (3, 1.0, 0), (4, 1.0, 0)]);
        let last = job.policy.get(Pid(3)).unwrap().last;
        job.now += Duration::from_nanos(200);
        job.policy.sampled(job.now, Pid(3), Sample { at: last.at + STEP, cpu: last.cpu + STEP, ..last });
        assert_eq!(job.policy.deal(job.now).cores, 3);
    }
}
