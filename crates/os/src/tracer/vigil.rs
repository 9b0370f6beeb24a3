//! Keeps the tracer of a small job awake while stops come in quick succession. To sleep and be woken takes longer than the wait,
//! and about as much CPU time (journal/cheap-births.md).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const LONGEST: Duration = Duration::from_micros(80);
/// A wait that succeeds earns one. So it goes on while two in three do, and they fail if the tracee needs the tracer's core.
const COST_OF_FAILURE: u32 = 2;
const MOST_CREDIT: u32 = 8;
/// Without credit, it tries again after so many sleeps.
const SLEEPS_BETWEEN_TRIES: u32 = 64;

static SPENT_NS: AtomicU64 = AtomicU64::new(0);

/// The part of this process's CPU time in which it had nothing to do.
pub fn idle_cpu_ns() -> u64 {
    SPENT_NS.load(Relaxed)
}

#[derive(Default)]
pub struct Vigil {
    credit: u32,
    sleeps: u32,
}

impl Vigil {
    /// Returns false if the caller should sleep.
    pub fn wait_for(&mut self, has_news: impl Fn() -> bool) -> bool {
        if self.credit == 0 && self.sleeps < SLEEPS_BETWEEN_TRIES {
            self.sleeps += 1;
            return false;
        }
        let began = Instant::now();
        let has_come = std::iter::repeat_with(|| began.elapsed()).take_while(|it| *it < LONGEST).any(|_| has_news());
        SPENT_NS.fetch_add(began.elapsed().min(LONGEST).as_nanos() as u64, Relaxed);
        self.credit =
            if has_come { MOST_CREDIT.min(self.credit + 1) } else { self.credit.saturating_sub(COST_OF_FAILURE) };
        self.sleeps = 0;
        has_come
    }
}
