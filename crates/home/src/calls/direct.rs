//! Serves the ordinary calls of one host's bodies on its link's thread, without the tracing thread.
//!
//! A process's task *lends* its threads' slots to the link whenever it has nothing to do, and takes them back before it
//! does anything else. So no stop, death or move is seen through while a link thread can touch them. Calls that are with
//! the deputy simply change hands. Whatever is out of the ordinary closes the loan and wakes the task.
//!
//! Three things keep this in order with the rest:
//! - A call is not served here while an earlier message of its body is on its way to the tracing thread.
//! - No reply is queued unless the files that the job maps are known to be unchanged since the slots were lent.
//! - Only writes skip the deputy. Their result tells the body nothing, so it cannot learn of something before the signal
//!   that came first, which only a deputy's call would wait for.

use std::collections::HashMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roam_abi::filter::{Exposure, LARGE_READ_BYTES, exposure};
use roam_abi::table;
use roam_faults::Bug;
use roam_net::channel::Outbox;
use roam_os::tracee::Wakeup;
use roam_protocol::link::{Call, Order, Outcome, Request, ToHost};
use roam_protocol::marshal::{Outputs, Packet};
use roam_protocol::usage::Usage;
use roam_protocol::{Epoch, Pid};
use smallvec::SmallVec;
use tokio::sync::Notify;

use super::descriptor_limit::DescriptorLimit;
use super::duplicate::{Affected, Duplicate};
use super::inputs::Inputs;
use super::mailbox::Segment;
use super::slot::{PostedCall, Slot};
use super::tally::Tally;
use crate::files::watches::Changes;
use crate::recovery::Log;
use crate::trace::{control, privileges, spare, views};

/// A doorbell costs more than all the rest of a call. So when a batch brings this many calls, their results are looked for
/// a moment later instead. Calls that come singly are never delayed.
const POLLED_FROM: usize = 8;
const POLL_DELAY: Duration = Duration::from_micros(500);

pub struct DirectCalls {
    bodies: Mutex<HashMap<Epoch, BodyEntry>>,
    outbox: Outbox<ToHost>,
    changes: Arc<Changes>,
    /// The bodies whose deputies may have finished a call.
    finished: Mutex<Vec<Epoch>>,
    has_finished: Notify,
    /// Those whose deputies will not ring for the calls that they have.
    polled: Mutex<Vec<Epoch>>,
    has_polled: Notify,
}

struct BodyEntry {
    pid: Pid,
    /// Its messages that the tracing thread has yet to take.
    queued: u32,
    loan: Option<Loan>,
    /// Empty unless there is a loan.
    inputs: Inputs,
    log: Option<Arc<Log>>,
}

/// The slots of all of a process's threads, and what has been done with them.
pub struct Loan {
    pub threads: SmallVec<[LentThread; 1]>,
    pub tally: Tally,
    /// Accesses to shared memory that may yet be made before the task has to ask whether the process can afford them.
    pub accesses_left: u64,
    /// Set if its reads may be of files under /proc or of a signalfd, whose bytes the task has to amend.
    pub reads_views: bool,
    pub may_be_rewound: bool,
    /// The job's count of changed files when it was made. `None` once it is closed.
    pub change_count: Option<u64>,
    pub descriptor_limit: Arc<DescriptorLimit>,
    pub wakeup: Wakeup,
    pub segment: Arc<Segment>,
}

pub struct LentThread {
    pub tid: Pid,
    pub slot: Box<Slot>,
    pub write: Option<Write>,
    /// By writer threads.
    pub writes: u64,
    pub written_bytes: u64,
}

/// A write that has been given to a writer thread, and has not been answered.
pub enum Write {
    UnderWay,
    Done {
        sequence: u64,
        result: i64,
    },
    /// Nothing has happened, and the deputy thread must make it.
    Returned(Box<Call>),
}

/// What has been begun for one batch of messages, until that ends.
#[derive(Default)]
pub struct Batch {
    /// For writer threads. Each has to be followed by `finish_write`.
    pub writes: Vec<(Arc<Duplicate>, Epoch, Call)>,
    posted: Vec<Epoch>,
}

impl DirectCalls {
    pub fn new(outbox: Outbox<ToHost>, changes: Arc<Changes>) -> Self {
        let (bodies, finished, has_finished, polled, has_polled) = Default::default();
        Self { bodies, outbox, changes, finished, has_finished, polled, has_polled }
    }

    // What the tracing thread uses.

    pub fn add(&self, epoch: Epoch, pid: Pid) {
        self.bodies
            .lock()
            .insert(epoch, BodyEntry { pid, queued: 0, loan: None, inputs: Inputs::default(), log: None });
    }

    pub fn remove(&self, epoch: Epoch) {
        self.bodies.lock().remove(&epoch);
    }

    pub fn set_log(&self, epoch: Epoch, log: Arc<Log>) {
        self.bodies.lock().entry(epoch).and_modify(|body| body.log = Some(log));
    }

    pub fn log_of(&self, epoch: Epoch) -> Option<Arc<Log>> {
        self.bodies.lock().get(&epoch)?.log.clone()
    }

    pub fn order(&self, epoch: Epoch, order: Order) {
        self.send(self.bodies.lock().get(&epoch), epoch, order);
    }

    pub fn pid_of(&self, epoch: Epoch) -> Option<Pid> {
        self.bodies.lock().get(&epoch).map(|body| body.pid)
    }

    pub fn list(&self) -> Vec<(Epoch, Pid)> {
        self.bodies.lock().iter().map(|(epoch, body)| (*epoch, body.pid)).collect()
    }

    /// A message for which `note_queued` was called has been acted on, or has closed the loan.
    pub fn note_taken(&self, epoch: Epoch) {
        self.bodies.lock().entry(epoch).and_modify(|body| body.queued = body.queued.saturating_sub(1));
    }

    pub fn lend(self: &Arc<Self>, epoch: Epoch, loan: Loan) {
        let direct = self.clone();
        let listener = move || direct.note_finished(epoch);
        let mut bodies = self.bodies.lock();
        loan.segment.set_listener(Some(Box::new(listener)));
        bodies.get_mut(&epoch).expect("a body is listed for as long as it has a handle").loan = Some(loan);
    }

    /// Lets no more calls be served or answered here.
    pub fn close(&self, epoch: Epoch) {
        self.with_loan(epoch, |loan| loan.change_count = None);
    }

    /// Closes the loan. Returns it, unless a write is under way. The end of that wakes the task.
    pub fn take_back(&self, epoch: Epoch) -> Option<Loan> {
        let mut bodies = self.bodies.lock();
        let body = bodies.get_mut(&epoch)?;
        body.inputs.forget(Affected::All);
        let loan = body.loan.take_if(|loan| {
            loan.change_count = None;
            !loan.is_writing()
        });
        loan.inspect(|loan| {
            loan.segment.set_listener(None);
            loan.stop_polling();
        })
    }

    pub fn with_loan<T>(&self, epoch: Epoch, work: impl FnOnce(&mut Loan) -> T) -> Option<T> {
        self.bodies.lock().get_mut(&epoch)?.loan.as_mut().map(work)
    }

    // What the link's thread uses.

    /// A message of this body is going to the tracing thread.
    pub fn note_queued(&self, epoch: Epoch) {
        self.bodies.lock().entry(epoch).and_modify(|body| body.queued += 1);
    }

    /// Returns false if they are for the tracing thread.
    pub fn set_positions(&self, epoch: Epoch, positions: &[(i32, u64)]) -> bool {
        self.log_of(epoch).inspect(|log| log.effects().note_positions(positions));
        let is_lent = |body: &&mut BodyEntry| {
            body.queued == 0 && body.loan.as_ref().is_some_and(|loan| loan.change_count.is_some())
        };
        self.bodies.lock().get_mut(&epoch).filter(is_lent).is_some_and(|body| body.inputs.seek(body.pid, positions))
    }

    /// Gives the call back if it is for the tracing thread.
    pub fn offer(&self, epoch: Epoch, call: Call, batch: &mut Batch) -> Option<Call> {
        let mut bodies = self.bodies.lock();
        bodies.get(&epoch).and_then(|body| body.log.as_ref()).inspect(|log| log.effects().note_call(&call));
        let Some(BodyEntry { queued: 0, loan, inputs, .. }) = bodies.get_mut(&epoch) else { return Some(call) };
        let Some((at, loan)) = loan.as_mut().and_then(|loan| Some((loan.thread_for(&call)?, loan))) else {
            return Some(call);
        };
        let packet = match &call.request {
            Request::Packet(packet) => packet,
            Request::Access(access, sequel) if loan.accesses_left > 0 => {
                let packet = Packet::of_access(access, *sequel, call.tid);
                if !loan.threads[at].slot.is_small(&packet) || !packet.is_well_formed() {
                    return Some(call);
                }
                loan.accesses_left -= 1;
                loan.post(at, Call { request: Request::Packet(packet), ..call });
                batch.posted.push(epoch);
                return None;
            }
            _ => return Some(call),
        };
        let duplicate = loan.threads[at].slot.written.duplicate_for(packet);
        if let Some(duplicate) = duplicate.filter(|_| packet.sequel.is_none()).cloned() {
            loan.threads[at].write = Some(Write::UnderWay);
            batch.writes.push((duplicate, epoch, call));
            return None;
        }
        let Some(affected) = loan.affected_if_ordinary(at, packet) else { return Some(call) };
        if affected != Affected::None {
            inputs.forget(affected);
            loan.threads.iter_mut().for_each(|thread| thread.slot.written.forget(affected));
        }
        loan.post(at, call);
        batch.posted.push(epoch);
        None
    }

    /// Sees to it that the calls which it has given to deputies are heard of.
    pub fn end_batch(&self, batch: &mut Batch) {
        let posted = mem::take(&mut batch.posted);
        if posted.len() >= POLLED_FROM {
            self.polled.lock().extend(posted);
            self.has_polled.notify_one();
        } else if !posted.is_empty() {
            self.stop_polling(posted);
        }
    }

    /// Answers the calls that deputies finish, for ever.
    pub async fn serve(&self) -> std::io::Error {
        let poll = async {
            loop {
                self.has_polled.notified().await;
                let epochs = mem::take(&mut *self.polled.lock());
                tokio::time::sleep(POLL_DELAY).await;
                self.stop_polling(epochs);
            }
        };
        tokio::select! {
            error = poll => error,
            error = self.answer_calls() => error,
        }
    }

    fn stop_polling(&self, epochs: Vec<Epoch>) {
        for epoch in epochs {
            if self.with_loan(epoch, |loan| loan.stop_polling()) == Some(true) {
                self.note_finished(epoch);
            }
        }
    }

    async fn answer_calls(&self) -> std::io::Error {
        let mut results = Vec::new();
        loop {
            self.has_finished.notified().await;
            let epochs = mem::take(&mut *self.finished.lock());
            let mut bodies = self.bodies.lock();
            for epoch in epochs {
                let Some(loan) = bodies.get(&epoch).and_then(|body| body.loan.as_ref()) else { continue };
                let threads = loan.threads.iter().enumerate();
                results.extend(threads.filter_map(|(at, thread)| Some((epoch, at, thread.slot.result()?))));
            }
            // Changed files are looked for only now, since a result may reveal another process's write.
            let current = self.changes.current();
            for (epoch, at, result) in results.drain(..) {
                let Some(loan) = bodies.get_mut(&epoch).and_then(|body| body.loan.as_mut()) else { continue };
                if let Some((sequence, outputs)) = loan.finish(at, result, current) {
                    let order = reply(loan.threads[at].tid, sequence, result, outputs);
                    self.send(bodies.get(&epoch), epoch, order);
                }
            }
        }
    }

    fn note_finished(&self, epoch: Epoch) {
        self.finished.lock().push(epoch);
        self.has_finished.notify_one();
    }

    /// `current` is the count of changed files, from after the write.
    pub fn finish_write(&self, epoch: Epoch, call: Call, result: Option<i64>, current: Option<u64>) {
        let (tid, sequence, mut bodies) = (call.tid, call.sequence, self.bodies.lock());
        let loan = bodies.get_mut(&epoch).and_then(|body| body.loan.as_mut());
        if let Some(result) = loan.and_then(|loan| loan.finish_write(call, result, current)) {
            self.send(bodies.get(&epoch), epoch, reply(tid, sequence, result, Outputs::default()));
        }
    }

    /// The caller has the lock, so the log and the link get orders in the same order.
    fn send(&self, body: Option<&BodyEntry>, epoch: Epoch, order: Order) {
        if let Some(log) = body.and_then(|body| body.log.as_ref().filter(|_| order.is_logged(body.pid))) {
            log.add_order(&order);
        }
        self.outbox.send(ToHost::Order(epoch, order));
    }
}

fn reply(tid: Pid, sequence: u64, result: i64, outputs: Outputs) -> Order {
    Order::Reply { tid, sequence, outcome: Outcome::Done { result, outputs }, signals: Vec::new() }
}

impl Loan {
    /// What writer threads have written, which the home kernel has not counted as the process's.
    pub fn written(&self) -> Usage {
        self.threads.iter().fold(Usage::default(), |sum, thread| sum + thread.written())
    }

    /// For the thread's next call, which is a small and well-formed packet.
    fn post(&mut self, at: usize, call: Call) {
        let Request::Packet(packet) = call.request else { unreachable!("only packets are posted") };
        self.tally.add(packet.nr());
        let slot = &mut self.threads[at].slot;
        slot.sequence_check.admit(call.sequence, call.withdrawals);
        slot.cpu_ns = call.cpu_ns;
        slot.mailbox.set_polled(true);
        slot.post(call.sequence, packet, None).expect("a well-formed packet that fits");
    }

    /// Returns true if a call has finished already.
    fn stop_polling(&self) -> bool {
        self.threads.iter().for_each(|thread| thread.slot.mailbox.set_polled(false));
        self.threads.iter().any(|thread| thread.slot.result().is_some())
    }

    fn is_writing(&self) -> bool {
        self.threads.iter().any(|thread| matches!(thread.write, Some(Write::UnderWay)))
    }

    /// The thread whose next call this is.
    fn thread_for(&self, call: &Call) -> Option<usize> {
        let at = self.threads.binary_search_by_key(&call.tid, |thread| thread.tid).ok()?;
        let LentThread { slot, write, .. } = &self.threads[at];
        let is_next = slot.sequence_check.clone().admit(call.sequence, call.withdrawals);
        let is_free = slot.is_idle() && !slot.leads_to_repeat(call) && !call.is_overtaken;
        (self.change_count.is_some() && write.is_none() && is_free && is_next).then_some(at)
    }

    /// `None` if the task has something to do before the call is made.
    fn affected_if_ordinary(&self, at: usize, packet: &Packet) -> Option<Affected> {
        let affected = Affected::by(packet);
        let is_special = match packet.nr() as i64 {
            _ if table::changes_mappings(packet.nr()) => true,
            _ if exposure(packet.nr(), packet.args()) == Some(Exposure::ToCache) => true,
            _ if spare::shows_own(packet) || spare::shows_any(packet) => true,
            // Only the task can read a time that lies in shared memory.
            _ if Slot::times_in_place(packet).next().is_some() => true,
            libc::SYS_fallocate if packet.args()[3] >= LARGE_READ_BYTES => true,
            libc::SYS_sendfile | libc::SYS_splice => self.reads_views,
            _ if affected == Affected::None => false,
            _ if self
                .threads
                .iter()
                .filter_map(|it| it.slot.waiting_call()?.descriptor)
                .any(|it| affected.covers(it)) =>
            {
                true
            }
            _ => affected == Affected::All || self.is_writing(),
        };
        (!is_special && self.threads[at].slot.is_small(packet) && packet.is_well_formed()).then_some(affected)
    }

    /// Whether the task has nothing to do before the call is answered.
    fn is_ordinary_result(&self, slot: &Slot, PostedCall { packet, args, .. }: &PostedCall, result: i64) -> bool {
        let nr = packet.nr();
        let is_special = match nr as i64 {
            // Even one that fails can unmap something.
            _ if table::changes_mappings(nr) => true,
            _ if roam_abi::opens::is_open(nr) => result >= 0 || self.may_be_rewound,
            _ if table::exact::reads_link(nr) || table::exact::asks_about_file(nr, args) => self.may_be_rewound,
            _ if result < 0 => false,
            libc::SYS_pidfd_getfd => true,
            _ if self.threads.len() > 1 && signalled_thread(packet).is_some() => true,
            // They may have brought descriptors.
            libc::SYS_recvmsg => control::has_room(packet.inputs()),
            libc::SYS_recvmmsg => true,
            _ if table::exact::removes_name(nr) => true,
            _ if views::is_read(nr) && self.reads_views => true,
            _ if packet.as_write().is_some() && slot.written.wants_duplicate(args[0] as i32) => true,
            _ => privileges::may_change(nr, args) || Affected::by(packet) == Affected::All,
        };
        !is_special && slot.is_small(packet) && !slot.is_oversized() && !Bug::RepeatedCall.is_planted()
    }

    /// Returns the call's sequence number and outputs, unless it is left to the task.
    fn finish(&mut self, at: usize, result: i64, current: Option<u64>) -> Option<(u64, Outputs)> {
        let slot = &self.threads[at].slot;
        if !self.is_current(current) || !self.is_ordinary_result(slot, slot.posted.as_ref()?, result) {
            return self.hand_back();
        }
        let slot = &mut self.threads[at].slot;
        let PostedCall { sequence, packet, args, .. } = slot.posted.take()?;
        slot.mailbox.clear();
        if result > 0 && packet.as_write().is_some() {
            slot.written.note(args[0] as i32, || None);
        }
        self.tally.add_finished(packet.nr());
        Some((sequence, slot.gather(&packet, result, None)))
    }

    /// Returns the result, unless the answer is left to the task.
    fn finish_write(&mut self, call: Call, result: Option<i64>, current: Option<u64>) -> Option<i64> {
        let is_current = self.is_current(current);
        let thread = self.threads.iter_mut().find(|thread| thread.tid == call.tid)?;
        let Some(result) = result else {
            if let Request::Packet(packet) = &call.request {
                thread.slot.written.close(packet.args()[0] as i32);
            }
            thread.write = Some(Write::Returned(Box::new(call)));
            return self.hand_back();
        };
        thread.slot.sequence_check.admit(call.sequence, call.withdrawals);
        thread.slot.cpu_ns = call.cpu_ns;
        (thread.writes, thread.written_bytes) = (thread.writes + 1, thread.written_bytes + result.max(0) as u64);
        thread.write = (!is_current).then_some(Write::Done { sequence: call.sequence, result });
        self.tally.add(libc::SYS_write as u64);
        if is_current { Some(result) } else { self.hand_back() }
    }

    fn is_current(&self, current: Option<u64>) -> bool {
        current.is_some() && self.change_count == current && !self.descriptor_limit.is_broken()
    }

    fn hand_back<T>(&mut self) -> Option<T> {
        self.change_count = None;
        self.wakeup.notify_one();
        None
    }
}

impl LentThread {
    pub fn new(tid: Pid, slot: Box<Slot>) -> Self {
        Self { tid, slot, write: None, writes: 0, written_bytes: 0 }
    }

    pub fn written(&self) -> Usage {
        Usage { writes: self.writes, written_bytes: self.written_bytes, ..Usage::default() }
    }
}

/// The thread to which the call sends a signal, and that signal.
pub fn signalled_thread(packet: &Packet) -> Option<(Pid, i32)> {
    let [first, second, third, ..] = packet.args().map(|arg| arg as i32);
    let sent = match packet.nr() as i64 {
        libc::SYS_tkill => (Pid(first), second),
        libc::SYS_tgkill | libc::SYS_rt_tgsigqueueinfo => (Pid(second), third),
        _ => return None,
    };
    (sent.1 != 0).then_some(sent)
}
