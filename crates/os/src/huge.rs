//! Putting another process's memory into huge pages. It cannot tell, but forking it, looking at its frames and unmapping
//! it then take a twentieth of the time.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use crate::credentials::Privilege;

pub const HUGE_PAGE: u64 = 2 << 20;
const MADV_COLLAPSE: i32 = 25;

pub struct Gatherer(OwnedFd);

impl Gatherer {
    pub fn of(pid: i32) -> io::Result<Self> {
        crate::task::pidfd(pid).map(Self)
    }

    /// The kernel refuses before Linux 6.1, when it has no huge page to give, and where the program has said no.
    pub fn gather(&self, block: u64) -> bool {
        let span = libc::iovec { iov_base: block as *mut _, iov_len: HUGE_PAGE as usize };
        // SAFETY: the kernel only reads `span`, whose address is in another process.
        let advise =
            || unsafe { libc::syscall(libc::SYS_process_madvise, self.0.as_raw_fd(), &span, 1, MADV_COLLAPSE, 0) };
        Privilege::Schedule.exercise(|| Privilege::Trace.exercise(advise)) > 0
    }
}

/// The starts of the huge pages that lie wholly within `ranges`, and so would take no more memory.
pub fn blocks(ranges: &[Range<u64>]) -> Vec<u64> {
    let within = |range: &Range<u64>| {
        (range.start.next_multiple_of(HUGE_PAGE)..range.end / HUGE_PAGE * HUGE_PAGE).step_by(HUGE_PAGE as usize)
    };
    ranges.iter().flat_map(within).collect()
}
