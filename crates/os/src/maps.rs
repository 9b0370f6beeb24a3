//! What is mapped where in another process, and which pages hold data of its own.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock, OnceLock};

use roam_abi::cpu::{PAGE, USER_END, words_of};

use crate::procfs;

pub const MADV_GUARD_INSTALL: u64 = 102;
pub const MADV_GUARD_REMOVE: u64 = 103;
const PROCMAP_QUERY: u64 = 0xc068_6611;
const PAGEMAP_SCAN: u64 = 0xc060_6610;

#[derive(Clone, Debug, Default)]
pub struct Region {
    pub range: Range<u64>,
    /// `PROT_*` bits.
    pub protection: i32,
    pub shared: bool,
    pub offset: u64,
    /// Zero for anonymous memory.
    pub inode: u64,
    pub name: String,
    /// The two-letter `VmFlags`. Only `detailed` fills this in.
    pub flags: String,
    /// Whether any page is the process's own rather than a file's. Only `detailed` fills this in.
    pub has_own_pages: bool,
}

impl Region {
    pub fn has_flag(&self, flag: &str) -> bool {
        self.flags.as_bytes().split(|byte| *byte == b' ').any(|own| own == flag.as_bytes())
    }
}

pub fn list(tid: i32) -> io::Result<Vec<Region>> {
    Ok(parse(&procfs::read(tid, "maps")?))
}

/// Slower than `list`: the kernel walks the page tables.
pub fn detailed(tid: i32) -> io::Result<Vec<Region>> {
    // The kernel walks a region's pages to write its entry, and again if that then overflows its buffer of one page. With
    // short reads it never does. For 800 MB a walk takes 13 ms, during which a process that is moving is frozen.
    let (mut file, mut text, mut piece) = (procfs::open(tid, "smaps")?, Vec::new(), [0; 2048]);
    while let len @ 1.. = file.read(&mut piece)? {
        text.extend_from_slice(&piece[..len]);
        if text.len() as u64 > procfs::LONGEST_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
    }
    Ok(parse(&procfs::to_text(text)))
}

fn parse(text: &str) -> Vec<Region> {
    let mut regions: Vec<Region> = Vec::new();
    for line in text.lines() {
        if !line.starts_with(|first: char| first.is_ascii_uppercase()) {
            regions.extend(parse_heading(line));
        } else if let Some(region) = regions.last_mut() {
            if let Some(flags) = line.strip_prefix("VmFlags:") {
                region.flags = flags.trim().to_owned();
            } else if let Some(size) = line.strip_prefix("Anonymous:").or_else(|| line.strip_prefix("Swap:")) {
                region.has_own_pages |= !size.ends_with(" 0 kB");
            }
        }
    }
    regions
}

fn parse_heading(line: &str) -> Option<Region> {
    let hex = |text| u64::from_str_radix(text, 16).ok();
    let mut fields = line.splitn(6, ' ');
    let (start, end) = fields.next()?.split_once('-')?;
    let modes = fields.next()?.as_bytes();
    Some(Region {
        range: hex(start)?..hex(end)?,
        protection: modes.iter().take(3).enumerate().map(|(bit, mode)| i32::from(*mode != b'-') << bit).sum(),
        shared: modes.get(3) == Some(&b's'),
        offset: hex(fields.next()?)?,
        inode: fields.nth(1)?.parse().ok()?,
        name: fields.next().unwrap_or("").trim_start().to_owned(),
        ..Region::default()
    })
}

/// Looks regions up by address.
pub struct Index {
    tid: i32,
    maps: Arc<File>,
    pagemap: OnceLock<File>,
}

impl Index {
    pub fn open(tid: i32) -> io::Result<Self> {
        Ok(Self::new(tid, procfs::open(tid, "maps")?.into()))
    }

    pub(crate) fn new(tid: i32, maps: Arc<File>) -> Self {
        Self { tid, maps, pagemap: OnceLock::new() }
    }

    /// The region that holds `address`, or else the next one above it.
    pub fn at_or_after(&self, address: u64) -> Option<Region> {
        const COVERING_OR_NEXT: u64 = 0x10;
        let mut query = [0u64; 13];
        query[..3].copy_from_slice(&[104, COVERING_OR_NEXT, address]);
        // SAFETY: `query` is a whole `procmap_query` that asks for no name or build ID.
        let answer = crate::check(unsafe { libc::ioctl(self.maps.as_raw_fd(), PROCMAP_QUERY, &mut query) }.into());
        let [_, _, _, start, end, modes, _, offset, inode, ..] = query;
        match answer {
            Ok(_) => {
                let (protection, shared) = (modes as i32 & 7, modes & 8 != 0);
                Some(Region { range: start..end, protection, shared, offset, inode, ..Region::default() })
            }
            // Before Linux 6.11.
            Err(error) if error.raw_os_error() == Some(libc::ENOTTY) => {
                list(self.tid).ok()?.into_iter().find(|region| region.range.end > address)
            }
            Err(_) => None,
        }
    }

    pub fn at(&self, address: u64) -> Option<Region> {
        self.at_or_after(address).filter(|region| region.range.contains(&address))
    }

    /// The pages of `range` that may be in a guard region, and are if they cannot be read.
    pub fn perhaps_guard_regions(&self, range: Range<u64>) -> io::Result<impl Iterator<Item = u64>> {
        if !has_guard_regions() {
            return Ok(pages_of(Vec::new()));
        }
        let pagemap = match self.pagemap.get() {
            Some(pagemap) => pagemap,
            None => procfs::open(self.tid, "pagemap").map(|pagemap| self.pagemap.get_or_init(|| pagemap))?,
        };
        swapped(pagemap, range.start / PAGE * PAGE..range.end.next_multiple_of(PAGE)).map(pages_of)
    }

    pub fn overlapping(&self, range: Range<u64>) -> impl Iterator<Item = Region> {
        let next = move |from| (from < range.end).then(|| self.at_or_after(from)).flatten();
        std::iter::successors(next(range.start), move |last| next(last.range.end))
            .take_while(move |region| region.range.start < range.end)
    }
}

/// What the kernel can tell of a page.
pub(crate) mod kind {
    pub const GUARDABLE: u64 = 1 << 0;
    pub const WRITTEN: u64 = 1 << 1;
    pub const FILE: u64 = 1 << 2;
    pub const PRESENT: u64 = 1 << 3;
    pub const SWAPPED: u64 = 1 << 4;
    pub const ZERO: u64 = 1 << 5;
    pub const GUARD_REGION: u64 = 1 << 8;
}

/// Asks for the pages that are of `all` these kinds, of `any` of those, and of `none` of the last.
pub(crate) struct Query {
    pub all: u64,
    pub any: u64,
    pub none: u64,
    /// Guards them too: see `writes`.
    pub guards: bool,
}

impl Query {
    /// Asking whether a page is a file's costs the kernel a cache miss, which makes a scan ten times slower.
    pub fn own(is_anonymous: bool) -> Self {
        let none = if is_anonymous { kind::ZERO } else { kind::ZERO | kind::FILE };
        Self { all: 0, any: kind::PRESENT | kind::SWAPPED, none, guards: false }
    }
}

pub(crate) fn scan(pagemap: &File, range: Range<u64>, query: Query) -> io::Result<Vec<Range<u64>>> {
    let mut found = [[0u64; 3]; 256];
    let (mut runs, mut from, Query { all, any, none, guards }) = (Vec::new(), range.start, query);
    while from < range.end {
        let (vector, room) = (found.as_mut_ptr() as u64, found.len() as u64);
        let mut scan = [96, guards.into(), from, range.end, 0, vector, room, 0, none, all | none, any, none];
        // SAFETY: `scan` is a whole `pm_scan_arg`, whose vector is `found` with its true length.
        let count = crate::check(unsafe { libc::ioctl(pagemap.as_raw_fd(), PAGEMAP_SCAN, &mut scan) }.into())?;
        runs.extend(found[..count as usize].iter().map(|&[start, end, _]| start..end));
        from = scan[4];
    }
    Ok(runs)
}

/// Whether this kernel has guard regions.
pub fn has_guard_regions() -> bool {
    // SAFETY: the range is empty, so the kernel only checks that it knows the advice.
    static HAS: LazyLock<bool> =
        LazyLock::new(|| unsafe { libc::madvise(std::ptr::null_mut(), 0, MADV_GUARD_INSTALL as i32) == 0 });
    *HAS
}

/// Those of the process whose `pagemap` and `mem` these are.
pub fn guard_regions(tid: i32, pagemap: &File, memory: &File) -> io::Result<Vec<Range<u64>>> {
    if !has_guard_regions() {
        return Ok(Vec::new());
    }
    match scan(pagemap, 0..USER_END, Query { all: kind::GUARD_REGION, any: 0, none: 0, guards: false }) {
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => guard_regions_slowly(tid, pagemap, memory),
        found => found,
    }
}

/// For Linux 6.13 and 6.14. They allow them only in anonymous memory, and show them as swapped pages that cannot be read.
fn guard_regions_slowly(tid: i32, pagemap: &File, memory: &File) -> io::Result<Vec<Range<u64>>> {
    let mut runs = Vec::new();
    for region in list(tid)?.into_iter().filter(|region| region.inode == 0 && region.range.end <= USER_END) {
        let pages = pages_of(swapped(pagemap, region.range)?);
        pages.filter(|page| memory.read_at(&mut [0], *page).is_err()).for_each(|page| add_page(&mut runs, page));
    }
    Ok(runs)
}

fn swapped(pagemap: &File, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    scan(pagemap, range, Query { all: kind::SWAPPED, any: 0, none: 0, guards: false })
}

fn pages_of(runs: Vec<Range<u64>>) -> impl Iterator<Item = u64> {
    runs.into_iter().flat_map(|run| run.step_by(PAGE as usize))
}

fn add_page(runs: &mut Vec<Range<u64>>, page: u64) {
    match runs.last_mut() {
        Some(run) if run.end == page => run.end += PAGE,
        _ => runs.push(page..page + PAGE),
    }
}

/// The pages in `range` that a fresh mapping would not reproduce: present or swapped, and neither a file's nor zero.
/// Guard regions pass for swapped.
pub fn own_pages(pagemap: &File, range: Range<u64>, is_anonymous: bool) -> io::Result<Vec<Range<u64>>> {
    match scan(pagemap, range.clone(), Query::own(is_anonymous)) {
        Err(error) if error.raw_os_error() == Some(libc::ENOTTY) => own_pages_slowly(pagemap, range),
        found => found,
    }
}

/// For kernels before 6.7: one word for every page.
fn own_pages_slowly(pagemap: &File, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    const BLOCK: u64 = 4096 * PAGE;
    let mut runs: Vec<Range<u64>> = Vec::new();
    for start in range.clone().step_by(BLOCK as usize) {
        let pages =
            frames(pagemap, &(start..range.end.min(start + BLOCK)))?.into_iter().zip((start..).step_by(PAGE as usize));
        for (_, page) in pages.filter(|(frame, _)| frame.0 & Frame::EXISTS != 0 && frame.0 & Frame::FILE == 0) {
            add_page(&mut runs, page);
        }
    }
    Ok(runs)
}

/// What is behind one page.
#[derive(Clone, Copy)]
pub struct Frame(u64);

impl Frame {
    /// In RAM or in swap.
    const EXISTS: u64 = 3 << 62;
    const PRESENT: u64 = 1 << 63;
    const FILE: u64 = 1 << 61;
    const EXCLUSIVE: u64 = 1 << 56;
    /// Zero for a reader without `CAP_SYS_ADMIN`.
    const NUMBER: u64 = (1 << 55) - 1;

    pub fn is_present(self) -> bool {
        self.0 & Self::PRESENT != 0
    }

    pub fn is_shared(self) -> bool {
        self.0 & Self::EXISTS != 0 && self.0 & Self::EXCLUSIVE == 0
    }

    pub fn is(self, other: Self) -> bool {
        self.0 & Self::EXISTS != 0
            && self.0 & Self::NUMBER != 0
            && (self.0 ^ other.0) & (Self::EXISTS | Self::NUMBER) == 0
    }
}

pub fn frames(pagemap: &File, range: &Range<u64>) -> io::Result<Vec<Frame>> {
    let mut entries = vec![0; ((range.end - range.start) / PAGE * 8) as usize];
    pagemap.read_exact_at(&mut entries, range.start / PAGE * 8)?;
    Ok(words_of(&entries).map(Frame).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_of_looking_finds_the_same_memory() {
        let (me, written) = (std::process::id() as i32, vec![7u8; 1 << 20]);
        let start = (written.as_ptr() as u64).next_multiple_of(4096);
        let listed = detailed(me).unwrap().into_iter().find(|region| region.range.contains(&start)).unwrap();
        let queried = Index::open(me).unwrap().at(start).unwrap();
        assert!(listed.has_own_pages && listed.has_flag("wr"));
        assert_eq!((queried.protection, queried.inode), (listed.protection, 0));

        let (pagemap, range) = (File::open("/proc/self/pagemap").unwrap(), start..start + (512 << 10));
        assert_eq!(own_pages(&pagemap, range.clone(), true).unwrap(), std::slice::from_ref(&range));
        assert_eq!(own_pages_slowly(&pagemap, range.clone()).unwrap(), [range]);
    }

    #[test]
    fn both_ways_of_looking_find_a_guard_region() {
        let (me, room) = (std::process::id() as i32, vec![7u8; 1 << 20].leak());
        let start = (room.as_ptr() as u64).next_multiple_of(PAGE);
        // SAFETY: the pages are within `room`, which is never used again.
        let is_made = unsafe { libc::madvise(start as *mut _, 2 * PAGE as usize, MADV_GUARD_INSTALL as i32) } == 0;
        assert_eq!(is_made, has_guard_regions());
        let [pagemap, memory] = ["pagemap", "mem"].map(|name| procfs::open(me, name).unwrap());
        let made = Vec::from_iter(is_made.then_some(start..start + 2 * PAGE));
        let among_room = |mut found: Vec<Range<u64>>| Vec::from_iter(found.extract_if(.., |run| run.start == start));
        assert_eq!(among_room(guard_regions(me, &pagemap, &memory).unwrap()), made);
        if is_made {
            assert_eq!(among_room(guard_regions_slowly(me, &pagemap, &memory).unwrap()), made);
        }
    }
}
