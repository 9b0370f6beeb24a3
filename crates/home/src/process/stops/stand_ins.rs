//! When the keeper begins and ends a wait at a named pipe in a thread's place: see `trace::stand_in`.

use std::time::Duration;

use roam_abi::cpu::signal_bit;
use roam_os::procfs::CoreTimes;
use roam_os::tracee::Status;
use roam_protocol::Pid;

use crate::process::Process;
use crate::process::moving::deputy;
use crate::process::thread::Thread;
use crate::trace::stand_in::{PipeWait, StandIn};

/// See `are_pipes_quiet`. It is a hundred times what a stand-in takes to begin.
const QUIET: Duration = Duration::from_millis(100);

/// Whether the program would run on from the thread's call without the keeper.
fn may_go_on(thread: &Thread) -> bool {
    thread.slot.is_none() && thread.resumed.is_none() && thread.at_exit.is_empty()
}

impl Process {
    /// The thread's wait, if the keeper may stand in for it. Its open would not obey a confinement, or a process's own sandbox.
    pub fn pipe_wait(&self, thread: &Thread) -> Option<PipeWait> {
        let is_free = !self.job.spec.options.is_confined() && self.pinned().is_none();
        (is_free && self.filters.allow_keepers_calls() && thread.may_wait()).then(|| PipeWait::of(&thread.tracee))?
    }

    /// An open that began before its job spread makes no stop at its exit. Its thread could go on and close a busy pipe while the
    /// stand-in begins, which would then meet an end that nobody has asked for.
    pub async fn are_pipes_quiet(&self) -> bool {
        let waiters = || {
            let waiting = self.threads.values().filter(|thread| may_go_on(thread) && self.pipe_wait(thread).is_some());
            Vec::from_iter(waiting.map(|thread| CoreTimes::of(thread.tracee.tid()).ok().map(|times| times.running_ns)))
        };
        let before = waiters();
        before.is_empty() || {
            tokio::time::sleep(QUIET).await;
            waiters() == before
        }
    }

    /// Before threads are parked. Unless `may_begin`, it only keeps the stand-ins that there are.
    pub(super) async fn stand_in(&mut self, may_begin: bool) -> anyhow::Result<()> {
        for tid in self.threads.tids() {
            if let Some(stand_in) = &mut self.thread(tid)?.stand_in
                && stand_in.stay().await
            {
                continue;
            }
            let (wait, thread) = (may_begin.then(|| self.pipe_wait(&self.threads[&tid])).flatten(), self.thread(tid)?);
            thread.stand_in = None;
            if let Some(wait) = wait {
                let joined = Box::pin(wait.join(&thread.tracee, may_go_on(thread))).await.map(Box::new);
                thread.stand_in =
                    joined.inspect_err(|error| tracing::warn!(%tid, "no stand-in at its pipe: {error}")).ok();
            }
        }
        Ok(())
    }

    /// For a thread that has left its call, or may do so for a handler. Only a file that has been opened for it is kept.
    pub(super) async fn withdraw_stand_in(&mut self, tid: Pid) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        if let Some(stand_in) = &thread.stand_in
            && !stand_in.withdraw().await
        {
            thread.stand_in = None;
        }
        Ok(())
    }

    /// For a thread that has stopped. A signal must not end an open that has succeeded, so it goes back into its queue.
    /// Returns the stop that the thread is then in.
    pub(super) async fn put_open_first(&mut self, tid: Pid, status: Status) -> anyhow::Result<Status> {
        let Status::Signal(signal) = status else { return Ok(status) };
        self.withdraw_stand_in(tid).await?;
        let Thread { tracee, stand_in: Some(_), .. } = self.thread(tid)? else { return Ok(status) };
        let mask = tracee.mask()?;
        tracee.set_mask(mask | signal_bit(signal))?;
        tracee.resume_to_trap(signal)?;
        let status = tracee.stop().await?;
        Ok(tracee.set_mask(mask).map(|()| status)?)
    }

    /// For a parked thread, whose call may have ended by itself or for a handler.
    pub(super) async fn review_stand_in(&mut self, tid: Pid) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        let is_other = |it: &StandIn| thread.interrupted.is_some() && !it.is_for(&thread.tracee);
        if !thread.is_in_call() || thread.stand_in.as_deref().is_some_and(is_other) {
            self.withdraw_stand_in(tid).await?;
            self.thread(tid)?.stand_in = None;
        }
        Ok(())
    }

    /// For one that is about to go on. Ends its call if the other end has come.
    pub(super) async fn settle_stand_in(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.review_stand_in(tid).await?;
        let thread = self.thread(tid)?;
        let Some(stand_in) = thread.stand_in.take_if(|it| it.has_opened()) else { return Ok(()) };
        let site = deputy::call_site(&thread.tracee)?;
        let result = match Box::pin(stand_in.hand_over(&thread.tracee, thread.group, site, thread.slot.is_some())).await
        {
            Ok(descriptor) => descriptor as i64,
            Err(error) => -i64::from(error.raw_os_error().ok_or(error)?),
        };
        Ok(thread.end_call(result)?)
    }
}
