//! Finding the pages that another process writes to, without stopping it.
//!
//! A *guarded* page is write-protected through a userfaultfd in asynchronous mode (Linux 6.7). The first write to it,
//! whether by the process, the kernel or a tracer, takes the protection off and goes on. A page that is dropped, moved
//! or replaced loses it too. So a page that is still guarded holds what it held when it was guarded.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use crate::maps::{self, Query, kind};

/// For the `userfaultfd` call, which the process has to make itself. `UFFD_USER_MODE_ONLY` needs no privilege.
pub const FLAGS: u64 = libc::O_CLOEXEC as u64 | 1;

const UFFDIO_API: u64 = 0xc018_aa3f;
const UFFDIO_REGISTER: u64 = 0xc020_aa00;

/// Dropping this takes every guard off.
pub struct Guards(OwnedFd);

impl Guards {
    /// Takes over a fresh userfaultfd. Fails if the kernel is too old.
    pub fn new(userfaultfd: OwnedFd) -> io::Result<Self> {
        const VERSION: u64 = 0xaa;
        const WP_UNPOPULATED_AND_ASYNC: u64 = 1 << 13 | 1 << 15;
        let mut api = [VERSION, WP_UNPOPULATED_AND_ASYNC, 0];
        // SAFETY: `api` is a whole `uffdio_api`.
        crate::check(unsafe { libc::ioctl(userfaultfd.as_raw_fd(), UFFDIO_API, &mut api) }.into())?;
        Ok(Self(userfaultfd))
    }

    /// Guards the process's own pages in a whole mapping, and returns those that were not guarded before. The process
    /// must not be running, or the mapping might have grown, and this would cut it in two.
    pub fn guard(&self, pagemap: &File, mapping: Range<u64>, is_anonymous: bool) -> io::Result<Vec<Range<u64>>> {
        const MODE_WP: u64 = 2;
        let mut register = [mapping.start, mapping.end - mapping.start, MODE_WP, 0];
        // SAFETY: `register` is a whole `uffdio_register`, and the range is in another process.
        crate::check(unsafe { libc::ioctl(self.0.as_raw_fd(), UFFDIO_REGISTER, &mut register) }.into())?;
        maps::scan(pagemap, mapping, Query { all: kind::WRITTEN, guards: true, ..Query::own(is_anonymous) })
    }
}

/// The process's own pages that are not guarded.
pub fn written(pagemap: &File, range: Range<u64>, is_anonymous: bool) -> io::Result<Vec<Range<u64>>> {
    maps::scan(pagemap, range, Query { all: kind::WRITTEN, ..Query::own(is_anonymous) })
}

/// The pages that are still guarded, or may be: a dropped page of a file leaves a mark that passes for a swapped one.
pub fn perhaps_unchanged(pagemap: &File, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    guarded(pagemap, range, kind::PRESENT | kind::SWAPPED)
}

/// The pages that are certainly still guarded.
pub fn unchanged(pagemap: &File, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    guarded(pagemap, range, kind::PRESENT)
}

fn guarded(pagemap: &File, range: Range<u64>, any: u64) -> io::Result<Vec<Range<u64>>> {
    maps::scan(pagemap, range, Query { all: kind::GUARDABLE, any, none: kind::WRITTEN, guards: false })
}
