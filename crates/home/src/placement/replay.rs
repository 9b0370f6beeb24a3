//! Where a replay is made: on a host that is open to guests, or else at home. It waits for as long as neither has room.

use std::rc::Rc;
use std::time::Duration;

use roam_protocol::listing::EventKind;
use roam_protocol::local::Wish;
use roam_protocol::{NodeId, Pid};
use tokio::time::{Instant, sleep};

use crate::hosts;
use crate::job::Job;
use crate::link::ReservedHost;

/// After so many nodes have failed one replay, home is asked before the rest.
const MOST_HOSTS: u32 = 3;
/// Home is the last resort. With the pauses between them, so many failures there take half a minute.
const MOST_FAILURES_AT_HOME: u32 = 7;
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// Between two looks for room, and before a node that has failed is tried again.
const LONGEST_PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
/// The node that is wanted may have yet to free the memory of the last try.
const WANTED_TRIES: u32 = 4;

/// What has been learnt about nodes since the loss.
#[derive(Clone)]
pub struct Search {
    /// They have lost the process or failed its replay, so they are asked only when no other has had room for a while.
    avoid: Vec<NodeId>,
    failures: u32,
    failures_at_home: u32,
}

impl Search {
    pub fn after_loss_of(host: NodeId) -> Self {
        Self { avoid: vec![host], failures: 0, failures_at_home: 0 }
    }

    /// The replay could not go on there.
    pub fn avoid(&mut self, node: NodeId) {
        self.failures += 1;
        if !self.avoid.contains(&node) {
            self.avoid.push(node);
        }
    }

    /// Returns whether that was the last to be tried.
    pub fn add_failure_at_home(&mut self) -> bool {
        self.failures_at_home += 1;
        self.failures_at_home >= MOST_FAILURES_AT_HOME
    }

    pub fn has_tried_enough_hosts(&self) -> bool {
        self.failures >= MOST_HOSTS
    }

    /// Waits like a process that is held for memory: it has lost nothing, and its user is told and can end it.
    pub async fn run(self, job: &Rc<Job>, pid: Pid, wanted: Option<NodeId>, memory_bytes: u64) -> ReservedHost {
        let ask = async |node, avoid: &[NodeId]| {
            hosts::reserve_as(job, Wish { node, avoid: avoid.to_vec(), memory_bytes, yields_to_owner: true }).await
        };
        for _ in (0..WANTED_TRIES).filter(|_| wanted.is_some()) {
            match ask(wanted.clone(), &[]).await {
                Ok(host) => return host,
                Err(_) => sleep(FIRST_PAUSE).await,
            }
        }
        let forgiven = Instant::now() + (FIRST_PAUSE * 2u32.saturating_pow(self.failures)).min(LONGEST_PAUSES.1);
        let (mut pause, mut is_announced) = (FIRST_PAUSE, false);
        loop {
            let is_forgiven = Instant::now() >= forgiven;
            let avoid = if is_forgiven { &[] } else { &self.avoid[..] };
            let mut places = vec![None];
            if !avoid.contains(job.home()) {
                let is_first = is_forgiven || self.has_tried_enough_hosts();
                places.insert(usize::from(!is_first), Some(job.home().clone()));
            }
            let mut refusals = Vec::new();
            for place in places {
                match ask(place, avoid).await {
                    Ok(host) => return host,
                    Err(refusal) => refusals.push(format!("{refusal:#}")),
                }
            }
            if is_forgiven && !std::mem::replace(&mut is_announced, true) {
                let reason = format!("its replay waits for room: at home, {}", refusals.join("; "));
                job.announce(EventKind::Held, pid, Some(job.home().clone()), None, reason);
            }
            sleep(pause).await;
            pause = (2 * pause).min(LONGEST_PAUSES.0);
        }
    }
}
