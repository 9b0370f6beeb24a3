//! Who feeds whom, when many hosts want the same file or template. Home sends one copy only, and hosts pass bytes on as they come.
//!
//! Each host feeds one other with a file. Hosts that ask together thus form a chain, which fills in little more than the time of one copy.
//!
//! Nobody gets bytes faster than the slowest host ahead of it. So one that has waited for a while changes to a feeder that has them all.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use crate::image::FileId;

/// A forgotten relay only means that home sends a file once more.
const MOST_RELAYS: usize = 4096;

/// Those of one job.
pub struct Relays<Host> {
    /// The hosts that have each file or are getting it, in the order in which they asked.
    holders: HashMap<FileId, Vec<Holder<Host>>>,
    /// How many hosts each is feeding, with all files together.
    loads: HashMap<Host, usize>,
}

struct Holder<Host> {
    host: Host,
    has_all: bool,
    fed_by: Option<Host>,
    is_doubted: bool,
}

impl<Host> Default for Relays<Host> {
    fn default() -> Self {
        Self { holders: HashMap::new(), loads: HashMap::new() }
    }
}

impl<Host: Clone + Eq + Hash> Relays<Host> {
    /// Where `host` should get it; `None` for home. That is a host that has all or asked earlier, so no ring can form.
    /// One that asks again keeps its place in the order, and its feeder has failed.
    pub fn wants(&mut self, file: FileId, host: Host) -> Option<Host> {
        let (holders, place) = self.enter(file, host);
        let failed = holders[place].fed_by.clone();
        holders[place].has_all = false;
        // It leaves the chain, but not the list: the fault may be the asker's own.
        holders.iter_mut().for_each(|holder| holder.is_doubted |= failed.as_ref() == Some(&holder.host));
        let feeder =
            self.choose(file, |at, holder| (at < place || holder.has_all) && failed.as_ref() != Some(&holder.host));
        self.connect(file, place, feeder)
    }

    /// A free host that has all, if the feeder of `host` is itself still waiting.
    pub fn hurry(&mut self, file: FileId, host: &Host) -> Option<Host> {
        let holders = self.holders.get(&file)?;
        let find = |host: &Host| holders.iter().position(|holder| holder.host == *host);
        let place = find(host)?;
        (!holders[find(holders[place].fed_by.as_ref()?)?].has_all).then_some(())?;
        let feeder = self.choose(file, |_, holder| holder.has_all && !holder.is_doubted)?;
        self.connect(file, place, Some(feeder))
    }

    pub fn has(&mut self, file: FileId, host: Host) {
        let (holders, place) = self.enter(file, host);
        holders[place].has_all = true;
        self.connect(file, place, None);
    }

    /// Whoever it was feeding finds that out by itself, and asks again.
    pub fn lacks(&mut self, file: FileId, host: &Host) {
        let Some(holders) = self.holders.get_mut(&file) else { return };
        for holder in holders.iter_mut() {
            if let Some(feeder) = holder.fed_by.take_if(|feeder| feeder == host || holder.host == *host) {
                self.loads.entry(feeder).and_modify(|load| *load -= 1);
            }
        }
        holders.retain(|holder| holder.host != *host);
        holders.is_empty().then(|| self.holders.remove(&file));
    }

    pub fn whole_copies(&self, file: FileId) -> impl Iterator<Item = &Host> {
        self.holders.get(&file).into_iter().flatten().filter(|holder| holder.has_all).map(|holder| &holder.host)
    }

    pub fn forget(&mut self, host: &Host) {
        self.holders.keys().copied().collect::<Vec<_>>().into_iter().for_each(|file| self.lacks(file, host));
        self.loads.remove(host);
    }

    fn enter(&mut self, file: FileId, host: Host) -> (&mut [Holder<Host>], usize) {
        if self.holders.len() >= MOST_RELAYS {
            *self = Self::default();
        }
        let holders = self.holders.entry(file).or_default();
        let place = holders.iter().position(|holder| holder.host == host).unwrap_or_else(|| {
            holders.push(Holder { host, has_all: false, fed_by: None, is_doubted: false });
            holders.len() - 1
        });
        (holders, place)
    }

    /// Of those that have all, the one that asked first is likely to be the fastest.
    fn choose(&self, file: FileId, may_feed: impl Fn(usize, &Holder<Host>) -> bool) -> Option<usize> {
        let holders = &self.holders[&file];
        let taken: HashSet<_> =
            holders.iter().filter(|it| !it.is_doubted).filter_map(|it| it.fed_by.as_ref()).collect();
        let rank = |&(at, it): &(usize, &Holder<Host>)| {
            let load = self.loads.get(&it.host).copied().unwrap_or(0);
            (it.is_doubted, !it.has_all, load, if it.has_all { at } else { holders.len() - at })
        };
        let free = holders.iter().enumerate().filter(|(_, holder)| !taken.contains(&holder.host));
        free.filter(|(at, holder)| may_feed(*at, holder)).min_by_key(rank).map(|(at, _)| at)
    }

    fn connect(&mut self, file: FileId, place: usize, feeder: Option<usize>) -> Option<Host> {
        let holders = self.holders.get_mut(&file)?;
        let feeder = feeder.map(|at| holders[at].host.clone());
        if let Some(old) = std::mem::replace(&mut holders[place].fed_by, feeder.clone()) {
            self.loads.entry(old).and_modify(|load| *load -= 1);
        }
        feeder.inspect(|feeder| *self.loads.entry(feeder.clone()).or_default() += 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::image::Audience;

    const FILE: FileId = FileId { hash: [0; 32], len: 1 << 30, audience: Audience::Everyone };
    const OTHER: FileId = FileId { len: 1 << 20, ..FILE };

    #[test]
    fn hosts_that_ask_together_form_a_chain_and_later_ones_get_a_whole_copy() {
        let mut relays = Relays::default();
        assert_eq!([1, 2, 3].map(|host| relays.wants(FILE, host)), [None, Some(1), Some(2)]);
        relays.has(FILE, 1);
        relays.has(FILE, 2);
        assert_eq!([4, 5].map(|host| relays.wants(FILE, host)), [Some(1), Some(4)]);
        [1, 2, 3, 4, 5].iter().for_each(|host| relays.lacks(FILE, host));
        assert!(relays.holders.is_empty() && relays.loads.values().all(|load| *load == 0));
        assert_eq!(relays.wants(FILE, 6), None);
    }

    #[test]
    fn the_chain_closes_over_a_feeder_that_fails() {
        let mut relays = Relays::default();
        assert_eq!([1, 2, 3, 4].map(|host| relays.wants(FILE, host)), [None, Some(1), Some(2), Some(3)]);
        assert_eq!([3, 5].map(|host| relays.wants(FILE, host)), [Some(1), Some(4)]);
    }

    #[test]
    fn a_slow_host_that_blames_its_feeder_does_not_take_it_from_the_others() {
        let mut relays = Relays::default();
        assert_eq!([1, 2, 3].map(|host| relays.wants(FILE, host)), [None, Some(1), Some(2)]);
        assert_eq!([2, 3].map(|host| relays.wants(FILE, host)), [None, Some(1)]);
    }

    #[test]
    fn a_host_that_is_feeding_with_another_file_is_spared() {
        let mut relays = Relays::default();
        assert_eq!([1, 2].map(|host| relays.wants(OTHER, host)), [None, Some(1)]);
        (1..=2).for_each(|host| relays.has(FILE, host));
        assert_eq!(relays.wants(FILE, 3), Some(2));
    }

    #[test]
    fn hosts_behind_a_slow_one_change_to_those_that_have_finished() {
        let mut relays = Relays::default();
        (1..=7).for_each(|host| _ = relays.wants(FILE, host));
        assert_eq!(relays.hurry(FILE, &5), None);
        (1..=3).for_each(|host| relays.has(FILE, host));
        assert_eq!([4, 5, 5, 6, 7].map(|host| relays.hurry(FILE, &host)), [None, Some(1), None, Some(2), None]);
    }
}
