//! A program that a body wears on top of its own once it has shared memory, and one for patched code.
//!
//! A few calls run in the body unseen, and would find only a stand-in there. The first stops the rare ones always, and
//! the frequent ones if their first argument points into it. It compares the low half of the page number, so it may stop a
//! call too many but never one too few.

use std::ops::Range;

use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_LDX, BPF_LSH, BPF_MEM, BPF_MISC,
    BPF_NEG, BPF_OR, BPF_RET, BPF_RSH, BPF_ST, BPF_SUB, BPF_TAX, BPF_TXA, BPF_W, BPF_X, SECCOMP_RET_ALLOW,
    SECCOMP_RET_TRACE,
};
use linux_raw_sys::general::*;

use super::compile::{ARGS, IP, Instruction, NR};
use crate::cpu::PAGE;

const FREQUENT: [u32; 3] = [__NR_futex, __NR_madvise, __NR_mmap];
/// Their pointers are among their first three arguments.
const RARE: [u32; 8] = [
    __NR_sigaltstack,
    __NR_getitimer,
    __NR_set_tid_address,
    __NR_get_robust_list,
    __NR_arch_prctl,
    __NR_prctl,
    __NR_getrandom,
    __NR_mincore,
];

/// How many of the call's first arguments may point at shared memory, if it is a call that [`watch`] stops.
pub fn watched_arguments(nr: u64) -> Option<usize> {
    let is_in = |calls: &[u32]| calls.contains(&(nr as u32));
    is_in(&FREQUENT).then_some(1).or(is_in(&RARE).then_some(3))
}

/// Calls from the four gigabytes in which the `stub` lies are let through.
pub fn watch(ranges: &[Range<u64>], stub: u64) -> Vec<Instruction> {
    let (allow, stop) = verdicts();
    let one_of = |calls: &'static [u32]| {
        (1..=calls.len() as u8).rev().zip(calls).map(move |(skipped, nr)| branch(BPF_JMP | BPF_JEQ, *nr, skipped, 0))
    };
    // The number is looked at first, so that the kernel can skip the program for all other calls.
    let mut program = vec![load(NR)];
    program.extend(one_of(&FREQUENT).map(|test| Instruction { jt: test.jt + RARE.len() as u8, ..test }));
    program.extend(one_of(&RARE));
    program.extend([allow, load(IP + 4), branch(BPF_JMP | BPF_JEQ, (stub >> 32) as u32, 0, 1), allow, load(NR)]);
    program.extend(one_of(&FREQUENT).chain([stop]));
    // Advice about forks may reach shared memory from below, and `FUTEX_WAKE_OP` writes to a second word.
    let equals = |value, jt, jf| branch(BPF_JMP | BPF_JEQ, value, jt, jf);
    program.extend([
        equals(__NR_madvise, 0, 3),
        load(ARGS + 2 * 8),
        equals(MADV_DONTFORK, 5, 0),
        equals(MADV_DOFORK, 4, 5),
    ]);
    program.extend([equals(__NR_futex, 0, 4), load(ARGS + 8), plain(BPF_ALU | BPF_AND, FUTEX_CMD_MASK as u32)]);
    program.extend([equals(FUTEX_WAKE_OP, 0, 1), stop]);
    program.extend(load_pages(0));
    program.push(plain(BPF_MISC | BPF_TAX, 0));
    for range in ranges {
        let pages = u32::try_from((range.end - range.start) / PAGE).unwrap_or(u32::MAX);
        program.extend([plain(BPF_MISC | BPF_TXA, 0), plain(BPF_ALU | BPF_SUB, (range.start / PAGE) as u32)]);
        program.extend([branch(BPF_JMP | BPF_JGE, pages, 1, 0), stop]);
    }
    program.push(allow);
    program
}

/// Stops each `madvise` or `getrandom` that reaches into `range`, wherever it begins, unless it is the `stub`'s. It too may stop a call too many.
pub fn advice(range: &Range<u64>, stub: u64) -> Vec<Instruction> {
    /// The high half of a length whose pages, with those of the range, could not be counted in one word.
    const HUGE: u32 = 1 << 11;
    let (allow, stop) = verdicts();
    let (pages, last_page) = ((range.end - range.start) / PAGE, (range.end - 1) / PAGE);
    let mut program = vec![load(NR), branch(BPF_JMP | BPF_JEQ, __NR_getrandom, 2, 0)];
    program.extend([branch(BPF_JMP | BPF_JEQ, __NR_madvise, 1, 0), allow]);
    program.extend([load(IP + 4), branch(BPF_JMP | BPF_JEQ, (stub >> 32) as u32, 0, 1), allow]);
    program.extend([load(ARGS + 8 + 4), branch(BPF_JMP | BPF_JGE, HUGE, 0, 1), stop]);
    // They overlap if there are fewer pages from the call's first to the range's last than both have together.
    // A buffer need not begin at the start of a page, and so may touch one more.
    program.extend(load_pages(1));
    program.extend([plain(BPF_ALU | BPF_ADD, (pages + 1).min(i32::MAX as u64) as u32), plain(BPF_ST, 0)]);
    program.extend(load_pages(0));
    program.extend([plain(BPF_ALU | BPF_NEG, 0), plain(BPF_ALU | BPF_ADD, last_page as u32)]);
    program.extend([plain(BPF_LDX | BPF_MEM, 0), branch(BPF_JMP | BPF_JGE | BPF_X, 0, 1, 0), stop, allow]);
    program
}

/// Loads the low half of this argument's page number.
fn load_pages(argument: u32) -> [Instruction; 6] {
    [
        load(ARGS + 8 * argument),
        plain(BPF_ALU | BPF_RSH, PAGE.ilog2()),
        plain(BPF_MISC | BPF_TAX, 0),
        load(ARGS + 8 * argument + 4),
        plain(BPF_ALU | BPF_LSH, 32 - PAGE.ilog2()),
        plain(BPF_ALU | BPF_OR | BPF_X, 0),
    ]
}

/// To allow the call, and to stop it.
fn verdicts() -> (Instruction, Instruction) {
    (plain(BPF_RET, SECCOMP_RET_ALLOW), plain(BPF_RET, SECCOMP_RET_TRACE | u32::from(super::OWN_STOP)))
}

fn load(offset: u32) -> Instruction {
    plain(BPF_LD | BPF_W | BPF_ABS, offset)
}

fn plain(code: u32, k: u32) -> Instruction {
    branch(code, k, 0, 0)
}

fn branch(code: u32, k: u32, jt: u8, jf: u8) -> Instruction {
    Instruction { code: code as u16, jt, jf, k }
}
