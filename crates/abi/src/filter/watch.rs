//! A program that a body wears on top of its own once it has shared memory.
//!
//! A few calls run in the body unseen, and would find only a stand-in there. This stops the rare ones always, and
//! the frequent ones if their first argument points into it. It compares the low half of the page number, so it may stop a
//! call too many but never one too few.

use std::ops::Range;

use libc::{
    BPF_ABS, BPF_ALU, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_LSH, BPF_MISC, BPF_OR, BPF_RET, BPF_RSH, BPF_SUB, BPF_TAX,
    BPF_TXA, BPF_W, BPF_X, SECCOMP_RET_ALLOW, SECCOMP_RET_TRACE,
};
use linux_raw_sys::general::*;

use super::compile::{ARGS, IP, Instruction, NR};
use crate::cpu::PAGE;

const FREQUENT: [u32; 4] = [__NR_futex, __NR_getrandom, __NR_madvise, __NR_mmap];
/// Their pointers are among their first three arguments.
const RARE: [u32; 7] = [
    __NR_sigaltstack,
    __NR_getitimer,
    __NR_setitimer,
    __NR_set_tid_address,
    __NR_get_robust_list,
    __NR_arch_prctl,
    __NR_prctl,
];

/// How many of the call's first arguments may point at shared memory, if it is a call that [`watch`] stops.
pub fn watched_arguments(nr: u64) -> Option<usize> {
    let is_in = |calls: &[u32]| calls.contains(&(nr as u32));
    is_in(&FREQUENT).then_some(1).or(is_in(&RARE).then_some(3))
}

/// Calls from the four gigabytes in which the `stub` lies are let through.
pub fn watch(ranges: &[Range<u64>], stub: u64) -> Vec<Instruction> {
    let branch = |code: u32, k, jt, jf| Instruction { code: code as u16, jt, jf, k };
    let plain = |code, k| branch(code, k, 0, 0);
    let (load, allow) = (|offset| plain(BPF_LD | BPF_W | BPF_ABS, offset), plain(BPF_RET, SECCOMP_RET_ALLOW));
    let stop = plain(BPF_RET, SECCOMP_RET_TRACE | u32::from(super::OWN_STOP));
    let one_of = |calls: &'static [u32]| {
        (1..=calls.len() as u8).rev().zip(calls).map(move |(skipped, nr)| branch(BPF_JMP | BPF_JEQ, *nr, skipped, 0))
    };
    // The number is looked at first, so that the kernel can skip the program for all other calls.
    let mut program = vec![load(NR)];
    program.extend(one_of(&FREQUENT).map(|test| Instruction { jt: test.jt + RARE.len() as u8, ..test }));
    program.extend(one_of(&RARE));
    program.extend([allow, load(IP + 4), branch(BPF_JMP | BPF_JEQ, (stub >> 32) as u32, 0, 1), allow, load(NR)]);
    program.extend(one_of(&FREQUENT).chain([stop]));
    program.extend([load(ARGS), plain(BPF_ALU | BPF_RSH, PAGE.ilog2()), plain(BPF_MISC | BPF_TAX, 0)]);
    program.extend([load(ARGS + 4), plain(BPF_ALU | BPF_LSH, 32 - PAGE.ilog2()), plain(BPF_ALU | BPF_OR | BPF_X, 0)]);
    program.push(plain(BPF_MISC | BPF_TAX, 0));
    for range in ranges {
        let pages = u32::try_from((range.end - range.start) / PAGE).unwrap_or(u32::MAX);
        program.extend([plain(BPF_MISC | BPF_TXA, 0), plain(BPF_ALU | BPF_SUB, (range.start / PAGE) as u32)]);
        program.extend([branch(BPF_JMP | BPF_JGE, pages, 1, 0), stop]);
    }
    program.push(allow);
    program
}
