//! Choosing each node's cores.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use roam_os::cgroup::Cgroup;

use crate::lab::CGROUP_PREFIX;
use crate::options::Cpus;

/// The cores that the caller may use, each with the number of other labs' nodes on it. The labs' cgroups are the only
/// registry, so there is nothing to go stale.
pub fn in_use(parent: &Cgroup) -> Result<BTreeMap<usize, usize>> {
    let allowed = rustix::thread::sched_getaffinity(None).context("asking for this process's cores")?;
    let allowed = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let mut users: BTreeMap<usize, usize> = allowed.map(|core| (core, 0)).collect();
    for lab in parent.children().iter().filter(|name| name.starts_with(CGROUP_PREFIX)).map(|name| parent.child(name)) {
        // A lab that is going down just now has no cores to read.
        for core in lab.children().iter().flat_map(|node| lab.child(node).cores().unwrap_or_default()) {
            users.entry(core).and_modify(|count| *count += 1);
        }
    }
    Ok(users)
}

/// Nodes of one lab share a core only when they must; among equals, the core with the fewest other users is taken.
/// `rotation` breaks ties, so that labs that cannot see each other do not all begin at core 0.
pub fn assign(wanted: &[Cpus], others: &BTreeMap<usize, usize>, rotation: usize) -> Vec<Vec<usize>> {
    let mut cores: Vec<(usize, f64)> = others.keys().map(|&core| (core, 0.0)).collect();
    cores.rotate_left(rotation % others.len());
    cores.sort_by_key(|(core, _)| others[core]);

    // Whole cores first, so that fractions fill in around them.
    let mut order: Vec<usize> = (0..wanted.len()).collect();
    order.sort_by_key(|&node| matches!(wanted[node], Cpus::Share(_)));
    let mut chosen = vec![Vec::new(); wanted.len()];
    for node in order {
        cores.sort_by(|(_, load), (_, other)| load.total_cmp(other));
        for (core, load) in cores.iter_mut().take(wanted[node].slots()) {
            *load += if let Cpus::Share(share) = wanted[node] { share } else { 1.0 };
            chosen[node].push(*core);
        }
        chosen[node].sort_unstable();
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::Cpus::{Share, Whole};
    use super::*;

    fn machine(users: &[usize]) -> BTreeMap<usize, usize> {
        users.iter().copied().enumerate().collect()
    }

    #[test]
    fn other_labs_are_avoided_but_never_at_the_price_of_sharing_within_this_one() {
        assert_eq!(assign(&[Whole(2), Whole(1)], &machine(&[9, 0, 5, 1]), 0), [vec![1, 3], vec![2]]);
    }

    #[test]
    fn a_small_machine_is_shared_evenly() {
        let chosen = assign(&[Whole(4), Whole(1), Whole(1)], &machine(&[0, 0]), 1);
        assert_eq!(chosen, [vec![0, 1], vec![1], vec![0]]);
    }

    #[test]
    fn fractions_keep_off_whole_cores() {
        assert_eq!(assign(&[Share(0.5), Share(0.5), Whole(1)], &machine(&[0, 0]), 0), [[1], [1], [0]]);
    }
}
