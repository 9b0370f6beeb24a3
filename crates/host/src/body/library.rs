//! Which library some code of a body belongs to. A host knows files only by their hashes, so this goes by the ELF headers in memory.

use roam_abi::cpu::{PAGE, words_of};
use roam_os::maps::{Index, Region};
use roam_os::tracee::Tracee;

const HEADER_LEN: usize = 56;
/// Linkers leave no larger gap between segments.
const LARGEST_GAP: u64 = 2 << 20;
const LONGEST_NAME: usize = 64;
const DT_STRTAB: u64 = 5;
const DT_SONAME: u64 = 14;

pub(super) struct Library {
    /// The start of the one in its dynamic section.
    pub name: String,
    /// Its program headers, as words.
    pub headers: Vec<[u64; 7]>,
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
        Some(Self { name: name_in(thread, first.range.start.checked_add(dynamic)?, len)?, headers })
    }
}

fn name_in(thread: &Tracee, dynamic_section: u64, len: u64) -> Option<String> {
    let words: Vec<_> = words_of(&thread.peek(dynamic_section, len.min(PAGE) as usize).ok()?).collect();
    let value = |wanted| words.as_chunks().0.iter().find(|[tag, _]| *tag == wanted).map(|[_, value]| *value);
    let mut name = [0; LONGEST_NAME];
    // The loader has turned the offset of the strings into their address.
    thread.read_some(value(DT_STRTAB)?.checked_add(value(DT_SONAME)?)?, &mut name);
    Some(String::from_utf8_lossy(name.split(|byte| *byte == 0).next()?).into_owned())
}
