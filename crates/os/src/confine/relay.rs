//! A relay is a process of the user's, outside the job and its confinement, that stands between the job and a descriptor
//! which it must not have. It stays in the caller's session and process group.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{FileType, OFlags, Statx, fcntl_setfl, makedev};
use rustix::io::Errno;
use rustix::net::{self, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use tokio::io::unix::AsyncFd;
use tokio::sync::Mutex;

use super::foreground::{Foreground, Turn};
use crate::inherit::{HeldSignals, OneThread};
use crate::procfs::Stat;
use crate::task::{borrow_descriptor, cached_status};

/// A relay needs microseconds to finish, unless it is stopped or its terminal is.
const PATIENCE: Duration = Duration::from_secs(5);

/// A relay's tie to the job's first process. The keeper hides that one's end from its parent until all ties are dropped.
pub struct Tie {
    /// Readable once the first process has ended.
    pub(super) first: OwnedFd,
    /// The relay of the controlling terminal is asked to choose the foreground on it.
    pub(super) line: OwnedFd,
}

/// The keeper's end of the ties.
pub struct Relays {
    line: AsyncFd<OwnedFd>,
    /// What [`announce`] has sent.
    terminal: OnceLock<Message>,
    /// The number of the last request.
    asked: Mutex<u64>,
}

type Message = [u64; 3];

/// What the keeper asks about a process group.
const CHOOSE_FOREGROUND: u64 = 0;
const TURN_OF: u64 = 1;

/// The keeper's end, and that of the relays.
pub fn ties() -> io::Result<(OwnedFd, OwnedFd)> {
    Ok(net::socketpair(net::AddressFamily::UNIX, net::SocketType::SEQPACKET, net::SocketFlags::CLOEXEC, None)?)
}

/// Tells the keeper which terminal stands for the one that controls the caller's session.
pub(super) fn announce(ties: &OwnedFd, terminal: BorrowedFd) -> io::Result<()> {
    let (status, session) = (rustix::fs::fstat(terminal)?, Stat::of_thread(std::process::id() as i32)?.session());
    Ok(send(ties, [status.st_dev, status.st_ino, session as u64])?)
}

fn send(line: impl AsFd, message: Message) -> rustix::io::Result<()> {
    let bytes = message.map(u64::to_ne_bytes);
    net::send(line, bytes.as_flattened(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL).map(drop)
}

fn receive(line: impl AsFd) -> rustix::io::Result<Message> {
    let mut bytes = [[0; 8]; 3];
    let (count, _) = net::recv(line, bytes.as_flattened_mut(), RecvFlags::DONTWAIT)?;
    if count == size_of::<Message>() { Ok(bytes.map(u64::from_ne_bytes)) } else { Err(Errno::PIPE) }
}

impl Tie {
    /// Answers a request of the keeper's, if there is one.
    pub(super) fn answer(&self, foreground: &mut Foreground, terminal: BorrowedFd) {
        let Ok([number, group, request]) = receive(&self.line) else { return };
        let answer = match request {
            TURN_OF => foreground.turn_of(terminal, group as i32) as i32,
            _ => foreground.choose(terminal, group as i32).map_or_else(Errno::raw_os_error, |()| 0),
        };
        let _ = send(&self.line, [number, answer as u64, 0]);
    }
}

impl Relays {
    /// `number` is the tracee's descriptor for that end.
    pub fn of(tid: i32, number: i32) -> io::Result<Self> {
        let line = borrow_descriptor(tid, number)?;
        let is_socket = FileType::from_raw_mode(cached_status(&line, "")?.stx_mode.into()) == FileType::Socket;
        if !is_socket || net::sockopt::socket_domain(&line)? != net::AddressFamily::UNIX {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        Ok(Self { line: crate::watch(line)?, terminal: OnceLock::new(), asked: Mutex::new(0) })
    }

    /// Whether the file is the job's terminal, and the one that it stands for controls the process.
    pub fn stands_for_controlling(&self, file: &Statx, process: &Stat) -> bool {
        // It was sent before the job's first call.
        let terminal = self.terminal.get_or_init(|| receive(&self.line).unwrap_or_default());
        let device = makedev(file.stx_dev_major, file.stx_dev_minor);
        *terminal == [device, file.stx_ino, process.session() as u64] && process.field(7) != 0
    }

    /// Has the relay call `tcsetpgrp`. Returns 0 or an error's number.
    pub async fn choose_foreground(&self, group: i32) -> i32 {
        self.ask(CHOOSE_FOREGROUND, group).await.map_or(libc::EIO, i32::from)
    }

    /// Has the relay judge a call of that group's. Once it has gone or stopped answering, no modes reach the user's terminal.
    pub async fn turn_of(&self, group: i32) -> Turn {
        let answer = self.ask(TURN_OF, group).await;
        [Turn::Signalled, Turn::Refused].into_iter().find(|turn| answer == Some(*turn as u8)).unwrap_or(Turn::Allowed)
    }

    async fn ask(&self, request: u64, group: i32) -> Option<u8> {
        let exchange = async {
            let mut asked = self.asked.lock().await;
            *asked += 1;
            send(&self.line, [*asked, group as u64, request])?;
            loop {
                let reply = self.line.async_io(tokio::io::Interest::READABLE, |line| Ok(receive(line)?)).await?;
                if reply[0] == *asked {
                    return io::Result::Ok(reply[1] as u8);
                }
            }
        };
        tokio::time::timeout(PATIENCE, exchange).await.ok()?.ok()
    }

    pub fn wait(&self) -> io::Result<()> {
        let [events] = wait([(self.line.as_fd(), PollFlags::HUP)], Some(PATIENCE))?;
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
pub(super) fn start(ties: &OwnedFd, needed: &[i32], work: impl FnOnce(Tie) -> io::Result<()>) -> io::Result<()> {
    let tie = Tie { first: pidfd_open(getpid(), PidfdFlags::empty())?, line: ties.try_clone()? };
    let needed = [needed, &[tie.first.as_raw_fd(), tie.line.as_raw_fd()]].concat();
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
