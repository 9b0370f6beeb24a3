//! Answers `tcgetpgrp` and `tcsetpgrp` on a confined job's terminal, which stands for the one that controls the job.

use std::io;

use roam_abi::cpu::Registers;
use roam_os::procfs::Stat;
use roam_protocol::Pid;

use crate::process::Process;

const GROUP_BYTES: usize = size_of::<i32>();

impl Process {
    /// For a thread that is entering a watched call.
    pub async fn answer_for_terminal(&mut self, tid: Pid, registers: Registers) -> io::Result<()> {
        let ([number, request, address, ..], job) = (registers.args(), self.job.clone());
        let request = u64::from(request as u32);
        let is_asked =
            registers.orig_rax == libc::SYS_ioctl as u64 && [libc::TIOCGPGRP, libc::TIOCSPGRP].contains(&request);
        let Some(relays) = job.descriptor_relays.get().filter(|_| is_asked) else { return Ok(()) };
        let tracee = self.thread(tid)?.tracee.clone();
        let file = tracee.task().and_then(|task| task.descriptor_status(number as i32));
        let (Ok(file), Ok(caller)) = (file, Stat::of_thread(tid.0)) else { return Ok(()) };
        if !relays.stands_for_controlling(&file, &caller) {
            return Ok(());
        }
        tracee.fault_in(address, GROUP_BYTES as u64).await;
        let errno = if request == libc::TIOCGPGRP {
            tracee.write(address, &caller.foreground_group().to_ne_bytes()).map_or(libc::EFAULT, |()| 0)
        } else {
            match tracee.read(address, GROUP_BYTES).ok().and_then(|bytes| bytes.try_into().ok()) {
                Some(group) => relays.choose_foreground(i32::from_ne_bytes(group)).await,
                None => libc::EFAULT,
            }
        };
        tracee.set_registers(Registers { rax: -i64::from(errno) as u64, ..registers.outside_call() })
    }
}
