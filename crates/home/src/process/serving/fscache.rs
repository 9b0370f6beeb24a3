//! Follows what a process does that bears on the caching of its files: see `fscache::SharedFiles`.

use anyhow::ensure;
use roam_abi::filter::{Exposure, exposure};
use roam_abi::table::exact::removes_name;
use roam_os::room::is_installed;
use roam_os::task::Task;
use roam_protocol::Pid;
use roam_protocol::fscache::opens_input;
use roam_protocol::link::Order;
use roam_protocol::marshal::Packet;

use crate::fscache::{LARGE_BYTES, SharedFiles};
use crate::process::Process;

impl Process {
    /// Before a newborn with these `CLONE_*` flags runs.
    pub fn handle_kinship(&mut self, flags: u64) {
        let has = |flag: i32| flags & flag as u64 != 0;
        // A runner takes the threads of a process, and no others, to share descriptors and a working directory.
        if [libc::CLONE_FILES, libc::CLONE_FS].iter().any(|flag| has(*flag) != has(libc::CLONE_THREAD)) {
            self.job.cache.stop();
        }
        if !has(libc::CLONE_THREAD) {
            self.share_channels();
        }
    }

    /// A native fork has shared all its descriptors with `child`. Returns what the child has to take as shared.
    pub fn share_descriptors(&mut self, child: Pid, is_child_held: bool) -> SharedFiles {
        let is_worthwhile = is_child_held || self.job.surveys.try_spend();
        let shared_files = if is_worthwhile { SharedFiles::survey(child, &[]) } else { SharedFiles::default() };
        // Another thread may have made a socket since the fork.
        let is_alone = self.threads.keys().filter(|tid| **tid != child).count() == 1;
        self.shared_files = if is_alone { shared_files.clone() } else { SharedFiles::default() };
        shared_files
    }

    /// It has been away, or has just begun a program.
    pub fn survey_descriptors(&mut self, was_away: bool) {
        if self.role.is_native() {
            self.survey_channels();
        }
        let unshared = std::mem::take(&mut self.record.facts.borrow_mut().unshared);
        if was_away {
            self.shared_files = SharedFiles::survey(self.pid, &unshared);
        } else if !self.shared_files.is_known() && (self.record.is_held_here() || self.job.surveys.try_spend()) {
            self.shared_files = SharedFiles::survey(self.pid, &[]);
        }
    }

    /// It has just begun a program, whose start may show what its siblings will ask for on hosts.
    pub fn offer_as_scout(&self) {
        let program = || Task::of(self.pid.0)?.read_link("exe");
        if self.job.spec.recovery.is_none()
            && let Ok(program) = program()
        {
            self.job.cache.note_start(program, (self.pid, self.job.spec.uid));
        }
    }

    /// A move has been committed, and the new copy has not run yet.
    pub fn hand_over_descriptors(&mut self, was_away: bool) {
        // Its last seeks on the host may not have been heard of.
        self.program.owed_inputs.distrust_positions(|_| was_away);
        if !was_away {
            self.program.owed_inputs.mapped.note_unseen_stores();
        }
        let unshared = match self.record.live() {
            None => return self.survey_descriptors(true),
            Some(_) if was_away => std::mem::take(&mut self.record.facts.borrow_mut().unshared),
            Some(_) => self.shared_files.unshared(self.pid),
        };
        if !unshared.is_empty() {
            self.order(Order::Unshared(unshared));
        }
    }

    /// Goes just before the reply to an `open`.
    pub async fn offer_file(&self, tid: Pid, open: &Packet, descriptor: i32) {
        let is_wanted = opens_input(open) && self.recall.is_none() && self.threads[&tid].group == self.pid;
        let Some(body) = self.record.live().filter(|_| is_wanted) else { return };
        self.job.cache.offer(&body.host.cache, body.epoch, (self.pid, tid), descriptor).await;
    }

    /// A thread at home that may be about to remove one of the cache's files stops again for `free_removed`.
    pub fn before_removal(&mut self, tid: Pid, nr: u64) -> std::io::Result<()> {
        let may_be_held = removes_name(nr) && self.role.is_native() && self.job.cache.may_hold_files();
        self.thread(tid).map(|thread| thread.at_exit.stop_if(may_be_held))
    }

    /// Before a call returns that has removed a name.
    pub async fn free_removed(&mut self) {
        self.job.cache.free_removed().await;
        if self.has_unmapped_pin(|source| source.id.len >= LARGE_BYTES && source.file().is_deleted()) {
            self.end_log_for_files("it has deleted a file that a replay would map again").await;
        }
    }

    /// Fails if the call is to be made at home, since the files that its log holds could be in its way.
    pub fn check_pins(&self, packet: &Packet) -> anyhow::Result<()> {
        let could_tell = exposure(packet.nr(), packet.args()) == Some(Exposure::ToCache)
            && self.has_unmapped_pin(|source| !is_installed(&*source.file().place));
        ensure!(!could_tell, "it could tell that home keeps its unmapped files for a replay");
        Ok(())
    }

    /// A thread is entering a call that the job's filter shows.
    pub async fn handle_exposure(&mut self, nr: u64, args: &[u64; 6]) {
        if roam_abi::filter::watches_reads(nr, args) {
            self.job.watches_reads.set(true);
        }
        match exposure(nr, args) {
            Some(Exposure::Descriptors) => {
                self.shared_files = SharedFiles::default();
                self.share_channels();
            }
            Some(Exposure::ToCache) => {
                self.share_channels();
                self.job.cache.stop();
                Box::pin(self.job.cache.let_go()).await
            }
            None if nr == libc::SYS_landlock_restrict_self as u64 => self.job.cache.note_own_rules(),
            None => {}
        }
    }
}
