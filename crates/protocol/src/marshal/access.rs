//! Accesses to shared memory as packets, so that a deputy thread takes them exactly as it takes calls.
//!
//! For more than a word it copies within its own memory by a system call, which no signal cuts short and which reports a
//! missing page by its result.

use std::ops::Range;

use roam_abi::cpu::bytes_of;
use roam_abi::shape::Filled;

use super::packet::Watch;
use super::pieces::Span;
use super::{Outputs, Packet};
use crate::Pid;
use crate::access::{Access, BULK_BYTES, CHANGE_CALL, Change, EXCHANGE_CALL, POST_CALL, Sequel, TAKE_CALL, semaphore};

const PROCESS_VM_READV: u64 = 310;
const PROCESS_VM_WRITEV: u64 = 311;
const VECTOR_BYTES: usize = 16;
/// Adds one. Its comparison never holds, so only the first of its two wakes is made.
const ADD_ONE: i32 = libc::FUTEX_OP_ADD << 28 | libc::FUTEX_OP_CMP_LT << 24 | 1 << 12;

impl Packet {
    /// The packet with which the deputy thread `tid` carries out the access.
    pub fn of_access(access: &Access, sequel: Option<Sequel>, tid: Pid) -> Packet {
        let packet = match access {
            &Access::Word(Change { address, bits, keep, flip, add, expected }) => {
                let nr = if expected.is_some() { EXCHANGE_CALL } else { CHANGE_CALL };
                Packet::plain(nr, [address, bits, keep, flip, add, expected.unwrap_or(0)])
            }
            Access::Read(from) => {
                let room = Span { offset: 2 * VECTOR_BYTES as u32, len: len(from).min(BULK_BYTES) as u32 };
                let near = room.offset.into()..room.end();
                let mut packet = transfer(PROCESS_VM_READV, tid, &[near], std::slice::from_ref(from), &[]);
                packet.relative_words.push(0);
                packet.watches.push(Watch::Filled(room, Filled::Bytes));
                Packet { size: room.end() as u32, ..packet }
            }
            Access::Write(places, bytes) => {
                let probe = access.probe();
                let probes = usize::from(probe.is_some());
                let start = ((2 * probes + 1 + places.len()) * VECTOR_BYTES) as u64;
                let near =
                    Vec::from_iter(probe.iter().cloned().chain(std::iter::once(start..start + bytes.len() as u64)));
                let far = Vec::from_iter(probe.iter().chain(places).cloned());
                let mut packet = transfer(PROCESS_VM_WRITEV, tid, &near, &far, bytes);
                packet.relative_words.push((probes * VECTOR_BYTES) as u32);
                packet
            }
            Access::Copy { from, to } => {
                let to = *to..to.saturating_add(len(from));
                transfer(PROCESS_VM_WRITEV, tid, std::slice::from_ref(from), &[to], &[])
            }
            &Access::Take { address, is_waiter } => Packet::plain(
                TAKE_CALL,
                [address, u64::MAX, u64::MAX, 0, semaphore::taken(is_waiter).wrapping_neg(), 0],
            ),
            &Access::Post(address) => {
                Packet::plain(POST_CALL, [address, libc::FUTEX_WAKE_OP as u64, 1, 0, address, ADD_ONE as u64])
            }
        };
        Packet { sequel, ..packet }
    }

    /// The semaphore that it tries to take, at once or after a sleep.
    pub fn as_take(&self) -> Option<u64> {
        (self.nr == TAKE_CALL || self.sequel == Some(Sequel::Take)).then_some(self.args[0])
    }

    pub fn as_post(&self) -> Option<u64> {
        (self.nr == POST_CALL).then_some(self.args[0])
    }

    /// If it is the packet of an [`Access::Word`].
    pub fn as_change(&self) -> Option<Change> {
        let [address, bits, keep, flip, add, expected] = self.args;
        let expected = (self.nr == EXCHANGE_CALL).then_some(expected);
        [CHANGE_CALL, EXCHANGE_CALL].contains(&self.nr).then_some(Change { address, bits, keep, flip, add, expected })
    }
}

impl Outputs {
    /// What an [`Access::Read`] has read.
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The answer to a [`Sequel::Look`], unless the deputy was stopped before it had looked.
    pub fn found_zero(&self) -> Option<bool> {
        self.1
    }

    pub fn with_look(self, found_zero: Option<bool>) -> Self {
        Self(self.0, found_zero)
    }
}

/// Scratch memory holds the vectors for `near`, those for `far`, and `bytes`.
fn transfer(nr: u64, tid: Pid, near: &[Range<u64>], far: &[Range<u64>], bytes: &[u8]) -> Packet {
    let vectors: Vec<_> = near.iter().chain(far).flat_map(|range| [range.start, len(range)]).collect();
    let args = [tid.0 as u64, 0, near.len() as u64, (near.len() * VECTOR_BYTES) as u64, far.len() as u64, 0];
    let packet = Packet::with_input(nr, args, 1, &[&bytes_of(&vectors), bytes].concat());
    Packet { relative_args: packet.relative_args | 1 << 3, ..packet }
}

fn len(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}
