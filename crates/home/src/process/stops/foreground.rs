//! Job control on a confined job's terminal, which stands for the one that controls the job: `tcgetpgrp`, `tcsetpgrp`, and the
//! stop of a background process that sets the modes.

use std::io;

use libc::SIGTTOU;
use roam_abi::cpu::{Registers, signal_bit};
use roam_abi::filter::sets_terminal_modes;
use roam_os::confine::{Relays, Turn};
use roam_os::procfs::{Fields, Stat};
use roam_protocol::Pid;

use crate::process::Process;
use crate::trace::disposition::Action;

const GROUP_BYTES: usize = size_of::<i32>();
/// A call that ends with this is made again, unless a handler without `SA_RESTART` runs first.
const ERESTARTSYS: i64 = 512;

impl Process {
    /// For a thread that is entering a watched call.
    pub async fn answer_for_terminal(&mut self, tid: Pid, registers: Registers) -> io::Result<()> {
        let ([number, request, address, ..], job) = (registers.args(), self.job.clone());
        let request = u64::from(request as u32);
        let is_asked =
            registers.orig_rax == libc::SYS_ioctl as u64 && [libc::TIOCGPGRP, libc::TIOCSPGRP].contains(&request);
        let sets_modes = sets_terminal_modes(registers.orig_rax, &registers.args());
        let Some(relays) = job.descriptor_relays.get().filter(|_| is_asked || sets_modes) else { return Ok(()) };
        let tracee = self.thread(tid)?.tracee.clone();
        let file = tracee.task().and_then(|task| task.descriptor_status(number as i32));
        let (Ok(file), Ok(caller)) = (file, Stat::of_thread(tid.0)) else { return Ok(()) };
        if !relays.stands_for_controlling(&file, &caller) {
            return Ok(());
        } else if sets_modes {
            return Box::pin(self.wait_for_turn(tid, relays, &caller, registers)).await;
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

    async fn wait_for_turn(
        &mut self,
        tid: Pid,
        relays: &Relays,
        caller: &Stat,
        registers: Registers,
    ) -> io::Result<()> {
        if caller.group() == caller.foreground_group() {
            return Ok(());
        }
        let (tracee, action) = (self.thread(tid)?.tracee.clone(), Action::of(&Fields::of(tid.0, "status")?, SIGTTOU));
        if action == Action::Ignore || tracee.mask()? & signal_bit(SIGTTOU) != 0 {
            return Ok(());
        }
        let errno = match relays.turn_of(caller.group()).await {
            Turn::Allowed => return Ok(()),
            Turn::Refused => libc::EIO,
            Turn::Signalled if action == Action::Stop => {
                return tracee.set_registers(registers.before_call(registers.orig_rax));
            }
            Turn::Signalled if self.threads.len() == 1 => return self.catch_up.skip(&tracee, registers, -ERESTARTSYS),
            // Another thread runs the handler, so the kernel would not look at this one's result.
            Turn::Signalled => libc::EINTR,
        };
        tracee.set_registers(Registers { rax: -i64::from(errno) as u64, ..registers.outside_call() })
    }
}
