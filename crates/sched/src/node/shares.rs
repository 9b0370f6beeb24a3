//! Max-min fair shares of the cores that are granted. Every node works them out for itself, from the demands that it has heard.
//!
//! A researcher whose end is in sight borrows from those who would end later. They get as much back by the time at which the
//! borrower would have ended otherwise, so the one ends sooner and the others no later (journal/lending.md).

use std::collections::BTreeMap;

use roam_protocol::NodeId;
use roam_protocol::placement::{Demand, Report, WorkLeft};

use crate::divide;

/// A researcher keeps this part of an equal share, and a core at least, while lending or repaying.
const KEPT: f32 = 0.2;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Share {
    pub cores: f32,
    /// What that would be if nothing were lent, and the most that any researcher would then have.
    pub equal: f32,
    pub level: f32,
}

impl Share {
    pub fn is_lent(self) -> bool {
        self.cores + 1.0 < self.equal
    }
}

/// All of one researcher's demands.
struct Researcher {
    wanted: f32,
    work: WorkLeft,
    repays: bool,
}

/// What lending makes of the `equal` shares. The nearest end borrows first, and from the furthest.
fn lend(all: &[Researcher], equal: &[f32]) -> Vec<f32> {
    let (mut parts, mut order) = (equal.to_vec(), Vec::from_iter(0..all.len()));
    order.sort_by_key(|&one| (all[one].repays, all[one].work.seconds));
    let mut lenders = order.iter().copied().rev().peekable();
    for &borrower in &order {
        let Researcher { wanted, work, repays } = all[borrower];
        let lends = |other: &Researcher| other.repays || (work.is_all && other.work.seconds > work.seconds);
        while let Some(&lender) = lenders.peek().filter(|&&lender| !repays && lends(&all[lender])) {
            let spare = (parts[lender] - (KEPT * equal[lender]).max(1.0)).max(0.0);
            let loan = spare.min(wanted - parts[borrower]);
            (parts[borrower], parts[lender]) = (parts[borrower] + loan, parts[lender] - loan);
            if loan < spare {
                break;
            }
            lenders.next();
        }
    }
    parts
}

/// Each demand with its home, and the cores that it should have.
#[derive(Debug, Default)]
pub(super) struct Shares(Vec<(NodeId, Demand, Share)>);

impl Shares {
    /// Divides the cores among researchers, and each researcher's part among their homes.
    ///
    /// Only cores that are granted count, since the rest may be of no use to these jobs. But a core that has just changed hands
    /// is in both jobs' demands until the loser's next report comes, so there are never taken to be more than `cluster_cores`.
    pub fn of<'a>(homes: impl Iterator<Item = &'a Report>, cluster_cores: u64) -> Shares {
        let mut by_user: BTreeMap<u32, Vec<(&NodeId, Demand)>> = BTreeMap::new();
        for report in homes {
            report
                .demands
                .iter()
                .for_each(|demand| by_user.entry(demand.user).or_default().push((&report.node, *demand)));
        }
        let wanted = |(_, demand): &(&NodeId, Demand)| demand.cores as f32 + demand.waiting as f32;
        let granted =
            by_user.values().flatten().map(|(_, demand)| demand.cores as f32).sum::<f32>().min(cluster_cores as f32);
        let all = Vec::from_iter(by_user.values().map(|homes| Researcher {
            wanted: homes.iter().map(wanted).sum(),
            work: homes.iter().map(|(_, demand)| demand.work).fold(WorkLeft::NONE, WorkLeft::and),
            repays: homes.iter().all(|(_, demand)| demand.repays),
        }));
        let equal = divide(granted, all.iter().map(|one| (one.wanted, 1.0)));
        let level = equal.iter().copied().fold(0.0, f32::max);
        let mut shares = Vec::new();
        for ((homes, part), equal) in by_user.values().zip(lend(&all, &equal)).zip(equal) {
            let [cores, equal] = [part, equal].map(|part| divide(part, homes.iter().map(|home| (wanted(home), 1.0))));
            let parts = cores.into_iter().zip(equal).map(|(cores, equal)| Share { cores, equal, level });
            shares.extend(homes.iter().zip(parts).map(|((home, demand), part)| ((*home).clone(), *demand, part)));
        }
        Shares(shares)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Nothing for a researcher whose demand has not been heard.
    pub fn of_user(&self, home: &NodeId, user: u32) -> Share {
        self.0
            .iter()
            .find(|(node, demand, _)| node == home && demand.user == user)
            .map(|(.., share)| *share)
            .unwrap_or_default()
    }

    /// The homes that have processes waiting, each with the cores that it lacks of its share.
    pub fn waiting_homes(&self) -> impl Iterator<Item = (&NodeId, f32)> + Clone {
        let waiting_homes = self.0.iter().filter(|(_, demand, _)| demand.waiting > 0);
        waiting_homes.map(|(home, demand, share)| (home, (share.cores - demand.cores as f32).max(0.0)))
    }
}
