//! Memory that the children of one parent have in common, and that a host needs only once.
//!
//! A frozen process keeps such pages: a *snapshot* at home, a *template* on a host. A page of a relative is the same as
//! the frozen one's if both map the same frame, since whoever writes to a shared frame gets a copy. Without the frozen
//! process a frame's number would mean nothing: its last owner may rewrite it in place.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use roam_abi::cpu::PAGE;
use roam_net::pages::Memory;
use roam_os::maps;
use roam_os::tracee::Tracee;
use roam_protocol::image::{Backing, Image, Inheritance, Mapping, Template, Trait};
use roam_protocol::ranges::{self, Ranges};

use crate::memory::{self, EXTENTS, LOWEST, span};
use crate::script::Script;

/// How much memory is looked at in one go, by its frames and by its bytes.
const FRAMES_BLOCK: u64 = 8192 * PAGE;
const BYTES_BLOCK: u64 = 64 * PAGE;

/// The pages among `pages` that could be inherited.
pub fn candidates(image: &Image, pages: &Memory) -> Ranges {
    ranges::intersect(&pages.ranges, &inheritable(image))
}

pub fn inheritable(image: &Image) -> Ranges {
    image.mappings.iter().filter(|mapping| can_inherit(mapping)).map(|mapping| mapping.range.clone()).collect()
}

/// The pages of `ranges` that some other process maps too.
pub fn shared_pages(thread: &Tracee, ranges: &Ranges) -> io::Result<Ranges> {
    let pagemap = pagemap(thread)?;
    select(ranges, FRAMES_BLOCK, |block| {
        Ok(maps::frames(&pagemap, block)?.iter().map(|frame| frame.is_shared()).collect())
    })
}

/// Whether others map half of those pages too, by a sample.
pub fn is_mostly_shared(thread: &Tracee, ranges: &Ranges) -> bool {
    let sample = sample(ranges, 64);
    shared_pages(thread, &sample).is_ok_and(|shared| 2 * ranges::bytes(&shared) >= ranges::bytes(&sample))
}

/// The pages of `ranges` for which both processes, which must not be running, map the same frame.
pub fn same_pages(one: &Tracee, other: &Tracee, ranges: &Ranges) -> io::Result<Ranges> {
    let (one, other) = (pagemap(one)?, pagemap(other)?);
    select(ranges, FRAMES_BLOCK, |block| {
        let (ones, others) = (maps::frames(&one, block)?, maps::frames(&other, block)?);
        Ok(ones.iter().zip(others).map(|(one, other)| one.is(other)).collect())
    })
}

/// The pages of `ranges` that hold the same bytes in the memory of two processes, which must not be running.
pub fn equal_pages(one: &File, other: &File, ranges: &Ranges) -> io::Result<Ranges> {
    let (mut ones, mut others) = (vec![0; BYTES_BLOCK as usize], vec![0; BYTES_BLOCK as usize]);
    select(ranges, BYTES_BLOCK, |block| {
        let len = (block.end - block.start) as usize;
        one.read_exact_at(&mut ones[..len], block.start)?;
        other.read_exact_at(&mut others[..len], block.start)?;
        Ok(ones[..len]
            .chunks(PAGE as usize)
            .zip(others.chunks(PAGE as usize))
            .map(|(one, other)| one == other)
            .collect())
    })
}

pub fn copy_pages(from: &File, to: &File, ranges: &Ranges) -> io::Result<()> {
    let mut page = [0; PAGE as usize];
    pages(ranges).try_for_each(|at| from.read_exact_at(&mut page, at).and_then(|()| to.write_all_at(&page, at)))
}

/// About `count` pages, spread evenly over `ranges`.
pub fn sample(ranges: &Ranges, count: u64) -> Ranges {
    pages(ranges)
        .step_by((ranges::bytes(ranges) / PAGE / count).max(1) as usize)
        .map(|page| page..page + PAGE)
        .collect()
}

/// What `thread`'s process has in common with the frozen process that holds `template`.
pub fn inheritance(
    thread: &Tracee,
    candidates: &Ranges,
    frozen: &Tracee,
    template: &Template,
) -> io::Result<Inheritance> {
    let ranges = same_pages(thread, frozen, &ranges::intersect(candidates, &template.ranges))?;
    Ok(Inheritance { template: template.clone(), ranges })
}

/// Notes in the image the pages that then need not travel.
pub fn bequeath(image: &mut Image, pages: &mut Memory, inheritance: Inheritance) {
    pages.ranges = ranges::subtract(&pages.ranges, &inheritance.ranges);
    image.inheritance = Some(inheritance).filter(|inheritance| !inheritance.ranges.is_empty());
}

/// Makes an empty process ready for a template's pages.
pub fn map_template(script: &mut Script) {
    let (protection, traits) = (libc::PROT_READ | libc::PROT_WRITE, vec![Trait::NoReserve]);
    for range in EXTENTS {
        memory::map(script, &Mapping { range, protection, backing: Backing::Anonymous, traits: traits.clone() }, -1);
    }
}

/// Cuts a fork of the template down to what the image inherits. Returns the mappings that are still to be made.
pub fn carve<'a>(script: &mut Script, image: &'a Image) -> Vec<&'a Mapping> {
    let Some(inheritance) = &image.inheritance else { return image.mappings.iter().collect() };
    let inherits = |mapping: &&Mapping| {
        can_inherit(mapping) && !ranges::intersect(std::slice::from_ref(&mapping.range), &inheritance.ranges).is_empty()
    };
    let (inheriting, others): (Vec<_>, Vec<_>) = image.mappings.iter().partition(inherits);
    let kept: Ranges = inheriting.iter().map(|mapping| mapping.range.clone()).collect();
    memory::unmap_all_but(script, kept.iter().cloned());
    for range in ranges::subtract(&ranges::intersect(&inheritance.template.ranges, &kept), &inheritance.ranges) {
        let [start, len] = span(&range);
        script.call(libc::SYS_madvise, &[start, len, libc::MADV_DONTNEED as u64]);
    }
    inheriting.into_iter().for_each(|mapping| memory::refresh(script, mapping));
    others
}

/// A mapping cannot be made to grow down afterwards.
fn can_inherit(mapping: &Mapping) -> bool {
    mapping.backing == Backing::Anonymous
        && !mapping.traits.contains(&Trait::GrowsDown)
        && mapping.range.start >= LOWEST
}

fn pages(ranges: &Ranges) -> impl Iterator<Item = u64> {
    ranges.iter().flat_map(|range| range.clone().step_by(PAGE as usize))
}

fn pagemap(thread: &Tracee) -> io::Result<File> {
    thread.task()?.pagemap()
}

/// `test` gives a verdict for each page of a block.
fn select(
    ranges: &Ranges,
    block: u64,
    mut test: impl FnMut(&Range<u64>) -> io::Result<Vec<bool>>,
) -> io::Result<Ranges> {
    let mut selected = Ranges::new();
    for range in ranges {
        for start in range.clone().step_by(block as usize) {
            let verdicts = test(&(start..range.end.min(start + block)))?;
            let pages = (start..).step_by(PAGE as usize).zip(verdicts).filter(|(_, verdict)| *verdict);
            pages.for_each(|(page, _)| ranges::append(&mut selected, page..page + PAGE));
        }
    }
    Ok(selected)
}
