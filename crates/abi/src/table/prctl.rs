//! The options of `prctl` and `arch_prctl`.
//!
//! What the kernel keeps about a task or its address space stays with the deputy, which is that very task. What acts on
//! the running code or its memory belongs to the body.

use linux_raw_sys::prctl::*;

use super::words::*;

const COMM_LEN: u32 = 16;

pub(super) const PRCTL: Rule<Entry> = cases! {
    is!(0: PR_SET_NAME) => deputy(&[Int, Text(COMM_LEN - 1)]),
    is!(0: PR_GET_NAME) => deputy(&[Int, Out(fixed(COMM_LEN), Filled::All)]),
    is!(0: PR_GET_PDEATHSIG, PR_GET_CHILD_SUBREAPER, PR_GET_TSC) => deputy(&[Int, writes::<i32>()]),
    is!(0: PR_GET_AUXV) => deputy(&[Int, Update(size(2).at_most(4096)), Int]),
    is!(0: PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER, PR_GET_DUMPABLE, PR_SET_DUMPABLE, PR_GET_KEEPCAPS,
        PR_SET_KEEPCAPS, PR_CAPBSET_READ, PR_CAPBSET_DROP, PR_CAP_AMBIENT, PR_GET_SECUREBITS, PR_SET_SECUREBITS,
        PR_GET_NO_NEW_PRIVS, PR_SET_NO_NEW_PRIVS, PR_GET_TIMERSLACK, PR_SET_TIMERSLACK, PR_GET_TIMING, PR_SET_TIMING,
        PR_MCE_KILL, PR_MCE_KILL_GET, PR_GET_IO_FLUSHER, PR_SET_IO_FLUSHER, PR_SET_PTRACER, PR_GET_SECCOMP,
        PR_GET_THP_DISABLE, PR_GET_SPECULATION_CTRL, PR_GET_MDWE, PR_GET_MEMORY_MERGE, PR_TASK_PERF_EVENTS_DISABLE,
        PR_TASK_PERF_EVENTS_ENABLE) => deputy(&[Int, Int, Int, Int, Int]),
    is!(0: PR_GET_TID_ADDRESS, PR_SET_VMA) => BODY,
    is!(0: PR_SET_MM, PR_SET_THP_DISABLE, PR_SET_MEMORY_MERGE) => home("changes the process's address space"),
    is!(0: PR_SET_SECCOMP, PR_SET_SYSCALL_USER_DISPATCH) => pin("filters the process's calls"),
    is!(0: PR_SET_TSC) => pin("traps the time-stamp counter"),
    is!(0: PR_SET_MDWE) => pin("forbids new executable memory"),
    is!(0: PR_SET_SPECULATION_CTRL) => pin("changes how the CPU speculates"),
    else UNKNOWN_REQUEST,
};

pub(super) const ARCH_PRCTL: Rule<Entry> = cases! {
    is!(0: ARCH_SET_FS, ARCH_GET_FS, ARCH_SET_GS, ARCH_GET_GS) => BODY,
    is!(0: ARCH_GET_CPUID) => deputy(&[Int]),
    is!(0: ARCH_GET_XCOMP_SUPP, ARCH_GET_XCOMP_PERM, ARCH_GET_UNTAG_MASK, ARCH_GET_MAX_TAG_BITS,
        ARCH_SHSTK_STATUS) => deputy(&[Int, writes::<u64>()]),
    is!(0: ARCH_CET_STATUS) => deputy(&[Int, updates::<[u64; 3]>()]),
    is!(0: ARCH_SET_CPUID) => pin("traps CPUID"),
    is!(0: ARCH_REQ_XCOMP_PERM) => home("asks for the AMX registers, whose use pins the process"),
    is!(0: ARCH_REQ_XCOMP_GUEST_PERM) => pin("asks for the AMX registers of a virtual machine"),
    is!(0: ARCH_SHSTK_ENABLE) => pin("turns on a shadow stack"),
    is!(0: ARCH_ENABLE_TAGGED_ADDR) => pin("turns on tagged addresses"),
    is!(0: ARCH_MAP_VDSO_X32, ARCH_MAP_VDSO_32, ARCH_MAP_VDSO_64) => pin("maps another vDSO"),
    else UNKNOWN_REQUEST,
};

// From asm/prctl.h, which the bindings leave out.
const ARCH_SET_GS: u32 = 0x1001;
const ARCH_SET_FS: u32 = 0x1002;
const ARCH_GET_FS: u32 = 0x1003;
const ARCH_GET_GS: u32 = 0x1004;
const ARCH_GET_CPUID: u32 = 0x1011;
const ARCH_SET_CPUID: u32 = 0x1012;
const ARCH_GET_XCOMP_SUPP: u32 = 0x1021;
const ARCH_GET_XCOMP_PERM: u32 = 0x1022;
pub const ARCH_REQ_XCOMP_PERM: u32 = 0x1023;
const ARCH_REQ_XCOMP_GUEST_PERM: u32 = 0x1025;
const ARCH_MAP_VDSO_X32: u32 = 0x2001;
const ARCH_MAP_VDSO_32: u32 = 0x2002;
const ARCH_MAP_VDSO_64: u32 = 0x2003;
/// Never part of a released kernel, but some distributions' C libraries try it at every start.
const ARCH_CET_STATUS: u32 = 0x3001;
const ARCH_GET_UNTAG_MASK: u32 = 0x4001;
const ARCH_ENABLE_TAGGED_ADDR: u32 = 0x4002;
const ARCH_GET_MAX_TAG_BITS: u32 = 0x4003;
const ARCH_SHSTK_ENABLE: u32 = 0x5001;
const ARCH_SHSTK_STATUS: u32 = 0x5005;
