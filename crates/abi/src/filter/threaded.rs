//! The calls at which a process with threads stops, besides those of the job's filter.

use std::ops::{Range, RangeInclusive};

use libc::MSG_DONTWAIT;
use linux_raw_sys::general::*;

use super::compile::{Decision, Instruction, compile};
use super::{ALLOW, TRACE, if_opens_file};
use crate::opens::is_open;
use crate::rule::null;
use crate::waits;

/// A `close` stops only for descriptors below this, the usual limit. Filters are inherited, and some programs begin by closing
/// every number up to their own limit, which can be a million.
const WATCHED_CLOSES: u64 = 1024;

/// The calls that change a file or a name, other than transfers and opens.
#[rustfmt::skip]
const FILE_CHANGES: &[u32] = &[
    __NR_pwrite64, __NR_pwritev, __NR_truncate, __NR_ftruncate, __NR_fallocate,
    __NR_mkdir, __NR_mkdirat, __NR_mknod, __NR_mknodat,
    __NR_link, __NR_linkat, __NR_symlink, __NR_symlinkat,
    __NR_rename, __NR_renameat, __NR_renameat2, __NR_unlink, __NR_unlinkat, __NR_rmdir,
    __NR_chmod, __NR_fchmod, __NR_fchmodat, __NR_fchmodat2, __NR_chown, __NR_fchown, __NR_lchown, __NR_fchownat,
    __NR_utime, __NR_utimes, __NR_futimesat, __NR_utimensat,
    __NR_setxattr, __NR_lsetxattr, __NR_fsetxattr, __NR_setxattrat,
    __NR_removexattr, __NR_lremovexattr, __NR_fremovexattr, __NR_removexattrat,
];

#[rustfmt::skip]
const TRANSFERS: &[u32] = &[
    __NR_write, __NR_writev, __NR_pwritev2, __NR_sendto, __NR_sendmsg, __NR_sendmmsg,
    __NR_sendfile, __NR_splice, __NR_copy_file_range,
];

/// Shows the calls that must not overtake a fatal signal, those that may close what another thread waits on, and opens,
/// since /proc shows hidden signals as blocked. Calls from the `stub` pass, since the keeper sees a deputy's anyway.
pub fn threaded(stub: Range<u64>) -> Vec<Instruction> {
    compile(ALLOW, |nr| {
        let decision = match nr {
            _ if nr == __NR_close => Decision::at_least(0, WATCHED_CLOSES, ALLOW, TRACE),
            _ if [__NR_dup2, __NR_dup3, __NR_close_range].contains(&nr) => TRACE,
            _ if is_open(nr.into()) => if_opens_file(nr),
            _ if nr == __NR_sendmsg => Decision::when(has!(2: MSG_DONTWAIT), ALLOW, TRACE),
            _ if nr == __NR_sendto || nr == __NR_sendmmsg => Decision::when(has!(3: MSG_DONTWAIT), ALLOW, TRACE),
            _ if ends_threads(nr.into()) || is_output(nr.into()) => TRACE,
            _ => ALLOW,
        };
        Decision::called_from(stub.clone(), ALLOW, decision)
    })
}

/// Shows the calls that read or replace a thread's signal mask, or may change which signals are ignored. A deputy's stop too.
pub fn masks() -> Vec<Instruction> {
    compile(ALLOW, |nr| match nr {
        _ if [__NR_rt_sigprocmask, __NR_rt_sigpending, __NR_rt_sigreturn].contains(&nr) => TRACE,
        _ if nr == __NR_rt_sigaction => Decision::when(null(1, "no new action"), ALLOW, TRACE),
        _ => Decision::of(waits::mask_rule(nr), &|mask| if mask.is_some() { TRACE } else { ALLOW }),
    })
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
    is_open(nr) || [TRANSFERS, FILE_CHANGES].iter().any(|calls| calls.contains(&(nr as u32)))
}
