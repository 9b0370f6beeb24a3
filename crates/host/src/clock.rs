//! Home's clocks on this host: kept by the runner, and published in a page that every body's stub reads.

use std::cell::RefCell;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Release;

use roam_abi::cpu::PAGE;
use roam_faults::Bug;
use roam_os::clock::now_ns;
use roam_os::shared::SharedWords;
use roam_protocol::clock::{HomeClock, Stamp};
use roam_stub::layout::LINE;

pub struct Clock {
    home: RefCell<HomeClock>,
    page: SharedWords,
}

impl Clock {
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (page, descriptor) = SharedWords::published(PAGE as usize)?;
        Ok((Self { home: RefCell::default(), page }, descriptor))
    }

    /// Each word is a valid bound by itself, so readers need no lock.
    pub fn observe(&self, stamp: &Stamp) {
        let mut home = self.home.borrow_mut();
        if Bug::NoClockFloor.is_planted() {
            *home = HomeClock::default();
        }
        home.observe(stamp, host_ns());
        for (clock, line) in home.lines() {
            self.page.word(clock as u64 * LINE).store(line.offset_ns as u64, Release);
            self.page.word(clock as u64 * LINE + 8).store(line.floor_ns, Release);
        }
    }

    pub fn read_ns(&self, clock: i32) -> Option<u64> {
        self.home.borrow().read_ns(clock, host_ns())
    }

    pub fn read_cycles(&self) -> u64 {
        self.home.borrow_mut().read_cycles(host_ns())
    }

    pub fn last_readings(&self) -> Stamp {
        self.home.borrow_mut().last_readings(host_ns())
    }
}

/// The raw clock is the one that nothing on the host can slew or set.
fn host_ns() -> u64 {
    now_ns(libc::CLOCK_MONOTONIC_RAW)
}
