//! Home's side of the lease under which a runner hands out descriptors: see `protocol::deferred::ROOM_LEASE_NS`.
//!
//! No event tells of a `prlimit` from outside the job. So while that lease lasts, the limit is read before the body is told anything.

use std::io;

use roam_os::clock::monotonic_ns;
use roam_os::locked::Locked;
use roam_os::procfs::{self, Limit};
use roam_protocol::deferred::ROOM_LEASE_NS;

/// For clocks that run at different rates.
const MARGIN_NS: u64 = ROOM_LEASE_NS / 10;

#[derive(Default)]
pub struct DescriptorLimit(Locked<Option<Promise>>);

#[derive(Clone, Copy)]
struct Promise {
    pid: i32,
    least: u64,
    until_ns: u64,
}

impl DescriptorLimit {
    /// Begins a lease, if the process may have so many descriptors.
    pub fn promise(&self, pid: i32, least: u64) -> bool {
        let promise = Promise { pid, least, until_ns: monotonic_ns() + ROOM_LEASE_NS + MARGIN_NS };
        self.0.set(Some(promise));
        promise.is_true()
    }

    pub fn renew(&self) -> bool {
        let until_ns = monotonic_ns() + ROOM_LEASE_NS + MARGIN_NS;
        self.0.update(|promise| promise.map(|promise| Promise { until_ns, ..promise }));
        self.0.get().is_some_and(Promise::is_true)
    }

    /// Whether the runner has to be sent `Deferral::NoRoom`.
    pub fn is_broken(&self) -> bool {
        self.0.get().is_some_and(|promise| monotonic_ns() < promise.until_ns && !promise.is_true())
    }

    /// That has been queued.
    pub fn withdraw(&self) {
        self.0.set(None);
    }
}

impl Promise {
    fn is_true(self) -> bool {
        read(self.pid).is_ok_and(|limit| limit.soft >= self.least)
    }
}

pub fn read(tid: i32) -> io::Result<Limit> {
    procfs::limits(tid, [libc::RLIMIT_NOFILE]).map(|[limit]| limit)
}
