//! Lets a vfork child that was born away, and has come home, seem to have its parent's [empty](EMPTY) signal stack.
//!
//! It has a disabled one, and no call leads from that to an empty one. So it stops at every call until it execs or sets another,
//! and the keeper amends the three things that tell the two apart (journal/cause-stored-stack-flags.md).

use std::io;

use roam_abi::cpu::{Registers, bytes_of, frame};
use roam_image::interrupted::is_restart;
use roam_image::script::{Script, call_at};
use roam_image::signal_stack::{self, DISABLED, EMPTY, Stack};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::ThreadImage;

use crate::process::Process;
use crate::process::moving::deputy;
use crate::process::thread::{ForEmptyStack, Thread};
use crate::trace::spare_memory::Borrowed;
use crate::trace::substitution::Substitution;

impl Process {
    /// For a thread that is being restored from this image, and is about to run this script.
    pub fn note_lack_of_empty_stack(&mut self, image: &ThreadImage, script: &mut Script) -> io::Result<()> {
        if image.signal_stack == EMPTY && !self.is_own_thread(image.tid) {
            // It may have been given a stack for an exec that failed.
            signal_stack::restore(script, DISABLED);
            self.thread(image.tid)?.for_empty_stack = Some(ForEmptyStack::Disabled);
        }
        Ok(())
    }

    /// For the child that such a thread has made with these flags.
    pub fn inherit_lack_of_empty_stack(&mut self, child: Pid, flags: u64) -> io::Result<()> {
        if flags as i32 & (libc::CLONE_VM | libc::CLONE_VFORK) != libc::CLONE_VM {
            self.thread(child)?.for_empty_stack = Some(ForEmptyStack::Disabled);
        }
        if child == self.pid {
            self.pin("it has inherited flags for its signal stack that no call can set".to_owned());
        }
        Ok(())
    }

    /// For such a thread that is entering a call. Returns true if it has dealt with the thread.
    pub(super) async fn call_with_empty_stack(&mut self, tid: Pid) -> anyhow::Result<bool> {
        let (may_call, thread) = (self.filters.allow_keepers_calls(), self.thread(tid)?);
        let (tracee, registers) = (thread.tracee.clone(), thread.tracee.registers()?);
        match registers.orig_rax as i64 {
            _ if !tracee.is_in_native_call()? => {}
            libc::SYS_sigaltstack if signal_stack::is_acceptable(&tracee, registers.rdi) => {
                thread.for_empty_stack = None
            }
            libc::SYS_rt_sigreturn if signal_stack::is_set_by_return(&tracee, &registers) => {
                thread.for_empty_stack = None
            }
            libc::SYS_sigaltstack if is_empty(&tracee, registers.rdi) => {
                thread.at_exit.undo(Substitution::make(&tracee, &[], |_| Registers { rdi: 0, ..registers })?);
            }
            libc::SYS_execve | libc::SYS_execveat if may_call => {
                // It takes no signal until it is back inside the call, so no handler can find that stack.
                thread.park_before_call()?;
                set(&tracee, signal_stack::with_flags_of(EMPTY)).await?;
                thread.for_empty_stack = Some(ForEmptyStack::Unused);
                return self.release(tid).await.map(|()| true);
            }
            _ => {}
        }
        Ok(false)
    }
}

impl Thread {
    pub(super) fn has_disabled_for_empty(&self) -> bool {
        self.for_empty_stack == Some(ForEmptyStack::Disabled)
    }

    /// For a thread that is leaving a call, which may be an exec that has failed.
    pub(super) async fn take_back_unused_stack(&mut self) -> anyhow::Result<()> {
        if self.for_empty_stack != Some(ForEmptyStack::Unused) {
            return Ok(());
        }
        self.for_empty_stack = Some(ForEmptyStack::Disabled);
        let registers = self.tracee.registers()?;
        if let Some(nr) = registers.call().filter(|_| is_restart(registers.result())) {
            self.tracee.set_registers(registers.before_call(nr))?;
        }
        set(&self.tracee, DISABLED).await
    }

    /// For a thread that will run a handler. If its frame has to be amended, it traps before the first instruction.
    pub(super) fn await_frame(&mut self) -> io::Result<()> {
        let Some(stack) = &mut self.for_empty_stack else { return Ok(()) };
        *stack = ForEmptyStack::BeforeFrame(self.tracee.registers()?.rsp);
        self.tracee.interrupt()
    }

    /// For a thread that has stopped.
    pub(super) fn empty_stack_in_frame(&mut self) -> io::Result<()> {
        let Some(ForEmptyStack::BeforeFrame(rsp_before)) = self.for_empty_stack else { return Ok(()) };
        self.for_empty_stack = Some(ForEmptyStack::Disabled);
        let rsp = self.tracee.registers()?.rsp;
        if rsp != rsp_before {
            self.tracee.write_some(rsp + frame::STACK_FLAGS, &bytes_of(&[0]));
        }
        Ok(())
    }
}

fn is_empty(thread: &Tracee, address: u64) -> bool {
    thread.read_words(address).is_ok_and(|[start, flags, size]| [start, u64::from(flags as u32), size] == EMPTY)
}

/// The thread is outside any call.
async fn set(thread: &Tracee, stack: Stack) -> anyhow::Result<()> {
    let (site, mut borrowed) = (deputy::call_site(thread)?, Borrowed::default());
    let address = borrowed.constant(thread, &thread.registers()?, stack).unwrap_or(0);
    let outcome = call_at(thread, site, libc::SYS_sigaltstack, [address, 0, 0, 0, 0, 0]).await;
    borrowed.give_back(thread);
    Ok(outcome.map(drop)?)
}
