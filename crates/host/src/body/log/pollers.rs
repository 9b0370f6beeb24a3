//! Threads that read the cycle counter as they spin, as the idle workers of a BLAS library do.
//!
//! How often such a thread goes round its loop differs from run to run. When it has used up its readings in a replay, another
//! may be spinning for work that it has not yet seen. So it is given the last reading again. That is no earlier than any which
//! the process has had, and no later than any to come. If a request then differs, the replay fails as with any other difference.

use std::collections::HashSet;

use roam_protocol::Pid;
use roam_protocol::replay::{Entry, Value};

pub struct Pollers {
    last_cycles: u64,
    /// The threads whose latest entry was anything but a reading of the counter. They wait for their turn.
    others: HashSet<Pid>,
    /// Those that have been released to have the last reading again.
    released: HashSet<Pid>,
    pub has_repeated: bool,
}

impl Pollers {
    /// With the counter as it stood in the image.
    pub fn new(last_cycles: u64) -> Self {
        Self { last_cycles, others: HashSet::new(), released: HashSet::new(), has_repeated: false }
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

    pub fn is_polling(&self, tid: Pid) -> bool {
        !self.others.contains(&tid)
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
