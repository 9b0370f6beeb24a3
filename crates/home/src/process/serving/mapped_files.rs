//! A body maps copies of home's files. When one of those files is written to, the process comes home to see it.

use std::rc::Rc;

use anyhow::Context;
use roam_os::maps::{self, Region};
use roam_protocol::image::FileId;
use roam_protocol::link::Order;

use crate::files::mapped::Mapped;
use crate::process::Process;
use crate::process::moving::Recall;
use crate::process::moving::deputy::Deputy;

impl Process {
    /// Names the file behind a region, and watches it from before it is read.
    pub async fn copy_of(&mut self, file: &Mapped, region: &Region) -> anyhow::Result<FileId> {
        let (file, watch) = self.job.files.identify(file).await?;
        let watches = &mut self.deputy.as_mut().context("no deputy")?.watches;
        if !watches.iter().any(|(_, known)| Rc::ptr_eq(known, &watch)) {
            watches.push((region.inode, watch));
        }
        Ok(file)
    }

    /// To be called before the body is told anything, since that could be news of a write.
    pub fn check_copies(&mut self) {
        self.job.files.watches.catch_up();
        self.recall_if_copies_are_stale();
    }

    pub fn recall_if_copies_are_stale(&mut self) {
        let Some(Deputy { watches, .. }) = self.deputy.as_mut().filter(|_| self.record.is_away()) else {
            return;
        };
        if !watches.iter().any(|(_, watch)| watch.has_changed()) {
            return;
        }
        // The deputy unmaps a file whenever the body does.
        if let Ok(regions) = maps::list(self.pid.0) {
            watches.retain(|(inode, _)| regions.iter().any(|region| region.inode == *inode));
        }
        if watches.iter().any(|(_, watch)| watch.has_changed()) {
            self.order(Order::Pause);
            self.recovery.rule_out("a file that it maps has changed");
            self.recall.get_or_insert_with(|| Recall {
                reason: "it maps a file that has changed".to_owned(),
                native_call: None,
            });
        }
    }
}
