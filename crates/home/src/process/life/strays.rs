//! Children whose birth is never reported, because the thread that made them was killed in the middle of its fork.
//!
//! That thread's exit stop names the child: see `on_exiting`. But Linux skips this stop too if the thread is killed a second time
//! on its way there, and older kernels do while another thread dumps core. Such a *stray* is found here, a second or two late.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use roam_image::script;
use roam_os::procfs::Fields;
use roam_os::tracee::{Tracee, Wakeup};
use roam_protocol::Pid;

use crate::job::Job;
use crate::process::Process;
use crate::process::thread::Thread;

const LOOK_GAP: Duration = Duration::from_secs(1);

/// Each tracing thread does this for its own.
pub async fn adopt_strays(job: &Arc<Job>) -> Infallible {
    let mut earlier = Vec::new();
    loop {
        tokio::time::sleep(LOOK_GAP).await;
        if job.tracers.first().is_here() {
            job.processes.all().iter().for_each(|record| job.tracer.check_leader(record.pid.0));
        }
        let strays: Vec<_> = job.tracer.strays().into_iter().filter(Tracee::is_own).collect();
        for stray in strays.iter().filter(|stray| earlier.contains(&stray.tid())) {
            if !job.tracer.is_announced(stray.tid()) && !may_have_maker(job, stray.tid()) {
                adopt(job, stray);
            }
        }
        earlier = strays.iter().map(Tracee::tid).collect();
    }
}

/// Ends a child that roam has made, as a deputy or for a snapshot, and that has no program to run.
pub fn end_unclaimed(job: &Job, child: i32) {
    let _ = job.tracer.claim(child, &Wakeup::default()).signal_process(libc::SIGKILL);
    job.check_if_over();
}

/// A parent that is still there may only be waiting for a core.
fn may_have_maker(job: &Job, tid: i32) -> bool {
    Fields::of(tid, "status").is_ok_and(|status| {
        let parent = job.record(Pid(status.number("PPid", 10) as i32));
        status.number("Tgid", 10) as i32 != tid || parent.is_some_and(|parent| !parent.facts.borrow().is_subreaper)
    })
}

fn adopt(job: &Arc<Job>, stray: &Tracee) {
    let pid = Pid(stray.tid());
    if stray.registers().is_ok_and(|registers| script::is_running(&registers)) {
        return end_unclaimed(job, pid.0);
    }
    let mut process = Process::new(job, pid, None);
    process.threads.insert(pid, Thread::new(job.tracer.claim(pid.0, &process.record.wakeup), pid));
    job.broadcast.pass_on_to(pid, None, &job.tracer);
    job.reports.count(|totals| totals.processes += 1);
    process.spawn();
}
