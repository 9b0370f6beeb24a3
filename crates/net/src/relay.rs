//! One host feeding another from a blob that may itself still be filling.
//!
//! Each piece is its length, its bytes, and how much more the feeder has by then.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use roam_protocol::link::FILE_PIECE_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::blob::Blob;
use crate::link::Stream;

/// A feeder that is itself waiting says so this often, so that only the host next to a dead one turns to home.
const SIGN_OF_LIFE: Duration = Duration::from_millis(500);
/// Short, since giving a feeder up costs only some of home's link.
pub(crate) const SILENCE: Duration = Duration::from_secs(3);
/// A feeder may be alive but cut off from its own source, and a process is frozen meanwhile.
const FAMINE: Duration = Duration::from_secs(6);
pub const FAMISHED: io::ErrorKind = io::ErrorKind::HostUnreachable;
/// A host that gains less than a third of what its feeder does in this time would hold up the whole chain behind it.
const PACE_WINDOW: Duration = Duration::from_millis(500);
const PACE_DIVISOR: u64 = 3;
/// With `SILENCE` and `SIGN_OF_LIFE` this is less than `FAMINE`.
const REFEEDING: Duration = Duration::from_secs(1);
const LEN_BYTES: usize = size_of::<u32>();
const BACKLOG_BYTES: usize = size_of::<u64>();

/// Which one waits for the disk.
pub(crate) enum Thread {
    Own,
    Another,
}

pub(crate) async fn feed(mut to: Stream, blob: &Arc<Blob>, offset: u64, gentle: &AtomicBool) -> io::Result<()> {
    pass_on(&mut to, blob, offset, gentle).await?;
    to.shutdown().await
}

/// Returns whether it has sent all. It leaves the feeding to another when this node lags, or when `gentle` is set, since its owner
/// needs it. Nor does it finish a copy that it has found wrong, for which it would get the blame.
pub(crate) async fn pass_on(
    to: &mut Stream,
    blob: &Arc<Blob>,
    mut offset: u64,
    gentle: &AtomicBool,
) -> io::Result<bool> {
    let mut frame = vec![0; LEN_BYTES + FILE_PIECE_BYTES.min(blob.id.len) as usize + BACKLOG_BYTES];
    while offset < blob.id.len && !gentle.load(Ordering::Relaxed) && !blob.lags() {
        let _ = tokio::time::timeout(SIGN_OF_LIFE, blob.wait_for(offset)).await;
        let len = blob.next_len(offset)?;
        let frame = &mut frame[..LEN_BYTES + len + BACKLOG_BYTES];
        blob.read_into(offset.min(blob.filled()), &mut frame[LEN_BYTES..][..len]).await?;
        if blob.is_false() {
            break;
        }
        offset += len as u64;
        frame[..LEN_BYTES].copy_from_slice(&(len as u32).to_le_bytes());
        frame[LEN_BYTES + len..].copy_from_slice(&blob.filled().saturating_sub(offset).to_le_bytes());
        let send = async {
            to.write_all(frame).await?;
            to.flush().await
        };
        tokio::time::timeout(2 * SILENCE, send).await??;
        tokio::task::yield_now().await;
    }
    Ok(offset == blob.id.len)
}

pub async fn draw(from: impl AsyncReadExt + Unpin, blob: &Arc<Blob>) -> io::Result<()> {
    draw_on(Thread::Another, from, blob).await
}

pub(crate) async fn draw_on(thread: Thread, mut from: impl AsyncReadExt + Unpin, blob: &Arc<Blob>) -> io::Result<()> {
    let (mut piece, mut fed, mut pace) = (Vec::new(), Instant::now(), None);
    while blob.filled() < blob.id.len && !blob.changes_feeder.load(Ordering::Relaxed) {
        let receive = async {
            let len = u64::from(from.read_u32_le().await?);
            piece.resize((len <= FILE_PIECE_BYTES).then_some(len as usize).ok_or(io::ErrorKind::InvalidData)?, 0);
            from.read_exact(&mut piece).await
        };
        tokio::time::timeout(SILENCE, receive).await??;
        if !piece.is_empty() {
            match thread {
                Thread::Own => blob.append(blob.filled(), &piece)?,
                Thread::Another => blob.store(blob.filled(), std::mem::take(&mut piece)).await?,
            }
            fed = Instant::now();
            tokio::task::yield_now().await;
        } else if fed.elapsed() > FAMINE {
            return Err(FAMISHED.into());
        }
        let backlog = tokio::time::timeout(SILENCE, from.read_u64_le()).await??;
        let (since, own, backlog_then) = *pace.get_or_insert((fed, blob.filled(), backlog));
        if since.elapsed() >= PACE_WINDOW {
            blob.set_lags(
                backlog.saturating_sub(backlog_then) / (PACE_DIVISOR - 1) > (blob.filled() - own).max(FILE_PIECE_BYTES),
            );
            pace = None;
        }
    }
    Ok(())
}

/// For a host that has given its feeder up at `filled`. If it gets nothing elsewhere either, its own link is at fault, and the host
/// behind it had better ask for another feeder than starve and turn to home.
pub async fn step_out_unless_fed(blob: Weak<Blob>, filled: u64) {
    tokio::time::sleep(REFEEDING).await;
    blob.upgrade().filter(|blob| blob.filled() == filled).inspect(|blob| blob.set_lags(true));
}
