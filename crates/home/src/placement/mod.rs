//! Where the job's processes should be: samples them for the scheduler, and carries out its orders.
//!
//! The scheduler is the truth about who is held. A process is only told that there is news, and then looks it up.

pub mod evacuation;
pub mod outage;
pub mod process;
pub mod replay;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::listing::EventKind;
use roam_protocol::local::{Destination, FromKeeper};
use roam_sched::job::{Order, Reason};
use tokio::time::{Instant, sleep, sleep_until};

use crate::hosts;
use crate::job::Job;
use crate::record::{Mail, MoveOrder};
use crate::trace::obstacles;

/// The scheduler looks at every process whenever it decides. It then lets news gather for this many times as long as that took.
const PAUSE_PER_DECISION: u32 = 8;

/// For the job's first process, while the keeper still has root's capabilities.
pub fn fit_brake(job: &Job, root: &Tracee) {
    if job.balancer.consult(|scheduler, _| scheduler.holds_for_memory())
        && let Err(error) = job.tracer.brake.fit(root)
    {
        tracing::warn!(%error, "only samples keep this job from filling its home; `roam doctor` says more");
    }
}

pub async fn balance(job: Arc<Job>) {
    let (balancer, brake, mut last_tick) = (&job.balancer, &job.tracer.brake, Instant::now());
    let allow_growth =
        || brake.allow_half_of(balancer.consult(|scheduler, _| scheduler.home_room_bytes()).unwrap_or(u64::MAX));
    allow_growth();
    loop {
        let is_tick = tokio::select! {
            biased;
            () = sleep_until(last_tick + balancer.consult(|scheduler, _| scheduler.tick_period())) => true,
            () = brake.engaged() => true,
            () = balancer.news() => false,
        };
        if is_tick {
            sample(&job);
            last_tick = Instant::now();
        }
        let began = Instant::now();
        let orders = balancer.decide();
        let pause = began.elapsed().min(Duration::from_millis(2)) * PAUSE_PER_DECISION;
        orders.into_iter().for_each(|order| carry_out(&job, order));
        if is_tick {
            allow_growth();
        }
        // No timer of the runtime's is finer than this.
        if pause >= Duration::from_millis(1) {
            sleep(pause).await;
        }
    }
}

fn sample(job: &Job) {
    let pids = job.balancer.consult(|scheduler, _| scheduler.to_sample());
    pids.into_iter().filter_map(|pid| job.record(pid)).for_each(|record| job.sample(&record));
    let cpu = Duration::from_nanos(roam_os::clock::now_ns(libc::CLOCK_PROCESS_CPUTIME_ID));
    job.balancer.consult(|scheduler, now| scheduler.sampled_keeper(now, cpu));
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
        Order::Move(pid, place, reason) => drop(tokio::task::spawn_local(send_off(job.clone(), pid, place, reason))),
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
            obstacles::at_a_glance(pid, &job.spec)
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
