//! Children whose birth is never reported, because the thread that made them was killed in the middle of its fork.
//!
//! Such a *stray* is traced and stopped, but belongs to no `Process`. One that the program made is adopted and let run. One
//! that roam made, as a deputy or for a snapshot, has no program to run, and is killed, unless its fork can still be finished.

use std::rc::Rc;
use std::time::{Duration, Instant};

use roam_image::script;
use roam_os::clock::monotonic_ns;
use roam_os::procfs::Fields;
use roam_os::tracee::{Frozen, Tracee, Wakeup};
use roam_os::tracer;
use roam_protocol::Pid;

use crate::job::Job;
use crate::process::Process;
use crate::process::thread::Thread;
use crate::record::Mail;

/// Nearly every newborn is claimed within this, so its parent need not be disturbed.
const PATIENCE: Duration = Duration::from_secs(1);
/// A stray is adopted within this of its parent's death.
const RECENT_NS: u64 = 5_000_000_000;
/// Each look walks all tracees.
const LOOK_GAP: Duration = Duration::from_millis(10);
/// A newborn stops before its first instruction, so this is only the time that it may take to get a core.
const FIRST_STOP_PATIENCE: Duration = Duration::from_millis(300);

/// The child, if any, that a deputy thread has made just as it was killed.
pub async fn await_orphan(job: &Job, maker: Pid) -> Option<i64> {
    let deadline = Instant::now() + FIRST_STOP_PATIENCE;
    loop {
        let is_last_look = Instant::now() >= deadline;
        job.tracer.collect_all();
        let orphan = job.tracer.strays().into_iter().find(|stray| script::maker_of(stray) == Some(maker.0));
        if orphan.is_some() || is_last_look {
            return orphan.map(|orphan| orphan.tid().into());
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

/// Roam's own strays are ended at once, since they hold the dead process's pipes and locks.
pub async fn end_own_strays(job: Rc<Job>) {
    loop {
        job.tracer.birth_or_death().await;
        for stray in job.tracer.strays() {
            if script::maker_of(&stray).is_some_and(|maker| job.tracer.has_died(maker)) {
                settle(&job, &stray);
            }
        }
        tokio::time::sleep(LOOK_GAP).await;
    }
}

pub async fn adopt_strays(job: Rc<Job>) {
    loop {
        let earlier: Vec<_> = job.tracer.strays().iter().map(Tracee::tid).collect();
        tokio::time::sleep(PATIENCE).await;
        job.processes.all().iter().for_each(|record| job.tracer.check_leader(record.pid.0));
        for stray in job.tracer.strays().iter().filter(|stray| earlier.contains(&stray.tid())) {
            let maker = script::maker_of(stray);
            // A parent that is there may only be busy. Or it has adopted the stray, or has lost one thread to an exec.
            match maker.or_else(|| parent_of(stray.tid())).and_then(|parent| job.record(Pid(parent))) {
                Some(parent) if parent.inbox.borrow().iter().any(|mail| matches!(mail, Mail::Stray(_))) => {}
                Some(parent) => parent.post(Mail::Stray(Pid(stray.tid()))),
                None if maker.is_none_or(|maker| job.tracer.has_died(maker)) => settle(&job, stray),
                None => {}
            }
        }
    }
}

impl Process {
    /// Once all its threads are parked, it has reported every birth that it ever will.
    pub async fn disown(&mut self, child: Pid) -> anyhow::Result<()> {
        let find = |job: &Job| job.tracer.strays().into_iter().find(|stray| stray.tid() == child.0);
        if find(&self.job).is_none() {
            return Ok(());
        }
        if self.halt().await.is_ok()
            && let Some(stray) = find(&self.job)
        {
            settle(&self.job, &stray);
        }
        self.release_all().await
    }
}

/// For a thread, that is its own process.
fn parent_of(tid: i32) -> Option<i32> {
    let status = Fields::of(tid, "status").ok()?;
    let group = status.number("Tgid", 10) as i32;
    Some(if group == tid { status.number("PPid", 10) as i32 } else { group })
}

fn settle(job: &Rc<Job>, stray: &Tracee) {
    let pid = Pid(stray.tid());
    if let Some(maker) = script::maker_of(stray) {
        if job.forking.borrow().contains(&Pid(maker)) {
            return;
        }
        // A deputy's child would stop once more as it exits, and nobody would resume it.
        let _ = Frozen(job.tracer.claim(pid.0, &Wakeup::default())).0.set_options(tracer::OPTIONS);
        job.check_if_over();
    } else if !job.tracer.is_birth_queued(pid.0) {
        // Natively such a signal may have prevented the fork, so the child must not outlive it. As it has not run, nothing is lost.
        if let Some((signal, _)) = job.last_fatal_signal.get().filter(|(_, at_ns)| monotonic_ns() - at_ns < RECENT_NS) {
            let _ = stray.signal_process(signal);
        }
        let mut process = Process::new(job, pid, None);
        process.threads.insert(pid, Thread::new(job.tracer.claim(pid.0, &process.record.wakeup), pid));
        job.broadcast.pass_on_to(pid, None, &job.tracer);
        job.reports.count(|totals| totals.processes += 1);
        process.spawn();
    }
}
