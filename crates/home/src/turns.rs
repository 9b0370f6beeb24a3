//! The line in which a job's held processes wait to catch up before they take a signal (`process::stops::catching_up`).
//!
//! One signal may be for thousands. If all ran at once they would fill home, so only as many do as it has cores.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::record::Record;
use roam_os::locked::Locked;

pub struct Turns {
    at_once: usize,
    line: Locked<VecDeque<Arc<Record>>>,
    /// Signals that were not fatal to some process once it had caught up.
    pub survived: Locked<u64>,
    /// Those that some process has been given, whatever came of it.
    pub tried: Locked<u64>,
}

/// A place in the line, which is given up when this is dropped.
pub struct Ticket {
    turns: Arc<Turns>,
    record: Arc<Record>,
}

impl Turns {
    pub fn new(cores: u32) -> Arc<Self> {
        Arc::new(Self {
            at_once: cores.max(1) as usize,
            line: Locked::default(),
            survived: Locked::new(0),
            tried: Locked::new(0),
        })
    }

    /// The process is woken when its turn has come.
    pub fn join(self: &Arc<Self>, record: &Arc<Record>) -> Ticket {
        self.line.borrow_mut().push_back(record.clone());
        Ticket { turns: self.clone(), record: record.clone() }
    }
}

impl Ticket {
    pub fn is_called(&self) -> bool {
        self.turns.line.borrow().iter().take(self.turns.at_once).any(|record| Arc::ptr_eq(record, &self.record))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut line = self.turns.line.borrow_mut();
        line.retain(|record| !Arc::ptr_eq(record, &self.record));
        line.get(self.turns.at_once - 1).inspect(|next| next.wakeup.notify_one());
    }
}
