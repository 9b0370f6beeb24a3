//! The runner's side of `protocol::lending`: what it has from home, for all the bodies of one job.

mod answers;
mod blocks;

use std::cell::OnceCell;
use std::collections::{HashSet, VecDeque};
use std::rc::Rc;

use roam_os::tracee::Bell;
use roam_protocol::lending::{Grant, Lending, Pledge};

use self::answers::Answers;
pub use self::answers::{Answer, Question, Scope};
pub use self::blocks::{Blocks, CAPACITY_BYTES};

/// Home's answer to a wish, once it has come.
pub type Wished = Rc<OnceCell<Grant>>;

#[derive(Default)]
pub struct Borrowed {
    pub blocks: Blocks,
    pub answers: Answers,
    /// Counts what has come, so that a call which waits knows when to look again.
    pub news: u64,
    standing: HashSet<Pledge>,
    revocations_announced: u64,
    revocations_heard: u64,
    wishes: VecDeque<Wished>,
    waiters: Vec<Bell>,
}

impl Borrowed {
    /// To be called as a wish is sent.
    pub fn expect_grant(&mut self) -> Wished {
        let wished = Wished::default();
        self.wishes.push_back(wished.clone());
        wished
    }

    pub fn ring_at_news(&mut self, bell: &Bell) {
        if !self.waiters.iter().any(|waiter| Rc::ptr_eq(waiter, bell)) {
            self.waiters.push(bell.clone());
        }
    }

    /// From the preface of a batch.
    pub fn announce(&mut self, revocations: u64) {
        self.revocations_announced = self.revocations_announced.max(revocations);
    }

    /// While a revocation is on its way, no pledge can be trusted.
    pub fn is_current(&self) -> bool {
        self.revocations_heard >= self.revocations_announced
    }

    pub fn stand(&self, pledges: &[Pledge]) -> bool {
        pledges.iter().all(|pledge| self.standing.contains(pledge))
    }

    /// To be called as a grant comes off the link, since its revocation may be next.
    pub fn take_in(&mut self, grant: &mut Grant) {
        self.standing.extend(&grant.pledges);
        if let Some(file) = &mut grant.file {
            self.blocks.put_start(file.pledge, &std::mem::take(&mut file.start));
        }
    }

    pub fn receive(&mut self, message: Lending) {
        match message {
            Lending::Granted(mut grant) => {
                self.take_in(&mut grant);
                self.wishes.pop_front().map(|wished| wished.set(grant));
            }
            Lending::Blocks(file, blocks, bytes) => self.blocks.arrived(file, blocks, &bytes),
            Lending::Revoked(pledges) => {
                self.revocations_heard += 1;
                for pledge in pledges {
                    self.standing.remove(&pledge);
                    self.blocks.discard(pledge);
                }
            }
        }
        self.news += 1;
        self.waiters.drain(..).for_each(|bell| bell.notify_one());
    }
}

/// Whether to wish for something at its `nth` use that went home. Wishes that are refused grow rare.
pub fn is_due(nth: u32) -> bool {
    nth.is_power_of_two() || nth.is_multiple_of(1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_answered_between_the_announcement_of_a_revocation_and_its_arrival() {
        let (mut borrowed, pledges) = (Borrowed::default(), [Pledge(1), Pledge(2)]);
        borrowed.receive(Lending::Granted(Grant { pledges: pledges.into(), ..Grant::default() }));
        assert!(borrowed.is_current() && borrowed.stand(&pledges));
        // A renewal of the lease overtakes the batch that was under way, whose preface is older.
        borrowed.announce(1);
        borrowed.announce(0);
        assert!(!borrowed.is_current());
        borrowed.receive(Lending::Revoked(vec![Pledge(1)]));
        assert!(borrowed.is_current() && !borrowed.stand(&pledges) && borrowed.stand(&pledges[1..]));
    }
}
