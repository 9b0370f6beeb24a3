//! What one instruction of a body does to shared memory, which never leaves home.
//!
//! Only the memory operation travels. The deputy thread carries it out on the real page, as it would a call, and the
//! body does the rest of the instruction on a copy of what was there.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Numbers of no system call, which the stub takes as accesses. Their arguments are the fields of a [`Change`].
pub const CHANGE_CALL: u64 = 1 << 20;
pub const EXCHANGE_CALL: u64 = CHANGE_CALL + 1;

/// The most that one access moves.
pub const BULK_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Atomic. The result is the word as it was before.
    Word(Change),
    /// The result of this and the rest is the number of bytes done.
    Read(Range<u64>),
    /// The contents of the places, one after the other.
    Write(Vec<Range<u64>>, #[serde(with = "serde_bytes")] Vec<u8>),
    Copy {
        from: Range<u64>,
        to: u64,
    },
}

/// Makes the chosen `bits` of an aligned word those of `(word & keep ^ flip) + add`.
///
/// Every store and every locked instruction of up to eight bytes has this form, and with no bits it is a load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub address: u64,
    pub bits: u64,
    pub keep: u64,
    pub flip: u64,
    pub add: u64,
    /// Nothing changes unless the chosen bits are these.
    pub expected: Option<u64>,
}

/// What the words that a thread has used last held after that. An access that finds the same again tells it nothing new.
#[derive(Default)]
pub struct KnownWords(VecDeque<(u64, u64)>);

impl KnownWords {
    /// A pool's worker uses three or four.
    const MOST: usize = 16;

    /// For an access that has found this word.
    pub fn note(&mut self, Change { address, bits, keep, flip, add, expected }: Change, word: u64) {
        let is_made = expected.is_none_or(|expected| (word ^ expected) & bits == 0);
        let changed = if is_made { ((word & keep ^ flip).wrapping_add(add) ^ word) & bits } else { 0 };
        self.0.retain(|(known, _)| *known != address);
        self.0.push_front((address, word ^ changed));
        self.0.truncate(Self::MOST);
    }

    pub fn holds(&self, address: u64, word: u64) -> bool {
        self.0.contains(&(address, word))
    }
}
