//! Home's record of which copy of a process lives, and of which calls it has let in.
//!
//! A move is: freeze the old copy, build the new one, hear that it is ready, commit. Nothing but the commit changes
//! which copy lives, so any failure before it leaves the process where it was. In between, the old copy may be thawed
//! while a pre-copy of its memory is sent, and frozen again.

use crate::Epoch;

/// A copy of a process on a host.
pub trait Body {
    fn epoch(&self) -> Epoch;
}

/// Throughout, `None` stands for the process itself, at home.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Custody<B> {
    live: Option<B>,
    hand_off: Option<HandOff<B>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct HandOff<B> {
    next: Option<B>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Freezing,
    Copying,
    Precopying,
    Ready,
}

impl<B: Body> Custody<B> {
    pub fn new(live: Option<B>) -> Self {
        Self { live, hand_off: None }
    }

    pub fn live(&self) -> Option<&B> {
        self.live.as_ref()
    }

    pub fn next(&self) -> Option<&B> {
        self.hand_off.as_ref()?.next.as_ref()
    }

    pub fn is_live(&self, epoch: Epoch) -> bool {
        self.live().is_some_and(|live| live.epoch() == epoch)
    }

    /// Whether a call from this copy may be carried out.
    pub fn admits(&self, epoch: Epoch) -> bool {
        (self.hand_off.is_none() || self.is_precopying()) && self.is_live(epoch)
    }

    pub fn is_precopying(&self) -> bool {
        self.hand_off.as_ref().is_some_and(|hand_off| hand_off.stage == Stage::Precopying)
    }

    pub fn begin(&mut self, next: Option<B>) {
        assert!(self.hand_off.is_none(), "one move at a time");
        self.hand_off = Some(HandOff { next, stage: Stage::Freezing });
    }

    pub fn frozen(&mut self) {
        self.advance(Stage::Freezing, Stage::Copying);
    }

    pub fn thawed(&mut self) {
        self.advance(Stage::Copying, Stage::Precopying);
    }

    pub fn freeze_again(&mut self) {
        self.advance(Stage::Precopying, Stage::Freezing);
    }

    pub fn ready(&mut self) {
        self.advance(Stage::Copying, Stage::Ready);
    }

    /// Makes the new copy the one that lives, and returns the old one to be destroyed.
    pub fn commit(&mut self) -> Option<B> {
        let hand_off = self.hand_off.take().filter(|hand_off| hand_off.stage == Stage::Ready);
        std::mem::replace(&mut self.live, hand_off.expect("only a frozen, ready move is committed").next)
    }

    /// Returns the new copy, to be destroyed. It has never run.
    pub fn abort(&mut self) -> Option<B> {
        self.hand_off.take()?.next
    }

    /// The live body is over: the process has died, or has exec'd at home.
    pub fn end(&mut self) -> Option<B> {
        self.live.take()
    }

    fn advance(&mut self, from: Stage, to: Stage) {
        let hand_off = self.hand_off.as_mut().filter(|hand_off| hand_off.stage == from);
        hand_off.expect("a move takes its steps in order").stage = to;
    }
}

/// Lets in each call of one thread once, and none that its runner has withdrawn.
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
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

    impl Body for Epoch {
        fn epoch(&self) -> Epoch {
            *self
        }
    }

    #[test]
    fn no_copy_is_heard_while_frozen_and_only_one_otherwise() {
        let heard = |custody: &Custody<Epoch>| [1, 2, 3].map(|epoch| custody.admits(Epoch(epoch)));
        let mut custody = Custody::new(Some(Epoch(1)));
        custody.begin(Some(Epoch(2)));
        assert_eq!(heard(&custody), [false; 3]);
        assert_eq!(custody.abort(), Some(Epoch(2)));
        assert_eq!(heard(&custody), [true, false, false]);
        custody.begin(Some(Epoch(3)));
        custody.frozen();
        custody.thawed();
        assert_eq!(heard(&custody), [true, false, false]);
        custody.freeze_again();
        assert_eq!(heard(&custody), [false; 3]);
        custody.frozen();
        custody.ready();
        assert_eq!(custody.commit(), Some(Epoch(1)));
        assert_eq!(heard(&custody), [false, false, true]);
    }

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
