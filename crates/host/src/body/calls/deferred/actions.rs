//! Questions about signals' actions. Interpreters ask about all of them as they start.
//!
//! An action changes only by a call that sets it or by a delivery of its signal, and the runner sees both.

use roam_abi::cpu::signal_bit;
use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_protocol::deferred::{Deferred, SIGNALS, SignalAction};
use roam_protocol::link::Request;

use crate::body::Body;
use crate::body::calls::reads::Verdict;
use crate::session::Meter;

/// With this question, home is asked for the whole list.
const LISTED_AT: u64 = 2;

#[derive(Default)]
pub struct Actions {
    listed: Vec<SignalAction>,
    /// The signals that this body has set or taken since it asked for that.
    changed: u64,
    questions: u64,
}

impl Actions {
    pub fn learn(&mut self, actions: Vec<SignalAction>) {
        self.listed = actions;
    }

    pub fn note_request(&mut self, request: &Request) {
        if let Request::Packet(packet) = request
            && packet.nr() == libc::SYS_rt_sigaction as u64
            && packet.input_bytes() > 0
        {
            self.note_change(packet.args()[0] as i32);
        }
    }

    pub fn note_change(&mut self, signal: i32) {
        if (1..=SIGNALS as i32).contains(&signal) {
            self.changed |= signal_bit(signal);
        }
    }

    fn get(&self, signal: i32) -> Option<SignalAction> {
        self.listed.get((signal as usize).checked_sub(1)?).copied().filter(|_| self.changed & signal_bit(signal) == 0)
    }
}

impl Body {
    pub(super) fn tell_action(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<Verdict> {
        let [signal, new, old, len, ..] = notice.args;
        if new != 0 || len != 8 {
            return Ok(Verdict::Forward);
        }
        self.deferring.actions.questions += 1;
        if self.deferring.actions.questions == LISTED_AT {
            // Another thread's change might be made after the list.
            if self.reaches().next().is_none() {
                self.deferring.actions.changed = 0;
            }
            self.defer(Deferred::ListActions)?;
            self.send_deferred();
            self.meter(Meter::count_late_call);
            return self.stall(tid, *notice, false).map(|()| Verdict::Stall);
        }
        let (tracee, action) = (self.tracee(tid)?, self.deferring.actions.get(signal as i32));
        let is_told = action.is_some_and(|action| tracee.write_words(old, &action).is_ok());
        Ok(if is_told { Verdict::Answer(0) } else { Verdict::Forward })
    }
}
