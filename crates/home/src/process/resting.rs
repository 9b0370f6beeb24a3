//! A thread that is held at home sleeps in `pause` rather than in a ptrace stop, so it is listed and takes signals as usual.

use std::io;

use anyhow::Context;
use roam_abi::cpu::{Registers, signal_bit};
use roam_os::procfs::Fields;
use roam_protocol::Pid;

use super::{Process, deputy};
use crate::record::Mail;

/// A shell blocks these around `fork`, so its child is held with them blocked. Natively that lasts microseconds, and so
/// they must not wait until the child has a core.
const URGENT: [i32; 4] = [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM];

/// What a resting thread gets back at its next stop.
pub(super) struct Rest {
    registers: Registers,
    /// Its own mask, if it rests with a smaller one.
    mask: Option<u64>,
}

impl Process {
    pub(super) fn lay_to_rest(&mut self, tid: Pid) -> anyhow::Result<()> {
        // Among several threads, masks decide which gets a signal.
        let is_alone = self.threads.len() == 1;
        let thread = self.thread(tid)?;
        let tracee = thread.tracee.clone();
        let site = deputy::call_site(&tracee).context("holding it")?;
        roam_image::thread::abort_sequence(&tracee, tracee.rseq()?)?;
        if thread.roused_by != 0 {
            let status = Fields::of(tid.0, "status")?;
            thread.roused_by &= status.number("SigPnd", 16) | status.number("ShdPnd", 16);
        }
        let (registers, mask) = (tracee.registers()?, tracee.mask()?);
        let muffled = mask & !thread.roused_by & URGENT.into_iter().map(signal_bit).sum::<u64>();
        let rest = thread.resting.insert(Rest { registers, mask: (is_alone && muffled != 0).then_some(mask) });
        if rest.mask.is_some() {
            tracee.set_mask(mask & !muffled)?;
        }
        Ok(tracee.set_registers(Registers { rax: libc::SYS_pause as u64, ..registers.at(site) })?)
    }

    /// The thread has stopped, perhaps for a signal. If it blocks that one, the kernel will put it back in its queue.
    pub(super) fn rise(&mut self, tid: Pid, rest: Rest, signal: Option<i32>) -> io::Result<()> {
        let thread = self.thread(tid)?;
        thread.tracee.set_registers(rest.registers)?;
        let Some(mask) = rest.mask else { return Ok(()) };
        thread.tracee.set_mask(mask)?;
        if let blocked @ 1.. = mask & signal.map_or(0, signal_bit) {
            thread.roused_by |= blocked;
            self.end_hold();
        }
        Ok(())
    }

    /// It has a signal to deal with, which should not have to wait for a core.
    pub(super) fn end_hold(&self) {
        self.placing.wake();
        // Its other threads are resting too.
        self.record.post(Mail::Holding);
    }
}
