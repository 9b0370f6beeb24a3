//! What is left of a call that was cut short for a reason it must not notice: a move, or a signal that
//! would have been ignored had nobody been tracing it.
//!
//! The thread is wound back to make the call again. Only on the way in and out are the arguments and the result changed,
//! so that the timeout is the time that is left and a transfer goes on where it stopped.

use std::io;

use roam_abi::cpu::{Registers, words_of};
use roam_abi::errno::ERESTARTNOINTR;
use roam_abi::waits::{self, Form};
use roam_image::interrupted::{EINTR, is_restart};
use roam_os::clock::monotonic_ns;
use roam_os::tracee::Tracee;

use super::transfer::Transfer;

const NS_PER_S: u64 = 1_000_000_000;
const NS_PER_MS: u64 = 1_000_000;
const NS_PER_US: u64 = 1_000;
const TIMESPEC_LEN: usize = size_of::<libc::timespec>();

#[derive(Clone, Copy, Debug, Default)]
pub struct Interrupted {
    pub deadline_ns: Option<u64>,
    /// Bytes or messages already transferred.
    pub done: u64,
    /// When the timeout of the socket that it waits on ends.
    pub expiry_ns: Option<u64>,
}

/// What is known of the time at which a thread entered its call.
#[derive(Clone, Copy, Default)]
pub struct Entry {
    /// Of the latest call whose arguments held a timeout. The job's filter shows every such call.
    pub deadline_ns: Option<u64>,
    /// Of the present call. For one made natively, this is only when it was first interrupted.
    pub began_ns: Option<u64>,
    /// What the latest sleep found where it is to put the time left.
    time_left: Option<[u8; TIMESPEC_LEN]>,
}

impl Entry {
    /// Has the pages read in that `note` will look at. A constant lies in the program's file, whose server may hang.
    pub async fn fault_in(thread: &Tracee, nr: u64, registers: &Registers) {
        const NEAR_STACK_BYTES: u64 = 16 << 10;
        let args = registers.args();
        let timeout = waits::timeout(nr, &args).filter(|timeout| timeout.form != Form::Millis);
        let addresses = timeout.map(|timeout| args[timeout.arg]).into_iter().chain(waits::time_left(nr, &args));
        for address in addresses.filter(|address| address.wrapping_sub(registers.rsp) > NEAR_STACK_BYTES) {
            thread.fault_in(address, TIMESPEC_LEN as u64).await;
        }
    }

    /// For a thread that is entering a call.
    pub fn note(&mut self, thread: &Tracee, nr: u64, args: &[u64; 6]) {
        self.deadline_ns = deadline_ns(thread, nr, args);
        if let Some(address) = waits::time_left(nr, args) {
            self.time_left = thread.peek(address, TIMESPEC_LEN).ok().and_then(|bytes| bytes.try_into().ok());
        }
    }

    /// A sleep that runs its course writes nothing, and programs that pass one structure twice rely on it.
    pub fn unwrite_time_left(&self, thread: &Tracee, nr: u64, args: &[u64; 6]) {
        if let Some((address, before)) = waits::time_left(nr, args).zip(self.time_left) {
            thread.write_some(address, &before);
        }
    }
}

/// A call that is running with changed arguments.
pub struct Resumed {
    nr: u64,
    args: [u64; 6],
    done: u64,
    pub expiry_ns: Option<u64>,
    pub is_expired: bool,
}

/// When the relative timeout of the call that a thread is entering ends.
fn deadline_ns(thread: &Tracee, nr: u64, args: &[u64; 6]) -> Option<u64> {
    let timeout = waits::timeout(nr, args)?;
    let span_ns = match (timeout.form, args[timeout.arg]) {
        (Form::Millis, ms) => u64::from(ms as u32) * NS_PER_MS,
        (form, address) => {
            let bytes = thread.peek(address, TIMESPEC_LEN).ok()?;
            let mut words = words_of(&bytes);
            let (seconds, fraction) = words.next().zip(words.next())?;
            let unit_ns = if form == Form::UpdatedTimeval { NS_PER_US } else { 1 };
            seconds.saturating_mul(NS_PER_S).saturating_add(fraction.saturating_mul(unit_ns))
        }
    };
    Some(monotonic_ns().saturating_add(span_ns))
}

fn can_read_timeout(thread: &Tracee, nr: u64, args: &[u64; 6]) -> bool {
    waits::timeout(nr, args).is_some_and(|timeout| thread.read(args[timeout.arg], TIMESPEC_LEN).is_ok())
}

impl Interrupted {
    /// The call that a stopped thread has been taken out of, if any.
    pub fn of(thread: &Tracee, registers: &Registers, entry: Entry) -> Option<Self> {
        let (nr, args, result) = (registers.call()?, registers.args(), registers.result());
        let transfer = Transfer::new(thread, nr, args);
        let expiry_ns = || Some(entry.began_ns?.saturating_add(transfer.socket_timeout_ns()?));
        if result > 0 {
            let done = result as u64;
            // A 32-bit program's numbers mean other calls.
            return (registers.is_64_bit() && transfer.is_short(done)).then(|| Self {
                deadline_ns: None,
                done,
                expiry_ns: expiry_ns(),
            });
        }
        // Only an interruption makes a sleep find out that it has nowhere to put the time left.
        let is_sleep_cut = || waits::time_left(nr, &args).is_some() && can_read_timeout(thread, nr, &args);
        let is_interrupted = is_restart(result) && result != -ERESTARTNOINTR
            || result == EINTR && nr != libc::SYS_close as u64
            || result == -i64::from(libc::EFAULT) && is_sleep_cut();
        is_interrupted.then(|| {
            let deadline_ns = waits::timeout(nr, &args).and_then(|timeout| match timeout.form {
                Form::Millis | Form::Timespec => entry.deadline_ns,
                Form::UpdatedTimespec | Form::UpdatedTimeval => deadline_ns(thread, nr, &args),
            });
            Self { deadline_ns, done: 0, expiry_ns: expiry_ns() }
        })
    }

    /// False for an EINTR that no wake-up is known to cause. A file system or a filter might give it at every try.
    pub fn explains(&self, leaving: &Registers) -> bool {
        leaving.result() != EINTR || self.expiry_ns.is_some() || waits::is_watched(leaving.orig_rax, &leaving.args())
    }

    /// The result of call `nr`, if its socket's timeout has ended.
    pub fn expired(&self, nr: u64) -> Option<i64> {
        let error = if nr == libc::SYS_connect as u64 { libc::EINPROGRESS } else { libc::EAGAIN };
        let result = if self.done > 0 { self.done as i64 } else { -i64::from(error) };
        (self.expiry_ns? <= monotonic_ns()).then_some(result)
    }

    /// Changes the call that the thread is entering into what is left of it, which the signals in `flood` will not wake.
    pub fn enter(self, thread: &Tracee, flood: u64) -> io::Result<Resumed> {
        let mut registers = thread.registers()?;
        let (nr, mut args) = (registers.orig_rax, registers.args());
        let resumed = Resumed { nr, args, done: self.done, expiry_ns: self.expiry_ns, is_expired: false };
        if let (Some(deadline_ns), Some(timeout)) = (self.deadline_ns, waits::timeout(nr, &args)) {
            let (left_ns, arg) = (deadline_ns.saturating_sub(monotonic_ns()), &mut args[timeout.arg]);
            let (seconds, ns) = (left_ns / NS_PER_S, left_ns % NS_PER_S);
            // If the program's memory refuses the new value, the old timeout is late but never early.
            let put = |address, fraction| thread.write_words(address, &[seconds, fraction]).is_ok();
            match timeout.form {
                Form::Millis => *arg = left_ns.div_ceil(NS_PER_MS),
                Form::Timespec if put(registers.spare_stack(16), ns) => *arg = registers.spare_stack(16),
                Form::Timespec => {}
                Form::UpdatedTimespec => drop(put(*arg, ns)),
                Form::UpdatedTimeval => drop(put(*arg, ns.div_ceil(NS_PER_US))),
            }
        } else if self.done > 0 {
            let rest = Transfer::new(thread, nr, args).rest(self.done).map(Transfer::continuing);
            (registers.orig_rax, args) =
                rest.map_or((libc::SYS_sched_yield as u64, args), |rest| (rest.nr as u64, rest.args));
        }
        if flood != 0 {
            block_in_call(thread, nr, &mut args, registers.spare_stack(48), flood);
        }
        registers.set_args(args);
        thread.set_registers(registers)?;
        Ok(resumed)
    }
}

/// Points a call that has a signal mask of its own at a larger one, in three words of `room`.
fn block_in_call(thread: &Tracee, nr: u64, args: &mut [u64; 6], room: u64, signals: u64) -> Option<()> {
    let arg = waits::mask_argument(nr, args)?;
    // `pselect6` and its like pass the mask's address and size in a structure.
    let is_indirect = arg == 5;
    let [address, size] = if is_indirect { thread.read_words(args[arg]).ok()? } else { [args[arg], 0] };
    let [mask] = if address == 0 { [thread.mask().ok()?] } else { thread.read_words(address).ok()? };
    thread.write_words(room, &[mask | signals, room, if address == 0 { 8 } else { size }]).ok()?;
    args[arg] = if is_indirect { room + 8 } else { room };
    Some(())
}

impl Resumed {
    /// Shows the thread that is leaving the call its own arguments, and the whole result.
    /// Returns true if it was a transfer that has ended by itself, short or not.
    pub fn leave(self, thread: &Tracee) -> io::Result<bool> {
        let mut registers = thread.registers()?;
        let result = registers.result();
        if registers.call().is_none() || self.done == 0 && registers.orig_rax != self.nr {
            return Ok(false);
        }
        registers.orig_rax = self.nr;
        registers.set_args(self.args);
        if self.done > 0 {
            registers.rax = self.done + result.max(0) as u64;
        }
        // Later stops must not take such a transfer up again.
        let has_ended = self.done > 0 && result <= 0 && !is_restart(result) && result != EINTR;
        thread.set_registers(if has_ended { registers.outside_call() } else { registers })?;
        Ok(has_ended)
    }
}

/// An interrupted call on its way between a process and its deputy, who make the same call with different buffers.
pub struct SavedCall {
    interrupted: Interrupted,
    /// What the call has written so far.
    received: Vec<Vec<u8>>,
}

impl SavedCall {
    /// From a thread that is wound back to before the call.
    pub fn take(interrupted: Interrupted, thread: &Tracee) -> io::Result<Self> {
        let registers = thread.registers()?;
        Ok(Self {
            interrupted,
            received: Transfer::new(thread, registers.rax, registers.args()).received(interrupted.done)?,
        })
    }

    /// To a thread that is about to make the call.
    pub fn give(self, thread: &Tracee) -> io::Result<Interrupted> {
        let registers = thread.registers()?;
        Transfer::new(thread, registers.rax, registers.args()).take_over(self.interrupted.done, &self.received);
        Ok(self.interrupted)
    }
}
