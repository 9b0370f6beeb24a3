//! Kernel layouts and the call table: data only.

#[macro_use]
mod rule;

pub mod cpu;
pub mod errno;
pub mod filter;
pub mod opens;
pub mod queues;
pub mod shape;
pub mod table;
pub mod waits;
