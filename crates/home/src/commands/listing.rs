//! The rows of `roam ps`.

use std::sync::Arc;

use roam_os::procfs::Stat;
use roam_protocol::listing::{ProcessRow, ProcessState};
use roam_protocol::timeline::Doing;
use tokio::task::spawn_blocking;

use crate::job::Job;
use crate::record::Record;

/// So many take some 20 ms. The rows of a larger job are made by other threads than the tracing one.
const FEW_ROWS: usize = 1000;

pub async fn rows(job: &Arc<Job>) -> Option<Vec<ProcessRow>> {
    let records = job.processes.all();
    let work_for = |records: &[Arc<Record>]| {
        let (job, records) = (job.clone(), records.to_vec());
        move || records.iter().map(|record| row(&job, record)).collect::<Vec<_>>()
    };
    let mut rows = if records.len() <= FEW_ROWS {
        work_for(&records)()
    } else {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let parts = records.chunks(records.len().div_ceil(threads)).map(|part| spawn_blocking(work_for(part)));
        futures_util::future::try_join_all(parts).await.ok()?.concat()
    };
    ProcessRow::shorten_commands(&mut rows);
    Some(rows)
}

fn row(job: &Job, record: &Record) -> ProcessRow {
    let (stat, report) = (Stat::of_process(record.pid.0).ok(), record.live().map(|body| body.report.get()));
    let (is_runnable, memory_bytes) = match (report, &stat) {
        (Some(report), _) => (report.runnable > 0, report.resident_bytes),
        (None, Some(stat)) => (record.is_runnable_at_home(stat), stat.resident_bytes()),
        (None, None) => (false, 0),
    };
    let state = match record.doing() {
        Doing::Moving => ProcessState::Moving,
        _ if job.tracer.is_job_stopped(record.pid.0) => ProcessState::Stopped,
        Doing::Recovering => ProcessState::Recovering,
        Doing::Held => ProcessState::Held,
        _ if is_runnable => ProcessState::Running,
        _ => ProcessState::Sleeping,
    };
    let moves = record.facts.borrow().moves;
    ProcessRow {
        pid: record.pid,
        job: job.spec.job,
        user: job.spec.user.clone(),
        command: record.command_line(stat.as_ref()),
        node: job.node_of(record),
        state,
        cpu_seconds: record.cpu_ns() as f64 / 1e9,
        memory_bytes,
        moves,
    }
}
