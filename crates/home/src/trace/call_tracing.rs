//! For how long one thread stops at each of its calls, so that a wake-up by an ignored signal can be hidden from it.

use std::io;

use roam_abi::cpu::{Registers, frame, signal_bit};
use roam_abi::waits;
use roam_image::interrupted::{EINTR, is_restart};
use roam_os::procfs::Fields;
use roam_os::tracee::{Status, Tracee};

use super::interrupted::{Interrupted, WiderMask};

/// For how many calls a thread is traced after a sign that ignored signals are about. They cost some 10 ms together.
const TRACED_CALLS: u32 = 256;

/// The result of a call that has yet to be made.
const ENTERING: i64 = -(libc::ENOSYS as i64);

/// Blocking a signal does not take back the wake-up that it has given a thread. Only a look for signals does, on the way out of
/// the kernel. So a thread can be sent out and into its call again, and what the keeper has blocked stays so meanwhile.
#[derive(Clone, Copy, Default, PartialEq)]
enum Reentry {
    #[default]
    None,
    UnderWay,
    /// It has stopped at that call again, and has not been resumed.
    Done,
}

#[derive(Default)]
pub struct CallTracing {
    /// How many more of its calls stop at their entry and exit.
    traced_calls: u32,
    /// Signals that the keeper has blocked and the program has not. They are unblocked at every stop but those of a reentry.
    blocked: u64,
    reentry: Reentry,
    /// The same for the stretch that ended with its latest stop.
    was_blocked: u64,
    /// It has been wound back from the exit of a call that was cut short, and had these registers there.
    rewound: Option<Box<(Registers, Interrupted)>>,
    /// Of the wait that it has just been woken from. Linux keeps that in force until a handler has begun.
    pub wider_mask: Option<WiderMask>,
    /// It is on its way into a handler, which is to return to this mask. With the stack pointer from before the frame.
    mask_for_frame: Option<(u64, u64)>,
}

impl CallTracing {
    /// A child is born with its parent's mask.
    pub fn for_child(&self) -> Self {
        Self { blocked: self.was_blocked, ..Self::default() }
    }

    pub fn start(&mut self) {
        self.traced_calls = TRACED_CALLS;
    }

    pub fn stop(&mut self) {
        self.traced_calls = 0;
    }

    /// Returns true if that was the last call to be traced.
    pub fn count_exit(&mut self) -> bool {
        self.traced_calls = self.traced_calls.saturating_sub(1);
        self.traced_calls == 0
    }

    pub fn has_blocked_signals(&self) -> bool {
        self.blocked != 0
    }

    /// Lets a thread that is about to be resumed get on in spite of a flood. Returns the signal that is still to be passed.
    pub fn block_flood(&mut self, tracee: &Tracee, flood: u64, signal: i32) -> io::Result<i32> {
        // A handler's frame must hold the program's own mask.
        if flood == 0 || self.traced_calls == 0 || signal != 0 && flood & signal_bit(signal) == 0 {
            return Ok(signal);
        }
        let registers = self.rewound.as_ref().map_or_else(|| tracee.registers(), |rewound| Ok(rewound.0))?;
        let result = registers.result();
        let is_unfinished = result == ENTERING || result == EINTR || is_restart(result);
        if is_unfinished && registers.call().is_some_and(|nr| waits::uses_mask(nr, &registers.args())) {
            return Ok(0);
        }
        self.block(tracee, flood).map(|()| 0)
    }

    /// Blocks these signals until the thread's next stop.
    pub fn block(&mut self, tracee: &Tracee, signals: u64) -> io::Result<()> {
        let mask = tracee.mask()?;
        self.blocked |= signals & !mask;
        tracee.set_mask(mask | signals)
    }

    pub fn traces_calls(&self) -> bool {
        self.traced_calls > 0 || self.rewound.is_some()
    }

    /// For a thread that has stopped. Whatever comes between the two entries to a call ends the reentry.
    pub fn note_stop(&mut self, thread: &Tracee, status: Status) -> io::Result<()> {
        self.reentry = match (self.reentry, status) {
            (Reentry::UnderWay, Status::Syscall) => Reentry::UnderWay,
            (Reentry::UnderWay, Status::Seccomp) => Reentry::Done,
            _ => Reentry::None,
        };
        if self.reentry == Reentry::None { self.unblock(thread) } else { Ok(()) }
    }

    /// For a thread that is entering a call with signals blocked. Has it do so again, unless it just has, and says whether it will.
    pub fn reenter(&mut self, thread: &Tracee, registers: Registers) -> io::Result<bool> {
        if std::mem::take(&mut self.reentry) == Reentry::Done {
            return Ok(false);
        }
        self.reentry = Reentry::UnderWay;
        thread.set_registers(registers.before_call(registers.orig_rax)).map(|()| true)
    }

    /// For a thread that is about to be resumed. Its call may no longer need what it has entered that again for.
    pub fn end_reentry(&mut self, thread: &Tracee) -> io::Result<()> {
        if self.reentry != Reentry::Done {
            return Ok(());
        }
        self.reentry = Reentry::None;
        self.unblock(thread)
    }

    /// Gives a stopped thread its own mask back.
    pub fn unblock(&mut self, thread: &Tracee) -> io::Result<()> {
        self.was_blocked = std::mem::take(&mut self.blocked);
        match self.was_blocked {
            0 => Ok(()),
            blocked => thread.set_mask(thread.mask()? & !blocked),
        }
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

    /// The same for a thread that will run the handler here. It traps first, for [`Self::correct_frame`].
    pub fn narrow_mask_at_home(&mut self, thread: &Tracee) -> io::Result<()> {
        let Some(before) = self.narrow_mask(thread)? else { return Ok(()) };
        self.mask_for_frame = Some((before, thread.registers()?.rsp));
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
