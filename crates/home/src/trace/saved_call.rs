//! An interrupted call on its way between a process and its deputy, who make the same call with different buffers.

use roam_os::tracee::Tracee;

use super::call_name::{CallName, WrongCall};
use super::interrupted::Interrupted;
use super::transfer::Transfer;

pub struct SavedCall {
    pub interrupted: Interrupted,
    /// What the call has written so far.
    received: Vec<Vec<u8>>,
}

impl SavedCall {
    /// From a thread that is wound back to before the call.
    pub fn take(interrupted: Interrupted, thread: &Tracee) -> anyhow::Result<Self> {
        anyhow::ensure!(
            interrupted.whole.is_none() || interrupted.done == 0,
            "it is in a call that has to end at home"
        );
        let interrupted = interrupted.confirm(CallName::before(&thread.registers()?))?;
        Ok(Self { interrupted, received: transfer(&interrupted, thread).received(interrupted.done)? })
    }

    /// For a call that has written nothing to its thread's memory.
    pub fn without_outputs(interrupted: Interrupted) -> Self {
        Self { interrupted, received: Vec::new() }
    }

    /// Whether this call, which has buffers of its own, is the saved one. It has to be, unless nothing has been saved.
    pub fn is_for(&self, call: CallName) -> Result<bool, WrongCall> {
        if self.interrupted.call.is_like(&call) {
            Ok(true)
        } else {
            self.interrupted.forsake(Some(call)).map(|()| false)
        }
    }

    /// To a thread that is about to make the call.
    pub fn give(self, thread: &Tracee) -> anyhow::Result<Option<Interrupted>> {
        let call = CallName::before(&thread.registers()?);
        let interrupted = self.is_for(call)?.then_some(Interrupted { call, ..self.interrupted });
        Ok(interrupted.inspect(|it| transfer(it, thread).take_over(it.done, &self.received)))
    }
}

fn transfer<'a>(interrupted: &Interrupted, thread: &'a Tracee) -> Transfer<'a> {
    Transfer::new(thread, interrupted.call.nr, interrupted.call.args)
}
