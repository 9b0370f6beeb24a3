//! The files that the job has mapped, named by their contents and served to its hosts.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use roam_net::stock::{Place, Shelf, Stock};
use roam_os::maps::Region;
use roam_protocol::image::FileId;
use serde_bytes::ByteBuf;
use tokio::sync::OnceCell;

use crate::audience::Audiences;

/// A host gets the whole of a mapped file, however little of it is used.
pub const LARGEST_BYTES: u64 = 2 << 30;
/// Smaller files are hashed sooner than a thread is woken.
const SMALL_BYTES: u64 = 256 << 10;
const MOST_KEPT_OPEN: usize = 4096;
/// A file that changed more recently than this may change again without its times showing it.
const SETTLED_S: i64 = 2;

/// Device, inode, length and time of the last change.
type Version = (u64, u64, u64, i64, i64);

#[derive(Default)]
pub struct Files {
    known: RefCell<HashMap<Version, Rc<OnceCell<FileId>>>>,
    open: RefCell<HashMap<FileId, Arc<Stock>>>,
    /// The snapshots, which their families keep.
    shelf: Shelf,
    pub audiences: Audiences,
}

impl Files {
    /// Names the file behind a region of `tid`, or says why a copy of it would not do.
    pub async fn identify(&self, tid: i32, region: &Region) -> anyhow::Result<FileId> {
        let path = region.file_path(tid);
        let status = fs::metadata(&path).context("looking at a file that it maps")?;
        let name = || fs::read_link(&path).unwrap_or_default();
        ensure!(status.is_file(), "it maps {}, which is not a plain file", name().display());
        ensure!(status.len() <= LARGEST_BYTES, "it maps {}, which is too large to copy", name().display());
        self.make_room();
        let id = match is_settled(&status) {
            true => self.known.borrow_mut().entry(version(&status)).or_default().clone(),
            false => Rc::default(),
        };
        let id = id.get_or_try_init(|| async { self.add(File::open(&path)?).await }).await;
        id.copied().with_context(|| format!("reading {}", name().display()))
    }

    /// Has the file read anew the next time.
    pub fn forget(&self, status: &Metadata) {
        self.known.borrow_mut().remove(&version(status));
    }

    /// Serves bytes that are in no file.
    pub async fn invent(&self, bytes: &[u8]) -> io::Result<FileId> {
        let id = FileId { hash: blake3::hash(bytes).into(), len: bytes.len() as u64, audience: self.audiences.job() };
        if self.open.borrow().contains_key(&id) {
            return Ok(id);
        }
        let mut file = File::from(rustix::fs::memfd_create("roam", rustix::fs::MemfdFlags::CLOEXEC)?);
        file.write_all(bytes)?;
        self.add(file).await
    }

    /// The host checks the hash, so a file that has changed since is found out there.
    pub fn piece(&self, id: FileId, offset: u64) -> Result<ByteBuf, String> {
        let stock =
            self.open.borrow().get(&id).cloned().or_else(|| self.shelf.get(id)).ok_or("home no longer has it")?;
        stock.piece(offset).map(ByteBuf::from).map_err(|error| format!("reading it at home: {error}"))
    }

    pub fn serve(&self, snapshot: &Arc<Stock>) {
        self.shelf.put(snapshot);
    }

    async fn add(&self, file: File) -> io::Result<FileId> {
        let len = file.metadata()?.len();
        let audience = self.audiences.of(&file).await;
        let hash = move || Stock::of(Place::file(file, len), audience);
        let stock = if len <= SMALL_BYTES { hash()? } else { tokio::task::spawn_blocking(hash).await?? };
        let id = stock.id;
        self.open.borrow_mut().insert(id, Arc::new(stock));
        Ok(id)
    }

    /// Forgetting a file costs at worst a refused move, and a return home needs none.
    fn make_room(&self) {
        if self.open.borrow().len().max(self.known.borrow().len()) >= MOST_KEPT_OPEN {
            self.open.borrow_mut().clear();
            self.known.borrow_mut().clear();
        }
    }
}

fn version(status: &Metadata) -> Version {
    (status.dev(), status.ino(), status.len(), status.ctime(), status.ctime_nsec())
}

pub fn is_settled(status: &Metadata) -> bool {
    SystemTime::UNIX_EPOCH.elapsed().is_ok_and(|now| now.as_secs() as i64 - status.ctime() > SETTLED_S)
}

/// Whether a shared mapping of the file can be a copy. Installed files are replaced by renaming, never rewritten.
pub fn is_constant(path: &Path, status: &Metadata) -> bool {
    path.starts_with("/usr") && status.uid() == 0 && status.mode() & 0o022 == 0 && is_settled(status)
}
