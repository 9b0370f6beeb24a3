//! The words of `roam why`: where a process is and why, what it waits for, and what slows it.

use std::time::Duration;

use roam_abi::table;
use roam_protocol::timeline::Doing;
use tokio::time::{Instant, sleep};

use crate::job::Job;
use crate::record::Record;
use crate::trace::{lasting, obstacles};

/// A process is watched for this long to see how it gets on.
const WATCH: Duration = Duration::from_millis(400);
/// A host's next report is awaited for this long, so that CPU time and clock are read at the same moment.
const REPORT_PATIENCE: Duration = Duration::from_millis(300);
const GLANCE: Duration = Duration::from_millis(5);
/// With less of a core than this, a process that wants one is slow.
const FULL_SPEED: f64 = 0.8;
/// Fewer forwarded calls a second than this cannot be what slows it.
const CHATTY: f64 = 100.0;

pub fn place(job: &Job, record: &Record) -> String {
    let prospect = record.live().and_then(|body| body.host.direct.log_of(body.epoch)?.effects().prospect());
    if let Some(host) = record.host().filter(|_| record.is_cut_off()) {
        return format!("Process {} stands still on {host}, which an outage has cut off from home.", record.pid);
    }
    let (pid, facts) = (record.pid, record.facts.borrow());
    if let Some(loss) = &facts.recovering {
        return format!("Process {pid} is being recovered, by a replay of what it had done, because {loss}.");
    }
    let (place, why) = match record.host() {
        Some(host) => (format!("on {host}"), facts.why.clone().or_else(|| Some("it was born there".to_owned()))),
        None => {
            let pin = facts.pin().map(|pin| match lasting::is_reason(pin) {
                true => pin.clone(),
                false => format!("{pin}; that pins it until its next exec"),
            });
            let obstacle =
                || obstacles::at_a_glance(pid, &job.spec, usize::MAX).err().map(|obstacle| obstacle.to_string());
            (format!("at home, on {},", job.home()), pin.or_else(obstacle).or(facts.why.clone()))
        }
    };
    let waiting = job.balancer.consult(|policy, now| policy.why_waiting(now, pid));
    let mut words = match (&why, waiting) {
        (Some(why), Some(waiting)) => format!("Process {pid} is {place} because {why}; {waiting}"),
        (Some(why), None) => format!("Process {pid} is {place} because {why}"),
        (None, Some(waiting)) => format!("Process {pid} is {}; {waiting}", place.trim_end_matches(',')),
        (None, None) => format!("Process {pid} is {place} because it has had no reason to leave"),
    };
    let recalls = match &facts.last_recall {
        Some(_) if facts.recalls == 1 && why.zip(facts.last_recall.as_ref()).is_some_and(|(a, b)| a.contains(b)) => {
            None
        }
        Some(reason) if facts.recalls == 1 => Some(format!("it has had to come home once, because {reason}")),
        Some(reason) => Some(format!("it has had to come home {} times, last because {reason}", facts.recalls)),
        None => None,
    };
    wait(job, record).into_iter().chain(recalls).chain(prospect).for_each(|clause| words += &format!("; {clause}"));
    words + "."
}

/// How a process that wants to run is getting on, if that is worth saying. It takes a moment to see.
pub async fn pace(job: &Job, record: &Record) -> Option<String> {
    let is_free = || record.doing() == Doing::Running && !job.tracer.is_job_stopped(record.pid.0);
    let moves = record.facts.borrow().moves;
    is_free().then_some(())?;
    let (began, cpu_before, calls_before) = (reading(record).await, record.cpu_ns(), record.calls().calls);
    sleep(WATCH).await;
    let seconds = (reading(record).await - began).as_secs_f64();
    (is_free() && record.facts.borrow().moves == moves && job.record(record.pid).is_some()).then_some(())?;

    let cores = record.cpu_ns().saturating_sub(cpu_before) as f64 / 1e9 / seconds;
    let calls = (record.calls().calls - calls_before) as f64 / seconds;
    let percent = format!("{:.0}% of a core", cores * 100.0);
    if calls >= CHATTY {
        let (call, slow) = (table::name(record.calls().commonest()), if cores < FULL_SPEED { "only " } else { "" });
        Some(format!(
            "It computes with {slow}{percent}, and waits for home in {calls:.0} calls a second, such as {call}."
        ))
    } else if cores < FULL_SPEED && record.sample(false).runnable > 0 {
        let node = record.host().unwrap_or_else(|| job.home().clone());
        Some(format!("It gets only {percent}, since {node} has other work."))
    } else {
        None
    }
}

/// Waits until the process's CPU time is fresh, which away means until it changes.
async fn reading(record: &Record) -> Instant {
    let (away, deadline) = (|| record.away().cpu_ns, Instant::now() + REPORT_PATIENCE);
    let before = away();
    while record.is_away() && away() == before && Instant::now() < deadline {
        sleep(GLANCE).await;
    }
    Instant::now()
}

fn wait(job: &Job, record: &Record) -> Option<String> {
    let since_us = record.timeline.borrow().held_since_us()?;
    let is_ahead = |other: &Record| other.timeline.borrow().held_since_us().is_some_and(|other| other < since_us);
    let ahead = job.processes.all().iter().filter(|other| is_ahead(other)).count();
    let seconds = (job.reports.timeline().now_us() - since_us) as f64 / 1e6;
    Some(match ahead {
        0 => format!("it has waited {seconds:.0} s, the longest in its job"),
        _ => format!("it has waited {seconds:.0} s, behind {ahead} more of its job"),
    })
}
