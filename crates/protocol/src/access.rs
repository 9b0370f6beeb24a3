//! What one instruction of a body does to shared memory, which never leaves home.
//!
//! Only the memory operation travels. The deputy thread carries it out on the real page, as it would a call, and the
//! body does the rest of the instruction on a copy of what was there.

use std::collections::VecDeque;
use std::ops::Range;

use roam_abi::cpu::PAGE;
use serde::{Deserialize, Serialize};

/// Numbers of no system call, which the stub takes as accesses. Their arguments are the fields of a [`Change`].
pub const CHANGE_CALL: u64 = 1 << 20;
pub const EXCHANGE_CALL: u64 = CHANGE_CALL + 1;
/// Changes nothing if the low half of the word is zero.
pub const TAKE_CALL: u64 = CHANGE_CALL + 2;
/// Its arguments are those of a `FUTEX_WAKE_OP`, whose scope the stub takes from the semaphore.
pub const POST_CALL: u64 = CHANGE_CALL + 3;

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
    /// Takes one from a [`semaphore`] unless it is empty. The result is its word as it was before.
    Take {
        address: u64,
        is_waiter: bool,
    },
    /// Adds one to a semaphore, and wakes a waiter.
    Post(u64),
}

impl Access {
    /// A store across the edge of a page changes neither page if one of them faults. So its last byte is first copied onto
    /// itself, which the result counts too. Returns where that is.
    pub fn probe(&self) -> Option<Range<u64>> {
        let Self::Write(places, _) = self else { return None };
        let (first, last) = (places.first()?.start, places.last()?.end.checked_sub(1)?);
        (first / PAGE != last / PAGE).then_some(last..last + 1)
    }
}

/// What a deputy thread does after a call or an access, before it reports the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sequel {
    /// The call is a waiter's sleep on a semaphore. Once woken it takes one, and has the result of that, or else sleeps again.
    Take,
    /// Finds out whether the four bytes at this address are zero, as the value of an empty semaphore is.
    Look(u64),
}

/// glibc's `sem_t`: a word with the value in its low half and the count of waiters in its high half, and then its scope.
pub mod semaphore {
    pub const WAITER: u64 = 1 << 32;
    /// The offset of four bytes that have `FUTEX_PRIVATE_FLAG` if it is *not* private.
    pub const SCOPE: u64 = 8;
    pub const BYTES: u64 = 12;
    /// The greatest value.
    pub const FULL: u64 = i32::MAX as u64;

    /// What a take subtracts from the word.
    pub const fn taken(is_waiter: bool) -> u64 {
        if is_waiter { WAITER + 1 } else { 1 }
    }

    /// Given the result of a post. One that might overflow is not made.
    pub fn is_posted(result: i64) -> bool {
        (result as u64) < FULL
    }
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

impl Change {
    /// The bytes that have chosen bits.
    pub fn place(&self) -> Range<u64> {
        let byte = |at: u32| self.address.saturating_add(at.into());
        byte(self.bits.trailing_zeros() / 8)..byte(8 - self.bits.leading_zeros() / 8)
    }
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
        self.set(address, word ^ changed);
    }

    pub fn set(&mut self, address: u64, word: u64) {
        self.retain(|known, _| known != address);
        self.0.push_front((address, word));
        self.0.truncate(Self::MOST);
    }

    pub fn get(&self, address: u64) -> Option<u64> {
        self.0.iter().find(|(known, _)| *known == address).map(|(_, word)| *word)
    }

    /// Of a semaphore.
    pub fn value(&self, address: u64) -> Option<u32> {
        self.get(address).map(|word| word as u32)
    }

    pub fn retain(&mut self, keeps: impl Fn(u64, u64) -> bool) {
        self.0.retain(|(address, word)| keeps(*address, *word));
    }
}
