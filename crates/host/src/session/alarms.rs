//! Wakes tasks at set times, to the microsecond. The runtime's own timers count in milliseconds.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use roam_os::clock::monotonic_ns;
use roam_os::tracee::Wakeup;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};
use tokio::io::unix::AsyncFd;

pub struct Alarms {
    timer: AsyncFd<OwnedFd>,
    due: RefCell<BTreeMap<u64, Vec<Wakeup>>>,
}

impl Alarms {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        Ok(Self { timer: roam_os::watch(timer)?, due: RefCell::default() })
    }

    /// `at_ns` is on the host's monotonic clock.
    pub fn set(&self, at_ns: u64, wakeup: &Wakeup) -> io::Result<()> {
        let mut due = self.due.borrow_mut();
        let is_first = due.first_key_value().is_none_or(|(first_ns, _)| at_ns < *first_ns);
        due.entry(at_ns).or_default().push(wakeup.clone());
        if is_first { self.arm(at_ns) } else { Ok(()) }
    }

    pub async fn run(&self) -> io::Result<()> {
        loop {
            // Each expiry is an edge, so the timer need not be read.
            self.timer.readable().await?.clear_ready();
            let (mut due, now_ns) = (self.due.borrow_mut(), monotonic_ns());
            while let Some(first) = due.first_entry().filter(|first| *first.key() <= now_ns) {
                first.remove().iter().for_each(|wakeup| wakeup.notify_one());
            }
            due.first_key_value().map_or(Ok(()), |(at_ns, _)| self.arm(*at_ns))?;
        }
    }

    fn arm(&self, at_ns: u64) -> io::Result<()> {
        let it_value = Duration::from_nanos(at_ns).try_into().map_err(io::Error::other)?;
        timerfd_settime(
            &self.timer,
            TimerfdTimerFlags::ABSTIME,
            &Itimerspec { it_interval: Default::default(), it_value },
        )?;
        Ok(())
    }
}
