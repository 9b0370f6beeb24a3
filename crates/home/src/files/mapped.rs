//! The file behind one of a process's mappings, found without asking its server.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use roam_os::disk::HeldFile;
use roam_os::maps::Region;
use roam_os::task::{path_of, reopen};
use roam_os::tracee::Tracee;
use roam_os::writers::Gauge;
use roam_os::{private_mounts, room, writers};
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
    /// Whether its name is that of a shared library.
    is_library: bool,
    /// Whether it was among the software under /usr when it was found.
    is_installed: bool,
}

/// Tells one file from another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity {
    pub device: u64,
    pub inode: u64,
}

/// A file's status. Two that are equal and settled are of the same bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Version {
    pub identity: Identity,
    pub len: u64,
    changed: (i64, u32),
    modified: (i64, u32),
    mode: u32,
    owner: u32,
    links: u32,
}

/// The part of a version that a write changes, and that `unlink` and `chmod` leave alone.
#[derive(Clone, Copy, PartialEq)]
pub struct Stamp {
    pub len: u64,
    modified: (i64, u32),
}

pub fn is_shared_memory(name: &Path) -> bool {
    let name = name.as_os_str().as_encoded_bytes();
    ["/dev/zero ", "/dev/shm/", "/memfd:", "/SYSV"].iter().any(|start| name.starts_with(start.as_bytes()))
}

impl Mapped {
    pub fn behind(servers: &FileServers, thread: &Tracee, region: &Region) -> io::Result<Self> {
        let place = File::from(thread.task()?.mapped_file(&region.range)?);
        Self::at(servers, place, Some(region.name.clone()).filter(|name| !name.is_empty()))
    }

    /// For a file that the keeper has open for reading, and that a process is about to map.
    pub fn of_input(servers: &FileServers, file: &File) -> io::Result<Self> {
        Self::at(servers, reopen(file, OFlags::PATH)?, None)
    }

    fn at(servers: &FileServers, place: File, name: Option<String>) -> io::Result<Self> {
        let place = Arc::new(HeldFile::from(place));
        let look_up = || std::fs::read_link(path_of(&place)).map(|name| name.to_string_lossy().into_owned());
        let (identity, name) = (Identity::of(&place)?, name.map_or_else(look_up, Ok)?);
        let is_library = name.ends_with(".so") || name.contains(".so.");
        let folders: &[_] = if is_library { &["/usr/"] } else { &["/usr/lib", "/usr/bin/", "/usr/sbin/"] };
        let is_installed = folders.iter().any(|folder| name.starts_with(folder));
        Ok(Self { place, server: servers.of(identity.device), identity, is_library, is_installed })
    }

    pub fn is_code(&self, version: &Version) -> bool {
        self.is_library || version.mode & 0o111 != 0 || self.is_constant(version)
    }

    /// Whether it is of the kind that programs map by the dozen as they start.
    pub fn is_software(&self) -> bool {
        self.is_library || room::is_installed(&*self.place)
    }

    /// Whether it is on a server, and neither a library nor a running program. A process has hundreds of those, so they
    /// are looked at only when there is a sign of a change.
    pub fn is_served_data(&self) -> bool {
        !self.server.is_local() && !self.is_library && !writers::count(self.place.as_fd()).is_ok_and(|count| count < 0)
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

    /// Whether a write could fail for want of its room, if it were deleted and the keeper still held it.
    pub fn is_in_the_way(&self) -> bool {
        self.server.is_local() && !room::may_hold(&*self.place)
    }

    pub fn is_memfd(&self) -> bool {
        self.name().as_os_str().as_encoded_bytes().starts_with(b"/memfd:")
    }

    /// If it is shared memory, and so has no disk behind it: how much of it has no page yet.
    pub fn unfilled_memory_bytes(&self) -> Option<u64> {
        is_shared_memory(&self.name()).then(|| self.hole_bytes())?
    }

    /// Whether the first touch of a mapped page can take room that is short, as that of a hole does on a small tmpfs.
    pub fn grows_by_faults(&self) -> bool {
        self.server.hides_mapped_writes()
            && !self.is_memfd()
            && self.hole_bytes().is_some_and(|bytes| bytes > 0)
            && self.is_in_the_way()
    }

    fn hole_bytes(&self) -> Option<u64> {
        const BLOCK_BYTES: u64 = 512;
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
        let open = |flags| private_mounts::reopen(&self.place, OFlags::RDONLY | OFlags::NONBLOCK | flags);
        // The process's `mmap` has set the time of last access, unless it has that flag. Only a file's owner may ask for it.
        match open(OFlags::NOATIME) {
            Err(error) if error.raw_os_error() == Some(libc::EPERM) => open(OFlags::empty()),
            opened => opened,
        }
    }

    /// What home's kernel last knew. `None` on a FUSE mount that refuses the keeper.
    pub fn cached_version(&self) -> Option<Version> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        statx(&self.place, "", how, StatxFlags::BASIC_STATS).ok().map(Version::of)
    }

    /// As `cached_version`, but with BPF on any mount.
    pub fn cached_stamp(&self) -> Option<Stamp> {
        self.cached_version().filter(Version::is_file).map(|version| version.stamp()).or_else(|| {
            let readings = Gauge::read_all(&Gauge::of_stamp(self.place.as_fd()).ok()?).ok()?;
            let [len, seconds, nanoseconds] = readings.try_into().ok()?;
            Some(Stamp { len, modified: (seconds as i64, nanoseconds as u32) })
        })
    }

    /// `None` if only the file's server can say.
    pub fn local_version(&self) -> Option<Version> {
        self.server.is_local().then(|| self.cached_version())?
    }

    /// As `stat` gives it.
    pub async fn version(&self) -> io::Result<Version> {
        match self.local_version() {
            Some(version) => Ok(version),
            None => self.ask_for_version(AtFlags::empty()).await,
        }
    }

    /// Past any cache of home's.
    pub async fn servers_version(&self) -> io::Result<Version> {
        self.ask_for_version(AtFlags::STATX_FORCE_SYNC).await
    }

    async fn ask_for_version(&self, how: AtFlags) -> io::Result<Version> {
        let Self { place, server, .. } = self.clone();
        let asking = self.server.run(move || {
            server.learn_kind(&place);
            private_mounts::status(&place, how).map(Version::of)
        });
        self.server.unless_stalled(0, asking).await
    }

    /// Whether a shared mapping of it can be a copy. Installed files are replaced by renaming, never rewritten.
    pub fn is_constant(&self, version: &Version) -> bool {
        self.is_installed && version.owner == 0 && version.mode & 0o022 == 0 && version.is_settled()
    }
}

impl Version {
    pub fn of(status: Statx) -> Self {
        Self {
            identity: Identity { device: makedev(status.stx_dev_major, status.stx_dev_minor), inode: status.stx_ino },
            len: status.stx_size,
            changed: (status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec),
            modified: (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec),
            mode: status.stx_mode.into(),
            owner: status.stx_uid,
            links: status.stx_nlink,
        }
    }

    pub fn is_of_same_file(&self, other: &Self) -> bool {
        self.identity == other.identity
    }

    /// A newer time of change needs an explanation, since a new file can get an old one's inode, length and time of writing.
    pub fn has_same_bytes(&self, other: &Self) -> bool {
        let is_explained = (self.mode, self.owner, self.links) != (other.mode, other.owner, other.links);
        self.is_of_same_file(other) && self.stamp() == other.stamp() && (self.changed == other.changed || is_explained)
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { len: self.len, modified: self.modified }
    }

    /// Until then a write may leave its times as they are, since before Linux 6.13 those count in ticks.
    pub fn rest_of_tick(&self) -> Option<Duration> {
        const LONGEST_TICK: Duration = Duration::from_millis(10);
        let modified = Duration::new(self.modified.0.try_into().ok()?, self.modified.1);
        LONGEST_TICK.checked_sub(SystemTime::UNIX_EPOCH.elapsed().ok()?.checked_sub(modified)?)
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
