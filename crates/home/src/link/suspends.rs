//! Noticing that home has been suspended.
//!
//! Its monotonic clock stands still meanwhile, while the bodies' readings of it rise until their lease ends.

use roam_os::clock::{monotonic_ns, now_ns};

pub struct Suspends {
    /// At the last look, home had slept for at most this long since it booted.
    most_ns: i64,
}

impl Suspends {
    pub fn new() -> Self {
        Self { most_ns: slept_ns().1 }
    }

    /// Whether there has been one since the last look.
    pub fn has_woken(&mut self) -> bool {
        let (least_ns, most_ns) = slept_ns();
        // One that began during this very look is seen by the next.
        let has_woken = least_ns > self.most_ns;
        self.most_ns = if has_woken { most_ns } else { self.most_ns.min(most_ns) };
        has_woken
    }
}

/// Bounds on the boot clock's lead.
fn slept_ns() -> (i64, i64) {
    let (before_ns, boot_ns, after_ns) = (monotonic_ns(), now_ns(libc::CLOCK_BOOTTIME), monotonic_ns());
    (boot_ns.wrapping_sub(after_ns) as i64, boot_ns.wrapping_sub(before_ns) as i64)
}
