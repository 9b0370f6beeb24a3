//! Rewrites a `syscall` instruction so that it goes to the stub first, and puts it back.
//!
//! The instruction has two bytes, which is room for a short jump only. That leads to a long jump inside a nearby NOP, by
//! way of other NOPs if need be, and that to a trampoline in the unused end of the code's last page:
//!
//! ```text
//! site:  jmp hop          was: syscall
//!        ...
//!        nop [hop: jmp trampoline]      still a NOP for whoever runs into it
//!        ...
//! trampoline:  lea rcx, [real];  jmp [stub]
//!       real:  syscall;  lea rcx, [site + 2];  jmp rcx
//! ```
//!
//! So no other instruction is moved, no jump of the program's can land inside a patch, and the process gets no new mapping
//! where it might want one of its own.
//!
//! Only the C library and the stub are patched. A program may copy or check code of its own, and would find a part of a patch.

use std::io;
use std::ops::Range;

use roam_abi::cpu::{PAGE, Registers};
use roam_image::memory::overlaps;
use roam_os::maps::{Index, Region};
use roam_os::tracee::Tracee;
use roam_stub::code;
use roam_stub::layout::CODE;

use crate::body::library::Library;

const SYSCALL: [u8; 2] = [0x0f, 0x05];
const TRAMPOLINE_LEN: u64 = 32;
/// The offset of a trampoline's own `syscall`.
const REAL_CALL: u64 = 13;
const SHORT_JUMP: u8 = 0xeb;
const LONG_JUMP: u8 = 0xe9;
/// The NOPs that assemblers pad with, and what replaces their first bytes so that they still do nothing. The rest is room
/// for a jump: five bytes for a long one, or two for a short one that leads to another NOP.
const NOPS: [(&[u8], &[u8]); 4] = [
    (&[0x0f, 0x1f, 0x84, 0, 0, 0, 0, 0], &[0x0f, 0x1f, 0x84]),
    (&[0x0f, 0x1f, 0x80, 0, 0, 0, 0], &[SHORT_JUMP, 5]),
    (&[0x0f, 0x1f, 0x44, 0, 0], &[0x0f, 0x1f, 0x44]),
    (&[0x0f, 0x1f, 0x40, 0], &[SHORT_JUMP, 2]),
];
const MOST_JUMPS: u64 = 4;
/// More than real code has around one place. It bounds the search.
const MOST_NOPS: usize = 64;

#[derive(Default)]
pub struct Patches(Vec<Patch>);

struct Patch {
    /// The first is the instruction itself. Each leads to the next, and the last to the trampoline.
    jumps: Vec<Jump>,
    trampoline: Edit,
}

struct Jump {
    /// Where it starts, inside the bytes that are replaced.
    address: u64,
    edit: Edit,
}

struct Edit {
    address: u64,
    old: Vec<u8>,
    new: Vec<u8>,
}

impl Edit {
    fn range(&self) -> Range<u64> {
        self.address..self.address + self.new.len() as u64
    }

    fn apply(&self, thread: &Tracee) -> io::Result<()> {
        thread.poke(self.address, &self.new)
    }

    /// The program may have put something else there since.
    fn revert(&self, thread: &Tracee) -> io::Result<()> {
        let is_there = thread.peek(self.address, self.new.len()).is_ok_and(|bytes| bytes == self.new);
        if is_there { thread.poke(self.address, &self.old) } else { Ok(()) }
    }
}

impl Patch {
    fn edits(&self) -> impl DoubleEndedIterator<Item = &Edit> {
        self.jumps.iter().map(|jump| &jump.edit).chain([&self.trampoline])
    }
}

/// Bytes of the program that a jump can be put in, after `prefix`.
#[derive(Clone, Copy)]
struct Room {
    address: u64,
    old: &'static [u8],
    prefix: &'static [u8],
}

impl Room {
    fn jump_address(&self) -> u64 {
        self.address + self.prefix.len() as u64
    }

    /// `None` if the kind of jump that fits here does not reach.
    fn jump_to(&self, target: u64) -> Option<Jump> {
        let end = self.address + self.old.len() as u64;
        let new = match self.old.len() - self.prefix.len() {
            2 => [self.prefix, &[SHORT_JUMP, i8::try_from(target.wrapping_sub(end) as i64).ok()? as u8]].concat(),
            _ => [self.prefix, &[LONG_JUMP], &distance(end, target)?].concat(),
        };
        Some(Jump { address: self.jump_address(), edit: Edit { address: self.address, old: self.old.to_vec(), new } })
    }

    /// The jumps from here to the target, by way of at most `spare` of the NOPs.
    fn route(&self, nops: &[Room], spare: u64, target: u64) -> Option<Vec<Jump>> {
        self.jump_to(target).map(|jump| vec![jump]).or_else(|| {
            nops.iter().filter(|_| spare > 0).find_map(|nop| {
                let mut jumps = vec![self.jump_to(nop.jump_address())?];
                jumps.extend(nop.route(nops, spare - 1, target)?);
                Some(jumps)
            })
        })
    }
}

impl Patches {
    /// Whether a call that returns to `address` has come through a patch.
    pub fn is_origin(&self, address: u64) -> bool {
        self.0.iter().any(|patch| patch.trampoline.range().contains(&address))
    }

    pub fn overlap(&self, range: &Range<u64>) -> bool {
        self.0.iter().flat_map(Patch::edits).any(|edit| overlaps(range, &edit.range()))
    }

    /// Patches the instruction at `site` if there is room for that. Every thread must be parked.
    pub fn add(&mut self, thread: &Tracee, regions: &Index, site: u64) -> io::Result<()> {
        let Some(patch) = self.plan(thread, regions, site) else { return Ok(()) };
        let applied = patch.edits().rev().try_for_each(|edit| edit.apply(thread));
        self.0.push(patch);
        applied
    }

    /// Puts the code back in the memory of `thread`, whose process is parked: this body's, or that of a fork of it.
    pub fn revert(&self, thread: &Tracee) -> io::Result<()> {
        self.0.iter().flat_map(Patch::edits).try_for_each(|edit| edit.revert(thread))
    }

    /// The registers that the thread would have if there were no patches.
    pub fn hide(&self, registers: Registers) -> Registers {
        let rip = registers.rip;
        let is_in = |patch: &&Patch| {
            patch.trampoline.range().contains(&rip) || patch.jumps[1..].iter().any(|jump| jump.address == rip)
        };
        let Some(Patch { jumps, trampoline }) = self.0.iter().find(is_in) else { return registers };
        let (site, is_past) =
            (jumps[0].edit.range(), trampoline.range().contains(&rip) && rip > trampoline.address + REAL_CALL);
        Registers { rip: if is_past { site.end } else { site.start }, rcx: site.end, ..registers }
    }

    fn plan(&self, thread: &Tracee, regions: &Index, site: u64) -> Option<Patch> {
        // Code that can be written may be about to be, and writing to shared code would change its file.
        let is_plain = |region: &Region| region.protection & libc::PROT_WRITE == 0 && !region.shared;
        let code = regions.at(site).filter(|region| is_plain(region) && region.inode != 0)?;
        let spare = if code.range.start == CODE { code::end() } else { end_of_code(thread, regions, &code)? };
        let is_free = |address: &u64| self.0.iter().all(|patch| patch.trampoline.address != *address);
        let last = spare.next_multiple_of(PAGE).min(code.range.end) - TRAMPOLINE_LEN;
        let trampoline =
            (spare.next_multiple_of(TRAMPOLINE_LEN)..=last).step_by(TRAMPOLINE_LEN as usize).find(is_free)?;

        // A NOP that has been taken no longer looks like one.
        let near = site.saturating_sub(128 * MOST_JUMPS).max(code.range.start)..(site + 128 * MOST_JUMPS).min(spare);
        let bytes = thread.peek(near.start, near.end.checked_sub(near.start)? as usize).ok()?;
        let from = |address: u64| bytes.get((address - near.start) as usize..).unwrap_or_default();
        from(site).starts_with(&SYSCALL).then_some(())?;
        let nop_at = |address| {
            NOPS.iter().find(|(nop, _)| from(address).starts_with(nop)).map(|(old, prefix)| Room {
                address,
                old,
                prefix,
            })
        };
        let nops: Vec<_> = near.clone().filter_map(nop_at).take(MOST_NOPS).collect();
        // The shortest route, which uses no NOP twice.
        let start = Room { address: site, old: &SYSCALL, prefix: &[] };
        let jumps = (0..MOST_JUMPS).find_map(|spare| start.route(&nops, spare, trampoline))?;
        let new = [
            &[0x48, 0x8d, 0x0d, 6, 0, 0, 0][..], // lea rcx, [real]
            &[0xff, 0x25, 11, 0, 0, 0],          // jmp [stub]
            &SYSCALL,
            &[0x48, 0x8d, 0x0d], // lea rcx, [site + 2]
            &distance(trampoline + 22, site + 2)?,
            &[0xff, 0xe1], // jmp rcx
            &code::answer().to_le_bytes(),
        ]
        .concat();
        let old = thread.peek(trampoline, new.len()).ok()?;
        Some(Patch { jumps, trampoline: Edit { address: trampoline, old, new } })
    }
}

fn distance(from: u64, to: u64) -> Option<[u8; 4]> {
    i32::try_from(to.wrapping_sub(from) as i64).ok().map(i32::to_le_bytes)
}

/// The address at which the executable segment that is mapped as `code` ends, if that is the C library's. Nothing uses the rest of that page.
fn end_of_code(thread: &Tracee, regions: &Index, code: &Region) -> Option<u64> {
    const EXECUTABLE_LOAD: u64 = 1 | 5 << 32;
    let library = Library::of(thread, regions, code).filter(|library| library.name.starts_with("libc.so"))?;
    library.headers.into_iter().find_map(|[kind, offset, _, _, len, len_in_memory, _]| {
        let end = offset.checked_add(len)?.checked_sub(code.offset)?.checked_add(code.range.start)?;
        let is_this = kind == EXECUTABLE_LOAD && len == len_in_memory && offset & !(PAGE - 1) <= code.offset;
        (is_this && code.range.contains(&end)).then_some(end)
    })
}
