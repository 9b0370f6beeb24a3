//! Room on the disk for chunks: one file without a name, in which each has a slot.

use std::borrow::Borrow;
use std::fs::File;
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use roam_net::blob::{Blob, Place};
use roam_os::disk::DiskFile;
use roam_protocol::image::FileId;
use roam_protocol::input::{CHUNK_BYTES, MOST_CHUNKS};

use crate::transfer::MappedFiles;

/// Making room reads the whole folder, so it is done for this many slots at once.
const GROWTH: u64 = 8;
const REST_AFTER_REFUSAL: Duration = Duration::from_secs(5);

pub struct Shelf {
    files: Rc<MappedFiles>,
    /// Under which it counts against its user's share of the disk.
    name: String,
    store: Option<Arc<Store>>,
    slots: u64,
    refused: Option<Instant>,
}

struct Store {
    file: DiskFile,
    free: Mutex<Vec<u64>>,
}

/// Is free again when it is dropped.
pub struct Slot {
    store: Arc<Store>,
    number: u64,
}

impl Shelf {
    pub fn new(files: Rc<MappedFiles>) -> Self {
        let name = format!("input-{}", u128::from_le_bytes(roam_net::random_bytes()));
        Self { files, name, store: None, slots: 0, refused: None }
    }

    /// `None` if all are taken, and the disk has no room for more.
    pub async fn take(&mut self) -> Option<Slot> {
        let may_grow =
            self.slots < MOST_CHUNKS as u64 && self.refused.is_none_or(|at| at.elapsed() > REST_AFTER_REFUSAL);
        let free = self.take_free();
        if free.is_none()
            && may_grow
            && let Err(error) = self.grow().await
        {
            tracing::debug!("no room for more input: {error:#}");
            self.refused = Some(Instant::now());
        }
        free.or_else(|| self.take_free())
    }

    fn take_free(&self) -> Option<Slot> {
        let store = self.store.clone()?;
        let number = store.free.lock().expect("never poisoned").pop()?;
        Some(Slot { store, number })
    }

    async fn grow(&mut self) -> anyhow::Result<()> {
        let store = match &self.store {
            Some(store) => store,
            None => {
                self.store.insert(Arc::new(Store { file: self.files.create_shelf().await?, free: Mutex::default() }))
            }
        };
        let slots = self.slots + GROWTH;
        self.files.grow_shelf(&self.name, slots * CHUNK_BYTES, GROWTH * CHUNK_BYTES).await?;
        store.free.lock().expect("never poisoned").extend((self.slots..slots).rev());
        self.slots = slots;
        Ok(())
    }
}

impl Slot {
    pub fn expect(self, id: FileId) -> io::Result<Arc<Blob>> {
        let start = self.number * CHUNK_BYTES;
        Blob::empty(id, Place::part(self, start..start + id.len.min(CHUNK_BYTES))).map(Arc::new)
    }
}

impl Borrow<File> for Slot {
    fn borrow(&self) -> &File {
        &self.store.file
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.store.free.lock().expect("never poisoned").push(self.number);
    }
}
