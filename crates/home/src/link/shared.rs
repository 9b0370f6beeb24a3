//! All that link threads have of the job.

use std::sync::Arc;

use parking_lot::Mutex;
use roam_net::identity::Identity;
use roam_protocol::JobKey;
use roam_protocol::clock::Stamp;
use roam_protocol::cpu::{Class, Cpu};

use super::host::Host;
use super::rejoining::Outages;
use super::stamp::Stamper;
use crate::files::watches::Changes;
use crate::fscache::CacheServer;

pub struct Shared {
    pub identity: Identity,
    pub key: JobKey,
    /// The CPU that the job is shown, and that of home.
    pub shown: Cpu,
    pub own: Class,
    pub is_logged: bool,
    pub patches_libc: bool,
    pub outages: Outages,
    pub stamper: Mutex<Stamper>,
    pub cache: Arc<CacheServer>,
    pub changes: Arc<Changes>,
}

impl Shared {
    /// Revokes what has changed: the loans of these hosts, and the leases of all. The stamp holds only for these hosts. It comes
    /// first, so that no clock reading that it allows is later than a change that is missed.
    pub(super) fn stamp_and_catch_up<'a>(&self, hosts: impl IntoIterator<Item = &'a Host>) -> Stamp {
        let stamp = self.stamper.lock().stamp();
        self.cache.catch_up_for(hosts.into_iter().map(|host| &*host.cache));
        stamp
    }
}
