//! Takes a newborn, and its task, to the tracing thread that has been chosen for it. Linux gives it its parent's.

use std::io;

use roam_abi::errno::ERESTARTNOHAND;
use roam_faults::{Bug, point};
use roam_os::tracee::{Status, Tracee};
use roam_os::tracer::{Handover, SYSCALL};

use crate::process::Process;
use crate::process::moving::deputy;
use crate::process::thread::State;

impl Process {
    /// Before each turn. The handover takes place at a trap, which the task then deals with as usual. If it cannot, the process stays.
    pub fn leave_thread(&mut self) -> Option<Handover> {
        if Bug::RestlessTracers.strikes(8) {
            self.seat = self.job.tracers.next();
        }
        if self.seat.is_here() || self.threads.has_vfork_child(self.pid) {
            return None;
        }
        let is_alone = self.threads.len() == 1 && self.record.spare.try_lock().is_ok_and(|spare| spare.is_none());
        let thread =
            self.threads.get(&self.pid).filter(|thread| !thread.is_parked() && !thread.tracee.is_job_stopped());
        if let Some(thread) = thread.filter(|_| is_alone && self.filters.allow_keepers_calls()) {
            match thread.tracee.next_status() {
                Some(Status::Trap) => match self.let_go(&thread.tracee) {
                    Ok(handover) => return Some(handover),
                    Err(error) => {
                        tracing::debug!(pid = %self.pid, "it stays with its parent's tracing thread: {error:#}")
                    }
                },
                status => {
                    // One that has been put back into a call may be about to be shielded.
                    let is_due = !matches!(thread.state, State::Newborn) && thread.resumed.is_none();
                    self.threads.interrupt(|_| status.is_none() && is_due);
                    return None;
                }
            }
        }
        self.seat = self.job.tracers.here();
        None
    }

    fn let_go(&self, tracee: &Tracee) -> anyhow::Result<Handover> {
        let registers = tracee.registers()?;
        anyhow::ensure!(registers.is_64_bit(), "it runs 32-bit code");
        let may_have_own_mask = [ERESTARTNOHAND, libc::EINTR.into()].contains(&registers.result().wrapping_neg());
        let site = match registers.call().map(|nr| nr as i64) {
            Some(libc::SYS_clone | libc::SYS_clone3 | libc::SYS_fork | libc::SYS_pause) => {
                registers.rip - SYSCALL.len() as u64
            }
            Some(_) if may_have_own_mask => return Err(io::Error::from(io::ErrorKind::ResourceBusy).into()),
            _ => {
                roam_image::thread::abort_sequence(tracee, tracee.rseq()?)?;
                deputy::call_site(tracee)?
            }
        };
        Ok(self.job.tracer.hand_over(tracee, site)?)
    }

    /// The task ends here, and begins anew on the other thread.
    pub fn change_thread(mut self, handover: Handover) {
        self.seat.clone().run(move || {
            tokio::task::spawn_local(async move {
                point("changing-threads", self.pid).await;
                if let Err(error) = self.job.tracer.take_over(handover).await {
                    self.fail(&error.into());
                }
                self.spawn();
            });
        });
    }
}
