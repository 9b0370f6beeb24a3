//! Births and deaths, identity, limits and scheduling.

use linux_raw_sys::general::{
    __user_cap_data_struct, __user_cap_header_struct, RUSAGE_SELF, RUSAGE_THREAD, rlimit64, rusage, siginfo,
};

use super::prctl::{ARCH_PRCTL, PRCTL};
use super::words::*;
use crate::shape::Written::{ChildInfo, IfPositive, WithChild};

const QUERY: u32 = u32::MAX;
const NO_FLAGS: u32 = 0;
const KCMP_EPOLL_TFD: u32 = 7;
const ID: Arg = overwrites::<u32>();
const CAP_HEADER: Arg = updates::<__user_cap_header_struct>();
type Capabilities = [__user_cap_data_struct; 2];
/// The most CPUs that a kernel can be built for, as a set.
const MAX_CPU_SET: u32 = 8192 / 8;
const SEGMENTS: Rule<Entry> = pin("gives the process segments of its own");
const NAMESPACES: Rule<Entry> = pin("changes what the process shares with others");

calls! {
    56 clone => runner(Duty::Clone),
    435 clone3 => runner(Duty::Clone),
    57 fork => runner(Duty::Clone),
    58 vfork => runner(Duty::Clone),
    59 execve => both(Duty::Exec, &[Path, Strings, Strings]),
    322 execveat => both(Duty::Exec, &[Fd, Path, Strings, Strings, Int]),
    60 exit => runner(Duty::Exit),
    231 exit_group => runner(Duty::ExitGroup),
    61 wait4 => deputy(&[Int, overwrites_if::<i32>(IfPositive), Int, overwrites_if::<rusage>(IfPositive)]),
    247 waitid => deputy(&[Int, Int, overwrites_if::<siginfo>(ChildInfo), Int, overwrites_if::<rusage>(WithChild)]),
    218 set_tid_address => BODY,
    434 pidfd_open => deputy(&[Int, Int]),
    438 pidfd_getfd => deputy(&[Fd, Int, Int]),
    312 kcmp => cases! {
        is!(2: KCMP_EPOLL_TFD) => deputy(&[Int, Int, Int, Int, reads::<[u32; 3]>()]),
        else deputy(&[Int, Int, Int, Int, Int]),
    },

    39 getpid => BODY,
    186 gettid => BODY,
    110 getppid => deputy(&[]),
    111 getpgrp => deputy(&[]),
    121 getpgid => deputy(&[Int]),
    109 setpgid => deputy(&[Int, Int]),
    124 getsid => deputy(&[Int]),
    112 setsid => deputy(&[]),

    102 getuid => deputy(&[]),
    107 geteuid => deputy(&[]),
    104 getgid => deputy(&[]),
    108 getegid => deputy(&[]),
    118 getresuid => deputy(&[ID, ID, ID]),
    120 getresgid => deputy(&[ID, ID, ID]),
    115 getgroups => deputy(&[Int, Out(int(0).items::<u32>(), Filled::Items(4))]),
    105 setuid => deputy(&[Int]),
    106 setgid => deputy(&[Int]),
    113 setreuid => deputy(&[Int, Int]),
    114 setregid => deputy(&[Int, Int]),
    117 setresuid => deputy(&[Int, Int, Int]),
    119 setresgid => deputy(&[Int, Int, Int]),
    122 setfsuid => deputy(&[Int]),
    123 setfsgid => deputy(&[Int]),
    116 setgroups => deputy(&[Int, In(int(0).items::<u32>())]),
    125 capget => deputy(&[CAP_HEADER, overwrites_if::<Capabilities>(Written::Capabilities)]),
    126 capset => deputy(&[CAP_HEADER, reads::<Capabilities>()]),

    97 getrlimit => deputy(&[Int, writes::<rlimit64>()]),
    160 setrlimit => both(Duty::SetLimit, &[Int, reads::<rlimit64>()]),
    302 prlimit64 => cases! {
        null(2, "no new limit") => deputy(&[Int, Int, Int, writes::<rlimit64>()]),
        else both(Duty::SetLimit, &[Int, Int, reads::<rlimit64>(), writes::<rlimit64>()]),
    },
    98 getrusage => cases! {
        is!(0: RUSAGE_SELF, RUSAGE_THREAD) => both(Duty::Rusage, &[Int, writes::<rusage>()]),
        else deputy(&[Int, writes::<rusage>()]),
    },
    100 times => both(Duty::Times, &[writes::<[i64; 4]>()]),

    24 sched_yield => BODY,
    309 getcpu => deputy(&[ID, ID]),
    203 sched_setaffinity => deputy(&[Int, Int, In(unsigned(1).at_most(MAX_CPU_SET))]),
    204 sched_getaffinity => deputy(&[Int, Int, fills(unsigned(1).at_most(MAX_CPU_SET))]),
    140 getpriority => deputy(&[Int, Int]),
    141 setpriority => deputy(&[Int, Int, Int]),
    142 sched_setparam => deputy(&[Int, reads::<i32>()]),
    143 sched_getparam => deputy(&[Int, writes::<i32>()]),
    144 sched_setscheduler => deputy(&[Int, Int, reads::<i32>()]),
    145 sched_getscheduler => deputy(&[Int]),
    146 sched_get_priority_max => deputy(&[Int]),
    147 sched_get_priority_min => deputy(&[Int]),
    148 sched_rr_get_interval => deputy(&[Int, writes::<timespec>()]),
    // The structure starts with its size, for which 0 stands for the first version's 48 bytes.
    314 sched_setattr => deputy(&[Int, Update(int_at(1).at_least(48).at_most(4096)), Int]),
    315 sched_getattr => deputy(&[Int, Update(unsigned(2).at_most(4096)), Int, Int]),
    251 ioprio_set => deputy(&[Int, Int, Int]),
    252 ioprio_get => deputy(&[Int, Int]),

    157 prctl => PRCTL,
    158 arch_prctl => ARCH_PRCTL,
    135 personality => cases! {
        is!(0: QUERY) => deputy(&[Int]),
        else pin("changes how the kernel lays out the process's memory"),
    },
    154 modify_ldt => SEGMENTS,
    205 set_thread_area => SEGMENTS,
    211 get_thread_area => home("reads the process's segments"),
    272 unshare => NAMESPACES,
    308 setns => NAMESPACES,
    101 ptrace => pin("traces a process"),
    298 perf_event_open => pin("counts events on this machine's CPUs"),
    317 seccomp => cases! {
        is!(0: SECCOMP_GET_ACTION_AVAIL) => deputy(&[Int, Int, reads::<u32>()]),
        else pin("filters the process's calls"),
    },
    444 landlock_create_ruleset => deputy(&[In(extensible(1)), Int, Int]),
    445 landlock_add_rule => home("builds a sandbox"),
    446 landlock_restrict_self => pin("puts the process in a sandbox"),
    // With `LSM_FLAG_SINGLE` the kernel reads a header from the buffer, however small that is said to be.
    459 lsm_get_self_attr => cases! {
        is!(3: NO_FLAGS) => deputy(&[Int, Update(int_at(2)), updates::<u32>(), Int]),
        else home("asks one security module for the process's label"),
    },
    460 lsm_set_self_attr => pin("changes the process's security label"),
}

const SECCOMP_GET_ACTION_AVAIL: u32 = 2;
