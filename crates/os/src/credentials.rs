//! The part of a thread's credentials that files look at, and lending it to one thread of this process.

use std::io;

use rustix::process::Gid;
use rustix::thread::{self, CapabilitySet};

use crate::procfs::Fields;

/// They decide whether a write meets a quota, may use reserved blocks, and clears a set-uid bit.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileCredentials {
    uid: u32,
    gid: u32,
    groups: Vec<u32>,
    capabilities: u64,
}

impl FileCredentials {
    pub fn of(tid: i32) -> io::Result<Self> {
        let status = Fields::of(tid, "status")?;
        let ids = |key| status.words(key).filter_map(|word| word.parse().ok()).collect::<Vec<u32>>();
        let for_files = |key| ids(key).get(3).copied().ok_or(io::ErrorKind::InvalidData);
        let capabilities = status.number("CapEff", 16);
        Ok(Self { uid: for_files("Uid")?, gid: for_files("Gid")?, groups: ids("Groups"), capabilities })
    }

    /// For the calling thread alone. Its other IDs stay, so the user can neither signal nor trace it.
    pub fn assume(&self) -> io::Result<()> {
        let own = || Self::of(thread::gettid().as_raw_pid());
        if own()?.groups != self.groups {
            thread::set_thread_groups(&self.groups.iter().map(|gid| Gid::from_raw(*gid)).collect::<Vec<_>>())?;
        }
        // SAFETY: both take a number. Neither reports failure, so the outcome is checked below.
        unsafe {
            libc::setfsgid(self.gid);
            libc::setfsuid(self.uid);
        }
        let effective = CapabilitySet::from_bits_retain(self.capabilities);
        thread::set_capabilities(None, thread::CapabilitySets { effective, ..thread::capabilities(None)? })?;
        if own()? == *self { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }
}
