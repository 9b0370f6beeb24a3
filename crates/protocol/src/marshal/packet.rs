//! A call on its way to home, and what home does with it.
//!
//! A packet comes from a host that is not trusted. Whatever it holds, nothing here panics, touches memory outside the
//! packet's own stretch of scratch, or allocates more than a small multiple of that.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;

use roam_abi::shape::Filled;
use serde::{Deserialize, Serialize};

use super::leftovers::Leftovers;
use super::pack::PARTLY_BAD;
use super::pieces::{Pieces, Span, split};
use super::{MAX_SIZE, Memory, Outputs, PIECE_BYTES};
use crate::access::Sequel;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Packet {
    pub(super) nr: u64,
    pub(super) args: [u64; 6],
    /// A bit for each argument that is an offset into scratch memory.
    pub(super) relative_args: u8,
    pub(super) size: u32,
    pub(super) inputs: Pieces,
    /// Where in `inputs.bytes` there are more such offsets.
    pub(super) relative_words: Vec<u32>,
    pub(super) watches: Vec<Watch>,
    pub sequel: Option<Sequel>,
    /// Where in the caller's memory the end of `inputs.bytes` still is: see [`Packet::read_more`].
    #[serde(skip)]
    pub(super) unread: VecDeque<Range<u64>>,
}

/// Scratch memory that the kernel may write, and how to tell afterwards what it wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Watch {
    Filled(Span, Filled),
    /// Whatever differs from the input that starts at this index of `inputs.bytes`.
    Changed(Span, u32),
    /// The same, and what the kernel is known to have written even if it does not differ.
    Overwritten(Leftovers),
    /// The buffers that follow belong to the message with this index. If the result counts it, its length is at `offset`.
    Message {
        index: u32,
        offset: u32,
    },
}

/// Zeros stand for those that the call ignores.
fn used_arguments(nr: u64, mut args: [u64; 6]) -> [u64; 6] {
    let unused = match (nr as i64, args[1] as i32 & libc::FUTEX_CMD_MASK) {
        (libc::SYS_exit | libc::SYS_exit_group | libc::SYS_shmdt, _) => 1..6,
        (libc::SYS_munmap, _) => 2..6,
        (libc::SYS_futex, libc::FUTEX_WAKE) => 3..6,
        (libc::SYS_futex, libc::FUTEX_WAIT) => 4..6,
        (libc::SYS_futex, libc::FUTEX_WAKE_BITSET) => 3..5,
        (libc::SYS_futex, libc::FUTEX_WAIT_BITSET) => 4..5,
        _ => roam_abi::table::shape(nr, &args).map_or(6, <[_]>::len)..6,
    };
    args[unused].fill(0);
    args
}

impl Packet {
    /// A call without buffers.
    pub fn plain(nr: u64, args: [u64; 6]) -> Packet {
        let (inputs, relative_words, watches, unread) = Default::default();
        Packet { nr, args, relative_args: 0, size: 0, inputs, relative_words, watches, sequel: None, unread }
    }

    /// A call in which `args[arg]` points at these bytes.
    pub fn with_input(nr: u64, mut args: [u64; 6], arg: usize, bytes: &[u8]) -> Packet {
        args[arg] = 0;
        let size = u32::try_from(bytes.len()).unwrap_or(u32::MAX);
        let mut packet = Packet { relative_args: 1 << arg, size, ..Packet::plain(nr, args) };
        packet.inputs.push(Span { offset: 0, len: size }, bytes);
        packet
    }

    pub fn nr(&self) -> u64 {
        self.nr
    }

    /// The arguments, of which only those that are not pointers mean anything before [`Packet::lay_out`].
    pub fn args(&self) -> &[u64; 6] {
        &self.args
    }

    /// All of it but the registers that the call does not use, and the leftovers in its output buffers. Both hold whatever the program left there.
    pub fn essence(&self) -> impl Serialize {
        let Self { nr, args, relative_args, size, inputs, relative_words, watches, sequel: _, unread: _ } = self;
        let used = used_arguments(*nr, *args);
        let mut inputs = Cow::Borrowed(inputs);
        for watch in watches {
            if let Watch::Overwritten(leftovers) = watch {
                leftovers.erase(&mut inputs.to_mut().bytes);
            }
        }
        (nr, used, relative_args, size, inputs, relative_words, watches)
    }

    /// For a call that is never replayed, whose reply needs only the bytes that change.
    pub fn ask_only_for_changes(&mut self) {
        for watch in &mut self.watches {
            if let Watch::Overwritten(Leftovers { span, at, .. }) = *watch {
                *watch = Watch::Changed(span, at);
            }
        }
    }

    /// The bytes of a `write`, or of a `pwrite64` with their offset, if all of them could be read.
    pub fn as_write(&self) -> Option<(&[u8], Option<u64>)> {
        let offset = match self.nr as i64 {
            libc::SYS_write => None,
            libc::SYS_pwrite64 => Some(self.args[3]),
            _ => return None,
        };
        let [span] = self.inputs.spans[..] else { return None };
        let is_whole = self.relative_args == 1 << 1 && self.args[1..3] == [span.offset.into(), span.len.into()];
        (is_whole && self.inputs.is_whole()).then_some((&self.inputs.bytes, offset))
    }

    /// The path of a call that has one and no other input, without its NUL, if it could be read.
    pub fn as_path(&self) -> Option<&[u8]> {
        let shape = roam_abi::table::shape(self.nr, &self.args)?;
        let arg = shape.iter().position(|arg| matches!(arg, roam_abi::table::Arg::Path))?;
        let path = std::ffi::CStr::from_bytes_with_nul(&self.inputs.bytes).ok()?;
        (self.relative_args & 1 << arg != 0).then(|| path.to_bytes())
    }

    /// The text that an argument points at, without its NUL.
    pub fn text_at(&self, arg: usize) -> Option<&[u8]> {
        (self.relative_args & 1 << arg != 0).then_some(())?;
        // Neighbouring inputs share a span.
        let text = split(&self.inputs.spans, &self.inputs.bytes).find_map(|(span, bytes)| {
            let at = self.args[arg].checked_sub(span.offset.into())?;
            bytes.get(usize::try_from(at).ok()?..).filter(|text| !text.is_empty())
        })?;
        Some(std::ffi::CStr::from_bytes_until_nul(text).ok()?.to_bytes())
    }

    /// For an argument that is a pointer.
    pub fn is_null(&self, arg: usize) -> bool {
        self.relative_args & 1 << arg == 0 && self.args[arg] == 0
    }

    /// Whether an argument points outside the packet, as one into shared memory does.
    pub fn has_buffer_in_place(&self) -> bool {
        use roam_abi::table::{Arg, shape};
        let mut args = shape(self.nr, &self.args).unwrap_or_default().iter().enumerate();
        args.any(|(at, arg)| {
            !matches!(arg, Arg::Int | Arg::Fd) && self.relative_args & 1 << at == 0 && self.args[at] != 0
        })
    }

    /// Its buffers, one after the other.
    pub fn inputs(&self) -> &[u8] {
        &self.inputs.bytes
    }

    /// For the link, which carries them apart.
    pub fn inputs_mut(&mut self) -> &mut Vec<u8> {
        &mut self.inputs.bytes
    }

    /// Whether it has to be given more by [`Packet::read_more`] before it leaves.
    pub fn lacks_inputs(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Copies up to [`PIECE_BYTES`] of what it lacks. The error is a reason to make the call at home.
    pub fn read_more(&mut self, memory: &impl Memory) -> Result<(), &'static str> {
        let (bytes, mut room) = (&mut self.inputs.bytes, PIECE_BYTES as u64);
        bytes.reserve_exact(self.unread.iter().map(|range| (range.end - range.start) as usize).sum());
        while let Some(range) = self.unread.front_mut().filter(|_| room > 0) {
            let (at, len) = (bytes.len(), room.min(range.end - range.start));
            bytes.resize(at + len as usize, 0);
            if memory.read(range.start, &mut bytes[at..]) as u64 != len {
                return Err(PARTLY_BAD);
            }
            (range.start, room) = (range.start + len, room - len);
            self.unread.pop_front_if(|range| range.is_empty());
        }
        Ok(())
    }

    pub(super) fn read_rest(&mut self, memory: &impl Memory) -> Result<(), &'static str> {
        while self.lacks_inputs() {
            self.read_more(memory)?;
        }
        Ok(())
    }

    /// The bytes that it carries.
    pub fn input_bytes(&self) -> u64 {
        self.inputs.bytes.len() as u64
    }

    /// The bytes of scratch memory that the call needs: [`MAX_SIZE`] at most.
    pub fn size(&self) -> u64 {
        u64::from(self.size).min(MAX_SIZE)
    }

    /// Writes the inputs to scratch memory at `base`, which is the start of a page, and gives the call's arguments.
    /// Fails if the packet is malformed or the memory is not there.
    pub fn lay_out(&self, base: u64, scratch: &impl Memory) -> Option<[u64; 6]> {
        if !self.fits_at(base) {
            return None;
        }
        let mut bytes = Cow::from(&self.inputs.bytes);
        for &at in &self.relative_words {
            let word = bytes.to_mut().get_mut(at as usize..)?.first_chunk_mut()?;
            *word = u64::from_le_bytes(*word).wrapping_add(base).to_le_bytes();
        }
        let written = match self.inputs.spans[..] {
            [] => true,
            [span] => scratch.write(base + u64::from(span.offset), &bytes) == bytes.len(),
            _ => {
                let place = |(span, bytes): (Span, _)| (base + u64::from(span.offset), bytes);
                scratch.write_all(&split(&self.inputs.spans, &bytes).map(place).collect::<Vec<_>>())
            }
        };
        let relocate = |i: usize| self.args[i].wrapping_add(if self.relative_args & (1 << i) == 0 { 0 } else { base });
        written.then(|| std::array::from_fn(relocate))
    }

    /// Does the bulk of [`Packet::lay_out`] for a large call, and frees each piece at once. So its inputs are never there twice.
    pub fn move_inputs(&mut self, base: u64, scratch: &impl Memory) -> Option<()> {
        let kept = self.relative_words.iter().map(|at| *at as usize + 8).fold(PIECE_BYTES, usize::max);
        if self.inputs.bytes.len() <= kept || self.gathers_from_inputs() || !self.fits_at(base) {
            return Some(());
        }
        let Pieces { spans, bytes } = &mut self.inputs;
        while bytes.len() > kept {
            let last = spans.pop()?;
            let len = (last.len as usize).min(PIECE_BYTES).min(bytes.len() - kept);
            let (rest, from) = (last.part(0..last.len as usize - len), bytes.len() - len);
            (scratch.write(base + rest.end(), &bytes[from..]) == len).then_some(())?;
            spans.extend((rest.len > 0).then_some(rest));
            bytes.truncate(from);
            bytes.shrink_to_fit();
        }
        Some(())
    }

    /// Frees the inputs of a call that has been laid out, unless [`Packet::gather`] needs them.
    pub fn drop_inputs(&mut self) {
        if !self.gathers_from_inputs() {
            self.inputs = Pieces::default();
        }
    }

    fn gathers_from_inputs(&self) -> bool {
        self.watches.iter().any(|watch| matches!(watch, Watch::Changed(..) | Watch::Overwritten(_)))
    }

    /// Collects what the kernel wrote in a call that was laid out at `base` and returned `result`.
    pub fn gather(&self, base: u64, result: i64, scratch: &impl Memory) -> Outputs {
        let mut reader = Reader { base, scratch, pieces: Pieces::default() };
        if !self.fits_at(base) {
            return Outputs::default();
        }
        let succeeded = !(-4095..0).contains(&result);
        let count = result.max(0) as u64;
        let (mut bytes_left, mut is_counted) = (count, true);
        for watch in &self.watches {
            match *watch {
                Watch::Changed(span, at) => reader.changes(span, &self.inputs.bytes[at as usize..], |_| Vec::new()),
                Watch::Overwritten(leftovers @ Leftovers { span, at, word_at, .. }) => {
                    let word = word_at.map_or(0, |offset| reader.word(offset));
                    let known =
                        |after: &[u8]| if is_counted { leftovers.overwritten(after, word, result) } else { Vec::new() };
                    reader.changes(span, &self.inputs.bytes[at as usize..], known);
                }
                Watch::Message { index, offset } => {
                    is_counted = u64::from(index) < count;
                    bytes_left = if is_counted { reader.word(offset).into() } else { 0 };
                }
                Watch::Filled(..) if !succeeded => {}
                Watch::Filled(span, Filled::All) => reader.start(span, u64::MAX),
                Watch::Filled(span, Filled::Items(size)) => reader.start(span, count.saturating_mul(size.into())),
                Watch::Filled(span, Filled::After(header)) => reader.start(span, count + u64::from(header)),
                Watch::Filled(span, Filled::Entries) => reader.entries(span, count),
                Watch::Filled(span, Filled::Bytes) => {
                    reader.start(span, bytes_left);
                    bytes_left = bytes_left.saturating_sub(span.len.into());
                }
            }
        }
        Outputs(reader.pieces, None)
    }

    /// Whether [`Packet::lay_out`] succeeds wherever the memory is there.
    pub fn is_well_formed(&self) -> bool {
        self.fits_at(0) && self.relative_words.iter().all(|at| *at as usize + 8 <= self.inputs.bytes.len())
    }

    fn fits_at(&self, base: u64) -> bool {
        let size = u64::from(self.size);
        let mut watched = 0;
        let mut watch_fits = |watch: &Watch| match *watch {
            Watch::Filled(span, _) => {
                watched += u64::from(span.len);
                span.end() <= size
            }
            Watch::Changed(span, at) => {
                watched += u64::from(span.len);
                span.end() <= size && Span { offset: at, ..span }.end() <= self.inputs.bytes.len() as u64
            }
            Watch::Overwritten(Leftovers { span, at, word_at, .. }) => {
                watched += u64::from(span.len);
                span.end() <= size
                    && Span { offset: at, ..span }.end() <= self.inputs.bytes.len() as u64
                    && word_at.is_none_or(|offset| Span { offset, len: 4 }.end() <= size)
            }
            Watch::Message { offset, .. } => Span { offset, len: 4 }.end() <= size,
        };
        size <= MAX_SIZE
            && base.checked_add(size).is_some()
            && self.inputs.is_whole()
            && self.inputs.spans.iter().all(|span| span.end() <= size)
            && self.watches.iter().all(&mut watch_fits)
            && watched <= size
    }
}

/// Copies parts of scratch memory into `pieces`.
struct Reader<'a, M> {
    base: u64,
    scratch: &'a M,
    pieces: Pieces,
}

impl<M: Memory> Reader<'_, M> {
    /// Takes the first `len` bytes of the span, or all if it has fewer.
    fn start(&mut self, span: Span, len: u64) {
        let (at, len) = (self.pieces.bytes.len(), len.min(span.len.into()) as usize);
        if len > 0 {
            self.pieces.bytes.resize(at + len, 0);
            let len = self.scratch.read(self.base + u64::from(span.offset), &mut self.pieces.bytes[at..]);
            self.pieces.bytes.truncate(at + len);
            self.pieces.spans.push(span.part(0..len));
        }
    }

    /// `known` gives the parts that count even if they have not changed.
    fn changes(&mut self, span: Span, before: &[u8], known: impl FnOnce(&[u8]) -> Vec<Range<usize>>) {
        let after = self.copy(span, u64::MAX);
        let mut before = Cow::from(&before[..after.len()]);
        for i in known(&after).into_iter().flatten() {
            before.to_mut()[i] = !after[i];
        }
        let mut from = 0;
        while let Some(start) = (from..after.len()).find(|&i| after[i] != before[i]) {
            from = (start..after.len()).find(|&i| after[i] == before[i]).unwrap_or(after.len());
            self.pieces.push(span.part(start..from), &after[start..from]);
        }
    }

    /// Takes each `linux_dirent64` up to the end of its name.
    fn entries(&mut self, span: Span, len: u64) {
        const RECORD_LEN: usize = 16;
        const NAME: usize = 19;
        let bytes = self.copy(span, len);
        let mut start = 0;
        while let Some(header) = bytes.get(start..start + NAME) {
            let record_len = usize::from(u16::from_le_bytes([header[RECORD_LEN], header[RECORD_LEN + 1]]));
            let name = bytes.get(start + NAME..start + record_len);
            let Some(name_len) = name.and_then(|name| name.iter().position(|&byte| byte == 0)) else { break };
            let written = start..start + NAME + name_len + 1;
            self.pieces.push(span.part(written.clone()), &bytes[written]);
            start += record_len;
        }
    }

    fn word(&self, offset: u32) -> u32 {
        let mut word = [0; 4];
        self.scratch.read(self.base + u64::from(offset), &mut word);
        u32::from_le_bytes(word)
    }

    fn copy(&self, span: Span, len: u64) -> Vec<u8> {
        let mut bytes = vec![0; len.min(span.len.into()) as usize];
        let len = self.scratch.read(self.base + u64::from(span.offset), &mut bytes);
        bytes.truncate(len);
        bytes
    }
}
