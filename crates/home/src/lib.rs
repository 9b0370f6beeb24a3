//! The keeper: one process for each job, at its home. It traces the job, drives its deputies, and decides which copy of
//! each process lives.
//!
//! Everything runs on one thread, since only the thread that seized a tracee may make requests of it. Each process of
//! the job has a task (see `process`), and each link to a host has one. What can wait for a file system runs elsewhere
//! (see `file_server`). Once the command is seized, the keeper has only its user's rights (see `roam_os::credentials`).

mod audience;
mod balancing;
mod chronicle;
mod chute;
mod clerks;
mod condolence;
mod desk;
mod disposition;
mod evacuation;
mod family;
mod file_server;
mod files;
mod fscache;
mod hosts;
mod inotify;
mod job;
mod mailbox;
mod mapped;
mod obstacles;
mod outlet;
mod owed;
mod placing;
mod privileges;
mod process;
mod progress;
mod questions;
mod record;
mod sharing;
mod snapshot;
mod stamp;
mod transfer;
mod views;
mod watches;
mod why;

use std::io;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use roam_net::local::{Line, keeper_line};
use roam_os::cgroup::Cgroup;
use roam_os::credentials::as_node;
use roam_protocol::local::{FromKeeper, KeeperSpec};

use crate::job::Job;

/// How long a keeper whose job is over waits for the daemon to take its last word.
const FAREWELL: Duration = Duration::from_secs(5);

/// Keeps the job until its last process has ended.
pub fn keeper(spec: KeeperSpec) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().on_thread_start(hurry).build()?;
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

/// A job can give its keeper any amount of work at no cost to itself, as by mapping large sparse files. So the keepers of one
/// user share one part of the CPU, beside the daemon and those of other users.
fn join_users_cgroup(uid: u32) {
    if let Err(error) = Cgroup::own().and_then(|own| as_node(|| own.join_cpu_group(&format!("keepers-{uid}")))) {
        tracing::debug!(%error, "this keeper competes with those of other users");
    }
}

/// For the threads that read a job's memory and files before they can leave. Every idle host is waiting for them.
fn hurry() {
    roam_os::credentials::raise_priority(-10);
}

async fn keep(job: &Rc<Job>, daemon: questions::Receiver) -> anyhow::Result<()> {
    let uid = job.spec.uid;
    std::thread::Builder::new().spawn(move || join_users_cgroup(uid))?;
    tokio::task::spawn_local(questions::answer(job.clone(), daemon));
    tokio::task::spawn_local(balancing::balance(job.clone()));
    tokio::task::spawn_local(process::adopt_strays(job.clone()));
    tokio::task::spawn_local(process::end_own_strays(job.clone()));
    tokio::task::spawn_local(watches::listen(job.clone()));
    tokio::select! {
        outcome = job.tracer.run_with(async || roam_faults::job_point("collecting").await) => outcome.context("waiting for the job's processes")?,
        () = job.over() => {}
    }
    job.daemon.send(FromKeeper::Timeline(job.timeline()));
    job.daemon.send(FromKeeper::Finished(job.row()));
    Ok(())
}

/// To be called by `roam run` once it is seized: shows the keeper the few calls that it has to know of.
pub fn enter_job(shows_baseline: bool) -> io::Result<()> {
    if shows_baseline {
        roam_os::seccomp::wear(&roam_abi::filter::baseline())?;
    }
    roam_os::seccomp::wear(&roam_abi::filter::home(roam_stub::code::halted()))
}
