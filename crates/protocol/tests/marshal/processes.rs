//! Identity, limits, signals, timers, IPC and exec.

use std::fs;

use libc::*;
use roam_abi::table;
use roam_protocol::marshal::{Memory, pack};

use crate::arena::Arena;
use crate::args;
use crate::stage::{Deputy, SCRATCH, Stage, compare_away};

#[test]
fn identity_and_limits() {
    compare_away(|s| {
        s.ok(SYS_uname, args![s.room(390)]);
        s.ok(SYS_getresuid, args![s.room(4), s.room(4), s.room(4)]);
        s.fails(SYS_getresgid, args![s.room(4), 8, s.room(4)], EFAULT);
        s.call(SYS_setgroups, args![3, s.ints(&[7, 8, 9])]);
        s.ok(SYS_getgroups, args![0, s.room(400)]);
        s.ok(SYS_getgroups, args![100, s.room(400)]);
        s.ok(SYS_capget, args![s.ints(&[0x2008_0522, 0]), s.room(24)]);
        s.ok(SYS_capget, args![s.ints(&[0x1998_0330, 0]), s.room(24)]);
        s.fails(SYS_capget, args![s.ints(&[0, 0]), s.room(24)], EINVAL);
        s.ok(SYS_setrlimit, args![RLIMIT_CORE, s.words(&[0, 0])]);
        s.ok(SYS_prlimit64, args![0, RLIMIT_CORE, s.words(&[0, 0]), s.room(16)]);
        s.ok(SYS_getrlimit, args![RLIMIT_NOFILE, s.room(16)]);
        let cpus = s.room(2048);
        s.ok(SYS_sched_getaffinity, args![0, 2048, cpus]);
        s.ok(SYS_sched_setaffinity, args![0, 2048, cpus]);
        s.ok(SYS_sched_getparam, args![0, s.room(4)]);
        let attributes = s.room(100);
        s.ok(SYS_sched_getattr, args![0, attributes, 100, 0]);
        s.ok(SYS_sched_setattr, args![0, s.set(attributes, &[0; 4]), 0]);
        s.call(SYS_get_mempolicy, args![s.room(4), s.room(128), 1025, 0, 0]);
        s.ok(SYS_prctl, args![PR_SET_NAME, s.text("a name that is too long")]);
        s.ok(SYS_prctl, args![PR_GET_NAME, s.room(16)]);
        s.ok(SYS_prctl, args![PR_GET_PDEATHSIG, s.room(4)]);
        for (call, args) in [
            (SYS_sysinfo, args![s.room(112)]),
            (SYS_getrusage, args![RUSAGE_CHILDREN, s.room(144)]),
            (SYS_times, args![s.room(32)]),
            (SYS_getcpu, args![s.room(4), s.room(4)]),
            (SYS_clock_gettime, args![CLOCK_THREAD_CPUTIME_ID, s.room(16)]),
            (SYS_gettimeofday, args![s.room(16), s.room(8)]),
            (SYS_sched_rr_get_interval, args![0, s.room(16)]),
            (SYS_adjtimex, args![s.set(s.room(208), &[0; 4])]),
        ] {
            assert!(s.varying(call, args) >= 0, "{}", table::name(call as u64));
        }
    });
}

const CODE: u64 = 0x3000_0000_0000;
const SA_RESTORER: u64 = 0x400_0000;

/// Gives the signal a handler that only returns.
fn handle(s: &Stage, signal: i32) {
    // ret; then mov eax, 15; syscall
    let code = [0xc3, 0xb8, 15, 0, 0, 0, 0x0f, 0x05];
    if s.deputy.read(CODE, &mut [0]) == 0 {
        s.deputy.map(CODE, 4096, PROT_READ | PROT_EXEC);
        s.deputy.write(CODE, &code);
    }
    s.ok(SYS_rt_sigaction, args![signal, s.words(&[CODE, SA_RESTORER | SA_RESTART as u64, CODE + 1, 0]), 0, 8]);
}

#[test]
fn signals() {
    compare_away(|s| {
        handle(s, SIGUSR1);
        s.ok(SYS_rt_sigaction, args![SIGUSR1, 0, s.room(32), 8]);
        let set = s.words(&[1 << (SIGUSR1 - 1)]);
        s.ok(SYS_rt_sigprocmask, args![SIG_SETMASK, set, 0, 8]);
        s.ok(SYS_rt_sigprocmask, args![SIG_BLOCK, set, s.room(8), 8]);
        let info = s.set(s.put(&[0; 128]), &[[0; 4], [0; 4], SI_QUEUE.to_le_bytes(), [0; 4], [7; 4], [8; 4]].concat());
        let send = || s.ok(SYS_rt_sigqueueinfo, args![s.deputy.0.pid(), SIGUSR1, info]);
        send();
        s.ok(SYS_rt_sigpending, args![s.room(8), 8]);
        s.ok(SYS_rt_sigpending, args![s.room(8), 3]);
        s.ok(SYS_rt_sigtimedwait, args![set, s.room(128), s.words(&[1, 0]), 8]);
        s.fails(SYS_rt_sigtimedwait, args![set, s.room(128), s.words(&[0, 0]), 8], EAGAIN);
        send();
        s.ok(SYS_read, args![s.ok(SYS_signalfd4, args![-1, set, 8, 0]), s.room(300), 300]);
        send();
        s.fails(SYS_rt_sigsuspend, args![s.words(&[0]), 8], EINTR);
    });
}

#[test]
fn interrupted_calls_still_write() {
    compare_away(|s| {
        handle(s, SIGALRM);
        s.ok(SYS_setitimer, args![ITIMER_REAL, s.words(&[0, 5000, 0, 5000]), 0]);
        let long = || s.words(&[1000, 0]);
        let both = long();
        for (call, args) in [
            (SYS_nanosleep, args![long(), s.room(16)]),
            (SYS_nanosleep, args![both, both]),
            (SYS_clock_nanosleep, args![CLOCK_MONOTONIC, 0, long(), s.room(16)]),
            (SYS_clock_nanosleep, args![CLOCK_MONOTONIC, TIMER_ABSTIME, s.words(&[1 << 32, 0]), s.room(16)]),
            (SYS_select, args![0, 0, 0, 0, long()]),
            (SYS_ppoll, args![s.ints(&[-1, -1]), 1, long(), 0, 8]),
        ] {
            assert_eq!(s.varying(call, args), -i64::from(EINTR));
        }
        assert_eq!(s.varying(SYS_setitimer, args![ITIMER_REAL, s.words(&[0; 4]), s.room(32)]), 0);
        s.ok(SYS_nanosleep, args![s.words(&[0, 1]), s.room(16)]);
    });
}

#[test]
fn timers() {
    compare_away(|s| {
        let (id, hourly) = (s.room(4), s.words(&[3600, 0, 0, 0]));
        let event = s.set(s.put(&[0; 64]), &[[0; 4], [0; 4], [0; 4], SIGEV_NONE.to_le_bytes()].concat());
        assert_eq!(s.varying(SYS_timer_create, args![CLOCK_MONOTONIC, event, id]), 0);
        assert_eq!(s.varying(SYS_timer_settime, args![s.int_at(id), 0, hourly, s.room(32)]), 0);
        assert_eq!(s.varying(SYS_timer_gettime, args![s.int_at(id), s.room(32)]), 0);
        let fd = s.ok(SYS_timerfd_create, args![CLOCK_MONOTONIC, 0]);
        s.ok(SYS_timerfd_settime, args![fd, 0, hourly, s.room(32)]);
        s.ok(SYS_timerfd_gettime, args![fd, s.room(32)]);
        s.ok(SYS_getitimer, args![ITIMER_REAL, s.room(32)]);
        s.ok(SYS_clock_getres, args![CLOCK_MONOTONIC, s.room(16)]);
    });
}

#[test]
fn system_v() {
    compare_away(|s| {
        // IDs and times differ from run to run.
        let ok = |call, args| u64::try_from(s.varying(call, args)).unwrap();
        let queue = ok(SYS_msgget, args![IPC_PRIVATE, 0o600]);
        ok(SYS_msgsnd, args![queue, s.words(&[5, 0x1122_3344]), 4, 0]);
        ok(SYS_msgctl, args![queue, IPC_STAT, s.room(120)]);
        let message = s.room(100);
        assert_eq!(ok(SYS_msgrcv, args![queue, message, 92, 0, 0]), 4);
        assert_eq!([s.int_at(message), s.int_at(message + 8)], [5, 0x1122_3344]);
        ok(SYS_msgctl, args![queue, IPC_RMID]);

        let set = ok(SYS_semget, args![IPC_PRIVATE, 2, 0o600]);
        ok(SYS_semtimedop, args![set, s.put(&[0, 0, 3, 0, 0, 0, 1, 0, 4, 0, 0, 0]), 2, s.words(&[1, 0])]);
        assert_eq!(ok(SYS_semctl, args![set, 1, GETVAL]), 4);
        ok(SYS_semctl, args![set, 0, IPC_STAT, s.room(104)]);
        ok(SYS_semctl, args![set, 0, IPC_INFO, s.room(40)]);
        ok(SYS_semctl, args![set, 0, IPC_RMID]);

        let segment = ok(SYS_shmget, args![IPC_PRIVATE, 4096, 0o600]);
        ok(SYS_shmctl, args![segment, IPC_STAT, s.room(112)]);
        ok(SYS_shmctl, args![segment, IPC_INFO, s.room(72)]);
        ok(SYS_shmctl, args![segment, 14, s.room(48)]);
        ok(SYS_shmctl, args![segment, IPC_RMID]);
    });
}

#[test]
fn posix_queues() {
    compare_away(|s| {
        let name = s.text(&format!("roam-test-{}", s.deputy.0.pid()));
        let fd = s.ok(SYS_mq_open, args![name, O_CREAT | O_RDWR, 0o600, s.words(&[0, 2, 64, 0, 0, 0, 0, 0])]);
        s.ok(SYS_mq_unlink, args![name]);
        s.ok(SYS_mq_timedsend, args![fd, s.text("hello"), 5, 3, 0]);
        s.ok(SYS_mq_getsetattr, args![fd, 0, s.room(64)]);
        s.ok(SYS_mq_timedreceive, args![fd, s.room(64), 64, s.room(4), s.words(&[0, 0])]);
    });
}

#[test]
fn waiting_for_children() {
    compare_away(|s| {
        // The child leaves at once: it shares the line with its parent, and would take orders meant for that.
        let code = [0xb8, 60, 0, 0, 0, 0xbf, 7, 0, 0, 0, 0x0f, 0x05];
        if s.deputy.read(CODE, &mut [0]) == 0 {
            s.deputy.map(CODE, 4096, PROT_READ | PROT_EXEC);
            s.deputy.write(CODE, &code);
        }
        // So it starts on a stack from which the C library's `syscall` returns to that code.
        let stack = SCRATCH + (1 << 20);
        s.deputy.write(stack, &CODE.to_le_bytes());
        assert!(s.deputy.call(SYS_clone, args![SIGCHLD, stack]) > 0);
        assert_eq!(s.varying(SYS_waitid, args![P_ALL, 0, s.room(128), WEXITED | WNOWAIT, s.room(144)]), 0);
        let status = s.room(4);
        assert!(s.varying(SYS_wait4, args![-1, status, 0, s.room(144)]) > 0);
        assert_eq!(s.int_at(status), 7 << 8);
        s.fails(SYS_wait4, args![-1, s.room(4), 0, s.room(144)], ECHILD);
        s.fails(SYS_waitid, args![P_ALL, 0, s.room(128), WEXITED, s.room(144)], ECHILD);
    });
}

#[test]
fn exec_gets_its_arguments_and_environment() {
    let (s, deputy, folder) = (Arena::new(), Deputy::start(), tempfile::tempdir().unwrap());
    let (output, long) = (folder.path().join("output"), "x".repeat(9000));
    let script = format!("echo \"$0|$1|$2|$A\" > {}", output.display());
    let arguments = ["sh", "-c", &script, "zero", "", &long].map(|text| s.text(text));
    let args = args![s.text("/bin/sh"), s.words(&[&arguments[..], &[0]].concat()), s.words(&[s.text("A=b"), 0])];
    let (packet, _) = pack(SYS_execve as u64, &args, table::shape(SYS_execve as u64, &args).unwrap(), &s).unwrap();
    // The line closes when the shell has ended.
    deputy.0.call(packet.nr(), packet.lay_out(SCRATCH, &deputy).unwrap()).unwrap_err();
    assert_eq!(fs::read_to_string(output).unwrap(), format!("zero||{long}|b\n"));
}
