//! Which library some code of a body belongs to. A host knows files only by their hashes, so this goes by the ELF headers in memory.

use std::ops::Range;

use roam_abi::cpu::{PAGE, words_of};
use roam_os::maps::{Index, Region};
use roam_os::tracee::Tracee;

const HEADER_LEN: usize = 56;
/// Linkers leave no larger gap between segments.
const LARGEST_GAP: u64 = 2 << 20;
const LONGEST_NAME: usize = 64;
/// glibc's symbols take 75 kB, and their names less.
const LONGEST_TABLE: u64 = 256 << 10;
const DT_STRTAB: u64 = 5;
const DT_SYMTAB: u64 = 6;
const DT_STRSZ: u64 = 10;
const DT_SONAME: u64 = 14;

pub(super) struct Library {
    /// The start of the one in its dynamic section.
    pub name: String,
    /// Its program headers, as words.
    pub headers: Vec<[u64; 7]>,
    start: u64,
    dynamic_section: Vec<u64>,
}

impl Library {
    pub fn of(thread: &Tracee, regions: &Index, code: &Region) -> Option<Self> {
        let before = code.range.start.saturating_sub(code.offset.saturating_add(LARGEST_GAP))..code.range.start + 1;
        let first =
            regions.overlapping(before).filter(|region| region.inode == code.inode && region.offset == 0).last()?;
        let page = thread.peek(first.range.start, PAGE as usize).ok()?;
        page.starts_with(b"\x7fELF\x02").then_some(())?;
        let (start, count) = (words_of(&page).nth(4)? as usize, words_of(&page).nth(7)? as u16);
        let headers = page.get(start..)?.chunks_exact(HEADER_LEN).take(count.into());
        let headers: Vec<[u64; 7]> =
            headers.filter_map(|header| Vec::from_iter(words_of(header)).try_into().ok()).collect();
        let &[_, _, dynamic, _, len, ..] = headers.iter().find(|[kind, ..]| *kind as u32 == libc::PT_DYNAMIC)?;
        let dynamic_section = thread.peek(first.range.start.checked_add(dynamic)?, len.min(PAGE) as usize).ok()?;
        let dynamic_section: Vec<_> = words_of(&dynamic_section).collect();
        let (mut name, value) = ([0; LONGEST_NAME], |tag| value_in(&dynamic_section, tag));
        // The loader has turned the offsets of the tables into their addresses.
        thread.read_some(value(DT_STRTAB)?.checked_add(value(DT_SONAME)?)?, &mut name);
        let name = String::from_utf8_lossy(name.split(|byte| *byte == 0).next()?).into_owned();
        Some(Self { name, headers, start: first.range.start, dynamic_section })
    }

    /// Where the code of the named functions lies. It needs the names to follow the symbols, as GNU's linker has them.
    pub fn functions<T: Copy>(&self, thread: &Tracee, wanted: &[(&str, T)]) -> Option<Vec<(Range<u64>, T)>> {
        let value = |tag| value_in(&self.dynamic_section, tag);
        let table = |start, len: u64| thread.read(start, (len <= LONGEST_TABLE).then_some(len as usize)?).ok();
        let names = table(value(DT_STRTAB)?, value(DT_STRSZ)?)?;
        let symbols = table(value(DT_SYMTAB)?, value(DT_STRTAB)?.checked_sub(value(DT_SYMTAB)?)?)?;
        let function = |&[name, offset, len]: &[u64; 3]| {
            let name = names.get(name as u32 as usize..)?.split(|byte| *byte == 0).next()?;
            let (_, label) = wanted.iter().find(|(wanted, _)| wanted.as_bytes() == name)?;
            let start = self.start.checked_add(offset)?;
            Some((start..start.checked_add(len)?, *label))
        };
        Some(Vec::from_iter(words_of(&symbols)).as_chunks().0.iter().filter_map(function).collect())
    }
}

fn value_in(dynamic_section: &[u64], wanted: u64) -> Option<u64> {
    dynamic_section.as_chunks().0.iter().find(|[tag, _]| *tag == wanted).map(|[_, value]| *value)
}
