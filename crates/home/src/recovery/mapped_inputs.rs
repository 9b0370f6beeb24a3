//! The files that a process maps at its image. To map or unmap one later is an effect.
//!
//! Nothing shows which bytes it has loaded. So it is rewound only if all are unchanged, and is owed them until it unmaps them.
//! A file that has only been touched, or has grown, still has those bytes. Those that the process has stored itself are no longer owed.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use roam_net::blob::{Blob, Place};
use roam_os::maps::Region;
use roam_os::task::Task;
use roam_os::{maps, private_mounts, writers};
use roam_protocol::image::{Audience, Backing, FileId, Image};
use rustix::fs::AtFlags;
use rustix::fs::inotify::WatchFlags;

use crate::files::Files;
use crate::files::copies::MappedCopies;
use crate::files::inotify::{Client, Tripwire};
use crate::files::mapped::{Identity, Mapped, Stamp, Version};
use crate::files::sources::Source;

const ONLY_MEMORY: [&str; 5] = ["/dev/zero", "/dev/shm/sem.", "/memfd:", "/SYSV", "/tmp/hsperfdata_"];
/// Of a file that has no hash yet. Its process waits for that.
const MOST_HASHED_BYTES: u64 = 256 << 20;
/// Of a file that takes the process's stores. It is compared again whenever one of those dirties a page.
const MOST_COPIED_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub struct MappedInput {
    name: PathBuf,
    identity: Identity,
    /// With which it was last known to have its bytes.
    stamp: Option<Stamp>,
    bytes: Option<FileId>,
    /// Whether the process's own stores can change the file, and whether it may have made any that are not noted in a `copy`.
    takes_stores: bool,
    has_stores: bool,
    copy: Option<OwedBytes>,
    /// Own stores change its times just as another's changes do. But those raise an event, or have a writer that is still there.
    writes: Option<Arc<Tripwire>>,
    /// How many open files could write to it at the rewinding.
    writers: Option<i32>,
    /// Of one of its mappings, as /proc shows them.
    range: Range<u64>,
    inode: u64,
}

/// A file's contents at the rewinding, without the bytes that the process has stored since.
#[derive(Clone)]
struct OwedBytes {
    bytes: Vec<Option<u8>>,
    /// The addresses of its shared mappings, each with its offset in the file.
    views: Vec<(Range<u64>, u64)>,
}

impl OwedBytes {
    async fn of(process: &Task, file: &Mapped, len: u64, inode: u64) -> Option<Self> {
        let regions = maps::list(process.tid()).ok()?.into_iter().filter(|it| it.shared && it.inode == inode);
        let views = regions.map(|region| (region.range, region.offset)).collect();
        Some(Self { bytes: contents(file, len).await.ok()?.into_iter().map(Some).collect(), views })
    }

    fn note_store(&mut self, place: &Range<u64>) {
        let len = self.bytes.len() as u64;
        for (view, offset) in &self.views {
            let in_file = |address: u64| (address.clamp(view.start, view.end) - view.start + offset).min(len) as usize;
            self.bytes.get_mut(in_file(place.start)..in_file(place.end)).unwrap_or_default().fill(None);
        }
    }

    async fn are_in(&self, file: &Mapped) -> bool {
        let now = contents(file, self.bytes.len() as u64).await;
        now.is_ok_and(|now| self.bytes.iter().zip(now).all(|(owed, now)| owed.is_none_or(|owed| owed == now)))
    }
}

#[derive(Default)]
pub struct OwedMappings {
    /// These are looked at before each call.
    files: Vec<MappedInput>,
    /// Programs, libraries and files under /usr. There are hundreds, so each joins the `files` only once its watch has ended.
    installed: Vec<Arc<Source>>,
}

impl MappedInput {
    /// For a process or a deputy that stands still in this image. Installed files are left out.
    pub fn all_of(process: &Task, image: &Image) -> io::Result<Vec<Self>> {
        let code = image.mappings.iter().filter_map(|mapping| match mapping.backing {
            Backing::File { file, .. } if mapping.protection & libc::PROT_EXEC != 0 => Some(file),
            _ => None,
        });
        let (code, regions, mut all) = (HashSet::<_>::from_iter(code), maps::list(process.tid())?, HashMap::new());
        for mapping in &image.mappings {
            let (bytes, takes_stores) = match mapping.backing {
                Backing::File { file, .. } if !code.contains(&file) => (Some(file), false),
                Backing::Shared(rights) => (None, rights.may_write),
                _ => continue,
            };
            let from = regions.partition_point(|region| region.range.end <= mapping.range.start);
            for region in regions[from..].iter().take_while(|region| region.range.start < mapping.range.end) {
                if is_file(region) && !(bytes.is_some() && region.name.starts_with("/usr/")) {
                    let found = Self::at(process, region)?;
                    let input = all.entry(found.identity).or_insert(found);
                    input.takes_stores |= takes_stores;
                    input.bytes = input.bytes.or(bytes);
                }
            }
        }
        Ok(all.into_values().collect())
    }

    fn at(process: &Task, region: &Region) -> io::Result<Self> {
        let (_, version) = file_at(process, &region.range)?;
        let (name, range, inode) = (PathBuf::from(&region.name), region.range.clone(), region.inode);
        let (identity, stamp) = (version.identity, Some(version.stamp()));
        let (bytes, takes_stores, has_stores, copy, writes, writers) = Default::default();
        Ok(Self { name, identity, stamp, bytes, takes_stores, has_stores, copy, writes, writers, range, inode })
    }

    /// For one that may have changed. `None` if it is no longer mapped.
    fn of_source(process: &Task, source: &Source) -> Option<Self> {
        let regions = maps::list(process.tid()).ok()?;
        let mut all = regions.iter().filter(|region| is_file(region)).flat_map(|region| Self::at(process, region));
        let found = all.find(|input| input.identity == source.file().identity)?;
        Some(Self { stamp: None, bytes: Some(source.id), ..found })
    }

    /// The file, and what home's kernel last knew of it. `None` if it is no longer mapped.
    fn find(&mut self, process: &Task) -> Option<(OwnedFd, Version)> {
        let at = |range: &_| file_at(process, range).ok().filter(|(_, now)| now.identity == self.identity);
        if let Some(found) = at(&self.range) {
            return Some(found);
        }
        let mut regions = maps::list(process.tid()).ok()?.into_iter().filter(|region| region.inode == self.inode);
        let (found, range) = regions.find_map(|region| Some((at(&region.range)?, region.range)))?;
        self.range = range;
        Some(found)
    }

    /// Brings its status up to date, and prepares to tell its harmless changes from the others.
    async fn owe(&mut self, process: &Task, files: &Files, may_read: bool) -> Option<()> {
        let file = Mapped::of_input(&files.servers, &File::from(self.find(process)?.0)).ok()?;
        if self.takes_stores {
            self.writers = self.writers.or(writers::count(file.place.as_fd()).ok());
            let events = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE;
            let adding = files.inotify.add(Client::Tripwires, (&file.place, &file.server), events);
            self.writes = file.server.unless_stalled(0, adding).await.ok().and_then(|it| files.inotify.tripwire(it));
        }
        let is_named = self.bytes.is_some();
        if let Some(stamp) = self.stamp.filter(|stamp| may_read && !is_named && stamp.len <= MOST_HASHED_BYTES) {
            self.bytes = first_bytes(&file, stamp.len, Audience::Everyone).await.ok();
            if self.takes_stores && stamp.len <= MOST_COPIED_BYTES {
                self.copy = OwedBytes::of(process, &file, stamp.len, self.inode).await;
            }
        }
        let stamp = file.servers_version().await.ok()?.stamp();
        (is_named || self.stamp == Some(stamp)).then_some(())
    }

    fn has_no_new_writer(&self, place: &OwnedFd) -> bool {
        // In this order, so that one who leaves in between is not missed.
        writers::count(place.as_fd()).ok() <= self.writers && self.writes.as_ref().is_some_and(|it| !it.is_tripped())
    }

    /// `None` if it is no longer mapped.
    async fn is_intact(&mut self, process: &Task, files: &Files) -> Option<bool> {
        let (place, now) = self.find(process)?;
        if self.stamp == Some(now.stamp()) || self.has_stores && self.has_no_new_writer(&place) {
            return Some(true);
        }
        let (Some(id), Ok(file)) = (self.bytes, Mapped::of_input(&files.servers, &File::from(place))) else {
            return Some(false);
        };
        // In this order, so that a change during the comparison is noticed at the next look.
        self.stamp = Some(now.stamp()).filter(|_| now.rest_of_tick().is_none());
        let is_owed = self.owe(process, files, false).await.is_some();
        let has_bytes = match &self.copy {
            Some(copy) => copy.are_in(&file).await,
            None => first_bytes(&file, id.len, id.audience).await.is_ok_and(|found| found == id),
        };
        Some(is_owed && has_bytes)
    }
}

impl OwedMappings {
    /// `None` if one has changed. The keeper `may_read` files unless the job would see that.
    pub async fn confirm(
        process: &Task,
        files: &Files,
        mut inputs: Vec<MappedInput>,
        copies: &MappedCopies,
        may_read: bool,
    ) -> Option<Self> {
        for input in &mut inputs {
            input.owe(process, files, may_read).await?;
        }
        let mut seen = HashSet::<_>::from_iter(inputs.iter().map(|input| input.identity));
        let is_installed = |source: &&Arc<Source>| seen.insert(source.file().identity) && !source.file().is_memfd();
        let mut owed = Self { installed: copies.sources().filter(is_installed).cloned().collect(), files: inputs };
        owed.review(process, files).await.is_none().then_some(owed)
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.installed.is_empty()
    }

    pub fn need_every_call(&self) -> bool {
        !self.files.is_empty() || self.installed.iter().any(|source| source.has_changed())
    }

    pub fn waive(&mut self, file: Identity) {
        self.files.retain(|input| input.identity != file);
        self.installed.retain(|source| source.file().identity != file);
    }

    /// The process is changing only the times of this file.
    pub fn waive_times(&mut self, file: Identity) {
        self.files.retain(|input| input.identity != file || input.bytes.is_some() && !input.has_stores);
    }

    /// The process is about to store at these addresses.
    pub fn note_store(&mut self, place: &Range<u64>) {
        for input in &mut self.files {
            match &mut input.copy {
                Some(copy) => copy.note_store(place),
                None => input.has_stores = input.takes_stores,
            }
        }
    }

    /// The process may be storing anywhere in shared memory.
    pub fn note_unseen_stores(&mut self) {
        self.files.iter_mut().for_each(|input| input.has_stores = input.takes_stores);
    }

    /// Returns the name of a file that has changed, and forgets those that are no longer mapped.
    pub async fn review(&mut self, process: &Task, files: &Files) -> Option<PathBuf> {
        let suspects = self.installed.extract_if(.., |source| source.has_changed());
        self.files.extend(suspects.filter_map(|source| MappedInput::of_source(process, &source)));
        for at in (0..self.files.len()).rev() {
            match self.files[at].is_intact(process, files).await {
                Some(true) => {}
                Some(false) => return Some(self.files[at].name.clone()),
                None => _ = self.files.swap_remove(at),
            }
        }
        None
    }
}

fn is_file(region: &Region) -> bool {
    region.name.starts_with('/') && !ONLY_MEMORY.iter().any(|start| region.name.starts_with(start))
}

async fn first_bytes(file: &Mapped, len: u64, audience: Audience) -> io::Result<FileId> {
    let reading = file.with_open(move |opened| Ok(Blob::of(Place::file(opened, len), audience)?.id));
    file.server.unless_stalled(len, reading).await
}

async fn contents(file: &Mapped, len: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    let reading = file.with_open(move |opened| opened.read_exact_at(&mut bytes, 0).map(|()| bytes));
    file.server.unless_stalled(len, reading).await
}

fn file_at(process: &Task, range: &Range<u64>) -> io::Result<(OwnedFd, Version)> {
    let place = process.mapped_file(range)?;
    let status = private_mounts::status(&place, AtFlags::STATX_DONT_SYNC)?;
    Ok((place, Version::of(status)))
}
