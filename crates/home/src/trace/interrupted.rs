//! What is left of a call that was cut short for a reason it must not notice: a move, a hold, or in a process with one
//! thread a signal that would have been ignored had nobody been tracing it.
//!
//! The thread is wound back to make the call again. Only on the way in and out are the arguments and the result changed,
//! so that the timeout is the time that is left and a transfer goes on where it stopped.

use std::io;
use std::sync::Arc;

use roam_abi::cpu::{CpuClock, Registers, bytes_of, words_of};
use roam_abi::errno::ERESTARTNOINTR;
use roam_abi::waits::{self, Form, MaskArgument};
use roam_image::interrupted::{EINTR, is_restart};
use roam_os::clock::{Cpu, monotonic_ns, process_cpu_ns};
use roam_os::procfs::{CoreTimes, Fields};
use roam_os::tracee::Tracee;

use super::call_name::{CallName, WrongCall};
use super::kept_file::{KeptFile, Relay};
use super::spare_memory::Borrowed;
use super::transfer::{PlainTransfer, Transfer};
use super::whole::WholeCall;

const NS_PER_S: u64 = 1_000_000_000;
const NS_PER_MS: u64 = 1_000_000;
const NS_PER_US: u64 = 1_000;
const TIMESPEC_LEN: usize = size_of::<libc::timespec>();

#[derive(Clone, Copy, Debug)]
pub struct Interrupted {
    /// As the thread that has this note makes it.
    pub call: CallName,
    pub deadline_ns: Option<u64>,
    /// Bytes or messages already transferred.
    pub done: u64,
    /// When the timeout of the socket or the terminal that it waits on ends.
    pub expiry_ns: Option<u64>,
    /// The one that it waits on.
    pub descriptor: Option<i32>,
    pub plain: Option<PlainTransfer>,
    /// Set if it was shielded, and a SIGCONT has cut it.
    pub whole: Option<WholeCall>,
    /// Linux does not make it again by itself, so a stop by job control ends it, with what it has done or with EINTR.
    pub ends_at_stop: bool,
    /// Such a stop has come while it was saved, and so it ends as soon as it is made again.
    pub has_met_stop: bool,
    /// It is to be made as if a signal were pending, whose handler has run: see `Overtaken`.
    pub is_overtaken: bool,
}

/// What is known of the time at which a thread entered its call.
#[derive(Clone, Copy, Default)]
pub struct Entry {
    /// Of the latest call whose arguments held a timeout. The job's filter shows every such call.
    pub deadline_ns: Option<u64>,
    /// Of the present call. For one made natively, this is only when it was first interrupted.
    pub began_ns: Option<u64>,
    /// So many bytes of a terminal's read are known to have come by then, or to have been followed by a whole timeout.
    pub timed_bytes: u64,
    /// What the latest sleep found where it is to put the time left.
    time_left: Option<[u8; TIMESPEC_LEN]>,
    /// The latest watched call, with its arguments.
    call: Option<(u64, [u64; 6])>,
    /// The latest shielded one.
    pub whole: Option<WholeCall>,
}

impl Entry {
    /// Has the pages read in that `note` will look at. A constant lies in the program's file, whose server may hang.
    pub async fn fault_in(thread: &Tracee, nr: u64, registers: &Registers) {
        let args = registers.args();
        let timeout = waits::timeout_at_home(nr, &args).filter(|timeout| timeout.form != Form::Millis);
        let addresses = timeout.map(|timeout| args[timeout.arg]).into_iter().chain(waits::time_left(nr, &args));
        for address in addresses {
            Self::fault_in_far(thread, registers, address).await;
        }
        if let Some(timeout) = timeout.filter(|timeout| timeout.form == Form::RingOptions)
            && let Some([.., address]) = ring_options(thread, args[timeout.arg])
        {
            Self::fault_in_far(thread, registers, address).await;
        }
    }

    /// The same for one small argument, unless it is on the stack.
    pub async fn fault_in_far(thread: &Tracee, registers: &Registers, address: u64) {
        const NEAR_STACK_BYTES: u64 = 16 << 10;
        if address.wrapping_sub(registers.rsp) > NEAR_STACK_BYTES {
            thread.fault_in(address, TIMESPEC_LEN as u64).await;
        }
    }

    /// For a thread that is entering a call.
    pub fn note(&mut self, thread: &Tracee, nr: u64, args: &[u64; 6]) {
        self.deadline_ns = deadline_ns(thread, nr, args);
        self.call = Some((nr, *args));
        if let Some(address) = waits::time_left(nr, args) {
            self.time_left = thread.peek(address, TIMESPEC_LEN).ok().and_then(|bytes| bytes.try_into().ok());
        }
    }

    /// The same for a call with a timeout that is being given to a deputy thread, which does not stop as it enters that.
    pub fn of_posted(
        nr: u64,
        args: &[u64; 6],
        read: impl Fn(u64) -> Option<[u8; TIMESPEC_LEN]> + Copy,
    ) -> Option<Self> {
        waits::timeout_at_home(nr, args)?;
        // Even a timeout that cannot be read has to displace that of the call before.
        let deadline_ns = span_ns(nr, args, read).map(|span_ns| span_ns.saturating_add(monotonic_ns()));
        let time_left = waits::time_left(nr, args).and_then(read);
        Some(Self { deadline_ns, time_left, call: Some((nr, *args)), ..Self::default() })
    }

    /// Names the call that a stopped thread is in. A wait goes on as `restart_syscall` if another thread took the signal that woke it.
    pub fn name_call(&self, stopped: Registers) -> Registers {
        let is_restarted = |args| stopped.call() == Some(libc::SYS_restart_syscall as u64) && stopped.args() == args;
        match self.call {
            Some((orig_rax, args)) if is_restarted(args) && is_restart(stopped.result()) => {
                Registers { orig_rax, ..stopped }
            }
            _ => waits::without_restart_call(stopped),
        }
    }

    /// For a thread that has trapped at the exit of a call. A terminal's timeout starts again with each byte, and Linux does
    /// not tell when the latest came. Counting from now is never early.
    pub fn note_bytes(&mut self, thread: &Tracee, registers: &Registers) {
        let has_more = registers.result() > std::mem::take(&mut self.timed_bytes) as i64;
        if has_more && Transfer::new(thread, registers.orig_rax, registers.args()).is_raw_read() {
            self.began_ns = None;
        }
    }

    /// Takes back what the call wrote only because it was woken. A sleep that runs its course writes nothing, and programs that
    /// pass one structure twice rely on it.
    pub fn unwrite(&self, thread: &Tracee, nr: u64, args: &[u64; 6]) {
        if let Some((address, before)) = waits::time_left(nr, args).zip(self.time_left) {
            thread.write_some(address, &before);
        }
    }
}

/// A call that is running with changed arguments.
pub struct Resumed {
    /// What was left of the call as this go began.
    pub rest: Interrupted,
    /// How much of what was done its result will count once more.
    redone: u64,
    pub expiry_ns: Option<u64>,
    pub is_expired: bool,
    /// Where the length of a message is, to which its result is to be added.
    length: Option<u64>,
    borrowed: Borrowed,
    /// Given back only if the call gets nothing more.
    provisional: Borrowed,
    relay: Option<Relay>,
    pub wider_mask: Option<WiderMask>,
}

/// The mask under which a call was to wait, and the one with the hidden signals that it has been given.
#[derive(Clone, Copy)]
pub struct WiderMask {
    pub asked: u64,
    pub given: u64,
}

/// A reading of the clock by which the call's timeout runs.
fn now_ns(thread: &Tracee, nr: u64, args: &[u64; 6]) -> u64 {
    let cpu_ns = |clock: CpuClock| {
        let of = if clock.of == 0 { thread.tid() } else { clock.of };
        if clock.per_thread {
            return CoreTimes::of(of).map(|times| times.running_ns);
        }
        let pid = Fields::of(of, "status")?.number("Tgid", 10) as i32;
        process_cpu_ns(pid, if clock.user_only { Cpu::UserTicks } else { Cpu::Total })
    };
    match CpuClock::from_id(args[0] as i32).filter(|_| nr == libc::SYS_clock_nanosleep as u64) {
        // The kernel refuses a clock whose owner has gone.
        Some(clock) => cpu_ns(clock).unwrap_or(0),
        None => monotonic_ns(),
    }
}

/// When the relative timeout of the call that a thread is entering ends.
fn deadline_ns(thread: &Tracee, nr: u64, args: &[u64; 6]) -> Option<u64> {
    let span_ns = span_ns(nr, args, |address| thread.peek(address, TIMESPEC_LEN).ok()?.try_into().ok())?;
    Some(now_ns(thread, nr, args).saturating_add(span_ns))
}

fn span_ns(nr: u64, args: &[u64; 6], read: impl Fn(u64) -> Option<[u8; TIMESPEC_LEN]>) -> Option<u64> {
    let timeout = waits::timeout_at_home(nr, args)?;
    Some(match (timeout.form, args[timeout.arg]) {
        (Form::Millis, ms) => u64::from(ms as u32) * NS_PER_MS,
        (form, address) => {
            let last_option = || words_of(&read(address.wrapping_add(8))?).last();
            let bytes = read(if form == Form::RingOptions { last_option()? } else { address })?;
            let mut words = words_of(&bytes);
            let (seconds, fraction) = words.next().zip(words.next())?;
            let unit_ns = if form == Form::UpdatedTimeval { NS_PER_US } else { 1 };
            // Most calls refuse a negative part, but a ring adds the two up as they are.
            let ns = |count: u64, unit_ns: u64| i128::from(count as i64) * i128::from(unit_ns);
            (ns(seconds, NS_PER_S) + ns(fraction, unit_ns)).max(0).try_into().unwrap_or(u64::MAX)
        }
    })
}

/// An `io_uring_getevents_arg` that has a timeout: a signal mask, its size beside the microseconds to wait for a whole batch, and that.
fn ring_options(thread: &Tracee, address: u64) -> Option<[u64; 3]> {
    thread.read_words(address).ok().filter(|[.., timeout]: &[u64; 3]| *timeout != 0)
}

/// Makes a copy of those options with the time that is left, and returns its address.
fn shorten_ring_wait(thread: &Tracee, registers: &Registers, borrowed: &mut Borrowed, left_ns: u64) -> Option<u64> {
    let [mask, size_and_batch, _] = ring_options(thread, registers.args()[4])?;
    let batch_us = (size_and_batch >> 32).min(left_ns.div_ceil(NS_PER_US));
    let timeout = borrowed.constant(thread, registers, [left_ns / NS_PER_S, left_ns % NS_PER_S, 0])?;
    borrowed.constant(thread, registers, [mask, batch_us << 32 | u64::from(size_and_batch as u32), timeout])
}

fn can_read_timeout(thread: &Tracee, nr: u64, args: &[u64; 6]) -> bool {
    waits::timeout_at_home(nr, args).is_some_and(|timeout| thread.read(args[timeout.arg], TIMESPEC_LEN).is_ok())
}

impl Interrupted {
    /// For a call that the thread has to enter before it takes a signal.
    pub fn unbegun(call: CallName) -> Self {
        Self {
            call,
            deadline_ns: None,
            done: 0,
            expiry_ns: None,
            descriptor: None,
            plain: None,
            whole: None,
            ends_at_stop: false,
            has_met_stop: false,
            is_overtaken: false,
        }
    }

    /// The note for the call that its thread is about to make.
    pub fn confirm(self, call: CallName) -> Result<Self, WrongCall> {
        if call == self.call { Ok(self) } else { self.forsake(Some(call)).map(|()| Self::unbegun(call)) }
    }

    /// Its thread does something else instead. That is right only if the call has left nothing to remember.
    pub fn forsake(&self, made: Option<CallName>) -> Result<(), WrongCall> {
        match (self.done, self.deadline_ns, self.expiry_ns) {
            (0, None, None) => Ok(()),
            _ => Err(WrongCall { noted: self.call.nr, made: made.map(|call| call.nr) }),
        }
    }

    /// For a call that has transferred nothing, and has no timeout.
    pub fn at_start(nr: u64, args: &[u64; 6]) -> Self {
        let unbegun = Self::unbegun(CallName::new(nr, *args));
        Self { descriptor: waits::descriptor(nr, args), plain: PlainTransfer::of(nr, args), ..unbegun }
    }

    /// The call that a stopped thread has been taken out of, if any. `file` is the one that is kept for it.
    pub fn of(thread: &Tracee, registers: &Registers, entry: Entry, file: Option<&KeptFile>) -> Option<Self> {
        let (nr, args, result) = (registers.call()?, registers.args(), registers.result());
        let transfer = Transfer::new(thread, nr, args);
        let (file, plain) = (file.filter(|file| file.is_for(transfer)), transfer.plain());
        let (call, descriptor) = (CallName::new(nr, args), waits::descriptor(nr, &args));
        let expiry_ns =
            |done| Some(entry.began_ns.filter(|_| file.is_none())?.saturating_add(transfer.timeout_ns(done)?));
        let whole = entry.whole.filter(|whole| whole.has_met_sigcont(thread, registers));
        if result > 0 {
            let done = result as u64;
            let is_short = || match file.filter(|file| !file.is_refused()) {
                Some(file) => transfer.plain_write().is_some() && transfer.rest(done).is_some() && !file.has_error(),
                None => transfer.is_short(done),
            };
            // A 32-bit program's numbers mean other calls.
            let whole = whole.filter(|whole| whole.is_short(thread, done));
            return (registers.is_64_bit() && (whole.is_some() || is_short())).then(|| Self {
                call,
                deadline_ns: whole.and(entry.deadline_ns),
                whole,
                done,
                expiry_ns: expiry_ns(done),
                descriptor,
                plain,
                ends_at_stop: transfer.awaits_other_end(),
                has_met_stop: false,
                is_overtaken: false,
            });
        }
        // Only an interruption makes a sleep find out that it has nowhere to put the time left.
        let is_sleep_cut = || waits::time_left(nr, &args).is_some() && can_read_timeout(thread, nr, &args);
        let is_interrupted = is_restart(result) && result != -ERESTARTNOINTR
            || result == EINTR && nr != libc::SYS_close as u64
            || result == -i64::from(libc::EFAULT) && is_sleep_cut();
        is_interrupted.then(|| {
            let deadline_ns = waits::timeout_at_home(nr, &args).and_then(|timeout| match timeout.form {
                Form::Millis | Form::Timespec | Form::PerMessage | Form::RingOptions => entry.deadline_ns,
                Form::UpdatedTimespec | Form::UpdatedTimeval => deadline_ns(thread, nr, &args),
            });
            Self {
                call,
                deadline_ns,
                done: 0,
                expiry_ns: expiry_ns(0),
                descriptor,
                plain,
                whole,
                ends_at_stop: result == EINTR,
                has_met_stop: false,
                is_overtaken: false,
            }
        })
    }

    /// False for an EINTR that no wake-up is known to cause. A file system or a filter might give it at every try.
    pub fn explains(&self, leaving: &Registers) -> bool {
        leaving.result() != EINTR || self.expiry_ns.is_some() || waits::is_watched(leaving.orig_rax, &leaving.args())
    }

    pub fn result_at_stop(&self) -> Option<i64> {
        self.ends_at_stop.then_some(if self.done > 0 { self.done as i64 } else { EINTR })
    }

    /// The result of the call that a parked thread is wound back to, if a stop or the timeout of its socket or terminal has ended it.
    pub fn expire(&self, thread: &Tracee, registers: &Registers) -> Option<i64> {
        if let Some(result) = self.result_at_stop().filter(|_| self.has_met_stop) {
            return Some(result);
        }
        let (nr, args) = (registers.rax, registers.args());
        (self.expiry_ns? <= monotonic_ns()).then_some(())?;
        let error = if nr == libc::SYS_connect as u64 { libc::EINPROGRESS } else { libc::EAGAIN };
        let is_count = self.done > 0 || Transfer::new(thread, nr, args).is_raw_read();
        Some(if is_count { self.done as i64 } else { -i64::from(error) })
    }

    /// Changes the call that the thread is entering into what is left of it, which no hidden signal will wake.
    pub fn enter(mut self, thread: &Tracee, file: Option<Arc<KeptFile>>) -> io::Result<Resumed> {
        let mut registers = thread.registers()?;
        let (nr, mut args) = (registers.orig_rax, registers.args());
        // A read that needs no writer cannot sleep through the handler's news, and a device would cut it short for a pending signal.
        self.is_overtaken = self.is_overtaken && Transfer::new(thread, nr, args).bytes_at_hand() == 0;
        let (done, expiry_ns, (borrowed, provisional)) = (self.done, self.expiry_ns, Default::default());
        let relay = file.and_then(|file| file.relay(Transfer::new(thread, nr, args), done));
        let (length, wider_mask) = (None, None);
        let mut resumed = Resumed {
            rest: self,
            redone: 0,
            expiry_ns,
            is_expired: false,
            length,
            borrowed,
            provisional,
            relay,
            wider_mask,
        };
        if resumed.relay.is_some() {
            registers.orig_rax = libc::SYS_pause as u64;
        } else if let Some(whole) = self.whole.filter(|_| done > 0) {
            resumed.redone = if whole.begins_again(thread) { done } else { 0 };
            let rest = whole.rest(thread, done - resumed.redone, &mut resumed.borrowed, &mut resumed.provisional);
            (registers.orig_rax, args) = rest.map_or((libc::SYS_sched_yield as u64, args), |args| (nr, args));
        } else if self.done > 0 {
            let whole = Transfer::new(thread, nr, args);
            let rest = whole.rest(done).map(|rest| rest.continuing(done));
            let rest = rest.map(|rest| whole.with_later_buffers(rest, done, &mut resumed.borrowed).unwrap_or(rest));
            let rest = rest.and_then(|rest| whole.with_file_flags(rest, &registers, &mut resumed.borrowed));
            (registers.orig_rax, args) =
                rest.map_or((libc::SYS_sched_yield as u64, args), |it| (it.nr as u64, it.args));
            let is_in_message = whole.nr == libc::SYS_sendmmsg && rest.is_some_and(|rest| rest.nr != whole.nr);
            resumed.length = whole.last_length(done).filter(|_| is_in_message);
        }
        if let (Some(deadline_ns), Some(timeout)) = (self.deadline_ns, waits::timeout_at_home(nr, &args)) {
            let (left_ns, arg) = (deadline_ns.saturating_sub(now_ns(thread, nr, &args)), &mut args[timeout.arg]);
            let (seconds, ns) = (left_ns / NS_PER_S, left_ns % NS_PER_S);
            // If the program's memory refuses the new value, the old timeout is late but never early.
            let put = |address, fraction| thread.write_words(address, &[seconds, fraction]).is_ok();
            match timeout.form {
                Form::Millis => *arg = left_ns.div_ceil(NS_PER_MS),
                Form::Timespec => {
                    *arg = resumed.borrowed.constant(thread, &registers, [seconds, ns, 0]).unwrap_or(*arg)
                }
                Form::PerMessage => drop(resumed.provisional.replace(thread, *arg, &bytes_of(&[seconds, ns]))),
                Form::RingOptions => {
                    *arg = shorten_ring_wait(thread, &registers, &mut resumed.borrowed, left_ns).unwrap_or(*arg)
                }
                Form::UpdatedTimespec => drop(put(*arg, ns)),
                Form::UpdatedTimeval => drop(put(*arg, ns.div_ceil(NS_PER_US))),
            }
        }
        resumed.wider_mask = hide_in_call(thread, &registers, &mut args, &mut resumed.borrowed);
        registers.set_args(args);
        thread.set_registers(registers)?;
        Ok(resumed)
    }
}

/// Points a call that has a signal mask of its own at one that blocks the hidden signals too.
fn hide_in_call(
    thread: &Tracee,
    registers: &Registers,
    args: &mut [u64; 6],
    borrowed: &mut Borrowed,
) -> Option<WiderMask> {
    let hidden = Some(thread.hidden_signals()).filter(|hidden| *hidden != 0)?;
    let MaskArgument { arg, words } = waits::mask_argument(registers.orig_rax, args)?;
    let mut outer = [args[arg], 0, 0];
    if words > 0 {
        outer.iter_mut().zip(words_of(&thread.read(args[arg], 8 * words).ok()?)).for_each(|(to, word)| *to = word);
    }
    let [asked] = thread.read_words(Some(outer[0]).filter(|address| *address != 0)?).ok()?;
    // One that the program has blocked until now, and that is pending, has to be taken or left as it natively would.
    let given = asked | hidden & !(thread.pending_signals().ok()? & thread.mask().ok()?);
    outer[0] = borrowed.constant(thread, registers, [given, 0, 0])?;
    args[arg] = if words > 0 { borrowed.constant(thread, registers, outer)? } else { outer[0] };
    Some(WiderMask { asked, given })
}

impl Resumed {
    pub fn call(&self) -> (u64, [u64; 6]) {
        (self.rest.call.nr, self.rest.call.args)
    }

    /// For a thread that is leaving the call. If the keeper has made that in its place, this gives it the result.
    /// Returns how many bytes the keeper has written.
    pub fn finish_relay(&mut self, thread: &Tracee, raise_sigpipe: impl FnOnce() -> io::Result<()>) -> io::Result<u64> {
        let Some(relay) = self.relay.take() else { return Ok(0) };
        let (is_write, result) = (relay.is_write(), relay.finish(thread, raise_sigpipe)?);
        thread.set_registers(Registers { orig_rax: self.rest.call.nr, rax: result as u64, ..thread.registers()? })?;
        Ok(if is_write { result.max(0) as u64 } else { 0 })
    }

    /// For a thread that is leaving the call. A terminal's timeout starts again with each byte.
    pub fn has_restarted_timeout(&self, thread: &Tracee) -> io::Result<bool> {
        let (nr, args) = self.call();
        Ok(self.rest.done > 0 && thread.registers()?.result() > 0 && Transfer::new(thread, nr, args).is_raw_read())
    }

    /// Shows the thread that is leaving the call its own arguments, and the whole result.
    pub fn leave(self, thread: &Tracee) -> io::Result<()> {
        let mut registers = thread.registers()?;
        let ((nr, args), done, result) = (self.call(), self.rest.done, registers.result());
        if registers.call().is_none() || done == 0 && registers.orig_rax != nr {
            return Ok(());
        }
        registers.orig_rax = nr;
        registers.set_args(args);
        if done > 0 {
            registers.rax = done + (result.max(0) as u64).saturating_sub(self.redone);
        }
        if let Some(address) = self.length.filter(|_| result > 0) {
            let [sent] = thread.read_words(address).unwrap_or_default();
            thread.write_some(address, &(sent as u32).wrapping_add(result as u32).to_ne_bytes());
            registers.rax = done;
        }
        self.borrowed.give_back(thread);
        if result <= 0 {
            self.provisional.give_back(thread);
        }
        // Later stops must not take such a transfer up again.
        let has_ended = done > 0 && result <= 0 && !is_restart(result) && result != EINTR;
        thread.set_registers(if has_ended { registers.outside_call() } else { registers })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_one_call_has_done_never_counts_for_another() {
        let [read, write] = [libc::SYS_read, libc::SYS_write].map(|nr| CallName::new(nr as u64, [3, 4096, 9, 0, 0, 0]));
        let unbegun = Interrupted::unbegun(read);
        assert_eq!(unbegun.confirm(write).unwrap().call, write);
        for begun in [Interrupted { done: 1, ..unbegun }, Interrupted { deadline_ns: Some(1), ..unbegun }] {
            assert!(begun.confirm(read).is_ok() && begun.confirm(write).is_err() && begun.forsake(None).is_err());
        }
    }
}
