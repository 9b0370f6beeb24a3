//! Memory and futexes. The deputy has given its memory back, so none of these can simply be forwarded.

use linux_raw_sys::general::*;

use super::words::*;

const LOCKS: Rule<Entry> = home("locks the process's memory into RAM");
const PLACES: Rule<Entry> = home("asks where the process's pages lie");
const REACHES_IN: Rule<Entry> = home("reaches into a process's memory");
const NEW_FUTEX: Rule<Entry> = home("belongs to the newer futex interface");

const MMAP: Rule<Entry> = cases! {
    has!(3: MAP_LOCKED) => LOCKS,
    has!(3: MAP_HUGETLB) => home("takes huge pages from the machine's pool"),
    is!(3 & (MAP_TYPE | MAP_ANONYMOUS) => MAP_PRIVATE | MAP_ANONYMOUS) => cases! {
        has!(3: MAP_FIXED) => runner(Duty::MapOver),
        has!(3: MAP_POPULATE) => runner(Duty::Populate),
        else BODY,
    },
    is!(3 & MAP_TYPE => MAP_PRIVATE, MAP_SHARED, MAP_SHARED_VALIDATE) => runner(Duty::MapFile),
    else UNKNOWN_REQUEST,
};

const MADVISE: Rule<Entry> = cases! {
    is!(2: MADV_DONTNEED, MADV_FREE, MADV_NORMAL, MADV_RANDOM, MADV_SEQUENTIAL, MADV_WILLNEED, MADV_DONTFORK,
        MADV_DOFORK, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_DONTDUMP, MADV_DODUMP, MADV_WIPEONFORK, MADV_KEEPONFORK,
        MADV_COLD, MADV_PAGEOUT, MADV_DONTNEED_LOCKED, MADV_UNMERGEABLE) => BODY,
    is!(2: MADV_POPULATE_READ, MADV_POPULATE_WRITE) => runner(Duty::Populate),
    is!(2: MADV_GUARD_INSTALL, MADV_GUARD_REMOVE) => runner(Duty::Guard),
    else UNKNOWN_REQUEST,
};

/// OpenBLAS asks for local memory, which is what it would get anyway. That names no node of any machine.
const MBIND: Rule<Entry> = cases! {
    null(3, "no nodes") => cases! {
        has!(5: MPOL_MF_STRICT, MPOL_MF_MOVE, MPOL_MF_MOVE_ALL) => PLACES,
        else BODY,
    },
    else pin("ties memory to some of the machine's NUMA nodes"),
};

const FUTEX: Rule<Entry> = cases! {
    has!(1: FUTEX_PRIVATE_FLAG) => cases! {
        is!(1 & FUTEX_CMD_MASK => FUTEX_WAKE, FUTEX_WAKE_BITSET, FUTEX_WAKE_OP, FUTEX_REQUEUE,
            FUTEX_CMP_REQUEUE) => BODY,
        is!(1 & FUTEX_CMD_MASK => FUTEX_WAIT, FUTEX_WAIT_BITSET) => cases! {
            null(3, "no timeout") => BODY,
            else runner(Duty::Futex),
        },
        else runner(Duty::Futex),
    },
    else runner(Duty::Futex),
};

/// The policy of a thread is kept by its deputy; the policy of an address is not.
const NODES: Arg = Overwrite(size(2).nodes().at_most(4096), Written::OnSuccess);

calls! {
    12 brk => BODY,
    9 mmap => MMAP,
    10 mprotect => runner(Duty::Protect),
    11 munmap => runner(Duty::Unmap),
    25 mremap => runner(Duty::Remap),
    26 msync => both(Duty::Sync, &[Int, Int, Int]),
    28 madvise => MADVISE,
    27 mincore => BODY,
    216 remap_file_pages => home("rearranges a shared mapping"),
    462 mseal => pin("forbids unmapping the process's memory"),
    447 memfd_secret => pin("makes memory that no other process can read"),
    323 userfaultfd => pin("handles the process's page faults"),
    453 map_shadow_stack => pin("makes a shadow stack"),

    149 mlock => LOCKS,
    325 mlock2 => LOCKS,
    150 munlock => home("unlocks the process's memory"),
    151 mlockall => pin("locks the process's future memory into RAM"),
    152 munlockall => home("unlocks the process's memory"),
    // V8 takes a key at every start. Which keys are taken stays with the deputy, and their rights travel in a register,
    // so nothing is lost until a page is given one.
    330 pkey_alloc => home("takes a protection key"),
    331 pkey_free => home("gives back a protection key"),
    329 pkey_mprotect => cases! {
        is!(3: NO_KEY) => home("asks for protection keys"),
        else pin("puts memory under a protection key"),
    },

    237 mbind => MBIND,
    238 set_mempolicy => deputy(&[Int, In(size(2).nodes().at_most(4096)), Int]),
    239 get_mempolicy => cases! {
        has!(4: MPOL_F_ADDR) => PLACES,
        else deputy(&[overwrites::<i32>(), NODES, Int, Int, Int]),
    },
    450 set_mempolicy_home_node => PLACES,
    256 migrate_pages => PLACES,
    279 move_pages => PLACES,
    310 process_vm_readv => REACHES_IN,
    311 process_vm_writev => REACHES_IN,
    440 process_madvise => REACHES_IN,
    448 process_mrelease => deputy(&[Fd, Int]),

    202 futex => FUTEX,
    449 futex_waitv => NEW_FUTEX,
    454 futex_wake => NEW_FUTEX,
    455 futex_wait => NEW_FUTEX,
    456 futex_requeue => NEW_FUTEX,
    273 set_robust_list => BODY,
    274 get_robust_list => cases! {
        is!(0: OWN_THREAD) => BODY,
        else REACHES_IN,
    },
    324 membarrier => cases! {
        is!(0: MEMBARRIER_CMD_GLOBAL, MEMBARRIER_CMD_GLOBAL_EXPEDITED) => deputy(&[Int, Int, Int]),
        else BODY,
    },
    334 rseq => runner(Duty::Rseq),
    471 rseq_slice_yield => home("gives back an extended time slice"),
}

const NO_KEY: i32 = -1;
const OWN_THREAD: u32 = 0;
const MEMBARRIER_CMD_GLOBAL: u32 = membarrier_cmd::MEMBARRIER_CMD_GLOBAL as u32;
const MEMBARRIER_CMD_GLOBAL_EXPEDITED: u32 = membarrier_cmd::MEMBARRIER_CMD_GLOBAL_EXPEDITED as u32;
// From linux/mempolicy.h.
const MPOL_F_ADDR: u32 = 2;
const MPOL_MF_STRICT: u32 = 1;
const MPOL_MF_MOVE: u32 = 2;
const MPOL_MF_MOVE_ALL: u32 = 4;
