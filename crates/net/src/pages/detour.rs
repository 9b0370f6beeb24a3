//! Pages on their way home over the job's link, for when the host takes no new connection: its daemon may be down, or on
//! another port. Home asks for each piece, so that calls wait behind few of them, and few wait in its memory.
//! It can also pass them on, to a host that the first cannot reach.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use roam_protocol::link::{ToHome, ToHost, Transfer};
use roam_protocol::{Epoch, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::PageTransport;
use super::pieces::{Memory, STALL, in_time, send};
use crate::channel::Outbox;
use crate::frame;

const PIECE_BYTES: usize = 64 << 10;
/// So many hold up the link's calls for 4 ms at 1 Gbit/s.
const PIECES_AHEAD: usize = 8;

/// The queues of the transfers under way, by their numbers.
pub(super) struct Queues<T>(Mutex<HashMap<u64, mpsc::Sender<T>>>);

impl<T> Default for Queues<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Queues<T> {
    fn open(&self, number: u64) -> mpsc::Receiver<T> {
        let (mut queues, (sender, receiver)) = (self.0.lock(), mpsc::channel(PIECES_AHEAD));
        queues.retain(|_, queue| !queue.is_closed());
        queues.insert(number, sender);
        receiver
    }

    /// A peer that sends more than was asked for ends the transfer.
    fn add(&self, number: u64, item: T) {
        let mut queues = self.0.lock();
        if queues.get(&number).is_some_and(|queue| queue.try_send(item).is_err()) {
            queues.remove(&number);
        }
    }
}

/// Home's end, for one link.
pub struct Detour {
    outbox: Outbox<ToHost>,
    pieces: Queues<Vec<u8>>,
}

impl Detour {
    pub fn new(outbox: Outbox<ToHost>) -> Self {
        Self { outbox, pieces: Queues::default() }
    }

    pub fn on_piece(&self, number: u64, bytes: Vec<u8>) {
        self.pieces.add(number, if bytes.len() <= PIECE_BYTES { bytes } else { Vec::new() })
    }

    /// `read` is given what a connection for that body's pages would carry.
    pub(super) async fn fetch<T, F>(&self, epoch: Epoch, read: impl FnOnce(DuplexStream) -> F) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        static LAST_NUMBER: AtomicU64 = AtomicU64::new(0);
        let (number, (mut inlet, outlet)) = (LAST_NUMBER.fetch_add(1, Relaxed), duplex(PIECE_BYTES));
        let mut pieces = self.pieces.open(number);
        self.outbox.send(ToHost::BeginPages(number, epoch));
        (1..PIECES_AHEAD).for_each(|_| self.outbox.send(ToHost::MorePages(number)));
        let pour = async move {
            while let Some(piece) = pieces.recv().await.filter(|piece| !piece.is_empty()) {
                self.outbox.send(ToHost::MorePages(number));
                inlet.write_all(&piece).await?;
            }
            drop(inlet);
            std::future::pending().await
        };
        tokio::select! {
            outcome = read(outlet) => outcome,
            outcome = pour => outcome,
        }
    }
}

impl PageTransport {
    /// For home: takes the pages of the body `old` over its link, and gives them to `new`. Dropping the future ends that.
    pub async fn pass_on(&self, detour: Arc<Detour>, old: Epoch, to: Peer, new: Epoch) -> io::Result<()> {
        let (shared, mut task) = (self.0.clone(), JoinSet::new());
        let pass_on = async move {
            let mut stream = shared.dial_for_pages(&to).await?;
            in_time(frame::write(&mut stream, &Transfer::Put(new))).await?;
            let copy = |mut pages: DuplexStream| async move {
                let mut bytes = vec![0; PIECE_BYTES];
                while let count @ 1.. = in_time(pages.read(&mut bytes)).await? {
                    in_time(stream.write_all(&bytes[..count])).await?;
                    in_time(stream.flush()).await?;
                }
                in_time(frame::read::<()>(&mut stream, 0)).await
            };
            detour.fetch(old, copy).await
        };
        task.spawn_on(pass_on, self.thread());
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    }

    /// For the host, as is `more_pages`.
    pub fn begin_pages(&self, number: u64, memory: Option<Arc<Memory>>, outbox: Outbox<ToHome>) {
        let (shared, mut requests) = (self.0.clone(), self.0.detours.open(number));
        self.thread().spawn(async move {
            let (mut inlet, mut outlet) = duplex(PIECE_BYTES);
            let fill = async move { send(&mut inlet, &*memory?, &shared.gentle).await.ok() };
            let pass_on = async move {
                while timeout(STALL, requests.recv()).await?.is_some() {
                    let mut bytes = Vec::with_capacity(PIECE_BYTES);
                    let is_last = outlet.read_buf(&mut bytes).await? == 0;
                    outbox.send(ToHome::Pages(number, bytes));
                    // A home that asks without reading must not fill this node's memory.
                    timeout(STALL, outbox.passed()).await?;
                    if is_last {
                        break;
                    }
                }
                io::Result::Ok(())
            };
            tokio::join!(fill, pass_on)
        });
    }

    pub fn more_pages(&self, number: u64) {
        self.0.detours.add(number, ())
    }
}
