//! What the host keeps while a call is at home, and the outputs that come back.

use serde::{Deserialize, Serialize};

use super::Memory;
use super::pieces::{Pieces, Span, split};

/// The bytes that the kernel wrote to scratch memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outputs(pub(super) Pieces, pub(super) Option<bool>);

impl Outputs {
    /// How many bytes the kernel wrote.
    pub fn size(&self) -> usize {
        self.0.bytes.len()
    }

    /// For the link, which carries them apart.
    pub fn bytes_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0.bytes
    }
}

/// Where in the caller's memory each output belongs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// In the order of their offsets.
    pub(super) targets: Vec<Target>,
}

/// A buffer of the caller's that the kernel may write, and its stand-in in scratch memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Target {
    pub span: Span,
    pub address: u64,
    /// Only bytes that changed come back.
    pub compared: bool,
}

impl Receipt {
    /// Writes the bytes that the kernel would have written, and no others: other threads may be using their neighbours.
    /// Fails if the memory has gone meanwhile, or if the outputs are not this call's.
    pub fn unpack(&self, outputs: &Outputs, memory: &impl Memory) -> bool {
        let Pieces { spans, bytes } = &outputs.0;
        if !outputs.0.is_whole() {
            return false;
        }
        match spans[..] {
            [] => true,
            [span] => self.address(span).is_some_and(|address| memory.write(address, bytes) == bytes.len()),
            _ => self.pieces(outputs).is_some_and(|pieces| memory.write_all(&pieces)),
        }
    }

    /// The outputs of a call that has written these bytes at the start of its one buffer, if they fit.
    pub fn outputs_of(&self, bytes: &[u8]) -> Option<Outputs> {
        let spans = match self.targets[..] {
            _ if bytes.is_empty() => return Some(Outputs::default()),
            [Target { span, .. }] if bytes.len() <= span.len as usize => [Span { len: bytes.len() as u32, ..span }],
            _ => return None,
        };
        Some(Outputs(Pieces { spans: spans.into_iter().collect(), bytes: bytes.to_vec() }, None))
    }

    /// What `unpack` would write, and where.
    pub fn pieces<'a>(&self, Outputs(outputs, _): &'a Outputs) -> Option<Vec<(u64, &'a [u8])>> {
        outputs.is_whole().then_some(())?;
        split(&outputs.spans, &outputs.bytes).map(|(span, bytes)| Some((self.address(span)?, bytes))).collect()
    }

    /// Whether the call may write to any of these addresses.
    pub fn reaches(&self, range: &std::ops::Range<u64>) -> bool {
        self.targets
            .iter()
            .any(|it| it.address < range.end && range.start < it.address.saturating_add(it.span.len.into()))
    }

    /// The address and length of each piece that `unpack` would write.
    pub fn places(&self, outputs: &Outputs) -> Vec<(u64, u64)> {
        outputs.0.spans.iter().filter_map(|span| Some((self.address(*span)?, span.len.into()))).collect()
    }

    fn address(&self, span: Span) -> Option<u64> {
        let after = self.targets.partition_point(|target| target.span.offset <= span.offset);
        let target = self.targets[..after].last()?;
        (span.end() <= target.span.end()).then(|| target.address + u64::from(span.offset - target.span.offset))
    }

    /// Whether a buffer whose changes alone come back overlaps another output. If so, a byte that the kernel wrote twice,
    /// the second time with its old value, would end up wrong.
    pub(super) fn is_ambiguous(&self) -> bool {
        if self.targets.len() < 2 || !self.targets.iter().any(|target| target.compared) {
            return false;
        }
        let mut targets = self.targets.clone();
        targets.sort_unstable_by_key(|target| target.address);
        let (mut end_of_any, mut end_of_compared) = (0, 0);
        targets.iter().any(|target| {
            let overlaps = target.address < if target.compared { end_of_any } else { end_of_compared };
            let end = target.address + u64::from(target.span.len);
            end_of_any = end.max(end_of_any);
            if target.compared {
                end_of_compared = end.max(end_of_compared);
            }
            overlaps
        })
    }
}
