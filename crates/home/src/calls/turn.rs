//! Whether a body thread has had its turn since it was given a handler, as told by its host's `News::Progress`.

use roam_protocol::Epoch;

/// A thread that has computed for this long has had it.
pub const TURN_NS: u64 = 1_000_000;

#[derive(Default)]
pub struct Turn {
    /// The thread's CPU time at the first answer of that body.
    first_answer: Option<(Epoch, u64)>,
    was_asleep: bool,
}

impl Turn {
    /// Takes in an answer.
    pub fn is_over(&mut self, body: Epoch, cpu_ns: u64, is_asleep: bool) -> bool {
        self.first_answer.take_if(|(of, _)| *of != body);
        let (_, then_ns) = *self.first_answer.get_or_insert((body, cpu_ns));
        // At one answer it may sleep only because its runner has yet to receive its call.
        std::mem::replace(&mut self.was_asleep, is_asleep) && is_asleep || cpu_ns.saturating_sub(then_ns) >= TURN_NS
    }
}
