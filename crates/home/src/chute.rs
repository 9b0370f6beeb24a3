//! The short way for a write: from the link to a clerk and back, without waking even its process's task.
//!
//! The task opens its chute whenever it has nothing to do, and before it does anything else it shuts it and waits for the
//! writes inside. So no stop, death or move is seen through while one is under way.
//!
//! Only writes go this way. Their result tells the body nothing, so it cannot learn of something before the signal that
//! came first, which only a deputy's call would wait for.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use roam_protocol::handoff::SequenceCheck;
use roam_protocol::link::{Call, News, Order, Outcome, Request};
use roam_protocol::usage::Usage;
use roam_protocol::{Epoch, Pid};
use smallvec::SmallVec;

use crate::clerks::{Clerk, Slip};
use crate::hosts::Host;
use crate::job::Job;
use crate::outlet::Outlet;
use crate::record::{Mail, Record};

/// Which of a host's writers are one process's.
pub struct Chute {
    pub host: Rc<Host>,
    pub keys: Vec<(Epoch, Pid)>,
}

/// All that the writes from one host need lies together here. Reaching into each process cost a quarter of the keeper's time.
#[derive(Default)]
pub struct Writers(pub RefCell<HashMap<(Epoch, Pid), Writer>>);

/// A thread that has no call in hand.
pub struct Writer {
    pub record: Rc<Record>,
    pub sequence_check: SequenceCheck,
    /// Those that have an outlet.
    pub habits: SmallVec<[Habit; 1]>,
    /// How many changes the watches had seen when its chute was opened. `None` once that is shut.
    pub opened: Option<u64>,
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

impl Chute {
    /// Lets no more writes in, and says whether some are still inside.
    pub fn shut(&self) -> bool {
        let mut writers = self.host.writers.0.borrow_mut();
        let shut = |key| {
            let writer = writers.get_mut(key)?;
            writer.opened = None;
            writer.is_writing.then_some(())
        };
        self.keys.iter().filter_map(shut).count() > 0
    }

    pub fn usage(&self) -> Usage {
        let writers = self.host.writers.0.borrow();
        self.keys.iter().filter_map(|key| writers.get(key)).fold(Usage::default(), |sum, writer| sum + writer.usage())
    }
}

/// Gives the call back if it has to go the long way.
pub fn offer(host: &Rc<Host>, epoch: Epoch, call: Call) -> Option<Call> {
    let admit = || {
        let (Request::Packet(packet), mut writers) = (&call.request, host.writers.0.borrow_mut()) else { return None };
        let writer =
            writers.get_mut(&(epoch, call.tid)).filter(|writer| writer.opened.is_some() && !writer.is_writing)?;
        writer.sequence_check.clone().admit(call.sequence, call.withdrawals).then_some(())?;
        let habit = writer.habits.iter_mut().find(|habit| habit.descriptor == packet.args()[0] as i32)?;
        let taken = (habit.clerk.clone()?, habit.outlet.take_if(|outlet| outlet.takes(packet))?);
        writer.is_writing = true;
        Some(taken)
    };
    let Some((clerk, outlet)) = admit() else { return Some(call) };
    host.outbox.promise();
    clerk.take(host.clone(), Slip { outlet, epoch, call, result: None });
    None
}

/// A clerk is done with the slip, and the watches have caught up since.
pub fn finish(job: &Job, host: &Host, Slip { outlet, epoch, call, result }: Slip) {
    let mut writers = host.writers.0.borrow_mut();
    let writer = writers.get_mut(&(epoch, call.tid)).expect("a writer stays while it writes");
    let habit = writer.habits.iter_mut().find(|habit| habit.clerk.is_some() && habit.outlet.is_none());
    let habit = habit.expect("the outlet's place");
    writer.is_writing = false;
    host.outbox.redeem();
    let Some(result) = result else {
        (habit.clerk, writer.opened) = (None, None);
        writer.record.inbox.borrow_mut().push_front(Mail::News(epoch, News::Call(call)));
        return writer.record.wakeup.notify_one();
    };
    habit.outlet = Some(outlet);
    writer.sequence_check.admit(call.sequence, call.withdrawals);
    (writer.writes, writer.written_bytes) = (writer.writes + 1, writer.written_bytes + result.max(0) as u64);
    job.totals.borrow_mut().calls_forwarded += 1;
    if writer.opened != Some(job.watches.changes()) {
        (writer.unanswered, writer.opened) = (Some((call.sequence, result)), None);
        return writer.record.wakeup.notify_one();
    }
    let outcome = Outcome::Done { result, outputs: Default::default() };
    host.order(epoch, Order::Reply { tid: call.tid, sequence: call.sequence, outcome, signals: Vec::new() });
}

impl Writer {
    pub fn usage(&self) -> Usage {
        Usage { writes: self.writes, written_bytes: self.written_bytes, ..Usage::default() }
    }
}
