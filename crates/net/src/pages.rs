//! Carries a process's pages from one node to another.
//!
//! Pages have their own connections and their own thread, so that no call and no lease waits behind them.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use roam_protocol::link::{Purpose, Transfer};
use roam_protocol::{Epoch, JobKey, NodeId, Peer};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::frame;
use crate::identity::Identity;
use crate::link::{self, Door, Stream};
use crate::relay;
use crate::stock::Stock;

const PIECE_BYTES: u64 = 256 << 10;
/// A transfer that moves no piece for this long has failed.
const STALL: Duration = Duration::from_secs(8);
/// How long a connection is kept for the next move, which then needs no handshake.
const KEEP: Duration = Duration::from_secs(10);
const KEPT_FOR_EACH_PEER: usize = 2;
const HEADING_LIMIT_BYTES: usize = 64;
/// Sending at 1 Gbit/s takes a tenth of a core. A gentle sender rests this many times as long as it works, which
/// still gets 800 MB away within a minute.
const REST_PER_WORK: u32 = 55;
const LONGEST_REST: Duration = Duration::from_millis(200);

/// A process's memory (its `/proc/PID/mem`), and the parts of it to send or to allow writes to.
pub struct Memory {
    pub file: File,
    /// In order of address.
    pub ranges: Vec<Range<u64>>,
}

#[derive(Serialize, Deserialize)]
enum Piece {
    /// Followed by the bytes.
    Bytes { address: u64, len: u64 },
    /// Tells a whole image from a truncated one.
    End { total_bytes: u64 },
}

/// The other end of a transfer that a peer asks for.
pub trait Depot: Send + Sync + 'static {
    fn memory(&self, transfer: &Transfer, peer: &NodeId) -> Option<Arc<Memory>>;
    fn filled(&self, epoch: Epoch, bytes: u64);
}

#[derive(Clone)]
pub struct Carrier(Arc<Shared>);

struct Shared {
    identity: Identity,
    key: JobKey,
    thread: OnceLock<Handle>,
    gentle: AtomicBool,
    kept: Mutex<HashMap<NodeId, Vec<(Instant, Stream)>>>,
}

impl Carrier {
    pub fn new(identity: Identity, key: JobKey) -> Self {
        Self(Arc::new(Shared { identity, key, thread: OnceLock::new(), gentle: false.into(), kept: Mutex::default() }))
    }

    /// While this is set, sending takes under 2% of a core, since the node's owner needs all of them.
    pub fn set_gentle(&self, gentle: bool) {
        self.0.gentle.store(gentle, Ordering::Relaxed);
    }

    /// Returns the bytes carried. Dropping the future ends the transfer, though a piece may still be landing.
    pub async fn carry(&self, peer: Peer, transfer: Transfer, memory: Arc<Memory>) -> io::Result<u64> {
        let (carrier, mut task) = (self.clone(), JoinSet::new());
        task.spawn_on(async move { carrier.ask(&peer, &transfer, &memory).await }, self.thread());
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    }

    /// Answers a peer's transfers until it hangs up.
    pub fn serve(&self, mut stream: Stream, peer: NodeId, depot: Arc<impl Depot>) {
        let shared = self.0.clone();
        self.thread().spawn(async move {
            let next = async |stream: &mut Stream| {
                let transfer = tokio::time::timeout(2 * KEEP, frame::read(stream, HEADING_LIMIT_BYTES)).await??;
                let memory = depot.memory(&transfer, &peer).ok_or(io::ErrorKind::NotFound)?;
                match transfer {
                    Transfer::Get(_) => send(stream, &memory, &shared.gentle).await.map(drop),
                    Transfer::Put(epoch) => {
                        depot.filled(epoch, receive(stream, &memory).await?);
                        frame::write(stream, &()).await
                    }
                }
            };
            while next(&mut stream).await.is_ok() {}
        });
    }

    /// Fills the rest of `stock` from a peer's.
    pub async fn draw(&self, peer: Peer, stock: Arc<Stock>) -> io::Result<()> {
        let (shared, mut task) = (self.0.clone(), JoinSet::new());
        let draw = async move {
            let mut stream = link::dial(&shared.identity, &peer, Door::Runner(shared.key)).await?;
            frame::write(&mut stream, &Purpose::Relay(stock.id, stock.filled())).await?;
            relay::draw(stream, &stock).await
        };
        task.spawn_on(draw, self.thread());
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    }

    pub fn feed(&self, stream: Stream, stock: Arc<Stock>, offset: u64) {
        let shared = self.0.clone();
        self.thread().spawn(async move { relay::feed(stream, &stock, offset, &shared.gentle).await });
    }

    async fn ask(&self, peer: &Peer, transfer: &Transfer, memory: &Memory) -> io::Result<u64> {
        if let Some(stream) = self.take_kept(&peer.node) {
            match self.ask_on(stream, peer, transfer, memory).await {
                // The runner at the other end may have been replaced since.
                Err(error) if error.kind() != io::ErrorKind::TimedOut => {}
                outcome => return outcome,
            }
        }
        let mut stream = link::dial(&self.0.identity, peer, Door::Runner(self.0.key)).await?;
        frame::write(&mut stream, &Purpose::Pages).await?;
        self.ask_on(stream, peer, transfer, memory).await
    }

    async fn ask_on(&self, mut stream: Stream, peer: &Peer, transfer: &Transfer, memory: &Memory) -> io::Result<u64> {
        in_time(frame::write(&mut stream, transfer)).await?;
        let bytes = match transfer {
            Transfer::Get(_) => receive(&mut stream, memory).await?,
            Transfer::Put(_) => {
                let bytes = send(&mut stream, memory, &self.0.gentle).await?;
                in_time(frame::read::<()>(&mut stream, 0)).await?;
                bytes
            }
        };
        let mut kept = self.0.kept.lock().expect("never poisoned");
        kept.values_mut().for_each(|streams| streams.retain(|(since, _)| since.elapsed() < KEEP));
        let streams = kept.entry(peer.node.clone()).or_default();
        streams.truncate(KEPT_FOR_EACH_PEER - 1);
        streams.push((Instant::now(), stream));
        Ok(bytes)
    }

    fn take_kept(&self, node: &NodeId) -> Option<Stream> {
        let (since, stream) = self.0.kept.lock().expect("never poisoned").get_mut(node)?.pop()?;
        (since.elapsed() < KEEP).then_some(stream)
    }

    fn thread(&self) -> &Handle {
        self.0.thread.get_or_init(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime");
            let handle = runtime.handle().clone();
            std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
            handle
        })
    }
}

fn pieces(range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let piece = |start: u64| (start < range.end).then(|| start..range.end.min((start / PIECE_BYTES + 1) * PIECE_BYTES));
    std::iter::successors(piece(range.start), move |last| piece(last.end))
}

async fn send(to: &mut (impl AsyncWriteExt + Unpin), memory: &Memory, gentle: &AtomicBool) -> io::Result<u64> {
    let (mut wire, mut total_bytes, mut worked) = (Vec::new(), 0, thread_time());
    for piece in memory.ranges.iter().flat_map(pieces).collect::<Vec<_>>() {
        let len = piece.end - piece.start;
        wire.extend(frame::encode(&Piece::Bytes { address: piece.start, len })?);
        let start = wire.len();
        wire.resize(start + len as usize, 0);
        // Not `process_vm_readv`, which would unshare a forked child's pages.
        memory.file.read_exact_at(&mut wire[start..], piece.start)?;
        total_bytes += len;
        if wire.len() as u64 >= PIECE_BYTES {
            in_time(to.write_all(&wire)).await?;
            wire.clear();
            tokio::task::yield_now().await;
            if gentle.load(Ordering::Relaxed) {
                let before = std::mem::replace(&mut worked, thread_time());
                tokio::time::sleep(((worked - before) * REST_PER_WORK).min(LONGEST_REST)).await;
            }
        }
    }
    wire.extend(frame::encode(&Piece::End { total_bytes })?);
    in_time(to.write_all(&wire)).await?;
    in_time(to.flush()).await?;
    Ok(total_bytes)
}

fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub async fn receive(from: &mut (impl AsyncReadExt + Unpin), memory: &Memory) -> io::Result<u64> {
    let invalid = |reason| io::Error::new(io::ErrorKind::InvalidData, reason);
    let (mut bytes, mut received) = (Vec::new(), 0);
    loop {
        match in_time(frame::read(from, HEADING_LIMIT_BYTES)).await? {
            Piece::End { total_bytes } if total_bytes == received => return Ok(received),
            Piece::End { .. } => return Err(invalid("the image is truncated")),
            Piece::Bytes { address, len } => {
                let range = memory.ranges.get(memory.ranges.partition_point(|range| range.end <= address));
                if len > PIECE_BYTES || !range.is_some_and(|range| range.start <= address && len <= range.end - address)
                {
                    return Err(invalid("the image has pages outside its mappings"));
                }
                bytes.resize(len as usize, 0);
                in_time(from.read_exact(&mut bytes)).await?;
                memory.file.write_all_at(&bytes, address)?;
                received += len;
            }
        }
    }
}

async fn in_time<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    match tokio::time::timeout(STALL, step).await {
        Err(_) => Err(io::Error::new(io::ErrorKind::TimedOut, "the transfer of its memory stalled")),
        Ok(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(io::Error::new(error.kind(), "the connection closed, and the image is truncated"))
        }
        Ok(outcome) => outcome,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn memory(bytes: &[u8], range: Range<u64>) -> Memory {
        let file = File::from(rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        file.write_all_at(bytes, 0).unwrap();
        Memory { file, ranges: vec![range] }
    }

    #[tokio::test]
    async fn only_a_whole_image_within_its_mappings_is_accepted() {
        let (bytes, range) = ((0..600_000u32).map(|at| (at % 251) as u8).collect::<Vec<_>>(), 4096..600_000);
        let mut wire = Vec::new();
        send(&mut wire, &memory(&bytes, range.clone()), &false.into()).await.unwrap();

        let sink = memory(&[], range.clone());
        assert_eq!(receive(&mut &wire[..], &sink).await.unwrap(), 600_000 - 4096);
        let mut arrived = vec![0; 600_000 - 4096];
        sink.file.read_exact_at(&mut arrived, 4096).unwrap();
        assert!(arrived == bytes[4096..]);

        for len in [0, 9, wire.len() / 2, wire.len() - 1] {
            assert!(receive(&mut &wire[..len], &sink).await.unwrap_err().to_string().contains("truncated"));
        }
        assert!(receive(&mut &wire[..], &memory(&[], 8192..600_000)).await.is_err());
    }
}
