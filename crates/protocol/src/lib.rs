//! Messages and decisions. No I/O: time is passed in.

pub mod access;
pub mod clock;
pub mod cpu;
pub mod deferred;
pub mod forecast;
pub mod fscache;
pub mod ids;
pub mod image;
pub mod input;
pub mod job_file;
pub mod lease;
pub mod leased_view;
pub mod lift;
pub mod limits;
pub mod link;
pub mod listing;
pub mod local;
pub mod marshal;
pub mod membership;
pub mod migrate;
pub mod placement;
pub mod ranges;
pub mod rehearsal;
pub mod rejoin;
pub mod relay;
pub mod replay;
pub mod rounds;
pub mod sequence;
pub mod swarm;
pub mod timeline;
pub mod usage;
pub mod views;

pub use ids::{Epoch, JobKey, NodeId, Peer, Pid};
