//! Spares a thread the trip for asking whether the semaphore that it has taken is still empty, as Python does before each post.
//!
//! Home looks at that semaphore after each of the thread's next few requests, and says so in the reply. One load is answered from
//! that, as if it had been made at that moment. The program cannot tell, unless it has learnt something since the request left.
//! So the runner must have done nothing else for the body, and its stub must have read no clock and answered no call.

use roam_protocol::Pid;
use roam_protocol::access::{Access, Sequel};
use roam_protocol::link::{Outcome, Request};
use roam_stub::layout::UNINFORMED;

use super::NEAR_ACCESS_NS;
use crate::body::Body;
use crate::body::calls::Then;

/// A pool's worker makes up to five under its queue's lock.
const MOST_REQUESTS: u32 = 8;

#[derive(Default)]
pub struct HeldLock {
    /// The semaphore that a thread has last tried to take.
    latest: Option<(Pid, u64)>,
    requests_left: u32,
    /// Of the request whose reply may say that it is empty: its thread, and `Body::events` and the body's CPU time as it left.
    asked: Option<(Pid, u64, u64)>,
    is_empty: bool,
}

impl Body {
    /// For every request that is about to leave.
    pub(in crate::body) fn follow_semaphores(&mut self, tid: Pid, request: &mut Request, then: &Then) {
        self.semaphores.forget_thread(tid);
        let lock = &mut self.held_lock;
        let held = lock.latest.filter(|(holder, _)| *holder == tid && lock.requests_left > 0).map(|(_, at)| at);
        match (request, then, held) {
            (Request::Access(Access::Take { .. }, _) | Request::Packet(_), Then::Semaphore(_), _) => {}
            (Request::Access(Access::Post(posted), _), _, Some(held)) if *posted == held => {
                lock.requests_left = 0;
                return;
            }
            (Request::Access(_, sequel @ None), _, Some(held)) => *sequel = Some(Sequel::Look(held)),
            (Request::Packet(packet), Then::Unpack(_), Some(held)) => packet.sequel = Some(Sequel::Look(held)),
            _ => return,
        }
        lock.requests_left = lock.requests_left.saturating_sub(1);
        let is_marked = self.tracee(tid).is_ok_and(|tracee| tracee.write_words(UNINFORMED, &[1]).is_ok());
        self.held_lock.asked = is_marked.then(|| (tid, self.events, self.meter(|meter| meter.cpu_ns())));
        self.held_lock.is_empty = false;
    }

    /// For every reply that brings no signal.
    pub(in crate::body) fn note_look(&mut self, outcome: &Outcome) {
        self.held_lock.is_empty =
            matches!(outcome, Outcome::Done { outputs, .. } if outputs.found_zero() == Some(true));
    }

    /// The thread has found this value in a semaphore, and taken one if it could.
    pub(super) fn note_take(&mut self, tid: Pid, address: u64, value: u32, is_undisturbed: bool) {
        let lock = &mut self.held_lock;
        (lock.latest, lock.is_empty) = (Some((tid, address)), value <= 1 && is_undisturbed);
        lock.requests_left = if value == 0 { 0 } else { MOST_REQUESTS };
    }

    /// For a thread that is about to load the value of this semaphore.
    pub(super) fn knows_empty(&mut self, tid: Pid, address: u64) -> bool {
        let is_known = self.was_just_empty(tid, address);
        self.log.spares_load(tid, address, is_known)
    }

    fn was_just_empty(&self, tid: Pid, address: u64) -> bool {
        let HeldLock { latest, asked: Some((asker, events, cpu_ns)), is_empty: true, .. } = self.held_lock else {
            return false;
        };
        // The two events are the reply and this load.
        (latest, asker, events + 2) == (Some((tid, address)), tid, self.events)
            && self.meter(|meter| meter.cpu_ns()) < cpu_ns + NEAR_ACCESS_NS
            && self.threads[&tid].tracee().read_words(UNINFORMED).is_ok_and(|mark| mark == [1])
    }
}
