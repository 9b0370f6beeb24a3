//! `maps` and `smaps`: the body's regions, under the names that they have at home.

use std::ops::Range;

use roam_abi::cpu::USER_END;

/// The kernel pads a heading to this width before the space that precedes a name.
const HEADING_WIDTH: usize = 72;

/// One region, with the lines that `smaps` adds to it.
struct Entry<'a> {
    range: Range<u64>,
    modes: &'a str,
    offset: u64,
    device: &'a str,
    inode: &'a str,
    /// With its newline. It need not be UTF-8.
    name: &'a [u8],
    heading: &'a [u8],
    details: Vec<&'a [u8]>,
}

pub(super) fn merge(deputy: &[u8], body: &[u8], zone: &Range<u64>) -> Vec<u8> {
    let (deputy, body) = (parse(deputy, zone), parse(body, zone));
    let at_home = |address| {
        let found = deputy.get(deputy.partition_point(|entry| entry.range.end <= address));
        found.filter(|entry| entry.range.contains(&address))
    };
    let mut merged: Vec<_> = deputy.iter().filter(|entry| entry.stays_at_home()).map(|entry| (entry, None)).collect();
    for entry in body.iter().filter(|entry| entry.range.start < USER_END) {
        match at_home(entry.range.start) {
            Some(original) if original.stays_at_home() => {}
            original => merged.push((entry, original.filter(|_| entry.inode != "0"))),
        }
    }
    merged.sort_by_key(|(entry, _)| entry.range.start);
    let mut text = Vec::new();
    for (entry, original) in merged {
        text.extend(original.map_or_else(|| entry.heading.to_vec(), |original| entry.heading_as_part_of(original)));
        text.extend(entry.details.concat());
    }
    text
}

fn parse<'a>(text: &'a [u8], zone: &Range<u64>) -> Vec<Entry<'a>> {
    let mut entries: Vec<Entry> = Vec::new();
    for line in text.split_inclusive(|byte| *byte == b'\n') {
        match (Entry::parse(line), entries.last_mut()) {
            (Some(entry), _) => entries.push(entry),
            (None, Some(entry)) => entry.details.push(line),
            (None, None) => {}
        }
    }
    entries.retain(|entry| !zone.contains(&entry.range.start));
    entries
}

impl<'a> Entry<'a> {
    fn parse(heading: &'a [u8]) -> Option<Self> {
        let hex = |text| u64::from_str_radix(text, 16).ok();
        let mut fields = heading.splitn(6, |byte| *byte == b' ');
        let mut field = || str::from_utf8(fields.next()?).ok();
        let (start, end) = field()?.split_once('-')?;
        let (range, modes, offset) = (hex(start)?..hex(end)?, field()?, hex(field()?)?);
        let (device, inode, name) = (field()?, field()?, fields.next()?);
        let name = &name[name.iter().take_while(|byte| **byte == b' ').count()..];
        Some(Self { range, modes, offset, device, inode, name, heading, details: Vec::new() })
    }

    /// The body has only a stand-in for shared memory and for the kernel's own pages.
    fn stays_at_home(&self) -> bool {
        self.modes.ends_with('s') || self.name.starts_with(b"[v")
    }

    /// The body maps a copy of the file, and may have split the mapping since.
    fn heading_as_part_of(&self, original: &Entry) -> Vec<u8> {
        let (Range { start, end }, Entry { device, inode, .. }) = (&self.range, original);
        let offset = original.offset.wrapping_add(start - original.range.start);
        let fields = format!("{start:08x}-{end:08x} {} {offset:08x} {device} {inode} ", self.modes);
        [format!("{fields:HEADING_WIDTH$} ").as_bytes(), original.name].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_is_its_own_deputy_has_the_kernels_text() {
        for file in ["maps", "smaps"] {
            let text = std::fs::read(format!("/proc/self/{file}")).unwrap();
            assert_eq!(String::from_utf8_lossy(&merge(&text, &text, &(0..0))), String::from_utf8_lossy(&text));
        }
    }

    #[test]
    fn regions_are_the_bodys_and_names_are_homes() {
        let deputy = "1000-4000 r--p 00002000 08:01 77 /lib/a b\n\
                      9000-a000 rw-s 00000000 00:01 5 /SYSV00000000\n\
                      b000-c000 r-xp 00000000 00:00 0 [vdso]\n";
        let body = "1000-2000 rw-p 00000000 00:00 0 \n\
                    2000-4000 r-xp 00003000 fe:00 12 /cache/0af3\n\
                    9000-a000 r-xp 00000000 00:01 6 /memfd:stub\n\
                    b000-c000 r-xp 00000000 fe:00 13 /cache/77c1\n";
        let merged = String::from_utf8(merge(deputy.as_bytes(), body.as_bytes(), &(0x9000..0xa000))).unwrap();
        let lines: Vec<_> = merged.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ")).collect();
        let file = "00002000-00004000 r-xp 00003000 08:01 77 /lib/a b";
        assert_eq!(lines, ["1000-2000 rw-p 00000000 00:00 0", file, "b000-c000 r-xp 00000000 00:00 0 [vdso]"]);
    }
}
