//! How a keeper's threads share the CPU with each other, with other keepers and with the daemon.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use roam_os::cgroup::Cgroup;
use roam_os::credentials::{as_node, set_niceness, set_niceness_of};
use rustix::process::getpriority_process;
use rustix::thread::{Pid, gettid};

/// The tracing thread and the link threads have a niceness of 0.
const HURRIED: i32 = -10;
const URGENT: i32 = -15;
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

/// While this lasts, the keeper's ordinary threads come before those of other keepers. A call from a host passes through several of them,
/// so one that came first alone would only keep the next from its core.
pub struct Urgent {
    usual: i32,
}

impl Urgent {
    /// To be called by an ordinary thread. `None` if they come first already.
    pub fn begin() -> Option<Self> {
        let usual = getpriority_process(Some(gettid())).ok().filter(|usual| *usual > HURRIED)?;
        threads_with(usual).for_each(|thread| set_niceness_of(thread, URGENT));
        Some(Self { usual })
    }
}

impl Drop for Urgent {
    /// Threads that were started meanwhile have inherited it.
    fn drop(&mut self) {
        threads_with(URGENT).for_each(|thread| set_niceness_of(thread, self.usual));
    }
}

fn threads_with(niceness: i32) -> impl Iterator<Item = Pid> {
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let threads = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    threads.filter(move |thread| getpriority_process(Some(*thread)) == Ok(niceness))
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
