//! How large files that guests read reach their hosts: in chunks that are named by their hash, and that hosts pass on.
//!
//! Home hashes a chunk when the first host asks for its name, so nobody waits for the whole file. A chunk may be kept for any
//! time, and come from anywhere. The cache lease (`fscache`) says for how long its name stands for that part of the file.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Peer;
use crate::fscache::{CacheLease, Grant};
use crate::image::FileId;
use crate::marshal::Packet;

/// A reader waits for a whole chunk, 34 ms on a gigabit link, and home handles three messages of each host for it.
pub const CHUNK_BYTES: u64 = 4 << 20;
/// That a host keeps for one job.
pub const MOST_CHUNKS: usize = 2048;

/// Marks the lease of a loan. The next bits are those of its contents, and the lowest tell it from other loans of those.
const ON_LOAN: u64 = 1 << 63;
const LOAN_BITS: u32 = 24;

/// The bytes that a file had at some time. They outlast a loan, so that the next one finds the same chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contents(u64);

/// A chunk, by its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub file: Contents,
    pub number: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromInput {
    /// Answered by a `ToInput` with the same number.
    Ask(u64, Question),
    /// The host has checked the chunk, and will feed others from it.
    Has(FileId),
    Lacks(FileId),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Question {
    /// For a short lease on the bytes of an open file that gets no ordinary one. Only reads, and seeks that do not
    /// depend on its length, may be answered under it.
    Loan(LoanRequest),
    /// About the pipe behind this descriptor.
    Pipe(i32),
    Name(Part),
    /// From which host to get a chunk, and what was wrong with the last one.
    Feeder(FileId, Option<Complaint>),
    /// For one piece of a chunk. Those that a process is `loading` say nothing about what it will read later.
    Piece {
        part: Part,
        offset: u64,
        is_loading: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LoanRequest {
    pub descriptor: i32,
    pub is_unshared: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Complaint {
    Failed,
    /// All the bytes came from it, and their hash was wrong.
    Lied,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ToInput(pub u64, pub Answer);

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Loan(Grant),
    /// Its inode, and the bytes in it.
    Pipe(u64, u64),
    Name(FileId),
    Feeder(Peer),
    Piece(ByteBuf),
    None,
}

impl CacheLease {
    pub fn is_loan(self) -> bool {
        self.0 & ON_LOAN != 0
    }

    pub fn contents(self) -> Contents {
        Contents(if self.is_loan() { self.0 >> LOAN_BITS << LOAN_BITS } else { self.0 })
    }
}

impl Contents {
    pub fn on_loan(number: u64) -> Self {
        Self(ON_LOAN | number << LOAN_BITS)
    }

    pub fn loan(self, number: u64) -> CacheLease {
        CacheLease(self.0 | (number % (1 << LOAN_BITS)))
    }

    /// `None` if they are on loan.
    pub fn lease(self) -> Option<CacheLease> {
        Some(CacheLease(self.0)).filter(|lease| !lease.is_loan())
    }
}

/// Whether the call opens what may be a file to write and read back.
pub fn opens_scratch(packet: &Packet) -> bool {
    let flags = match packet.nr() as i64 {
        libc::SYS_open => packet.args()[1] as i32,
        libc::SYS_openat => packet.args()[2] as i32,
        _ => return false,
    };
    flags & (libc::O_ACCMODE | libc::O_PATH | libc::O_DIRECT) == libc::O_RDWR
}

impl Part {
    /// Those that have some of these bytes.
    pub fn holding(file: Contents, bytes: &Range<u64>) -> impl Iterator<Item = Self> + Clone + use<> {
        let numbers = bytes.start / CHUNK_BYTES..bytes.end.div_ceil(CHUNK_BYTES);
        numbers.map_while(move |number| Some(Self { file, number: number.try_into().ok()? }))
    }

    /// Where it lies in a file of this length.
    pub fn bytes(self, file_len: u64) -> Range<u64> {
        let start = u64::from(self.number) * CHUNK_BYTES;
        start.min(file_len)..file_len.min(start + CHUNK_BYTES)
    }
}
