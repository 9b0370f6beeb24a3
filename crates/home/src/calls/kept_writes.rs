//! Limits the memory that a job's large writes take at home while they wait for their readers.
//!
//! None can be made to wait for room, since its reader may want it first. So a new one is always kept whole, and the oldest
//! are cut down to their next few bytes instead: see `process::serving::large_writes`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use roam_os::locked::Locked;
use roam_protocol::Pid;

/// Whole copies may take one part in so many of the memory that was free when the job began.
const DIVISOR: u64 = 4;
/// A reader that takes from many in step has each write sent again after this much at least.
const LEAST_REST_BYTES: u64 = 1 << 20;

pub struct KeptWrites {
    limit_bytes: u64,
    /// The oldest first.
    writes: Locked<Vec<Weak<KeptWrite>>>,
}

/// Counts until it is dropped.
pub struct KeptWrite {
    pub pid: Pid,
    pub tid: Pid,
    bytes: u64,
    is_cut: AtomicBool,
}

impl KeptWrites {
    pub fn new(free_bytes: u64) -> Self {
        Self { limit_bytes: free_bytes / DIVISOR, writes: Locked::default() }
    }

    pub fn add(&self, pid: Pid, tid: Pid, bytes: u64) -> Arc<KeptWrite> {
        let (write, mut writes) =
            (Arc::new(KeptWrite { pid, tid, bytes, is_cut: false.into() }), self.writes.borrow_mut());
        writes.retain(|write| write.strong_count() > 0);
        writes.push(Arc::downgrade(&write));
        write
    }

    /// The writes that have to be cut, and how much each may keep.
    pub fn excess(&self) -> (Vec<Arc<KeptWrite>>, u64) {
        let writes = self.writes.borrow();
        let mut whole: Vec<_> = writes.iter().filter_map(Weak::upgrade).filter(|it| !it.is_cut.load(Relaxed)).collect();
        let mut kept_bytes = whole.pop().map_or(0, |newest| newest.bytes);
        while let Some(write) = whole.pop_if(|write| kept_bytes + write.bytes <= self.limit_bytes) {
            kept_bytes += write.bytes;
        }
        (whole, LEAST_REST_BYTES.max(self.limit_bytes / DIVISOR / writes.len().max(1) as u64))
    }
}

impl KeptWrite {
    pub fn note_cut(&self) {
        self.is_cut.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_are_cut_and_never_the_newest() {
        let kept = KeptWrites::new(1000 << 20);
        let add = |tid, megabytes: u64| kept.add(Pid(1), Pid(tid), megabytes << 20);
        let excess = || Vec::from_iter(kept.excess().0.iter().map(|write| write.tid.0));
        let [first, second, _third] = [1, 2, 3].map(|tid| add(tid, 100));
        assert_eq!(excess(), [1]);
        first.note_cut();
        drop(second);
        let _fourth = add(4, 255);
        assert_eq!(excess(), [3]);
    }
}
