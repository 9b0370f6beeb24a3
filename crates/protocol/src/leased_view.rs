//! The job's *leased view*: what its processes have asked about home's files, answered once for all its hosts.
//!
//! The keeper keeps the entries in the order in which they were first asked for. A host that asks for the same ones later is
//! *following* an earlier process. It is then given a *piece*, which holds the next entries too, and which hosts relay to each other.
//! An entry holds for as long as all its leases do: see [`crate::fscache`].

pub use roam_abi::table::exact::{Subject, Want};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Pid;
use crate::fscache::{BLOCK_BYTES, CacheLease, CachedFile, LONGEST_PATH, LookupContext, MOST_BLOCKS};
use crate::image::FileId;
use crate::rehearsal::{Leg, LegRequest};

/// Of entries, at home and on a host.
pub const MOST_ENTRIES: usize = 1 << 16;
/// A host follows if its `Ask::run` is this long.
pub const FOLLOWS_FROM: u32 = 4;
/// In the place of an ask's number, for pieces that the host is about to need.
pub const UNASKED: u64 = 0;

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
    /// For a query that is `Fact::Unwatched`, or is for the copy of a rehearsed file.
    pub leg: Option<LegRequest>,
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
    Leg(Box<Leg>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub query: Query,
    pub leases: Vec<CacheLease>,
    pub fact: Fact,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fact {
    /// The path leads to where changes cannot be watched, so such a call is rehearsed or goes home.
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
    pub fn of(subject: Subject, path: Option<&[u8]>) -> Option<Self> {
        match subject {
            Subject::Path { folder, follows_link, want } => {
                let path = path?;
                let has_origin = *path.first()? == b'/' || folder == libc::AT_FDCWD;
                has_origin.then(|| Self::Path { path: path.to_vec().into(), follows_link, want })
            }
            Subject::WorkingFolder => Some(Self::WorkingFolder),
            Subject::Itself | Subject::Parent => None,
        }
    }

    pub fn may_be_leased(&self) -> bool {
        let Self::Path { path, .. } = self else { return true };
        (1..=LONGEST_PATH).contains(&path.len()) && !path.starts_with(b"/proc/") && !path.starts_with(b"/sys/")
    }

    pub fn depends_on_folder(&self) -> bool {
        match self {
            Self::Path { path, .. } => !path.starts_with(b"/"),
            Self::WorkingFolder => true,
            Self::Copy(_) => false,
        }
    }
}

/// Of a large file, often only the header is read.
pub fn first_bytes(len: u64) -> u64 {
    if len <= MOST_BLOCKS * BLOCK_BYTES { len } else { BLOCK_BYTES }
}

pub fn encode_piece(entries: &[Entry]) -> Vec<u8> {
    postcard::to_allocvec(entries).expect("entries can be encoded")
}

pub fn decode_piece(bytes: &[u8]) -> Option<Vec<Entry>> {
    postcard::from_bytes(bytes).ok()
}
