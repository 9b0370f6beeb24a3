//! Copies of the files that bodies map, named by their contents and shared by all the runners of a node.
//!
//! Nothing on the disk is taken on trust: a file is used only after its hash has been checked.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use roam_net::stock::{Place, Stock};
use roam_protocol::image::FileId;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use crate::supply::{Supply, is_relayed};

const LIMIT_BYTES: u64 = 8 << 30;
/// Guests leave the owner this part of the disk, or this much if that is less.
const RESERVE_DIVISOR: u64 = 10;
const RESERVE_BYTES: u64 = 1 << 30;
/// Smaller files are checked sooner than a thread is woken.
const SMALL_BYTES: u64 = 256 << 10;
const MOST_OFFERED: usize = 256;

pub struct Cache {
    folder: PathBuf,
    /// The latest files, kept open for other hosts.
    offered: RefCell<VecDeque<Arc<Stock>>>,
}

impl Cache {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, offered: RefCell::default() }
    }

    /// Opens the file for reading, fetching it if need be. One caller at a time for each file.
    pub async fn open(&self, supply: &Supply, id: FileId) -> anyhow::Result<File> {
        let path = self.folder.join(id.to_string());
        let (file, stock) = match check(&path, id).await {
            Ok(found) => found,
            Err(_) => {
                let draft = path.with_extension(std::process::id().to_string());
                let fetched = self.fetch(supply, id, &draft, &path).await;
                fetched.inspect_err(|_| drop(fs::remove_file(&draft))).context("fetching a file that it maps")?
            }
        };
        if is_relayed(&stock) {
            let mut offered = self.offered.borrow_mut();
            supply.offer(&stock);
            offered.push_front(stock);
            (offered.len() > MOST_OFFERED).then(|| offered.pop_back().inspect(|oldest| supply.withdraw(oldest)));
        }
        Ok(file)
    }

    async fn fetch(
        &self,
        supply: &Supply,
        id: FileId,
        draft: &Path,
        path: &Path,
    ) -> anyhow::Result<(File, Arc<Stock>)> {
        fs::create_dir_all(&self.folder)?;
        make_room(&self.folder, id.len)?;
        let file = File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(draft)?;
        // Taken at once, so that fetches which run side by side do not count on the same room.
        match rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, id.len.max(1)) {
            Ok(()) | Err(Errno::OPNOTSUPP) => file.set_len(id.len)?,
            Err(error) => return Err(error.into()),
        }
        let written = identity(&file)?;
        let stock = Arc::new(Stock::empty(id, Place::file(file, id.len))?);
        supply.fill(&stock).await?;
        fs::rename(draft, path)?;
        // Only the file that was written has been checked, and the name may lead to another by now.
        let read_only = File::open(path)?;
        if identity(&read_only)? == written { Ok((read_only, stock)) } else { Ok(check(path, id).await?) }
    }
}

fn identity(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|status| (status.dev(), status.ino()))
}

async fn check(path: &Path, id: FileId) -> io::Result<(File, Arc<Stock>)> {
    let path = path.to_owned();
    let open = move || open_if_intact(&path, id);
    if id.len <= SMALL_BYTES { open() } else { tokio::task::spawn_blocking(open).await? }
}

fn open_if_intact(path: &Path, id: FileId) -> io::Result<(File, Arc<Stock>)> {
    let file = File::open(path)?;
    let stock = Stock::of(Place::file(file.try_clone()?, file.metadata()?.len()))?;
    if stock.id != id {
        return Err(io::ErrorKind::InvalidData.into());
    }
    file.set_modified(SystemTime::now())?;
    Ok((file, Arc::new(stock)))
}

/// Removes the files that were used longest ago. A body that maps one keeps it, so only the disk can say what is free.
fn make_room(folder: &Path, bytes: u64) -> anyhow::Result<()> {
    ensure!(bytes <= LIMIT_BYTES, "it is larger than a host's cache");
    let fits = || {
        let disk = rustix::fs::statvfs(folder)?;
        let reserve_bytes = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / RESERVE_DIVISOR);
        io::Result::Ok(disk.f_bavail * disk.f_frsize >= reserve_bytes + bytes)
    };
    let describe =
        |entry: fs::DirEntry| entry.metadata().ok().map(|status| (status.mtime(), status.len(), entry.path()));
    let mut files: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().filter_map(describe).collect();
    files.sort_unstable();
    let mut total = bytes + files.iter().map(|(_, len, _)| len).sum::<u64>();
    // A draft that was written to lately belongs to a fetch that is under way.
    let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_secs() as i64);
    files.retain(|(written_s, _, path)| path.extension().is_none() || now_s - written_s > 600);
    for (_, len, path) in files {
        if total <= LIMIT_BYTES && fits()? {
            break;
        } else if fs::remove_file(path).is_ok() {
            total -= len;
        }
    }
    ensure!(fits()?, "the disk with {} is nearly full", folder.display());
    Ok(())
}
