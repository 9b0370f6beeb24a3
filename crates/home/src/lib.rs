//! The keeper: one process for each job, at its home. It traces the job, drives its deputies, and decides which copy of
//! each process lives.
//!
//! A *tracing thread* does nearly everything, since only the thread that seized a tracee may make requests of it. Each
//! process has a task there (see `process`), and a large job has several such threads (see `tracers`).
//! Link threads keep the leases and serve ordinary calls (see `link`), and what
//! can wait for a file system runs on yet others. Once the command is seized, all of them have only the user's rights (see
//! `roam_os::credentials`).
//!
//! Each module uses only those in the groups above its own.

// Parts that know nothing of a job.
mod priority;

mod balancer;
mod cpus;
mod files;
mod losses;
mod trace;
mod tracers;

mod fscache;

mod recovery;

mod calls;

mod link;

mod record;

mod report;
mod turns;

// All of these together.
mod job;

// What is done with a job.
mod hosts;
mod memory;

mod placement;

mod commands;
mod process;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use roam_net::local::{Line, keeper_line};
use roam_os::confine::Confinement;
use roam_protocol::local::{FromKeeper, KeeperSpec};
use tokio::runtime::{Builder, Runtime};

use crate::job::Job;
use crate::priority::{hurry, join_users_cgroup};
pub use crate::trace::inherited_filter::forbids_moves;

/// How long a keeper whose job is over waits for the daemon to take its last word.
const FAREWELL: Duration = Duration::from_secs(5);
/// One report takes 5 ms for 2,000 processes.
const PROGRESS_PERIOD: Duration = Duration::from_secs(5);

/// Keeps the job until its last process has ended.
pub fn keeper(spec: KeeperSpec) -> anyhow::Result<()> {
    roam_os::inherit::ignore_exit_signals();
    roam_os::canary::fit_to(spec.free_bytes);
    let runtime = new_runtime()?;
    let outcome = tokio::task::LocalSet::new().block_on(&runtime, async {
        let Line { sender, receiver } = keeper_line(&spec);
        let started = Job::new(spec, sender.clone()).and_then(|job| process::seize_root(&job).map(|()| job));
        sender.send(FromKeeper::Seized(started.as_ref().map(drop).map_err(|error| format!("{error:#}"))));
        let outcome = match started {
            Ok(job) => keep(&job, receiver).await,
            Err(error) => Err(error),
        };
        let _ = tokio::time::timeout(FAREWELL, sender.flush()).await;
        outcome
    });
    // A thread may be waiting for a file server, and a keeper without a job would count against nobody's share.
    runtime.shutdown_background();
    outcome
}

fn new_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().on_thread_start(hurry).build()
}

async fn keep(job: &Arc<Job>, daemon: commands::Receiver) -> anyhow::Result<()> {
    if !job.spec.options.lacks_landlock {
        job.cache.note_own_rules();
    }
    let uid = job.spec.key.uid();
    std::thread::Builder::new().spawn(move || join_users_cgroup(uid))?;
    tokio::task::spawn_local(commands::answer(job.clone(), daemon));
    tokio::task::spawn_local(placement::balance(job.clone()));
    tokio::task::spawn_local(process::find_stuck_threads(job.clone()));
    tokio::task::spawn_local(report_progress(job.clone()));
    tokio::task::spawn_local(keep_roll(job.clone()));
    tokio::task::spawn_local(tell_of_changed_files(job.clone()));
    tokio::task::spawn_local(tell_of_seen_losses(job.clone()));
    tokio::select! {
        outcome = trace_first(job) => outcome.context("waiting for the job's processes")?,
        () = job.over() => {}
    }
    let (row, file_bytes) = job.reports.finish(job.row(), &job.processes).await;
    job.daemon.send(FromKeeper::Finished(row, file_bytes));
    Ok(())
}

/// The first thread's part: to trace, and to start the others once the job is large.
async fn trace_first(job: &Arc<Job>) -> io::Result<()> {
    let further = tokio::select! {
        outcome = trace(job) => return outcome,
        further = job.tracers.wanted() => further,
    };
    let start = |job: Arc<Job>| {
        let run =
            move || trace_further(&job).inspect_err(|error| tracing::warn!(%error, "a tracing thread cannot start"));
        std::thread::Builder::new().name("roam-tracer".to_owned()).spawn(run).map(drop)
    };
    if let Err(error) = job.tracer.open_queue().and_then(|()| (0..further).try_for_each(|_| start(job.clone()))) {
        tracing::warn!(%error, "this job lacks tracing threads, for which the kernel needs BPF");
    }
    trace(job).await
}

fn trace_further(job: &Arc<Job>) -> io::Result<()> {
    tokio::task::LocalSet::new().block_on(&new_runtime()?, async {
        job.tracer.open_queue()?;
        job.tracers.enlist();
        trace(job).await
    })
}

async fn trace(job: &Arc<Job>) -> io::Result<()> {
    tokio::select! {
        biased;
        outcome = job.tracer.run_with(async || roam_faults::job_point("collecting").await) => outcome,
        never = process::adopt_strays(job) => match never {},
    }
}

async fn report_progress(job: Arc<Job>) {
    job.reports.file.sign();
    loop {
        tokio::time::sleep(PROGRESS_PERIOD).await;
        let row = job.row();
        job.reports.file.add_progress(&row);
        job.reports.hunger.note(&row);
        job.reports.terminal.keep_open(&job.processes);
        job.daemon.send(FromKeeper::Progress(row));
        if job.reports.terminal.is_open() && job.reports.hunger.is_due() {
            job.daemon.send(FromKeeper::AskSurroundings);
        }
    }
}

async fn keep_roll(job: Arc<Job>) {
    job.reports.roll.keep(&job.processes, &job.daemon).await
}

/// Even a process that makes no calls has to come home when a file that it maps has been written to.
async fn tell_of_changed_files(job: Arc<Job>) {
    loop {
        job.files.watches.next_change().await;
        job.processes.all().iter().for_each(|record| record.wakeup.notify_one());
    }
}

async fn tell_of_seen_losses(job: Arc<Job>) {
    loop {
        job.losses.all_seen().await;
        job.processes.all().iter().for_each(|record| record.wakeup.notify_one());
    }
}

/// To be called by `roam run` once it is seized: shows the keeper the few calls that it has to know of.
pub fn enter_job(
    shows_baseline: bool,
    shows_cpus: bool,
    forbids_moves: bool,
    confinement: &Confinement,
    ties: OwnedFd,
    map_groups: fn(rustix::process::Gid) -> io::Result<()>,
) -> io::Result<()> {
    if shows_cpus {
        roam_os::seccomp::wear(&roam_abi::filter::cpu_count())?;
    }
    if !confinement.writable.is_empty() {
        roam_os::confine::confine(confinement, ties, map_groups)?;
        roam_os::seccomp::wear(&roam_abi::filter::confined())?;
    }
    if trace::fuse::is_mounted_writable(std::process::id() as i32) {
        roam_os::seccomp::wear(&roam_abi::filter::stores())?;
    }
    if shows_baseline {
        roam_os::seccomp::wear(&roam_abi::filter::baseline())?;
    }
    roam_os::seccomp::wear(&roam_abi::filter::home(roam_stub::code::halted()))?;
    if forbids_moves {
        // The keeper sees this one being put on, and so treats the job as it does any process with a filter of its own.
        roam_os::seccomp::wear(&roam_abi::filter::open())?;
    }
    Ok(())
}
