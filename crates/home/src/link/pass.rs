//! What a link thread does once for all the links that were ready together (journal/passes.md).
//!
//! A desktop has few callers, so its messages seldom hold more than one call. Waking a writer, looking for changed files and reading
//! the clocks for each would cost more than the call. So links leave their writes here, and this task, which the runtime queues behind
//! all of them, deals with the lot.
//!
//! In a *rush*, when dozens of bodies are calling, the thread also sleeps for a moment in each pass. By then writers and deputies have
//! mostly finished and more calls have come, and none of them has had to wake it (journal/rushes.md).

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roam_protocol::Epoch;
use roam_protocol::link::{Call, Request};
use tokio::sync::Notify;

use super::host::Host;
use super::shared::Shared;
use crate::calls::direct::Batch;
use crate::calls::duplicate::Duplicate;

/// It is a rush if so many bodies have called within this time. Fewer would lose more by the rests than home gains.
const RUSH_CALLERS: usize = 32;
const RUSH_TIME: Duration = Duration::from_millis(16);
const REST: Duration = Duration::from_micros(150);

/// Its queues are bounded by each thread having one call at a time.
#[derive(Default)]
pub struct Passes {
    begun: Mutex<Vec<(Arc<Duplicate>, Write)>>,
    /// Without a result nothing has happened, and the deputy must make the call.
    done: Mutex<Vec<(Option<i64>, Write)>>,
    /// The bodies whose deputies have been given a call in a rush, and will not ring for it.
    posted: Mutex<Vec<(Arc<Host>, Vec<Epoch>)>>,
    rush: Mutex<Rush>,
    has_work: Notify,
}

#[derive(Default)]
struct Rush {
    /// With the time of each one's first call.
    callers: Vec<(Epoch, Instant)>,
    until: Option<Instant>,
}

impl Rush {
    fn note_call(&mut self, caller: Epoch, now: Instant) {
        if self.callers.iter().all(|(known, _)| *known != caller) {
            self.callers.push((caller, now));
        }
        if self.callers.len() == RUSH_CALLERS {
            self.until = (now - self.callers[0].1 < RUSH_TIME).then_some(now + RUSH_TIME);
            self.callers.clear();
        }
    }

    fn is_on(&self, now: Instant) -> bool {
        crate::calls::direct::knob(1) > 0 && self.until.is_some_and(|until| now < until)
    }
}

struct Write {
    host: Arc<Host>,
    epoch: Epoch,
    call: Call,
}

impl Passes {
    pub fn add(&self, host: &Arc<Host>, Batch { writes, posted, holds_lock }: &mut Batch) {
        let (now, posted, mut rush) = (Instant::now(), mem::take(posted), self.rush.lock());
        writes.iter().map(|(_, epoch, _)| epoch).chain(&posted).for_each(|caller| rush.note_call(*caller, now));
        let is_rush = rush.is_on(now);
        drop(rush);
        let holds_lock = mem::take(holds_lock);
        match host.direct.poll_if_many(posted) {
            Some(posted) if is_rush => {
                self.posted.lock().push((host.clone(), posted));
                self.has_work.notify_one();
            }
            Some(posted) => {
                if holds_lock {
                    host.direct.spin_for_result(posted[0]);
                }
                host.direct.stop_polling(posted)
            }
            None => {}
        }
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
            let has_writes = !self.begun.lock().is_empty();
            self.wake_writers();
            let posted = mem::take(&mut *self.posted.lock());
            if (has_writes || !posted.is_empty()) && self.rush.lock().is_on(Instant::now()) {
                // No timer of the runtime's is this fine.
                std::thread::sleep(REST * crate::calls::direct::knob(1) as u32 / 150);
            }
            posted.into_iter().for_each(|(host, epochs)| host.direct.stop_polling(epochs));
            mem::swap(&mut done, &mut self.done.lock());
            if done.is_empty() {
                continue;
            }
            let current = shared.changes.current();
            for (result, Write { host, epoch, call }) in done.drain(..) {
                host.outbox.redeem(1);
                host.direct.finish_write(epoch, call, result, current);
                answered.push((host.outbox.count(), host));
            }
            let stamp = shared.stamp_and_catch_up(&answered[0].1);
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

#[cfg(test)]
mod tests {
    use super::*;

    fn is_rush(bodies: u32, gap: Duration) -> bool {
        let (mut rush, start) = (Rush::default(), Instant::now());
        (0..1000).for_each(|call| rush.note_call(Epoch((call % bodies).into()), start + gap * call));
        rush.is_on(start + gap * 1000)
    }

    #[test]
    fn only_many_bodies_that_call_often_make_a_rush() {
        assert!(is_rush(100, Duration::from_micros(100)));
        assert!(!is_rush(8, Duration::from_micros(10)));
        assert!(!is_rush(100, Duration::from_millis(1)));
    }
}
