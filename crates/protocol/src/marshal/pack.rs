//! Follows a call's shape through the caller's memory, and gives each buffer a place in scratch memory.

use roam_abi::shape::{Arg, Filled, Len, PATH_MAX, Record, Source, Width, Written};

use super::leftovers::Leftovers;
use super::packet::Watch;
use super::pieces::Span;
use super::receipt::Target;
use super::strings::Window;
use super::{MAX_SIZE, Memory, PAGE, PIECE_BYTES, Packet, Receipt};

/// Why a call must be made at home. It completes "it called NAME, which".
pub(super) type Reason = &'static str;

pub(super) const PARTLY_BAD: Reason = "was given a buffer of which it can use only a part";
pub(super) const TOO_LARGE: Reason = "was given more than can be carried at once";
pub const NO_ROOM: Reason = "was given more than its host has the memory to carry";
const OVERLAPPING: Reason = "was given outputs that overlap";

/// From here on the kernel refuses a pointer without trying it, which can give another result than a fault does.
const END_OF_USER_SPACE: u64 = (1 << 47) - PAGE;
/// A page that no deputy has.
const UNMAPPED_PAGE: u64 = PAGE;
/// The kernel's limit on one argument or environment variable.
const MAX_ARG_STRLEN: u32 = 32 * PAGE as u32;
/// Direct I/O works in blocks of this size at least, and minds where they lie.
const BLOCK: u64 = 512;
const WORD: u64 = 8;
const LARGE: u64 = 64 << 10;
/// Any host has room for the copies of a call of this size.
const ALWAYS_CARRIED: u64 = 16 << 20;

/// Packs a call. The error is a reason to make it at home instead, and completes "it called NAME, which".
pub fn pack(nr: u64, args: &[u64; 6], shape: &[Arg], memory: &impl Memory) -> Result<(Packet, Receipt), &'static str> {
    let (mut packet, receipt) = pack_within(nr, args, shape, memory, &|_| true)?;
    packet.read_rest(memory).map(|()| (packet, receipt))
}

/// The same on a host that may be short of memory. `has_room` is asked before a large call is copied, with its size.
/// Large inputs are left for [`Packet::read_more`].
pub fn pack_within(
    nr: u64,
    args: &[u64; 6],
    shape: &[Arg],
    memory: &impl Memory,
    has_room: &dyn Fn(u64) -> bool,
) -> Result<(Packet, Receipt), &'static str> {
    let mut packer = Packer::new(nr, args, memory, has_room, false).call(shape)?;
    // A call that meets a fault may have written more than its result tells.
    let trusts_result = |watch: &Watch| matches!(watch, Watch::Filled(..) | Watch::Overwritten(_));
    if packer.may_fault && packer.packet.watches.iter().any(trusts_result) {
        packer = Packer::new(nr, args, memory, has_room, true).call(shape)?;
    }
    if packer.receipt.is_ambiguous() { Err(OVERLAPPING) } else { Ok((packer.packet, packer.receipt)) }
}

/// What the home kernel gets in place of a pointer.
enum Pointer {
    Absolute(u64),
    Scratch(u32),
}

impl Pointer {
    /// Stands for memory that the kernel cannot use, or has no reason to.
    fn bad(address: u64) -> Pointer {
        Pointer::Absolute(UNMAPPED_PAGE + address % PAGE)
    }
}

/// A buffer's place in scratch memory; none if it is empty or wholly bad.
type Carried = Result<Option<Span>, Reason>;

/// An input that has been copied: its place in scratch memory, and its index in the packet's bytes.
#[derive(Clone, Copy)]
struct Input {
    span: Span,
    at: usize,
}

struct Packer<'a, M> {
    memory: &'a M,
    has_room: &'a dyn Fn(u64) -> bool,
    args: &'a [u64; 6],
    packet: Packet,
    receipt: Receipt,
    window: Window,
    /// Treat every output as an update.
    compare_all: bool,
    /// Some buffer is bad.
    may_fault: bool,
    takes_path: bool,
    /// The offset in scratch memory of the structure whose pointer is being followed.
    record_at: u32,
}

impl<'a, M: Memory> Packer<'a, M> {
    fn new(nr: u64, args: &'a [u64; 6], memory: &'a M, has_room: &'a dyn Fn(u64) -> bool, compare_all: bool) -> Self {
        let (packet, receipt, window) = (Packet::plain(nr, *args), Receipt::default(), Window::default());
        Packer {
            memory,
            has_room,
            args,
            packet,
            receipt,
            window,
            compare_all,
            may_fault: false,
            takes_path: false,
            record_at: 0,
        }
    }

    fn call(mut self, shape: &[Arg]) -> Result<Self, Reason> {
        self.takes_path = shape.iter().any(|arg| matches!(arg, Arg::Path));
        // Pure outputs go last, so that the inputs are one piece. A length goes before the buffer that it measures.
        let turn_of = |arg: &Arg| match arg {
            Arg::Out(..) => 2,
            Arg::Overwrite(..) => 1,
            _ => 0,
        };
        for turn in 0..=2 {
            for (i, arg) in shape.iter().enumerate().filter(|(_, arg)| turn_of(arg) == turn) {
                match self.follow(arg, self.args[i], &[])? {
                    Pointer::Absolute(value) => self.packet.args[i] = value,
                    Pointer::Scratch(offset) => {
                        self.packet.args[i] = offset.into();
                        self.packet.relative_args |= 1 << i;
                    }
                }
            }
        }
        Ok(self)
    }

    /// `record` is the structure in which the pointer was found, if it is not an argument.
    fn follow(&mut self, arg: &Arg, address: u64, record: &[u8]) -> Result<Pointer, Reason> {
        let span = match *arg {
            Arg::Int | Arg::Fd => return Ok(Pointer::Absolute(address)),
            _ if address == 0 || address >= END_OF_USER_SPACE => {
                // Null mostly means "not wanted", but not where data is due.
                self.may_fault |= address != 0 || matches!(arg, Arg::Out(_, Filled::Bytes));
                return Ok(Pointer::Absolute(address));
            }
            Arg::Path => self.string(address, PATH_MAX)?,
            Arg::Text(limit) => self.string(address, limit)?,
            Arg::Strings => self.strings(address)?,
            Arg::In(len) => self.measured(len, record, |this, len| this.pure_input(address, len))?,
            Arg::Out(len, filled) => self.measured(len, record, |this, len| this.output(address, len, filled))?,
            Arg::Update(len) => self.measured(len, record, |this, len| this.update(address, len))?,
            Arg::Overwrite(len, written) => {
                self.measured(len, record, |this, bytes| this.overwrite(address, bytes, written, len.source))?
            }
            Arg::Records(len, layout) => self.measured(len, record, |this, len| this.records(address, len, layout))?,
        };
        Ok(span.map_or(Pointer::bad(address), |span| Pointer::Scratch(span.offset)))
    }

    /// Carries a buffer unless it is empty.
    fn measured(&mut self, len: Len, record: &[u8], carry: impl FnOnce(&mut Self, u64) -> Carried) -> Carried {
        let number = match len.source {
            Source::Constant(number) => number.into(),
            Source::Arg(index, width) => width.narrow(self.args[index]),
            Source::Field(offset, width) => width.narrow(word(record, offset)),
            Source::Pointee(index) => {
                let mut int = [0; 4];
                let readable = self.memory.read(self.args[index], &mut int) == int.len();
                let number = if readable { Width::Int.narrow(word(&int, 0)) } else { 0 };
                self.may_fault |= number == 0;
                number
            }
        };
        let span = match len.given(number) {
            0 => return Ok(None),
            len => carry(self, len)?,
        };
        self.may_fault |= span.is_none();
        Ok(span)
    }

    /// Packing has no need of these bytes, so they can be copied later.
    fn pure_input(&mut self, address: u64, len: u64) -> Carried {
        if !self.packet.lacks_inputs() && self.packet.input_bytes().saturating_add(len) <= PIECE_BYTES as u64 {
            return Ok(self.input(address, len)?.map(|input| input.span));
        }
        let span = Span { offset: self.place(address, len)?, len: len as u32 };
        if self.memory.read(address, &mut [0]) == 0 {
            return Ok(None);
        }
        self.packet.size = span.end() as u32;
        self.packet.inputs.spans.push(span);
        self.packet.unread.push_back(address..address + len);
        Ok(Some(span))
    }

    fn input(&mut self, address: u64, len: u64) -> Result<Option<Input>, Reason> {
        let offset = self.place(address, len)?;
        // A length costs a guest nothing to state, so see that there is something before making room for much.
        if len > LARGE && self.memory.read(address, &mut [0]) == 0 {
            return Ok(None);
        }
        self.append(offset, |packer| {
            let bytes = &mut packer.packet.inputs.bytes;
            let at = bytes.len();
            bytes.resize(at + len as usize, 0);
            if !usable(packer.memory.read(address, &mut bytes[at..]) as u64, len)? {
                bytes.truncate(at);
            }
            Ok(())
        })
    }

    fn output(&mut self, address: u64, len: u64, filled: Filled) -> Carried {
        let span = Span { offset: self.place(address, len)?, len: len as u32 };
        if !usable(self.memory.writable(address, len), len)? {
            return Ok(None);
        }
        if self.compare_all {
            return self.update(address, len);
        }
        self.packet.size = span.end() as u32;
        self.packet.watches.push(Watch::Filled(span, filled));
        self.receipt.targets.push(Target { span, address, compared: false });
        Ok(Some(span))
    }

    fn update(&mut self, address: u64, len: u64) -> Carried {
        let Some(input) = self.input(address, len)? else { return Ok(None) };
        self.require_writable(address, len)?;
        self.packet.watches.push(Watch::Changed(input.span, input.at as u32));
        self.receipt.targets.push(Target { span: input.span, address, compared: true });
        Ok(Some(input.span))
    }

    fn overwrite(&mut self, address: u64, len: u64, written: Written, source: Source) -> Carried {
        let placed = |arg: usize| (self.packet.relative_args & 1 << arg != 0).then(|| self.packet.args[arg] as u32);
        let word_at = match (written, source) {
            (Written::Counted | Written::Control, Source::Field(offset, _)) => Some(self.record_at + offset as u32),
            (Written::Counted, Source::Pointee(arg)) => placed(arg),
            (Written::Capabilities, _) => placed(0),
            // Without its `siginfo_t`, `waitid` does not tell whether it has found a child.
            (Written::WithChild, _) if placed(2).is_none() => return self.update(address, len),
            (Written::WithChild, _) => placed(2),
            _ => None,
        };
        let Some(input) = self.input(address, len)? else { return Ok(None) };
        self.require_writable(address, len)?;
        self.watch_leftovers(input, written, word_at);
        self.receipt.targets.push(Target { span: input.span, address, compared: true });
        Ok(Some(input.span))
    }

    fn records(&mut self, address: u64, count: u64, layout: &Record) -> Carried {
        let len = count.saturating_mul(layout.size as u64);
        let Some(array) = self.input(address, len)? else { return Ok(None) };
        if !layout.updated.is_empty() {
            self.require_writable(address, len)?;
        }
        let starts = (0..len as usize).step_by(layout.size);
        for start in starts.clone() {
            for &(offset, size) in layout.updated {
                let at = start + offset;
                let field = Input { span: array.span.part(at..at + size), at: array.at + at };
                if layout.unread.iter().all(|unread| unread.0 != offset) {
                    self.packet.watches.push(Watch::Changed(field.span, field.at as u32));
                }
                self.receipt.targets.push(Target { span: field.span, address: address + at as u64, compared: true });
            }
        }
        let originals = self.packet.inputs.bytes[array.at..].to_vec();
        for (index, start) in starts.enumerate() {
            let record = &originals[start..start + layout.size];
            if let Some(offset) = layout.result_at {
                let offset = array.span.offset + (start + offset) as u32;
                self.packet.watches.push(Watch::Message { index: index as u32, offset });
            }
            for &(offset, size, written) in layout.unread {
                let at = start + offset;
                self.watch_leftovers(Input { span: array.span.part(at..at + size), at: array.at + at }, written, None);
            }
            for (offset, arg) in layout.pointers {
                self.record_at = array.span.offset + start as u32;
                let pointer = self.follow(arg, word(record, *offset), record)?;
                self.set_pointer(array.at + start + offset, pointer);
            }
        }
        Ok(Some(array.span))
    }

    fn string(&mut self, address: u64, limit: u32) -> Carried {
        let input = self.append(self.next_word(), |packer| {
            packer.window.string(packer.memory, address, limit, &mut packer.packet.inputs.bytes)
        })?;
        Ok(input.map(|input| input.span))
    }

    fn strings(&mut self, address: u64) -> Carried {
        let pointers = self.window.pointers(self.memory, address)?;
        let list = self.append(self.next_word(), |packer| {
            packer.packet.inputs.bytes.extend(pointers.iter().flat_map(|pointer| pointer.to_le_bytes()));
            Ok(())
        })?;
        let Some(list) = list else { return Ok(None) };
        for (index, &string) in pointers.iter().enumerate() {
            let pointer = self.follow(&Arg::Text(MAX_ARG_STRLEN), string, &[])?;
            self.set_pointer(list.at + index * WORD as usize, pointer);
        }
        Ok(Some(list.span))
    }

    /// Makes an input at `offset` of whatever `fill` adds to the packet's bytes.
    fn append(
        &mut self,
        offset: u32,
        fill: impl FnOnce(&mut Self) -> Result<(), Reason>,
    ) -> Result<Option<Input>, Reason> {
        self.packet.read_rest(self.memory)?;
        let inputs = &mut self.packet.inputs;
        let before = inputs.bytes.len();
        // A few bytes of padding are cheaper than another piece.
        let gap = inputs.spans.last().map(|last| u64::from(offset) - last.end()).filter(|&gap| gap < WORD);
        let at = before + gap.unwrap_or(0) as usize;
        inputs.bytes.resize(at, 0);
        fill(self)?;

        let inputs = &mut self.packet.inputs;
        let span = Span { offset, len: (inputs.bytes.len() - at) as u32 };
        if span.len == 0 {
            inputs.bytes.truncate(before);
            return Ok(None);
        }
        if span.end() > MAX_SIZE {
            return Err(TOO_LARGE);
        }
        match inputs.spans.last_mut() {
            Some(last) if gap.is_some() => last.len = span.end() as u32 - last.offset,
            _ => inputs.spans.push(span),
        }
        self.packet.size = span.end() as u32;
        Ok(Some(Input { span, at }))
    }

    /// The offset for the next buffer. One that might be used for direct I/O keeps its place within a page. That of a call with a path does not,
    /// so that a replay whose heap lies a little differently makes the same packets.
    fn place(&self, address: u64, len: u64) -> Result<u32, Reason> {
        let free = u64::from(self.packet.size);
        let offset = if len.is_multiple_of(BLOCK) && !self.takes_path {
            free + address.wrapping_sub(free) % PAGE
        } else {
            self.next_word().into()
        };
        if offset.saturating_add(len) > MAX_SIZE {
            Err(TOO_LARGE)
        } else if address + len > END_OF_USER_SPACE {
            Err(PARTLY_BAD)
        } else if offset + len > ALWAYS_CARRIED && !(self.has_room)(offset + len) {
            Err(NO_ROOM)
        } else {
            Ok(offset as u32)
        }
    }

    fn next_word(&self) -> u32 {
        self.packet.size.next_multiple_of(WORD as u32)
    }

    /// Memory that can be read but not written has no stand-in at home.
    fn require_writable(&self, address: u64, len: u64) -> Result<(), Reason> {
        if self.memory.writable(address, len) == len { Ok(()) } else { Err(PARTLY_BAD) }
    }

    fn watch_leftovers(&mut self, Input { span, at }: Input, written: Written, word_at: Option<u32>) {
        self.packet.watches.push(match self.compare_all {
            true => Watch::Changed(span, at as u32),
            false => Watch::Overwritten(Leftovers { span, at: at as u32, written, word_at }),
        });
    }

    fn set_pointer(&mut self, at: usize, pointer: Pointer) {
        let value = match pointer {
            Pointer::Absolute(value) => value,
            Pointer::Scratch(offset) => {
                self.packet.relative_words.push(at as u32);
                offset.into()
            }
        };
        self.packet.inputs.bytes[at..at + WORD as usize].copy_from_slice(&value.to_le_bytes());
    }
}

/// Whether a buffer of `len` bytes, of which the first `good` can be used, is wholly good or wholly bad.
fn usable(good: u64, len: u64) -> Result<bool, Reason> {
    if good == 0 || good == len { Ok(good == len) } else { Err(PARTLY_BAD) }
}

/// The little-endian number at `offset`, of eight bytes or as many as there are.
fn word(bytes: &[u8], offset: usize) -> u64 {
    bytes[offset..].iter().take(8).rfold(0, |number, &byte| number << 8 | u64::from(byte))
}
