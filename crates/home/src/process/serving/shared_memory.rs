//! Which memory stays with the deputy because others can see or change it, and a body's use of that memory.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use roam_os::maps::{self, Region};
use roam_protocol::Pid;
use roam_protocol::image::{Backing, Rights};
use roam_protocol::link::{Call, Outcome, Request};
use roam_protocol::marshal::Packet;
use roam_protocol::ranges::Ranges;
use tokio::time::Instant;

use crate::files;
use crate::fscache::is_input;
use crate::memory::sharing;
use crate::process::Process;
use crate::process::moving::Recall;
use crate::trace::obstacles;

/// About what a move adds to the CPU time of a body, which is no computing of its own.
const MOVE_CPU_NS: u64 = 2_000_000;

impl Process {
    /// Turns an access into a call for the deputy thread, or into a reason to come home. Leaves other calls as they are.
    pub async fn consider_access(&mut self, call: Call) -> Call {
        let Request::Access(access, sequel) = &call.request else { return call };
        self.placing.accesses_shared_memory();
        self.ctrl_c.note_access();
        // To go on slowly is better than to wait for room at home.
        let request = match self.program.sharing.affords(access, self.computed_away_ns())
            || !self.placing.may_return_at_will().await
        {
            true => Request::Packet(Packet::of_access(access, *sequel, call.tid)),
            false => Request::CannotShare(sharing::HEAVY.to_owned()),
        };
        Call { request, ..call }
    }

    /// A link thread has left this much of the allowance.
    pub(super) fn count_lent_accesses(&mut self, left: u64) {
        if let made @ 1.. = self.program.sharing.allowance().saturating_sub(left) {
            self.program.sharing.count(made, self.computed_away_ns());
            self.ctrl_c.note_access();
        }
    }

    pub fn stop_sharing(&mut self, reason: String) {
        self.program.sharing.stay(&reason, Instant::now(), self.computed_away_ns());
        self.recall = Some(Recall { reason, native_call: None });
    }

    fn computed_away_ns(&self) -> u64 {
        self.record.away().cpu_ns.saturating_sub(self.record.facts.borrow().moves * MOVE_CPU_NS)
    }

    /// The page is not there, so the instruction has to fault natively. If the deputy's fault has reset a signal that was
    /// blocked or ignored, it has only done what that one is about to.
    pub fn on_access_fault(&mut self, tid: Pid) -> anyhow::Result<()> {
        let (tracee, slot) = (self.thread(tid)?.tracee.clone(), self.threads.slot(tid)?);
        slot.posted = None;
        slot.reset(&tracee)?;
        tracee.resume_to_trap(0)?;
        self.stop_sharing("it is about to fault in shared memory".to_owned());
        Ok(())
    }

    /// What a body gets for a region that has an inode or is shared. It must be one of `maps::detailed`.
    /// `parts` is where the body is to map that.
    pub async fn backing_of(&mut self, tid: Pid, region: &Region, parts: Ranges) -> anyhow::Result<Backing> {
        let (tracee, may_write) = (self.thread(tid)?.tracee.clone(), region.has_flag("mw"));
        let file = self.job.files.behind(&tracee, region).context("looking at a file that it maps")?;
        let mut guard = None;
        if region.shared {
            let version = file.version().await.with_context(|| format!("looking at {}", file.name().display()))?;
            ensure!(version.is_file(), "it maps {}, which is not a plain file", file.name().display());
            let is_constant = !may_write && file.is_constant(&version);
            // A file that has just changed may well do so again, and then a copy would only bring the process home.
            let is_worth_copying = version.is_settled() || self.program.sharing.has_stayed();
            if !may_write && !is_constant && is_worth_copying && version.len <= files::LARGEST_BYTES {
                guard = self.job.files.watches.guard(&file).await;
            }
            if !is_constant && guard.is_none() {
                if may_write {
                    self.ctrl_c.expect_accesses();
                }
                return Ok(Backing::Shared(Rights { protection: region.protection, may_write }));
            }
        }
        self.check_for_stores(&file)?;
        let id = self.copy_of(&file, parts).await?;
        // Such a mapping may have been made before the copy had its watch.
        self.check_for_stores(&file)?;
        // If a writer has come meanwhile, the copy has another watch, which is no guard.
        ensure!(!guard.is_some_and(|guard| guard.watch.has_changed()), "it maps a file that has changed");
        Ok(Backing::File { file: id, offset: region.offset, shared: region.shared })
    }

    /// For a shared mapping that has just been made. Asking the kernel takes time for every mapping that the process has.
    fn with_flags(&mut self, tid: Pid, region: Region, descriptor: Option<i32>) -> anyhow::Result<Region> {
        let thread = &self.threads.at(tid)?.tracee;
        let (file, task) = (self.job.files.behind(thread, &region)?, thread.task()?);
        let is_writable = region.protection & libc::PROT_WRITE != 0;
        // If a writer maps a file for reading, only the kernel knows whether a seal keeps it from writing later.
        let is_certain = is_writable || descriptor.is_some_and(|descriptor| is_input(&task, descriptor));
        if self.program.sharing.plain_device == Some(file.identity.device) && is_certain {
            return Ok(Region { flags: if is_writable { "mw" } else { "" }.to_owned(), ..region });
        }
        let detailed = maps::detailed(tid.0)?.into_iter().find(|other| other.range == region.range);
        let detailed = detailed.context("a mapping that is not there")?;
        obstacles::mapping(&detailed)?;
        self.program.sharing.plain_device = Some(file.identity.device);
        Ok(detailed)
    }

    /// What the body should put where the deputy thread has just mapped `range`, which is part of `region`, from that descriptor.
    pub async fn outcome_of_map(
        &mut self,
        tid: Pid,
        mut region: Region,
        range: Range<u64>,
        descriptor: Option<i32>,
    ) -> anyhow::Result<Outcome> {
        if region.shared {
            region = self.with_flags(tid, region, descriptor)?;
        }
        let backing = self.backing_of(tid, &region, vec![range.clone()]).await?;
        self.check_part(tid, &region, &range).await?;
        match backing {
            Backing::File { file, .. } => Ok(Outcome::Mapped(file)),
            Backing::Shared(rights) => Ok(Outcome::Shared(rights)),
            Backing::Anonymous => bail!("it maps private memory through its deputy"),
        }
    }
}
