//! Finding the pages that another process writes to, without stopping it.
//!
//! A *guarded* page is write-protected through a userfaultfd in asynchronous mode (Linux 6.7). The first write to it,
//! whether by the process, the kernel or a tracer, takes the protection off and goes on. A page that is dropped, moved
//! or replaced loses it too. So a page that is still guarded holds what it held when it was guarded.
//!
//! The kernel knows such a page by a mark, which means nothing outside a registered mapping. An `mremap` unregisters
//! what it moves, and any neighbour that this joins, but leaves marks behind. Writes there make the pages writable, marked
//! as they are. So a mapping that is registered anew is first cleared of marks (journal/cause-stale-guard-marks.md).

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use roam_abi::cpu::PAGE;

use crate::maps::{self, Query, kind};

/// For the `userfaultfd` call, which the process has to make itself. `UFFD_USER_MODE_ONLY` needs no privilege.
pub const FLAGS: u64 = libc::O_CLOEXEC as u64 | 1;

const UFFDIO_API: u64 = 0xc018_aa3f;
const UFFDIO_REGISTER: u64 = 0xc020_aa00;
const UFFDIO_UNREGISTER: u64 = 0x8010_aa01;
const UFFDIO_WRITEPROTECT: u64 = 0xc018_aa06;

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
        let first_page = mapping.start..mapping.start + PAGE;
        let registered =
            maps::scan(pagemap, first_page, Query { all: kind::GUARDABLE, any: 0, none: 0, guards: false })?;
        self.register(&mapping)?;
        if registered.is_empty() {
            perhaps_unchanged(pagemap, mapping.clone())?.iter().try_for_each(|marked| self.unmark(marked))?;
        }
        maps::scan(pagemap, mapping, Query { all: kind::WRITTEN, guards: true, ..Query::own(is_anonymous) })
    }

    /// Takes the guards off a whole mapping.
    pub fn unguard(&self, mapping: &Range<u64>) -> io::Result<()> {
        let range = [mapping.start, mapping.end - mapping.start];
        // SAFETY: `range` is a whole `uffdio_range`, and the call changes no memory's contents.
        crate::check(unsafe { libc::ioctl(self.0.as_raw_fd(), UFFDIO_UNREGISTER, &range) }.into()).map(drop)
    }

    fn register(&self, range: &Range<u64>) -> io::Result<()> {
        const MODE_WP: u64 = 2;
        let mut register = [range.start, range.end - range.start, MODE_WP, 0];
        // SAFETY: `register` is a whole `uffdio_register`, and the call changes no memory's contents.
        crate::check(unsafe { libc::ioctl(self.0.as_raw_fd(), UFFDIO_REGISTER, &mut register) }.into()).map(drop)
    }

    fn unmark(&self, range: &Range<u64>) -> io::Result<()> {
        let mut unprotect = [range.start, range.end - range.start, 0];
        // SAFETY: `unprotect` is a whole `uffdio_writeprotect`, and the call changes no memory's contents.
        crate::check(unsafe { libc::ioctl(self.0.as_raw_fd(), UFFDIO_WRITEPROTECT, &mut unprotect) }.into()).map(drop)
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

#[cfg(test)]
mod tests {
    use std::os::fd::FromRawFd;

    use super::*;

    #[test]
    fn a_write_is_seen_although_a_moved_neighbour_has_joined_the_mapping() {
        let (pagemap, len) = (File::open("/proc/self/pagemap").unwrap(), PAGE as usize);
        // SAFETY: the descriptor is new, and every address is in the five pages that are mapped here.
        unsafe {
            let descriptor = crate::check(libc::syscall(libc::SYS_userfaultfd, FLAGS)).unwrap();
            let guards = Guards::new(OwnedFd::from_raw_fd(descriptor as i32)).unwrap();
            let room = libc::mmap(std::ptr::null_mut(), 5 * len, 0, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
            let [page, gap, neighbour] = [1, 2, 3].map(|index| room.byte_add(index * len));
            let range = |page: *mut libc::c_void| page as u64..page as u64 + PAGE;
            let write = || page.cast::<u8>().write_volatile(1);
            for page in [page, neighbour] {
                assert_eq!(libc::mprotect(page, len, libc::PROT_READ | libc::PROT_WRITE), 0);
            }
            write();
            assert_eq!(guards.guard(&pagemap, range(page), true).unwrap(), [range(page)]);
            assert_eq!(guards.guard(&pagemap, range(page), true).unwrap(), []);
            assert_eq!(guards.guard(&pagemap, range(neighbour), true).unwrap(), []);

            assert_eq!(libc::mremap(neighbour, len, len, libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED, gap), gap);
            write();
            assert_eq!(unchanged(&pagemap, range(page)).unwrap(), []);
            guards.guard(&pagemap, range(page).start..range(gap).end, true).unwrap();
            assert_eq!(unchanged(&pagemap, range(page)).unwrap(), [range(page)]);
            write();
            assert_eq!(unchanged(&pagemap, range(page)).unwrap(), [], "the write was missed");
        }
    }
}
