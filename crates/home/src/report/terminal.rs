//! Telling a user that a process is lost, and where and why; what limits a job; and how a long job has ended.
//!
//! The job's own descriptors are never touched, so its files and pipes get nothing of roam's. The line goes to the
//! terminal at which the job was started, as one from `write`(1) would, and to nobody once that controls none of its processes.

use roam_os::locked::Locked;
use roam_protocol::local::KeeperSpec;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use roam_os::procfs::Stat;
use roam_os::task::{Task, cached_status, reopen};
use roam_protocol::link::News;
use roam_protocol::listing::printable;
use roam_protocol::{NodeId, Pid};
use rustix::fs::{FileType, Mode, OFlags, ResolveFlags, major, makedev, minor};

use crate::record::{Mail, Processes, Record};

/// One line speaks for all that a host takes with it within this time.
const SAME_EVENT: Duration = Duration::from_secs(2);
/// After so many, the user has got the idea.
const LINE_LIMIT: usize = 10;
const REASON_LIMIT_BYTES: usize = 300;
/// Once its user has logged out, none of thousands of processes has the terminal.
const MOST_LOOKS: usize = 64;
const PSEUDO_TERMINALS: u32 = 136;
const CONSOLES: u32 = 4;

pub struct Terminal {
    job: u64,
    is_quiet: bool,
    told: Locked<Vec<(NodeId, Instant)>>,
    /// The terminal at which the job was started. Any other may be one that the job has made, and so part of its output.
    device: Option<u64>,
    /// It has to be open before the last process has gone. This also keeps its number from going to another login.
    open: Locked<Option<File>>,
    /// A path to it, for a confined job, which has none.
    remembered: Locked<Option<OwnedFd>>,
}

impl Terminal {
    pub fn new(spec: &KeeperSpec) -> Self {
        let (told, open, remembered) = Default::default();
        Self { job: spec.job, is_quiet: spec.options.quiet, told, device: device_of(spec.root), open, remembered }
    }

    /// To be called before the first process confines itself.
    pub fn remember(&self, first: Pid) {
        self.remembered.replace(find(first).ok());
    }

    /// The job's terminal, if it still controls one of these.
    fn open_for(&self, pids: impl Iterator<Item = Pid>) -> Option<File> {
        // A terminal that is stopped or full must not hold up the loss.
        let flags = OFlags::WRONLY | OFlags::NONBLOCK;
        let open = |pid| match &*self.remembered.borrow() {
            Some(path) => reopen(path, flags),
            None => reopen(find(pid)?, flags),
        };
        self.device.filter(|_| !self.is_quiet)?;
        pids.take(MOST_LOOKS).filter(|pid| device_of(*pid) == self.device).find_map(|pid| open(pid).ok())
    }

    fn tell(&self, pids: impl Iterator<Item = Pid>, line: &str) {
        if self.open_for(pids).is_none_or(|mut terminal| terminal.write(line.as_bytes()).is_err()) {
            tracing::debug!(line, "no terminal was told");
        }
    }

    /// Has the job's terminal open for as long as it controls one of the job's processes.
    pub fn keep_open(&self, processes: &Processes) {
        if self.device.is_some() && !self.is_quiet {
            self.open.replace(self.open_for(pids_of(processes)));
        }
    }

    pub fn say(&self, line: &str) {
        self.open.borrow().as_ref().map(|mut terminal| terminal.write(format!("\r{}\r\n", printable(line)).as_bytes()));
    }

    pub fn is_open(&self) -> bool {
        self.open.borrow().is_some()
    }

    pub fn say_last(&self, line: &str) {
        self.open.take().map(|mut terminal| terminal.write(format!("\r{line}\r\n").as_bytes()));
    }

    /// To be called while the process is still listed on its host.
    pub fn tell_of_loss(&self, processes: &Processes, record: &Record, host: &NodeId, reason: &str) {
        let mut told = self.told.borrow_mut();
        let is_told = told.iter().any(|(node, when)| node == host && when.elapsed() < SAME_EVENT);
        if self.is_quiet || is_told || told.len() == LINE_LIMIT {
            return;
        }
        told.push((host.clone(), Instant::now()));
        let is_next = |other: &Record| {
            let has_died = |mail: &Mail| matches!(mail, Mail::News(_, News::Died(_)));
            other.pid != record.pid && other.host().as_ref() == Some(host) && other.inbox.borrow().iter().any(has_died)
        };
        let others = match processes.all().iter().filter(|other| is_next(other)).count() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        let (timeline, reason) = (record.timeline.borrow(), &reason[..reason.floor_char_boundary(REASON_LIMIT_BYTES)]);
        let sequel = if told.len() == LINE_LIMIT { "From now on, see" } else { "See" };
        let line = format!(
            "roam: job {} lost process {} ({}){others} on {host}: {reason}. {sequel} `roam events --lost`.",
            self.job,
            record.pid,
            timeline.command()
        );
        let line = format!("\r{}\r\n", printable(&line));
        self.tell([record.pid].into_iter().chain(pids_of(processes)), &line);
    }

    /// Tells the job's terminal that the job needs more memory than any node has for it.
    pub fn warn_of_memory(&self, processes: &Processes) {
        self.warn(processes, "does not fit: no node has the memory that its processes need. See `roam why`.");
    }

    /// `words` go on from "job N".
    pub fn warn(&self, processes: &Processes, words: &str) {
        self.tell(pids_of(processes), &format!("\rroam: job {} {words}\r\n", self.job));
    }
}

fn pids_of(processes: &Processes) -> impl Iterator<Item = Pid> {
    processes.all().into_iter().map(|record| record.pid)
}

fn device_of(pid: Pid) -> Option<u64> {
    Some(Stat::of_thread(pid.0).ok()?.field(7)).filter(|device| *device != 0)
}

/// The process's root may have another terminal of that name, so this opens nothing until it has seen the very device.
fn find(pid: Pid) -> io::Result<OwnedFd> {
    let (task, device) = (Task::of(pid.0)?, device_of(pid).ok_or(io::ErrorKind::NotFound)?);
    let path = match major(device) {
        PSEUDO_TERMINALS => format!("/dev/pts/{}", minor(device)),
        CONSOLES => format!("/dev/tty{}", minor(device)),
        _ => return Err(io::ErrorKind::NotFound.into()),
    };
    // A link would lead from the keeper's root, where a terminal with the same number is another one.
    let (root, flags) = (task.follow("root")?, OFlags::PATH | OFlags::CLOEXEC);
    let found = rustix::fs::openat2(root, &path[1..], flags, Mode::empty(), ResolveFlags::NO_SYMLINKS)?;
    let status = cached_status(&found, "")?;
    let is_device = FileType::from_raw_mode(status.stx_mode.into()) == FileType::CharacterDevice;
    if !is_device || makedev(status.stx_rdev_major, status.stx_rdev_minor) != device {
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok(found)
}
