//! Calls that a runner has answered, and that the deputy has yet to make.
//!
//! A runner *defers* a call whose result it knows, and whose effect at home nobody can see until the process next reaches
//! out. It sends its queue home before that. Most of a program's start cancels out in the queue: a file is opened, read and
//! closed again.
//!
//! Anybody can look at a process's descriptors. So it has at most one that its deputy lacks, and until the deputy has that too, it
//! learns nothing but that file's contents, not even the time. To an onlooker, its `open` is merely slow.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::fscache::CacheLease;
use crate::leased_view::HeldId;

/// In one queue.
pub const MOST_CALLS: usize = 1024;
/// The deputy gets all the files of a queue at once. So many do not make its table of descriptors grow.
pub const MOST_OPENS: usize = 48;
/// A runner hands out descriptors for so long after it has sent a request to which home says that there is room.
pub const ROOM_LEASE_NS: u64 = 1_000_000_000;
/// The signals are numbered from 1.
pub const SIGNALS: usize = 64;

/// The kernel's `struct sigaction`.
pub type SignalAction = [u64; 4];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deferred {
    /// For reading. Only the flags that an open file keeps matter.
    Open {
        descriptor: i32,
        file: HeldId,
        flags: i32,
    },
    Seek {
        descriptor: i32,
        position: u64,
    },
    /// A folder has been read up to this position.
    List {
        descriptor: i32,
        position: u64,
    },
    CloseOnExec {
        descriptor: i32,
        is_set: bool,
    },
    /// This and `CloseOnExec` are only for the latest `Open` of the same queue.
    Close {
        descriptor: i32,
    },
    /// The body has mapped a copy of the file that has this lease.
    Map {
        descriptor: i32,
        file: CacheLease,
        range: Range<u64>,
        protection: u64,
        flags: u64,
        offset: u64,
    },
    Unmap(Range<u64>),
    /// Answered by `Deferral::Actions`.
    ListActions,
}

/// From home, about one body.
#[derive(Debug, Serialize, Deserialize)]
pub enum Deferral {
    /// Goes just before the reply to an `open`. The deputy has descriptors to spare, and nothing else keeps it from catching up.
    Room {
        /// A bit for each of the lowest numbers that is free.
        free: u64,
    },
    /// The same just before the first `Order::Run` of a program that has yet to begin, whose loader then needs no trip.
    RoomFromStart { free: u64 },
    /// It still had them after the `FromCache::RenewRoom` with this time had come.
    StillRoom(u64),
    /// Its limit on descriptors has been lowered.
    NoRoom,
    /// The deputy has made the calls of one more queue. If a file that they map has changed, `Order::Pause` has come first.
    CaughtUp,
    /// For each signal, from the first on.
    Actions(Vec<SignalAction>),
}

/// In the order in which they were answered, less those that have been undone.
#[derive(Debug, Default)]
pub struct Queue(Vec<Deferred>);

impl Deferred {
    pub fn descriptor(&self) -> Option<i32> {
        match self {
            Self::Open { descriptor, .. }
            | Self::Seek { descriptor, .. }
            | Self::List { descriptor, .. }
            | Self::CloseOnExec { descriptor, .. }
            | Self::Close { descriptor }
            | Self::Map { descriptor, .. } => Some(*descriptor),
            Self::Unmap(_) | Self::ListActions => None,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open { .. })
    }
}

impl Queue {
    pub fn push(&mut self, call: Deferred) {
        if let Deferred::Close { descriptor } = call {
            let is_its = |call: &Deferred| call.descriptor() == Some(descriptor);
            let lasts = |call: &Deferred| is_its(call) && matches!(call, Deferred::Open { .. } | Deferred::Map { .. });
            if let Some(at) = self.0.iter().rposition(lasts).filter(|at| self.0[*at].is_open()) {
                return self.0.extract_if(at.., |call| is_its(call)).for_each(drop);
            }
        }
        self.0.push(call);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// It leaves room for a seek of each descriptor that a runner can have handed out.
    pub fn is_full(&self) -> bool {
        let closes = self.0.iter().filter(|call| matches!(call, Deferred::Close { .. }));
        self.0.len() >= MOST_CALLS / 2 || closes.count() >= MOST_OPENS
    }

    pub fn take(&mut self) -> Vec<Deferred> {
        std::mem::take(&mut self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(descriptor: i32) -> Deferred {
        Deferred::Open { descriptor, file: HeldId(1), flags: 0 }
    }

    fn net(calls: &[Deferred]) -> Vec<Deferred> {
        let mut queue = Queue::default();
        calls.iter().for_each(|call| queue.push(call.clone()));
        queue.take()
    }

    #[test]
    fn a_file_that_is_closed_again_leaves_nothing_unless_it_was_mapped() {
        let (seek, close) = (Deferred::Seek { descriptor: 3, position: 9 }, Deferred::Close { descriptor: 3 });
        let map = Deferred::Map { descriptor: 3, file: CacheLease(1), range: 0..1, protection: 0, flags: 0, offset: 0 };
        assert_eq!(net(&[open(3), open(4), seek, close.clone()]), [open(4)]);
        let calls = [open(3), map, close.clone(), open(3), close];
        assert_eq!(net(&calls), calls[..3]);
    }
}
