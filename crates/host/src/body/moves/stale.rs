//! Keeping a body from the copies of files that have changed, so that it can run while its memory is copied home.
//!
//! They are covered by guard regions, which fault at any access and leave the mappings as they are. A thread that touches one, or
//! names one in a call, waits for the end of the move and then sees the true file.

use std::ops::Range;

use roam_abi::filter;
use roam_image::memory::{overlaps, span};
use roam_image::script::{Script, is_error};
use roam_os::maps;
use roam_protocol::Pid;
use roam_protocol::ranges::Ranges;
use roam_stub::layout::CODE;

use crate::body::Body;

const MADV_GUARD_INSTALL: u64 = 102;
const MADV_GUARD_REMOVE: u64 = 103;
pub const REASON: &str = "it maps a file that has changed";

impl Body {
    /// For a frozen body. Says whether all are covered, which takes Linux 6.15.
    pub(super) async fn cover_stale(&mut self, stale: Ranges) -> anyhow::Result<bool> {
        let leader = self.tracee(self.pid)?;
        for range in stale {
            // A guard would discard pages that it has written, and the reply to a call under way could find its buffer covered.
            // Code is read by the runner and the kernel too.
            let is_data = self.regions.overlapping(range.clone()).all(|it| it.protection & !libc::PROT_READ == 0);
            if !is_data || !maps::own_pages(&leader.task()?.pagemap()?, range.clone(), false)?.is_empty() {
                return Ok(false);
            }
            // A private futex call does not otherwise come to the runner.
            if !self.watched.contains(&range) {
                let mut script = Script::default();
                script.wear(&filter::watch(std::slice::from_ref(&range), CODE));
                if script.run(&leader).await.is_err() {
                    return Ok(false);
                }
                self.watched.push(range.clone());
            }
            let [start, len] = span(&range);
            let result = Script::one(&leader, libc::SYS_madvise, &[start, len, MADV_GUARD_INSTALL]).await?;
            // A failure may leave a part of it covered.
            self.covered.push(range);
            if is_error(result) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For a frozen body.
    pub(super) async fn uncover_stale(&mut self) -> anyhow::Result<()> {
        let mut script = Script::default();
        for [start, len] in std::mem::take(&mut self.covered).iter().map(span) {
            // It fails only where nothing could be covered.
            script.attempt(libc::SYS_madvise, &[start, len, MADV_GUARD_REMOVE]);
        }
        Ok(script.run(&self.tracee(self.pid)?).await.map(drop)?)
    }

    /// Whether the parked thread would go back into a futex wait whose word the kernel cannot read now.
    pub fn waits_on_covered(&mut self, tid: Pid) -> anyhow::Result<bool> {
        let may_be = !self.covered.is_empty() && self.thread(tid)?.wait().is_some();
        Ok(may_be && self.is_covered(self.threads[&tid].tracee().registers()?.rdi))
    }

    pub fn is_covered(&self, address: u64) -> bool {
        self.touches_covered(address..address.saturating_add(1))
    }

    pub fn touches_covered(&self, range: Range<u64>) -> bool {
        self.covered.iter().any(|covered| overlaps(covered, &range))
    }
}
