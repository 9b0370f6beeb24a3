//! The one descriptor that a body may have and its deputy lack.
//!
//! Whoever looks at `/proc/PID/fd` meanwhile takes it that the `open` has not returned. The process must learn nothing that would
//! refute that, so it waits for its deputy before it reads a clock or looks at any other file.

use libc::*;
use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_stub::layout::CLOCKS_CLOSED;

use crate::body::Body;
use crate::session::Meter;

#[derive(Clone, Copy)]
pub struct Unseen {
    pub descriptor: i32,
    /// Once its queue has been sent, how many home has yet to confirm.
    pub queues_left: Option<usize>,
}

impl Body {
    pub fn has_unseen_open(&self) -> bool {
        self.deferring.unseen.is_some()
    }

    /// Whether the call has to wait for the deputy. Those that are simply sent home instead do not.
    pub fn looks_past_open(&self, notice: &Notice) -> bool {
        const WAITING: [i64; 5] = [SYS_open, SYS_openat, SYS_clock_gettime, SYS_gettimeofday, SYS_time];
        let first = notice.args[0] as i32;
        let is_cached = || {
            self.deferring.opened.contains_key(&first)
                || self.descriptors.get(first).is_some_and(|opening| opening.borrow().cached.is_some())
        };
        let waits = |it: Unseen| WAITING.contains(&(notice.nr as i64)) || first != it.descriptor && is_cached();
        self.deferring.unseen.is_some_and(waits)
    }

    pub fn await_deputy(&mut self, tid: Pid, notice: Notice) -> anyhow::Result<()> {
        if self.deferring.unsent_open().is_some() {
            self.meter(Meter::count_late_call);
            self.send_deferred();
        }
        self.stall(tid, notice, false)
    }

    pub(super) fn set_unseen(&mut self, descriptor: Option<i32>) {
        self.deferring.unseen = descriptor.map(|descriptor| Unseen { descriptor, queues_left: None });
        let word = [descriptor.is_some().into()];
        // It fails only for threads that are dying.
        let _ = self.threads.values().any(|thread| thread.tracee().write_words(CLOCKS_CLOSED, &word).is_ok());
    }

    /// Home has confirmed a queue.
    pub(super) fn count_down_unseen(&mut self) {
        let Some(Unseen { queues_left: Some(left), .. }) = &mut self.deferring.unseen else { return };
        *left -= 1;
        if *left == 0 {
            self.set_unseen(None);
            self.session.cache.borrow_mut().wake_waiters();
        }
    }
}
