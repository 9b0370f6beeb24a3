//! Clock readings that a body takes by itself, and notes for its log in memory that it shares with the runner.
//!
//! A reading from the runner costs some fifty times as much, and Python takes one for each lock. Only a body with one thread has
//! a tape, since the log must have the order of all threads' inputs. A replay gives each reading as if the runner had.

use std::io;
use std::rc::Rc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use roam_image::script::Script;
use roam_os::clock::monotonic_ns;
use roam_os::shared::SharedWords;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::replay::{Entry, Value};
use roam_stub::layout::tape::*;

use super::key::key_of_call;
use crate::session::Session;

/// The tape gets room for one reading in this time, and the runner gives any more. A replay needs about as long for each, and
/// must not take much longer than the first run.
const READING_NS: u64 = 25_000;

pub struct Tape {
    words: SharedWords,
    session: Rc<Session>,
    tid: Pid,
    /// Counts of readings: those that are in the log, and those that it has been given room for by `allowed_at_ns`.
    taken: u64,
    allowed: u64,
    allowed_at_ns: u64,
}

impl Tape {
    /// For the parked thread of a process that has no other.
    pub async fn map(thread: &Tracee, tid: Pid, session: Rc<Session>) -> io::Result<Self> {
        let (mut script, flags) = (Script::default(), libc::MAP_SHARED | libc::MAP_ANONYMOUS | libc::MAP_FIXED);
        script.call(libc::SYS_mmap, &[ADDRESS, LEN, (libc::PROT_READ | libc::PROT_WRITE) as u64, flags as u64, !0, 0]);
        script.run(thread).await?;
        let words = SharedWords::of_tracee(thread, ADDRESS..ADDRESS + LEN)?;
        Ok(Self { words, session, tid, taken: 0, allowed: 0, allowed_at_ns: 0 })
    }

    /// Its thread is alone, and has had to ask the runner.
    pub fn give_room(&mut self) {
        let now_ns = monotonic_ns();
        if let earned @ 1.. = (now_ns - self.allowed_at_ns) / READING_NS {
            (self.allowed, self.allowed_at_ns) = ((self.allowed + earned).min(self.taken + SLOT_COUNT), now_ns);
            self.words.word(LIMIT).store(self.allowed, Release);
        }
    }

    /// Its thread is in a call, and all its readings have been taken.
    pub fn stop(&mut self) {
        self.allowed = self.taken;
        self.words.word(LIMIT).store(self.allowed, Release);
    }

    /// Gives the new readings to `add`. Returns how long ago the last was made. The body can write here, but only confuse itself.
    pub fn take(&mut self, mut add: impl FnMut(Entry)) -> Option<u64> {
        let (count, mut last) = (self.words.word(COUNT).load(Acquire).clamp(self.taken, self.allowed), None);
        for number in std::mem::replace(&mut self.taken, count)..count {
            let [seconds, rest] = [0, 8].map(|at| self.words.word(SLOTS + number % SLOT_COUNT * 16 + at).load(Relaxed));
            let (clock, ns) = (rest >> 32, seconds.wrapping_mul(1_000_000_000).wrapping_add(rest as u32 as u64));
            let key = key_of_call(libc::SYS_clock_gettime as u64, [clock, 0, 0, 0, 0, 0]);
            add(Entry::Input { tid: self.tid, key, value: Value::Nanoseconds(ns) });
            last = Some((clock as i32, ns));
        }
        last.map(|(clock, ns)| self.session.clock.read_ns(clock).unwrap_or(0).saturating_sub(ns))
    }
}
