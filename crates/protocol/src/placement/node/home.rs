//! The jobs whose home this node is: what they need, and how they share the node's own cores.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::{Limits, NodeSample, Step, coarse};
use crate::JobKey;
use crate::placement::{Demand, Need, Room, Shortfall};

/// A report names this many jobs, and sums up the rest for as many researchers again.
const NAMED_JOBS: usize = 6;
/// The time over which the load of everything but the jobs' workers is averaged.
const SMOOTHING: Duration = Duration::from_secs(1);
/// Other work takes a core from the jobs once it uses the first fraction of it, and returns it below the second.
const CORE_TAKEN: (f32, f32) = (0.4, 0.25);

pub(super) struct Job {
    pub need: Need,
    /// Offers made, and requests that are still open.
    pub offers: u64,
    pub asking: u32,
    /// When its next round of claims on others' cores begins, and how many it may still win and lose in this one.
    pub next_round: Option<Duration>,
    pub claims: u32,
    pub misses: u32,
    pub shortfall: Option<Shortfall>,
    number: u64,
    user: u32,
    room: Option<Room>,
}

impl Job {
    /// Offers that were on their way to it when it last spoke.
    pub fn unseen(&self) -> u32 {
        self.offers.saturating_sub(self.need.offers_seen) as u32
    }
}

pub(super) struct Home {
    pub jobs: BTreeMap<JobKey, Job>,
    limits: Limits,
    available_bytes: u64,
    /// What the jobs have reported since the last sample.
    job_cpu: Duration,
    other_load: f32,
    cores_taken: u32,
}

impl Home {
    pub fn new(limits: Limits) -> Home {
        let available_bytes = limits.total_bytes;
        Home {
            jobs: BTreeMap::new(),
            limits,
            available_bytes,
            job_cpu: Duration::ZERO,
            other_load: 0.0,
            cores_taken: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn is_waiting(&self) -> bool {
        self.jobs.values().any(|job| job.need.waiting > 0)
    }

    /// The cores that the jobs' workers at home would fill.
    pub fn load(&self) -> u32 {
        self.jobs.values().map(|job| job.need.home_load).sum()
    }

    pub fn set_need(&mut self, key: JobKey, number: u64, user: u32, need: Need) {
        let job = self.jobs.entry(key).or_insert_with(|| Job {
            need: need.clone(),
            offers: 0,
            asking: 0,
            next_round: None,
            claims: 0,
            misses: 0,
            shortfall: None,
            number,
            user,
            room: None,
        });
        self.job_cpu += need.home_cpu.saturating_sub(job.need.home_cpu);
        // An earlier daemon may have made offers too.
        job.offers = job.offers.max(need.offers_seen);
        job.need = need;
    }

    pub fn end_job(&mut self, key: JobKey) {
        self.jobs.remove(&key);
    }

    pub fn observe(&mut self, sample: NodeSample) {
        self.available_bytes = sample.available_bytes;
        if sample.interval.is_zero() {
            return;
        }
        let other = sample.own_load - std::mem::take(&mut self.job_cpu).div_duration_f32(sample.interval);
        self.other_load += (other - self.other_load) * sample.interval.div_duration_f32(SMOOTHING).min(1.0);
        let [fewest, most] = [CORE_TAKEN.0, CORE_TAKEN.1].map(|fraction| (self.other_load - fraction).ceil() as u32);
        self.cores_taken = self.cores_taken.clamp(fewest, most);
    }

    pub fn first_room(&self) -> Room {
        self.room(self.cores().saturating_sub(self.load()), None)
    }

    /// Deals out the home's cores in turn, and tells the jobs for which something has changed.
    pub fn divide(&mut self, steps: &mut Vec<Step>) {
        let mut parts: Vec<(JobKey, &Job, u32)> = self.jobs.iter().map(|(key, job)| (*key, job, 0)).collect();
        // A job that is using a core here keeps it, rather than swap places with another.
        parts.sort_by_key(|(_, job, _)| (job.need.home_load == 0, job.number));
        let mut left = self.cores();
        while left > 0
            && let Some((_, _, given)) = parts
                .iter_mut()
                .filter(|(_, job, given)| *given < job.need.home_load + job.need.waiting)
                .min_by_key(|(_, _, given)| *given)
        {
            *given += 1;
            left -= 1;
        }
        let room = |(key, job, given): (JobKey, &Job, u32)| (key, self.room(given + left, job.shortfall));
        for (key, room) in parts.into_iter().map(room).collect::<Vec<_>>() {
            if self.jobs.get_mut(&key).is_some_and(|job| job.room.replace(room) != Some(room)) {
                steps.push(Step::Room { key, room });
            }
        }
    }

    pub fn demands(&self) -> Vec<Demand> {
        let demand = |(key, job): (&JobKey, &Job)| Demand {
            job: Demand::job_of(*key),
            user: job.user,
            cores: job.need.cores + job.unseen(),
            // Only a short queue's exact length matters to anyone.
            waiting: coarse(job.need.waiting.saturating_sub(job.unseen()).into()) as u32,
            closing: job.need.closing,
            brisk: job.need.brisk,
        };
        let mut all: Vec<Demand> =
            self.jobs.iter().map(demand).filter(|demand| demand.cores + demand.waiting > 0).collect();
        all.sort_by_key(|demand| Reverse(demand.cores + demand.waiting));
        let mut others: BTreeMap<u32, Demand> = BTreeMap::new();
        for Demand { user, cores, waiting, .. } in all.split_off(all.len().min(NAMED_JOBS)) {
            let sum = others.entry(user).or_insert(Demand {
                job: Demand::OTHER_JOBS,
                user,
                cores: 0,
                waiting: 0,
                closing: false,
                brisk: false,
            });
            (sum.cores, sum.waiting) = (sum.cores + cores, sum.waiting + waiting);
        }
        all.extend(others.into_values().take(NAMED_JOBS));
        all
    }

    fn cores(&self) -> u32 {
        self.limits.slots.saturating_sub(self.cores_taken)
    }

    fn room(&self, cores: u32, shortfall: Option<Shortfall>) -> Room {
        Room { cores, available_bytes: coarse(self.available_bytes), total_bytes: self.limits.total_bytes, shortfall }
    }
}
