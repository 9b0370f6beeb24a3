//! The numbers by which home makes each call of a thread once, and none that its runner has withdrawn.

/// The number that both sides give a call which a freeze has left standing at home. No other call has it, so it holds in any body.
pub const STANDING: u64 = 0;

/// Home's side.
///
/// When a signal or a freeze reaches the runner, it withdraws the thread's unanswered call, to be made anew later. Both
/// sides count these withdrawals, so a call that crossed one on the wire shows it, and never happens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SequenceCheck {
    last_call: u64,
    withdrawals: u64,
}

impl SequenceCheck {
    pub fn admit(&mut self, sequence: u64, withdrawals: u64) -> bool {
        let is_new = sequence > self.last_call;
        self.last_call = self.last_call.max(sequence);
        is_new && withdrawals == self.withdrawals
    }

    pub fn withdraw(&mut self) {
        self.withdrawals += 1;
    }
}

/// The runner's side of a [`SequenceCheck`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct SequenceCounter {
    last_call: u64,
    withdrawals: u64,
}

impl SequenceCounter {
    /// The two numbers that the sequence check asks for.
    pub fn next_call(&mut self) -> (u64, u64) {
        self.last_call += 1;
        (self.last_call, self.withdrawals)
    }

    pub fn withdraw(&mut self) {
        self.withdrawals += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_call_and_one_that_crossed_a_signal_stay_out() {
        let mut sequence_check = SequenceCheck::default();
        assert!(sequence_check.admit(1, 0));
        assert!(!sequence_check.admit(1, 0));
        sequence_check.withdraw();
        assert!(!sequence_check.admit(2, 0));
        assert!(sequence_check.admit(3, 1));
    }
}
