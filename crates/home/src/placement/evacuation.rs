//! Getting every process off a host that is about to be switched off.
//!
//! A draining host waits until there is a core elsewhere. This one cannot, so any place with the memory will do, whatever
//! the job's options say.

use crate::hosts;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use roam_os::locked::Locked;
use roam_protocol::NodeId;
use roam_protocol::local::{Advice, Destination};
use roam_protocol::placement::Pressure;
use tokio::sync::{Mutex, oneshot};
use tokio::time::sleep;

use crate::job::Job;
use crate::record::{Mail, MoveOrder, Record};

/// The policy gets this long to find idle cores for them.
const GRACE: Duration = Duration::from_secs(1);
const MOVES_AT_ONCE: usize = 2;

#[derive(Default)]
pub struct Evacuation {
    hosts: Locked<HashSet<NodeId>>,
    /// Processes come home one at a time, so that each sees what the last has taken.
    way_home: Mutex<()>,
}

/// The host says the same in each answer, so whatever fails here is tried again.
impl Evacuation {
    pub fn handle(self: &Arc<Self>, job: &Arc<Job>, advice: &Advice) {
        if let Advice::Answer { place: Destination::Node(host), grant: Some(grant), .. } = advice
            && grant.pressure == Some(Pressure::Shutdown)
            && self.hosts.borrow_mut().insert(host.clone())
        {
            tokio::task::spawn_local(self.clone().clear(job.clone(), host.clone()));
        }
    }

    async fn clear(self: Arc<Self>, job: Arc<Job>, host: NodeId) {
        sleep(GRACE).await;
        let is_there = |record: &Arc<Record>| record.host().as_ref() == Some(&host);
        let mut guests: Vec<_> = job.processes.all().into_iter().filter(is_there).collect();
        // If time runs out, most have gone.
        guests.sort_by_key(|record| record.resident_bytes());
        stream::iter(guests).for_each_concurrent(MOVES_AT_ONCE, |record| self.rescue(&job, &host, record)).await;
        self.hosts.borrow_mut().remove(&host);
    }

    async fn rescue(&self, job: &Arc<Job>, host: &NodeId, record: Arc<Record>) {
        let is_stranded = || {
            job.processes.has(&record)
                && record.host().as_ref() == Some(host)
                && !job.balancer.consult(|scheduler, _| scheduler.is_to_move(record.pid))
        };
        let moves = async |to| {
            let (asker, outcome) = oneshot::channel();
            let reason = "its host was shutting down".to_owned();
            record.post(Mail::Move(MoveOrder { to: Ok(to), reason, asker: Some(asker) }));
            let _ = outcome.await;
        };
        if is_stranded()
            && let Ok(to) = hosts::reserve(job, None, Some(host.clone()), record.resident_bytes()).await
            && is_stranded()
        {
            moves(Some(to)).await;
        }
        if is_stranded() {
            let _turn = self.way_home.lock().await;
            if is_stranded()
                && record.resident_bytes() < job.balancer.consult(|scheduler, _| scheduler.spare_home_bytes())
            {
                moves(None).await;
            }
        }
    }
}
