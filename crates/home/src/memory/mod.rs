//! The memory that a process has in common with others: its family's, which is sent once, and what it shares by mapping.

pub mod family;
pub mod sharing;
mod snapshot;
pub mod template_copy;

pub use self::snapshot::Snapshot;
