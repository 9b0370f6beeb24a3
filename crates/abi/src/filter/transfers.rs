//! The calls that a threaded process at home stops at, besides those of the job's filter.
//!
//! Which reads a wake-up can cut short depends on their descriptors, and a filter cannot see those. So there are two filters,
//! and a process wears the second as soon as it may have a descriptor that needs it. A third is for long reads.

use std::ops::{Range, RangeInclusive};

use libc::{MSG_DONTWAIT, MSG_WAITALL, SOL_SOCKET};
use linux_raw_sys::general::*;
use linux_raw_sys::net::{SO_RCVTIMEO_NEW, SO_RCVTIMEO_OLD, SO_SNDTIMEO_NEW, SO_SNDTIMEO_OLD};

use super::compile::{Decision, Instruction, compile};
use super::{ALLOW, TRACE};
use crate::cpu::PAGE;
use crate::rule::Rule::{self, Always};
use crate::rule::Test;

/// Each takes in those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Transfers {
    #[default]
    None,
    /// Any write may go in parts, or overtake a fatal signal. With them come the other calls that wait until they are complete.
    Writes,
    /// On a socket with a timeout, a call that is woken fails with EINTR. A terminal's read that waits for several bytes
    /// returns those that it has.
    All,
}

pub(super) const SETS_MODES: Test =
    is!(1: libc::TCSETS, libc::TCSETSW, libc::TCSETSF, libc::TCSETS2, libc::TCSETSW2, libc::TCSETSF2);
/// `getrandom` looks out for signals only in longer requests.
const WHOLE_RANDOM_BYTES: u64 = 256;

/// A `close` stops only for descriptors below this, the usual limit. Filters are inherited, and some programs begin by closing
/// every number up to their own limit, which can be a million.
const WATCHED_CLOSES: u64 = 1024;

/// The calls that change a file or a name, other than transfers and opens. None may overtake a fatal signal.
#[rustfmt::skip]
const FILE_CHANGES: &[u32] = &[
    __NR_pwrite64, __NR_pwritev, __NR_truncate, __NR_ftruncate, __NR_fallocate,
    __NR_creat, __NR_mkdir, __NR_mkdirat, __NR_mknod, __NR_mknodat,
    __NR_link, __NR_linkat, __NR_symlink, __NR_symlinkat,
    __NR_rename, __NR_renameat, __NR_renameat2, __NR_unlink, __NR_unlinkat, __NR_rmdir,
    __NR_chmod, __NR_fchmod, __NR_fchmodat, __NR_fchmodat2, __NR_chown, __NR_fchown, __NR_lchown, __NR_fchownat,
    __NR_utime, __NR_utimes, __NR_futimesat, __NR_utimensat,
    __NR_setxattr, __NR_lsetxattr, __NR_fsetxattr, __NR_setxattrat,
    __NR_removexattr, __NR_lremovexattr, __NR_fremovexattr, __NR_removexattrat,
];

/// Calls from the `stub` pass, since the keeper sees a deputy's results anyway.
pub fn threaded(watched: Transfers, stub: Range<u64>) -> Vec<Instruction> {
    compile(ALLOW, |nr| {
        let widening = Decision::of(widening_rule(nr), &|needed| if *needed > watched { TRACE } else { ALLOW });
        let widening = match nr == __NR_ioctl && watched < Transfers::All {
            true => Decision::when(SETS_MODES, TRACE, widening),
            false => widening,
        };
        let decision = match nr {
            _ if ends_threads(nr.into()) || FILE_CHANGES.contains(&nr) || nr == __NR_openat2 => TRACE,
            _ if nr == __NR_close => Decision::at_least(0, WATCHED_CLOSES, ALLOW, TRACE),
            _ if [__NR_dup2, __NR_dup3, __NR_close_range].contains(&nr) => TRACE,
            _ if nr == __NR_open => Decision::when(has!(1: O_DIRECTORY, O_PATH), ALLOW, TRACE),
            _ if nr == __NR_openat => Decision::when(has!(2: O_DIRECTORY, O_PATH), ALLOW, TRACE),
            _ => transfer(nr, watched).unwrap_or(widening),
        };
        Decision::called_from(stub.clone(), ALLOW, decision)
    })
}

/// For a process that has had a device open which, like /dev/urandom, looks out for signals after each page that it has read.
pub fn long_reads(stub: Range<u64>) -> Vec<Instruction> {
    compile(ALLOW, |nr| {
        let decision = match nr {
            _ if nr == __NR_read || nr == __NR_pread64 => Decision::at_least(2, PAGE + 1, TRACE, ALLOW),
            _ if [__NR_readv, __NR_preadv, __NR_preadv2].contains(&nr) => TRACE,
            _ => ALLOW,
        };
        Decision::called_from(stub.clone(), ALLOW, decision)
    })
}

/// Whether the call gives a descriptor of which only its result tells what has to be watched.
pub fn is_open(nr: u64) -> bool {
    [__NR_open, __NR_openat, __NR_openat2].contains(&(nr as u32))
}

/// The descriptors that the call closes, or gives to another file, for all of its process's threads.
pub fn closed_descriptors(nr: u64, args: &[u64; 6]) -> Option<RangeInclusive<u32>> {
    let [first, second, flags, ..] = args.map(|arg| arg as u32);
    match nr as i64 {
        libc::SYS_close => Some(first..=first),
        libc::SYS_dup2 | libc::SYS_dup3 => Some(second..=second),
        libc::SYS_close_range if flags == 0 => Some(first..=second),
        _ => None,
    }
}

/// Whether the call ends the process's other threads, and so would do away with a fatal signal that one of them has taken.
pub fn ends_threads(nr: u64) -> bool {
    [__NR_exit_group, __NR_execve, __NR_execveat].contains(&(nr as u32))
}

/// Whether the call is one of those shown that send bytes or may change a file.
pub fn is_output(nr: u64) -> bool {
    const WRITES: &[u32] = &[__NR_write, __NR_writev, __NR_pwritev2, __NR_sendto, __NR_sendmsg, __NR_sendmmsg];
    const COPIES: &[u32] = &[__NR_sendfile, __NR_splice, __NR_copy_file_range];
    is_open(nr) || [WRITES, COPIES, FILE_CHANGES].iter().any(|calls| calls.contains(&(nr as u32)))
}

pub fn is_transfer(nr: u64) -> bool {
    transfer(nr as u32, Transfers::All).is_some()
}

/// Whether the call gives a terminal the modes that its third argument points to. Those tell if its reads have to be watched.
pub fn sets_terminal_modes(nr: u64, args: &[u64; 6]) -> bool {
    const IOCTL: Rule<bool> = cases! { SETS_MODES => Always(true), else Always(false) };
    nr as u32 == __NR_ioctl && *IOCTL.decide(args)
}

/// What has to be watched once this call has been made.
pub fn transfers_after(nr: u64, args: &[u64; 6]) -> Transfers {
    *widening_rule(nr as u32).decide(args)
}

fn transfer(nr: u32, watched: Transfers) -> Option<Decision> {
    let from = |least| if watched >= least { TRACE } else { ALLOW };
    Some(match nr {
        _ if nr == __NR_write => TRACE,
        _ if nr == __NR_sendto => Decision::when(has!(3: MSG_DONTWAIT), ALLOW, TRACE),
        _ if nr == __NR_sendmsg => Decision::when(has!(2: MSG_DONTWAIT), ALLOW, TRACE),
        _ if nr == __NR_sendmmsg || nr == __NR_recvmmsg => Decision::when(has!(3: MSG_DONTWAIT), ALLOW, TRACE),
        _ if nr == __NR_recvfrom => Decision::when(has!(3: MSG_WAITALL), TRACE, from(Transfers::All)),
        _ if nr == __NR_recvmsg => Decision::when(has!(2: MSG_WAITALL), TRACE, from(Transfers::All)),
        _ if nr == __NR_getrandom => Decision::at_least(1, WHOLE_RANDOM_BYTES + 1, TRACE, ALLOW),
        _ if [__NR_writev, __NR_pwritev2, __NR_sendfile, __NR_splice, __NR_copy_file_range].contains(&nr) => TRACE,
        _ if [__NR_read, __NR_readv, __NR_preadv2, __NR_accept, __NR_accept4, __NR_connect].contains(&nr) => {
            from(Transfers::All)
        }
        _ if nr == __NR_pread64 || nr == __NR_preadv => ALLOW,
        _ => return None,
    })
}

fn widening_rule(nr: u32) -> &'static Rule<Transfers> {
    const NONE: Rule<Transfers> = Always(Transfers::None);
    const OPTION: Rule<Transfers> = cases! {
        is!(2: SO_RCVTIMEO_OLD, SO_SNDTIMEO_OLD, SO_RCVTIMEO_NEW, SO_SNDTIMEO_NEW) => Always(Transfers::All),
        else NONE,
    };
    const SETSOCKOPT: Rule<Transfers> = cases! { is!(1: SOL_SOCKET) => OPTION, else NONE };
    if nr == __NR_setsockopt { &SETSOCKOPT } else { &NONE }
}
