//! Which waits a handler overtakes on their way home.
//!
//! Natively a thread that has entered `poll` is cut short by its next signal. A guest's call takes a trip to get to its deputy, and
//! a signal that is there first has it withdrawn. Made afresh, it would sleep through what the handler has noted.

use roam_abi::cpu::{Registers, signal_bit};
use roam_abi::filter;
use roam_abi::table::{self, Route};
use roam_abi::waits::{self, Form, Timeout};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::Overtaken;
use roam_protocol::link::Signal;

use crate::body::Body;
use crate::body::thread::Thread;

const SYSCALL: [u8; 2] = [0x0f, 0x05];

impl Body {
    /// For a parked thread whose call, if any, has been withdrawn for this signal.
    pub(super) fn note_overtaking(&mut self, tid: Pid, signal: &Signal, was_in_call: bool) -> anyhow::Result<()> {
        let thread = self.thread(tid)?;
        let registers = thread.tracee().registers()?;
        let (nr, args) = (registers.rax, registers.args());
        // The next tick will end it. Under a fast timer, a sleep that goes on with its time left needs every chance to sleep.
        let is_left_to_timer = signal.next_tick_ns.is_some() && waits::time_left(nr, &args).is_some();
        if !signal.info.is_fault()
            && !is_left_to_timer
            && waits::is_ended_by_handler(nr, &args, signal.restarts)
            && thread.is_before_wait(&registers, was_in_call)
            && !has_own_use(thread.tracee(), nr, &args, signal.info.signal())
        {
            thread.overtaken =
                Some(Overtaken { place: [registers.rsp, registers.rip], call: (nr, args), is_due: true });
        }
        Ok(())
    }
}

impl Thread {
    /// Whether the parked thread's next step is a call that may wait at home. `has_made_it`: it is known to stand at a call.
    ///
    /// Outputs and mere looks are left out. Linux fails some of them for a pending signal even though they need not wait.
    pub fn is_before_wait(&self, registers: &Registers, has_made_it: bool) -> bool {
        let (nr, args) = (registers.rax, registers.args());
        self.unfinished.is_none()
            && self.failed_frame.is_none()
            && !self.awaits_timer_signal
            && waits::is_ended_by_handler(nr, &args, false)
            && !filter::is_output(nr)
            && !has_no_time(self.tracee(), nr, &args)
            && matches!(table::route(nr, &args), Route::Deputy(_))
            && (has_made_it || self.tracee().read(registers.rip, SYSCALL.len()).is_ok_and(|code| code == SYSCALL))
    }

    /// A handler's frame is about to be pushed. If the thread has got to the same place anew, the earlier handler never returned.
    pub fn put_overtaken_behind(&mut self, registers: &Registers) {
        self.overtaken.take_if(|wait| !wait.is_due && wait.place == [registers.rsp, registers.rip]);
        self.overtaken.iter_mut().for_each(|wait| wait.is_due = false);
    }
}

fn has_no_time(thread: &Tracee, nr: u64, args: &[u64; 6]) -> bool {
    match waits::timeout(nr, args) {
        Some(Timeout { form: Form::Millis, .. }) => false,
        Some(Timeout { arg, .. }) => thread.read_words(args[arg]).is_ok_and(|time| time == [0, 0]),
        None if nr == libc::SYS_poll as u64 => args[2] as i32 == 0,
        None => [libc::SYS_epoll_wait, libc::SYS_epoll_pwait].contains(&(nr as i64)) && args[3] as i32 == 0,
    }
}

/// Whether the call waits under a mask of its own, or would have taken the signal itself.
fn has_own_use(thread: &Tracee, nr: u64, args: &[u64; 6], signal: i32) -> bool {
    let word_at = |address| thread.read_words(address).ok().map(|[word]| word);
    match waits::mask_argument(nr, args) {
        Some(mask) => mask.words == 0 || word_at(args[mask.arg]) != Some(0),
        None if nr == libc::SYS_rt_sigtimedwait as u64 => {
            word_at(args[0]).is_none_or(|set| set & signal_bit(signal) != 0)
        }
        None => false,
    }
}
