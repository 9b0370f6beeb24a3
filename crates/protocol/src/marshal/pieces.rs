//! Some bytes of scratch memory, each run with its place: the inputs of a call, or its outputs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A stretch of scratch memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Span {
    pub offset: u32,
    pub len: u32,
}

impl Span {
    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }

    /// The part of this span that `range` covers, counted from its start.
    pub fn part(self, range: Range<usize>) -> Span {
        Span { offset: self.offset + range.start as u32, len: range.len() as u32 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Pieces {
    pub spans: Vec<Span>,
    /// The contents of all spans, one after the other.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Pieces {
    pub fn push(&mut self, span: Span, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.spans.push(span);
            self.bytes.extend_from_slice(bytes);
        }
    }

    /// Whether the spans account for exactly the bytes that came with them.
    pub fn is_whole(&self) -> bool {
        self.spans.iter().map(|span| u64::from(span.len)).sum::<u64>() == self.bytes.len() as u64
    }
}

/// Each span with its share of `bytes`, which must be [whole](Pieces::is_whole).
pub(super) fn split<'a>(spans: &'a [Span], mut bytes: &'a [u8]) -> impl Iterator<Item = (Span, &'a [u8])> {
    spans.iter().map_while(move |&span| Some((span, bytes.split_off(..span.len as usize)?)))
}
