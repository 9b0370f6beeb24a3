//! How a keeper's threads share the CPU with each other, with other keepers and with the daemon.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use roam_os::cgroup::Cgroup;
use roam_os::credentials::{as_node, set_niceness, set_niceness_of};
use rustix::thread::{Pid, gettid};

/// The tracing thread and the link threads have a niceness of 0.
const HURRIED: i32 = -10;
/// A hundred such threads together weigh about as much as one of those.
const PATIENT: i32 = 19;
/// So much is hashed in some 10 ms, and a job cannot begin such work without a turn of its tracing thread.
const SHORT_WORK_BYTES: u64 = 16 << 20;

/// Niceness now counts only against the threads of this user's keepers.
static IS_IN_USERS_CGROUP: AtomicBool = AtomicBool::new(false);

/// A job can give its keeper any amount of work at no cost to itself, as by mapping large sparse files. So the keepers of one
/// user share one part of the CPU, beside the daemon and those of other users.
pub fn join_users_cgroup(uid: u32) {
    match Cgroup::own().and_then(|own| as_node(|| own.join_cpu_group(&format!("keepers-{uid}")))) {
        Ok(()) => IS_IN_USERS_CGROUP.store(true, Relaxed),
        Err(error) => tracing::debug!(%error, "this keeper competes with those of other users"),
    }
}

/// For the threads that read a job's memory and files before they can leave. Every idle host is waiting for them.
pub fn hurry() {
    set_niceness(HURRIED);
}

/// While this lasts the calling thread is hurried, but not those that it starts.
pub struct Urgent {
    thread: Pid,
    usual: i32,
}

impl Urgent {
    /// `None` if it is hurried already.
    pub fn begin() -> Option<Self> {
        let thread = gettid();
        let usual = rustix::process::getpriority_process(Some(thread)).ok();
        let usual =
            usual.filter(|usual| *usual > HURRIED && roam_os::inherit::keep_priority_from_children().is_ok())?;
        hurry();
        Some(Self { thread, usual })
    }
}

impl Drop for Urgent {
    fn drop(&mut self) {
        set_niceness_of(self.thread, self.usual);
    }
}

/// Has such a thread work through so many bytes. If that is long, it gets what is left of the user's part, since processes
/// at home stand still while they wait for a tracing thread.
pub fn yielding_if_long<T>(bytes: u64, work: impl FnOnce() -> T) -> T {
    if bytes <= SHORT_WORK_BYTES || !IS_IN_USERS_CGROUP.load(Relaxed) {
        return work();
    }
    set_niceness(PATIENT);
    let outcome = work();
    hurry();
    outcome
}
