//! Copies of the files that bodies map, and room for the memory of those that are paged out.
//!
//! Those that every user at home may read are named by their contents, and shared by all the runners of a node. Nothing
//! on the disk is taken on trust: such a file is used only after its hash has been checked. Any other copy never has a
//! name, so the kernel frees it when the job's last use of it ends, however that happens.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use roam_abi::cpu::PAGE;
use roam_net::blob::{Blob, Place};
use roam_net::random_bytes;
use roam_protocol::image::{Audience, FileId};
use roam_protocol::local::RunnerSpec;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use super::fetcher::{Fetcher, is_relayed};
use super::holdings::Holdings;

const LIMIT_BYTES: u64 = 8 << 30;
/// Guests leave the owner this part of the disk, or this much if that is less.
const RESERVE_DIVISOR: u64 = 10;
const RESERVE_BYTES: u64 = 1 << 30;
/// Smaller files are checked sooner than a thread is woken.
const SMALL_BYTES: u64 = 256 << 10;
/// Making room reads the whole folder, so it is done only once for so many bytes of small files.
const BATCH_BYTES: u64 = 256 << 10;
const MOST_KEPT_OPEN: u64 = 1024;

pub struct MappedFiles {
    folder: PathBuf,
    /// The latest files first, for the job's later processes and its other hosts.
    kept: RefCell<VecDeque<Arc<Blob>>>,
    holdings: Holdings,
    /// What is left of `BATCH_BYTES`.
    batch_bytes: Cell<u64>,
}

impl MappedFiles {
    /// The administrator's folder may be open to all, so the files go in one below it.
    pub fn new(spec: &RunnerSpec) -> Self {
        let (kept, batch_bytes) = Default::default();
        Self { folder: spec.cache.join("files"), kept, holdings: Holdings::new(spec), batch_bytes }
    }

    /// Opens the file for reading, fetching it if need be. One caller at a time for each file.
    pub async fn open(&self, fetcher: &Fetcher, id: FileId) -> anyhow::Result<File> {
        let blob = match self.take_kept(id) {
            Some(blob) => blob,
            None => {
                // Counted first, so that fetches which run side by side do not count on the same share.
                let is_new = self.holdings.add(id).context("counting its user's files")?;
                let obtained = self.obtain(fetcher, id).await;
                if is_new && obtained.is_err() {
                    self.holdings.remove(id)?;
                }
                obtained.context("fetching a file that it maps")?
            }
        };
        let read_only = File::open(format!("/proc/self/fd/{}", blob.file().as_raw_fd()))?;
        // It lasts as long as any descriptor or mapping of this, and tells all runners that removing the file frees nothing.
        let _ = read_only.try_lock_shared();
        if is_relayed(&blob) || id.audience != Audience::Everyone {
            let mut kept = self.kept.borrow_mut();
            fetcher.offer(&blob);
            kept.push_front(blob);
            // The rest of the runner's descriptors are for its bodies, which could otherwise not even leave.
            let most = getrlimit(Resource::Nofile).current.map_or(MOST_KEPT_OPEN, |all| MOST_KEPT_OPEN.min(all / 4));
            (kept.len() as u64 > most).then(|| kept.pop_back().inspect(|oldest| fetcher.withdraw(oldest)));
        }
        Ok(read_only)
    }

    /// A file without a name, for the memory of a body.
    pub fn create_page_file(&self) -> anyhow::Result<File> {
        const IN_MEMORY: [i64; 2] = [libc::TMPFS_MAGIC, 0x8584_58f6];
        self.make_folder()?;
        let is_disk = !IN_MEMORY.contains(&rustix::fs::statfs(&self.folder)?.f_type);
        ensure!(is_disk, "{} is itself in memory", self.folder.display());
        Ok(self.create_private()?)
    }

    /// Such a file counts against its user's share of the disk, with the size that was last given under its name.
    pub fn count_page_file(&self, name: &str, bytes: u64) -> io::Result<()> {
        self.holdings.set(name, bytes)
    }

    /// For bytes that have been counted, and are about to be written.
    pub fn make_room_for_pages(&self, bytes: u64) -> anyhow::Result<()> {
        make_room(&self.folder, bytes, self.holdings.users_bytes()?)
    }

    fn create_private(&self) -> io::Result<File> {
        let file = tempfile::tempfile_in(&self.folder)?;
        file.set_permissions(Permissions::from_mode(0o600)).map(|()| file)
    }

    fn take_kept(&self, id: FileId) -> Option<Arc<Blob>> {
        let mut kept = self.kept.borrow_mut();
        kept.iter().position(|blob| blob.id == id).and_then(|at| kept.remove(at))
    }

    async fn obtain(&self, fetcher: &Fetcher, id: FileId) -> anyhow::Result<Arc<Blob>> {
        self.make_folder()?;
        if id.audience != Audience::Everyone {
            return self.fetch(fetcher, id, || self.create_private()).await;
        }
        let path = self.folder.join(id.to_string());
        if let Ok(blob) = check(&path, id).await {
            return Ok(Arc::new(blob));
        }
        // The hash is only a home's claim, which other fetches may share. So each has a new file that no other can write.
        let partial = path.with_extension(u128::from_le_bytes(random_bytes()).to_string());
        let create = || File::options().read(true).write(true).create_new(true).mode(0o600).open(&partial);
        let blob = self.fetch(fetcher, id, create).await.inspect_err(|_| drop(fs::remove_file(&partial)))?;
        fs::rename(&partial, &path)?;
        // Only the file that was written has been checked, and the name may lead to another by now.
        let is_same = identity(fs::metadata(&path)?) == identity(blob.file().metadata()?);
        Ok(if is_same { blob } else { Arc::new(check(&path, id).await?) })
    }

    async fn fetch(
        &self,
        fetcher: &Fetcher,
        id: FileId,
        create: impl FnOnce() -> io::Result<File>,
    ) -> anyhow::Result<Arc<Blob>> {
        if let Some(left) = self.batch_bytes.take().checked_sub(id.len.max(PAGE)) {
            self.batch_bytes.set(left);
        } else {
            make_room(&self.folder, id.len, self.holdings.users_bytes()?)?;
            self.batch_bytes.set(BATCH_BYTES);
        }
        let file = create()?;
        // Taken at once, so that fetches which run side by side do not count on the same room.
        match rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, id.len.max(1)) {
            Ok(()) | Err(Errno::OPNOTSUPP) => file.set_len(id.len)?,
            Err(error) => return Err(error.into()),
        }
        let blob = Arc::new(Blob::empty(id, Place::file(file, id.len))?);
        fetcher.fill(&blob).await?;
        Ok(blob)
    }

    /// The names in it would tell the host's users what others run.
    fn make_folder(&self) -> anyhow::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let status = fs::symlink_metadata(&self.folder)?;
        let is_closed = status.uid() == rustix::process::geteuid().as_raw() && status.mode() & 0o077 == 0;
        ensure!(is_closed, "{} is open to others than root; remove it", self.folder.display());
        Ok(())
    }
}

fn identity(status: fs::Metadata) -> (u64, u64) {
    (status.dev(), status.ino())
}

async fn check(path: &Path, id: FileId) -> io::Result<Blob> {
    let path = path.to_owned();
    let open = move || open_if_intact(&path, id);
    if id.len <= SMALL_BYTES { open() } else { tokio::task::spawn_blocking(open).await? }
}

fn open_if_intact(path: &Path, id: FileId) -> io::Result<Blob> {
    let file = File::open(path)?;
    let len = file.metadata()?.len();
    let blob = Blob::of(Place::file(file, len), Audience::Everyone)?;
    if blob.id != id {
        return Err(io::ErrorKind::InvalidData.into());
    }
    blob.file().set_modified(SystemTime::now())?;
    Ok(blob)
}

/// Removes the unused files that were used longest ago.
///
/// As much must stay free as the user will then hold. So one user gets half at most, and the next half of the rest.
fn make_room(folder: &Path, bytes: u64, users_bytes: u64) -> anyhow::Result<()> {
    ensure!(bytes <= LIMIT_BYTES, "it is larger than a host's cache");
    let fits = |spare_bytes: u64, freed_bytes: u64| {
        let disk = rustix::fs::statvfs(folder)?;
        let reserve_bytes = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / RESERVE_DIVISOR);
        io::Result::Ok(disk.f_bavail * disk.f_frsize + freed_bytes >= spare_bytes.saturating_add(reserve_bytes + bytes))
    };
    let check = |freed_bytes| {
        ensure!(fits(0, freed_bytes)?, "the disk with {} is nearly full", folder.display());
        ensure!(
            fits(users_bytes, freed_bytes)?,
            "its user's files would take more than half of the room for {}",
            folder.display()
        );
        Ok(())
    };
    let describe =
        |entry: fs::DirEntry| entry.metadata().ok().map(|status| (status.mtime(), status.len(), entry.path()));
    let mut files: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().filter_map(describe).collect();
    files.sort_unstable();
    let mut total = bytes + files.iter().map(|(_, len, _)| len).sum::<u64>();
    // A partial file that was written to lately belongs to a fetch that is under way.
    let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_secs() as i64);
    files.retain(|(written_s, _, path)| path.extension().is_none() || now_s - written_s > 600);
    if total <= LIMIT_BYTES && fits(users_bytes, 0)? {
        return Ok(());
    }
    files.retain(|(_, _, path)| File::open(path).is_ok_and(|file| file.try_lock().is_ok()));
    // A file that will be refused anyway must not cost others their copies.
    check(files.iter().map(|(_, len, _)| len).sum())?;
    for (_, len, path) in files {
        if total <= LIMIT_BYTES && fits(users_bytes, 0)? {
            break;
        } else if fs::remove_file(path).is_ok() {
            total -= len;
        }
    }
    check(0)
}
