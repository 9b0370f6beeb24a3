//! What a link thread does once for all the links that were ready together (journal/passes.md).
//!
//! A desktop has few callers, so its messages seldom hold more than one call. Waking a writer, looking for changed files and reading
//! the clocks for each would cost more than the call. So links leave their writes here, and this task, which the runtime queues behind
//! all of them, deals with the lot.

use std::mem;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use roam_protocol::Epoch;
use roam_protocol::link::{Call, Request};
use tokio::sync::Notify;

use super::host::Host;
use super::shared::Shared;
use crate::calls::duplicate::Duplicate;

/// Its queues are bounded by each thread having one call at a time.
#[derive(Default)]
pub struct Passes {
    begun: Mutex<Vec<(Arc<Duplicate>, Write)>>,
    /// Without a result nothing has happened, and the deputy must make the call.
    done: Mutex<Vec<(Option<i64>, Write)>>,
    has_work: Notify,
}

struct Write {
    host: Arc<Host>,
    epoch: Epoch,
    call: Call,
}

impl Passes {
    pub fn add(&self, host: &Arc<Host>, writes: &mut Vec<(Arc<Duplicate>, Epoch, Call)>) {
        if writes.is_empty() {
            return;
        }
        host.outbox.promise(writes.len());
        let of_host = |(duplicate, epoch, call)| (duplicate, Write { host: host.clone(), epoch, call });
        self.begun.lock().extend(writes.drain(..).map(of_host));
        self.has_work.notify_one();
    }

    /// It never returns, since a process waits for its write even after its link has ended.
    pub async fn run(self: Arc<Self>, shared: Arc<Shared>) {
        let (mut done, mut answered) = (Vec::new(), Vec::new());
        loop {
            self.has_work.notified().await;
            self.wake_writers();
            mem::swap(&mut done, &mut self.done.lock());
            if done.is_empty() {
                continue;
            }
            let current = shared.changes.current();
            for (result, Write { host, epoch, call }) in done.drain(..) {
                host.outbox.redeem(1);
                host.direct.finish_write(epoch, call, result, current);
                // Its latest count is the one that matters.
                answered.pop_if(|(_, last)| Arc::ptr_eq(last, &host));
                answered.push((host.outbox.count(), host));
            }
            let stamp = shared.stamp_and_catch_up(answered.iter().map(|(_, host)| &**host));
            answered.drain(..).for_each(|(count, host)| *host.ready_stamp.lock() = Some((count, stamp.clone())));
        }
    }

    fn wake_writers(self: &Arc<Self>) {
        let mut begun = self.begun.lock();
        while let Some(writer) = begun.first().map(|(duplicate, _)| duplicate.writer.clone()) {
            let batch: Vec<_> = begun.extract_if(.., |(other, _)| Arc::ptr_eq(&other.writer, &writer)).collect();
            let passes = self.clone();
            writer.run(move |is_able| passes.write(batch, is_able));
        }
    }

    /// On a writer thread. Each duplicate is let go of before its process can be told that its write is over.
    fn write(&self, batch: Vec<(Arc<Duplicate>, Write)>, is_able: bool) {
        let now = Instant::now();
        let write = |(duplicate, write): (Arc<Duplicate>, Write)| match &write.call.request {
            Request::Packet(packet) if is_able => (duplicate.write(write.call.tid, packet, now), write),
            _ => (None, write),
        };
        let mut done: Vec<_> = batch.into_iter().map(write).collect();
        self.done.lock().append(&mut done);
        self.has_work.notify_one();
    }
}
