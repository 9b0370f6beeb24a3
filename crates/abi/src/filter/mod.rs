//! The two seccomp programs, derived from the call table: the one that confines a body, and the one that shows the
//! keeper those few calls of a process at home that it must know of.

mod compile;
mod exposure;
#[cfg(test)]
mod tests;
mod threaded;
mod watch;

use std::ops::Range;

use libc::{SECCOMP_RET_ALLOW, SECCOMP_RET_TRACE, SECCOMP_RET_USER_NOTIF};
use linux_raw_sys::general::*;
use linux_raw_sys::prctl::{
    PR_GET_TID_ADDRESS, PR_SET_CHILD_SUBREAPER, PR_SET_MM, PR_SET_NAME, PR_SET_THP_DISABLE, PR_SET_TSC,
};

pub use self::compile::Instruction;
use self::compile::{Decision, compile};
pub use self::exposure::{Exposure, exposure, watches_reads};
pub use self::threaded::{closed_descriptors, ends_threads, is_output, masks, threaded};
pub use self::watch::{advice, watch, watched_arguments};
use crate::cpu::PAGE;
use crate::opens::is_open;
use crate::rule::{Rule, Test, null};
use crate::table::{self, Duty, Route};
use crate::waits::{self, Form, Timeout};

/// The call by which the stub stops for its tracer. It has no effect, should it ever be carried out.
pub const HALT_CALL: u64 = __NR_getppid as u64;

/// Old programs call three functions here, which the kernel turns into system calls.
pub const VSYSCALL_PAGE: Range<u64> = 0xffff_ffff_ff60_0000..0xffff_ffff_ff60_1000;

/// Where the stub's calls come from, as seccomp reports it: the address just after the `syscall` instruction.
#[derive(Clone, Debug)]
pub struct Sites {
    /// The stub's own calls.
    pub gate: Range<u64>,
    /// Its [`HALT_CALL`].
    pub halt: u64,
}

/// What the kernel reports with a stop that one of these programs has asked for, unlike one of a process's own.
pub const OWN_STOP: u16 = 0x726d;
/// What it reports for a call that [`strict`] forbids.
pub const STRICT_STOP: u16 = OWN_STOP + 1;

/// The keeper grants allocations of this size at home. Smaller ones get no huge page, and so fill slowly enough for samples.
pub const LARGE_ALLOCATION_BYTES: u64 = 2 << 20;
/// The same for reads and other calls that fill memory, which no hold interrupts. Smaller ones fit into home's last memory.
pub const LARGE_READ_BYTES: u64 = 16 << 20;

const ALLOW: Decision = Decision::Verdict(SECCOMP_RET_ALLOW);
const TRACE: Decision = Decision::Verdict(SECCOMP_RET_TRACE | OWN_STOP as u32);
const NOTIFY: Decision = Decision::Verdict(SECCOMP_RET_USER_NOTIF);

/// What the stub may call besides. A hostile guest can jump to the gate, so each of these must be harmless in a sandbox
/// with an empty root, in which only read-only cached files are open.
const GATE_CALLS: [u32; 15] = [
    __NR_clock_gettime,
    __NR_getrusage,
    __NR_pread64,
    __NR_mprotect,
    __NR_munmap,
    __NR_mremap,
    __NR_msync,
    __NR_mlock2,
    __NR_futex,
    __NR_close,
    __NR_recvmsg,
    __NR_rt_sigaction,
    __NR_rt_sigprocmask,
    __NR_rt_sigreturn,
    __NR_exit,
];

/// The program of a body: what the table lets it do natively is allowed, and all else goes to the runner.
/// One that keeps a log for replay gets its random bytes from the runner too, and the runner gives it a timer.
pub fn body(sites: Sites, is_logged: bool) -> Vec<Instruction> {
    compile(NOTIFY, |nr| {
        let caught = if nr == __NR_rt_sigreturn { TRACE } else { NOTIFY };
        let guest = Decision::of(&table::row(nr.into()).rule, &|entry| match entry.route {
            Route::Body if !(is_logged && nr == __NR_getrandom) => ALLOW,
            _ => caught.clone(),
        });
        // A notification that is interrupted there cannot be made again.
        let guest = match nr {
            _ if [__NR_gettimeofday, __NR_time, __NR_getcpu].contains(&nr) => {
                Decision::called_from(VSYSCALL_PAGE, TRACE, guest)
            }
            _ => guest,
        };
        let stub = match nr {
            // Huge pages are not counted against the guests' memory.
            _ if nr == __NR_mmap => Decision::when(has!(3: MAP_HUGETLB), guest.clone(), ALLOW),
            _ if GATE_CALLS.contains(&nr) => ALLOW,
            _ if [__NR_clone3, __NR_seccomp, __NR_userfaultfd].contains(&nr) => TRACE,
            _ if is_logged && [__NR_timer_create, __NR_timer_settime].contains(&nr) => TRACE,
            _ if nr == __NR_setitimer => Decision::when(is!(0: ITIMER_VIRTUAL, ITIMER_PROF), ALLOW, guest.clone()),
            _ if nr == __NR_madvise => {
                Decision::when(is!(2: MADV_POPULATE_WRITE, MADV_GUARD_INSTALL, MADV_GUARD_REMOVE), ALLOW, guest.clone())
            }
            _ if nr == __NR_prctl => Decision::when(
                is!(0: PR_SET_MM, PR_GET_TID_ADDRESS, PR_SET_NAME, PR_SET_TSC, PR_SET_THP_DISABLE),
                ALLOW,
                guest.clone(),
            ),
            _ => guest.clone(),
        };
        halting(nr, sites.halt, Decision::called_from(sites.gate.clone(), stub, guest))
    })
}

/// The program of every process of a job at home, deputies included. It allows everything, but first stops the calls
/// that pin, report others' CPU time or bear on its accounts and deadlines, may allocate or fill much, map a file for stores, truncate or copy one, reach into or kill another process, queue a signal for one thread, may ask for an untraced child or for an exit signal that the keeper cannot ignore,
/// or bear on the lending of files, and the waits that the kernel cannot restart exactly: see [`waits::is_watched`] and [`waits::is_for_all`].
pub fn home(halt: u64) -> Vec<Instruction> {
    let stub = halt / PAGE * PAGE..halt / PAGE * PAGE + PAGE;
    compile(TRACE, |nr| {
        let exposing = Decision::of(exposure::rule(nr), &|exposure| if exposure.is_some() { TRACE } else { ALLOW });
        let exposing =
            Decision::of(waits::whole_rule(nr), &|is_whole| if *is_whole { TRACE } else { exposing.clone() });
        let spoilt =
            Decision::of(waits::spoilt_rule(nr.into()), &|fails| if *fails { TRACE } else { exposing.clone() });
        let waiting = Decision::of(waits::rule(nr.into()), &|timeout| match timeout {
            // The keeper knows when it has given a deputy its call.
            Some(Timeout { form: Form::Millis | Form::Timespec, .. }) => {
                Decision::called_from(stub.clone(), spoilt.clone(), TRACE)
            }
            _ => spoilt.clone(),
        });
        let by_row = Decision::of(&table::row(nr.into()).rule, &|entry| match entry.route {
            Route::Pin(_) | Route::Runner(Duty::CpuClock | Duty::Times) => TRACE,
            _ => waiting.clone(),
        });
        let if_filling = |length| {
            let unless_stubs = Decision::called_from(stub.clone(), by_row.clone(), TRACE);
            Decision::at_least(length, LARGE_READ_BYTES, unless_stubs, by_row.clone())
        };
        let decision = match nr {
            _ if nr == __NR_getrusage || nr == __NR_clock_gettime => {
                asks_own_usage(nr, ALLOW, if nr == __NR_getrusage { TRACE } else { by_row })
            }
            _ if [__NR_process_vm_readv, __NR_process_vm_writev, __NR_process_madvise].contains(&nr) => TRACE,
            _ if nr == __NR_rt_tgsigqueueinfo || nr == __NR_io_uring_setup => TRACE,
            _ if nr == __NR_arch_prctl => Decision::when(is!(0: table::ARCH_REQ_XCOMP_PERM), TRACE, by_row),
            _ if is_truncation(nr.into()) || nr == __NR_copy_file_range || nr == __NR_sendfile => TRACE,
            // A filter cannot see whether the message has a descriptor that leads into a process's memory.
            _ if nr == __NR_sendmsg || nr == __NR_sendmmsg => Decision::called_from(stub.clone(), by_row, TRACE),
            _ if nr == __NR_signalfd || nr == __NR_signalfd4 => TRACE,
            _ if nr == __NR_clone => {
                let by_signal = Decision::when(is!(0 & CSIGNAL => SIGKILL), TRACE, by_row);
                let by_signal = Decision::when(is!(0 & CSIGNAL => SIGSTOP), TRACE, by_signal);
                Decision::when(has!(0: CLONE_UNTRACED), TRACE, by_signal)
            }
            // A filter cannot read its flags.
            _ if nr == __NR_clone3 => TRACE,
            _ if nr == __NR_get_robust_list => Decision::when(is!(0: 0), ALLOW, TRACE),
            _ if nr == __NR_prlimit64 => Decision::when(is!(0: 0), ALLOW, TRACE),
            _ if nr == __NR_prctl => Decision::when(is!(0: PR_SET_CHILD_SUBREAPER), TRACE, by_row),
            _ if nr == __NR_kill => Decision::when(is!(1: 0, SIGCONT, SIGCHLD, SIGURG, SIGWINCH), ALLOW, TRACE),
            _ if nr == __NR_mmap => {
                let is_plain = is!(3 & (MAP_TYPE | MAP_ANONYMOUS) => MAP_PRIVATE | MAP_ANONYMOUS);
                let if_large = Decision::at_least(1, LARGE_ALLOCATION_BYTES, TRACE, by_row.clone());
                // The brake on growth sees only the page faults of a process's own instructions.
                let if_large = Decision::when(has!(3: MAP_POPULATE), TRACE, if_large);
                let is_of_shared_file = is!(3 & (MAP_SHARED | MAP_ANONYMOUS) => MAP_SHARED);
                let if_writable =
                    Decision::when(is_plain, if_large, Decision::when(is_of_shared_file, TRACE, by_row.clone()));
                Decision::when(has!(2: PROT_WRITE), if_writable, by_row)
            }
            _ if nr == __NR_mremap => Decision::at_least(2, LARGE_ALLOCATION_BYTES, TRACE, by_row),
            _ if nr == __NR_mprotect => {
                let if_writable = Decision::at_least(1, LARGE_ALLOCATION_BYTES, TRACE, by_row.clone());
                Decision::when(has!(2: PROT_WRITE), if_writable, by_row)
            }
            // A filter cannot tell by how much the heap grows.
            _ if nr == __NR_brk => Decision::at_least(0, 1, TRACE, by_row),
            _ if nr == __NR_read || nr == __NR_pread64 => if_filling(2),
            _ if nr == __NR_fallocate => if_filling(3),
            _ if nr == __NR_mlock || nr == __NR_mlock2 => if_filling(1),
            _ if nr == __NR_madvise => Decision::when(is!(2: MADV_POPULATE_WRITE), if_filling(1), by_row.clone()),
            _ if nr == __NR_rt_sigaction => {
                Decision::when(is!(0: SIGCHLD), Decision::when(null(1, "no new action"), ALLOW, TRACE), by_row)
            }
            _ if nr == __NR_timer_settime => Decision::when(has!(1: TIMER_ABSTIME), TRACE, by_row),
            _ if nr == __NR_clock_nanosleep => Decision::of(&table::row(nr.into()).rule, &|entry| match entry.route {
                Route::Home(_) => TRACE,
                _ => by_row.clone(),
            }),
            _ if nr == __NR_wait4 => Decision::when(null(3, "no usage"), ALLOW, TRACE),
            _ if nr == __NR_waitid => Decision::when(null(4, "no usage"), ALLOW, TRACE),
            _ => by_row,
        };
        halting(nr, halt, decision)
    })
}

const SETS_MODES: Test =
    is!(1: libc::TCSETS, libc::TCSETSW, libc::TCSETSF, libc::TCSETS2, libc::TCSETSW2, libc::TCSETSF2);

/// Whether the call gives a terminal the modes that its third argument points to.
pub fn sets_terminal_modes(nr: u64, args: &[u64; 6]) -> bool {
    const IOCTL: Rule<bool> = cases! { SETS_MODES => Rule::Always(true), else Rule::Always(false) };
    nr as u32 == __NR_ioctl && *IOCTL.decide(args)
}

/// The start and the length of the memory whose pages the call is to make present.
pub fn populated_range(nr: u64, &[start, len, how, ..]: &[u64; 6]) -> Option<(u64, u64)> {
    let populates = match nr as i64 {
        libc::SYS_madvise => how as u32 == MADV_POPULATE_WRITE,
        libc::SYS_mlock => true,
        libc::SYS_mlock2 => how as u32 == 0,
        _ => false,
    };
    populates.then_some((start, len))
}

/// Whether the call can cut a file to any length.
pub fn is_truncation(nr: u64) -> bool {
    matches!(nr as i64, libc::SYS_truncate | libc::SYS_ftruncate)
}

/// Worn as well from a process's first departure on, since its own CPU time then has a part that home has not seen. A filter
/// is inherited, so this is never worn merely for the sake of a process's children. It also stops `mremap`, which may meet a seam that a move has left.
pub fn own_usage() -> Vec<Instruction> {
    compile(ALLOW, |nr| if nr == __NR_mremap { TRACE } else { asks_own_usage(nr, TRACE, ALLOW) })
}

fn asks_own_usage(nr: u32, yes: Decision, no: Decision) -> Decision {
    match nr {
        _ if nr == __NR_getrusage => Decision::when(is!(0: RUSAGE_SELF, RUSAGE_THREAD), yes, no),
        _ if nr == __NR_clock_gettime => {
            Decision::when(is!(0: CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID), yes, no)
        }
        _ => no,
    }
}

const IOPRIO_WHO_PROCESS: u32 = 1;

/// The argument that names the thread whose priority, policy or CPUs the call sets.
pub fn scheduled_argument(nr: u64) -> Option<usize> {
    match nr as i64 {
        libc::SYS_setpriority | libc::SYS_ioprio_set => Some(1),
        libc::SYS_sched_setparam
        | libc::SYS_sched_setscheduler
        | libc::SYS_sched_setattr
        | libc::SYS_sched_setaffinity => Some(0),
        _ => None,
    }
}

/// Worn as well by a confined job. It refuses the ways out that no namespace closes: typing into the terminal, which the
/// user's shell would then read; the keys of the user's session; and other processes' limits, by which they can be made to dump core.
/// It ends a process that asks for a child of which the keeper would not hear, and which would outlive the job and `roam kill`.
/// A leak check asks for one in its own memory. That raises SIGSYS instead, on which the keeper has it ask for a traced child.
/// A stop for the tracer would not do, since a filter of the job's own could overrule that and let the call through.
pub fn confined() -> Vec<Instruction> {
    let refuse = Decision::Verdict(libc::SECCOMP_RET_ERRNO | libc::EPERM as u32);
    let kill = Decision::Verdict(libc::SECCOMP_RET_KILL_PROCESS);
    let trap = Decision::Verdict(libc::SECCOMP_RET_TRAP | OWN_STOP as u32);
    let untraced = Decision::when(is!(0 & (CLONE_VM | CLONE_THREAD | CLONE_VFORK) => CLONE_VM), trap, kill);
    // In a namespace of its own it could mount its cgroup, and freeze or kill what else of its user's is there.
    let unless_cgroups = Decision::when(has!(0: CLONE_NEWCGROUP), refuse.clone(), ALLOW);
    // The keeper answers these for the job's terminal.
    let modes = Decision::when(SETS_MODES, TRACE, ALLOW);
    let foreground = Decision::when(is!(1: libc::TIOCGPGRP, libc::TIOCSPGRP), TRACE, modes);
    let by_second = Decision::when(is!(1: 0), ALLOW, TRACE);
    compile(refuse.clone(), |nr| match nr {
        _ if nr == __NR_ioctl => {
            Decision::when(is!(1: libc::TIOCSTI, libc::TIOCLINUX), refuse.clone(), foreground.clone())
        }
        _ if nr == __NR_prlimit64 => {
            Decision::when(is!(0: 0), ALLOW, Decision::when(null(2, "no new limit"), ALLOW, refuse.clone()))
        }
        _ if nr == __NR_clone => Decision::when(has!(0: CLONE_UNTRACED), untraced.clone(), unless_cgroups.clone()),
        // A group or a user has processes outside the job. Of a single one, only the keeper can tell.
        _ if nr == __NR_setpriority => Decision::when(is!(0: libc::PRIO_PROCESS), by_second.clone(), refuse.clone()),
        _ if nr == __NR_ioprio_set => Decision::when(is!(0: IOPRIO_WHO_PROCESS), by_second.clone(), refuse.clone()),
        _ if scheduled_argument(nr.into()) == Some(0) => Decision::when(is!(0: 0), ALLOW, TRACE),
        _ if nr == __NR_unshare => unless_cgroups.clone(),
        // The keeper makes and renames those links that are harmless.
        _ if [__NR_symlink, __NR_symlinkat, __NR_rename, __NR_renameat, __NR_renameat2].contains(&nr) => TRACE,
        // A filter cannot read its flags. Libraries fall back to `clone`.
        _ if nr == __NR_clone3 => Decision::Verdict(libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32),
        _ if [__NR_add_key, __NR_keyctl, __NR_request_key].contains(&nr) => refuse.clone(),
        _ => ALLOW,
    })
}

/// Worn as well by a job that is shown a baseline: its action for SIGSEGV and its signal frames need the keeper's care.
pub fn baseline() -> Vec<Instruction> {
    compile(ALLOW, |nr| match nr {
        _ if nr == __NR_rt_sigreturn => TRACE,
        _ if nr == __NR_rt_sigaction => Decision::when(is!(0: SIGSEGV), TRACE, ALLOW),
        _ => ALLOW,
    })
}

/// Worn as well in a job with a subreaper. Only so can the keeper tell who has reaped a zombie whose parent has since ended.
pub fn reapings() -> Vec<Instruction> {
    compile(ALLOW, |nr| if nr == __NR_wait4 || nr == __NR_waitid { TRACE } else { ALLOW })
}

/// Worn as well by a job that can write to a FUSE file system. A close that is woken there cannot be made again, and a server
/// that has given up storing a file may have lost its data. Nor can a call be repeated that has made or removed a name.
/// A child that exits with such a file open stays traced, so a wait that does not block could miss its zombie.
pub fn stores() -> Vec<Instruction> {
    compile(ALLOW, |nr| match stored_argument(nr.into()) {
        Some(_) => TRACE,
        None if nr == __NR_close_range || is_exec(nr.into()) => TRACE,
        None if nr == __NR_wait4 => Decision::when(has!(2: WNOHANG), TRACE, ALLOW),
        None if nr == __NR_waitid => Decision::when(has!(3: WNOHANG), TRACE, ALLOW),
        None => Decision::of(naming_rule(nr), &|changes_names| if *changes_names { TRACE } else { ALLOW }),
    })
}

pub fn is_birth(nr: u64) -> bool {
    matches!(nr as i64, libc::SYS_clone | libc::SYS_clone3 | libc::SYS_fork | libc::SYS_vfork)
}

pub fn is_exec(nr: u64) -> bool {
    matches!(nr as i64, libc::SYS_execve | libc::SYS_execveat)
}

/// Whether the call makes or removes a name, of a file or of an attribute, so that it can fail if it is made twice.
pub fn changes_names(nr: u64, args: &[u64; 6]) -> bool {
    *naming_rule(nr as u32).decide(args)
}

fn naming_rule(nr: u32) -> &'static Rule<bool> {
    const YES: Rule<bool> = Rule::Always(true);
    const NO: Rule<bool> = Rule::Always(false);
    const IS_NEW: u32 = O_CREAT | O_EXCL;
    const OPEN: Rule<bool> = cases! { is!(1 & IS_NEW => IS_NEW) => YES, else NO };
    const OPENAT: Rule<bool> = cases! { is!(2 & IS_NEW => IS_NEW) => YES, else NO };
    const SETXATTR: Rule<bool> = cases! { has!(4: XATTR_CREATE) => YES, else NO };
    match nr {
        _ if nr == __NR_open => &OPEN,
        _ if nr == __NR_openat => &OPENAT,
        _ if [__NR_setxattr, __NR_lsetxattr, __NR_fsetxattr].contains(&nr) => &SETXATTR,
        _ if [__NR_removexattr, __NR_lremovexattr, __NR_fremovexattr].contains(&nr) => &YES,
        _ if [__NR_mkdir, __NR_mkdirat, __NR_mknod, __NR_mknodat].contains(&nr) => &YES,
        _ if [__NR_link, __NR_linkat, __NR_symlink, __NR_symlinkat].contains(&nr) => &YES,
        _ if [__NR_rename, __NR_renameat, __NR_renameat2].contains(&nr) => &YES,
        _ if [__NR_rmdir, __NR_unlink, __NR_unlinkat].contains(&nr) => &YES,
        _ => &NO,
    }
}

/// The argument that names the descriptor whose file this call closes, syncs or resizes, and whether that matters only if it
/// is open for writing.
pub fn stored_argument(nr: u64) -> Option<(usize, bool)> {
    match nr as i64 {
        libc::SYS_close | libc::SYS_ftruncate | libc::SYS_fallocate => Some((0, true)),
        libc::SYS_dup2 | libc::SYS_dup3 => Some((1, true)),
        libc::SYS_fsync | libc::SYS_fdatasync => Some((0, false)),
        _ => None,
    }
}

/// Worn as well by a job that is shown more CPUs than its home has: the calls by which a program may count them,
/// and those that would show that a file which lists them has been replaced.
pub fn cpu_count() -> Vec<Instruction> {
    compile(ALLOW, |nr| match nr {
        _ if nr == __NR_sched_getaffinity || nr == __NR_sched_setaffinity => TRACE,
        _ if nr == __NR_fstat || nr == __NR_openat2 => TRACE,
        _ if nr == __NR_access => Decision::when(has!(1: W_OK, X_OK), ALLOW, TRACE),
        _ if nr == __NR_faccessat || nr == __NR_faccessat2 => Decision::when(has!(2: W_OK, X_OK), ALLOW, TRACE),
        _ if nr == __NR_newfstatat => Decision::when(has!(3: AT_EMPTY_PATH), TRACE, ALLOW),
        _ if nr == __NR_statx => Decision::when(has!(2: AT_EMPTY_PATH), TRACE, ALLOW),
        _ => if_opens_to_read(nr),
    })
}

/// Worn as well at home once any process of the job has left. The file that is opened may be one under /proc that shows
/// CPU time or reaches a process's memory, and a filter cannot see its path. Nor can it see whether a message brings a descriptor of one.
/// And a birth may be refused only because of the deputies' spare threads. A removal may be of a file that the keeper holds for a host.
pub fn opens(stub: Range<u64>) -> Vec<Instruction> {
    compile(ALLOW, |nr| match nr {
        _ if is_open(nr.into()) => Decision::called_from(stub.clone(), ALLOW, if_opens_file(nr)),
        _ if nr == __NR_recvmsg || nr == __NR_recvmmsg => Decision::called_from(stub.clone(), ALLOW, TRACE),
        _ if is_birth(nr.into()) || table::exact::removes_name(nr.into()) => {
            Decision::called_from(stub.clone(), ALLOW, TRACE)
        }
        _ => ALLOW,
    })
}

/// Worn as well in such a job by a process with descriptors that tell of CPU time. It stops the calls that read or duplicate one,
/// and those that submit to a ring.
pub fn reads(descriptors: Range<u64>, stub: Range<u64>) -> Vec<Instruction> {
    uses(descriptors, false, stub)
}

/// The same for descriptors that nobody has looked at. One may lead to a process's memory, so writes stop too.
pub fn reads_and_writes(descriptors: Range<u64>, stub: Range<u64>) -> Vec<Instruction> {
    uses(descriptors, true, stub)
}

pub fn is_write(nr: u64) -> bool {
    [__NR_write, __NR_pwrite64, __NR_writev, __NR_pwritev, __NR_pwritev2].iter().any(|call| u64::from(*call) == nr)
}

fn uses(descriptors: Range<u64>, stops_writes: bool, stub: Range<u64>) -> Vec<Instruction> {
    let if_among =
        Decision::at_least(0, descriptors.start, Decision::at_least(0, descriptors.end, ALLOW, TRACE), ALLOW);
    compile(ALLOW, |nr| {
        let decision = match nr {
            _ if [__NR_read, __NR_pread64, __NR_readv, __NR_preadv, __NR_preadv2].contains(&nr) => if_among.clone(),
            _ if stops_writes && is_write(nr.into()) => if_among.clone(),
            _ if [__NR_dup, __NR_dup2, __NR_dup3].contains(&nr) => if_among.clone(),
            _ if nr == __NR_fcntl => Decision::when(is!(1: F_DUPFD, F_DUPFD_CLOEXEC), if_among.clone(), ALLOW),
            _ if nr == __NR_io_uring_enter => Decision::when(is!(1: 0), ALLOW, TRACE),
            _ => ALLOW,
        };
        Decision::called_from(stub.clone(), ALLOW, decision)
    })
}

/// Worn as well at home by a process that has allocated enough for a large read. A filter cannot see the length of these.
pub fn vectored_reads(stub: Range<u64>) -> Vec<Instruction> {
    compile(ALLOW, |nr| match is_vectored_read(nr.into()) {
        true => Decision::called_from(stub.clone(), ALLOW, TRACE),
        false => ALLOW,
    })
}

pub fn is_vectored_read(nr: u64) -> bool {
    matches!(nr as i64, libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2)
}

/// Stands in for seccomp's strict mode, which Linux refuses to a process that has a filter.
pub fn strict() -> Vec<Instruction> {
    let forbid = Decision::Verdict(SECCOMP_RET_TRACE | u32::from(STRICT_STOP));
    let is_allowed = |nr| [__NR_read, __NR_write, __NR_exit, __NR_rt_sigreturn].contains(&nr);
    compile(forbid.clone(), |nr| if is_allowed(nr) { ALLOW } else { forbid.clone() })
}

/// Allows everything.
pub fn open() -> Vec<Instruction> {
    compile(ALLOW, |_| ALLOW)
}

/// For a process without a tracer. Each call but `exit_group` gives ENOSYS unmade, unless another filter has a stricter verdict.
pub fn dry_run() -> Vec<Instruction> {
    compile(TRACE, |nr| if nr == __NR_exit_group { ALLOW } else { TRACE })
}

/// For a call that opens something.
fn if_opens_file(nr: u32) -> Decision {
    match nr {
        _ if nr == __NR_open => Decision::when(has!(1: O_DIRECTORY, O_PATH), ALLOW, TRACE),
        _ if nr == __NR_openat => Decision::when(has!(2: O_DIRECTORY, O_PATH), ALLOW, TRACE),
        _ => TRACE,
    }
}

fn if_opens_to_read(nr: u32) -> Decision {
    match nr {
        _ if nr == __NR_open => Decision::when(has!(1: O_ACCMODE, O_DIRECTORY, O_PATH), ALLOW, TRACE),
        _ if nr == __NR_openat => Decision::when(has!(2: O_ACCMODE, O_DIRECTORY, O_PATH), ALLOW, TRACE),
        _ => ALLOW,
    }
}

/// Worn as well by a body whose host has other limits than its home. It stops the calls that may allocate `least_bytes`
/// or more, unless they come from the `stub`. With 0 it stops them whatever they ask for.
pub fn allocations(least_bytes: u64, heap_start: u64, stub: Range<u64>) -> Vec<Instruction> {
    let if_large = Decision::when(has!(2: PROT_WRITE), Decision::at_least(1, least_bytes, TRACE, ALLOW), ALLOW);
    compile(ALLOW, |nr| {
        let decision = match nr {
            _ if nr == __NR_brk => Decision::at_least(0, heap_start.saturating_add(least_bytes), TRACE, ALLOW),
            _ if nr != __NR_mmap && nr != __NR_mprotect => ALLOW,
            _ if least_bytes == 0 => TRACE,
            _ if nr == __NR_mmap => Decision::when(has!(3: MAP_NORESERVE), ALLOW, if_large.clone()),
            _ => if_large.clone(),
        };
        Decision::called_from(stub.clone(), ALLOW, decision)
    })
}

/// Worn as well by a body with threads, one of which could take away the buffer of another's call.
pub fn breaks(stub: Range<u64>) -> Vec<Instruction> {
    let if_set = Decision::called_from(stub, ALLOW, Decision::at_least(0, 1, TRACE, ALLOW));
    compile(ALLOW, |nr| if nr == __NR_brk { if_set.clone() } else { ALLOW })
}

/// Worn as well by a body that has run with its memory on the disk.
pub fn on_disk(stub: Range<u64>) -> Vec<Instruction> {
    compile(ALLOW, |nr| {
        if is_stopped_on_disk(nr.into()) { Decision::called_from(stub.clone(), ALLOW, TRACE) } else { ALLOW }
    })
}

/// The calls that a body otherwise makes unseen, and that tell a file's mapping from plain memory or change it.
pub fn is_stopped_on_disk(nr: u64) -> bool {
    [__NR_brk, __NR_mprotect, __NR_madvise, __NR_mincore, __NR_mbind].iter().any(|call| u64::from(*call) == nr)
}

fn halting(nr: u32, halt: u64, otherwise: Decision) -> Decision {
    if u64::from(nr) == HALT_CALL { Decision::called_from(halt..halt + 1, TRACE, otherwise) } else { otherwise }
}
