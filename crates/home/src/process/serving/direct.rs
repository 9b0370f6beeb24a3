//! Lending the threads' slots to the link's thread, and opening duplicates for it: see `calls::direct`.

use std::sync::Arc;

use roam_os::clock::monotonic_ns;
use roam_protocol::Pid;
use roam_protocol::link::{News, Outcome};
use roam_protocol::marshal::Packet;

use crate::calls::direct::{LentThread, Loan, Write};
use crate::calls::duplicate::Affected;
use crate::link::RemoteBody;
use crate::process::Process;
use crate::record::Mail;

/// Shows that the slots are with a link thread.
#[must_use]
pub struct Lent {
    body: Arc<RemoteBody>,
    since_ns: u64,
}

impl Process {
    /// For a task that is about to sleep.
    pub fn lend_slots(&mut self) -> Option<Lent> {
        let body = self.record.live().filter(|body| self.record.copies.borrow().admits(body.epoch))?;
        let inbox = self.record.inbox.borrow();
        let is_quiet = !self.record.is_held_here()
            && !self.record.is_recovering()
            && !self.waits_under_homes_runner()
            && !self.record.is_behind()
            && !self.ctrl_c.is_delayed()
            && self.program.spent_handlers.is_empty()
            && !self.program.portals.are_any()
            && self.program.owed_inputs.is_empty()
            && !self.reaping.is_under_way()
            && !self.placing.shuffles_at_calls()
            && inbox.is_empty()
            && self.threads.values().all(|thread| thread.slot.is_some() && !thread.is_parked())
            && self.threads.values().all(|thread| thread.kept_file.is_none());
        let change_count = self.job.files.watches.change_count().filter(|_| is_quiet)?;
        let (segment, since_ns) = (self.role.deputy()?.segment.clone(), monotonic_ns());
        let may_be_rewound = self.log_of_threads().is_some();
        let threads = self.threads.iter_mut().filter_map(|(tid, it)| Some(LentThread::new(*tid, it.slot.take()?)));
        let loan = Loan {
            threads: threads.collect(),
            tally: self.record.tally.get(),
            accesses_left: self.program.sharing.allowance(),
            reads_views: self.program.views.is_reader || self.filters.has_signalfd,
            may_be_rewound,
            change_count: Some(change_count),
            descriptor_limit: self.record.descriptor_limit.clone(),
            wakeup: self.record.wakeup.clone(),
            segment,
        };
        body.host.direct.lend(body.epoch, loan);
        Some(Lent { body, since_ns })
    }

    /// Waits for any write that is under way.
    pub async fn take_slots_back(&mut self, lent: Option<Lent>) {
        let Some(Lent { body, since_ns }) = lent else { return };
        let loan = loop {
            match body.host.direct.take_back(body.epoch) {
                Some(loan) => break loan,
                None => self.record.wakeup.notified().await,
            }
        };
        self.record.tally.set(loan.tally);
        self.count_lent_accesses(loan.accesses_left);
        for lent in loan.threads {
            let (written, LentThread { tid, slot, write, .. }) = (lent.written(), lent);
            let thread = self.threads.get_mut(&tid).expect("only the task changes the list of threads");
            self.record.add_used_away(written);
            thread.used_away += written;
            if let Some(call) = slot.posted.as_ref().filter(|call| call.began_ns > since_ns) {
                thread.entry.began_ns = Some(call.began_ns);
            }
            thread.slot = Some(slot);
            thread.note_posted_call();
            match write {
                Some(Write::Done { sequence, result }) => {
                    self.reply(tid, sequence, Outcome::Done { result, outputs: Default::default() }, Vec::new())
                }
                Some(Write::Returned(call)) => {
                    self.record.inbox.borrow_mut().push_front(Mail::News(body.epoch, News::Call(*call)))
                }
                Some(Write::UnderWay) | None => {}
            }
        }
    }

    /// The deputy thread has made this call.
    pub fn note_write(&mut self, tid: Pid, packet: &Packet, result: i64) {
        if result <= 0 || packet.as_write().is_none() {
            return;
        }
        let (job, descriptor) = (&self.job, packet.args()[0] as i32);
        let mut posted = self.threads.values().filter_map(|thread| thread.slot.as_ref()?.posted.as_ref());
        let could_close =
            job.shares_descriptors.get() || posted.any(|call| Affected::by(&call.packet).covers(descriptor));
        if let Ok(thread) = self.threads.at(tid)
            && let Some(slot) = &mut thread.slot
        {
            slot.written
                .note(descriptor, || (!could_close).then(|| job.duplicates.open(thread.group, tid, descriptor))?);
        }
    }

    pub fn close_duplicates(&mut self, affected: Affected) {
        if affected != Affected::None {
            self.threads.slots().for_each(|slot| slot.written.forget(affected));
        }
    }
}
