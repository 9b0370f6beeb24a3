//! Who has been given which lease.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use roam_protocol::fscache::CacheLease;

use super::client::CacheClient;

#[derive(Default)]
pub struct CacheLeases {
    last: u64,
    standing: HashSet<CacheLease>,
    /// By the address of the client, which the weak reference keeps from being used again.
    holders: HashMap<usize, (Weak<CacheClient>, HashSet<CacheLease>)>,
}

impl CacheLeases {
    pub fn make(&mut self) -> CacheLease {
        self.last += 1;
        self.standing.insert(CacheLease(self.last));
        CacheLease(self.last)
    }

    pub fn newest(&self) -> CacheLease {
        CacheLease(self.last)
    }

    pub fn count(&self) -> usize {
        self.standing.len()
    }

    /// How many have been revoked so far.
    pub fn revoked(&self) -> u64 {
        self.last - self.standing.len() as u64
    }

    pub fn stand(&self, leases: &[CacheLease]) -> bool {
        leases.iter().all(|lease| self.standing.contains(lease))
    }

    /// Those that have been given any, and are still linked.
    pub fn hosts(&mut self) -> Vec<Arc<CacheClient>> {
        self.holders.retain(|_, (host, _)| host.strong_count() > 0);
        self.holders.values().filter_map(|(host, _)| host.upgrade()).collect()
    }

    pub fn is_held_by(&self, lease: CacheLease, host: &Arc<CacheClient>) -> bool {
        self.holders.get(&Arc::as_ptr(host).addr()).is_some_and(|(_, held)| held.contains(&lease))
    }

    pub fn give(&mut self, leases: &[CacheLease], host: &Arc<CacheClient>) {
        let new = || (Arc::downgrade(host), HashSet::new());
        self.holders.entry(Arc::as_ptr(host).addr()).or_insert_with(new).1.extend(leases);
    }

    pub fn revoke(&mut self, leases: impl IntoIterator<Item = CacheLease>) {
        let leases: Vec<_> = leases.into_iter().filter(|lease| self.standing.remove(lease)).collect();
        if leases.is_empty() {
            return;
        }
        for (host, held) in self.holders.values_mut() {
            let own: Vec<_> = leases.iter().copied().filter(|lease| held.remove(lease)).collect();
            if let Some(host) = host.upgrade().filter(|_| !own.is_empty()) {
                host.revoke(own);
            }
        }
    }

    pub fn revoke_all(&mut self) {
        self.revoke(self.standing.clone());
    }
}
