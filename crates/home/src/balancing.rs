//! The job's [`Scheduler`], and the task that samples for it and carries out its orders.
//!
//! The scheduler is the truth about who is held. A process is only told that there is news, and then looks it up.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use roam_faults::Bug;
use roam_protocol::listing::EventKind;
use roam_protocol::local::{Advice, Destination, FromKeeper, KeeperSpec};
use roam_protocol::{NodeId, Peer, Pid};
use roam_sched::job::{Mode, Order, Reason, Scheduler};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::job::Job;
use crate::obstacles;
use crate::record::{Mail, MoveOrder, Record};

/// The scheduler looks at every process whenever it decides. It then lets news gather for this many times as long as that took.
const PAUSE_PER_DECISION: u32 = 8;

pub struct Balancer {
    scheduler: RefCell<Scheduler>,
    /// The job's options say where its processes should be, so the scheduler holds none of them.
    pub is_directed: bool,
    /// The hosts that have answered the job's claims.
    addresses: RefCell<HashMap<NodeId, Peer>>,
    started: Instant,
    stirred: Notify,
    /// As of its last decision: see `Scheduler::is_calm`.
    is_calm: Cell<bool>,
}

impl Balancer {
    pub fn new(spec: &KeeperSpec) -> Self {
        let is_directed = spec.options.on.is_some() || spec.options.shuffle_ms.is_some();
        let mode = match () {
            () if is_directed => Mode::Directed,
            () if !spec.automatic || Bug::NeverSpread.is_planted() => Mode::Manual,
            () if Bug::AtBirthOnly.is_planted() => Mode::AtBirth,
            () => Mode::Automatic,
        };
        let scheduler = RefCell::new(Scheduler::new(Duration::ZERO, spec.root, mode, spec.slots, spec.free_bytes));
        let (addresses, stirred, is_calm) = Default::default();
        Self { scheduler, is_directed, addresses, started: Instant::now(), stirred, is_calm }
    }

    /// Tells the scheduler something. Its orders follow once the keeper has dealt with what else is ready.
    pub fn tell<T>(&self, news: impl FnOnce(&mut Scheduler, Duration) -> T) -> T {
        self.stirred.notify_one();
        self.consult(news)
    }

    /// The same for a birth, an exec or an end. A script has thousands, which can wait for the next tick.
    pub fn tell_of(&self, pid: Pid, news: impl FnOnce(&mut Scheduler, Duration)) {
        self.consult(|scheduler, now| {
            news(scheduler, now);
            if !self.is_calm.get() || scheduler.is_held(pid) {
                self.stirred.notify_one();
            }
        });
    }

    pub fn consult<T>(&self, question: impl FnOnce(&mut Scheduler, Duration) -> T) -> T {
        question(&mut self.scheduler.borrow_mut(), self.started.elapsed())
    }

    pub fn advise(&self, advice: Advice) {
        self.tell(|scheduler, now| match advice {
            Advice::Outlook(outlook) => scheduler.advised(outlook),
            Advice::Prompt(place) => scheduler.prompted(place),
            Advice::Answer { place, host, grant } => {
                self.addresses.borrow_mut().extend(host.map(|host| (host.node.clone(), host)));
                scheduler.answered(now, place, grant);
            }
        });
    }
}

pub async fn balance(job: Rc<Job>) {
    let (balancer, mut last_tick) = (&job.balancer, Instant::now());
    loop {
        tokio::select! {
            biased;
            () = sleep_until(last_tick + balancer.consult(|scheduler, _| scheduler.tick_period())) => {
                let pids = balancer.consult(|scheduler, _| scheduler.to_sample());
                pids.into_iter().filter_map(|pid| job.record(pid)).for_each(|record| sample(&job, &record));
                last_tick = Instant::now();
            }
            () = balancer.stirred.notified() => {}
        }
        let began = Instant::now();
        let (orders, is_calm) = balancer.consult(|scheduler, now| (scheduler.poll(now), scheduler.is_calm()));
        let pause = began.elapsed().min(Duration::from_millis(2)) * PAUSE_PER_DECISION;
        orders.into_iter().for_each(|order| carry_out(&job, order));
        balancer.is_calm.set(is_calm);
        // No timer of the runtime's is finer than this.
        if pause >= Duration::from_millis(1) {
            sleep(pause).await;
        }
    }
}

pub fn sample(job: &Job, record: &Record) {
    job.balancer.consult(|scheduler, _| scheduler.sampled(record.pid, record.sample(job)));
}

fn carry_out(job: &Rc<Job>, order: Order) {
    tracing::trace!(?order);
    match order {
        Order::Hold(pid) | Order::Release(pid) => job.record(pid).iter().for_each(|record| record.post(Mail::Holding)),
        Order::Announce(pid, reason) => {
            let place = job.record(pid).and_then(|record| record.host()).unwrap_or_else(|| job.home().clone());
            job.announce(EventKind::Held, pid, Some(place), None, reason.to_string());
        }
        Order::Move(pid, place, reason) => drop(tokio::task::spawn_local(send_off(job.clone(), pid, place, reason))),
        Order::Claim(place, claim) => job.daemon.send(FromKeeper::Claim(place, claim)),
        Order::Tell(need) => job.daemon.send(FromKeeper::Need(need)),
        Order::CannotFit => crate::condolence::warn_of_memory(job),
    }
}

async fn send_off(job: Rc<Job>, pid: Pid, place: Destination, reason: Reason) {
    let Some(record) = job.record(pid) else { return };
    let seat = async {
        let Destination::Node(node) = &place else { return Ok(None) };
        if record.host().is_none() {
            obstacles::at_a_glance(pid)
                .inspect_err(|_| job.balancer.consult(|scheduler, _| scheduler.must_stay(pid)))?;
        }
        let host = job.balancer.addresses.borrow().get(node).cloned().context("its host's address is unknown")?;
        job.hosts.seat(&job, host, 0).await.map(Some).inspect_err(|_| {
            job.daemon.send(FromKeeper::Avoid(node.clone()));
            job.balancer.tell(|scheduler, now| scheduler.unreachable(now, place.clone()));
        })
    };
    record.post(Mail::Move(MoveOrder { seat: seat.await, reason: reason.to_string(), asker: None }));
}
