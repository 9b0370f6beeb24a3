//! Job control inside a confined job. The kernel allows that only on the controlling terminal, which the job cannot open.
//!
//! So the keeper passes a `tcsetpgrp` on the job's own terminal to the relay, which makes it on the user's. The kernel then
//! sends Ctrl-C and Ctrl-Z to the right group. The relay joins that group, and so is in the foreground just when the job is.

use std::fs;
use std::io;
use std::iter::successors;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;

use rustix::io::Errno;
use rustix::process::{Pid, setpgid};
use rustix::termios::{tcgetpgrp, tcsetpgrp};

use super::tty;
use crate::inherit::send_signal;
use crate::procfs::{self, Fields, Stat};

const F_GETOWN_EX: i32 = 16;

/// What becomes of a call that only the foreground may make.
#[derive(Clone, Copy, PartialEq)]
pub enum Turn {
    Allowed,
    /// Its group has been sent SIGTTOU.
    Signalled,
    /// No shell could continue its group.
    Refused,
}

pub struct Foreground {
    /// Its owner is the group in which the job began. Unlike a number, that never comes to mean a later group.
    first_group: UnixDatagram,
    keeper: u64,
    /// The ancestors of the job's first process.
    callers: Vec<i32>,
    has_chosen: bool,
}

impl Foreground {
    /// For the job's first process.
    pub fn new() -> io::Result<Self> {
        let (first_group, owner) = (UnixDatagram::unbound()?, -tty::own_group());
        // SAFETY: it takes a number.
        crate::check(unsafe { libc::fcntl(first_group.as_raw_fd(), libc::F_SETOWN, owner) }.into())?;
        let own = std::process::id() as i32;
        let callers = successors(Some(own), |pid| Some(Stat::of_thread(*pid).ok()?.parent())).skip(1).collect();
        Ok(Self { first_group, keeper: tracer_of(own), callers, has_chosen: false })
    }

    /// Whether the job's first group has other programs, as in a pipeline. They must keep the keyboard, since one may ask for a
    /// password. A caller is no such program: if it reads and is stopped, the user's shell takes the terminal back.
    pub fn is_shared(&self) -> bool {
        self.first_group().is_some_and(|first| self.has_outsider(first.as_raw_pid(), &self.callers))
    }

    pub fn descriptor(&self) -> i32 {
        self.first_group.as_raw_fd()
    }

    /// `None` once it is empty.
    fn first_group(&self) -> Option<Pid> {
        let mut kind_and_owner = [0i32; 2];
        // SAFETY: that is the structure which the request fills.
        unsafe { libc::fcntl(self.first_group.as_raw_fd(), F_GETOWN_EX, &raw mut kind_and_owner) };
        Pid::from_raw(kind_and_owner[1])
    }

    /// The job can pass the foreground on among its own groups while it has it, but can never take it.
    pub fn choose(&mut self, terminal: BorrowedFd, group: i32) -> rustix::io::Result<()> {
        let group = Pid::from_raw(group.max(0)).ok_or(Errno::INVAL)?;
        let is_jobs = Some(group) == self.first_group() || self.is_jobs_own(group.as_raw_pid()) && !self.is_shared();
        if !is_jobs || !tty::is_in_front(terminal).unwrap_or(false) {
            return Err(Errno::PERM);
        }
        tty::pass_foreground(terminal, group)?;
        self.has_chosen = true;
        // A group whose last process has just gone keeps the foreground, and the relay could not get that back.
        setpgid(None, Some(group)).inspect_err(|_| {
            if let Some(own) = Pid::from_raw(tty::own_group()).filter(|_| tcgetpgrp(terminal) == Ok(group)) {
                let _ = tcsetpgrp(terminal, own);
            }
        })
    }

    /// As the kernel would on the controlling terminal, for a member of `group` that neither blocks nor ignores SIGTTOU.
    pub fn turn_of(&self, terminal: BorrowedFd, group: i32) -> Turn {
        // In a pipeline, a shell is refused the foreground for the commands that should have it.
        if group <= 1 || tcgetpgrp(terminal).is_ok_and(|front| front.as_raw_pid() == group) || self.is_shared() {
            return Turn::Allowed;
        }
        let is_jobs = Pid::from_raw(group) == self.first_group() || self.is_jobs_own(group);
        if !is_jobs || is_orphaned(group) {
            return Turn::Refused;
        }
        send_signal(-group, libc::SIGTTOU);
        Turn::Signalled
    }

    /// After a stop, the user's shell gives the terminal to the group that it knows.
    pub fn follow(&self, terminal: BorrowedFd) {
        if self.has_chosen
            && let Some(first) = self.first_group()
            && tcgetpgrp(terminal) == Ok(first)
        {
            let _ = setpgid(None, Some(first));
        }
    }

    /// A caller without job control of its own would be left in the background.
    pub fn give_back(&mut self, terminal: BorrowedFd) {
        if let Some(first) = self.first_group().filter(|_| self.has_chosen) {
            let _ = self.choose(terminal, first.as_raw_pid());
        }
    }

    /// Stops the job's other groups if they wait in a read of its terminal, as the kernel would on the controlling one.
    pub fn stop_other_readers(&self, inner: BorrowedFd) {
        let (true, Ok(inner), Ok(own)) = (self.has_chosen, rustix::fs::fstat(inner), own_stat()) else { return };
        let is_reader = |tid: &i32| {
            let file = descriptor_being_read(*tid).and_then(|it| fs::metadata(format!("/proc/{tid}/fd/{it}")).ok());
            file.is_some_and(|file| (file.dev(), file.ino()) == (inner.st_dev, inner.st_ino))
        };
        for (pid, stat) in processes().filter(|(_, it)| it.session() == own.session() && it.group() != own.group()) {
            if stat.group() > 1 && numbers_in(&format!("/proc/{pid}/task")).any(|tid| is_reader(&tid)) {
                send_signal(-stat.group(), libc::SIGTTIN);
            }
        }
    }

    /// Any process of the job can join a group of the user's, so it has to have made this one, or be alone in it.
    fn is_jobs_own(&self, group: i32) -> bool {
        self.is_in_job(group) || !self.has_outsider(group, &[])
    }

    fn has_outsider(&self, group: i32, except: &[i32]) -> bool {
        let is_other = |pid| pid != std::process::id() as i32 && !except.contains(&pid) && !self.is_in_job(pid);
        // Under `hidepid` a member may be out of sight.
        Stat::of_thread(1).is_err()
            || processes().any(|(pid, it)| it.group() == group && is_other(pid) && is_alive(pid))
    }

    fn is_in_job(&self, pid: i32) -> bool {
        self.keeper != 0 && tracer_of(pid) == self.keeper
    }
}

fn own_stat() -> io::Result<Stat> {
    Stat::of_thread(std::process::id() as i32)
}

fn is_orphaned(group: i32) -> bool {
    let has_shell = |member: &Stat| {
        Stat::of_thread(member.parent()).is_ok_and(|it| it.group() != group && it.session() == member.session())
    };
    !processes().any(|(pid, it)| it.group() == group && is_alive(pid) && has_shell(&it))
}

fn is_alive(pid: i32) -> bool {
    Stat::of_thread(pid).is_ok_and(|stat| !['Z', 'X'].contains(&stat.state) || stat.threads() > 1)
}

fn tracer_of(pid: i32) -> u64 {
    Fields::of(pid, "status").map_or(0, |status| status.number("TracerPid", 10))
}

fn descriptor_being_read(tid: i32) -> Option<u32> {
    let call = procfs::read(tid, "syscall").ok()?;
    let mut words = call.split(' ');
    let is_read = [libc::SYS_read, libc::SYS_readv, libc::SYS_splice].contains(&words.next()?.parse().ok()?);
    u32::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok().filter(|_| is_read)
}

pub fn processes() -> impl Iterator<Item = (i32, Stat)> {
    numbers_in("/proc").filter_map(|pid| Some((pid, Stat::of_thread(pid).ok()?)))
}

fn numbers_in(folder: &str) -> impl Iterator<Item = i32> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}
