//! The kernel's own opinion of the seccomp programs.

use libc::*;
use roam_abi::filter::{self, Instruction, Sites};
use roam_protocol::marshal::Memory;

use crate::args;
use crate::stage::{Deputy, SCRATCH};

fn wearing(program: &[Instruction]) -> Deputy {
    let deputy = Deputy::start();
    let word =
        |it: &Instruction| u64::from(it.code) | u64::from(it.jt) << 16 | u64::from(it.jf) << 24 | u64::from(it.k) << 32;
    let words = [program.len() as u64, SCRATCH + 16].into_iter().chain(program.iter().map(word));
    deputy.write(SCRATCH, &words.flat_map(u64::to_le_bytes).collect::<Vec<_>>());
    assert_eq!(deputy.call(SYS_prctl, args![PR_SET_NO_NEW_PRIVS, 1]), 0);
    assert_eq!(deputy.call(SYS_seccomp, args![SECCOMP_SET_MODE_FILTER, 0, SCRATCH]), 0);
    deputy
}

#[test]
fn the_kernel_runs_the_program_for_home() {
    // With no tracer, a call that would stop fails instead.
    let (deputy, stops) = (wearing(&filter::home(1)), -i64::from(ENOSYS));
    assert_eq!(deputy.call(SYS_poll, args![0, 0, 0]), 0);
    assert_eq!(deputy.call(SYS_poll, args![0, 0, 1]), stops);
    assert_eq!(deputy.call(SYS_clock_gettime, args![CLOCK_MONOTONIC, SCRATCH]), 0);
    assert_eq!(deputy.call(SYS_clock_gettime, args![CLOCK_THREAD_CPUTIME_ID, SCRATCH]), 0);
    assert_eq!(wearing(&filter::own_usage()).call(SYS_clock_gettime, args![CLOCK_THREAD_CPUTIME_ID, SCRATCH]), stops);
    assert_eq!(deputy.call(SYS_unshare, args![0]), stops);
    assert!(deputy.call(SYS_getppid, args![]) > 0);
}

#[test]
fn the_kernel_accepts_the_program_for_a_body() {
    // The puppet must go on answering, so what would go to the runner is let through.
    let mut program = filter::body(Sites { gate: 4096..8192, halt: 8194 }, false);
    program.iter_mut().filter(|it| it.k == SECCOMP_RET_USER_NOTIF).for_each(|it| it.k = SECCOMP_RET_ALLOW);
    assert_eq!(wearing(&program).call(SYS_rt_sigreturn, args![]), -i64::from(ENOSYS));
}
