//! Home's clocks on this host: kept by the runner, and published in a page that every body's stub reads.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Release;

use roam_abi::cpu::PAGE;
use roam_faults::Bug;
use roam_os::clock::now_ns;
use roam_os::shared::SharedWords;
use roam_protocol::clock::{HomeClock, Stamp};
use roam_protocol::lease::RENEWAL_NS;
use roam_stub::layout::{LINE, tape};

pub struct Clock {
    home: RefCell<HomeClock>,
    page: SharedWords,
    /// Where in it the clocks begin.
    first_line: u64,
    /// Home's monotonic clock in its latest stamp.
    stamped_ns: Cell<u64>,
}

impl Clock {
    /// Unless readings `are_free`, the stubs take only those that they can note on a tape.
    pub fn new(are_free: bool) -> io::Result<(Self, OwnedFd)> {
        let (page, descriptor) = SharedWords::published(PAGE as usize)?;
        Ok((
            Self {
                home: RefCell::default(),
                stamped_ns: Cell::new(0),
                page,
                first_line: if are_free { 0 } else { tape::FIRST_LINE },
            },
            descriptor,
        ))
    }

    pub fn observe(&self, stamp: &Stamp) {
        let mut home = self.home.borrow_mut();
        if Bug::NoClockFloor.is_planted() {
            *home = HomeClock::default();
        }
        home.observe(stamp, host_ns());
        self.stamped_ns.set(stamp.reading_ns(libc::CLOCK_MONOTONIC));
        self.publish(&home);
    }

    pub fn not_before(&self, readings: &Stamp) {
        self.home.borrow_mut().not_before(readings);
        self.publish(&self.home.borrow());
    }

    /// The last stamp came with the answer to a request that was made at this time on the boot clock.
    pub fn rein_in(&self, asked_ns: u64) {
        let host_ns = host_ns();
        // The request must not seem younger than it is, and the kernel may slew the boot clock by a tenth.
        let ago_ns = now_ns(libc::CLOCK_BOOTTIME).saturating_sub(asked_ns);
        self.home.borrow_mut().rein_in(host_ns.saturating_sub(ago_ns + ago_ns / 8), host_ns);
        self.publish(&self.home.borrow());
    }

    pub fn set_unread(&self, is_unread: bool) {
        self.home.borrow_mut().set_unread(is_unread, host_ns());
    }

    /// Readers need no lock. They take the time, the offset and the floor, in that order, so one that finds a lowered
    /// offset finds its floor too.
    fn publish(&self, home: &HomeClock) {
        for (clock, line) in home.lines() {
            let at = (self.first_line + clock as u64) * LINE;
            self.page.word(at + 8).store(line.floor_ns, Release);
            self.page.word(at).store(line.offset_ns as u64, Release);
        }
    }

    pub fn read_ns(&self, clock: i32) -> Option<u64> {
        self.home.borrow().read_ns(clock, host_ns())
    }

    /// Whether home's coarse wall clock may have begun a second that its lower bound has not.
    pub fn is_second_in_doubt(&self) -> bool {
        let second = |clock| self.read_ns(clock).map(|ns| ns / 1_000_000_000);
        second(libc::CLOCK_REALTIME_COARSE) < second(libc::CLOCK_REALTIME)
    }

    /// Whether a renewal of the lease is overdue, so that signals may be held up on their way too.
    pub fn is_home_late(&self) -> bool {
        self.read_ns(libc::CLOCK_MONOTONIC) > Some(self.stamped_ns.get().saturating_add(2 * RENEWAL_NS))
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
