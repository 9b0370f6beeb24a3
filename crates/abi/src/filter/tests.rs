//! Runs both programs in a small interpreter, and compares their verdicts with the table's.

use fastrand::Rng;
use libc::{SECCOMP_RET_ALLOW as ALLOW, SECCOMP_RET_USER_NOTIF as NOTIFY};
use syscalls::Sysno::{self, *};

use super::compile::{AUDIT_ARCH_X86_64, X32_BIT};
use super::{HALT_CALL, Instruction, Sites, body, home, own_usage};
use crate::rule::{Kind, Rule};
use crate::table::{self, LIMIT, Route};
use crate::waits::{self, Form};

const TRACE: u32 = libc::SECCOMP_RET_TRACE | super::OWN_STOP as u32;
const AUDIT_ARCH_I386: u32 = 0x4000_0003;
const VSYSCALL: u64 = 0xffff_ffff_ff60_0400;
/// The gate lies across a multiple of 4 GiB, where comparing by halves could go wrong.
const GATE: std::ops::Range<u64> = 0x7ffe_ffff_ff00..0x7fff_0000_0100;
const HALT: u64 = 0x7fff_0000_0202;

#[derive(Clone, Copy, Debug)]
struct Call {
    arch: u32,
    nr: u32,
    ip: u64,
    args: [u64; 6],
}

#[derive(Default)]
struct Run {
    verdict: u32,
    steps: usize,
    /// The program looked at nothing but the architecture and the number, so the kernel can cache its verdict.
    constant: bool,
}

fn run(program: &[Instruction], call: Call) -> Run {
    let halves = [call.ip].into_iter().chain(call.args).flat_map(|word| [word as u32, (word >> 32) as u32]);
    let data: Vec<u32> = [call.nr, call.arch].into_iter().chain(halves).collect();
    let (mut run, mut next, mut a) = (Run { constant: true, ..Run::default() }, 0, 0);
    loop {
        let Instruction { code, jt, jf, k } = program[next];
        let branch = |taken| usize::from(if taken { jt } else { jf });
        run.steps += 1;
        next += 1;
        match code {
            0x20 => (a, run.constant) = (data[k as usize / 4], run.constant && k < 8),
            0x54 => a &= k,
            0x05 => next += k as usize,
            0x15 => next += branch(a == k),
            0x35 => next += branch(a >= k),
            0x45 => next += branch(a & k != 0),
            0x06 => return Run { verdict: k, ..run },
            _ => panic!("unknown instruction {code:#x}"),
        }
    }
}

/// The values that each argument is compared with, so that random calls reach every case.
fn telling_values<T>(rule: &Rule<T>, values: &mut [Vec<u64>; 6]) {
    let Rule::Cases(cases, otherwise) = rule else { return };
    for (test, rule) in *cases {
        match test.kind {
            Kind::OneOf { values: listed, .. } => values[test.arg].extend(listed.iter().map(|&it| u64::from(it))),
            Kind::AnyBit(mask) => values[test.arg].push(mask.into()),
            Kind::Null => {}
        }
        telling_values(rule, values);
    }
    telling_values(otherwise, values);
}

fn random_calls() -> impl Iterator<Item = Call> {
    let sites =
        [0x40_1000, GATE.start - 1, GATE.start, GATE.end - 1, GATE.end, HALT, HALT + 1, HALT ^ 1 << 32, VSYSCALL];
    (0..LIMIT as u32 + 8).chain([X32_BIT - 1, 1 << 31, u32::MAX]).flat_map(move |nr| {
        let mut rng = Rng::with_seed(nr.into());
        let mut values: [Vec<u64>; 6] = std::array::from_fn(|_| vec![0, 1]);
        telling_values(&table::row(nr.into()).rule, &mut values);
        telling_values(waits::rule(nr.into()), &mut values);
        (0..values.iter().map(Vec::len).sum::<usize>() * 40).map(move |_| {
            let args = values.each_ref().map(|values| {
                let value = values[rng.usize(..values.len())];
                match rng.u8(..8) {
                    0 => rng.u64(..),
                    1 => value | rng.u64(..) << 32,
                    2 => value ^ 1 << rng.u32(..33),
                    3 | 4 => value | values[rng.usize(..values.len())],
                    _ => value,
                }
            });
            Call { arch: AUDIT_ARCH_X86_64, nr, ip: sites[rng.usize(..sites.len())], args }
        })
    })
}

fn body_program() -> Vec<Instruction> {
    body(Sites { gate: GATE, halt: HALT }, false)
}

fn plain(call: Sysno) -> Call {
    Call { arch: AUDIT_ARCH_X86_64, nr: call.id() as u32, ip: 0x40_1000, args: [0; 6] }
}

#[test]
fn a_body_may_do_what_the_table_says_and_no_more() {
    let program = body_program();
    for call in random_calls() {
        let at_gate = GATE.contains(&call.ip);
        let expected = match Sysno::new(call.nr as usize) {
            _ if u64::from(call.nr) == HALT_CALL && call.ip == HALT => TRACE,
            _ if (call.nr as i32) < 0 || table::route(call.nr.into(), &call.args) == Route::Body => ALLOW,
            Some(gettimeofday | time | getcpu) if call.ip == VSYSCALL => TRACE,
            Some(mmap) if call.args[3] & libc::MAP_HUGETLB as u64 != 0 => NOTIFY,
            Some(clock_gettime | mmap | munmap | mremap | msync | futex | close | recvmsg | exit) if at_gate => ALLOW,
            Some(rt_sigaction | rt_sigprocmask | rt_sigreturn | mlock2 | getrusage | pread64 | mprotect) if at_gate => {
                ALLOW
            }
            Some(prctl) if at_gate && [15, 26, 35, 40, 41].contains(&(call.args[0] as u32)) => ALLOW,
            Some(setitimer) if at_gate && [1, 2].contains(&(call.args[0] as u32)) => ALLOW,
            Some(madvise) if at_gate && [23, 102, 103].contains(&(call.args[2] as u32)) => ALLOW,
            Some(clone3 | seccomp | userfaultfd) if at_gate => TRACE,
            Some(rt_sigreturn) => TRACE,
            _ => NOTIFY,
        };
        assert_eq!(run(&program, call).verdict, expected, "{call:x?}");
    }
}

#[test]
fn a_process_that_has_been_away_also_stops_for_its_own_cpu_time() {
    let program = own_usage();
    for call in random_calls().filter(|call| call.nr as i32 >= 0) {
        let stops = match Sysno::new(call.nr as usize) {
            Some(getrusage) => matches!(call.args[0] as i32, 0 | 1),
            Some(clock_gettime) => matches!(call.args[0] as i32, 2 | 3),
            Some(mremap) => true,
            _ => false,
        };
        assert_eq!(run(&program, call).verdict, if stops { TRACE } else { ALLOW }, "{call:x?}");
    }
}

#[test]
fn home_stops_only_what_the_keeper_must_see() {
    let program = home(HALT);
    for call in random_calls() {
        let timeout = waits::timeout(call.nr.into(), &call.args);
        let stops = match Sysno::new(call.nr as usize) {
            _ if (call.nr as i32) < 0 => false,
            Some(epoll_wait | epoll_pwait) => call.args[3] as i32 != 0,
            Some(epoll_pwait2 | rt_sigtimedwait | semop | semtimedop | io_getevents) => true,
            Some(recvmsg) => call.args[2] as i32 & (libc::MSG_WAITALL | libc::MSG_DONTWAIT) == libc::MSG_WAITALL,
            Some(recvfrom) => {
                const FOR_ALL: i32 = libc::MSG_PEEK | libc::MSG_WAITALL;
                call.args[3] as i32 & (FOR_ALL | libc::MSG_DONTWAIT) == FOR_ALL
            }
            Some(recvmmsg) => {
                let flags = call.args[3] as i32;
                let is_for_one = flags & (libc::MSG_WAITFORONE | libc::MSG_WAITALL) == libc::MSG_WAITFORONE;
                flags & libc::MSG_DONTWAIT == 0 && !(is_for_one && call.args[4] == 0)
            }
            Some(io_uring_enter) => call.args[2] as u32 != 0,
            Some(io_pgetevents | io_uring_setup | copy_file_range | sendfile) => true,
            Some(arch_prctl) if call.args[0] as u32 == table::ARCH_REQ_XCOMP_PERM => true,
            Some(ioctl) if call.args[1] as u32 == libc::TCSBRK as u32 => call.args[2] != 0,
            Some(getppid) => call.ip == HALT,
            Some(getrusage) => !matches!(call.args[0] as i32, 0 | 1),
            Some(times | process_vm_readv | process_vm_writev | process_madvise) => true,
            Some(get_robust_list | prlimit64) => call.args[0] as i32 != 0,
            Some(clock_gettime) => (call.args[0] as i32) < 0,
            Some(prctl) if call.args[0] as i32 == libc::PR_SET_CHILD_SUBREAPER => true,
            Some(pidfd_getfd | fanotify_mark | umount2 | rt_tgsigqueueinfo) => true,
            Some(signalfd | signalfd4 | clone3 | truncate | ftruncate) => true,
            Some(clone) => {
                let flags = call.args[0] as i32;
                flags & libc::CLONE_UNTRACED != 0 || [libc::SIGKILL, libc::SIGSTOP].contains(&(flags & libc::CSIGNAL))
            }
            Some(socket | socketpair) => call.args[0] as i32 == libc::AF_UNIX,
            Some(fcntl) if matches!(call.args[1] as i32, libc::F_SETLEASE | libc::F_NOTIFY) => true,
            Some(inotify_add_watch) => {
                call.args[2] as u32 & (libc::IN_OPEN | libc::IN_ACCESS | libc::IN_CLOSE_NOWRITE) != 0
            }
            Some(kill) => ![0, 17, 18, 23, 28].contains(&(call.args[1] as i32)),
            Some(mmap) => {
                let kind = call.args[3] as i32 & (libc::MAP_TYPE | libc::MAP_ANONYMOUS);
                let is_writable = call.args[2] as i32 & libc::PROT_WRITE != 0;
                let fills = call.args[1] >= 2 << 20 || call.args[3] as i32 & libc::MAP_POPULATE != 0;
                let is_large = kind == libc::MAP_PRIVATE | libc::MAP_ANONYMOUS && fills;
                is_writable && (is_large || kind & (libc::MAP_SHARED | libc::MAP_ANONYMOUS) == libc::MAP_SHARED)
            }
            Some(mremap) => call.args[2] >= 2 << 20,
            Some(mprotect) => call.args[1] >= 2 << 20 && call.args[2] as i32 & libc::PROT_WRITE != 0,
            Some(brk) => call.args[0] != 0,
            Some(read | pread64) => call.args[2] >= 16 << 20 && call.ip >> 12 != HALT >> 12,
            Some(fallocate) => call.args[3] >= 16 << 20 && call.ip >> 12 != HALT >> 12,
            Some(madvise) if call.args[2] as i32 != libc::MADV_POPULATE_WRITE => false,
            Some(madvise | mlock | mlock2) => call.args[1] >= 16 << 20 && call.ip >> 12 != HALT >> 12,
            Some(rt_sigaction) => call.args[0] as i32 == libc::SIGCHLD && call.args[1] != 0,
            Some(timer_settime) => call.args[1] as i32 & libc::TIMER_ABSTIME != 0,
            Some(clock_nanosleep) if matches!(call.args[0] as i32, ..0 | 2 | 3) => true,
            Some(wait4) => call.args[3] != 0,
            Some(waitid) => call.args[4] != 0,
            _ if matches!(table::route(call.nr.into(), &call.args), Route::Pin(_)) => true,
            _ if call.ip >> 12 == HALT >> 12 => false,
            Some(sendmsg | sendmmsg) => true,
            _ => timeout.is_some_and(|timeout| matches!(timeout.form, Form::Millis | Form::Timespec)),
        };
        assert_eq!(run(&program, call).verdict, if stops { TRACE } else { ALLOW }, "{call:x?}");
    }
}

#[test]
fn home_stops_a_clone_for_just_the_exit_signals_that_cannot_be_ignored() {
    let program = home(HALT);
    for signal in 0..=libc::CSIGNAL {
        let call = Call { args: [signal as u64, 0, 0, 0, 0, 0], ..plain(clone) };
        let stops = [libc::SIGKILL, libc::SIGSTOP].contains(&signal);
        assert_eq!(run(&program, call).verdict, if stops { TRACE } else { ALLOW }, "{signal}");
    }
}

#[test]
fn calls_of_other_architectures_never_pass() {
    for (program, verdict) in [(body_program(), NOTIFY), (home(HALT), TRACE)] {
        for nr in 0..LIMIT as u32 + 64 {
            let call = Call { arch: AUDIT_ARCH_I386, nr, ip: GATE.start, args: [0; 6] };
            assert_eq!(run(&program, call).verdict, verdict);
            assert_eq!(run(&program, Call { arch: AUDIT_ARCH_X86_64, nr: nr | X32_BIT, ..call }).verdict, verdict);
        }
    }
}

#[test]
fn the_kernel_can_cache_what_is_always_allowed() {
    for (program, calls) in [
        (body_program(), [brk, mincore, sched_yield, getpid, gettid, getrandom]),
        (home(HALT), [readv, write, openat, lseek, newfstatat, ppoll]),
    ] {
        for call in calls {
            let run = run(&program, plain(call));
            assert!(run.verdict == ALLOW && run.constant, "{call}");
        }
    }
}

#[test]
fn the_programs_are_short_and_quick() {
    for program in [body_program(), home(HALT)] {
        let longest = random_calls().map(|call| run(&program, call).steps).max().unwrap();
        println!(
            "{} instructions, {longest} steps at most, {} for read",
            program.len(),
            run(&program, plain(read)).steps
        );
        assert!(program.len() < 1024 && longest < 80);
    }
}
