//! The part of a thread's credentials that files look at, and lending it to one thread of this process.

use std::io;

use rustix::process::{Gid, getegid, geteuid, getgroups};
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

    /// Whether they give no more than this user has. Capabilities that are another user namespace's would be real here.
    pub fn are_within(&self, uid: u32) -> bool {
        uid == 0 || self.uid == uid && self.capabilities == 0
    }

    /// For the calling thread alone. Its other IDs stay, so the user can neither signal nor trace it.
    pub fn assume(&self) -> io::Result<()> {
        self.assume_ids()?;
        let effective = CapabilitySet::from_bits_retain(self.capabilities);
        Ok(thread::set_capabilities(None, thread::CapabilitySets { effective, ..thread::capabilities(None)? })?)
    }

    /// Takes on only the IDs, and only while `work` lasts. Unless they are root's, the kernel suspends the capabilities
    /// that override a file's permissions.
    pub fn exercise<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        let own = Self { uid: geteuid().as_raw(), gid: getegid().as_raw(), groups: own_groups()?, capabilities: 0 };
        let outcome = self.assume_ids().map(|()| work());
        own.assume_ids().and(outcome)
    }

    fn assume_ids(&self) -> io::Result<()> {
        if own_groups()? != self.groups {
            thread::set_thread_groups(&self.groups.iter().map(|gid| Gid::from_raw(*gid)).collect::<Vec<_>>())?;
        }
        // SAFETY: both take a number. Neither reports failure, but each returns the ID that was in force.
        let in_force = unsafe {
            libc::setfsgid(self.gid);
            libc::setfsuid(self.uid);
            (libc::setfsuid(u32::MAX) as u32, libc::setfsgid(u32::MAX) as u32)
        };
        if in_force == (self.uid, self.gid) { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }
}

fn own_groups() -> io::Result<Vec<u32>> {
    Ok(getgroups()?.into_iter().map(Gid::as_raw).collect())
}

/// Does `work` on a thread of its own, as a user who owns nothing, is in no group and has no capability.
pub async fn as_stranger<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    use rustix::process::Uid;
    /// Just below the guests' IDs. Not that of `nobody`, whose processes could signal the thread.
    const STRANGER: u32 = 1_999_999_999;
    let become_stranger = || {
        let (uid, gid, own) = (Uid::from_raw(STRANGER), Gid::from_raw(STRANGER), thread::capabilities(None)?);
        thread::set_capabilities(None, thread::CapabilitySets { effective: own.permitted, ..own })?;
        thread::set_thread_groups(&[])?;
        thread::set_thread_res_gid(gid, gid, gid)?;
        thread::set_thread_res_uid(uid, uid, uid)?;
        let none = CapabilitySet::empty();
        thread::set_capabilities(None, thread::CapabilitySets { effective: none, permitted: none, inheritable: none })
    };
    let (sender, outcome) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().spawn(move || drop(sender.send(become_stranger().map(|()| work()))))?;
    Ok(outcome.await.map_err(io::Error::other)??)
}
