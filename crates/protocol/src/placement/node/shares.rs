//! Max-min fair shares. Every node works them out for itself, from the demands on its board.

use std::collections::BTreeMap;

use crate::placement::{Demand, Report};
use crate::{JobKey, NodeId};

/// The part of its share that a job lends to those that are closing.
const MOST_LENT: f32 = 0.25;

/// The cores that a job has, and those that it should have.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Share {
    pub cores: f32,
    pub fair: f32,
}

impl Share {
    /// Negative for a job that has less than its share.
    pub fn excess(self) -> f32 {
        self.cores - self.fair
    }

    /// Whether giving one of this job's cores to the other makes things strictly fairer.
    pub fn should_yield_to(self, other: Share) -> bool {
        self.excess() > 0.0 && self.excess() - other.excess() > 1.0
    }
}

#[derive(Debug, Default)]
pub struct Shares(BTreeMap<NodeId, Vec<(Demand, Share)>>);

impl Shares {
    /// Divides the cores that are in use among researchers, and each researcher's part among their jobs.
    pub fn of<'a>(homes: impl Iterator<Item = &'a Report>) -> Shares {
        let mut by_user: BTreeMap<u32, Vec<(&NodeId, Demand)>> = BTreeMap::new();
        for report in homes {
            for &demand in &report.demands {
                by_user.entry(demand.user).or_default().push((&report.node, demand));
            }
        }
        let appetite = |(_, demand): &(&NodeId, Demand)| demand.cores as f32 + demand.waiting as f32;
        let in_use = by_user.values().flatten().map(|(_, demand)| demand.cores as f32).sum();
        let user_level = level(in_use, by_user.values().map(|jobs| jobs.iter().map(appetite).sum()).collect());

        let mut shares = Shares::default();
        for jobs in by_user.values() {
            let job_level = level(user_level, jobs.iter().map(appetite).collect());
            for job @ (home, demand) in jobs {
                let share = Share { cores: demand.cores as f32, fair: appetite(job).min(job_level) };
                shares.0.entry((*home).clone()).or_default().push((*demand, share));
            }
        }
        shares.lend();
        shares
    }

    /// Jobs that are closing get what they lack from the others, the smallest wants first. The lenders have it back with
    /// the borrower's own cores, so they end no later.
    fn lend(&mut self) {
        let (mut borrowers, lenders): (Vec<_>, Vec<_>) =
            self.0.values_mut().flatten().partition(|(demand, _)| demand.closing);
        let want = |(demand, share): &(Demand, Share)| share.cores + demand.waiting as f32 - share.fair;
        borrowers.sort_by(|one, other| want(one).total_cmp(&want(other)));
        let lendable: f32 = lenders.iter().map(|(_, share)| share.fair).sum();
        let mut lent = 0.0;
        for borrower in borrowers {
            let loan = want(borrower).min(lendable * MOST_LENT - lent);
            (borrower.1.fair, lent) = (borrower.1.fair + loan, lent + loan);
        }
        lenders.into_iter().for_each(|(_, share)| share.fair *= 1.0 - lent / lendable.max(1.0));
    }

    pub fn home_count(&self) -> usize {
        self.0.len()
    }

    /// A job that nobody has heard of counts as having just its share.
    pub fn of_job(&self, home: &NodeId, key: JobKey) -> Share {
        let find = |job| self.0.get(home)?.iter().find(|(demand, _)| demand.job == job);
        find(Demand::job_of(key)).or_else(|| find(Demand::OTHER_JOBS)).map(|(_, share)| *share).unwrap_or_default()
    }

    /// The jobs that have processes waiting, with their homes.
    pub fn hungry(&self) -> impl Iterator<Item = (&NodeId, Demand, Share)> {
        let jobs =
            self.0.iter().flat_map(|(home, jobs)| jobs.iter().map(move |&(demand, share)| (home, demand, share)));
        jobs.filter(|(_, demand, _)| demand.waiting > 0)
    }
}

/// The most that anyone gets when `supply` is shared equally, and what one does not want goes to the others.
fn level(mut supply: f32, mut appetites: Vec<f32>) -> f32 {
    appetites.sort_by(f32::total_cmp);
    for (index, appetite) in appetites.iter().enumerate() {
        let equal_part = supply / (appetites.len() - index) as f32;
        if *appetite >= equal_part {
            return equal_part;
        }
        supply -= appetite;
    }
    f32::INFINITY
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::listing::NodeState;

    #[test]
    fn researchers_get_equal_parts_however_many_jobs_they_start() {
        let key = |job| JobKey([job; 16]);
        let demand = |job, user, cores, waiting| Demand {
            job: Demand::job_of(key(job)),
            user,
            cores,
            waiting,
            closing: false,
            brisk: false,
        };
        let home = Report {
            cpu: 0,
            node: NodeId("n0".into()),
            version: 1,
            state: NodeState::Up,
            slots: 1,
            load: 1.0,
            guests: 0,
            spare_cores: 0,
            free_memory_bytes: 0,
            demands: vec![demand(1, 7, 20, 500), demand(2, 7, 3, 500), demand(3, 8, 1, 49), demand(4, 9, 0, 4)],
        };
        let shares = Shares::of([&home].into_iter());
        assert_eq!([1, 2, 3, 4].map(|job| shares.of_job(&home.node, key(job)).fair), [5.0, 5.0, 10.0, 4.0]);
    }
}
