//! Getting every process and image off a host that is about to be switched off.
//!
//! A draining host waits until there is a core elsewhere. This one cannot, so any place with the memory will do, whatever
//! the job's options say.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use roam_os::locked::Locked;
use roam_protocol::link::{News, Step, ToHost};
use roam_protocol::{NodeId, Pid};
use tokio::sync::{Mutex, Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use super::holders;
use crate::hosts;
use crate::job::Job;
use crate::record::{Mail, MoveOrder, Record};

/// The policy gets this long to find idle cores for them.
const GRACE: Duration = Duration::from_secs(1);
/// A move that it has ordered is awaited for a little longer than a connection takes to fail.
const POLICY_PATIENCE: Duration = Duration::from_secs(10);
const POLICY_CHECK: Duration = Duration::from_millis(50);
/// Home's daemon may be down.
const ROOM_PATIENCE: Duration = Duration::from_secs(10);
const MOVES_AT_ONCE: usize = 2;

#[derive(Default)]
pub struct Evacuation {
    hosts: Locked<HashSet<NodeId>>,
    /// Those from which a guest has failed to reach another host. The others try home first.
    dead_ends: Locked<HashSet<NodeId>>,
    followed: Locked<HashSet<(Pid, NodeId)>>,
    /// Processes come home one at a time, so that each sees what the last has taken.
    way_home: Mutex<()>,
}

impl Evacuation {
    /// A host repeats its last call, so whatever fails here is tried again.
    pub async fn run(job: Arc<Job>) {
        let (evacuation, mut last_calls) = (Arc::<Self>::default(), job.last_calls.subscribe());
        loop {
            // A replay under home's own runner shares home's fate.
            if let Ok(host) = last_calls.recv().await
                && host != *job.home()
                && evacuation.hosts.borrow_mut().insert(host.clone())
            {
                tokio::task::spawn_local(evacuation.clone().clear(job.clone(), host));
            }
        }
    }

    async fn clear(self: Arc<Self>, job: Arc<Job>, host: NodeId) {
        let rescue_all = async {
            sleep(GRACE).await;
            let is_there = |record: &Arc<Record>| record.host().as_ref() == Some(&host);
            let mut guests: Vec<_> = job.processes.all().into_iter().filter(is_there).collect();
            // The largest are the hardest to place, and take along all that their families have in common.
            guests.sort_by_cached_key(|record| Reverse(record.resident_bytes()));
            let turns = Semaphore::new(MOVES_AT_ONCE);
            join_all(guests.iter().map(|record| self.rescue(&job, &host, record, &turns))).await;
            if !job.processes.all().iter().any(is_there) {
                self.dead_ends.borrow_mut().remove(&host);
                self.followed.borrow_mut().clear();
            }
            self.rescue_images(&job, &host).await;
        };
        let watch = async {
            loop {
                self.watch_moves(&job, &host);
                sleep(GRACE).await;
            }
        };
        tokio::select! {
            () = rescue_all => {}
            () = watch => {}
        }
        self.hosts.borrow_mut().remove(&host);
    }

    /// Calls off the moves to the host, and has it wait for the others. Its guests may be in line behind another host's.
    fn watch_moves(&self, job: &Job, host: &NodeId) {
        job.hosts.borrow().get(host).inspect(|link| link.holder.set_draining(true));
        let records = job.processes.all();
        for record in &records {
            if let Some(next) = record.next().filter(|next| next.node() == host) {
                let failure = Step::Failed(format!("{host} is shutting down"));
                record.post(Mail::News(next.epoch, News::Step(next.epoch, failure)));
            }
        }
        let is_leaving = |record: &Arc<Record>| {
            let is_moving = record.copies.borrow().moving().is_some();
            is_moving && record.host().is_some_and(|from| self.hosts.borrow().contains(&from))
        };
        if records.iter().any(is_leaving) {
            ask_to_wait(job, host);
        }
    }

    /// A search that fails at once gives no sign, so a shutdown does not wait for what fits nowhere.
    async fn with_hosts_waiting<T>(&self, job: &Job, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        loop {
            if let Ok(outcome) = timeout(GRACE / 2, &mut step).await {
                return outcome;
            }
            let waiting = self.hosts.borrow().clone();
            waiting.iter().for_each(|host| ask_to_wait(job, host));
        }
    }

    /// Those of processes that are being replayed go first, since no new image can take their place.
    async fn rescue_images(&self, job: &Arc<Job>, host: &NodeId) {
        let mut records = job.processes.all();
        records.sort_by_cached_key(|record| !record.is_recovering());
        for record in records {
            let Some(stored) = record.stored.borrow().upgrade() else { continue };
            if let Err(error) = self.with_hosts_waiting(job, holders::replace(job, &record, &stored, host)).await {
                tracing::info!(pid = %record.pid, "its image could not leave {host}: {error:#}");
            }
        }
    }

    /// The host of its largest parent, child or sibling elsewhere, unless it has tried that one.
    fn follow_relatives(&self, job: &Job, record: &Record) -> Option<NodeId> {
        let is_related = |other: &Arc<Record>| {
            [Some(record.pid), record.parent].contains(&other.parent) || record.parent == Some(other.pid)
        };
        let is_safe = |other: &Arc<Record>| other.host().is_some_and(|node| !self.hosts.borrow().contains(&node));
        let relatives = job.processes.all().into_iter().filter(is_related).filter(is_safe);
        let node = relatives.max_by_key(|other| other.resident_bytes())?.host()?;
        self.followed.borrow_mut().insert((record.pid, node.clone())).then_some(node)
    }

    async fn rescue(&self, job: &Arc<Job>, host: &NodeId, record: &Arc<Record>, turns: &Semaphore) {
        let is_to_move = || job.balancer.consult(|scheduler, _| scheduler.is_to_move(record.pid));
        let is_stranded = || job.processes.has(record) && record.host().as_ref() == Some(host) && !is_to_move();
        let note_failure = || is_stranded() && self.dead_ends.borrow_mut().insert(host.clone());
        let moves = async |to| {
            let (asker, outcome) = oneshot::channel();
            let reason = MoveOrder::FOR_SHUTDOWN.to_owned();
            record.post(Mail::Move(MoveOrder { to: Ok(to), reason, asker: Some(asker) }));
            // A move begins only when the process is out of its call, which may be waiting for a server at home.
            let _ = self.with_hosts_waiting(job, outcome).await;
        };
        let goes_home = async || {
            let _turn = self.way_home.lock().await;
            if is_stranded()
                && record.resident_bytes() < job.balancer.consult(|scheduler, _| scheduler.spare_home_bytes())
            {
                moves(None).await;
            }
        };
        if is_to_move() {
            let policy = async {
                while is_to_move() {
                    sleep(POLICY_CHECK).await;
                }
            };
            let _ = self.with_hosts_waiting(job, timeout(POLICY_PATIENCE, policy)).await;
            note_failure();
        }
        let _turn = turns.acquire().await;
        if is_stranded() && self.dead_ends.borrow().contains(host) {
            goes_home().await;
        }
        let room = async {
            match hosts::reserve(job, None, Some(host.clone()), record.resident_bytes()).await {
                // It may share nearly all with relatives that have gone ahead. Their host asks for the rest as it arrives.
                Err(_) if let Some(node) = self.follow_relatives(job, record) => {
                    hosts::reserve(job, Some(node), None, 0).await
                }
                room => room,
            }
        };
        if is_stranded()
            && let Ok(Ok(to)) = self.with_hosts_waiting(job, timeout(ROOM_PATIENCE, room)).await
            && is_stranded()
        {
            moves(Some(to)).await;
        }
        if is_stranded() {
            note_failure();
            goes_home().await;
        }
    }
}

fn ask_to_wait(job: &Job, host: &NodeId) {
    job.hosts.borrow().get(host).inspect(|link| link.outbox.send(ToHost::Evacuating));
}
