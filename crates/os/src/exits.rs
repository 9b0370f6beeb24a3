//! Hears of the end of processes whose first thread is no longer traced.
//!
//! A traced zombie belongs to its tracer, and its parent cannot reap it although a pidfd says that it has ended. So a first
//! thread is *let go* at its exit stop, after which it makes no call. Its process is then watched through a pidfd.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};

use crate::tracee::Status;

const NO_WAIT: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

pub struct Exits {
    epoll: OwnedFd,
    /// For each process, its pidfd and the status that it is to be given.
    watched: HashMap<i32, (Arc<OwnedFd>, Status)>,
}

/// Is readable while a process that the calling thread has asked to watch has ended. Waking any other would cost a second wake-up.
pub fn own_bell() -> io::Result<Rc<OwnedFd>> {
    thread_local!(static BELL: OnceCell<Rc<OwnedFd>> = const { OnceCell::new() });
    BELL.with(|own| match own.get() {
        Some(bell) => Ok(bell.clone()),
        None => Ok(epoll::create(epoll::CreateFlags::CLOEXEC).map(|bell| own.get_or_init(|| bell.into()).clone())?),
    })
}

impl Exits {
    pub fn new() -> io::Result<Self> {
        Ok(Self { epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?, watched: HashMap::new() })
    }

    /// Fails for a thread that is not the first of its process.
    pub fn watch(&mut self, pid: i32, end: Status) -> io::Result<Arc<OwnedFd>> {
        let id = rustix::process::Pid::from_raw(pid).ok_or_else(crate::tracee::gone)?;
        let pidfd = Arc::new(rustix::process::pidfd_open(id, rustix::process::PidfdFlags::empty())?);
        for epoll in [&self.epoll, &*own_bell()?] {
            epoll::add(epoll, &pidfd, epoll::EventData::new_u64(pid as u64), epoll::EventFlags::IN)?;
        }
        self.watched.insert(pid, (pidfd.clone(), end));
        Ok(pidfd)
    }

    pub fn is_empty(&self) -> bool {
        self.watched.is_empty()
    }

    pub fn has(&self, pid: i32) -> bool {
        self.watched.contains_key(&pid)
    }

    /// A process's last thread knows better than its first how it has ended.
    pub fn amend(&mut self, pid: i32, end: Status) {
        self.watched.entry(pid).and_modify(|watched| watched.1 = end);
    }

    pub fn unwatch(&mut self, pid: i32) -> Option<Status> {
        let (pidfd, end) = self.watched.remove(&pid)?;
        let _ = epoll::delete(&self.epoll, pidfd);
        Some(end)
    }

    /// A process that its parent can reap, or has reaped.
    pub fn take_ended(&mut self) -> Option<(i32, Status)> {
        while !self.is_empty() {
            let mut room = [MaybeUninit::uninit()];
            let (events, _) = epoll::wait(&self.epoll, &mut room, Some(&NO_WAIT)).ok()?;
            let pid = events.first()?.data.u64() as i32;
            // A look that crosses another thread's exec can find the first thread dead just as it is replaced.
            if poll(&mut [PollFd::new(&self.watched.get(&pid)?.0, PollFlags::IN)], Some(&NO_WAIT)).ok()? > 0 {
                return Some((pid, self.unwatch(pid)?));
            }
        }
        None
    }
}
