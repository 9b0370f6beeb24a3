//! Which files a process needs: those of which its body maps copies, and those that a replay would map again.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use roam_abi::cpu::PAGE;
use roam_image::memory::overlaps;
use roam_os::room;
use roam_protocol::image::{Backing, Image, Mapping};
use roam_protocol::ranges::{self, Ranges};

use super::pushes::Opened;
use super::sources::Source;

/// Files that have been deleted take room on their disk only because they are pinned.
const MOST_DELETED_BYTES: u64 = 64 << 20;
/// Deleted files are looked for whenever files of this size have been pinned.
const SWEEP_BYTES: u64 = MOST_DELETED_BYTES / 8;

pub const SHORT_OF_ROOM: &str = "a replay would need a file that it has unmapped, on a disk that is short of room";
pub const ENCRYPTED: &str =
    "a replay would need an encrypted file that it has unmapped, whose folder could then not be locked";

/// Where a body maps copies, and of what.
#[derive(Clone, Default)]
pub struct MappedCopies {
    parts: Vec<(Range<u64>, Arc<Source>)>,
    /// The keeper's openings of files that have been unmapped.
    closing: Vec<Opened>,
    /// Their servers have been asked since the call returned whose reply is about to be sent.
    pub are_confirmed: bool,
}

impl MappedCopies {
    pub fn add(&mut self, range: Range<u64>, source: Arc<Source>) {
        self.parts.push((range, source));
    }

    /// That range has been unmapped, or mapped anew. Returns the files that are now mapped nowhere.
    pub fn remove(&mut self, gone: &Range<u64>) -> Vec<Arc<Source>> {
        let mut sources = Vec::new();
        for (range, source) in self.parts.extract_if(.., |(range, _)| overlaps(range, gone)).collect::<Vec<_>>() {
            let left = ranges::subtract(&[range], std::slice::from_ref(gone));
            self.parts.extend(left.into_iter().map(|range| (range, source.clone())));
            sources.push(source);
        }
        sources.retain(|source| !self.sources().any(|mapped| Arc::ptr_eq(mapped, source)));
        self.closing.extend(sources.iter().filter_map(|source| source.held.pushes.take_opened()));
        sources
    }

    /// To be called before a reply, after which the process may delete them.
    pub async fn close_unmapped(&mut self) {
        for opened in std::mem::take(&mut self.closing) {
            opened.close().await;
        }
    }

    pub fn sources(&self) -> impl Iterator<Item = &Arc<Source>> {
        self.parts.iter().map(|(_, source)| source)
    }

    pub fn source_at(&self, address: u64) -> Option<&Arc<Source>> {
        self.parts.iter().rfind(|(range, _)| range.contains(&address)).map(|(_, source)| source)
    }

    /// Where it maps files that have changed.
    pub fn stale(&self) -> Ranges {
        let stale = self.parts.iter().filter(|(_, source)| source.has_changed());
        stale.fold(Ranges::new(), |all, (range, _)| ranges::union(&all, std::slice::from_ref(range)))
    }

    /// Whether what the body is about to be told could be newer than one of them.
    pub fn are_in_doubt(&mut self) -> bool {
        !std::mem::take(&mut self.are_confirmed) && self.sources().any(|source| source.held.is_in_doubt())
    }

    /// Whether a page of one may have to be read from a file server.
    pub fn need_a_server(&self) -> bool {
        self.sources().any(|source| !source.file().server.is_local())
    }

    /// Where the image has one file and the deputy another, since the host could not follow an `mmap` over the first.
    pub fn replaced(&self, image: &Image) -> Ranges {
        let mut replaced = Ranges::new();
        for (range, source) in &self.parts {
            let from = image.mappings.partition_point(|mapping| mapping.range.end <= range.start);
            for mapping in image.mappings[from..].iter().take_while(|mapping| mapping.range.start < range.end) {
                if matches!(mapping.backing, Backing::File { file, .. } if file != source.id) {
                    let part = range.start.max(mapping.range.start)..range.end.min(mapping.range.end);
                    replaced = ranges::union(&replaced, &[part]);
                }
            }
        }
        replaced
    }

    /// The pages of the image that lie past the end of a file that has shrunk. Linux discards those, even if the process has
    /// written to them. Only the files that `is_suspect` picks are looked at.
    pub async fn truncated(&self, image: &Image, is_suspect: impl Fn(&Source) -> bool) -> Ranges {
        let mut truncated = Ranges::new();
        for (range, source) in self.parts.iter().filter(|(_, source)| is_suspect(source)) {
            // If a file has shrunk unseen, the return fails on its pages.
            let Ok(len) = source.least_len().await else { continue };
            for Mapping { range: part, backing, .. } in image.mappings.iter().filter(|it| overlaps(&it.range, range)) {
                let Backing::File { offset, .. } = backing else { continue };
                let end = part.start.saturating_add(len.next_multiple_of(PAGE).saturating_sub(*offset));
                let past = end.max(range.start)..part.end.min(range.end);
                if !past.is_empty() {
                    truncated = ranges::union(&truncated, &[past]);
                }
            }
        }
        truncated
    }
}

/// The files that a log's image or its calls have mapped.
#[derive(Default)]
pub struct PinnedFiles {
    /// Each with the number of the latest image whose log needs it.
    pinned: HashMap<usize, (Arc<Source>, u64)>,
    image: u64,
    unswept_bytes: u64,
    /// Why those that are no longer mapped cost too much, as of the last sweep.
    pub burden: Option<&'static str>,
}

impl PinnedFiles {
    pub fn add(&mut self, source: &Arc<Source>) {
        self.unswept_bytes += source.id.len;
        self.pinned.insert(Arc::as_ptr(source).addr(), (source.clone(), self.image));
    }

    /// An image has just been taken.
    pub fn mark_cut(&mut self, mapped: &MappedCopies) {
        self.image += 1;
        mapped.sources().for_each(|source| self.add(source));
    }

    /// Lets go of those that were needed only before that image.
    pub fn cut(&mut self) {
        self.pinned.retain(|_, (_, image)| *image == self.image);
        self.burden = None;
    }

    pub fn has_any_changed(&self) -> bool {
        self.pinned.values().any(|(source, _)| source.has_changed())
    }

    pub fn is_sweep_due(&self) -> bool {
        self.unswept_bytes >= SWEEP_BYTES
    }

    /// Those that only the log holds.
    pub fn unmapped(&self, mapped: &MappedCopies) -> Vec<Arc<Source>> {
        let mut unmapped: HashMap<_, _> = self.pinned.iter().map(|(key, (source, _))| (*key, source)).collect();
        mapped.sources().for_each(|source| _ = unmapped.remove(&Arc::as_ptr(source).addr()));
        unmapped.into_values().cloned().collect()
    }

    pub fn sweep(&mut self, mapped: &MappedCopies, lacks_descriptors: bool) {
        self.unswept_bytes = 0;
        let unmapped = self.unmapped(mapped);
        let deleted = unmapped.iter().filter(|source| source.file().is_deleted());
        self.burden = if lacks_descriptors && !unmapped.is_empty() {
            Some("its job has mapped more files than home can keep for a replay")
        } else if let Some(reason) = why_in_the_way(&unmapped) {
            Some(reason)
        } else {
            let is_over = deleted.map(|source| source.id.len).sum::<u64>() > MOST_DELETED_BYTES;
            is_over.then_some("it has deleted more of the files that it had mapped than home can keep for a replay")
        };
    }
}

/// Why a log must not hold one of these unmapped files.
pub fn why_in_the_way(unmapped: &[Arc<Source>]) -> Option<&'static str> {
    let file = unmapped.iter().map(|source| source.file()).find(|file| file.is_in_the_way())?;
    Some(if room::is_encrypted(&*file.place) { ENCRYPTED } else { SHORT_OF_ROOM })
}
