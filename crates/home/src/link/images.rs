//! Handles on the copies that hosts keep of a later image's sealed pages.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use roam_os::locked::Locked;
use roam_protocol::image::FileId;
use roam_protocol::link::{Order, ToHost};
use roam_protocol::replay::{ImageKey, SealedPages};
use roam_protocol::{Epoch, NodeId};
use tokio::sync::{Mutex, oneshot};

use super::holder::Answer;
use super::{Host, RemoteBody};

const PATIENCE: Duration = Duration::from_secs(20);
/// Well below a copy's part of a link that ten of them share.
const SLOWEST_BYTES_PER_S: u64 = 2 << 20;

/// The host keeps the file, and the job a link to it, for as long as this lasts.
pub struct ImageCopy {
    /// As it was linked when the copy was made.
    host: Arc<Host>,
    image: Epoch,
    answer: oneshot::Receiver<Answer>,
}

pub struct StoredPages {
    pub file: FileId,
    key: ImageKey,
    copies: Locked<Vec<Arc<ImageCopy>>>,
    /// Held while a copy is being replaced.
    pub replacing: Mutex<()>,
}

impl ImageCopy {
    /// For a body that is frozen for the move with this epoch.
    pub fn save(body: &RemoteBody, image: Epoch, key: ImageKey) -> Self {
        let copy = Self::expect(&body.host, image);
        body.order(Order::Save { image, key });
        copy
    }

    pub fn copy_to(&self, host: &Arc<Host>, file: FileId) -> Self {
        let copy = Self::expect(host, self.image);
        host.outbox.send(ToHost::CopyImage { image: self.image, file, from: self.host.latest_peer() });
        copy
    }

    pub fn node(&self) -> &NodeId {
        &self.host.peer.node
    }

    /// Waits until the host has all of it, which is about so many bytes.
    pub async fn confirmed(&mut self, bytes: u64) -> anyhow::Result<FileId> {
        let answer = tokio::select! {
            answer = &mut self.answer => answer?,
            reason = self.host.out_of_reach() => Err(reason),
            () = tokio::time::sleep(PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S)) => Err("it took too long".to_owned()),
        };
        answer.map_err(|reason| anyhow!(reason)).with_context(|| format!("on {}", self.node()))
    }

    pub fn is_safe(&self) -> bool {
        let holder = &self.host.holder;
        holder.has(self.image) && holder.is_in_reach() && !holder.is_draining()
    }

    pub fn forget(&self) {
        self.host.holder.forget(self.image);
    }

    fn expect(host: &Arc<Host>, image: Epoch) -> Self {
        Self { host: host.clone(), image, answer: host.holder.expect(image) }
    }
}

impl Drop for ImageCopy {
    fn drop(&mut self) {
        self.forget();
    }
}

impl StoredPages {
    pub fn new(file: FileId, key: ImageKey, copies: Vec<Arc<ImageCopy>>) -> Self {
        Self { file, key, copies: Locked::new(copies), replacing: Mutex::default() }
    }

    pub fn set_copies(&self, copies: Vec<Arc<ImageCopy>>) {
        *self.copies.borrow_mut() = copies;
    }

    /// Whether one is lost, for good or for now, or is on a node that is to be emptied.
    pub fn lacks_a_copy(&self) -> bool {
        !self.copies.borrow().iter().all(|copy| copy.is_safe())
    }

    /// Whether there may be a copy, but none can be fetched now.
    pub fn is_out_of_reach(&self) -> bool {
        !self.left().is_empty() && self.in_reach().next().is_none()
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.left().iter().map(|copy| copy.node().clone()).collect()
    }

    /// What a host needs to restore them.
    pub fn sealed(&self) -> anyhow::Result<SealedPages> {
        let holders: Vec<_> = self.in_reach().map(|copy| copy.host.latest_peer()).collect();
        anyhow::ensure!(!holders.is_empty(), "both copies of its image are lost too");
        Ok(SealedPages { file: self.file, key: self.key, holders })
    }

    pub fn left(&self) -> Vec<Arc<ImageCopy>> {
        self.copies.borrow().iter().filter(|copy| copy.host.holder.has(copy.image)).cloned().collect()
    }

    fn in_reach(&self) -> impl Iterator<Item = Arc<ImageCopy>> {
        self.left().into_iter().filter(|copy| copy.host.holder.is_in_reach())
    }
}
