//! Guard regions: pages inside a mapping that fault at any access (`MADV_GUARD_INSTALL`, Linux 6.13).
//!
//! From 2.42 on, glibc puts one below each thread's stack. They are marks in the page tables, which no list of mappings shows.
//! An image has those of anonymous memory. Only the copy that is to run gets them, so a pre-copy never has one to take back.

use std::io;

use roam_os::maps;
use roam_os::tracee::Tracee;
use roam_protocol::image::{Backing, Image, Mapping, Trait};
use roam_protocol::ranges::{self, Ranges};

use crate::memory::span;
use crate::process;
use crate::script::Script;

/// For a parked process.
pub fn of(thread: &Tracee) -> io::Result<Ranges> {
    thread.guard_regions()
}

/// Whether the image's could be made again anywhere. A deputy keeps its files and arguments mapped, and so would keep
/// their guard regions, and the kernel makes none in locked memory.
pub fn can_travel(image: &Image) -> bool {
    let is_plain =
        |mapping: &&Mapping| mapping.backing == Backing::Anonymous && !mapping.traits.contains(&Trait::Locked);
    let plain: Ranges = image.mappings.iter().filter(is_plain).map(|mapping| mapping.range.clone()).collect();
    let elsewhere = ranges::subtract(&image.guard_regions, &plain);
    elsewhere.is_empty() && ranges::intersect(&image.guard_regions, &[process::argument_pages(&image.state)]).is_empty()
}

pub fn restore(script: &mut Script, image: &Image) {
    for [start, len] in image.guard_regions.iter().map(span) {
        script.call(libc::SYS_madvise, &[start, len, maps::MADV_GUARD_INSTALL]);
    }
}
