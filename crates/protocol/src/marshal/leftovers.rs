//! What an output buffer held before its call. It travels so that the changes can be found, but the kernel never reads it.
//!
//! A replay may have other leftovers, so they are left out of a request's digest. The logged reply must then have every byte that
//! the kernel wrote, even one that already had that value the first time, and none that it did not write.

use std::ops::Range;

use roam_abi::shape::Written;
use serde::{Deserialize, Serialize};

use super::pieces::Span;

const POLLFD: usize = 8;
const REVENTS: usize = 6;
const CONTROL_HEADER: usize = 16;
/// `_LINUX_CAPABILITY_VERSION_1`, which has one set of each kind where later versions have two.
const NARROW_CAPABILITIES: u32 = 0x1998_0330;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Leftovers {
    pub span: Span,
    /// Where they start in the packet's input bytes.
    pub at: u32,
    pub written: Written,
    /// The offset in scratch memory of the word on which `written` depends.
    pub word_at: Option<u32>,
}

impl Leftovers {
    pub fn erase(&self, inputs: &mut [u8]) {
        let bytes = &mut inputs[self.at as usize..][..self.span.len as usize];
        match self.written {
            Written::Events => bytes.chunks_exact_mut(POLLFD).for_each(|entry| entry[REVENTS..].fill(0)),
            _ => bytes.fill(0),
        }
    }

    /// The parts that the kernel has written, of a buffer that now holds `bytes`.
    pub fn overwritten(&self, bytes: &[u8], word: u32, result: i64) -> Vec<Range<usize>> {
        let (len, succeeded, is_interrupted) = (bytes.len(), result >= 0, result == -i64::from(libc::EINTR));
        let counted = len.min(word as usize);
        let start = match self.written {
            Written::ChildInfo => return [0..12, 16..28].into_iter().filter(|fields| fields.end <= len).collect(),
            Written::Events if succeeded || is_interrupted => {
                return (0..len / POLLFD).map(|entry| entry * POLLFD + REVENTS..(entry + 1) * POLLFD).collect();
            }
            Written::IfInterrupted if is_interrupted => len,
            _ if !succeeded => 0,
            Written::Control => return control_messages(&bytes[..counted]),
            Written::Counted => counted,
            Written::Capabilities if word == NARROW_CAPABILITIES => len / 2,
            Written::OnSuccess | Written::Capabilities => len,
            Written::IfPositive if result > 0 => len,
            Written::WithChild if word != 0 => len,
            Written::IfPositive | Written::WithChild | Written::IfInterrupted | Written::Events | Written::Never => 0,
        };
        Vec::from_iter(Some(0..start))
    }
}

fn control_messages(bytes: &[u8]) -> Vec<Range<usize>> {
    let message_at = |start: usize| {
        let len = usize::from_le_bytes(*bytes.get(start..)?.first_chunk()?);
        (CONTROL_HEADER..=bytes.len() - start).contains(&len).then(|| start..start + len)
    };
    std::iter::successors(message_at(0), |last| message_at(last.end.next_multiple_of(8))).collect()
}
