//! Gives the guests an ordinary share of the CPU while the runner is kept waiting for one of them.
//!
//! Guests yield to everything, so a busy owner can starve one for minutes. If it holds the lock on its memory just then,
//! the runner blocks in the kernel, its lease runs out, and home declares healthy processes lost. Nor could a starved
//! guest be frozen and sent away.
//!
//! A guest may also keep the runner waiting on purpose, so such lifts are rationed: see `protocol::lift`.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use roam_image::script::{Results, Script};
use roam_net::local::LineSender;
use roam_os::cgroup::Cgroup;
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::lift::LiftBudget;
use roam_protocol::local::{FromRunner, Terms};
use tokio::sync::watch;

/// The runner is in trouble if it cannot run an idle task, or finish a hurried step, within this.
const PATIENCE: Duration = Duration::from_millis(200);
/// A runner that has been blocked for so long is about to lose its lease, and with it healthy guests. No ration applies then.
const LEASE_AT_STAKE: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(5);
/// How often the larger share is set again, since any of the node's runners may end it.
const BOOST: Duration = Duration::from_millis(10);
/// A script is a few instructions between calls. A thread that computes for this long in one is running something else.
const SCRIPT_USER_NS: u64 = 2_000_000_000;

/// Counts the hurried steps that are overdue.
pub struct Watchdog(Arc<AtomicUsize>);

struct Overdue<'a>(&'a AtomicUsize);

/// A guest has replaced the stub's code, and has been killed for it.
#[derive(Debug)]
pub struct TakenOver;

impl Watchdog {
    /// Watches the calling runtime. `guests` is the cgroup of all the node's guests.
    pub fn start(guests: Cgroup, daemon: LineSender<FromRunner>, terms: watch::Receiver<Terms>) -> Self {
        let (overdue, runtime) = (Arc::new(AtomicUsize::new(0)), tokio::runtime::Handle::current());
        let watchdog = Self(overdue.clone());
        std::thread::spawn(move || {
            // Slow steps must not use up what keeps the lease.
            let (start, mut for_runner, mut for_steps) = (Instant::now(), LiftBudget::default(), LiftBudget::default());
            loop {
                let (asked, sign_of_life) = (start.elapsed(), runtime.spawn(async {}));
                std::thread::sleep(PATIENCE);
                let (mut is_lifted, mut untold) = (false, Duration::ZERO);
                loop {
                    let (now, is_blocked) = (start.elapsed(), !sign_of_life.is_finished());
                    let is_hurried = overdue.load(Relaxed) > 0 && !terms.borrow().has_spent_lifts;
                    let budget = if is_blocked { &mut for_runner } else { &mut for_steps };
                    let may_lift = !budget.is_spent(now) || is_blocked && LEASE_AT_STAKE.contains(&(now - asked));
                    if is_blocked && !may_lift {
                        // The same wait goes on being timed.
                        if std::mem::take(&mut is_lifted) {
                            let _ = guests.set_idle(true);
                        }
                        std::thread::sleep(PATIENCE);
                        continue;
                    } else if !(is_blocked || is_hurried) || !may_lift || guests.set_idle(false).is_err() {
                        break;
                    }
                    std::thread::sleep(BOOST);
                    let length = start.elapsed() - now;
                    budget.spend(now + length, length);
                    // The daemon's budget is for steps alone.
                    (is_lifted, untold) = (true, if is_blocked { untold } else { untold + length });
                    if untold >= PATIENCE {
                        daemon.send(FromRunner::Lifted(std::mem::take(&mut untold)));
                    }
                }
                if is_lifted {
                    let _ = guests.set_idle(true);
                    daemon.send(FromRunner::Lifted(untold));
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

    /// The same for a script in a body that has run, and may have overwritten the stub.
    pub async fn hurry_script(&self, script: Script, thread: &Tracee) -> anyhow::Result<Results> {
        tokio::select! {
            results = self.hurry(script.run(thread)) => Ok(results?),
            Ok(()) = await_takeover(thread) => {
                thread.signal_process(libc::SIGKILL)?;
                Err(TakenOver.into())
            }
        }
    }
}

/// Goes by CPU time, since an honest guest can be starved for any length of time.
async fn await_takeover(thread: &Tracee) -> io::Result<()> {
    let mut first_ns = None;
    loop {
        tokio::time::sleep(PATIENCE).await;
        let user_ns = Stat::of_thread(thread.live_tid()?)?.user_ns();
        if user_ns >= *first_ns.get_or_insert(user_ns) + SCRIPT_USER_NS {
            return Ok(());
        }
    }
}

impl Drop for Overdue<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl std::fmt::Display for TakenOver {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.write_str("it has overwritten roam's own code")
    }
}

impl std::error::Error for TakenOver {}
