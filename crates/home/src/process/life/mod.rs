//! The beginning and the end of threads, programs and processes.

pub mod births;
pub mod deaths;
mod failed_births;
mod handover;
pub mod hangs;
pub mod strays;
mod true_status;
