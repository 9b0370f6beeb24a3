//! A body maps copies of home's files. When one of those files is written to, the process comes home to see it.

use std::ops::Range;
use std::pin::pin;

use anyhow::Context;
use roam_protocol::image::FileId;
use roam_protocol::link::Order;
use roam_protocol::ranges::{self, Ranges};
use tokio::time::{Instant, timeout_at};

use crate::files::mapped::Mapped;
use crate::process::Process;
use crate::process::moving::Recall;
use crate::process::moving::urgency::SIGNAL_POLL;

pub const STALE: &str = "it maps a file that has changed";

impl Process {
    /// Names a file that the body is to map at `parts`, and watches it from before it is read.
    pub async fn copy_of(&mut self, file: &Mapped, parts: Ranges) -> anyhow::Result<FileId> {
        let (files, since) = (self.job.files.clone(), Instant::now());
        let (mut identify, mut next_look) = (pin!(files.identify(file)), since + SIGNAL_POLL);
        // The reading goes on if this gives up, so the file is ready for the next try.
        let source = loop {
            match timeout_at(next_look, &mut identify).await {
                Ok(source) => break source?,
                Err(_) => next_look = self.check_wait_for_file(since)?,
            }
        };
        let copies = &mut self.deputy.as_mut().context("no deputy")?.copies;
        parts.into_iter().for_each(|part| copies.add(part, source.clone()));
        self.pin_for_replay(&source);
        Ok(source.id)
    }

    /// The deputy has unmapped the range, or mapped something else there. A file is let go with its last mapping.
    pub fn forget_copies(&mut self, range: &Range<u64>) {
        self.deputy.iter_mut().for_each(|deputy| deputy.copies.remove(range));
    }

    /// To be called before the body is told anything, since that could be news of a write.
    pub fn check_copies(&mut self) {
        self.job.files.watches.catch_up();
        self.recall_if_copies_are_stale();
    }

    pub fn recall_if_copies_are_stale(&mut self) {
        let deputy = self.deputy.as_ref().filter(|_| self.record.is_away());
        if deputy.is_some_and(|deputy| !ranges::subtract(&deputy.copies.stale(), &self.covered).is_empty()) {
            self.order(Order::Pause);
            self.recovery.rule_out("a file that it maps has changed");
            self.recall.get_or_insert_with(|| Recall { reason: STALE.to_owned(), native_call: None });
        }
    }
}
