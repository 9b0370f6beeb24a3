//! What has to be known of a traced thread or process, and done to it, that needs no knowledge of its job.

pub mod call_name;
pub mod containers;
pub mod control;
pub mod details;
pub mod discard;
pub mod disposition;
pub mod fresh_files;
pub mod fuse;
pub mod interrupted;
pub mod kept_file;
pub mod leaving;
pub mod obstacles;
pub mod pipes;
pub mod portals;
pub mod privileges;
pub mod rings;
pub mod saved_call;
pub mod servers;
pub mod signalfd;
pub mod spare;
pub mod spare_memory;
pub mod substitution;
pub mod terminal;
pub mod transfer;
pub mod views;
pub mod whole;
