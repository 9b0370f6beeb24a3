//! Takes in a leg (`protocol::rehearsal`), and fetches the bytes of its files.

use std::rc::Rc;
use std::time::Instant;

use roam_protocol::fscache::CachedFile;
use roam_protocol::leased_view::{Fact, first_bytes};
use roam_protocol::rehearsal::Leg;

use super::Session;
use crate::fscache::FileCache;

impl Session {
    /// To be called as it comes off the link, since its revocation may be next.
    pub(super) fn on_leg(self: &Rc<Self>, cache: &mut FileCache, number: u64, mut leg: Leg) {
        let (came, mut is_whole) = (Instant::now(), true);
        cache.take_lease(leg.lease);
        for (_, fact) in &mut leg.steps {
            if let Fact::Opened { file, listing: None, .. } = fact {
                cache.take_bytes(file);
                let CachedFile { lease, len, .. } = **file;
                is_whole &= cache.blocks.has(lease, &(0..first_bytes(len)));
            }
        }
        let Some(piece) = leg.piece.filter(|_| !is_whole) else { return cache.end_rehearsal(number, (leg, came)) };
        let session = self.clone();
        tokio::task::spawn_local(async move {
            // If it cannot be had, the reads go home.
            for entry in session.read_piece(piece).await.unwrap_or_default() {
                if let Fact::Opened { mut file, .. } = entry.fact {
                    session.cache.borrow_mut().take_bytes(&mut file);
                }
            }
            session.cache.borrow_mut().end_rehearsal(number, (leg, came));
        });
    }
}
