//! Which of the machine's CPUs are hyperthreads of one core.
//!
//! Idle priority orders one CPU's queue only, so a guest on a sibling would slow the owner. What the owner has, he has whole.

use std::collections::BTreeMap;
use std::fs;

use rustix::thread::{CpuSet, sched_getaffinity};

use crate::Settings;

/// The CPUs of each core. Cores with more of them come first, since they are the faster ones, which an owner is given.
pub struct Cores(Vec<Vec<usize>>);

impl Cores {
    /// Whoever sets `slots` has said how many cores there are, and then each CPU counts as one.
    pub fn of(settings: &Settings, cpus: Vec<usize>) -> Cores {
        let siblings =
            |cpu| fs::read_to_string(format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list"));
        Self::grouped(cpus, |cpu| siblings(cpu).ok().filter(|_| settings.slots.is_none()))
    }

    pub fn of_this_process(settings: &Settings) -> Cores {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        Self::of(settings, (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect())
    }

    fn grouped(cpus: Vec<usize>, siblings: impl Fn(usize) -> Option<String>) -> Cores {
        let mut cores = BTreeMap::<_, Vec<_>>::new();
        for cpu in cpus {
            cores.entry(siblings(cpu).ok_or(cpu)).or_default().push(cpu);
        }
        let mut cores: Vec<_> = cores.into_values().collect();
        cores.sort_by_key(|cpus| (std::cmp::Reverse(cpus.len()), cpus[0]));
        Cores(cores)
    }

    /// The most that a core has.
    pub fn threads(&self) -> u32 {
        self.cpus_of_first(1)
    }

    /// How many of `slots` the owner gets for so many cores. Hyperthreads never take the last, since the setting may count CPUs.
    pub fn reserved_slots(&self, cores: u32, slots: u32) -> u32 {
        self.cpus_of_first(cores).min(slots.saturating_sub(1)).max(cores)
    }

    /// A core beyond the last counts as one CPU, since `slots` may be more than there are.
    fn cpus_of_first(&self, cores: u32) -> u32 {
        let siblings: usize = self.0.iter().take(cores as usize).map(|cpus| cpus.len() - 1).sum();
        cores.saturating_add(siblings as u32)
    }

    /// All CPUs, core by core.
    pub fn cpus(&self) -> Vec<usize> {
        self.0.concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_cores_come_with_their_siblings_however_the_cpus_are_numbered() {
        let lists = ["0,3", "1,4", "2", "0,3", "1,4"];
        let cores = Cores::grouped((0..7).collect(), |cpu| lists.get(cpu).map(|list| list.to_string()));
        assert_eq!((cores.cpus(), cores.0.len(), cores.threads()), (vec![0, 3, 1, 4, 2, 5, 6], 5, 2));
        assert_eq!([0, 1, 2, 3, 6].map(|count| cores.cpus_of_first(count)), [0, 2, 4, 5, 8]);
    }

    #[test]
    fn a_reserve_of_fewer_cores_than_there_are_cpus_leaves_guests_a_slot() {
        let cores = Cores::grouped((0..8).collect(), |cpu| Some((cpu % 4).to_string()));
        assert_eq!([0, 1, 3, 4, 7, 8].map(|count| cores.reserved_slots(count, 8)), [0, 2, 6, 7, 7, 8]);
    }
}
