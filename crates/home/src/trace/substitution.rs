//! Hands the kernel another call than the one that a thread is entering, with an argument that lies on the thread's stack.

use std::io;

use roam_abi::cpu::Registers;
use roam_os::tracee::Tracee;

pub struct Substitution {
    original: Registers,
    room: u64,
    /// What was there before.
    covered: Vec<u8>,
}

impl Substitution {
    /// `call` is given the address of `bytes`. Nothing changes for a thread that has no stack to spare.
    pub fn make(thread: &Tracee, bytes: &[u8], call: impl FnOnce(u64) -> Registers) -> io::Result<Option<Box<Self>>> {
        let original = thread.registers()?;
        let room = original.spare_stack(bytes.len() as u64);
        let Ok(covered) = thread.read(room, bytes.len()) else { return Ok(None) };
        if thread.write(room, bytes).is_err() {
            return Ok(None);
        }
        thread.set_registers(call(room))?;
        Ok(Some(Box::new(Self { original, room, covered })))
    }

    /// For the thread as it leaves that call, even if the call will be restarted.
    pub fn undo(self, thread: &Tracee) -> io::Result<()> {
        thread.write_some(self.room, &self.covered);
        thread.set_registers(Registers { rax: thread.registers()?.rax, ..self.original })
    }
}
