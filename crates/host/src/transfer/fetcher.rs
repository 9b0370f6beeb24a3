//! Gets files and templates: from the host that home names, and from home itself if that fails.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use roam_faults::blob_point;
use roam_net::blob::Blob;
use roam_net::channel::Outbox;
use roam_net::relay;
use roam_protocol::Peer;
use roam_protocol::image::FileId;
use roam_protocol::link::{Delivery, FILE_HAS_CHANGED, FILE_PIECE_BYTES, Holding, ToHome};
use tokio::sync::mpsc;

use crate::runner::Runner;

/// Pieces on their way from home at a time, for each blob.
const WINDOW: u64 = 4;
/// Feeders that are tried in turn, before home.
const MOST_FEEDERS: usize = 8;
/// A host that is drawing asks so often for a better feeder. A change costs about a tenth of this.
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(500);
const GONE: &str = "the link to home is gone";

/// What the caller knows of a blob.
pub enum Hint {
    /// These are likely to be its bytes.
    Bytes(Vec<u8>),
    /// So many hosts want it that it is worth relaying even if it is small.
    Popular,
}

pub struct Fetcher {
    runner: Rc<Runner>,
    outbox: Outbox<ToHome>,
    /// Until one has given a wrong copy.
    trusts_relays: Cell<bool>,
    hints: RefCell<HashMap<FileId, Hint>>,
    /// `None` once the link is gone.
    fetches: RefCell<Option<HashMap<FileId, mpsc::Sender<Delivery>>>>,
}

impl Fetcher {
    pub fn new(runner: Rc<Runner>, outbox: Outbox<ToHome>) -> Self {
        Self {
            runner,
            outbox,
            trusts_relays: Cell::new(true),
            hints: RefCell::default(),
            fetches: RefCell::new(Some(HashMap::new())),
        }
    }

    /// The hint holds while `opening` lasts. One caller at a time for each ID.
    pub async fn with_hint<T>(&self, id: FileId, hint: Option<Hint>, opening: impl Future<Output = T>) -> T {
        struct Hinted<'a>(&'a Fetcher, FileId);
        impl Drop for Hinted<'_> {
            fn drop(&mut self) {
                self.0.hints.borrow_mut().remove(&self.1);
            }
        }
        self.hints.borrow_mut().extend(hint.map(|hint| (id, hint)));
        let _hinted = Hinted(self, id);
        opening.await
    }

    /// Other hosts may be fed from the blob meanwhile, and again once it is offered. One caller at a time for each ID.
    pub async fn fill(&self, blob: &Arc<Blob>) -> anyhow::Result<()> {
        // There is room for what an earlier, failed fetch may still have on its way.
        let (sender, deliveries) = mpsc::channel(2 * WINDOW as usize + 4);
        self.fetches.borrow_mut().as_mut().context(GONE)?.insert(blob.id, sender);
        self.runner.registry.put(blob);
        let (began, fetched) = (Instant::now(), self.fetch(blob, deliveries).await);
        tracing::debug!(bytes = blob.id.len, took = ?began.elapsed(), is_whole = fetched.is_ok(), "a fetch has ended");
        self.fetches.borrow_mut().as_mut().map(|fetches| fetches.remove(&blob.id));
        fetched.inspect_err(|_| self.withdraw(blob))
    }

    pub fn offer(&self, blob: &Arc<Blob>) {
        self.runner.registry.put(blob);
        self.tell(blob, if blob.lags() { Holding::Lacks } else { Holding::Has });
    }

    pub fn withdraw(&self, blob: &Blob) {
        blob.give_up();
        self.tell(blob, Holding::Lacks);
    }

    pub fn arrived(&self, id: FileId, delivery: Delivery) {
        if let Some(fetch) = self.fetches.borrow().as_ref().and_then(|fetches| fetches.get(&id)) {
            let _ = fetch.try_send(delivery);
        }
    }

    pub fn is_fetching(&self) -> bool {
        self.fetches.borrow().iter().any(|fetches| !fetches.is_empty())
    }

    pub fn abandon(&self) {
        self.fetches.take();
    }

    async fn fetch(&self, blob: &Arc<Blob>, mut deliveries: mpsc::Receiver<Delivery>) -> anyhow::Result<()> {
        let at_hand = match self.hints.borrow().get(&blob.id) {
            Some(Hint::Bytes(bytes)) if blake3::hash(bytes) == blob.id.hash => Some(bytes.clone()),
            _ => None,
        };
        if let Some(bytes) = at_hand {
            return Ok(blob.store(0, bytes).await?);
        } else if self.is_relayed(blob) && self.trusts_relays.get() {
            self.draw(blob, &mut deliveries).await?;
        }
        let mut asked = blob.filled();
        let was_relayed = asked > 0;
        while blob.filled() < blob.id.len {
            while asked < blob.id.len.min(blob.filled() + WINDOW * FILE_PIECE_BYTES) {
                for _ in 0..roam_faults::byzantine::helpings() {
                    self.outbox.send(ToHome::Fetch { file: blob.id, offset: asked });
                }
                asked += FILE_PIECE_BYTES;
            }
            match deliveries.recv().await.context(GONE)? {
                Delivery::Piece { offset, bytes } => {
                    blob.store(offset, bytes.map_err(|reason| anyhow!(reason))?.into_vec()).await?
                }
                // A late answer to `Holding::Waits`.
                Delivery::Source(_) => {}
            }
        }
        if was_relayed && !blob.is_true() {
            self.trusts_relays.set(false);
            bail!("another host passed on a wrong copy");
        }
        ensure!(blob.is_true(), FILE_HAS_CHANGED);
        blob_point("fetched", blob.id.len).await;
        Ok(())
    }

    /// Gets as much as other hosts will give.
    async fn draw(&self, blob: &Arc<Blob>, deliveries: &mut mpsc::Receiver<Delivery>) -> anyhow::Result<()> {
        let mut silences = 0;
        for _ in 0..MOST_FEEDERS {
            blob_point("wanting", blob.id.len).await;
            self.tell(blob, Holding::Wants);
            let source = loop {
                if let Delivery::Source(source) = deliveries.recv().await.context(GONE)? {
                    break source;
                }
            };
            tracing::debug!(bytes = blob.id.len, feeder = ?source.as_ref().map(|peer| &peer.node), "drawing");
            blob_point("drawing", blob.id.len).await;
            let Some(mut peer) = source else { break };
            let Err(error) = self.draw_from(&mut peer, blob, deliveries).await else { break };
            tracing::debug!(node = %peer.node, %error, "a relay failed");
            tokio::task::spawn_local(relay::step_out_unless_fed(Arc::downgrade(blob), blob.filled()));
            // After two silences, a process has waited long enough. If the feeder itself has no data, the whole chain would ask at once.
            silences += u32::from(error.kind() == io::ErrorKind::TimedOut);
            if silences == 2 || error.kind() == relay::FAMISHED {
                break;
            }
        }
        blob_point("drawn", blob.id.len).await;
        Ok(())
    }

    /// Changes to another feeder whenever home knows a better one.
    async fn draw_from(
        &self,
        feeder: &mut Peer,
        blob: &Arc<Blob>,
        deliveries: &mut mpsc::Receiver<Delivery>,
    ) -> io::Result<()> {
        loop {
            let (mut drawing, mut better) = (pin!(self.runner.transport.draw(feeder.clone(), blob.clone())), None);
            let drawn = loop {
                tokio::select! {
                    drawn = &mut drawing => break drawn,
                    Some(Delivery::Source(Some(peer))) = deliveries.recv() => {
                        blob.changes_feeder.store(true, Relaxed);
                        better = Some(peer);
                    }
                    () = tokio::time::sleep(BETWEEN_QUESTIONS) => self.tell(blob, Holding::Waits),
                }
            };
            blob.changes_feeder.store(false, Relaxed);
            match better {
                Some(better) if blob.filled() < blob.id.len => *feeder = better,
                _ => return drawn,
            }
        }
    }

    fn is_relayed(&self, blob: &Blob) -> bool {
        is_relayed(blob) || matches!(self.hints.borrow().get(&blob.id), Some(Hint::Popular))
    }

    fn tell(&self, blob: &Blob, holding: Holding) {
        if self.is_relayed(blob) {
            self.outbox.send(ToHome::Holding(blob.id, holding));
        }
    }
}

/// What fits in one piece comes from home in the time that it would take to ask where else.
pub fn is_relayed(blob: &Blob) -> bool {
    blob.id.len > FILE_PIECE_BYTES
}
