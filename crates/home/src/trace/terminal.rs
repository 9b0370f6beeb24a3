//! How long a read from a terminal in raw mode waits: see VMIN and VTIME in termios(3).

use std::os::fd::OwnedFd;

use rustix::fs::Statx;
use rustix::termios::{self, LocalModes, SpecialCodeIndex};

const NS_PER_TENTH: u64 = 100_000_000;

#[derive(Clone, Copy)]
pub struct RawRead {
    pub least_bytes: u64,
    tenths: u64,
}

impl RawRead {
    /// Consoles, serial lines and the slaves of pseudo-terminals. A master would show its slave's modes.
    pub fn is_terminal(device: &Statx) -> bool {
        matches!((device.stx_rdev_major, device.stx_rdev_minor), (4 | 136..=143 | 166 | 188 | 204, _) | (5, 0 | 1))
    }

    /// `None` if the terminal reads by lines.
    pub fn of(terminal: OwnedFd) -> Option<Self> {
        let modes =
            termios::tcgetattr(terminal).ok().filter(|modes| !modes.local_modes.contains(LocalModes::ICANON))?;
        let [least_bytes, tenths] =
            [SpecialCodeIndex::VMIN, SpecialCodeIndex::VTIME].map(|code| modes.special_codes[code].into());
        Some(Self { least_bytes, tenths })
    }

    /// For how long a read that has `done` bytes waits for the next.
    pub fn timeout_ns(self, done: u64) -> Option<u64> {
        (self.tenths > 0 && (self.least_bytes == 0 || done > 0)).then_some(self.tenths * NS_PER_TENTH)
    }
}
