//! Letting a process that is held on a full home handle a signal, without letting it grow.
//!
//! A signal ends a hold, and the process grows until the next sample shows that. A periodic timer would so fill home's last
//! memory. So for a signal that has just woken the process, only the handler runs. Placement is not told of that, and goes
//! on counting how long the process has waited (journal/bug-packed-home-kills.md).

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use roam_protocol::Pid;
use tokio::time::Instant;

use super::catching_up::cpu_ns;
use crate::process::Process;

/// Signals that are further apart than this each end the hold, since a handler may leave the work to the main loop.
const PERIOD: Duration = Duration::from_secs(10);
/// After these the main loop first gets a handler's time too, which the next sample might not leave it. An end frees memory.
const REQUESTS_TO_END: [i32; 4] = [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM];
/// A handler that computes for longer than this, or takes longer, may have left by a jump or be waiting for another thread.
const LONGEST_HANDLER: (u64, Duration) = (2_000_000, Duration::from_millis(200));
const POLL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Wakes {
    /// When each signal last woke the process.
    last: BTreeMap<i32, Instant>,
    brief: Option<Brief>,
}

/// A handler that is running although its process is held.
struct Brief {
    tid: Pid,
    ends_with_handler: bool,
    began: (u64, Instant),
    next_look: Instant,
}

impl Wakes {
    pub fn follows(&self, tid: Pid) -> bool {
        self.brief.as_ref().is_some_and(|brief| brief.tid == tid && brief.ends_with_handler)
    }

    pub fn next_look(&self) -> Option<Instant> {
        self.brief.as_ref().map(|brief| brief.next_look)
    }

    /// Notes a signal, and says whether it has just come before.
    fn is_repeated(&mut self, signal: i32, now: Instant) -> bool {
        self.last.insert(signal, now).is_some_and(|last| now < last + PERIOD)
    }
}

impl Process {
    /// A thread of a process that is held, or has a turn, is about to run a handler.
    pub(super) fn wake_for_handler(&mut self, tid: Pid, signal: i32) {
        let (now, is_request) = (Instant::now(), REQUESTS_TO_END.contains(&signal));
        if (is_request || self.wakes.is_repeated(signal, now)) && self.placing.is_held_on_full_home() {
            let began = (cpu_ns(tid), now);
            self.wakes.brief = Some(Brief { tid, ends_with_handler: !is_request, began, next_look: now + POLL });
            self.record.hold.set(None);
        } else {
            self.wakes.brief = None;
            self.end_hold();
        }
    }

    /// For a thread that is entering a call.
    pub(super) fn note_handlers_call(&mut self, tid: Pid) -> io::Result<()> {
        if self.wakes.follows(tid) && self.thread(tid)?.tracee.registers()?.orig_rax == libc::SYS_rt_sigreturn as u64 {
            self.wakes.brief = None;
            self.placing.follow_grant();
        }
        Ok(())
    }

    /// Leaves a handler that does not return to placement's samples.
    pub fn review_brief_wake(&mut self) {
        let now = Instant::now();
        let Some(brief) = self.wakes.brief.as_mut().filter(|brief| now >= brief.next_look) else { return };
        brief.next_look = now + POLL;
        if cpu_ns(brief.tid) >= brief.began.0 + LONGEST_HANDLER.0 || now >= brief.began.1 + LONGEST_HANDLER.1 {
            self.wakes.brief = None;
            self.end_hold();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_does_not_make_a_rare_signal_count_as_repeated() {
        let (mut wakes, start) = (Wakes::default(), Instant::now());
        for seconds in 0..60 {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(wakes.is_repeated(libc::SIGALRM, now), seconds > 0);
            assert!(seconds % 20 != 0 || !wakes.is_repeated(libc::SIGUSR1, now));
        }
    }
}
