//! Letting a process that is held for memory act on a signal, without letting it grow.
//!
//! A signal ends a hold, and the process grows until the next sample shows that. A periodic timer would so fill home's last
//! memory. So for a signal that has just woken the process, only the handler runs. Placement is not told of that, and goes
//! on counting how long the process has waited (journal/bugs/packed-home-kills.md).
//!
//! A handler that grows would still fill it, bit by bit. So once one has, its signal waits until home has room.
//!
//! A sample may also come before the main loop has seen a flag that the handler has set. So after a request to end, or any
//! `kill`, the process runs until it has taken some memory, however slow the machine is (journal/bugs/slow-ctrl-c.md).

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use roam_abi::cpu::{PAGE, signal_bit};
use roam_os::procfs::{self, Stat};
use roam_protocol::Pid;
use tokio::time::Instant;

use crate::process::Process;
use crate::record::Mail;

/// Signals that are further apart than this do not count as repeated, since a handler may leave the work to the main loop.
const PERIOD: Duration = Duration::from_secs(10);
const REQUESTS_TO_END: [i32; 4] = [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM];
/// A process that has gone on growing after so many of these in a row will not end for the next.
const MOST_REQUESTS: u32 = 3;
/// A process that has taken more than this since its signal is held again. It is one huge page.
const MOST_BYTES: u64 = 2 << 20;
/// A handler that takes longer than this may have left by a jump, or be waiting for another thread.
const LONGEST_HANDLER: Duration = Duration::from_millis(200);
/// Time for the thread that took a request to save its work, before others can use up the memory. It may be waiting for them.
const HEAD_START: Duration = Duration::from_millis(500);
const LONGEST_REQUEST: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Wakes {
    /// When each signal last came, and how often in a row.
    last: BTreeMap<i32, (Instant, u32)>,
    brief: Option<Brief>,
    /// Signals whose handler ran alone, and grew instead of returning. It may leave by a jump, whose end no call marks.
    growing: u64,
}

/// A time in which a process runs although placement holds it.
struct Brief {
    runners: Runners,
    size: Size,
    until: Instant,
    next_look: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Runners {
    /// Only this thread, until its handler returns.
    Handler {
        tid: Pid,
        signal: i32,
    },
    /// Only the thread that took a request to end, and then all.
    Recipient,
    All,
}

/// A page that is copied from a relative's shows only as a fault, and a huge page hardly does.
#[derive(Clone, Copy, Default)]
struct Size {
    anonymous_bytes: u64,
    faults: u64,
}

impl Size {
    fn of(pid: Pid) -> Option<Self> {
        let (stat, (file_bytes, _)) = (Stat::of_process(pid.0).ok()?, procfs::file_and_untouched_bytes(pid.0)?);
        Some(Self { anonymous_bytes: stat.resident_bytes().saturating_sub(file_bytes), faults: stat.minor_faults() })
    }

    fn bytes_since(self, before: Self) -> u64 {
        let faulted_bytes = self.faults.saturating_sub(before.faults) * PAGE;
        self.anonymous_bytes.saturating_sub(before.anonymous_bytes).max(faulted_bytes)
    }
}

impl Wakes {
    pub fn follows(&self, tid: Pid) -> bool {
        self.brief
            .as_ref()
            .is_some_and(|brief| matches!(brief.runners, Runners::Handler { tid: its, .. } if its == tid))
    }

    pub fn is_for_one_thread(&self) -> bool {
        self.brief.as_ref().is_some_and(|brief| brief.runners != Runners::All)
    }

    pub fn next_look(&self) -> Option<Instant> {
        self.brief.as_ref().map(|brief| brief.next_look)
    }

    /// Notes a signal, and says how often it has now come in a row.
    fn count(&mut self, signal: i32, now: Instant) -> u32 {
        let (last, times) = self.last.entry(signal).or_insert((now, 0));
        (*last, *times) = (now, if now < *last + PERIOD { times.saturating_add(1) } else { 1 });
        *times
    }
}

impl Process {
    /// Whether it runs for a signal's sake, although placement holds it.
    pub(super) fn is_briefly_awake(&self) -> bool {
        self.wakes.brief.is_some() && !self.record.is_held_here() && self.placing.lacks_memory_at_home()
    }

    /// A thread of a process that is held, has a turn or is briefly awake is about to run a handler.
    pub(super) fn wake_for_handler(&mut self, tid: Pid, signal: i32) -> io::Result<()> {
        let times = self.wakes.count(signal, Instant::now());
        let is_request =
            REQUESTS_TO_END.contains(&signal) || self.thread(tid)?.tracee.signal_info()?.code() == libc::SI_USER;
        if is_request && times <= MOST_REQUESTS && self.placing.lacks_memory_at_home() {
            let are_others_held =
                self.threads.len() > 1 && (self.record.is_held_here() || self.wakes.is_for_one_thread());
            let is_first = are_others_held && self.placing.is_held_on_full_home();
            self.wake_briefly(if is_first { Runners::Recipient } else { Runners::All });
        } else if self.is_briefly_awake() {
            // The handler runs in the time that an earlier signal has got.
        } else if times > 1 && self.record.is_held_here() && self.placing.is_held_on_full_home() {
            self.wake_briefly(Runners::Handler { tid, signal });
        } else {
            self.wakes.brief = None;
            self.end_hold();
        }
        Ok(())
    }

    fn wake_briefly(&mut self, runners: Runners) {
        let longest = match runners {
            Runners::Handler { .. } => LONGEST_HANDLER,
            Runners::Recipient => HEAD_START,
            Runners::All => LONGEST_REQUEST,
        };
        let (now, size) = (Instant::now(), Size::of(self.pid).unwrap_or_default());
        self.wakes.brief = Some(Brief { runners, size, until: now + longest, next_look: now + POLL });
        self.record.hold.set(None);
        if runners == Runners::All {
            self.record.post(Mail::Holding);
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

    /// The signals that stay pending for now. Its threads are then held in their ptrace stops, from which no signal wakes them.
    pub(super) fn signals_that_wait(&self) -> u64 {
        if self.wakes.growing != 0 && self.placing.is_held_on_full_home() { self.wakes.growing } else { 0 }
    }

    /// Holds again a process that has grown on a full home. Any other is left to placement's samples in the end.
    pub fn review_brief_wake(&mut self) {
        let now = Instant::now();
        // At each of its stops too, since the brake's may come long before the next look.
        let Some(brief) = &mut self.wakes.brief else { return };
        brief.next_look = now + POLL;
        // An allocation has it held at once.
        let is_growing =
            self.record.is_held_here() || Size::of(self.pid).is_some_and(|it| it.bytes_since(brief.size) > MOST_BYTES);
        let (runners, is_over) = (brief.runners, is_growing || now >= brief.until);
        if let Runners::Handler { signal, .. } = runners
            && is_growing
        {
            self.wakes.growing |= signal_bit(signal);
        }
        if is_over && runners == Runners::Recipient && self.is_briefly_awake() {
            self.wake_briefly(Runners::All);
        } else if !self.placing.lacks_memory_at_home() || is_growing && self.placing.is_held_on_full_home() {
            self.wakes.brief = None;
            self.placing.follow_policy();
            self.record.post(Mail::Holding);
        } else if is_over {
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
            assert_eq!(wakes.count(libc::SIGALRM, now) > 1, seconds > 0);
            assert!(seconds % 20 != 0 || wakes.count(libc::SIGUSR1, now) == 1);
        }
    }
}
