//! Where a replay is made: on a host that is open to guests, or else at home. It waits for room that can come.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use roam_protocol::listing::EventKind;
use roam_protocol::local::{NoRoom, Wish};
use roam_protocol::{NodeId, Pid};
use tokio::time::{Instant, sleep};

use crate::hosts;
use crate::job::Job;
use crate::link::ReservedHost;
use crate::record::Record;

/// After so many nodes have failed one replay, home is asked before the rest.
const MOST_HOSTS: u32 = 3;
/// A node that has lacked something so many times is not asked again. With the pauses between them, that takes half a minute.
const MOST_TROUBLES: u32 = 7;
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// Between two looks for room, and before a node that has failed is tried again.
const LONGEST_PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(8));
/// When no node that is up could ever take the replay, the user is warned after this long. If the lost one could not take it
/// either, the process ends then.
const HOPELESS_WAIT: Duration = Duration::from_secs(20);
/// A replay that keeps less than the first part of its speed cannot go on where it is. With the second, it has no reason to leave.
const SPEEDS: (f32, f32) = (0.1, 0.8);
/// The node that is wanted may have yet to free the memory of the last try.
const WANTED_TRIES: u32 = 4;
/// A host that can make room for a paused replay does so within this.
const ROOM_PATIENCE: Duration = Duration::from_secs(3);

/// What has been learnt about nodes since the loss.
#[derive(Clone)]
pub struct Search {
    lost: NodeId,
    /// They have lost the process or failed its replay, so they are asked only when no other has had room for a while.
    avoid: Vec<NodeId>,
    failures: u32,
    troubles: HashMap<NodeId, u32>,
}

impl Search {
    pub fn after_loss_of(host: NodeId) -> Self {
        Self { lost: host.clone(), avoid: vec![host], failures: 0, troubles: HashMap::new() }
    }

    /// The replay could not go on there.
    pub fn avoid(&mut self, node: NodeId) {
        self.failures += 1;
        if !self.avoid.contains(&node) {
            self.avoid.push(node);
        }
    }

    /// The node lacked something that the replay needs. Returns whether that was its last try.
    pub fn add_trouble(&mut self, node: &NodeId) -> bool {
        let troubles = self.troubles.entry(node.clone()).or_default();
        *troubles += 1;
        *troubles >= MOST_TROUBLES
    }

    pub fn has_tried_enough_hosts(&self) -> bool {
        self.failures >= MOST_HOSTS
    }

    /// For a replay at home, where it shares the cores with the job's other processes. Placement takes it for one of
    /// those, and so does not move it. Returns when it had better begin again on this host.
    pub async fn leave_home(
        mut self,
        job: &Arc<Job>,
        record: &Record,
        logged_ns: u64,
        memory_bytes: u64,
    ) -> ReservedHost {
        self.avoid.retain(|node| *node != self.lost || self.troubles.contains_key(node));
        let used_ns = || record.live().map_or(0, |body| body.used(None).cpu_ns) as f32;
        loop {
            let (before_ns, began) = (used_ns(), Instant::now());
            sleep(LONGEST_PAUSES.0).await;
            let speed = (used_ns() - before_ns) / began.elapsed().as_nanos() as f32;
            let wish =
                Wish { node: None, avoid: self.avoid.clone(), memory_bytes, yields_to_owner: true, is_for_link: false };
            if self.is_worth_beginning_again(speed, used_ns() / logged_ns as f32)
                && let Ok(to) = hosts::reserve_as(job, wish).await
            {
                return to;
            }
        }
    }

    /// For a replay that runs at this part of its full speed, and has done that part of its work.
    pub fn is_worth_beginning_again(&self, speed: f32, done: f32) -> bool {
        speed < SPEEDS.0 || speed < SPEEDS.1.min(1.0 - done) && !self.has_tried_enough_hosts()
    }

    pub async fn run(
        self,
        job: &Arc<Job>,
        pid: Pid,
        wanted: Option<NodeId>,
        memory_bytes: u64,
    ) -> anyhow::Result<ReservedHost> {
        tokio::select! {
            found = self.await_room(job, pid, wanted, memory_bytes) => found,
            () = job.daemon.until_foreign() => bail!("its home has been restarted into another protocol, so it can get no host"),
        }
    }

    /// Waits like a process that is held for memory: it has lost nothing, and its user is told and can end it.
    async fn await_room(
        self,
        job: &Arc<Job>,
        pid: Pid,
        wanted: Option<NodeId>,
        memory_bytes: u64,
    ) -> anyhow::Result<ReservedHost> {
        let ask = async |node, avoid: &[NodeId]| {
            hosts::reserve_as(
                job,
                Wish { node, avoid: avoid.to_vec(), memory_bytes, yields_to_owner: true, is_for_link: false },
            )
            .await
        };
        for _ in (0..WANTED_TRIES).filter(|_| wanted.is_some()) {
            match ask(wanted.clone(), &[]).await {
                Ok(host) => return Ok(host),
                Err(_) => sleep(FIRST_PAUSE).await,
            }
        }
        let forgiven = Instant::now() + (FIRST_PAUSE * 2u32.saturating_pow(self.failures)).min(LONGEST_PAUSES.1);
        let spent = self.troubles.iter().filter(|(_, troubles)| **troubles >= MOST_TROUBLES);
        let spent: Vec<_> = spent.map(|(node, _)| node.clone()).collect();
        let (mut pause, mut is_announced, mut is_warned) = (FIRST_PAUSE, false, false);
        let (mut last_hope, mut last_hope_in_lost) = (forgiven, forgiven);
        loop {
            let is_forgiven = Instant::now() >= forgiven;
            let avoid = if is_forgiven { &spent } else { &self.avoid };
            let mut places = vec![None];
            if !avoid.contains(job.home()) {
                let is_first = is_forgiven || self.has_tried_enough_hosts() || job.links.outages().is_home_cut_off();
                places.insert(usize::from(!is_first), Some(job.home().clone()));
            }
            let mut refusals = Vec::new();
            for place in places {
                match ask(place, avoid).await {
                    Ok(host) => return Ok(host),
                    Err(refusal) => refusals.push(refusal),
                }
            }
            if !refusals.iter().all(is_hopeless) {
                last_hope = Instant::now().max(forgiven);
            } else if is_forgiven && !spent.contains(&self.lost) {
                // It may only be rebooting. Nothing is known of a node that is down, so its refusal is never hopeless.
                match ask(Some(self.lost.clone()), &[]).await {
                    Ok(host) => return Ok(host),
                    Err(refusal) if is_hopeless(&refusal) => {}
                    Err(_) => last_hope_in_lost = Instant::now(),
                }
            }
            let refusals = Vec::from_iter(refusals.iter().map(|refusal| format!("{refusal:#}"))).join("; ");
            if last_hope.max(last_hope_in_lost).elapsed() >= HOPELESS_WAIT {
                bail!("no node could ever take it: at home, {refusals}");
            } else if last_hope.elapsed() >= HOPELESS_WAIT && !std::mem::replace(&mut is_warned, true) {
                let reason = format!("its replay waits for a larger node than any that is up: at home, {refusals}");
                job.announce(EventKind::Held, pid, Some(job.home().clone()), None, reason);
                let words =
                    format!("waits for {}: no other node can recover process {pid}. See `roam events`.", self.lost);
                job.reports.terminal.warn(&job.processes, &words);
            } else if is_forgiven && !std::mem::replace(&mut is_announced, true) {
                let reason = format!("its replay waits for room: at home, {refusals}");
                job.announce(EventKind::Held, pid, Some(job.home().clone()), None, reason);
            }
            sleep(pause).await;
            pause = (2 * pause).min(LONGEST_PAUSES.0);
        }
    }
}

/// Returns when the replay has been paused for lack of memory for longer than it pays to wait.
pub async fn await_lack_of_room(record: &Record) {
    let mut last_run = Instant::now();
    while last_run.elapsed() < ROOM_PATIENCE {
        sleep(ROOM_PATIENCE / 3).await;
        if !record.live().is_some_and(|body| body.report.get().is_paused) {
            last_run = Instant::now();
        }
    }
}

fn is_hopeless(refusal: &anyhow::Error) -> bool {
    refusal.downcast_ref().is_some_and(|it: &NoRoom| it.is_hopeless)
}
