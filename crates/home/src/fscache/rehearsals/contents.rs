//! The bytes that rehearsals have read. Each process's are read anew, but the same ones keep their name, and reach a host once.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use roam_net::blob::Blob;
use roam_protocol::fscache::{CacheLease, CachedFile};
use roam_protocol::image::FileId;
use roam_protocol::leased_view::{Entry, Fact, HeldId, Query};
use roam_protocol::rehearsal::Waypoint;

use crate::files::mapped::Version;
use crate::files::sources::Source;

/// In the keeper's memory. Beyond this, all is forgotten.
const MOST_BYTES: u64 = 256 << 20;
/// What a file and a piece count for besides their bytes. A piece takes a descriptor.
const FILE_BYTES: u64 = 4 << 10;
const PIECE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Contents {
    /// As the latest rehearsal of each query found it.
    files: HashMap<Query, (Version, CacheLease, Vec<u8>)>,
    /// By the start of their legs.
    pieces: HashMap<Waypoint, (HashSet<CacheLease>, FileId)>,
    blobs: HashMap<FileId, Arc<Blob>>,
    /// Of the files that processes have mapped.
    pub sources: HashMap<CacheLease, Arc<Source>>,
    bytes: u64,
}

impl Contents {
    /// That is `new`, unless the file is as it was.
    pub fn name(&mut self, query: &Query, version: Version, bytes: &[u8], new: CacheLease) -> CacheLease {
        if let Some((_, name, _)) = self.files.get(query).filter(|(was, _, had)| *was == version && had == bytes) {
            return *name;
        } else if self.bytes >= MOST_BYTES {
            *self = Self::default();
        }
        self.bytes += FILE_BYTES + bytes.len() as u64;
        self.files.insert(query.clone(), (version, new, bytes.to_vec())).map(|(_, old, _)| self.sources.remove(&old));
        new
    }

    /// If the leg has one with all these.
    pub fn piece(&self, leg: Waypoint, names: &[CacheLease]) -> Option<FileId> {
        self.pieces.get(&leg).filter(|(held, _)| names.iter().all(|name| held.contains(name))).map(|(_, id)| *id)
    }

    /// For a piece with the files that these open. Only their bytes count.
    pub fn entries(&self, queries: &[Query], rights: u32) -> Vec<Entry> {
        let entry = |query: &Query| {
            let &(Version { len, .. }, lease, ref bytes) = self.files.get(query)?;
            let file = Box::new(CachedFile { lease, len, position: 0, status: [0; _], start: bytes.clone().into() });
            Some(Entry {
                query: query.clone(),
                leases: vec![lease],
                fact: Fact::Opened { held: HeldId(0), file, listing: None },
            })
        };
        queries.iter().filter(|query| query.context.rights == rights).filter_map(entry).collect()
    }

    pub fn add_piece(&mut self, leg: Waypoint, names: Vec<CacheLease>, blob: Blob) {
        if self.piece(leg, &names).is_none() && self.bytes < MOST_BYTES {
            self.bytes += PIECE_BYTES + blob.id.len;
            self.pieces.insert(leg, (names.into_iter().collect(), blob.id));
            self.blobs.insert(blob.id, Arc::new(blob));
        }
    }

    pub fn blob(&self, id: FileId) -> Option<Arc<Blob>> {
        self.blobs.get(&id).cloned()
    }
}
