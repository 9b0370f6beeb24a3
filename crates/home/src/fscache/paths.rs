//! Follows a path as the kernel would, and leases each step before taking it.
//!
//! The answer that a host remembers is the deputy's own, from a call made afterwards. This only has to find all that the
//! answer depends on. It does so with the user's rights, so that a host learns nothing that the user could not.

use std::os::fd::OwnedFd;

use anyhow::{Context, bail, ensure};
use roam_os::credentials::FileCredentials;
use roam_os::procfs::{self, Fields};
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::fscache::{CacheLease, Grant, LONGEST_PATH, LookupContext};
use rustix::fs::{FileType, Mode, OFlags, ResolveFlags, fstat, fstatfs, openat2, readlinkat};
use rustix::io::Errno;

use super::mounts::Inode;
use super::watcher::{Aspect, Watcher};

const MOST_STEPS: usize = 64;
const MOST_KINDS_OF_RIGHTS: usize = 256;

/// All that the kernel asks of a thread when it looks up a path, but for its working directory.
#[derive(Clone, PartialEq)]
pub struct Rights {
    files: FileCredentials,
    /// Its other IDs, capabilities, security label and user namespace.
    rest: String,
    root: Inode,
}

pub struct Asker {
    lookup_context: LookupContext,
    rights: Rights,
    root: Place,
    folder: Place,
}

struct Place {
    file: OwnedFd,
    inode: Inode,
}

impl Place {
    fn of(file: OwnedFd) -> anyhow::Result<Self> {
        Ok(Self { inode: Inode::of(&file)?, file })
    }

    /// Fails rather than wait for a disk. A host asks for a lease only after the same call has been made, and again if it gets none.
    fn look_up(&self, name: &[u8]) -> Result<OwnedFd, Errno> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let open = |how| openat2(&self.file, name, flags, Mode::empty(), how);
        match open(ResolveFlags::CACHED) {
            // It has no disk, and so does not remember the names that it lacks.
            Err(Errno::AGAIN) if fstatfs(&self.file)?.f_type == libc::TMPFS_MAGIC => open(ResolveFlags::empty()),
            found => found,
        }
    }

    fn copy(&self) -> anyhow::Result<Self> {
        Ok(Self { file: self.file.try_clone()?, inode: self.inode })
    }

    fn lease(&self, watcher: &mut Watcher, aspect: Aspect) -> anyhow::Result<CacheLease> {
        watcher.lease(&self.file, &self.inode, aspect)
    }
}

impl Asker {
    /// `number` is an index into `known`.
    pub fn new(process: &Task, tid: Pid, number: Option<u32>, known: &mut Vec<Rights>) -> anyhow::Result<Self> {
        let place = |name: &str| Place::of(process.follow(&format!("task/{tid}/{name}"))?.into());
        let (root, folder) = (place("root")?, place("cwd")?);
        let number = match number {
            Some(number) => number,
            None => {
                let rights = rights_of(tid, root.inode)?;
                if !known.contains(&rights) && known.len() < MOST_KINDS_OF_RIGHTS {
                    known.push(rights.clone());
                }
                known.iter().position(|other| *other == rights).context("too many kinds of rights")? as u32
            }
        };
        let rights = known.get(number as usize).context("unknown rights")?.clone();
        let Inode { mount, device, number: inode, .. } = folder.inode;
        Ok(Self {
            lookup_context: LookupContext { rights: number, folder: [mount, device, inode] },
            rights,
            root,
            folder,
        })
    }

    pub fn cover(&self, watcher: &mut Watcher, path: &[u8], follows_link: bool) -> Grant {
        let leases = self.rights.files.exercise(|| self.walk(watcher, path, follows_link));
        Grant {
            leases: leases.ok().and_then(Result::ok).unwrap_or_default(),
            lookup_context: Some(self.lookup_context),
            file: None,
        }
    }

    fn walk(&self, watcher: &mut Watcher, path: &[u8], follows_link: bool) -> anyhow::Result<Vec<CacheLease>> {
        ensure!((1..=LONGEST_PATH).contains(&path.len()));
        let (mut leases, mut ahead, mut has_name) = (Vec::new(), steps(path), false);
        let mut here = if path[0] == b'/' { self.root.copy() } else { self.folder.copy() }?;
        while let Some(name) = ahead.pop() {
            ensure!(leases.len() < MOST_STEPS && here.inode.kind == FileType::Directory);
            leases.push(here.lease(watcher, Aspect::name(&name))?);
            has_name = name != b"." && name != b"..";
            if name == b".." && here.inode == self.root.inode {
                continue;
            }
            let next = match here.look_up(&name) {
                Err(Errno::NOENT) => return Ok(leases),
                found => Place::of(found?)?,
            };
            if next.inode.kind != FileType::Symlink {
                here = next;
                continue;
            }
            // Whoever follows a link may set its time of last access, and no event tells of that.
            ensure!(follows_link || !ahead.is_empty());
            let target = readlinkat(&next.file, c"", Vec::new())?.into_bytes();
            ahead.extend(steps(&target));
            if target.starts_with(b"/") {
                (here, has_name) = (self.root.copy()?, false);
            }
        }
        if !matches!(here.inode.kind, FileType::Directory | FileType::RegularFile) {
            bail!("its times change unreported");
        }
        leases.push(here.lease(watcher, Aspect::Status)?);
        if !has_name {
            // A folder's removal is reported only to the one above it.
            leases.push(Place::of(here.look_up(b"..")?)?.lease(watcher, Aspect::AllNames)?);
            ensure!(fstat(&here.file)?.st_nlink > 0);
        }
        Ok(leases)
    }
}

/// The first step last.
fn steps(path: &[u8]) -> Vec<Vec<u8>> {
    path.rsplit(|byte| *byte == b'/').filter(|name| !name.is_empty()).map(<[u8]>::to_vec).collect()
}

fn rights_of(tid: Pid, root: Inode) -> anyhow::Result<Rights> {
    let status = Fields::of(tid.0, "status")?;
    let mut rest: Vec<_> = ["Gid", "CapPrm"].iter().flat_map(|key| status.words(key)).collect();
    let label = procfs::read(tid.0, "attr/current").unwrap_or_default();
    // The owners in an answer are named as in that namespace.
    let namespace = Task::of(tid.0)?.read_link("ns/user")?.display().to_string();
    rest.extend([label.as_str(), &namespace]);
    Ok(Rights { files: FileCredentials::of(tid.0)?, rest: rest.join(" "), root })
}
