//! A process's mappings, and which of their pages have to travel.

use std::io;
use std::ops::Range;

use roam_abi::cpu::{PAGE, USER_END};
use roam_net::pages::Memory;
use roam_os::huge::Gatherer;
use roam_os::maps::{self, Region};
use roam_os::tracee::Tracee;
use roam_protocol::image::{Backing, Image, Inheritance, Mapping, Trait};
use roam_protocol::ranges::{self, Ranges};
use roam_stub::layout::ZONE;

use crate::script::Script;

/// How a trait shows in `VmFlags`, and the `mmap` flag or the advice that brings it back.
const TRAITS: [(Trait, &str, i32, i32); 12] = [
    (Trait::GrowsDown, "gd", libc::MAP_GROWSDOWN, 0),
    (Trait::NoReserve, "nr", libc::MAP_NORESERVE, 0),
    (Trait::DontFork, "dc", 0, libc::MADV_DONTFORK),
    (Trait::WipeOnFork, "wf", 0, libc::MADV_WIPEONFORK),
    (Trait::WipeOnFork, "dp", 0, libc::MADV_WIPEONFORK),
    (Trait::DontDump, "dd", 0, libc::MADV_DONTDUMP),
    (Trait::HugePages, "hg", 0, libc::MADV_HUGEPAGE),
    (Trait::NoHugePages, "nh", 0, libc::MADV_NOHUGEPAGE),
    (Trait::Locked, "lo", 0, 0),
    (Trait::LockedOnFault, "lf", 0, 0),
    (Trait::Random, "rr", 0, libc::MADV_RANDOM),
    (Trait::Sequential, "sr", 0, libc::MADV_SEQUENTIAL),
];
/// The `VmFlags` that a move can change, or that keep no mappings apart. Any other that a program can set has to be a trait.
pub(crate) const INCIDENTAL: [&str; 6] = ["ac", "nr", "sd", "gu", "lf", "mg"];

/// The kernel refuses one allocation that is larger than the machine, but merges smaller ones into a mapping that is.
/// So such a mapping is rebuilt in pieces.
const CHARGED_PIECE_BYTES: u64 = 1 << 30;

/// No kernel lets a program map lower than this unless it is told to.
pub(crate) const LOWEST: u64 = 64 << 10;
/// A template is these two mappings. A body carves its own out of them, so that each is in one piece, as `mremap` needs.
pub const EXTENTS: [Range<u64>; 2] = [LOWEST..ZONE.start, ZONE.end..USER_END];

pub fn overlaps(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

/// The program's regions: all but roam's own and the vsyscall page.
pub fn regions(thread: &Tracee) -> io::Result<Vec<Region>> {
    let mut regions = maps::detailed(thread.live_tid()?)?;
    regions.retain(|region| region.range.end <= USER_END && !ZONE.contains(&region.range.start));
    Ok(regions)
}

pub fn describe(region: &Region, backing: Backing) -> Mapping {
    let traits = TRAITS.iter().filter(|(_, flag, ..)| region.has_flag(flag)).map(|(found, ..)| *found).collect();
    Mapping { range: region.range.clone(), protection: region.protection, backing, traits }
}

/// The pages that mapping the image afresh would not bring back.
pub fn own_pages(thread: &Tracee, image: &Image, regions: &[Region]) -> io::Result<Memory> {
    let task = thread.task()?;
    let (pagemap, mut ranges) = (thread.pagemap()?, Vec::new());
    for region in regions.iter().filter(|region| region.has_own_pages && !region.shared) {
        ranges.extend(maps::own_pages(&pagemap, region.range.clone(), region.inode == 0)?);
    }
    // A deputy keeps the top of its stack.
    let is_blank =
        |mapping: &&Mapping| mapping.backing == Backing::Anonymous && !mapping.traits.contains(&Trait::GrowsDown);
    let blank = image.mappings.iter().filter(is_blank).map(|mapping| mapping.range.clone()).collect();
    Ok(Memory { blank, ..Memory::new(task.memory()?, ranges::subtract(&ranges, &image.guard_regions)) })
}

/// The top of the stack, from the arguments on, unless it is inherited. A deputy keeps those pages, so they travel even if they have been dropped.
pub fn kept_at_home(image: &Image) -> Ranges {
    let arguments = crate::process::argument_pages(&image.state);
    let is_stack = |it: &&Mapping| it.traits.contains(&Trait::GrowsDown) && overlaps(&it.range, &arguments);
    let tops = image.mappings.iter().filter(is_stack).map(|it| it.range.start.max(arguments.start)..it.range.end);
    let inherited = image.inheritance.as_ref().map_or(&[][..], |inheritance| &inheritance.ranges);
    ranges::subtract(&ranges::subtract(&Ranges::from_iter(tops), &image.guard_regions), inherited)
}

/// The mappings that can have pages of their own.
pub fn private(image: &Image) -> Ranges {
    let private = image
        .mappings
        .iter()
        .filter(|mapping| !matches!(mapping.backing, Backing::File { shared: true, .. } | Backing::Shared(_)));
    private.map(|mapping| mapping.range.clone()).filter(|range| !overlaps(range, &image.vdso.range)).collect()
}

/// Where the image's pages may land.
pub fn room_for_pages(thread: &Tracee, image: &Image) -> io::Result<Memory> {
    let file = thread.task()?.memory_to_fill()?;
    Ok(Memory { gatherer: Gatherer::of(thread.live_tid()?).ok(), ..Memory::new(file, private(image)) })
}

/// An image comes from another machine, so nothing about it is taken for granted.
pub fn check(image: &Image) -> io::Result<()> {
    let mut end = 0;
    for Mapping { range, .. } in &image.mappings {
        let aligned = (range.start | range.end).is_multiple_of(PAGE);
        if !aligned || range.start < end || range.is_empty() || range.end > USER_END || overlaps(range, &ZONE) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the image's mappings are malformed"));
        }
        end = range.end;
    }
    if !image.inheritance.as_ref().is_none_or(is_sound) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the image's inheritance is malformed"));
    }
    let is_within = |part: &Ranges| {
        ranges::are_sound(part)
            && part.iter().all(|range| (range.start | range.end).is_multiple_of(PAGE))
            && ranges::subtract(part, &private(image)).is_empty()
    };
    if !image.revision.as_ref().is_none_or(|revision| is_within(&revision.kept) && is_within(&revision.dropped)) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the image's revision is malformed"));
    }
    if !is_within(&image.guard_regions) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the image's guard regions are malformed"));
    }
    match image.threads.first() {
        Some(leader) if leader.tid == image.pid => Ok(()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the image has no leading thread")),
    }
}

fn is_sound(inheritance: &Inheritance) -> bool {
    [&inheritance.ranges, &inheritance.template.ranges].into_iter().all(|ranges| {
        ranges::are_sound(ranges)
            && ranges.iter().all(|range| (range.start | range.end).is_multiple_of(PAGE))
            && ranges::subtract(ranges, &EXTENTS).is_empty()
    })
}

/// Makes the mapping, from `descriptor` if it is a file's.
pub fn map(script: &mut Script, mapping: &Mapping, descriptor: i32) {
    let (kind, offset) = match mapping.backing {
        Backing::Anonymous => (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, 0),
        Backing::File { offset, shared: false, .. } => (libc::MAP_PRIVATE, offset),
        Backing::File { offset, shared: true, .. } => (libc::MAP_SHARED, offset),
        Backing::Shared(rights) => (libc::MAP_SHARED, rights.offset(mapping.range.start)),
    };
    let flags = traits_of(mapping).fold(kind | libc::MAP_FIXED, |flags, (flag, _)| flags | flag);
    let is_charged = mapping.backing == Backing::Anonymous
        && mapping.protection & libc::PROT_WRITE != 0
        && flags & libc::MAP_NORESERVE == 0;
    let step = if is_charged { CHARGED_PIECE_BYTES } else { USER_END };
    for start in mapping.range.clone().step_by(step as usize) {
        let len = step.min(mapping.range.end - start);
        script.call(libc::SYS_mmap, &[start, len, mapping.protection as u64, flags as u64, descriptor as u64, offset]);
    }
    advise(script, mapping);
}

/// Brings a mapping that is already there up to date.
pub fn refresh(script: &mut Script, mapping: &Mapping) {
    let [start, len] = span(&mapping.range);
    script.call(libc::SYS_mprotect, &[start, len, mapping.protection as u64]);
    advise(script, mapping);
}

/// For a process that has all its pages. Those of zeros do not travel, but locked ones have to be resident.
pub fn fill_locked(script: &mut Script, image: &Image) {
    for Mapping { range, backing, traits, .. } in &image.mappings {
        if *backing == Backing::Anonymous && traits.contains(&Trait::Locked) && !traits.contains(&Trait::LockedOnFault)
        {
            // It fails for memory that cannot be touched.
            script.attempt(libc::SYS_mlock2, &span(range));
        }
    }
}

/// For what a deputy keeps of a mapping, whose body can take this advice back unseen. `refresh` gives what is left of it again.
/// Of anonymous memory it keeps only the `arguments`.
pub fn take_back_advice(script: &mut Script, mapping: &Mapping, arguments: &Range<u64>) {
    let whole = std::slice::from_ref(&mapping.range);
    for (given, opposite) in [
        (Trait::DontFork, libc::MADV_DOFORK),
        (Trait::WipeOnFork, libc::MADV_KEEPONFORK),
        (Trait::DontDump, libc::MADV_DODUMP),
        (Trait::Random, libc::MADV_NORMAL),
        (Trait::Sequential, libc::MADV_NORMAL),
    ] {
        match mapping.backing {
            _ if !mapping.traits.contains(&given) => {}
            Backing::Anonymous => {
                for [start, len] in ranges::intersect(whole, std::slice::from_ref(arguments)).iter().map(span) {
                    // A return that has failed may not have mapped it.
                    script.attempt(libc::SYS_madvise, &[start, len, opposite as u64]);
                }
            }
            // The deputy's is the real one, which its forks must not get.
            Backing::Shared(_) if opposite != libc::MADV_NORMAL => {}
            Backing::File { .. } | Backing::Shared(_) => {
                let [start, len] = span(&mapping.range);
                script.call(libc::SYS_madvise, &[start, len, opposite as u64]);
            }
        }
    }
}

/// What a deputy's mapping has to be while its body may run. That relies on the rights of shared memory, and can change its advice unseen.
pub fn beside_body(mapping: &Mapping) -> Mapping {
    let protection = if let Backing::Shared(rights) = mapping.backing { rights.protection } else { mapping.protection };
    Mapping { protection, traits: Vec::new(), ..mapping.clone() }
}

/// Unmaps everything but `kept`, which must be in order of address, and the zone.
pub fn unmap_all_but(script: &mut Script, kept: impl Iterator<Item = Range<u64>>) {
    let mut kept: Vec<_> = kept.chain([ZONE, USER_END..USER_END]).collect();
    kept.sort_by_key(|range| range.start);
    let mut from = 0;
    for range in kept {
        if from < range.start {
            script.call(libc::SYS_munmap, &span(&(from..range.start)));
        }
        from = from.max(range.end);
    }
}

/// A range as calls take it: start and length.
pub fn span(range: &Range<u64>) -> [u64; 2] {
    [range.start, range.end - range.start]
}

/// The range that a call means by a start and a length.
pub fn pages(address: u64, len: u64) -> Range<u64> {
    address..address.saturating_add(len).checked_next_multiple_of(PAGE).unwrap_or(u64::MAX)
}

fn advise(script: &mut Script, mapping: &Mapping) {
    let [start, len] = span(&mapping.range);
    for (_, advice) in traits_of(mapping).filter(|(_, advice)| *advice != 0) {
        // A kernel without huge pages refuses advice on them, which changes no answer.
        script.attempt(libc::SYS_madvise, &[start, len, advice as u64]);
    }
    if mapping.traits.contains(&Trait::Locked) {
        script.call(libc::SYS_mlock2, &[start, len, libc::MLOCK_ONFAULT.into()]);
    }
}

fn traits_of(mapping: &Mapping) -> impl Iterator<Item = (i32, i32)> {
    let row = |wanted| TRAITS.iter().find(|(known, ..)| known == wanted);
    mapping.traits.iter().filter_map(row).map(|(_, _, flag, advice)| (*flag, *advice))
}
