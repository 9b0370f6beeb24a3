//! The short way for a write: from the link to a clerk and back, without waking even its process's task.
//!
//! The task opens its chute whenever it has nothing to do, and before it does anything else it shuts it and waits for the
//! writes inside. So no stop, death or move is seen through while one is under way.
//!
//! Only writes go this way. Their result tells the body nothing, so it cannot learn of something before the signal that
//! came first, which only a deputy's call would wait for.

use std::rc::Rc;

use roam_protocol::handoff::Turnstile;
use roam_protocol::link::{Call, News, Order, Outcome, Request};
use roam_protocol::usage::Usage;
use roam_protocol::{Epoch, Pid};

use crate::clerks::{Clerk, Slip};
use crate::hosts::Host;
use crate::job::Job;
use crate::outlet::Outlet;
use crate::record::{Mail, Record};

/// A process's side of the short way. All that its writes need is moved here, where it is quick to reach.
pub struct Chute {
    pub host: Rc<Host>,
    pub epoch: Epoch,
    /// How many changes the watches had seen when it was opened.
    pub changes: u64,
    pub writers: Vec<Writer>,
    pub is_shut: bool,
}

/// A thread that has no call in hand.
pub struct Writer {
    pub tid: Pid,
    pub turnstile: Turnstile,
    pub habits: Vec<Habit>,
    pub is_writing: bool,
    /// The result of a write that the task has to answer, with its sequence number.
    pub unanswered: Option<(u64, i64)>,
    pub writes: u64,
    pub written_bytes: u64,
}

/// A descriptor that a thread has been writing to.
pub struct Habit {
    pub descriptor: i32,
    pub deputy_writes: u32,
    /// The outlet is with the clerk during a write.
    pub clerk: Option<Rc<Clerk>>,
    pub outlet: Option<Outlet>,
}

/// Gives the call back if it has to go the long way.
pub fn offer(record: &Rc<Record>, epoch: Epoch, call: Call) -> Option<Call> {
    let mut chute = record.chute.borrow_mut();
    let mut admit = || {
        // Earlier mail comes first.
        let chute = chute.as_mut().filter(|chute| chute.epoch == epoch && !chute.is_shut)?;
        let (Request::Packet(packet), true) = (&call.request, record.inbox.borrow().is_empty()) else { return None };
        let writer = chute.writers.iter_mut().find(|writer| writer.tid == call.tid)?;
        let is_new = writer.turnstile.clone().admit(call.sequence, call.withdrawals);
        (is_new && !writer.is_writing && writer.unanswered.is_none()).then_some(())?;
        let habit = writer.habits.iter_mut().find(|habit| habit.descriptor == packet.args()[0] as i32)?;
        let taken = (habit.clerk.clone()?, habit.outlet.take_if(|outlet| outlet.takes(packet))?);
        writer.is_writing = true;
        chute.host.outbox.promise();
        record.calls.add(packet.nr());
        Some(taken)
    };
    let Some((clerk, outlet)) = admit() else { return Some(call) };
    clerk.take(record.clone(), Slip { outlet, call, result: None });
    None
}

/// A clerk is done with the slip, and the watches have caught up since.
pub fn finish(job: &Job, record: &Record, Slip { outlet, call, result }: Slip) {
    let mut chute = record.chute.borrow_mut();
    let chute = chute.as_mut().expect("a chute stays until it is empty");
    let writer = chute.writers.iter_mut().find(|writer| writer.tid == call.tid).expect("the slip's writer");
    let habit = writer.habits.iter_mut().find(|habit| habit.clerk.is_some() && habit.outlet.is_none());
    let habit = habit.expect("the outlet's place");
    writer.is_writing = false;
    chute.host.outbox.redeem();
    let Some(result) = result else {
        habit.clerk = None;
        record.inbox.borrow_mut().push_front(Mail::News(chute.epoch, News::Call(call)));
        return record.bell.notify_one();
    };
    habit.outlet = Some(outlet);
    writer.turnstile.admit(call.sequence, call.withdrawals);
    (writer.writes, writer.written_bytes) = (writer.writes + 1, writer.written_bytes + result.max(0) as u64);
    job.totals.borrow_mut().calls_forwarded += 1;
    if chute.is_shut || chute.changes != job.watches.changes() {
        writer.unanswered = Some((call.sequence, result));
        return record.bell.notify_one();
    }
    let outcome = Outcome::Done { result, outputs: Default::default() };
    chute
        .host
        .order(chute.epoch, Order::Reply { tid: call.tid, sequence: call.sequence, outcome, signals: Vec::new() });
}

impl Writer {
    pub fn usage(&self) -> Usage {
        Usage { writes: self.writes, written_bytes: self.written_bytes, ..Usage::default() }
    }
}
