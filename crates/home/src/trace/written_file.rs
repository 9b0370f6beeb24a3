//! The pipe or socket to which a thread is writing, in case another thread closes the descriptor meanwhile.
//!
//! Natively the call keeps its file. One that is resumed looks the number up again, and would find nothing or another file.
//! So the keeper has a duplicate until the call ends. If the number has ceased to lead there, it writes the rest itself,
//! while the thread sleeps in `pause` and takes its signals as it would in the call.

use std::cell::Cell;
use std::io::{self, IoSlice, Write};
use std::os::fd::OwnedFd;
use std::rc::Rc;

use roam_abi::errno::ERESTARTSYS;
use roam_os::task;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use rustix::fs::{FileType, OFlags, Statx};
use rustix::io::{Errno, ReadWriteFlags};
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{SendFlags, SocketType};
use tokio::task::AbortHandle;

use super::transfer::Transfer;

/// What a pipe holds.
const CHUNK_BYTES: u64 = 64 << 10;

pub struct WrittenFile {
    file: OwnedFd,
    number: i32,
    is_pipe: bool,
    /// A call on the number has been refused.
    is_refused: Cell<bool>,
}

/// The keeper's writing of one of the thread's buffers. It ends with this.
pub struct Relay {
    task: AbortHandle,
    outcome: Rc<Outcome>,
    raises_sigpipe: bool,
}

#[derive(Default)]
struct Outcome {
    bytes: Cell<u64>,
    errno: Cell<Option<i32>>,
}

impl WrittenFile {
    /// `None` unless the call writes plain bytes, and waits for its reader however long that takes.
    pub fn of(call: Transfer, group: Pid) -> Option<Rc<Self>> {
        let (number, thread) = (call.args[0] as i32, call.is_plain_write().then_some(call.thread)?);
        let kind = FileType::from_raw_mode(thread.task().ok()?.descriptor_status(number).ok()?.stx_mode.into());
        // No other kind is borrowed, since closing it could wait for a server.
        (kind.is_fifo() || kind.is_socket()).then_some(())?;
        let file = task::borrow_descriptor(thread.tid(), number).or_else(|_| task::borrow_descriptor(group.0, number));
        let (file, is_pipe) = (file.ok()?, kind.is_fifo());
        let flags = rustix::fs::fcntl_getfl(&file).ok()?;
        let is_patient_stream = || {
            sockopt::socket_type(&file) == Ok(SocketType::STREAM)
                && sockopt::socket_timeout(&file, Timeout::Send) == Ok(None)
        };
        let waits = flags.intersects(OFlags::RWMODE) && !flags.contains(OFlags::NONBLOCK);
        (waits && (is_pipe || is_patient_stream()))
            .then(|| Rc::new(Self { file, number, is_pipe, is_refused: false.into() }))
    }

    /// Whether its number no longer leads to it.
    pub fn is_closed(&self, thread: &Tracee) -> bool {
        let identity = |file: Statx| (file.stx_dev_major, file.stx_dev_minor, file.stx_ino);
        let present = thread.task().and_then(|task| task.descriptor_status(self.number));
        self.is_refused.get() || present.map(identity).ok() != task::cached_status(&self.file, "").map(identity).ok()
    }

    pub fn note_refusal(&self) {
        self.is_refused.set(true);
    }

    /// Begins to write the buffer in which byte `done` of the call lies. The thread is interrupted when that has ended.
    pub fn relay(self: Rc<Self>, call: Transfer, done: u64) -> Option<Relay> {
        let [_, start, len, flags, ..] = call.rest(done)?.args;
        let raises_sigpipe = self.is_pipe || done == 0 && flags as i32 & libc::MSG_NOSIGNAL == 0;
        let (thread, outcome) = (call.thread.clone(), Rc::<Outcome>::default());
        let noted = outcome.clone();
        let task = tokio::task::spawn_local(async move {
            let written = self.write_all(&thread, start, len, &noted.bytes).await;
            noted.errno.set(written.err().map(|error| error.raw_os_error().unwrap_or(libc::EIO)));
            // One that has just died has a status to say so.
            let _ = thread.interrupt();
        });
        Some(Relay { task: task.abort_handle(), outcome, raises_sigpipe })
    }

    async fn write_all(&self, thread: &Tracee, start: u64, len: u64, done: &Cell<u64>) -> io::Result<()> {
        let watched = roam_os::watch_for_room(self.file.try_clone()?)?;
        while done.get() < len {
            let (next, chunk_len) = (start.wrapping_add(done.get()), CHUNK_BYTES.min(len - done.get()));
            thread.fault_in(next, chunk_len).await;
            let mut chunk = vec![0; chunk_len as usize];
            let readable = Some(thread.read_some(next, &mut chunk)).filter(|len| *len > 0).ok_or(Errno::FAULT)?;
            match self.write_at_once(&chunk[..readable]) {
                Ok(written) => done.set(done.get() + written as u64),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => watched.writable().await?.clear_ready(),
                Err(error) => return Err(error),
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// `O_NONBLOCK` cannot be set, since others may share the open file.
    fn write_at_once(&self, bytes: &[u8]) -> io::Result<usize> {
        if !self.is_pipe {
            return Ok(rustix::net::send(&self.file, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?);
        }
        match rustix::io::pwritev2(&self.file, &[IoSlice::new(bytes)], u64::MAX, ReadWriteFlags::NOWAIT) {
            // A named pipe, or any before Linux 6.4.
            Err(Errno::OPNOTSUPP) => match task::reopen(&self.file, OFlags::WRONLY | OFlags::NONBLOCK) {
                Err(error) if error.raw_os_error() == Some(libc::ENXIO) => Err(Errno::PIPE.into()),
                own => own?.write(bytes),
            },
            written => Ok(written?),
        }
    }
}

impl Relay {
    /// For the thread as it leaves its `pause`. Returns what a write of that buffer would have.
    pub fn finish(self, thread: &Tracee) -> io::Result<i64> {
        match (self.outcome.bytes.get(), self.outcome.errno.get()) {
            (0, Some(libc::EPIPE)) if self.raises_sigpipe => {
                thread.signal(libc::SIGPIPE).map(|()| -i64::from(libc::EPIPE))
            }
            (0, errno) => Ok(-errno.map_or(ERESTARTSYS, i64::from)),
            (bytes, _) => Ok(bytes as i64),
        }
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.task.abort();
    }
}
