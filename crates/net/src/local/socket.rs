//! Frames on a unix socket, each of which may come with a descriptor.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use roam_os::sockets;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, recvmsg};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, Shutdown, sendmsg, shutdown, sockopt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::UnixStream;

use crate::frame::{self, HEADER_BYTES};

pub fn split(socket: UnixStream) -> (Reader, Writer) {
    halves(Socket { stream: Some(socket), wants_descriptors: true })
}

/// For a peer that has no business sending a descriptor. Closing one can take as long as its sender likes, so the
/// reading fails instead of reaching it.
pub fn split_refusing_descriptors(socket: UnixStream) -> io::Result<(Reader, Writer)> {
    if !sockets::accepts_descriptors(socket.as_fd()) {
        return Ok(split(socket));
    }
    let socket = Socket { stream: Some(socket), wants_descriptors: false };
    // A read would drop urgent data, and any descriptor with it.
    sockopt::set_socket_oobinline(&*socket, true)?;
    Ok(halves(socket))
}

fn halves(socket: Socket) -> (Reader, Writer) {
    let socket = Arc::new(socket);
    (Reader { socket: socket.clone(), frame: Vec::new(), filled: 0, descriptor: None }, Writer { socket })
}

struct Socket {
    /// Taken only by the drop.
    stream: Option<UnixStream>,
    wants_descriptors: bool,
}

impl Deref for Socket {
    type Target = UnixStream;

    fn deref(&self) -> &UnixStream {
        self.stream.as_ref().expect("it is not being dropped")
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let Some(stream) = self.stream.take().filter(|_| !self.wants_descriptors) else { return };
        let _ = shutdown(&stream, Shutdown::Read);
        if rustix::io::ioctl_fionread(&stream) != Ok(0)
            && let Ok(stream) = stream.into_std()
        {
            sockets::close_without_lingering(stream.into());
        }
    }
}

pub struct Reader {
    socket: Arc<Socket>,
    frame: Vec<u8>,
    filled: usize,
    descriptor: Option<OwnedFd>,
}

impl Reader {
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
            let receive = || match self.socket.wants_descriptors {
                true => receive(socket, buffer, &mut self.descriptor),
                false => read_without_descriptors(socket, buffer),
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

fn read_without_descriptors(socket: BorrowedFd, buffer: &mut [u8]) -> io::Result<usize> {
    let seen = recvmsg(socket, &mut [IoSliceMut::new(buffer)], &mut RecvAncillaryBuffer::default(), RecvFlags::PEEK)?;
    if seen.flags.contains(ReturnFlags::CTRUNC) {
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, "it sent a descriptor"));
    }
    Ok(rustix::io::read(socket, &mut buffer[..seen.bytes])?)
}

pub struct Writer {
    socket: Arc<Socket>,
}

impl Writer {
    /// Sends a message. If this is cancelled, the socket is left in the middle of it.
    pub async fn send<T: Serialize>(&mut self, message: &T, descriptor: Option<BorrowedFd<'_>>) -> io::Result<()> {
        self.send_frame(&frame::encode(message)?, descriptor).await
    }

    /// Returns when the peer has read all that was sent, or has closed its socket. A mere shutdown does not count.
    pub async fn wait_until_read(&self) {
        let mut pause = Duration::from_millis(1);
        while sockets::has_unread(self.socket.as_fd()) {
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
                Ok(sendmsg(self.socket.as_fd(), &[IoSlice::new(frame)], &mut control, SendFlags::NOSIGNAL)?)
            };
            let sent = self.socket.async_io(Interest::WRITABLE, send).await?;
            frame = &frame[sent..];
            descriptor = None;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::time::Instant;

    use super::*;

    const LINGER: Duration = Duration::from_secs(20);

    /// The pair accepts descriptors, as every socket does before Linux 6.16.
    #[tokio::test]
    async fn a_socket_that_lingers_holds_up_neither_reading_nor_closing() {
        for reads in [true, false] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let mut slow = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            slow.set_nonblocking(true).unwrap();
            while slow.write(&[0; 1 << 16]).is_ok() {}
            sockopt::set_socket_linger(&slow, Some(LINGER)).unwrap();
            let (near, far) = UnixStream::pair().unwrap();
            split(far).1.send(&(), Some(slow.as_fd())).await.unwrap();
            drop(slow);

            let (began, (mut reader, _)) = (Instant::now(), split_refusing_descriptors(near).unwrap());
            assert!(!reads || reader.recv::<()>(0).await.is_err());
            drop(reader);
            assert!(began.elapsed() < LINGER / 2);
        }
    }
}
