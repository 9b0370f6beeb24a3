//! Which call a note of the keeper's is about. What one call has done must never count for another, nor be forgotten
//! (journal/cause-parted-notes.md).

use std::fmt;

use roam_abi::cpu::Registers;
use roam_abi::shape::Arg;
use roam_abi::table;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallName {
    pub nr: u64,
    pub args: [u64; 6],
}

impl CallName {
    /// Linux looks only at the lower half of the number.
    pub fn new(nr: u64, args: [u64; 6]) -> Self {
        Self { nr: u64::from(nr as u32), args }
    }

    /// Of a thread that stands before its `syscall` instruction.
    pub fn before(registers: &Registers) -> Self {
        Self::new(registers.rax, registers.args())
    }

    /// Of one that is entering or leaving its call.
    pub fn inside(registers: &Registers) -> Self {
        Self::new(registers.orig_rax, registers.args())
    }

    /// Whether the two differ only as a process's call and its deputy's do: in their pointers.
    pub fn is_like(&self, other: &Self) -> bool {
        let shape = table::shape(self.nr, &self.args).unwrap_or_default();
        let agrees = |(at, arg): (usize, &Arg)| !matches!(arg, Arg::Int | Arg::Fd) || self.args[at] == other.args[at];
        self.nr == other.nr && shape.iter().enumerate().all(agrees)
    }
}

/// A thread has left a call half done. That takes a bug in roam, and ends the process by SIGPWR wherever it is.
#[derive(Debug)]
pub struct WrongCall {
    pub noted: u64,
    pub made: Option<u64>,
}

impl fmt::Display for WrongCall {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "roam lost track of a call: a thread was to finish its {}, but ", table::name(self.noted))?;
        match self.made {
            Some(nr) => write!(formatter, "began another call ({})", table::name(nr)),
            None => write!(formatter, "turned to something else"),
        }
    }
}

impl std::error::Error for WrongCall {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deputys_call_differs_from_its_programs_only_in_pointers_and_unused_arguments() {
        let name = |nr: i64, args| CallName::new(nr as u64, args);
        let read = name(libc::SYS_read, [3, 0x1000, 512, 1, 2, 3]);
        assert!(read.is_like(&name(libc::SYS_read, [3, 0x7000, 512, 0, 0, 0])));
        assert!(!read.is_like(&name(libc::SYS_write, read.args)));
        assert!(!read.is_like(&name(libc::SYS_read, [4, 0x1000, 512, 1, 2, 3])));
        assert!(!read.is_like(&name(libc::SYS_read, [3, 0x1000, 511, 1, 2, 3])));
    }
}
