//! What the keeper owes a thread at the exit of the call that it is in. A thread that is owed anything stops there.

use std::io;

use roam_abi::cpu::Registers;
use roam_image::vectors::{self, ForeignFrame};
use roam_os::tracee::Tracee;

use crate::trace::rings::Answered;
use crate::trace::substitution::Substitution;

pub enum AtExit {
    /// Only the stop, at which the call's number says what to do.
    Stop,
    /// The call asks for CPU time, so its answer needs correcting.
    CorrectUsage,
    /// The kernel has been handed another call than the one that the thread made.
    Undo(Box<Substitution>),
    /// The flags that it gave to `mmap`, which the keeper has changed.
    RestoreFlags(u64),
    /// The keeper has answered a request in the ring that it enters.
    RestoreRequest(Box<Answered>),
    /// It is returning from a handler that began on another kind of CPU.
    RestoreVectors(ForeignFrame),
}

#[derive(Default)]
pub struct Owed(Vec<AtExit>);

impl Owed {
    pub fn add(&mut self, owed: impl Into<Option<AtExit>>) {
        match owed.into() {
            Some(AtExit::Stop) if !self.is_empty() => {}
            owed => self.0.extend(owed),
        }
    }

    pub fn stop_if(&mut self, is_needed: bool) {
        self.add(is_needed.then_some(AtExit::Stop));
    }

    /// Returns false if nothing was substituted.
    pub fn undo(&mut self, substitution: Option<Box<Substitution>>) -> bool {
        substitution.map(|made| self.add(AtExit::Undo(made))).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn corrects_usage(&self) -> bool {
        self.0.iter().any(|owed| matches!(owed, AtExit::CorrectUsage))
    }

    /// Empties the list, and takes back what the keeper changed at the call's entry, the last change first.
    pub fn settle(&mut self, thread: &Tracee) -> io::Result<()> {
        self.0.drain(..).rev().try_for_each(|owed| match owed {
            AtExit::Stop | AtExit::CorrectUsage => Ok(()),
            AtExit::Undo(substitution) => substitution.undo(thread),
            AtExit::RestoreFlags(r10) => thread.set_registers(Registers { r10, ..thread.registers()? }),
            AtExit::RestoreRequest(request) => {
                request.undo(thread);
                Ok(())
            }
            AtExit::RestoreVectors(frame) => vectors::restore(thread, &frame.area),
        })
    }
}
