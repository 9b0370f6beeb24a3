//! Decisions that depend on a call's arguments.
//!
//! They are data, not code, so that one description can be evaluated, compiled to a seccomp program and printed.

/// A question about one argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Test {
    pub arg: usize,
    pub kind: Kind,
    /// The question in the manual page's words.
    pub label: &'static str,
}

/// All but `Null` look at the low half only, as the kernel does with an `int`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    OneOf { mask: u32, values: &'static [u32] },
    AnyBit(u32),
    Null,
}

/// An answer, or the first case whose test holds and else the last word.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Rule<T: 'static> {
    Always(T),
    Cases(&'static [(Test, Rule<T>)], &'static Rule<T>),
}

impl Test {
    pub fn holds(&self, args: &[u64; 6]) -> bool {
        let value = args[self.arg];
        match self.kind {
            Kind::OneOf { mask, values } => values.contains(&(value as u32 & mask)),
            Kind::AnyBit(mask) => value as u32 & mask != 0,
            Kind::Null => value == 0,
        }
    }
}

impl<T> Rule<T> {
    pub fn decide(&self, args: &[u64; 6]) -> &T {
        match self {
            Rule::Always(answer) => answer,
            Rule::Cases(cases, otherwise) => {
                cases.iter().find(|(test, _)| test.holds(args)).map_or(*otherwise, |(_, rule)| rule).decide(args)
            }
        }
    }

    /// Whether any arguments lead to such an answer.
    pub fn may_answer(&self, is_wanted: fn(&T) -> bool) -> bool {
        match self {
            Rule::Always(answer) => is_wanted(answer),
            Rule::Cases(cases, otherwise) => {
                cases.iter().any(|(_, rule)| rule.may_answer(is_wanted)) || otherwise.may_answer(is_wanted)
            }
        }
    }
}

pub(crate) const fn null(arg: usize, label: &'static str) -> Test {
    Test { arg, kind: Kind::Null, label }
}

pub(crate) const fn negative(arg: usize, label: &'static str) -> Test {
    Test { arg, kind: Kind::AnyBit(1 << 31), label }
}

/// `is!(1: A, B)`: argument 1 is A or B. `is!(1 & MASK => A, B)`: it is after masking.
macro_rules! is {
    ($arg:literal: $($value:expr),+ $(,)?) => { is!($arg & u32::MAX => $($value),+) };
    ($arg:literal & $mask:expr => $($value:expr),+ $(,)?) => {
        $crate::rule::Test {
            arg: $arg,
            kind: $crate::rule::Kind::OneOf { mask: $mask as u32, values: &[$($value as u32),+] },
            label: stringify!($($value),+),
        }
    };
}

/// `has!(3: A, B)`: argument 3 has flag A or flag B.
macro_rules! has {
    ($arg:literal: $($flag:expr),+) => {
        $crate::rule::Test {
            arg: $arg,
            kind: $crate::rule::Kind::AnyBit($($flag as u32)|+),
            label: stringify!($($flag),+),
        }
    };
}

macro_rules! cases {
    ($($test:expr => $rule:expr,)+ else $otherwise:expr $(,)?) => {
        $crate::rule::Rule::Cases(&[$(($test, $rule)),+], &$otherwise)
    };
}
