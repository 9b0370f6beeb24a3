//! The socket under every link. It fails from the moment that the node at its other end is revoked or its
//! certificate expires, so nothing that uses a link has to think of either.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::charter::Holder;
use crate::register::Register;
use crate::terms::SharedTerm;

const EXPIRED: &str = "that node's certificate has expired";

/// Tells expiry from revocation, whose error is of the same kind.
pub fn is_expiry(error: &io::Error) -> bool {
    error.to_string().ends_with(EXPIRED)
}

static SENT_BYTES: AtomicU64 = AtomicU64::new(0);
static RECEIVED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The bytes that this process has sent to other nodes, and received from them.
pub fn traffic() -> [u64; 2] {
    [SENT_BYTES.load(Relaxed), RECEIVED_BYTES.load(Relaxed)]
}

fn count_sent(bytes: usize) -> usize {
    SENT_BYTES.fetch_add(bytes as u64, Relaxed);
    bytes
}

fn receive(tcp: Pin<&mut TcpStream>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
    let room = into.remaining();
    tcp.poll_read(context, into).map_ok(|()| _ = RECEIVED_BYTES.fetch_add((room - into.remaining()) as u64, Relaxed))
}

pub struct Guarded {
    pub tcp: TcpStream,
    register: Arc<Register>,
    /// Unknown until the handshake is over.
    peer: Option<Box<Holder>>,
    term: Option<Arc<SharedTerm>>,
    /// The latest edition of the charter that was found not to bar the peer.
    cleared: u16,
    /// Empty unless it carries bulk data, which TLS would fetch with a call or more for each 16 kB.
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl Guarded {
    pub(crate) fn new(tcp: TcpStream, register: Arc<Register>) -> Self {
        Self { tcp, register, peer: None, term: None, cleared: 0, buffer: Vec::new(), unread: 0..0 }
    }

    pub(crate) fn read_ahead(&mut self, bytes: usize) {
        self.buffer.resize(bytes, 0);
    }

    pub(crate) fn watch(&mut self, peer: Holder) -> io::Result<()> {
        self.term = self.register.terms.follow(&peer);
        self.peer = Some(peer.into());
        self.socket().map(drop)
    }

    fn socket(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(peer) = &self.peer {
            let charter = self.register.current();
            if charter.edition() != self.cleared && charter.bars(peer) {
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, "that node has been revoked"));
            }
            self.cleared = charter.edition();
        }
        if self.term.as_ref().is_some_and(|term| term.lock().left().is_zero()) {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, EXPIRED));
        }
        Ok(Pin::new(&mut self.tcp))
    }
}

impl AsyncRead for Guarded {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.buffer.is_empty() {
            return receive(self.socket()?, context, into);
        }
        self.socket()?;
        let Self { tcp, buffer, unread, .. } = &mut *self;
        if Range::is_empty(unread) {
            let mut room = ReadBuf::new(buffer);
            ready!(receive(Pin::new(tcp), context, &mut room))?;
            *unread = 0..room.filled().len();
        }
        let len = unread.len().min(into.remaining());
        into.put_slice(&buffer[unread.start..][..len]);
        unread.start += len;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Guarded {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.socket()?.poll_write(context, bytes).map_ok(count_sent)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.socket()?.poll_write_vectored(context, pieces).map_ok(count_sent)
    }

    fn is_write_vectored(&self) -> bool {
        self.tcp.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
