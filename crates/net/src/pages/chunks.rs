//! One host feeding another with chunks of input, one after another on the same connection.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use roam_protocol::Peer;
use roam_protocol::image::FileId;
use roam_protocol::link::Purpose;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::{KEEP, PageTransport, start_thread};
use crate::blob::Blob;
use crate::link::{self, Stream};
use crate::{frame, relay};

const REQUEST_LIMIT_BYTES: usize = 128;
/// A feeder that has to begin a chunk again is without it for a moment.
const RESTOCKING: Duration = Duration::from_millis(100);

/// The chunks that other hosts may ask for, each for as long as its owner keeps it.
#[derive(Clone, Default)]
pub struct Stock(watch::Sender<HashMap<FileId, Weak<Blob>>>);

/// A connection to a feeder, between two chunks.
pub struct Feeder {
    peer: Peer,
    stream: Stream,
    idle_since: Instant,
}

impl Stock {
    pub fn put(&self, blob: &Arc<Blob>) {
        self.0.send_modify(|blobs| {
            if blobs.len() == blobs.capacity() {
                blobs.retain(|_, blob| blob.strong_count() > 0);
            }
            blobs.insert(blob.id, Arc::downgrade(blob));
        });
    }

    async fn get(&self, id: FileId) -> Option<Arc<Blob>> {
        let (mut changes, find) = (self.0.subscribe(), |blobs: &HashMap<_, Weak<_>>| blobs.get(&id)?.upgrade());
        find(&*timeout(RESTOCKING, changes.wait_for(|blobs| find(blobs).is_some())).await.ok()?.ok()?)
    }
}

impl Feeder {
    pub fn leads_to(&self, peer: &Peer) -> bool {
        self.peer == *peer && self.idle_since.elapsed() < KEEP
    }
}

impl PageTransport {
    /// Fills the rest of `blob` from the peer's.
    pub async fn draw_chunk(&self, peer: Peer, kept: Option<Feeder>, blob: Arc<Blob>) -> io::Result<Feeder> {
        let (shared, mut task) = (self.0.clone(), JoinSet::new());
        let draw = async move {
            let mut stream = match kept {
                Some(feeder) => feeder.stream,
                None => {
                    let mut stream = shared.dial_feeder(&peer).await?;
                    frame::write(&mut stream, &Purpose::Chunks).await?;
                    link::widen(&mut stream).map(|()| stream)?
                }
            };
            frame::write(&mut stream, &(blob.id, blob.filled())).await?;
            relay::draw_on(relay::Thread::Own, &mut stream, &blob).await?;
            Ok(Feeder { peer, stream, idle_since: Instant::now() })
        };
        task.spawn_on(draw, self.0.chunk_thread.get_or_init(start_thread));
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    }

    /// Until the peer hangs up, or asks for a chunk that cannot be given whole.
    pub fn feed_chunks(&self, mut stream: Stream, stock: Stock) {
        let shared = self.0.clone();
        self.0.chunk_thread.get_or_init(start_thread).spawn(async move {
            let _ = link::widen(&mut stream);
            while let Ok(Ok((id, offset))) = timeout(2 * KEEP, frame::read(&mut stream, REQUEST_LIMIT_BYTES)).await
                && let Some(blob) = stock.get(id).await
                && let Ok(true) = relay::pass_on(&mut stream, &blob, offset, &shared.gentle).await
            {}
        });
    }
}
