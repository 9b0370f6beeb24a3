//! Which hosts a home asks for room. It never has more requests open than its jobs can use, so old news costs a
//! refusal and nothing else.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use super::home::{Home, Job};
use super::shares::{Share, Shares};
use super::{Board, Step};
use crate::listing::NodeState;
use crate::placement::{Ask, Claim, Refusal, Report, Shortfall};
use crate::{JobKey, NodeId};

/// News younger than this is an invitation, or as good as one.
const FRESH: Duration = Duration::from_millis(300);
/// A request that is open for longer no longer keeps the job from asking elsewhere.
const OVERDUE: Duration = Duration::from_secs(1);
/// How long a host is left alone after a refusal that its report does not explain, and after a failure.
const SHORT_REST: Duration = Duration::from_millis(100);
const LONG_REST: Duration = Duration::from_secs(5);
/// A job that lacks its share first waits this long for cores to fall idle. Then it claims what it lacks, and waits as
/// long again for the news of that to spread.
const ROUND: Duration = Duration::from_secs(2);
/// It puts up with this fraction less than its share, since a claim stops someone's process.
const TOLERANCE: f32 = 0.1;
const CLAIMS_AT_ONCE: u32 = 8;
const MISSES_PER_ROUND: u32 = 64;
/// A host that has lost processes is the last choice until it has lost none for this long. It cannot be shunned
/// altogether, since no work may wait for long beside an idle node.
const GRUDGE: Duration = Duration::from_secs(3600);

pub(super) struct Seeker {
    node: NodeId,
    /// Gives each home its own order of hosts, so that homes neither collide nor scatter.
    salt: u64,
    open: Vec<Open>,
    /// Hosts that are not to be asked until a time: for anything, and for a core that is in use.
    resting: BTreeMap<NodeId, Duration>,
    unyielding: BTreeMap<NodeId, Duration>,
    /// How often each has lost processes, and when that is forgiven.
    losses: BTreeMap<NodeId, (u32, Duration)>,
}

struct Open {
    host: NodeId,
    ask: Ask,
    since: Duration,
}

impl Seeker {
    pub fn new(node: NodeId, salt: u64) -> Seeker {
        Seeker {
            node,
            salt,
            open: Vec::new(),
            resting: BTreeMap::new(),
            unyielding: BTreeMap::new(),
            losses: BTreeMap::new(),
        }
    }

    pub fn seek(&mut self, now: Duration, home: &mut Home, board: &Board, shares: &Shares, steps: &mut Vec<Step>) {
        self.resting.retain(|_, until| now < *until);
        self.unyielding.retain(|_, until| now < *until);
        self.losses.retain(|_, (_, until)| now < *until);
        let mut jobs: Vec<_> =
            home.jobs.iter_mut().map(|(key, job)| (*key, job, shares.of_job(&self.node, *key))).collect();
        jobs.sort_by(|(_, _, one), (_, _, other)| one.excess().total_cmp(&other.excess()));
        for (key, job, share) in jobs {
            job.asking =
                self.open.iter().filter(|open| open.ask.key == key && now < open.since + OVERDUE).count() as u32;
            plan_round(now, job, share);
            if job.need.waiting == 0 {
                continue;
            }
            // A job that has too much leaves a newly idle core to the poorer ones, who will be invited next.
            let defers = shares.hungry().any(|(home, _, other)| *home != self.node && share.should_yield_to(other));
            let first = self.open.len();
            self.ask_idle_hosts(now, key, job, board, defers);
            self.claim_share(now, key, job, board);
            self.crowd(now, key, job);
            steps.extend(self.open[first..].iter().map(|open| Step::Ask { host: open.host.clone(), ask: open.ask }));
        }
    }

    pub fn answered(&mut self, now: Duration, home: &mut Home, host: &NodeId, ask: Ask, outcome: Result<(), &Refusal>) {
        if let Some(index) = self.open.iter().position(|open| open.host == *host && open.ask == ask) {
            self.open.remove(index);
        }
        match (outcome, ask.claim) {
            (Ok(()), _) | (Err(Refusal::Busy), Claim::Spare) => {}
            (Err(Refusal::Failed(_)), _) => self.avoid(now, host),
            (Err(_), Claim::Spare) => self.rest(now, host),
            (Err(_), _) => drop(self.unyielding.insert(host.clone(), now + LONG_REST)),
        }
        if let Some(job) = home.jobs.get_mut(&ask.key) {
            job.offers += u64::from(outcome.is_ok());
            if outcome.is_ok() {
                job.claims = job.claims.saturating_sub(1);
            } else if ask.claim == Claim::Share {
                job.misses += 1;
            }
        }
    }

    pub fn rest(&mut self, now: Duration, host: &NodeId) {
        self.resting.entry(host.clone()).or_insert(now + SHORT_REST);
    }

    pub fn avoid(&mut self, now: Duration, host: &NodeId) {
        self.resting.insert(host.clone(), now + LONG_REST);
    }

    pub fn lost(&mut self, now: Duration, host: &NodeId) {
        self.losses.insert(host.clone(), (self.losses_at(host).saturating_add(1), now + GRUDGE));
    }

    fn ask_idle_hosts(&mut self, now: Duration, key: JobKey, job: &mut Job, board: &Board, defers: bool) {
        let is_fresh = |heard: Duration| now < heard + FRESH;
        let is_idle = |(report, heard): &(&Report, Duration)| {
            report.spare_cores > 0 && self.may_ask(report) && !(defers && is_fresh(*heard))
        };
        let mut hosts: Vec<_> = board.reports().filter(is_idle).collect();
        let any_is_idle = !hosts.is_empty();
        hosts.retain(|(report, _)| board.may_fit(report));
        let any_fits = hosts.iter().any(|(report, _)| memory_to_ask(job, report).is_some());
        let shortfall = if hosts.is_empty() { Shortfall::Cpu } else { Shortfall::Memory };
        job.shortfall = (any_is_idle && !any_fits).then_some(shortfall);
        hosts.sort_by_cached_key(|(report, heard)| {
            // A guest that seems to sleep may only be loading its libraries.
            let is_occupied = report.guests >= report.slots;
            (
                held_on(job, report).is_none(),
                self.losses_at(&report.node),
                is_occupied,
                !is_fresh(*heard),
                self.rank(report),
            )
        });
        for (report, _) in hosts {
            let Some(memory_bytes) = memory_to_ask(job, report) else { continue };
            let asked = self.open_at(&report.node);
            let fitting = (report.free_memory_bytes / memory_bytes.max(1)).min(report.spare_cores.into()) as u32;
            // Going on in place needs no move, and so no room on the link.
            let in_place = u32::from(held_on(job, report).is_some() && asked == 0 && job.unseen() == 0);
            for _ in 0..fitting.saturating_sub(asked).min(unasked(job).max(in_place)) {
                self.ask(now, job, &report.node, Ask { key, memory_bytes, claim: Claim::Spare });
            }
        }
    }

    fn claim_share(&mut self, now: Duration, key: JobKey, job: &mut Job, board: &Board) {
        let count = job.claims.min(CLAIMS_AT_ONCE).saturating_sub(job.asking).min(unasked(job));
        if count == 0 || job.misses >= MISSES_PER_ROUND {
            return;
        }
        let may_yield = |report: &&Report| {
            self.may_ask(report) && !self.unyielding.contains_key(&report.node) && self.open_at(&report.node) == 0
        };
        let mut hosts: Vec<&Report> = board
            .reports()
            .map(|(report, _)| report)
            .filter(|report| board.may_fit(report))
            .filter(may_yield)
            .collect();
        // Each round goes through the hosts in another order.
        let round = job.next_round.unwrap_or_default().as_millis() as u64 | 1;
        hosts.sort_by_cached_key(|report| {
            (held_on(job, report).is_none(), self.losses_at(&report.node), self.rank(report).wrapping_mul(round))
        });
        let asks = hosts.into_iter().filter_map(|report| Some((&report.node, memory_to_ask(job, report)?)));
        for (host, memory_bytes) in asks.take(count as usize).collect::<Vec<_>>() {
            self.ask(now, job, host, Ask { key, memory_bytes, claim: Claim::Share });
        }
    }

    fn crowd(&mut self, now: Duration, key: JobKey, job: &mut Job) {
        let Some((claim, hosts)) = job.need.crowd.clone().filter(|_| job.asking + job.unseen() == 0) else { return };
        if let Some(host) =
            hosts.iter().find(|host| !self.resting.contains_key(host) && !self.unyielding.contains_key(host))
        {
            self.ask(now, job, host, Ask { key, memory_bytes: job.need.memory_bytes, claim });
        }
    }

    fn ask(&mut self, now: Duration, job: &mut Job, host: &NodeId, ask: Ask) {
        job.asking += 1;
        self.open.push(Open { host: host.clone(), ask, since: now });
    }

    fn may_ask(&self, report: &Report) -> bool {
        report.state == NodeState::Up && report.node != self.node && !self.resting.contains_key(&report.node)
    }

    fn open_at(&self, host: &NodeId) -> u32 {
        self.open.iter().filter(|open| open.host == *host).count() as u32
    }

    fn losses_at(&self, host: &NodeId) -> u32 {
        self.losses.get(host).map_or(0, |(count, _)| *count)
    }

    fn rank(&self, report: &Report) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.salt, &report.node).hash(&mut hasher);
        hasher.finish()
    }
}

fn plan_round(now: Duration, job: &mut Job, share: Share) {
    let lack = -share.excess();
    if job.need.waiting == 0 || lack < 1.0 {
        (job.next_round, job.claims) = (None, 0);
    } else if job.next_round.is_none_or(|due| now >= due) {
        let entitled = job.next_round.is_some() && lack >= share.fair * TOLERANCE;
        (job.next_round, job.claims, job.misses) = (Some(now + ROUND), if entitled { lack as u32 } else { 0 }, 0);
    }
}

fn unasked(job: &Job) -> u32 {
    job.need.wanted.saturating_sub(job.unseen() + job.asking)
}

fn held_on(job: &Job, report: &Report) -> Option<u64> {
    job.need.held_on.iter().find(|(host, _)| *host == report.node).map(|(_, bytes)| *bytes)
}

/// The memory to ask this host for, if it has enough for any of the job's waiting processes.
fn memory_to_ask(job: &Job, report: &Report) -> Option<u64> {
    let choices = held_on(job, report).into_iter().chain([job.need.memory_bytes, job.need.least_memory_bytes]);
    choices.into_iter().find(|&bytes| bytes < report.free_memory_bytes)
}
