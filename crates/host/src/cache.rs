//! Copies of the files that bodies map, named by their contents and shared by all the runners of a node.
//!
//! Nothing on the disk is taken on trust: a file is used only after its hash has been checked.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, anyhow, ensure};
use roam_net::channel::Outbox;
use roam_net::local::LineSender;
use roam_protocol::image::FileId;
use roam_protocol::link::{FILE_PIECE_BYTES, ToHome};
use roam_protocol::local::FromRunner;
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;

/// Pieces of one file on their way at a time.
const WINDOW: u64 = 4;
const LIMIT_BYTES: u64 = 8 << 30;
/// Smaller files are checked sooner than a thread is woken.
const SMALL_BYTES: u64 = 256 << 10;

type Piece = (u64, Result<ByteBuf, String>);

pub struct Cache {
    folder: PathBuf,
    outbox: Outbox<ToHome>,
    daemon: LineSender<FromRunner>,
    /// `None` once the link is gone.
    fetches: RefCell<Option<HashMap<FileId, mpsc::Sender<Piece>>>>,
}

impl Cache {
    pub fn new(folder: PathBuf, outbox: Outbox<ToHome>, daemon: LineSender<FromRunner>) -> Self {
        Self { folder, outbox, daemon, fetches: RefCell::new(Some(HashMap::new())) }
    }

    /// Opens the file for reading, from home if need be. One caller at a time for each file.
    pub async fn open(&self, id: FileId) -> anyhow::Result<File> {
        let path = self.folder.join(id.to_string());
        let kept = path.clone();
        let check = move || open_if_intact(&kept, id);
        if let Ok(file) = if id.len <= SMALL_BYTES { check() } else { tokio::task::spawn_blocking(check).await? } {
            return Ok(file);
        }
        fs::create_dir_all(&self.folder)?;
        make_room(&self.folder, id.len);
        let draft = path.with_extension(std::process::id().to_string());
        self.daemon.send(FromRunner::Fetching(true));
        let fetched = self.fetch(id, &draft).await.and_then(|()| {
            let file = File::open(&draft)?;
            fs::rename(&draft, &path)?;
            Ok(file)
        });
        self.fetches.borrow_mut().as_mut().map(|fetches| fetches.remove(&id));
        self.daemon.send(FromRunner::Fetching(self.fetches.borrow().iter().any(|fetches| !fetches.is_empty())));
        fetched.inspect_err(|_| drop(fs::remove_file(&draft))).context("fetching a file that it maps")
    }

    pub fn arrived(&self, id: FileId, offset: u64, bytes: Result<ByteBuf, String>) {
        if let Some(fetch) = self.fetches.borrow().as_ref().and_then(|fetches| fetches.get(&id)) {
            let _ = fetch.try_send((offset, bytes));
        }
    }

    pub fn abandon(&self) {
        self.fetches.take();
    }

    async fn fetch(&self, id: FileId, draft: &Path) -> anyhow::Result<()> {
        const GONE: &str = "the link to home is gone";
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(draft)?;
        // There is room for what an earlier, failed fetch may still have on its way.
        let (sender, mut pieces) = mpsc::channel(2 * WINDOW as usize);
        self.fetches.borrow_mut().as_mut().context(GONE)?.insert(id, sender);
        let (mut hasher, mut asked) = (blake3::Hasher::new(), 0);
        while hasher.count() < id.len {
            while asked < id.len.min(hasher.count() + WINDOW * FILE_PIECE_BYTES) {
                self.outbox.send(ToHome::Fetch { file: id, offset: asked });
                asked += FILE_PIECE_BYTES;
            }
            let (offset, bytes) = pieces.recv().await.context(GONE)?;
            if offset == hasher.count() {
                let bytes = bytes.map_err(|reason| anyhow!(reason))?;
                file.write_all(&bytes)?;
                hasher.update(&bytes);
            }
        }
        ensure!(hasher.finalize() == id.hash, "the file has changed at home since it was mapped");
        Ok(())
    }
}

fn open_if_intact(path: &Path, id: FileId) -> io::Result<File> {
    let file = File::open(path)?;
    if blake3::Hasher::new().update_reader(&file)?.finalize() != id.hash {
        return Err(io::ErrorKind::InvalidData.into());
    }
    file.set_modified(SystemTime::now())?;
    Ok(file)
}

/// Removes the files that were used longest ago. A body that maps one keeps it.
fn make_room(folder: &Path, bytes: u64) {
    let describe =
        |entry: fs::DirEntry| entry.metadata().ok().map(|status| (status.mtime(), status.len(), entry.path()));
    let mut files: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().filter_map(describe).collect();
    files.sort_unstable();
    let mut total = bytes + files.iter().map(|(_, len, _)| len).sum::<u64>();
    for (_, len, path) in files {
        if total > LIMIT_BYTES && fs::remove_file(path).is_ok() {
            total -= len;
        }
    }
}
