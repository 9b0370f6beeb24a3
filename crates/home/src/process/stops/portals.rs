//! The calls at home after which a process's [portals](crate::trace::portals) can no longer be taken for idle.

use roam_abi::cpu::Registers;
use roam_protocol::Pid;

use crate::process::Process;
use crate::process::at_exit::AtExit;
use crate::trace::interrupted::Entry;
use crate::trace::{control, portals};

const GIVEN: &str = "a descriptor that reaches its memory has been sent over a socket";

impl Process {
    pub(super) fn follow_ring(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> std::io::Result<()> {
        let may_leave = if self.pinned().is_some() {
            return Ok(());
        } else if nr == libc::SYS_io_uring_setup as u64 {
            let thread = self.thread(tid)?;
            thread.at_exit.add(AtExit::Stop);
            thread.tracee.read_words(args[1]).is_ok_and(|[_, flags]| portals::is_plain_ring(flags))
        } else {
            self.program.portals.note_submission(tid, args)
        };
        if !may_leave {
            self.pin(portals::BUSY_RING.to_owned());
        }
        Ok(())
    }

    /// For a thread that is entering `sendmsg` or `sendmmsg`. Nothing tells who gets a descriptor, or when that one closes it.
    pub(super) async fn before_sending(&mut self, tid: Pid, nr: u64, call: &Registers) -> std::io::Result<()> {
        let (tracee, [_, headers, count, ..]) = (self.thread(tid)?.tracee.clone(), call.args());
        let count = if nr == libc::SYS_sendmmsg as u64 { (count as u32).min(libc::UIO_MAXIOV as u32) } else { 1 };
        Entry::fault_in_far(&tracee, call, headers).await;
        for descriptor in control::descriptors_in(&tracee, headers, count.into()) {
            for owner in self.program.portals.reached_by(self.pid, tid, descriptor) {
                if self.threads.contains_key(&owner) {
                    self.record.facts.borrow_mut().needed_at_home = Some(GIVEN.to_owned());
                } else {
                    self.force_home(owner, GIVEN).await;
                }
            }
        }
        Ok(())
    }
}
