//! What lets a runner answer calls about files by itself.
//!
//! The runner *requests*, and home *grants* under *leases*. A lease is home's word that it will tell of any change to
//! one thing: a file, or a name in a folder. What was learnt under a lease holds until that lease is revoked.
//!
//! Home looks for changes just before each batch of messages leaves, and the batch's preface counts the revocations so
//! far. A runner that has had fewer answers nothing. So no answer is older than anything that came from home.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::deferred::Deferred;

use crate::marshal::Packet;

pub const BLOCK_BYTES: u64 = 16 << 10;
/// In one fetch.
pub const MOST_BLOCKS: u64 = 16;
/// Of one process, that either side keeps track of.
pub const MOST_DESCRIPTORS: usize = 256;
pub const LONGEST_PATH: usize = 512;

/// No number is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CacheLease(pub u64);

/// From a runner, about one body. Home acts on each as it arrives, and so before any call that follows it.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromCache {
    /// Answered by `Granted`, in order.
    CacheRequest(CacheRequest),
    /// Answered by `Blocks`.
    Fetch(CacheLease, Range<u64>),
    /// Where the reads and seeks that the runner has answered have left these descriptors.
    Positions(Vec<(i32, u64)>),
    /// The body is about to end, and shares the positions of these descriptors with no other.
    Unshared(Vec<i32>),
    /// Answered by `Deferral::CaughtUp`.
    Deferred(Vec<Deferred>),
    /// With the time on the runner's clock. Answered by `Deferral::StillRoom` or `Deferral::NoRoom`.
    RenewRoom(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum CacheRequest {
    /// For the file behind a descriptor.
    File(i32),
    /// For a lease that the process keeps its parent.
    Parent,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToCache {
    Granted(Grant),
    /// With no bytes if they could not be read.
    Blocks(CacheLease, Range<u64>, ByteBuf),
    Revoked(Vec<CacheLease>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Grant {
    /// None if the request is refused.
    pub leases: Vec<CacheLease>,
    pub file: Option<Box<CachedFile>>,
}

/// Threads with equal lookup contexts get equal answers about a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookupContext {
    /// Stands for its credentials and its root.
    pub rights: u32,
    /// The mount, device and inode of its working directory.
    pub folder: [u64; 3],
}

/// A plain file that is open only for reading, here and everywhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CachedFile {
    pub lease: CacheLease,
    pub len: u64,
    pub position: u64,
    /// A `struct stat`.
    pub status: [u64; 18],
    /// Its first blocks, unless the host has been sent them before.
    pub start: ByteBuf,
}

/// Whether the call opens what may be a file to lend.
pub fn opens_input(packet: &Packet) -> bool {
    let flags = match packet.nr() as i64 {
        libc::SYS_open => packet.args()[1] as i32,
        libc::SYS_openat => packet.args()[2] as i32,
        _ => return false,
    };
    let is_kernels = [&b"/proc/"[..], b"/sys/"].iter().any(|start| packet.inputs().starts_with(start));
    flags & (libc::O_ACCMODE | libc::O_DIRECTORY | libc::O_PATH | libc::O_DIRECT) == 0 && !is_kernels
}
