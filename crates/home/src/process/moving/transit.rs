//! What the keeper holds for one move, beside the state machine: its image, its transfer of pages, and its measurements.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use roam_image::precopy::Precopy;
use roam_net::changes;
use roam_net::pages::{Memory, PageTransport};
use roam_os::tracee::Wakeup;
use roam_protocol::image::{Image, Limits};
use roam_protocol::link::{Change, Transfer};
use roam_protocol::listing::MoveRow;
use roam_protocol::rounds::Rounds;
use roam_protocol::{Epoch, NodeId, Pid, ranges};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::files::copies::MappedCopies;
use crate::link::Host;
use crate::memory::Snapshot;
use crate::memory::template_copy::InheritedPages;

/// The process has to come home.
pub struct Recall {
    pub reason: String,
    /// The thread that must make its next call natively before the process may leave again.
    pub native_call: Option<Pid>,
}

pub enum Cause {
    /// `to` is `None` if no room was to be had.
    Order {
        to: Option<NodeId>,
        reason: String,
        asker: Option<oneshot::Sender<Result<MoveRow, String>>>,
    },
    Recall(Recall),
    /// Only its image is wanted, so the move is given up once that has been taken.
    Image,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    /// For most of the copy, if that is long.
    Running,
    Frozen,
    /// Frozen, and it cannot go on where it is.
    Recalled,
}

pub struct Transit {
    pub epoch: Epoch,
    pub mode: Mode,
    pub reservation: u64,
    pub rounds: Rounds,
    /// The latest, until it has arrived as a round of pre-copy.
    pub image: Option<Arc<Image>>,
    /// The files of the latest image, which its new host may fetch after the process has unmapped them.
    pub copies: MappedCopies,
    /// The pages that home is to send, or the room for those that it is to fetch.
    pub pages: Option<Memory>,
    /// All of its own pages in the latest image, if it is leaving home and they are to be saved for a replay.
    pub pages_to_save: Option<Memory>,
    /// What the process has where it is.
    pub resident_bytes: u64,
    /// Those with which the new body has been built.
    pub limits: Option<Limits>,
    /// When the image was sent, if its pages went with it.
    pub enclosed_at: Option<Instant>,
    /// Set while the process is being copied from home as it runs.
    pub precopy: Option<Precopy>,
    /// The one that the image inherits from.
    pub snapshot: Option<Arc<Snapshot>>,
    /// Its host has been told to leave nothing out of the image.
    pub is_whole: bool,
    /// What it has left out on the way home, until that is being carried.
    pub inherited: Option<InheritedPages>,
    /// It is at home, and has been given the stub.
    pub is_attached: bool,
    /// The image that the deputy has made room for.
    pub room: Option<Arc<Image>>,
    /// A round is over, and the halt waits until this time for the end of a vfork.
    pub halt_by: Option<Instant>,
    pub failure: Option<anyhow::Error>,
    pub cause: Cause,
    /// Set if its two hosts cannot reach each other, so that home passes the pages on.
    pub passing_on: Option<JoinSet<()>>,
    from: NodeId,
    carrying: Option<(JoinSet<io::Result<u64>>, Arc<Memory>)>,
    sending_since: Option<Instant>,
    bytes: u64,
    started: Instant,
    /// `None` while the process runs.
    frozen_since: Option<Instant>,
    longest_freeze: Duration,
}

impl Cause {
    pub fn reason(&self) -> &str {
        match self {
            Self::Order { reason, .. } | Self::Recall(Recall { reason, .. }) => reason,
            Self::Image => "",
        }
    }
}

impl Recall {
    /// Such a call can be made from away too, but then does not wait for room.
    pub const ALLOCATES: &str = "it allocates much shared memory";
}

impl Transit {
    pub fn new(
        epoch: Epoch,
        cause: Cause,
        mode: Mode,
        from: NodeId,
        reservation: u64,
        [started, frozen]: [Instant; 2],
    ) -> Self {
        Self {
            epoch,
            mode,
            reservation,
            rounds: Rounds::default(),
            image: None,
            copies: MappedCopies::default(),
            pages: None,
            pages_to_save: None,
            resident_bytes: 0,
            limits: None,
            enclosed_at: None,
            precopy: None,
            snapshot: None,
            is_whole: true,
            inherited: None,
            is_attached: false,
            room: None,
            halt_by: None,
            failure: None,
            cause,
            from,
            passing_on: None,
            carrying: None,
            sending_since: None,
            bytes: 0,
            started,
            frozen_since: Some(frozen),
            longest_freeze: Duration::ZERO,
        }
    }

    pub fn is_for_image(&self) -> bool {
        matches!(self.cause, Cause::Image)
    }

    pub fn frozen_since(&self) -> Option<Instant> {
        self.frozen_since
    }

    pub fn note_freeze(&mut self) {
        self.frozen_since = Some(Instant::now());
    }

    pub fn note_thaw(&mut self) {
        self.longest_freeze =
            self.longest_freeze.max(self.frozen_since.take().map_or(Duration::ZERO, |at| at.elapsed()));
    }

    pub fn note_sending(&mut self) {
        self.sending_since = Some(Instant::now());
    }

    pub fn is_sending(&self) -> bool {
        self.sending_since.is_some()
    }

    pub fn note_sent(&mut self, bytes: u64) {
        if let Some(since) = self.sending_since.take() {
            self.bytes = self.bytes.saturating_add(bytes);
            self.rounds.carried(bytes, since.elapsed());
        }
    }

    /// Those of a young fork's pages that fit into `room_bytes` only as changes from its snapshot's.
    pub async fn take_changes(&mut self, room_bytes: u64) -> io::Result<Vec<Change>> {
        let gains = |pages: &mut Memory| (room_bytes + 1..=changes::MOST_BYTES).contains(&ranges::bytes(&pages.ranges));
        let Some(snapshot) = &self.snapshot else { return Ok(Vec::new()) };
        let Some(pages) = self.pages.take_if(gains) else { return Ok(Vec::new()) };
        let (changes, rest) = snapshot.changes(pages, room_bytes).await?;
        let packed_bytes: usize = changes.iter().map(|change| change.packed.len()).sum();
        tracing::debug!(packed_bytes, rest_bytes = ranges::bytes(&rest.ranges), "changes");
        self.pages = Some(rest);
        Ok(changes)
    }

    /// Sends or fetches pages in the background.
    pub fn carry(&mut self, transport: PageTransport, host: &Host, transfer: Transfer, memory: Memory, wakeup: Wakeup) {
        let (carrying, memory) = self.carrying.insert((JoinSet::new(), Arc::new(memory)));
        let (memory, inherited) = (memory.clone(), self.inherited.take());
        let (peer, detour) = (host.latest_peer(), host.detour.clone());
        carrying.spawn_local(async move {
            let mut outcome = transport.carry_or(Some(detour), peer.clone(), transfer, memory.clone()).await;
            if let Some(inherited) = inherited.filter(|_| outcome.is_ok()) {
                outcome = inherited.fill(memory, &transport, peer).await.and(outcome);
            }
            wakeup.notify_one();
            outcome
        });
    }

    /// The bytes that were carried, once that is over.
    pub async fn carried(&mut self) -> anyhow::Result<Option<u64>> {
        let Some(outcome) = self.carrying.as_mut().and_then(|(task, _)| task.try_join_next()) else { return Ok(None) };
        self.stop_carrying().await;
        Ok(Some(outcome??))
    }

    /// A piece that landed late would land in whatever the deputy maps next, so this waits for the last.
    pub async fn stop_carrying(&mut self) {
        let Some((mut task, memory)) = self.carrying.take() else { return };
        task.shutdown().await;
        while Arc::strong_count(&memory) > 1 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub fn finish(self, pid: Pid, to: NodeId) -> (Cause, MoveRow) {
        let [total_ms, frozen_ms] = [self.started.elapsed(), self.longest_freeze].map(|time| time.as_secs_f64() * 1e3);
        (self.cause, MoveRow { pid, from: self.from, to, total_ms, frozen_ms, bytes_sent: self.bytes })
    }
}
