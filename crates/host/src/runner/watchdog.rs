//! Gives the guests an ordinary share of the CPU while the runner is kept waiting for one of them.
//!
//! Guests yield to everything, so a busy owner can starve one for minutes. If it holds the lock on its memory just then,
//! the runner blocks in the kernel, its lease runs out, and home declares healthy processes lost. Nor could a starved
//! guest be frozen and sent away.
//!
//! A guest may also keep the runner waiting on purpose, so such lifts are rationed: see `protocol::lift`. Well before
//! a blocked runner's ration is used up, its guests are made to rest until some has come back.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use roam_image::script::{Results, Script};
use roam_net::local::LineSender;
use roam_os::cgroup::Cgroup;
use roam_os::clock::monotonic_ns;
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::lift::Lifts;
use roam_protocol::local::{FromRunner, Terms};
use tokio::runtime::Handle;
use tokio::sync::watch;

/// The runner is in trouble if it cannot run an idle task, or finish a hurried step, within this.
const PATIENCE: Duration = Duration::from_millis(200);
/// A runner that has been blocked for so long may lose its lease, and with it healthy guests.
const LEASE_AT_STAKE: Duration = Duration::from_secs(1);
/// How often a runner that is silent, and has no lift, is looked at.
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// How often the larger share is set again, since any of the node's runners may end it.
const BOOST: Duration = Duration::from_millis(10);
/// A script is a few instructions between calls. A thread that computes for this long in one is running something else.
const SCRIPT_USER_NS: u64 = 2_000_000_000;

pub struct Watchdog(Arc<Shared>);

struct Shared {
    /// The cgroup of all the node's guests.
    guests: Cgroup,
    /// Counts the hurried steps that are overdue.
    overdue: AtomicUsize,
    must_rest: AtomicBool,
    may_hurry: AtomicBool,
    /// A rush has begun a lift, which the watchdog's thread has yet to take over.
    has_rushed: AtomicBool,
}

/// The watchdog's own thread.
struct Lifter {
    daemon: LineSender<FromRunner>,
    terms: watch::Receiver<Terms>,
    shared: Arc<Shared>,
    /// The thread that it watches.
    tid: i32,
    lifts: Lifts,
}

struct Overdue<'a>(&'a AtomicUsize);

/// A lift that has begun without waiting, and lasts until this is dropped or the ration is used up.
pub struct Rush<'a>(&'a Cgroup, #[expect(dead_code)] Overdue<'a>);

/// A guest has replaced the stub's code, and has been killed for it.
#[derive(Debug)]
pub struct TakenOver;

impl Watchdog {
    /// Watches the calling runtime. `guests` is the cgroup of all the node's guests.
    pub fn start(guests: Cgroup, daemon: LineSender<FromRunner>, terms: watch::Receiver<Terms>) -> Self {
        let (runtime, tid) = (Handle::current(), rustix::thread::gettid().as_raw_pid());
        let watchdog = Self(Arc::new(Shared {
            guests,
            overdue: 0.into(),
            must_rest: false.into(),
            may_hurry: false.into(),
            has_rushed: false.into(),
        }));
        let mut lifter = Lifter { daemon, terms, shared: watchdog.0.clone(), tid, lifts: Lifts::default() };
        std::thread::spawn(move || {
            loop {
                lifter.await_runner(&runtime);
            }
        });
        watchdog
    }

    /// The guests have blocked their user's runners so much that few lifts are left to save a lease.
    pub fn must_guests_rest(&self) -> bool {
        self.0.must_rest.load(Relaxed)
    }

    /// For a short step that needs guests to run, and that someone is waiting for.
    pub async fn hurry<T>(&self, step: impl Future<Output = T>) -> T {
        let mut step = std::pin::pin!(step);
        if let Ok(outcome) = tokio::time::timeout(PATIENCE, &mut step).await {
            return outcome;
        }
        self.0.overdue.fetch_add(1, Relaxed);
        let _overdue = Overdue(&self.0.overdue);
        step.await
    }

    /// For steps that cannot wait until they are overdue.
    pub fn rush(&self) -> Rush<'_> {
        self.0.overdue.fetch_add(1, Relaxed);
        if self.0.may_hurry.load(Relaxed) {
            let _ = self.0.guests.set_idle(false);
            self.0.has_rushed.store(true, Relaxed);
        }
        Rush(&self.0.guests, Overdue(&self.0.overdue))
    }

    /// The same for a script in a body that has run, and may have overwritten the stub.
    pub async fn hurry_script(&self, script: Script, thread: &Tracee) -> anyhow::Result<Results> {
        self.hurry_in(thread, async { Ok(script.run(thread).await?) }).await
    }

    /// The same for a step that consists of such scripts.
    pub async fn hurry_in<T>(
        &self,
        thread: &Tracee,
        step: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            outcome = self.hurry(step) => outcome,
            Ok(()) = await_takeover(thread) => {
                thread.signal_process(libc::SIGKILL)?;
                Err(TakenOver.into())
            }
        }
    }
}

impl Lifter {
    /// Asks for a sign of life. Returns when that has come, and no step is due a lift.
    fn await_runner(&mut self, runtime: &Handle) {
        let (asked, sign_of_life) = (now(), runtime.spawn(async {}));
        std::thread::sleep(PATIENCE);
        let (mut is_lifted, mut untold) = (false, Duration::ZERO);
        loop {
            let (began, terms, is_silent) = (now(), *self.terms.borrow(), !sign_of_life.is_finished());
            self.lifts.merge(terms.lifts);
            if self.shared.has_rushed.swap(false, Relaxed) && !is_lifted {
                // It may have lasted since the last look.
                self.lifts.spend(began, PATIENCE, false);
                (is_lifted, untold) = (true, untold + PATIENCE);
            }
            self.shared.must_rest.store(self.lifts.must_guests_rest(began), Relaxed);
            self.shared.may_hurry.store(self.lifts.may_hurry(began), Relaxed);
            let may_free = self.lifts.may_free(began, began >= asked + LEASE_AT_STAKE);
            // One that is only busy, or short of CPU time itself, would gain nothing.
            let frees = is_silent && may_free && Stat::of_thread(self.tid).is_ok_and(|stat| stat.state != 'R');
            let is_hurried = !is_silent && self.shared.overdue.load(Relaxed) > 0;
            let hurries = is_hurried && self.lifts.may_hurry(began);
            let was_lifted = is_lifted;
            is_lifted = (frees || hurries) && self.shared.guests.set_idle(false).is_ok();
            if was_lifted && !is_lifted {
                let _ = self.shared.guests.set_idle(true);
                self.tell(&mut untold);
            }
            if !is_lifted && !is_silent {
                return;
            }
            std::thread::sleep(if is_lifted { BOOST } else { LOOK_AGAIN });
            let length = now() - began;
            if is_lifted {
                self.lifts.spend(began + length, length, frees);
                untold += length;
            }
            if untold >= PATIENCE {
                self.tell(&mut untold);
            }
        }
    }

    fn tell(&self, untold: &mut Duration) {
        self.daemon.send(FromRunner::Lifted(std::mem::take(untold), self.lifts));
    }
}

fn now() -> Duration {
    Duration::from_nanos(monotonic_ns())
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

impl Drop for Rush<'_> {
    fn drop(&mut self) {
        let _ = self.0.set_idle(true);
    }
}

impl std::fmt::Display for TakenOver {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.write_str("it has overwritten roam's own code")
    }
}

impl std::error::Error for TakenOver {}
