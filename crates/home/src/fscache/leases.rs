//! Who has been given which lease.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use roam_protocol::fscache::CacheLease;

use super::client::CacheClient;

#[derive(Default)]
pub struct CacheLeases {
    last: u64,
    holders: HashMap<CacheLease, Vec<Weak<CacheClient>>>,
}

impl CacheLeases {
    pub fn make(&mut self) -> CacheLease {
        self.last += 1;
        self.holders.insert(CacheLease(self.last), Vec::new());
        CacheLease(self.last)
    }

    pub fn count(&self) -> usize {
        self.holders.len()
    }

    pub fn is_any_held(&self) -> bool {
        self.holders.values().flatten().any(|host| host.strong_count() > 0)
    }

    pub fn is_held_by(&self, lease: CacheLease, host: &Arc<CacheClient>) -> bool {
        self.holders.get(&lease).is_some_and(|hosts| hosts.iter().any(|holder| holder.as_ptr() == Arc::as_ptr(host)))
    }

    pub fn give(&mut self, lease: CacheLease, host: &Arc<CacheClient>) {
        if !self.is_held_by(lease, host)
            && let Some(hosts) = self.holders.get_mut(&lease)
        {
            hosts.retain(|holder| holder.strong_count() > 0);
            hosts.push(Arc::downgrade(host));
        }
    }

    pub fn revoke(&mut self, leases: impl IntoIterator<Item = CacheLease>) {
        let mut news = HashMap::new();
        for lease in leases {
            for host in self.holders.remove(&lease).iter().flatten().filter_map(Weak::upgrade) {
                news.entry(Arc::as_ptr(&host)).or_insert_with(|| (host, Vec::new())).1.push(lease);
            }
        }
        for (host, leases) in news.into_values() {
            host.revoke(leases);
        }
    }

    pub fn revoke_all(&mut self) {
        self.revoke(self.holders.keys().copied().collect::<Vec<_>>());
    }
}
