//! The jobs whose home this node is: what they need, and what they are told of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use roam_protocol::listing::NodeState;
use roam_protocol::placement::{Demand, Need, Outlook, Report, Shortfall, Vacancy, WorkLeft};
use roam_protocol::{JobKey, NodeId};

use super::debts::Debts;
use super::shares::Shares;
use super::{PeerReports, Step, coarse, leading_bits};
use crate::{RENEWAL, divide};

/// A report has room for this many researchers. The others' jobs get only spare cores.
const MOST_DEMANDS: usize = 12;
/// A job asks these before it hears of more.
const MOST_VACANCIES: usize = 64;
/// Advice takes a look at every node, and each answer to a claim is news. So it pauses for a millisecond for this many nodes.
const NODES_PER_MILLISECOND: u64 = 100;
/// How long a host is left alone after it could not be reached.
const AVOIDED_FOR: Duration = Duration::from_secs(5);
/// A host that has lost processes is the last choice until it has lost none for this long. It cannot be avoided
/// altogether, since no work may wait for long beside an idle node.
const LOSS_REMEMBERED_FOR: Duration = Duration::from_secs(3600);

pub(super) struct Jobs {
    node: NodeId,
    /// Gives each home its own order of hosts, so that homes neither collide nor scatter.
    salt: u64,
    jobs: BTreeMap<JobKey, Job>,
    debts: Debts,
    /// What their workers have used here since it was last taken.
    workers_cpu: Duration,
    next_advice: Duration,
    avoided: BTreeMap<NodeId, Duration>,
    /// How often each host has lost processes, and when that is forgotten.
    losses: BTreeMap<NodeId, (u32, Duration)>,
}

struct Job {
    user: u32,
    need: Need,
    /// Those on which it has a claim. They have its files already.
    hosts: BTreeSet<NodeId>,
    /// The only ones that it may use, unless it may use all.
    allowed: Option<BTreeSet<NodeId>>,
    told: Option<(Outlook, Duration)>,
}

impl Jobs {
    pub fn new(node: NodeId, salt: u64) -> Jobs {
        let (jobs, debts, workers_cpu, next_advice, avoided, losses) = Default::default();
        Jobs { node, salt, jobs, debts, workers_cpu, next_advice, avoided, losses }
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn set_need(&mut self, key: JobKey, user: &str, need: Need) {
        // FNV-1a, since all nodes must agree and the standard hasher may change between releases.
        let user = user.bytes().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
        let job = self.jobs.entry(key).or_insert(Job { user, need, hosts: BTreeSet::new(), allowed: None, told: None });
        // Its name may have been found only now.
        job.user = user;
        self.workers_cpu += need.home_cpu.saturating_sub(std::mem::replace(&mut job.need, need).home_cpu);
    }

    pub fn restrict(&mut self, key: JobKey, hosts: &BTreeSet<NodeId>) {
        self.jobs.get_mut(&key).map(|job| job.allowed.get_or_insert_with(|| hosts.clone()));
    }

    pub fn set_claiming(&mut self, key: JobKey, host: &NodeId, has_claim: bool) {
        if let Some(job) = self.jobs.get_mut(&key) {
            _ = if has_claim { job.hosts.insert(host.clone()) } else { job.hosts.remove(host) };
        }
    }

    /// Returns the nodes on which it still had claims.
    pub fn remove(&mut self, key: JobKey) -> BTreeSet<NodeId> {
        self.jobs.remove(&key).inspect(|job| self.debts.end_job(job.user)).map(|job| job.hosts).unwrap_or_default()
    }

    pub fn take_workers_cpu(&mut self) -> Duration {
        std::mem::take(&mut self.workers_cpu)
    }

    pub fn avoid(&mut self, now: Duration, host: &NodeId) {
        self.avoided.insert(host.clone(), now + AVOIDED_FOR);
    }

    pub fn lost(&mut self, now: Duration, host: &NodeId) {
        self.losses.insert(host.clone(), (self.losses_at(host).saturating_add(1), now + LOSS_REMEMBERED_FOR));
    }

    pub fn count_debts(&mut self, interval: Duration, shares: &Shares) {
        let mut users = BTreeMap::new();
        for Job { user, need, .. } in self.jobs.values() {
            users.entry(*user).or_insert_with(|| (0, shares.of_user(&self.node, *user))).0 += need.cores;
        }
        self.debts.tick(interval, &users);
    }

    pub fn cores_and_waiting(&self) -> (u32, u32) {
        self.jobs.values().fold((0, 0), |(cores, waiting), job| (cores + job.need.cores, waiting + job.need.waiting))
    }

    pub fn demands(&self) -> Vec<Demand> {
        let mut by_user: BTreeMap<u32, Demand> = BTreeMap::new();
        for Job { user, need, .. } in self.jobs.values().filter(|job| job.need.cores > 0 || job.need.waiting > 0) {
            let sum = by_user.entry(*user).or_insert(Demand { user: *user, work: WorkLeft::NONE, ..Demand::default() });
            sum.work = sum.work.and(need.work);
            (sum.cores, sum.waiting) = (sum.cores + need.cores, sum.waiting + need.waiting);
        }
        let mut demands: Vec<Demand> = by_user.into_values().collect();
        for demand in &mut demands {
            self.debts.apply(demand);
            // Only a short queue's exact length matters to anyone.
            demand.waiting = coarse(demand.waiting.into()) as u32;
            demand.work.seconds = leading_bits(demand.work.seconds.into(), 4) as u32;
        }
        demands.sort_by_key(|demand| std::cmp::Reverse(demand.cores + demand.waiting));
        demands.truncate(MOST_DEMANDS);
        demands
    }

    /// Tells each job what has changed for it. One that is waiting hears again after a while, and so asks again.
    pub fn advise(&mut self, now: Duration, peer_reports: &PeerReports, shares: &Shares, steps: &mut Vec<Step>) {
        if now < self.next_advice {
            return;
        }
        self.next_advice = now + Duration::from_millis(peer_reports.all().len() as u64 / NODES_PER_MILLISECOND);
        self.avoided.retain(|_, until| now < *until);
        self.losses.retain(|_, (_, until)| now < *until);
        let is_open = |report: &&Report| report.node != self.node && report.state == NodeState::Up;
        let is_needed = self.jobs.values().any(|job| job.need.waiting > 0);
        let mut hosts: Vec<&Report> =
            peer_reports.all().map(|(report, _)| report).take_while(|_| is_needed).filter(is_open).collect();
        hosts.sort_by_key(|report| report.slots);
        let host_cores = hosts.get(hosts.len() / 2).map_or(0, |report| report.slots);
        hosts.retain(|report| {
            (report.spare_cores > 0 || report.borrowed_cores > 0) && !self.avoided.contains_key(&report.node)
        });

        for (key, share) in self.divide_shares(shares) {
            let lends = shares.of_user(&self.node, self.jobs[&key].user).is_lent();
            let outlook =
                Outlook { share, lends, host_cores, ..self.vacancies(&self.jobs[&key], share, &hosts, peer_reports) };
            let Some(job) = self.jobs.get_mut(&key) else { continue };
            let is_stale = |at: Duration| !outlook.vacancies.is_empty() && now >= at + RENEWAL / 4;
            if job.told.as_ref().is_none_or(|(told, at)| *told != outlook || is_stale(*at)) {
                job.told = Some((outlook.clone(), now));
                steps.push(Step::Advise(key, outlook));
            }
        }
    }

    /// Divides each researcher's share among their jobs here, in whole cores. Nobody's share is less than one.
    fn divide_shares(&self, shares: &Shares) -> Vec<(JobKey, u32)> {
        let mut by_user: BTreeMap<u32, Vec<(JobKey, Need)>> = BTreeMap::new();
        self.jobs.iter().for_each(|(key, job)| by_user.entry(job.user).or_default().push((*key, job.need)));
        let mut whole = Vec::new();
        for (user, jobs) in by_user {
            let demands = jobs.iter().map(|(_, need)| (need.cores as f32 + need.waiting as f32, 1.0));
            let parts = divide(shares.of_user(&self.node, user).cores.max(1.0), demands);
            let mut parts: Vec<_> =
                jobs.iter().zip(parts).map(|((key, need), part)| (*key, need.cores, part + 1e-3)).collect();
            // The fractions make whole cores too, or many small jobs would together have a right to nothing. Those go
            // first to the jobs that have them already.
            let left = parts.iter().map(|(.., part)| part.fract()).sum::<f32>() as usize;
            parts.sort_by_key(|(_, cores, part)| (part.fract() < 0.01, *cores as f32 <= *part));
            whole.extend(
                parts.iter().enumerate().map(|(index, (key, _, part))| (*key, *part as u32 + u32::from(index < left))),
            );
        }
        whole
    }

    fn vacancies(&self, job: &Job, share: u32, hosts: &[&Report], peer_reports: &PeerReports) -> Outlook {
        let is_of_use = |report: &&Report| job.need.waiting > 0 && (report.spare_cores > 0 || job.need.cores < share);
        let mut hosts: Vec<&Report> = hosts.iter().copied().filter(is_of_use).collect();
        hosts.retain(|report| job.allowed.as_ref().is_none_or(|allowed| allowed.contains(&report.node)));
        let any_is_idle = hosts.iter().any(|report| report.spare_cores > 0);
        hosts.retain(|report| peer_reports.may_fit(report));
        let shortfall = if hosts.is_empty() { Shortfall::Cpu } else { Shortfall::Memory };
        // Where it has processes already, a core is of use without any more memory.
        let has_memory = |report: &Report| report.free_memory_bytes > job.need.least_bytes;
        let shortfall = (any_is_idle && !hosts.iter().any(|report| has_memory(report))).then_some(shortfall);
        hosts.retain(|report| has_memory(report) || job.hosts.contains(&report.node));
        hosts.sort_by_cached_key(|report| {
            let mut rank = DefaultHasher::new();
            (self.salt, &report.node).hash(&mut rank);
            (report.spare_cores == 0, self.losses_at(&report.node), !job.hosts.contains(&report.node), rank.finish())
        });
        let vacancy = |report: &Report| Vacancy {
            host: report.node.clone(),
            spare_cores: report.spare_cores,
            borrowed_cores: report.borrowed_cores,
            free_bytes: report.free_memory_bytes,
        };
        Outlook {
            vacancies: hosts.into_iter().take(MOST_VACANCIES).map(vacancy).collect(),
            is_unasked: job.need.waiting == 0,
            shortfall,
            ..Outlook::default()
        }
    }

    fn losses_at(&self, host: &NodeId) -> u32 {
        self.losses.get(host).map_or(0, |(count, _)| *count)
    }
}
