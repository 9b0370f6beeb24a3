//! Standard error for the background processes, which drops lines when its reader falls behind. Waiting for a journal
//! that takes no more would stop gossip and let leases lapse.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex, mpsc};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::Errno;
use rustix::net::{SendFlags, send};
use rustix::pipe::PIPE_BUF;

/// A sound disk takes a line well within this, so that the line is there before whatever its writer does next.
const DISK_PATIENCE: Duration = Duration::from_millis(50);
const BACKLOG_LIMIT_BYTES: usize = 1 << 20;

static DROPPED: AtomicU64 = AtomicU64::new(0);
static IS_FILE: LazyLock<bool> =
    LazyLock::new(|| fstat(io::stderr()).is_ok_and(|log| FileType::from_raw_mode(log.st_mode).is_file()));
/// The lines that wait for the thread that is writing to the file, if there is one.
static BACKLOG: Mutex<Option<Vec<u8>>> = Mutex::new(None);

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
    if *IS_FILE {
        return write_to_file(bytes).map(|()| bytes.len());
    }
    let log = io::stderr();
    match send(&log, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
        Err(Errno::NOTSOCK) => match poll(&mut [PollFd::new(&log, PollFlags::OUT)], Some(&Timespec::default()))? {
            0 => Err(Errno::AGAIN),
            _ => rustix::io::write(&log, &bytes[..bytes.len().min(PIPE_BUF)]),
        },
        sent => sent,
    }
}

/// Linux has no write to a file that cannot block, so a thread makes it. That ends with its work, and so never keeps a signal
/// mask or credentials that the process has given up since.
fn write_to_file(bytes: &[u8]) -> Result<(), Errno> {
    let mut backlog = BACKLOG.lock().expect("never poisoned");
    if let Some(waiting) = &mut *backlog {
        return (waiting.len() < BACKLOG_LIMIT_BYTES).then(|| waiting.extend(bytes)).ok_or(Errno::AGAIN);
    }
    let (running, ended) = mpsc::channel::<()>();
    let write = move || {
        while let Some(lines) = take_backlog() {
            if rustix::io::write(io::stderr(), &lines) != Ok(lines.len()) {
                DROPPED.fetch_add(lines.iter().filter(|byte| **byte == b'\n').count() as u64, Relaxed);
            }
        }
        drop(running);
    };
    let writer = std::thread::Builder::new().spawn(write).map_err(|_| Errno::AGAIN)?;
    *backlog = Some(bytes.to_vec());
    drop(backlog);
    if ended.recv_timeout(DISK_PATIENCE) == Err(mpsc::RecvTimeoutError::Disconnected) {
        let _ = writer.join();
    }
    Ok(())
}

/// `None` tells the thread to end.
fn take_backlog() -> Option<Vec<u8>> {
    let mut backlog = BACKLOG.lock().expect("never poisoned");
    let lines = backlog.take().filter(|lines| !lines.is_empty())?;
    *backlog = Some(Vec::new());
    Some(lines)
}
