//! Where a process should be. This decides for a job with `--on` or `--shuffle`, and for any other passes everything on to
//! the scheduler. `process::moving` carries it out.
//!
//! Its process tells it what happens and wakes it when `due`. It asks for a reservation in the background, and the answer comes
//! back through the process's inbox as a `MoveOrder`.

use roam_os::procfs::shared_bytes;
use roam_os::task::Task;
use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use roam_protocol::local::Destination;
use roam_protocol::{NodeId, Pid};
use roam_sched::job::{Arrival, Scheduler};
use tokio::time::Instant;

use crate::hosts;
use crate::job::Job;
use crate::link::ReservedHost;
use crate::record::{Hold, Mail, MoveOrder, Record};
use crate::trace::obstacles;

const FIRST_RETRY: Duration = Duration::from_millis(4);
const LAST_RETRY: Duration = Duration::from_secs(1);
/// A stay this long was worth its moves.
const WORTHWHILE: Duration = Duration::from_millis(100);
/// Under `--shuffle 0`, a call that blocks for this long gets a move in its middle.
const BLOCKED: Duration = Duration::from_millis(1);
/// Under `--shuffle`, one move in this many goes home, so that every kind of move is made.
const SHUFFLE_ROUND: u64 = 4;
const CONFIRMATION_POLL: Duration = Duration::from_millis(2);
const MUCH_SHARED_BYTES: u64 = 16 << 20;
const ACCESSES_PER_MOVE: u32 = 3;
const MOST_SPARED_CALLS: u32 = 16;
/// Under `--shuffle`, a process stays this many times as long as its move took, or moves would crowd out all else.
const STAY_PER_MOVE: u32 = 2;
/// A pool's worker inherits both ends of a queue for tasks and of one for results. They are sought among so many descriptors.
const POOL_PIPES: (usize, usize) = (4, 16);

pub struct Placing {
    job: Arc<Job>,
    record: Arc<Record>,
    pub due: Option<Instant>,
    seeking: bool,
    /// Its user has put it somewhere, or it has outgrown its host. Either outranks the job's options until its next exec.
    ignores_options: bool,
    arrived: Instant,
    /// Grows while attempts to be away keep coming to nothing.
    patience: Duration,
    job_stopped: bool,
    /// When the policy was last asked, it was held or had a turn.
    is_queuing: Cell<bool>,
    /// For `--shuffle 0`: see `signalled`.
    was_signalled: bool,
    signalled_stays: u32,
    accesses: u32,
    spared_calls: u32,
}

impl Placing {
    pub fn new(job: &Arc<Job>, record: &Arc<Record>) -> Self {
        let (job, record, arrived) = (job.clone(), record.clone(), Instant::now());
        Self {
            job,
            record,
            due: None,
            seeking: false,
            ignores_options: false,
            arrived,
            patience: Duration::ZERO,
            job_stopped: false,
            is_queuing: Cell::new(false),
            was_signalled: false,
            signalled_stays: 0,
            accesses: 0,
            spared_calls: 0,
        }
    }

    pub fn born(&mut self) {
        let Record { pid, parent, .. } = *self.record;
        self.job.balancer.tell_of(pid, |policy, now| policy.born(now, pid, parent, self.place()));
        self.fresh();
    }

    pub fn began_program(&mut self) {
        let Record { pid, parent, .. } = *self.record;
        let program = Task::of(pid.0).and_then(|task| task.read_link("exe")).unwrap_or_default();
        let cpu = self.cpu(self.record.cpu_ns_at_home());
        let is_in_pool = !self.job.balancer.is_directed && has_pipes_of_pool(pid);
        self.job.balancer.tell_of(pid, |policy, now| {
            policy.exec(now, pid, parent, &program.to_string_lossy(), cpu);
            if is_in_pool {
                policy.joins_pool(now, pid);
            }
        });
        self.fresh();
    }

    pub fn ended(&self, cpu_ns_at_home: u64) {
        self.job.balancer.tell_of_end(self.record.pid, self.cpu(cpu_ns_at_home));
    }

    /// A process at home or on the move often has questions for the policy, and must not hold up its thread with one.
    pub async fn await_review(&self, is_moving: bool) {
        if is_moving || !self.record.is_away() {
            self.job.balancer.end_of_long_review().await;
        }
    }

    pub fn set_job_stopped(&mut self, stopped: bool) {
        if std::mem::replace(&mut self.job_stopped, stopped) != stopped {
            self.job.balancer.tell(|policy, _| policy.set_stopped(self.record.pid, stopped));
        }
    }

    /// It has a call to make that works only at home. If there is no memory for it, the policy will move it when there is.
    pub fn may_come_home(&self, fills_bytes: u64) -> bool {
        self.job.balancer.tell(|policy, now| policy.needs_home(now, self.record.pid, fills_bytes))
    }

    pub fn could_fit_home(&self, fills_bytes: u64) -> bool {
        self.job.balancer.consult(|policy, now| policy.could_fit_home(now, self.record.pid, fills_bytes))
    }

    /// Whether home has granted the memory for its return. If not, and it asks again, the policy makes room.
    pub async fn may_return(&self) -> bool {
        let is_overdue = self.record.facts.borrow().due_at_home.is_some_and(|due| due <= Instant::now().into_std());
        self.await_verdict(Scheduler::may_return).await || is_overdue
    }

    /// The same if it can go on where it is.
    pub async fn may_return_at_will(&self) -> bool {
        self.await_verdict(Scheduler::may_return_at_will).await
    }

    /// The same for a return that has been ordered. If another process needs it, a refusal is followed by a recall.
    pub async fn may_obey_return(&self, order: &MoveOrder) -> bool {
        self.await_verdict(if self.is_policys(order) { Scheduler::may_return } else { Scheduler::may_return_as_told })
            .await
    }

    /// Whether so much could not be at home even if nothing else were.
    pub fn exceeds_home(&self, bytes: u64) -> bool {
        let home_bytes = self.job.balancer.consult(|policy, _| policy.all_home_bytes());
        let system = rustix::system::sysinfo();
        home_bytes.is_some_and(|home_bytes| bytes > home_bytes + system.totalswap * u64::from(system.mem_unit))
    }

    async fn await_verdict(&self, ask: fn(&mut Scheduler, Duration, Pid) -> Option<bool>) -> bool {
        loop {
            match self.job.balancer.tell(|policy, now| ask(policy, now, self.record.pid)) {
                Some(has_room) => return has_room,
                None => tokio::time::sleep(CONFIRMATION_POLL).await,
            }
        }
    }

    pub fn is_held_on_full_home(&self) -> bool {
        self.job.balancer.consult(|policy, _| policy.is_held_on_full_home(self.record.pid))
    }

    pub fn lacks_memory_at_home(&self) -> bool {
        self.job.balancer.consult(|policy, _| policy.lacks_memory_at_home(self.record.pid))
    }

    pub fn speed_in_place(&self) -> f32 {
        self.job.balancer.consult(|policy, _| policy.speed_in_place(self.record.pid))
    }

    /// It is about to allocate much memory at home. It may have to wait, or to leave, before it fills that.
    /// Returns false if there is no room for all of it.
    pub fn allocates(&self, bytes: u64) -> bool {
        if self.job.balancer.is_directed || self.record.is_away() {
            return true;
        }
        self.job.sample(&self.record);
        self.job.balancer.tell(|policy, now| policy.allocates(now, self.record.pid, bytes));
        self.follow_grant();
        self.job.balancer.consult(|policy, _| policy.do_allocations_fit())
    }

    /// It is about to fill so much memory at home with one call. Returns false if it is held instead.
    pub fn may_fill(&self, bytes: u64) -> bool {
        if self.job.balancer.is_directed {
            return true;
        }
        self.job.sample(&self.record);
        self.job.balancer.tell(|policy, now| policy.fills(now, self.record.pid, bytes));
        self.follow_grant();
        !self.record.is_held_here()
    }

    pub fn follow_grant(&self) {
        self.follow_policy();
        if self.record.is_held_here() {
            self.record.post(Mail::Holding);
        }
    }

    /// Whether it is held at home where natively it would not linger: at its start, or as it wakes.
    pub fn is_held_as_newborn(&self) -> bool {
        self.record.is_held_here() && self.job.balancer.consult(|policy, _| policy.is_held_as_newborn(self.record.pid))
    }

    pub fn is_held_for_core_limit(&self) -> bool {
        self.record.is_held_here()
            && self.job.balancer.consult(|policy, _| policy.is_held_for_core_limit(self.record.pid))
    }

    pub fn has_turn(&self) -> bool {
        let is_plain_guest = self.record.is_away() && !self.is_queuing.get();
        !is_plain_guest && self.job.balancer.consult(|policy, _| policy.has_turn(self.record.pid))
    }

    /// It has a signal to handle, which should not have to wait for a core.
    pub fn wake(&self) {
        self.record.hold.set(None);
        self.job.balancer.tell(|policy, _| policy.woken(self.record.pid));
        self.follow_policy();
    }

    /// Brings the record into line with whether the policy holds it.
    pub fn follow_policy(&self) {
        if !self.job.balancer.is_directed {
            let pid = self.record.pid;
            let (is_held, has_turn, is_short) = self
                .job
                .balancer
                .consult(|policy, _| (policy.is_held(pid), policy.has_turn(pid), policy.has_short_turn(pid)));
            self.record.hold.set(is_held.then_some(Hold::ForRoom));
            self.record.has_turn.set(is_short);
            self.is_queuing.set(is_held || has_turn);
        }
    }

    /// It was just born or has just exec'd, and has not run since.
    fn fresh(&mut self) {
        self.follow_policy();
        (self.ignores_options, self.patience, self.arrived) = (false, Duration::ZERO, Instant::now());
        self.plan();
        if self.is_wanted_away() && !self.record.is_away() {
            self.due = Some(Instant::now());
            self.hold();
        }
    }

    /// `forced`: it came home because it had to.
    pub fn moved(&mut self, by_user: bool, forced: bool) {
        let arrival = match (by_user, forced) {
            (true, _) => Arrival::Chosen,
            (_, true) => Arrival::Recalled,
            _ => Arrival::Ordered,
        };
        // While the policy still has it in its old place, to which the time since the last sample belongs.
        self.job.sample(&self.record);
        let outgrew_host = self.job.balancer.consult(|scheduler, _| scheduler.has_outgrown_host(self.record.pid));
        self.job.balancer.tell(|policy, now| policy.moved(now, self.record.pid, self.place(), arrival));
        let left_bytes = || shared_bytes(self.record.pid.0, MUCH_SHARED_BYTES) + self.record.untouched_file_bytes();
        let shared_bytes = if self.record.is_away() { left_bytes() } else { 0 };
        self.job.balancer.consult(|policy, _| policy.leaves_at_home(self.record.pid, shared_bytes));
        // An exec on the way to the halt has held it for a move, and this was that move.
        self.release_unless_seeking();
        self.follow_policy();
        self.ignores_options |= by_user || outgrew_host;
        if forced && self.arrived.elapsed() < WORTHWHILE {
            self.lose_patience();
        } else if forced {
            self.patience = Duration::ZERO;
        }
        self.arrived = Instant::now();
        self.plan();
        // Or it would make hundreds of calls natively before its next reservation came.
        if self.shuffles_at_calls() && !self.record.is_away() && !forced {
            self.due = Some(Instant::now());
            self.hold();
        }
    }

    /// The move that has just ended lasted this long.
    pub fn took(&mut self, length: Duration) {
        if self.job.spec.options.shuffle_ms.is_some_and(|ms| ms > 0) {
            self.due = self.due.map(|due| due.max(Instant::now() + STAY_PER_MOVE * length));
        }
    }

    /// Its move is failing although its image was taken.
    pub fn failed_on(&self, host: NodeId) {
        self.job.balancer.consult(|policy, now| policy.failed_on(now, self.record.pid, host));
    }

    pub fn refused(&mut self) {
        self.job.balancer.tell(|policy, now| policy.move_failed(now, self.record.pid));
        self.follow_policy();
        self.lose_patience();
        // Under `--on`, the next move of one that is away would be home, whatever room that has.
        let wants_move =
            self.is_wanted_away() && (!self.record.is_away() || self.job.spec.options.shuffle_ms.is_some());
        self.due = wants_move.then(|| Instant::now() + self.patience);
    }

    /// The policy gave this order before something happened that it did not know of.
    pub fn is_stale(&self, order: &MoveOrder) -> bool {
        self.is_policys(order) && !self.job.balancer.consult(|policy, _| policy.is_to_move(self.record.pid))
    }

    pub fn is_policys(&self, order: &MoveOrder) -> bool {
        order.asker.is_none() && !self.job.balancer.is_directed
    }

    /// An order has come, and the process need wait for it no longer.
    pub fn answered(&mut self, order: &MoveOrder) {
        self.seeking &= order.asker.is_some();
        self.release_unless_seeking();
    }

    /// `resumed`: an earlier move interrupted this call.
    pub fn call_begun(&mut self, resumed: bool) {
        if self.shuffles_at_calls() && !resumed && self.spared_calls == 0 {
            self.due = Some(Instant::now() + BLOCKED);
        }
    }

    /// A handler is about to run away. If that happens in every stay, a timer is faster than the moves, and the program
    /// would only ever run handlers. So each further such stay is left alone for more calls.
    pub fn signalled(&mut self) {
        if !std::mem::replace(&mut self.was_signalled, true) {
            self.spared_calls = self.signalled_stays;
            self.signalled_stays = (2 * self.signalled_stays).clamp(1, MOST_SPARED_CALLS);
        }
    }

    /// A move takes a thread back to the start of a clock function, so one that stores its reading in shared memory would
    /// never finish if each access were followed by a move.
    pub fn accesses_shared_memory(&mut self) {
        self.accesses = (self.accesses + 1) % ACCESSES_PER_MOVE;
        self.spared_calls = self.spared_calls.max(u32::from(self.accesses != 0));
    }

    pub fn call_answered(&mut self) {
        if self.spared_calls > 0 {
            self.spared_calls -= 1;
        } else if self.shuffles_at_calls() {
            if !std::mem::take(&mut self.was_signalled) {
                self.signalled_stays = 0;
            }
            self.due = Some(Instant::now());
            self.hold();
        }
    }

    /// Nothing depends on when a process that is running is next shuffled, so that waits until the job's losses have been seen.
    pub fn is_paused(&self) -> bool {
        let is_optional = self.job.spec.options.shuffle_ms.is_some_and(|ms| ms > 0) && self.record.hold.get().is_none();
        is_optional && self.job.losses.are_pressing()
    }

    /// To be called when `due` has come and nothing binds the process to home.
    pub fn act(&mut self) {
        self.due = None;
        if std::mem::replace(&mut self.seeking, true) {
            return;
        }
        let (job, record) = (self.job.clone(), self.record.clone());
        tokio::task::spawn_local(async move {
            let order = seek(&job, &record).await;
            record.post(Mail::Move(order));
        });
    }

    /// Something binds the process to home for now.
    pub fn postpone(&mut self) {
        self.release_unless_seeking();
        self.refused();
    }

    fn place(&self) -> Destination {
        // A replay may run under home's own runner.
        self.record.host().filter(|host| host != self.job.home()).map_or(Destination::Home, Destination::Node)
    }

    fn cpu(&self, ns_at_home: u64) -> Duration {
        Duration::from_nanos(ns_at_home.saturating_add(self.record.away().cpu_ns))
    }

    fn plan(&mut self) {
        let delay = match (self.job.spec.options.shuffle_ms, self.record.host()) {
            (Some(0), Some(_)) | (None, Some(_)) => None,
            (Some(ms), Some(_)) => Some(Duration::from_millis(ms)),
            (ms, None) => Some(Duration::from_millis(ms.unwrap_or(0)).max(self.patience)),
        };
        self.due = delay.filter(|_| self.is_wanted_away()).map(|delay| Instant::now() + delay);
    }

    fn hold(&self) {
        self.record.hold.set((!self.job.balancer.is_room_refused.get()).then_some(Hold::ForMove));
    }

    fn release_unless_seeking(&self) {
        if !self.seeking && self.record.is_held_here() {
            self.record.hold.set(None);
        }
    }

    fn lose_patience(&mut self) {
        self.patience = (2 * self.patience).clamp(FIRST_RETRY, LAST_RETRY);
    }

    fn is_wanted_away(&self) -> bool {
        !self.ignores_options && (wanted_on(&self.job).is_some() || self.job.spec.options.shuffle_ms.is_some())
    }

    pub fn shuffles_at_calls(&self) -> bool {
        !self.ignores_options && self.job.spec.options.shuffle_ms == Some(0)
    }
}

fn has_pipes_of_pool(pid: Pid) -> bool {
    let Ok(task) = Task::of(pid.0) else { return false };
    let is_pipe = |number: &i32| {
        task.read_link(&format!("fd/{number}")).is_ok_and(|target| target.to_string_lossy().starts_with("pipe:"))
    };
    task.descriptors_from(libc::STDERR_FILENO + 1)
        .is_ok_and(|numbers| numbers.take(POOL_PIPES.1).filter(is_pipe).count() >= POOL_PIPES.0)
}

fn wanted_on(job: &Job) -> Option<&NodeId> {
    job.spec.options.on.as_ref().filter(|node| *node != job.home())
}

async fn seek(job: &Arc<Job>, record: &Record) -> MoveOrder {
    let (host, moves) = (record.host(), record.facts.borrow().moves);
    let to = match host {
        None => leave_home(job, record).await.map(Some),
        Some(_) if wanted_on(job).is_some() || moves % SHUFFLE_ROUND == SHUFFLE_ROUND - 1 => Ok(None),
        // With no other host to be had, home will do.
        Some(_) => Ok(hosts::reserve(job, None, host, record.resident_bytes()).await.ok()),
    };
    let reason = match (job.spec.options.shuffle_ms, wanted_on(job)) {
        (None, Some(node)) => format!("its job was started with --on {node}"),
        _ => "its job was started with --shuffle".to_owned(),
    };
    MoveOrder { to, reason, asker: None }
}

async fn leave_home(job: &Arc<Job>, record: &Record) -> anyhow::Result<ReservedHost> {
    obstacles::foresee(record.pid, record.is_held_here(), &job.spec)?;
    let to = hosts::reserve(job, wanted_on(job).cloned(), None, record.resident_bytes()).await;
    job.balancer.is_room_refused.set(to.is_err());
    to
}
