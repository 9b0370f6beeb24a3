//! The one descriptor that a body may have and its deputy lack.
//!
//! Whoever looks at `/proc/PID/fd` meanwhile takes it that the `open` has not returned. The process must learn nothing that would
//! refute that, so it waits for its deputy before it reads a clock or looks at any other file.
//!
//! The exception is the clock in a *rush* of short opens. Python reads it inside each import, and would take 1,100 trips instead of
//! 100. So a descriptor that outlasts `SHORT_NS` goes home at once, and ends the rush (journal/cause-opens-seen-from-outside.md).

use roam_os::clock::monotonic_ns;
use roam_os::procfs::Stat;
use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_stub::layout::CLOCKS_CLOSED;

use crate::body::Body;
use crate::body::thread::Thread;
use crate::session::Meter;

/// An open is short if the process uses no more CPU time than this before its `close`. Mapping a library takes about a quarter.
const SHORT_NS: u64 = 3_000_000;
/// However little CPU time its process gets, a descriptor goes home after this long.
const LONGEST_UNSEEN_NS: u64 = 100_000_000;
/// A rush lasts while opens are short, and less CPU time than this lies between them.
const LONGEST_PAUSE_NS: u64 = 100_000_000;

#[derive(Default)]
pub struct Rush {
    is_under_way: bool,
    /// The process's CPU time at its latest deferred open.
    opened_cpu_ns: u64,
    /// When the task wakes next, to look at that descriptor.
    look_ns: u64,
    /// When it first looked at this one.
    first_look_ns: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Unseen {
    pub descriptor: i32,
    /// Once its queue has been sent, how many home has yet to confirm.
    pub queues_left: Option<usize>,
    closes_clocks: bool,
}

impl Body {
    pub fn has_unseen_open(&self) -> bool {
        self.deferring.unseen.is_some()
    }

    /// Whether the call has to wait for the deputy. Those that are simply sent home instead do not.
    pub fn looks_past_open(&self, notice: &Notice) -> bool {
        let first = notice.args[0] as i32;
        let is_cached = || {
            self.deferring.opened.contains_key(&first)
                || self.descriptors.get(first).is_some_and(|opening| opening.borrow().cached.is_some())
        };
        let waits = |unseen: Unseen| match notice.nr as i64 {
            libc::SYS_open | libc::SYS_openat => true,
            libc::SYS_clock_gettime | libc::SYS_gettimeofday | libc::SYS_time => unseen.closes_clocks,
            _ => first != unseen.descriptor && is_cached(),
        };
        self.deferring.unseen.is_some_and(waits)
    }

    pub fn await_deputy(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<()> {
        if self.deferring.unsent_open().is_some() {
            self.meter(Meter::count_late_call);
            self.send_deferred();
        }
        self.stall(tid, notice, false)
    }

    pub(super) fn begin_unseen(&mut self, descriptor: i32) {
        let (cpu_ns, rush) = (self.meter(|meter| meter.cpu_ns()), &mut self.deferring.rush);
        rush.is_under_way &= cpu_ns < std::mem::replace(&mut rush.opened_cpu_ns, cpu_ns) + LONGEST_PAUSE_NS;
        rush.first_look_ns = None;
        let is_rush = rush.is_under_way;
        self.deferring.unseen = Some(Unseen { descriptor, queues_left: None, closes_clocks: false });
        self.close_clocks(!is_rush);
    }

    pub(super) fn end_unseen(&mut self) {
        self.close_clocks(false);
        self.deferring.unseen = None;
    }

    /// The process closes a descriptor that was handed out here.
    pub(super) fn count_close(&mut self) {
        self.deferring.rush.is_under_way = self.deferring.rush.is_under_way || self.is_open_short();
    }

    pub(super) fn is_open_in_rush(&self) -> bool {
        self.deferring.unseen.is_some_and(|unseen| !unseen.closes_clocks)
    }

    /// To be called at each turn while that holds, or the open is unsent. A short wait for a core does not count, or siblings that share one would keep taking trips.
    pub(super) fn send_lasting_open(&mut self) {
        let (now_ns, rush) = (monotonic_ns(), &mut self.deferring.rush);
        if now_ns < rush.look_ns {
            return;
        }
        rush.look_ns = now_ns + SHORT_NS;
        let age_ns = now_ns - *rush.first_look_ns.get_or_insert(now_ns);
        let lasts = age_ns > 0 && (!self.is_open_short() || self.is_asleep());
        if lasts
            || age_ns > LONGEST_UNSEEN_NS
            || self.session.alarms.set(now_ns + SHORT_NS, &self.handle.wakeup).is_err()
        {
            self.deferring.rush.is_under_way &= !lasts;
            self.close_clocks(true);
            self.send_deferred();
        }
    }

    fn is_asleep(&self) -> bool {
        let is_runnable =
            |thread: &Thread| thread.tracee().live_tid().and_then(Stat::of_thread).is_ok_and(|it| it.state == 'R');
        let mut free = self.threads.values().filter(|thread| !thread.is_held() && !thread.is_parked());
        !free.any(|thread| thread.waits_for_runner() || is_runnable(thread))
    }

    fn is_open_short(&self) -> bool {
        self.meter(|meter| meter.cpu_ns()) < self.deferring.rush.opened_cpu_ns + SHORT_NS
    }

    fn close_clocks(&mut self, are_closed: bool) {
        if let Some(unseen) = self.deferring.unseen.as_mut().filter(|unseen| unseen.closes_clocks != are_closed) {
            unseen.closes_clocks = are_closed;
            // It fails only for threads that are dying.
            let _ =
                self.threads.values().any(|it| it.tracee().write_words(CLOCKS_CLOSED, &[are_closed.into()]).is_ok());
        }
    }

    /// Home has confirmed a queue.
    pub(super) fn count_down_unseen(&mut self) {
        let Some(Unseen { queues_left: Some(left), .. }) = &mut self.deferring.unseen else { return };
        *left -= 1;
        if *left == 0 {
            self.end_unseen();
            self.session.cache.borrow_mut().wake_waiters();
        }
    }
}
