//! Capture and rebuild of a process, with one file for each kind of state.
//!
//! The same code serves a process at home and a body on a host. All of it expects the process to have the stub, and
//! its threads to be *parked*: in a ptrace stop, with registers that are not inside a call.

pub mod cpu_timers;
pub mod family;
pub mod guard_regions;
pub mod interrupted;
pub mod memory;
pub mod precopy;
pub mod process;
pub mod script;
pub mod seams;
pub mod signal_stack;
pub mod thread;
pub mod vectors;
pub mod window;
