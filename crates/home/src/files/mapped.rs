//! The file behind one of a process's mappings, found without asking its server.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use roam_os::disk::HeldFile;
use roam_os::maps::Region;
use roam_os::private_mounts;
use roam_os::task::path_of;
use roam_os::tracee::Tracee;
use rustix::fs::{AtFlags, FileType, OFlags, Statx, StatxFlags, makedev, statx};

use super::server::{FileServer, FileServers};

/// A file that changed more recently than this may change again without its times showing it.
pub const SETTLED_S: i64 = 2;

#[derive(Clone)]
pub struct Mapped {
    /// Open with `O_PATH`, which gives no rights to it. Closing that asks no server.
    pub place: Arc<HeldFile>,
    pub server: Arc<FileServer>,
    pub identity: Identity,
}

/// Tells one file from another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity {
    device: u64,
    pub inode: u64,
}

/// A file's status. Two that are equal and settled are of the same bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Version {
    identity: Identity,
    pub len: u64,
    changed: (i64, u32),
    /// Unlike `changed`, this is left alone by `unlink` and `chmod`.
    pub modified: (i64, u32),
    mode: u32,
    owner: u32,
}

impl Mapped {
    pub fn behind(servers: &FileServers, thread: &Tracee, region: &Region) -> io::Result<Self> {
        let place = thread.task()?.mapped_file(&region.range)?;
        let identity = Identity::of(&place)?;
        Ok(Self { place: Arc::new(File::from(place).into()), server: servers.of(identity.device), identity })
    }

    pub fn name(&self) -> PathBuf {
        std::fs::read_link(path_of(&self.place)).unwrap_or_default()
    }

    /// NFS gives a deleted file that is in use a hidden name.
    pub fn is_deleted(&self) -> bool {
        let name = self.name();
        let name = name.file_name().unwrap_or_default().as_encoded_bytes();
        name.ends_with(b" (deleted)") || name.starts_with(b".nfs")
    }

    pub fn is_memfd(&self) -> bool {
        self.name().as_os_str().as_encoded_bytes().starts_with(b"/memfd:")
    }

    /// If it is shared memory, and so has no disk behind it: how much of it has no page yet.
    pub fn unfilled_memory_bytes(&self) -> Option<u64> {
        const BLOCK_BYTES: u64 = 512;
        let name = self.name();
        let is_named = |start: &&str| name.as_os_str().as_encoded_bytes().starts_with(start.as_bytes());
        ["/dev/zero ", "/dev/shm/", "/memfd:", "/SYSV"].iter().find(|start| is_named(start))?;
        let (flags, wanted) = (AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE | StatxFlags::BLOCKS);
        let status = statx(&**self.place, "", flags, wanted).ok()?;
        Some(status.stx_size.saturating_sub(status.stx_blocks * BLOCK_BYTES))
    }

    /// Opens it on a thread of its server, for `work`.
    pub async fn with_open<T: Send + 'static>(
        &self,
        work: impl FnOnce(File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.clone();
        self.server.run(move || work(file.open()?)).await
    }

    /// For use on a thread of its server.
    pub fn open(&self) -> io::Result<File> {
        // Without `O_NONBLOCK`, a lease on the file would keep this waiting for its holder.
        private_mounts::reopen(&self.place, OFlags::RDONLY | OFlags::NONBLOCK)
    }

    /// `None` if only the file's server can say.
    pub fn local_version(&self) -> Option<Version> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        self.server.is_local().then(|| statx(&self.place, "", how, StatxFlags::BASIC_STATS).ok().map(Version::of))?
    }

    pub async fn version(&self) -> io::Result<Version> {
        if let Some(version) = self.local_version() {
            return Ok(version);
        }
        let Self { place, server, .. } = self.clone();
        let asking = self.server.run(move || {
            server.learn_kind(&place);
            private_mounts::status(&place).map(Version::of)
        });
        self.server.unless_stalled(0, asking).await
    }

    /// Whether a shared mapping of it can be a copy. Installed files are replaced by renaming, never rewritten.
    pub fn is_constant(&self, version: &Version) -> bool {
        self.name().starts_with("/usr") && version.owner == 0 && version.mode & 0o022 == 0 && version.is_settled()
    }
}

impl Version {
    fn of(status: Statx) -> Self {
        Self {
            identity: Identity { device: makedev(status.stx_dev_major, status.stx_dev_minor), inode: status.stx_ino },
            len: status.stx_size,
            changed: (status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec),
            modified: (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec),
            mode: status.stx_mode.into(),
            owner: status.stx_uid,
        }
    }

    pub fn is_file(&self) -> bool {
        FileType::from_raw_mode(self.mode) == FileType::RegularFile
    }

    pub fn is_settled(&self) -> bool {
        self.was_settled_at(SystemTime::now())
    }

    pub fn was_settled_at(&self, time: SystemTime) -> bool {
        time.duration_since(SystemTime::UNIX_EPOCH).is_ok_and(|it| it.as_secs() as i64 - self.changed.0 > SETTLED_S)
    }
}

impl Identity {
    pub fn of(file: impl AsFd) -> io::Result<Self> {
        private_mounts::identity(file).map(|(device, inode)| Self { device, inode })
    }
}
