//! The data files that a process maps at its image. To map or unmap one later is an effect.
//!
//! Nothing shows which bytes it has loaded. So it is rewound only if all are unchanged, and is owed them until it unmaps them.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use roam_os::task::Task;
use roam_os::{maps, private_mounts};
use roam_protocol::image::{Backing, Image};
use rustix::fs::AtFlags;

use crate::files::mapped::Version;

/// Installed files are replaced by renaming, and the others are only memory.
const NO_INPUTS: [&str; 6] = ["/usr/", "/dev/zero", "/dev/shm/sem.", "/memfd:", "/SYSV", "/tmp/hsperfdata_"];

#[derive(Clone)]
pub struct MappedInput {
    pub name: PathBuf,
    pub version: Version,
    /// Whether the process's own stores can change the file.
    pub takes_stores: bool,
    /// Of one of its mappings, as /proc shows them.
    range: Range<u64>,
    inode: u64,
}

impl MappedInput {
    /// For a process or a deputy that stands still in this image. Programs and libraries are left out.
    pub fn all_of(process: &Task, image: &Image) -> io::Result<Vec<Self>> {
        let code = image.mappings.iter().filter_map(|mapping| match mapping.backing {
            Backing::File { file, .. } if mapping.protection & libc::PROT_EXEC != 0 => Some(file),
            _ => None,
        });
        let (code, regions, mut all) = (HashSet::<_>::from_iter(code), maps::list(process.tid())?, HashMap::new());
        for mapping in &image.mappings {
            let takes_stores = match mapping.backing {
                Backing::File { file, .. } if !code.contains(&file) => false,
                Backing::Shared(rights) => rights.may_write,
                _ => continue,
            };
            let from = regions.partition_point(|region| region.range.end <= mapping.range.start);
            for region in regions[from..].iter().take_while(|region| region.range.start < mapping.range.end) {
                if region.name.starts_with('/') && !NO_INPUTS.iter().any(|start| region.name.starts_with(start)) {
                    let (name, range, inode) = (PathBuf::from(&region.name), region.range.clone(), region.inode);
                    let (_, version) = file_at(process, &range)?;
                    let input = all.entry(version).or_insert(Self { name, version, takes_stores, range, inode });
                    input.takes_stores |= takes_stores;
                }
            }
        }
        Ok(all.into_values().collect())
    }

    /// The file, and what home's kernel last knew of it. `None` if it is no longer mapped.
    pub fn find(&mut self, process: &Task) -> Option<(OwnedFd, Version)> {
        let at = |range: &_| file_at(process, range).ok().filter(|(_, now)| now.is_of_same_file(&self.version));
        if let Some(found) = at(&self.range) {
            return Some(found);
        }
        let mut regions = maps::list(process.tid()).ok()?.into_iter().filter(|region| region.inode == self.inode);
        let (found, range) = regions.find_map(|region| Some((at(&region.range)?, region.range)))?;
        self.range = range;
        Some(found)
    }
}

fn file_at(process: &Task, range: &Range<u64>) -> io::Result<(OwnedFd, Version)> {
    let place = process.mapped_file(range)?;
    let status = private_mounts::status(&place, AtFlags::STATX_DONT_SYNC)?;
    Ok((place, Version::of(status)))
}
