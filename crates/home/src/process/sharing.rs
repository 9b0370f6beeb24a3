//! A body's use of the shared memory that its deputy keeps.

use anyhow::Context;
use roam_os::maps::{self, Region};
use roam_protocol::Pid;
use roam_protocol::link::{Call, Outcome, Request};
use roam_protocol::marshal::Packet;
use tokio::time::Instant;

use super::Process;
use super::moving::Recall;
use crate::sharing;

impl Process {
    /// Turns an access into a call for the deputy thread, or into a reason to come home. Leaves other calls as they are.
    pub(super) fn consider_access(&mut self, call: Call) -> Call {
        let Request::Access(access) = &call.request else { return call };
        if let Ok(desk) = self.desk(call.tid) {
            // The thread has gone on to other things.
            desk.remainder = None;
        }
        let request = match self.sharing.affords(access, self.record.facts.borrow().away().cpu_ns) {
            true => Request::Packet(Packet::of_access(access, call.tid)),
            false => Request::CannotShare(sharing::HEAVY.to_owned()),
        };
        Call { request, ..call }
    }

    pub(super) fn stop_sharing(&mut self, reason: String) {
        self.sharing.stay(&reason, Instant::now());
        self.recall = Some(Recall { reason, errand: None });
    }

    /// The page is not there, so the instruction has to fault natively. If the deputy's fault has reset a signal that was
    /// blocked or ignored, it has only done what that one is about to.
    pub(super) fn on_access_fault(&mut self, tid: Pid) -> anyhow::Result<()> {
        let (tracee, desk) = (self.thread(tid)?.tracee.clone(), self.desk(tid)?);
        desk.in_hand = None;
        desk.reset(&tracee)?;
        tracee.resume_to_trap(0)?;
        self.stop_sharing("it is about to fault in shared memory".to_owned());
        Ok(())
    }

    /// What the body should put where the deputy thread has just mapped `region`.
    pub(super) async fn outcome_of_map(&mut self, tid: Pid, region: &Region) -> anyhow::Result<Outcome> {
        if region.shared {
            let detailed = maps::detailed(tid.0)?.into_iter().find(|other| other.range.contains(&region.range.start));
            let detailed = detailed.context("a mapping that is not there")?;
            crate::obstacles::mapping(&detailed)?;
            if let Some(rights) = sharing::rights(tid.0, &detailed)? {
                return Ok(Outcome::Shared(rights));
            }
        }
        Ok(Outcome::Mapped(self.copy_of(tid, region).await?))
    }
}
