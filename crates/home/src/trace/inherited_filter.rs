//! Whether a seccomp filter from before `roam run`, as a container or a service has, lets the keeper make its calls in the job.

use libc::*;
use roam_os::seccomp::{Call, would_let_through};

/// A filter may refuse these, with which a move does without or never begins. It must not kill for them.
#[rustfmt::skip]
const DISPENSABLE: [i64; 41] = [
    SYS_brk, SYS_chdir, SYS_clock_gettime, SYS_clone, SYS_clone3, SYS_close, SYS_close_range, SYS_dup2, SYS_exit,
    SYS_fallocate, SYS_fcntl, SYS_fstat, SYS_get_robust_list, SYS_getdents64, SYS_getitimer, SYS_getppid,
    SYS_getrusage, SYS_lseek, SYS_membarrier, SYS_memfd_create, SYS_mlock2, SYS_open, SYS_pause, SYS_ppoll,
    SYS_recvmsg, SYS_restart_syscall, SYS_rseq, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigqueueinfo,
    SYS_rt_sigsuspend, SYS_rt_sigtimedwait, SYS_rt_tgsigqueueinfo, SYS_sched_yield, SYS_setsid,
    SYS_tgkill, SYS_times, SYS_unshare, SYS_userfaultfd, SYS_wait4, SYS_waitid,
];
/// A process that has left could not come home without these.
#[rustfmt::skip]
const NEEDED: [i64; 9] = [
    SYS_futex, SYS_madvise, SYS_mmap, SYS_mremap, SYS_munmap, SYS_set_robust_list, SYS_set_tid_address,
    SYS_setitimer, SYS_sigaltstack,
];

/// For the thread that is about to enter a job.
pub fn forbids_moves() -> bool {
    let call = |nr, [first, second, third]: [i32; 3], may_be_refused| Call {
        nr,
        args: [first, second, third].map(c_long::from),
        may_be_refused,
    };
    let by_arguments = [
        call(SYS_socketpair, [AF_UNIX, SOCK_STREAM, 0], true),
        // With a new limit, at an address that is never read.
        call(SYS_prlimit64, [0, RLIMIT_NOFILE as i32, 1], true),
        call(SYS_prctl, [PR_GET_TID_ADDRESS, 0, 0], true),
        call(SYS_prctl, [PR_SET_MM, PR_SET_MM_MAP, 0], false),
        call(SYS_mprotect, [0, 0, PROT_READ | PROT_EXEC], false),
    ];
    let (dispensable, needed) =
        (DISPENSABLE.map(|nr| call(nr, [0; 3], true)), NEEDED.map(|nr| call(nr, [0; 3], false)));
    !would_let_through(&[&dispensable[..], &needed, &by_arguments].concat())
}
