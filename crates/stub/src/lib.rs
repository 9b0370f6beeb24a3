//! Freestanding code that is mapped into deputies and bodies, and where it lies.
//!
//! The stub has no state of its own and never moves the stack pointer. Its tracer sets its registers and reads its memory, and can take
//! a thread away from it at any instruction.
#![allow(unsafe_code)]

pub mod answer;
pub mod code;
pub mod elf;
pub mod layout;
pub mod vdso;
