//! Standard error for the background processes, which drops lines when its reader falls behind. Waiting for a journal
//! that takes no more would stop gossip and let leases lapse.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{SendFlags, send};
use rustix::pipe::PIPE_BUF;

static DROPPED: AtomicU64 = AtomicU64::new(0);

pub struct LossyLog;

impl Write for LossyLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let dropped = DROPPED.swap(0, Relaxed);
        if dropped > 0
            && write_now(format!("{dropped} lines were dropped, since the log was full\n").as_bytes()).is_err()
        {
            DROPPED.fetch_add(dropped, Relaxed);
        }
        Ok(write_now(line).unwrap_or_else(|_| {
            DROPPED.fetch_add(1, Relaxed);
            line.len()
        }))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Other programs may share the stream, so it is not made non-blocking.
fn write_now(bytes: &[u8]) -> Result<usize, Errno> {
    let log = io::stderr();
    match send(&log, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
        Err(Errno::NOTSOCK) => match poll(&mut [PollFd::new(&log, PollFlags::OUT)], Some(&Timespec::default()))? {
            0 => Err(Errno::AGAIN),
            _ => rustix::io::write(&log, &bytes[..bytes.len().min(PIPE_BUF)]),
        },
        sent => sent,
    }
}
