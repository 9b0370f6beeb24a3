//! Home's copy of what a family that was born on a host has in common, so that it crosses the link once however many of them come home.

use std::fs::File;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use roam_image::family;
use roam_net::blob::{Blob, Place};
use roam_net::pages::{Memory, PageTransport};
use roam_protocol::Peer;
use roam_protocol::image::Template;
use roam_protocol::ranges::Ranges;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::sync::Mutex;

/// No process shares its pages, so it is kept only while they keep coming.
const LINGER: Duration = Duration::from_secs(15);

/// Locked while the copy is being fetched, so that siblings who come together wait for the same.
#[derive(Clone, Default)]
pub struct TemplateCopy(Arc<Mutex<Weak<Blob>>>);

/// The pages that a process on its way home is to get from there.
pub struct InheritedPages {
    pub(super) copy: TemplateCopy,
    pub(super) template: Template,
    pub(super) ranges: Ranges,
}

impl InheritedPages {
    /// `host` is asked for the copy if home has none.
    pub async fn fill(self, room: Arc<Memory>, transport: &PageTransport, host: Peer) -> io::Result<()> {
        let mut kept = self.copy.0.lock().await;
        let copy = match kept.upgrade().filter(|copy| copy.id == self.template.contents) {
            Some(copy) => copy,
            None => fetch(&self.template, transport, host).await?,
        };
        *kept = Arc::downgrade(&copy);
        drop(kept);
        let lingering = copy.clone();
        tokio::spawn(async move {
            tokio::time::sleep(LINGER).await;
            tokio::task::spawn_blocking(move || drop(lingering));
        });
        tokio::task::spawn_blocking(move || family::copy_pages(copy.file(), &room.file, &self.ranges)).await?
    }
}

/// Each page lies at its address in a sparse file.
async fn fetch(template: &Template, transport: &PageTransport, host: Peer) -> io::Result<Arc<Blob>> {
    let file = File::from(memfd_create("roam-template", MemfdFlags::CLOEXEC)?);
    let copy = Arc::new(Blob::empty(template.contents, Place::pages(file, &template.ranges))?);
    transport.draw(host, copy.clone()).await?;
    if copy.is_true() { Ok(copy) } else { Err(io::Error::other("its host sent a wrong copy of its family's memory")) }
}
