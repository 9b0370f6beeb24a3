//! Reads that are served from chunks of input on the disk (`transfer::input`).
//!
//! A read waits until all of its chunks are here, and is then copied in one go. So no signal handler, and no image, finds its
//! buffer half filled.

use std::ops::Range;

use roam_os::tracee::Tracee;
use roam_protocol::fscache::{BLOCK_BYTES, CacheLease, CachedFile, ToCache};
use roam_protocol::input::Contents;
use roam_protocol::link::{FILE_PIECE_BYTES, LARGE_CALL_BYTES};
use tokio::task::yield_now;

use crate::body::Body;
use crate::fscache::Blocks;
use crate::transfer::{Claim, Reader};

/// The stubs find this much around a short read among the cache's blocks.
const STAGED_BYTES: u64 = 8 * BLOCK_BYTES;

/// Bytes of a file.
pub type Extent = (Contents, Range<u64>);

/// How far one read has got with its chunks.
#[derive(Default)]
pub enum Chunked {
    #[default]
    Untried,
    Waiting(Extent, Claim),
    Ready(Extent, Claim, Target),
    /// They are in its buffers.
    Copied(Extent),
    /// It has no more use for chunks.
    Over,
}

pub enum Target {
    Buffers(Vec<(u64, u64)>),
    /// The cache's blocks of this file, in which the stubs and the log look.
    Blocks(CacheLease),
}

impl Chunked {
    pub fn is_coming(&self) -> bool {
        matches!(self, Self::Waiting(_, claim) if !claim.is_here() && !claim.has_failed())
    }
}

impl Body {
    /// Takes a read on to `Waiting` or `Ready`. `None` if chunks cannot serve it.
    pub(super) fn await_chunks(
        &self,
        file: &CachedFile,
        bytes: &Range<u64>,
        buffers: &[(u64, u64)],
        chunked: &mut Chunked,
    ) -> Option<()> {
        let (len, earlier) = (bytes.end - bytes.start, std::mem::replace(chunked, Chunked::Over));
        let is_for_stub = self.session.patches_libc && len < STAGED_BYTES && !file.lease.is_loan();
        let (bytes, target) = if self.log.is_on() || is_for_stub {
            (len <= self.session.cache.borrow().blocks.longest_read_bytes()).then_some(())?;
            let end = bytes.end.next_multiple_of(STAGED_BYTES).min(file.len);
            (bytes.start / STAGED_BYTES * STAGED_BYTES..end, Target::Blocks(file.lease))
        } else {
            // Nothing brakes the growth of a body that the runner writes to. But unlike a call home, this needs no copies.
            (len <= LARGE_CALL_BYTES.max(2 * self.session.most_call_bytes.get())).then_some(())?;
            (bytes.clone(), Target::Buffers(buffers.to_vec()))
        };
        let claim = match earlier {
            Chunked::Waiting(extent, claim) if extent == (file.lease.contents(), bytes.clone()) => claim,
            Chunked::Untried | Chunked::Waiting(..) => {
                let is_loading = len > LARGE_CALL_BYTES && len > self.meter(|meter| meter.cpu().cached_bytes);
                self.session.inputs.claim(Reader { epoch: self.handle.epoch, is_loading }, file, &bytes)
            }
            _ => return None,
        };
        let extent = (!claim.has_failed()).then_some((file.lease.contents(), bytes))?;
        *chunked = match claim.is_here() && (len <= LARGE_CALL_BYTES || self.session.inputs.is_turn_free()) {
            true => Chunked::Ready(extent, claim, target),
            false => Chunked::Waiting(extent, claim),
        };
        Some(())
    }

    /// Takes a read on from `Ready`, and returns whether it was there.
    pub(super) async fn copy_chunks(&self, thread: &Tracee, chunked: &mut Chunked) -> bool {
        let Chunked::Ready(extent @ (_, bytes), claim, target) = &*chunked else { return false };
        *chunked = match target {
            Target::Buffers(buffers) => {
                let copied = self.fill_buffers(thread, claim, bytes.clone(), buffers).await;
                copied.map(|()| Chunked::Copied(extent.clone()))
            }
            Target::Blocks(file) => self.fill_blocks(*file, claim, bytes).await.and(None),
        }
        .unwrap_or(Chunked::Over);
        true
    }

    async fn fill_buffers(
        &self,
        thread: &Tracee,
        claim: &Claim,
        mut bytes: Range<u64>,
        buffers: &[(u64, u64)],
    ) -> Option<()> {
        let turn = (bytes.end - bytes.start > LARGE_CALL_BYTES).then(|| self.session.inputs.take_turn());
        turn.iter().for_each(|_| self.session.guests_changed.notify_one());
        let mut piece = vec![0; FILE_PIECE_BYTES.min(bytes.end - bytes.start) as usize];
        for &(start, len) in buffers {
            let end = start + len.min(bytes.end - bytes.start);
            for address in (start..end).step_by(FILE_PIECE_BYTES as usize) {
                let piece = &mut piece[..FILE_PIECE_BYTES.min(end - address) as usize];
                claim.read(bytes.start, piece).await?;
                thread.write(address, piece).ok()?;
                bytes.start += piece.len() as u64;
                if turn.is_some() {
                    yield_now().await;
                }
            }
        }
        Some(())
    }

    async fn fill_blocks(&self, file: CacheLease, claim: &Claim, bytes: &Range<u64>) -> Option<()> {
        for start in bytes.clone().step_by(STAGED_BYTES as usize) {
            let piece = start..bytes.end.min(start + STAGED_BYTES);
            let mut contents = vec![0; (piece.end - start) as usize];
            claim.read(start, &mut contents).await?;
            self.session.cache.borrow_mut().blocks.expect(file, Blocks::holding(&piece));
            self.session.cache.borrow_mut().receive(ToCache::Blocks(file, Blocks::holding(&piece), contents.into()));
            if piece.end < bytes.end {
                yield_now().await;
            }
        }
        Some(())
    }
}
