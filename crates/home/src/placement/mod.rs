//! Where the job's processes should be: samples them for the scheduler, and carries out its orders.
//!
//! The scheduler is the truth about who is held. A process is only told that there is news, and then looks it up.
//! A job of many processes has a thread of its own for this.

pub mod evacuation;
pub mod holders;
mod load;
pub mod outage;
pub mod process;
pub mod replay;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::FutureExt;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::listing::EventKind;
use roam_protocol::local::{Destination, FromKeeper};
use roam_sched::job::{Order, Reason};
use tokio::time::{Instant, sleep_until, timeout_at};

use self::load::Load;
use crate::hosts;
use crate::job::Job;
use crate::record::{Mail, MoveOrder};
use crate::trace::obstacles;

/// After a review, news gathers for this many times as long as that took, but no longer than this.
const PAUSE_PER_REVIEW: (u32, Duration) = (8, Duration::from_millis(16));
/// A job with no more processes than this is placed by the keeper's first thread.
const FEW_PROCESSES: usize = 32;
/// Most commands end within this time, and so cost no sample.
const UNSAMPLED: Duration = Duration::from_millis(20);

/// For the job's first process, while the keeper still has root's capabilities.
pub fn fit_brake(job: &Job, root: &Tracee) {
    if job.balancer.consult(|scheduler, _| scheduler.holds_for_memory())
        && let Err(error) = job.tracer.brake.fit(root, roam_os::brake::QUIET_SIGNAL)
    {
        tracing::warn!(%error, "only samples keep this job from filling its home; `roam doctor` says more");
    }
}

pub async fn balance(job: Arc<Job>) {
    let mut rounds = Rounds { last_tick: Instant::now(), rested: None, load: Load::new() };
    allow_growth(&job);
    while job.processes.count() <= FEW_PROCESSES {
        rounds.next(&job).await;
    }
    let (sender, receiver) = std::sync::mpsc::channel::<(Rounds, Arc<Job>)>();
    let thread = tokio::runtime::Builder::new_current_thread().enable_time().build().and_then(|runtime| {
        // A runtime must not be dropped within another, as it would be if there is no thread to be had.
        let runtime = std::mem::ManuallyDrop::new(runtime);
        let run = move || receiver.recv().map(|(rounds, job)| runtime.block_on(rounds.go_on(&job)));
        std::thread::Builder::new().name("roam-placement".to_owned()).spawn(run)
    });
    match thread {
        Ok(_) => drop(sender.send((rounds, job))),
        Err(_) => rounds.go_on(&job).await,
    }
}

struct Rounds {
    last_tick: Instant,
    /// When the pause after the last review is over.
    rested: Option<Instant>,
    load: Load,
}

impl Rounds {
    async fn go_on(mut self, job: &Arc<Job>) {
        loop {
            self.next(job).await;
        }
    }

    /// Waits for a tick or for news, and has the scheduler decide.
    async fn next(&mut self, job: &Arc<Job>) {
        let balancer = &job.balancer;
        let (period, gap) = balancer.consult(|scheduler, _| (scheduler.tick_period(), scheduler.review_gap()));
        let rest = async || {
            if let Some(rested) = self.rested.filter(|rested| Instant::now() < *rested) {
                sleep_until(rested).await
            }
        };
        let tick = async {
            rest().await;
            let _ = timeout_at(self.last_tick + period, job.tracer.brake.engaged()).await;
        };
        if gap.is_zero() {
            rest().await;
        }
        let is_tick = tokio::select! {
            biased;
            () = tick => true,
            () = balancer.news() => false,
        };
        let is_resting = self.rested.is_some_and(|rested| Instant::now() < rested);
        if is_tick || !is_resting && balancer.consult(|scheduler, now| scheduler.is_review_due(now)) {
            self.review(job, is_tick || self.last_tick.elapsed() >= period);
        } else {
            balancer
                .consult(|scheduler, now| scheduler.top_up(now))
                .into_iter()
                .for_each(|order| carry_out(job, order));
        }
    }

    fn review(&mut self, job: &Arc<Job>, is_tick: bool) {
        if is_tick {
            sample(job, self.load.busy_time());
            self.last_tick = Instant::now();
        }
        let (began, orders) = (Instant::now(), job.balancer.review());
        let pause = (began.elapsed() * PAUSE_PER_REVIEW.0).min(PAUSE_PER_REVIEW.1);
        // No timer of the runtime's is finer than this.
        self.rested = (pause >= Duration::from_millis(1)).then(|| Instant::now() + pause);
        orders.into_iter().for_each(|order| carry_out(job, order));
        if is_tick {
            allow_growth(job);
        }
    }
}

fn allow_growth(job: &Job) {
    job.tracer
        .brake
        .allow_half_of(job.balancer.consult(|scheduler, _| scheduler.home_room_bytes()).unwrap_or(u64::MAX));
}

fn sample(job: &Job, busy: Duration) {
    let is_braked = job.tracer.brake.engaged().now_or_never().is_some();
    let unsampled = if is_braked { Duration::ZERO } else { UNSAMPLED };
    let (pids, begun) =
        job.balancer.consult(|scheduler, now| (scheduler.to_sample(now.saturating_sub(unsampled)), now));
    let take = |pid: Pid| Some((pid, job.record(pid)?.sample(job.tracer.is_job_stopped(pid.0))));
    let samples = Vec::from_iter(pids.into_iter().filter_map(take));
    job.balancer.consult(|scheduler, now| {
        samples.into_iter().for_each(|(pid, sample)| scheduler.sampled_at_home(begun, pid, sample));
        scheduler.sampled_keeper(now, busy);
    });
    job.links.overflow.set_free_bytes(job.balancer.part_of_spare_bytes());
}

fn carry_out(job: &Arc<Job>, order: Order) {
    tracing::trace!(?order);
    match order {
        Order::Hold(pid) | Order::Release(pid) => job.record(pid).iter().for_each(|record| record.post(Mail::Holding)),
        Order::Announce(pid, reason) => {
            let place = job.record(pid).and_then(|record| record.host()).unwrap_or_else(|| job.home().clone());
            job.announce(EventKind::Held, pid, Some(place), None, reason.to_string());
        }
        Order::Move(pid, place, reason) => {
            let (first, job) = (job.tracers.first(), job.clone());
            first.run(move || drop(tokio::task::spawn_local(send_off(job, pid, place, reason))));
        }
        Order::Claim(place, claim) => job.daemon.send(FromKeeper::Claim(place, claim)),
        Order::Tell(need) => job.daemon.send(FromKeeper::Need(need)),
        Order::CannotFit => job.reports.terminal.warn_of_memory(&job.processes),
    }
}

async fn send_off(job: Arc<Job>, pid: Pid, place: Destination, reason: Reason) {
    let Some(record) = job.record(pid) else { return };
    let to = async {
        let Destination::Node(node) = &place else { return Ok(None) };
        if !record.is_away() {
            obstacles::foresee(pid, record.is_held_here(), &job.spec)
                .inspect_err(|_| job.balancer.consult(|scheduler, _| scheduler.must_stay(pid)))?;
        }
        let host = job.balancer.address_of(node).context("its host's address is unknown")?;
        hosts::connect(&job, host, hosts::UNDER_GRANT).await.map(Some).inspect_err(|_| {
            job.daemon.send(FromKeeper::Avoid(node.clone()));
            job.balancer.tell(|scheduler, now| scheduler.unreachable(now, pid, place.clone()));
        })
    };
    record.post(Mail::Move(MoveOrder { to: to.await, reason: reason.to_string(), asker: None }));
}
