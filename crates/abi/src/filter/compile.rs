//! From a decision for each call to classic BPF.
//!
//! The program finds the call's number by binary search before it looks at anything else. The kernel notices which
//! numbers are allowed whatever their arguments, and skips the program for those.

use std::ops::Range;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W};

use crate::rule::{Kind, Rule, Test};
use crate::table::LIMIT;

/// The kernel's `sock_filter`.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instruction {
    pub code: u16,
    pub jt: u8,
    pub jf: u8,
    pub k: u32,
}

impl Instruction {
    /// As it lies in memory.
    pub fn word(&self) -> u64 {
        u64::from(self.code) | u64::from(self.jt) << 16 | u64::from(self.jf) << 24 | u64::from(self.k) << 32
    }
}

// Offsets in `seccomp_data`.
pub(super) const NR: u32 = 0;
const ARCH: u32 = 4;
pub(super) const IP: u32 = 8;
pub(super) const ARGS: u32 = 16;

pub(super) const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
pub(super) const X32_BIT: u32 = 1 << 30;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Decision {
    Verdict(u32),
    Branch(Question, Box<[Decision; 2]>),
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Question {
    Argument(Test),
    /// The argument with this index is at least so large.
    AtLeast(u32, u64),
    CalledFrom(Range<u64>),
}

impl Decision {
    pub fn when(test: Test, yes: Decision, no: Decision) -> Decision {
        Decision::branch(Question::Argument(test), yes, no)
    }

    pub fn at_least(arg: u32, bound: u64, yes: Decision, no: Decision) -> Decision {
        Decision::branch(Question::AtLeast(arg, bound), yes, no)
    }

    pub fn called_from(sites: Range<u64>, yes: Decision, no: Decision) -> Decision {
        Decision::branch(Question::CalledFrom(sites), yes, no)
    }

    /// The rule, with a decision in place of each answer.
    pub fn of<T>(rule: &Rule<T>, decide: &impl Fn(&T) -> Decision) -> Decision {
        match rule {
            Rule::Always(answer) => decide(answer),
            Rule::Cases(cases, otherwise) => {
                cases.iter().rfold(Decision::of(otherwise, decide), |rest, (test, rule)| {
                    Decision::when(*test, Decision::of(rule, decide), rest)
                })
            }
        }
    }

    fn branch(question: Question, yes: Decision, no: Decision) -> Decision {
        if yes == no { yes } else { Decision::Branch(question, Box::new([yes, no])) }
    }
}

/// `foreign` is for 32-bit and x32 calls, whose numbers mean other things.
pub(super) fn compile(foreign: Decision, decide: impl Fn(u32) -> Decision) -> Vec<Instruction> {
    // Each run of numbers with one decision, by its first number. `LIMIT` stands for all that the table lacks.
    let mut runs: Vec<_> = (0..=LIMIT as u32).map(|nr| (nr, decide(nr))).collect();
    // No call has a negative number, so the kernel answers ENOSYS. It would not restart one that had been stopped.
    runs.extend([(X32_BIT, foreign.clone()), (X32_BIT << 1, Decision::Verdict(libc::SECCOMP_RET_ALLOW))]);
    runs.dedup_by(|next, run| next.1 == run.1);

    let mut program = Program::default();
    program.search(&runs);
    let native = program.load(NR);
    let foreign = program.decision(&foreign);
    program.jump(BPF_JEQ, AUDIT_ARCH_X86_64, native, foreign);
    program.load(ARCH);
    program.reversed.into_iter().rev().collect()
}

/// A program, written from its end to its start: BPF jumps only forwards, so every target is known when it is needed.
#[derive(Default)]
struct Program {
    reversed: Vec<Instruction>,
}

/// An instruction's index in `reversed`.
type Label = usize;

impl Program {
    fn search(&mut self, runs: &[(u32, Decision)]) -> Label {
        if let [(_, decision)] = runs {
            return self.decision(decision);
        }
        let (below, above) = runs.split_at(runs.len() / 2);
        let (yes, no) = (self.search(above), self.search(below));
        self.jump(BPF_JGE, above[0].0, yes, no)
    }

    fn decision(&mut self, decision: &Decision) -> Label {
        let (question, branches) = match decision {
            Decision::Verdict(verdict) => return self.statement(BPF_RET, *verdict),
            Decision::Branch(question, branches) => (question, branches),
        };
        let (no, yes) = (self.decision(&branches[1]), self.decision(&branches[0]));
        match question {
            Question::Argument(test) => self.test(test, yes, no),
            Question::AtLeast(arg, bound) => self.at_least(ARGS + 8 * arg, *bound, yes, no),
            Question::CalledFrom(sites) => {
                let not_before = self.at_least(IP, sites.end, no, yes);
                self.at_least(IP, sites.start, not_before, no)
            }
        }
    }

    fn test(&mut self, test: &Test, yes: Label, no: Label) -> Label {
        let low = ARGS + 8 * test.arg as u32;
        match test.kind {
            Kind::OneOf { mask, values } => {
                values.iter().rfold(no, |next, &value| self.jump(BPF_JEQ, value, yes, next));
                if mask != u32::MAX {
                    self.statement(BPF_ALU | BPF_AND, mask);
                }
            }
            Kind::AnyBit(mask) => _ = self.jump(BPF_JSET, mask, yes, no),
            Kind::Null => {
                self.jump(BPF_JEQ, 0, yes, no);
                let high = self.load(low + 4);
                self.jump(BPF_JEQ, 0, high, no);
            }
        }
        self.load(low)
    }

    /// Compares the 64-bit word at `offset`, one half at a time.
    fn at_least(&mut self, offset: u32, bound: u64, yes: Label, no: Label) -> Label {
        self.jump(BPF_JGE, bound as u32, yes, no);
        let low = self.load(offset);
        let not_below = self.jump(BPF_JEQ, (bound >> 32) as u32, low, yes);
        self.jump(BPF_JGE, (bound >> 32) as u32, not_below, no);
        self.load(offset + 4)
    }

    fn load(&mut self, offset: u32) -> Label {
        self.statement(BPF_LD | BPF_W | BPF_ABS, offset)
    }

    fn jump(&mut self, comparison: u32, k: u32, yes: Label, no: Label) -> Label {
        let (yes, no) = (self.within_reach(yes), self.within_reach(no));
        let (jt, jf) = (self.distance(yes) as u8, self.distance(no) as u8);
        self.push(Instruction { code: (BPF_JMP | comparison) as u16, jt, jf, k })
    }

    /// A conditional jump skips 255 instructions at most, one of which may be its other target's stepping stone.
    fn within_reach(&mut self, target: Label) -> Label {
        match self.distance(target) {
            ..255 => target,
            far => self.statement(BPF_JMP | BPF_JA, far as u32),
        }
    }

    /// How many instructions the next one to be written must skip to get to `target`.
    fn distance(&self, target: Label) -> usize {
        self.reversed.len() - 1 - target
    }

    fn statement(&mut self, code: u32, k: u32) -> Label {
        self.push(Instruction { code: code as u16, jt: 0, jf: 0, k })
    }

    fn push(&mut self, instruction: Instruction) -> Label {
        self.reversed.push(instruction);
        self.reversed.len() - 1
    }
}
