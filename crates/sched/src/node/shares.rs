//! Max-min fair shares of the cores that are granted. Every node works them out for itself, from the demands that it has heard.

use std::collections::BTreeMap;

use roam_protocol::NodeId;
use roam_protocol::placement::{Demand, Report};

use crate::divide;

/// Each demand with its home, and the cores that it should have.
#[derive(Debug, Default)]
pub(super) struct Shares(Vec<(NodeId, Demand, f32)>, pub BTreeMap<u32, f32>);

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
        let mut parts = divide(granted, by_user.values().map(|homes| (homes.iter().map(wanted).sum(), 1.0)));
        let equal = by_user.keys().copied().zip(parts.iter().copied()).collect();
        if crate::on(1) {
            let mut order: Vec<(usize, u32, bool, f32)> = by_user.values().enumerate().map(|(i, homes)| (i, homes.iter().map(|(_, d)| d.work.seconds).sum(), homes.iter().all(|(_, d)| d.work.is_all), homes.iter().map(wanted).sum())).collect();
            order.sort_by_key(|o| o.1);
            let floor: Vec<f32> = parts.iter().map(|p| (p * (1.0 - crate::k(1))).max(1.0)).collect();
            for (b, work, all, wanted) in order.clone() {
                if !all { continue }
                if crate::on(7) {
                    let ls: Vec<usize> = order.iter().filter(|o| o.1 as f32 > work as f32 * (1.0 + crate::k(4))).map(|o| o.0).collect();
                    let gifts = divide((wanted - parts[b]).max(0.0), ls.iter().map(|l| ((parts[*l] - floor[*l]).max(0.0), 1.0)));
                    for (l, g) in ls.iter().zip(gifts) { parts[b] += g; parts[*l] -= g; }
                    continue;
                }
                for (l, lwork, ..) in order.iter().rev() {
                    if *lwork as f32 <= work as f32 * (1.0 + crate::k(4)) { break }
                    let n = (wanted - parts[b]).min(parts[*l] - floor[*l]).max(0.0);
                    parts[b] += n; parts[*l] -= n;
                }
            }
        }
        let mut shares = Vec::new();
        for (homes, part) in by_user.values().zip(parts) {
            let parts = divide(part, homes.iter().map(|home| (wanted(home), 1.0)));
            shares.extend(homes.iter().zip(parts).map(|((home, demand), part)| ((*home).clone(), *demand, part)));
        }
        Shares(shares, equal)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// `None` for a researcher whose demand has not been heard.
    pub fn of_user(&self, home: &NodeId, user: u32) -> Option<f32> {
        self.0.iter().find(|(node, demand, _)| node == home && demand.user == user).map(|(.., share)| *share)
    }

    /// The homes that have processes waiting, each with the cores that it lacks of its share.
    pub fn waiting_homes(&self) -> impl Iterator<Item = (&NodeId, f32)> + Clone {
        let waiting_homes = self.0.iter().filter(|(_, demand, _)| demand.waiting > 0);
        waiting_homes.map(|(home, demand, share)| (home, (share - demand.cores as f32).max(0.0)))
    }
}
