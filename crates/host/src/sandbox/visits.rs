//! While the runner answers many calls by itself, it goes to each caller's core (journal/visits.md).
//!
//! Waking another core takes longer than such a call, and the caller's own is idle until the answer. Linux moves a listener there
//! only if it sleeps in `poll`. So the runner does that before its runtime goes to sleep, with a tick for the runtime's timers.

use std::cell::{Cell, RefCell};
use std::os::fd::{AsFd, OwnedFd};
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};

use roam_os::clock::monotonic_ns;
use roam_os::seccomp::Listener;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

/// The runtime's timers are late by this much at most. A timeout for each sleep would cost more than the visit saves.
const TICK_NS: u64 = 2_000_000;
/// Fewer answers in that time do not pay for the tick.
const LEAST_ANSWERS: u32 = 2;

struct Visits {
    listener: Weak<Listener>,
    runtime: OwnedFd,
    ticks: OwnedFd,
    /// Any task. Waking it has the runtime look at its timers without sleeping.
    task: Waker,
    is_ticking: bool,
    counted_since_ns: u64,
}

thread_local! {
    static VISITS: RefCell<Option<Visits>> = const { RefCell::new(None) };
    static ANSWERS: Cell<u32> = const { Cell::new(0) };
}

pub(super) async fn allow(listener: &Rc<Listener>) {
    let task = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let ticks = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK);
    VISITS.set(listener.find_runtime().zip(ticks.ok()).map(|(runtime, ticks)| Visits {
        listener: Rc::downgrade(listener),
        runtime,
        ticks,
        task,
        is_ticking: false,
        counted_since_ns: 0,
    }));
}

pub fn note_own_answer() {
    ANSWERS.set(ANSWERS.get().saturating_add(1));
}

/// For a runtime that has nothing to do.
pub fn before_sleep() {
    VISITS.with_borrow_mut(|visits| visits.iter_mut().for_each(Visits::sleep));
}

impl Visits {
    fn sleep(&mut self) {
        if !self.is_ticking && ANSWERS.get() > 0 {
            if monotonic_ns() > self.counted_since_ns + TICK_NS {
                self.counted_since_ns = monotonic_ns();
                ANSWERS.set(0);
            }
            self.set_ticking(ANSWERS.get() > LEAST_ANSWERS);
        }
        let Some(listener) = self.listener.upgrade().filter(|_| self.is_ticking) else { return };
        match listener.sleep_beside_callers([self.runtime.as_fd(), self.ticks.as_fd()]) {
            Some([_, false]) => {}
            Some([_, true]) => {
                let _ = rustix::io::read(&self.ticks, &mut [0; 8]);
                self.set_ticking(ANSWERS.take() >= LEAST_ANSWERS);
                self.task.wake_by_ref();
            }
            None => {
                self.set_ticking(false);
                self.listener = Weak::new();
            }
        }
    }

    fn set_ticking(&mut self, is_wanted: bool) {
        let period = Timespec { tv_sec: 0, tv_nsec: if is_wanted { TICK_NS as i64 } else { 0 } };
        let times = Itimerspec { it_interval: period, it_value: period };
        if self.is_ticking != is_wanted {
            self.is_ticking =
                rustix::time::timerfd_settime(&self.ticks, TimerfdTimerFlags::empty(), &times).is_ok() && is_wanted;
        }
    }
}
