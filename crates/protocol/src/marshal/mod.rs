//! Carries a call from a body's memory to its deputy's scratch memory, and what the kernel wrote back again.
//!
//! ```text
//! host:  pack ──► Packet ──────────────────► home:  lay_out, the real call, gather
//!          └────► Receipt.unpack ◄── Outputs ◄──────────────────────────────────┘
//! ```
//! Marshalling never judges a call. A bad pointer stays bad, so that the home kernel gives its own error in its own
//! order, and whatever cannot be carried exactly is a reason to go home.

mod access;
mod leftovers;
mod pack;
mod packet;
mod pieces;
mod receipt;
pub mod stdio;
mod strings;

pub use pack::{NO_ROOM, pack, pack_within};
pub use packet::Packet;
pub use receipt::{Outputs, Receipt};

/// The most scratch memory that one call may need.
pub const MAX_SIZE: u64 = 255 << 20;
/// A runner copies the data of a call in pieces of this size, since it has a lease to keep between them.
pub const PIECE_BYTES: usize = 2 << 20;

const PAGE: u64 = 4096;

/// The memory of a body, or the scratch memory of a deputy.
///
/// A fault here becomes `EFAULT` at home. So memory that the program can use but the body lacks, such as a shared
/// mapping, must not be reported as one.
pub trait Memory {
    /// Returns how many bytes were read before the first fault.
    fn read(&self, address: u64, into: &mut [u8]) -> usize;

    /// Returns how many bytes were written before the first fault.
    fn write(&self, address: u64, bytes: &[u8]) -> usize;

    /// How many of these bytes could be written.
    fn writable(&self, address: u64, len: u64) -> u64;

    /// Writes the pieces in order, and says whether all of them went in. Worth overriding where each write is a system
    /// call: `getdents64` and `poll` give a piece for each entry.
    fn write_all(&self, pieces: &[(u64, &[u8])]) -> bool {
        pieces.iter().all(|&(address, bytes)| self.write(address, bytes) == bytes.len())
    }
}
