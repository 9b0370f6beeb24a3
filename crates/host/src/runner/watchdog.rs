//! Gives the guests an ordinary share of the CPU while the runner is kept waiting for one of them.
//!
//! Guests yield to everything, so a busy owner can starve one for minutes. If it holds the lock on its memory just then,
//! the runner blocks in the kernel, its lease runs out, and home declares healthy processes lost. Nor could a starved
//! guest be frozen and sent away.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use roam_os::cgroup::Cgroup;

/// The runner is in trouble if it cannot run an idle task, or finish a hurried step, within this.
const PATIENCE: Duration = Duration::from_millis(200);
/// How often the larger share is set again, since any of the node's runners may end it.
const BOOST: Duration = Duration::from_millis(10);

/// Counts the hurried steps that are overdue.
pub struct Watchdog(Arc<AtomicUsize>);

struct Overdue<'a>(&'a AtomicUsize);

impl Watchdog {
    /// Watches the calling runtime. `guests` is the cgroup of all the node's guests.
    pub fn start(guests: Cgroup) -> Self {
        let (overdue, runtime) = (Arc::new(AtomicUsize::new(0)), tokio::runtime::Handle::current());
        let watchdog = Self(overdue.clone());
        std::thread::spawn(move || {
            loop {
                let sign_of_life = runtime.spawn(async {});
                std::thread::sleep(PATIENCE);
                let is_stuck = || !sign_of_life.is_finished() || overdue.load(Relaxed) > 0;
                if is_stuck() {
                    while is_stuck() && guests.set_idle(false).is_ok() {
                        std::thread::sleep(BOOST);
                    }
                    let _ = guests.set_idle(true);
                }
            }
        });
        watchdog
    }

    /// For a short step that needs guests to run, and that someone is waiting for.
    pub async fn hurry<T>(&self, step: impl Future<Output = T>) -> T {
        let mut step = std::pin::pin!(step);
        if let Ok(outcome) = tokio::time::timeout(PATIENCE, &mut step).await {
            return outcome;
        }
        self.0.fetch_add(1, Relaxed);
        let _overdue = Overdue(&self.0);
        step.await
    }
}

impl Drop for Overdue<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
