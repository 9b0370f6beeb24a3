//! Messages and decisions. No I/O: time is passed in.

pub mod ids;
pub mod listing;
pub mod local;
pub mod marshal;
pub mod placement;

pub use ids::{Epoch, JobKey, NodeId, Peer, Pid};
