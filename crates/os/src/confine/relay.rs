//! A relay is a process of the user's, outside the job and its confinement, that stands between the job and a descriptor
//! which it must not have. It stays in the caller's session and process group.

use std::fs::File;
use std::io::{self, IoSlice, PipeWriter};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{FileType, OFlags, fcntl_setfl};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{PidfdFlags, getpid, pidfd_open};

use crate::inherit::{HeldSignals, OneThread};
use crate::task::{borrow_descriptor, cached_status};

/// A relay needs microseconds to finish, unless it is stopped or its terminal is.
const PATIENCE: Duration = Duration::from_secs(5);

/// A relay's tie to the job's first process. The keeper hides that one's end from its parent until all ties are dropped.
pub struct Tie {
    /// Readable once the first process has ended.
    pub(super) first: OwnedFd,
    pipe: PipeWriter,
}

/// The keeper's end of the ties.
pub struct Relays(File);

impl Relays {
    /// `number` is the tracee's descriptor for the pipe's other end.
    pub fn of(tid: i32, number: i32) -> io::Result<Self> {
        let pipe = borrow_descriptor(tid, number)?;
        let is_pipe = FileType::from_raw_mode(cached_status(&pipe, "")?.stx_mode.into()) == FileType::Fifo;
        if is_pipe { Ok(Self(pipe.into())) } else { Err(io::ErrorKind::InvalidInput.into()) }
    }

    pub fn wait(&self) -> io::Result<()> {
        let [events] = wait([(self.0.as_fd(), PollFlags::HUP)], Some(PATIENCE))?;
        if events.is_empty() { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

/// Has the kernel send SIGPWR to a process if this one is killed. Whichever socket it closes first signals through the other.
pub(super) struct Alarm([UnixStream; 2]);

impl Alarm {
    /// `last` stays open until the signal has been sent, as a message that nobody reads.
    pub fn set(target: i32, last: BorrowedFd) -> io::Result<Self> {
        const F_SETSIG: i32 = 10;
        let (sockets, last) = (<[_; 2]>::from(UnixStream::pair()?), [last]);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&last));
        sendmsg(&sockets[0], &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
        for socket in &sockets {
            for (request, value) in [(libc::F_SETOWN, target), (F_SETSIG, libc::SIGPWR), (libc::F_SETFL, libc::O_ASYNC)]
            {
                // SAFETY: each of these takes a number.
                crate::check(unsafe { libc::fcntl(socket.as_raw_fd(), request, value) }.into())?;
            }
        }
        Ok(Self(sockets))
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        self.0.iter().for_each(|socket| _ = fcntl_setfl(socket, OFlags::empty()));
    }
}

/// Runs `work` in a new process, in which signals are blocked and only the descriptors in `needed` are open.
pub(super) fn start(ties: &PipeWriter, needed: &[i32], work: impl FnOnce(Tie) -> io::Result<()>) -> io::Result<()> {
    let tie = Tie { first: pidfd_open(getpid(), PidfdFlags::empty())?, pipe: ties.try_clone()? };
    let needed = [needed, &[tie.first.as_raw_fd(), tie.pipe.as_raw_fd()]].concat();
    let unneeded: Vec<_> = open_descriptors()?.into_iter().filter(|number| !needed.contains(number)).collect();
    let one_thread = OneThread::check()?;
    // The keeper does not hear of this child, and the command gets neither a SIGCHLD nor a child that it has not made.
    // SAFETY: there is one thread, and the child has a copy of its memory.
    let child =
        crate::check(unsafe { libc::syscall(libc::SYS_clone, libc::CLONE_UNTRACED, 0usize, 0usize, 0usize, 0usize) })?;
    if child == 0 {
        let _signals = HeldSignals::hold();
        // SAFETY: this process ends below, without using or dropping what owns these.
        unneeded.into_iter().for_each(|number| _ = unsafe { libc::close(number) });
        let outcome = one_thread.fork().and_then(|relay| match relay {
            Some(_) => Ok(()),
            None => {
                let _ = (rustix::thread::set_name(c"roam-relay"), std::env::set_current_dir("/"));
                work(tie)
            }
        });
        // SAFETY: it takes no pointer.
        unsafe { libc::_exit(outcome.map_or_else(|error| error.raw_os_error().unwrap_or(libc::EIO), |()| 0)) }
    }
    let mut status = 0;
    // SAFETY: `status` is valid for the one word that is written.
    crate::check(unsafe { libc::waitpid(child as i32, &mut status, libc::__WALL) }.into())?;
    if status == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(libc::WEXITSTATUS(status))) }
}

pub(super) fn open_descriptors() -> io::Result<Vec<i32>> {
    let entries = std::fs::read_dir("/proc/self/fd")?.flatten();
    Ok(entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}

/// `poll`: what has happened on each descriptor.
pub(super) fn wait<const N: usize>(
    wanted: [(BorrowedFd, PollFlags); N],
    limit: Option<Duration>,
) -> io::Result<[PollFlags; N]> {
    let mut polled = wanted.map(|(descriptor, events)| PollFd::from_borrowed_fd(descriptor, events));
    let limit = limit.and_then(|limit| Timespec::try_from(limit).ok());
    rustix::io::retry_on_intr(|| rustix::event::poll(&mut polled, limit.as_ref()))?;
    Ok(polled.map(|polled| polled.revents()))
}
