//! A thread that comes home at a wait which it has entered on its host, or inside a handler that has overtaken one.

use std::io;

use roam_abi::cpu::frame;
use roam_protocol::image::{Overtaken, ThreadImage};

use crate::process::thread::Thread;
use crate::trace::call_name::CallName;
use crate::trace::interrupted::Interrupted;

/// A handler may never return, and each call that is followed costs two stops.
const MOST_CALLS: u32 = 64;

/// A wait that a native thread is followed back to.
pub struct Followed {
    pub wait: Overtaken,
    calls: u32,
}

impl Thread {
    /// For a thread that has just come home. Returns the call that it has to enter before it takes a signal.
    pub fn take_over_wait(&mut self, captured: &ThreadImage) -> Option<Interrupted> {
        let (registers, unbegun) = (&captured.registers, Interrupted::unbegun(CallName::before(&captured.registers)));
        // If it stands at the handler's return, that is seen again.
        let wait = captured.overtaken.map(|wait| Overtaken { is_due: false, ..wait });
        let is_overtaken =
            captured.overtaken.is_some_and(|it| it.is_due && it.call == (registers.rax, registers.args()));
        self.overtaken = wait.filter(|_| !is_overtaken).map(|wait| Box::new(Followed { wait, calls: 0 }));
        captured.is_before_wait.then_some(Interrupted { is_overtaken, ..unbegun })
    }

    /// For a thread that is entering a call.
    pub fn follow_to_overtaken(&mut self) -> io::Result<()> {
        let Some(mut followed) = self.overtaken.take() else { return Ok(()) };
        let registers = self.tracee.registers()?;
        if registers.orig_rax == libc::SYS_rt_sigreturn as u64 {
            let resumes_at = self.tracee.read_words(registers.rsp.wrapping_add(frame::RSP - frame::CONTEXT));
            followed.wait.is_due = resumes_at.is_ok_and(|place| place == followed.wait.place);
        } else if followed.wait.is_due {
            let call = Interrupted { is_overtaken: true, ..Interrupted::unbegun(CallName::inside(&registers)) };
            let is_next = self.resumed.is_none() && followed.wait.call == (registers.orig_rax, registers.args());
            return if is_next { self.enter_rest_of_call(call) } else { Ok(()) };
        }
        followed.calls += 1;
        self.overtaken = (followed.calls < MOST_CALLS).then_some(followed);
        Ok(())
    }
}
