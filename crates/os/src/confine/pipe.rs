//! Gives the job a pipe of its own in the place of one that it is to read, which it could open again for writing.
//!
//! Others may go on reading the real pipe after the job, as a shell does with its script. So the relay copies with `tee`,
//! and takes from the real pipe only what the job has taken from its own.

use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::event::PollFlags;
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{PIPE_BUF, SpliceFlags, fcntl_setpipe_size, splice, tee};

use super::relay::{self, Tie, wait};

/// How often a pipe is looked at that the job has made too large to say when it is empty.
const LOOK_PERIOD: Duration = Duration::from_millis(1);

struct Relay<'a> {
    source: BorrowedFd<'a>,
    copy: PipeWriter,
    null: File,
    /// The bytes at the front of the source that have been copied.
    offered: usize,
}

/// Returns the job's end.
pub fn relay(source: BorrowedFd, ties: &PipeWriter) -> io::Result<OwnedFd> {
    let ((jobs_end, copy), null) = (io::pipe()?, File::options().write(true).open("/dev/null")?);
    // A pipe of one page is writable only when it is empty.
    fcntl_setpipe_size(&copy, PIPE_BUF)?;
    let needed = [source.as_raw_fd(), copy.as_raw_fd(), null.as_raw_fd()];
    relay::start(ties, &needed, |tie| Relay { source, copy, null, offered: 0 }.run(tie))?;
    Ok(jobs_end.into())
}

impl Relay<'_> {
    /// Ends with the source, or when the job has closed its end.
    fn run(mut self, tie: Tie) -> io::Result<()> {
        let mut tie = Some(tie);
        loop {
            let copy = self.copy.as_fd();
            let next = if self.offered == 0 { (self.source, PollFlags::IN) } else { (copy, PollFlags::OUT) };
            let closed = (copy, PollFlags::ERR);
            let ended = tie.as_ref().map_or(closed, |tie| (tie.first.as_fd(), PollFlags::IN));
            let [_, closed, ended] = wait([next, closed, ended], None)?;
            self.take_what_was_read()?;
            if !closed.is_empty() {
                return Ok(());
            } else if !ended.is_empty() {
                tie = None;
            } else if self.offered > 0 {
                std::thread::sleep(LOOK_PERIOD);
            } else {
                match tee(self.source, &self.copy, usize::MAX >> 1, SpliceFlags::NONBLOCK) {
                    Ok(0) => return Ok(()),
                    Ok(count) => self.offered = count,
                    // The source is empty, or the job has filled its own pipe.
                    Err(Errno::AGAIN) if ioctl_fionread(&self.copy)? > 0 => std::thread::sleep(LOOK_PERIOD),
                    Err(Errno::AGAIN) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
    }

    fn take_what_was_read(&mut self) -> io::Result<()> {
        let read = self.offered.saturating_sub(ioctl_fionread(&self.copy)? as usize);
        self.offered -= read;
        match splice(self.source, None, &self.null, None, read, SpliceFlags::NONBLOCK) {
            Ok(_) | Err(Errno::AGAIN) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
