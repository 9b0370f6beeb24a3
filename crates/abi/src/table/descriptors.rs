//! Reading, writing, waiting for and controlling descriptors.

use linux_raw_sys::general::*;

use super::ioctl::IOCTL;
use super::words::{timespec, timeval, *};

const VECTORS_IN: Arg = Records(unsigned(2).at_most(MAX_VECTORS), &VECTOR_IN);
const VECTORS_OUT: Arg = Records(unsigned(2).at_most(MAX_VECTORS), &VECTOR_OUT);
const OFFSET: Arg = updates::<i64>();
const FD_SET: Arg = Update(int(0).bits());
const POLL_FDS: Arg = Overwrite(unsigned(1).items::<pollfd>(), Written::Events);
const EVENTS: Arg = Out(int(2).items::<epoll_event>(), Filled::Items(size_of::<epoll_event>() as u32));
/// `pselect6` ran out of registers, so its mask and the mask's size come as a pair.
const MASK_AND_SIZE: Record = Record::of::<[u64; 2]>(&[(0, SIGSET)]);
const NO_CONTEXT: Rule<Entry> = home("works on a queue in the process's own memory");

const F_DUPFD_QUERY: u32 = 1027;
const F_CREATED_QUERY: u32 = 1028;

/// Programs seldom clear its padding, or the `l_pid` that only a lock of an open file description looks at.
const LOCK: Record = Record { unread: &[(4, 4, Written::Never), (24, 8, Written::Never)], ..Record::of::<flock>(&[]) };

const FCNTL: Rule<Entry> = cases! {
    is!(1: F_GETFD, F_GETFL, F_GETOWN, F_GETSIG, F_GETLEASE, F_GETPIPE_SZ, F_GET_SEALS, F_CREATED_QUERY) => deputy(&[Fd, Int]),
    is!(1: F_DUPFD, F_DUPFD_CLOEXEC, F_SETFD, F_SETFL, F_SETOWN, F_SETSIG, F_SETLEASE, F_NOTIFY, F_SETPIPE_SZ,
        F_ADD_SEALS, F_DUPFD_QUERY) => deputy(&[Fd, Int, Int]),
    is!(1: F_SETLK, F_SETLKW) => deputy(&[Fd, Int, one(&LOCK)]),
    is!(1: F_OFD_SETLK, F_OFD_SETLKW) => deputy(&[Fd, Int, reads::<flock>()]),
    is!(1: F_GETLK, F_OFD_GETLK) => deputy(&[Fd, Int, updates::<flock>()]),
    is!(1: F_SETOWN_EX) => deputy(&[Fd, Int, reads::<f_owner_ex>()]),
    is!(1: F_GETOWN_EX) => deputy(&[Fd, Int, overwrites::<f_owner_ex>()]),
    is!(1: F_GETOWNER_UIDS) => deputy(&[Fd, Int, overwrites::<[u32; 2]>()]),
    is!(1: F_SET_RW_HINT, F_SET_FILE_RW_HINT) => deputy(&[Fd, Int, reads::<u64>()]),
    is!(1: F_GET_RW_HINT, F_GET_FILE_RW_HINT) => deputy(&[Fd, Int, overwrites::<u64>()]),
    else UNKNOWN_REQUEST,
};

calls! {
    0 read => deputy(&[Fd, fills(size(2)), Int]),
    1 write => deputy(&[Fd, In(size(2)), Int]),
    17 pread64 => deputy(&[Fd, fills(size(2)), Int, Int]),
    18 pwrite64 => deputy(&[Fd, In(size(2)), Int, Int]),
    19 readv => deputy(&[Fd, VECTORS_OUT, Int]),
    20 writev => deputy(&[Fd, VECTORS_IN, Int]),
    295 preadv => deputy(&[Fd, VECTORS_OUT, Int, Int, Int]),
    296 pwritev => deputy(&[Fd, VECTORS_IN, Int, Int, Int]),
    327 preadv2 => deputy(&[Fd, VECTORS_OUT, Int, Int, Int, Int]),
    328 pwritev2 => deputy(&[Fd, VECTORS_IN, Int, Int, Int, Int]),
    8 lseek => deputy(&[Fd, Int, Int]),
    40 sendfile => deputy(&[Fd, Fd, OFFSET, Int]),
    275 splice => deputy(&[Fd, OFFSET, Fd, OFFSET, Int, Int]),
    276 tee => deputy(&[Fd, Fd, Int, Int]),
    278 vmsplice => pin("lends the process's own pages to a pipe"),
    326 copy_file_range => deputy(&[Fd, OFFSET, Fd, OFFSET, Int, Int]),

    3 close => deputy(&[Fd]),
    436 close_range => cases! {
        has!(2: libc::CLOSE_RANGE_UNSHARE) => pin("gives a thread descriptors of its own"),
        else deputy(&[Int, Int, Int]),
    },
    32 dup => deputy(&[Fd]),
    33 dup2 => deputy(&[Fd, Fd]),
    292 dup3 => deputy(&[Fd, Fd, Int]),
    22 pipe => deputy(&[writes::<[i32; 2]>()]),
    293 pipe2 => deputy(&[writes::<[i32; 2]>(), Int]),
    284 eventfd => deputy(&[Int]),
    290 eventfd2 => deputy(&[Int, Int]),
    319 memfd_create => deputy(&[Text(250), Int]),
    16 ioctl => IOCTL,
    72 fcntl => FCNTL,
    73 flock => deputy(&[Fd, Int]),

    74 fsync => deputy(&[Fd]),
    75 fdatasync => deputy(&[Fd]),
    162 sync => deputy(&[]),
    306 syncfs => deputy(&[Fd]),
    277 sync_file_range => deputy(&[Fd, Int, Int, Int]),
    187 readahead => deputy(&[Fd, Int, Int]),
    221 fadvise64 => deputy(&[Fd, Int, Int, Int]),
    285 fallocate => deputy(&[Fd, Int, Int, Int]),
    451 cachestat => deputy(&[Fd, reads::<cachestat_range>(), writes::<cachestat>(), Int]),

    7 poll => deputy(&[POLL_FDS, Int, Int]),
    271 ppoll => deputy(&[POLL_FDS, Int, updates::<timespec>(), SIGSET, Int]),
    23 select => deputy(&[Int, FD_SET, FD_SET, FD_SET, updates::<timeval>()]),
    270 pselect6 => deputy(&[Int, FD_SET, FD_SET, FD_SET, updates::<timespec>(), one(&MASK_AND_SIZE)]),
    213 epoll_create => deputy(&[Int]),
    291 epoll_create1 => deputy(&[Int]),
    233 epoll_ctl => cases! {
        is!(1: EPOLL_CTL_DEL) => deputy(&[Fd, Int, Fd, Int]),
        else deputy(&[Fd, Int, Fd, reads::<epoll_event>()]),
    },
    232 epoll_wait => deputy(&[Fd, EVENTS, Int, Int]),
    281 epoll_pwait => deputy(&[Fd, EVENTS, Int, Int, SIGSET, Int]),
    441 epoll_pwait2 => deputy(&[Fd, EVENTS, Int, reads::<timespec>(), SIGSET, Int]),

    206 io_setup => pin("lets the kernel read and write the process's memory at any time"),
    207 io_destroy => NO_CONTEXT,
    208 io_getevents => NO_CONTEXT,
    209 io_submit => NO_CONTEXT,
    210 io_cancel => NO_CONTEXT,
    333 io_pgetevents => NO_CONTEXT,
    425 io_uring_setup => home("makes a ring that keeps the process at home once it is used for more than epoll_ctl"),
    426 io_uring_enter => NO_CONTEXT,
    427 io_uring_register => pin("lets the kernel read and write the process's memory at any time"),
}
