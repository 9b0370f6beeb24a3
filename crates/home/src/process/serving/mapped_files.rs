//! A body maps copies of home's files. When one of those files is written to, the process comes home to see it.

use std::io;
use std::ops::Range;
use std::pin::pin;

use anyhow::{Context, ensure};
use roam_image::memory::overlaps;
use roam_os::maps::{self, Region};
use roam_protocol::Pid;
use roam_protocol::image::FileId;
use roam_protocol::link::{Order, Outcome};
use roam_protocol::ranges::{self, Ranges};
use tokio::time::{Instant, timeout_at};

use crate::files::copies::why_in_the_way;
use crate::files::mapped::{Identity, Mapped};
use crate::process::Process;
use crate::process::moving::Recall;
use crate::process::moving::urgency::SIGNAL_POLL;

pub const STALE: &str = "it maps a file that has changed";

/// Whether an `mmap` with these arguments lets its caller change a file without a call.
pub fn maps_for_stores(&[_, _, protection, flags, ..]: &[u64; 6]) -> bool {
    protection as i32 & libc::PROT_WRITE != 0
        && flags as i32 & (libc::MAP_SHARED | libc::MAP_ANONYMOUS) == libc::MAP_SHARED
}

impl Process {
    /// The thread has just made such a mapping of this descriptor. Those who have a copy of the file come home.
    pub fn note_storing(&mut self, tid: Pid, descriptor: i32) -> io::Result<()> {
        let file = Identity::of(&self.thread(tid)?.tracee.task()?.descriptor_place(descriptor)?)?;
        self.job.files.stores.note(file, || self.pids_of_job());
        self.job.files.watches.end(file);
        Ok(())
    }

    pub fn check_for_stores(&self, file: &Mapped) -> anyhow::Result<()> {
        let may_change = self.job.files.stores.may_reach(file.identity, || self.pids_of_job());
        ensure!(!may_change, "it maps {}, which its job also has mapped for writing", file.name().display());
        Ok(())
    }

    fn pids_of_job(&self) -> Vec<Pid> {
        self.job.processes.all().iter().map(|record| record.pid).collect()
    }

    /// The body is to have a copy at `part` of this region. If it can change those pages, a return must know which of them a
    /// truncation has taken.
    pub async fn check_part(&self, tid: Pid, region: &Region, part: &Range<u64>) -> anyhow::Result<()> {
        let source = self.role.deputy().and_then(|deputy| deputy.copies.source_at(part.start));
        let (Some(source), Some(thread)) = (source, self.threads.get(&tid)) else { return Ok(()) };
        let offset = region.offset + part.start.saturating_sub(region.range.start);
        // Linux marks a private mapping that has ever been writable as accounted for.
        if !region.shared && (region.protection & libc::PROT_WRITE != 0 || region.has_flag("ac")) {
            let watching = source.watch_length(offset..offset.saturating_add(part.end - part.start)).await;
            watching.with_context(|| format!("watching {} for a truncation", source.file().name().display()))?;
        }
        self.job.files.check_overlay(source.file(), &thread.tracee, part.clone(), offset).await
    }

    pub async fn on_may_protect(&mut self, tid: Pid, sequence: u64, range: Range<u64>, protection: i32) {
        match self.check_protection(tid, range, protection).await {
            Ok(()) => self.reply(tid, sequence, Outcome::Done { result: 0, outputs: Default::default() }, Vec::new()),
            Err(obstacle) => self.recall = Some(Recall { reason: format!("{obstacle:#}"), native_call: Some(tid) }),
        }
    }

    /// Fails unless the body may give the range that protection.
    async fn check_protection(&self, tid: Pid, range: Range<u64>, protection: i32) -> anyhow::Result<()> {
        let is_code = protection & libc::PROT_EXEC != 0;
        let regions = if is_code { maps::detailed(tid.0) } else { maps::list(tid.0) }?;
        for region in regions.into_iter().filter(|region| overlaps(&region.range, &range)) {
            ensure!(!is_code || region.has_flag("me"), "it called mprotect for a file that may not be executed");
            if protection & libc::PROT_WRITE != 0 {
                let part = range.start.max(region.range.start)..range.end.min(region.range.end);
                self.check_part(tid, &Region { protection, ..region }, &part).await?;
            }
        }
        Ok(())
    }

    /// Names a file that the body is to map at `parts`, and watches it from before it is read.
    pub async fn copy_of(&mut self, file: &Mapped, parts: Ranges) -> anyhow::Result<FileId> {
        let (files, since) = (self.job.files.clone(), Instant::now());
        let identify = async {
            let source = files.identify(file).await?;
            files.watches.compare_pages(&source.held).await;
            anyhow::Ok(source)
        };
        let (mut identify, mut next_look) = (pin!(identify), since + SIGNAL_POLL);
        // The reading goes on if this gives up, so the file is ready for the next try.
        let source = loop {
            match timeout_at(next_look, &mut identify).await {
                Ok(source) => break source?,
                Err(_) => next_look = self.check_wait_for_file(since)?,
            }
        };
        let copies = &mut self.role.deputy_mut().context("no deputy")?.copies;
        parts.into_iter().for_each(|part| copies.add(part, source.clone()));
        self.pin_for_replay(&source);
        Ok(source.id)
    }

    /// The deputy has unmapped the range, or mapped something else there. A file is let go with its last mapping, unless a log
    /// holds it. Returns why such a file is in the way, if one is.
    pub fn forget_copies(&mut self, range: &Range<u64>) -> Option<&'static str> {
        let deputy = self.role.deputy_mut()?;
        deputy.untold = ranges::subtract(&deputy.untold, std::slice::from_ref(range));
        let unmapped = deputy.copies.remove(range);
        self.job.spec.recovery.as_ref().and_then(|_| why_in_the_way(&unmapped))
    }

    /// A log lets go of its files only by ending: at once by a return if home has room, and otherwise by a later image.
    pub async fn end_log_for_files(&mut self, reason: &str) {
        if self.placing.could_fit_home(0) && self.placing.may_return_at_will().await {
            self.recall.get_or_insert_with(|| Recall { reason: reason.to_owned(), native_call: None });
        } else {
            self.sweep_pinned_files();
        }
    }

    /// The deputy's `mmap` of the range has failed, perhaps after unmapping it. If the body has anything there, it comes home for the call.
    pub fn note_holes(&mut self, tid: Pid, range: Range<u64>) -> anyhow::Result<()> {
        let mapped: Ranges = maps::list(tid.0)?.into_iter().map(|region| region.range).collect();
        let deputy = self.role.deputy_mut().context("no deputy")?;
        deputy.untold = ranges::union(&deputy.untold, &ranges::subtract(&[range], &mapped));
        Ok(())
    }

    /// To be called before a reply, which could have new bytes of a file that another client of its server has written.
    pub async fn ask_servers_of_copies(&mut self) {
        let Some(deputy) = self.role.deputy_mut() else { return };
        deputy.copies.close_unmapped().await;
        if !deputy.copies.need_a_server() {
            return;
        }
        self.job.files.watches.catch_up();
        for source in deputy.copies.sources() {
            self.job.files.watches.ask_server(&source.held).await;
        }
        deputy.copies.are_confirmed = true;
    }

    /// To be called before the body is told anything, since that could be news of a write.
    pub fn check_copies(&mut self) {
        self.job.files.watches.catch_up();
        self.recall_if_copies_are_stale();
        if self.role.deputy_mut().is_some_and(|deputy| deputy.copies.are_in_doubt()) && self.record.is_away() {
            self.recall_for_copies();
        }
    }

    pub fn recall_if_copies_are_stale(&mut self) {
        let writes = self.job.files.watches.writes();
        let deputy = self.role.deputy().filter(|_| writes > 0 && self.record.is_away());
        if deputy.is_some_and(|deputy| !ranges::subtract(&deputy.copies.stale(), self.covered()).is_empty()) {
            self.recall_for_copies();
        }
        self.record.known_writes.set(writes);
    }

    fn recall_for_copies(&mut self) {
        self.order(Order::Pause);
        self.recovery.rule_out("a file that it maps has changed");
        self.recall.get_or_insert_with(|| Recall { reason: STALE.to_owned(), native_call: None });
    }
}
