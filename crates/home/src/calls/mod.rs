//! How a body's call is made at home: by its deputy thread, or for a small write by a writer thread.
//!
//! Nothing here needs ptrace to serve an ordinary call, so link threads do that by themselves (see `direct`).

pub mod arrears;
pub mod budget;
pub mod descriptor_limit;
pub mod direct;
pub mod duplicate;
mod inputs;
pub mod kept_writes;
pub mod mailbox;
pub mod slot;
pub mod tally;
pub mod turn;
mod writers;
