//! A FUSE daemon can push bytes into home's cache of a file, and only a look at those bytes shows that.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use roam_net::blob::{Blob, Place};
use roam_os::locked::Locked;
use roam_protocol::image::FileId;
use tokio::sync::OnceCell;
use tokio::task::AbortHandle;

use super::mapped::Mapped;
use super::server::Remote;

pub type Opened = Arc<Remote<Arc<File>>>;

#[derive(Default)]
pub struct Pushes {
    /// Kept, since each `open` may drop the cached pages.
    opened: Locked<Arc<OnceCell<Opened>>>,
    /// A look that waits for its server. None is begun meanwhile.
    overdue: Locked<Option<AbortHandle>>,
}

impl Pushes {
    /// For when a process has unmapped the file. FUSE would keep it under a hidden name, if it were deleted while open.
    pub fn take_opened(&self) -> Option<Opened> {
        self.opened.replace(Arc::default()).get().cloned()
    }

    /// `None` if that is not known in time. A daemon that hangs pushes nothing.
    pub async fn have_changed(&self, file: &Mapped, copied: FileId, patience: Duration) -> Option<bool> {
        if self.overdue.borrow().as_ref().is_some_and(|look| !look.is_finished()) {
            return None;
        }
        let (opened, server, file) = (self.opened.borrow().clone(), file.server.clone(), file.clone());
        let mut look = tokio::spawn(async move {
            let opened = opened.get_or_try_init(|| server.open(move || file.open().map(Arc::new))).await?;
            has_bytes(opened.clone(), copied).await
        });
        let outcome = tokio::time::timeout(patience, &mut look).await;
        if outcome.is_err() {
            self.overdue.replace(Some(look.abort_handle()));
        }
        Some(!outcome.ok()?.ok()?.ok()?)
    }
}

pub async fn has_bytes(opened: Opened, id: FileId) -> io::Result<bool> {
    opened.run(move |file| Ok(Blob::of(Place::file(file.clone(), id.len), id.audience)?.id == id)).await
}
