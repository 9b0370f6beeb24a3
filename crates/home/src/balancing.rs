//! The job's placement [`Policy`], and the task that samples for it and carries out its orders.
//!
//! The policy is the truth about who is held. A process is only told that there is news, and then looks it up.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use roam_faults::Bug;
use roam_os::procfs;
use roam_protocol::Pid;
use roam_protocol::listing::EventKind;
use roam_protocol::local::{Advice, FromKeeper, Grant, KeeperSpec};
use roam_protocol::placement::{Claim, Order, Policy, Reason};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::job::Job;
use crate::obstacles;
use crate::record::{Mail, MoveOrder, Record};

/// The policy looks at every process whenever it decides. With more than a few, it lets news gather in between.
const FEW_PROCESSES: u32 = 600;
const PAUSE_PER_PROCESS: Duration = Duration::from_micros(1);
const EFFORT_WINDOW: Duration = Duration::from_millis(400);

pub struct Balancer {
    /// A job that says where its processes should be has none.
    policy: Option<RefCell<Policy>>,
    started: Instant,
    stirred: Notify,
    /// As of its last decision: see `Policy::is_calm`.
    is_calm: Cell<bool>,
}

impl Balancer {
    pub fn new(spec: &KeeperSpec) -> Self {
        let is_free = spec.options.on.is_none() && spec.options.shuffle_ms.is_none();
        let automatic = spec.automatic && !Bug::NeverSpread.is_planted();
        let policy = is_free.then(|| RefCell::new(Policy::new(Duration::ZERO, spec.root, spec.room, automatic)));
        Self { policy, started: Instant::now(), stirred: Notify::new(), is_calm: Cell::new(false) }
    }

    /// Tells the policy something, if there is one. Its orders follow once the keeper has dealt with what else is ready.
    pub fn tell<T>(&self, news: impl FnOnce(&mut Policy, Duration) -> T) -> Option<T> {
        self.stirred.notify_one();
        self.consult(news)
    }

    /// The same for a birth, an exec or an end. A script has thousands, which can wait for the next tick.
    pub fn tell_of(&self, pid: Pid, news: impl FnOnce(&mut Policy, Duration)) {
        self.consult(|policy, now| {
            news(policy, now);
            if !self.is_calm.get() || policy.is_held(pid) {
                self.stirred.notify_one();
            }
        });
    }

    pub fn consult<T>(&self, question: impl FnOnce(&mut Policy, Duration) -> T) -> Option<T> {
        Some(question(&mut self.policy.as_ref()?.borrow_mut(), self.started.elapsed()))
    }

    /// Hosts repeat themselves, so a large job leaves all but offers to its next tick.
    pub fn advise(&self, advice: Advice, processes: usize) {
        if matches!(advice, Advice::Offer(_)) || processes <= FEW_PROCESSES as usize {
            self.stirred.notify_one();
        }
        self.consult(|policy, now| match advice {
            Advice::Allowance(..) if Bug::AtBirthOnly.is_planted() => {}
            Advice::Offer(offer) if Bug::AtBirthOnly.is_planted() && offer.claim == Claim::Share => {
                policy.decline(offer)
            }
            Advice::Offer(offer) => policy.offered(offer),
            Advice::Room(room) => policy.set_room(room),
            Advice::Allowance(host, allowance) => policy.allowed(now, host, allowance),
        });
    }
}

pub async fn balance(job: Rc<Job>) {
    let (balancer, mut last_tick) = (&job.balancer, Instant::now());
    while let Some(period) = balancer.consult(|policy, now| policy.tick_period(now)) {
        tokio::select! {
            biased;
            () = sleep_until(last_tick + period) => {
                let pids = balancer.consult(|policy, _| policy.to_sample()).unwrap_or_default();
                pids.into_iter().filter_map(|pid| job.record(pid)).for_each(|record| sample(&job, &record));
                last_tick = Instant::now();
            }
            () = balancer.stirred.notified() => {}
        }
        for order in balancer.consult(Policy::poll).unwrap_or_default() {
            carry_out(&job, order);
        }
        balancer.is_calm.set(balancer.consult(|policy, now| policy.is_calm(now)) == Some(true));
        let count = job.processes.borrow().len() as u32;
        if count > FEW_PROCESSES {
            sleep(PAUSE_PER_PROCESS * count).await;
        }
    }
}

/// Tells the policy how busy the keeper is. Time spent waiting for a core counts, since home may be busy with other jobs.
pub async fn watch_effort(job: Rc<Job>) {
    let (mut before, mut then) = (HashMap::new(), Instant::now());
    while job.balancer.policy.is_some() {
        sleep(EFFORT_WINDOW).await;
        let (runnable, interval) = (procfs::own_threads_runnable_ns(), then.elapsed());
        let most_ns = runnable.iter().filter_map(|(tid, ns)| ns.checked_sub(*before.get(tid)?)).max().unwrap_or(0);
        job.balancer.consult(|policy, now| {
            policy.keeper_was_busy(
                now,
                Duration::from_nanos(most_ns).div_duration_f32(interval),
                job.tracer.stops.take(),
            )
        });
        (before, then) = (runnable, Instant::now());
    }
}

pub fn sample(job: &Job, record: &Record) {
    job.balancer.consult(|policy, now| policy.sampled(now, record.pid, record.sample(job)));
}

fn carry_out(job: &Rc<Job>, order: Order) {
    tracing::trace!(?order);
    match order {
        Order::Hold(pid) | Order::Release(pid) => job.record(pid).iter().for_each(|record| record.post(Mail::Holding)),
        Order::Announce(pid, reason) => {
            let place = job.record(pid).and_then(|record| record.host()).unwrap_or_else(|| job.home().clone());
            job.announce(EventKind::Held, pid, Some(place), None, reason.to_string());
        }
        Order::Move(pid, grant, reason) => drop(tokio::task::spawn_local(send_off(job.clone(), pid, grant, reason))),
        Order::Return(grant) => job.daemon.send(FromKeeper::Release(grant)),
        Order::Tell(need) => job.daemon.send(FromKeeper::Need(need)),
    }
}

async fn send_off(job: Rc<Job>, pid: Pid, grant: Option<Grant>, reason: Reason) {
    let Some(record) = job.record(pid) else { return };
    let seat = async {
        let Some(grant) = grant else { return Ok(None) };
        if record.host().is_none() {
            obstacles::at_a_glance(pid)
                .inspect_err(|_| _ = job.balancer.tell(|policy, now| policy.must_stay(now, pid)))?;
        }
        let host = grant.host.node.clone();
        job.hosts.seat(&job, grant).await.map(Some).inspect_err(|_| job.daemon.send(FromKeeper::Avoid(host)))
    };
    record.post(Mail::Move(MoveOrder { seat: seat.await, reason: reason.to_string(), asker: None }));
}
