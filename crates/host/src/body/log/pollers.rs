//! Threads that read the cycle counter as they spin, as the idle workers of a BLAS library do.
//!
//! How often such a thread goes round its loop differs from run to run. When it has used up its readings in a replay, another
//! may be spinning for work that it has not yet seen. So it is given the last reading again. That is no earlier than any which
//! the process has had, and no later than any to come. If a request then differs, the replay fails as with any other difference.
//!
//! A thread that times its work must never get such a reading, or the work would seem to have taken no time. So a thread counts
//! as spinning only once it has come round to an `rdtsc` with nothing changed.

use std::collections::{HashMap, HashSet};

use roam_abi::cpu::Registers;
use roam_protocol::Pid;
use roam_protocol::replay::{Entry, Value};

/// How much of the top of a thread's stack is compared. That has the variables of its loop and a caller's address.
const STACK_WORDS: usize = 32;

/// A thread's state at an `rdtsc`.
#[derive(PartialEq)]
pub struct Spot(Registers, [u64; STACK_WORDS]);

impl Spot {
    /// Leaves out the registers that hold the last reading, or whatever a system call has left.
    pub fn new(registers: Registers, stack: [u64; STACK_WORDS]) -> Self {
        Self(Registers { rax: 0, rdx: 0, rcx: 0, r11: 0, eflags: 0, ..registers }, stack)
    }
}

pub struct Pollers {
    last_cycles: u64,
    /// Where each thread was given its last reading.
    spots: HashMap<Pid, Spot>,
    spinners: HashSet<Pid>,
    /// The body's CPU time by which it has done more than the log has. A thread may never have had the time to be seen spinning.
    stuck_ns: u64,
    /// The threads whose latest entry was anything but a reading of the counter. They wait for their turn.
    others: HashSet<Pid>,
    /// Those that have been released to have the last reading again.
    released: HashSet<Pid>,
    pub has_repeated: bool,
    /// When a thread last had to wait for a reading.
    pub held_since_ns: u64,
}

impl Pollers {
    /// With the counter as it stood in the image.
    pub fn new(last_cycles: u64, stuck_ns: u64) -> Self {
        let (spots, spinners, others, released) = Default::default();
        Self { last_cycles, spots, spinners, stuck_ns, others, released, has_repeated: false, held_since_ns: 0 }
    }

    /// To be told whenever a thread asks for a reading. One that has to wait for it will ask again.
    pub fn note_spot(&mut self, tid: Pid, spot: Spot, must_wait: bool) {
        if self.spots.get(&tid) == Some(&spot) {
            self.spinners.insert(tid);
        } else if !must_wait {
            self.spots.insert(tid, spot);
        }
    }

    /// To be told of each entry that is taken or dropped.
    pub fn note(&mut self, entry: &Entry) {
        self.released.clear();
        if let Entry::Input { tid, value: Value::Cycles(cycles), .. } = entry {
            self.last_cycles = *cycles;
            self.others.remove(tid);
        } else {
            self.others.extend(entry.thread());
        }
    }

    pub fn is_polling(&self, tid: Pid, cpu_ns: u64) -> bool {
        (self.spinners.contains(&tid) || cpu_ns > self.stuck_ns) && !self.others.contains(&tid)
    }

    pub fn repeat_for(&mut self, tid: Pid) {
        self.released.insert(tid);
    }

    pub fn take_repeat(&mut self, tid: Pid) -> Option<u64> {
        self.released.take(&tid)?;
        self.has_repeated = true;
        Some(self.last_cycles)
    }
}
