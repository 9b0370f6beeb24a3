//! Enforces `RLIMIT_CPU` for a process whose time the home kernel has not all seen, and notices limits that are set from outside the job.

use std::io;
use std::time::Duration;

use roam_os::procfs::{self, Limit};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use tokio::time::Instant;

use crate::process::Process;
use crate::process::stops::filters::call_with_words;
use crate::record::{Mail, Record};

const NS_PER_S: u64 = 1_000_000_000;
/// As often as hosts report.
const CPU_CHECK: Duration = Duration::from_millis(250);
/// Nothing tells of a `prlimit` from outside. With 2,000 guests, looking this often takes a few percent of a core.
const OUTSIDE_CHECK: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct CpuWatch {
    due: Option<Instant>,
    /// The whole seconds at which it, and its latest vfork child, last got SIGXCPU from the keeper.
    warned_s: Option<u64>,
    warned_child: Option<(i32, u64)>,
    /// The limit at which the keeper has warned it. Linux raises that with each warning, and would otherwise give one more.
    passed: Option<Limit>,
    /// The soft limits on memory, as they were at the last look.
    on_memory: Option<[u64; 3]>,
}

impl CpuWatch {
    /// It has moved, or changed its limits.
    pub fn look_again(&mut self) {
        self.due = Some(Instant::now());
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// `thread` is any of the process's.
    pub fn check(&mut self, record: &Record, thread: io::Result<Tracee>) -> io::Result<()> {
        self.due = None;
        let thread = thread?;
        let resources = [libc::RLIMIT_CPU, libc::RLIMIT_AS, libc::RLIMIT_DATA, libc::RLIMIT_STACK];
        let Ok([limit, on_memory @ ..]) = procfs::limits(thread.live_tid()?, resources) else { return Ok(()) };
        // At home it could set a limit itself, unseen.
        let pause = if limit.soft != u64::MAX || !record.is_away() { CPU_CHECK } else { OUTSIDE_CHECK };
        self.due = Some(Instant::now() + pause);
        // In a move they may have been read already, for a body that is not the live one yet.
        let now = on_memory.map(|limit| limit.soft);
        if !record.is_moving() && self.on_memory.replace(now).is_some_and(|before| before != now) && record.is_away() {
            record.post(Mail::Limited);
        }
        enforce(&thread, limit, record.cpu_ns(), |used_s| {
            let is_new = self.warned_s.replace(used_s) != Some(used_s);
            self.passed = is_new.then_some(limit).or(self.passed);
            is_new
        })
    }

    pub fn check_vfork_child(&mut self, child: &Tracee, limit: Limit, used_ns: u64) -> io::Result<()> {
        self.due = Some(Instant::now() + CPU_CHECK);
        let warning = |used_s| (child.tid(), used_s);
        enforce(child, limit, used_ns, |used_s| self.warned_child.replace(warning(used_s)) != Some(warning(used_s)))
    }

    /// Whether the thread has stopped for a SIGXCPU of home's kernel, for a second of which the keeper has warned it already.
    /// The kernel raises the soft limit by one with each of its own.
    pub fn is_repeat(&self, thread: &Tracee, signal: i32) -> io::Result<bool> {
        let Some(warned_s) = self.warned_s.filter(|_| signal == libc::SIGXCPU) else { return Ok(false) };
        let is_warned = |[limit]: [Limit; 1]| limit.soft <= warned_s + 1;
        Ok(thread.signal_info()?.code() == libc::SI_KERNEL
            && procfs::limits(thread.tid(), [libc::RLIMIT_CPU]).is_ok_and(is_warned))
    }
}

impl Process {
    /// Only the process itself is sure to have the right to raise its limit, so one of its threads has to be parked for that.
    pub fn stop_to_raise_cpu_limit(&self) {
        let awake = self.threads.values().find(|thread| self.may_wake(thread));
        if let Some(thread) = awake.filter(|thread| self.must_raise_cpu_limit(Pid(thread.tracee.tid()))) {
            let _ = thread.tracee.interrupt();
        }
    }

    pub fn must_raise_cpu_limit(&self, tid: Pid) -> bool {
        let can_call = || {
            self.role.is_native()
                && self.is_own_thread(tid)
                && self.filters.allow_keepers_calls()
                && !self.filters.has_own
        };
        self.cpu_watch.passed.is_some() && can_call()
    }

    /// The thread is parked. A limit that has changed since the warning stays as it is.
    pub async fn raise_cpu_limit(&mut self, tid: Pid) -> io::Result<()> {
        let (Some(passed), Some(warned_s)) = (self.cpu_watch.passed.take(), self.cpu_watch.warned_s) else {
            return Ok(());
        };
        let thread = self.thread(tid)?.tracee.clone();
        let [now] = procfs::limits(thread.live_tid()?, [libc::RLIMIT_CPU])?;
        if (now.soft, now.hard) == (passed.soft, passed.hard) {
            let limit = |_| vec![warned_s + 1, now.hard];
            // If this fails, `is_repeat` still drops most of the kernel's warnings.
            let _ = call_with_words(&thread, libc::SYS_prlimit64, &[0, libc::RLIMIT_CPU.into()], limit).await;
        }
        Ok(())
    }
}

fn enforce(thread: &Tracee, limit: Limit, used_ns: u64, is_new: impl FnOnce(u64) -> bool) -> io::Result<()> {
    let used_s = used_ns / NS_PER_S;
    if used_s >= limit.hard {
        thread.signal_process(libc::SIGKILL)?;
    } else if used_s >= limit.soft && is_new(used_s) {
        thread.signal_process(libc::SIGXCPU)?;
    }
    Ok(())
}
