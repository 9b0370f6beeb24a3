//! Whose rights this process uses.
//!
//! A keeper starts as root and then *acts for* its job's user: all its threads have his file-system IDs and groups and no
//! effective capabilities, so the kernel checks every open, look-up and read as if he had made it. The real, effective and
//! saved IDs stay root's. That keeps him from signalling or reading the keeper, and keeps it off his quotas.
//!
//! Each exception lasts for one closure on one thread, and all of them are in this module.

use std::io;
use std::sync::OnceLock;

use rustix::process::{Gid, Uid, getgroups};
use rustix::thread::{self, CapabilitySet, CapabilitySets};

use crate::procfs::Fields;

pub(crate) const ROOT: u32 = 0;
/// Just below the guests' IDs. Not that of `nobody`, whose processes could signal a thread that has it.
pub(crate) const STRANGER: u32 = 1_999_999_999;
/// Far above the uids that people and containers are given, and above those of guests.
const FIRST_KEEPER_UID: u32 = 2_100_000_000;

static USER: OnceLock<FileCredentials> = OnceLock::new();

/// The part of a thread's credentials that files look at.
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

    /// Makes those of the user who runs `tid` this process's for good. Threads inherit them, so it must have no other yet.
    pub fn act_for(uid: u32, tid: i32) -> io::Result<()> {
        // Its other group IDs may be those of a set-gid program.
        let real_gid = Fields::of(tid, "status")?.number("Gid", 10) as u32;
        let mut user = Self { uid, gid: real_gid, ..Self::of(tid)? };
        user.capabilities &= if uid == ROOT { thread::capabilities(None)?.permitted.bits() } else { 0 };
        user.put_on()?;
        USER.set(user).map_err(|_| io::ErrorKind::AlreadyExists.into())
    }

    /// For the calling thread alone. Only the threads of root's jobs can have other credentials than their user's.
    pub fn assume(&self) -> io::Result<()> {
        match USER.get() {
            Some(user) if user == self => Ok(()),
            // Capabilities that are another user namespace's would be real here.
            Some(user) if user.uid == ROOT && (self.uid == ROOT || self.capabilities == 0) => self.put_on(),
            _ => Err(io::ErrorKind::PermissionDenied.into()),
        }
    }

    /// The same, but only while `work` lasts.
    pub fn exercise<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        let outcome = self.assume().map(|()| work());
        if let Some(user) = USER.get().filter(|user| user.uid == ROOT && *user != self) {
            user.put_on().expect("a thread can return to the credentials that it had");
        }
        outcome
    }

    fn put_on(&self) -> io::Result<()> {
        let sets = thread::capabilities(None)?;
        thread::set_capabilities(None, CapabilitySets { effective: sets.permitted, ..sets })?;
        let groups: Vec<_> = self.groups.iter().map(|gid| Gid::from_raw(*gid)).collect();
        if getgroups()? != groups {
            thread::set_thread_groups(&groups)?;
        }
        // SAFETY: it takes a number. It reports no failure, but returns the ID that was in force.
        let gid = unsafe {
            libc::setfsgid(self.gid);
            libc::setfsgid(u32::MAX) as u32
        };
        set_file_uid(self.uid)?;
        let effective = CapabilitySet::from_bits_retain(self.capabilities);
        thread::set_capabilities(None, CapabilitySets { effective, ..sets })?;
        if gid == self.gid { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }
}

fn set_file_uid(uid: u32) -> io::Result<()> {
    // SAFETY: it takes a number. It reports no failure, but returns the ID that was in force.
    let in_force = unsafe {
        libc::setfsuid(uid);
        libc::setfsuid(u32::MAX) as u32
    };
    if in_force == uid { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

pub(crate) fn is_acting_for_user() -> bool {
    USER.get().is_some()
}

/// What a keeper needs beyond its user's rights. It is private to this crate, and docs/security.md lists each use.
#[derive(Clone, Copy)]
pub(crate) enum Privilege {
    /// For what Yama forbids, and for the calls that look at the real uid. Files' permissions still hold.
    Trace,
    /// For the files under /proc of a tracee that is not dumpable, which the kernel gives to root.
    TraceUndumpable,
    Signal,
    /// Following a link in /proc/PID/map_files.
    FindMappedFile,
    /// Opening a `pagemap` that shows the numbers of frames.
    SeeFrames,
    /// Loading the BPF programs that read a file's counts of writers, and that name the tracees that have stopped.
    LoadBpf,
    /// Raising a thread's priority, and advising the kernel on another process's memory.
    Schedule,
    /// Giving a pipe of the user's to another owner.
    GiveAway,
    /// Naming a tracee as the sender of bytes on a Unix socket.
    NameSender,
    /// Raising a tracee's hard limit, and asking for the limits that /proc shows to everybody.
    Limits,
    /// Opening for reading a file that the keeper has open for reading already.
    ReopenInput,
}

impl Privilege {
    /// `work` must start no thread, which would inherit the privilege.
    pub(crate) fn exercise<T>(self, work: impl FnOnce() -> T) -> T {
        let needed = match self {
            Self::Trace => CapabilitySet::SYS_PTRACE,
            Self::TraceUndumpable => CapabilitySet::SYS_PTRACE | CapabilitySet::DAC_OVERRIDE,
            Self::Signal => CapabilitySet::KILL,
            Self::FindMappedFile => CapabilitySet::CHECKPOINT_RESTORE,
            Self::SeeFrames => CapabilitySet::SYS_PTRACE | CapabilitySet::SYS_ADMIN,
            Self::LoadBpf => CapabilitySet::BPF | CapabilitySet::PERFMON,
            Self::Schedule => CapabilitySet::SYS_NICE,
            Self::GiveAway => CapabilitySet::CHOWN,
            Self::NameSender => CapabilitySet::SYS_ADMIN | CapabilitySet::SETUID | CapabilitySet::SETGID,
            Self::Limits => CapabilitySet::SYS_RESOURCE,
            Self::ReopenInput => CapabilitySet::DAC_READ_SEARCH,
        };
        let before = USER.get().and_then(|_| thread::capabilities(None).ok());
        let Some(before) = before.filter(|before| !before.effective.contains(needed & before.permitted)) else {
            return work();
        };
        // If it cannot be had, the kernel refuses the work.
        let effective = before.effective | needed & before.permitted;
        let _ = thread::set_capabilities(None, CapabilitySets { effective, ..before });
        let outcome = work();
        thread::set_capabilities(None, before).expect("a thread can always give a capability up");
        outcome
    }
}

/// In root's job, every process that is not dumpable would pass for its user's, but root may trace those too.
pub(crate) fn is_jobs_user(uid: u32) -> bool {
    USER.get().is_some_and(|user| user.uid == uid)
}

/// Does the node's own business as root: reading its keys, or making a socket for a link. No path or number in `work` may
/// come from a job.
pub fn as_node<T>(work: impl FnOnce() -> T) -> T {
    let Some(user) = USER.get().filter(|user| user.uid != ROOT) else { return work() };
    let _ = set_file_uid(ROOT);
    let outcome = work();
    user.put_on().expect("a thread can return to the credentials that it had");
    outcome
}

/// Makes something that the kernel counts against its maker's effective uid, under a uid that only this keeper has. So the
/// job takes nothing from the allowance of root, of its user or of another job.
pub fn on_own_account<T>(make: impl FnOnce() -> T) -> T {
    let (Some(user), Ok(sets)) = (USER.get(), thread::capabilities(None)) else { return make() };
    let become_uid = |uid| thread::set_thread_res_uid(None, Uid::from_raw(uid), None);
    // In a user namespace there may be no such uid, and then it counts as root's.
    let _ = thread::set_capabilities(None, CapabilitySets { effective: sets.permitted, ..sets })
        .and_then(|()| become_uid(FIRST_KEEPER_UID + std::process::id()));
    let made = make();
    let returned = become_uid(ROOT).map_err(io::Error::from).and_then(|()| user.put_on());
    returned.expect("a thread can return to the credentials that it had");
    made
}

/// Gives the caller all of the user's IDs, and so gives him the right to signal it. It must be a process of its own.
/// It keeps its permitted capabilities, for which the kernel lets nobody without them trace it or read its memory.
pub(crate) fn become_user() -> rustix::io::Result<()> {
    let (user, sets) = (USER.get().ok_or(rustix::io::Errno::ACCESS)?, thread::capabilities(None)?);
    let (uid, gid) = (Uid::from_raw(user.uid), Gid::from_raw(user.gid));
    thread::set_capabilities(None, CapabilitySets { effective: sets.permitted, ..sets })?;
    thread::set_keep_capabilities(true)?;
    thread::set_thread_res_gid(gid, gid, gid)?;
    thread::set_thread_res_uid(uid, uid, uid)?;
    thread::set_capabilities(None, CapabilitySets { effective: CapabilitySet::empty(), ..sets })
}

/// For the calling thread alone.
pub fn set_niceness(niceness: i32) {
    set_niceness_of(thread::gettid(), niceness);
}

/// For one of this process's threads.
pub fn set_niceness_of(thread: thread::Pid, niceness: i32) {
    let _ = Privilege::Schedule.exercise(|| rustix::process::setpriority_process(Some(thread), niceness));
}

/// Does `work` on a thread of its own, as a user who owns nothing, is in no group and has no capability.
pub async fn as_stranger<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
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
