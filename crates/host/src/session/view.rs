//! Takes in what home says of the leased view, and fetches its pieces.

use std::os::unix::fs::FileExt;
use std::rc::Rc;

use anyhow::{Context, ensure};
use roam_protocol::image::FileId;
use roam_protocol::leased_view::{Entry, Fact, Reply, UNASKED, decode_piece};

use super::Session;
use crate::transfer::Hint;

/// Well above what an honest keeper makes.
const LARGEST_PIECE_BYTES: u64 = 32 << 20;
/// Up to here, asking where else to get it would cost home about as much as sending it.
const TINY_PIECE_BYTES: u64 = 16 << 10;
/// A larger file is fetched only when a body maps it.
const LARGEST_EARLY_COPY_BYTES: u64 = 64 << 20;
/// So many pieces are fetched side by side, and as many files, in the order in which they will be needed.
pub const SIDE_BY_SIDE: usize = 3;

impl Session {
    pub fn on_viewed(self: &Rc<Self>, number: u64, reply: Reply) {
        let mut cache = self.cache.borrow_mut();
        match reply {
            Reply::Refused => cache.end_ask(number, None),
            Reply::Context(context) => cache.end_ask(number, Some(context)),
            Reply::Entry { entry, is_new } => {
                cache.take_entry(*entry, is_new);
                cache.end_ask(number, None);
            }
            Reply::Leg(leg) => self.on_leg(&mut cache, number, *leg),
            Reply::Pieces(ids, leases) => {
                let (session, pieces) = (self.clone(), cache.expect_pieces(&ids, leases, number != UNASKED));
                tokio::task::spawn_local(async move {
                    // One at a time, since each may take a new connection to the same feeder.
                    for (fetched, id) in pieces.into_iter().zip(ids) {
                        fetched.get_or_init(|| session.take_piece(id)).await;
                    }
                    session.cache.borrow_mut().end_ask(number, None);
                });
            }
        }
    }

    /// If it cannot be had, the calls that wait for it go home.
    async fn take_piece(self: &Rc<Self>, id: FileId) {
        let entries = self.read_piece(id).await.inspect_err(|error| tracing::debug!("a piece of the view: {error:#}"));
        let entries = entries.unwrap_or_default();
        let copy = |entry: &Entry| if let Fact::Copy { id, .. } = entry.fact { Some(id) } else { None };
        let copies: Vec<_> = entries.iter().filter_map(copy).filter(|id| id.len <= LARGEST_EARLY_COPY_BYTES).collect();
        self.cache.borrow_mut().take_piece(entries);
        self.cache.borrow_mut().wake_waiters();
        // The follower is about to map these, and would wait for each in turn.
        for id in copies {
            let session = self.clone();
            tokio::task::spawn_local(async move {
                let _turn = session.early_copies.acquire().await;
                session.open_file(id).await.is_ok()
            });
        }
    }

    pub(super) async fn read_piece(&self, id: FileId) -> anyhow::Result<Vec<Entry>> {
        ensure!(id.len <= LARGEST_PIECE_BYTES, "it is too large");
        let _turn = self.piece_fetches.acquire().await;
        let hint = (id.len > TINY_PIECE_BYTES).then_some(Hint::Popular);
        let file = self.fetcher.with_hint(id, hint, self.files.open(&self.fetcher, id)).await?;
        let read = move || {
            let mut bytes = vec![0; id.len as usize];
            file.read_exact_at(&mut bytes, 0)?;
            decode_piece(&bytes).context("it is garbled")
        };
        tokio::task::spawn_blocking(read).await?
    }
}
