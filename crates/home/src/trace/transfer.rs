//! Calls that return a short count when they are woken: which they are, and how to make the rest of one.
//!
//! `done` counts bytes, or messages for `sendmmsg`.

// The calls keep the names that the C library gives them.
#![allow(non_upper_case_globals)]

use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, OwnedFd};

use libc::{SYS_copy_file_range, SYS_getdents64, SYS_getrandom, SYS_sendfile, SYS_splice};
use libc::{SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pwritev2, SYS_read, SYS_readv, SYS_write, SYS_writev};
use libc::{SYS_pwrite64, SYS_pwritev};
use libc::{SYS_recvfrom, SYS_recvmmsg, SYS_recvmsg, SYS_sendmmsg, SYS_sendmsg, SYS_sendto, mmsghdr, msghdr};
use roam_abi::cpu::{PAGE, Registers, bytes_of, words_of};
use roam_os::procfs::{self, Fields};
use roam_os::sockets::low_water_mark;
use roam_os::tracee::Tracee;
use roam_protocol::marshal::MAX_SIZE;
use roam_stub::layout::ZONE;
use rustix::event::{PollFd, PollFlags};
use rustix::fs::{FileType, Statx};
use rustix::net::SocketType;
use rustix::net::sockopt::{self, Timeout};

use super::fuse;
use super::spare_memory::Borrowed;
use super::terminal::RawRead;

/// The major number of /dev/zero and /dev/urandom, whose long reads look out for signals between pages.
const MEMORY_DEVICES: u32 = 1;
/// The kernel's `MAX_RW_COUNT`.
const MOST_BYTES: u64 = (1 << 31) - PAGE;
const MOST_VECTORS: u64 = libc::UIO_MAXIOV as u64;
/// Flags of a write that mean nothing to a pipe, a socket or a terminal.
const FILE_FLAGS: i32 = PIECEWISE_FLAGS | libc::RWF_APPEND | libc::RWF_NOAPPEND;
/// Those of them that mean the same to a file for each piece as for the whole.
const PIECEWISE_FLAGS: i32 = libc::RWF_HIPRI | libc::RWF_DSYNC | libc::RWF_SYNC;
const VECTOR_LEN: u64 = size_of::<libc::iovec>() as u64;
const MESSAGE_LEN: u64 = size_of::<mmsghdr>() as u64;

/// An address and a length.
type Buffer = (u64, u64);

/// A call as one thread makes it.
#[derive(Clone, Copy)]
pub struct Transfer<'a> {
    pub thread: &'a Tracee,
    pub nr: i64,
    pub args: [u64; 6],
}

/// A call that reads or writes nothing but bytes, and that the keeper could therefore make in a thread's place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlainTransfer {
    pub descriptor: i32,
    pub is_read: bool,
}

impl PlainTransfer {
    /// As far as its arguments tell.
    pub fn of(nr: u64, args: &[u64; 6]) -> Option<Self> {
        let (descriptor, flags, address) = (args[0] as i32, args[3] as i32, args[4]);
        let is_read = match nr as i64 {
            SYS_read | SYS_readv => true,
            SYS_recvfrom if flags & !libc::MSG_NOSIGNAL == 0 && address == 0 => true,
            SYS_write | SYS_writev => false,
            SYS_sendto if flags & !(libc::MSG_NOSIGNAL | libc::MSG_MORE) == 0 => false,
            _ => return None,
        };
        Some(Self { descriptor, is_read })
    }
}

/// A part of the thread's memory that a call writes to.
struct Output {
    buffers: Vec<Buffer>,
    filled: u64,
}

impl<'a> Transfer<'a> {
    pub fn new(thread: &'a Tracee, nr: u64, args: [u64; 6]) -> Self {
        Self { thread, nr: nr as i64, args }
    }

    /// Whether the call, left alone, would have gone on.
    pub fn is_short(self, done: u64) -> bool {
        self.rest(done).is_some() && self.waits_for_all(done)
    }

    /// A call that transfers the rest of the buffer in which byte `done` lies.
    pub fn rest(self, done: u64) -> Option<Self> {
        if let Some(rest) = self.rest_of_last_message(done) {
            return Some(rest);
        }
        let mut args = self.args;
        let left = |count: u64, most| count.min(most).checked_sub(done).filter(|left| *left > 0);
        match self.nr {
            // The kernel has moved the offsets on by itself.
            SYS_sendfile => args[3] = left(args[3], MOST_BYTES)?,
            SYS_copy_file_range => args[4] = left(args[4], MOST_BYTES)?,
            // Once it has moved something, it no longer waits for its pipe.
            SYS_splice => {
                (args[4], args[5]) = (left(args[4], MOST_BYTES)?, args[5] | u64::from(libc::SPLICE_F_NONBLOCK))
            }
            SYS_sendmmsg => {
                args[2] = left(u64::from(args[2] as u32), MOST_VECTORS)?;
                args[1] = args[1].wrapping_add(done * MESSAGE_LEN);
            }
            _ => {
                let mut skipped = 0u64;
                let (start, len) = self.buffers()?.into_iter().find_map(|(start, len)| {
                    let into = done - skipped;
                    skipped = skipped.saturating_add(len);
                    (into < len).then(|| (start.wrapping_add(into), len - into))
                })?;
                return Some(self.of_one_buffer(start, len.min(left(u64::MAX, MOST_BYTES)?), done));
            }
        }
        Some(Self { args, ..self })
    }

    /// Makes the `rest` of a `writev` one call again, since a pipe keeps the bytes of two calls apart. That changes a vector, which
    /// no other thread or process may be using.
    pub fn with_later_buffers(self, rest: Self, done: u64, borrowed: &mut Borrowed) -> Option<Self> {
        let [descriptor, vectors, count, ..] = self.args;
        let is_private =
            |page| self.thread.regions().ok().and_then(|all| all.at(page * PAGE)).is_some_and(|it| !it.shared);
        let pages = || vectors / PAGE..vectors.saturating_add(count.min(MOST_VECTORS) * VECTOR_LEN).div_ceil(PAGE);
        let has_one_thread = || self.thread.status().is_ok_and(|it| it.number("Threads", 10) == 1);
        let is_alone = || ZONE.contains(&vectors) || has_one_thread() && pages().all(is_private);
        let is_uncut = || self.rest(MOST_BYTES - 1).is_none();
        (matches!(self.nr, SYS_writev | SYS_pwritev2) && rest.nr == SYS_write && is_uncut() && is_alone())
            .then_some(())?;
        let [vectors, count] = self.skip_vectors([vectors, count], done, borrowed)?;
        Some(Self { nr: SYS_writev, args: [descriptor, vectors, count, 0, 0, 0], ..self })
    }

    /// Gives the `rest` of a write to a file the flags of the whole.
    pub fn with_file_flags(self, rest: Self, registers: &Registers, borrowed: &mut Borrowed) -> Option<Self> {
        let ([descriptor, start, len, ..], flags) = (rest.args, self.args[5]);
        if self.nr != SYS_pwritev2 || flags as i32 == 0 || self.may_block() {
            return Some(rest);
        }
        let (vectors, count) = match rest.nr {
            SYS_writev => (start, len),
            _ => (borrowed.constant(self.thread, registers, [start, len, 0])?, 1),
        };
        Some(Self { args: [descriptor, vectors, count, rest.offset().unwrap_or(u64::MAX), 0, flags], ..self })
    }

    /// Makes its vectors, of which this is the address and the count, begin at byte `done`. Fails if the one to be changed
    /// lies in the bytes that are left to transfer.
    pub fn skip_vectors(self, [vectors, count]: [u64; 2], done: u64, borrowed: &mut Borrowed) -> Option<[u64; 2]> {
        let mut into = done;
        let mut buffers = (0..).zip(self.buffers()?);
        let (index, (start, len)) =
            buffers.find(|(_, (_, len))| into.checked_sub(*len).map(|left| into = left).is_none())?;
        let vector = vectors + index * VECTOR_LEN;
        let is_apart = |(start, len): Buffer| vector + VECTOR_LEN <= start || start.saturating_add(len) <= vector;
        self.pieces_after(done).into_iter().all(is_apart).then_some(())?;
        borrowed.replace(self.thread, vector, &bytes_of(&[start + into, len - into]))?;
        Some([vector, count - index])
    }

    /// The address and length of each piece of its buffers from byte `done` on, as far as one call goes.
    pub fn pieces_after(self, done: u64) -> Vec<(u64, u64)> {
        let mut end = 0u64;
        let piece = |(start, len): Buffer| {
            let begin = end;
            end = end.saturating_add(len).min(MOST_BYTES);
            let from = begin.max(done);
            (from < end).then(|| (start.wrapping_add(from - begin), end - from))
        };
        self.buffers().unwrap_or_default().into_iter().filter_map(piece).collect()
    }

    /// On a stream, `sendmmsg` counts a message of which only a part has gone.
    fn rest_of_last_message(self, done: u64) -> Option<Self> {
        let length = self.last_length(done).filter(|_| self.nr == SYS_sendmmsg)?;
        let [sent] = self.thread.read_words(length).ok()?;
        let args = [self.args[0], length - offset_of!(mmsghdr, msg_len) as u64, self.args[3], 0, 0, 0];
        Self { nr: SYS_sendmsg, args, ..self }.rest(u64::from(sent as u32))
    }

    /// Where `sendmmsg` has put how much of its last message has gone.
    pub fn last_length(self, done: u64) -> Option<u64> {
        self.args[1].checked_add(done.checked_sub(1)?.checked_mul(MESSAGE_LEN)? + offset_of!(mmsghdr, msg_len) as u64)
    }

    fn of_one_buffer(self, start: u64, len: u64, done: u64) -> Self {
        if let Some(offset) = self.offset() {
            let nr = if matches!(self.nr, SYS_pread64 | SYS_preadv | SYS_preadv2) { SYS_pread64 } else { SYS_pwrite64 };
            return Self { nr, args: [self.args[0], start, len, offset.wrapping_add(done), 0, 0], ..self };
        }
        let nr = match self.nr {
            SYS_getrandom => return Self { args: [start, len, self.args[2], 0, 0, 0], ..self },
            SYS_getdents64 => SYS_getdents64,
            SYS_recvfrom => SYS_recvfrom,
            SYS_sendto | SYS_sendmsg => SYS_sendto,
            SYS_write | SYS_writev | SYS_pwritev2 => SYS_write,
            _ => SYS_read,
        };
        Self { nr, args: [self.args[0], start, len, self.flags() as u64, 0, 0], ..self }
    }

    /// Where in its file the call begins, if it does not use the descriptor's position.
    fn offset(self) -> Option<u64> {
        let has_one =
            matches!(self.nr, SYS_pread64 | SYS_preadv | SYS_preadv2 | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2);
        Some(self.args[3]).filter(|offset| has_one && *offset != u64::MAX)
    }

    /// For the rest of a transfer. A socket raises SIGPIPE, or connects, only in a call that has sent nothing yet.
    /// A terminal or a socket would wait for its least number of bytes all over again.
    pub fn continuing(mut self, done: u64) -> Self {
        if let Some(least_bytes) = self.least_bytes() {
            self.args[2] = self.args[2].min(least_bytes.saturating_sub(done));
        }
        if self.nr == SYS_sendto || self.nr == SYS_write && self.socket().is_some() {
            self.args[3] = (self.flags() & !libc::MSG_FASTOPEN | libc::MSG_NOSIGNAL) as u64;
            self.nr = SYS_sendto;
        }
        self
    }

    /// Whether its descriptor lets calls wait for others, as one of a pipe, a socket or a terminal may.
    pub fn may_block(self) -> bool {
        self.file().map(kind_of).is_ok_and(|kind| !kind.is_file() && !kind.is_dir()) && self.is_blocking()
    }

    fn is_blocking(self) -> bool {
        let info = Fields::of(self.thread.tid(), &format!("fdinfo/{}", self.args[0] as i32));
        info.is_ok_and(|info| info.number("flags", 8) as i32 & libc::O_NONBLOCK == 0)
    }

    /// The most that the call can read without waiting for a writer. A pipe or a socket holds little, and counts as empty.
    pub fn bytes_at_hand(self) -> u64 {
        match self.nr {
            SYS_getrandom => u64::MAX,
            SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 => match self.file() {
                Ok(file) if kind_of(file).is_file() => file.stx_size,
                Ok(file) if kind_of(file).is_block_device() => u64::MAX,
                Ok(file) if kind_of(file).is_char_device() && file.stx_rdev_major == MEMORY_DEVICES => u64::MAX,
                _ => 0,
            },
            _ => 0,
        }
    }

    /// The same, less what lies before the place at which it begins.
    pub fn bytes_ahead(self) -> u64 {
        let info = || Fields::of(self.thread.tid(), &format!("fdinfo/{}", self.args[0] as i32));
        let start = || self.offset().unwrap_or_else(|| info().map_or(0, |info| info.number("pos", 10)));
        match self.bytes_at_hand() {
            0 => 0,
            bytes => bytes.saturating_sub(start()),
        }
    }

    /// Whether it writes plain bytes to a pipe or a stream, and waits for the reader however long that takes.
    pub fn is_patient_write(self) -> bool {
        let is_stream = |socket| sockopt::socket_type(socket) == Ok(SocketType::STREAM);
        self.plain_write().is_some()
            && (self.file().is_ok_and(|file| kind_of(file).is_fifo()) || self.socket().is_some_and(is_stream))
            && self.socket_timeout_ns().is_none()
            && self.waits_for_all(0)
    }

    pub fn plain(self) -> Option<PlainTransfer> {
        PlainTransfer::of(self.nr as u64, &self.args)
    }

    pub fn plain_write(self) -> Option<PlainTransfer> {
        self.plain().filter(|call| !call.is_read)
    }

    /// The most that `received` can be.
    pub fn received_bytes(self, done: u64) -> u64 {
        self.outputs(done).iter().map(|output| output.filled).sum()
    }

    /// What the call has written to the thread's memory so far. That is never more than a forwarded call may carry.
    pub fn received(self, done: u64) -> io::Result<Vec<Vec<u8>>> {
        let outputs = self.outputs(done);
        if outputs.iter().map(|output| output.filled).sum::<u64>() > MAX_SIZE {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let gather = |Output { buffers, filled }| {
            let mut bytes = Vec::new();
            for (start, len) in buffers {
                let len = len.min(filled - bytes.len() as u64) as usize;
                bytes.extend(if len == 0 { Vec::new() } else { self.thread.peek(start, len)? });
            }
            Ok(bytes)
        };
        outputs.into_iter().map(gather).collect()
    }

    /// Puts what another thread has `received` from the same call into this one's buffers.
    pub fn take_over(self, done: u64, received: &[Vec<u8>]) {
        for (output, mut bytes) in self.outputs(done).into_iter().zip(received.iter().map(Vec::as_slice)) {
            for (start, len) in output.buffers {
                let part = bytes.split_off(..bytes.len().min(len as usize)).unwrap_or_default();
                self.thread.write_some(start, part);
            }
        }
    }

    /// The timeout of the socket or the terminal that it waits on, with `done` bytes in hand.
    pub fn timeout_ns(self, done: u64) -> Option<u64> {
        self.socket_timeout_ns().or_else(|| self.raw_read()?.timeout_ns(done))
    }

    pub fn is_raw_read(self) -> bool {
        self.raw_read().is_some()
    }

    /// For a call that [is short](Self::is_short): whether it is waiting for a pipe, a socket or a terminal to give or take more.
    pub fn awaits_other_end(self) -> bool {
        match self.nr {
            SYS_write | SYS_writev | SYS_pwritev2 | SYS_sendto | SYS_sendmsg | SYS_sendmmsg | SYS_sendfile => {
                self.may_block()
            }
            _ => self.nr == SYS_recvfrom || self.least_bytes().is_some(),
        }
    }

    /// For a read of a raw terminal or of a stream socket: with how many bytes it returns.
    fn least_bytes(self) -> Option<u64> {
        let of_socket = || {
            let is_plain =
                self.flags() & (libc::MSG_WAITALL | libc::MSG_PEEK | libc::MSG_OOB | libc::MSG_ERRQUEUE) == 0;
            let socket = (is_plain && matches!(self.nr, SYS_read | SYS_readv | SYS_recvfrom | SYS_recvmsg))
                .then(|| self.socket())??;
            let mark = Some(low_water_mark(socket.as_fd())).filter(|mark| *mark > 1)?;
            (sockopt::socket_type(&socket) == Ok(SocketType::STREAM) && !has_error(&socket)).then_some(mark)
        };
        self.raw_read().map(|read| read.least_bytes).or_else(of_socket)
    }

    fn raw_read(self) -> Option<RawRead> {
        let is_terminal = |file: Statx| kind_of(file).is_char_device() && RawRead::is_terminal(&file);
        (matches!(self.nr, SYS_read | SYS_readv) && self.file().is_ok_and(is_terminal)).then_some(())?;
        RawRead::of(self.duplicate()?)
    }

    fn socket_timeout_ns(self) -> Option<u64> {
        let direction = match self.nr {
            SYS_read | SYS_readv | SYS_preadv2 | SYS_recvfrom | SYS_recvmsg | SYS_recvmmsg => Timeout::Recv,
            SYS_write | SYS_writev | SYS_pwritev2 | SYS_sendto | SYS_sendmsg | SYS_sendmmsg => Timeout::Send,
            SYS_splice if self.socket().is_none() => return self.as_write_to(self.args[2]).socket_timeout_ns(),
            libc::SYS_accept | libc::SYS_accept4 | SYS_splice => Timeout::Recv,
            libc::SYS_connect | SYS_sendfile => Timeout::Send,
            _ => return None,
        };
        sockopt::socket_timeout(self.socket()?, direction).ok()??.as_nanos().try_into().ok()
    }

    pub fn buffers(self) -> Option<Vec<Buffer>> {
        let [first, start, len, _, _, flags] = self.args;
        match self.nr {
            SYS_getrandom => Some(vec![(first, start)]),
            SYS_read | SYS_pread64 | SYS_write | SYS_pwrite64 | SYS_sendto | SYS_recvfrom | SYS_getdents64 => {
                Some(vec![(start, len)])
            }
            SYS_readv | SYS_preadv | SYS_preadv2 | SYS_writev | SYS_pwritev => self.vectors(start, len),
            SYS_pwritev2
                if flags as i32 & !PIECEWISE_FLAGS == 0 || flags as i32 & !FILE_FLAGS == 0 && self.may_block() =>
            {
                self.vectors(start, len)
            }
            SYS_sendmsg => {
                let [_, _, vectors, count] = self.thread.read_words(start).ok()?;
                self.vectors(vectors, count)
            }
            // Its rest is a `read`, which would drop control messages.
            SYS_recvmsg => match self.thread.read_words(start).ok()? {
                [_, _, vectors, count, 0] => self.vectors(vectors, count),
                _ => None,
            },
            _ => None,
        }
    }

    fn vectors(self, address: u64, count: u64) -> Option<Vec<Buffer>> {
        let bytes = self.thread.read(address, count.min(MOST_VECTORS) as usize * size_of::<libc::iovec>()).ok()?;
        let mut words = words_of(&bytes);
        Some(std::iter::from_fn(|| words.next().zip(words.next())).collect())
    }

    fn outputs(self, done: u64) -> Vec<Output> {
        let offset = |arg: usize| Output::whole(self.args[arg], size_of::<libc::off_t>() as u64);
        match self.nr {
            _ if done == 0 => Vec::new(),
            SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 | SYS_sendto | SYS_sendmsg => Vec::new(),
            SYS_sendfile => vec![offset(2)],
            SYS_copy_file_range | SYS_splice => vec![offset(1), offset(3)],
            SYS_sendmmsg => (1..=done).filter_map(|sent| Some(Output::whole(self.last_length(sent)?, 4))).collect(),
            _ => {
                let mut outputs = vec![Output { buffers: self.buffers().unwrap_or_default(), filled: done }];
                if self.nr == SYS_recvfrom {
                    outputs.extend(self.outputs_of_name(self.args[4], self.args[5]));
                } else if self.nr == SYS_recvmsg {
                    let field = |offset: usize| self.args[1].wrapping_add(offset as u64);
                    let [name] = self.thread.read_words(self.args[1]).unwrap_or_default();
                    outputs.push(Output::whole(field(offset_of!(msghdr, msg_controllen)), 8));
                    outputs.push(Output::whole(field(offset_of!(msghdr, msg_flags)), 4));
                    outputs.extend(self.outputs_of_name(name, field(offset_of!(msghdr, msg_namelen))));
                }
                outputs
            }
        }
    }

    /// The sender's address, which comes with a call's first bytes, and its length, which is at `length`.
    /// That length is the whole address's, so it can reach past a short buffer. An empty one is nowhere in a deputy.
    fn outputs_of_name(self, name: u64, length: u64) -> Vec<Output> {
        let len = (name != 0).then(|| self.thread.read(length, 4).ok()?.try_into().ok()).flatten();
        let len = len.map(|len| (u32::from_ne_bytes(len) as usize).min(size_of::<libc::sockaddr_storage>()));
        let len = len.map(|len| self.thread.read_some(name, &mut vec![0; len]) as u64);
        len.map_or(Vec::new(), |len| vec![Output::whole(length, 4), Output::whole(name, len)])
    }

    fn flags(self) -> i32 {
        match self.nr {
            SYS_sendto | SYS_recvfrom | SYS_sendmmsg => self.args[3] as i32,
            SYS_sendmsg | SYS_recvmsg => self.args[2] as i32,
            _ => 0,
        }
    }

    /// Whether this transfer, left alone, returns only when it is complete. The cheap tests come first.
    fn waits_for_all(self, done: u64) -> bool {
        let (tid, descriptor, flags) = (self.thread.tid(), self.args[0] as i32, self.flags());
        let blocks = || flags & libc::MSG_DONTWAIT == 0 && self.is_blocking();
        let sound_socket = || self.socket().filter(|socket| blocks() && !has_error(socket));
        let is_stream = |socket| sockopt::socket_type(socket) == Ok(SocketType::STREAM);
        match self.nr {
            _ if self.copies_within_file() => false,
            SYS_getrandom | SYS_getdents64 => true,
            SYS_copy_file_range => {
                let offset = self.thread.read_words(self.args[3]).ok().map(|[offset]| offset);
                self.as_write_to(self.args[2]).is_below_size_limit(offset)
            }
            // Out of a pipe, it goes on until that is empty. Into one, it takes only what is at hand.
            SYS_splice => match self.as_write_to(self.args[2]) {
                target if target.socket().is_some() => target.waits_for_all(done),
                target if target.file().is_ok_and(|file| kind_of(file).is_char_device()) => target.waits_for_all(done),
                target => target.file().is_ok_and(|file| kind_of(file).is_file()),
            },
            _ if let Some(least_bytes) = self.least_bytes() => done < least_bytes && blocks(),
            SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 => {
                let is_memory = |file: Statx| kind_of(file).is_char_device() && file.stx_rdev_major == MEMORY_DEVICES;
                let is_one_buffer = matches!(self.nr, SYS_read | SYS_pread64);
                let is_served = || fuse::info_of(tid, descriptor, false).is_some();
                let has_more = || self.rest(done).is_some_and(|rest| rest.bytes_ahead() > 0);
                let is_whole_pages = done.is_multiple_of(PAGE);
                self.file().is_ok_and(|file| match is_memory(file) {
                    true => !is_one_buffer || is_whole_pages,
                    // Without the page cache, a request to a server can end at any byte.
                    false => kind_of(file).is_file() && (is_whole_pages || has_more()) && is_served(),
                })
            }
            SYS_recvfrom => {
                flags & (libc::MSG_WAITALL | libc::MSG_PEEK) == libc::MSG_WAITALL
                    && sound_socket().is_some_and(is_stream)
            }
            SYS_recvmsg => false,
            SYS_sendmmsg => sound_socket().is_some(),
            _ => match self.file().map(kind_of) {
                Ok(kind) if kind.is_socket() => sound_socket().is_some(),
                Ok(kind) if self.nr == SYS_sendfile => {
                    kind.is_file() && self.is_below_size_limit(None) || kind.is_char_device() && blocks()
                }
                Ok(kind) if kind.is_file() => self.may_go_on_in_served_file(done),
                Ok(kind) => (kind.is_fifo() || kind.is_char_device()) && blocks(),
                Err(_) => false,
            },
        }
    }

    fn may_go_on_in_served_file(self, done: u64) -> bool {
        fuse::info_of(self.thread.tid(), self.args[0] as i32, true).is_some()
            && self.is_below_size_limit(self.offset().map(|offset| offset.saturating_add(done)))
    }

    /// For a write that has come to `offset`, or else to its file's position. At the limit it would raise SIGXFSZ if it went on.
    fn is_below_size_limit(self, offset: Option<u64>) -> bool {
        let tid = self.thread.tid();
        let position = || {
            procfs::Fields::of(tid, &format!("fdinfo/{}", self.args[0] as i32)).map_or(0, |info| info.number("pos", 10))
        };
        procfs::limits(tid, [libc::RLIMIT_FSIZE]).is_ok_and(|[limit]| offset.unwrap_or_else(position) < limit.soft)
    }

    /// Such a copy may itself move the end of its source, so no second call could tell where the first would have stopped.
    pub fn copies_within_file(self) -> bool {
        let identity = |call: Self| call.file().ok().map(|file| (file.stx_dev_major, file.stx_dev_minor, file.stx_ino));
        let is_same = |other| identity(self) == identity(self.as_write_to(other));
        self.nr == SYS_copy_file_range && is_same(self.args[2]) || self.nr == SYS_sendfile && is_same(self.args[1])
    }

    /// For asking about a call's second descriptor.
    fn as_write_to(self, descriptor: u64) -> Self {
        Self { nr: SYS_write, args: [descriptor, 0, 0, 0, 0, 0], ..self }
    }

    fn file(self) -> io::Result<Statx> {
        self.thread.task()?.descriptor_status(self.args[0] as i32)
    }

    /// A duplicate of the call's descriptor, if it is a socket.
    pub fn socket(self) -> Option<OwnedFd> {
        self.file().ok().filter(|file| kind_of(*file).is_socket()).and_then(|_| self.duplicate())
    }

    fn duplicate(self) -> Option<OwnedFd> {
        let (tid, descriptor) = (self.thread.tid(), self.args[0] as i32);
        roam_os::task::borrow_descriptor(Fields::of(tid, "status").ok()?.number("Tgid", 10) as i32, descriptor).ok()
    }
}

impl Output {
    fn whole(start: u64, len: u64) -> Self {
        Self { buffers: Vec::from_iter((start != 0).then_some((start, len))), filled: len }
    }
}

fn kind_of(file: Statx) -> FileType {
    FileType::from_raw_mode(file.stx_mode.into())
}

/// An error that has ended a transfer is for the program's next call to find.
pub fn has_error(socket: &OwnedFd) -> bool {
    let mut polled = [PollFd::new(socket, PollFlags::empty())];
    rustix::event::poll(&mut polled, Some(&Default::default())).is_ok() && polled[0].revents().contains(PollFlags::ERR)
}
