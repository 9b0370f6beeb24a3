//! The job's *leased view*: what its processes have asked about home's files, answered once for all its hosts.
//!
//! The keeper keeps the entries in the order in which they were first asked for. A host that asks for the same ones later is
//! *following* an earlier process. It is then given a *piece*, which holds the next entries too, and which hosts relay to each other.
//! An entry holds for as long as all its leases do: see [`crate::fscache`].

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Pid;
use crate::fscache::{CacheLease, CachedFile, LookupContext};
use crate::image::FileId;

/// Of entries, at home and on a host.
pub const MOST_ENTRIES: usize = 1 << 16;
/// A host follows if its `Ask::run` is this long.
pub const FOLLOWS_FROM: u32 = 4;

/// A file that the keeper holds open under the name by which it was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HeldId(pub u64);

/// Answered by a [`Reply`] with the same number, in any order.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ask {
    pub number: u64,
    pub tid: Pid,
    /// `None` asks for the thread's lookup context.
    pub query: Option<Query>,
    /// How many entries that others asked for first the host has begun to use, since it last followed.
    pub run: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Query {
    /// Its folder is zero unless the answer depends on the working directory.
    pub context: LookupContext,
    pub topic: Topic,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Topic {
    Path {
        path: ByteBuf,
        follows_link: bool,
        want: Want,
    },
    WorkingFolder,
    /// The copy by which a body may map the file that has this lease.
    Copy(CacheLease),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Want {
    Status,
    /// As by `statx` with this mask.
    ExtendedStatus(u32),
    /// As by `access` with this mode.
    Access(u32),
    Target,
    /// For reading.
    Open,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Not now.
    Refused,
    Context(LookupContext),
    Entry {
        entry: Box<Entry>,
        is_new: bool,
    },
    /// The piece with the entry and some that follow it, with those of their leases that still stand. These are the host's from now on.
    Pieces(Vec<FileId>, Vec<CacheLease>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub query: Query,
    pub leases: Vec<CacheLease>,
    pub fact: Fact,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fact {
    /// The path leads to where changes cannot be watched, so every such call goes home.
    Unwatched,
    /// The keeper cannot answer for this thread. The leases cover what its deputy answers from now on.
    Covered,
    /// The call's result, and what it writes to its one buffer.
    Answer(i64, ByteBuf),
    Opened {
        held: HeldId,
        file: Box<CachedFile>,
        /// For a folder, all that `getdents64` gives.
        listing: Option<ByteBuf>,
    },
    Copy {
        id: FileId,
        /// Whether it will do for a shared mapping too.
        may_share: bool,
    },
}

impl Query {
    pub fn new(context: LookupContext, topic: Topic) -> Self {
        let folder = if topic.depends_on_folder() { context.folder } else { [0; 3] };
        Self { context: LookupContext { folder, ..context }, topic }
    }
}

impl Topic {
    pub fn depends_on_folder(&self) -> bool {
        match self {
            Self::Path { path, .. } => !path.starts_with(b"/"),
            Self::WorkingFolder => true,
            Self::Copy(_) => false,
        }
    }
}

pub fn encode_piece(entries: &[Entry]) -> Vec<u8> {
    postcard::to_allocvec(entries).expect("entries can be encoded")
}

pub fn decode_piece(bytes: &[u8]) -> Option<Vec<Entry>> {
    postcard::from_bytes(bytes).ok()
}
