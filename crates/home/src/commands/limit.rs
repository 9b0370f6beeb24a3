//! Watches a job for a second, and accounts for every core that its processes wanted and did not get.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use roam_net::guarded::traffic;
use roam_os::clock::now_ns;
use roam_os::procfs::{self, Stat};
use roam_protocol::limits::{Limit, LimitRow, Surroundings};
use roam_protocol::link::Report;
use roam_protocol::timeline::Doing;
use roam_protocol::{Epoch, Pid};
use roam_sched::job::Hindrance;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::verdict::Findings;
use crate::job::Job;
use crate::record::Record;
use crate::trace::views::{self, BlockedCall};

const WATCH: Duration = Duration::from_secs(1);
/// Meanwhile so many deputies are looked at so often, to see whether their calls wait for a pipe, a socket or a disk.
const GLANCES: u32 = 20;
const GLANCED_AT: usize = 32;
/// A process that wants less of a core than this is asleep.
const ASLEEP: f64 = 0.1;
/// Reasons may name files, and so be as many as the processes.
const MOST_REASONS: usize = 20;
const DIRECTED: &str = "it runs where `--on`, `--shuffle` or this node's setting `manual` leaves it";

/// What all of them show at one moment.
struct Moment {
    at: Instant,
    cpu_seconds: f64,
    keeper_ns: u64,
    bytes: u64,
    /// Calls home and moves.
    trips: u64,
    processes: HashMap<Pid, Reading>,
}

struct Reading {
    record: Arc<Record>,
    doing: Doing,
    body: Option<(Epoch, Report)>,
    cpu_ns: u64,
    runnable: u32,
    /// It sleeps on its host, and not because its deputy does. Its call may be on the way.
    may_be_on_link: bool,
}

pub async fn find(job: &Arc<Job>, around: Surroundings) -> Option<LimitRow> {
    // Grants come and go, so this is counted at the same moment as the cluster.
    let own_cores = job.balancer.consult(|policy, _| policy.cores_on_hosts()).min(around.granted_cores);
    let mut findings = watch(job, around, own_cores).await?;
    if 4 * findings.unmeasured > findings.wanting {
        findings = watch(job, around, own_cores).await?;
    }
    let (limit, advice) = findings.verdict();
    Some(LimitRow { job: job.spec.job, cores: findings.cores, limit, pinned: findings.pins, advice })
}

async fn watch(job: &Arc<Job>, around: Surroundings, own_cores: u32) -> Option<Findings> {
    let before = Moment::of(job).await?;
    let away = before.processes.iter().filter(|(_, reading)| reading.body.is_some_and(|(_, it)| it.waited_ns > 0));
    let mut blocked: HashMap<Pid, f64> = away.take(GLANCED_AT).map(|(pid, _)| (*pid, 0.0)).collect();
    for _ in 0..GLANCES {
        sleep(WATCH / GLANCES).await;
        blocked.iter_mut().filter(|(pid, _)| is_in_transfer(**pid)).for_each(|(_, it)| *it += 1.0 / f64::from(GLANCES));
    }
    let mut findings = account(job, &before, &Moment::of(job).await?, &blocked);
    let idle_cores =
        (f64::from(around.idle_cores) + f64::from(own_cores) - findings.cores_filled_away).round().max(0.0);
    findings.lack.limit_waits_to(findings.cores_unused_away + f64::from(around.idle_cores));
    let others_cores = (around.granted_cores - own_cores).min(around.others_cores);
    Some(Findings { around, idle_cores, others_cores, ..findings })
}

/// Tells the job's terminal what limits it, unless nothing does.
pub async fn tell_terminal(job: Arc<Job>, around: Surroundings) {
    match find(&job, around).await {
        None | Some(LimitRow { limit: Limit::None | Limit::TooFewProcesses, .. }) => job.reports.hunger.reset(),
        Some(LimitRow { job: number, cores, advice, .. }) => job
            .reports
            .terminal
            .say(&format!("roam: job {number} gets {cores:.1} cores. {advice} See `roam why --job {number}`.")),
    }
}

impl Moment {
    async fn of(job: &Arc<Job>) -> Option<Self> {
        crate::hosts::refresh_usages(job).await;
        let job = job.clone();
        let read = move || {
            let (at, row, records) = (Instant::now(), job.row(), job.processes.all().into_iter());
            let unstopped = records.filter(|record| !job.tracer.is_job_stopped(record.pid.0));
            Self {
                at,
                cpu_seconds: row.cpu_seconds,
                keeper_ns: now_ns(libc::CLOCK_PROCESS_CPUTIME_ID),
                bytes: traffic().iter().sum(),
                trips: row.calls_forwarded.saturating_add(row.moves),
                processes: unstopped.map(|record| (record.pid, Reading::of(record))).collect(),
            }
        };
        spawn_blocking(read).await.ok()
    }
}

impl Reading {
    fn of(record: Arc<Record>) -> Self {
        let (doing, body) = (record.doing(), record.live().map(|body| (body.epoch, body.report.get())));
        let at_home = |stat| procfs::threads_in(&['R', 't'], record.pid.0, &stat);
        let runnable = match body {
            Some((_, report)) => report.runnable,
            None if doing == Doing::Running => Stat::of_process(record.pid.0).map_or(0, at_home),
            None => 0,
        };
        let is_idle = |deputy: BlockedCall| deputy.returns_to != roam_stub::code::served();
        let may_be_on_link = body.is_some() && runnable == 0 && BlockedCall::of(record.pid).is_some_and(is_idle);
        Self { doing, body, runnable, may_be_on_link, cpu_ns: record.cpu_ns(), record }
    }
}

/// Natively it would wait just the same.
fn is_in_transfer(deputy: Pid) -> bool {
    use libc::*;
    let others = [SYS_write, SYS_writev, SYS_pwrite64, SYS_fsync, SYS_fdatasync, SYS_wait4, SYS_waitid];
    let of_sockets = [SYS_recvfrom, SYS_recvmsg, SYS_sendto, SYS_sendmsg];
    BlockedCall::of(deputy).is_some_and(|call| {
        views::is_read(call.nr as u64) || others.contains(&call.nr) || of_sockets.contains(&call.nr)
    })
}

/// `blocked` has, for some deputies, the part of the time in which they were in a transfer.
fn account(job: &Job, before: &Moment, after: &Moment, blocked: &HashMap<Pid, f64>) -> Findings {
    let seconds = (after.at - before.at).as_secs_f64();
    let per_second = |now: u64, then: u64| now.saturating_sub(then) as f64 / seconds;
    let (hindrances, granted_away, cpu_away, do_hosts_lack_memory) = job.balancer.consult(|policy, now| {
        let hindrances = Vec::from_iter(after.processes.keys().map(|pid| policy.hindrance(now, *pid)));
        (hindrances, policy.cores_on_hosts(), policy.cpu_on_hosts(), policy.do_hosts_lack_memory())
    });
    let mut found = Findings {
        home_slots: job.spec.slots,
        max_cores: job.reports.max_cores(),
        is_stopped: after.processes.is_empty() && !job.processes.is_empty(),
        do_hosts_lack_memory,
        cores: (after.cpu_seconds - before.cpu_seconds).max(0.0) / seconds,
        keeper_cores: per_second(after.keeper_ns, before.keeper_ns) / 1e9,
        bytes_per_second: per_second(after.bytes, before.bytes),
        trips_per_second: per_second(after.trips, before.trips),
        ..Findings::default()
    };
    let (mut wanted_away, mut old_cores, mut newborns) = (0.0, 0.0, 0.0);
    let (mut got_away, mut glanced_waits, mut native_waits) = (0.0, 0.0, 0.0);
    for ((pid, now), hindrance) in after.processes.iter().zip(hindrances) {
        let then = before.processes.get(pid).filter(|then| Arc::ptr_eq(&then.record, &now.record));
        let got = then.map_or(0.0, |then| per_second(now.cpu_ns, then.cpu_ns) / 1e9);
        let threads = f64::from(then.map_or(0, |then| then.runnable.min(now.runnable)));
        let (lacked, waited) = match (now.doing, now.body, then.and_then(|then| then.body)) {
            (Doing::Held, ..) => (1.0, 0.0),
            (Doing::Moving, ..) => (0.0, 0.0),
            (_, Some((_, report)), _) if report.is_paused => (1.0, 0.0),
            (_, Some((epoch, report)), Some((same, earlier))) if epoch == same => lack_away(&earlier, &report, threads),
            (_, Some(_), _) => (0.0, 0.0),
            (_, None, _) => ((threads - got).max(0.0), 0.0),
        };
        old_cores += got;
        found.lack.waits += waited;
        if let Some(blocked) = blocked.get(pid) {
            (glanced_waits, native_waits) = (glanced_waits + waited, native_waits + waited.min(*blocked));
        }
        if now.doing == Doing::Moving {
            (found.lack.moving, wanted_away) = (found.lack.moving + 1.0, wanted_away + 1.0);
        } else if now.body.is_some() {
            got_away += got;
            wanted_away += (got + lacked + waited).max(now.runnable.min(1).into());
        } else if then.is_none() {
            newborns += f64::from(now.runnable);
        }
        let place = |reading: &Reading| reading.body.map(|(epoch, _)| epoch);
        let is_unmeasured = now.doing == Doing::Moving
            || then.map(place) != Some(place(now)) && (now.body.is_some() || now.runnable > 0);
        found.unmeasured += u32::from(is_unmeasured);
        if is_unmeasured || got + lacked + waited >= ASLEEP {
            found.wanting += 1;
            add_lack(&mut found, &now.record, hindrance, lacked, threads);
        } else if now.may_be_on_link {
            found.lack.long_waits += 1.0;
        }
    }
    found.lack.waits *= 1.0 - native_waits / f64::max(glanced_waits, ASLEEP);
    found.lack.starts += (newborns - (found.cores - old_cores).max(0.0)).max(0.0);
    found.cores_unused_away = (f64::from(cpu_away) - got_away).max(0.0);
    found.cores_filled_away = f64::from(granted_away).min(wanted_away);
    found
}

/// The cores that a body lacked on its host between two reports, and those that it lost to calls.
fn lack_away(earlier: &Report, report: &Report, threads: f64) -> (f64, f64) {
    let interval_ns = report.at_ns.saturating_sub(earlier.at_ns).max(1) as f64;
    let rate = |of: fn(&Report) -> u64| of(report).saturating_sub(of(earlier)) as f64 / interval_ns;
    let in_calls = rate(|it| it.waited_ns) + rate(|it| it.served_ns);
    let queued = rate(|it| it.queued_ns).max(threads - rate(|it| it.usage.cpu_ns) - in_calls);
    match () {
        () if report.at_ns == earlier.at_ns => (0.0, 0.0),
        () if report.is_loading && earlier.is_loading && threads == 0.0 => {
            (0.0, 1.0 - rate(|it| it.usage.cpu_ns).min(1.0))
        }
        // One that mostly waits for home queues only while an idle core wakes.
        () if in_calls > queued => (0.0, in_calls + queued),
        () => (queued, in_calls),
    }
}

fn add_lack(found: &mut Findings, record: &Record, hindrance: Option<Hindrance>, cores: f64, threads: f64) {
    let facts = record.facts.borrow();
    let pin = facts.pin().map(String::as_str).or(match hindrance {
        Some(Hindrance::Pinned) => facts.why.as_deref(),
        Some(Hindrance::Directed) if cores >= ASLEEP => Some(DIRECTED),
        _ => None,
    });
    if let Some(reason) = pin {
        let has_room = found.pins.len() < MOST_REASONS || found.pins.contains_key(reason);
        *found.pins.entry(if has_room { reason } else { "of other reasons" }.to_owned()).or_default() += 1;
    }
    let lack = &mut found.lack;
    *match hindrance {
        Some(Hindrance::CoreLimit) => &mut lack.core_limit,
        _ if pin.is_some() => &mut lack.pinned,
        Some(Hindrance::HomeMemory) => &mut lack.home_memory,
        Some(Hindrance::Saturated) => &mut lack.saturated,
        Some(Hindrance::Calls) => &mut lack.callers,
        Some(Hindrance::Start) => &mut lack.starts,
        Some(Hindrance::Moves) => &mut lack.behind_moves,
        _ if threads > f64::from(found.home_slots) => &mut lack.threads,
        _ => &mut lack.room,
    } += cores;
}
