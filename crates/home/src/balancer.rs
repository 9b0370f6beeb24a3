//! The job's [`Scheduler`], and the way to tell it news. `placement` carries out its orders.
//!
//! News that needs no answer is queued, and whoever next asks the scheduler something passes that on first. A question waits
//! for a decision that is under way, so the tasks that ask many first await the end of a long one.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use roam_faults::Bug;
use roam_os::locked::Locked;
use roam_protocol::local::{Advice, Destination, KeeperSpec};
use roam_protocol::{NodeId, Peer, Pid};
use roam_sched::job::{Mode, Order, Scheduler};
use tokio::sync::Notify;
use tokio::time::Instant;

type News = Box<dyn FnOnce(&mut Scheduler, Duration) + Send>;

pub struct Balancer {
    scheduler: Mutex<Scheduler>,
    queue: Mutex<Vec<News>>,
    /// A large job is being reviewed.
    is_reviewing: Locked<bool>,
    has_reviewed: Notify,
    /// The job's options say where its processes should be, so the scheduler holds none of them.
    pub is_directed: bool,
    /// While such a job can get no room, its newborns run instead of waiting for the next refusal.
    pub is_room_refused: Locked<bool>,
    /// The hosts that have answered the job's claims.
    addresses: Locked<HashMap<NodeId, Peer>>,
    /// As home last told.
    home_jobs: Locked<u32>,
    started: Instant,
    has_news: Notify,
    /// As of its last decision: see `Scheduler::is_calm`.
    is_calm: Locked<bool>,
}

impl Balancer {
    pub fn new(spec: &KeeperSpec) -> Self {
        let is_directed = spec.options.on.is_some() || spec.options.shuffle_ms.is_some();
        let mode = match () {
            () if is_directed => Mode::Directed,
            () if !spec.automatic || Bug::NeverSpread.is_planted() => Mode::Manual,
            () if Bug::AtBirthOnly.is_planted() => Mode::AtBirth,
            () => Mode::Automatic,
        };
        let scheduler = Scheduler::new(Duration::ZERO, spec.root, mode, spec.slots, spec.free_bytes);
        let scheduler = Mutex::new(scheduler.as_stated(spec.options.memory_bytes, spec.options.max_cores));
        let (is_room_refused, addresses, home_jobs, has_news, is_calm) = Default::default();
        let (queue, is_reviewing, has_reviewed) = Default::default();
        Self {
            scheduler,
            queue,
            is_reviewing,
            has_reviewed,
            is_directed,
            is_room_refused,
            addresses,
            home_jobs,
            started: Instant::now(),
            has_news,
            is_calm,
        }
    }

    /// Tells the scheduler something. Its orders follow once the keeper has dealt with what else is ready.
    pub fn tell<T>(&self, news: impl FnOnce(&mut Scheduler, Duration) -> T) -> T {
        self.has_news.notify_one();
        self.consult(news)
    }

    /// The same for a birth or an exec. A script has thousands, which can wait for the next tick.
    pub fn tell_of(&self, pid: Pid, news: impl FnOnce(&mut Scheduler, Duration)) {
        let is_held = self.consult(|scheduler, now| {
            news(scheduler, now);
            scheduler.is_held(pid)
        });
        if is_held || !self.is_calm.get() {
            self.has_news.notify_one();
        }
    }

    pub fn tell_of_end(&self, pid: Pid, cpu: Duration) {
        self.queue(move |scheduler, now| scheduler.ended(now, pid, cpu));
        if !self.is_calm.get() {
            self.has_news.notify_one();
        }
    }

    /// For what can wait for the next decision.
    pub fn queue(&self, news: impl FnOnce(&mut Scheduler, Duration) + Send + 'static) {
        self.queue.lock().push(Box::new(news));
    }

    pub fn consult<T>(&self, question: impl FnOnce(&mut Scheduler, Duration) -> T) -> T {
        let mut scheduler = self.scheduler.lock();
        let (queue, now) = (std::mem::take(&mut *self.queue.lock()), self.started.elapsed());
        queue.into_iter().for_each(|news| news(&mut scheduler, now));
        question(&mut scheduler, now)
    }

    pub async fn end_of_long_review(&self) {
        let has_reviewed = self.has_reviewed.notified();
        if self.is_reviewing.get() {
            has_reviewed.await;
        }
    }

    /// Returns when it has been told something that cannot wait for its next tick.
    pub async fn news(&self) {
        self.has_news.notified().await;
    }

    pub fn review(&self) -> Vec<Order> {
        let orders = self.consult(|scheduler, now| {
            self.is_reviewing.set(!scheduler.review_gap().is_zero());
            let orders = scheduler.poll(now);
            self.is_calm.set(scheduler.is_calm());
            orders
        });
        self.is_reviewing.set(false);
        self.has_reviewed.notify_waiters();
        orders
    }

    pub fn address_of(&self, node: &NodeId) -> Option<Peer> {
        self.addresses.borrow().get(node).cloned()
    }

    /// The job's equal part of home's spare memory. It is for what fills too slowly for the other jobs to see it coming.
    pub fn part_of_spare_bytes(&self) -> u64 {
        self.consult(|scheduler, _| scheduler.spare_home_bytes()) / u64::from(self.home_jobs.get().max(1))
    }

    pub fn advise(&self, advice: Advice) {
        if let Advice::Answer { place, host, grant } = &advice {
            self.addresses.borrow_mut().extend(host.iter().map(|host| (host.node.clone(), host.clone())));
            if let (Destination::Home, Some(grant)) = (place, grant) {
                self.home_jobs.set(grant.jobs);
            }
        }
        self.queue(|scheduler, now| match advice {
            Advice::Outlook(outlook) => scheduler.advised(outlook),
            Advice::Prompt(place) => scheduler.prompted(place),
            Advice::Answer { place, grant, .. } => scheduler.answered(now, place, grant),
        });
        self.has_news.notify_one();
    }
}
