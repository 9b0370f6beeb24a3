//! Questions about signals' actions. Interpreters ask about all of them as they start.
//!
//! An action changes only by a call that sets it or by a delivery of its signal, and the runner sees both.

use roam_abi::cpu::signal_bit;
use roam_protocol::Pid;
use roam_protocol::deferred::{Deferred, SIGNALS, SignalAction};
use roam_protocol::link::Request;

use crate::body::Body;

/// With this question, home is asked for the whole list.
const LISTED_AT: u64 = 3;

#[derive(Default)]
pub struct Actions {
    listed: Vec<SignalAction>,
    /// The signals that this body has set or taken.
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
    pub(super) fn tell_action(
        &mut self,
        tid: Pid,
        [signal, new, old, len, ..]: [u64; 6],
    ) -> anyhow::Result<Option<i64>> {
        if new != 0 || len != 8 {
            return Ok(None);
        }
        self.deferring.actions.questions += 1;
        if self.deferring.actions.questions == LISTED_AT {
            self.defer(Deferred::ListActions)?;
            self.send_deferred();
        }
        let (tracee, action) = (self.tracee(tid)?, self.deferring.actions.get(signal as i32));
        Ok(action.and_then(|action| tracee.write_words(old, &action).ok()).map(|()| 0))
    }
}
