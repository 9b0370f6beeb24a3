//! Getting every process off a host that is about to be switched off.
//!
//! A draining host waits until there is a core elsewhere. This one cannot, so any place with the memory will do, whatever
//! the job's options say.

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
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
    hosts: RefCell<HashSet<NodeId>>,
    /// Processes come home one at a time, so that each sees what the last has taken.
    way_home: Mutex<()>,
}

/// The host says the same in each answer, so whatever fails here is tried again.
pub fn heed(job: &Rc<Job>, advice: &Advice) {
    if let Advice::Answer { place: Destination::Node(host), grant: Some(grant), .. } = advice
        && grant.pressure == Some(Pressure::Shutdown)
        && job.evacuation.hosts.borrow_mut().insert(host.clone())
    {
        tokio::task::spawn_local(clear(job.clone(), host.clone()));
    }
}

async fn clear(job: Rc<Job>, host: NodeId) {
    sleep(GRACE).await;
    let is_there = |record: &&Rc<Record>| record.host().as_ref() == Some(&host);
    let mut guests: Vec<_> = job.processes.borrow().values().filter(is_there).cloned().collect();
    // If time runs out, most have gone.
    guests.sort_by_key(|record| record.resident_bytes());
    stream::iter(guests).for_each_concurrent(MOVES_AT_ONCE, |record| rescue(&job, &host, record)).await;
    job.evacuation.hosts.borrow_mut().remove(&host);
}

async fn rescue(job: &Rc<Job>, host: &NodeId, record: Rc<Record>) {
    let is_stranded = || {
        job.record(record.pid).is_some_and(|listed| Rc::ptr_eq(&listed, &record))
            && record.host().as_ref() == Some(host)
            && !job.balancer.consult(|scheduler, _| scheduler.is_to_move(record.pid))
    };
    let moves = async |seat| {
        let (asker, outcome) = oneshot::channel();
        let reason = "its host was shutting down".to_owned();
        record.post(Mail::Move(MoveOrder { seat: Ok(seat), reason, asker: Some(asker) }));
        let _ = outcome.await;
    };
    if is_stranded()
        && let Ok(seat) = job.seat(None, Some(host.clone()), record.resident_bytes()).await
        && is_stranded()
    {
        moves(Some(seat)).await;
    }
    if is_stranded() {
        let _turn = job.evacuation.way_home.lock().await;
        if is_stranded() && record.resident_bytes() < job.balancer.consult(|scheduler, _| scheduler.spare_home_bytes())
        {
            moves(None).await;
        }
    }
}
