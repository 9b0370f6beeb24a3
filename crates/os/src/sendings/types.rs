//! The running kernel's description of its own types and functions.

use std::io;

pub const STRUCTURE: u32 = 4;
const UNION: u32 = 5;
pub const ALIAS: u32 = 8;
pub const FUNCTION: u32 = 12;

/// A type begins with its name, its kind beside a count, and its size. A member has a name, a type and an offset in bits.
const RECORD_BYTES: usize = 12;

pub struct KernelTypes {
    bytes: Vec<u8>,
    names_at: usize,
    /// Where each type begins. The first has the ID 1.
    starts: Vec<u32>,
}

fn missing(name: &str) -> io::Error {
    io::Error::other(format!("the kernel has no {name}"))
}

impl KernelTypes {
    pub fn read() -> io::Result<Self> {
        let mut types = Self { bytes: std::fs::read("/sys/kernel/btf/vmlinux")?, names_at: 0, starts: Vec::new() };
        let [header, first, len, names] = [4, 8, 12, 16].map(|at| types.word(at) as usize);
        let mut at = header + first;
        types.names_at = header + names;
        while at < header + first + len {
            types.starts.push(at as u32);
            let (kind, count) = types.kind_and_count(at);
            let further_words = match kind {
                2 | 7..=12 | 16 | 18 => 0,
                1 | 14 | 17 => 1,
                3 => 3,
                6 | 13 => 2 * count,
                STRUCTURE | UNION | 15 | 19 => 3 * count,
                _ => return Err(io::Error::other("the kernel has an unknown kind of type")),
            };
            at += RECORD_BYTES + 4 * further_words;
        }
        Ok(types)
    }

    pub fn id(&self, kind: u32, name: &str) -> io::Result<u32> {
        let is_it = |at: &u32| self.kind_and_count(*at as usize).0 == kind && self.is_named(*at as usize, name);
        self.starts.iter().position(is_it).map(|index| index as u32 + 1).ok_or_else(|| missing(name))
    }

    /// In bytes.
    pub fn offsets<const N: usize>(&self, structure: &str, fields: [&str; N]) -> io::Result<[i32; N]> {
        let (id, mut offsets) = (self.id(STRUCTURE, structure)?, [0; N]);
        for (offset, field) in offsets.iter_mut().zip(fields) {
            *offset = self.offset_in(id, field).ok_or_else(|| missing(field))?;
        }
        Ok(offsets)
    }

    fn offset_in(&self, id: u32, field: &str) -> Option<i32> {
        let at = *self.starts.get(id.checked_sub(1)? as usize)? as usize;
        let (STRUCTURE | UNION, count) = self.kind_and_count(at) else { return None };
        (1..=count).map(|index| at + index * RECORD_BYTES).find_map(|member| {
            let offset = (self.word(member + 8) & 0xff_ffff) as i32 / 8;
            match self.is_named(member, "") {
                true => Some(offset + self.offset_in(self.word(member + 4), field)?),
                false => self.is_named(member, field).then_some(offset),
            }
        })
    }

    fn word(&self, at: usize) -> u32 {
        self.bytes.get(at..).and_then(<[u8]>::first_chunk).map_or(0, |word| u32::from_ne_bytes(*word))
    }

    fn kind_and_count(&self, at: usize) -> (u32, usize) {
        (self.word(at + 4) >> 24 & 0x7f, self.word(at + 4) as usize & 0xff_ffff)
    }

    fn is_named(&self, at: usize, name: &str) -> bool {
        let text = self.bytes.get(self.names_at + self.word(at) as usize..).unwrap_or_default();
        text.strip_prefix(name.as_bytes()).is_some_and(|rest| rest.starts_with(&[0]))
    }
}
