//! The job's [`Scheduler`], and the way to tell it news. `placement` carries out its orders.

use std::collections::HashMap;
use std::time::Duration;

use roam_faults::Bug;
use roam_os::locked::Locked;
use roam_protocol::local::{Advice, Destination, KeeperSpec};
use roam_protocol::{NodeId, Peer, Pid};
use roam_sched::job::{Mode, Order, Scheduler};
use tokio::sync::Notify;
use tokio::time::Instant;

pub struct Balancer {
    scheduler: Locked<Scheduler>,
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
        let scheduler = Locked::new(scheduler.as_stated(spec.options.memory_bytes, spec.options.max_cores));
        let (is_room_refused, addresses, home_jobs, has_news, is_calm) = Default::default();
        Self {
            scheduler,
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

    /// The same for a birth, an exec or an end. A script has thousands, which can wait for the next tick.
    pub fn tell_of(&self, pid: Pid, news: impl FnOnce(&mut Scheduler, Duration)) {
        self.consult(|scheduler, now| {
            news(scheduler, now);
            if !self.is_calm.get() || scheduler.is_held(pid) {
                self.has_news.notify_one();
            }
        });
    }

    pub fn consult<T>(&self, question: impl FnOnce(&mut Scheduler, Duration) -> T) -> T {
        question(&mut self.scheduler.borrow_mut(), self.started.elapsed())
    }

    /// Returns when it has been told something that cannot wait for its next tick.
    pub async fn news(&self) {
        self.has_news.notified().await;
    }

    pub fn decide(&self) -> Vec<Order> {
        let (orders, is_calm) = self.consult(|scheduler, now| (scheduler.poll(now), scheduler.is_calm()));
        self.is_calm.set(is_calm);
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
        self.tell(|scheduler, now| match advice {
            Advice::Outlook(outlook) => scheduler.advised(outlook),
            Advice::Prompt(place) => scheduler.prompted(place),
            Advice::Answer { place, host, grant } => {
                self.addresses.borrow_mut().extend(host.map(|host| (host.node.clone(), host)));
                if let (Destination::Home, Some(grant)) = (&place, &grant) {
                    self.home_jobs.set(grant.jobs);
                }
                scheduler.answered(now, place, grant);
            }
        });
    }
}
