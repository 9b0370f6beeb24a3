//! Frames on a unix socket, each of which may come with a descriptor.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::UnixStream;

use crate::frame::{self, HEADER_BYTES};

pub fn split(socket: UnixStream) -> (Reader, Writer) {
    let socket = Arc::new(socket);
    (
        Reader { socket: socket.clone(), frame: Vec::new(), filled: 0, descriptor: None, takes_descriptors: true },
        Writer { socket },
    )
}

pub struct Reader {
    socket: Arc<UnixStream>,
    frame: Vec<u8>,
    filled: usize,
    descriptor: Option<OwnedFd>,
    takes_descriptors: bool,
}

impl Reader {
    /// Has the kernel drop those that come. Unlike closing a file, that does not wait for its file server.
    pub fn discard_descriptors(&mut self) {
        self.takes_descriptors = false;
    }

    /// The next message. Safe to cancel.
    pub async fn recv<T: DeserializeOwned>(&mut self, limit_bytes: usize) -> io::Result<(T, Option<OwnedFd>)> {
        // Never reading past the frame's end is what ties a descriptor to its message.
        self.fill_to(HEADER_BYTES).await?;
        let header = std::array::from_fn(|index| self.frame[index]);
        self.fill_to(HEADER_BYTES + frame::length(header, limit_bytes)?).await?;
        let frame = std::mem::take(&mut self.frame);
        self.filled = 0;
        Ok((frame::decode(&frame[HEADER_BYTES..])?, self.descriptor.take()))
    }

    async fn fill_to(&mut self, length: usize) -> io::Result<()> {
        self.frame.resize(length.max(self.frame.len()), 0);
        while self.filled < length {
            let (socket, buffer) = (self.socket.as_fd(), &mut self.frame[self.filled..length]);
            let receive = || match self.takes_descriptors {
                true => receive(socket, buffer, &mut self.descriptor),
                false => Ok(rustix::io::read(socket, &mut *buffer)?),
            };
            match self.socket.async_io(Interest::READABLE, receive).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                bytes => self.filled += bytes,
            }
        }
        Ok(())
    }
}

/// One read, which keeps any descriptor that comes with it.
pub fn receive(socket: BorrowedFd, buffer: &mut [u8], descriptor: &mut Option<OwnedFd>) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let received = recvmsg(socket, &mut [IoSliceMut::new(buffer)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next() {
        *descriptor = descriptors.next();
    }
    Ok(received.bytes)
}

pub struct Writer {
    socket: Arc<UnixStream>,
}

impl Writer {
    /// Sends a message. If this is cancelled, the socket is left in the middle of it.
    pub async fn send<T: Serialize>(&mut self, message: &T, descriptor: Option<BorrowedFd<'_>>) -> io::Result<()> {
        self.send_frame(&frame::encode(message)?, descriptor).await
    }

    /// Returns when the peer has read all that was sent, or has closed its socket. A mere shutdown does not count.
    pub async fn wait_until_read(&self) {
        let mut pause = Duration::from_millis(1);
        while roam_os::sockets::has_unread(self.socket.as_fd()) {
            tokio::time::sleep(pause).await;
            pause = (2 * pause).min(Duration::from_secs(1));
        }
    }

    pub(super) async fn send_frame(
        &mut self,
        mut frame: &[u8],
        mut descriptor: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        while !frame.is_empty() {
            let send = || {
                let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
                let mut control = SendAncillaryBuffer::new(&mut space);
                if descriptor.is_some() {
                    control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
                }
                Ok(sendmsg(&*self.socket, &[IoSlice::new(frame)], &mut control, SendFlags::NOSIGNAL)?)
            };
            let sent = self.socket.async_io(Interest::WRITABLE, send).await?;
            frame = &frame[sent..];
            descriptor = None;
        }
        Ok(())
    }
}
