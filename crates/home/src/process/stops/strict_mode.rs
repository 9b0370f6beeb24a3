//! Seccomp's strict mode, which Linux refuses to a process that has a filter. One that asks for it gets another filter instead.

use std::io;

use roam_abi::cpu::{Registers, bytes_of};
use roam_abi::filter::{self, Instruction};
use roam_protocol::Pid;

use crate::process::Process;
use crate::trace::substitution::Substitution;

const HEADER_BYTES: usize = size_of::<libc::sock_fprog>();

impl Process {
    /// For a thread that is entering a call that pins its process. One with a filter of its own is refused natively too.
    pub fn stand_in_for_strict_mode(&mut self, tid: Pid, registers: Registers) -> io::Result<()> {
        let [first, second, third, ..] = registers.args();
        let asks = match registers.orig_rax as i64 {
            libc::SYS_prctl => first as i32 == libc::PR_SET_SECCOMP && second == u64::from(libc::SECCOMP_MODE_STRICT),
            libc::SYS_seccomp => first as u32 == libc::SECCOMP_SET_MODE_STRICT && second as u32 == 0 && third == 0,
            _ => false,
        };
        if !asks || self.filters.has_own {
            return Ok(());
        }
        let (filter, thread) = (filter::strict(), self.thread(tid)?);
        let room = registers.spare_stack((HEADER_BYTES + size_of_val(&filter[..])) as u64);
        let header = [filter.len() as u64, room + HEADER_BYTES as u64];
        let words: Vec<_> = header.into_iter().chain(filter.iter().map(Instruction::word)).collect();
        let (orig_rax, rdi) = (libc::SYS_seccomp as u64, libc::SECCOMP_SET_MODE_FILTER.into());
        let call = |rdx| Registers { orig_rax, rdi, rsi: 0, rdx, ..registers };
        thread.at_exit.undo(Substitution::make(&thread.tracee, &bytes_of(&words), call)?);
        Ok(())
    }

    /// Strict mode ends only the thread that makes the call.
    pub fn on_forbidden_call(&mut self, tid: Pid) -> anyhow::Result<()> {
        let thread = &self.threads[&tid];
        match () {
            // It is the keeper's, for the rest of a read or a write.
            () if thread.resumed.is_some() => {}
            () if self.threads.has_rivals(thread) => {
                let exit = Registers { orig_rax: libc::SYS_exit as u64, rdi: 0, ..thread.tracee.registers()? };
                thread.tracee.set_registers(exit)?;
            }
            () => return Ok(thread.tracee.signal_process(libc::SIGKILL)?),
        }
        self.proceed(tid, 0)
    }
}
