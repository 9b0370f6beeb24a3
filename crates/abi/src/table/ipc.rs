//! System V semaphores, messages and segments, POSIX message queues, and keys.
//!
//! The kernel's own bindings leave these out. On x86-64 the C library's structures are the kernel's.

use libc::{
    GETALL, GETNCNT, GETPID, GETVAL, GETZCNT, IPC_INFO, IPC_RMID, IPC_SET, IPC_STAT, MSG_COPY, MSG_INFO, MSG_STAT,
    SEM_INFO, SEM_STAT, SEM_STAT_ANY, SETALL, SETVAL, SHM_LOCK, SHM_REMAP, SHM_UNLOCK, mq_attr, msginfo, msqid_ds,
    sembuf, semid_ds, seminfo, shmid_ds,
};

use super::words::*;

const MSG_STAT_ANY: u32 = 13;
const SHM_STAT: u32 = 13;
const SHM_INFO: u32 = 14;
const SHM_STAT_ANY: u32 = 15;

/// A System V message starts with its type, which its length does not count.
const MESSAGE: Len = size(2).plus(8);
const OPERATIONS: Arg = In(unsigned(2).items::<sembuf>());
const PLACES_SEGMENT: Rule<Entry> = home("chooses the address of a System V segment");
const KEY_TYPE: Arg = Text(32);

calls! {
    64 semget => deputy(&[Int, Int, Int]),
    65 semop => deputy(&[Int, OPERATIONS, Int]),
    220 semtimedop => deputy(&[Int, OPERATIONS, Int, reads::<timespec>()]),
    66 semctl => cases! {
        is!(2: IPC_RMID, GETPID, GETVAL, GETNCNT, GETZCNT, SETVAL) => deputy(&[Int, Int, Int, Int]),
        is!(2: IPC_SET) => deputy(&[Int, Int, Int, reads::<semid_ds>()]),
        is!(2: IPC_STAT, SEM_STAT, SEM_STAT_ANY) => deputy(&[Int, Int, Int, overwrites::<semid_ds>()]),
        is!(2: IPC_INFO, SEM_INFO) => deputy(&[Int, Int, Int, overwrites::<seminfo>()]),
        is!(2: GETALL, SETALL) => home("takes a buffer whose size only the kernel knows"),
        else UNKNOWN_REQUEST,
    },

    68 msgget => deputy(&[Int, Int]),
    69 msgsnd => deputy(&[Int, In(MESSAGE), Int, Int]),
    70 msgrcv => cases! {
        has!(4: MSG_COPY) => deputy(&[Int, Update(MESSAGE), Int, Int, Int]),
        else deputy(&[Int, Out(MESSAGE, Filled::After(8)), Int, Int, Int]),
    },
    71 msgctl => cases! {
        is!(1: IPC_RMID) => deputy(&[Int, Int]),
        is!(1: IPC_SET) => deputy(&[Int, Int, reads::<msqid_ds>()]),
        is!(1: IPC_STAT, MSG_STAT, MSG_STAT_ANY) => deputy(&[Int, Int, overwrites::<msqid_ds>()]),
        is!(1: IPC_INFO, MSG_INFO) => deputy(&[Int, Int, overwrites::<msginfo>()]),
        else UNKNOWN_REQUEST,
    },

    29 shmget => deputy(&[Int, Int, Int]),
    30 shmat => cases! {
        has!(2: SHM_REMAP) => PLACES_SEGMENT,
        null(1, "no address") => runner(Duty::Attach),
        else PLACES_SEGMENT,
    },
    67 shmdt => runner(Duty::Detach),
    31 shmctl => cases! {
        is!(1: IPC_RMID, SHM_LOCK, SHM_UNLOCK) => deputy(&[Int, Int]),
        is!(1: IPC_SET) => deputy(&[Int, Int, reads::<shmid_ds>()]),
        is!(1: IPC_STAT, SHM_STAT, SHM_STAT_ANY) => deputy(&[Int, Int, overwrites::<shmid_ds>()]),
        is!(1: IPC_INFO) => deputy(&[Int, Int, overwrites::<[u64; 9]>()]),
        is!(1: SHM_INFO) => deputy(&[Int, Int, overwrites::<[u64; 6]>()]),
        else UNKNOWN_REQUEST,
    },

    240 mq_open => deputy(&[Path, Int, Int, reads::<mq_attr>()]),
    241 mq_unlink => deputy(&[Path]),
    242 mq_timedsend => deputy(&[Fd, In(size(2)), Int, Int, reads::<timespec>()]),
    243 mq_timedreceive => deputy(&[Fd, fills(size(2)), Int, overwrites::<u32>(), reads::<timespec>()]),
    244 mq_notify => cases! {
        null(1, "no event") => deputy(&[Fd, Int]),
        else home("takes a value that may or may not be a pointer"),
    },
    245 mq_getsetattr => deputy(&[Fd, reads::<mq_attr>(), writes::<mq_attr>()]),

    248 add_key => deputy(&[KEY_TYPE, Text(4096), In(size(3)), Int, Int]),
    249 request_key => deputy(&[KEY_TYPE, Text(4096), Text(4096), Int]),
    250 keyctl => home("manages keys"),
}
