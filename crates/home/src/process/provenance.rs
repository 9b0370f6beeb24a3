//! Follows what a process does that bears on the lending of its files: see `fscache::Provenance`.

use roam_abi::filter::{Exposure, exposure};
use roam_protocol::Pid;
use roam_protocol::fscache::opens_input;
use roam_protocol::link::Order;
use roam_protocol::marshal::Packet;

use super::Process;
use crate::fscache::Provenance;

impl Process {
    /// Before a newborn with these `CLONE_*` flags runs.
    pub(super) fn heed_kinship(&self, flags: u64) {
        let has = |flag: i32| flags & flag as u64 != 0;
        // A runner takes the threads of a process, and no others, to share descriptors and a working directory.
        if [libc::CLONE_FILES, libc::CLONE_FS].iter().any(|flag| has(*flag) != has(libc::CLONE_THREAD)) {
            self.job.lender.stop();
        }
    }

    /// A native fork has shared all its descriptors with `child`. Returns the child's provenance.
    pub(super) fn share_descriptors(&mut self, child: Pid, is_child_held: bool) -> Provenance {
        let is_worthwhile = is_child_held || self.job.lender.can_afford_survey();
        let provenance = if is_worthwhile { Provenance::survey(child, &[]) } else { Provenance::default() };
        // Another thread may have made a socket since the fork.
        let is_alone = self.threads.keys().filter(|tid| **tid != child).count() == 1;
        self.provenance = if is_alone { provenance.clone() } else { Provenance::default() };
        provenance
    }

    /// It has been away, or has just begun a program.
    pub(super) fn survey_descriptors(&mut self, was_away: bool) {
        let unshared = std::mem::take(&mut self.record.facts.borrow_mut().unshared);
        if was_away {
            self.provenance = Provenance::survey(self.pid, &unshared);
        } else if !self.provenance.is_known() && (self.is_held() || self.job.lender.can_afford_survey()) {
            self.provenance = Provenance::survey(self.pid, &[]);
        }
    }

    /// A move has been committed, and the new copy has not run yet.
    pub(super) fn hand_over_descriptors(&mut self, was_away: bool) {
        let unshared = match self.custody.live() {
            None => return self.survey_descriptors(true),
            Some(_) if was_away => std::mem::take(&mut self.record.facts.borrow_mut().unshared),
            Some(_) => self.provenance.unshared(self.pid),
        };
        if !unshared.is_empty() {
            self.order(Order::Unshared(unshared));
        }
    }

    /// Goes just before the reply to an `open`.
    pub(super) fn offer_file(&self, tid: Pid, open: &Packet, descriptor: i32) {
        let is_wanted = opens_input(open) && self.recall.is_none() && self.threads[&tid].group == self.pid;
        let Some(body) = self.custody.live().filter(|_| is_wanted) else { return };
        if let Some(grant) = self.job.lender.offer(&self.job, &body.host, self.pid, descriptor) {
            body.order(Order::Offer(tid, Box::new(grant)));
        }
    }

    /// A thread is entering a call that the job's filter shows.
    pub(super) fn heed_exposure(&mut self, nr: u64, args: &[u64; 6]) {
        match exposure(nr, args) {
            Some(Exposure::Descriptors) => self.provenance = Provenance::default(),
            Some(Exposure::ToCache) => self.job.lender.stop(),
            None => {}
        }
    }
}
