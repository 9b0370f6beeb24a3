//! Where in a replay a thread last began to compute.
//!
//! One thread wakes another without the runner, so the log does not show that. But a race cannot have begun before its
//! threads did, and the work before it need not be slowed.

use std::collections::HashMap;

use roam_os::clock::monotonic_ns;
use roam_os::procfs::CoreTimes;

/// A look reads a file for each thread, so it is made once in this time for each of them.
const LOOK_PERIOD_NS: u64 = 5_000_000;
/// A thread that has used less between two looks has only made calls.
const LEAST_WORK_NS: u64 = 2_000_000;
/// A shorter pause may be a wait for a core.
const LEAST_PAUSE_NS: u64 = 100_000_000;

#[derive(Default)]
pub struct Wakes {
    /// Each thread's CPU time at the last look, and when it was last found to have computed, or to have been born.
    threads: HashMap<i32, (u64, u64)>,
    /// The time and the entry of the last look.
    looked: (u64, u64),
    /// The last entry at which a thread was still idle that has computed since.
    pub latest: Option<u64>,
}

impl Wakes {
    /// `tids` are as the runner sees them, and `entry` is how far the replay has got.
    pub fn look(&mut self, tids: impl ExactSizeIterator<Item = i32>, entry: u64) {
        let (now_ns, (looked_ns, looked_at)) = (monotonic_ns(), self.looked);
        if tids.len() < 2 || now_ns < looked_ns + LOOK_PERIOD_NS * tids.len() as u64 {
            return;
        }
        let before = std::mem::take(&mut self.threads);
        for tid in tids {
            let used_ns = CoreTimes::of(tid).unwrap_or_default().running_ns;
            let (before_ns, busy_ns) = before.get(&tid).copied().unwrap_or((used_ns, now_ns));
            let is_busy = used_ns >= before_ns + LEAST_WORK_NS;
            if is_busy && looked_ns >= busy_ns + LEAST_PAUSE_NS {
                self.latest = Some(looked_at);
            }
            self.threads.insert(tid, (used_ns, if is_busy { now_ns } else { busy_ns }));
        }
        self.looked = (now_ns, entry);
    }
}
