//! When to ask home for a cache lease on an open file, and when for a loan. Each refusal costs a trip, so they grow rare.

use std::ops::Range;

use roam_os::seccomp::Notice;
use roam_os::tracee::Tracee;
use roam_protocol::fscache::Grant;
use roam_protocol::input::{Answer, LoanRequest, Question};

use super::descriptors::Opening;
use crate::body::Body;
use crate::fscache::{Requested, is_due};
use crate::transfer::Draft;

/// A loan and its first chunk take four trips, which a file that is read fewer times than this does not repay.
const READS_BEFORE_LOAN: u32 = 8;
/// A loan that has served this many is renewed at once, and one that has served that many wipes the slate.
const READS_FOR_RENEWAL: u32 = 4;
const READS_FOR_PARDON: u32 = 64;
/// A read of this much costs more at home than a request does.
pub const LONG_READ_BYTES: u64 = 256 << 10;

/// How an opening has been read.
#[derive(Default)]
pub struct Habit {
    /// The bytes that the last fetch was for, and how many to add if the next read that misses goes on from them.
    pub last: Range<u64>,
    pub ahead: u64,
    /// If it was opened here, for writing too.
    pub draft: Option<Draft>,
    /// What was asked for last.
    asked: Wish,
    reads_missed: u32,
    /// Since the last request.
    reads_served: u32,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Wish {
    #[default]
    Lease,
    Loan,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Use {
    Other,
    Read,
    LongRead,
}

impl Habit {
    pub fn count_read(&mut self, bytes: u64) {
        self.reads_served = self.reads_served.saturating_add(1 + (bytes / LONG_READ_BYTES) as u32);
        if self.reads_served >= READS_FOR_PARDON {
            self.reads_missed = 0;
        }
    }

    /// What the call should ask for next, now that the grant has turned out refused or revoked.
    pub fn after(&self, grant: &Grant, usage: Use) -> Option<Wish> {
        let is_served = usage >= Use::Read && self.reads_served >= READS_FOR_RENEWAL;
        match (self.asked, grant.file.is_some()) {
            (Wish::Loan, true) if is_served => Some(Wish::Loan),
            _ if usage < Use::LongRead => None,
            (asked, true) => Some(asked),
            (asked, false) => (asked == Wish::Lease).then_some(Wish::Loan),
        }
    }
}

impl Opening {
    /// Counts a call for which it has no grant, and says what that should ask for.
    pub fn miss(&mut self, usage: Use) -> Option<Wish> {
        let habit = &mut self.habit;
        self.misses = self.misses.wrapping_add(1);
        habit.reads_missed = habit.reads_missed.wrapping_add((usage >= Use::Read).into());
        if usage >= Use::Read && habit.reads_missed >= READS_BEFORE_LOAN && is_due(habit.reads_missed) {
            Some(Wish::Loan)
        } else if usage == Use::LongRead && habit.reads_missed <= 2 {
            Some(if habit.draft.is_some() { Wish::Loan } else { Wish::Lease })
        } else {
            (habit.draft.is_none() && is_due(self.misses)).then_some(Wish::Lease)
        }
    }

    pub fn note_request(&mut self, wish: Wish) {
        (self.habit.asked, self.habit.reads_served) = (wish, 0);
    }
}

impl Body {
    pub(super) fn request_loan(&self, opening: &mut Opening, descriptor: i32) -> Requested {
        opening.habit.draft.iter_mut().for_each(Draft::offer);
        let request = LoanRequest { descriptor, is_unshared: opening.is_unshared };
        let (requested, inputs) = (Requested::default(), self.session.inputs.clone());
        let (answer, granted) = (inputs.supply.ask(self.handle.epoch, Question::Loan(request)), requested.clone());
        tokio::task::spawn_local(async move {
            let _ = granted.set(if let Answer::Loan(grant) = answer.await { grant } else { Grant::default() });
            inputs.wake_waiters();
        });
        requested
    }

    /// Follows a call that is about to go home, or has been answered here with this result.
    pub(super) fn follow_draft(&self, thread: &Tracee, notice: &Notice, result: Option<i64>) -> Option<()> {
        let ([descriptor, second, third, fourth, ..], result) = (notice.args, result.map(|result| result as u64));
        let opening = self.descriptors.get(descriptor as i32)?;
        let mut opening = opening.borrow_mut();
        let draft = opening.habit.draft.as_mut()?;
        let copy = |offset, buffer: &mut [u8]| _ = thread.read_some(second.wrapping_add(offset), buffer);
        let len = result.unwrap_or(third).min(i32::MAX as u64);
        match notice.nr as i64 {
            libc::SYS_pwrite64 => draft.write(fourth, len, copy),
            libc::SYS_write => {
                draft.write(draft.position, len, copy);
                draft.position = draft.position.saturating_add(len);
            }
            libc::SYS_read => draft.position = draft.position.saturating_add(len).min(draft.len.max(draft.position)),
            libc::SYS_lseek => {
                draft.position = [0, draft.position, draft.len].get(third as usize)?.wrapping_add(second)
            }
            _ => {}
        }
        Some(())
    }
}
