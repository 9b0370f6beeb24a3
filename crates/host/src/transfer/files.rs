//! Copies of the files that bodies map, and room for the memory of those that are paged out.
//!
//! Those that every user at home may read are named by their contents, and shared by all the runners of a node. Nothing
//! on the disk is taken on trust: such a file is used only after its hash has been checked. Any other copy never has a
//! name, so the kernel frees it when the job's last use of it ends, however that happens.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use roam_abi::cpu::PAGE;
use roam_net::blob::{Blob, Place};
use roam_net::random_bytes;
use roam_os::disk::{self, DiskFile, DropLater};
use roam_os::task::reopen;
use roam_protocol::image::{Audience, FileId};
use roam_protocol::local::RunnerSpec;
use rustix::fs::{FallocateFlags, OFlags};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use super::fetcher::{Fetcher, is_relayed};
use super::holdings::Holdings;

const LIMIT_BYTES: u64 = 8 << 30;
/// Guests leave the owner this part of the disk, or this much if that is less.
const RESERVE_DIVISOR: u64 = 10;
const RESERVE_BYTES: u64 = 1 << 30;
/// Making room reads the whole folder, so it is done only once for so many bytes of small files.
const BATCH_BYTES: u64 = 256 << 10;
const MOST_KEPT_OPEN: u64 = 1024;

pub struct MappedFiles {
    /// The latest files first, for the job's later processes and its other hosts.
    kept: RefCell<VecDeque<Arc<Blob>>>,
    folder: DropLater<Arc<Mutex<Folder>>>,
}

/// All that needs the disk. It is used only on the disk's thread.
struct Folder {
    path: PathBuf,
    /// For the memory of bodies, if `path` is itself in memory.
    spare_path: PathBuf,
    holdings: Holdings,
    /// What is left of `BATCH_BYTES`.
    batch_bytes: u64,
}

impl MappedFiles {
    /// The administrator's folder may be open to all, so the files go in one below it.
    pub fn new(spec: &RunnerSpec) -> Self {
        let (path, spare_path) = (spec.cache.join("files"), spec.state.join("pages"));
        let folder = Folder { path, spare_path, holdings: Holdings::new(spec), batch_bytes: 0 };
        Self { kept: RefCell::default(), folder: DropLater::new(Arc::new(Mutex::new(folder))) }
    }

    /// Opens the file for reading, fetching it if need be. One caller at a time for each file.
    pub async fn open(&self, fetcher: &Fetcher, id: FileId) -> anyhow::Result<DiskFile> {
        let blob = match self.take_kept(id) {
            Some(blob) => blob,
            None => {
                // Counted first, so that fetches which run side by side do not count on the same share.
                let counted = self.in_folder(move |folder| folder.holdings.add(id)).await;
                let is_new = counted.context("counting its user's files")?;
                let obtained = self.obtain(fetcher, id).await;
                if is_new && obtained.is_err() {
                    self.in_folder(move |folder| folder.holdings.remove(id)).await?;
                }
                obtained.context("fetching a file that it maps")?
            }
        };
        let source = blob.clone();
        let read_only = disk::run(move || open_for_guests(source.file())).await?;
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
    pub async fn create_page_file(&self) -> anyhow::Result<DiskFile> {
        self.in_folder(|folder| Ok(DiskFile::new(create_private(folder.for_pages()?)?))).await
    }

    /// Counts such a file against its user's share of the disk with `all_bytes`, of which `new_bytes` are about to be written.
    pub async fn grow_page_file(&self, name: &str, all_bytes: u64, new_bytes: u64) -> anyhow::Result<()> {
        let name = name.to_owned();
        let grow = move |folder: &mut Folder| {
            folder.holdings.set(&name, all_bytes)?;
            make_room(folder.for_pages()?, new_bytes, folder.holdings.users_bytes()?)
        };
        self.in_folder(grow).await
    }

    /// A file without a name, for chunks of input.
    pub async fn create_shelf(&self) -> anyhow::Result<DiskFile> {
        self.in_folder(|folder| make(&folder.path).and_then(|()| Ok(DiskFile::new(create_private(&folder.path)?))))
            .await
    }

    /// As `grow_page_file`. A job can do without it, so twice its size is left for files that a job cannot do without.
    pub async fn grow_shelf(&self, name: &str, all_bytes: u64, new_bytes: u64) -> anyhow::Result<()> {
        let name = name.to_owned();
        let grow = move |folder: &mut Folder| {
            folder.holdings.set(&name, all_bytes)?;
            make_room(&folder.path, new_bytes, folder.holdings.users_bytes()? + 2 * all_bytes)
                .inspect_err(|_| drop(folder.holdings.set(&name, all_bytes - new_bytes)))
        };
        self.in_folder(grow).await
    }

    /// If this fails, the file counts as it did until the link ends.
    pub fn shrink_page_file(&self, name: &str, bytes: u64) {
        let (folder, name) = (self.folder.clone(), name.to_owned());
        disk::post(move || drop(folder.lock().expect("never poisoned").holdings.set(&name, bytes)));
    }

    async fn in_folder<T: Send + 'static>(&self, work: impl FnOnce(&mut Folder) -> T + Send + 'static) -> T {
        let folder = self.folder.clone();
        disk::run(move || work(&mut folder.lock().expect("never poisoned"))).await
    }

    fn take_kept(&self, id: FileId) -> Option<Arc<Blob>> {
        let mut kept = self.kept.borrow_mut();
        kept.iter().position(|blob| blob.id == id).and_then(|at| kept.remove(at))
    }

    async fn obtain(&self, fetcher: &Fetcher, id: FileId) -> anyhow::Result<Arc<Blob>> {
        let path = self.in_folder(move |folder| make(&folder.path).map(|()| folder.path.join(id.to_string()))).await?;
        if id.audience != Audience::Everyone {
            return self.fetch(fetcher, id, |folder| create_private(&folder.path)).await;
        }
        if let Ok(blob) = check(&path, id).await {
            return Ok(Arc::new(blob));
        }
        // The hash is only a home's claim, which other fetches may share. So each has a new file that no other can write.
        let partial = path.with_extension(u128::from_le_bytes(random_bytes()).to_string());
        let new = partial.clone();
        let create = move |_: &Folder| File::options().read(true).write(true).create_new(true).mode(0o600).open(new);
        let (fetched, name) = (self.fetch(fetcher, id, create).await, path.clone());
        let publish = move || {
            let blob = fetched.inspect_err(|_| drop(fs::remove_file(&partial)))?;
            fs::rename(&partial, &name)?;
            // Only the file that was written has been checked, and the name may lead to another by now.
            anyhow::Ok((identity(fs::metadata(&name)?) == identity(blob.file().metadata()?)).then_some(blob))
        };
        match disk::run(publish).await? {
            Some(blob) => Ok(blob),
            None => Ok(Arc::new(check(&path, id).await?)),
        }
    }

    async fn fetch(
        &self,
        fetcher: &Fetcher,
        id: FileId,
        create: impl FnOnce(&Folder) -> io::Result<File> + Send + 'static,
    ) -> anyhow::Result<Arc<Blob>> {
        let file = self.in_folder(move |folder| folder.allocate(id.len, create)).await?;
        let blob = Arc::new(Blob::empty(id, Place::file(file, id.len))?);
        fetcher.fill(&blob).await?;
        Ok(blob)
    }
}

impl Folder {
    /// Where the memory of bodies goes.
    fn for_pages(&self) -> anyhow::Result<&Path> {
        const IN_MEMORY: [i64; 2] = [libc::TMPFS_MAGIC, 0x8584_58f6];
        for path in [&self.path, &self.spare_path] {
            make(path)?;
            if !IN_MEMORY.contains(&rustix::fs::statfs(path)?.f_type) {
                return Ok(path);
            }
        }
        bail!("{} and {} are themselves in memory", self.path.display(), self.spare_path.display())
    }

    fn allocate(&mut self, len: u64, create: impl FnOnce(&Self) -> io::Result<File>) -> anyhow::Result<DiskFile> {
        if let Some(left) = std::mem::take(&mut self.batch_bytes).checked_sub(len.max(PAGE)) {
            self.batch_bytes = left;
        } else {
            make_room(&self.path, len, self.holdings.users_bytes()?)?;
            self.batch_bytes = BATCH_BYTES;
        }
        let file = create(self)?;
        // Taken at once, so that fetches which run side by side do not count on the same room.
        match rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, len.max(1)) {
            Ok(()) | Err(Errno::OPNOTSUPP) => file.set_len(len)?,
            Err(error) => return Err(error.into()),
        }
        Ok(DiskFile::new(file))
    }
}

/// The names in such a folder would tell the host's users what others run.
fn make(folder: &Path) -> anyhow::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let status = fs::symlink_metadata(folder)?;
    let is_closed = status.uid() == rustix::process::geteuid().as_raw() && status.mode() & 0o077 == 0;
    ensure!(is_closed, "{} is open to others than root; remove it", folder.display());
    Ok(())
}

fn create_private(folder: &Path) -> io::Result<File> {
    let file = tempfile::tempfile_in(folder)?;
    file.set_permissions(Permissions::from_mode(0o600)).map(|()| file)
}

/// A read-only descriptor of the same file. This can wait for the disk.
pub fn open_for_guests(file: &File) -> io::Result<DiskFile> {
    // `mmap` would note the access while it holds the lock on the body's mappings, which the runner's own thread needs.
    let read_only = reopen(file, OFlags::RDONLY | OFlags::NOATIME).or_else(|_| reopen(file, OFlags::RDONLY))?;
    // It lasts as long as any descriptor or mapping of this, and tells all runners that removing the file frees nothing.
    let _ = read_only.try_lock_shared();
    Ok(DiskFile::new(read_only))
}

fn identity(status: fs::Metadata) -> (u64, u64) {
    (status.dev(), status.ino())
}

async fn check(path: &Path, id: FileId) -> io::Result<Blob> {
    let path = path.to_owned();
    tokio::task::spawn_blocking(move || open_if_intact(&path, id)).await?
}

fn open_if_intact(path: &Path, id: FileId) -> io::Result<Blob> {
    let file = File::open(path)?;
    let len = file.metadata()?.len();
    let blob = Blob::of(Place::file(DiskFile::new(file), len), Audience::Everyone)?;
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
