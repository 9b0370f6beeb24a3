//! Getting every process off a host that is about to be switched off.
//!
//! A draining host waits until there is a core elsewhere. This one cannot, so any place with the memory will do, whatever
//! the job's options say.

use crate::hosts;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use roam_os::locked::Locked;
use roam_protocol::NodeId;
use roam_protocol::link::{News, Step, ToHost};
use tokio::sync::{Mutex, Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use crate::job::Job;
use crate::record::{Mail, MoveOrder, Record};

/// The policy gets this long to find idle cores for them.
const GRACE: Duration = Duration::from_secs(1);
/// A move that it has ordered is awaited for a little longer than a connection takes to fail.
const POLICY_PATIENCE: Duration = Duration::from_secs(10);
const POLICY_CHECK: Duration = Duration::from_millis(50);
/// Half of what the host waits for a sign of progress. Home's daemon may be down.
const ROOM_PATIENCE: Duration = Duration::from_secs(10);
const MOVES_AT_ONCE: usize = 2;

#[derive(Default)]
pub struct Evacuation {
    hosts: Locked<HashSet<NodeId>>,
    /// Those from which a guest has failed to reach another host. The others try home first.
    dead_ends: Locked<HashSet<NodeId>>,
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
            // If time runs out, most have gone.
            guests.sort_by_key(|record| record.resident_bytes());
            let turns = Semaphore::new(MOVES_AT_ONCE);
            join_all(guests.iter().map(|record| self.rescue(&job, &host, record, &turns))).await;
            if !job.processes.all().iter().any(is_there) {
                self.dead_ends.borrow_mut().remove(&host);
            }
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

    async fn rescue(&self, job: &Arc<Job>, host: &NodeId, record: &Arc<Record>, turns: &Semaphore) {
        let is_to_move = || job.balancer.consult(|scheduler, _| scheduler.is_to_move(record.pid));
        let is_stranded = || job.processes.has(record) && record.host().as_ref() == Some(host) && !is_to_move();
        let note_failure = || is_stranded() && self.dead_ends.borrow_mut().insert(host.clone());
        let moves = async |to| {
            let (asker, mut outcome) = oneshot::channel();
            let reason = "its host was shutting down".to_owned();
            record.post(Mail::Move(MoveOrder { to: Ok(to), reason, asker: Some(asker) }));
            // A move begins only when the process is out of its call, which may be waiting for a server at home.
            while timeout(GRACE / 2, &mut outcome).await.is_err() {
                let waiting = self.hosts.borrow().clone();
                waiting.iter().for_each(|host| ask_to_wait(job, host));
            }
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
            let _ = timeout(POLICY_PATIENCE, policy).await;
            note_failure();
        }
        let _turn = turns.acquire().await;
        if is_stranded() && self.dead_ends.borrow().contains(host) {
            goes_home().await;
        }
        if is_stranded()
            && let Ok(Ok(to)) =
                timeout(ROOM_PATIENCE, hosts::reserve(job, None, Some(host.clone()), record.resident_bytes())).await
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
