//! What a thread is owed between the exit of a call that was cut short, and the handler or the rest of the call that comes next.

use std::io;

use roam_abi::cpu::{Registers, frame, signal_bit};
use roam_os::procfs::Fields;
use roam_os::tracee::{Status, Tracee};

use super::interrupted::{Interrupted, WiderMask};

#[derive(Default)]
pub struct Leaving {
    /// It has been wound back from the exit of a call that was cut short, and had these registers there.
    rewound: Option<Box<(Registers, Interrupted)>>,
    /// Of the wait that it has just been woken from. Linux keeps that in force until a handler has begun.
    pub wider_mask: Option<WiderMask>,
    /// It is on its way into a handler, which is to return to this mask. With the stack pointer from before the frame.
    mask_for_frame: Option<(u64, u64)>,
}

impl Leaving {
    pub fn is_rewound(&self) -> bool {
        self.rewound.is_some()
    }

    /// For a thread that has stopped for a signal with a handler. If that ends a wait with a wider mask, the handler must not
    /// inherit that. Setting another makes Linux forget the one from before the wait, so this returns it.
    pub fn narrow_mask(&mut self, thread: &Tracee) -> io::Result<Option<u64>> {
        let unblockable = signal_bit(libc::SIGKILL) | signal_bit(libc::SIGSTOP);
        let Some(WiderMask { asked, given }) = self.wider_mask.take() else { return Ok(None) };
        let is_in_force = Fields::of(thread.live_tid()?, "status")?.number("SigBlk", 16) == given & !unblockable;
        if !is_in_force || !thread.registers()?.is_64_bit() {
            return Ok(None);
        }
        let before = thread.mask()?;
        thread.set_mask(asked & !unblockable).map(|()| Some(before))
    }

    /// For a thread that will run the handler here. The frame must get the program's own mask, and the thread traps before the
    /// handler's first instruction to get the hidden signals back.
    pub fn enter_handler(&mut self, thread: &Tracee) -> io::Result<()> {
        if thread.hidden_signals() == 0 {
            return Ok(());
        }
        if let Some(before) = self.narrow_mask(thread)? {
            self.mask_for_frame = Some((before, thread.registers()?.rsp));
        }
        thread.lift_mask()?;
        thread.interrupt()
    }

    /// For a thread that has stopped.
    pub fn correct_frame(&mut self, thread: &Tracee) -> io::Result<()> {
        let Some((mask, rsp_before)) = self.mask_for_frame.take() else { return Ok(()) };
        let rsp = thread.registers()?.rsp;
        if rsp == rsp_before {
            return thread.set_mask(mask);
        }
        for offset in [frame::OLD_MASK, frame::MASK] {
            // The kernel has just written there, so this fails only if the program has unmapped it since.
            let _ = thread.write_words(rsp + offset, &[mask]);
        }
        Ok(())
    }

    /// For a thread that is leaving a call that was cut short. It is not yet known whether it will find a signal to take,
    /// so it is set to make the call again, and [`Self::take_rewound`] undoes that if any other stop comes first.
    pub fn rewind(&mut self, thread: &Tracee, leaving: Registers, interrupted: Interrupted) -> io::Result<()> {
        self.rewound = Some(Box::new((leaving, interrupted)));
        thread.set_registers(leaving.before_call(leaving.orig_rax))
    }

    /// Returns what is left of the call, if the thread has come back to it.
    pub fn take_rewound(&mut self, thread: &Tracee, status: Status) -> io::Result<Option<Interrupted>> {
        match self.rewound.take().map(|rewound| *rewound) {
            Some((_, interrupted)) if status == Status::Syscall => Ok(Some(interrupted)),
            Some((leaving, _)) => thread.set_registers(leaving).map(|()| None),
            None => Ok(None),
        }
    }
}
