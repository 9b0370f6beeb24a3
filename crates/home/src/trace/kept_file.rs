//! The pipe or socket that a thread is reading or writing, in case another thread closes the descriptor meanwhile.
//!
//! Natively the call keeps its file. One that is made again looks the number up again, and may find nothing or another file. No look
//! beforehand can rule that out while other threads run. So the keeper has a duplicate until the call ends, and makes the rest
//! of the call itself. The thread sleeps in `pause` meanwhile, and takes its signals as it would in the call.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::ops::Deref;
use std::os::fd::OwnedFd;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use roam_abi::cpu::PAGE;
use roam_abi::errno::ERESTARTSYS;
use roam_os::locked::Locked;
use roam_os::task;
use roam_os::tracee::{Tracee, gone};
use roam_protocol::Pid;
use rustix::event::{PollFd, PollFlags};
use rustix::fs::{FileType, OFlags};
use rustix::io::{Errno, ReadWriteFlags};
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType};
use rustix::pipe::SpliceFlags;
use tokio::io::unix::AsyncFd;
use tokio::task::AbortHandle;

use super::transfer::{PlainTransfer, Transfer, has_error};

/// What a pipe holds.
const CHUNK_BYTES: u64 = 64 << 10;
/// Of the errors of a first write, those that the keeper may get although the thread would not.
const REFUSALS: [Errno; 7] =
    [Errno::PERM, Errno::ACCESS, Errno::OPNOTSUPP, Errno::MFILE, Errno::NFILE, Errno::NOSPC, Errno::NOMEM];
/// A shutdown of one direction ends a write to a full Unix socket, but `epoll` does not tell of it.
const SHUTDOWN_POLL: Duration = Duration::from_millis(250);
/// Enough for a thread to start and make a close that does not wait.
const CLOSE_PATIENCE: Duration = Duration::from_millis(20);

pub struct KeptFile {
    file: Duplicate,
    kind: Kind,
    call: PlainTransfer,
    /// The keeper cannot use it, so the call has to go by the number after all.
    is_refused: Locked<bool>,
}

/// It may be the file's last descriptor. With `SO_LINGER` its close then waits for the reader, which the tracing thread must not.
struct Duplicate(Option<OwnedFd>);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Pipe,
    UnixSocket,
    InternetSocket,
}

/// The keeper's making of the rest of the call. It ends with this.
pub struct Relay {
    task: AbortHandle,
    work: Work,
}

enum Work {
    Write {
        outcome: Arc<Outcome>,
        raises_sigpipe: bool,
    },
    /// The task only waits for bytes. They are taken once the thread has stopped, so none is ever left in the keeper's hands.
    Read {
        file: Arc<KeptFile>,
        pieces: Vec<(u64, u64)>,
    },
}

#[derive(Default)]
struct Outcome {
    bytes: Locked<u64>,
    errno: Locked<Option<i32>>,
}

impl KeptFile {
    /// `None` unless the call waits for the other end however long that takes.
    pub fn of(thread: &Tracee, group: Pid, call: PlainTransfer) -> Option<Arc<Self>> {
        let number = call.descriptor;
        let kind = FileType::from_raw_mode(thread.task().ok()?.descriptor_status(number).ok()?.stx_mode.into());
        // No other kind is borrowed, since closing it could wait for a server.
        (kind.is_fifo() || kind.is_socket()).then_some(())?;
        let borrow = |tid| task::borrow_descriptor(tid, number);
        let duplicate = Duplicate(Some(borrow(thread.tid()).or_else(|_| borrow(group.0)).ok()?));
        let file = &*duplicate;
        let flags = rustix::fs::fcntl_getfl(file).ok()?;
        let (wrong_mode, timeout) =
            if call.is_read { (OFlags::WRONLY, Timeout::Recv) } else { (OFlags::RDONLY, Timeout::Send) };
        (flags & OFlags::RWMODE != wrong_mode && !flags.contains(OFlags::NONBLOCK)).then_some(())?;
        // The number may have changed hands since the look.
        let is_pipe = FileType::from_raw_mode(task::cached_status(file, "").ok()?.stx_mode.into()).is_fifo();
        let is_patient_stream = || {
            sockopt::socket_type(file) == Ok(SocketType::STREAM) && sockopt::socket_timeout(file, timeout) == Ok(None)
        };
        let kind = match (!is_pipe && is_patient_stream()).then(|| sockopt::socket_domain(file)) {
            None if is_pipe => Kind::Pipe,
            Some(Ok(AddressFamily::UNIX)) => Kind::UnixSocket,
            Some(Ok(AddressFamily::INET | AddressFamily::INET6)) => Kind::InternetSocket,
            _ => return None,
        };
        Some(Arc::new(Self { file: duplicate, kind, call, is_refused: false.into() }))
    }

    pub fn is_for(&self, call: Transfer) -> bool {
        call.plain() == Some(self.call)
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused.get()
    }

    /// A socket's error ends a write that has sent something, and is for the next call to find.
    pub fn has_error(&self) -> bool {
        self.kind != Kind::Pipe && has_error(&self.file)
    }

    /// Begins to transfer the call's bytes from `done` on. The thread is interrupted when that has ended.
    pub fn relay(self: Arc<Self>, call: Transfer, done: u64) -> Option<Relay> {
        let [_, _, _, flags, ..] = call.rest(done).filter(|_| !self.is_refused())?.args;
        let pieces = call.pieces_after(done);
        if self.call.is_read {
            return Some(self.relay_read(call.thread.clone(), pieces));
        }
        let raises_sigpipe = match self.kind {
            Kind::Pipe => true,
            Kind::InternetSocket => done == 0 && flags as i32 & libc::MSG_NOSIGNAL == 0,
            // It does so only before it has begun to wait.
            Kind::UnixSocket => false,
        };
        let (thread, outcome) = (call.thread.clone(), Arc::<Outcome>::default());
        let noted = outcome.clone();
        let task = tokio::task::spawn_local(async move {
            let written = self.write_all(&thread, &pieces, done > 0, &noted.bytes).await;
            let errno = written.err().map(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO));
            self.is_refused.set(errno.is_some_and(|errno| REFUSALS.contains(&errno)));
            noted.errno.set(errno.filter(|_| !self.is_refused()).map(Errno::raw_os_error));
            // One that has just died has a status to say so.
            let _ = thread.interrupt();
        });
        Some(Relay { task: task.abort_handle(), work: Work::Write { outcome, raises_sigpipe } })
    }

    fn relay_read(self: Arc<Self>, thread: Tracee, mut pieces: Vec<(u64, u64)>) -> Relay {
        let mut room = CHUNK_BYTES;
        pieces.retain_mut(|(_, len)| {
            *len = room.min(*len);
            room -= *len;
            *len > 0
        });
        let work = Work::Read { file: self.clone(), pieces: pieces.clone() };
        let task = tokio::task::spawn_local(async move {
            let awaited = async { roam_os::watch(self.file.try_clone()?)?.readable().await.map(drop) };
            self.is_refused.set(awaited.await.is_err());
            for (start, len) in pieces {
                thread.fault_in(start, len).await;
            }
            // One that has just died has a status to say so.
            let _ = thread.interrupt();
        });
        Relay { task: task.abort_handle(), work }
    }

    /// For a thread that is stopped. Returns what its read would have.
    fn read_into(&self, thread: &Tracee, pieces: &[(u64, u64)]) -> i64 {
        let (mut most, room) = (pieces.iter().map(|(_, len)| len).sum(), writable_bytes(thread, pieces));
        // Linux leaves in the file the piece that it could not store.
        if room < most {
            let at_hand = rustix::io::ioctl_fionread(&*self.file).unwrap_or(0);
            most = if at_hand > room { room / PAGE * PAGE } else { room };
            if most == 0 {
                return if at_hand > 0 { -i64::from(libc::EFAULT) } else { self.result_without_bytes() };
            }
        }
        let bytes = match self.read_at_once(most as usize) {
            Ok(bytes) => bytes,
            Err(error) => {
                let errno = Errno::from_io_error(&error).unwrap_or(Errno::IO);
                self.is_refused.set(self.is_refused() || REFUSALS.contains(&errno));
                return -if errno == Errno::AGAIN || self.is_refused() {
                    ERESTARTSYS
                } else {
                    errno.raw_os_error().into()
                };
            }
        };
        let mut left = &bytes[..];
        let is_stored = pieces.iter().all(|&(start, len)| {
            let part = left.split_off(..left.len().min(len as usize)).unwrap_or_default();
            part.is_empty() || thread.write(start, part).is_ok()
        });
        if is_stored { bytes.len() as i64 } else { -i64::from(libc::EFAULT) }
    }

    /// Of a read that has no room, and has found nothing.
    fn result_without_bytes(&self) -> i64 {
        let mut polled = [PollFd::new(&*self.file, PollFlags::RDHUP)];
        let is_over = rustix::event::poll(&mut polled, Some(&Default::default())) == Ok(1)
            && rustix::io::ioctl_fionread(&*self.file) == Ok(0);
        match is_over.then(|| sockopt::socket_error(&*self.file)) {
            None => -ERESTARTSYS,
            Some(Ok(Err(errno))) => -i64::from(errno.raw_os_error()),
            Some(_) => 0,
        }
    }

    fn read_at_once(&self, most: usize) -> io::Result<Vec<u8>> {
        let (file, mut bytes) = (&*self.file, vec![0; most]);
        let read = match self.kind {
            Kind::Pipe => {
                rustix::io::preadv2(file, &mut [IoSliceMut::new(&mut bytes)], u64::MAX, ReadWriteFlags::NOWAIT)
            }
            _ => rustix::net::recv(file, &mut bytes[..], RecvFlags::DONTWAIT).map(|(len, _)| len),
        };
        // A named pipe, or any before Linux 6.4.
        if read == Err(Errno::OPNOTSUPP) && self.kind == Kind::Pipe {
            let (mut reader, writer) = io::pipe()?;
            let len = rustix::pipe::splice(file, None, writer, None, most, SpliceFlags::NONBLOCK)?;
            bytes.truncate(len);
            reader.read_exact(&mut bytes)?;
        } else {
            bytes.truncate(read?);
        }
        Ok(bytes)
    }

    async fn write_all(
        &self,
        thread: &Tracee,
        pieces: &[(u64, u64)],
        has_begun: bool,
        done: &Locked<u64>,
    ) -> io::Result<()> {
        let (watched, mut own_end) = (roam_os::watch_for_room(self.file.try_clone()?)?, None);
        let len: u64 = pieces.iter().map(|(_, len)| len).sum();
        while done.get() < len {
            let chunk = gather(thread, pieces, done.get()).await;
            if thread.has_final_status() {
                return Err(gone());
            } else if (has_begun || done.get() > 0) && self.has_error() {
                return Err(Errno::IO.into());
            } else if chunk.is_empty() {
                return Err(Errno::FAULT.into());
            }
            match self.write_at_once(thread, own_end.as_ref(), &chunk) {
                Ok(written) => done.set(done.get() + written as u64),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.await_room(&watched).await?,
                // Unlike a new write, one that was waiting gets the socket's error first.
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe && self.kind == Kind::UnixSocket => {
                    let pending = (!has_begun && done.get() == 0).then(|| sockopt::socket_error(&*self.file));
                    return Err(pending.transpose()?.and_then(Result::err).map_or(error, io::Error::from));
                }
                // A named pipe, or any before Linux 6.4.
                Err(error)
                    if Errno::from_io_error(&error) == Some(Errno::OPNOTSUPP)
                        && self.kind == Kind::Pipe
                        && own_end.is_none() =>
                {
                    own_end = Some(self.open_own_end().await?)
                }
                Err(error) => return Err(error),
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Also returns if there will never be any.
    async fn await_room(&self, watched: &AsyncFd<OwnedFd>) -> io::Result<()> {
        loop {
            tokio::select! {
                ready = watched.writable() => return ready.map(|mut ready| ready.clear_ready()),
                () = tokio::time::sleep(SHUTDOWN_POLL), if self.kind == Kind::UnixSocket => {}
            }
            if rustix::net::send(&*self.file, &[], SendFlags::DONTWAIT | SendFlags::NOSIGNAL) == Err(Errno::PIPE) {
                return Ok(());
            }
        }
    }

    /// `O_NONBLOCK` cannot be set on the duplicate, since the program shares that.
    fn write_at_once(&self, thread: &Tracee, own_end: Option<&File>, bytes: &[u8]) -> io::Result<usize> {
        let (flags, parts) = (SendFlags::DONTWAIT | SendFlags::NOSIGNAL, [IoSlice::new(bytes)]);
        match (self.kind, own_end) {
            (Kind::InternetSocket, _) => Ok(rustix::net::send(&*self.file, bytes, flags)?),
            (Kind::UnixSocket, _) => thread.task()?.send_in_its_name(&*self.file, bytes, flags),
            (Kind::Pipe, Some(mut own_end)) => own_end.write(bytes),
            (Kind::Pipe, None) => Ok(rustix::io::pwritev2(&*self.file, &parts, u64::MAX, ReadWriteFlags::NOWAIT)?),
        }
    }

    /// A named pipe may lie on a file server.
    async fn open_own_end(&self) -> io::Result<File> {
        let (file, packets) = (self.file.try_clone()?, rustix::fs::fcntl_getfl(&*self.file)? & OFlags::DIRECT);
        match tokio::task::spawn_blocking(move || task::reopen(file, OFlags::WRONLY | OFlags::NONBLOCK)).await? {
            Ok(own_end) => Ok(rustix::fs::fcntl_setfl(&own_end, OFlags::NONBLOCK | packets).map(|()| own_end)?),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::NXIO) => Err(Errno::PIPE.into()),
            Err(_) => Err(Errno::ACCESS.into()),
        }
    }
}

/// How many of these bytes come before the first that the thread could not write to.
fn writable_bytes(thread: &Tracee, pieces: &[(u64, u64)]) -> u64 {
    let (regions, mut bytes) = (thread.regions().ok(), 0);
    let is_read_only = |address| {
        regions.as_ref().and_then(|it| it.at(address)).is_some_and(|it| it.protection & libc::PROT_WRITE == 0)
    };
    for &(start, len) in pieces {
        let end = start + thread.read_some(start, &mut vec![0; len as usize]) as u64;
        let mut pages = (start / PAGE * PAGE..end).step_by(PAGE as usize);
        let room = pages.find(|page| is_read_only(*page)).unwrap_or(end).saturating_sub(start);
        bytes += room;
        if room < len {
            break;
        }
    }
    bytes
}

/// The next bytes after the first `skipped`, up to any fault. A small `writev` has to reach its pipe in one piece.
async fn gather(thread: &Tracee, pieces: &[(u64, u64)], mut skipped: u64) -> Vec<u8> {
    let mut chunk = Vec::new();
    for &(start, len) in pieces {
        let (into, filled) = (skipped.min(len), chunk.len());
        let (from, wanted) = (start.wrapping_add(into), (len - into).min(CHUNK_BYTES - filled as u64) as usize);
        skipped -= into;
        if wanted > 0 {
            thread.fault_in(from, wanted as u64).await;
            chunk.resize(filled + wanted, 0);
            let read = thread.read_some(from, &mut chunk[filled..]);
            if read < wanted {
                chunk.truncate(filled + read);
                break;
            }
        }
    }
    chunk
}

impl Deref for Duplicate {
    type Target = OwnedFd;

    fn deref(&self) -> &OwnedFd {
        self.0.as_ref().expect("it is there until it is dropped")
    }
}

impl Drop for Duplicate {
    fn drop(&mut self) {
        let lingers = |file: &OwnedFd| sockopt::socket_linger(file).is_ok_and(|time| time > Some(Duration::ZERO));
        if let Some(socket) = self.0.take().filter(lingers) {
            // If the program still has the socket, its own close has to be the last.
            let (closing, closed) = mpsc::channel::<()>();
            let _ = std::thread::Builder::new().spawn(move || drop((socket, closing)));
            let _ = closed.recv_timeout(CLOSE_PATIENCE);
        }
    }
}

impl Relay {
    pub fn is_write(&self) -> bool {
        matches!(self.work, Work::Write { .. })
    }

    /// For the thread as it leaves its `pause`. Returns what a transfer of that rest would have.
    pub fn finish(self, thread: &Tracee, raise_sigpipe: impl FnOnce() -> io::Result<()>) -> io::Result<i64> {
        let (outcome, raises_sigpipe) = match &self.work {
            Work::Read { file, pieces } => return Ok(file.read_into(thread, pieces)),
            Work::Write { outcome, raises_sigpipe } => (outcome, *raises_sigpipe),
        };
        match (outcome.bytes.get(), outcome.errno.get()) {
            (0, Some(libc::EPIPE)) if raises_sigpipe => raise_sigpipe().map(|()| -i64::from(libc::EPIPE)),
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
