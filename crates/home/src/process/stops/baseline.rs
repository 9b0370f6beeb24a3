//! Showing a native process the baseline instead of its home's CPU.
//!
//! CPUID is made to fault, and the keeper carries it out. The fault is a SIGSEGV that the kernel forces: if the signal is
//! blocked or ignored, it first resets the action and unblocks it. That has to be undone from the keeper's own notes.

use std::io;

use roam_abi::cpu::signal_bit;
use roam_image::script::call_at;
use roam_image::vectors::ForeignFrame;
use roam_os::cpu::{ARCH_SET_CPUID, XSAVE};
use roam_os::procfs::Fields;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::cpu::{CPUID, Cpu};

use crate::process::Process;
use crate::process::at_exit::AtExit;
use crate::process::moving::deputy;
use crate::process::thread::State;

const SIGSEGV: u64 = libc::SIGSEGV as u64;
const DEFAULT: u64 = libc::SIG_DFL as u64;
const IGNORE: u64 = libc::SIG_IGN as u64;
const AT_MINSIGSTKSZ: u64 = 51;
const HWCAP2_FSGSBASE: u64 = 2;

/// Set for a process whose CPUID the keeper answers.
#[derive(Clone, Copy)]
pub struct Faulting {
    /// What the program has last asked for SIGSEGV.
    handler: u64,
    is_one_shot: bool,
}

impl Process {
    /// For a process at its exec, which has turned faulting off. Lets it go on.
    pub async fn show_baseline(&mut self) -> anyhow::Result<()> {
        let (tracee, job) = (self.any_thread()?, self.job.clone());
        if !job.spec.node.shown.faults {
            return self.proceed(self.pid, 0);
        }
        tracee.resume_to_trap(0)?;
        tracee.stop().await?;
        self.thread(self.pid)?.park()?;
        match deputy::call_site(&tracee) {
            Ok(site) => {
                call_at(&tracee, site, libc::SYS_arch_prctl, [ARCH_SET_CPUID, 0, 0, 0, 0, 0]).await?;
                amend_auxiliary_vector(&tracee, &job.spec.node.shown)?;
                let is_ignored =
                    Fields::of(self.pid.0, "status")?.number("SigIgn", 16) & signal_bit(libc::SIGSEGV) != 0;
                self.program.faulting =
                    Some(Faulting { handler: if is_ignored { IGNORE } else { DEFAULT }, is_one_shot: false });
            }
            Err(_) => self.pin("it could not be shown the baseline CPU".to_owned()),
        }
        self.release(self.pid).await
    }

    /// For a native thread or a deputy that is entering a watched call.
    pub fn note_for_baseline(&mut self, tid: Pid, nr: u64, args: &[u64; 6]) {
        let (Some(faulting), Some(thread)) = (&mut self.program.faulting, self.threads.get_mut(&tid)) else { return };
        match nr as i64 {
            libc::SYS_rt_sigaction if thread.group == self.pid && args[3] == 8 => {
                if let Ok([handler, flags, _, _]) = thread.tracee.read_words(args[1]) {
                    *faulting = Faulting { handler, is_one_shot: flags as i32 & libc::SA_RESETHAND != 0 };
                }
            }
            libc::SYS_rt_sigreturn => {
                let frame = ForeignFrame::of(&thread.tracee).inspect(|frame| frame.hide(&thread.tracee));
                thread.at_exit.add(frame.map(AtExit::RestoreVectors));
            }
            // The program takes over, and is pinned.
            libc::SYS_arch_prctl if args[0] as u32 as u64 == ARCH_SET_CPUID => self.program.faulting = None,
            _ => {}
        }
    }

    /// For a native thread that is about to take a SIGSEGV.
    pub fn is_at_cpuid(&self, tid: Pid) -> bool {
        let is_at = |thread: &Tracee| {
            io::Result::Ok(
                thread.signal_info()?.code() == libc::SI_KERNEL
                    && thread.peek(thread.registers()?.rip, CPUID.len())? == CPUID,
            )
        };
        self.program.faulting.is_some() && is_at(&self.threads[&tid].tracee).unwrap_or(false)
    }

    pub async fn on_cpuid(&mut self, tid: Pid) -> anyhow::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        tracee.set_registers(self.job.spec.node.shown.execute(tracee.registers()?))?;
        self.thread(tid)?.state = State::Parked;
        if let Some(faulting) = self.program.faulting.filter(|_| self.threads[&tid].group == self.pid) {
            // A thread that has been joined may not have been reported dead yet.
            let is_alone = self.threads.iter().all(|(other, thread)| *other == tid || thread.tracee.is_dying());
            faulting.undo_force(&tracee, is_alone).await?;
        }
        self.release(tid).await
    }
}

impl Faulting {
    async fn undo_force(self, thread: &Tracee, is_alone: bool) -> anyhow::Result<()> {
        let (segv, mask) = (signal_bit(libc::SIGSEGV), thread.mask()?);
        // The old mask is gone, but a thread that blocks the other faults nearly always blocks this one.
        let blocks_faults =
            [libc::SIGBUS, libc::SIGFPE, libc::SIGILL].iter().all(|fault| mask & signal_bit(*fault) != 0);
        let is_caught = || io::Result::Ok(Fields::of(thread.tid(), "status")?.number("SigCgt", 16) & segv != 0);
        let (is_reset, was_blocked) = match self.handler {
            DEFAULT => (false, blocks_faults),
            IGNORE => (true, blocks_faults),
            _ if is_caught()? || self.is_one_shot && !blocks_faults => (false, false),
            // Only blocking resets a handler, but with several threads it may have been another's.
            _ => (true, is_alone || blocks_faults),
        };
        if was_blocked {
            thread.set_mask(mask | segv)?;
        }
        if is_reset {
            let (site, action) = (deputy::call_site(thread)?, thread.registers()?.spare_stack(32));
            let covered = thread.read(action, 32).unwrap_or_default();
            call_at(thread, site, libc::SYS_rt_sigaction, [SIGSEGV, 0, action, 8, 0, 0]).await?;
            thread.write_words(action, &[self.handler])?;
            call_at(thread, site, libc::SYS_rt_sigaction, [SIGSEGV, action, 0, 8, 0, 0]).await?;
            thread.write_some(action, &covered);
        }
        Ok(())
    }
}

/// The kernel tells a new program of its CPU too, after the arguments and the environment on its stack.
fn amend_auxiliary_vector(thread: &Tracee, shown: &Cpu) -> io::Result<()> {
    let (class, start) = (shown.class(), thread.registers()?.rsp);
    let [argument_count] = thread.read_words(start)?;
    let mut address = start + 8 * (argument_count + 2);
    while thread.read_words(address)? != [0] {
        address += 8;
    }
    for address in (address + 8..).step_by(16) {
        let value = match thread.read_words(address)? {
            [libc::AT_NULL, _] => break,
            [libc::AT_HWCAP2, bits] if !class.features.has("fsgsbase") => bits & !HWCAP2_FSGSBASE,
            [AT_MINSIGSTKSZ, bytes] => bytes + u64::from(class.xsave_bytes).saturating_sub(XSAVE.1 as u64),
            _ => continue,
        };
        thread.write_words(address + 8, &[value])?;
    }
    Ok(())
}
