//! Follows a path as the kernel would, and leases each step before taking it.
//!
//! It does so with the asker's rights, so that a host learns nothing that the process could not.

use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::{fs, io};

use roam_os::credentials::FileCredentials;
use roam_os::procfs::{self, Fields};
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::fscache::{CacheLease, LONGEST_PATH};
use rustix::fs::{FileType, Mode, OFlags, ResolveFlags, fstatfs, openat2, readlinkat};
use rustix::io::Errno;

use super::mounts::Inode;
use super::watcher::{Aspect, Watcher};

const MOST_STEPS: usize = 64;

/// All that the kernel asks of a thread when it looks up a path, but for its working directory.
#[derive(Clone, PartialEq)]
pub struct Rights {
    pub files: FileCredentials,
    /// Its other IDs, capabilities, security label and user namespace.
    rest: String,
    root: Inode,
    /// Whether the rest makes no difference, so that a thread of the keeper's with `files` gets the same answers.
    pub is_plain: bool,
}

/// Where one thread's paths begin.
pub struct Origins {
    root: Place,
    pub folder: Place,
}

pub struct Place {
    pub file: OwnedFd,
    pub inode: Inode,
}

pub struct Walk {
    pub leases: Vec<CacheLease>,
    pub end: End,
    pub has_followed_link: bool,
}

pub enum End {
    Found {
        place: Place,
        /// Whether its own name is among the leases, as it is not after `..`.
        has_name: bool,
    },
    Missing,
    /// It leads to where changes cannot be watched, or to another error.
    Unwatched,
}

impl Rights {
    pub fn of(tid: Pid, origins: &Origins) -> io::Result<Self> {
        let status = Fields::of(tid.0, "status")?;
        let words = |keys: &[&'static str]| keys.iter().flat_map(|key| status.words(key)).collect::<Vec<_>>();
        let are_alike = |keys| words(keys).windows(2).all(|pair| pair[0] == pair[1]);
        let label = procfs::read(tid.0, "attr/current").unwrap_or_default();
        // The owners in an answer are named as in that namespace.
        let namespace = Task::of(tid.0)?.read_link("ns/user")?;
        let is_plain = [&["Uid"][..], &["Gid"], &["CapPrm", "CapEff"]].into_iter().all(are_alike)
            && (status.number("Uid", 10) == 0 || status.number("CapEff", 16) == 0)
            && namespace == fs::read_link("/proc/self/ns/user")?
            && (is_unconfined(&label) || label == fs::read_to_string("/proc/self/attr/current").unwrap_or_default());
        let rest = format!("{} {label} {}", words(&["Uid", "Gid", "CapPrm"]).join(" "), namespace.display());
        Ok(Self { files: FileCredentials::of(tid.0)?, rest, root: origins.root.inode, is_plain })
    }

    pub fn fit(&self, origins: &Origins) -> bool {
        self.root == origins.root.inode
    }
}

/// By AppArmor, or by SELinux.
fn is_unconfined(label: &str) -> bool {
    label.trim_end() == "unconfined" || label.contains(":unconfined_t:")
}

impl Place {
    fn of(file: OwnedFd) -> io::Result<Self> {
        Ok(Self { inode: Inode::of(&file)?, file })
    }

    /// Fails rather than wait for a disk. The call then goes home, and the next that asks finds the name in memory.
    pub fn look_up(&self, name: &[u8]) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let open = |how| openat2(&self.file, name, flags, Mode::empty(), how);
        let found = Self::of(match open(ResolveFlags::CACHED) {
            // It has no disk, and so does not remember the names that it lacks.
            Err(Errno::AGAIN) if fstatfs(&self.file)?.f_type == libc::TMPFS_MAGIC => open(ResolveFlags::empty()),
            found => found,
        }?)?;
        // A long symbolic link has its text in a block of its own, and only following the link tells whether that is in memory.
        let has_block =
            found.inode.kind == FileType::Symlink && roam_os::task::cached_status(&found.file, "")?.stx_blocks > 0;
        let follow = || openat2(&self.file, name, flags - OFlags::NOFOLLOW, Mode::empty(), ResolveFlags::CACHED);
        if has_block && follow().err() == Some(Errno::AGAIN) { Err(Errno::AGAIN.into()) } else { Ok(found) }
    }

    fn copy(&self) -> io::Result<Self> {
        Ok(Self { file: self.file.try_clone()?, inode: self.inode })
    }

    pub fn lease(&self, watcher: &mut Watcher, aspect: Aspect) -> anyhow::Result<CacheLease> {
        watcher.lease(&self.file, &self.inode, aspect)
    }

    /// Of a symbolic link. Like following the link, this may set its time of last access.
    pub fn target(&self) -> io::Result<Vec<u8>> {
        Ok(readlinkat(&self.file, c"", Vec::new())?.into_bytes())
    }
}

impl Origins {
    pub fn of(process: &Task, tid: Pid) -> io::Result<Self> {
        let place = |name: &str| Place::of(process.follow(&format!("task/{tid}/{name}"))?.into());
        Ok(Self { root: place("root")?, folder: place("cwd")? })
    }

    /// As in a `LookupContext`.
    pub fn folder_id(&self) -> [u64; 3] {
        let Inode { mount, device, number, .. } = self.folder.inode;
        [mount, device, number]
    }

    /// The keeper's name for the working directory. It is the thread's too if a walk leads there.
    pub fn folder_name(&self) -> io::Result<Vec<u8>> {
        Ok(fs::read_link(roam_os::task::path_of(&self.folder.file))?.into_os_string().into_vec())
    }

    /// Fails if it is worth trying again later.
    pub fn walk(&self, watcher: &mut Watcher, path: &[u8], follows_link: bool) -> anyhow::Result<Walk> {
        anyhow::ensure!((1..=LONGEST_PATH).contains(&path.len()));
        let mut walk = Walk { leases: Vec::new(), end: End::Unwatched, has_followed_link: false };
        let (mut here, mut ahead, mut has_name) = (self.start_of(path).copy()?, steps(path), false);
        while let Some(name) = ahead.pop() {
            if walk.leases.len() >= MOST_STEPS || here.inode.kind != FileType::Directory {
                return Ok(walk);
            } else if name.is_empty() {
                continue;
            }
            let Ok(lease) = here.lease(watcher, Aspect::name(&name)) else { return Ok(walk) };
            walk.leases.push(lease);
            has_name = name != b"." && name != b"..";
            let is_above_root = name == b".." && here.inode == self.root.inode;
            let next = match here.look_up(if is_above_root { b"." } else { &name }) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Walk { end: End::Missing, ..walk }),
                found => found?,
            };
            if next.inode.kind != FileType::Symlink || !follows_link && ahead.is_empty() {
                here = next;
                continue;
            }
            let target = next.target()?;
            walk.has_followed_link = true;
            ahead.extend(steps(&target));
            if target.starts_with(b"/") {
                (here, has_name) = (self.root.copy()?, false);
            }
        }
        if watcher.atime(&here.inode).is_ok() {
            walk.end = End::Found { place: here, has_name };
        }
        Ok(walk)
    }

    /// Whether the kernel ends where the walk did. It refuses to follow some links, and too many.
    pub fn confirms(&self, walk: &Walk, path: &[u8], follows_link: bool) -> bool {
        if !walk.has_followed_link {
            return true;
        }
        let how = match () {
            () if path.starts_with(b"/") => ResolveFlags::IN_ROOT,
            () if self.has_own_root() => ResolveFlags::BENEATH,
            () => ResolveFlags::empty(),
        };
        let flags = OFlags::PATH | OFlags::CLOEXEC | if follows_link { OFlags::empty() } else { OFlags::NOFOLLOW };
        match (openat2(&self.start_of(path).file, path, flags, Mode::empty(), how), &walk.end) {
            (Ok(file), End::Found { place, .. }) => Inode::of(file).is_ok_and(|inode| inode == place.inode),
            (Err(Errno::NOENT), End::Missing) => true,
            _ => false,
        }
    }

    /// Whether its root is not the keeper's.
    pub fn has_own_root(&self) -> bool {
        roam_os::task::cached_status(rustix::fs::CWD, "/").ok().map(Inode::from) != Some(self.root.inode)
    }

    fn start_of(&self, path: &[u8]) -> &Place {
        if path.starts_with(b"/") { &self.root } else { &self.folder }
    }
}

/// The first step last. A slash at the end is an empty step, which asks only for a folder.
fn steps(path: &[u8]) -> Vec<Vec<u8>> {
    let names = path.rsplit(|byte| *byte == b'/').enumerate();
    names.filter(|(at, name)| *at == 0 || !name.is_empty()).map(|(_, name)| name.to_vec()).collect()
}
