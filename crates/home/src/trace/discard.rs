//! Taking signals out of a stopped thread's queues, without a call that a filter of the program's could see.

use std::io;

use roam_abi::cpu::signal_bit;
use roam_os::tracee::{Status, Tracee};

use super::disposition::SignalSets;

/// Real-time signals queue up. Any beyond these are left for the next time.
const MOST_QUEUED: usize = 4096;
pub const FIRST_REAL_TIME: i32 = 32;

/// Lets the thread stop for each of these signals that is pending, and passes none on. It has to be on its way out of the
/// kernel, and is left so, with the registers and the mask that it had.
pub async fn discard(thread: &Tracee, signals: u64) -> io::Result<()> {
    if signals == 0 || thread.pending_signals()? & signals == 0 {
        return Ok(());
    }
    let sets = SignalSets::of(thread)?;
    take(thread, signals, sets.pending_for_thread & sets.pending_for_process).await
}

/// The same for those that are pending for this thread alone, which Linux gives it first.
pub async fn discard_own(thread: &Tracee, signals: u64) -> io::Result<()> {
    match if signals == 0 { 0 } else { signals & SignalSets::of(thread)?.pending_for_thread } {
        0 => Ok(()),
        own => take(thread, own, 0).await,
    }
}

/// Takes an ordinary signal only once, unless it is among `twice`, since a flood would never end.
async fn take(thread: &Tracee, mut signals: u64, mut twice: u64) -> io::Result<()> {
    roam_image::thread::abort_sequence(thread, thread.rseq()?)?;
    let (registers, mask) = (thread.registers()?, thread.mask()?);
    // Should another thread take the signal first, this one faults at once. Linux would reset the action of a blocked fault.
    thread.set_registers(registers.at(0))?;
    let (mut guard, mut passed, mut owes_trap) = (signal_bit(libc::SIGSEGV), 0, false);
    for _ in 0..MOST_QUEUED {
        thread.set_real_mask(!(signals | guard))?;
        thread.resume(std::mem::take(&mut passed))?;
        match thread.stop().await? {
            Status::Signal(signal) if signal < FIRST_REAL_TIME && signals & signal_bit(signal) != 0 => {
                signals &= twice | !signal_bit(signal);
                twice &= !signal_bit(signal);
            }
            Status::Signal(FIRST_REAL_TIME..) => {}
            Status::Signal(libc::SIGSEGV) if thread.signal_info()?.is_fault() => break,
            // SIGSTOP is passed on. A SIGSEGV that somebody has sent goes back into its queue, since it is now blocked.
            Status::Signal(signal) => {
                (passed, guard) = (signal, guard & !signal_bit(signal));
                thread.interrupt()?;
                continue;
            }
            _ => owes_trap = true,
        }
        if thread.pending_signals()? & signals == 0 {
            break;
        }
    }
    thread.set_registers(registers)?;
    thread.set_mask(mask)?;
    if owes_trap { thread.interrupt() } else { Ok(()) }
}
