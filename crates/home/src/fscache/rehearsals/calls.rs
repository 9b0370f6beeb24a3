//! Makes one rehearsed call, on a thread that may wait for a server and has the process's credentials.

use std::fs::{self, File};
use std::io::{Read, Seek};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use roam_os::file_facts;
use roam_os::task::path_of;
use roam_os::writers::inspect;
use roam_protocol::leased_view::{Topic, Want, first_bytes};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, ResolveFlags, StatxFlags, openat2, readlinkat, statx};
use rustix::io::Errno;

use crate::files::mapped::Version;
use crate::fscache::files::{LONGEST_LISTING_BYTES, Status, status_of};
use crate::fscache::mounts::{Inode, Mounts, Unwatched};

/// Where the process's paths begin. Its root is the keeper's.
pub struct Stage {
    pub folder: OwnedFd,
    pub mounts: Arc<Mounts>,
    pub may_open: bool,
}

pub enum Outcome {
    /// The call's result, and what it writes to its one buffer.
    Answer(i64, Vec<u8>),
    Opened(Box<Opened>),
}

pub struct Opened {
    pub file: File,
    pub status: Status,
    pub version: Version,
    /// A file's first, or a folder's listing.
    pub bytes: Vec<u8>,
}

fn failure(errno: Errno) -> Outcome {
    Outcome::Answer(-i64::from(errno.raw_os_error()), Vec::new())
}

impl Stage {
    /// Fails if the deputy has to make it.
    pub fn make(&self, topic: &Topic) -> anyhow::Result<Outcome> {
        let &Topic::Path { ref path, follows_link, want } = topic else { bail!("it has no path") };
        ensure!(want != Want::Open || self.may_open);
        let place = match self.find(path, follows_link) {
            Err(Errno::NOENT) => return self.check_missing(path).map(|()| failure(Errno::NOENT)),
            found => found?,
        };
        let (inode, mount) = self.examine(&place)?;
        Ok(match want {
            Want::Status => Outcome::Answer(0, status_of(&place)?.map(u64::to_le_bytes).concat()),
            Want::ExtendedStatus(mask) => Outcome::Answer(0, file_facts::extended_status(&place, mask)?),
            Want::Access(mode) => refusal(&place, mode)?.map_or(Outcome::Answer(0, Vec::new()), failure),
            Want::Target if inode.kind != FileType::Symlink => failure(Errno::INVAL),
            Want::Target => {
                let target = readlinkat(&place, c"", Vec::new())?.into_bytes();
                Outcome::Answer(target.len() as i64, target)
            }
            Want::Open => {
                // A host takes it that what it has opened can be mapped.
                ensure!(mount.may_execute && follows_link && self.is_installed(&place, inode)?);
                Outcome::Opened(self.open(path, inode, mount)?.into())
            }
        })
    }

    /// By its name, as NFS needs it to see another client's changes.
    fn open(&self, path: &[u8], inode: Inode, mount: Unwatched) -> anyhow::Result<Opened> {
        let kind = if inode.is_file() { OFlags::NOCTTY } else { OFlags::DIRECTORY };
        let mut file = File::from(self.resolve(path, OFlags::RDONLY | OFlags::NONBLOCK | kind)?);
        ensure!(Inode::of(&file)? == inode, "it has just been replaced");
        let (status, mut bytes) = (status_of(&file)?, Vec::new());
        let cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let (version, len) = (Version::of(statx(&file, "", cached, StatxFlags::BASIC_STATS)?), status[6]);
        if inode.is_file() {
            ensure!(!mount.is_fuse || inspect::fuse_uses_cache(file.as_fd()), "its daemon wants to see each read");
            let asked = first_bytes(len) + u64::from(first_bytes(len) == len);
            bytes.reserve_exact(asked as usize);
            ensure!((&file).take(asked).read_to_end(&mut bytes)? as u64 == first_bytes(len), "it has another length");
        } else {
            bytes = file_facts::listing(&file, LONGEST_LISTING_BYTES)?;
        }
        file.rewind()?;
        Ok(Opened { file, status, version, bytes })
    }

    /// Whether the user cannot delete it. A server would keep it under a hidden name for the keeper, and its folder could not be removed.
    fn is_installed(&self, place: &OwnedFd, inode: Inode) -> anyhow::Result<bool> {
        let folder = match inode.kind {
            FileType::Directory => place,
            FileType::RegularFile => {
                let name = fs::read_link(path_of(place))?;
                &self.find(name.parent().context("it is in no folder")?.as_os_str().as_bytes(), false)?
            }
            _ => return Ok(false),
        };
        Ok(refusal(folder, libc::W_OK as u32)?.is_some())
    }

    /// Fails unless it is a server's folder that lacks the name. What `/proc` lacks for the keeper, it may have for the process.
    fn check_missing(&self, mut path: &[u8]) -> anyhow::Result<()> {
        ensure!(
            self.find(path, false).is_err_and(|errno| errno == Errno::NOENT),
            "it is a link, which may lead anywhere"
        );
        loop {
            ensure!(path != b"." && path != b"/");
            path = path.iter().rposition(|byte| *byte == b'/').map_or(b".", |slash| &path[..slash.max(1)]);
            let place = match self.find(path, false) {
                Err(Errno::NOENT) => continue,
                Ok(link) if Inode::of(&link)?.kind == FileType::Symlink => self.find(path, true)?,
                found => found?,
            };
            return self.examine(&place).map(drop);
        }
    }

    fn examine(&self, place: &OwnedFd) -> anyhow::Result<(Inode, Unwatched)> {
        let inode = Inode::of(place)?;
        Ok((inode, self.mounts.unwatched(&inode).context("it is on no server")?))
    }

    fn find(&self, path: &[u8], follows_link: bool) -> rustix::io::Result<OwnedFd> {
        self.resolve(path, OFlags::PATH | if follows_link { OFlags::empty() } else { OFlags::NOFOLLOW })
    }

    fn resolve(&self, path: &[u8], flags: OFlags) -> rustix::io::Result<OwnedFd> {
        openat2(&self.folder, path, flags | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::NO_MAGICLINKS)
    }
}

/// As by `access`.
fn refusal(place: &OwnedFd, mode: u32) -> std::io::Result<Option<Errno>> {
    let Err(error) = file_facts::access(place, mode) else { return Ok(None) };
    Errno::from_io_error(&error).filter(|errno| [Errno::ACCESS, Errno::ROFS].contains(errno)).map(Some).ok_or(error)
}
