//! Calls that could not be taken up again exactly, and that the keeper therefore lets nothing wake in vain.
//!
//! A thread is *shielded* in such a call: it gets no interrupt and no ignored signal. Whatever wants it stopped either comes
//! first, or waits for the call's exit. One that may wait for ever is made at home, and the process stays there until it ends.

use std::io;

use roam_abi::{filter, queues, waits};
use roam_os::procfs::Fields;
use roam_protocol::Pid;

use crate::process::Process;
use crate::process::at_exit::AtExit;
use crate::trace::discard::discard;
use crate::trace::disposition::hideable_signals;
use crate::trace::fuse;
use crate::trace::interrupted::{Entry, Resumed};
use crate::trace::transfer::Transfer;
use crate::trace::whole::WholeCall;

impl Process {
    /// For a thread that is entering a watched call.
    pub async fn needs_shield(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> io::Result<bool> {
        let thread = self.thread(tid)?;
        if [libc::SYS_semop, libc::SYS_semtimedop].contains(&(nr as i64)) {
            thread.tracee.fault_in(args[1], size_of::<libc::sembuf>() as u64).await;
        }
        let read = |address, len| thread.tracee.peek(address, len).ok();
        if thread.slot.is_none() && (waits::is_for_all(nr, args) || queues::may_await_semaphore(nr, args, read)) {
            thread.has_native_call = true;
            Entry::fault_in(&thread.tracee, nr, &thread.tracee.registers()?).await;
            self.stop_precopy();
            return Ok(true);
        }
        Ok(Transfer::new(&thread.tracee, nr, *args).copies_within_file() || self.may_be_given_up(tid, nr, args))
    }

    /// Whether the call cannot be made twice, and may reach a server that would give it up at a wake-up.
    fn may_be_given_up(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> bool {
        match filter::stored_argument(nr) {
            Some((arg, if_written)) => {
                self.fuse.is_mounted(tid.0) && fuse::info_of(tid.0, args[arg] as i32, if_written).is_some()
            }
            None if filter::is_exec(nr) => {
                self.fuse.is_mounted(tid.0) && fuse::may_close_on_exec(&self.threads[&tid].tracee)
            }
            // Only a walk of its path would tell whether such a call reaches a server, and that could wait for one.
            None => {
                (filter::changes_names(nr, args) || nr == libc::SYS_close_range as u64) && self.fuse.is_mounted(tid.0)
            }
        }
    }

    /// For a thread that a SIGCONT has taken out of a shielded call. That signal is still pending, and must not cut the rest too.
    pub fn keep_cut_call(&mut self, tid: Pid) -> io::Result<()> {
        let thread = self.thread(tid)?;
        thread.has_native_call |= thread.slot.is_none();
        self.want_masks(tid)
    }

    /// Lets a thread make the call that it is entering.
    pub async fn shield_call(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) -> anyhow::Result<()> {
        let (must_trap, hidden, thread) = (self.must_trap(tid), self.hidden_in(tid), self.thread(tid)?);
        let tracee = thread.tracee.clone();
        let ignored = if hidden == 0 { hideable_signals(&Fields::of(tid.0, "status")?) } else { hidden };
        // Blocking a signal does not take back the wake-up that it has given.
        let is_woken = hidden == 0 && tracee.pending_signals()? & ignored & !tracee.mask()? != 0;
        if is_woken && thread.resumed.is_some() {
            thread.park_before_call()?;
            discard(&tracee, ignored & !tracee.mask()?).await?;
            return self.release(tid).await;
        } else if is_woken || thread.resumed.is_none() && (must_trap || tracee.may_be_interrupted()) {
            thread.has_native_call = false;
            return self.step_back(tid, nr);
        }
        if thread.resumed.is_none() {
            thread.entry.note(&tracee, nr, args);
        }
        if thread.resumed.as_ref().is_none_or(|resumed| resumed.rest.done == 0) {
            let (nr, args) = thread.resumed.as_ref().map_or((nr, *args), Resumed::call);
            thread.entry.whole = Some(WholeCall::entered(&tracee, nr, args));
        }
        tracee.hide(ignored);
        tracee.settle_mask()?;
        if waits::mask_argument(nr, args).is_some() {
            thread.widen_wait()?;
        }
        tracee.set_shielded(true);
        thread.at_exit.add(AtExit::Stop);
        thread.orphaned_call = None;
        self.resume(tid, 0)
    }
}
