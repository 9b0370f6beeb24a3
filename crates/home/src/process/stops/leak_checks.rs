//! Lets the leak check of `-fsanitize=address` look at its own process.
//!
//! It starts a child in the same memory, which stops each thread with `ptrace` and reads its registers. A thread can have
//! only one tracer, so the keeper answers those few requests in the kernel's place. The child gains no rights by that, since
//! it can write all of the memory already.

use std::io;

use roam_abi::cpu::{Registers, bytes_of};
use roam_abi::filter;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;

use crate::process::Process;
use crate::process::thread::{State, Thread};

const NT_X86_XSTATE: i32 = 0x202;
const SYS_SECCOMP: i32 = 1;
/// The part of an XSAVE area that `NT_PRFPREG` names.
const LEGACY_AREA_BYTES: usize = 512;

impl Process {
    /// For a thread that is entering `ptrace`. Returns false if the request is left to the kernel.
    pub async fn answer_ptrace(&mut self, tid: Pid, registers: Registers) -> anyhow::Result<bool> {
        let ([request, target, address, data, ..], caller) = (registers.args(), self.thread(tid)?.tracee.clone());
        let (target, is_child) = (Pid(target as i32), tid != self.pid && self.thread(tid)?.group == tid);
        let can_look = |thread: &&mut Thread| thread.group == self.pid && thread.slot.is_none() && is_child;
        let Some(thread) = self.threads.get_mut(&target).filter(can_look) else { return Ok(false) };
        let result = match request as u32 {
            libc::PTRACE_ATTACH if thread.lent_to.is_none() && !thread.tracee.is_dying() => {
                thread.lent_to = Some(tid);
                if !thread.is_parked() {
                    thread.tracee.set_shielded(false);
                    // One that has just died has a status to say so.
                    let _ = thread.tracee.interrupt();
                }
                let child = self.thread(tid)?;
                (child.state, child.is_attaching, child.attached) = (State::Parked, true, Some(target));
                return Ok(skip_call(&caller, registers, 0).map(|()| true)?);
            }
            _ if thread.lent_to != Some(tid) || !thread.is_parked() => return Ok(false),
            libc::PTRACE_GETREGS => result_of(caller.write(data, &bytes_of(&thread.tracee.register_words()?))),
            libc::PTRACE_GETREGSET => copy_register_set(&thread.tracee, address as i32, &caller, data)?,
            libc::PTRACE_DETACH => {
                thread.lent_to = None;
                self.release(target).await?;
                0
            }
            _ => return Ok(false),
        };
        skip_call(&caller, registers, result)?;
        self.proceed(tid, 0).map(|()| true)
    }

    /// Has a thread repeat its refused `clone` for a child that is traced, in place of taking the signal.
    pub fn clone_traced(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = &self.thread(tid)?.tracee;
        let registers = tracee.registers()?.before_call(libc::SYS_clone as u64);
        tracee.set_registers(Registers { rdi: registers.rdi & !(libc::CLONE_UNTRACED as u64), ..registers })?;
        self.proceed(tid, 0)
    }

    /// A child whose `PTRACE_ATTACH` can return, since the thread has stopped or is gone.
    pub fn next_attached(&mut self) -> Option<Pid> {
        let has_stopped = |target| self.threads.get(&target).is_none_or(Thread::is_parked);
        let (&tid, _) = self.threads.iter().find(|(_, it)| it.is_attaching && it.attached.is_some_and(has_stopped))?;
        self.threads.get_mut(&tid)?.is_attaching = false;
        Some(tid)
    }

    /// For a thread that is entering a call, which may be the wait for the thread that it has attached to.
    pub fn report_attached(&mut self, tid: Pid) -> io::Result<()> {
        let caller = self.thread(tid)?;
        let (Some(target), tracee) = (caller.attached, caller.tracee.clone()) else { return Ok(()) };
        let registers = tracee.registers()?;
        let [awaited, status, ..] = registers.args();
        let is_wait = registers.call() == Some(libc::SYS_wait4 as u64) && awaited as i32 == target.0;
        if caller.attached.take_if(|_| is_wait).is_none() || !self.threads.contains_key(&target) {
            return Ok(());
        }
        let is_written = status == 0 || tracee.write(status, &libc::W_STOPCODE(libc::SIGSTOP).to_ne_bytes()).is_ok();
        skip_call(&tracee, registers, if is_written { target.0.into() } else { -libc::EFAULT as i64 })
    }
}

/// Whether the SIGSYS for which a thread has stopped is that of `filter::confined`.
pub fn is_refused_clone(thread: &Tracee) -> io::Result<bool> {
    let info = thread.signal_info()?;
    Ok(info.code() == SYS_SECCOMP && info.errno() == u32::from(filter::OWN_STOP))
}

/// Fills the buffer of the caller's `iovec` at `vector`. Returns the result of the call.
fn copy_register_set(thread: &Tracee, set: i32, caller: &Tracee, vector: u64) -> io::Result<i64> {
    let mut bytes = match set {
        libc::NT_PRSTATUS => bytes_of(&thread.register_words()?),
        libc::NT_PRFPREG => thread.vector_state()?.into_iter().take(LEGACY_AREA_BYTES).collect(),
        NT_X86_XSTATE => thread.vector_state()?,
        _ => return Ok(-libc::EINVAL as i64),
    };
    Ok(result_of(caller.read_words(vector).and_then(|[start, room]| {
        bytes.truncate(room as usize);
        caller.write(start, &bytes)?;
        caller.write_words(vector, &[start, bytes.len() as u64])
    })))
}

fn result_of(copied: io::Result<()>) -> i64 {
    copied.map_or(-libc::EFAULT as i64, |()| 0)
}

/// Has the call that a thread is entering return this instead of being made.
fn skip_call(thread: &Tracee, entering: Registers, result: i64) -> io::Result<()> {
    thread.set_registers(Registers { rax: result as u64, ..entering.outside_call() })
}
