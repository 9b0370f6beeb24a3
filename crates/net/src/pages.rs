//! Carries a process's pages from one node to another.
//!
//! Pages have their own connections and their own thread, so that no call and no lease waits behind them.

mod chunks;
mod detour;
mod packer;
mod pieces;

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use roam_protocol::link::{Purpose, Transfer};
use roam_protocol::{Epoch, JobKey, NodeId, Peer};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

pub use self::chunks::{Feeder, Stock};
pub use self::detour::Detour;
use self::detour::Queues;
use self::pieces::{HEADING_LIMIT_BYTES, in_time, send};
pub use self::pieces::{Memory, receive};
use crate::blob::Blob;
use crate::frame;
use crate::identity::Identity;
use crate::link::{self, Door, Stream};
use crate::{proof, relay};

/// How long a connection is kept for the next move, which then needs no handshake.
const KEEP: Duration = Duration::from_secs(10);
const KEPT_FOR_EACH_PEER: usize = 2;
/// One thread can compress about twice what a gigabit link carries, and memory often shrinks to a quarter.
const THREADS: usize = 3;
const MOST_PEERS: usize = 4096;

/// The other end of a transfer that a peer asks for.
pub trait MemoryAccess: Send + Sync + 'static {
    fn memory(&self, transfer: &Transfer, peer: &NodeId) -> Option<Arc<Memory>>;
    fn filled(&self, epoch: Epoch, bytes: u64);
}

#[derive(Clone)]
pub struct PageTransport(Arc<Shared>);

struct Shared {
    identity: Identity,
    key: JobKey,
    threads: [OnceLock<Handle>; THREADS],
    /// Receives, stores and passes on chunks of input, with no other thread to wake. It may wait for the disk.
    chunk_thread: OnceLock<Handle>,
    transfers: AtomicUsize,
    gentle: AtomicBool,
    shuns_loopback: AtomicBool,
    /// Only a runner has this: the addresses at which a member has answered it.
    proved: OnceLock<Mutex<HashSet<SocketAddr>>>,
    kept: Mutex<HashMap<NodeId, Vec<(Instant, Stream)>>>,
    /// The feeders whose last call got no answer, and whether each is being called again.
    silent: Mutex<HashMap<SocketAddr, bool>>,
    /// Home's requests for pieces over the link.
    detours: Queues<()>,
}

impl Shared {
    /// Home can stand in for a feeder, so no process waits twice for one that does not answer. That is tried again in the background.
    async fn dial_feeder(self: &Arc<Self>, peer: &Peer) -> io::Result<Stream> {
        let call = async |shared: Arc<Self>, peer: Peer| {
            let dialled = tokio::time::timeout(relay::SILENCE, shared.dial(&peer)).await;
            let dialled = dialled.unwrap_or_else(|late| Err(late.into()));
            let mut silent = shared.silent.lock().expect("never poisoned");
            silent.remove(&peer.address);
            if dialled.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) && silent.len() < MOST_PEERS
            {
                silent.insert(peer.address, false);
            }
            dialled
        };
        let call = call(self.clone(), peer.clone());
        let was_called =
            self.silent.lock().expect("never poisoned").get_mut(&peer.address).map(|it| std::mem::replace(it, true));
        match was_called {
            None => return call.await,
            Some(false) => drop(tokio::spawn(call)),
            Some(true) => {}
        }
        Err(io::ErrorKind::HostUnreachable.into())
    }

    async fn dial_for_pages(&self, peer: &Peer) -> io::Result<Stream> {
        let mut stream = self.dial(peer).await?;
        frame::write(&mut stream, &Purpose::Pages).await?;
        link::widen(&mut stream).map(|()| stream)
    }

    async fn dial(&self, peer: &Peer) -> io::Result<Stream> {
        if self.shuns_loopback.load(Ordering::Relaxed) && is_loopback(peer.address.ip()) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("{} is no other node's address", peer.address),
            ));
        }
        let proved = || Some(self.proved.get()?.lock().expect("never poisoned"));
        if proved().is_some_and(|proved| !proved.contains(&peer.address)) {
            proof::prove(&self.identity, peer.address).await?;
            proved().filter(|proved| proved.len() < MOST_PEERS).map(|mut proved| proved.insert(peer.address));
        }
        link::dial(&self.identity, peer, Door::Runner(self.key)).await
    }
}

/// The kernel takes the unspecified address for the loopback too.
fn is_loopback(address: IpAddr) -> bool {
    let address = address.to_canonical();
    address.is_loopback() || address.is_unspecified()
}

impl PageTransport {
    pub fn new(identity: Identity, key: JobKey) -> Self {
        let (threads, chunk_thread, transfers, gentle, shuns_loopback, proved, kept, silent, detours) =
            Default::default();
        Self(Arc::new(Shared {
            identity,
            key,
            threads,
            chunk_thread,
            transfers,
            gentle,
            shuns_loopback,
            proved,
            kept,
            silent,
            detours,
        }))
    }

    /// While this is set, sending takes under 2% of the cores, since the node's owner needs all of them.
    pub fn set_gentle(&self, gentle: bool) {
        self.0.gentle.store(gentle, Ordering::Relaxed);
    }

    pub fn is_gentle(&self) -> bool {
        self.0.gentle.load(Ordering::Relaxed)
    }

    /// For a runner, whose peers are named by the job's home at this address. A home on another machine must not learn from
    /// the errors what listens on this one's loopback, or anywhere else that only this one can reach.
    pub fn serve_home_at(&self, address: IpAddr) {
        self.0.proved.get_or_init(Mutex::default);
        self.0.shuns_loopback.store(!is_loopback(address), Ordering::Relaxed);
    }

    /// Returns the bytes carried. Dropping the future ends the transfer, though a piece may still be landing.
    pub async fn carry(&self, peer: Peer, transfer: Transfer, memory: Arc<Memory>) -> io::Result<u64> {
        self.carry_or(None, peer, transfer, memory).await
    }

    /// The same, but pages that are to be got take the `detour` if no connection can be made.
    pub async fn carry_or(
        &self,
        detour: Option<Arc<Detour>>,
        peer: Peer,
        transfer: Transfer,
        memory: Arc<Memory>,
    ) -> io::Result<u64> {
        let (transport, mut task) = (self.clone(), JoinSet::new());
        task.spawn_on(async move { transport.ask(&peer, &transfer, &memory, detour).await }, self.thread());
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    }

    /// Answers a peer's transfers until it hangs up.
    pub fn serve(&self, mut stream: Stream, peer: NodeId, access: Arc<impl MemoryAccess>) {
        let shared = self.0.clone();
        self.thread().spawn(async move {
            let next = async |stream: &mut Stream| {
                let transfer = tokio::time::timeout(2 * KEEP, frame::read(stream, HEADING_LIMIT_BYTES)).await??;
                let memory = access.memory(&transfer, &peer).ok_or(io::ErrorKind::NotFound)?;
                match transfer {
                    Transfer::Get(_) => send(stream, &memory, &shared.gentle).await.map(drop),
                    Transfer::Put(epoch) => {
                        access.filled(epoch, receive(stream, &memory).await?);
                        frame::write(stream, &()).await
                    }
                }
            };
            let _ = link::widen(&mut stream);
            while next(&mut stream).await.is_ok() {}
        });
    }

    /// Fills the rest of `blob` from a peer's.
    pub async fn draw(&self, peer: Peer, blob: Arc<Blob>) -> io::Result<()> {
        let (shared, mut task) = (self.0.clone(), JoinSet::new());
        let draw = async move {
            let mut stream = shared.dial_feeder(&peer).await?;
            frame::write(&mut stream, &Purpose::Relay(blob.id, blob.filled())).await?;
            relay::draw(stream, &blob).await
        };
        task.spawn_on(draw, self.thread());
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    }

    pub fn feed(&self, stream: Stream, blob: Arc<Blob>, offset: u64) {
        let shared = self.0.clone();
        self.thread().spawn(async move { relay::feed(stream, &blob, offset, &shared.gentle).await });
    }

    async fn ask(
        &self,
        peer: &Peer,
        transfer: &Transfer,
        memory: &Memory,
        detour: Option<Arc<Detour>>,
    ) -> io::Result<u64> {
        if let Some(stream) = self.take_kept(&peer.node) {
            match self.ask_on(stream, peer, transfer, memory).await {
                // The runner at the other end may have been replaced since.
                Err(error) if error.kind() != io::ErrorKind::TimedOut => {}
                outcome => return outcome,
            }
        }
        let stream = match (self.0.dial_for_pages(peer).await, transfer, detour) {
            (Err(_), Transfer::Get(epoch), Some(detour)) => {
                return detour.fetch(*epoch, |mut pages| async move { receive(&mut pages, memory).await }).await;
            }
            (dialled, ..) => dialled?,
        };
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
        // A gentle sender limits the time of each thread.
        let turn = if self.is_gentle() { 0 } else { self.0.transfers.fetch_add(1, Ordering::Relaxed) };
        self.0.threads[turn % THREADS].get_or_init(start_thread)
    }
}

fn start_thread() -> Handle {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime");
    let handle = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    handle
}
