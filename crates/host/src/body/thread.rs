//! One thread of a body: where the host's kernel has it, and which call of its program is unfinished.
//!
//! The two vary independently. A thread whose call is at home is normally blocked in the notification, but it is parked
//! if its body is paused meanwhile.

use std::rc::Rc;

use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::image::{FailedFrame, Overtaken, Wait};
use roam_protocol::sequence::{STANDING, SequenceCounter};
use roam_protocol::usage::Usage;

use super::calls::Outstanding;
use super::calls::futex::Waiting;
use super::calls::reads::Stall;
use super::calls::repeats::Scopes;
use super::calls::sleeps::Sleep;
use super::stop_timer::StopTimer;
use crate::sandbox::Caller;
use crate::session::Tally;

pub(super) struct Thread {
    caller: Rc<Caller>,
    tally: Tally,
    /// The body's own PID, or that of a vfork child.
    pub group: Pid,
    pub state: State,
    pub unfinished: Option<Unfinished>,
    pub sequence_counter: SequenceCounter,
    /// The stack pointer and the address of the latest call that a signal withdrew.
    pub withdrawn_at: Option<[u64; 2]>,
    /// It is returning to that call, or to one that a freeze withdrew. Home may have done a part of it, or keep signals back for it,
    /// so it goes there even if it could be answered here.
    pub is_repeating: bool,
    pub overtaken: Option<Overtaken>,
    /// Its sleeps since a move, a signal or the setting of a timer.
    pub calm_sleeps: u32,
    /// `Signal::next_tick_ns` of its latest SIGALRM. Such a tick does not count as a signal there.
    pub next_tick_ns: Option<u64>,
    /// The signal stack whose flags its deputy thread has been given for an exec.
    pub told_signal_stack: Option<[u64; 3]>,
    /// It is a vfork child, and was born with a disabled one instead.
    pub lacks_empty_signal_stack: bool,
    pub scopes: Scopes,
    pub job_stopped: bool,
    /// A CPU timer has expired, and the thread asks home for its signals before it goes on.
    pub awaits_timer_signal: bool,
    /// Kept until its SIGSEGV has come, since a signal or a freeze may withdraw the request for that.
    pub failed_frame: Option<FailedFrame>,
    /// The thread stays parked until this child is done with the memory.
    pub vfork_child: Option<Pid>,
    /// Registered only in the program's belief: see `thread::suspend_rseq`.
    pub rseq: Option<[u64; 3]>,
    /// Only the first thread of a process has this.
    pub stop_timer: Option<StopTimer>,
}

pub(super) enum State {
    Running,
    /// Blocked in a call until the notice with this ID is answered.
    Notified(u64),
    /// The same, and the call waits for the file cache.
    Stalled(Stall),
    /// The same, and the call is looked at again at this time on the host's monotonic clock.
    PutOff(Notice, u64),
    /// Waiting for a futex from the stub.
    InFutex(Box<Waiting>),
    /// On its way out of a vsyscall, for which the vDSO function at this address is to stand in.
    SkippingVsyscall(u64),
    /// In a ptrace stop, wound back to before any call that it was in.
    Parked,
}

pub(super) enum Unfinished {
    AtHome(Outstanding),
    /// A sleep that the runner times.
    Sleep(Sleep),
    /// A wait that the parked thread was taken out of, and is put back into when it is released.
    Wait(Wait),
}

impl Thread {
    pub fn new(caller: Rc<Caller>, group: Pid, usage: Usage) -> Self {
        Self {
            caller,
            tally: Tally::new(usage),
            group,
            state: State::Parked,
            unfinished: None,
            sequence_counter: SequenceCounter::default(),
            withdrawn_at: None,
            is_repeating: false,
            overtaken: None,
            calm_sleeps: 0,
            next_tick_ns: None,
            told_signal_stack: None,
            lacks_empty_signal_stack: false,
            scopes: Scopes::default(),
            job_stopped: false,
            awaits_timer_signal: false,
            failed_frame: None,
            vfork_child: None,
            rseq: None,
            stop_timer: None,
        }
    }

    pub fn tracee(&self) -> &Tracee {
        &self.caller.tracee
    }

    /// What it has used in its life.
    pub fn usage(&mut self) -> Usage {
        self.tally.of_thread(&self.caller.tracee)
    }

    pub fn tally(&mut self) -> &mut Tally {
        &mut self.tally
    }

    /// A call that the listener has received, and that nothing has been done about.
    pub fn take_notice(&self) -> Option<Notice> {
        self.caller.notice.take()
    }

    pub fn is_parked(&self) -> bool {
        matches!(self.state, State::Parked)
    }

    /// Whether it runs again only once the runner lets it.
    pub fn waits_for_runner(&self) -> bool {
        matches!(self.state, State::Notified(_) | State::Stalled(_) | State::PutOff(..) | State::Parked)
            || self.caller.notice.get().is_some()
    }

    /// The notice that the thread is blocked in, if any. The caller must answer it, since the thread now counts as running.
    pub fn unblock(&mut self) -> Option<u64> {
        let id = match &self.state {
            State::Notified(id) => *id,
            State::Stalled(stall) => stall.notice().id,
            State::PutOff(notice, _) => notice.id,
            _ => return None,
        };
        self.state = State::Running;
        Some(id)
    }

    /// Whether something of its own keeps it from running.
    pub fn is_held(&self) -> bool {
        let is_in_call = matches!(self.unfinished, Some(Unfinished::AtHome(_) | Unfinished::Sleep(_)));
        is_in_call || self.job_stopped || self.vfork_child.is_some()
    }

    pub fn call(&self) -> Option<&Outstanding> {
        if let Some(Unfinished::AtHome(call)) = &self.unfinished { Some(call) } else { None }
    }

    /// Gives its call the next sequence number. Returns that, and the count of withdrawals.
    pub fn number_call(&mut self) -> (u64, u64) {
        let numbers = self.sequence_counter.next_call();
        if let Some(Unfinished::AtHome(call)) = &mut self.unfinished {
            call.sequence = numbers.0;
        }
        numbers
    }

    pub fn leave_call_standing(&mut self) -> anyhow::Result<&mut Outstanding> {
        let Some(Unfinished::AtHome(call)) = &mut self.unfinished else {
            anyhow::bail!("home is in a call that was not made")
        };
        call.sequence = STANDING;
        Ok(call)
    }

    pub fn is_in_timed_wait(&self, key: u32) -> bool {
        matches!(&self.state, State::InFutex(waiting) if waiting.key == Some(key))
    }

    pub fn take_call(&mut self) -> Option<Outstanding> {
        self.call()?;
        if let Some(Unfinished::AtHome(call)) = self.unfinished.take() { Some(call) } else { None }
    }

    pub fn sleep(&self) -> Option<Sleep> {
        if let Some(Unfinished::Sleep(sleep)) = self.unfinished { Some(sleep) } else { None }
    }

    pub fn take_sleep(&mut self) -> Option<Sleep> {
        self.sleep().inspect(|_| self.unfinished = None)
    }

    pub fn wait(&self) -> Option<Wait> {
        if let Some(Unfinished::Wait(wait)) = self.unfinished { Some(wait) } else { None }
    }

    pub fn take_wait(&mut self) -> Option<Wait> {
        self.wait().inspect(|_| self.unfinished = None)
    }
}

impl Drop for Thread {
    /// A thread that has exited is past harm, and any other takes its process with it.
    fn drop(&mut self) {
        let _ = self.tracee().signal_process(libc::SIGKILL);
    }
}
