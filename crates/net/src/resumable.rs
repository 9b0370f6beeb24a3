//! The bytes of a keeper-runner link, which can go on over a new connection: see `roam_protocol::rejoin`.
//!
//! Its reader and its writer never notice. While there is no connection they wait, as they would for a slow one.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use roam_protocol::rejoin::Unacknowledged;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

use crate::link::Stream;

/// One task both reads and writes it, through shared references.
pub struct Resumable<S = Stream>(Mutex<State<S>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// As far as is known.
    Connected,
    /// This end has given the connection up, which says nothing of the other end.
    TimedOut,
    /// The other end is gone, or its kernel or a firewall has given the connection up.
    Reset,
}

struct State<S> {
    connection: Option<S>,
    kept: Unacknowledged,
    /// Otherwise a connection that TCP has given up ends the link. A reset never does: it may come from whoever has got the peer's old address.
    outlasts_timeouts: bool,
    received: u64,
    health: watch::Sender<Health>,
    waiter: Waker,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Resumable<S> {
    pub fn new(connection: S, outlasts_timeouts: bool) -> Self {
        let (kept, health) = (Unacknowledged::default(), watch::Sender::new(Health::Connected));
        Self(
            State {
                connection: Some(connection),
                kept,
                outlasts_timeouts,
                received: 0,
                health,
                waiter: Waker::noop().clone(),
            }
            .into(),
        )
    }

    /// How many bytes have been read. The other end is to be told of that now and then, for its `acknowledge`.
    pub fn received(&self) -> u64 {
        self.0.lock().received
    }

    pub fn acknowledge(&self, received: u64) {
        self.0.lock().kept.acknowledge(received);
    }

    pub fn health(&self) -> watch::Receiver<Health> {
        self.0.lock().health.subscribe()
    }

    /// From now until `attach`, `received` stays as it is.
    pub fn detach(&self, health: Health) -> Option<S> {
        let mut state = self.0.lock();
        state.health.send_replace(health);
        state.connection.take()
    }

    /// Goes on over this connection, at whose other end so many bytes have been read. The next write or flush sends the rest.
    pub fn attach(&self, connection: S, received: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        if !state.kept.rewind(received) {
            return Err(io::Error::new(ErrorKind::InvalidData, "the link cannot go on from there"));
        }
        state.connection = Some(connection);
        state.health.send_replace(Health::Connected);
        state.waiter.wake_by_ref();
        Ok(())
    }

    /// Keeps from the reader and the writer those errors that a new connection may cure.
    fn poll<T>(
        &self,
        context: &mut Context,
        step: impl FnOnce(&mut State<S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        use ErrorKind::*;
        let mut state = self.0.lock();
        match step(&mut state, context) {
            Poll::Pending => {}
            Poll::Ready(Err(error)) => {
                state.health.send_replace(match error.kind() {
                    TimedOut | HostUnreachable | NetworkUnreachable | NetworkDown | ConnectionAborted
                        if state.outlasts_timeouts =>
                    {
                        Health::TimedOut
                    }
                    ConnectionReset | ConnectionRefused | BrokenPipe => Health::Reset,
                    _ => return Poll::Ready(Err(error)),
                });
                state.connection = None;
            }
            done => return done,
        }
        state.waiter.clone_from(context.waker());
        Poll::Pending
    }
}

impl<S: AsyncWrite + Unpin> State<S> {
    /// The connection, once it has taken all that is kept.
    fn poll_sent(&mut self, context: &mut Context) -> Poll<io::Result<Pin<&mut S>>> {
        let Some(connection) = &mut self.connection else { return Poll::Pending };
        while !self.kept.unsent().is_empty() {
            match ready!(Pin::new(&mut *connection).poll_write(context, self.kept.unsent()))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                count => self.kept.note_sent(count),
            }
        }
        Poll::Ready(Ok(Pin::new(connection)))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for &Resumable<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.poll(context, |state, context| {
            let Some(connection) = &mut state.connection else { return Poll::Pending };
            let before = into.filled().len();
            ready!(Pin::new(connection).poll_read(context, into))?;
            state.received += (into.filled().len() - before) as u64;
            Poll::Ready(Ok(()))
        })
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for &Resumable<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll(context, |state, context| {
            ready!(state.poll_sent(context))?;
            state.kept.add(bytes);
            Poll::Ready(Ok(bytes.len()))
        })
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(context, |state, context| ready!(state.poll_sent(context))?.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(context, |state, context| ready!(state.poll_sent(context))?.poll_shutdown(context))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn each_byte_arrives_once_though_connections_are_dropped_with_what_they_hold() {
        let (near, far) = duplex(1000);
        let (near, far) = (Resumable::new(near, true), Resumable::new(far, true));
        let sent = Vec::from_iter((0..200_000u32).flat_map(u32::to_le_bytes));
        let write = async {
            for piece in sent.chunks(3001) {
                (&near).write_all(piece).await.unwrap();
            }
            (&near).flush().await.unwrap();
            // As a link's renewals do.
            loop {
                tokio::task::yield_now().await;
                (&near).flush().await.unwrap();
            }
        };
        let read = async {
            let mut received = vec![0; sent.len()];
            for (index, piece) in received.chunks_mut(777).enumerate() {
                (&far).read_exact(piece).await.unwrap();
                if index % 3 == 0 {
                    near.acknowledge(far.received());
                }
                if index % 5 == 0 {
                    let (one, other) = duplex(1000);
                    drop([&near, &far].map(|end| end.detach(Health::Reset)));
                    near.attach(one, far.received()).and(far.attach(other, near.received())).unwrap();
                }
            }
            received
        };
        tokio::select! {
            () = write => {}
            received = read => assert!(received == sent),
        }
    }
}
