//! The beginning and the end of threads, programs and processes.

pub mod births;
pub mod deaths;
mod failed_births;
pub mod hangs;
pub mod strays;
mod true_status;

/// A process can go to another tracing thread.
const _: fn(super::Process) -> Box<dyn Send> = |process| Box::new(process);
